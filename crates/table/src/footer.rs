//! Reads, checks and caches footers.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::BlockChecksums;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::add_checksum;
use plimsoll_storage::block_checksums::{align_to_blocks, verify_blocks};
use plimsoll_storage::{Fetcher, identify_location, is_local};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

use crate::MetadataStorage;
use crate::directory::is_parquet_name;
use crate::file::{ContentId, File, Origin};
use plimsoll_scan::{
    ChunkSummary, FileColumn, Footer, RangeIndex, RowGroupSummary, StatedValues, summarize_file,
};

pub const MAGIC: &[u8; 4] = b"PAR1";
const ENCRYPTED_MAGIC: &[u8; 4] = b"PARE";
/// The footer's length, and the magic bytes.
pub(crate) const TRAILER_BYTES: u64 = 8;
/// The end of a file that the first request reads. Most footers fit in it.
const TAIL_BYTES: u64 = 32 << 10;
const MAX_FOOTER_BYTES: u64 = 64 << 20;
const CACHE_BYTES: u64 = 256 << 20;
const MAX_CONCURRENT_READS: usize = 256;
const TABLE_READ_COUNT: usize = 4;
/// The limit on the footers and deleted positions that all scans hold for files that they have not reached.
const READ_AHEAD_BYTES: usize = 64 << 20;
const MAX_FETCHER_COUNT: usize = 4096;
const MAX_PARQUET_URL_COUNT: usize = 100_000;

/// The footers of recently used file versions, shared by all queries.
pub struct FooterCache {
    footers: quick_cache::sync::Cache<ContentId, Arc<Footer>, FooterWeighter>,
    /// The hashed URLs of the local files that had a footer in some version, although their names do not say so.
    parquet_urls: quick_cache::sync::Cache<u64, ()>,
    /// One for each directory, so that requests which hang below one prefix delay no others.
    fetchers: quick_cache::sync::Cache<String, Arc<Fetcher>>,
    reads: Semaphore,
    /// Further permits for each table, so that it advances while hung reads of other tables hold all of `reads`.
    table_reads: quick_cache::sync::Cache<String, Arc<Semaphore>>,
    /// One permit a byte, for the footers larger than the tail.
    large_reads: Semaphore,
    /// One permit a byte.
    read_ahead: Arc<Semaphore>,
}

#[derive(Clone)]
struct FooterWeighter;

impl quick_cache::Weighter<ContentId, Arc<Footer>> for FooterWeighter {
    fn weight(&self, ContentId { url, .. }: &ContentId, footer: &Arc<Footer>) -> u64 {
        const ENTRY_BYTES: usize = 384;
        const ALLOCATION_BYTES: usize = 24;
        let get_bound_bytes = |bound: &Scalar| match bound {
            Scalar::Text(text) => ALLOCATION_BYTES + text.len(),
            Scalar::Binary(bytes) => ALLOCATION_BYTES + bytes.len(),
            _ => 0,
        };
        let mut unvisited = Vec::from_iter(&footer.columns);
        let columns = std::iter::from_fn(|| {
            let column = unvisited.pop()?;
            let group_bytes = column.group.as_ref().map_or(0, |group| {
                unvisited.extend(&group.parts);
                size_of_val(&**group)
                    + 4 * ALLOCATION_BYTES
                    + column.storage.as_ref().map_or(0, |(_, format)| format.stored_type.size())
            });
            let value_bytes = match &column.stated_values {
                StatedValues::Constant(value) => {
                    ALLOCATION_BYTES + size_of::<Scalar>() + get_bound_bytes(value)
                }
                _ => 0,
            };
            Some(size_of::<FileColumn>() + ALLOCATION_BYTES + column.name.len() + value_bytes + group_bytes)
        });
        let chunks = footer.row_groups.iter().flat_map(|row_group| &row_group.chunks).map(|chunk| {
            let bound_bytes =
                chunk.bounds.as_ref().map_or(0, |(min, max)| get_bound_bytes(min) + get_bound_bytes(max));
            size_of::<ChunkSummary>() + bound_bytes
        });
        let indexes = footer
            .range_indexes
            .iter()
            .map(|index| size_of::<RangeIndex>() + ALLOCATION_BYTES + index.column_name.len());
        let row_group_bytes = footer.row_groups.len() * (size_of::<RowGroupSummary>() + ALLOCATION_BYTES);
        let checksum_bytes = footer.checksums.as_ref().map_or(0, |checksums| size_of_val(&*checksums.values));
        let scales = footer
            .variable_scales
            .iter()
            .map(|(name, scale)| 2 * (size_of::<String>() + ALLOCATION_BYTES) + name.len() + scale.len());
        let element_bytes: usize = columns.chain(chunks).chain(indexes).chain(scales).sum();
        (ENTRY_BYTES + url.len() + row_group_bytes + checksum_bytes + element_bytes) as u64
    }
}

