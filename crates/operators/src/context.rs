//! The resources and statistics of one plan node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use plimsoll_memory::audit::Owner;
use plimsoll_memory::{QueryMemory, Reservation, Revocable, Usage};
use plimsoll_protocol::metrics::{NodeMetrics, NodeProgress, WaitCause};
use plimsoll_protocol::{Error, Result, error};
use plimsoll_spill::SpillSpace;

use crate::pipeline::OPERATOR_SCRATCH_BYTES;

/// The live values of [`NodeMetrics`].
#[derive(Default)]
pub struct Counters {
    pub output_row_count: AtomicU64,
    pub cpu_nanoseconds: AtomicU64,
    wait_nanoseconds: [AtomicU64; WaitCause::NAMES.len()],
    pub completed_input_count: AtomicU64,
    pub is_finished: AtomicBool,
    pub recursion_depth: AtomicU64,
    pub stripe_count: AtomicU64,
    pub role_reversal_count: AtomicU64,
    pub pair_count: AtomicU64,
    pub cache_hit_count: AtomicU64,
    pub stored_row_count: AtomicU64,
    pub range_count: AtomicU64,
    pub moved_range_count: AtomicU64,
}

impl Counters {
    pub fn add_cpu_time(&self, duration: Duration) {
        self.cpu_nanoseconds.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    pub fn add_wait_time(&self, cause: WaitCause, duration: Duration) {
        self.wait_nanoseconds[cause as usize].fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Adds the CPU and wait times of `other`, which belongs to no plan node.
    pub fn add_times(&self, other: &Self) {
        self.cpu_nanoseconds.fetch_add(other.cpu_nanoseconds.load(Relaxed), Relaxed);
        for (total, time) in self.wait_nanoseconds.iter().zip(&other.wait_nanoseconds) {
            total.fetch_add(time.load(Relaxed), Relaxed);
        }
    }
}

pub struct Context {
    pub memory: QueryMemory,
    pub owner: Owner,
    /// An empty reservation. The node's state is reserved through its siblings.
    pub reservation: Reservation,
    pub spill_space: SpillSpace,
    /// The worker's thread count, or 1 if each lane has its own instance of the operator.
    pub lane_count: usize,
    /// The scratch in which one task may build a table. Tests lower it to reach recursion with small inputs.
    pub table_scratch_bytes: usize,
    /// The scratch that each task asks for, for the strings of a join's condition, beyond those of an ordinary batch.
    pub condition_scratch_bytes: usize,
    pub counters: Counters,
    revocation_error: OnceLock<Error>,
}

impl Context {
    pub fn new(
        name: &'static str,
        memory: &QueryMemory,
        usage: Usage,
        spill_space: &SpillSpace,
        lane_count: usize,
    ) -> Arc<Self> {
        let owner = memory.get_owner().create_sibling(name);
        Arc::new(Self {
            memory: memory.clone(),
            owner,
            reservation: owner.run(|| memory.create_reservation(usage)),
            spill_space: spill_space.create_sibling(),
            lane_count,
            table_scratch_bytes: OPERATOR_SCRATCH_BYTES,
            condition_scratch_bytes: 0,
            counters: Counters::default(),
            revocation_error: OnceLock::new(),
        })
    }

    /// Makes `holder` subject to revocation for as long as it lives.
    pub fn register_holder<T: Revocable + 'static>(&self, holder: T) -> Arc<T> {
        let holder = Arc::new(holder);
        self.memory.register_holder(Arc::<T>::downgrade(&holder));
        holder
    }

    /// Serves a revocation by calling `release` until it has released `bytes` in all, or returns 0.
    pub fn revoke_until(&self, mut bytes: usize, mut release: impl FnMut() -> Result<usize>) {
        while bytes > 0 {
            match self.owner.run(&mut release) {
                Ok(released_bytes @ 1..) => bytes = bytes.saturating_sub(released_bytes),
                result => return self.record_revocation(result.map(drop)),
            }
        }
    }

    /// Runs a revocation that removes rows from an operator before it stores them elsewhere, and records its
    /// failure or panic. Call it under the operator's lock, so that whoever misses the rows also sees the error.
    pub fn move_revoked_rows(&self, move_rows: impl FnOnce() -> Result<()>) {
        let outcome = catch_unwind(AssertUnwindSafe(|| self.owner.run(move_rows)));
        self.record_revocation(outcome.unwrap_or_else(|_| Err(error!(Internal, "a revocation panicked"))));
    }

    /// Records the outcome of a revocation, which may have run in another query's task.
    /// After a failure the node's state is incomplete, so [`Self::check_revocations`] fails from then on.
    fn record_revocation(&self, result: Result<()>) {
        if let Err(error) = result {
            self.revocation_error.get_or_init(|| error);
        }
    }

    /// The worker calls this for every node before it reports a stage as finished.
    pub fn check_revocations(&self) -> Result<()> {
        self.revocation_error.get().cloned().map_or(Ok(()), Err)
    }

    pub fn get_progress(&self) -> NodeProgress {
        self.get_metrics().get_progress(self.counters.is_finished.load(Relaxed))
    }

    pub fn get_metrics(&self) -> NodeMetrics {
        let counters = &self.counters;
        NodeMetrics {
            output_row_count: counters.output_row_count.load(Relaxed),
            cpu_microseconds: counters.cpu_nanoseconds.load(Relaxed) / 1000,
            wait_microseconds: counters.wait_nanoseconds.each_ref().map(|time| time.load(Relaxed) / 1000),
            completed_input_count: counters.completed_input_count.load(Relaxed),
            peak_memory_bytes: self.reservation.get_consumer_peak_bytes() as u64,
            spilled_bytes: self.spill_space.get_written_bytes(),
            recursion_depth: counters.recursion_depth.load(Relaxed),
            stripe_count: counters.stripe_count.load(Relaxed),
            role_reversal_count: counters.role_reversal_count.load(Relaxed),
            cache_hit_count: counters.cache_hit_count.load(Relaxed),
            pair_count: counters.pair_count.load(Relaxed),
            stored_row_count: counters.stored_row_count.load(Relaxed),
            range_count: counters.range_count.load(Relaxed),
            moved_range_count: counters.moved_range_count.load(Relaxed),
            ..NodeMetrics::default()
        }
    }
}
