//! `tests/fixtures/format-1` was written by the first release of that format. Every later build must read it.

use plimsoll_protocol::ErrorKind;
use plimsoll_store::{Definition, Dependency, Outcome, RelationKey, Role};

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
        catalog.list_relations().map(|(_, relation)| relation.definition.clone()).collect();
    let expected = [
        Definition::External {
            location: "s3://lake/sites".into(),
            columns: vec![("id".into(), "bigint".into())],
            has_column_list: None,
        },
        Definition::from_columns(Vec::new(), Default::default()),
        Definition::View {
            sql: "TABLE managed".into(),
            column_names: vec!["n".into()],
            renamed_columns: vec![],
            dependencies: [None, Some("public".into())]
                .map(|written_schema| Dependency {
                    written_schema,
                    written_name: "managed".into(),
                    key: RelationKey::in_public_schema("managed"),
                    bound_relation: None,
                })
                .into(),
            time_zone: None,
            bindings: None,
        },
    ];
    assert_eq!(definitions, expected);
    let list_files =
        |files: DataFiles| Vec::from_iter(files.iter().map(|file| (file.key.clone(), file.byte_count)));
    let written_files = store.verify_table(&*read_manifest(&store, 3).await).await.unwrap();
    assert_eq!(
        list_files(catalog.get_files(catalog::get_table_id(&store, "managed"))),
        list_files(written_files)
    );
    assert_eq!((catalog.users["walter"].role, catalog.pending_query_ids.len()), (Role::Writer, 1));

    let history = store.read_history(10).await.unwrap();
    let errors: Vec<_> = history.iter().map(|record| record.error.as_ref().map(|error| error.kind)).collect();
    assert_eq!(errors, [Some(ErrorKind::Cancelled), None]);
}

#[tokio::test]
async fn a_newer_format_is_refused_by_name() {
    let directory = copy_fixture();
    let path = directory.path().join("format");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("store 1 ", "store 3 ")).unwrap();
    assert!(start_store(directory.path()).await.err().unwrap().message.contains("format version 3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_version_of_the_bucket_map_is_created_once() {
    use plimsoll_protocol::bucket_map::{BucketMap, NodeId};
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    let build_map = |node_id| {
        let mut map = BucketMap::default();
        map.rebalance_buckets(&[NodeId(node_id)].into());
        map
    };
    assert_eq!(store.read_bucket_map().await.unwrap(), (0, None));
    for (version, node_id, is_expected) in
        [(1, 1, true), (1, 2, false), (2, 3, true), (3, 4, true), (1, 5, false)]
    {
        assert_eq!(store.create_bucket_map(version, build_map(node_id)).await.unwrap(), is_expected);
    }
    assert_eq!(store.read_bucket_map().await.unwrap(), (3, Some(build_map(4))));
    assert!(store.create_bucket_map(4, build_map(6)).await.unwrap());
    assert_eq!(directory.path().join("bucket_maps").read_dir().unwrap().count(), 2);
}
