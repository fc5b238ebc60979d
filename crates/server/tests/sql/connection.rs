//! A session on Plimsoll or PostgreSQL, whose results have the format of the SQL test files.

use async_trait::async_trait;
use sqllogictest::{AsyncDB, ColumnType, DBOutput};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// One letter for each class of types.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypeLetter(char);

impl ColumnType for TypeLetter {
    fn from_char(letter: char) -> Option<Self> {
        Some(Self(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

fn get_type_letter(column_type: &Type) -> TypeLetter {
    TypeLetter(match *column_type {
        Type::BOOL => 'B',
        Type::INT2 | Type::INT4 | Type::INT8 => 'I',
        Type::NUMERIC => 'N',
        Type::FLOAT4 | Type::FLOAT8 => 'R',
        Type::DATE => 'D',
        Type::TIME => 'C',
        Type::TIMESTAMP => 'S',
        Type::TIMESTAMPTZ => 'Z',
        Type::INTERVAL => 'V',
        Type::BYTEA => 'X',
        _ => 'T',
    })
}

/// Displays only the SQLSTATE, which is all that the two systems must agree on.
#[derive(Debug)]
pub struct SqlState(tokio_postgres::Error);

impl std::error::Error for SqlState {}

impl std::fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.0.code() {
            Some(code) => write!(formatter, "{}", code.code()),
            None => write!(formatter, "{}", self.0),
        }
    }
}

pub struct Connection(pub Client);

impl Connection {
    pub async fn open(url: &str) -> Result<Self, SqlState> {
        let (client, driver) = tokio_postgres::connect(url, NoTls).await.map_err(SqlState)?;
        tokio::spawn(driver);
        Ok(Self(client))
    }
}

fn format_value(value: Option<&str>, letter: &TypeLetter) -> String {
    match value {
        None => "NULL".into(),
        Some("") => "(empty)".into(),
        Some(text) if letter.0 == 'T' => text.replace(' ', "·").replace('\n', "\\n"),
        Some(text) => text.into(),
    }
}

#[async_trait]
impl AsyncDB for Connection {
    type Error = SqlState;
    type ColumnType = TypeLetter;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<TypeLetter>, SqlState> {
        let statement = self.0.prepare(sql).await.map_err(SqlState)?;
        let types: Vec<_> =
            statement.columns().iter().map(|column| get_type_letter(column.type_())).collect();
        let messages = self.0.simple_query(sql).await.map_err(SqlState)?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(
                types
                    .iter()
                    .enumerate()
                    .map(|(index, letter)| format_value(row.get(index), letter))
                    .collect(),
            ),
            _ => None,
        });
        let rows = rows.collect();
        Ok(if types.is_empty() { DBOutput::StatementComplete(0) } else { DBOutput::Rows { types, rows } })
    }

    async fn shutdown(&mut self) {}
}
