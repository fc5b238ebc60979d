use std::time::Duration;

use plimsoll_store::{Activity, Change, Claims, Collector, Retention};

use super::catalog::{commit_changes, create_table, drop_table, get_table_id};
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
    let (claim, opened_id) = (store.claim_tables(catalog), get_table_id(&store, "opened"));
    drop_table(&store, "opened").await;
    drop_table(&store, "unopened").await;
    assert_eq!(list_remaining().await, ["1.1", "2.1"]);
    claim.add_table(opened_id);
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
    let activity = Activity {
        claims: Claims { query_ids: [QueryId(2).to_string()].into(), ..Claims::default() },
        ..Activity::default()
    };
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

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_file_stays_only_for_the_readers_of_earlier_versions() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let files = create_table(&store, "events", 1).await;
    let (relation_id, paths) =
        (get_table_id(&store, "events"), [0, 1].map(|index| directory.path().join(&files[index].key)));
    let start_reader = || {
        let claim = store.claim_tables(store.get_cached_catalog());
        claim.add_table(relation_id);
        claim.release_unopened_tables();
        claim
    };
    // Each collector is another process, which starts from the checkpoint of the previous one.
    let collect_elsewhere = async || {
        let retention =
            Retention { results: FOREVER, history: FOREVER, orphan_timeout: Duration::from_nanos(4) };
        let mut collector = Collector::new(open_store(directory.path()).await, retention);
        for _ in 0..6 {
            store
                .write_activity(7, Activity { claims: store.list_claims(), ..Activity::default() })
                .await
                .unwrap();
            collector.collect([].into()).await.unwrap();
        }
        (paths.each_ref().map(|path| path.exists()), list_entries(paths[0].parent().unwrap()).len())
    };
    let earlier_reader = start_reader();
    commit_changes(
        &store,
        &[Change::RemoveFiles { relation_id, keys: [files[0].key.clone()].into(), retained_until: None }],
    )
    .await;
    let later_reader = start_reader();
    assert_eq!(collect_elsewhere().await, ([true, true], 4));
    drop(earlier_reader);
    assert_eq!(collect_elsewhere().await, ([false, true], 2));
    drop_table(&store, "events").await;
    assert_eq!(collect_elsewhere().await, ([false, true], 2));
    drop(later_reader);
    assert_eq!(collect_elsewhere().await, ([false, false], 0));
}
