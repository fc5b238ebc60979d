use std::time::Duration;

use super::catalog::{build_end_change, commit_changes, create_table, drop_table, list_relation_names};
use super::collector::{FOREVER, collect, list_attempts};
use super::*;

async fn list_relations_after_restart(directory: &Path) -> Result<Vec<String>> {
    Ok(list_relation_names(&start_store(directory).await?.get_cached_catalog()))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checkpoint_and_the_log_cover_each_other() {
    for (damaged_key, is_whole) in [
        ("checkpoint", true),
        ("catalog/00000000000000000001", true),
        ("catalog/00000000000000000004", false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (store, path) = (open_store(directory.path()).await, directory.path().join(damaged_key));
        create_table(&store, "a", 1).await;
        create_table(&store, "b", 2).await;
        collect(&store, FOREVER, FOREVER, &[]).await;
        match damaged_key {
            "checkpoint" => std::fs::write(&path, &std::fs::read(&path).unwrap()[..100]).unwrap(),
            _ => std::fs::remove_file(path).unwrap(),
        }
        let relations = list_relations_after_restart(directory.path()).await;
        match is_whole {
            true => assert_eq!(relations.unwrap(), ["a", "b"]),
            false => assert!(relations.unwrap_err().message.contains(damaged_key)),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_old_queries_are_collected_after_a_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    create_table(&store, "dropped_before", 1).await;
    create_table(&store, "dropped_after", 2).await;
    create_table(&store, "kept", 3).await;
    drop_table(&store, "dropped_before").await;
    let last_version = commit_changes(&store, &[build_end_change(4)]).await.version;
    let get_path = |version: u64| directory.path().join(format!("catalog/{version:020}"));
    let last_content = std::fs::read_to_string(get_path(last_version)).unwrap();
    let last: serde_json::Value = serde_json::from_str(last_content.split_once('\n').unwrap().1).unwrap();
    // A transaction that has its parent's nonce can be repeated.
    let json = format!(r#"{{"nonce":{0},"parent_nonce":{0},"changes":{1}}}"#, last["nonce"], last["changes"]);
    let content = format!("plimsoll catalog 2 {:016x}\n{json}", crc_fast::crc64_nvme(json.as_bytes()));
    (last_version + 1..1100).for_each(|version| std::fs::write(get_path(version), &content).unwrap());
    collect(&store, FOREVER, FOREVER, &[]).await;

    let restarted = open_store(directory.path()).await;
    drop_table(&restarted, "dropped_after").await;
    // A worker of a query that has ended was paused until now.
    write_parts(&store, build_attempt_id(4, 1), ResultTarget::Table, 0, 0..10);
    collect(&restarted, FOREVER, Duration::ZERO, &[]).await;
    assert_eq!(list_attempts(directory.path(), "tables"), ["3.1"]);
}
