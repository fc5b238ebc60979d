//! Several faulty workers fail no query while healthy ones remain, and a fault of all workers fails it soon.

use std::time::Duration;

use plimsoll_protocol::ErrorKind;

use crate::environment::Fault;
use crate::plans::Statement;
use crate::recovery::{build_long_statement, count_excluded};
use crate::scenarios::{HOUR, WIDE, check_all_succeeded, get_error_message, start_world, submit_queries};
use crate::world::World;

type FaultConstructor = fn(usize) -> Fault;

const DENY_ACCESS: FaultConstructor = |worker| Fault::FailStorage { worker, is_denied: true };
const FAIL_ACCESS: FaultConstructor = |worker| Fault::FailStorage { worker, is_denied: false };

/// Runs one query of `seconds`, and checks that it succeeds.
fn check_query_succeeds(world: &mut World, seconds: u64) {
    let query_id = submit_queries(world, 1, "ann", build_long_statement(seconds))[0];
    world.run_for(Duration::from_secs(seconds));
    while world.records[&query_id].response.is_none() {
        assert!(world.environment.now < 5 * HOUR, "the query does not end");
        world.step();
    }
    let record = &world.records[&query_id];
    assert_eq!(record.response, Some(Ok(())), "{:?}: {:?}", world.environment.faults.keys(), record.starts);
}

#[test]
fn workers_with_storage_faults_fail_no_query() {
    for create_fault in
        [Fault::FillDisk, DENY_ACCESS, FAIL_ACCESS, Fault::UnmountTables, Fault::MountStoreReadOnly]
    {
        for (worker_count, faulty_count, seconds) in [(10, 4, 0), (10, 4, 150), (48, 12, 20), (400, 40, 0)] {
            let mut world = start_world(1, worker_count);
            (0..faulty_count).for_each(|worker| world.inject_fault(create_fault(worker), 5 * HOUR));
            (0..2).for_each(|_| check_query_succeeds(&mut world, seconds));
        }
    }
}

#[test]
fn workers_with_different_faults_fail_no_query() {
    for seconds in [0, 10, 150] {
        let mut world = start_world(1, 24);
        let constructors =
            [Fault::FillDisk, DENY_ACCESS, FAIL_ACCESS, Fault::ShrinkSpillQuota, Fault::CutSender];
        (0..10).for_each(|worker| world.inject_fault(constructors[worker % 5](worker), 5 * HOUR));
        world.run_for(Duration::from_secs(2));
        check_query_succeeds(&mut world, seconds);
    }
}

#[test]
fn a_small_spill_quota_does_not_return_a_query_to_full_disks() {
    let mut world = start_world(1, 24);
    (0..8).for_each(|worker| world.inject_fault(Fault::FillDisk(worker), 5 * HOUR));
    world.inject_fault(Fault::ShrinkSpillQuota(8), 5 * HOUR);
    world.run_for(Duration::from_secs(2));
    check_query_succeeds(&mut world, 150);
    let starts = &world.records.values().next().unwrap().starts;
    assert!(starts.len() <= 5, "{starts:?}");
}

#[test]
fn a_storage_fault_of_all_workers_fails_a_query_soon() {
    for (create_fault, expected_kind) in [
        (Fault::FillDisk as FaultConstructor, ErrorKind::DiskFull),
        (DENY_ACCESS, ErrorKind::PermissionDenied),
        (FAIL_ACCESS, ErrorKind::Io),
    ] {
        for (worker_count, width, expected_start_count) in
            [(1, 1, 4), (4, 1, 7), (100, u32::MAX, 4), (100, 1, 16)]
        {
            let mut world = start_world(1, worker_count);
            (0..worker_count).for_each(|worker| world.inject_fault(create_fault(worker), HOUR));
            let query_id = submit_queries(&mut world, 1, "ann", Statement { width, ..WIDE })[0];
            world.run_for(Duration::from_secs(15));
            let record = &world.records[&query_id];
            get_error_message(record, expected_kind);
            assert!(record.starts.len() <= expected_start_count, "{expected_kind:?}: {:?}", record.starts);
        }
    }
}

