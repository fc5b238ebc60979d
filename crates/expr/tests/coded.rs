//! Compares evaluation on coded batches with evaluation on their selected rows.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::TimeUnit;
use plimsoll_expr::{
    Binder, CodedPredicate, CodedProjection, CompiledExpr, build_array, get_scalar, has_coded_form,
};
use plimsoll_page::{CodedBatch, CodedColumn, Codes, Mapping};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use rand::prelude::*;

const TIMESTAMP: DataType = Timestamp(TimeUnit::Microsecond, None);
const TYPES: [DataType; 6] = [Int16, Int32, Int64, Decimal128(20, 2), TIMESTAMP, Utf8View];
const TIMESTAMP_COLUMN: usize = 4;
const TEXT_COLUMN: usize = 5;
const DAY: i64 = 86_400_000_000;

fn bind_call(name: &str, arguments: Vec<Expr>) -> Expr {
    Binder::new(&TYPES, "UTC").bind_call(name, arguments).unwrap()
}

fn build_text(text: &str) -> Expr {
    Expr::Literal(Scalar::Text(text.into()), Utf8View)
}

/// Often draws a mapping that ends at a bound of its type, or of 32 bits.
fn draw_mapping(rng: &mut StdRng, data_type: &DataType) -> (Mapping, u32) {
    let (min, max) = match data_type {
        Utf8View => {
            let entries =
                ["7", "0", "x", "a string that is not inline", "7"].map(|text| Scalar::Text(text.into()));
            return (Mapping::Dictionary(build_array(&entries, data_type).unwrap()), 4);
        }
        Int16 => (i16::MIN.into(), i16::MAX.into()),
        Int32 => (i32::MIN.into(), i32::MAX.into()),
        Timestamp(..) => (-700_000 * DAY, 2_000_000 * DAY),
        _ => (i64::MIN, i64::MAX),
    };
    let steps = [1, 1, 7, 1_000_000, DAY as u64 / 48, DAY as u64 - 1];
    let step = *steps.choose(rng).filter(|&&step| step < max as u64).unwrap_or(&1);
    let max_codes = [0, 1, 31, 32, 255, 1024, 65_535, i32::MAX as u32, u32::MAX];
    let max_code = u64::from(*max_codes.choose(rng).unwrap()).min(max.abs_diff(min) / step);
    let max_base = max.wrapping_sub((step * max_code) as i64);
    let base = [min, max_base, -3, 0, -DAY - 1, DAY - 1].choose(rng).unwrap().to_owned().clamp(min, max_base);
    (Mapping::Linear { base, step, data_type: data_type.clone() }, max_code as u32)
}

fn draw_batch(rng: &mut StdRng) -> CodedBatch {
    let row_count = *[1, 63, 700, 3000].choose(rng).unwrap();
    let draw_bits = |rng: &mut StdRng, densities: &[f64]| {
        let density = *densities.choose(rng).unwrap();
        (density < 1.0).then(|| BooleanBuffer::collect_bool(row_count + 3, |_| rng.random_bool(density)))
    };
    let columns = TYPES.iter().map(|data_type| {
        let (mapping, max_code) = draw_mapping(rng, data_type);
        let draw_code = |_| {
            if rng.random_bool(0.02) {
                [0, max_code][rng.random_range(0..2)]
            } else {
                rng.random_range(0..=max_code)
            }
        };
        let codes = (0..row_count + 3).map(draw_code).collect();
        let codes = Codes {
            codes,
            max_code,
            nulls: draw_bits(rng, &[0.0, 0.9, 1.0, 1.0, 1.0]).map(NullBuffer::new),
            mapping,
        };
        if rng.random_bool(0.15) { CodedColumn::Array(codes.to_array()) } else { CodedColumn::Codes(codes) }
    });
    let batch = CodedBatch::new(columns.collect(), row_count + 3);
    CodedBatch { selection: draw_bits(rng, &[0.002, 0.3, 0.95, 1.0]), ..batch }.slice(3..row_count + 3)
}

