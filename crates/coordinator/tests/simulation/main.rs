//! A deterministic simulation of admission, leases, stage driving, retry and publication.
//!
//! It runs the real scheduler, the real worker control state and the real commit protocol in virtual time. Only
//! the network, the executor and the object store are models. One seed decides the cluster, the queries, the
//! delays and the faults. `SIMULATION_SEEDS=FIRST..END` replays or extends the random test.

mod coordinator;
mod crashes;
mod environment;
mod executor;
mod faulty_workers;
mod fills;
mod noise;
mod outages;
mod plans;
mod recovery;
mod scenarios;
mod scheduling;
mod sharing;
mod steps;
mod store;
mod unequal_workers;
mod worker;
mod world;

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::environment::{Fault, PlantedBug};
use crate::plans::Statement;
use crate::world::{World, parse_limits};

const FAULT_PHASE_STEP_COUNT: u32 = 6000;
/// From this seed on, queries can share passes.
const FIRST_SHARING_SEED: u64 = 1 << 32;
/// From this seed on, they also wait for fills.
const FIRST_FILL_SEED: u64 = 2 << 32;
/// From this seed on, most queries claim ranges instead.
const FIRST_STEP_SEED: u64 = 3 << 32;
const MAX_FAULT_MS: u64 = 40_000;

fn draw_statement(random: &mut StdRng, may_share: bool) -> Statement {
    let seed: u64 = random.random();
    Statement {
        seed,
        minimum_bytes: [1 << 20, 5 << 20, 20 << 20, 50 << 20][random.random_range(0..4)],
        estimated_cpu_ms: [1, 1000, 100_000][random.random_range(0..3)],
        estimated_memory_bytes: [0, 0, 30 << 20, 1 << 30][random.random_range(0..4)],
        straggling_duration: Duration::from_secs(if random.random_ratio(1, 30) { 6 } else { 0 }),
        computing_duration: Duration::ZERO,
        width: random.random_range(1..10),
        table: may_share.then_some(seed as u8 % 2),
        resource: None,
    }
}

fn draw_fault(random: &mut StdRng, (coordinator_count, worker_count): (usize, usize)) -> Fault {
    let (worker, peer) = (random.random_range(0..worker_count), random.random_range(0..worker_count));
    let coordinator = random.random_range(0..coordinator_count);
    let faults = [
        Fault::CrashWorker(worker),
        Fault::CrashCoordinator(coordinator),
        Fault::PowerOffWorker(worker),
        Fault::PauseWorker(worker),
        Fault::PauseCoordinator(coordinator),
        Fault::DrainWorker(worker),
        Fault::StallDisk(worker),
        Fault::SlowResource { worker, resource: random.random_range(0..3) },
        Fault::FillDisk(worker),
        Fault::CutPeers(worker.min(peer), worker.max(peer)),
        Fault::CutUpstream { worker, coordinator },
        Fault::CutDownstream { worker, coordinator },
        Fault::StoreOutage,
    ];
    faults[random.random_range(0..faults.len())]
}

/// Runs a minute of queries and faults, and then a burst that must succeed. Returns the clients' history.
fn simulate(seed: u64, bug: Option<PlantedBug>) -> String {
    let random = &mut StdRng::seed_from_u64(seed);
    let may_share = seed >= FIRST_SHARING_SEED;
    let size = (random.random_range(1..=3), random.random_range(1..=6));
    let (fault_rate, query_rate) = (random.random_range(0.0..0.005), random.random_range(0.002..0.03));
    let mut world = World::start(seed, size, parse_limits(&[]), bug);
    world.environment.has_partition_cache = (FIRST_FILL_SEED..FIRST_STEP_SEED).contains(&seed);
    world.recognizes_survived_faults = seed >= FIRST_STEP_SEED;
    let draw_statement = |random: &mut StdRng, may_share| {
        let statement = draw_statement(random, may_share);
        let is_cached = seed >= FIRST_STEP_SEED && !statement.seed.is_multiple_of(5);
        Statement { table: is_cached.then_some(steps::CACHED_TABLE).or(statement.table), ..statement }
    };
    for _ in 0..FAULT_PHASE_STEP_COUNT {
        if random.random_bool(fault_rate) {
            let duration_ms = random.random_range(20..MAX_FAULT_MS) >> random.random_range(0..3);
            world.inject_fault(draw_fault(random, size), Duration::from_millis(duration_ms));
        }
        if random.random_bool(query_rate) {
            let user_name = ["ann", "bob"][random.random_range(0..2)];
            world.submit_query(random.random_range(0..size.0), user_name, draw_statement(random, may_share));
        }
        if random.random_bool(query_rate / 4.0) {
            world.abandon_random_query(random.random_range(0..size.0));
        }
        world.step();
    }
    world.run_for(Duration::from_millis(MAX_FAULT_MS) + Duration::from_secs(15));
    // Queries with steps run longer, so restarts may still be waiting, and would preempt the burst.
    if seed >= FIRST_STEP_SEED {
        world.run_until_answered();
    }

    let burst: Vec<_> = (0..12)
        .map(|index| world.submit_query(index % size.0, "cy", draw_statement(random, may_share)))
        .collect();
    world.check_final_state();
    world.check_errors();
    for query_id in burst {
        let record = &world.records[&query_id.unwrap()];
        // A restart for a merge is a start, but not an attempt.
        let start_count =
            if may_share { record.statistics.attempt_count as usize } else { record.starts.len() };
        assert_eq!((&record.response, start_count), (&Some(Ok(())), 1), "a healthy cluster fails");
    }
    format!("{:?}", world.records)
}

