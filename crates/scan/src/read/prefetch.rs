//! Reads column chunks from an object store, with ranged requests that run ahead of the decoder.
//!
//! Chunks that lie close together and are small share one request. A large chunk is a *stream* of blocks, and
//! the streams divide `prefetch_bytes` in proportion to their sizes, so that they all advance at one rate.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::{GetOptions, GetResultPayload};
use plimsoll_protocol::scan::RowGroup;
use plimsoll_protocol::{Result, bail, error};
use tokio_util::task::AbortOnDropHandle;

use super::scratch::{Charge, Scratch};
use crate::storage::convert_read_error;
use crate::{Location, Storage};

const MAX_BLOCK_BYTES: u64 = 1 << 20;
const MIN_BLOCK_BYTES: u64 = 64 << 10;
/// The most unused bytes between two chunks of one request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// The HTTP client's buffer for one response, which grows up to this size while data arrives quickly.
const MAX_RESPONSE_BUFFER_BYTES: u64 = 408 << 10;
const CONNECTION_BYTES: u64 = 64 << 10;

pub struct Prefetcher<'a> {
    storage: &'a Storage,
    location: Location,
    version: Arc<str>,
    streams: Vec<RefCell<Stream>>,
    _charge: Charge<'a>,
}

struct Stream {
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
pub fn compute_prefetch_bytes(row_group: &RowGroup, prefetch_bytes: usize) -> usize {
    let get_bytes = |stream: &Stream| {
        let request_bytes = CONNECTION_BYTES + stream.block_bytes.min(MAX_RESPONSE_BUFFER_BYTES);
        (stream.block_bytes + request_bytes) as usize * stream.block_count
    };
    plan_streams(row_group, prefetch_bytes).iter().map(get_bytes).sum()
}

fn plan_streams(row_group: &RowGroup, prefetch_bytes: usize) -> Vec<Stream> {
    let mut ranges: Vec<_> = row_group.list_chunks().map(|chunk| chunk.byte_range.clone()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let end = merged.end.max(next.end);
        let is_merged = next.start <= merged.end + MAX_GAP_BYTES && end - merged.start <= MAX_BLOCK_BYTES / 4;
        if is_merged {
            merged.end = end;
        }
        is_merged
    });
    let total_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    let create_stream = |range: Range<u64>| {
        let length = range.end - range.start;
        let share_bytes = (prefetch_bytes as f64 * length as f64 / total_bytes as f64) as u64;
        let block_bytes = if length <= MAX_BLOCK_BYTES / 4 {
            length.max(1)
        } else {
            (share_bytes / 2).clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES).min(length)
        };
        let block_count = (share_bytes / block_bytes).max(2).min(length.div_ceil(block_bytes)) as usize;
        Stream { range, block_bytes, block_count, blocks: VecDeque::new() }
    };
    ranges.into_iter().map(create_stream).collect()
}

impl<'a> Prefetcher<'a> {
    pub fn start(
        storage: &'a Storage,
        location: Location,
        row_group: &RowGroup,
        scratch: &'a Scratch,
    ) -> Result<Self> {
        let mut charge = scratch.create_charge();
        charge.grow_to(compute_prefetch_bytes(row_group, storage.prefetch_bytes))?;
        let streams = plan_streams(row_group, storage.prefetch_bytes).into_iter().map(RefCell::new).collect();
        let prefetcher =
            Self { storage, location, version: row_group.version.clone(), streams, _charge: charge };
        for stream in &prefetcher.streams {
            let start = stream.borrow().range.start;
            prefetcher.advance_stream(&mut stream.borrow_mut(), start);
        }
        Ok(prefetcher)
    }

    /// Reads bytes of one column chunk. It is efficient if the offsets within each chunk ascend.
    pub fn read_at(&self, mut offset: u64, mut output: &mut [u8]) -> Result<()> {
        let end = offset + output.len() as u64;
        let is_within = |range: &Range<u64>| range.start <= offset && end <= range.end;
        let Some(stream) = self.streams.iter().find(|stream| is_within(&stream.borrow().range)) else {
            bail!(Internal, "bytes {offset}..{end} are outside the column chunks")
        };
        let stream = &mut *stream.borrow_mut();
        while !output.is_empty() {
            self.advance_stream(stream, offset);
            let (range, block) = &mut stream.blocks[0];
            match block {
                Block::Requested(request) => {
                    let _access = self.storage.start_access();
                    let bytes = self.storage.block_on(request).map_err(|source| error!(Io, "{source}"))??;
                    *block = Block::Received(bytes);
                }
                Block::Received(bytes) => {
                    let mut available = &bytes[(offset - range.start) as usize..];
                    available = &available[..available.len().min(output.len())];
                    output[..available.len()].copy_from_slice(available);
                    output = &mut output[available.len()..];
                    offset += available.len() as u64;
                }
            }
        }
        Ok(())
    }

    /// Makes the first block contain `offset`, and requests the blocks that follow it.
    fn advance_stream(&self, stream: &mut Stream, offset: u64) {
        while stream.blocks.pop_front_if(|(range, _)| !range.contains(&offset)).is_some() {}
        while stream.blocks.len() < stream.block_count {
            let start = stream.blocks.back().map_or(offset, |(range, _)| range.end);
            let range = start..stream.range.end.min(start + stream.block_bytes);
            if range.is_empty() {
                break;
            }
            let request = fetch_range(self.location.clone(), self.version.clone(), range.clone());
            let request = AbortOnDropHandle::new(self.storage.get_runtime().spawn(request));
            stream.blocks.push_back((range, Block::Requested(request)));
        }
    }
}

/// Returns exactly the bytes of `range`, in a buffer of that size.
pub async fn fetch_range(location: Location, version: Arc<str>, range: Range<u64>) -> Result<Vec<u8>> {
    let length = (range.end - range.start) as usize;
    let options = GetOptions::new().with_if_match(Some(&*version)).with_range(Some(range));
    let result = location.store.get_opts(&location.path, options).await.map_err(convert_read_error)?;
    if matches!(result.payload, GetResultPayload::File(..))
        && result.range.end - result.range.start == length as u64
    {
        return Ok(result.bytes().await.map_err(convert_read_error)?.into());
    }
    let mut parts = result.into_stream();
    let mut bytes = Vec::with_capacity(length);
    while let Some(part) = parts.try_next().await.map_err(convert_read_error)? {
        bytes.extend_from_slice(&part);
    }
    if bytes.len() != length {
        bail!(SourceChanged, "the file was truncated during the query");
    }
    Ok(bytes)
}
