use futures::future::join_all;
use plimsoll_protocol::bail;
use plimsoll_store::{Catalog, Change, Definition, Relation};

use super::*;

pub fn build_table_change(name: &str, directory: &str) -> Change {
    let relation = Relation {
        owner: "analyst".into(),
        definition: Definition::Managed {
            directory: directory.into(),
            file_sizes: None,
            has_checksums: false,
            variable_scales: Default::default(),
        },
    };
    Change::SetRelation { name: name.into(), relation: Some(Arc::new(relation)) }
}

/// Writes and commits a table, as query `query_id`.
pub async fn create_table(store: &Store, name: &str, query_id: u128) {
    write_parts(store, build_attempt_id(query_id, 1), ResultTarget::Table, 0, 0..10);
    let table = build_table_change(name, &format!("tables/{}.1", QueryId(query_id)));
    store.update_catalog(|_| Ok(vec![build_end_change(query_id), table.clone()])).await.unwrap();
}

pub async fn drop_table(store: &Store, name: &str) {
    store
        .update_catalog(|_| Ok(vec![Change::SetRelation { name: name.into(), relation: None }]))
        .await
        .unwrap();
}

pub fn build_end_change(query_id: u128) -> Change {
    Change::SetPending { query_id: QueryId(query_id).to_string(), is_pending: false }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_transactions_are_serialized() {
    let directory = tempfile::tempdir().unwrap();
    let stores = join_all((0..4).map(|_| open_store(directory.path()))).await;
    let add_next_table = |catalog: &Catalog| match catalog.relations.len() {
        70 => bail!(LimitExceeded, "full"),
        table_count => Ok(vec![build_table_change(&format!("table_{table_count}"), "")]),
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
    assert_eq!((catalog.version, catalog.relations.len()), (70, 70));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    for name in ["a", "b", "c"] {
        store.update_catalog(|_| Ok(vec![build_table_change(name, "")])).await.unwrap();
    }
    open_store(directory.path()).await.verify_catalog().await.unwrap();
    let key = "catalog/00000000000000000002";
    std::fs::remove_file(directory.path().join(key)).unwrap();
    let error = open_store(directory.path()).await.verify_catalog().await.unwrap_err();
    assert!(error.message.contains(key), "{error}");
}
