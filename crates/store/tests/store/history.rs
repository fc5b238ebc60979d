use std::time::{Duration, SystemTime};

use plimsoll_store::{Collector, Retention};

use super::collector::{FOREVER, build_record};
use super::*;

/// Writes a segment for each of `0..count`, 400 s apart. The odd ones have keys without a period's subdirectory.
async fn write_segments(directory: &Path, count: u64) -> Vec<PathBuf> {
    let scratch = tempfile::tempdir().unwrap();
    let (store, mut paths) = (open_store(scratch.path()).await, Vec::new());
    for index in 0..count {
        store.append_history(&[build_record(index.into())]).await.unwrap();
        let periods = list_entries(&scratch.path().join("history"));
        let segment = periods.iter().flat_map(|period| list_entries(period)).next().unwrap();
        let mut name = format!("{:020}-00000000", 1_700_000_000_000_000 + index * 400_000_000);
        if index % 2 == 0 {
            name.insert(11, '/');
        }
        let path = directory.join("history").join(name);
        std::fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| std::fs::rename(segment, &path))
            .unwrap();
        paths.push(path);
    }
    paths
}

#[tokio::test]
async fn pages_return_each_query_once_in_order() {
    let directory = tempfile::tempdir().unwrap();
    write_segments(directory.path(), 12).await;
    let store = open_store(directory.path()).await;
    for page_length in [1, 5, 12, 100] {
        let mut pages = vec![store.read_history_page(None, page_length).await.unwrap()];
        while let Some(end_time) = pages[pages.len() - 1].next_end_time {
            pages.push(store.read_history_page(Some(end_time), page_length).await.unwrap());
        }
        assert_eq!(pages.len(), 12usize.div_ceil(page_length));
        assert!(pages.into_iter().flat_map(|page| page.queries).eq((0..12).rev().map(build_record)));
    }
}

#[tokio::test]
async fn expiry_removes_segments_and_their_empty_periods() {
    let directory = tempfile::tempdir().unwrap();
    let paths = write_segments(directory.path(), 8).await;
    for index in [0, 1, 2, 3, 6] {
        std::fs::File::open(&paths[index]).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    let retention =
        Retention { results: FOREVER, history: Duration::from_secs(3600), orphan_timeout: FOREVER };
    Collector::new(open_store(directory.path()).await, retention).collect([].into()).await.unwrap();
    assert!((0..8).filter(|&index| paths[index].exists()).eq([4, 5, 7]));
    assert!(!paths[0].parent().unwrap().exists());
}
