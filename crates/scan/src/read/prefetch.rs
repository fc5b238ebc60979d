//! Reads column chunks from an object store, with ranged requests that run ahead of the decoder.
//!
//! Chunks that lie close together and are small share one request. A large chunk is a *stream* of blocks, and
//! the streams divide `prefetch_bytes` in proportion to their sizes, so that they all advance at one rate.
//! A block that is in the [`InputCache`] is read from the disk instead, equally far ahead.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use futures::FutureExt;
use plimsoll_protocol::scan::RowGroup;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::Location;
use plimsoll_storage::block_checksums::{self, align_to_blocks, verify_blocks};
use tokio_util::task::AbortOnDropHandle;

use super::scratch::{Charge, Scratch};
use crate::TableStorage;

/// S3 limits the rate of requests, and not of bytes. Only a large `prefetch_bytes` allows blocks of this size.
const MAX_BLOCK_BYTES: u64 = 8 << 20;
/// The most bytes of neighbouring chunks that share a request.
const MAX_MERGED_BYTES: u64 = 256 << 10;
const MIN_BLOCK_BYTES: u64 = 64 << 10;
/// The most unused bytes between two chunks of one request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// The HTTP client's buffer for one response, which grows up to this size while data arrives quickly.
const MAX_RESPONSE_BUFFER_BYTES: u64 = 408 << 10;
const CONNECTION_BYTES: u64 = 64 << 10;
/// With a cache, the columns read count as a power of two and at least this many bytes. A chunk's blocks then
/// do not depend on the other columns, so that different queries share them.
const MIN_CACHED_TOTAL_BYTES: u64 = 16 << 20;
const MIN_CACHED_STREAM_COUNT: usize = 8;

pub struct Prefetcher<'a> {
    storage: &'a TableStorage,
    location: Location,
    row_group: &'a RowGroup,
    streams: RefCell<Streams>,
    _charge: Charge<'a>,
}

/// The blocks of one row group that are requested or received.
pub struct Streams(Vec<Stream>);

struct Stream {
    chunk_range: Range<u64>,
    /// The bytes to request, which include `chunk_range`.
    range: Range<u64>,
    block_bytes: u64,
    block_count: usize,
    /// Consecutive blocks.
    blocks: VecDeque<(Range<u64>, Block)>,
}

enum Block {
    Requested(AbortOnDropHandle<Result<Vec<u8>>>),
    Received(Vec<u8>),
}

/// Returns the scratch that a [`Prefetcher`] of `row_group` holds.
pub fn compute_prefetch_bytes(row_group: &RowGroup, storage: &TableStorage) -> usize {
    let get_bytes = |stream: &Stream| {
        let request_bytes = CONNECTION_BYTES + stream.block_bytes.min(MAX_RESPONSE_BUFFER_BYTES);
        (stream.block_bytes + request_bytes) as usize * stream.block_count
    };
    plan_streams(row_group, storage).iter().map(get_bytes).sum()
}

fn plan_streams(row_group: &RowGroup, storage: &TableStorage) -> Vec<Stream> {
    let mut ranges: Vec<_> = row_group.list_chunks().map(|chunk| chunk.byte_range.clone()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let end = merged.end.max(next.end);
        let is_merged = next.start <= merged.end + MAX_GAP_BYTES && end - merged.start <= MAX_MERGED_BYTES;
        if is_merged {
            merged.end = end;
        }
        is_merged
    });
    let mut total_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    let mut stream_count = ranges.len().max(1);
    if storage.input_cache.is_some() {
        total_bytes = total_bytes.next_power_of_two().max(MIN_CACHED_TOTAL_BYTES);
        stream_count = stream_count.next_power_of_two().max(MIN_CACHED_STREAM_COUNT);
    }
    // A server's cost is mostly by request, so a chunk that fits in an equal share is a single block.
    let max_whole_bytes =
        ((storage.prefetch_bytes / stream_count) as u64).clamp(MAX_MERGED_BYTES, MAX_BLOCK_BYTES);
    let create_stream = |chunk_range: Range<u64>| {
        // Each request is verified by itself.
        let (range, alignment_bytes) = match &row_group.checksums {
            Some(checksums) => {
                (align_to_blocks(checksums, chunk_range.clone()), block_checksums::BLOCK_BYTES)
            }
            None => (chunk_range.clone(), 1),
        };
        let length = range.end - range.start;
        let share_bytes = (storage.prefetch_bytes as f64 * length as f64 / total_bytes as f64) as u64;
        let block_bytes = if length <= max_whole_bytes {
            length.max(1)
        } else {
            (share_bytes / 2)
                .clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES)
                .next_multiple_of(alignment_bytes)
                .min(length)
        };
        let block_count = (share_bytes / block_bytes).max(2).min(length.div_ceil(block_bytes)) as usize;
        Stream { chunk_range, range, block_bytes, block_count, blocks: VecDeque::new() }
    };
    ranges.into_iter().map(create_stream).collect()
}

