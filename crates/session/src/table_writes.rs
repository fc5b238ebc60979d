//! Statements that add or remove the files of a managed table.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use plimsoll_protocol::result::{ColumnConstraint, ResultSpec, ResultTarget};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{
    Catalog, Change, Column, DataFiles, Definition, DeletionVectors, Manifest, PartStream, Privileges,
    Relation, RelationKey, SpanKind,
};
use plimsoll_table::list_sql_names;

use crate::Identity;
use crate::definition::get_permitted_relation;
use crate::namespace::RelationName;
use crate::query::Execution;
use crate::uploads::WriteTarget;

/// The files that one statement has written, and that no commit has added yet.
pub struct WrittenFiles {
    query_id: String,
    pub files: DataFiles,
    pub row_count: u64,
    pub deletion_vectors: Arc<DeletionVectors>,
}

impl WrittenFiles {
    pub fn plan_end(&self, catalog: &Catalog, is_committed: bool) -> Result<Change> {
        plan_write_end(catalog, self.query_id.clone(), is_committed)
    }
}

pub fn plan_write_end(catalog: &Catalog, query_id: String, is_committed: bool) -> Result<Change> {
    if !catalog.pending_query_ids.contains(&query_id) {
        bail!(
            SourceChanged,
            "the files of query {query_id} were collected while the coordinator was unresponsive"
        );
    }
    Ok(Change::EndWrite { query_id, is_committed })
}

/// Fails unless the rows and columns of `relation` can be changed.
pub fn get_writable_columns<'a>(name: &str, relation: &'a Relation) -> Result<&'a [Column]> {
    match &relation.definition {
        Definition::Managed { columns, variable_scales, .. }
            if columns.is_empty() || !variable_scales.is_empty() =>
        {
            bail!(
                Unsupported,
                "table \"{name}\" has columns of store format 1; rewrite it with CREATE OR REPLACE TABLE first"
            )
        }
        Definition::Managed { columns, .. } => Ok(columns),
        Definition::External { .. } => {
            bail!(WrongObjectType, "\"{name}\" is an external table, which is read-only")
        }
        Definition::View { .. } => bail!(WrongObjectType, "\"{name}\" is a view, and not a table"),
    }
}

/// Returns the index of the one of `names` that a query means by `name`: the equal one, or else the only one that has it
/// in another letter case.
pub fn find_name_index<'a>(
    names: impl Iterator<Item = &'a String> + Clone,
    name: &str,
) -> Result<Option<usize>> {
    if let Some(index) = names.clone().position(|candidate| candidate == name) {
        return Ok(Some(index));
    }
    let mut matches = names
        .enumerate()
        .filter(|(_, candidate)| list_sql_names(candidate).iter().any(|other| other == name));
    match (matches.next(), matches.next()) {
        (first, None) => Ok(first.map(|(index, _)| index)),
        _ => bail!(AmbiguousColumn, "column reference \"{name}\" is ambiguous"),
    }
}

pub fn find_column_index(table_name: &str, columns: &[Column], name: &str) -> Result<usize> {
    let index = find_name_index(columns.iter().map(|column| &column.name), name)?;
    index.ok_or_else(|| error!(UndefinedColumn, "table \"{table_name}\" has no column \"{name}\""))
}

pub fn find_listed_indexes(table_name: &str, columns: &[Column], names: &[String]) -> Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let index = find_column_index(table_name, columns, name)?;
        if indexes.contains(&index) {
            bail!(DuplicateColumn, "column \"{name}\" specified more than once");
        }
        indexes.push(index);
    }
    Ok(indexes)
}

pub fn list_constraints(columns: &[Column]) -> Vec<ColumnConstraint> {
    let constraints = columns.iter().enumerate().map(|(column_index, column)| ColumnConstraint {
        column_index,
        column_name: column.name.clone(),
        is_not_null: column.is_not_null,
        max_length: column.max_length.filter(|&length| length != plimsoll_planner::UNLIMITED_LENGTH),
    });
    constraints.filter(|constraint| constraint.is_not_null || constraint.max_length.is_some()).collect()
}

