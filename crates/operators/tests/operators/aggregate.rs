//! Every aggregate against a reference that collects each group's values.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use plimsoll_expr::{ExactSum, evaluate_constant};
use plimsoll_operators::aggregate::{CompleteAggregate, PartialAggregate};
use plimsoll_operators::pipeline::Operator;
use plimsoll_page::{Batch, hash_rows, mix};
use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, AggregateSpec};
use plimsoll_protocol::{ErrorKind, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::coding::RandomCoder;
use crate::harness::{Harness, MODES, Mode};
use crate::tables::{
    Row, TYPES, assert_same_rows, build_batches, create_value, draw_value, list_rows, normalize_value,
};

pub struct Case {
    pub types: Vec<DataType>,
    pub rows: Vec<Row>,
    pub spec: AggregateSpec,
    /// Whether the partial phase gets coded batches.
    pub is_coded: bool,
}

fn compare_values(left: &Scalar, right: &Scalar) -> Ordering {
    match (left, right) {
        (Scalar::Boolean(a), Scalar::Boolean(b)) => a.cmp(b),
        (Scalar::Integer(a), Scalar::Integer(b)) => a.cmp(b),
        (Scalar::Float(a), Scalar::Float(b)) => f64::from_bits(*a).total_cmp(&f64::from_bits(*b)),
        (Scalar::Text(a), Scalar::Text(b)) => a.cmp(b),
        (Scalar::Binary(a), Scalar::Binary(b)) => a.cmp(b),
        other => panic!("cannot compare {other:?}"),
    }
}

fn finish_float_sum(serialized: Scalar) -> Scalar {
    let (function, sum) =
        (Function::Named("finish_float_sum".into()), Expr::Literal(serialized, DataType::BinaryView));
    evaluate_constant::<usize>(&Expr::build_call(function, vec![sum], DataType::Float64)).unwrap()
}

/// Plain addition sums small multiples of 0.25 exactly in any order. Other floats go through one [`ExactSum`].
fn compute_aggregate(function: AggregateFunction, values: Vec<Scalar>) -> Scalar {
    let add = |sum, value| match (sum, value) {
        (Scalar::Integer(a), Scalar::Integer(b)) => Scalar::Integer(a + b),
        (Scalar::Float(a), Scalar::Float(b)) => {
            Scalar::Float((f64::from_bits(a) + f64::from_bits(b)).to_bits())
        }
        other => panic!("cannot add {other:?}"),
    };
    let floats = values
        .iter()
        .filter_map(|value| if let Scalar::Float(bits) = value { Some(f64::from_bits(*bits)) } else { None });
    let may_round =
        floats.clone().any(|float| float.is_finite() && (float % 0.25 != 0.0 || float.abs() > 1e6));
    let result = match function {
        AggregateFunction::ExactFloatSum if may_round => {
            let (mut sum, mut serialized) = (ExactSum::default(), Vec::new());
            floats.for_each(|float| sum.add(float));
            sum.serialize(&mut serialized);
            Some(finish_float_sum(Scalar::Binary(serialized)))
        }
        AggregateFunction::Count => Some(Scalar::Integer(values.len() as i128)),
        AggregateFunction::Min => values.into_iter().min_by(compare_values),
        AggregateFunction::Max => values.into_iter().max_by(compare_values),
        _ => values.into_iter().reduce(add),
    };
    result.unwrap_or(Scalar::Null)
}

impl Case {
    /// Groups by `key_types`, and applies every applicable function to each of `argument_types`.
    pub fn draw(
        random: &mut StdRng,
        key_types: &[DataType],
        argument_types: &[DataType],
        row_count: usize,
        group_count: u32,
    ) -> Self {
        let draw_row = |index: usize| {
            // NULLs start late, when tables already hold groups.
            let null_probability = if index < row_count / 2 { 0.0 } else { 0.3 };
            let key_index = random.random_range(0..group_count);
            let mut row: Row = key_types
                .iter()
                .map(|key_type| {
                    if random.random_bool(null_probability / 10.0) {
                        Scalar::Null
                    } else {
                        create_value(key_type, key_index)
                    }
                })
                .collect();
            row.extend(
                argument_types.iter().map(|data_type| draw_value(random, data_type, 500, null_probability)),
            );
            row
        };
        let rows = (0..row_count).map(draw_row).collect();
        let mut aggregates = vec![Aggregate { function: AggregateFunction::Count, column: None }];
        for (data_type, column) in argument_types.iter().zip(key_types.len()..) {
            let sum = if data_type.is_floating() {
                AggregateFunction::ExactFloatSum
            } else {
                AggregateFunction::Sum
            };
            let functions = [AggregateFunction::Count, AggregateFunction::Min, AggregateFunction::Max]
                .into_iter()
                .chain(data_type.is_numeric().then_some(sum));
            aggregates.extend(functions.map(|function| Aggregate { function, column: Some(column) }));
        }
        let spec = AggregateSpec { keys: (0..key_types.len()).collect(), aggregates, is_partial: false };
        Self { types: [key_types, argument_types].concat(), rows, spec, is_coded: false }
    }

    fn compute_reference(&self) -> Vec<Row> {
        let mut groups = HashMap::<Row, Vec<&Row>>::new();
        if self.spec.keys.is_empty() {
            groups.insert(Vec::new(), Vec::new());
        }
        for row in &self.rows {
            groups
                .entry(row[..self.spec.keys.len()].iter().map(normalize_value).collect())
                .or_default()
                .push(row);
        }
        let compute_row = |(mut key, rows): (Row, Vec<&Row>)| {
            key.extend(self.spec.aggregates.iter().map(|aggregate| {
                let values = rows.iter().map(|row| {
                    aggregate.column.map_or(Scalar::Boolean(true), |column| normalize_value(&row[column]))
                });
                compute_aggregate(aggregate.function, values.filter(|value| *value != Scalar::Null).collect())
            }));
            key
        };
        groups.into_iter().map(compute_row).collect()
    }

    fn run(&self, harness: &Harness, has_partial_phase: bool, seed: u64) -> Result<Vec<Batch>> {
        let mut batches = build_batches(&mut StdRng::seed_from_u64(seed), &self.types, &self.rows);
        let (mut spec, mut types) = (self.spec.clone(), self.types.clone());
        if has_partial_phase {
            let partial = PartialAggregate::new(&harness.context, &spec, &types);
            let coder = RandomCoder { operator: partial.clone(), seed };
            let operator: &dyn Operator = if self.is_coded { &coder } else { &*partial };
            batches = [harness.push_batches(operator, &batches)?, harness.drain_source(&*partial)?].concat();
            batches.retain(|batch| batch.row_count > 0);
            (types, spec) = (spec.get_output_types(&types), spec.build_merge_spec());
        }
        let complete = CompleteAggregate::new(&harness.context, &spec, &types, 0);
        harness.push_batches(&*complete, &batches)?;
        harness.drain_source(&*complete)
    }

    pub fn check(&self, mode: Mode, has_partial_phase: bool, seed: u64) -> NodeMetrics {
        self.check_in_harness(Harness::new(mode, 256 << 10, seed), has_partial_phase, seed)
    }

    fn check_in_harness(&self, harness: Harness, has_partial_phase: bool, seed: u64) -> NodeMetrics {
        let mode = harness.mode;
        let mut rows = list_rows(&self.run(&harness, has_partial_phase, seed).unwrap());
        for row in &mut rows {
            for (value, aggregate) in row[self.spec.keys.len()..].iter_mut().zip(&self.spec.aggregates) {
                if aggregate.function == AggregateFunction::ExactFloatSum {
                    *value = finish_float_sum(value.clone());
                }
            }
        }
        assert_same_rows(
            &rows,
            &self.compute_reference(),
            &format!("seed {seed}, {mode:?}, {:?}", self.types),
        );
        harness.finish()
    }
}

#[test]
fn computes_every_aggregate_in_every_mode() {
    std::thread::scope(|scope| {
        for (mode, seed) in MODES.into_iter().flat_map(|mode| [mode; 2]).zip(0..) {
            scope.spawn(move || {
                let case = Case::draw(
                    &mut StdRng::seed_from_u64(seed),
                    &[DataType::Int64, DataType::Utf8View],
                    &TYPES,
                    12_000,
                    3000,
                );
                let metrics = case.check(mode, seed % 2 == 0, seed);
                assert_eq!(metrics.spilled_bytes > 0, mode != Mode::LargePool, "{mode:?}");
                assert!(metrics.recursion_depth > 0 || mode != Mode::AllRefused);
            });
        }
    });
}

#[test]
fn groups_by_keys_of_every_type() {
    for (key_type, seed) in TYPES.iter().flat_map(|key_type| [key_type; 5]).zip(100..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut key_types = vec![key_type.clone()];
        key_types.extend((0..seed % 5).map(|_| TYPES.choose(random).unwrap().clone()));
        let argument_type = TYPES.choose(random).unwrap().clone();
        Case::draw(random, &key_types, &[argument_type], 5000, 300).check(
            *MODES.choose(random).unwrap(),
            random.random(),
            seed,
        );
    }
}

#[test]
fn emits_each_group_once_when_hashes_collide_across_spills() {
    const HASH_COUNT: u64 = 16;
    let (random, types) = (&mut StdRng::seed_from_u64(150), [DataType::Int64, DataType::Int64]);
    let mut case = Case::draw(random, &types, &[DataType::Int32], 15_000, 1);
    for (row, key) in case.rows.iter_mut().zip((0..5000).cycle()) {
        // The second column cancels the first in the hash.
        let second_key = mix(key).rotate_left(23) ^ (key % HASH_COUNT);
        row[..2].clone_from_slice(&[key, second_key].map(|key| Scalar::Integer((key as i64).into())));
    }
    let batches = build_batches(random, &case.types, &case.rows);
    let hashes = batches.iter().flat_map(|batch| hash_rows(&batch.columns[..2], batch.row_count));
    assert_eq!(hashes.collect::<HashSet<_>>().len() as u64, HASH_COUNT);
    // The scratch of `Mode::AllRefused` cannot hold the groups of one hash, which is an error.
    for (mode, seed) in MODES.into_iter().filter(|mode| *mode != Mode::AllRefused).zip(150..) {
        assert_eq!(
            case.check(mode, seed % 2 == 1, seed).spilled_bytes > 0,
            mode != Mode::LargePool,
            "{mode:?}"
        );
    }
}

#[test]
fn groups_by_more_keys_than_one_word_of_null_bits() {
    let key_types: Vec<_> = TYPES.into_iter().cycle().take(70).collect();
    Case::draw(&mut StdRng::seed_from_u64(200), &key_types, &[], 3000, 40).check(Mode::LargePool, true, 200);
}

#[test]
fn emits_one_row_without_keys() {
    for (mode, seed) in MODES.into_iter().zip(300..) {
        for row_count in [0, 1, 9000] {
            Case::draw(&mut StdRng::seed_from_u64(seed), &[], &TYPES, row_count, 1).check(
                mode,
                seed % 2 == 0,
                seed,
            );
        }
    }
}

#[test]
fn bypasses_the_partial_table_when_groups_do_not_repeat() {
    let case =
        Case::draw(&mut StdRng::seed_from_u64(400), &[DataType::Int64], &[DataType::Int32], 400_000, 1 << 22);
    let harness = Harness::new(Mode::LargePool, 0, 400);
    let partial = PartialAggregate::new(&harness.context, &case.spec, &case.types);
    let early = harness
        .push_batches(&*partial, &build_batches(&mut StdRng::seed_from_u64(0), &case.types, &case.rows))
        .unwrap();
    assert!(early.iter().map(|batch| batch.row_count).sum::<usize>() > 200_000);
    case.check(Mode::LargePool, true, 400);
}

/// The first key drifts through zero and far beyond any direct table, jumps back, and late in the input becomes NULL.
#[test]
fn groups_by_small_integer_ranges_that_move() {
    const ROW_COUNT: i128 = 300_000;
    let key_types = [DataType::Int64, DataType::Int16];
    std::thread::scope(|scope| {
        for (mode, seed) in MODES.into_iter().zip(450..) {
            let mut case = Case::draw(
                &mut StdRng::seed_from_u64(seed),
                &key_types,
                &[DataType::Int64],
                ROW_COUNT as usize,
                1,
            );
            for (row, index) in case.rows.iter_mut().zip(0..) {
                let is_null = index > ROW_COUNT / 10 * 9 && index % 97 == 0;
                row[0] = if is_null {
                    Scalar::Null
                } else {
                    Scalar::Integer(index % (ROW_COUNT / 3 * 2) / 1000 - 20)
                };
                row[1] = Scalar::Integer(index * index % 7 * 300 - 1000);
            }
            scope.spawn(move || case.check(mode, true, seed));
        }
    });
}

#[test]
fn holds_rows_that_do_not_collapse_in_pages_instead_of_tables() {
    const ROW_COUNT: usize = 1_500_000;
    let spec = AggregateSpec {
        keys: vec![0],
        aggregates: vec![Aggregate { function: AggregateFunction::Count, column: None }],
        is_partial: false,
    };
    // The last third of the rows repeat the first third.
    let keys = Int64Array::from_iter_values((0..ROW_COUNT as u64).map(|row| mix(row % 1_000_000) as i64));
    let batches = Batch::new(vec![Arc::new(keys)], ROW_COUNT).split_to_limits();
    let harness = Harness::new(Mode::LargePool, 0, 0);
    let aggregate = CompleteAggregate::new(&harness.context, &spec, &[DataType::Int64], 0);
    harness.push_batches(&*aggregate, &batches).unwrap();
    let held_bytes = harness.context.reservation.get_consumer_bytes();
    assert_eq!(count_groups_by_size(&harness, &aggregate), HashMap::from([(1, 500_000), (2, 500_000)]));
    // A table takes at least 36 bytes a group.
    assert!(2 * held_bytes < 36 * 1_000_000, "{held_bytes} bytes");
}

/// Drains an aggregation whose second column is a count.
fn count_groups_by_size(harness: &Harness, aggregate: &CompleteAggregate) -> HashMap<i64, usize> {
    let mut group_counts = HashMap::new();
    for batch in harness.drain_source(aggregate).unwrap() {
        let sizes = batch.columns[1].as_primitive::<Int64Type>().values();
        sizes.iter().for_each(|&size| *group_counts.entry(size).or_default() += 1);
    }
    group_counts
}

/// The rows take twice the pool, and a table of the groups would not fit either.
#[test]
fn compacts_buffered_rows_instead_of_spilling_them() {
    const ROW_COUNT: usize = 4_000_000;
    let aggregates = vec![Aggregate { function: AggregateFunction::Count, column: None }];
    let spec = AggregateSpec { keys: vec![0], aggregates, is_partial: false };
    let keys = (0..ROW_COUNT as u64).map(|row| mix(row / 100_000 * 10_000 + row % 10_000) as i64);
    let batches = Batch::new(vec![Arc::new(Int64Array::from_iter_values(keys))], ROW_COUNT).split_to_limits();
    let harness = Harness::new(Mode::SmallPool, 16 << 20, 0);
    let aggregate = CompleteAggregate::new(&harness.context, &spec, &[DataType::Int64], 0);
    batches.chunks(1).for_each(|batches| drop(harness.push_batches(&*aggregate, batches).unwrap()));
    assert_eq!(count_groups_by_size(&harness, &aggregate), HashMap::from([(10, ROW_COUNT / 10)]));
    drop(aggregate);
    let spilled_bytes = harness.finish().spilled_bytes;
    assert!(spilled_bytes < 4 << 20, "{spilled_bytes} bytes");
}

#[test]
fn spills_string_states_larger_than_memory() {
    for (mode, seed) in MODES.into_iter().zip(500..) {
        let mut case = Case::draw(
            &mut StdRng::seed_from_u64(seed),
            &[DataType::Int32],
            &[DataType::Utf8View],
            2000,
            1000,
        );
        for (index, row) in case.rows.iter_mut().enumerate() {
            row[1] = Scalar::Text(format!("{:04}", index * 7919 % 2000).repeat(if index % 500 == 0 {
                400_000
            } else {
                2500
            }));
        }
        assert_eq!(
            case.check(mode, seed % 2 == 0, seed).spilled_bytes > 0,
            mode != Mode::LargePool,
            "{mode:?}"
        );
    }
}

#[test]
fn fails_when_a_sum_exceeds_38_digits() {
    for row_count in [2, 40] {
        let mut case =
            Case::draw(&mut StdRng::seed_from_u64(600), &[], &[DataType::Decimal128(38, 0)], row_count, 1);
        case.rows.fill(vec![Scalar::Integer(6 * 10i128.pow(37))]);
        assert_eq!(
            case.run(&Harness::new(Mode::LargePool, 0, 0), true, 0).unwrap_err().kind,
            ErrorKind::NumericOverflow
        );
    }
}

/// Later strings exceed the key fields that the first batch chose, and some differ only in trailing zero bytes.
#[test]
fn groups_by_strings_of_every_length() {
    for first_max_length in 0..42 {
        let random = &mut StdRng::seed_from_u64(first_max_length as u64);
        let mut case = Case::draw(random, &[DataType::BinaryView, DataType::Int16], &[], 6000, 2);
        for (row, index) in case.rows.iter_mut().zip(0..).filter(|(row, _)| row[0] != Scalar::Null) {
            let mut bytes =
                vec![0; random.random_range(0..=if index < 3000 { first_max_length } else { 50 })];
            if let Some(byte) = bytes.get_mut(random.random_range(0..50)) {
                *byte = 0xFF;
            }
            row[0] = Scalar::Binary(bytes);
        }
        case.check(Mode::LargePool, first_max_length % 2 == 0, 800);
    }
}

#[test]
fn one_lane_aggregates_with_and_without_partitioning() {
    for (mode, seed) in MODES.into_iter().zip(9000..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let argument_types = [DataType::Int64, DataType::Utf8View];
        // The last case outgrows the table of all partitions.
        for (key_types, row_count, group_count) in [
            (&[][..], 0, 1),
            (&[], 9000, 1),
            (&[DataType::Utf8View], 20_000, 3000),
            (&[DataType::Int64], 120_000, 1 << 22),
        ] {
            let case = Case::draw(random, key_types, &argument_types, row_count, group_count);
            case.check_in_harness(Harness::new(mode, 256 << 10, seed).with_one_lane(), false, seed);
        }
    }
}
