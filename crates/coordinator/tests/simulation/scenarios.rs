//! Specific loads and faults, with the bounds that the documentation states for them.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::execution::QueryId;

use crate::coordinator::QueryRecord;
use crate::environment::Fault;
use crate::plans::Statement;
use crate::worker::MAX_PEER_COUNT;
use crate::world::{World, parse_limits};

pub const HOUR: Duration = Duration::from_secs(3600);
/// A long query on every worker, with the minimum of a join and an aggregation.
pub const WIDE: Statement = Statement {
    seed: 1,
    minimum_bytes: 3 << 19,
    estimated_cpu_ms: 100_000,
    estimated_memory_bytes: 0,
    straggling_duration: Duration::ZERO,
    computing_duration: Duration::ZERO,
    width: u32::MAX,
    table: None,
    resource: None,
};

pub fn start_world(coordinator_count: usize, worker_count: usize) -> World {
    World::start(0, (coordinator_count, worker_count), parse_limits(&[]), None)
}

pub fn submit_queries(
    world: &mut World,
    count: usize,
    user_name: &str,
    statement: Statement,
) -> Vec<QueryId> {
    let coordinator_count = world.coordinators.len();
    (0..count)
        .map(|index| world.submit_query(index % coordinator_count, user_name, statement).unwrap())
        .collect()
}

/// Submits queries and runs until they have started. A stalled disk keeps them from finishing meanwhile.
pub fn start_queries(world: &mut World, count: usize, statement: Statement) -> Vec<QueryId> {
    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(2));
    let query_ids = submit_queries(world, count, "ann", statement);
    world.run_for(Duration::from_secs(2));
    query_ids
}

pub fn check_all_succeeded(world: &World) {
    assert_eq!(
        world.records.values().find(|record| record.response != Some(Ok(()))).map(|it| &it.response),
        None
    );
}

pub fn get_error_message(record: &QueryRecord, expected_kind: ErrorKind) -> &str {
    let error = record.response.as_ref().unwrap().as_ref().unwrap_err();
    assert_eq!(error.kind, expected_kind, "{error}");
    &error.message
}

#[test]
fn a_full_cluster_retries_every_query_soon_after_one_fault() {
    for (fault, timeout_seconds) in [
        (Fault::CrashWorker(1), 2),
        (Fault::FillDisk(1), 2),
        (Fault::PowerOffWorker(1), 4),
        (Fault::PauseWorker(1), 4),
        (Fault::StallDisk(1), 15),
        (Fault::CutPeers(1, 2), 5),
        (Fault::CutUpstream { worker: 1, coordinator: 0 }, 4),
        (Fault::CutDownstream { worker: 1, coordinator: 0 }, 4),
    ] {
        let mut world = start_world(1, 4);
        let mut running = start_queries(&mut world, 60, WIDE);
        running.retain(|query_id| !world.records[query_id].starts.is_empty());
        assert!((31..60).contains(&running.len()), "{} queries are running", running.len());
        let deadline = world.environment.now + Duration::from_secs(timeout_seconds);
        world.inject_fault(fault, HOUR);
        world.check_final_state();

        check_all_succeeded(&world);
        for query_id in running {
            let (retry_time, workers) = &world.records[&query_id].starts[1];
            assert!(
                *retry_time < deadline && workers.len() == 3,
                "{fault:?}: {:?}",
                world.records[&query_id]
            );
        }
    }
}

#[test]
fn a_retry_keeps_its_priority_unless_storage_failed() {
    for fault in [Fault::CrashWorker(1), Fault::StoreOutage] {
        let mut world = start_world(1, 4);
        start_queries(&mut world, 31, WIDE);
        world.inject_fault(fault, Duration::from_secs(1));
        world.check_final_state();
        check_all_succeeded(&world);
        let retried: Vec<_> = world.records.values().filter(|record| record.starts.len() > 1).collect();
        let is_demoted = |record: &&QueryRecord| record.priorities[1] > record.priorities[0];
        assert!(
            !retried.is_empty()
                && retried.iter().all(|record| is_demoted(record) == (fault == Fault::StoreOutage))
        );
    }
}

#[test]
fn a_worker_that_reaches_no_peer_is_the_one_left_out() {
    let mut world = start_world(1, 5);
    let query_id = start_queries(&mut world, 1, WIDE)[0];
    (1..5).for_each(|peer| world.inject_fault(Fault::CutPeers(0, peer), HOUR));
    world.check_final_state();
    check_all_succeeded(&world);
    let (_, workers) = world.records[&query_id].starts.last().unwrap();
    assert!(workers.len() >= 3 && !workers.contains(&0), "{workers:?}");
}

