//! Spill files detect damage, respect their quotas and disappear with their last extent.

use std::fs::{File, OpenOptions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use plimsoll_memory::{MemoryPool, QueryMemory, Usage};
use plimsoll_page::{Batch, Pages, encode_batch};
use plimsoll_protocol::execution::FULL_SPILL_INDEX_SHARE;
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_spill::{
    Chunk, DiskBuffers, Extent, PageStore, SpillConfig, SpillDirectory, SpillSpace, read_ahead,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const BLOCK: [u8; 4096] = [7; 4096];

struct Fixture {
    root: TempDir,
    directory: Arc<SpillDirectory>,
    space: SpillSpace,
}

impl Fixture {
    fn new(configure: impl FnOnce(&mut SpillConfig)) -> Self {
        let root = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut config = SpillConfig {
            path: root.path().into(),
            worker_quota_bytes: 1 << 30,
            query_quota_bytes: 1 << 30,
            max_extent_count: 1 << 20,
            buffers: DiskBuffers::new(2).unwrap(),
            before_io: || {},
        };
        configure(&mut config);
        let directory = SpillDirectory::open(config).unwrap();
        Self { root, space: directory.create_space(), directory }
    }

    /// Spill files have no names, so they are found through the process's descriptors.
    fn list_open_files(&self) -> Vec<PathBuf> {
        let root = self.root.path().canonicalize().unwrap();
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
        descriptors.filter(|path| path.read_link().is_ok_and(|target| target.starts_with(&root))).collect()
    }

    fn open_only_file(&self) -> File {
        let [path] = &self.list_open_files()[..] else { panic!("expected one spill file") };
        OpenOptions::new().write(true).open(path).unwrap()
    }

    fn wait_until_released(&self) {
        let start = Instant::now();
        while self.directory.get_used_bytes() > 0 || !self.list_open_files().is_empty() {
            assert!(start.elapsed() < Duration::from_secs(30), "spill files are still open");
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

fn write_blocks(space: &SpillSpace, count: usize) -> Vec<Extent> {
    (0..count).map(|_| Extent::write(space, &[&BLOCK]).unwrap()).collect()
}

#[test]
fn extents_of_any_length_round_trip_and_leave_no_trace() {
    let fixture = Fixture::new(|_| {});
    let bytes: Vec<u8> = StdRng::seed_from_u64(0).random_iter().take(5 << 20).collect();
    let lengths = [0, 1, 4095, 4096, 4097, 1 << 20, 5 << 20];
    let write = |length: usize| {
        Extent::write(&fixture.space, &[&bytes[..length / 3], &[], &bytes[length / 3..length]])
    };
    let extents = lengths.map(|length| write(length).unwrap());
    assert_eq!(std::fs::read_dir(&fixture.root).unwrap().count(), 0);
    assert_eq!(fixture.directory.get_used_bytes(), 5 * 4096 + (6 << 20));
    for (extent, length) in extents.into_iter().zip(lengths) {
        assert!(*extent.read().unwrap() == bytes[..length], "length {length}");
    }
    fixture.wait_until_released();
}

#[test]
fn damaged_misdirected_or_truncated_extent_is_a_spill_failure() {
    let damages: [fn(&File) -> std::io::Result<()>; 3] = [
        |file| file.write_all_at(&[9], 5000),
        |file| file.write_all_at(&BLOCK, 4096),
        |file| file.set_len(4096),
    ];
    for damage in damages {
        let fixture = Fixture::new(|_| {});
        let [intact, damaged] =
            [BLOCK, [8; 4096]].map(|block| Extent::write(&fixture.space, &[&block]).unwrap());
        // A read waits for the write.
        assert!(intact.read().is_ok() && damaged.read().is_ok());
        damage(&fixture.open_only_file()).unwrap();
        assert_eq!(damaged.read().err().unwrap().kind, ErrorKind::SpillFailure);
        assert!(*intact.read().unwrap() == BLOCK);
    }
}

#[test]
fn query_past_its_quota_fails_alone_and_recovers_freed_space() {
    let fixture = Fixture::new(|config| config.query_quota_bytes = 4 * 4096);
    let mut extents = write_blocks(&fixture.space, 4);
    let error = Extent::write(&fixture.space.create_sibling(), &[&BLOCK]).err().unwrap();
    assert_eq!(error.kind, ErrorKind::QuotaExceeded);
    assert!(error.message.contains("16384 bytes"), "{error}");
    write_blocks(&fixture.directory.create_space(), 4);
    extents.truncate(2);
    write_blocks(&fixture.space, 2);
    drop(extents);
    fixture.wait_until_released();
}

#[test]
fn a_full_index_is_contended_only_if_the_query_would_fit_alone() {
    let fixture = Fixture::new(|config| config.max_extent_count = 4);
    for (other_count, expected_demand) in [(2, FULL_SPILL_INDEX_SHARE / 8 * 7), (0, 0)] {
        let space = fixture.directory.create_space();
        let extents = [write_blocks(&fixture.space, other_count), write_blocks(&space, 4 - other_count)];
        assert!(Extent::write(&space, &[&BLOCK]).is_err());
        assert_eq!(space.get_index_demand(), expected_demand);
        assert_eq!(fixture.space.get_index_share(), FULL_SPILL_INDEX_SHARE / 4 * other_count as u32);
        drop(extents);
        fixture.wait_until_released();
    }
}

#[test]
fn worker_limits_apply_to_all_queries_together() {
    let limit_bytes = Fixture::new(|config| config.worker_quota_bytes = 4 * 4096);
    let limit_extents = Fixture::new(|config| config.max_extent_count = 4);
    for (fixture, expected_kind) in
        [(limit_bytes, ErrorKind::DiskFull), (limit_extents, ErrorKind::OutOfMemory)]
    {
        let extents = [write_blocks(&fixture.space, 2), write_blocks(&fixture.directory.create_space(), 2)];
        assert_eq!(Extent::write(&fixture.space, &[&BLOCK]).err().unwrap().kind, expected_kind);
        drop(extents);
        fixture.wait_until_released();
        write_blocks(&fixture.space, 4);
    }
}

#[test]
fn page_store_keeps_order_and_accounting_under_random_refusals_and_spills() {
    let fixture = Fixture::new(|_| {});
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let pool = MemoryPool::new(1 << random.random_range(10..22));
        let memory = pool.create_account(Priority { class: QueryClass::Long, deadline: 0 });
        memory.set_random_refusals(0.05, seed);
        let reservation = memory.create_reservation(Usage::State);
        let (mut store, mut expected) =
            (PageStore::with_chunk_bytes(1 << random.random_range(12..20)), Vec::new());
        for index in 0..100 {
            let max_length = 1 << random.random_range(1..17);
            let bytes = vec![index; random.random_range(1..max_length)];
            store.append(Pages { bytes: &bytes, row_count: 2 }, &reservation, &fixture.space).unwrap();
            expected.extend(bytes);
            if random.random_bool(0.05) {
                let (resident_bytes, bytes) = (store.get_resident_bytes(), random.random_range(0..100_000));
                store.spill(&fixture.space, bytes).unwrap();
                assert!(store.get_resident_bytes() <= resident_bytes.saturating_sub(bytes), "seed {seed}");
            }
            assert_eq!(store.get_resident_bytes(), pool.get_reserved_bytes(), "seed {seed}");
        }
        assert_eq!((store.get_row_count(), store.get_byte_count()), (200, expected.len() as u64));
        let mut actual = Vec::new();
        while let Some(chunk) = store.pop_chunk().unwrap() {
            let collect = |bytes: &[u8]| {
                actual.extend_from_slice(bytes);
                Ok(())
            };
            chunk.read(collect).unwrap();
        }
        assert!(actual == expected, "seed {seed}");
        assert_eq!((store.get_row_count(), pool.get_reserved_bytes()), (0, 0));
    }
    assert!(fixture.space.get_written_bytes() > 0);
    fixture.wait_until_released();
}

#[test]
fn page_store_holds_more_chunks_than_the_index_has_extents() {
    const CHUNK_COUNT: usize = 1200;
    // The small quota spreads the chunks over many files.
    let fixture = Fixture::new(|config| (config.max_extent_count, config.query_quota_bytes) = (40, 8 << 20));
    let memory = MemoryPool::new(0).create_account(Priority { class: QueryClass::Long, deadline: 0 });
    let (mut store, reservation) = (PageStore::with_chunk_bytes(1), memory.create_reservation(Usage::State));
    for number in 0..CHUNK_COUNT {
        store
            .append(Pages { bytes: &number.to_le_bytes(), row_count: 1 }, &reservation, &fixture.space)
            .unwrap();
    }
    write_blocks(&fixture.directory.create_space(), 10);
    let read_number = |chunk: Result<Option<Arc<Chunk>>>| {
        let mut number = None;
        let parse_number = |bytes: &[u8]| {
            number = Some(usize::from_le_bytes(bytes.try_into().unwrap()));
            Ok(())
        };
        chunk.unwrap().unwrap().read(parse_number).unwrap();
        number
    };
    for number in 500..700 {
        assert_eq!(read_number(store.get_chunk(number + 400)), Some(number + 400));
        assert_eq!(read_number(store.take_chunk(number)), Some(number));
    }
    let numbers: Vec<_> = (0..store.count_chunks()).filter_map(|_| read_number(store.pop_chunk())).collect();
    assert_eq!(numbers, Vec::from_iter((0..500).chain(700..CHUNK_COUNT)));
    assert_eq!((store.count_chunks(), store.get_row_count()), (0, 0));
    fixture.wait_until_released();
}

#[test]
fn failed_background_write_fails_its_read_and_the_next_write_only() {
    let fixture = Fixture::new(|_| {});
    let first = Extent::write(&fixture.space, &[&BLOCK]).unwrap();
    first.read().unwrap();
    let full_device = OpenOptions::new().read(true).write(true).open("/dev/full").unwrap();
    let descriptor = fixture.list_open_files()[0].file_name().unwrap().to_str().unwrap().parse().unwrap();
    // SAFETY: both descriptors are open, and the spill file's stays open with another target.
    assert_eq!(unsafe { libc::dup2(full_device.as_raw_fd(), descriptor) }, descriptor);

    // The device reads as zeros, so this checksum alone would not reveal the failure.
    let lost = Extent::write(&fixture.space, &[&[0; 4096]]).unwrap();
    assert_eq!(lost.read().unwrap_err().kind, ErrorKind::DiskFull);
    assert_eq!(Extent::write(&fixture.space, &[&BLOCK]).err().unwrap().kind, ErrorKind::DiskFull);
    assert!(write_blocks(&fixture.space, 1)[0].read().unwrap() == BLOCK);
    drop((first, lost));
    fixture.wait_until_released();
}

#[test]
fn hung_write_holds_its_file_and_blocks_only_its_reader_or_a_writer_without_a_buffer() {
    static IS_HUNG: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::new(|config| {
        config.before_io = || {
            while std::thread::current().name() == Some("spill-disk") && IS_HUNG.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    });
    IS_HUNG.store(true, Relaxed);
    let [kept, cancelled] = [&fixture.space, &fixture.directory.create_space()]
        .map(|space| Extent::write(space, &[&BLOCK]).unwrap());
    drop(cancelled);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| kept.read().unwrap());
        let writer = scope.spawn(|| write_blocks(&fixture.space, 1));
        std::thread::sleep(Duration::from_millis(100));
        let were_waiting = !reader.is_finished() && !writer.is_finished();
        let file_count = fixture.list_open_files().len();
        IS_HUNG.store(false, Relaxed);
        assert!(were_waiting && file_count == 2 && reader.join().unwrap() == BLOCK);
    });
    drop(kept);
    fixture.wait_until_released();
}

/// Returns a store on disk whose chunk `index` has `index + 1` rows without columns.
fn write_chunks(fixture: &Fixture, memory: &QueryMemory, count: usize) -> PageStore {
    let (mut store, reservation) = (PageStore::with_chunk_bytes(1), memory.create_reservation(Usage::State));
    for row_count in 1..=count {
        let pages = encode_batch(&Batch::new(Vec::new(), row_count));
        store.append(pages.get_all(), &reservation, &fixture.space).unwrap();
    }
    store.spill(&fixture.space, usize::MAX).unwrap();
    store
}

#[test]
fn read_ahead_keeps_order_within_its_memory_and_releases_it_when_abandoned() {
    let fixture = Fixture::new(|_| {});
    for (pool_bytes, read_count) in [(0, 20), (40, 20), (1 << 20, 20), (1 << 20, 5)] {
        let pool = MemoryPool::new(pool_bytes);
        let memory = pool.create_account(Priority { class: QueryClass::Long, deadline: 0 });
        let mut store = write_chunks(&fixture, &memory, 20);
        let mut row_counts = Vec::new();
        for (chunk, ()) in
            read_ahead(std::iter::from_fn(|| Some(Ok((store.pop_chunk().unwrap()?, ())))), &memory)
                .take(read_count)
                .map(Result::unwrap)
        {
            assert!(pool_bytes < 1 << 20 || pool.get_reserved_bytes() > 0, "no read was started");
            let record = |batch: Batch| {
                row_counts.push(batch.row_count);
                Ok(())
            };
            chunk.decode(&[], record).unwrap();
        }
        assert_eq!(row_counts, Vec::from_iter(1..=read_count));
        drop(store);
        fixture.wait_until_released();
        assert_eq!(pool.get_reserved_bytes(), 0);
    }
}

#[test]
fn read_ahead_detects_damage() {
    let (fixture, pool) = (Fixture::new(|_| {}), MemoryPool::new(1 << 20));
    let memory = pool.create_account(Priority { class: QueryClass::Long, deadline: 0 });
    let chunk = write_chunks(&fixture, &memory, 1).pop_chunk().unwrap().unwrap();
    chunk.read(|_| Ok(())).unwrap();
    fixture.open_only_file().write_all_at(&[2], 4).unwrap();
    let (chunk, ()) = read_ahead([Ok((chunk, ()))].into_iter(), &memory).next().unwrap().unwrap();
    assert_eq!(chunk.decode(&[], |_| Ok(())).unwrap_err().kind, ErrorKind::SpillFailure);
}
