//! Repeated crashes: which query fails for them, and which worker is excluded.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::execution::QueryId;

use crate::environment::Fault;
use crate::plans::Statement;
use crate::recovery::{build_long_statement, delay_planning};
use crate::scenarios::{HOUR, check_all_succeeded, get_error_message, start_world, submit_queries};
use crate::world::{World, parse_limits};

/// Aborts a worker in each attempt of `query_id` until the query fails, and removes its record from `world`. The crash
/// comes once `is_due` accepts the attempt's age and its CPU time on that worker. Returns the numbers of crashes and
/// of attempts.
fn crash_until_failed(
    world: &mut World,
    query_id: QueryId,
    is_due: impl Fn(Duration, Duration) -> bool,
) -> (usize, usize) {
    let (mut crashed_attempt_count, mut crash_count) = (0, 0);
    while world.records[&query_id].response.is_none() {
        let starts = &world.records[&query_id].starts;
        if let Some((start_time, workers)) = starts.last().filter(|_| starts.len() > crashed_attempt_count) {
            let executions = world.workers[workers[0]].iter().flat_map(|worker| worker.executions.values());
            let own = executions.filter(|execution| execution.list_members() == [query_id]);
            let cpu_time =
                Duration::from_micros(own.map(|execution| execution.metrics.cpu_microseconds).sum());
            let (start_count, worker) = (starts.len(), workers[0]);
            if is_due(world.environment.now - *start_time, cpu_time)
                && world.abort_worker(worker, query_id, Duration::from_secs(1))
            {
                (crashed_attempt_count, crash_count) = (start_count, crash_count + 1);
            }
        }
        world.step();
    }
    world.run_for(Duration::from_secs(1));
    let record = world.records.remove(&query_id).unwrap();
    assert!(get_error_message(&record, ErrorKind::ConnectionFailure).contains("times and is not retried"));
    assert!(record.starts.len() == crash_count, "{:?}", record.starts);
    (crash_count, record.starts.len())
}

#[test]
fn a_query_that_crashes_workers_fails_none_of_its_long_neighbours() {
    for coordinator_count in 1..=3 {
        for (neighbour_count, cpu_time_ms) in [(2, 300), (12, 300), (25, 300), (3, 11_000), (3, 50_000)] {
            let mut world = start_world(coordinator_count, 8);
            submit_queries(&mut world, neighbour_count, "bob", build_long_statement(200));
            world.run_for(Duration::from_secs(3));
            let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
            let is_due = |_, cpu_time| cpu_time >= Duration::from_millis(cpu_time_ms);
            let (crash_count, attempt_count) = crash_until_failed(&mut world, query_id, is_due);
            assert_eq!((crash_count, attempt_count), (3, 3), "beside {neighbour_count} queries");
            world.run_for(Duration::from_secs(600));
            world.check_final_state();
            check_all_succeeded(&world);
        }
    }
}

