//! Statements that add or remove the files of a managed table.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::logical_expr::LogicalPlan;
use plimsoll_planner::InsertionTarget;
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Catalog, Change, Column, DataFiles, Definition, Relation, RelationKey, SpanKind};

use crate::Identity;
use crate::command::Insertion;
use crate::definition::get_owned_relation;
use crate::managed_table::get_data_type;
use crate::namespace::RelationName;
use crate::query::Execution;
use crate::resolver::Resolver;

/// The files that one statement has written, and that no commit has added yet.
pub struct WrittenFiles {
    query_id: String,
    pub files: DataFiles,
    pub row_count: u64,
}

impl WrittenFiles {
    pub fn plan_end(&self, catalog: &Catalog, is_committed: bool) -> Result<Change> {
        let query_id = self.query_id.clone();
        if !catalog.pending_query_ids.contains(&query_id) {
            bail!(
                SourceChanged,
                "the files of query {query_id} were collected while the coordinator was unresponsive"
            );
        }
        Ok(Change::EndWrite { query_id, is_committed })
    }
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

pub fn find_column_index(table_name: &str, columns: &[Column], name: &str) -> Result<usize> {
    let index = columns.iter().position(|column| column.name == name);
    index.ok_or_else(|| error!(UndefinedColumn, "table \"{table_name}\" has no column \"{name}\""))
}

impl Resolver<'_> {
    pub async fn resolve_insertion(
        &self,
        identity: &Identity,
        insertion: &Insertion,
    ) -> Result<(RelationKey, &Relation, InsertionTarget)> {
        let namespace = self.get_namespace().await?;
        let key = namespace.find_changeable_relation(&insertion.table, true).await?;
        let key = key.ok_or_else(|| insertion.table.build_missing_error())?;
        let relation = get_owned_relation(&namespace.catalog, identity, &key)?;
        let (columns, mut listed_indexes) = (get_writable_columns(&key.name, relation)?, Vec::new());
        for name in &insertion.column_names {
            let index = find_column_index(&key.name, columns, name)?;
            if listed_indexes.contains(&index) {
                bail!(DuplicateColumn, "column \"{name}\" specified more than once");
            }
            listed_indexes.push(index);
        }
        let fields = columns
            .iter()
            .map(|column| Field::new(&column.name, get_data_type(column.get_declared_type()), true));
        Ok((
            key,
            relation,
            InsertionTarget { schema: Schema::new(Vec::from_iter(fields)).into(), listed_indexes },
        ))
    }
}

impl Execution<'_> {
    /// Has the workers write the rows of `plan`, which has the types of `columns`.
    pub async fn write_files(&self, plan: &Arc<LogicalPlan>, columns: &[Column]) -> Result<WrittenFiles> {
        let (service, query_id) = (&self.session.service, self.handle.get_id().to_string());
        let spec = ResultSpec {
            target: ResultTarget::Table,
            column_names: columns.iter().map(|column| column.stored_name.clone()).collect(),
            quota_bytes: service.config.table_quota.as_u64(),
        };
        service.store.update_catalog(|_| Ok(vec![Change::BeginWrite { query_id: query_id.clone() }])).await?;
        let manifest = self.run_plan(plan, spec).await?.manifest;
        self.handle.begin_span(SpanKind::Verification);
        Ok(WrittenFiles {
            query_id,
            files: service.store.verify_table(&manifest).await?,
            row_count: manifest.get_row_count(),
        })
    }

    /// Returns the row count.
    pub async fn insert_rows(&self, insertion: &Insertion) -> Result<u64> {
        let (key, relation, target) =
            self.resolver.resolve_insertion(&self.session.identity, insertion).await?;
        let mut query = self.bind_query(&insertion.query).await?;
        let table_schema = query.insertion_target.insert(target).schema.clone();
        let plan = self.resolver.plan_query(query).await?;
        // A file with another type would make the whole table unreadable.
        let plan_schema = self.describe_plan(&plan).await?;
        if plan_schema != table_schema {
            bail!(Internal, "the plan of an INSERT has the columns {plan_schema}, instead of {table_schema}");
        }
        let columns = get_writable_columns(&key.name, relation)?;
        let has_inferred_scale = columns.iter().any(|column| column.has_inferred_scale);
        let written = self.write_files(&plan, columns).await?;
        let (relation_id, row_count) = (relation.id, written.row_count);
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            // Stored names never change, so the files fit the table after any change of its columns.
            if catalog.get_relation(&key).is_none_or(|relation| relation.id != relation_id) {
                bail!(
                    SourceChanged,
                    "table \"{}\" was dropped, replaced or renamed during the INSERT",
                    key.name
                );
            }
            get_owned_relation(catalog, identity, &key)?;
            let mut changes = vec![written.plan_end(catalog, true)?];
            if row_count > 0 {
                changes.extend(has_inferred_scale.then(|| Change::RemoveInferredScales { key: key.clone() }));
                changes.push(Change::AddFiles { relation_id, files: written.files.clone() });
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
                let relation = get_owned_relation(catalog, identity, key)?;
                get_writable_columns(&key.name, relation)
                    .map(|_| Change::RemoveAllFiles { relation_id: relation.id })
            };
            keys.iter().map(plan_change).collect()
        })
        .await
    }
}
