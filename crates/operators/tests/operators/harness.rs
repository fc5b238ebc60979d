//! Runs operators on several threads, as a worker does, under a chosen shortage of memory.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use plimsoll_memory::{MemoryPool, QueryMemory, Usage};
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::{Operator, Output, Source, Step};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{NodeMetrics, Priority, QueryClass};
use plimsoll_spill::{DiskBuffers, Extent, SpillConfig, SpillDirectory};

const LANE_COUNT: usize = 3;
const LARGE_POOL_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    LargePool,
    /// The pool holds part of the state.
    SmallPool,
    /// Every reservation is refused, and scratch is so small that partitions must be split again.
    AllRefused,
    RandomRefusals,
    /// A more urgent query repeatedly takes the whole pool.
    Revoked,
}

pub const MODES: [Mode; 5] =
    [Mode::LargePool, Mode::SmallPool, Mode::AllRefused, Mode::RandomRefusals, Mode::Revoked];

pub struct Harness {
    pub context: Arc<Context>,
    pub mode: Mode,
    pool: Arc<MemoryPool>,
    directory: Arc<SpillDirectory>,
    pub urgent_query: Option<QueryMemory>,
    yield_count: AtomicUsize,
    /// With an odd seed, another query holds so many extents that the operator must spill its index.
    _other_extents: Vec<Extent>,
    _files: tempfile::TempDir,
}

struct Collector<'a> {
    harness: &'a Harness,
    lane: usize,
    batches: Vec<Batch>,
}

impl Output for Collector<'_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        let is_within_limits =
            batch.row_count <= MAX_BATCH_ROWS && batch.get_decoded_bytes() <= MAX_BATCH_BYTES;
        assert!(
            is_within_limits || batch.row_count == 1,
            "a batch of {} rows exceeds the limits",
            batch.row_count
        );
        self.batches.push(batch);
        self.yield_cpu()
    }

    fn yield_cpu(&mut self) -> Result<()> {
        let harness = self.harness;
        if let Some(urgent_query) =
            harness.urgent_query.as_ref().filter(|_| harness.yield_count.fetch_add(1, Relaxed) % 7 == 2)
        {
            // A request just above the free memory takes half of what the operator holds.
            let kept_bytes = harness.pool.get_reserved_bytes() / 2;
            let bytes = urgent_query.get_uncontested_bytes() + kept_bytes;
            if !urgent_query.create_reservation(Usage::State).try_grow_revoking(bytes) {
                harness.revoke_small_holders(urgent_query.get_pool_capacity_bytes() - kept_bytes);
            }
        }
        Ok(())
    }

    fn get_lane(&self) -> usize {
        self.lane
    }
}

impl Harness {
    /// The pool revokes these only for a query that has waited for its minimum of `bytes` for several rounds.
    fn revoke_small_holders(&self, bytes: usize) {
        const ROUND_COUNT: usize = 32;
        let priority = Priority { class: QueryClass::Short, deadline: 0 };
        let mut waiter = std::pin::pin!(self.pool.open_account(bytes, priority));
        if waiter.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending() {
            (0..ROUND_COUNT).for_each(|_| self.pool.revoke_for_waiters());
        }
    }

    /// `tight_pool_bytes` is the pool of [`Mode::SmallPool`].
    pub fn new(mode: Mode, tight_pool_bytes: usize, seed: u64) -> Self {
        Self::with_max_extent_count(mode, tight_pool_bytes, seed, 1 << 20)
    }

    pub fn with_max_extent_count(
        mode: Mode,
        tight_pool_bytes: usize,
        seed: u64,
        max_extent_count: usize,
    ) -> Self {
        let files = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let directory = SpillDirectory::open(SpillConfig {
            path: files.path().into(),
            worker_quota_bytes: 1 << 33,
            query_quota_bytes: 1 << 33,
            max_extent_count: max_extent_count as u64,
            buffers: DiskBuffers::new(2).unwrap(),
            before_io: || {},
        })
        .unwrap();
        let pool = MemoryPool::new(match mode {
            Mode::SmallPool => tight_pool_bytes,
            Mode::AllRefused => 0,
            _ => LARGE_POOL_BYTES,
        });
        let create_account = |deadline| pool.create_account(Priority { class: QueryClass::Long, deadline });
        let memory = create_account(1);
        if mode == Mode::RandomRefusals {
            memory.set_random_refusals(0.25, seed);
        }
        let mut context =
            Context::new("Operator", &memory, Usage::State, &directory.create_space(), LANE_COUNT);
        if mode == Mode::AllRefused {
            Arc::get_mut(&mut context).unwrap().table_scratch_bytes = 8 << 10;
        }
        let urgent_query = (mode == Mode::Revoked).then(|| create_account(0));
        let _other_extents = match seed % 2 {
            0 => Vec::new(),
            _ => vec![Extent::write(&directory.create_space(), &[]).unwrap(); max_extent_count / 3],
        };
        Self {
            context,
            mode,
            pool,
            directory,
            urgent_query,
            _other_extents,
            yield_count: 0.into(),
            _files: files,
        }
    }

    /// Runs operators as a loop over buckets does.
    pub fn with_one_lane(mut self) -> Self {
        Arc::get_mut(&mut self.context).unwrap().lane_count = 1;
        self
    }

    /// Pushes the batches on all lanes, and returns what the operator emits.
    pub fn push_batches(&self, operator: &dyn Operator, batches: &[Batch]) -> Result<Vec<Batch>> {
        let next_index = AtomicUsize::new(0);
        self.run_lanes(|output| {
            while let Some(batch) = batches.get(next_index.fetch_add(1, Relaxed)) {
                operator.push(batch.clone(), output)?;
                output.yield_cpu()?;
            }
            Ok(())
        })
    }

    pub fn drain_source(&self, source: &dyn Source) -> Result<Vec<Batch>> {
        self.run_lanes(|output| {
            while source.step(output)? == Step::Continue {
                output.yield_cpu()?;
            }
            Ok(())
        })
    }

    /// Checks that the operator, which must have been dropped, released everything, and returns its figures.
    pub fn finish(self) -> NodeMetrics {
        self.context.check_revocations().unwrap();
        assert_eq!(self.pool.get_reserved_bytes(), 0);
        let start = Instant::now();
        while self.directory.get_used_bytes() > 0 {
            assert!(start.elapsed() < Duration::from_secs(30), "spill files were not released");
            std::thread::sleep(Duration::from_millis(1));
        }
        self.context.get_metrics()
    }

    fn run_lanes(&self, run: impl Fn(&mut dyn Output) -> Result<()> + Sync) -> Result<Vec<Batch>> {
        std::thread::scope(|scope| {
            let run = &run;
            let lanes: Vec<_> = (0..self.context.lane_count)
                .map(|lane| {
                    scope.spawn(move || {
                        let mut collector = Collector { harness: self, lane, batches: Vec::new() };
                        run(&mut collector).map(|()| collector.batches)
                    })
                })
                .collect();
            lanes
                .into_iter()
                .map(|lane| lane.join().unwrap())
                .collect::<Result<Vec<_>>>()
                .map(|batches| batches.concat())
        })
    }
}
