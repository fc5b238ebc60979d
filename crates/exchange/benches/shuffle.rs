//! Measures one worker's side of all-to-all shuffles: memory, frame size and CPU time for each row.
//!
//! This process is the measured worker, with a real worker's heap and budget. A child process plays all of its
//! peers. Each query sends `--rows` rows from the worker to the peers, and as many from the peers to the worker.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int16Array, Int64Array};
use arrow::datatypes::DataType;
use clap::Parser;
use plimsoll_exchange::{
    ExchangeId, Inbox, Outbox, Transport, TransportConfig, TransportLimits, get_network_thread_count,
};
use plimsoll_link::{Link, LinkConfig};
use plimsoll_memory::{BoundedHeap, CapBudget, MemoryPool};
use plimsoll_page::{
    Batch, EncodedPages, MAX_BATCH_ROWS, Partitioning, decode_batches, encode_partitions, get_destination,
    hash_rows, mix,
};
use plimsoll_protocol::execution::{ExecutionId, Peer, Priority, QueryClass, WorkerId};
use plimsoll_protocol::plan::StageId;
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

plimsoll_memory::install_bounded_heap!();

const TYPES: [DataType; 2] = [DataType::Int64, DataType::Int16];
/// An outbox with this many destinations already builds the smallest frames.
const MAX_PEER_DESTINATIONS: usize = 100;

#[derive(Parser, Clone)]
struct Options {
    #[arg(long, default_value_t = 8)]
    peers: usize,
    #[arg(long, default_value_t = 1)]
    queries: usize,
    /// Compute threads of the worker, half of which send
    #[arg(long, default_value_t = 2)]
    threads: usize,
    #[arg(long, default_value_t = 200)]
    cap_mb: usize,
    /// Rows in each direction, for each query
    #[arg(long, default_value_t = 500_000_000)]
    rows: usize,
    /// Count the CPU time of hashing, encoding and decoding too
    #[arg(long)]
    with_codec: bool,
    #[command(flatten)]
    link: LinkConfig,
    /// Play the peers of the worker at this address
    #[arg(long, hide = true)]
    worker_address: Option<SocketAddr>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

impl Options {
    fn compute_budget(&self) -> CapBudget {
        let budget = CapBudget::compute(self.cap_mb * 1_000_000, self.threads).unwrap();
        budget.add_connection_bytes(self.link.get_tls_connection_bytes())
    }
}

struct Worker {
    transport: Arc<Transport>,
    pool: Arc<MemoryPool>,
    directory: Arc<SpillDirectory>,
}

impl Worker {
    fn open_query(
        &self,
        index: usize,
        destinations: &[Peer],
        sender_count: usize,
        stage: u32,
    ) -> (Outbox, Inbox) {
        let execution_id = ExecutionId(index as u64);
        let memory = self.pool.create_account(Priority { class: QueryClass::Long, deadline: index as u64 });
        let space = self.directory.create_space();
        let [output_id, input_id] =
            [stage, 1 - stage].map(|producer| ExchangeId { execution_id, producer: StageId(producer) });
        (
            self.transport.open_outbox(output_id, destinations, &memory, &space).unwrap(),
            self.transport.open_inbox(input_id, sender_count, &memory, &space).unwrap(),
        )
    }
}

fn bind_transport(index: usize, options: &Options) -> Arc<Transport> {
    let link = Link::new(&options.link).unwrap();
    let config = TransportConfig::new(WorkerId(index as u64), ([127, 0, 0, 1], 0).into(), link);
    let limits = TransportLimits::from_budget(&options.compute_budget(), options.threads);
    Transport::bind(TransportConfig { limits, ..config }).unwrap()
}

fn open_directory() -> Arc<SpillDirectory> {
    let path = PathBuf::from(env!("CARGO_TARGET_TMPDIR"));
    let (worker_quota_bytes, query_quota_bytes) = (1 << 34, 1 << 33);
    let config = SpillConfig {
        path,
        worker_quota_bytes,
        query_quota_bytes,
        max_extent_count: 1 << 16,
        buffers: DiskBuffers::new(2).unwrap(),
        before_io: || {},
    };
    SpillDirectory::open(config).unwrap()
}

/// Returns a batch whose rows pack into 10 bytes.
fn create_batch() -> Batch {
    let hashes = (0..MAX_BATCH_ROWS as u64).map(mix);
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(hashes.clone().map(|hash| hash as i64))),
        Arc::new(Int16Array::from_iter_values(hashes.map(|hash| hash as i16))),
    ];
    Batch::new(columns, MAX_BATCH_ROWS)
}