#[test]
fn a_query_that_fills_every_disk_leaves_no_worker_excluded() {
    let mut world = start_world(1, 16);
    (0..16).for_each(|worker| world.inject_fault(Fault::FillDisk(worker), HOUR));
    let query_id = submit_queries(&mut world, 1, "ann", Statement { width: 1, ..WIDE })[0];
    world.run_until_answered();
    get_error_message(&world.records[&query_id], ErrorKind::DiskFull);
    assert_eq!(count_excluded(&world), 0);
}

#[test]
fn a_narrowed_query_returns_to_all_workers_rather_than_wait_for_a_lost_larger_one() {
    let mut world = start_world(1, 3);
    (0..2).for_each(|worker| world.inject_fault(Fault::ShrinkSpillQuota(worker), HOUR));
    world.inject_fault(Fault::CrashWorker(2), HOUR);
    world.run_for(Duration::from_secs(2));
    world.inject_fault(Fault::FillDisk(0), Duration::from_secs(12));
    world.inject_fault(Fault::StallDisk(1), Duration::from_secs(1));
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(9))[0];
    world.run_for(Duration::from_secs(40));
    let widths = Vec::from_iter(world.records[&query_id].starts.iter().map(|(_, workers)| workers.len()));
    assert_eq!(widths, [2, 1, 2]);
}

#[test]
fn a_narrowed_query_that_exceeds_its_quota_is_retried_on_the_worker_that_it_has_occupied() {
    let mut world = start_world(1, 5);
    world.inject_fault(Fault::FillDisk(4), Duration::from_secs(2));
    let statement = Statement { straggling_duration: HOUR, ..WIDE };
    let query_id = submit_queries(&mut world, 1, "ann", statement)[0];
    world.run_for(Duration::from_secs(15));
    for worker in 0..5 {
        // Every worker reports its new quota before any exceeds it.
        world.inject_fault(Fault::StallDisk(worker), Duration::from_secs(1));
        world.inject_fault(Fault::ShrinkSpillQuota(worker), HOUR);
    }
    world.run_for(Duration::from_secs(15));
    let widths = Vec::from_iter(world.records[&query_id].starts.iter().map(|(_, workers)| workers.len()));
    assert_eq!(widths, [5, 4, 5], "{:?}", world.records[&query_id]);
}

#[test]
fn a_cut_rack_is_excluded_at_once_and_the_receiver_only_briefly() {
    for (worker_count, cut_count, seconds) in [(16, 2, 20), (24, 8, 1), (24, 8, 150), (100, 40, 20)] {
        let mut world = start_world(1, worker_count);
        let cut_workers = 2..2 + cut_count;
        cut_workers.clone().for_each(|worker| world.inject_fault(Fault::CutSender(worker), HOUR));
        for _ in 0..3 {
            let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(seconds))[0];
            let mut exclusion_seconds = 0;
            while world.records[&query_id].response.is_none() {
                world.run_for(Duration::from_secs(1));
                let workers = world.coordinators[0].as_ref().unwrap().scheduler.list_workers();
                let mut excluded = workers.iter().filter(|worker| worker.weight == 0.0);
                exclusion_seconds +=
                    u32::from(excluded.any(|worker| !cut_workers.contains(&worker.address.port().into())));
            }
            let starts = &world.records[&query_id].starts;
            assert!(starts.len() <= 3 && exclusion_seconds <= 5, "{exclusion_seconds} s, {starts:?}");
            assert_eq!(starts.last().unwrap().1.len(), worker_count - cut_count);
        }
        check_all_succeeded(&world);
    }
}

