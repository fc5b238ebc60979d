//! Partial aggregation of keys and arguments whose ranges change, and how many rows and bytes it needs.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use plimsoll_operators::aggregate::PartialAggregate;
use plimsoll_page::{Batch, mix};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, AggregateSpec};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::aggregate::Case;
use crate::harness::{Harness, MODES, Mode};
use crate::tables::{TYPES, create_value};

const INTEGER_TYPES: [DataType; 5] =
    [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(38, 2), DataType::Date32];

/// Returns a column of about `distinct_count` values at a time. Its range may drift, jump and gain NULLs.
fn draw_changing_column(
    random: &mut StdRng,
    data_type: &DataType,
    distinct_count: u32,
    row_count: usize,
) -> Vec<Scalar> {
    let origins =
        [0, 0, 0, -50, 20_000, 1 << 40, -1 << 60, i64::MIN.into(), i128::from(i64::MAX) - 9, 1 << 90];
    let origin = *origins.choose(random).unwrap();
    let step = *[1, 1, 1, 7, 1 << 20].choose(random).unwrap();
    let drift = *[0, 0, 1, -1, 40, -40].choose(random).unwrap();
    let jump = *[0, 0, 300, -1 << 14, 1 << 50].choose(random).unwrap();
    let null_probability = *[0.0, 0.0, 0.01, 0.5, 1.0].choose(random).unwrap();
    let (jump_row, null_row, are_nulls_early) =
        (random.random_range(0..row_count), random.random_range(0..row_count), random.random_bool(0.5));
    let draw_value = |row: usize| {
        let index = random.random_range(0..distinct_count);
        let value = origin
            + step * (i128::from(index) + drift * (row / 1000) as i128)
            + i128::from(row > jump_row) * jump;
        match data_type {
            _ if (row < null_row) == are_nulls_early && random.random_bool(null_probability) => Scalar::Null,
            DataType::Int16 => Scalar::Integer((value as i16).into()),
            DataType::Int32 | DataType::Date32 => Scalar::Integer((value as i32).into()),
            DataType::Int64 => Scalar::Integer((value as i64).into()),
            DataType::Decimal128(..) => Scalar::Integer(value),
            _ => create_value(data_type, index + (row / 4000) as u32),
        }
    };
    (0..row_count).map(draw_value).collect()
}

fn check_changing_ranges(seed: u64, is_coded: bool) {
    const ROW_COUNT: usize = 20_000;
    let random = &mut StdRng::seed_from_u64(seed);
    let key_choices = [&TYPES[..], &INTEGER_TYPES].concat();
    let key_types: Vec<_> = (0..seed % 4).map(|_| key_choices.choose(random).unwrap().clone()).collect();
    let argument_types: Vec<_> =
        (0..seed % 3).map(|_| INTEGER_TYPES.choose(random).unwrap().clone()).collect();
    let mut case = Case::draw(random, &key_types, &argument_types, ROW_COUNT, 1);
    case.spec.aggregates.retain(|_| key_types.is_empty() || random.random_bool(0.6));
    for (column, data_type) in case.types.iter().enumerate() {
        let distinct_count = *[1, 3, 3, 20, 20, 200, 3000].choose(random).unwrap();
        let values = draw_changing_column(random, data_type, distinct_count, ROW_COUNT);
        case.rows.iter_mut().zip(values).for_each(|(row, value)| row[column] = value);
    }
    case.is_coded = is_coded;
    case.check(*MODES.get(seed as usize % 7).unwrap_or(&Mode::LargePool), true, seed);
}

fn check_many_changing_ranges(is_coded: bool) {
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || {
                (0..60).for_each(|index| check_changing_ranges(first_seed * 100_000 + index, is_coded))
            });
        }
    });
}

#[test]
fn aggregates_keys_and_arguments_whose_ranges_change() {
    check_many_changing_ranges(false);
}

#[test]
fn computes_the_same_groups_from_every_coding_and_selection() {
    check_many_changing_ranges(true);
}

