//! A deterministic simulation of the real outboxes, inboxes, endpoints and wire code.
//!
//! One seed chooses the cluster, the queries, the order of all steps, and the faults. Invariants are checked after
//! every step. Once the faults stop, every query must finish with exactly its rows and release everything. In a
//! run without faults the clock never advances, so nothing may depend on a timeout or need a retry.
//!
//! `PLIMSOLL_SIMULATION_SEEDS=START..END` selects other seeds.

mod query;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::sync::Arc;

use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use query::{MAX_EXCHANGE_COUNT, Query, compute_minimum_bytes};
use world::World;

const MAX_FAULT_TICK_COUNT: u32 = 15;
/// The ticks within which all queries must finish after the last fault has ended.
const RECOVERY_TICK_COUNT: u32 = 45;
const MAX_STEP_COUNT: u64 = 2_000_000;

/// A bug that a test plants, to show that the simulation detects it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    LeakedCredit,
    RequeuedSegment,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Outcome {
    step_count: u64,
    retry_count: u32,
    spilled_bytes: u64,
    had_pipelined_stripe: bool,
}

struct Simulation {
    world: Rc<World>,
    pool_bytes: usize,
    /// The part of each pool that no query's minimum needs.
    spare_bytes: usize,
    socket_bytes: usize,
    running_query_count: Rc<Cell<usize>>,
    step_count: Cell<u64>,
}

impl Simulation {
    fn run_step(&self) -> bool {
        self.step_count.set(self.step_count.get() + 1);
        assert!(self.step_count.get() < MAX_STEP_COUNT, "livelock: no end after {MAX_STEP_COUNT} steps");
        if self.running_query_count.get() > 0 && self.world.draw(0..300) == 0 {
            self.demand_spare_memory();
        }
        if self.world.draw(0..20) == 0 {
            self.choose_worker().pool.revoke_for_waiters();
        }
        self.world.run_step()
    }

    fn choose_worker(&self) -> Rc<world::Worker> {
        self.world.choose(&self.world.workers.borrow()).unwrap()
    }

    /// Admits another query for a moment, which makes the exchanges return what they have borrowed.
    fn demand_spare_memory(&self) {
        let (worker, spare_bytes) = (self.choose_worker(), self.spare_bytes);
        self.world.spawn(Some(&worker.clone()), async move {
            worker.pool.open_account(spare_bytes, Priority { class: QueryClass::Short, deadline: 0 }).await;
        });
    }

    fn inject_fault(&self) {
        let world = &self.world;
        let end_tick = world.tick.get() + world.draw(1..=MAX_FAULT_TICK_COUNT);
        let wire = world.choose(&world.wires.borrow()).unwrap_or_default();
        match world.draw(0..9) {
            0 | 1 => wire.resume_tick.set(end_tick),
            2 | 3 => wire.reset.cancel(),
            4 | 5 => wire.corrupts_next_chunk.set(true),
            6 | 7 => self.choose_worker().resume_tick.set(end_tick),
            _ => {
                self.choose_worker().crashed.cancel();
                world.workers.borrow_mut().retain(|worker| !worker.crashed.is_cancelled());
                world.start_worker(self.pool_bytes, self.socket_bytes);
            }
        }
    }

    fn run_faults(&self) {
        for _ in 0..self.world.draw(1..8) {
            for _ in 0..self.world.draw(0..600) {
                if !self.run_step() || self.world.draw(0..200) == 0 {
                    self.world.advance_clock();
                }
            }
            self.inject_fault();
        }
    }

    /// Runs until `condition` holds, advancing the clock only when no task can run.
    fn run_until(&self, max_tick_count: u32, condition: impl Fn() -> bool) -> bool {
        (0..=max_tick_count).any(|tick_count| {
            if tick_count > 0 {
                self.world.advance_clock();
            }
            while self.run_step() {}
            condition()
        })
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        self.world.stop();
    }
}

