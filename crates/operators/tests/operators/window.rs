use arrow::datatypes::DataType;
use plimsoll_expr::{ExactSum, MAX_ROW_BYTES};
use plimsoll_operators::window::{RankFilter, Window};
use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, SortKey};
use plimsoll_protocol::window::{
    Frame, FrameBound, OrderedAggregate, RankFilterSpec, WindowFunction, WindowSpec,
};
use plimsoll_protocol::{ErrorKind, Result};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::harness::{Harness, MODES, Mode};
use crate::ordering::{compare_rows, create_ascending_key, draw_key, draw_rows, draw_type};
use crate::tables::{Row, assert_same_rows, build_batches, list_rows};
use crate::window_reference::compute_reference;

// The columns of a random table.
const PARTITION: usize = 0;
const ORDER: usize = 1;
const START_BOUND: usize = 2;
const END_BOUND: usize = 3;
const UNIQUE: usize = 4;
const INTEGER: usize = 5;
const FLOAT: usize = 6;
const VALUE: usize = 7;
const DEFAULT: usize = 8;
const PADDING: usize = 9;

const WHOLE_PARTITION: Frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded };

fn run_window(
    mode: Mode,
    types: &[DataType],
    rows: &[Row],
    spec: &WindowSpec,
) -> Result<(Vec<Row>, NodeMetrics)> {
    let harness = Harness::new(mode, 600 << 10, rows.len() as u64);
    let window = Window::new(harness.context.clone(), types, spec);
    harness.push_batches(&*window, &build_batches(&mut StdRng::seed_from_u64(0), types, rows))?;
    let source = window.finish();
    let batches = harness.drain_source(&*source)?;
    for batch in &batches {
        let actual_types: Vec<_> = batch.columns.iter().map(|column| column.data_type().clone()).collect();
        assert_eq!(actual_types, spec.get_output_types(types));
        assert!(batch.compute_row_bytes().into_iter().all(|bytes| bytes <= source.get_max_row_bytes()));
    }
    drop((window, source));
    Ok((list_rows(&batches), harness.finish()))
}

fn check_window(mode: Mode, types: &[DataType], rows: &[Row], spec: &WindowSpec) -> NodeMetrics {
    let (mut actual, metrics) = run_window(mode, types, rows, spec).unwrap();
    let mut expected = compute_reference(rows, spec);
    for (function, column) in spec.functions.iter().zip(types.len()..) {
        if matches!(function, WindowFunction::Ordered(_)) {
            // Any of the first peers may hold the result, so it is compared by partition.
            let select = |rows: &mut Vec<Row>| -> Vec<Row> {
                let take = |row: &mut Row| {
                    vec![row[PARTITION].clone(), std::mem::replace(&mut row[column], Scalar::Null)]
                };
                rows.iter_mut().map(take).filter(|row| row[1] != Scalar::Null).collect()
            };
            assert_same_rows(&select(&mut actual), &select(&mut expected), &format!("{mode:?} {function:?}"));
        } else if let WindowFunction::Aggregate { aggregate, .. } = function
            && aggregate.function == AggregateFunction::ExactFloatSum
        {
            actual.iter_mut().chain(&mut expected).for_each(|row| canonicalize_sum(&mut row[column]));
        }
    }
    assert_same_rows(&actual, &expected, &format!("{mode:?} {types:?} {spec:?}"));
    metrics
}

/// Equal sums serialize equally once a tiny and a huge term have forced them into the wide form.
fn canonicalize_sum(value: &mut Scalar) {
    if let Scalar::Binary(bytes) = value {
        let mut sum = ExactSum::default();
        [f64::from_bits(1), f64::MAX].into_iter().for_each(|term| sum.add(term));
        sum.merge_serialized(bytes);
        bytes.clear();
        sum.serialize(bytes);
    }
}

fn create_aggregate(function: AggregateFunction, column: usize, frame: Frame) -> WindowFunction {
    WindowFunction::Aggregate { aggregate: Aggregate { function, column: Some(column) }, frame }
}

fn draw_offset(random: &mut StdRng) -> i64 {
    *[0, 1, 3, 40, 300, i64::MAX].choose(random).unwrap() * *[-1, 1].choose(random).unwrap()
}

