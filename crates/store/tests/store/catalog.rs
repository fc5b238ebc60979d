use futures::future::join_all;
use plimsoll_protocol::bail;
use plimsoll_store::{
    Catalog, CatalogTransaction, Change, Definition, Owner, Relation, RelationId, RelationKey,
};

use super::*;

pub fn build_table_change(name: &str) -> Change {
    let definition = Definition::from_columns(Vec::new(), Default::default());
    let relation = Relation {
        id: RelationId::generate(),
        owner: Owner::Unlisted("analyst".into()),
        definition,
        comments: Default::default(),
        original_id: None,
    };
    Change::SetRelation { key: RelationKey::in_public_schema(name), relation: Some(Arc::new(relation)) }
}

pub fn get_table_id(store: &Store, name: &str) -> RelationId {
    store.get_cached_catalog().get_relation(&RelationKey::in_public_schema(name)).unwrap().id
}

pub fn list_relation_names(catalog: &Catalog) -> Vec<String> {
    catalog.list_relations().map(|(key, _)| key.name).collect()
}

pub async fn commit_changes(store: &Store, changes: &[Change]) -> Arc<Catalog> {
    store.update_catalog(|_| Ok(changes.to_vec())).await.unwrap()
}

/// Writes two files, as query `query_id`.
async fn write_files(store: &Store, query_id: u128) -> DataFiles {
    let (attempt_id, target) = (build_attempt_id(query_id, 1), ResultTarget::Table);
    let parts = [0, 1].map(|partition| write_parts(store, attempt_id, target, partition, 0..10)).concat();
    store.verify_table(&publish_parts(store, attempt_id, target, parts).await.unwrap()).await.unwrap()
}

/// Writes and commits a table, as query `query_id`.
pub async fn create_table(store: &Store, name: &str, query_id: u128) -> DataFiles {
    commit_changes(store, &[build_table_change(name)]).await;
    let files = write_files(store, query_id).await;
    let addition = Change::AddFiles { relation_id: get_table_id(store, name), files: files.clone() };
    commit_changes(store, &[build_end_change(query_id), addition]).await;
    files
}

pub async fn drop_table(store: &Store, name: &str) {
    let removal = Change::RemoveAllFiles { relation_id: get_table_id(store, name) };
    commit_changes(
        store,
        &[Change::SetRelation { key: RelationKey::in_public_schema(name), relation: None }, removal],
    )
    .await;
}

pub fn build_end_change(query_id: u128) -> Change {
    Change::EndWrite { query_id: QueryId(query_id).to_string(), is_committed: true }
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_conflict_only_if_they_remove_the_same_file() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let original = create_table(&store, "events", 1).await;
    let relation_id = get_table_id(&store, "events");
    let appended = [write_files(&store, 2).await, write_files(&store, 3).await];
    let [first, second] = appended.clone().map(|files| Change::AddFiles { relation_id, files });
    let build_removal = |index: usize| Change::RemoveFiles {
        relation_id,
        keys: [original[index].key.clone()].into(),
        retained_until: None,
    };
    let transactions = [first, build_removal(0), second, build_removal(1), build_removal(0)].map(|change| {
        let mut transaction = CatalogTransaction::default();
        transaction.add_step(&store, &store.get_cached_catalog(), move |_| Ok(vec![change.clone()])).unwrap();
        transaction
    });
    let mut sqlstates = Vec::new();
    for transaction in transactions {
        let commit = store
            .update_catalog(|catalog| transaction.plan_commit(catalog, false).map(|(changes, _)| changes))
            .await;
        sqlstates.push(commit.err().map(|error| error.kind.get_sqlstate()));
    }
    assert_eq!(sqlstates, [None, None, None, None, Some("40001")]);
    let files = open_store(directory.path()).await.get_cached_catalog().get_files(relation_id);
    assert_eq!(*files, [&appended[0][..], &appended[1]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_transactions_are_serialized() {
    let directory = tempfile::tempdir().unwrap();
    let stores = join_all((0..4).map(|_| open_store(directory.path()))).await;
    let add_next_table = |catalog: &Catalog| match catalog.list_relations().count() {
        70 => bail!(LimitExceeded, "full"),
        table_count => Ok(vec![build_table_change(&format!("table_{table_count}"))]),
    };
    // Equal changes by two processes must not both count as committed.
    let count_commits = async |store: &Store| {
        let mut commit_count = 0;
        while store.update_catalog(add_next_table).await.is_ok() {
            commit_count += 1;
        }
        commit_count
    };
    assert_eq!(join_all(stores.iter().map(count_commits)).await.iter().sum::<u32>(), 70);
    let catalog = open_store(directory.path()).await.read_catalog().await.unwrap();
    assert_eq!((catalog.version, catalog.list_relations().count()), (70, 70));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    for name in ["a", "b", "c"] {
        store.update_catalog(|_| Ok(vec![build_table_change(name)])).await.unwrap();
    }
    open_store(directory.path()).await;
    let key = "catalog/00000000000000000002";
    std::fs::remove_file(directory.path().join(key)).unwrap();
    let error = start_store(directory.path()).await.err().unwrap();
    assert!(error.message.contains(key), "{error}");
}
