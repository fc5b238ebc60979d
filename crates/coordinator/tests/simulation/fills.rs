//! Queries that first wait for fills of the partition cache. A fill's plan is an ordinary one here.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_coordinator::scheduler::Scheduler;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::error;
use plimsoll_protocol::execution::QueryId;
use rand::Rng;

use crate::coordinator::{QueryRecord, Records};
use crate::environment::{Environment, Fault};
use crate::plans::Statement;
use crate::world::{World, parse_limits};

const SEGMENT_COUNT: usize = 5;

/// One coordinator's latest fill for each table, number of workers and segment.
#[derive(Default)]
pub struct CacheModel(BTreeMap<(u8, u32, usize), QueryId>);

impl CacheModel {
    /// Returns false if the query needs a plan instead.
    pub fn await_missing_segments(
        &mut self,
        scheduler: &mut Scheduler,
        (query_id, shape): (QueryId, ClusterShape),
        environment: &mut Environment,
        records: &mut Records,
        now: Duration,
    ) -> bool {
        let statement = records[&query_id].statement;
        let may_wait = environment.has_partition_cache
            && scheduler
                .find_cache_access(&[query_id])
                .is_some_and(|access| access.may_wait && access.shape == shape);
        let Some(table) = statement.table.filter(|_| may_wait) else { return false };
        let (cpu_time, mut fill_ids) = (Duration::from_millis(statement.estimated_cpu_ms), Vec::new());
        for key in (0..SEGMENT_COUNT).map(|index| (table, shape.worker_count, index)) {
            match self.0.get(&key) {
                Some(fill_id) if records[fill_id].statistics.progress == 1.0 => {}
                Some(fill_id) if records[fill_id].ended_at.is_none() => fill_ids.push(*fill_id),
                _ => {
                    let (fill_id, statement) =
                        (QueryId(environment.random.random()), Statement { table: None, ..statement });
                    let response = Some(Err(error!(Cancelled, "abandoned")));
                    records.insert(
                        fill_id,
                        QueryRecord { response, ..QueryRecord::new(statement, environment.now) },
                    );
                    environment.statements.insert(fill_id, statement);
                    scheduler.submit_fill(fill_id, query_id, cpu_time, now);
                    self.0.insert(key, fill_id);
                    fill_ids.push(fill_id);
                }
            }
        }
        (!fill_ids.is_empty())
            .then(|| scheduler.await_fills(query_id, shape, fill_ids, cpu_time, now))
            .is_some()
    }

    pub fn cancel_fills(&self, scheduler: &mut Scheduler, now: Duration) {
        self.0.values().for_each(|fill_id| scheduler.cancel_fill(*fill_id, now));
    }
}

const STATEMENT: Statement = Statement {
    seed: 1,
    minimum_bytes: 1 << 20,
    estimated_cpu_ms: 100_000,
    estimated_memory_bytes: 0,
    straggling_duration: Duration::ZERO,
    computing_duration: Duration::from_secs(4),
    width: 4,
    table: Some(0),
    resource: None,
};

fn start_world(limit_arguments: &[&str]) -> World {
    let mut world = World::start(1, (1, 4), parse_limits(limit_arguments), None);
    world.environment.has_partition_cache = true;
    world
}

fn count_attempts(world: &World, query_id: QueryId) -> u32 {
    let coordinator = world.coordinators[0].as_ref().unwrap();
    let now = coordinator.read_clock(world.environment.now);
    coordinator.scheduler.get_statistics(query_id, now).unwrap().attempt_count
}

/// Whether `query_id` or a fill has started on its workers after `time`.
fn has_started_since(world: &World, query_id: QueryId, time: Duration) -> bool {
    let records = world.records.iter().filter(|(id, record)| {
        **id == query_id || record.statement.table.is_none() && record.response.is_some()
    });
    records.flat_map(|(_, record)| &record.starts).any(|(start_time, _)| *start_time > time)
}

fn list_fills(world: &World) -> Vec<&QueryRecord> {
    world.records.values().filter(|record| record.statement.table.is_none()).collect()
}

#[test]
fn queries_share_fills_and_their_cost_and_count_as_queued() {
    let mut world = start_world(&["--max-queued-queries=2"]);
    let query_ids = [(); 3].map(|()| {
        world.run_for(Duration::from_millis(500));
        world.submit_query(0, "ann", STATEMENT).unwrap()
    });
    world.run_for(Duration::from_secs(1));
    assert!(world.records[&query_ids[2]].response.as_ref().is_some_and(Result::is_err));
    assert_eq!(list_fills(&world).iter().filter(|fill| !fill.starts.is_empty()).count(), 3);
    world.check_final_state();
    let fills = list_fills(&world);
    assert_eq!(fills.len(), SEGMENT_COUNT);
    for waiter in query_ids[..2].iter().map(|query_id| &world.records[query_id]) {
        assert!(fills.iter().all(|fill| fill.ended_at.unwrap() <= waiter.starts[0].0));
        assert!(2 * waiter.statistics.cpu_ms > fills.iter().map(|fill| fill.statistics.cpu_ms).sum());
        assert_eq!((&waiter.response, waiter.statistics.attempt_count), (&Some(Ok(())), 1));
    }
}

