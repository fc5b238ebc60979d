//! Queries that keep their finished work: exact answers under faults, and what each fault costs.

use std::time::Duration;

use plimsoll_coordinator::RecoveryMode;
use plimsoll_protocol::ErrorKind;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::environment::{Fault, PlantedBug};
use crate::plans::Statement;
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, get_error_message, start_world};
use crate::world::{World, parse_limits};
use crate::{draw_fault, get_seeds};

const SECOND: Duration = Duration::from_secs(1);

/// Runs random plans in forced waves, while faults hit both first computations and repeated ones. Returns how many queries
/// have succeeded after an interruption.
fn simulate_waves(seed: u64, bug: Option<PlantedBug>) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let size = (random.random_range(1..=2), random.random_range(2..=6));
    let mut world = World::start(seed, size, parse_limits(&[]), bug);
    for round in 0..8 {
        let table = Some(0).filter(|_| random.random_bool(0.3));
        let statement = Statement { seed: random.random(), recovery: RecoveryMode::Force, table, ..WIDE };
        world.submit_query(round % size.0, "ann", statement);
        world.run_for(Duration::from_millis(random.random_range(100..12_000)));
        let crash = Fault::CrashWorker(random.random_range(0..size.1));
        let fault = if random.random_bool(0.5) { crash } else { draw_fault(random, size) };
        world.inject_fault(fault, Duration::from_millis(random.random_range(20..15_000)));
        if random.random_bool(0.1) {
            world.abandon_random_query(0);
        }
    }
    world.check_final_state();
    world.check_errors();
    let records = world.records.values();
    records.filter(|record| record.response == Some(Ok(())) && record.statistics.attempt_count > 1).count()
}

#[test]
fn answers_are_exact_under_random_faults() {
    let simulate = |seed| {
        std::panic::catch_unwind(|| simulate_waves(seed, None)).unwrap_or_else(|_| panic!("seed {seed}"))
    };
    let seeds = get_seeds().step_by(3);
    assert!(seeds.clone().map(simulate).sum::<usize>() >= seeds.count());
}

#[test]
fn a_double_count_and_a_lost_bucket_are_caught() {
    for bug in [PlantedBug::KeepSupersededOutputs, PlantedBug::LoseRecomputedBuckets] {
        let payload =
            (0..100).find_map(|seed| std::panic::catch_unwind(|| simulate_waves(seed, Some(bug))).err());
        let message = payload.and_then(|payload| payload.downcast::<String>().ok());
        assert!(
            message.as_ref().is_some_and(|message| message.contains("a wrong result is published")),
            "{bug:?}: {message:?}"
        );
    }
}

/// Returns three joins that take `worker_count` workers about `seconds`.
fn build_join_chain(worker_count: usize, seconds: u64) -> Statement {
    Statement {
        recovery: RecoveryMode::On,
        chain_split_count: worker_count as u64 * seconds,
        estimated_cpu_ms: 2000 * worker_count as u64 * seconds,
        ..WIDE
    }
}

/// Returns the seconds that `statement` takes. `inject_faults` is called with each whole second of them.
fn measure_seconds(
    mut world: World,
    statement: Statement,
    mut inject_faults: impl FnMut(&mut World, u64),
) -> f64 {
    let query_id = world.submit_query(0, "ann", statement).unwrap();
    for second in 0..HOUR.as_secs() {
        if world.records[&query_id].response.is_some() {
            break;
        }
        inject_faults(&mut world, second);
        world.run_for(SECOND);
    }
    world.check_final_state();
    check_all_succeeded(&world);
    let record = &world.records[&query_id];
    (record.ended_at.unwrap() - record.submitted_at).as_secs_f64()
}

#[test]
fn a_late_fault_costs_a_small_part_of_the_query() {
    let statement = build_join_chain(8, 60);
    let base_seconds = measure_seconds(start_world(1, 8), statement, |_, _| ());
    for (fault, duration, max_ratio) in [
        (Fault::CrashWorker(3), HOUR, 1.4),
        (Fault::PauseWorker(3), SECOND * 7 / 2, 1.15),
        (Fault::DrainWorker(3), HOUR, 1.15),
    ] {
        let seconds = measure_seconds(start_world(1, 8), statement, |world, second| {
            if second == (0.8 * base_seconds) as u64 {
                world.inject_fault(fault, duration);
            }
        });
        println!("{fault:?}: {seconds} s for {base_seconds} s");
        assert!(seconds <= max_ratio * base_seconds);
    }
}

#[test]
fn a_long_query_outlasts_repeated_kills_and_a_rolling_drain() {
    let statement = build_join_chain(40, 500);
    let base_seconds = measure_seconds(start_world(1, 40), statement, |_, _| ());
    let killed_seconds = measure_seconds(start_world(1, 40), statement, |world, second| {
        if second % 30 == 29 {
            world.inject_fault(Fault::CrashWorker(second as usize / 30 * 7 % 40), SECOND);
        }
    });
    // Four workers at a time drain until their timeout.
    let drained_seconds = measure_seconds(start_world(1, 40), statement, |world, second| {
        for worker in (0..4).map(|offset| (second as usize / 240 * 4 + offset) % 40) {
            match second % 240 {
                100 => world.inject_fault(Fault::DrainWorker(worker), 61 * SECOND),
                160 => world.inject_fault(Fault::CrashWorker(worker), SECOND),
                _ => {}
            }
        }
    });
    println!("{killed_seconds} s with kills and {drained_seconds} s with drains for {base_seconds} s");
    assert!(killed_seconds <= 2.0 * base_seconds && drained_seconds <= 1.5 * base_seconds);
}

#[test]
fn added_workers_shorten_a_running_query() {
    let [base_seconds, seconds] = [HOUR, 20 * SECOND].map(|absence| {
        let mut world = start_world(1, 16);
        (8..16).for_each(|worker| world.inject_fault(Fault::CrashWorker(worker), absence));
        world.run_for(SECOND);
        measure_seconds(world, build_join_chain(8, 120), |_, _| ())
    });
    println!("{seconds} s for {base_seconds} s");
    assert!(seconds <= 0.7 * base_seconds);
}

#[test]
fn a_bucket_that_crashes_its_worker_fails_the_query_after_four_crashes() {
    let mut world = start_world(1, 8);
    let [query_id, neighbour_id] = [("high", 60), ("bob", 200)]
        .map(|(user_name, seconds)| world.submit_query(0, user_name, build_join_chain(8, seconds)).unwrap());
    let mut crash_count = 0;
    while world.records[&query_id].response.is_none() {
        let owner = world.workers.iter().position(|worker| {
            worker.iter().flat_map(|worker| worker.executions.values()).any(|execution| {
                let (start, partition) = (&execution.start, execution.partition as usize);
                let owned = start.routing.list_owned_buckets(partition, start.peers.len());
                start.wave.as_ref().is_some_and(|wave| {
                    wave.query_id == query_id
                        && wave.output_id.step.0 == 5
                        && wave.buckets.contains_bucket(9000)
                        && owned.is_some_and(|owned| owned.contains_bucket(9000))
                })
            })
        });
        crash_count += usize::from(owner.is_some());
        owner.into_iter().for_each(|owner| world.inject_fault(Fault::CrashWorker(owner), SECOND));
        world.run_for(SECOND / 5);
    }
    assert_eq!(crash_count, 4);
    assert!(
        get_error_message(&world.records[&query_id], ErrorKind::ConnectionFailure).contains("failed 4 times")
    );
    world.check_final_state();
    assert_eq!(world.records[&neighbour_id].response, Some(Ok(())));
}
