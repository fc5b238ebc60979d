//! `tests/fixtures/format-1` was written by the first release of that format. Every later build must read it.

use plimsoll_protocol::ErrorKind;
use plimsoll_store::{Definition, Outcome, Role};

use super::*;

fn copy_directory(source: &Path, target: &Path) {
    std::fs::create_dir_all(target).unwrap();
    for entry in list_entries(source) {
        let copy = target.join(entry.file_name().unwrap());
        if entry.is_dir() { copy_directory(&entry, &copy) } else { _ = std::fs::copy(&entry, copy).unwrap() }
    }
}

fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    copy_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1"), directory.path());
    directory
}

async fn read_manifest(store: &Store, query_id: u128) -> Arc<Manifest> {
    match store.read_outcome(QueryId(query_id)).await {
        Ok(Some(Outcome::Published(manifest))) => manifest,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn format_1_is_readable() {
    let directory = copy_fixture();
    let store = open_store(directory.path()).await;
    assert!(read_ids(&store, read_manifest(&store, 1).await).await.unwrap().into_iter().eq(0..20));
    assert_eq!(store.read_outcome(QueryId(2)).await, Ok(Some(Outcome::Aborted)));

    let catalog = store.read_catalog().await.unwrap();
    let definitions: Vec<_> =
        catalog.relations.values().map(|relation| relation.definition.clone()).collect();
    let expected = [
        Definition::External {
            location: "s3://lake/sites".into(),
            columns: vec![("id".into(), "bigint".into())],
        },
        Definition::Managed {
            directory: store.verify_table(&*read_manifest(&store, 3).await).await.unwrap(),
        },
        Definition::View {
            sql: "TABLE managed".into(),
            column_names: vec!["n".into()],
            dependencies: vec!["managed".into()],
        },
    ];
    assert_eq!(definitions, expected);
    assert_eq!((catalog.users["walter"].role, catalog.pending_query_ids.len()), (Role::Writer, 1));

    let history = store.read_history(10).await.unwrap();
    let errors: Vec<_> = history.iter().map(|record| record.error.as_ref().map(|error| error.kind)).collect();
    assert_eq!(errors, [Some(ErrorKind::Cancelled), None]);
}

#[tokio::test]
async fn a_newer_format_is_refused_by_name() {
    let directory = copy_fixture();
    let (store, path) = (open_store(directory.path()).await, directory.path().join("format"));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("store 1 ", "store 2 ")).unwrap();
    assert!(store.probe().await.unwrap_err().message.contains("format version 2"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore]
async fn generate_fixture() {
    use plimsoll_protocol::result::ResultTarget::{Client, Table};
    use plimsoll_store::{Change, Relation, User};
    let store = open_store(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1")).await;
    let id = build_attempt_id(1, 1);
    publish_parts(
        &store,
        id,
        Client,
        [write_parts(&store, id, Client, 0, 0..10), write_parts(&store, id, Client, 40, 10..20)].concat(),
    )
    .await
    .unwrap();
    store.tombstone(QueryId(2)).await.unwrap();
    let id = build_attempt_id(3, 1);
    let directory = store
        .verify_table(
            &publish_parts(&store, id, Table, write_parts(&store, id, Table, 0, 0..10)).await.unwrap(),
        )
        .await
        .unwrap();
    let set = |name: &str, definition| Change::SetRelation {
        name: name.into(),
        relation: Some(Arc::new(Relation { owner: "walter".into(), definition })),
    };
    let changes = vec![
        set(
            "external",
            Definition::External {
                location: "s3://lake/sites".into(),
                columns: vec![("id".into(), "bigint".into())],
            },
        ),
        set("managed", Definition::Managed { directory }),
        set("dropped", Definition::Managed { directory: "tables/dropped".into() }),
        set(
            "view",
            Definition::View {
                sql: "TABLE managed".into(),
                column_names: vec!["n".into()],
                dependencies: vec!["managed".into()],
            },
        ),
        Change::SetUser {
            name: "walter".into(),
            user: Some(User { role: Role::Writer, salt: vec![1; 16], salted_password: vec![2; 32] }),
        },
        Change::SetPending { query_id: QueryId(4).to_string(), is_pending: true },
    ];
    store.update_catalog(|_| Ok(changes.clone())).await.unwrap();
    store
        .update_catalog(|_| Ok(vec![Change::SetRelation { name: "dropped".into(), relation: None }]))
        .await
        .unwrap();
    let mut cancelled = super::collector::build_record(2);
    cancelled.error = Some(plimsoll_protocol::error!(Cancelled, "canceling statement due to user request"));
    store.append_history(&[super::collector::build_record(1), cancelled]).await.unwrap();
}