fn partition_batch(batch: &Batch, destination_count: usize) -> EncodedPages {
    let hashes = hash_rows(&batch.columns[..1], batch.row_count);
    let get_partition = |hash| get_destination(hash, destination_count as u32);
    encode_partitions(batch, &Partitioning::from_hashes(&hashes, destination_count, get_partition))
}

async fn run_lanes<Lane: Future<Output = ()> + Send + 'static>(
    lane_count: usize,
    create_lane: impl Fn(usize) -> Lane,
) {
    JoinSet::from_iter((0..lane_count).map(create_lane)).join_all().await;
}

/// Pushes one partition of each batch if `partition` is given, and otherwise all.
async fn produce(outbox: Outbox, options: Options, pages: Arc<EncodedPages>, partition: Option<usize>) {
    let (outbox, Options { rows, peers, threads, with_codec, .. }) = (Arc::new(outbox), options);
    let create_lane = |lane| {
        let (outbox, pages) = (outbox.clone(), pages.clone());
        let batch = (with_codec && partition.is_none()).then(create_batch);
        async move {
            for (index, _) in (lane..rows / MAX_BATCH_ROWS).step_by(threads / 2).enumerate() {
                match (partition, &batch) {
                    (Some(partition), _) => outbox.send(0, pages.get_partition(partition)),
                    (None, Some(batch)) => outbox.push(&partition_batch(batch, peers)),
                    (None, None) => outbox.push(&pages),
                }
                .unwrap();
                if outbox.is_congested() {
                    outbox.wait_until_ready().await.unwrap();
                } else if index % 64 == 0 {
                    tokio::task::yield_now().await;
                }
            }
        }
    };
    run_lanes(threads / 2, create_lane).await;
    outbox.finish().await.unwrap();
}

fn count_rows(mut pages: &[u8], decodes: bool) -> usize {
    if decodes {
        return decode_batches(&TYPES, pages).map(|batch| batch.unwrap().row_count).sum();
    }
    let mut row_count = 0;
    while let Ok(header) = plimsoll_page::format::PageHeader::parse(pages).map_err(drop) {
        (pages, row_count) = (&pages[header.encoded_bytes..], row_count + header.row_count);
    }
    row_count
}

async fn consume(inbox: Inbox, lane_count: usize, expected_row_count: usize, decodes: bool) {
    let state = Arc::new((inbox, AtomicUsize::new(0)));
    let create_lane = |_| {
        let state = state.clone();
        async move {
            let (inbox, total_row_count) = &*state;
            while inbox.wait_for_frame().await.unwrap().is_some() {
                let row_count = inbox.try_take(0).unwrap().map_or(0, |frame| count_rows(&frame, decodes));
                if total_row_count.fetch_add(row_count, Relaxed) + row_count >= expected_row_count {
                    inbox.complete(expected_row_count as u64);
                }
            }
        }
    };
    run_lanes(lane_count, create_lane).await;
}

fn create_runtime(thread_count: usize) -> Runtime {
    Builder::new_multi_thread().worker_threads(thread_count).enable_all().build().unwrap()
}

/// Prints each peer's address, and starts sending at the first line of input.
fn run_peers(options: Options, worker_address: SocketAddr) {
    let (network, compute) = (
        create_runtime(get_network_thread_count(options.threads).max(4)),
        create_runtime(options.threads.max(4)),
    );
    let _context = network.enter();
    let (pages, directory) = (Arc::new(partition_batch(&create_batch(), options.peers)), open_directory());
    let worker = Peer { worker_id: WorkerId(0), exchange_address: worker_address };
    let destinations = vec![worker; options.peers.min(MAX_PEER_DESTINATIONS)];
    let (mut peers, mut queries) = (Vec::new(), Vec::new());
    for partition in 0..options.peers {
        let transport = bind_transport(partition + 1, &options);
        let peer = Worker { transport, pool: MemoryPool::new(1 << 30), directory: directory.clone() };
        queries.extend(
            (0..options.queries).map(|index| (partition, peer.open_query(index, &destinations, 1, 1))),
        );
        println!("{}", peer.transport.get_address());
        peers.push(peer);
    }
    let mut lines = std::io::stdin().lines();
    lines.next();
    let mut tasks = JoinSet::new();
    for (partition, (outbox, inbox)) in queries {
        let row_count = options.rows / MAX_BATCH_ROWS * pages.get_partition(partition).row_count;
        tasks.spawn_on(produce(outbox, options.clone(), pages.clone(), Some(partition)), compute.handle());
        tasks.spawn_on(consume(inbox, options.threads / 2, row_count, false), compute.handle());
    }
    compute.block_on(tasks.join_all());
    lines.next();
}