impl Default for FooterCache {
    fn default() -> Self {
        // A footer is cached only if it fits in one shard.
        let options = quick_cache::OptionsBuilder::new()
            .shards(2)
            .weight_capacity(CACHE_BYTES)
            .estimated_items_capacity(100_000)
            .build();
        let options = options.expect("the capacities are set");
        Self {
            footers: quick_cache::sync::Cache::with_options(
                options,
                FooterWeighter,
                Default::default(),
                Default::default(),
            ),
            parquet_urls: quick_cache::sync::Cache::new(MAX_PARQUET_URL_COUNT),
            fetchers: quick_cache::sync::Cache::new(MAX_FETCHER_COUNT),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
            table_reads: quick_cache::sync::Cache::new(MAX_FETCHER_COUNT),
            large_reads: Semaphore::new(MAX_FOOTER_BYTES as usize),
            read_ahead: Arc::new(Semaphore::new(READ_AHEAD_BYTES)),
        }
    }
}

impl FooterCache {
    /// Returns `None` if there is no memory to keep `footer` and the deleted rows of `file` until a scan reaches it.
    pub(crate) fn try_reserve_read_ahead(
        &self,
        file: &File,
        footer: &Arc<Footer>,
    ) -> Option<OwnedSemaphorePermit> {
        let footer_bytes = quick_cache::Weighter::weight(&FooterWeighter, &file.get_content_id(), footer);
        let byte_count =
            footer_bytes as usize + file.deleted_rows.as_ref().map_or(0, |rows| rows.serialized_size());
        self.read_ahead.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    pub fn get_fetcher(&self, directory_url: &str) -> Arc<Fetcher> {
        let Ok(fetcher) = self.fetchers.get_or_insert_with(directory_url, || {
            Ok::<_, Infallible>(Fetcher::new(identify_location(directory_url)))
        });
        fetcher
    }

    pub fn get_footer(&self, file: &File) -> Option<Arc<Footer>> {
        self.footers.get(&file.get_content_id())
    }

    /// Returns whether the file at `url`, which has no Parquet extension, is known to have been a Parquet file.
    pub fn was_parquet_file(&self, url: &str) -> bool {
        self.parquet_urls.contains_key(&xxh3_64(url.as_bytes()))
    }

    pub fn remove_footer(&self, file: &File) {
        self.footers.remove(&file.get_content_id());
    }

    /// Concurrent calls for one file version share a read, also if the storage fails it.
    pub async fn load_footer(&self, storage: &MetadataStorage, file: &File) -> Result<Arc<Footer>> {
        let key = file.get_content_id();
        let reading = storage.caches.failures.share_failure(&file.url, self.read_footer(storage, file));
        let footer = self.footers.get_or_insert_async(&key, reading).await?;
        if file.origin == Origin::External && is_local(&file.url) && !is_parquet_name(&file.url) {
            self.parquet_urls.insert(xxh3_64(file.url.as_bytes()), ());
        }
        // A file of an earlier release gains its checksums later.
        if matches!(file.origin, Origin::Managed { .. }) && footer.checksums.is_none() {
            self.footers.remove(&key);
        }
        Ok(footer)
    }

    async fn read_footer(&self, storage: &MetadataStorage, file: &File) -> Result<Arc<Footer>> {
        let create_permits = || Ok::<_, Infallible>(Arc::new(Semaphore::new(TABLE_READ_COUNT)));
        let Ok(table_reads) = self.table_reads.get_or_insert_with(file.get_table_url(), create_permits);
        let _permit = tokio::select! {
            permit = self.reads.acquire() => permit,
            permit = table_reads.acquire() => permit,
        };
        let file_bytes = file.bytes;
        let (resolved, checksums) = tokio::join!(file.resolve_version(storage), file.read_checksums(storage));
        let (file, checksums, is_managed) =
            (&resolved?, checksums?, matches!(file.origin, Origin::Managed { .. }));
        let tail_range = file_bytes.saturating_sub(TAIL_BYTES)..file_bytes;
        let tail = read_verified_range(storage, file, checksums.as_ref(), tail_range).await?;
        let version = add_checksum(&file.url, &file.version, &tail);
        let (tail, footer_bytes) = parse_trailer(&tail, file_bytes)?;
        let data_end = file_bytes - TRAILER_BYTES - footer_bytes;
        if let Some(start) = tail.len().checked_sub(footer_bytes as usize) {
            return parse_footer(&tail[start..], data_end, version, is_managed, checksums);
        }
        let _permit = self.large_reads.acquire_many(footer_bytes as u32).await;
        let bytes =
            read_verified_range(storage, file, checksums.as_ref(), data_end..data_end + footer_bytes).await?;
        let parsing = tokio::task::spawn_blocking(move || {
            parse_footer(&bytes, data_end, version, is_managed, checksums)
        });
        parsing.await.map_err(|source| error!(Internal, "{source}"))?
    }
}

async fn read_verified_range(
    storage: &MetadataStorage,
    file: &File,
    checksums: Option<&BlockChecksums>,
    range: Range<u64>,
) -> Result<Vec<u8>> {
    let Some(checksums) = checksums else { return file.read_range(storage, range).await };
    let block_range = align_to_blocks(checksums, range.clone());
    let mut bytes = file.read_range(storage, block_range.clone()).await?;
    verify_blocks(checksums, block_range.start, &bytes)?;
    bytes.truncate((range.end - block_range.start) as usize);
    bytes.drain(..(range.start - block_range.start) as usize);
    Ok(bytes)
}

/// Returns `tail` without the trailer, and the footer's length.
pub(crate) fn parse_trailer(tail: &[u8], file_bytes: u64) -> Result<(&[u8], u64)> {
    if tail.ends_with(ENCRYPTED_MAGIC) {
        bail!(Unsupported, "encrypted Parquet files are not supported");
    }
    if file_bytes == 0 {
        bail!(
            DataCorrupted,
            "the file is truncated to 0 bytes: if it is no data file, rename it to start with _"
        );
    }
    let Some((tail, &length)) = tail.strip_suffix(MAGIC).and_then(<[u8]>::split_last_chunk) else {
        bail!(DataCorrupted, "the file is truncated or is not a Parquet file: it does not end with PAR1")
    };
    match u64::from(u32::from_le_bytes(length)) {
        length if length + TRAILER_BYTES > file_bytes => {
            bail!(DataCorrupted, "the footer's length of {length} bytes exceeds the file")
        }
        length if length > MAX_FOOTER_BYTES => {
            bail!(LimitExceeded, "the footer of {length} bytes exceeds the limit of {MAX_FOOTER_BYTES} bytes")
        }
        length => Ok((tail, length)),
    }
}

fn parse_footer(
    bytes: &[u8],
    data_end: u64,
    version: Arc<str>,
    is_managed: bool,
    checksums: Option<BlockChecksums>,
) -> Result<Arc<Footer>> {
    Ok(Arc::new(Footer { checksums, ..summarize_file(bytes, data_end, version, is_managed)? }))
}
