use std::collections::VecDeque;
use std::time::Duration;

use plimsoll_protocol::cache::claims::ClaimSizer;
use plimsoll_protocol::plan::ScanId;
use rand::prelude::*;

use super::*;

/// Returns each worker's first replicas, and its readable buckets if second replicas are scattered over `peer_count` peers.
fn place_replicas(worker_count: usize, peer_count: usize) -> (Arc<[BucketSet]>, Vec<BucketSet>) {
    let (mut first, mut readable) = (vec![Vec::new(); worker_count], vec![Vec::new(); worker_count]);
    let mut offsets = Vec::from_iter(1..worker_count);
    offsets.shuffle(&mut StdRng::seed_from_u64(1));
    for bucket in 0..BUCKET_COUNT {
        let worker = bucket * worker_count / BUCKET_COUNT;
        first[worker].push(bucket as Bucket);
        readable[worker].push(bucket as Bucket);
        if peer_count > 0 {
            let offset = offsets[bucket * worker_count * peer_count / BUCKET_COUNT % peer_count];
            readable[(worker + offset) % worker_count].push(bucket as Bucket);
        }
    }
    (
        first.into_iter().map(BucketSet::from_iter).collect(),
        readable.into_iter().map(BucketSet::from_iter).collect(),
    )
}

fn build_claim(readable_buckets: &BucketSet) -> RangeClaim {
    RangeClaim {
        scan: ScanId(0),
        readable_buckets: Some(readable_buckets.clone()),
        bucket_counts: 1..=BUCKET_COUNT as u16,
    }
}

/// Each bucket has as many rows as its number.
fn build_report(buckets: BucketSet) -> LoopReport {
    let row_count = buckets.iterate_buckets().map(u64::from).sum();
    LoopReport { scan: ScanId(0), buckets, stored_row_counts: vec![Some(row_count)] }
}

fn build_full_coverage() -> Coverage {
    Coverage::Complete(build_report(BucketSet::create_full()).stored_row_counts)
}

fn claim_all(table: &mut AssignmentTable, task: TaskId, readable_buckets: &BucketSet) -> BucketSet {
    let ranges =
        Vec::from_iter(std::iter::from_fn(|| table.claim_range(task, 0, &build_claim(readable_buckets))));
    BucketSet::from_union(ranges.iter())
}

/// The rows that a worker with speed 1 reads in a second.
const ROW_RATE: f64 = 55e6;

/// Returns the seconds until the last worker ends, and the mean number of claims. Each worker claims one assignment ahead.
fn simulate_loop(speeds: &[f64], peer_count: usize, row_count: u64, round_trip_seconds: f64) -> (f64, f64) {
    let (first, readable) = place_replicas(speeds.len(), peer_count);
    let mut table = AssignmentTable::new(1, first);
    let tasks = Vec::from_iter((0..speeds.len() as u32).map(|partition| table.open_task(partition)));
    let mut sizers = Vec::from_iter(tasks.iter().map(|_| ClaimSizer::new(row_count, speeds.len() as u32)));
    let mut claim_count = 0;
    let mut claim = |worker: usize, sizer: &ClaimSizer| {
        claim_count += 1;
        let bucket_counts = sizer.compute_min_bucket_count()..=BUCKET_COUNT as u16;
        table.claim_range(tasks[worker], 0, &RangeClaim { bucket_counts, ..build_claim(&readable[worker]) })
    };
    let mut ranges =
        Vec::from_iter((0..speeds.len()).map(|worker| VecDeque::from_iter(claim(worker, &sizers[worker]))));
    let mut times = vec![round_trip_seconds; speeds.len()];
    while let Some(worker) = (0..speeds.len())
        .filter(|&worker| !ranges[worker].is_empty())
        .min_by(|&left, &right| times[left].total_cmp(&times[right]))
    {
        ranges[worker].extend(claim(worker, &sizers[worker]));
        let bucket_count = ranges[worker].pop_front().unwrap().count_buckets();
        let seconds =
            row_count as f64 * bucket_count as f64 / BUCKET_COUNT as f64 / ROW_RATE / speeds[worker];
        sizers[worker].record_range(bucket_count, Duration::from_secs_f64(seconds));
        times[worker] += seconds.max(round_trip_seconds);
    }
    (times.into_iter().fold(0.0, f64::max), f64::from(claim_count) / speeds.len() as f64)
}

/// Returns the time at which the last worker ends, over the 4 s that workers with speed 1 need.
fn measure_slowdown(speeds: &[f64], peer_count: usize) -> f64 {
    simulate_loop(speeds, peer_count, 4 * ROW_RATE as u64 * speeds.len() as u64, 0.0).0 / 4.0
}

#[test]
fn a_short_loop_on_400_partitions_needs_few_round_trips() {
    // The loops compute for 0.3 s and 0.015 s on each worker.
    for (row_count, slow_speed, max_seconds, max_claim_count) in
        [(6_600_000_000, 1.0, 0.38, 8.0), (6_600_000_000, 0.3, 0.45, 8.0), (330_000_000, 1.0, 0.07, 2.5)]
    {
        let mut speeds = vec![1.0; 400];
        speeds[3] = slow_speed;
        let (seconds, claim_count) = simulate_loop(&speeds, 8, row_count, 0.02);
        assert!(
            seconds < max_seconds && claim_count <= max_claim_count,
            "{seconds} s and {claim_count} claims for {row_count} rows, with one worker at {slow_speed}"
        );
    }
}

