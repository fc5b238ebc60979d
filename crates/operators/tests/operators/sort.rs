use std::collections::HashMap;

use arrow::datatypes::DataType;
use plimsoll_operators::sort::{KeySampler, MAX_RANGE_KEY_BYTES, RangePartitioner, Sort};
use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::plan::SortKey;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Harness, MODES, Mode};
use crate::ordering::{compare_rows, create_ascending_key, draw_key, draw_rows, draw_type};
use crate::tables::{Row, build_batches, list_rows};

struct Case {
    types: Vec<DataType>,
    keys: Vec<SortKey>,
    rows: Vec<Row>,
    random: StdRng,
}

impl Case {
    fn generate(seed: u64, row_counts: &[usize]) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let types: Vec<_> = (0..random.random_range(1..=5)).map(|_| draw_type(&mut random)).collect();
        let keys =
            (0..random.random_range(1..=types.len())).map(|column| draw_key(&mut random, column)).collect();
        let row_count = *row_counts.choose(&mut random).unwrap();
        let rows = draw_rows(&mut random, &types, row_count);
        Self { types, keys, rows, random }
    }

    fn from_rows(types: Vec<DataType>, rows: impl Iterator<Item = Row>) -> Self {
        Self {
            types,
            keys: vec![create_ascending_key(0)],
            rows: rows.collect(),
            random: StdRng::seed_from_u64(0),
        }
    }

    /// Rows with equal keys may come in any order, and the limit may cut between them.
    fn check(&mut self, mode: Mode, limit: Option<u64>) -> NodeMetrics {
        let description = format!("{mode:?}, limit {limit:?}, {:?}, {:?}", self.types, self.keys);
        let harness = Harness::new(mode, 400 << 10, self.random.random());
        let sort = Sort::new(harness.context.clone(), self.types.clone(), self.keys.clone(), limit);
        harness.push_batches(&*sort, &build_batches(&mut self.random, &self.types, &self.rows)).unwrap();
        let actual = list_rows(&harness.drain_source(&*sort.finish()).unwrap());
        drop(sort);

        let mut expected = self.rows.clone();
        expected.sort_by(|left, right| compare_rows(left, right, &self.keys));
        assert_eq!(
            actual.len() as u64,
            limit.unwrap_or(u64::MAX).min(expected.len() as u64),
            "{description}"
        );
        let difference = actual
            .iter()
            .zip(&expected)
            .position(|(left, right)| compare_rows(left, right, &self.keys).is_ne());
        assert_eq!(difference, None, "{description}");
        let mut unmatched_counts = HashMap::<&Row, i64>::new();
        expected.iter().for_each(|row| *unmatched_counts.entry(row).or_default() += 1);
        actual.iter().for_each(|row| *unmatched_counts.entry(row).or_default() -= 1);
        assert!(unmatched_counts.values().all(|&count| count >= 0), "{description}");
        harness.finish()
    }
}

#[test]
fn sort_matches_the_reference_in_every_mode() {
    for seed in 0..150 {
        println!("seed {seed}");
        Case::generate(seed, &[0, 1, 30, 700, 6000, 20_000]).check(MODES[seed as usize % MODES.len()], None);
    }
}

#[test]
fn top_n_matches_the_reference_in_every_mode() {
    for seed in 1000..1200 {
        println!("seed {seed}");
        let mut case = Case::generate(seed, &[5, 6000, 15_000]);
        let limit = *[0, 1, 10, 10, 300, 4000, 100_000].choose(&mut case.random).unwrap();
        case.check(MODES[seed as usize % MODES.len()], Some(limit));
    }
}

#[test]
fn rows_of_many_columns_keep_their_values_in_every_mode() {
    for seed in 3000..3020 {
        let mut case = Case::generate(seed, &[0]);
        let random = &mut case.random;
        case.types = (0..120).map(|_| draw_type(random)).collect();
        case.keys = [70, 3, 70].map(|column| draw_key(random, column)).into();
        case.rows = draw_rows(random, &case.types, 2500);
        case.check(MODES[seed as usize % MODES.len()], [None, Some(30)][seed as usize % 2]);
    }
}

fn generate_permuted_rows(row_count: i128) -> Case {
    let rows = (0..row_count).map(|row| {
        vec![Scalar::Integer(row * 7_368_787 % 1_000_003), Scalar::Text(format!("payload {row}"))]
    });
    Case::from_rows(vec![DataType::Int64, DataType::Utf8View], rows)
}

