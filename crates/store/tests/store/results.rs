use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::result::ResultTarget::{Client, Table};
use plimsoll_store::Outcome;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn parts_are_read_in_partition_order_by_another_process() {
    let directory = tempfile::tempdir().unwrap();
    let (store, attempt_id) = (open_store(directory.path()).await, build_attempt_id(1, 1));
    let partitions = [(3, 400_010..400_020), (2, 400_010..400_010), (1, 10..400_010), (0, 0..10)];
    let parts = partitions
        .into_iter()
        .flat_map(|(partition, ids)| write_parts(&store, attempt_id, Client, partition, ids));
    let manifest = publish_parts(&store, attempt_id, Client, parts.collect()).await.unwrap();
    let inline_flags: Vec<_> = manifest.parts.iter().map(|part| part.inline_content.is_some()).collect();
    assert_eq!(inline_flags, [true, false, false, false, true]);

    let reader = open_store(directory.path()).await;
    assert_eq!(
        reader.read_outcome(attempt_id.query_id).await,
        Ok(Some(Outcome::Published(manifest.clone())))
    );
    assert!(read_ids(&reader, manifest).await.unwrap().into_iter().eq(0..400_020));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_last_part_prevents_every_row() {
    let directory = tempfile::tempdir().unwrap();
    let (store, attempt_id) = (open_store(directory.path()).await, build_attempt_id(1, 1));
    let manifest =
        publish_parts(&store, attempt_id, Client, write_parts(&store, attempt_id, Client, 0, 0..200_000))
            .await
            .unwrap();
    let path = list_entries(&list_entries(&directory.path().join("results"))[0]).remove(1);
    let content = std::fs::read(&path).unwrap();
    let mut flipped = content.clone();
    flipped[content.len() / 2] ^= 1;
    for damaged in [Some(&flipped[..]), Some(&content[..content.len() - 8]), None] {
        damaged.map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes)).unwrap();
        assert_eq!(
            store
                .open_result(&manifest, &plimsoll_budget::Pool::new("result parts", 64 << 20))
                .await
                .err()
                .unwrap()
                .kind,
            ErrorKind::DataCorrupted
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_attempts_and_a_tombstone_agree_on_one_outcome() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).await;
    for query_id in 0..40 {
        let publish =
            async |attempt| match publish_parts(&store, build_attempt_id(query_id, attempt), Client, vec![])
                .await
            {
                Err(error) if error.kind == ErrorKind::SourceChanged => Outcome::Aborted,
                manifest => Outcome::Published(manifest.unwrap()),
            };
        let tombstone = async { store.write_tombstone(QueryId(query_id)).await.unwrap() };
        let outcomes = <[_; 3]>::from(tokio::join!(publish(1), tombstone, publish(2)));
        let stored = store.read_outcome(QueryId(query_id)).await.unwrap().unwrap();
        assert!(outcomes.iter().all(|outcome| *outcome == stored), "{outcomes:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn publication_outlasts_a_short_outage() {
    let directory = tempfile::tempdir().unwrap();
    let (store, obstacle) = (open_store(directory.path()).await, directory.path().join("manifests"));
    std::fs::remove_dir(&obstacle).unwrap();
    std::fs::write(&obstacle, "a file in place of the directory").unwrap();
    let mut publication = Box::pin(publish_parts(&store, build_attempt_id(1, 1), Client, vec![]));
    assert!(tokio::time::timeout(std::time::Duration::from_millis(100), &mut publication).await.is_err());
    std::fs::remove_file(&obstacle).unwrap();
    assert_eq!(publication.await.unwrap().attempt_id.attempt, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_quota_counts_the_parts_of_other_partitions() {
    let directory = tempfile::tempdir().unwrap();
    let (store, attempt_id) = (open_store(directory.path()).await, build_attempt_id(1, 1));
    let other_parts = write_parts(&store, attempt_id, Client, 0, 0..600_000);
    let spec = ResultSpec { quota_bytes: 48 << 20, ..build_spec(Client) };
    let writer = create_writer(&store, attempt_id, 1, &spec, &create_memory(0));
    assert_eq!(write_rows(&writer, 0..900_000).unwrap_err().kind, ErrorKind::QuotaExceeded);
    assert_eq!(writer.finish().unwrap_err().kind, ErrorKind::QuotaExceeded);

    let spec = ResultSpec { quota_bytes: 1 << 20, ..spec };
    let publication = store.publish(attempt_id, ("analyst", 0), &spec, build_schema(), other_parts).await;
    assert_eq!(publication.unwrap_err().kind, ErrorKind::QuotaExceeded);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_deletes_earlier_attempts_and_its_own_unfinished_parts() {
    let directory = tempfile::tempdir().unwrap();
    let (store, results) = (open_store(directory.path()).await, directory.path().join("results"));
    write_parts(&store, build_attempt_id(1, 1), Client, 0, 0..2000);
    write_parts(&store, build_attempt_id(1, 2), Client, 0, 0..2000);
    let writer = create_writer(&store, build_attempt_id(1, 2), 1, &build_spec(Client), &create_memory(0));
    write_rows(&writer, 0..400_000).unwrap();
    let [attempt] = &list_entries(&results)[..] else { panic!("the first attempt remains") };
    assert_eq!(list_entries(attempt).len(), 4);
    drop(writer);
    let wait_for_deletion = async {
        while list_entries(attempt) != [attempt.join("0000-000000.v1.arrows")] {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_deletion).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_written_whole_with_any_memory() {
    let mut row_group_counts = Vec::new();
    for pool_bytes in [0, 64 << 20] {
        let directory = tempfile::tempdir().unwrap();
        let (store, attempt_id) = (open_store(directory.path()).await, build_attempt_id(1, 1));
        let memory = create_memory(pool_bytes);
        let writer = create_writer(&store, attempt_id, 0, &build_spec(Table), &memory);
        write_rows(&writer, 0..200_000).unwrap();
        let manifest =
            publish_parts(&store, attempt_id, Table, finish_parts(&writer).unwrap()).await.unwrap();
        store.verify_table(&manifest).await.unwrap();
        let mut files = list_entries(&directory.path().join(format!("tables/{}.1", QueryId(1))));
        files.retain(|path| path.extension().is_some_and(|extension| extension == "parquet"));
        let open_file = |path| {
            let options = ArrowReaderOptions::new().with_schema(build_schema());
            ParquetRecordBatchReaderBuilder::try_new_with_options(std::fs::File::open(path).unwrap(), options)
                .unwrap()
        };
        let batches = files.iter().flat_map(|path| open_file(path).build().unwrap().map(Result::unwrap));
        assert!(list_ids(&batches.collect::<Vec<_>>()).into_iter().eq(0..200_000));
        row_group_counts
            .push((files.len(), files.iter().map(|path| open_file(path).metadata().num_row_groups()).sum()));

        std::fs::write(&files[0], [std::fs::read(&files[0]).unwrap(), vec![0]].concat()).unwrap();
        assert_eq!(store.verify_table(&manifest).await.unwrap_err().kind, ErrorKind::DataCorrupted);
    }
    // With no memory, each batch is a row group, and the footer's limit ends the first file.
    assert_eq!(row_group_counts, [(2, 200_000usize.div_ceil(4096)), (1, 1)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_writes_lose_no_row_and_later_ones_keep_their_order() {
    let directory = tempfile::tempdir().unwrap();
    let (store, attempt_id) = (open_store(directory.path()).await, build_attempt_id(1, 1));
    let writer = &create_writer(&store, attempt_id, 0, &build_spec(Client), &create_memory(64 << 20));
    std::thread::scope(|scope| {
        for start in (0..1_200_000).step_by(200_000) {
            scope.spawn(move || write_rows(writer, start..start + 200_000).unwrap());
        }
    });
    write_rows(writer, 1_200_000..1_600_000).unwrap();
    let manifest = publish_parts(&store, attempt_id, Client, finish_parts(writer).unwrap()).await.unwrap();
    let mut ids = read_ids(&store, manifest).await.unwrap();
    assert!(ids.iter().filter(|&&id| id >= 1_200_000).is_sorted());
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..1_600_000));
}
