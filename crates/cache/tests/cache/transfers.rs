//! Copies of pieces between workers.

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::datatypes::DataType;
use plimsoll_cache::{TransferNetwork, TransferStream};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::{BucketSet, Holding};
use plimsoll_protocol::cache::transfer::{Transfer, TransferSource};
use plimsoll_protocol::execution::{Peer, Priority, QueryClass, WorkerId};
use plimsoll_protocol::failure::Cause;
use rand::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;
use crate::round_trips::{check_random_read, choose_subset, generate_column};

type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

type ResponseChange = dyn Fn(&mut Vec<u8>) + Send + Sync;

/// A worker's id is its index.
struct Network<'a> {
    workers: &'a [TestWorker],
    /// It gets all that a source has sent.
    change_response: Arc<ResponseChange>,
    /// Whether a connection stays open after its response.
    is_hanging: bool,
}

impl TransferNetwork for Network<'_> {
    fn connect_to_peer<'a>(&'a self, peer: &'a Peer) -> BoxFuture<'a, Result<Box<dyn TransferStream>>> {
        let TestWorker { cache, pool, .. } = &self.workers[peer.worker_id.0 as usize];
        let (cache, pool, change_response) = (cache.clone(), pool.clone(), self.change_response.clone());
        let [(requests, request_sink), (mut responses, response_sink), (changed, mut changed_sink)] =
            [(); 3].map(|()| tokio::io::duplex(usize::MAX));
        let is_hanging = self.is_hanging;
        tokio::spawn(async move {
            _ = cache.send_pieces(Box::new(tokio::io::join(requests, response_sink)), &pool).await;
            let mut response = Vec::new();
            responses.read_to_end(&mut response).await.unwrap();
            change_response(&mut response);
            _ = changed_sink.write_all(&response).await;
            if is_hanging {
                std::future::pending().await
            }
        });
        Box::pin(async { Ok(Box::new(tokio::io::join(changed, request_sink)) as _) })
    }
}

impl<'a> Network<'a> {
    fn new(workers: &'a [TestWorker]) -> Self {
        Self { workers, change_response: Arc::new(|_| ()), is_hanging: false }
    }

    /// `sources` has the index of each one's worker.
    async fn copy_buckets(
        &self,
        receiver: &TestWorker,
        sources: &[(usize, Holding, BucketSet)],
        is_second_replica: bool,
    ) -> Result<u64> {
        let build_source = |(index, holding, buckets): &(usize, Holding, BucketSet)| TransferSource {
            peer: Peer { worker_id: WorkerId(*index as u64), exchange_address: ([127, 0, 0, 1], 0).into() },
            holding_id: holding.id,
            buckets: buckets.clone(),
        };
        let Holding { segment_id, columns, disk_bytes: estimated_bytes, .. } = sources[0].1.clone();
        let sources = sources.iter().map(build_source).collect();
        let transfer = Transfer { segment_id, columns, sources, is_second_replica, estimated_bytes };
        receiver.cache.receive_pieces(transfer, self, &receiver.pool).await
    }

    /// Copies the last holding of the first worker to the second.
    async fn copy_last_holding(&self, is_second_replica: bool) -> Result<u64> {
        let holding = self.workers[0].holdings.lock().values().next_back().unwrap().clone();
        self.copy_buckets(&self.workers[1], &[(0, holding, BucketSet::create_full())], is_second_replica)
            .await
    }
}

fn start_workers<const COUNT: usize>() -> [TestWorker; COUNT] {
    std::array::from_fn(|_| TestWorker::start_worker())
}

#[tokio::test]
async fn copies_of_any_parts_of_fills_and_of_other_copies_have_exactly_their_rows() {
    let seed_count = std::env::var("SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    let mut complete_read_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (rng, mut workers) = (&mut StdRng::seed_from_u64(seed), start_workers::<4>());
        let buckets = BucketSet::from_run(0..*[5, 41, 300, 16384].choose(rng).unwrap());
        let row_count = *[0, 3, 3000, 20_000, 70_000].choose(rng).unwrap();
        let columns = [DataType::Int64, DataType::Int64, DataType::Int32]
            .map(|data_type| generate_column(rng, &data_type, row_count));
        let segments = [Segment::new("a", columns.into(), &buckets, rng.random())];
        let choose_ranges = |rng: &mut StdRng| {
            let end = buckets.get_runs()[0].end;
            BucketSet::from_runs((0..rng.random_range(1..8)).map(|_| {
                let start = rng.random_range(0..end);
                start..end.min(start + 1 + rng.random_range(0..=end / 3))
            }))
        };
        for worker in &workers[..3] {
            for columns in [[0, 1], [0, 2]] {
                worker.fill_pieces(&segments[0], &columns, &choose_ranges(rng), seed).unwrap();
            }
        }
        for _ in 0..8 {
            let receiver = rng.random_range(0..workers.len());
            for column in [1, 2] {
                let (mut missing, mut sources) = (buckets.clone(), Vec::new());
                for (index, worker) in workers.iter().enumerate() {
                    for holding in worker
                        .holdings
                        .lock()
                        .values()
                        .rev()
                        .filter(|holding| holding.columns[1] == get_column_id(&column))
                    {
                        let part = choose_ranges(rng)
                            .compute_intersection(&holding.buckets)
                            .compute_intersection(&missing);
                        missing = missing.compute_difference(&part);
                        sources.push((index, holding.clone(), part));
                    }
                }
                sources.shuffle(rng);
                Network::new(&workers)
                    .copy_buckets(&workers[receiver], &sources, rng.random())
                    .await
                    .unwrap();
            }
            if rng.random_bool(0.2) {
                workers[receiver].restart_cache();
            }
            let newest = workers[receiver].holdings.lock().values().next_back().cloned();
            if let Some(Holding { buckets, .. }) = newest {
                let buckets = choose_subset(rng, &buckets);
                complete_read_count +=
                    u64::from(check_random_read(rng, &workers[receiver], &segments, &buckets));
            }
        }
    }
    assert!(complete_read_count > 2 * seed_count, "{complete_read_count}");
}