#[test]
fn a_crash_at_the_start_of_a_suspended_suspect_fails_no_other() {
    for coordinator_count in 1..=3 {
        let mut world = start_world(coordinator_count, 8);
        submit_queries(&mut world, 8, "high", build_long_statement(200));
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
        crash_until_failed(&mut world, query_id, |age, _| age >= Duration::from_millis(300));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_resubmitted_query_that_crashes_workers_fails_no_neighbour() {
    for (coordinator_count, seed) in (1..=2).flat_map(|count| (0..10).map(move |seed| (count, seed))) {
        let mut world = World::start(seed, (coordinator_count, 8), parse_limits(&[]), None);
        submit_queries(&mut world, 2, "bob", build_long_statement(200));
        for _ in 0..6 {
            let query_id = submit_queries(&mut world, 1, "high", build_long_statement(200))[0];
            crash_until_failed(&mut world, query_id, |_, cpu_time| cpu_time >= Duration::from_millis(300));
        }
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_worker_in_a_crash_loop_is_excluded() {
    for (worker_count, uptime_seconds) in [(2, 3), (4, 3), (4, 20)] {
        let mut world = start_world(1, worker_count);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(100))[0];
        for _ in 0..20 {
            world.run_for(Duration::from_secs(uptime_seconds));
            // The next process registers before the query is planned again.
            delay_planning(&mut world, true);
            world.inject_fault(Fault::CrashWorker(1), Duration::from_millis(200));
            world.run_for(Duration::from_secs(1));
            delay_planning(&mut world, false);
        }
        world.check_final_state();
        check_all_succeeded(&world);
        assert_eq!(world.records[&query_id].starts.len(), 4);

        world.run_for(Duration::from_secs(uptime_seconds * 2));
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(1))[0];
        world.run_until_answered();
        assert_eq!(world.records[&query_id].starts[0].1.len(), worker_count);
    }
}

#[test]
fn a_minute_of_pauses_fails_neither_running_nor_queued_queries() {
    let mut world = start_world(1, 8);
    let statement = Statement { minimum_bytes: 40 << 20, ..build_long_statement(30) };
    submit_queries(&mut world, 3, "ann", statement);
    for worker in 0..8 {
        world.run_for(Duration::from_secs(8));
        world.inject_fault(Fault::PauseWorker(worker), Duration::from_secs(4));
    }
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_second_query_that_crashes_workers_fails_no_suspect() {
    for coordinator_count in 1..=3 {
        let mut world = start_world(coordinator_count, 8);
        submit_queries(&mut world, 3, "bob", build_long_statement(200));
        world.run_for(Duration::from_secs(1));
        // These crashes stand for those of a first query that is then cancelled.
        for worker in 0..3 {
            world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
            world.run_for(Duration::from_secs(1));
        }
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
        crash_until_failed(&mut world, query_id, |_, cpu_time| cpu_time >= Duration::from_millis(300));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_restart_that_uses_one_thread_delays_no_other() {
    for seed in 0..4 {
        let mut world = World::start(seed, (1, 40), parse_limits(&[]), None);
        let serial = Statement { straggling_duration: Duration::from_secs(300), ..build_long_statement(0) };
        submit_queries(&mut world, 1, "ann", Statement { estimated_cpu_ms: 500_000, ..serial });
        let query_id = submit_queries(&mut world, 1, "bob", build_long_statement(10))[0];
        for worker in 0..3 {
            world.run_for(Duration::from_secs(1));
            world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
        }
        world.run_for(Duration::from_secs(30));
        assert_eq!(world.records[&query_id].response, Some(Ok(())), "seed {seed}");
    }
}

#[test]
fn a_query_fails_at_its_third_abort_beside_queries_that_keep_arriving() {
    for (coordinator_count, worker_count) in [(1, 1), (1, 8), (2, 1), (2, 8)] {
        let mut world = start_world(coordinator_count, worker_count);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
        for attempt_count in 1..=3 {
            while world.records[&query_id].starts.len() < attempt_count {
                world.step();
            }
            world.submit_query(coordinator_count - 1, "bob", build_long_statement(20));
            world.run_for(Duration::from_secs(1));
            let worker = world.records[&query_id].starts[attempt_count - 1].1[0];
            assert!(world.abort_worker(worker, query_id, Duration::from_secs(1)));
        }
        world.check_final_state();
        let record = world.records.remove(&query_id).unwrap();
        assert!(get_error_message(&record, ErrorKind::ConnectionFailure).contains("failed 3 times"));
        check_all_succeeded(&world);
    }
}

#[test]
fn new_queries_run_beside_restarted_ones_on_the_only_worker() {
    for (coordinator_count, suspect_count) in [(1, 1), (2, 1), (2, 3)] {
        let mut world = start_world(coordinator_count, 1);
        submit_queries(&mut world, suspect_count, "ann", build_long_statement(100));
        world.run_for(Duration::from_secs(30));
        for _ in 0..3 {
            world.inject_fault(Fault::CrashWorker(0), Duration::from_secs(1));
            world.run_for(Duration::from_secs(3));
        }
        world.run_for(Duration::from_secs(3));
        let query_id = world.submit_query(coordinator_count - 1, "high", build_long_statement(1)).unwrap();
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.records[&query_id].response, Some(Ok(())));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_query_that_crashes_all_its_workers_at_once_fails_at_its_third_attempt() {
    let mut world = start_world(1, 8);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
    while world.records[&query_id].response.is_none() {
        for worker in 0..8 {
            world.abort_worker(worker, query_id, Duration::from_secs(1));
        }
        world.step();
    }
    let record = &world.records[&query_id];
    assert!(get_error_message(record, ErrorKind::ConnectionFailure).contains("failed 3 times"));
    assert_eq!(record.starts.len(), 3);
}

#[test]
fn crashes_of_each_worker_in_turn_fail_no_query() {
    for worker_count in [4, 8, 12] {
        let mut world = start_world(1, worker_count);
        // Each worker then crashes in the order in which it has started.
        for worker in 0..worker_count {
            world.inject_fault(Fault::DrainWorker(worker), Duration::from_secs(1));
            world.run_for(Duration::from_secs(2));
        }
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(60))[0];
        for worker in 0..worker_count {
            world.run_for(Duration::from_secs(20));
            world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
        }
        world.check_final_state();
        check_all_succeeded(&world);
        assert!(world.records[&query_id].starts.len() >= 4);
    }
}

#[test]
fn a_rack_that_crashes_within_a_second_fails_no_query() {
    let mut world = start_world(1, 60);
    submit_queries(&mut world, 3, "ann", build_long_statement(20));
    world.run_for(Duration::from_secs(3));
    for worker in 20..60 {
        world.inject_fault(Fault::CrashWorker(worker), HOUR);
        world.run_for(Duration::from_millis(30));
    }
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_query_fails_at_its_sixteenth_lost_worker_and_not_before() {
    for worker_count in [1, 20] {
        let mut world = start_world(1, worker_count);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
        for loss_count in 1..=16 {
            world.run_for(Duration::from_secs(4));
            // The restart after the eighth or a later loss has a backoff of at most 4 * (1 s + the attempt's duration).
            if loss_count > 8 {
                let deadline = world.environment.now + Duration::from_secs(20);
                while world.records[&query_id].starts.len() < loss_count && world.environment.now < deadline {
                    world.step();
                }
            }
            let record = &world.records[&query_id];
            assert_eq!((&record.response, record.starts.len()), (&None, loss_count));
            assert!(record.starts[loss_count - 1].1.len() + 1 >= worker_count, "{:?}", record.starts);
            world.inject_fault(Fault::CrashWorker(loss_count % worker_count), Duration::from_secs(1));
        }
        world.check_final_state();
        assert!(
            get_error_message(&world.records[&query_id], ErrorKind::ConnectionFailure).contains("16 times")
        );
    }
}

#[test]
fn one_repeated_loss_among_several_keeps_a_query_on_all_workers() {
    let mut world = start_world(1, 16);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
    for worker in [0, 1, 2, 0, 3] {
        world.run_for(Duration::from_secs(4));
        world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(world.records[&query_id].starts.last().unwrap().1.contains(&0));
}

#[test]
fn a_query_that_kills_workers_without_a_report_fails_before_its_neighbours() {
    for (coordinator_count, worker_count) in [(1, 1), (1, 8), (2, 1), (2, 8)] {
        for kill_delay in [Duration::from_millis(300), Duration::from_secs(3)] {
            let mut world = start_world(coordinator_count, worker_count);
            submit_queries(&mut world, 3, "bob", build_long_statement(200));
            world.run_for(Duration::from_secs(3));
            let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(200))[0];
            let mut kill_count = 0;
            while world.records[&query_id].response.is_none() {
                if let Some((start_time, workers)) = world.records[&query_id].starts.get(kill_count)
                    && world.environment.now >= *start_time + kill_delay
                {
                    let worker = workers[kill_count % workers.len()];
                    world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
                    kill_count += 1;
                }
                world.step();
            }
            world.check_final_state();
            let record = world.records.remove(&query_id).unwrap();
            assert!(get_error_message(&record, ErrorKind::ConnectionFailure).contains("16 times"));
            check_all_succeeded(&world);
        }
    }
}
