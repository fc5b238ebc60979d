use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, BucketMap, NodeId};
use plimsoll_protocol::cache::piece::{
    BucketSet, CacheCommand, CacheReport, ColumnId, Digest, Holding, HoldingId, Layout,
    MAX_SEGMENT_FILE_COUNT, SegmentFile, SegmentManifest,
};
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage};
use rand::prelude::*;

use super::coverage::{Offer, Overlap, Segment, Selection, choose_compaction, divide_files, select_segments};
use super::directory::Directory;
use super::formation::find_hot_keys;
use super::policy::{Demand, FillProposal, Policy};
use crate::scheduler::{Effect, Ownership};

fn build_layout(table_index: usize) -> Layout {
    Layout { hash_version: 1, table_url: table_index.to_string(), keys: Vec::new() }
}

fn build_column(index: u8) -> ColumnId {
    ColumnId(Digest::from_value(&index))
}

fn build_segment(files: impl IntoIterator<Item = (usize, u64)>) -> Arc<Segment> {
    let files = files
        .into_iter()
        .map(|(file, row_count)| SegmentFile { digest: Digest::from_value(&file), row_count });
    let (table_name, key_names, hot_keys) = Default::default();
    Arc::new(Segment::new(SegmentManifest {
        layout: build_layout(0),
        table_name,
        key_names,
        files: files.collect(),
        hot_keys,
    }))
}

/// Each of `segments` has the cost of completing it.
fn cover_files(files: &[usize], segments: &[(Arc<Segment>, f64)]) -> Selection<()> {
    let indexes = files.iter().map(Digest::from_value).zip(0..).collect();
    let offers = segments.iter().cloned().filter_map(|(segment, fill_cost)| {
        Some(Offer {
            overlap: Overlap::find_common_files(segment, &indexes)?,
            fill_cost,
            is_complete: fill_cost == 0.0,
            state: (),
        })
    });
    select_segments(files.len(), offers.collect())
}

#[test]
fn every_file_is_read_exactly_once_or_left_uncovered() {
    let mut rng = StdRng::seed_from_u64(1);
    let draw_files = |rng: &mut StdRng| {
        let (start, density) = (rng.random_range(0..100), *[0.1, 0.9, 1.0].choose(rng).unwrap());
        let mut files =
            Vec::from_iter((start..rng.random_range(start..200)).filter(|_| rng.random_bool(density)));
        if rng.random_bool(0.1) {
            files.shuffle(rng);
        }
        files
    };
    for _ in 0..1000 {
        let files = draw_files(&mut rng);
        let mut segments = Vec::from_iter((0..rng.random_range(0..12)).map(|_| {
            let segment = build_segment(draw_files(&mut rng).into_iter().map(|file| (file, file as u64 % 7)));
            let fill_cost = [0.0, 0.0, 20.0, f64::INFINITY][usize::from(segment.id.0.0[0] % 4)];
            (segment, fill_cost)
        }));
        let selection = cover_files(&files, &segments);
        let mut digests = Vec::from_iter(
            selection.uncovered_indexes.iter().map(|&index| Digest::from_value(&files[index])),
        );
        let mut incomplete_digests = digests.clone();
        for Offer { overlap, is_complete, .. } in &selection.chosen {
            let (read, manifest_files) = (overlap.build_read(), &overlap.segment.manifest.files);
            let is_read = |index: &usize| {
                read.excluded_files.get(index / 64).is_none_or(|word| word >> (index % 64) & 1 == 0)
            };
            let read_digests = Vec::from_iter(
                (0..manifest_files.len()).filter(is_read).map(|index| manifest_files[index].digest),
            );
            if overlap.is_whole_segment() {
                let filled = overlap.iterate_scan_indexes().map(|index| Digest::from_value(&files[index]));
                assert!(filled.eq(manifest_files.iter().map(|file| file.digest)));
            }
            incomplete_digests.extend(read_digests.iter().filter(|_| !is_complete));
            digests.extend(read_digests);
        }
        digests.sort();
        assert!(digests.into_iter().eq(BTreeSet::from_iter(files.iter().map(Digest::from_value))));
        let complete = segments.iter().filter(|(_, fill_cost)| *fill_cost == 0.0);
        let cached_digests = BTreeSet::from_iter(
            complete.flat_map(|(segment, _)| &segment.manifest.files).map(|file| file.digest),
        );
        assert!(incomplete_digests.iter().all(|digest| !cached_digests.contains(digest)));

        segments.shuffle(&mut rng);
        let list_reads = |selection: Selection<()>| {
            Vec::from_iter(selection.chosen.iter().map(|offer| offer.overlap.build_read()))
        };
        assert_eq!(list_reads(cover_files(&files, &segments)), list_reads(selection));
    }
}

