//! Pauses, load and noisy neighbours, which restart no query that has more to lose by a restart.

use std::time::Duration;

use rand::Rng;

use crate::environment::Fault;
use crate::recovery::build_long_statement;
use crate::scenarios::{HOUR, check_all_succeeded, start_world, submit_queries};

#[test]
fn the_wait_for_a_silent_worker_grows_with_the_work_at_risk() {
    for (work_seconds, pause_seconds, expected_start_count) in
        [(48, 3.5, 1), (48, 9.0, 1), (5, 3.5, 1), (1, 3.5, 2), (5, 7.0, 2), (48, 11.0, 2)]
    {
        let mut world = start_world(1, 8);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(60))[0];
        world.run_for(Duration::from_secs(work_seconds));
        world.inject_fault(Fault::PauseWorker(1), Duration::from_secs_f64(pause_seconds));
        world.check_final_state();
        check_all_succeeded(&world);
        assert_eq!(
            world.records[&query_id].starts.len(),
            expected_start_count,
            "{pause_seconds} s after {work_seconds} s"
        );
    }
}

#[test]
fn a_cluster_whose_heartbeats_become_late_under_load_restarts_no_query() {
    let mut world = start_world(1, 40);
    for index in 0..600 {
        if index % 20 == 0 {
            submit_queries(&mut world, 1, "ann", build_long_statement(1));
        }
        let random = &mut world.environment.random;
        let (worker, delay_ms) = (random.random_range(0..40), random.random_range(0..=4000.min(index * 20)));
        world.inject_fault(Fault::PauseWorker(worker), Duration::from_millis(delay_ms));
        world.run_for(Duration::from_millis(100));
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(world.records.values().all(|record| record.starts.len() == 1));
}

#[test]
fn a_noisy_neighbour_restarts_only_a_query_that_it_would_delay_for_long() {
    for (query_seconds, work_seconds, duration, expected_start_count) in
        [(4, 1, HOUR, 1), (60, 1, Duration::from_secs(20), 1), (100, 90, HOUR, 1), (100, 1, HOUR, 2)]
    {
        let mut world = start_world(1, 8);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(query_seconds))[0];
        world.run_for(Duration::from_secs(work_seconds));
        world.inject_fault(Fault::ShareCpu(1), duration);
        world.run_for(Duration::from_secs(5));
        let later_id = submit_queries(&mut world, 1, "bob", build_long_statement(1))[0];
        world.check_final_state();
        check_all_succeeded(&world);
        assert_eq!(
            world.records[&query_id].starts.len(),
            expected_start_count,
            "{work_seconds} of {query_seconds} s"
        );
        assert!(!world.records[&later_id].starts[0].1.contains(&1));
    }
}

#[test]
fn a_slow_spill_disk_restarts_a_query_within_a_minute_however_much_it_loses() {
    let mut world = start_world(1, 4);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
    world.run_for(Duration::from_secs(150));
    world.inject_fault(Fault::SlowResource { worker: 1, resource: 1 }, HOUR);
    world.run_for(Duration::from_secs(45));
    assert_eq!(world.records[&query_id].starts.len(), 2);
}

#[test]
fn a_query_leaves_a_worker_that_is_paused_for_most_of_the_time() {
    for (pause_seconds, run_seconds, expected_start_count) in
        [(9.0, 0.3, 2), (8.0, 2.0, 2), (4.0, 0.3, 2), (3.5, 5.0, 1), (9.0, 15.0, 1)]
    {
        let mut world = start_world(1, 8);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
        world.run_for(Duration::from_secs(100));
        let end_time = world.environment.now + Duration::from_secs(45);
        while world.environment.now < end_time {
            world.inject_fault(Fault::PauseWorker(1), Duration::from_secs_f64(pause_seconds));
            world.run_for(Duration::from_secs_f64(pause_seconds + run_seconds));
        }
        let start_count = world.records[&query_id].starts.len();
        assert_eq!(start_count, expected_start_count, "pauses of {pause_seconds} s, {run_seconds} s apart");
        world.check_final_state();
        check_all_succeeded(&world);
    }
}