#[test]
fn a_slow_worker_costs_about_its_share() {
    for (worker_count, slow_speed, max_slowdown) in
        [(16, 1.0, 1.01), (16, 0.3, 1.1), (8, 0.1, 1.2), (64, 0.3, 1.1)]
    {
        let mut speeds = vec![1.0; worker_count];
        speeds[3] = slow_speed;
        let slowdown = measure_slowdown(&speeds, 8.min(worker_count - 1));
        assert!(slowdown < max_slowdown, "{slowdown} with one of {worker_count} workers at {slow_speed}");
    }
    assert!((measure_slowdown(&[1.0, 0.25], 0) - 4.0).abs() < 1e-9, "with one replica no bucket can move");
}

#[test]
fn ranges_end_at_aligned_bucket_numbers() {
    let mut buckets = BucketSet::from_runs(std::iter::once(5..40));
    for expected_end in [16, 32, 40] {
        let range = take_aligned_prefix(&buckets, 16);
        assert_eq!(range.get_runs()[0].end, expected_end);
        buckets = buckets.compute_difference(&range);
    }
}

#[test]
fn ranges_cover_each_bucket_once_within_their_limit() {
    let mut rng = StdRng::seed_from_u64(1);
    for density in [0.001, 0.03, 0.2, 1.0] {
        let buckets = BucketSet::from_iter((0..BUCKET_COUNT as Bucket).filter(|_| rng.random_bool(density)));
        for max_count in [1, 7, 64, BUCKET_COUNT as u16] {
            let mut table = AssignmentTable::new(1, [BucketSet::create_full()].into());
            let (task, claim) = (
                table.open_task(0),
                RangeClaim { bucket_counts: max_count..=max_count, ..build_claim(&buckets) },
            );
            let ranges = Vec::from_iter(std::iter::from_fn(|| table.claim_range(task, 0, &claim)));
            assert!(ranges.iter().flat_map(BucketSet::iterate_buckets).eq(buckets.iterate_buckets()));
            assert!(ranges.iter().all(|range| (1..=max_count.into()).contains(&range.count_buckets())));
        }
    }
}

#[test]
fn committed_tasks_partition_the_buckets_whatever_is_fenced() {
    let (first, readable) = place_replicas(5, 3);
    for seed in 0..40 {
        let (mut rng, mut table) = (StdRng::seed_from_u64(seed), AssignmentTable::new(1, first.clone()));
        // Each task with its worker, its buckets, and whether it is fenced.
        let (mut tasks, mut committed) = (Vec::<(TaskId, usize, BucketSet, bool)>::new(), BTreeMap::new());
        for _ in 0..400 {
            if tasks.is_empty() || rng.random_bool(0.05) {
                let worker = rng.random_range(0..5);
                tasks.push((table.open_task(worker as u32), worker, BucketSet::default(), false));
            }
            let (task, worker, buckets, is_fenced) = tasks.choose_mut(&mut rng).unwrap();
            let is_open = !*is_fenced && !committed.contains_key(task);
            let range = table.claim_range(*task, 0, &build_claim(&readable[*worker])).unwrap_or_default();
            assert!(readable[*worker].contains_set(&range) && (is_open || range.is_empty()));
            *buckets = buckets.compute_union(&range);
            if rng.random_bool(0.03) {
                table.fence_task(*task);
                committed.remove(task);
                *is_fenced = true;
            } else if rng.random_bool(0.05) {
                table.record_report(*task, 0, build_report(buckets.clone()));
                assert_eq!(table.commit_task(*task), if is_open { Ok(()) } else { Err(Rejection::NotOpen) });
                committed.extend(is_open.then(|| (*task, buckets.clone())));
            }
        }
        tasks
            .iter()
            .filter(|(task, ..)| !committed.contains_key(task))
            .for_each(|(task, ..)| table.fence_task(*task));
        for (worker, readable_buckets) in (0..).zip(&readable) {
            let task = table.open_task(worker);
            let buckets = claim_all(&mut table, task, readable_buckets);
            table.record_report(task, 0, build_report(buckets.clone()));
            table.commit_task(task).unwrap();
            committed.insert(task, buckets);
        }
        assert_eq!(committed.values().map(BucketSet::count_buckets).sum::<usize>(), BUCKET_COUNT);
        assert_eq!(table.check_coverage(0), build_full_coverage());
    }
}

#[test]
fn a_lost_or_misreported_range_fails_the_check() {
    let (first, readable) = place_replicas(2, 0);
    let mut table = AssignmentTable::new(1, first);
    let tasks = [0, 1].map(|partition| table.open_task(partition));
    for (task, buckets) in tasks.into_iter().zip(&readable) {
        assert_eq!(claim_all(&mut table, task, buckets), *buckets);
        table.record_report(task, 0, build_report(readable[0].clone()));
    }
    assert_eq!(tasks.map(|task| table.commit_task(task)), [Ok(()), Err(Rejection::WrongBuckets)]);
    assert_eq!(table.check_coverage(0), Coverage::Incomplete);
    assert!(table.has_unreadable_bucket(0));

    let task = table.open_task(1);
    assert!(!table.has_unreadable_bucket(0));
    assert_eq!(claim_all(&mut table, task, &readable[1]), readable[1]);
    table.commit_task(task).unwrap();
    assert_eq!(table.check_coverage(0), Coverage::Truncated);
}
