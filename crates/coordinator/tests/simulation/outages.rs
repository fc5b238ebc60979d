//! Storage that hangs, and workers that are all gone for a time.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::failure::{LocationId, Resource};

use crate::environment::Fault;
use crate::plans::Statement;
use crate::recovery::build_long_statement;
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, get_error_message, start_world, submit_queries};

const MOUNT: Resource = Resource::Location(LocationId(7));

#[test]
fn one_hang_of_the_store_that_48_workers_notice_in_turn_fails_no_query() {
    let mut world = start_world(1, 48);
    let [reader_id, writer_id] = [None, Some(Resource::Store)].map(|resource| {
        submit_queries(&mut world, 1, "ann", Statement { resource, ..build_long_statement(40) })[0]
    });
    for worker in 0..48 {
        world.run_for(Duration::from_millis(200));
        world.inject_fault(
            Fault::HangStorage(worker, Resource::Store),
            Duration::from_millis(30_000 - 200 * worker as u64),
        );
    }
    world.check_final_state();
    check_all_succeeded(&world);
    assert_eq!(world.records[&reader_id].starts.len(), 1);
    assert!(
        (5..16).contains(&world.records[&writer_id].starts.len()),
        "{:?}",
        world.records[&writer_id].starts
    );
}

#[test]
fn a_mount_that_hangs_on_every_worker_fails_only_its_own_queries_within_a_minute() {
    for worker_count in [1, 4, 48] {
        let mut world = start_world(1, worker_count);
        submit_queries(&mut world, 1, "bob", build_long_statement(100));
        (0..worker_count).for_each(|worker| world.inject_fault(Fault::HangStorage(worker, MOUNT), HOUR));
        for timeout_seconds in [60, 12] {
            let query_ids =
                submit_queries(&mut world, 20, "ann", Statement { resource: Some(MOUNT), ..WIDE });
            submit_queries(&mut world, 1, "bob", WIDE);
            world.run_for(Duration::from_secs(timeout_seconds));
            for query_id in query_ids {
                let record = world.records.remove(&query_id).unwrap();
                assert!(
                    get_error_message(&record, ErrorKind::Io).starts_with("the storage does not respond")
                );
            }
        }
        world.check_final_state();
        check_all_succeeded(&world);
        assert!(world.records.values().all(|record| record.starts.len() == 1));
    }
}

#[test]
fn a_query_runs_on_the_one_worker_whose_mount_answers() {
    let mut world = start_world(1, 8);
    (1..8).for_each(|worker| world.inject_fault(Fault::HangStorage(worker, MOUNT), HOUR));
    let query_id = submit_queries(&mut world, 1, "ann", Statement { resource: Some(MOUNT), ..WIDE })[0];
    world.check_final_state();
    check_all_succeeded(&world);
    assert_eq!(world.records[&query_id].starts.last().unwrap().1, [0]);
}

#[test]
fn queries_outlast_an_outage_of_the_only_worker() {
    for create_fault in [Fault::CrashWorker, Fault::PowerOffWorker, Fault::PauseWorker, Fault::StallDisk] {
        let mut world = start_world(1, 1);
        submit_queries(
            &mut world,
            10,
            "ann",
            Statement { minimum_bytes: 20 << 20, ..build_long_statement(5) },
        );
        world.run_for(Duration::from_secs(3));
        world.inject_fault(create_fault(0), Duration::from_secs(50));
        world.run_for(Duration::from_secs(20));
        submit_queries(&mut world, 1, "bob", WIDE);
        world.check_final_state();
        check_all_succeeded(&world);
    }
}

#[test]
fn a_narrow_query_that_meets_an_outage_on_each_worker_in_turn_ends_within_a_minute() {
    for (hung_count, expected_error) in [(3, None), (4, Some(ErrorKind::Io))] {
        let mut world = start_world(1, 8);
        let statement = Statement { resource: Some(MOUNT), width: 1, ..build_long_statement(20) };
        let query_id = submit_queries(&mut world, 1, "ann", statement)[0];
        let deadline = world.environment.now + Duration::from_secs(60);
        // A worker notices an outage only once it accesses the storage.
        for attempt_index in 0..hung_count {
            while world.records[&query_id].starts.len() <= attempt_index {
                world.step();
            }
            world.inject_fault(
                Fault::HangStorage(world.records[&query_id].starts[attempt_index].1[0], MOUNT),
                HOUR,
            );
        }
        world.check_final_state();
        let record = &world.records[&query_id];
        assert_eq!(record.response.clone().unwrap().err().map(|error| error.kind), expected_error);
        assert!(expected_error.is_none() || record.ended_at < Some(deadline));
    }
}