/// Draws a value of `column`, or one next to it.
fn draw_literal(rng: &mut StdRng, batch: &CodedBatch, column: usize) -> Expr {
    let row = rng.random_range(0..batch.row_count);
    let value = match get_scalar(&batch.columns[column].slice(row..row + 1).to_array(), 0) {
        Scalar::Integer(value) => Scalar::Integer(value - value.signum() * rng.random_range(0..2)),
        other => other,
    };
    Expr::Literal(value, TYPES[column].clone())
}

fn draw_value(rng: &mut StdRng, batch: &CodedBatch, depth: usize) -> Expr {
    let (column, integer) = (rng.random_range(0..TEXT_COLUMN), rng.random_range(0..3));
    let cast = |column, data_type| Expr::build_call(Function::Cast, vec![Expr::Column(column)], data_type);
    let unit = build_text(["second", "minute", "hour", "day", "week", "year"].choose(rng).unwrap());
    match rng.random_range(0..if depth == 0 { 9 } else { 13 }) {
        0 => Expr::Column(column),
        1 => cast(integer, [Int32, Int64, Decimal128(38, 0), Decimal128(38, 2)].choose(rng).unwrap().clone()),
        2 => cast(TEXT_COLUMN, Int32),
        3 => cast(TIMESTAMP_COLUMN, Date32),
        4 => bind_call("extract", vec![unit, Expr::Column(TIMESTAMP_COLUMN)]),
        5 => bind_call("date_trunc", vec![unit, Expr::Column(TIMESTAMP_COLUMN)]),
        6 => bind_call("/", vec![Expr::Literal(Scalar::Integer(1000), Int32), Expr::Column(integer)]),
        7 => bind_call("+", vec![Expr::Column(integer), Expr::Column(rng.random_range(0..3))]),
        8 => Expr::build_call(
            Function::Coalesce,
            vec![Expr::Column(column), draw_literal(rng, batch, column)],
            TYPES[column].clone(),
        ),
        9 => {
            let count = *[1, 5, 32, 33].choose(rng).unwrap();
            Expr::build_call(
                Function::BuildMask,
                (0..count).map(|_| draw_predicate(rng, batch, 0)).collect(),
                Int64,
            )
        }
        10 => Expr::build_call(
            Function::SelectBits(rng.random::<i64>() & i64::MAX),
            vec![Expr::Column(2)],
            Int64,
        ),
        _ => {
            let value = draw_value(rng, batch, depth - 1);
            let data_type = value.get_type(&TYPES);
            let otherwise =
                match TYPES.iter().position(|other| *other == data_type).filter(|_| rng.random_bool(0.7)) {
                    Some(column) if rng.random() => Expr::Column(column),
                    Some(column) => draw_literal(rng, batch, column),
                    None => Expr::Literal(Scalar::Null, data_type.clone()),
                };
            Expr::build_call(
                Function::Case,
                vec![draw_predicate(rng, batch, depth - 1), value, otherwise],
                data_type,
            )
        }
    }
}

fn draw_predicate(rng: &mut StdRng, batch: &CodedBatch, depth: usize) -> Expr {
    use Function::*;

    let column = rng.random_range(0..TYPES.len());
    let (function, arguments) = match rng.random_range(0..if depth == 0 { 4 } else { 9 }) {
        0 | 1 => {
            let mut arguments = vec![Expr::Column(column), draw_literal(rng, batch, column)];
            arguments.shuffle(rng);
            (
                [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual].choose(rng).unwrap().clone(),
                arguments,
            )
        }
        2 => (
            In,
            vec![Expr::Column(column), draw_literal(rng, batch, column), draw_literal(rng, batch, column)],
        ),
        3 => (if rng.random() { IsNull } else { IsNotNull }, vec![Expr::Column(column)]),
        4 => (IsNotNull, vec![draw_value(rng, batch, depth - 1)]),
        5 => (
            Coalesce,
            vec![draw_predicate(rng, batch, depth - 1), Expr::Literal(Scalar::Boolean(false), Boolean)],
        ),
        6 => (Not, vec![draw_predicate(rng, batch, depth - 1)]),
        _ => (
            if rng.random() { And } else { Or },
            (0..3).map(|_| draw_predicate(rng, batch, depth - 1)).collect(),
        ),
    };
    Expr::build_call(function, arguments, Boolean)
}