/// Unless `is_order_total`, the result does not depend on the order of peers.
fn draw_function(random: &mut StdRng, is_order_total: bool) -> WindowFunction {
    let [start, end] = [START_BOUND, END_BOUND].map(|bound_column| match random.random_range(0..6) {
        0 => FrameBound::Unbounded,
        1 => FrameBound::Groups(0),
        2 => FrameBound::Groups(draw_offset(random)),
        3 | 4 if is_order_total => FrameBound::Rows(draw_offset(random)),
        _ => FrameBound::Value { key_column: ORDER, bound_column },
    });
    let frame = Frame { start, end };
    let mut functions = vec![
        WindowFunction::Rank,
        WindowFunction::DenseRank,
        WindowFunction::PercentRank,
        WindowFunction::CumulativeDistribution,
        WindowFunction::Aggregate {
            aggregate: Aggregate { function: AggregateFunction::Count, column: None },
            frame,
        },
        create_aggregate(AggregateFunction::Count, VALUE, frame),
        create_aggregate(AggregateFunction::Sum, INTEGER, frame),
        create_aggregate(AggregateFunction::ExactFloatSum, FLOAT, frame),
        create_aggregate(AggregateFunction::Min, VALUE, frame),
        create_aggregate(AggregateFunction::Max, VALUE, frame),
        create_aggregate(AggregateFunction::Min, UNIQUE, frame),
    ];
    if is_order_total {
        functions.extend([
            WindowFunction::RowNumber,
            WindowFunction::Ntile { bucket_count: *[1, 7, 100_000].choose(random).unwrap() },
            WindowFunction::Shift {
                column: VALUE,
                offset: draw_offset(random),
                default_column: random.random::<bool>().then_some(DEFAULT),
            },
            WindowFunction::NthValue { column: VALUE, index: draw_offset(random).unsigned_abs(), frame },
            WindowFunction::LastValue { column: PADDING, frame },
        ]);
    }
    *functions.choose(random).unwrap()
}

/// Draws a type whose equal values are identical once normalized, so that any of them is the right result.
fn draw_value_type(random: &mut StdRng) -> DataType {
    std::iter::repeat_with(|| draw_type(random))
        .find(|data_type| !matches!(data_type, DataType::Interval(_)))
        .unwrap()
}

/// Wide rows make small blocks, so that partitions and frames span many of them.
fn draw_table(random: &mut StdRng, order_key: SortKey) -> (Vec<DataType>, Vec<Row>) {
    let (value_type, row_count) = (draw_value_type(random), *[0, 1, 50, 900, 900].choose(random).unwrap());
    let mut types = vec![DataType::Int64; PADDING + 1];
    (types[PARTITION], types[FLOAT], types[PADDING]) =
        (draw_type(random), DataType::Float64, DataType::Utf8View);
    (types[VALUE], types[DEFAULT]) = (value_type.clone(), value_type);
    let mut rows = draw_rows(random, &types, row_count);
    let (key_count, padding_bytes) =
        (*[3, 100, 5000].choose(random).unwrap(), *[0, 4000].choose(random).unwrap());
    let offsets = [(); 2].map(|()| {
        draw_offset(random).clamp(-10_000, 10_000) as i128 * if order_key.is_descending { -1 } else { 1 }
    });
    for (index, row) in rows.iter_mut().enumerate() {
        let key = random.random_bool(0.95).then(|| random.random_range(0..key_count));
        for (column, offset) in
            [(ORDER, 0), (START_BOUND, offsets[0].min(offsets[1])), (END_BOUND, offsets[0].max(offsets[1]))]
        {
            row[column] = key.map_or(Scalar::Null, |key| Scalar::Integer(key + offset));
        }
        row[UNIQUE] = Scalar::Integer(index as i128);
        row[PADDING] = Scalar::Text(format!("{index}{}", "-".repeat(padding_bytes)));
    }
    (types, rows)
}

#[test]
fn window_functions_match_the_reference_in_every_mode() {
    for seed in 0..200 {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (order_key, is_order_total) = (draw_key(random, ORDER), random.random_bool(0.7));
        let (types, rows) = draw_table(random, order_key);
        let spec = WindowSpec {
            partition_keys: random.random_bool(0.6).then_some(PARTITION).into_iter().collect(),
            order_keys: [order_key]
                .into_iter()
                .chain(is_order_total.then(|| draw_key(random, UNIQUE)))
                .collect(),
            functions: (0..6).map(|_| draw_function(random, is_order_total)).collect(),
        };
        check_window(MODES[seed as usize % MODES.len()], &types, &rows, &spec);
    }
}