#[test]
fn a_fault_during_a_fill_restarts_its_waiter_in_time() {
    let mut world = start_world(&[]);
    let query_id = world
        .submit_query(0, "ann", Statement { computing_duration: Duration::from_secs(100), ..STATEMENT })
        .unwrap();
    world.run_for(Duration::from_secs(80));
    assert!(world.records[&query_id].starts.is_empty());
    let fault_time = world.environment.now;
    world.inject_fault(Fault::CrashWorker(0), Duration::from_secs(1000));
    world.run_for(Duration::from_secs(17));
    assert!(has_started_since(&world, query_id, fault_time));
    assert_eq!(count_attempts(&world, query_id), 2);
    world.check_final_state();
    assert_eq!(world.records[&query_id].statistics.attempt_count, 2);
}

#[test]
fn a_waiter_that_a_fault_interrupts_goes_before_queued_queries() {
    let mut world = start_world(&[]);
    let long =
        Statement { computing_duration: Duration::from_secs(100), estimated_cpu_ms: 10_000_000, ..STATEMENT };
    let query_id = world.submit_query(0, "ann", long).unwrap();
    world.run_for(Duration::from_secs(5));
    for index in 0..12 {
        let other = Statement { table: None, minimum_bytes: 40 << 20, estimated_cpu_ms: 100_000, ..long };
        world.submit_query(0, &format!("user{index}"), other).unwrap();
    }
    world.run_for(Duration::from_secs(5));
    assert!(world.records[&query_id].starts.is_empty());
    let fault_time = world.environment.now;
    world.inject_fault(Fault::CrashWorker(0), Duration::from_secs(1000));
    world.run_for(Duration::from_secs(60));
    assert!(has_started_since(&world, query_id, fault_time));
    assert_eq!((&world.records[&query_id].response, count_attempts(&world, query_id)), (&None, 2));
}

#[test]
fn a_query_that_has_waited_for_fills_reads_them_also_after_a_restart() {
    let mut world = start_world(&[]);
    let statement = Statement { computing_duration: Duration::from_secs(100), ..STATEMENT };
    let query_id = world.submit_query(0, "ann", statement).unwrap();
    world.run_for(Duration::from_secs(40));
    assert!(world.records[&query_id].starts.is_empty());
    // The segments of three workers would need new fills.
    world.inject_fault(Fault::CrashWorker(0), Duration::from_secs(1000));
    world.run_for(Duration::from_secs(100));
    world.check_final_state();
    let (record, fills) = (&world.records[&query_id], list_fills(&world));
    assert_eq!((fills.len(), record.starts.len(), &record.response), (2 * SEGMENT_COUNT, 1, &Some(Ok(()))));
    assert!(fills.iter().all(|fill| fill.ended_at.unwrap() <= record.starts[0].0));
}

#[test]
fn a_cheap_waiter_raises_the_priority_of_its_fills() {
    let mut world = start_world(&[]);
    let large = Statement { estimated_memory_bytes: 1 << 30, ..STATEMENT };
    let blocker = Statement { table: None, computing_duration: Duration::from_secs(200), ..large };
    let query_ids = [blocker, large, Statement { estimated_cpu_ms: 1000, ..STATEMENT }].map(|statement| {
        world.run_for(Duration::from_secs(1));
        world.submit_query(0, "high", statement).unwrap()
    });
    world.run_for(Duration::from_secs(45));
    assert_eq!(query_ids.map(|query_id| world.records[&query_id].response.clone())[2], Some(Ok(())));
    assert_eq!(world.records[&query_ids[0]].response, None);
}

#[test]
fn a_fill_that_kills_workers_fails_no_waiter() {
    let mut world = start_world(&[]);
    let query_id = world.submit_query(0, "ann", STATEMENT).unwrap();
    let mut kill_count = 0;
    while world.records[&query_id].response.is_none() {
        let is_filling = |fill: &&QueryRecord| fill.ended_at.is_none() && !fill.starts.is_empty();
        if list_fills(&world).iter().any(is_filling) {
            world.inject_fault(Fault::CrashWorker(kill_count % 4), Duration::from_millis(200));
            world.run_for(Duration::from_secs(1));
            kill_count += 1;
        }
        world.step();
    }
    assert_eq!(world.records[&query_id].response, Some(Ok(())));
    assert!(kill_count >= 8, "{kill_count} kills");
}
