//! Runs and records the files in `tests/slt/`. `SQL_FILES` selects those whose name contains its value.

use std::path::{Path, PathBuf};

use sqllogictest::{Runner, default_normalizer, default_validator, parse_file, strict_column_validator};

use crate::cluster::Cluster;
use crate::connection::Connection;

fn get_test_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/slt").join(name)
}

fn get_file_filter() -> String {
    std::env::var("SQL_FILES").unwrap_or_default()
}

fn list_test_files(directories: &[&str]) -> Vec<PathBuf> {
    let entries = directories.iter().flat_map(|directory| get_test_path(directory).read_dir().unwrap());
    let entries = entries.map(Result::unwrap);
    let selected = entries.filter(|entry| entry.file_name().to_string_lossy().contains(&get_file_filter()));
    let mut paths = Vec::from_iter(selected.map(|entry| entry.path()));
    assert!(!paths.is_empty(), "SQL_FILES selects no file in {directories:?}");
    paths.sort();
    paths
}

pub fn read_table_definitions() -> String {
    std::fs::read_to_string(get_test_path("tables.sql")).unwrap()
}

/// Each file has a session of its own, with `settings` applied.
async fn check_files(cluster: &Cluster, settings: &[&str]) {
    let mut failures = Vec::new();
    for path in list_test_files(&["postgres", "differences"]) {
        let mut runner = Runner::new(|| Connection::open(&cluster.url));
        runner.with_column_validator(strict_column_validator);
        for setting in settings {
            runner.run_script_async(&format!("statement ok\nSET {setting}")).await.unwrap();
        }
        for record in parse_file(path).unwrap() {
            failures
                .extend(runner.run_async(record).await.err().map(|error| error.display(false).to_string()));
        }
    }
    assert!(failures.is_empty(), "{} records failed:\n{}", failures.len(), failures.join("\n"));
}

#[tokio::test]
async fn pass_in_memory() {
    let cluster = Cluster::start(1, 0.0).await;
    check_files(&cluster, &[]).await;
    assert_eq!(cluster.count_spilled_queries().await, 0);
}

#[tokio::test]
async fn pass_with_forced_spilling() {
    let cluster = Cluster::start(1, 1.0).await;
    check_files(&cluster, &[]).await;
    assert!(cluster.count_spilled_queries().await >= 20 || !get_file_filter().is_empty());
}

#[tokio::test]
async fn pass_on_several_workers() {
    let distributions = ["force_distribution = hash", "force_distribution = broadcast"];
    let filters = ["force_runtime_filters = off", "force_runtime_filters = always"];
    let combinations =
        distributions.into_iter().flat_map(|distribution| filters.map(|filter| [distribution, filter]));
    let checks =
        combinations.map(async |settings| check_files(&Cluster::start(4, 0.3).await, &settings).await);
    futures::future::join_all(checks).await;
}

#[tokio::test]
#[ignore = "rewrites the files in postgres/ from the empty PostgreSQL database at POSTGRES_URL"]
async fn record_expected_results() {
    let url =
        std::env::var("POSTGRES_URL").expect("POSTGRES_URL names an empty database with the C.UTF-8 locale");
    Connection::open(&url)
        .await
        .unwrap()
        .0
        .batch_execute(&(read_table_definitions() + "ANALYZE"))
        .await
        .unwrap();
    for path in list_test_files(&["postgres"]) {
        let mut runner = Runner::new(|| Connection::open(&url));
        runner
            .run_script_async("statement ok\nSET TIME ZONE 'UTC'\n\nstatement ok\nSET statement_timeout = 0")
            .await
            .unwrap();
        runner
            .update_test_file(path, " ", default_validator, default_normalizer, strict_column_validator)
            .await
            .unwrap();
    }
}
