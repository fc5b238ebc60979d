use std::time::{Duration, SystemTime};

use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::result::ResultTarget::{Client, Table};
use plimsoll_store::{Activity, Change, Collector, Outcome, QueryRecord, Retention};

use super::catalog::{build_table_change, create_table, drop_table, list_relation_names};
use super::*;

pub const FOREVER: Duration = Duration::from_secs(1 << 30);

pub fn build_record(query_id: u128) -> QueryRecord {
    QueryRecord { query_id: QueryId(query_id).to_string(), sql: "SELECT 1".into(), ..QueryRecord::default() }
}

fn build_activity(live_ids: &[u128]) -> Activity {
    let mut live_queries: Vec<_> = live_ids.iter().copied().map(build_record).collect();
    live_queries.iter_mut().for_each(|query| query.statistics.attempt_count = 1);
    Activity { live_queries, ..Activity::default() }
}

/// Runs one pass of a new collector, and returns the queries that it found lost.
pub async fn collect(
    store: &Store,
    results: Duration,
    orphan_timeout: Duration,
    live_ids: &[u128],
) -> Vec<QueryRecord> {
    let mut collector =
        Collector::new(store.clone(), Retention { results, history: FOREVER, orphan_timeout });
    collector.collect(live_ids.iter().map(|&id| QueryId(id).to_string()).collect()).await.unwrap()
}

