//! When queries are merged into groups.

use std::time::Duration;

use plimsoll_protocol::execution::QueryId;

use crate::environment::Fault;
use crate::plans::Statement;
use crate::recovery::build_long_statement;
use crate::scenarios::{WIDE, check_all_succeeded, start_queries, start_world, submit_queries};
use crate::world::{World, parse_limits};

const SHARED: Statement = Statement { table: Some(0), ..WIDE };

fn find_largest_running_group(world: &World) -> u32 {
    let (coordinator, now) = (world.coordinators[0].as_ref().unwrap(), world.environment.now);
    let statistics = coordinator.live.iter().filter_map(|id| coordinator.scheduler.get_statistics(*id, now));
    statistics.filter(|it| it.wait_reason.is_none()).map(|it| it.shared_with_count + 1).max().unwrap_or(0)
}

#[test]
fn a_burst_becomes_one_group_although_each_query_would_get_a_slot() {
    let mut world = start_world(1, 4);
    start_queries(&mut world, 31, SHARED);
    assert!(find_largest_running_group(&world) > 20);
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_pass_serves_every_member_that_it_was_planned_for() {
    for seed in 0..30 {
        let mut world = World::start(seed, (1, 4), parse_limits(&[]), None);
        for index in 0..30 {
            let statement = Statement { seed: index, estimated_cpu_ms: 100_000 * (30 - index), ..SHARED };
            world.submit_query(0, &format!("user{index}"), statement);
            world.coordinators[0].as_mut().unwrap().is_merging_delayed = index % 10 != 9;
            world.run_for(Duration::from_millis(50));
        }
        world.run_until_answered();
        assert!(!world.records.values().any(|record| record.has_incomplete_pass), "seed {seed}");
    }
}

#[test]
fn cheap_queries_and_those_of_another_priority_or_table_stay_out() {
    let mut world = start_world(1, 4);
    let outsiders = [
        ("ann", Statement { estimated_cpu_ms: 1, ..SHARED }),
        ("high", SHARED),
        ("ann", Statement { table: Some(1), ..SHARED }),
    ]
    .map(|(user_name, statement)| submit_queries(&mut world, 1, user_name, statement)[0]);
    start_queries(&mut world, 8, SHARED);
    world.check_final_state();
    assert_eq!(outsiders.map(|query_id| world.records[&query_id].statistics.shared_with_count), [0; 3]);
    assert!(world.records.values().any(|record| record.statistics.shared_with_count > 0));
}

#[test]
fn repeated_faults_shrink_a_group() {
    let mut world = start_world(1, 8);
    world.inject_fault(Fault::StallDisk(7), Duration::from_secs(8));
    start_queries(&mut world, 24, SHARED);
    let sizes = [0, 1].map(|worker| {
        world.inject_fault(Fault::PowerOffWorker(worker), Duration::from_secs(60));
        world.run_for(Duration::from_millis(2990));
        find_largest_running_group(&world)
    });
    assert!(sizes[0] > 12 && (2..=12).contains(&sizes[1]), "{sizes:?}");
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_leader_yields_only_to_queries_from_before_its_deadline() {
    let mut world = start_world(1, 1);
    // With this seed, a leader chooses any other query that it may.
    let statement = Statement {
        seed: 8,
        estimated_cpu_ms: 4000,
        estimated_memory_bytes: 1 << 30,
        straggling_duration: Duration::from_secs(1),
        ..SHARED
    };
    let query_ids = [(); 60].map(|()| {
        world.run_for(Duration::from_millis(700));
        submit_queries(&mut world, 1, "ann", statement)[0]
    });
    assert!(query_ids[..5].iter().all(|query_id| world.records[query_id].response == Some(Ok(()))));
}

#[test]
fn a_group_that_overruns_keeps_its_work_and_yields_to_a_later_query() {
    let mut world = start_world(1, 1);
    let statement =
        Statement { estimated_cpu_ms: 5000, straggling_duration: Duration::from_secs(65), ..SHARED };
    submit_queries(&mut world, 6, "ann", statement);
    world.run_for(Duration::from_secs(59));
    let member_count = find_largest_running_group(&world);
    assert!(member_count > 2);
    let later = submit_queries(&mut world, 1, "bob", Statement { estimated_cpu_ms: 5000, ..WIDE });
    world.run_for(Duration::from_secs(4));
    assert_eq!(find_largest_running_group(&world), member_count);
    assert_eq!(world.records[&later[0]].starts.len(), 1);
    world.check_final_state();
    check_all_succeeded(&world);
}

#[test]
fn a_cancelled_member_releases_its_stages_while_its_group_runs() {
    for cancelled_count in [1, 3] {
        let mut world = start_world(1, 2);
        submit_queries(&mut world, 5, "ann", Statement { table: Some(0), ..build_long_statement(60) });
        world.run_for(Duration::from_secs(3));
        let (coordinator, now) = (world.coordinators[0].as_mut().unwrap(), world.environment.now);
        let is_member =
            |id: &QueryId| coordinator.scheduler.get_statistics(*id, now).unwrap().shared_with_count > 0;
        let member_ids = Vec::from_iter(world.records.keys().copied().filter(is_member));
        assert_eq!(member_ids.len(), 5);
        for &query_id in &member_ids[..cancelled_count] {
            coordinator.abandon_query(query_id, now, &mut world.records);
        }
        world.check_final_state();
        let successes = world.records.values().filter(|record| record.response == Some(Ok(())));
        assert_eq!(successes.count(), 5 - cancelled_count);
    }
}

#[test]
fn no_member_sees_the_text_of_a_shared_storage_error() {
    let mut world = start_world(1, 4);
    let query_ids = start_queries(&mut world, 31, SHARED);
    let list_statistics = |world: &World, query_ids: &[_]| {
        let scheduler = &world.coordinators[0].as_ref().unwrap().scheduler;
        Vec::from_iter(
            query_ids.iter().map(|id| scheduler.get_statistics(*id, world.environment.now).unwrap()),
        )
    };
    let statistics = list_statistics(&world, &query_ids);
    let member = [query_ids[statistics.iter().position(|it| it.shared_with_count > 0).unwrap()]];
    world.inject_fault(Fault::StoreOutage, Duration::from_secs(1));
    world.run_for(Duration::from_secs(1));
    let reason = list_statistics(&world, &member).remove(0).retry_reason;
    assert_eq!(reason.as_deref(), Some("a shared pass could not access its storage"));
}
