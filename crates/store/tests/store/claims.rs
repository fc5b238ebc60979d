use std::time::Duration;

use plimsoll_store::{Activity, Collector, Retention};

use super::catalog::{create_table, drop_table};
use super::collector::{FOREVER, collect, list_attempts};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_claims_every_table_until_it_is_planned() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let list_remaining = async || {
        collect(&store, FOREVER, Duration::ZERO, &[]).await;
        list_attempts(directory.path(), "tables")
    };
    create_table(&store, "opened", 1).await;
    create_table(&store, "unopened", 2).await;
    let catalog = store.read_catalog().await.unwrap();
    let claim = store.claim_tables(catalog.clone());
    drop_table(&store, "opened").await;
    drop_table(&store, "unopened").await;
    assert_eq!(list_remaining().await, ["1.1", "2.1"]);
    claim.add_table(&catalog.relations["opened"]);
    claim.release_unopened_tables();
    assert_eq!(list_remaining().await, ["1.1"]);
    drop(claim);
    assert!(list_remaining().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn unclaimed_results_expire_while_the_store_refuses_writes() {
    const TIMEOUT: Duration = Duration::from_millis(20);
    let directory = tempfile::tempdir().unwrap();
    let (store, probe) = (open_store(directory.path()).await, directory.path().join("probe"));
    let retention = Retention { results: Duration::ZERO, history: FOREVER, orphan_timeout: TIMEOUT };
    let mut collector = Collector::new(store.clone(), retention);
    collector.collect([].into()).await.unwrap();
    for attempt_id in [build_attempt_id(1, 1), build_attempt_id(2, 1)] {
        let parts = write_parts(&store, attempt_id, ResultTarget::Client, 0, 0..2000);
        publish_parts(&store, attempt_id, ResultTarget::Client, parts).await.unwrap();
    }
    let activity = Activity { claimed_query_ids: [QueryId(2).to_string()].into(), ..Activity::default() };
    store.write_activity(7, activity).await.unwrap();
    std::fs::remove_file(&probe).and_then(|()| std::fs::create_dir(&probe)).unwrap();
    let collection = async {
        while list_attempts(directory.path(), "results").len() == 2 {
            tokio::time::sleep(TIMEOUT).await;
            collector.collect([].into()).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(60), collection).await.unwrap();
    assert_eq!(list_attempts(directory.path(), "results"), ["2.1"]);
}
