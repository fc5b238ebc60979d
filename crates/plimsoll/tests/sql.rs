//! Runs the SQL test files in `tests/slt/` on real clusters.
//!
//! The expected results in `postgres/` are PostgreSQL's. To record them after adding a query:
//!
//! ```sh
//! POSTGRES_URL=postgres://... cargo test --release --test sql -- --ignored
//! ```
//!
//! The files in `differences/` check the documented limits and differences, and are written by hand.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use sqllogictest::{AsyncDB, ColumnType, DBOutput, Runner, default_validator, strict_column_validator};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// One letter for each class of types.
#[derive(Clone, Debug, PartialEq, Eq)]
struct TypeLetter(char);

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
struct SqlState(tokio_postgres::Error);

impl std::error::Error for SqlState {}

impl std::fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.0.code() {
            Some(code) => write!(formatter, "{}", code.code()),
            None => write!(formatter, "{}", self.0),
        }
    }
}

struct Connection(Client);

impl Connection {
    async fn open(url: &str) -> Result<Self, SqlState> {
        let (client, driver) = tokio_postgres::connect(url, NoTls).await.map_err(SqlState)?;
        tokio::spawn(driver);
        Ok(Self(client))
    }
}

/// A column has one scale here and a scale for each value in PostgreSQL, so trailing zeros are dropped.
fn format_value(value: Option<&str>, letter: &TypeLetter) -> String {
    match value {
        None => "NULL".into(),
        Some("") => "(empty)".into(),
        Some(number) if letter.0 == 'N' && number.contains('.') => {
            number.trim_end_matches('0').trim_end_matches('.').into()
        }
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

fn get_test_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/slt").join(name)
}

fn list_test_files(directory: &str) -> Vec<PathBuf> {
    let entries = get_test_path(directory).read_dir().unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty(), "{directory} has no test file");
    paths
}

fn read_table_definitions() -> String {
    std::fs::read_to_string(get_test_path("tables.sql")).unwrap()
}

struct Cluster {
    url: String,
    connection: Connection,
    _process: Child,
    _state_directory: TempDir,
}

impl Cluster {
    async fn start(worker_count: usize, refusal_probability: f64) -> Self {
        let state_directory = TempDir::new().unwrap();
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let process = Command::new(env!("CARGO_BIN_EXE_plimsoll"))
            .args(["cluster", "--threads=2", "--memory-cap=200MB"])
            .args([format!("--workers={worker_count}"), format!("--port={port}")])
            .arg("--state-dir")
            .arg(state_directory.path())
            .env("PLIMSOLL_REFUSAL_PROBABILITY", refusal_probability.to_string())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let (url, start_time) = (format!("host=127.0.0.1 port={port} user=analyst"), Instant::now());
        let connection = loop {
            match Connection::open(&url).await {
                Ok(connection) => break connection,
                Err(error) => {
                    assert!(start_time.elapsed() < START_TIMEOUT, "the cluster did not start: {error:?}")
                }
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        };
        connection.0.batch_execute(&read_table_definitions()).await.unwrap();
        Self { url, connection, _process: process, _state_directory: state_directory }
    }

    async fn check_test_files(&self, distribution: &str, runtime_filters: &str) {
        let connect = || async {
            let connection = Connection::open(&self.url).await?;
            connection
                .0
                .batch_execute(&format!(
                    "SET force_distribution = {distribution}; SET force_runtime_filters = {runtime_filters}"
                ))
                .await
                .map_err(SqlState)?;
            Ok(connection)
        };
        let mut failures = Vec::new();
        for path in [list_test_files("postgres"), list_test_files("differences")].concat() {
            let mut runner = Runner::new(connect);
            runner.with_column_validator(strict_column_validator);
            failures.extend(
                runner.run_file_async(path).await.err().map(|error| error.display(false).to_string()),
            );
        }
        assert!(failures.is_empty(), "{}", failures.join("\n"));
    }

    async fn count_spilled_queries(&self) -> i64 {
        let sql = "SELECT count(*) FROM system.queries WHERE spilled_bytes > 0";
        self.connection.0.query_one(sql, &[]).await.unwrap().get(0)
    }
}

#[tokio::test]
async fn files_pass_in_memory() {
    let cluster = Cluster::start(1, 0.0).await;
    cluster.check_test_files("off", "off").await;
    assert_eq!(cluster.count_spilled_queries().await, 0);
}

#[tokio::test]
async fn files_pass_with_forced_spilling() {
    let cluster = Cluster::start(1, 1.0).await;
    cluster.check_test_files("off", "off").await;
    assert!(cluster.count_spilled_queries().await >= 20);
}

#[tokio::test]
async fn files_pass_on_several_workers() {
    let cluster = Cluster::start(4, 0.3).await;
    for runtime_filters in ["off", "always"] {
        cluster.check_test_files("hash", runtime_filters).await;
        cluster.check_test_files("broadcast", runtime_filters).await;
    }
}

#[tokio::test]
#[ignore = "rewrites the test files from the PostgreSQL server at POSTGRES_URL"]
async fn record_expected_results() {
    let url = std::env::var("POSTGRES_URL").expect("POSTGRES_URL names a database with the C.UTF-8 locale");
    let connect = || async {
        let connection = Connection::open(&url).await?;
        let setup = format!(
            "SET TIME ZONE 'UTC'; {}",
            read_table_definitions().replace("CREATE TABLE", "CREATE TEMP TABLE")
        );
        connection.0.batch_execute(&setup).await.map_err(SqlState)?;
        Ok(connection)
    };
    for path in list_test_files("postgres") {
        let normalize = sqllogictest::default_normalizer;
        let mut runner = Runner::new(connect);
        runner
            .update_test_file(path, " ", default_validator, normalize, strict_column_validator)
            .await
            .unwrap();
    }
}