#[test]
fn segments_are_even_and_bounded() {
    assert_eq!(divide_files(&[10; 11], 100), [0..6, 6..11]);
    assert_eq!(divide_files(&[500, 0, 1, 500], 100), [0..2, 2..4]);
    let lengths =
        divide_files(&vec![0; 2 * MAX_SEGMENT_FILE_COUNT + 1], 100).into_iter().map(|range| range.len());
    assert!(lengths.eq([MAX_SEGMENT_FILE_COUNT, MAX_SEGMENT_FILE_COUNT, 1]));
}

#[test]
fn appended_files_leave_few_segments_and_are_shuffled_a_few_times() {
    let (file_count, mut segments, mut shuffled_count) = (1000, Vec::new(), 0);
    for last_file in 0..file_count {
        segments.push((build_segment([(last_file, 100)]), 0.0));
        let chosen = cover_files(&Vec::from_iter(0..=last_file), &segments).chosen;
        assert!(chosen.len() <= 24);
        let merged = choose_compaction(chosen.iter().map(|offer| &offer.overlap), 1_000_000, true);
        shuffled_count += 1 + merged.len();
        segments = chosen.into_iter().map(|offer| (offer.overlap.segment, 0.0)).collect();
        segments.push((build_segment(merged.into_iter().map(|file| (file, 100))), 0.0));
    }
    assert!(shuffled_count <= 4 * file_count, "{shuffled_count}");
}

fn build_ownership(map: &mut BucketMap, node_ids: impl Iterator<Item = u64> + Clone) -> Arc<Ownership> {
    map.rebalance_buckets(&node_ids.clone().map(NodeId).collect());
    Arc::new(Ownership::new(map, &Vec::from_iter(node_ids.map(|id| (ConnectionId(id), NodeId(id), true)))))
}

fn report_fill(
    directory: &mut Directory,
    segment: &Segment,
    ownership: &Ownership,
    id: u64,
    columns: &[ColumnId],
) {
    for (&connection, owner) in &ownership.owners {
        let (segment_id, columns, buckets) = (segment.id, columns.into(), owner.buckets.clone());
        let holding = Holding {
            id: HoldingId(id),
            segment_id,
            columns,
            buckets,
            is_second_replica: false,
            disk_bytes: 1,
        };
        directory.handle_report(connection, CacheReport::Added(vec![holding]), Duration::ZERO);
    }
}

#[test]
fn a_bucket_is_held_exactly_if_its_owner_has_every_column() {
    let (mut rng, mut directory, mut map) =
        (StdRng::seed_from_u64(2), Directory::default(), BucketMap::default());
    let (segment, mut model) = (build_segment([(0, 1)]), BTreeMap::new());
    (0..4).for_each(|id| directory.add_worker(ConnectionId(id)));
    let mut ownership = build_ownership(&mut map, 0..4);
    for step in 0..200 {
        let connection = ConnectionId(rng.random_range(0..4));
        let [filled, needed] =
            [(); 2].map(|()| Vec::from_iter((0..3).filter(|_| rng.random()).map(build_column)));
        match rng.random_range(0..4) {
            0 => ownership = build_ownership(&mut map, rng.random_range(0..2)..rng.random_range(3..5)),
            1 => {
                report_fill(&mut directory, &segment, &ownership, step, &filled);
                model.extend(
                    ownership
                        .owners
                        .iter()
                        .map(|(id, owner)| ((*id, step), (filled.clone(), owner.buckets.clone()))),
                );
            }
            2 => {
                let removed = model.extract_if(.., |(id, _), _| *id == connection && rng.random());
                let report = CacheReport::Removed(removed.map(|((_, id), _)| HoldingId(id)).collect());
                directory.handle_report(connection, report, Duration::ZERO);
            }
            _ => {
                directory.remove_worker(connection);
                directory.add_worker(connection);
                model.retain(|(id, _), _| *id != connection);
            }
        }
        directory.advance_tick(&HashSet::new(), Duration::ZERO);
        let missing = directory.get_held_buckets(segment.id, &ownership).find_missing_buckets(&needed);
        for (&id, owner) in &ownership.owners {
            for bucket in owner.buckets.iterate_buckets() {
                let holdings = model.range((id, 0)..(id, u64::MAX)).map(|(_, holding)| holding);
                let is_held = |column| {
                    holdings
                        .clone()
                        .any(|(columns, buckets)| columns.contains(column) && buckets.contains_bucket(bucket))
                };
                assert_eq!(missing.contains_bucket(bucket), !needed.iter().all(is_held));
            }
        }
        let runs =
            directory.list_replicas(needed.iter().map(|column| (segment.id, std::slice::from_ref(column))));
        assert!(runs.iter().flat_map(|(run, _)| run.clone()).eq(0..BUCKET_COUNT as u16));
        for (run, replicas) in runs {
            for bucket in [run.start, run.end - 1] {
                let is_replica = |&id: &ConnectionId| {
                    let holdings = model.range((id, 0)..(id, u64::MAX)).map(|(_, holding)| holding);
                    needed.iter().all(|column| {
                        holdings.clone().any(|(columns, buckets)| {
                            columns.contains(column) && buckets.contains_bucket(bucket)
                        })
                    })
                };
                assert_eq!(replicas, Vec::from_iter((0..4).map(ConnectionId).filter(is_replica)));
            }
        }
        assert_eq!(
            directory.iterate_entries().map(|(_, entry)| entry.disk_bytes).sum::<u64>(),
            model.len() as u64
        );
    }
}

