//! Publication, eviction and expiry.

use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use arrow::array::StringViewArray;
use plimsoll_cache::IDLE_TIMEOUT;
use plimsoll_operators::pipeline::Source;
use plimsoll_page::MAX_ROW_BYTES;
use plimsoll_protocol::cache::piece::{BucketSet, CacheReport, CacheStatus};
use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::failure::Cause;
use plimsoll_spill::Reclaimable;

use crate::harness::*;

fn create_segments<const COUNT: usize>(row_count: u64) -> [Segment; COUNT] {
    std::array::from_fn(|index| Segment::create_simple(&index.to_string(), row_count))
}

#[test]
fn a_cancelled_fill_publishes_nothing_and_leaves_no_file() {
    let (worker, [segment]) = (TestWorker::start_worker(), create_segments(200_000));
    let writer = worker.start_fill(&segment, &[0, 1], &BucketSet::create_full(), 0).unwrap();
    (0..5).for_each(|_| _ = writer.step(&mut Collector::default()).unwrap());
    assert_eq!(worker.list_files().len(), 1);
    assert_eq!(get_cause(worker.open_segment(&segment)), Cause::Changed);
    drop(writer);
    wait_until(|| worker.list_files().is_empty() && worker.pool.get_reserved_bytes() == 0);
    assert!(worker.holdings.lock().is_empty());
    assert_eq!(worker.cache.get_status().used_bytes, 0);
}

#[test]
fn concurrent_fills_of_one_segment_leave_one_file() {
    let (worker, [segment]) = (TestWorker::start_worker(), create_segments(100_000));
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                worker.fill_segment(&segment).and_then(|()| worker.check_segment(&segment)).unwrap()
            });
        }
    });
    let [path] = &worker.list_files()[..] else { panic!("expected one file") };
    let disk_bytes = Vec::from_iter(worker.holdings.lock().values().map(|holding| holding.disk_bytes));
    assert_eq!(disk_bytes, [path.metadata().unwrap().len()]);
    assert_eq!(disk_bytes, [worker.cache.get_status().used_bytes]);
}

#[test]
fn the_size_limit_evicts_the_least_recently_used_holding_that_nobody_reads() {
    let (mut worker, [first, second, third]) = (TestWorker::start_worker(), create_segments(20_000));
    worker.fill_segment(&first).unwrap();
    worker.size_bytes = Some(worker.cache.get_status().used_bytes * 5 / 2);
    worker.restart_cache();
    worker.fill_segment(&second).unwrap();
    worker.check_segment(&first).unwrap();
    worker.fill_segment(&third).unwrap();
    assert_eq!(get_cause(worker.open_segment(&second)), Cause::Changed);

    let [first_reader, third_reader] = [&first, &third].map(|segment| worker.open_segment(segment).unwrap());
    assert_eq!(get_cause(worker.fill_segment(&second)), Cause::Full);
    drop(third_reader);
    worker.fill_segment(&second).unwrap();
    check_reader(&first_reader, &first).unwrap();
    assert_eq!(get_cause(worker.open_segment(&third)), Cause::Changed);
    assert_eq!((worker.list_files().len(), worker.holdings.lock().len()), (2, 2));
}

#[test]
fn the_catalog_stays_within_its_memory() {
    let (mut worker, segments) = (TestWorker::start_worker(), create_segments::<40>(10));
    worker.catalog_bytes = 8 << 10;
    worker.restart_cache();
    segments.iter().for_each(|segment| worker.fill_segment(segment).unwrap());
    assert!((5..16).contains(&worker.list_files().len()));
    worker.check_segment(&segments[39]).unwrap();
}

#[test]
fn a_size_of_zero_deletes_the_files_and_refuses_fills() {
    let (mut worker, [segment]) = (TestWorker::start_worker(), create_segments(10));
    worker.fill_segment(&segment).unwrap();
    worker.size_bytes = Some(0);
    worker.restart_cache();
    assert_eq!((worker.cache.get_status(), worker.list_files().len()), (CacheStatus::default(), 0));
    assert_eq!(get_cause(worker.fill_segment(&segment)), Cause::Failed);
}

#[test]
fn an_idle_holding_expires_and_a_restart_remembers_the_last_use() {
    let (mut worker, [used, idle]) = (TestWorker::start_worker(), create_segments(10));
    [&used, &idle].into_iter().for_each(|segment| worker.fill_segment(segment).unwrap());
    let (now, hour) = (SystemTime::now(), Duration::from_hours(1));
    for path in worker.list_files() {
        std::fs::File::open(path).unwrap().set_modified(now - IDLE_TIMEOUT + hour).unwrap();
    }
    worker.restart_cache();
    worker.check_segment(&used).unwrap();
    worker.restart_cache();
    assert_eq!(worker.list_files().len(), 2);
    worker.cache.run_maintenance(now + 2 * hour).unwrap();
    assert_eq!(worker.list_files().len(), 1);
    worker.check_segment(&used).unwrap();
}

#[test]
fn a_dropped_segment_outlives_its_reader_unless_spilling_needs_the_space() {
    let (worker, [dropped, reclaimed]) = (TestWorker::start_worker(), create_segments(1000));
    let [dropped_reader, reclaimed_reader] = [&dropped, &reclaimed]
        .map(|segment| worker.fill_segment(segment).and_then(|()| worker.open_segment(segment)).unwrap());
    worker.cache.drop_segment(dropped.manifest.compute_segment_id());
    assert_eq!((worker.list_files().len(), worker.holdings.lock().len()), (2, 1));
    check_reader(&{ dropped_reader }, &dropped).unwrap();
    assert!(worker.cache.reclaim_space());
    assert!(worker.directory.path().read_dir().unwrap().next().is_none() && !worker.cache.reclaim_space());
    assert_eq!(get_cause(check_reader(&reclaimed_reader, &reclaimed)), Cause::Changed);
}

#[test]
fn a_new_connection_gets_all_holdings_and_the_manifests_that_it_asks_for() {
    let (worker, [held, other]) = (TestWorker::start_worker(), create_segments(10));
    worker.fill_segment(&held).unwrap();
    let (sender, reports) = mpsc::channel();
    worker.cache.add_subscriber(ConnectionId(1), Box::new(move |report| sender.send(report).unwrap()));
    assert_eq!(
        reports.recv().unwrap(),
        CacheReport::Added(worker.holdings.lock().values().cloned().collect())
    );
    for (segment, expected) in [(&held, Some(held.manifest.clone())), (&other, None)] {
        let (sender, manifests) = mpsc::channel();
        let receive = Box::new(move |manifest| sender.send(manifest).unwrap());
        worker.cache.start_manifest_read(segment.manifest.compute_segment_id(), receive);
        assert_eq!(manifests.recv().ok(), expected);
    }
}

#[test]
fn an_oversize_row_makes_its_segment_uncacheable() {
    let worker = TestWorker::start_worker();
    let keys = StringViewArray::from_iter_values(["x".into(), "x".repeat(MAX_ROW_BYTES - 100)]);
    let segment = Segment::new("a", vec![Arc::new(keys)], &BucketSet::create_full(), false);
    assert_eq!(get_cause(worker.fill_segment(&segment)), Cause::QuotaExceeded);
    assert!(worker.cache.get_status().capacity_bytes > 0 && worker.list_files().is_empty());
}
