//! The worker's options.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use bytesize::ByteSize;
use plimsoll_cache::{CacheConfig, PartitionCache};
use plimsoll_link::LinkConfig;
use plimsoll_memory::CapBudget;
use plimsoll_protocol::Result;
use plimsoll_spill::{DiskBuffers, DiskShare, Extent, QUERY_QUOTA_DIVISOR, SpillConfig, SpillDirectory};

/// By default one query may spill at most this multiple of the memory cap, in case several workers share the disk.
const QUERY_QUOTA_CAP_FACTOR: u64 = 64;
/// The fractions of the unreserved heap for the partition cache's catalog, and for its buffers while its disk hangs.
const CACHE_CATALOG_DIVISOR: usize = 16;
const CACHE_BUFFER_DIVISOR: usize = 5;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkerConfig {
    /// The control address of every coordinator
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT", value_parser = parse_address)]
    pub coordinator: Vec<String>,

    /// The limit on the whole process's memory, such as 200MB, 256MiB or 48GB
    #[arg(long, value_name = "SIZE")]
    pub memory_cap: ByteSize,

    /// Compute threads [default: the number of CPUs]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,

    /// A directory on a local disk for spill files
    #[arg(long, value_name = "DIRECTORY")]
    pub spill_dir: PathBuf,

    /// A directory on a local disk for the partition cache and the node id, which survive a restart [default: cache/ in --spill-dir]
    #[arg(long, value_name = "DIRECTORY")]
    pub cache_dir: Option<PathBuf>,

    /// The limit on the partition cache's files; 0 turns it off [default: half of the disk's free space]
    #[arg(long, value_name = "SIZE")]
    pub partition_cache_size: Option<ByteSize>,

    /// The limit on all spill files [default: 90% of the disk's free space]
    #[arg(long, value_name = "SIZE")]
    pub spill_quota: Option<ByteSize>,

    /// The limit on one query's spill files [default: a quarter of --spill-quota, and at most 64 x --memory-cap]
    #[arg(long, value_name = "SIZE")]
    pub query_spill_quota: Option<ByteSize>,

    /// Disk space in --spill-dir for a cache of what scans read from S3
    // Off by default, because it takes disk space from spilling and gains nothing unless S3 is the bottleneck.
    // journal/input-cache.md has the gain where it is.
    #[arg(long, value_name = "SIZE", default_value = "0")]
    pub input_cache_size: ByteSize,

    /// The address on which other workers reach this one
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    pub listen: IpAddr,

    /// The port on which other workers reach this one; 0 picks a free port
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub exchange_port: u16,

    /// The port of /healthz and /readyz, on the address of --listen
    #[arg(long, value_name = "N")]
    pub health_port: Option<u16>,

    /// The address that other workers connect to, if a NAT or a proxy makes it differ from the above
    #[arg(long, value_name = "IP:PORT")]
    pub advertise: Option<SocketAddr>,

    /// How long running queries may continue after SIGTERM, before they are left to be retried elsewhere
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub drain_timeout: u32,

    /// Refuse memory growth at random with this probability. It only makes queries spill, so it is for tests
    #[arg(long, hide = true, value_name = "P")]
    pub refusal_probability: Option<f64>,

    /// Divide no range of cached buckets that has this few rows. Smaller ranges are only slower, so it is for tests
    #[arg(long, hide = true, value_name = "ROWS", default_value_t = 1 << 15)]
    pub min_range_row_count: u32,

    /// Confine every exchange to its minimum reservation. It only slows queries down, so it is for tests
    #[arg(long, hide = true)]
    pub minimum_credit: bool,

    /// Widen cached rows to Arrow batches as they are read. It only slows queries down, so it is for tests
    // Off by default, because codes make warm queries faster. The fuzzers run with and without it, to show that no result
    // depends on the coding: see journal/coded-batches.md.
    #[arg(long, hide = true)]
    pub no_coded_batches: bool,

    /// Report this CPU speed instead of the measured speeds. It only changes the worker's weight, so it is for tests
    #[arg(long, hide = true, value_name = "RATE")]
    pub reported_speed: Option<f64>,

    /// Abort the process in each task of this user's queries. It is for tests
    #[arg(long, hide = true, value_name = "NAME")]
    pub abort_user: Option<String>,

    /// Fail a query as soon as it holds this much more memory than it has reserved
    // Off by default, because it slows every allocation and its tables are outside the cap. Tests turn it on to
    // find accounting bugs long before they abort a worker: see journal/memory-audit.md.
    #[arg(long, hide = true, value_name = "SIZE")]
    pub audit_memory: Option<ByteSize>,

    #[command(flatten)]
    pub link: LinkConfig,
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("expected HOST:PORT"),
    }
}

impl WorkerConfig {
    pub(super) fn get_thread_count(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
    }

    pub(super) fn get_cache_directory(&self) -> PathBuf {
        self.cache_dir.clone().unwrap_or_else(|| self.spill_dir.join("cache"))
    }

    pub(super) fn open_spill_directory(
        &self,
        budget: &CapBudget,
        buffers: Arc<DiskBuffers>,
    ) -> Result<Arc<SpillDirectory>> {
        let worker_quota_bytes = self.spill_quota.map_or(u64::MAX, |quota| quota.as_u64());
        let disk_share = DiskShare::new(self.input_cache_size.as_u64(), self.query_spill_quota.is_none());
        let default_query_quota_bytes =
            (worker_quota_bytes / QUERY_QUOTA_DIVISOR).min(self.memory_cap.as_u64() * QUERY_QUOTA_CAP_FACTOR);
        let config = SpillConfig {
            path: self.spill_dir.clone(),
            worker_quota_bytes,
            query_quota_bytes: self
                .query_spill_quota
                .map_or(default_query_quota_bytes, |quota| quota.as_u64()),
            max_extent_count: (budget.extent_index_bytes / Extent::INDEX_BYTES) as u64,
            buffers,
            before_io: crate::release_cpu,
        };
        SpillDirectory::open_with_share(config, self.spill_quota.is_none().then_some(disk_share))
    }

    /// `path` is the node's locked directory, if it has one.
    pub(super) fn open_partition_cache(
        &self,
        budget: &CapBudget,
        path: Option<PathBuf>,
    ) -> Result<Arc<PartitionCache>> {
        let Some(path) = path else { return Ok(PartitionCache::create_disabled()) };
        let max_thread_count =
            budget.unreserved_bytes / CACHE_BUFFER_DIVISOR / PartitionCache::MAX_ACCESS_BYTES;
        PartitionCache::open(CacheConfig {
            path,
            size_bytes: self.partition_cache_size.map(|size| size.as_u64()),
            page_cache_bytes: budget.pool_bytes as u64 / 2,
            check_cancellation: crate::scheduler::check_task_cancellation,
            catalog_bytes: budget.unreserved_bytes / CACHE_CATALOG_DIVISOR,
            thread_count: max_thread_count.min(2 * self.get_thread_count()),
            before_io: crate::release_cpu,
        })
    }

    /// The cache is the directory's only query, and limits the number of its extents itself.
    pub(super) fn build_cache_config(&self, buffers: Arc<DiskBuffers>) -> SpillConfig {
        SpillConfig {
            path: self.spill_dir.clone(),
            worker_quota_bytes: u64::MAX,
            query_quota_bytes: self.input_cache_size.as_u64(),
            max_extent_count: u64::MAX,
            buffers,
            before_io: crate::release_cpu,
        }
    }
}