/// Returns each attempt that has parts as `query.attempt`.
pub fn list_attempts(directory: &Path, root: &str) -> Vec<String> {
    let get_name =
        |path: PathBuf| path.file_name().unwrap().to_str().unwrap().trim_start_matches('0').to_owned();
    list_entries(&directory.join(root)).into_iter().map(get_name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_go_only_when_the_manifest_key_excludes_them() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let write =
        |query_id, attempt| write_parts(&store, build_attempt_id(query_id, attempt), Client, 0, 0..2000);
    let [published, _, _, _, orphaned] = [write(1, 2), write(1, 1), write(2, 1), write(3, 1), write(4, 1)];
    let manifest = publish_parts(&store, build_attempt_id(1, 2), Client, published).await.unwrap();
    store.write_tombstone(QueryId(2)).await.unwrap();
    store.write_activity(7, build_activity(&[1, 4])).await.unwrap();

    assert_eq!(collect(&store, FOREVER, FOREVER, &[]).await, []);
    assert_eq!(list_attempts(directory.path(), "results"), ["1.2", "3.1", "4.1"]);

    let lost_queries = collect(&store, FOREVER, Duration::ZERO, &[3]).await;
    assert_eq!(lost_queries.iter().map(|query| query.error.is_some()).collect::<Vec<_>>(), [false, true]);
    assert_eq!(list_attempts(directory.path(), "results"), ["1.2", "3.1"]);
    assert_eq!(read_ids(&store, manifest).await.unwrap().len(), 2000);
    // The coordinator was only paused.
    let late_publication = publish_parts(&store, build_attempt_id(4, 1), Client, orphaned).await;
    assert_eq!(late_publication.unwrap_err().kind, ErrorKind::SourceChanged);

    let retention = Retention { results: Duration::ZERO, history: FOREVER, orphan_timeout: Duration::ZERO };
    let mut collector = Collector::new(store.clone(), retention);
    // One pass deletes the manifest, and the next the parts.
    for _ in 0..2 {
        collector.collect([QueryId(3).to_string()].into()).await.unwrap();
    }
    assert_eq!(list_attempts(directory.path(), "results"), ["3.1"]);
    assert_eq!(store.read_outcome(QueryId(1)).await, Ok(None));
}

#[tokio::test(flavor = "multi_thread")]
async fn table_files_go_only_when_the_catalog_excludes_them() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let build_pending = |id| Change::BeginWrite { query_id: QueryId(id).to_string() };
    create_table(&store, "kept", 1).await;
    store.update_catalog(|_| Ok(vec![build_pending(2), build_pending(3)])).await.unwrap();
    for query_id in 2..=4 {
        let attempt_id = build_attempt_id(query_id, 1);
        publish_parts(&store, attempt_id, Table, write_parts(&store, attempt_id, Table, 0, 0..10))
            .await
            .unwrap();
    }

    // The retention of results does not apply to tables.
    collect(&store, Duration::ZERO, FOREVER, &[]).await;
    assert_eq!(list_attempts(directory.path(), "tables"), ["1.1", "2.1", "3.1", "4.1"]);
    collect(&store, Duration::ZERO, Duration::ZERO, &[2]).await;
    assert_eq!(list_attempts(directory.path(), "tables"), ["1.1", "2.1", "4.1"]);
    assert!(store.read_catalog().await.unwrap().pending_query_ids.iter().eq([&QueryId(2).to_string()]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_outcome_of_a_lost_writing_query_is_not_that_of_its_result() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    for (query_id, target) in [(1, Table), (2, Table), (3, Table), (4, Client)] {
        publish_parts(&store, build_attempt_id(query_id, 1), target, vec![]).await.unwrap();
    }
    create_table(&store, "kept", 1).await;
    create_table(&store, "dropped", 2).await;
    drop_table(&store, "dropped").await;
    let begin = Change::BeginWrite { query_id: QueryId(3).to_string() };
    store.update_catalog(|_| Ok(vec![begin.clone()])).await.unwrap();
    let writing_query_ids = (1..=4).map(|query_id| QueryId(query_id).to_string()).collect();
    store.write_activity(7, Activity { writing_query_ids, ..build_activity(&[1, 2, 3, 4]) }).await.unwrap();

    let lost_queries = collect(&store, FOREVER, Duration::ZERO, &[]).await;
    let errors: Vec<_> = lost_queries.into_iter().map(|query| query.error.map(|error| error.kind)).collect();
    assert_eq!(
        errors,
        [None, None, Some(ErrorKind::ConnectionFailure), Some(ErrorKind::CommitOutcomeUnknown)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_activity_hides_no_other_and_is_collected() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) =
        (open_store(directory.path()).await, directory.path().join("activity/0000000000000008"));
    store.write_activity(7, build_activity(&[1])).await.unwrap();
    std::fs::write(&path, "").unwrap();
    assert_eq!(store.read_activity().await.unwrap(), build_activity(&[1]).live_queries);
    for (orphan_timeout, is_kept) in [(FOREVER, true), (Duration::ZERO, false)] {
        collect(&store, FOREVER, orphan_timeout, &[]).await;
        assert_eq!(path.exists(), is_kept);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_does_not_expire_while_the_store_refuses_writes() {
    const TIMEOUT: Duration = Duration::from_millis(20);
    let directory = tempfile::tempdir().unwrap();
    let (store, obstacle) = (open_store(directory.path()).await, directory.path().join("probe"));
    store.write_activity(7, build_activity(&[1])).await.unwrap();
    let mut collector =
        Collector::new(store, Retention { results: FOREVER, history: FOREVER, orphan_timeout: TIMEOUT });
    let mut count_lost_queries = async |pass_count| {
        let mut lost_count = 0;
        for _ in 0..pass_count {
            tokio::time::sleep(TIMEOUT).await;
            lost_count += collector.collect([].into()).await.unwrap().len();
        }
        lost_count
    };
    std::fs::remove_file(&obstacle).and_then(|()| std::fs::create_dir(&obstacle)).unwrap();
    assert_eq!(count_lost_queries(8).await, 0);
    std::fs::remove_dir(&obstacle).unwrap();
    assert_eq!((count_lost_queries(3).await, count_lost_queries(1).await), (0, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staging_file_goes_once_its_writer_cannot_commit_it() {
    let directory = tempfile::tempdir().unwrap();
    let (store, manifests) = (open_store(directory.path()).await, directory.path().join("manifests"));
    store.write_tombstone(QueryId(1)).await.unwrap();
    let create_staging_file = |query_id, number, age_hours: u64| {
        let path = manifests.join(format!("{}#{number}", QueryId(query_id)));
        let modified = SystemTime::now() - Duration::from_secs(3600 * age_hours);
        std::fs::File::create(&path).unwrap().set_modified(modified).unwrap();
        path
    };
    let paths = [(1, 1, 0), (1, 2, 2), (2, 1, 2), (2, 2, 25)]
        .map(|(id, number, age)| create_staging_file(id, number, age));
    collect(&store, FOREVER, Duration::from_secs(3600), &[]).await;
    assert_eq!(paths.map(|path| path.exists()), [true, false, true, false]);
    assert_eq!(store.read_outcome(QueryId(1)).await, Ok(Some(Outcome::Aborted)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_process_notices_a_lost_catalog_version() {
    for (lost_version, is_reused) in [(1, false), (2, false), (2, true)] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path()).await;
        let create_table =
            async |store: &Store, name| store.update_catalog(|_| Ok(vec![build_table_change(name)])).await;
        create_table(&store, "a").await.unwrap();
        create_table(&store, "b").await.unwrap();
        let key = format!("catalog/{lost_version:020}");
        let (path, backup) = (directory.path().join(&key), directory.path().join("backup"));
        std::fs::rename(&path, &backup).unwrap();
        if is_reused {
            // The other process finds no head, and its own write of the head is lost.
            let head_path = directory.path().join("catalog_head");
            std::fs::rename(&head_path, backup.with_extension("head")).unwrap();
            create_table(&open_store(directory.path()).await, "other").await.unwrap();
            std::fs::rename(backup.with_extension("head"), &head_path).unwrap();
        }
        if lost_version == 2 {
            assert_eq!(create_table(&store, "c").await.unwrap_err().kind, ErrorKind::DataCorrupted);
        }
        let mut collector = Collector::new(
            store.clone(),
            Retention { results: FOREVER, history: FOREVER, orphan_timeout: FOREVER },
        );
        assert!(collector.collect([].into()).await.unwrap_err().message.contains(&key));
        assert!(store.read_catalog().await.unwrap_err().message.contains(&key));

        std::fs::rename(&backup, &path).unwrap();
        collector.collect([].into()).await.unwrap();
        assert_eq!(list_relation_names(&store.read_catalog().await.unwrap()), ["a", "b"]);
    }
}