#[test]
fn a_brief_pause_a_paused_coordinator_and_a_drain_cause_no_retry() {
    for (fault, seconds) in
        [(Fault::PauseWorker(1), 1.8), (Fault::PauseCoordinator(0), 8.0), (Fault::DrainWorker(1), 3600.0)]
    {
        let mut world = start_world(1, 3);
        start_queries(&mut world, 60, WIDE);
        world.inject_fault(fault, Duration::from_secs_f64(seconds));
        world.check_final_state();
        check_all_succeeded(&world);
        assert!(world.records.values().all(|record| record.starts.len() == 1), "{fault:?}");
        assert_eq!(world.workers[1].is_none(), fault == Fault::DrainWorker(1));
    }
}

#[test]
fn a_paused_coordinator_delays_no_other_and_retries_its_own_queries() {
    let mut world = start_world(2, 4);
    let paused = start_queries(&mut world, 60, WIDE);
    world.inject_fault(Fault::PauseCoordinator(0), Duration::from_secs(100));
    let large = world.submit_query(1, "bob", Statement { minimum_bytes: 50 << 20, ..WIDE }).unwrap();
    world.run_for(Duration::from_secs(30));
    assert_eq!(world.records[&large].response, Some(Ok(())));
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(paused.iter().any(|query_id| world.records[query_id].starts.len() > 1));
}

#[test]
fn a_query_that_keeps_killing_workers_fails() {
    let mut world = start_world(1, 8);
    let query_id = world.submit_query(0, "ann", WIDE).unwrap();
    while world.records[&query_id].response.is_none() {
        if let Some((_, workers)) = world.records[&query_id].starts.last() {
            world.abort_worker(workers[0], query_id, HOUR);
        }
        world.step();
    }
    assert!(
        get_error_message(&world.records[&query_id], ErrorKind::ConnectionFailure).contains("failed 3 times")
    );
    assert_eq!(world.workers.iter().flatten().count(), 5);
}

#[test]
fn the_neighbours_of_a_query_that_kills_workers_survive() {
    (1..=3).for_each(check_neighbours_of_crashing_query);
}

fn check_neighbours_of_crashing_query(coordinator_count: usize) {
    let mut world = start_world(coordinator_count, 8);
    // The stall keeps the neighbours running through the first three crashes.
    world.inject_fault(Fault::StallDisk(7), Duration::from_secs(4));
    let query_ids = submit_queries(&mut world, 31, "ann", WIDE);
    let killer = query_ids[15];
    while world.records[&killer].response.is_none() {
        if let Some((start_time, workers)) = world.records[&killer].starts.last()
            && world.environment.now >= *start_time + Duration::from_secs(1)
        {
            world.abort_worker(*workers.iter().min().unwrap(), killer, HOUR);
        }
        world.step();
    }
    world.check_final_state();
    let record = world.records.remove(&killer).unwrap();
    assert!(get_error_message(&record, ErrorKind::ConnectionFailure).contains("failed 3 times"));
    check_all_succeeded(&world);
    assert!(world.records.values().all(|record| record.starts.len() == 4));
}

#[test]
fn a_slow_disk_is_avoided_unless_all_are_as_slow() {
    for (slow_workers, expected_widths) in [(1..2, &[4, 3][..]), (0..4, &[4])] {
        let mut world = start_world(1, 4);
        let query_ids = start_queries(&mut world, 31, WIDE);
        let deadline = world.environment.now + Duration::from_secs(8);
        slow_workers.for_each(|worker| world.inject_fault(Fault::SlowResource { worker, resource: 1 }, HOUR));
        world.run_for(Duration::from_secs(8));
        assert!(
            query_ids.iter().any(|query_id| world.records[query_id].starts.len() == expected_widths.len())
        );
        world.check_final_state();
        check_all_succeeded(&world);
        for record in world.records.values().filter(|record| record.ended_at > Some(deadline)) {
            assert_eq!(
                record.starts.iter().map(|(_, workers)| workers.len()).collect::<Vec<_>>(),
                expected_widths
            );
        }
    }
}