/// A count and two sums of 24-bit terms fill one word, which is full after 16 or 32 rows. Terms of `2^23` leave a slot
/// with no bit but its carries, and the hot group exceeds those too.
#[test]
fn keeps_narrow_states_exact_when_their_carries_overflow() {
    for (term, hot_row_count) in [(1 << 23, 0), ((1 << 24) - 1, 300_000)] {
        let random = &mut StdRng::seed_from_u64(0);
        let mut case = Case::draw(random, &[DataType::Int32], &[const { DataType::Int64 }; 2], 0, 1);
        case.spec
            .aggregates
            .retain(|aggregate| aggregate.column.is_none() || aggregate.function == AggregateFunction::Sum);
        let spread_keys = (0..30_000).map(|row| 256 + mix(row) % 30_000);
        let keys = spread_keys.chain((0..256 * 128).map(|row| row % 256)).chain(vec![7; hot_row_count]);
        case.rows = keys.map(|key| [key.into(), term, term].map(Scalar::Integer).into()).collect();
        case.check(Mode::LargePool, true, 0);
    }
}

/// Most groups have a row or two, and some have hundreds or thousands. Arguments are at the bounds of their widths.
#[test]
fn keeps_narrow_states_exact_when_they_overflow() {
    let check_seed = |seed: u64| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &[DataType::Int32], &[const { DataType::Int64 }; 2], 0, 1);
        case.spec.aggregates.retain(|aggregate| match aggregate.function {
            AggregateFunction::Sum => true,
            _ => aggregate.column.is_none() || random.random_ratio(1, 4),
        });
        let mut draw_bounds = || {
            let magnitude = (1i128 << random.random_range(0..34)) + random.random_range(-1..=0);
            (*[0, 0, -magnitude, magnitude].choose(random).unwrap(), magnitude)
        };
        let (bounds, null_probability) = ([draw_bounds(), draw_bounds()], [0.0, 0.0, 0.3][seed as usize % 3]);
        let draw_row = |index: usize| {
            let key = match index % 10 {
                0 => random.random_range(0..30_000),
                1 => 1000 * random.random_range(0..20),
                _ => 7,
            };
            let mut draw_argument = |(min, max)| match random.random_bool(null_probability) {
                true => Scalar::Null,
                false => Scalar::Integer(*[min, max, max].choose(random).unwrap()),
            };
            vec![Scalar::Integer(key), draw_argument(bounds[0]), draw_argument(bounds[1])]
        };
        case.rows = (0..30_000).map(draw_row).collect();
        case.is_coded = seed % 2 == 1;
        case.check(*MODES.get(seed as usize / 4).unwrap_or(&Mode::LargePool), true, seed);
    };
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || (first_seed..60).step_by(4).for_each(check_seed));
        }
    });
}

/// Thousands of keys are spread over their type, and the terms of their sums have up to 84 bits.
#[test]
fn sums_wide_values_by_sparse_keys_exactly() {
    let key_types = [DataType::Int16, DataType::Int32, DataType::Int64];
    for seed in 0..24 {
        let (random, key_type) = (&mut StdRng::seed_from_u64(seed), &key_types[seed as usize % 3]);
        let mut case =
            Case::draw(random, std::slice::from_ref(key_type), &[DataType::Decimal128(38, 2)], 0, 1);
        case.spec
            .aggregates
            .retain(|aggregate| aggregate.column.is_none() || aggregate.function == AggregateFunction::Sum);
        let magnitude = 1i128 << *[52, 53, 54, 62, 63, 64, 84].choose(random).unwrap();
        let (min, null_probability) =
            (*[0, -magnitude, magnitude - 99].choose(random).unwrap(), [0.0, 0.1][seed as usize / 3 % 2]);
        let (key_shift, key_count) =
            (64 - 8 * key_type.primitive_width().unwrap(), *[150, 2000].choose(random).unwrap());
        let draw_row = |_| {
            let key = mix(random.random_range(0..key_count) * random.random_range(0..2)) as i64 >> key_shift;
            let value = *[min, magnitude - 1, random.random_range(min..magnitude)].choose(random).unwrap();
            let mut draw_null = |value| {
                if random.random_bool(null_probability) { Scalar::Null } else { Scalar::Integer(value) }
            };
            vec![draw_null(key.into()), draw_null(value)]
        };
        case.rows = (0..30_000).map(draw_row).collect();
        case.is_coded = seed >= 12;
        case.check(Mode::LargePool, true, seed);
    }
}