/// Returns the history, or the message of the check that failed.
fn run_seed(seed: u64, bug: Option<PlantedBug>) -> Result<String, String> {
    std::panic::catch_unwind(|| simulate(seed, bug)).map_err(|payload| {
        let literal = payload.downcast_ref::<&str>().map(|message| message.to_string());
        literal.or_else(|| payload.downcast_ref::<String>().cloned()).unwrap_or_default()
    })
}

fn get_seeds() -> Range<u64> {
    let text = std::env::var("SIMULATION_SEEDS").unwrap_or("0..300".into());
    let (first, end) = text.split_once("..").expect("SIMULATION_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn promises_hold_under_random_faults() {
    for seed in get_seeds() {
        run_seed(seed, None).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
    }
}

#[test]
fn promises_hold_for_groups_under_random_faults() {
    let has_group = |seed: &u64| {
        let history = run_seed(*seed, None).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
        history.contains("shared_with_count: 2")
    };
    let seeds = get_seeds().map(|seed| seed + FIRST_SHARING_SEED);
    assert!(seeds.filter(has_group).count() >= get_seeds().count() / 2);
}

#[test]
fn promises_hold_with_fills_under_random_faults() {
    for seed in get_seeds().map(|seed| seed + FIRST_FILL_SEED) {
        run_seed(seed, None).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
    }
}

#[test]
fn promises_hold_with_steps_under_random_faults() {
    let has_resumed = |seed: &u64| {
        let history = run_seed(*seed, None).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
        history.contains("has_resumed: true")
    };
    let seeds = get_seeds().map(|seed| seed + FIRST_STEP_SEED);
    assert!(seeds.filter(has_resumed).count() >= get_seeds().count() / 10);
}

#[test]
fn a_leader_with_tasks_yields_to_a_streaming_unit_only_once() {
    run_seed(FIRST_STEP_SEED + 1383, None).unwrap();
}

#[test]
fn planted_bugs_in_steps_are_caught() {
    for (bug, expected_message) in [
        (PlantedBug::InheritOutputsTwice, "a wrong result is published"),
        (PlantedBug::LoseInheritedOutputs, "a wrong result is published"),
        (PlantedBug::AcceptFencedOutputs, "a wrong result is published"),
    ] {
        let failure = (0..100).find_map(|seed| run_seed(seed + FIRST_STEP_SEED, Some(bug)).err());
        assert!(
            failure.as_ref().is_some_and(|message| message.contains(expected_message)),
            "{bug:?}: {failure:?}"
        );
    }
}

#[test]
fn a_query_that_is_preempted_before_its_fault_is_noticed_restarts_in_time() {
    for seed in
        [FIRST_FILL_SEED + 383, FIRST_FILL_SEED + 1046, FIRST_FILL_SEED + 1488, FIRST_SHARING_SEED + 2938]
    {
        run_seed(seed, None).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
    }
}

#[test]
fn a_seed_determines_the_history() {
    assert_eq!(run_seed(7, None).unwrap(), run_seed(7, None).unwrap());
    assert_ne!(run_seed(7, None).unwrap(), run_seed(8, None).unwrap());
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, expected_message) in [
        (PlantedBug::IgnoreRecalls, "queries hang"),
        (PlantedBug::DeliverSplitsTwice, "a wrong result is published"),
        (PlantedBug::OmitReleases, "an execution is not released"),
        (PlantedBug::IgnoreCreateCondition, "the store's outcome changed"),
    ] {
        let failure = (0..100).find_map(|seed| run_seed(seed, Some(bug)).err());
        assert!(
            failure.as_ref().is_some_and(|message| message.contains(expected_message)),
            "{bug:?}: {failure:?}"
        );
    }
}
