//! Faults that hit long queries: which worker is left out, and how soon each query runs again.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::environment::Fault;
use crate::plans::Statement;
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, get_error_message, start_world, submit_queries};
use crate::world::{World, parse_limits};

pub fn build_long_statement(seconds: u64) -> Statement {
    Statement {
        computing_duration: Duration::from_secs(seconds),
        estimated_cpu_ms: seconds * 100_000,
        ..WIDE
    }
}

fn draw_worker_fault(random: &mut StdRng, worker_count: usize) -> Fault {
    let worker = random.random_range(0..worker_count);
    let faults = [
        Fault::CrashWorker(worker),
        Fault::PowerOffWorker(worker),
        Fault::FillDisk(worker),
        Fault::StallDisk(worker),
        Fault::CutSender(worker),
    ];
    faults[random.random_range(0..faults.len())]
}

/// Runs a few long queries, each more urgent than the one before, and then gives one worker a lasting fault.
fn simulate_one_fault(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (coordinator_count, worker_count) = (random.random_range(1..=2), random.random_range(2..=20));
    let mut world = World::start(seed, (coordinator_count, worker_count), parse_limits(&[]), None);
    let query_count = random.random_range(1..=3);
    for index in 0..query_count {
        let statement = Statement {
            seed: random.random(),
            estimated_cpu_ms: 100_000_000 >> (4 * index),
            estimated_memory_bytes: [0, 1 << 30][random.random_range(0..2)],
            table: random.random_bool(0.5).then_some(0),
            ..build_long_statement(random.random_range(20..150))
        };
        world.submit_query(random.random_range(0..coordinator_count), &format!("user{index}"), statement);
        world.run_for(Duration::from_secs(3));
    }
    world.inject_fault(draw_worker_fault(random, worker_count), HOUR);
    world.run_for(Duration::from_secs(900));
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn one_fault_of_one_worker_fails_no_long_query_and_each_restarts_in_time() {
    for seed in crate::get_seeds().step_by(5) {
        println!("seed {seed}");
        simulate_one_fault(seed);
    }
}

#[test]
fn a_restart_waits_neither_for_the_pass_nor_for_the_memory_of_a_more_urgent_query() {
    for (table, estimated_memory_bytes) in [(Some(0), 0), (None, 1 << 30)] {
        let mut world = start_world(1, 4);
        let statement = Statement { table, estimated_memory_bytes, ..build_long_statement(100) };
        for user_name in ["ann", "high"] {
            submit_queries(&mut world, 1, user_name, statement);
            world.run_for(Duration::from_secs(3));
        }
        submit_queries(&mut world, 1, "bob", statement);
        world.inject_fault(Fault::CrashWorker(1), HOUR);
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_cut_sender_is_left_out_however_long_an_attempt_takes_to_notice() {
    for seconds in [1, 10, 150] {
        let mut world = start_world(1, 20);
        world.inject_fault(Fault::CutSender(12), HOUR);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(seconds))[0];
        world.check_final_state();
        check_all_succeeded(&world);
        let starts = &world.records[&query_id].starts;
        assert!(starts.len() == 3 && starts[2].1.len() == 19 && !starts[2].1.contains(&12), "{starts:?}");
    }
}

#[test]
fn several_cut_senders_are_left_out_however_long_an_attempt_takes_to_notice() {
    for (seconds, cut_count) in [(1, 4), (40, 2), (150, 2), (150, 4), (700, 3)] {
        let mut world = start_world(1, 20);
        (0..cut_count).for_each(|index| world.inject_fault(Fault::CutSender(12 + index), 10 * HOUR));
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(seconds))[0];
        world.run_for(Duration::from_secs(4 * seconds + 60));
        let record = &world.records[&query_id];
        assert_eq!(record.response, Some(Ok(())), "{cut_count} senders, {seconds} s: {:?}", record.starts);
    }
}

pub fn delay_planning(world: &mut World, is_delayed: bool) {
    world.coordinators[0].as_mut().unwrap().is_planning_delayed = is_delayed;
}

#[test]
fn restarts_whose_planning_is_slow_run_their_previous_plans() {
    for seed in crate::get_seeds().step_by(5) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let worker_count = random.random_range(2..=8);
        let mut world = World::start(seed, (1, worker_count), parse_limits(&[]), None);
        for index in 0..random.random_range(1..6) {
            let table = random.random_bool(0.5).then_some(0);
            let statement = Statement { seed: random.random(), table, ..build_long_statement(20) };
            world.submit_query(0, &format!("user{index}"), statement);
        }
        world.run_for(Duration::from_secs(3));
        delay_planning(&mut world, true);
        let duration = [Duration::from_secs(random.random_range(5..40)), HOUR][random.random_range(0..2)];
        world.inject_fault(draw_worker_fault(random, worker_count), duration);
        world.run_for(Duration::from_secs(random.random_range(15..100)));
        // The plans that are no longer awaited arrive now.
        delay_planning(&mut world, false);
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_restart_that_cannot_start_in_time_fails() {
    let mut world = start_world(1, 4);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(100))[0];
    world.run_for(Duration::from_secs(3));
    delay_planning(&mut world, true);
    // The previous plan does not fit on the worker that returns.
    world.inject_fault(Fault::HalvePool(1), HOUR);
    world.inject_fault(Fault::CrashWorker(1), Duration::from_secs(1));
    world.check_final_state();
    let message = get_error_message(&world.records[&query_id], ErrorKind::ConnectionFailure);
    assert!(message.ends_with("the retry has not started within 55s of the fault: planning"), "{message}");
}

#[test]
fn a_worker_whose_connection_is_reset_is_left_out() {
    let mut world = start_world(1, 4);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
    for _ in 0..20 {
        world.run_for(Duration::from_secs(1));
        // The worker is back before the query is planned again.
        delay_planning(&mut world, true);
        world.inject_fault(Fault::ResetConnections(1), Duration::from_millis(20));
        world.run_for(Duration::from_secs(1));
        delay_planning(&mut world, false);
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert_eq!(world.records[&query_id].starts.len(), 2);
}

#[test]
fn neither_resets_nor_pauses_of_the_coordinator_count_as_crashes() {
    for is_pause in [false, true] {
        let mut world = start_world(1, 8);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
        for _ in 0..6 {
            world.run_for(Duration::from_secs(2));
            let worker = world.records[&query_id].starts.last().unwrap().1[0];
            match is_pause {
                true => world.inject_fault(Fault::PauseCoordinator(0), Duration::from_secs(12)),
                false => world.inject_fault(Fault::ResetConnections(worker), Duration::from_millis(20)),
            }
            world.run_for(Duration::from_secs(13));
        }
        world.check_final_state();
        check_all_succeeded(&world);
        let starts = &world.records[&query_id].starts;
        assert_eq!(starts.len(), 7);
    }
}

#[test]
fn slow_workers_move_a_query_three_times_and_never_fail_it() {
    let mut world = start_world(1, 60);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(20))[0];
    for worker in 0..25 {
        world.inject_fault(Fault::SlowResource { worker, resource: 0 }, Duration::from_secs(10));
        world.run_for(Duration::from_secs(4));
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert_eq!(world.records[&query_id].starts.len(), 4);
}

#[test]
fn a_long_query_finishes_during_a_rolling_restart_in_any_order() {
    for (worker_count, stride) in [(4, 1), (24, 1), (24, 23), (24, 7), (100, 37)] {
        let mut world = start_world(1, worker_count);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(10))[0];
        for worker in (0..20).map(|index| index * stride % worker_count) {
            restart_worker(&mut world, worker);
        }
        check_all_succeeded(&world);
        assert!(world.records[&query_id].starts.len() > 3);
    }
}

#[test]
fn a_rolling_restart_of_many_workers_fails_no_query() {
    // On 24 workers, the query escapes to those that have already restarted.
    for (worker_count, restart_count, min_start_count) in [(24, 24, 6), (4, 100, 21)] {
        let mut world = start_world(1, worker_count);
        let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
        for worker in (0..worker_count).cycle().take(restart_count) {
            restart_worker(&mut world, worker);
        }
        world.check_final_state();
        check_all_succeeded(&world);
        let start_count = world.records[&query_id].starts.len();
        assert!(start_count >= min_start_count, "{start_count} starts on {worker_count} workers");
    }
}

fn restart_worker(world: &mut World, worker: usize) {
    world.run_for(Duration::from_secs(2));
    world.inject_fault(Fault::DrainWorker(worker), Duration::from_secs(3));
    world.run_for(Duration::from_secs(2));
    // Its `--drain-timeout` has passed.
    world.inject_fault(Fault::CrashWorker(worker), Duration::from_secs(1));
}

#[test]
fn a_long_query_outlives_a_query_that_kills_workers() {
    let mut world = start_world(1, 8);
    let neighbour = submit_queries(&mut world, 1, "high", build_long_statement(100))[0];
    let killer = submit_queries(&mut world, 1, "ann", build_long_statement(100))[0];
    while world.records[&killer].response.is_none() {
        if let Some((start_time, workers)) = world.records[&killer].starts.last()
            && world.environment.now >= *start_time + Duration::from_millis(300)
        {
            world.abort_worker(workers[0], killer, HOUR);
        }
        world.step();
    }
    world.check_final_state();
    assert!(
        get_error_message(&world.records[&killer], ErrorKind::ConnectionFailure).contains("failed 3 times")
    );
    assert_eq!(world.records[&neighbour].response, Some(Ok(())));
}

/// Its minimum fits on a worker only once.
fn build_exclusive_statement(seconds: u64) -> Statement {
    Statement { minimum_bytes: 40 << 20, ..build_long_statement(seconds) }
}

#[test]
fn queued_queries_do_not_take_the_slots_of_an_interrupted_group() {
    let mut world = start_world(1, 3);
    let shared = Statement { minimum_bytes: 20 << 20, table: Some(0), ..build_long_statement(70) };
    let members = submit_queries(&mut world, 2, "ann", shared);
    world.run_for(Duration::from_secs(3));
    let queued = submit_queries(&mut world, 2, "bob", build_exclusive_statement(70));
    world.run_for(Duration::from_secs(3));
    let coordinator = world.coordinators[0].as_ref().unwrap();
    let statistics = coordinator.scheduler.get_statistics(members[0], world.environment.now).unwrap();
    assert_eq!(statistics.shared_with_count, 1);

    // The queued queries are planned again before the members.
    delay_planning(&mut world, true);
    world.inject_fault(Fault::CrashWorker(1), HOUR);
    world.coordinators[0].as_mut().unwrap().undelayed_query_ids.extend(&queued);
    world.run_for(Duration::from_secs(2));
    delay_planning(&mut world, false);
    let deadline = world.environment.now + Duration::from_secs(1);
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(members.iter().all(|query_id| world.records[query_id].starts.last().unwrap().0 < deadline));
    assert!(queued.iter().all(|query_id| world.records[query_id].starts.len() == 1));
}

#[test]
fn a_restart_preempts_the_latest_execution_if_the_remaining_workers_are_full() {
    for coordinator_count in [1, 2] {
        let mut world = start_world(coordinator_count, 2);
        let statement = Statement { minimum_bytes: 25 << 20, width: 1, ..build_long_statement(100) };
        let mut query_ids = [0, 0, coordinator_count - 1].map(|coordinator| {
            world.run_for(Duration::from_secs(1));
            world.submit_query(coordinator, "ann", statement).unwrap()
        });
        world.run_for(Duration::from_secs(1));
        let get_worker = |query_id: &_| world.records[query_id].starts[0].1[0];
        let shared_worker = get_worker(&query_ids[2]);
        // The query that has a worker to itself comes first.
        query_ids.sort_by_key(|query_id| get_worker(query_id) == shared_worker);
        world.inject_fault(Fault::CrashWorker(1 - shared_worker), HOUR);
        world.check_final_state();
        check_all_succeeded(&world);
        assert_eq!(query_ids.map(|query_id| world.records[&query_id].starts.len()), [2, 1, 2]);
    }
}

#[test]
fn a_preempted_query_becomes_a_restart_if_its_worker_had_a_hung_disk() {
    let mut world = start_world(1, 3);
    let wide = Statement { width: 2, ..build_exclusive_statement(200) };
    let wide_id = submit_queries(&mut world, 1, "ann", wide)[0];
    world.run_for(Duration::from_secs(1));
    let narrow_id = submit_queries(&mut world, 1, "bob", Statement { width: 1, ..wide })[0];
    world.run_for(Duration::from_secs(1));
    let [wide_workers, narrow_workers] =
        [wide_id, narrow_id].map(|id| world.records[&id].starts[0].1.clone());
    world.inject_fault(Fault::CrashWorker(narrow_workers[0]), HOUR);
    // The narrow query preempts the wide one on its first worker after 15 s, and a disk's hang shows after 10 s.
    world.run_for(Duration::from_secs(12));
    world.inject_fault(Fault::StallDisk(wide_workers[1]), HOUR);
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.records[&narrow_id].starts[1].1, wide_workers[..1]);
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn one_fault_fails_no_query_if_the_remaining_workers_cannot_hold_all() {
    for seed in crate::get_seeds().step_by(5) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (coordinator_count, worker_count) = (random.random_range(1..=2), random.random_range(2..=5));
        let mut world = World::start(seed, (coordinator_count, worker_count), parse_limits(&[]), None);
        for index in 0..random.random_range(4..12) {
            let statement = Statement {
                seed: random.random(),
                minimum_bytes: random.random_range(10..50) << 20,
                width: [1, 2, u32::MAX][random.random_range(0..3)],
                table: random.random_bool(0.5).then_some(0),
                ..build_long_statement(random.random_range(45..70))
            };
            world.submit_query(random.random_range(0..coordinator_count), &format!("user{index}"), statement);
        }
        world.run_for(Duration::from_secs(3));
        world.inject_fault(draw_worker_fault(random, worker_count), HOUR);
        world.run_for(Duration::from_secs(600));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

pub fn count_excluded(world: &World) -> usize {
    let workers = world.coordinators[0].as_ref().unwrap().scheduler.list_workers();
    workers.iter().filter(|worker| worker.weight == 0.0).count()
}

#[test]
fn workers_with_bad_credentials_are_excluded_unless_all_are_denied() {
    for (denied_count, expected_error, excluded_count) in
        [(2, None, 2), (8, Some(ErrorKind::PermissionDenied), 0)]
    {
        let mut world = start_world(1, 8);
        (0..denied_count)
            .for_each(|worker| world.inject_fault(Fault::FailStorage { worker, is_denied: true }, HOUR));
        let query_id = submit_queries(&mut world, 1, "ann", WIDE)[0];
        world.run_until_answered();
        let error_kind = world.records[&query_id].response.clone().unwrap().err().map(|error| error.kind);
        assert_eq!((error_kind, count_excluded(&world)), (expected_error, excluded_count));
    }
}

#[test]
fn a_query_from_an_earlier_outage_does_not_withdraw_a_workers_storage_fault() {
    let mut world = start_world(1, 4);
    let earlier_id = submit_queries(&mut world, 1, "ann", build_long_statement(20))[0];
    for worker in [1, 2] {
        let (fault, start_count) =
            (Fault::FailStorage { worker, is_denied: false }, world.records[&earlier_id].starts.len().max(1));
        world.inject_fault(fault, HOUR);
        while world.records[&earlier_id].starts.len() <= start_count {
            world.step();
        }
        world.environment.faults.remove(&fault);
    }
    world.run_for(Duration::from_secs(10));
    assert_eq!(count_excluded(&world), 0);
    world.inject_fault(Fault::FailStorage { worker: 1, is_denied: false }, HOUR);
    submit_queries(&mut world, 1, "bob", WIDE);
    world.run_for(Duration::from_millis(500));
    let (coordinator, now) = (world.coordinators[0].as_mut().unwrap(), world.environment.now);
    coordinator.abandon_query(earlier_id, now, &mut world.records);
    assert_eq!(count_excluded(&world), 1);
}

#[test]
fn an_earlier_exclusion_does_not_keep_a_worker_with_a_storage_fault_in_use() {
    let mut world = start_world(1, 3);
    for fault in [Fault::FillDisk(0), Fault::FailStorage { worker: 1, is_denied: true }] {
        world.inject_fault(fault, Duration::from_secs(3));
        submit_queries(&mut world, 1, "ann", WIDE);
        world.run_for(Duration::from_secs(3));
    }
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn members_that_one_worker_denies_access_restart_before_queued_queries() {
    let mut world = start_world(1, 4);
    let shared = Statement { minimum_bytes: 20 << 20, table: Some(0), ..build_long_statement(10) };
    let members = submit_queries(&mut world, 2, "ann", shared);
    world.run_for(Duration::from_secs(3));
    let queued = submit_queries(&mut world, 2, "high", build_exclusive_statement(100));
    delay_planning(&mut world, true);
    world.coordinators[0].as_mut().unwrap().undelayed_query_ids.extend(&queued);
    world.inject_fault(Fault::FailStorage { worker: 1, is_denied: true }, HOUR);
    world.run_for(Duration::from_secs(10));
    for query_id in &members {
        let statistics = world.coordinators[0]
            .as_ref()
            .unwrap()
            .scheduler
            .get_statistics(*query_id, world.environment.now);
        assert_eq!(statistics.unwrap().retry_reason.unwrap(), "the query could not finish in a shared pass");
    }
    delay_planning(&mut world, false);
    world.run_for(Duration::from_secs(50));
    assert!(members.iter().all(|query_id| world.records[query_id].response == Some(Ok(()))));
}

#[test]
fn hung_spill_disks_are_faults_but_no_spill_errors_of_a_query() {
    let mut world = start_world(1, 4);
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
    for _ in 0..6 {
        world.run_for(Duration::from_secs(2));
        let worker = world.records[&query_id].starts.last().unwrap().1[0];
        world.inject_fault(Fault::StallDisk(worker), Duration::from_secs(12));
        world.run_for(Duration::from_secs(12));
    }
    world.check_final_state();
    check_all_succeeded(&world);

    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(30))[0];
    for _ in 0..16 {
        (0..4).for_each(|worker| world.inject_fault(Fault::StallDisk(worker), Duration::from_secs(18)));
        world.run_for(Duration::from_secs(19));
    }
    assert!(get_error_message(&world.records[&query_id], ErrorKind::SpillFailure).contains("16 times"));
}

#[test]
fn a_cancelled_query_withdraws_its_storage_report() {
    let mut world = start_world(1, 4);
    world.inject_fault(Fault::FailStorage { worker: 1, is_denied: false }, HOUR);
    let query_id = submit_queries(&mut world, 1, "ann", WIDE)[0];
    while count_excluded(&world) == 0 {
        world.step();
    }
    let (coordinator, now) = (world.coordinators[0].as_mut().unwrap(), world.environment.now);
    coordinator.abandon_query(query_id, now, &mut world.records);
    assert_eq!(count_excluded(&world), 0);
}