/// A count, two sums and a maximum of 15 to 17 bits take one word, although some groups have thousands of rows.
#[test]
fn widens_only_the_states_of_large_groups() {
    const GROUP_COUNT: u64 = 200_000;
    let rows = 0..2_000_000;
    let build_column = |get_value: &dyn Fn(u64) -> u64| {
        Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| get_value(row) as i64))) as ArrayRef
    };
    let columns = vec![
        build_column(&|row| mix(row) % if row % 2 == 0 { GROUP_COUNT } else { 500 }),
        build_column(&|row| mix(!row) % 30_000),
        build_column(&|row| mix(row << 32) % 25_000),
        build_column(&|row| mix(mix(row)) % 90_000),
    ];
    let functions = [AggregateFunction::Sum, AggregateFunction::Sum, AggregateFunction::Max];
    let mut aggregates = vec![Aggregate { function: AggregateFunction::Count, column: None }];
    aggregates
        .extend((1..).zip(functions).map(|(column, function)| Aggregate { function, column: Some(column) }));
    let spec = AggregateSpec { keys: vec![0], aggregates, is_partial: true };
    let harness = Harness::new(Mode::LargePool, 0, 0).with_one_lane();
    let aggregate = PartialAggregate::new(&harness.context, &spec, &[const { DataType::Int64 }; 4]);
    let batches = Batch::new(columns, rows.end as usize).split_to_limits();
    let output =
        [harness.push_batches(&*aggregate, &batches).unwrap(), harness.drain_source(&*aggregate).unwrap()];
    drop(aggregate);
    let counts: Vec<i64> = output
        .iter()
        .flatten()
        .flat_map(|batch| batch.columns[1].as_primitive::<Int64Type>().values())
        .copied()
        .collect();
    assert_eq!(counts.iter().sum::<i64>(), rows.end as i64);
    assert!(counts.len() as u64 <= GROUP_COUNT, "{} state rows", counts.len());
    let peak_bytes = harness.finish().peak_memory_bytes;
    assert!(peak_bytes < 10 * GROUP_COUNT, "{peak_bytes} bytes");
}

/// In half of the cases the terms cancel, so that a lost low bit changes the result.
#[test]
fn sums_floats_of_changing_magnitudes_exactly() {
    const ROW_COUNT: usize = 12_000;
    for seed in 0..48 {
        let random = &mut StdRng::seed_from_u64(seed);
        let argument_types = vec![DataType::Float64; 1 + seed as usize % 3 * 2];
        let mut case = Case::draw(random, &[DataType::Int16], &argument_types, ROW_COUNT, 20);
        case.spec.aggregates.retain(|aggregate| aggregate.function == AggregateFunction::ExactFloatSum);
        let (lowest, spread) =
            (*[0, 160, 1000, 1000, 1750].choose(random).unwrap(), *[1, 30, 150].choose(random).unwrap());
        for (index, row) in case.rows.iter_mut().enumerate() {
            for value in row[1..].iter_mut().filter(|value| **value != Scalar::Null) {
                let exponent = lowest
                    + (spread + random.random_range(-spread..=spread) * index as i64 / ROW_COUNT as i64) / 2;
                let bits = random.random::<u64>() & !(0x7ff << 52) | (exponent as u64) << 52;
                *value = Scalar::Float(if index % 50 == 7 { 0 } else { bits });
            }
        }
        let negate = |value: &Scalar| {
            if let Scalar::Float(bits) = value { Scalar::Float(bits ^ 1 << 63) } else { value.clone() }
        };
        let negated_rows: Vec<_> =
            case.rows.iter().filter(|_| seed % 2 == 0).map(|row| row.iter().map(negate).collect()).collect();
        case.rows.extend(negated_rows);
        case.check(if seed % 8 == 7 { Mode::Revoked } else { Mode::LargePool }, true, seed);
    }
}

/// The count and the sum fill one word, and the hot group has many times the rows that its slot holds.
#[test]
fn keeps_counts_and_sums_exact_when_packed_fields_overflow() {
    for (sign, seed) in [(1, 700), (-1, 701)] {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &[DataType::Int32], &[DataType::Int64], 150_000, 1);
        case.spec
            .aggregates
            .retain(|aggregate| aggregate.column.is_none() || aggregate.function == AggregateFunction::Sum);
        for row in &mut case.rows {
            let key = if random.random() { 7 } else { random.random_range(0..30_000) };
            *row = vec![Scalar::Integer(key), Scalar::Integer(sign * random.random_range(0..1 << 38))];
        }
        case.check(Mode::LargePool, true, seed);
    }
}

/// Rows of two keys, whose groups are counted.
struct CountedKeys {
    batches: Vec<Batch>,
    row_count: usize,
    group_count: usize,
}

impl CountedKeys {
    fn generate(row_count: usize, get_keys: impl Fn(u64) -> [u64; 2]) -> Self {
        let keys: Vec<_> = (0..row_count as u64).map(get_keys).collect();
        let build_column = |index: usize| {
            Arc::new(Int64Array::from_iter_values(keys.iter().map(|key| key[index] as i64))) as ArrayRef
        };
        let batches = Batch::new(vec![build_column(0), build_column(1)], row_count).split_to_limits();
        Self { batches, row_count, group_count: HashSet::<_>::from_iter(keys).len() }
    }