#[tokio::test]
async fn a_damaged_or_truncated_response_leaves_nothing() {
    let (workers, segment) = (start_workers::<2>(), Segment::create_simple("a", 70_000));
    workers[0].fill_segment(&segment).unwrap();
    for seed in 0..60 {
        let change_response = Arc::new(move |bytes: &mut Vec<u8>| {
            let offsets = [0..300, 0..bytes.len(), bytes.len() - 20..bytes.len()];
            let offset = StdRng::seed_from_u64(seed).random_range(offsets[seed as usize % 3].clone());
            if seed % 2 == 0 { bytes.truncate(offset) } else { bytes[offset] ^= 4 }
        });
        let network = Network { change_response, ..Network::new(&workers) };
        assert!(network.copy_last_holding(true).await.is_err(), "seed {seed}");
        assert!(workers[1].holdings.lock().is_empty());
        wait_until(|| workers[1].list_files().is_empty() && workers[1].pool.get_reserved_bytes() == 0);
    }
    assert!(Network::new(&workers).copy_last_holding(true).await.unwrap() > 0);
    assert_eq!(Network::new(&workers).copy_last_holding(true).await, Ok(0));
    workers[1].check_segment(&segment).unwrap();
}

#[tokio::test]
async fn a_damaged_source_is_dropped_instead_of_copied() {
    let workers = start_workers::<2>();
    workers[0].fill_segment(&Segment::create_simple("a", 3000)).unwrap();
    let path = &workers[0].list_files()[0];
    let mut bytes = std::fs::read(path).unwrap();
    bytes[1000] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert!(Network::new(&workers).copy_last_holding(true).await.is_err());
    assert!(workers.iter().all(|worker| worker.holdings.lock().is_empty()));
}

#[tokio::test]
async fn a_query_takes_the_memory_of_a_stalled_transfer() {
    let workers = start_workers::<2>();
    workers[0].fill_segment(&Segment::create_simple("a", 3000)).unwrap();
    let network = Network {
        workers: &workers,
        change_response: Arc::new(|bytes| bytes.truncate(5000)),
        is_hanging: true,
    };
    let (pool, priority) = (&workers[1].pool, Priority { class: QueryClass::Long, deadline: 1 });
    let open_account = async {
        while pool.get_reserved_bytes() < 5000 {
            tokio::task::yield_now().await;
        }
        pool.open_account(POOL_BYTES, priority).await
    };
    let (result, _) = tokio::join!(network.copy_last_holding(true), open_account);
    assert_eq!(result.unwrap_err().message, "a query needs the memory of a transfer");
}

#[tokio::test]
async fn a_second_replica_is_evicted_first_and_displaces_only_what_is_long_unused() {
    let mut workers = start_workers::<2>();
    let [first, copied, third] = ["a", "b", "c"].map(|name| Segment::create_simple(name, 20_000));
    workers[0].fill_segment(&copied).unwrap();
    workers[1].size_bytes = Some(workers[0].cache.get_status().used_bytes * 5 / 2);
    workers[1].restart_cache();
    workers[1].fill_segment(&first).unwrap();
    Network::new(&workers).copy_last_holding(true).await.unwrap();
    workers[1].check_segment(&copied).unwrap();
    workers[1].fill_segment(&third).unwrap();
    assert_eq!(get_cause(Network::new(&workers).copy_last_holding(true).await), Cause::Full);
    [&first, &third].into_iter().for_each(|segment| workers[1].check_segment(segment).unwrap());

    for path in workers[1].list_files() {
        std::fs::File::open(path).unwrap().set_modified(SystemTime::now() - Duration::from_hours(2)).unwrap();
    }
    workers[1].restart_cache();
    Network::new(&workers).copy_last_holding(true).await.unwrap();
    workers[1].check_segment(&copied).unwrap();
}
