//! A query that fits only on the larger workers, while those are slow, faulty or gone.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;

use crate::environment::Fault;
use crate::plans::Statement;
use crate::recovery::build_long_statement;
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, get_error_message, start_world, submit_queries};
use crate::world::World;

const LARGE_WORKER: usize = 0;
/// Its minimum exceeds what half of the pool admits.
const LARGE: Statement = Statement { minimum_bytes: 40 << 20, ..WIDE };

/// Only `LARGE_WORKER` has the whole pool.
fn start_unequal_world() -> World {
    let mut world = start_world(1, 4);
    for worker in 1..4 {
        world.inject_fault(Fault::HalvePool(worker), HOUR);
        world.inject_fault(Fault::DrainWorker(worker), Duration::from_secs(1));
    }
    world.run_for(Duration::from_secs(3));
    world
}

#[test]
fn a_query_stays_on_the_only_larger_worker_although_it_is_slow() {
    let mut world = start_unequal_world();
    submit_queries(&mut world, 1, "ann", build_long_statement(10));
    let statement = Statement { computing_duration: Duration::from_secs(10), ..LARGE };
    let mut query_ids = submit_queries(&mut world, 1, "ann", statement);
    world.run_for(Duration::from_secs(1));
    world.inject_fault(Fault::SlowResource { worker: LARGE_WORKER, resource: 0 }, Duration::from_secs(20));
    world.run_for(Duration::from_secs(10));
    let workers = world.coordinators[0].as_ref().unwrap().scheduler.list_workers();
    assert!(workers.iter().any(|worker| worker.address.port() == 0 && worker.weight == 0.0));
    query_ids.extend(submit_queries(&mut world, 1, "bob", LARGE));
    world.check_final_state();
    check_all_succeeded(&world);
    assert!(query_ids.iter().all(|query_id| world.records[query_id].starts.len() == 1));
}

#[test]
fn queries_outlast_a_fault_of_the_only_larger_worker() {
    for (create_fault, seconds) in [
        (Fault::PauseWorker as fn(usize) -> Fault, 18),
        (Fault::CrashWorker, 18),
        (Fault::PowerOffWorker, 18),
        (Fault::StallDisk, 28),
        (Fault::DrainWorker, 18),
        (Fault::FillDisk, 5),
    ] {
        let mut world = start_unequal_world();
        submit_queries(
            &mut world,
            1,
            "ann",
            Statement { computing_duration: Duration::from_secs(2), ..LARGE },
        );
        world.run_for(Duration::from_secs(1));
        world.inject_fault(create_fault(LARGE_WORKER), Duration::from_secs(seconds));
        world.run_for(Duration::from_secs(4));
        submit_queries(&mut world, 1, "bob", LARGE);
        world.run_for(Duration::from_secs(seconds));
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn queries_that_wait_for_a_larger_worker_delay_no_other_and_fail_within_a_minute() {
    for create_fault in [Fault::PauseWorker, Fault::CrashWorker, Fault::StallDisk] {
        let mut world = start_unequal_world();
        let statement = Statement { computing_duration: Duration::from_secs(10), ..LARGE };
        let large_ids = submit_queries(&mut world, 10, "ann", statement);
        world.run_for(Duration::from_secs(1));
        world.inject_fault(create_fault(LARGE_WORKER), HOUR);
        world.run_for(Duration::from_secs(12));
        let query_id = submit_queries(&mut world, 1, "ann", WIDE)[0];
        world.run_for(Duration::from_secs(5));
        assert_eq!(world.records[&query_id].response, Some(Ok(())));
        world.run_for(Duration::from_secs(43));
        for query_id in large_ids {
            let message = get_error_message(&world.records[&query_id], ErrorKind::InsufficientResources);
            assert!(message.contains("raise --memory-cap"), "{message}");
        }
    }
}