    fn create_aggregate(harness: &Harness) -> Arc<PartialAggregate> {
        let aggregates = vec![Aggregate { function: AggregateFunction::Count, column: None }];
        let spec = AggregateSpec { keys: vec![0, 1], aggregates, is_partial: true };
        PartialAggregate::new(&harness.context, &spec, &[DataType::Int64, DataType::Int64])
    }

    /// Checks that `output` counts every row, and returns its rows for each group.
    fn measure_duplication(&self, output: &[Batch]) -> f64 {
        let counts = output.iter().flat_map(|batch| batch.columns[2].as_primitive::<Int64Type>().values());
        assert_eq!(counts.clone().sum::<i64>(), self.row_count as i64);
        counts.count() as f64 / self.group_count as f64
    }

    /// Returns the output rows and the peak bytes for each group.
    fn measure_aggregation(&self) -> (f64, f64) {
        let harness = Harness::new(Mode::LargePool, 0, 0);
        let aggregate = Self::create_aggregate(&harness);
        let output = [
            harness.push_batches(&*aggregate, &self.batches).unwrap(),
            harness.drain_source(&*aggregate).unwrap(),
        ];
        drop(aggregate);
        (
            self.measure_duplication(&output.concat()),
            harness.finish().peak_memory_bytes as f64 / self.group_count as f64,
        )
    }
}

#[test]
fn shares_dense_groups_between_lanes_in_any_input_order() {
    for get_day in [|row| row / 20_000, |row: u64| mix(!row) % 100] {
        let input = CountedKeys::generate(2_000_000, |row| [mix(row) % 2000, get_day(row)]);
        let (duplication, group_bytes) = input.measure_aggregation();
        assert!(
            duplication < 1.3 && group_bytes < 12.0,
            "{duplication} rows and {group_bytes} bytes a group"
        );
    }
}

#[test]
fn codes_a_few_integers_of_a_wide_range_by_a_dictionary() {
    let input = CountedKeys::generate(1_000_000, |row| [mix(row) % 20_000, mix(mix(!row) % 5)]);
    let (duplication, group_bytes) = input.measure_aggregation();
    assert!(duplication < 1.3 && group_bytes < 12.0, "{duplication} rows and {group_bytes} bytes a group");
}

#[test]
fn shares_sparse_groups_between_lanes() {
    for (group_count, max_duplication) in [(5000, 1.0), (200_000, 2.0)] {
        let input = CountedKeys::generate(2_000_000, |row| [mix(mix(row) % group_count), 0]);
        let (duplication, _) = input.measure_aggregation();
        assert!(duplication <= max_duplication, "{duplication} rows for each of {group_count} groups");
    }
}

/// Each batch alone suits a dictionary.
#[test]
fn gives_up_dictionaries_that_small_batches_keep_filling() {
    let mut input = CountedKeys::generate(1_000_000, |row| [mix(mix(row) % 20_000), 0]);
    let split_batch =
        |batch: Batch| (0..batch.row_count).step_by(64).map(move |start| batch.slice(start..start + 64));
    input.batches = input.batches.into_iter().flat_map(split_batch).collect();
    let (duplication, _) = input.measure_aggregation();
    assert!(duplication < 5.0, "{duplication} rows a group, of 50 in the input");
}

/// The groups of all aggregations take five times the pool, but those of one day fit.
#[test]
fn keeps_aggregating_sorted_input_while_many_tables_compete_for_memory() {
    let input = CountedKeys::generate(2_000_000, |row| [mix(row) % 4000, row / 40_000]);
    let harness = Harness::new(Mode::SmallPool, 5 << 20, 0);
    let mut aggregates: Vec<_> =
        (0..16).map(|_| (CountedKeys::create_aggregate(&harness), Vec::new())).collect();
    for batches in input.batches.chunks(4) {
        for (aggregate, output) in &mut aggregates {
            output.extend(harness.push_batches(&**aggregate, batches).unwrap());
        }
    }
    for (aggregate, output) in aggregates {
        let duplication =
            input.measure_duplication(&[output, harness.drain_source(&*aggregate).unwrap()].concat());
        assert!(duplication < 2.5, "{duplication} rows a group, of 10 in the input");
    }
    harness.finish();
}
