//! Workers that exchange rows over loopback sockets within the test process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use plimsoll_exchange::{ExchangeId, Inbox, Outbox, Transport, TransportConfig, TransportLimits};
use plimsoll_link::{Link, LinkConfig};
use plimsoll_memory::{MemoryPool, QueryMemory};
use plimsoll_page::{Batch, EncodedPages, Partitioning, decode_batches, encode_partitions};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{ExecutionId, Peer, Priority, QueryClass, WorkerId};
use plimsoll_protocol::plan::StageId;
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory, SpillSpace};
use tempfile::TempDir;

pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const TYPES: [DataType; 2] = [DataType::Int64, DataType::BinaryView];

pub struct Worker {
    pub peer: Peer,
    pub transport: Arc<Transport>,
    pub pool: Arc<MemoryPool>,
    pub memory: QueryMemory,
    pub directory: Arc<SpillDirectory>,
    pub space: SpillSpace,
}

pub struct WorkerOptions {
    pub pool_bytes: usize,
    pub socket_bytes: usize,
    pub stripe_count: u8,
    pub peer_timeout: Duration,
    pub has_tls: bool,
}

impl Default for WorkerOptions {
    fn default() -> Self {
        Self {
            pool_bytes: 64 << 20,
            socket_bytes: 20 << 20,
            stripe_count: 1,
            peer_timeout: TEST_TIMEOUT,
            has_tls: false,
        }
    }
}

impl Worker {
    pub fn start(index: usize, options: &WorkerOptions) -> Self {
        let secret_directory = TempDir::new().unwrap();
        let path = secret_directory.path().join("secret");
        std::fs::write(&path, "s".repeat(32)).unwrap();
        let link_config =
            LinkConfig { cluster_secret_file: options.has_tls.then_some(path), allow_plaintext: false };
        let worker_id = WorkerId(index as u64);
        let config = TransportConfig {
            limits: TransportLimits {
                socket_bytes: options.socket_bytes,
                stripe_count: options.stripe_count,
                ..TransportLimits::default()
            },
            peer_timeout: options.peer_timeout,
            ..TransportConfig::new(worker_id, ([127, 0, 0, 1], 0).into(), Link::new(&link_config).unwrap())
        };
        let transport = Transport::bind(config).unwrap();
        let pool = MemoryPool::new(options.pool_bytes);
        let directory = SpillDirectory::open(SpillConfig {
            path: env!("CARGO_TARGET_TMPDIR").into(),
            worker_quota_bytes: 1 << 32,
            query_quota_bytes: 1 << 32,
            max_extent_count: 1 << 20,
            buffers: DiskBuffers::new(2).unwrap(),
            before_io: || {},
        })
        .unwrap();
        Self {
            peer: Peer { worker_id, exchange_address: transport.get_address() },
            transport,
            memory: pool.create_account(Priority { class: QueryClass::Long, deadline: 1 }),
            pool,
            space: directory.create_space(),
            directory,
        }
    }

    pub fn open_inbox(&self, stage: u32, sender_count: usize) -> Inbox {
        self.transport.open_inbox(create_exchange_id(stage), sender_count, &self.memory, &self.space).unwrap()
    }

    pub fn open_outbox(&self, stage: u32, destinations: &[Peer]) -> Outbox {
        let outbox = self
            .transport
            .open_outbox(create_exchange_id(stage), destinations, &self.memory, &self.space)
            .unwrap();
        outbox.enable_partial_frames();
        outbox
    }

    pub async fn wait_until_released(&self) {
        wait_until(|| self.pool.get_reserved_bytes() == 0 && self.directory.get_used_bytes() == 0).await;
    }
}

pub fn start_workers(worker_count: usize, options: &WorkerOptions) -> (Vec<Worker>, Vec<Peer>) {
    let workers: Vec<_> = (0..worker_count).map(|index| Worker::start(index, options)).collect();
    let peers = workers.iter().map(|worker| worker.peer.clone()).collect();
    (workers, peers)
}

pub fn create_exchange_id(producer: u32) -> ExchangeId {
    ExchangeId { execution_id: ExecutionId(1), producer: StageId(producer) }
}

fn create_value(key: i64, value_bytes: usize) -> Vec<u8> {
    (0..value_bytes).map(|index| (key as usize + index + index / 251) as u8).collect()
}

/// Encodes one row for each key, addressed to destination `key % destination_count`.
pub fn encode_rows(keys: std::ops::Range<i64>, value_bytes: usize, destination_count: usize) -> EncodedPages {
    let destinations: Vec<_> = keys.clone().map(|key| (key % destination_count as i64) as u32).collect();
    let values = BinaryViewArray::from_iter_values(keys.clone().map(|key| create_value(key, value_bytes)));
    let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(keys)), Arc::new(values)];
    let batch = Batch::new(columns, destinations.len());
    encode_partitions(&batch, &Partitioning::new(&destinations, destination_count))
}

/// Drains an inbox, checks each row's value, and returns the sorted keys.
pub async fn receive_keys(inbox: &Inbox, value_bytes: usize) -> Result<Vec<i64>> {
    let mut keys = Vec::new();
    while let Some(row_bytes) = inbox.wait_for_frame().await? {
        let Some(frame) = inbox.try_take(row_bytes)? else { continue };
        for batch in decode_batches(&TYPES, &frame) {
            let batch = batch?;
            let batch_keys = batch.columns[0].as_primitive::<Int64Type>().values();
            for (&key, value) in batch_keys.iter().zip(batch.columns[1].as_binary_view()) {
                assert!(value == Some(&create_value(key, value_bytes)), "wrong value for key {key}");
            }
            keys.extend(batch_keys);
        }
    }
    keys.sort_unstable();
    Ok(keys)
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition is still false after {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the exchange hangs")
}
