//! Damaged files, and failing disks.

use std::fs::File;
use std::time::Duration;

use plimsoll_protocol::failure::Cause;
use rand::prelude::*;

use crate::harness::*;

const SECTOR_BYTES: usize = 512;

#[test]
fn a_damaged_file_is_dropped_and_never_gives_wrong_rows() {
    let (mut worker, segment) = (TestWorker::start_worker(), Segment::create_simple("a", 3000));
    // Its file has valid records of other values at the same offsets.
    let mut other_segment = Segment::create_simple("b", 3000);
    other_segment.rows.columns[1] =
        other_segment.rows.take_rows(&Vec::from_iter((0..3000).rev())).unwrap().columns[1].clone();
    let other_worker = TestWorker::start_worker();
    other_worker.fill_segment(&other_segment).unwrap();
    let other_bytes = std::fs::read(&other_worker.list_files()[0]).unwrap();
    let mut failure_count = 0;
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        worker.fill_segment(&segment).unwrap();
        let [path] = &worker.list_files()[..] else { panic!("expected one file") };
        let mut bytes = std::fs::read(path).unwrap();
        let min_offset = if rng.random() { 0 } else { bytes.len() - 4096 };
        let offset = rng.random_range(min_offset..bytes.len());
        let sector_start = offset / SECTOR_BYTES * SECTOR_BYTES;
        match seed % 5 {
            0 => bytes[offset] ^= 1 << rng.random_range(0..8),
            1 => bytes.truncate(*[0, offset, sector_start].choose(rng).unwrap()),
            2 => bytes[sector_start..][..SECTOR_BYTES].fill(0),
            3 => bytes[..offset].copy_from_slice(&other_bytes[..offset]),
            _ => bytes.extend_from_within(offset..),
        }
        std::fs::write(path, bytes).unwrap();
        if rng.random() {
            worker.restart_cache();
        }
        if let result @ Err(_) = worker.check_segment(&segment) {
            assert!(matches!(get_cause(result), Cause::Corrupted | Cause::Changed), "seed {seed}");
            assert!(worker.holdings.lock().is_empty(), "seed {seed}");
            wait_until(|| worker.list_files().is_empty());
            failure_count += 1;
        }
    }
    assert!(failure_count > 80, "{failure_count} failures");
}

#[test]
fn a_copied_directory_has_the_same_pieces_and_loses_only_unusable_files() {
    let ([source, mut copy], segment) =
        ([(); 2].map(|()| TestWorker::start_worker()), Segment::create_simple("a", 1000));
    source.fill_segment(&segment).unwrap();
    let path = &source.list_files()[0];
    let names = [path.file_name().unwrap().to_str().unwrap(), "node_id", "pieces-v0-0000000000000001"];
    names.iter().for_each(|name| _ = std::fs::copy(path, copy.directory.path().join(name)).unwrap());
    copy.restart_cache();
    copy.check_segment(&segment).unwrap();
    assert_eq!(names.map(|name| copy.directory.path().join(name).exists()), [true, true, false]);
}

#[test]
fn an_io_error_turns_the_cache_off() {
    let (worker, segment) = (TestWorker::start_worker(), Segment::create_simple("a", 1000));
    worker.fill_segment(&segment).unwrap();
    let path = &worker.list_files()[0];
    std::fs::remove_file(path).and_then(|()| std::os::unix::fs::symlink(path, path)).unwrap();
    assert_eq!(get_cause(worker.check_segment(&segment)), Cause::Failed);
    assert_eq!(worker.cache.get_status().capacity_bytes, 0);
    assert_eq!(get_cause(worker.fill_segment(&segment)), Cause::Failed);
}

#[test]
fn a_hung_access_times_out_and_turns_the_cache_off_until_it_returns() {
    let (worker, segment) = (TestWorker::start_worker(), Segment::create_simple("a", 1000));
    worker.fill_segment(&segment).unwrap();
    // Opening a FIFO blocks until it has a writer.
    let path = &worker.list_files()[0];
    std::fs::remove_file(path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
    worker.cache.set_timeout(Duration::from_millis(50));
    assert_eq!(get_cause(worker.check_segment(&segment)), Cause::Unresponsive);
    assert_eq!(get_cause(worker.fill_segment(&segment)), Cause::Failed);
    wait_until(|| worker.cache.get_status().capacity_bytes == 0 && worker.pool.get_reserved_bytes() == 0);
    assert_eq!(worker.holdings.lock().len(), 1);
    let _writer = File::options().write(true).open(path).unwrap();
    wait_until(|| worker.cache.get_status().capacity_bytes > 0);
}
