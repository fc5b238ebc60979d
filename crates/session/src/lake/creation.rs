//! `CREATE TABLE` in a namespace of `--iceberg-catalog`, or at a location.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use plimsoll_expr::SqlType;
use plimsoll_planner::UNLIMITED_LENGTH;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Definition, Privileges};
use plimsoll_table::{DeltaTable, NewColumn, NewTable, PartitionTransform};

use crate::access::Object;
use crate::command::{ColumnDeclaration, Command, NewRelation};
use crate::parser::table_properties::TableProperties;
use crate::query::Execution;
use crate::resolver::get_column_names;
use crate::table_writes::find_name_index;

/// A table's definition, and the query of its rows.
type Contents = (NewTable, Option<Arc<LogicalPlan>>);

pub(super) fn define_table(
    columns: Vec<NewColumn>,
    partitioning: &[(String, PartitionTransform)],
) -> Result<NewTable> {
    if columns.is_empty() {
        bail!(Unsupported, "a table cannot store rows that have no columns");
    }
    let find_column = |(name, transform): &(String, PartitionTransform)| {
        let index = find_name_index(columns.iter().map(|column| &column.name), name)?;
        Ok((
            index.ok_or_else(|| error!(UndefinedColumn, "partition column \"{name}\" does not exist"))?,
            *transform,
        ))
    };
    Ok(NewTable { partitioning: partitioning.iter().map(find_column).collect::<Result<_>>()?, columns })
}

/// Returns `None` for a type that a column list cannot have.
fn format_type(sql_type: &SqlType) -> Option<String> {
    Some(match sql_type {
        SqlType::Decimal { precision, scale } => format!("numeric({precision}, {scale})"),
        _ if sql_type.list_parts().is_empty() => sql_type.get_name().into(),
        _ => return None,
    })
}

/// The names of directories have no types, and a directory without rows has no columns.
fn declare_directory_table(location: String, table: &NewTable) -> Definition {
    let declare_column = |column: &NewColumn| Some((column.name.clone(), format_type(&column.sql_type)?));
    let all_columns: Option<Vec<_>> = table.columns.iter().map(declare_column).collect();
    let keys = table.partitioning.iter().filter_map(|&(index, _)| declare_column(&table.columns[index]));
    Definition::External {
        location,
        has_column_list: Some(all_columns.is_some()),
        columns: all_columns.unwrap_or_else(|| keys.collect()),
    }
}