/// Returns whether files that were written for `written_columns` are valid in a table that has `column`.
fn is_column_satisfied(column: &Column, written_columns: &[Column]) -> bool {
    match written_columns.iter().find(|written| written.id == column.id) {
        Some(written) => written.is_not_null || !column.is_not_null,
        None => !column.is_not_null && column.default_sql.is_none(),
    }
}

impl Execution<'_> {
    /// Records the statement as pending. Returns how its files, which have `columns`, are to be written.
    pub async fn begin_write(&self, columns: &[Column]) -> Result<ResultSpec> {
        let (service, query_id) = (&self.session.service, self.handle.get_id().to_string());
        service.store.update_catalog(|_| Ok(vec![Change::BeginWrite { query_id: query_id.clone() }])).await?;
        Ok(ResultSpec {
            target: ResultTarget::Table,
            column_names: columns.iter().map(|column| column.stored_name.clone()).collect(),
            quota_bytes: service.config.table_quota.as_u64(),
            constraints: list_constraints(columns),
            data_files: None,
        })
    }

    pub async fn verify_files(&self, manifest: &Manifest) -> Result<WrittenFiles> {
        self.handle.begin_span(SpanKind::Verification);
        let manifest = &manifest.select_stream(PartStream::Rows);
        Ok(WrittenFiles {
            query_id: self.handle.get_id().to_string(),
            files: self.session.service.store.verify_table(manifest).await?,
            row_count: manifest.get_row_count(),
            deletion_vectors: Arc::default(),
        })
    }

    /// Has the workers write the rows of `plan`, which has the types of `columns`.
    pub async fn write_files(&self, plan: &Arc<LogicalPlan>, columns: &[Column]) -> Result<WrittenFiles> {
        let spec = self.begin_write(columns).await?;
        self.verify_files(&self.run_plan(plan, spec).await?.manifest).await
    }

    /// Adds `written` to the table, and returns its row count.
    pub async fn append_files(&self, target: &WriteTarget, written: WrittenFiles) -> Result<u64> {
        let (key, relation_id, columns) = (target.key.clone(), target.relation_id, target.columns.clone());
        let (has_inferred_scale, row_count) = (target.has_inferred_scale(), written.row_count);
        let privileges = target.privileges;
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            let name = &key.name;
            if catalog.get_relation(&key).is_none_or(|relation| relation.id != relation_id) {
                bail!(
                    SourceChanged,
                    "table \"{name}\" was dropped, replaced or renamed while it was being written"
                );
            }
            // Stored names never change, so the files fit the table after any other change of its columns.
            let current_columns =
                get_writable_columns(name, get_permitted_relation(catalog, identity, &key, privileges)?)?;
            if row_count > 0 && !current_columns.iter().all(|column| is_column_satisfied(column, &columns)) {
                bail!(
                    SourceChanged,
                    "table \"{name}\" got a constraint or a column with a default while rows were added to it"
                );
            }
            let mut changes = vec![written.plan_end(catalog, true)?];
            if row_count > 0 {
                changes.extend(has_inferred_scale.then(|| Change::RemoveInferredScales { key: key.clone() }));
                changes.push(Change::AddFiles { relation_id, files: written.files.clone() });
            }
            if !written.deletion_vectors.is_empty() {
                changes.push(Change::DeleteRows { relation_id, vectors: written.deletion_vectors.clone() });
            }
            Ok(changes)
        };
        self.change_catalog(plan_changes).await.map(|()| row_count)
    }

    pub async fn truncate_tables(&self, names: &[RelationName]) -> Result<()> {
        let (namespace, mut keys) = (self.resolver.get_namespace().await?, BTreeSet::new());
        for name in names {
            keys.extend(namespace.find_changeable_relation(name, false).await?);
        }
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let plan_change = |key: &RelationKey| {
                let relation = get_permitted_relation(catalog, identity, key, Privileges::TRUNCATE)?;
                get_writable_columns(&key.name, relation)
                    .map(|_| Change::RemoveAllFiles { relation_id: relation.id })
            };
            keys.iter().map(plan_change).collect()
        })
        .await
    }
}