#[test]
fn pieces_that_two_workers_hold_in_part_are_handed_over() {
    let (mut directory, mut map) = (Directory::default(), BucketMap::default());
    (0..2).for_each(|id| directory.add_worker(ConnectionId(id)));
    for id in 0..2 {
        let ownership = build_ownership(&mut map, id..id + 1);
        report_fill(&mut directory, &build_segment([(id as usize, 1)]), &ownership, 0, &[build_column(0)]);
    }
    let ownership = directory.holders.choose_best_holders(build_ownership(&mut map, 0..2));
    let handovers = directory.list_handovers(&ownership).into_iter();
    assert!(handovers.map(|handover| (handover.source.0, handover.receiver.0)).eq([(0, 1), (1, 0)]));
    for id in 0..2 {
        report_fill(&mut directory, &build_segment([(id, 1)]), &ownership, 1 + id as u64, &[build_column(0)]);
    }
    assert!(directory.list_handovers(&ownership).is_empty());
}

#[test]
fn only_a_small_segment_is_cheap_to_fill_instead_of_its_handover() {
    for (disk_bytes, expected) in [(1 << 20, true), (2 << 20, false)] {
        let (mut directory, mut map) = (Directory::default(), BucketMap::default());
        (0..2).for_each(|id| directory.add_worker(ConnectionId(id)));
        let holding = Holding {
            id: HoldingId(0),
            segment_id: build_segment([(0, 1)]).id,
            columns: [build_column(0)].into(),
            buckets: BucketSet::create_full(),
            is_second_replica: false,
            disk_bytes,
        };
        directory.handle_report(ConnectionId(0), CacheReport::Added(vec![holding]), Duration::ZERO);
        let handovers = directory.list_handovers(&build_ownership(&mut map, 1..2));
        assert!(handovers.iter().map(|handover| handover.is_cheap_to_fill).eq([expected]));
    }
}

#[test]
fn a_slow_owner_keeps_only_the_buckets_that_no_other_worker_holds() {
    let (mut directory, mut map, segment) =
        (Directory::default(), BucketMap::default(), build_segment([(0, 1)]));
    (0..2).for_each(|id| directory.add_worker(ConnectionId(id)));
    let mut mapped = Arc::into_inner(build_ownership(&mut map, 0..2)).unwrap();
    mapped.owners.get_mut(&ConnectionId(0)).unwrap().is_slow = true;
    let mapped = Arc::new(mapped);
    for (holder_id, expected_count) in [(None, BUCKET_COUNT / 2), (Some(0), BUCKET_COUNT), (Some(1), 0)] {
        if let Some(id) = holder_id {
            report_fill(
                &mut directory,
                &segment,
                &build_ownership(&mut map, id..id + 1),
                0,
                &[build_column(0)],
            );
        }
        let best = directory.holders.choose_best_holders(mapped.clone());
        assert_eq!(best.owners[&ConnectionId(0)].buckets.count_buckets(), expected_count);
    }
}

