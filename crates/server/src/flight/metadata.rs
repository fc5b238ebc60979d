//! The answers to Flight SQL's metadata commands.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, SqlInfo};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_session::{CATALOG_NAME, RelationInfo, RelationPattern, Session};
use plimsoll_store::Definition;

use super::encoding::predict_schema;

const TABLE_TYPES: [&str; 2] = ["TABLE", "VIEW"];
/// Each column's name and type, and whether it is nullable. No table has a key.
const PRIMARY_KEY_COLUMNS: [(&str, DataType, bool); 6] = [
    ("catalog_name", DataType::Utf8, true),
    ("db_schema_name", DataType::Utf8, true),
    ("table_name", DataType::Utf8, false),
    ("column_name", DataType::Utf8, false),
    ("key_name", DataType::Utf8, true),
    ("key_sequence", DataType::Int32, false),
];
const FOREIGN_KEY_COLUMNS: [(&str, DataType, bool); 13] = [
    ("pk_catalog_name", DataType::Utf8, true),
    ("pk_db_schema_name", DataType::Utf8, true),
    ("pk_table_name", DataType::Utf8, false),
    ("pk_column_name", DataType::Utf8, false),
    ("fk_catalog_name", DataType::Utf8, true),
    ("fk_db_schema_name", DataType::Utf8, true),
    ("fk_table_name", DataType::Utf8, false),
    ("fk_column_name", DataType::Utf8, false),
    ("key_sequence", DataType::Int32, false),
    ("fk_key_name", DataType::Utf8, true),
    ("pk_key_name", DataType::Utf8, true),
    ("update_rule", DataType::UInt8, false),
    ("delete_rule", DataType::UInt8, false),
];

pub async fn build_metadata(session: &Session, command: Command) -> Result<RecordBatch> {
    let batch = match command {
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            builder.append(CATALOG_NAME);
            builder.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let mut builder = command.into_builder();
            session.list_schemas().await?.iter().for_each(|(name, _)| builder.append(CATALOG_NAME, name));
            builder.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            TABLE_TYPES.iter().for_each(|name| builder.append(name));
            builder.build()
        }
        Command::CommandGetTables(command) => {
            let pattern =
                command.table_name_filter_pattern.clone().map_or(RelationPattern::Any, RelationPattern::Like);
            let relations =
                session.list_relations(command.include_schema.then_some(pattern).as_slice()).await?;
            let mut builder = command.into_builder();
            let appended = relations.into_iter().try_for_each(
                |RelationInfo { name, schema_name, definition, schema, .. }| {
                    let table_type = TABLE_TYPES[usize::from(matches!(definition, Definition::View { .. }))];
                    let schema = predict_schema(schema.as_deref().unwrap_or(&Schema::empty()));
                    builder.append(CATALOG_NAME, schema_name, name, table_type, &schema)
                },
            );
            appended.and_then(|()| builder.build())
        }
        Command::CommandGetPrimaryKeys(_) => Ok(build_empty_batch(PRIMARY_KEY_COLUMNS)),
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => Ok(build_empty_batch(FOREIGN_KEY_COLUMNS)),
        Command::CommandGetSqlInfo(command) => build_server_info(command.info),
        other => bail!(Unsupported, "Flight SQL command {} is not supported", other.type_url()),
    };
    batch.map_err(|source| error!(InvalidArgument, "invalid metadata request: {source}"))
}

fn build_empty_batch<const COUNT: usize>(columns: [(&str, DataType, bool); COUNT]) -> RecordBatch {
    let fields = columns.map(|(name, data_type, is_nullable)| Field::new(name, data_type, is_nullable));
    RecordBatch::new_empty(Schema::new(fields.to_vec()).into())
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
