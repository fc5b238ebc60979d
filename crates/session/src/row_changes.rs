//! `UPDATE`, `DELETE` and `MERGE`. One query writes the new rows, the positions of the old ones and the rows of `RETURNING`.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use plimsoll_pgformat::Parameter;
use plimsoll_planner::{ActionKind, ChangeAction, ChangeTarget, UNLIMITED_LENGTH, get_result_schema};
use plimsoll_protocol::Result;
use plimsoll_protocol::result::CHANGE_COLUMN_COUNT;
use plimsoll_store::{Column, ColumnType, Manifest, PartStream, Privileges};

use crate::binding::BindingMode;
use crate::command::RowChange;
use crate::definition::get_permitted_relation;
use crate::managed_files::FileScope;
use crate::namespace::CATALOG_NAME;
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};
use crate::table_writes::find_column_index;
use crate::uploads::WriteTarget;
use crate::{Response, RowStream, Session};

/// `plan_schema` has all columns of the statement's plan.
fn build_returned_schema(target: &WriteTarget, plan_schema: &Schema) -> SchemaRef {
    let first_index = target.get_written_columns().len() + CHANGE_COLUMN_COUNT;
    Arc::new(Schema::new(&plan_schema.fields()[first_index..]))
}

impl Session {
    pub(crate) async fn resolve_change(
        &self,
        resolver: &Resolver<'_>,
        change: &RowChange,
    ) -> Result<WriteTarget> {
        let get_privilege = |action: &ChangeAction| match action.kind {
            ActionKind::Insert { .. } => Privileges::INSERT,
            ActionKind::Update(_) => Privileges::UPDATE,
            ActionKind::Delete => Privileges::DELETE,
            ActionKind::DoNothing => Privileges::SELECT,
        };
        let privileges =
            change.clauses.actions.iter().fold(Privileges::NONE, |sum, action| sum | get_privilege(action));
        let mut target = self.resolve_target(resolver, &change.target, privileges).await?;
        let (catalog, WriteTarget { key, relation_id, columns, .. }) =
            (&resolver.get_namespace().await?.catalog, &target);
        let files = catalog.get_files(*relation_id);
        let table = self
            .service
            .open_with_row_ids(FileScope::WholeTable(*relation_id), &key.name, columns, files)
            .await?;
        let schema_name = catalog.get_schema_name(key.schema_id).unwrap_or_default();
        let name = match &change.alias {
            Some(alias) => TableReference::bare(alias.as_str()),
            None => TableReference::full(CATALOG_NAME, schema_name, key.name.as_str()),
        };
        let read_error = get_permitted_relation(catalog, &self.identity, key, Privileges::SELECT).err();
        let mut clauses = change.clauses.clone();
        for column_name in clauses.list_column_names() {
            *column_name = columns[find_column_index(&key.name, columns, column_name)?].name.clone();
        }
        let get_max_length = |column: &Column| {
            column
                .max_length
                .filter(|&length| column.sql_type == ColumnType::Text && length != UNLIMITED_LENGTH)
        };
        let max_lengths = columns.iter().map(get_max_length).collect();
        target.insertion.change = Some(ChangeTarget { table, name, max_lengths, read_error, clauses });
        Ok(target)
    }

    pub(crate) async fn describe_change(
        &self,
        change: &RowChange,
        parameters: &[Parameter],
    ) -> Result<Option<SchemaRef>> {
        if !change.has_returning_clause {
            return Ok(None);
        }
        let resolver = Resolver::new(self, Purpose::Describe)?;
        let target = self.resolve_change(&resolver, change).await?;
        let query = resolver.bind_sql(&change.query.sql, parameters, BindingMode::Query).await?;
        let schema = get_result_schema(&resolver.state, &target.plan_rows(&resolver, query).await?).await?;
        Ok(Some(build_returned_schema(&target, &schema)))
    }
}

impl Execution<'_> {
    pub async fn change_rows(&self, change: &RowChange) -> Result<Response> {
        let (Session { service, account, .. }, namespace) =
            (self.session, self.resolver.get_namespace().await?);
        let target = self.session.resolve_change(&self.resolver, change).await?;
        namespace.begin_deletion(&target.key);
        let plan = target.plan_rows(&self.resolver, self.bind_query(&change.query).await?).await?;
        let spec = self.begin_write(target.get_written_columns()).await?;
        let manifest = self.run_plan(&plan, spec).await?.manifest;
        let mut written = self.verify_files(&manifest).await?;
        let files = namespace.catalog.get_files(target.relation_id);
        let deleted = service.store.save_deleted_rows(&manifest, &files, &service.memory.statements).await?;
        written.deletion_vectors = deleted.vectors.into();
        let mut rows = None;
        // A failure of their verification must prevent the commit.
        if change.has_returning_clause {
            let schema = build_returned_schema(&target, &manifest.schema);
            let returned = Manifest { schema, ..manifest.select_stream(PartStream::Returned) };
            rows = Some(RowStream::read_result(service, returned.into()).await?.charge_account(account)?);
        }
        let row_count = self.append_files(&target, written).await? + deleted.unreplaced_row_count;
        let verb = if change.clauses.is_merge { "MERGE" } else { change.clauses.actions[0].kind.get_name() };
        let tag = format!("{verb} {row_count}");
        Ok(match rows {
            Some(rows) => Response::Rows { rows, tag: Some(tag) },
            None => Response::Done(tag),
        })
    }
}