#[test]
fn counters_show_each_mode() {
    let mut case = generate_permuted_rows(150_000);
    for mode in MODES {
        let metrics = case.check(mode, None);
        assert_eq!(metrics.spilled_bytes > 0, mode != Mode::LargePool, "{mode:?}");
        match mode {
            Mode::LargePool => assert_eq!(metrics.recursion_depth, 0),
            Mode::SmallPool | Mode::AllRefused => assert!(metrics.recursion_depth >= 2, "{metrics:?}"),
            Mode::RandomRefusals | Mode::Revoked => {}
        }
    }
}

#[test]
fn top_n_keeps_little_even_if_every_row_beats_the_cutoff() {
    let mut case =
        Case::from_rows(vec![DataType::Int64], (0..400_000).rev().map(|row| vec![Scalar::Integer(row)]));
    let metrics = case.check(Mode::LargePool, Some(100));
    assert!(metrics.peak_memory_bytes < 1 << 20, "{metrics:?}");
}

#[test]
fn rows_of_several_megabytes_sort_by_their_last_bytes() {
    let lengths = [3 << 20, 10, 100_000, 3 << 20, 0, 600_000];
    let rows =
        (0..30).map(|row| vec![Scalar::Text(format!("{}{}", "x".repeat(lengths[row % 6]), row * 17 % 31))]);
    let mut case = Case::from_rows(vec![DataType::Utf8View], rows);
    for mode in [Mode::LargePool, Mode::AllRefused, Mode::Revoked] {
        case.check(mode, None);
        case.check(mode, Some(25));
    }
}

#[test]
fn a_long_run_of_zero_bytes_does_not_exhaust_the_stack() {
    let rows = (0..3000).map(|row| vec![Scalar::Text(format!("{}{}", "\0".repeat(row * 7 % 3000), row % 2))]);
    Case::from_rows(vec![DataType::Utf8View], rows).check(Mode::LargePool, None);
}

/// Returns the rows of each of `partition_count` sampled ranges.
fn partition_by_range(case: &mut Case, partition_count: usize) -> Vec<Vec<Row>> {
    let sampler = KeySampler::new(&case.keys, 512);
    let batches = build_batches(&mut case.random, &case.types, &case.rows);
    batches.iter().for_each(|batch| sampler.add_batch(batch).unwrap());
    let (row_count, mut sample) = sampler.finish();
    assert_eq!((row_count, sample.len()), (case.rows.len() as u64, case.rows.len().min(512)));
    assert!(sample.iter().all(|key| key.len() <= MAX_RANGE_KEY_BYTES));
    sample.sort();
    let boundaries = (1..partition_count).map(|index| sample[index * sample.len() / partition_count].clone());
    let partitioner = RangePartitioner::new(&case.keys, boundaries.collect());
    let mut partitions = vec![Vec::new(); partition_count];
    for batch in &batches {
        let (rows, partitioning) =
            (list_rows(std::slice::from_ref(batch)), partitioner.partition(batch).unwrap());
        assert_eq!(partitioning.get_all_rows().len(), rows.len());
        for (index, partition) in partitions.iter_mut().enumerate() {
            let members = &partitioning.get_all_rows()[partitioning.get_range(index)];
            partition.extend(members.iter().map(|&row| rows[row as usize].clone()));
        }
    }
    partitions
}

#[test]
fn range_partitions_follow_the_sort_order() {
    for seed in 2000..2200 {
        let mut case = Case::generate(seed, &[1, 100, 2000]);
        let partitions = partition_by_range(&mut case, 7);
        let compare = |left: &&Row, right: &&Row| compare_rows(left, right, &case.keys);
        let bounds: Vec<_> = partitions
            .iter()
            .filter_map(|rows| rows.iter().min_by(compare).zip(rows.iter().max_by(compare)))
            .collect();
        assert!(bounds.windows(2).all(|pair| compare(&pair[0].1, &pair[1].0).is_lt()), "seed {seed}");
    }
}

#[test]
fn sampled_ranges_are_balanced_on_sorted_input() {
    let mut case = Case::from_rows(vec![DataType::Int64], (0..100_000).map(|row| vec![Scalar::Integer(row)]));
    for rows in partition_by_range(&mut case, 4) {
        assert!((18_000..32_000).contains(&rows.len()), "{} rows", rows.len());
    }
}