#[test]
fn one_of_64_workers_moves_its_share_and_a_manifest_is_requested_once() {
    let (mut directory, mut map, segment) =
        (Directory::default(), BucketMap::default(), build_segment([(0, 1)]));
    (0..65).for_each(|id| directory.add_worker(ConnectionId(id)));
    report_fill(&mut directory, &segment, &build_ownership(&mut map, 0..64), 0, &[build_column(0)]);
    for (node_ids, expected_count) in [(1..64, BUCKET_COUNT / 64), (0..64, 0), (0..65, BUCKET_COUNT / 65)] {
        let held = directory.get_held_buckets(segment.id, &build_ownership(&mut map, node_ids));
        assert_eq!(held.find_missing_buckets(&[build_column(0)]).count_buckets(), expected_count);
    }
    let [Effect::Send(_, CoordinatorMessage::Cache(command))] = &directory.effects[..] else { panic!() };
    assert_eq!(*command, CacheCommand::SendManifest(segment.id));
    assert!(directory.list_segments(&build_layout(0)).is_empty());
    let report = CacheReport::Manifest(segment.id, Some(segment.manifest.encode_manifest()));
    directory.handle_report(ConnectionId(0), report, Duration::ZERO);
    assert_eq!(directory.list_segments(&build_layout(0)).len(), 1);
}

#[test]
fn hot_keys_are_weighted_by_the_rows_that_a_sample_stands_for() {
    let build_sample = |hash, count, weight| {
        (Vec::from_iter((0..1000).map(|row| if row < count { hash } else { row + 10 })), weight)
    };
    let samples = vec![
        build_sample(2, 100, 1_000_000),
        build_sample(1, 500, 200_000),
        build_sample(3, 500, 1000),
        build_sample(4, 5, 1 << 30),
    ];
    let keys = find_hot_keys(samples, 50_000);
    assert!(keys.iter().map(|key| (key.hash, key.estimated_row_count)).eq([(1, 100_000), (2, 100_000)]));
}

const WARM_COST: f64 = 0.3;
const FILL: FillProposal =
    FillProposal { cost: 1.1, disk_bytes: 1, is_mostly_cached: false, may_overdraw: false };

/// Runs queries of cold cost 1 on tables of equal size, with room for `capacity` of them. Returns their mean cost.
fn simulate_policy(table_indexes: impl Iterator<Item = usize>, capacity: usize) -> f64 {
    let (mut policy, mut use_times, mut costs) = (Policy::default(), BTreeMap::new(), Vec::new());
    for (table_index, now) in table_indexes.zip((1..).map(Duration::from_secs)) {
        let demand = Demand::new(&build_layout(table_index), &[], &[Digest::from_value(&0)]);
        policy.record_use(&demand, 1.0 - WARM_COST, now);
        let count_free_bytes =
            |time| (capacity - use_times.values().filter(|&&use_time| use_time >= time).count()) as u64;
        if use_times.contains_key(&table_index) {
            costs.push(WARM_COST);
        } else if policy.is_fill_justified(&demand, FILL, count_free_bytes, now) {
            policy.charge_fill(&demand, FILL.cost);
            costs.push(FILL.cost + WARM_COST);
        } else {
            costs.push(1.0);
            continue;
        }
        use_times.insert(table_index, now);
        let oldest_time = use_times.values().copied().min().filter(|_| use_times.len() > capacity);
        use_times.retain(|_, time| Some(*time) != oldest_time);
    }
    costs.iter().sum::<f64>() / costs.len() as f64
}

#[test]
fn the_policy_fills_what_recurs_and_does_not_thrash() {
    let mut rng = StdRng::seed_from_u64(3);
    assert_eq!(simulate_policy(0..1000, 10), 1.0);
    assert_eq!(simulate_policy([0; 3].into_iter(), 1), (1.0 + (FILL.cost + WARM_COST) + WARM_COST) / 3.0);
    for capacity in [1, 2, 10] {
        for table_count in [3 * capacity, 30 * capacity] {
            let cyclic_cost = simulate_policy((0..table_count).cycle().take(5000), capacity);
            let random_cost = simulate_policy((0..5000).map(|_| rng.random_range(0..table_count)), capacity);
            let max_cost = if table_count == 3 * capacity { 0.8 } else { 1.0 };
            assert!(
                cyclic_cost.max(random_cost) < max_cost,
                "{capacity} of {table_count}: {cyclic_cost}, {random_cost}"
            );
        }
    }
    // The working set changes every 200 queries.
    assert!(simulate_policy((0..2000).map(|index| index / 200 * 2 + index % 2), 2) < 0.4);
}

#[test]
fn a_failed_fill_is_retried_less_and_less_often() {
    let (mut policy, demand) =
        (Policy::default(), Demand::new(&build_layout(0), &[], &[Digest::from_value(&0)]));
    let fill_seconds = (1..1000).filter(|&seconds| {
        let now = Duration::from_secs(seconds);
        policy.record_use(&demand, 1.0, now);
        policy
            .is_fill_justified(&demand, FILL, |_| 1, now)
            .then(|| policy.record_failure(demand.backoff_id, now))
            .is_some()
    });
    assert_eq!(Vec::from_iter(fill_seconds), [2, 12, 52, 212, 852]);
}