fn get_resource_usage() -> libc::rusage {
    // SAFETY: all zeros is a valid `rusage`, and `getrusage` writes only to it.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    }
}

/// Returns the kernel memory in the buffers of this process's sockets.
fn measure_socket_bytes(max_descriptor: usize) -> usize {
    let measure = |descriptor| {
        let mut info = [0u32; 9];
        let mut length = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes. It writes none if `descriptor` is not a socket.
        unsafe {
            libc::getsockopt(
                descriptor,
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                info.as_mut_ptr().cast(),
                &mut length,
            )
        };
        let fields = [libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_FWD_ALLOC, libc::SK_MEMINFO_WMEM_QUEUED];
        fields.iter().map(|&field| info[field as usize] as usize).sum::<usize>()
    };
    (0..max_descriptor as i32).map(measure).sum()
}

fn run_worker(options: Options) {
    let budget = options.compute_budget();
    BoundedHeap.set_limit(budget.heap_limit_bytes);
    let (network, compute) =
        (create_runtime(get_network_thread_count(options.threads)), create_runtime(options.threads));
    let _context = network.enter();
    let transport = bind_transport(0, &options);
    let worker = Worker { transport, pool: MemoryPool::new(budget.pool_bytes), directory: open_directory() };
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(std::env::args().skip(1))
        .arg(format!("--worker-address={}", worker.transport.get_address()))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let addresses = BufReader::new(child.stdout.take().unwrap()).lines().take(options.peers);
    let peers: Vec<_> = (addresses.zip(1..))
        .map(|(line, id)| Peer { worker_id: WorkerId(id), exchange_address: line.unwrap().parse().unwrap() })
        .collect();
    let queries: Vec<_> =
        (0..options.queries).map(|index| worker.open_query(index, &peers, peers.len(), 0)).collect();
    let pages = Arc::new(partition_batch(&create_batch(), options.peers));
    let row_count = options.rows / MAX_BATCH_ROWS * MAX_BATCH_ROWS;

    let (start, start_usage) = (Instant::now(), get_resource_usage());
    writeln!(child.stdin.as_mut().unwrap()).unwrap();
    let mut tasks = JoinSet::new();
    for (outbox, inbox) in queries {
        tasks.spawn_on(produce(outbox, options.clone(), pages.clone(), None), compute.handle());
        tasks.spawn_on(consume(inbox, options.threads / 2, row_count, options.with_codec), compute.handle());
    }
    let (mut socket_bytes, mut spill_bytes) = (0, 0);
    let mut completion = Box::pin(tasks.join_all());
    while network.block_on(tokio::time::timeout(Duration::from_millis(50), &mut completion)).is_err() {
        socket_bytes = socket_bytes.max(measure_socket_bytes(options.peers + 200));
        spill_bytes = spill_bytes.max(worker.directory.get_used_bytes());
    }
    let (seconds, usage, metrics) =
        (start.elapsed().as_secs_f64(), get_resource_usage(), worker.transport.get_metrics());
    let heap = BoundedHeap.get_statistics();
    assert!(child.wait().unwrap().success());

    let get_seconds = |time: libc::timeval| time.tv_sec as f64 + time.tv_usec as f64 / 1e6;
    let get_row_ns =
        |start, end| (get_seconds(end) - get_seconds(start)) * 1e9 / (row_count * options.queries) as f64;
    println!(
        "{} connections, {seconds:.2} s, {:.0} MB/s each way, mean frame {:.1} KiB, {:.1} messages sent per frame\n\
         CPU per row sent and received: {:.2} ns user, {:.2} ns system\n\
         peak RSS {:.1} MB, peak socket buffers {:.1} MB, peak spill {:.1} MB\n\
         heap: peak {:.1} MB with a pool of {:.1} MB, {:.1} MB after the queries",
        metrics.connection_count,
        metrics.sent_payload_bytes as f64 / seconds / 1e6,
        metrics.sent_payload_bytes as f64 / metrics.sent_frame_count as f64 / 1024.0,
        metrics.sent_message_count as f64 / metrics.sent_frame_count as f64,
        get_row_ns(start_usage.ru_utime, usage.ru_utime),
        get_row_ns(start_usage.ru_stime, usage.ru_stime),
        usage.ru_maxrss as f64 * 1024.0 / 1e6,
        socket_bytes as f64 / 1e6,
        spill_bytes as f64 / 1e6,
        heap.peak_used_bytes as f64 / 1e6,
        budget.pool_bytes as f64 / 1e6,
        heap.used_bytes as f64 / 1e6,
    );
}

fn main() {
    let options = Options::parse();
    match options.worker_address {
        Some(address) => run_peers(options, address),
        None => run_worker(options),
    }
}