#[test]
fn a_cut_rack_fails_no_narrow_query() {
    for (stride, width) in [(4, 4), (4, 5), (3, 10)] {
        let mut world = start_world(1, 48);
        let scheduler = &world.coordinators[0].as_ref().unwrap().scheduler;
        let workers =
            Vec::from_iter(scheduler.list_workers().iter().map(|worker| usize::from(worker.address.port())));
        workers.iter().step_by(stride).for_each(|worker| world.inject_fault(Fault::CutSender(*worker), HOUR));
        let query_id = submit_queries(&mut world, 1, "ann", Statement { width, ..WIDE })[0];
        world.run_for(Duration::from_secs(15));
        let record = &world.records[&query_id];
        assert!(record.response == Some(Ok(())) && record.starts.len() > 1, "{record:?}");
    }
}

#[test]
fn workers_without_the_tables_fail_no_narrow_query() {
    for width in [1, 4, 8] {
        let mut world = start_world(1, 24);
        (0..24).step_by(2).for_each(|worker| world.inject_fault(Fault::UnmountTables(worker), HOUR));
        for _ in 0..20 {
            submit_queries(&mut world, 1, "ann", Statement { width, ..WIDE });
            world.run_until_answered();
        }
        check_all_succeeded(&world);
    }
}

#[test]
fn writers_without_the_store_that_each_attempt_reveals_singly_fail_no_long_query() {
    for (worker_count, faulty_count) in [(3, 2), (12, 11)] {
        let mut world = start_world(1, worker_count);
        (0..faulty_count).for_each(|worker| world.inject_fault(Fault::MountStoreReadOnly(worker), 5 * HOUR));
        (0..3).for_each(|_| check_query_succeeds(&mut world, 150));
    }
}

#[test]
fn failed_probes_of_links_do_not_count_as_a_failed_network() {
    let mut world = start_world(1, 24);
    (12..15).for_each(|worker| world.inject_fault(Fault::SilenceConnections(worker), 5 * HOUR));
    let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(100))[0];
    world.run_until_answered();
    check_all_succeeded(&world);
    let starts = &world.records[&query_id].starts;
    assert!(starts.last().unwrap().0 > starts[1].0 + Duration::from_secs(40), "{starts:?}");
}

#[test]
fn workers_that_fail_every_few_minutes_fail_no_long_query() {
    for create_fault in [Fault::CrashWorker, Fault::PowerOffWorker, Fault::PauseWorker, Fault::StallDisk] {
        for (worker_count, faulty_count) in [(4, 1), (6, 2), (16, 3)] {
            let mut world = start_world(1, worker_count);
            let query_id = submit_queries(&mut world, 1, "ann", build_long_statement(500))[0];
            for worker in (0..faulty_count).cycle().take(20) {
                world.run_for(Duration::from_secs(150));
                if world.records[&query_id].response.is_some() {
                    break;
                }
                world.inject_fault(create_fault(worker), Duration::from_secs(15));
            }
            let record = &world.records[&query_id];
            assert_eq!(
                record.response,
                Some(Ok(())),
                "{:?}: {:?}",
                create_fault(faulty_count),
                record.starts
            );
        }
    }
}

#[test]
fn a_query_that_is_cancelled_after_its_retry_has_progressed_confirms_its_storage_report() {
    let mut world = start_world(1, 4);
    world.inject_fault(DENY_ACCESS(1), HOUR);
    submit_queries(&mut world, 1, "bob", WIDE);
    let query_id = *world.records.keys().next().unwrap();
    while count_excluded(&world) == 0 {
        world.step();
    }
    world.environment.statements.insert(query_id, build_long_statement(100));
    world.run_for(Duration::from_secs(4));
    assert_eq!(world.records[&query_id].response, None);
    let (coordinator, now) = (world.coordinators[0].as_mut().unwrap(), world.environment.now);
    coordinator.abandon_query(query_id, now, &mut world.records);
    assert_eq!(count_excluded(&world), 1);
}