#[test]
fn rows_of_many_columns_keep_their_values_in_every_mode() {
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let order_keys = vec![draw_key(random, ORDER), draw_key(random, UNIQUE)];
        let (mut types, mut rows) = draw_table(random, order_keys[0]);
        let added_types: Vec<_> = (0..100).map(|_| draw_type(random)).collect();
        let added_rows = draw_rows(random, &added_types, rows.len());
        rows.iter_mut().zip(added_rows).for_each(|(row, added)| row.extend(added));
        types.extend(added_types);
        let functions = (0..3).map(|_| draw_function(random, true)).collect();
        let spec = WindowSpec { partition_keys: vec![PARTITION], order_keys, functions };
        check_window(MODES[seed as usize % MODES.len()], &types, &rows, &spec);
    }
}

/// A group is emitted in many steps, between which it can be revoked.
#[test]
fn many_text_partitions_stay_whole_in_every_mode() {
    let create_row =
        |index: i128| vec![Scalar::Text(format!("{:400}", index * 7919 % 12_000)), Scalar::Integer(index)];
    let rows: Vec<_> = (0..60_000).map(create_row).collect();
    let expected: Vec<_> = (0..60_000)
        .map(|index| [create_row(index), vec![Scalar::Integer(index / 12_000 + 1)]].concat())
        .collect();
    let spec = WindowSpec {
        partition_keys: vec![0],
        order_keys: vec![create_ascending_key(1)],
        functions: vec![WindowFunction::RowNumber],
    };
    for mode in MODES {
        let (actual, _) = run_window(mode, &[DataType::Utf8View, DataType::Int64], &rows, &spec).unwrap();
        assert_same_rows(&actual, &expected, &format!("{mode:?}"));
    }
}

#[test]
fn rank_filter_keeps_the_first_ranks_in_every_mode() {
    let mut dropped_count = 0;
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let types: Vec<_> = (0..random.random_range(1..=3)).map(|_| draw_type(random)).collect();
        let rows = draw_rows(random, &types, 5000);
        let spec = RankFilterSpec {
            partition_keys: (1..types.len()).collect(),
            order_key: draw_key(random, 0),
            max_rank: *[1, 2, 7, 300].choose(random).unwrap(),
            is_dense: random.random(),
        };
        let harness = Harness::new(MODES[seed as usize % MODES.len()], 600 << 10, seed);
        let batches = build_batches(random, &types, &rows);
        let kept =
            list_rows(&harness.push_batches(&*RankFilter::new(&harness.context, &spec), &batches).unwrap());
        harness.finish();
        dropped_count += rows.len() - kept.len();

        let partition_keys = Vec::from_iter((1..types.len()).map(create_ascending_key));
        let all_keys = [&partition_keys[..], &[spec.order_key]].concat();
        let select_first_ranks = |mut rows: Vec<Row>| {
            rows.sort_by(|left, right| compare_rows(left, right, &all_keys));
            let mut selected = Vec::new();
            for partition in rows.chunk_by(|left, right| compare_rows(left, right, &partition_keys).is_eq()) {
                let mut rank = 1;
                for peers in partition.chunk_by(|left, right| compare_rows(left, right, &all_keys).is_eq()) {
                    if rank <= spec.max_rank as usize {
                        selected.extend_from_slice(peers);
                    }
                    rank += if spec.is_dense { 1 } else { peers.len() };
                }
            }
            selected
        };
        assert_same_rows(&select_first_ranks(kept), &select_first_ranks(rows), &format!("seed {seed}"));
    }
    assert!(dropped_count > 100_000, "only {dropped_count} rows were dropped");
}

#[test]
fn ordered_aggregates_match_the_reference_in_every_mode() {
    for seed in 0..60 {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let value_type =
            [DataType::Float64, DataType::Utf8View, draw_value_type(random)].choose(random).unwrap().clone();
        let types = [draw_value_type(random), value_type, DataType::Utf8View];
        let row_count = *[0, 40, 20_000].choose(random).unwrap();
        let mut rows = draw_rows(random, &types, row_count);
        let delimiter = [Scalar::Null, Scalar::Text(", ".into())].choose(random).unwrap().clone();
        rows.iter_mut().for_each(|row| row[2] = delimiter.clone());
        let fraction = *[0.0, 0.1, 0.5, 0.95, 1.0].choose(random).unwrap();
        let mut aggregates = vec![OrderedAggregate::Mode, OrderedAggregate::PercentileDiscrete { fraction }];
        aggregates.extend(
            (types[1] == DataType::Float64).then_some(OrderedAggregate::PercentileContinuous { fraction }),
        );
        aggregates.extend((types[1] == DataType::Utf8View).then(|| OrderedAggregate::StringAgg {
            column: 1,
            delimiter_column: 2,
            is_distinct: random.random(),
        }));
        let spec = WindowSpec {
            partition_keys: vec![PARTITION],
            order_keys: vec![SortKey { nulls_first: false, ..draw_key(random, 1) }],
            functions: aggregates.into_iter().map(WindowFunction::Ordered).collect(),
        };
        check_window(MODES[seed as usize % MODES.len()], &types, &rows, &spec);
    }
}