impl Execution<'_> {
    /// Returns the command tag, or `None` unless `command` creates or replaces a table outside the store.
    pub(super) async fn create_lake_table(&self, command: &Command) -> Result<Option<String>> {
        let (Command::CreateTable { target, .. }
        | Command::CreateEmptyTable { target, .. }
        | Command::CreateTableLike { target, .. }) = command
        else {
            return Ok(None);
        };
        let (namespace, properties) = (self.resolver.get_namespace().await?, &target.properties);
        let row_count = if self.session.service.iceberg_schemas.get_writable_catalog().is_some()
            && let Some(schema_name) = namespace.find_iceberg_creation_schema(&target.name).await?
        {
            self.session.check_lake_writer().await?;
            let schema = Object::from_schema_name(&namespace.catalog, schema_name);
            namespace.rights.require_privileges(&namespace.catalog, &schema, Privileges::CREATE)?;
            self.create_iceberg_table(schema_name, target, command).await?
        } else if *properties == TableProperties::default() {
            return Ok(None);
        } else {
            namespace.check_writable_schema(&target.name).await?;
            self.session.check_lake_writer().await?;
            match (properties.format.as_deref(), &properties.location) {
                (Some("delta"), _) => self.create_delta_table(target, command).await?,
                (Some("parquet"), Some(location)) => {
                    self.create_directory_table(location, target, command).await?
                }
                _ => bail!(
                    Unsupported,
                    "outside --iceberg-catalog, a table with properties needs a location, and the format 'DELTA' or 'PARQUET'"
                ),
            }
        };
        Ok(Some(match (command, row_count) {
            (Command::CreateTable { has_data: true, .. }, Some(row_count)) => format!("SELECT {row_count}"),
            (Command::CreateTable { .. }, _) => "CREATE TABLE AS".into(),
            _ => "CREATE TABLE".into(),
        }))
    }

    /// The first columns have `column_names`.
    pub(super) async fn list_result_columns(
        &self,
        plan: &Arc<LogicalPlan>,
        column_names: &[String],
    ) -> Result<Vec<NewColumn>> {
        let schema = self.describe_plan(plan).await?;
        let columns = get_column_names(&schema, column_names)?.into_iter().zip(schema.fields());
        columns
            .map(|(name, field)| NewColumn::new(&name, &SqlType::from_arrow(field.data_type())?, false))
            .collect()
    }

    async fn list_declared_columns(&self, declarations: &[ColumnDeclaration]) -> Result<Vec<NewColumn>> {
        let mut columns = Vec::<NewColumn>::new();
        for ColumnDeclaration { name, sql_type, is_not_null, max_length, default_sql } in declarations {
            if columns.iter().any(|column| column.name == *name) {
                bail!(DuplicateColumn, "column \"{name}\" specified more than once");
            }
            if default_sql.is_some() || max_length.is_some_and(|length| length != UNLIMITED_LENGTH) {
                bail!(Unsupported, "the format cannot record the default or the length of column \"{name}\"");
            }
            let field = self.resolver.build_field(name, sql_type).await?;
            columns.push(NewColumn::new(name, &SqlType::from_arrow(field.data_type())?, *is_not_null)?);
        }
        Ok(columns)
    }

    async fn plan_contents(&self, target: &NewRelation, command: &Command) -> Result<Contents> {
        let (columns, plan) = match command {
            Command::CreateTable { query, has_data, .. } => {
                let plan = self.plan_logically(query).await?;
                if *has_data {
                    self.check_unrestricted_source()?;
                }
                (self.list_result_columns(&plan, &target.column_names).await?, has_data.then_some(plan))
            }
            Command::CreateEmptyTable { columns, .. } => (self.list_declared_columns(columns).await?, None),
            _ => bail!(Unsupported, "LIKE creates only a managed table; use AS SELECT ... WITH NO DATA"),
        };
        Ok((define_table(columns, &target.properties.partitioning)?, plan))
    }

    /// Returns the row count, here and below, or `None` if `IF NOT EXISTS` leaves nothing to do.
    async fn create_iceberg_table(
        &self,
        schema_name: &str,
        target: &NewRelation,
        command: &Command,
    ) -> Result<Option<u64>> {
        let (session, service, name) = (self.session, &self.session.service, &target.name.name);
        if let Some(format) = target.properties.format.as_ref().filter(|format| *format != "parquet") {
            bail!(Unsupported, "an Iceberg table with the format '{format}' is not supported; use 'PARQUET'");
        }
        let catalog = service.iceberg_schemas.get_writable_catalog().expect("the caller has checked it");
        // The query then reads no older version than the one that is replaced.
        let existing = catalog.find_table(schema_name, name).await?;
        match &existing {
            Some(_) if target.if_not_exists => return Ok(None),
            Some(table) if target.or_replace => {
                let namespace = self.resolver.get_namespace().await?;
                namespace.rights.require_usage(&namespace.catalog, schema_name)?;
                session.check_iceberg_owner(name, table)?;
                session.check_lake_replacement()?
            }
            Some(_) => bail!(DuplicateTable, "relation \"{schema_name}.{name}\" already exists"),
            None => session.check_lake_transaction()?,
        }
        let url = match &target.properties.location {
            Some(location) => Some(session.resolve_lake_location(location).await?),
            None => None,
        };
        let (table, plan) = self.plan_contents(target, command).await?;
        let write = match existing {
            Some(existing) if url.is_some() && url != Some(existing.get_url()?) => {
                bail!(Unsupported, "a replacement cannot change the location of table \"{name}\"")
            }
            Some(existing) => existing.prepare_replacement(&service.storage, &table).await?,
            None => {
                if let Some(url) = &url
                    && service
                        .storage
                        .preview_directory(url)
                        .await?
                        .is_some_and(|preview| !preview.names.is_empty())
                {
                    bail!(DuplicateFile, "{url} has files, and a new table needs an empty location");
                }
                let properties = session.build_owner_properties();
                catalog
                    .prepare_creation(
                        &service.storage,
                        (schema_name, name),
                        &table,
                        url.as_deref(),
                        properties,
                    )
                    .await?
            }
        };
        session.check_location_writer(&session.identity, &write.data_url).await?;
        self.write_lake_rows(write, plan, "").await.map(Some)
    }

    async fn create_delta_table(&self, target: &NewRelation, command: &Command) -> Result<Option<u64>> {
        let (session, namespace) = (self.session, self.resolver.get_namespace().await?);
        let (key, name) = (namespace.locate_new_relation(&target.name)?, &target.name.name);
        let url = match &target.properties.location {
            Some(location) => Some(session.resolve_lake_location(location).await?),
            None => None,
        };
        if target.or_replace
            && !target.if_not_exists
            && let Some((existing_url, existing)) = session.find_delta_table(namespace, &key).await?
            && url.as_ref().is_none_or(|url| *url == existing_url)
        {
            session.check_lake_replacement()?;
            let (table, plan) = self.plan_contents(target, command).await?;
            return self.write_lake_rows(existing.prepare_replacement(&table)?, plan, "").await.map(Some);
        }
        if !self.check_new_external_table(target).await? {
            return Ok(None);
        }
        let url = url.ok_or_else(|| {
            error!(InvalidTableDefinition, "the new Delta table \"{name}\" needs a location")
        })?;
        let (table, plan) = self.plan_contents(target, command).await?;
        let write = DeltaTable::prepare_creation(&session.service.storage, &url, &table).await?;
        let row_count = self.write_lake_rows(write, plan, "").await?;
        let definition =
            Definition::External { location: url.clone(), columns: Vec::new(), has_column_list: Some(false) };
        self.name_written_table(target, &url, definition).await.map(|()| Some(row_count))
    }

    async fn create_directory_table(
        &self,
        location: &str,
        target: &NewRelation,
        command: &Command,
    ) -> Result<Option<u64>> {
        if !self.check_new_external_table(target).await? {
            return Ok(None);
        }
        let url = self.resolve_new_directory(location).await?;
        let table_url = self.session.resolve_table_location(&url).await?;
        let (table, plan) = self.plan_contents(target, command).await?;
        let row_count = self.write_directory(&url, &table, plan).await?;
        self.name_written_table(target, &url, declare_directory_table(table_url, &table))
            .await
            .map(|()| Some(row_count))
    }

    async fn check_new_external_table(&self, target: &NewRelation) -> Result<bool> {
        let is_needed = self.check_new_name(target, false).await?;
        if is_needed && self.session.transaction.is_some() {
            bail!(
                ActiveTransaction,
                "CREATE TABLE at a location cannot run inside a transaction block, since its files and its name commit separately"
            );
        }
        Ok(is_needed)
    }

    /// The files at `url` are committed, so no failure of this undoes the statement.
    async fn name_written_table(
        &self,
        target: &NewRelation,
        url: &str,
        definition: Definition,
    ) -> Result<()> {
        let target = NewRelation { if_not_exists: false, ..target.clone() };
        self.add_relation(&target, definition, None).await.map(drop).map_err(|error| {
            error!(
                CommitOutcomeUnknown,
                "the table at {url} is complete, but may lack its name, which CREATE EXTERNAL TABLE can add: {error}"
            )
        })
    }
}