fn evaluate_plain(expr: &Expr, batch: &CodedBatch) -> Result<Vec<Scalar>> {
    let array = CompiledExpr::compile(expr, &TYPES).unwrap().evaluate(&batch.clone().into_batch())?;
    Ok((0..array.len()).map(|row| get_scalar(&array, row)).collect())
}

fn evaluate_coded(expr: &Expr, batch: &CodedBatch) -> Result<Vec<Scalar>> {
    let mut values = Vec::new();
    CodedProjection::compile(std::slice::from_ref(expr), &TYPES).unwrap().evaluate(
        batch.clone(),
        &mut |rows| {
            if let Some(codes) = rows.columns[0].as_codes() {
                assert!(codes.codes.iter().all(|&code| code <= codes.max_code), "{expr:?}");
            }
            let array = rows.into_batch().columns.remove(0);
            assert_eq!(*array.data_type(), expr.get_type(&TYPES));
            values.extend((0..array.len()).map(|row| get_scalar(&array, row)));
            Ok(())
        },
    )?;
    Ok(values)
}

#[test]
fn values_and_errors_equal_those_of_the_selected_rows() {
    let (rng, mut hidden_error_count) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..1500 {
        let batch = draw_batch(rng);
        for _ in 0..4 {
            let (value, predicate) = (draw_value(rng, &batch, 3), draw_predicate(rng, &batch, 3));
            if !has_coded_form(&[value.clone(), predicate.clone()]) {
                continue;
            }
            let expected = evaluate_plain(&value, &batch).ok();
            assert!(evaluate_coded(&value, &batch).ok() == expected, "{value:?} on {batch:?}");
            let all_rows = CodedBatch { selection: None, ..batch.clone() };
            hidden_error_count +=
                usize::from(expected.is_some() && evaluate_plain(&value, &all_rows).is_err());

            let expected = evaluate_plain(&predicate, &batch).ok().map(|values| {
                let rows = batch.get_selected_rows();
                let outcomes = rows.set_indices().zip(values);
                Vec::from_iter(
                    outcomes.filter(|(_, value)| *value == Scalar::Boolean(true)).map(|(row, _)| row),
                )
            });
            let actual = CodedPredicate::compile(&predicate, &TYPES).unwrap().select_rows(&batch).ok();
            assert!(
                actual.map(|rows| Vec::from_iter(rows.set_indices())) == expected,
                "{predicate:?} on {batch:?}"
            );
        }
    }
    assert!(hidden_error_count > 50, "only {hidden_error_count} expressions fail just on unselected rows");
}

#[test]
fn dates_stay_codes_and_change_exactly_at_midnight() {
    let date = Expr::build_call(Function::Cast, vec![Expr::Column(TIMESTAMP_COLUMN)], Date32);
    let projection = CodedProjection::compile(std::slice::from_ref(&date), &TYPES).unwrap();
    for (base, step) in [(-4000 * DAY, DAY - 1), (DAY - 4000, DAY + 1), (-4000, 1), (5 * DAY - 1, DAY)] {
        let mut columns =
            Vec::from_iter(TYPES.iter().map(|data_type| CodedColumn::create_nulls(data_type, 8192)));
        let mapping = Mapping::Linear { base, step: step as u64, data_type: TIMESTAMP };
        let codes = (0..8192).map(|row| row % 4090).collect();
        columns[TIMESTAMP_COLUMN] = CodedColumn::Codes(Codes { codes, max_code: 4089, nulls: None, mapping });
        let batch = CodedBatch::new(columns, 8192);
        assert_eq!(evaluate_coded(&date, &batch).unwrap(), evaluate_plain(&date, &batch).unwrap());
        let mut check_form = |rows: CodedBatch| {
            assert!(rows.columns[0].as_codes().and_then(Codes::get_range).is_some());
            Ok(())
        };
        projection.evaluate(batch, &mut check_form).unwrap();
    }
}