/// Requests the first blocks of each stream.
pub fn start_streams(storage: &TableStorage, location: &Location, row_group: &RowGroup) -> Streams {
    let mut streams = plan_streams(row_group, storage);
    for stream in &mut streams {
        stream.advance_to(stream.range.start, |range| request_block(storage, location, row_group, range));
    }
    Streams(streams)
}

fn request_block(
    storage: &TableStorage,
    location: &Location,
    row_group: &RowGroup,
    range: Range<u64>,
) -> Block {
    let cached = storage.input_cache.clone().map(|cache| (cache.compute_key(row_group, &range), cache));
    let request = storage.get_fetcher(&row_group.url).fetch_block_or_start_outage(
        location.clone(),
        row_group.version.clone(),
        range,
    );
    Block::Requested(AbortOnDropHandle::new(storage.get_runtime().spawn(async move {
        if let Some((key, cache)) = cached
            && let Some(bytes) = cache.read_block(key).await
        {
            return Ok(bytes);
        }
        request.await
    })))
}

impl Stream {
    /// Makes the first block contain `offset`, and requests the blocks that follow it.
    fn advance_to(&mut self, offset: u64, request_block: impl Fn(Range<u64>) -> Block) {
        while self.blocks.pop_front_if(|(range, _)| !range.contains(&offset)).is_some() {}
        while self.blocks.len() < self.block_count {
            let first_start = offset - (offset - self.range.start) % self.block_bytes;
            let start = self.blocks.back().map_or(first_start, |(range, _)| range.end);
            let range = start..self.range.end.min(start + self.block_bytes);
            if range.is_empty() {
                break;
            }
            self.blocks.push_back((range.clone(), request_block(range)));
        }
    }
}

impl<'a> Prefetcher<'a> {
    /// `streams` is given if [`start_streams`] was already called for the row group.
    pub fn start(
        storage: &'a TableStorage,
        location: Location,
        row_group: &'a RowGroup,
        scratch: &'a Scratch,
        streams: Option<Streams>,
    ) -> Result<Self> {
        let mut charge = scratch.create_charge();
        charge.grow_to(compute_prefetch_bytes(row_group, storage))?;
        let streams = streams.unwrap_or_else(|| start_streams(storage, &location, row_group)).into();
        Ok(Self { storage, location, row_group, streams, _charge: charge })
    }

    /// Reads bytes of one column chunk. It is efficient if the offsets within each chunk ascend.
    pub fn read_at(&self, mut offset: u64, mut output: &mut [u8]) -> Result<()> {
        let end = offset + output.len() as u64;
        let is_within = |range: &Range<u64>| range.start <= offset && end <= range.end;
        let streams = &mut self.streams.borrow_mut().0;
        let Some(stream) = streams.iter_mut().find(|stream| is_within(&stream.chunk_range)) else {
            bail!(Internal, "bytes {offset}..{end} are outside the column chunks")
        };
        while !output.is_empty() {
            stream.advance_to(offset, |range| {
                request_block(self.storage, &self.location, self.row_group, range)
            });
            let (range, block) = &mut stream.blocks[0];
            let mut available = &self.wait_for_block(range, block)?[(offset - range.start) as usize..];
            available = &available[..available.len().min(output.len())];
            output[..available.len()].copy_from_slice(available);
            output = &mut output[available.len()..];
            offset += available.len() as u64;
        }
        Ok(())
    }