#[test]
fn earlier_faults_do_not_keep_a_faulty_worker_in_use() {
    let mut world = start_world(1, 4);
    for worker in [3, 2, 1, 0] {
        world.inject_fault(Fault::FillDisk(worker), Duration::from_secs(3));
        submit_queries(&mut world, 4, "ann", WIDE);
        world.run_for(Duration::from_secs(3));
    }
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn queries_fail_within_a_minute_when_every_worker_is_gone() {
    let mut world = start_world(1, 2);
    start_queries(&mut world, 200, WIDE);
    let deadline = world.environment.now + Duration::from_secs(58);
    (0..2).for_each(|worker| world.inject_fault(Fault::CrashWorker(worker), HOUR));
    world.run_until_answered();
    assert!(world.environment.now < deadline, "{:?}", world.environment.now);
    submit_queries(&mut world, 1, "ann", WIDE);
    world.run_for(Duration::from_secs(13));
    for record in world.records.values() {
        assert!(get_error_message(record, ErrorKind::InsufficientResources).contains("no worker"));
    }
}

#[test]
fn a_burst_delays_neither_other_users_nor_short_queries() {
    let mut world = start_world(1, 4);
    let burst = start_queries(&mut world, 300, WIDE);
    let scheduler = &world.coordinators[0].as_ref().unwrap().scheduler;
    let reasons =
        burst.iter().filter_map(|id| scheduler.get_statistics(*id, world.environment.now)?.wait_reason);
    let waiting_count = reasons.filter(|reason| reason.contains("waiting for worker memory")).count();
    let count_started =
        |world: &World| burst.iter().filter(|id| !world.records[id].starts.is_empty()).count();
    let running_count = count_started(&world);
    assert_eq!(running_count + waiting_count, 300);

    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(1));
    let short = world.submit_query(0, "ann", Statement { estimated_cpu_ms: 1, ..WIDE }).unwrap();
    let other = world.submit_query(0, "bob", WIDE).unwrap();
    world.run_for(Duration::from_millis(500));
    assert_eq!((world.records[&short].starts.len(), count_started(&world)), (1, running_count));
    while world.records[&other].starts.is_empty() {
        world.step();
    }
    assert!(count_started(&world) <= running_count + 8, "{}", count_started(&world));
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_large_query_is_not_starved_by_another_coordinator() {
    let mut world = start_world(2, 3);
    let mut large = None;
    for step in 0..2000 {
        world.submit_query(0, "ann", Statement { minimum_bytes: 5 << 20, width: 1, ..WIDE });
        if step == 200 {
            large = world.submit_query(1, "bob", Statement { minimum_bytes: 55 << 20, ..WIDE });
        }
        world.step();
    }
    assert_eq!(world.records[&large.unwrap()].response, Some(Ok(())));
}

#[test]
fn limits_queue_or_refuse_with_a_reason() {
    let limits =
        ["--max-queued-queries=5", "--max-queued-queries-per-user=4", "--max-running-queries-per-user=2"];
    let mut world = World::start(0, (1, 2), parse_limits(&limits), None);
    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(9));
    let mut submit = |user_name, count, statement| {
        let mut query_ids = Vec::new();
        for _ in 0..count {
            query_ids.extend(world.submit_query(0, user_name, statement));
            world.run_for(Duration::from_millis(300));
        }
        query_ids
    };
    let oversize = submit("cy", 1, Statement { minimum_bytes: 60 << 20, ..WIDE });
    let (first, second) = (submit("ann", 7, WIDE), submit("bob", 4, WIDE));

    let scheduler = &world.coordinators[0].as_ref().unwrap().scheduler;
    let reason = scheduler.get_statistics(first[2], world.environment.now).unwrap().wait_reason;
    assert!(reason.unwrap().contains("max-running-queries-per-user = 2"));
    world.check_final_state();
    for (query_id, expected_message) in [
        (oversize[0], "raise --memory-cap"),
        (first[6], "max-queued-queries-per-user = 4"),
        (second[3], "max-queued-queries = 5"),
    ] {
        let record = world.records.remove(&query_id).unwrap();
        assert!(get_error_message(&record, ErrorKind::InsufficientResources).contains(expected_message));
    }
    check_all_succeeded(&world);
}

#[test]
fn narrow_queries_rotate_over_the_workers() {
    let mut world = start_world(1, 6);
    submit_queries(&mut world, 12, "ann", Statement { width: 2, ..WIDE });
    world.check_final_state();
    let mut query_counts = [0; 6];
    world
        .records
        .values()
        .flat_map(|record| &record.starts[0].1)
        .for_each(|worker| query_counts[*worker] += 1);
    assert_eq!(query_counts, [4; 6]);
}

#[test]
fn three_coordinators_run_31_queries_on_1000_workers_through_a_crash() {
    let mut world = start_world(3, 1000);
    start_queries(&mut world, 31, WIDE);
    world.inject_fault(Fault::CrashWorker(500), HOUR);
    world.check_final_state();
    check_all_succeeded(&world);
    for record in world.records.values() {
        assert_eq!(record.starts.iter().map(|(_, workers)| workers.len()).collect::<Vec<_>>(), [1000, 999]);
    }
}

#[test]
fn a_plan_is_no_wider_than_the_limit_on_peers() {
    let mut world = start_world(1, MAX_PEER_COUNT as usize + 3);
    let query_id = submit_queries(&mut world, 1, "ann", WIDE)[0];
    world.run_until_answered();
    check_all_succeeded(&world);
    assert_eq!(world.records[&query_id].starts[0].1.len() as u64, MAX_PEER_COUNT + 1);
}

#[test]
fn queries_outlast_storage_that_hangs_on_every_worker() {
    let mut world = start_world(1, 4);
    start_queries(&mut world, 31, Statement { estimated_memory_bytes: 1 << 30, ..WIDE });
    (0..4).for_each(|worker| world.inject_fault(Fault::StallDisk(worker), Duration::from_secs(35)));
    world.check_final_state();
    check_all_succeeded(&world);
}