/// Ascending values are the worst case for a sliding minimum. The results have closed forms.
#[test]
fn one_partition_with_large_frames_spills_in_every_short_mode() {
    const ROW_COUNT: i128 = 120_000;
    const OFFSET: i128 = 30_000;
    let frame = Frame { start: FrameBound::Rows(-OFFSET as i64), end: FrameBound::Rows(OFFSET as i64) };
    let functions = [AggregateFunction::Min, AggregateFunction::Max, AggregateFunction::Sum]
        .map(|function| create_aggregate(function, 0, frame));
    let spec = WindowSpec {
        partition_keys: vec![],
        order_keys: vec![create_ascending_key(0)],
        functions: functions.into(),
    };
    let mut rows: Vec<_> = (0..ROW_COUNT).map(|value| vec![Scalar::Integer(value)]).collect();
    rows.shuffle(&mut StdRng::seed_from_u64(0));
    let compute_row = |value: i128| {
        let (min, max) = ((value - OFFSET).max(0), (value + OFFSET).min(ROW_COUNT - 1));
        [value, min, max, (min + max) * (max - min + 1) / 2].map(Scalar::Integer).into()
    };
    let expected: Vec<_> = (0..ROW_COUNT).map(compute_row).collect();
    for mode in MODES {
        let (actual, metrics) = run_window(mode, &[DataType::Int64], &rows, &spec).unwrap();
        assert_same_rows(&actual, &expected, &format!("{mode:?}"));
        assert_eq!(metrics.spilled_bytes > 0, mode != Mode::LargePool, "{mode:?}");
        assert!(mode != Mode::AllRefused || metrics.recursion_depth >= 2);
    }
}

#[test]
fn a_value_of_megabytes_repeats_in_bounded_batches() {
    let create_row = |index: usize| {
        vec![
            Scalar::Integer(index as i128),
            Scalar::Text("x".repeat(if index.is_multiple_of(20) { 2 << 20 } else { index })),
        ]
    };
    let spec = WindowSpec {
        partition_keys: vec![],
        order_keys: vec![create_ascending_key(0)],
        functions: vec![
            WindowFunction::Shift { column: 1, offset: -1, default_column: Some(1) },
            create_aggregate(
                AggregateFunction::Max,
                1,
                Frame { start: FrameBound::Rows(-7), end: FrameBound::Rows(2) },
            ),
        ],
    };
    for mode in [Mode::LargePool, Mode::AllRefused] {
        check_window(
            mode,
            &[DataType::Int64, DataType::Utf8View],
            &(0..50).map(create_row).collect::<Vec<_>>(),
            &spec,
        );
    }
}

#[test]
fn a_sum_overflows_only_if_its_result_does() {
    let max = 10i128.pow(38) - 1;
    let rows: Vec<_> = [max, max, max, -max, -max]
        .into_iter()
        .zip(0..)
        .map(|(value, index)| vec![Scalar::Integer(index), Scalar::Integer(value)])
        .collect();
    let run = |frame| {
        let functions = vec![create_aggregate(AggregateFunction::Sum, 1, frame)];
        let spec =
            WindowSpec { partition_keys: vec![], order_keys: vec![create_ascending_key(0)], functions };
        run_window(Mode::LargePool, &[DataType::Int64, DataType::Decimal128(38, 0)], &rows, &spec)
    };
    assert!(run(WHOLE_PARTITION).unwrap().0.iter().all(|row| row[2] == Scalar::Integer(max)));
    assert_eq!(
        run(Frame { end: FrameBound::Rows(0), ..WHOLE_PARTITION }).unwrap_err().kind,
        ErrorKind::NumericOverflow
    );
}

#[test]
fn string_agg_past_the_row_limit_is_an_error() {
    let rows = vec![vec![Scalar::Text("x".repeat(1000))]; MAX_ROW_BYTES / 2000 + 2];
    let aggregate = OrderedAggregate::StringAgg { column: 0, delimiter_column: 0, is_distinct: false };
    let spec = WindowSpec {
        partition_keys: vec![],
        order_keys: vec![],
        functions: vec![WindowFunction::Ordered(aggregate)],
    };
    let error = run_window(Mode::SmallPool, &[DataType::Utf8View], &rows, &spec).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    assert!(error.message.contains(&MAX_ROW_BYTES.to_string()));
}