    fn wait_for_block<'b>(&self, range: &Range<u64>, block: &'b mut Block) -> Result<&'b [u8]> {
        loop {
            match block {
                Block::Received(bytes) => return Ok(bytes),
                Block::Requested(request) => {
                    // The task keeps its CPU if the block has arrived.
                    let result =
                        request.now_or_never().map_or_else(|| self.storage.wait_for_request(request), Ok)?;
                    let bytes = result.map_err(|source| error!(Io, "{source}"))??;
                    if let Some(checksums) = &self.row_group.checksums {
                        verify_blocks(checksums, range.start, &bytes)?;
                    }
                    if let Some(cache) = &self.storage.input_cache {
                        cache.write_block(cache.compute_key(self.row_group, range), &bytes);
                    }
                    *block = Block::Received(bytes);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::Arc;

    use arrow::datatypes::DataType;
    use object_store::memory::InMemory;
    use object_store::{ObjectStore, ObjectStoreExt};
    use plimsoll_protocol::ErrorKind;
    use plimsoll_protocol::scan::{Codec, ColumnChunk, ColumnFormat, ColumnSource, PhysicalType};
    use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};

    use super::*;
    use crate::InputCache;

    const CHUNK_BYTES: u64 = 1_000_000;
    const CHUNK_COUNT: u64 = 6;

    fn create_row_group(version: &str, chunks: Range<u64>) -> RowGroup {
        let create_column = |index: u64| {
            ColumnSource::Chunk(ColumnChunk {
                format: ColumnFormat {
                    physical_type: PhysicalType::Int64,
                    stored_type: DataType::Int64,
                    max_levels: Default::default(),
                    calendar: Default::default(),
                },
                codec: Codec::Uncompressed,
                byte_range: index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES,
                value_count: 0,
                sizes: Default::default(),
                guarantees: Default::default(),
            })
        };
        RowGroup {
            url: "s3://bucket/object".into(),
            version: version.into(),
            rows: 0..1,
            columns: chunks.map(create_column).collect(),
            conjuncts: vec![],
            checksums: None,
            deleted_rows: None,
        }
    }

    /// One object of several column chunks, and a cache.
    struct Fixture {
        runtime: tokio::runtime::Runtime,
        storage: TableStorage,
        store: Arc<dyn ObjectStore>,
        path: tempfile::TempDir,
        directory: Arc<SpillDirectory>,
    }

    impl Fixture {
        fn new(quota_bytes: u64, max_block_count: usize) -> Self {
            let (runtime, path) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
            let config = SpillConfig {
                path: path.path().into(),
                worker_quota_bytes: u64::MAX,
                query_quota_bytes: quota_bytes,
                max_extent_count: u64::MAX,
                buffers: DiskBuffers::new(2).unwrap(),
                before_io: || (),
            };
            let directory = SpillDirectory::open(config).unwrap();
            let cache = InputCache::new(&directory, quota_bytes, max_block_count, 2);
            let storage = TableStorage::new(runtime.handle().clone(), || ()).with_input_cache(Some(cache));
            Self { runtime, storage, store: Arc::new(InMemory::new()), path, directory }
        }

        /// Returns the object's version and content.
        fn write_object(&self) -> (String, Vec<u8>) {
            let mut bytes = vec![0; (CHUNK_COUNT * CHUNK_BYTES) as usize];
            rand::fill(&mut bytes[..]);
            let result = self.runtime.block_on(self.store.put(&"object".into(), bytes.clone().into()));
            (result.unwrap().e_tag.unwrap(), bytes)
        }

        /// Opens `chunks` of the object, and reads the first of them from `skipped_bytes` on.
        fn check_read(
            &self,
            object: &(String, Vec<u8>),
            chunks: Range<u64>,
            skipped_bytes: u64,
        ) -> Result<()> {
            let row_group = create_row_group(&object.0, chunks.clone());
            let location = Location { store: self.store.clone(), path: "object".into() };
            let scratch = Scratch::new(usize::MAX);
            let mut bytes = vec![0; (CHUNK_BYTES - skipped_bytes) as usize];
            let offset = chunks.start * CHUNK_BYTES + skipped_bytes;
            Prefetcher::start(&self.storage, location, &row_group, &scratch, None)?
                .read_at(offset, &mut bytes)?;
            assert!(bytes == object.1[offset as usize..][..bytes.len()]);
            Ok(())
        }
    }

    #[test]
    fn cached_chunks_serve_other_column_sets_but_not_other_versions() {
        let fixture = Fixture::new(64 << 20, 1000);
        let old_object = fixture.write_object();
        fixture.check_read(&old_object, 0..1, 0).unwrap();
        let new_object = fixture.write_object();
        fixture.check_read(&old_object, 0..CHUNK_COUNT, 777_777).unwrap();
        assert_eq!(fixture.check_read(&old_object, 1..2, 0).unwrap_err().kind, ErrorKind::SourceChanged);
        fixture.check_read(&new_object, 0..1, 0).unwrap();
    }

    #[test]
    fn blocks_that_were_read_ahead_are_not_requested_again() {
        let fixture = Fixture::new(64 << 20, 1000);
        let (version, content) = fixture.write_object();
        let (row_group, scratch) = (create_row_group(&version, 1..3), Scratch::new(usize::MAX));
        let location = Location { store: fixture.store.clone(), path: "object".into() };
        let streams = start_streams(&fixture.storage, &location, &row_group);
        let is_pending =
            |(_, block): &(_, Block)| matches!(block, Block::Requested(request) if !request.is_finished());
        while streams.0.iter().flat_map(|stream| &stream.blocks).any(is_pending) {
            std::thread::yield_now();
        }
        fixture.write_object();
        let prefetcher =
            Prefetcher::start(&fixture.storage, location, &row_group, &scratch, Some(streams)).unwrap();
        let mut bytes = [0; 1000];
        prefetcher.read_at(2 * CHUNK_BYTES, &mut bytes).unwrap();
        assert!(content[2 * CHUNK_BYTES as usize..].starts_with(&bytes));
        let error = prefetcher.read_at(3 * CHUNK_BYTES - 1000, &mut bytes).unwrap_err();
        assert_eq!(error.kind, ErrorKind::SourceChanged);
    }

    #[test]
    fn a_chunk_within_an_equal_share_is_one_request() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let storage = TableStorage::new(runtime.handle().clone(), || ());
        let count_requests = |chunk_count| {
            let streams = plan_streams(&create_row_group("", 0..chunk_count), &storage);
            streams.iter().map(|stream| CHUNK_BYTES.div_ceil(stream.block_bytes)).sum::<u64>()
        };
        assert_eq!([4, 8].map(count_requests), [4, 32]);
    }

    #[test]
    fn the_oldest_blocks_are_evicted_at_either_limit() {
        for (quota_bytes, max_block_count) in [(3 * CHUNK_BYTES, 1000), (64 << 20, 20)] {
            let fixture = Fixture::new(quota_bytes, max_block_count);
            let object = fixture.write_object();
            (0..CHUNK_COUNT).for_each(|index| fixture.check_read(&object, index..index + 1, 0).unwrap());
            fixture.write_object();
            assert_eq!(fixture.check_read(&object, 2..3, 0).unwrap_err().kind, ErrorKind::SourceChanged);
            let is_cached = |index| fixture.check_read(&object, index..index + 1, 0).is_ok();
            assert!((3..CHUNK_COUNT).any(is_cached));
        }
    }

    #[test]
    fn a_corrupted_block_is_requested_again() {
        let fixture = Fixture::new(64 << 20, 1000);
        let object = fixture.write_object();
        // The second read waits for the writes of the first.
        (0..2).for_each(|_| fixture.check_read(&object, 0..1, 0).unwrap());
        assert!(fixture.directory.get_used_bytes() >= CHUNK_BYTES);
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
        let files: Vec<_> = descriptors
            .filter(|path| path.read_link().is_ok_and(|target| target.starts_with(fixture.path.path())))
            .collect();
        assert!(!files.is_empty());
        for path in files {
            std::fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0; 64], 100).unwrap();
        }
        fixture.check_read(&object, 0..1, 0).unwrap();
    }
}
