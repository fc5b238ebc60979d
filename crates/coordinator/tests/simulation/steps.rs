//! Queries over claimed ranges: the model of their cached table, and what a fault costs them.
//!
//! The table has one row in the first bucket of each range. A worker can read the buckets of which it, or the next partition,
//! is the first replica in the query's first execution. So two adjacent losses force a whole restart.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::claims::{LoopReport, RangeClaim};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::execution::{QueryId, StageEvent};
use plimsoll_protocol::partition_map::RoutingTable;
use plimsoll_protocol::plan::{ScanId, StageId};

use crate::environment::Fault;
use crate::plans::{Rows, Statement};
use crate::world::{World, parse_limits};

/// The statements with this [`Statement::table`] read it from the partition cache if they can.
pub const CACHED_TABLE: u8 = u8::MAX;
pub const RANGE_COUNT: usize = 128;
const RANGE_LENGTH: Bucket = (BUCKET_COUNT / RANGE_COUNT) as Bucket;

/// What an execution leaves on its worker for the next.
#[derive(Clone, Default)]
pub struct Outputs {
    pub readable_buckets: BucketSet,
    pub spools: BTreeMap<StageId, Rows>,
}

impl Outputs {
    pub fn new(routing: &RoutingTable, partition: u32) -> Self {
        let (sets, index) = (routing.list_bucket_sets(), partition as usize);
        Self {
            readable_buckets: sets[index].compute_union(&sets[(index + 1) % sets.len()]),
            spools: BTreeMap::new(),
        }
    }
}

pub fn read_buckets(buckets: &BucketSet) -> Rows {
    let starts = buckets
        .get_runs()
        .iter()
        .flat_map(|run| (run.start.next_multiple_of(RANGE_LENGTH)..run.end).step_by(RANGE_LENGTH.into()));
    starts.map(|bucket| Rows::from_index((bucket / RANGE_LENGTH).into())).fold(Rows::default(), Rows::add)
}

pub fn build_claim(scan: ScanId, readable_buckets: Option<BucketSet>) -> StageEvent {
    let bucket_counts = RANGE_LENGTH..=RANGE_LENGTH;
    StageEvent::RangeClaimed(RangeClaim { scan, readable_buckets, bucket_counts })
}

pub fn build_report(scan: ScanId, buckets: BucketSet) -> StageEvent {
    let stored_row_counts = vec![Some(read_buckets(&buckets).count)];
    StageEvent::LoopFinished(LoopReport { scan, buckets, stored_row_counts })
}

const WORKER_COUNT: usize = 6;
const STATEMENT: Statement = Statement {
    seed: 1,
    minimum_bytes: 1 << 20,
    estimated_cpu_ms: 100_000,
    estimated_memory_bytes: 0,
    straggling_duration: Duration::ZERO,
    computing_duration: Duration::ZERO,
    width: WORKER_COUNT as u32,
    table: Some(CACHED_TABLE),
    resource: None,
};
const FAULT_DURATION: Duration = Duration::from_secs(1000);

fn start_query(seed: u64) -> (World, QueryId) {
    let mut world = World::start(seed, (1, WORKER_COUNT), parse_limits(&[]), None);
    let query_id = world.submit_query(0, "ann", STATEMENT).unwrap();
    (world, query_id)
}

fn count_read_rows(world: &World) -> u64 {
    world.environment.exchanges.read_row_counts.values().sum()
}

fn count_started_queries(world: &World) -> usize {
    world.records.values().filter(|record| !record.starts.is_empty()).count()
}

fn run_until(world: &mut World, is_met: impl Fn(&World) -> bool) {
    let deadline = world.environment.now + Duration::from_secs(60);
    while !is_met(world) {
        assert!(world.environment.now < deadline, "the condition is never met");
        world.step();
    }
}

fn count_worker_rows(world: &World, workers: &[usize]) -> u64 {
    workers.iter().map(|worker| world.environment.exchanges.read_row_counts[worker]).sum()
}

#[test]
fn a_lost_or_silent_worker_costs_only_its_own_ranges() {
    for (seed, fault) in (0..30)
        .zip([Fault::CrashWorker(2), Fault::PauseWorker(2), Fault::PowerOffWorker(2)].into_iter().cycle())
    {
        let (mut world, query_id) = start_query(seed);
        run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 * 3 / 4);
        world.inject_fault(fault, FAULT_DURATION);
        world.run_until_answered();
        assert_eq!(
            count_read_rows(&world),
            RANGE_COUNT as u64 + count_worker_rows(&world, &[2]),
            "{fault:?}"
        );
        world.check_final_state();
        let record = &world.records[&query_id];
        assert_eq!((&record.response, record.starts.len()), (&Some(Ok(())), 2));
    }
}

#[test]
fn a_fault_during_recovery_costs_only_a_second_worker_s_ranges() {
    let mut resumed_count = 0;
    for seed in 0..40 {
        let (mut world, query_id) = start_query(seed);
        run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 / 2);
        let workers = world.records[&query_id].starts[0].1.clone();
        // No bucket has its two replicas on these.
        let lost_workers = [workers[0], workers[3]];
        world.inject_fault(Fault::CrashWorker(lost_workers[0]), FAULT_DURATION);
        world.run_for(Duration::from_millis(10 * seed));
        world.inject_fault(Fault::CrashWorker(lost_workers[1]), FAULT_DURATION);
        world.check_final_state();
        assert_eq!(count_read_rows(&world), RANGE_COUNT as u64 + count_worker_rows(&world, &lost_workers));
        resumed_count += usize::from(world.records[&query_id].starts.len() == 3);
    }
    assert!((1..40).contains(&resumed_count), "{resumed_count} second faults hit the second execution");
}

