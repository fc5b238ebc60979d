//! The order in which queries get slots, and what faults cost those that wait.

use std::time::Duration;

use plimsoll_protocol::execution::{QueryClass, QueryId};

use crate::environment::Fault;
use crate::plans::Statement;
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, start_queries, start_world, submit_queries};
use crate::world::World;

/// It needs all of every worker's memory.
const LARGE: Statement = Statement { estimated_memory_bytes: 1 << 30, ..WIDE };
const CHEAP: Statement = Statement { estimated_cpu_ms: 4000, ..LARGE };

fn count_started(world: &World, query_ids: &[QueryId]) -> usize {
    query_ids.iter().filter(|query_id| !world.records[query_id].starts.is_empty()).count()
}

/// Returns how many queries started before this one.
fn count_earlier_starts(world: &World, query_id: QueryId) -> usize {
    let start_time = world.records[&query_id].starts[0].0;
    world.records.values().filter(|record| record.starts[0].0 < start_time).count()
}

#[test]
fn as_many_queries_run_as_memory_allows() {
    for (estimated_memory_bytes, expected_count) in [(1 << 30, 1), (30 << 20, 3), (3 << 20, 31)] {
        let mut world = start_world(1, 4);
        let query_ids = start_queries(&mut world, 31, Statement { estimated_memory_bytes, ..WIDE });
        assert_eq!(count_started(&world, &query_ids), expected_count);
        assert!(world.workers.iter().flatten().all(|worker| worker.executions.len() == expected_count));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn steady_churn_fails_no_query_and_costs_waiting_ones_nothing() {
    for create_fault in [Fault::CrashWorker, Fault::PauseWorker, Fault::PowerOffWorker, Fault::DrainWorker] {
        let mut world = start_world(2, 4);
        start_queries(&mut world, 200, LARGE);
        for index in 0..12 {
            world.inject_fault(create_fault(index % 4), Duration::from_secs(4));
            world.run_for(Duration::from_secs(8));
        }
        world.check_final_state();
        check_all_succeeded(&world);
        let start_count: usize = world.records.values().map(|record| record.starts.len()).sum();
        assert!(start_count <= 200 + 12, "{start_count}");
    }
}

#[test]
fn waiting_queries_and_retries_use_a_worker_that_has_returned() {
    let mut world = start_world(1, 4);
    world.inject_fault(Fault::CrashWorker(3), Duration::from_secs(2));
    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(4));
    world.run_for(Duration::from_secs(1));
    start_queries(&mut world, 10, LARGE);
    world.inject_fault(Fault::CrashWorker(2), HOUR);
    world.check_final_state();
    assert!(world.records.values().all(|record| record.starts.last().unwrap().1.contains(&3)));
}

#[test]
fn a_slow_resource_costs_one_restart_for_each_ever_longer_exclusion() {
    for resource in 0..3 {
        let mut world = start_world(1, 4);
        world.inject_fault(Fault::SlowResource { worker: 1, resource }, HOUR);
        submit_queries(&mut world, 400, "ann", LARGE);
        world.run_for(Duration::from_secs(120));
        assert_eq!(world.records.values().filter(|record| record.starts.len() > 1).count(), 2);
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn cheap_queries_other_users_and_high_priorities_pass_a_burst() {
    let mut world = start_world(1, 4);
    (0..30).for_each(|index| _ = world.submit_query(0, &format!("user{index}"), LARGE));
    start_queries(&mut world, 100, LARGE);
    let query_ids = [("cy", CHEAP), ("high", LARGE), ("bob", LARGE)]
        .map(|(user_name, statement)| world.submit_query(0, user_name, statement).unwrap());
    world.check_final_state();
    let [cheap, high, other] = query_ids.map(|query_id| count_earlier_starts(&world, query_id));
    assert!(cheap <= 3 && high <= 3 && (30..40).contains(&other), "{cheap} {high} {other}");
}

#[test]
fn a_session_that_never_pauses_loses_the_medium_class_until_it_does() {
    let mut world = start_world(1, 1);
    let statement =
        Statement { estimated_cpu_ms: 1500, straggling_duration: Duration::from_millis(1500), ..WIDE };
    let run_query = |world: &mut World| {
        let query_id = world.submit_query(0, "ann", statement).unwrap();
        while world.records[&query_id].ended_at.is_none() {
            world.step();
        }
        world.records[&query_id].priorities[0].class
    };
    let classes = [(); 4].map(|()| run_query(&mut world));
    assert_eq!(classes, [QueryClass::Medium, QueryClass::Long, QueryClass::Long, QueryClass::Long]);
    world.run_for(Duration::from_secs(5));
    assert_eq!(run_query(&mut world), QueryClass::Medium);
}

#[test]
fn coordinators_with_different_clocks_serve_users_in_order_of_submission() {
    let mut world = start_world(3, 4);
    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(8));
    let submit = |index: usize| {
        world.run_for(Duration::from_millis(300));
        world.submit_query([2, 2, 0, 1][index % 4], &format!("user{index}"), LARGE).unwrap()
    };
    let query_ids = Vec::from_iter((0..24).map(submit));
    world.check_final_state();
    assert!(query_ids.iter().map(|query_id| count_earlier_starts(&world, *query_id)).eq(0..24));
}

#[test]
fn a_query_that_occupies_one_worker_leaves_the_others_to_all_coordinators() {
    let mut world = start_world(2, 4);
    let straggler =
        start_queries(&mut world, 1, Statement { straggling_duration: Duration::from_secs(100), ..LARGE })[0];
    let others = submit_queries(&mut world, 10, "bob", LARGE);
    world.run_for(Duration::from_secs(30));
    let occupied = world.records[&straggler].starts[0].1[0];
    for record in others.iter().map(|query_id| &world.records[query_id]) {
        assert!(record.response == Some(Ok(())) && !record.starts[0].1.contains(&occupied), "{record:?}");
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(world.records.values().all(|record| record.starts.len() == 1));
}

#[test]
fn an_earlier_deadline_does_not_suspend_the_query_whose_minimum_it_waits_for() {
    let (mut world, statement) = (start_world(1, 2), Statement { minimum_bytes: 40 << 20, ..LARGE });
    start_queries(&mut world, 1, statement);
    world.submit_query(0, "high", statement);
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_straggler_finishes_under_steady_load() {
    let mut world = start_world(1, 4);
    let straggler =
        start_queries(&mut world, 1, Statement { straggling_duration: Duration::from_secs(20), ..LARGE })[0];
    let others = submit_queries(&mut world, 400, "bob", LARGE);
    world.run_for(Duration::from_secs(30));
    assert!(count_started(&world, &others) < 400);
    assert_eq!(world.records[&straggler].response, Some(Ok(())));
}

#[test]
fn every_query_fails_within_a_minute_if_no_workers_can_talk() {
    let mut world = start_world(1, 4);
    start_queries(&mut world, 31, LARGE);
    let pairs = (0..4).flat_map(|first| (first + 1..4).map(move |second| Fault::CutPeers(first, second)));
    pairs.for_each(|fault| world.inject_fault(fault, HOUR));
    world.run_for(Duration::from_secs(60));
    assert!(world.records.values().all(|record| matches!(record.response, Some(Err(_)))));
}

#[test]
fn demoted_queries_do_not_keep_the_slots_of_short_ones() {
    let mut world = start_world(1, 1);
    let short = Statement { estimated_cpu_ms: 1, ..WIDE };
    for index in 0..50 {
        let underestimated = Statement { computing_duration: Duration::from_secs(100), ..short };
        submit_queries(&mut world, 1, &format!("user{index}"), underestimated);
        world.run_for(Duration::from_millis(200));
    }
    world.run_for(Duration::from_secs(20));
    let query_id = submit_queries(&mut world, 1, "ann", short)[0];
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.records[&query_id].response, Some(Ok(())));
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(world.records.values().all(|record| record.starts.len() <= 2));
}

#[test]
fn short_queries_that_wait_for_memory_do_not_keep_a_small_one_in_the_queue() {
    let mut world = start_world(1, 1);
    let short = Statement { estimated_cpu_ms: 1, ..WIDE };
    let large = Statement { minimum_bytes: 20 << 20, computing_duration: Duration::from_secs(30), ..short };
    submit_queries(&mut world, 10, "bob", large);
    world.run_for(Duration::from_secs(3));
    let query_id = submit_queries(&mut world, 1, "ann", short)[0];
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.records[&query_id].response, Some(Ok(())));
}

#[test]
fn a_burst_of_short_queries_leaves_a_slot_for_another_user() {
    for coordinator_count in [1, 2] {
        let mut world = start_world(coordinator_count, 1);
        let short = Statement { estimated_cpu_ms: 1, ..WIDE };
        let burst = submit_queries(
            &mut world,
            100,
            "ann",
            Statement { computing_duration: Duration::from_secs(2), ..short },
        );
        world.run_for(Duration::from_millis(500));
        let other = submit_queries(&mut world, 1, "bob", short);
        world.run_for(Duration::from_secs(1));
        assert!(burst.iter().all(|query_id| world.records[query_id].ended_at.is_none()));
        assert_eq!(count_started(&world, &other), 1);
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_users_medium_queries_do_not_hold_that_users_short_one() {
    let mut world = start_world(1, 1);
    let medium = Statement { estimated_cpu_ms: 1000, computing_duration: Duration::from_secs(3), ..WIDE };
    submit_queries(&mut world, 12, "high", medium);
    world.run_for(Duration::from_millis(500));
    let short = submit_queries(&mut world, 1, "high", Statement { estimated_cpu_ms: 1, ..WIDE });
    world.run_for(Duration::from_millis(500));
    assert_eq!(count_started(&world, &short), 1);
}

#[test]
fn a_burst_of_short_queries_starts_at_once_if_the_slots_suffice() {
    let mut world = start_world(1, 1);
    world.inject_fault(Fault::StallDisk(0), Duration::from_secs(2));
    let burst = submit_queries(&mut world, 30, "ann", Statement { estimated_cpu_ms: 1, ..WIDE });
    world.run_for(Duration::from_millis(900));
    assert_eq!(count_started(&world, &burst), 30);
}
