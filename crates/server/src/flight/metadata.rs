//! The answers to Flight SQL's metadata commands.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, SqlInfo};
use plimsoll_coordinator::session::{CATALOG_NAME, RelationInfo, Session, USER_SCHEMA};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::Definition;

use super::statements::convert_schema;

const TABLE_TYPES: [&str; 2] = ["TABLE", "VIEW"];

pub async fn build_metadata(session: &Session, command: Command) -> Result<RecordBatch> {
    let batch = match command {
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            builder.append(CATALOG_NAME);
            builder.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let mut builder = command.into_builder();
            builder.append(CATALOG_NAME, USER_SCHEMA);
            builder.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            TABLE_TYPES.iter().for_each(|name| builder.append(name));
            builder.build()
        }
        Command::CommandGetTables(command) => {
            let relations = session.list_relations(command.include_schema).await?;
            let mut builder = command.into_builder();
            let appended =
                relations.into_iter().try_for_each(|RelationInfo { name, relation, schema, .. }| {
                    let table_type =
                        TABLE_TYPES[usize::from(matches!(relation.definition, Definition::View { .. }))];
                    let schema = convert_schema(schema.as_deref().unwrap_or(&Schema::empty()));
                    builder.append(CATALOG_NAME, USER_SCHEMA, name, table_type, &schema)
                });
            appended.and_then(|()| builder.build())
        }
        Command::CommandGetSqlInfo(command) => build_server_info(command.info),
        other => bail!(Unsupported, "Flight SQL command {} is not supported", other.type_url()),
    };
    batch.map_err(|source| error!(InvalidArgument, "invalid metadata request: {source}"))
}

fn build_server_info(codes: Vec<u32>) -> Result<RecordBatch, FlightError> {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "Plimsoll");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerReadOnly, false);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(SqlInfo::FlightSqlServerTransaction, 0);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    arrow_flight::sql::CommandGetSqlInfo { info: codes }.into_builder(&builder.build()?).build()
}