fn run_simulation(seed: u64, directory: &Arc<SpillDirectory>, defect: Option<Defect>) -> Outcome {
    let world = World::new(seed);
    let (worker_count, query_count) = (world.draw(1..=5), world.draw(1..=4));
    let extra_bytes = if world.is_large { 128 << 20 } else { 0 };
    let spare_bytes = world.choose(&[0, 0, 200 << 10, 8 << 20]).unwrap() + extra_bytes / 32;
    let simulation = Simulation {
        pool_bytes: query_count * compute_minimum_bytes(MAX_EXCHANGE_COUNT, worker_count) + spare_bytes,
        spare_bytes,
        socket_bytes: world.choose(&[16 << 10, 512 << 10, 8 << 20]).unwrap() + extra_bytes,
        running_query_count: Rc::new(Cell::new(query_count)),
        step_count: Cell::new(0),
        world: world.clone(),
    };
    (0..worker_count).for_each(|_| world.start_worker(simulation.pool_bytes, simulation.socket_bytes));
    let space = directory.create_space();
    let queries: Vec<_> =
        (0..query_count).map(|index| Query::generate(&world, index, space.clone(), defect)).collect();
    for query in queries.iter().cloned() {
        let running_query_count = simulation.running_query_count.clone();
        world.spawn(None, async move {
            query.run().await;
            running_query_count.set(running_query_count.get() - 1);
        });
    }

    let has_faults = seed % 2 == 1;
    if has_faults {
        simulation.run_faults();
    }
    let recovery_tick_count = MAX_FAULT_TICK_COUNT + RECOVERY_TICK_COUNT;
    let is_finished = || simulation.running_query_count.get() == 0;
    assert!(
        simulation.run_until(recovery_tick_count * u32::from(has_faults), is_finished),
        "deadlock: a query hangs"
    );
    let is_released = |worker: &Rc<world::Worker>| {
        worker.pool.get_reserved_bytes() == 0 && worker.endpoint.update_state(|endpoint| endpoint.is_idle())
    };
    let are_all_released = || world.workers.borrow().iter().all(is_released);
    assert!(
        simulation.run_until(recovery_tick_count, are_all_released),
        "leak: a worker holds memory or credit"
    );
    let retry_count = queries.iter().map(|query| query.attempt_count.get() - 1).sum();
    assert!(has_faults || retry_count == 0, "a query failed without a fault");
    Outcome {
        step_count: simulation.step_count.get(),
        retry_count,
        spilled_bytes: space.get_written_bytes(),
        had_pipelined_stripe: world.had_pipelined_stripe.get(),
    }
}

/// Returns the outcome of each seed, or the message of its violation.
fn simulate_seeds(
    seeds: Range<u64>,
    defect: Option<Defect>,
) -> impl Iterator<Item = Result<Outcome, String>> {
    let directory = SpillDirectory::open(SpillConfig {
        path: std::env::current_exe().unwrap().parent().unwrap().into(),
        worker_quota_bytes: 1 << 34,
        query_quota_bytes: 1 << 33,
        max_extent_count: 1 << 20,
        buffers: DiskBuffers::new(2).unwrap(),
        before_io: || {},
    });
    let directory = std::panic::AssertUnwindSafe(directory.unwrap());
    seeds.map(move |seed| {
        let directory = &directory;
        catch_unwind(move || run_simulation(seed, directory, defect)).map_err(|panic| {
            let message =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            format!("seed {seed}: {}", message.unwrap_or_default())
        })
    })
}

#[test]
fn queries_finish_exactly_once_faults_stop() {
    let seeds = std::env::var("PLIMSOLL_SIMULATION_SEEDS").unwrap_or("0..340".into());
    let (start, end) = seeds.split_once("..").expect("PLIMSOLL_SIMULATION_SEEDS is START..END");
    let outcomes: Vec<_> =
        simulate_seeds(start.parse().unwrap()..end.parse().unwrap(), None).map(Result::unwrap).collect();
    if outcomes.len() >= 100 {
        assert!(outcomes.iter().filter(|outcome| outcome.retry_count > 0).count() > outcomes.len() / 10);
        assert!(outcomes.iter().filter(|outcome| outcome.spilled_bytes > 0).count() > outcomes.len() / 10);
        assert!(outcomes.iter().filter(|outcome| outcome.had_pipelined_stripe).count() > outcomes.len() / 50);
    }
}

#[test]
fn seed_determines_the_run() {
    assert!(simulate_seeds(0..20, None).eq(simulate_seeds(0..20, None)));
}

#[test]
fn planted_deadlock_is_detected() {
    let mut results = simulate_seeds(0..50, Some(Defect::LeakedCredit));
    assert!(results.any(|result| result.is_err_and(|message| message.contains("deadlock"))));
}

#[test]
fn planted_double_delivery_is_detected() {
    let mut results = simulate_seeds(0..50, Some(Defect::RequeuedSegment));
    assert!(results.any(|result| result.is_err_and(|message| message.contains("double delivery"))));
}