#[test]
fn the_loss_of_both_replicas_restarts_the_query() {
    let (mut world, query_id) = start_query(1);
    run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 / 2);
    for worker in world.records[&query_id].starts[0].1.clone().into_iter().take(2) {
        world.inject_fault(Fault::CrashWorker(worker), FAULT_DURATION);
    }
    world.check_final_state();
    assert_eq!(world.records[&query_id].response, Some(Ok(())));
    assert!(count_read_rows(&world) >= RANGE_COUNT as u64 * 3 / 2);
}

#[test]
fn a_failed_merge_is_repeated_from_the_retained_outputs() {
    let (mut world, query_id) = start_query(1);
    run_until(&mut world, |world| count_read_rows(world) == RANGE_COUNT as u64);
    world.inject_fault(Fault::FailMerges, FAULT_DURATION);
    run_until(&mut world, |world| world.list_wait_reasons().iter().any(|(_, reason)| reason.is_some()));
    world.environment.faults.clear();
    world.check_final_state();
    let record = &world.records[&query_id];
    assert_eq!((&record.response, record.starts.len()), (&Some(Ok(())), 2));
    // The worker that has reported the error is left out.
    let absent_workers =
        Vec::from_iter((0..WORKER_COUNT).filter(|worker| !record.starts[1].1.contains(worker)));
    assert!(absent_workers.len() <= 1);
    assert_eq!(count_read_rows(&world), RANGE_COUNT as u64 + count_worker_rows(&world, &absent_workers));
}

#[test]
fn the_merge_ranks_last_the_worker_that_has_claimed_least() {
    for seed in 0..10 {
        let mut world = World::start(seed, (1, WORKER_COUNT), parse_limits(&[]), None);
        let slow_worker = seed as usize % WORKER_COUNT;
        world.inject_fault(Fault::ShareCpu(slow_worker), FAULT_DURATION);
        world.submit_query(0, "ann", STATEMENT).unwrap();
        let find_partition =
            |world: &World| world.workers[slow_worker].as_ref()?.executions.values().next()?.merge_partition;
        run_until(&mut world, |world| find_partition(world).is_some());
        assert_eq!(find_partition(&world), Some(WORKER_COUNT as u32 - 1));
        world.check_final_state();
    }
}

#[test]
fn a_worker_without_memory_for_a_task_holds_up_no_other() {
    let mut world = World::start(1, (1, WORKER_COUNT), parse_limits(&[]), None);
    let blocker = Statement {
        table: None,
        width: 1,
        estimated_memory_bytes: 1 << 30,
        computing_duration: Duration::from_secs(1),
        ..STATEMENT
    };
    let blocker_id = world.submit_query(0, "bob", blocker).unwrap();
    run_until(&mut world, |world| !world.records[&blocker_id].starts.is_empty());
    let full_worker = world.records[&blocker_id].starts[0].1[0];
    // The model's blocker computes until its time is used, and holds its estimate meanwhile.
    world
        .environment
        .statements
        .insert(blocker_id, Statement { computing_duration: Duration::from_secs(50), ..blocker });
    world.run_for(Duration::from_millis(600));
    let statement = Statement { estimated_memory_bytes: 50 << 20, estimated_cpu_ms: 1_000_000, ..STATEMENT };
    let query_id = world.submit_query(0, "ann", statement).unwrap();
    run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 / 4);
    assert_eq!(world.records[&query_id].starts[0].1.len(), WORKER_COUNT);
    assert!(!world.environment.exchanges.read_row_counts.contains_key(&full_worker));
    run_until(&mut world, |world| world.records[&query_id].response.is_some());
    assert_eq!(world.records[&blocker_id].response, None);
    world.check_final_state();
}

#[test]
fn three_passes_read_at_once_and_later_queries_wait() {
    for seed in 0..20 {
        let mut world = World::start(seed, (1, WORKER_COUNT), parse_limits(&[]), None);
        for _ in 0..8 {
            // With this statement seed, every merge chooses a single query.
            world.submit_query(0, "ann", Statement { seed: 8, ..STATEMENT }).unwrap();
        }
        run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 / 3);
        assert_eq!(count_started_queries(&world), 3, "seed {seed}");
        world.check_final_state();
        assert!(world.records.values().all(|record| record.response == Some(Ok(()))), "seed {seed}");
        assert_eq!(count_read_rows(&world), 8 * RANGE_COUNT as u64, "seed {seed}");
    }
}

#[test]
fn workers_admit_four_large_tasks_of_several_coordinators() {
    for seed in 0..20 {
        let mut world = World::start(seed, (6, WORKER_COUNT), parse_limits(&[]), None);
        for index in 0..6 {
            // The last two arrive later and have later deadlines, so they pass no running task.
            run_until(&mut world, |world| index < 4 || count_started_queries(world) == 4);
            let estimated_cpu_ms = 100_000 * (index as u64 + 1);
            let statement = Statement { estimated_cpu_ms, estimated_memory_bytes: 1 << 30, ..STATEMENT };
            world.submit_query(index, "ann", statement).unwrap();
        }
        run_until(&mut world, |world| count_read_rows(world) >= RANGE_COUNT as u64 * 3 / 4);
        assert_eq!(count_started_queries(&world), 4, "seed {seed}");
        world.check_final_state();
        assert!(world.records.values().all(|record| record.response == Some(Ok(()))), "seed {seed}");
    }
}
