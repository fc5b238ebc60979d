//! Calls every function, operator and cast with extreme arguments. None may panic, and a row's result may
//! not depend on the rest of its batch or on whether an argument is a literal. Each fails only as it is declared to.

use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::{IntervalUnit, TimeUnit};
use plimsoll_expr::{
    Binder, CompiledExpr, SqlType, build_array, build_timestamptz_type, evaluate_constant, get_scalar,
    is_deterministic, is_infallible, is_partial, list_function_names,
};
use plimsoll_page::Batch;
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::expr::{Expr, Scalar, is_nested_type};
use rand::prelude::*;

const OPERATORS: &[&str] = &[
    "*",
    "/",
    "%",
    "=",
    "<",
    ">=",
    "is distinct from",
    "in",
    "between",
    "and",
    "or",
    "not",
    "is null",
    "case",
    "simple case",
    "overlaps",
];
const TEXTS: &[&str] = &[
    "",
    "é",
    "a string of more than twelve bytes, é",
    "%_\\",
    "(",
    "\\",
    "[[:",
    "(?é",
    "-1e99999999999",
    "9223372036854775807",
    "0.5",
    "NaN",
    "hour",
    "epoch",
    "week",
    "millennium",
    "julian",
    "second",
    "Europe/Berlin",
    "+15:59",
    "2020-02-29 24:00 BC",
    "99999999999-1-1",
    "1:2:1e999",
    "9223372036854775807 millennia",
    "P-.é",
    "-9223372036854775808:00",
    "\\xé",
    "hex",
    "base64",
    "utf8",
    "YYYY-MM-DDth HH12 J Month IYYY-IW DDD TZH FF3 \"é",
    "FM0.9,9SMIPR",
    "%2$-3s%",
    "g",
    "2147483647 2147483647",
    "$.g[0]",
];
const DOCUMENTS: &[&str] = &[
    "null",
    " -0.50",
    "1e300",
    r#""\u00e9\n""#,
    "[]",
    "{}",
    r#"[1, "g", null, [true, {"": 1}]]"#,
    r#"{"g": [1], "é": {"hex": null}, "g": [2, "a string of more than twelve bytes"]}"#,
];
/// For the arguments that must be constant, which are operators and field names.
const LITERALS: &[&str] = &["=", "<", "key"];

fn list_types() -> Vec<DataType> {
    let temporal =
        [Time64(TimeUnit::Microsecond), Timestamp(TimeUnit::Microsecond, None), build_timestamptz_type()];
    let others = [Boolean, Int16, Int32, Int64, Float32, Float64, Date32, Utf8View, BinaryView, Null];
    let decimals = [Decimal128(38, 0), Decimal128(38, 38), Decimal128(12, 2), Decimal128(38, 20)];
    [&temporal[..], &others, &decimals, &[Interval(IntervalUnit::MonthDayNano)]].concat()
}

fn list_nested_types() -> Vec<DataType> {
    let descriptors = [
        "json",
        "jsonb",
        "array<text>",
        "array<int4>",
        "array<float8>",
        "array<array<int4>>",
        "struct<key:timestamptz,value:interval>",
        "array<struct<key:text,value:jsonb>>",
        "map<text,int4>",
    ];
    descriptors.map(|descriptor| descriptor.parse::<SqlType>().unwrap().get_physical_type()).into()
}

/// Returns NULL instead of an invalid value, such as a map with a NULL key.
fn draw_nested_scalar(random: &mut StdRng, data_type: &DataType) -> Scalar {
    let (binder, trimmed_count) = (Binder::new(&[], "UTC"), random.random_range(0..4));
    let build_text = |text: &str| Expr::Literal(Scalar::Text(text.into()), Utf8);
    let document = build_text(DOCUMENTS.choose(random).unwrap());
    let mut draw_literal = |sql_type: &SqlType| -> Expr {
        let data_type = sql_type.get_physical_type();
        Expr::Literal(draw_scalar(random, &data_type), data_type)
    };
    let value = match SqlType::from_arrow(data_type).unwrap() {
        SqlType::Array(element) => {
            let array = binder.bind_call("build array", (0..3).map(|_| draw_literal(&element)).collect());
            binder.bind_call(
                "trim_array",
                vec![array.unwrap(), Expr::Literal(Scalar::Integer(trimmed_count), Int32)],
            )
        }
        SqlType::Struct(fields) => {
            let arguments = fields.iter().flat_map(|(name, field)| [build_text(name), draw_literal(field)]);
            binder.bind_call("build row", arguments.collect())
        }
        SqlType::Map(parts) => {
            let arrays = parts.iter().map(|part| draw_literal(&SqlType::Array(part.clone().into())));
            binder.bind_call("map_from_arrays", arrays.collect())
        }
        _ => Ok(document),
    };
    evaluate_constant(&binder.cast(value.unwrap(), data_type).unwrap()).unwrap_or(Scalar::Null)
}

fn draw_integer(random: &mut StdRng, max: i128) -> i128 {
    let (small, any) = (random.random_range(-3..40).min(max), random.random_range(-max..=max));
    *[0, 1, -1, small, small, max, -max, any, any >> random.random_range(0..64)].choose(random).unwrap()
}

fn draw_scalar(random: &mut StdRng, data_type: &DataType) -> Scalar {
    let floats = [0.0, -0.0, 1.0, -2.5, 1e-320, 1e19, f64::MAX, f64::NEG_INFINITY, f64::NAN, -f64::NAN];
    let mut draw_signed = |byte_count: usize| match (1 << (8 * byte_count - 1)) - 1 {
        max if random.random_bool(0.1) => -max - 1,
        max => draw_integer(random, max),
    };
    let scalar = match data_type {
        Null => Scalar::Null,
        Interval(_) => Scalar::Interval {
            months: draw_signed(4) as i32,
            days: draw_signed(4) as i32,
            nanoseconds: draw_signed(8) as i64,
        },
        Struct(_) => draw_nested_scalar(random, data_type),
        Boolean => Scalar::Boolean(random.random()),
        Float32 => Scalar::Float(f64::from(*floats.choose(random).unwrap() as f32).to_bits()),
        Float64 => Scalar::Float(floats.choose(random).unwrap().to_bits()),
        Utf8View => Scalar::Text(TEXTS.choose(random).unwrap().to_string()),
        BinaryView => Scalar::Binary(random.random::<[u8; 20]>()[..random.random_range(0..20)].into()),
        Decimal128(precision, _) => {
            Scalar::Integer(draw_integer(random, 10i128.pow((*precision).into()) - 1))
        }
        _ => Scalar::Integer(draw_signed(data_type.primitive_width().unwrap())),
    };
    if random.random_bool(0.1) { Scalar::Null } else { scalar }
}

/// Gives every NaN the same bits.
fn normalize_scalar(scalar: Scalar) -> Scalar {
    match scalar {
        Scalar::Float(bits) if f64::from_bits(bits).is_nan() => Scalar::Float(f64::NAN.to_bits()),
        other => other,
    }
}

/// Returns the number of rows that gave a value.
fn check_expr(expr: &Expr, types: &[DataType], random: &mut StdRng) -> usize {
    let (mut rows, mut expected) = (Vec::new(), Vec::new());
    for _ in 0..70 {
        let row: Vec<_> = types.iter().map(|data_type| draw_scalar(random, data_type)).collect();
        let constant = expr.replace_columns(&|index| Expr::Literal(row[index].clone(), types[index].clone()));
        let result = std::panic::catch_unwind(|| evaluate_constant::<usize>(&constant));
        match result.unwrap_or_else(|_| panic!("{constant:?} panicked")) {
            Ok(Scalar::Text(text)) if text.len() > 10_000 => {}
            Ok(Scalar::Binary(bytes)) if bytes.len() > 10_000 && is_nested_type(&expr.get_type(types)) => {}
            Ok(value) => {
                rows.push(row);
                expected.push(normalize_scalar(value));
            }
            Err(error) => {
                assert!(
                    error.kind != ErrorKind::Internal && !is_infallible(expr, types),
                    "{constant:?}: {error}"
                );
                let is_overflow = matches!(
                    error.kind,
                    ErrorKind::NumericOverflow | ErrorKind::DatetimeOverflow | ErrorKind::LimitExceeded
                );
                assert!(
                    is_overflow || is_partial(expr, types),
                    "{constant:?} is not declared partial: {error}"
                );
            }
        }
    }
    let build_column = |(index, data_type)| {
        build_array(
            &rows.iter().map(|row: &Vec<Scalar>| Scalar::clone(&row[index])).collect::<Vec<_>>(),
            data_type,
        )
        .unwrap()
    };
    let batch = Batch::new(types.iter().enumerate().map(build_column).collect(), rows.len());
    let first_row = rows.len().min(3);
    let array =
        CompiledExpr::compile(expr, types).unwrap().evaluate(&batch.slice(first_row..rows.len())).unwrap();
    assert_eq!(array.data_type(), &expr.get_type(types));
    for row in first_row..rows.len() {
        assert_eq!(
            normalize_scalar(get_scalar(&array, row - first_row)),
            expected[row],
            "{expr:?} on {:?}",
            rows[row]
        );
    }
    rows.len()
}

/// Calls `name` with nested and JSON arguments. Returns the number of rows that gave a value.
fn check_nested_calls(name: &str, random: &mut StdRng) -> usize {
    let nested_types = list_nested_types();
    let pool = [&nested_types[..], &[Utf8View, Int32, Int64, Float64, Boolean, Null]].concat();
    let (mut bound_count, mut value_count) = (0, 0);
    for attempt in 0..8000 {
        let types = Vec::from_iter((0..=attempt % 4).map(|_| pool.choose(random).unwrap().clone()));
        let mut arguments = Vec::from_iter((0..types.len()).map(Expr::Column));
        if random.random_bool(0.3) {
            let literal = Expr::Literal(Scalar::Text(LITERALS.choose(random).unwrap().to_string()), Utf8);
            arguments.insert(random.random_range(0..=types.len()), literal);
        }
        if bound_count < 40
            && types.iter().any(|data_type| nested_types.contains(data_type))
            && let Ok(expr) = Binder::new(&types, "UTC").bind_call(name, arguments)
            && is_deterministic(&expr)
        {
            bound_count += 1;
            value_count += check_expr(&expr, &types, random);
        }
    }
    value_count
}

#[test]
fn calls_agree_on_columns_and_literals() {
    let all_types = list_types();
    let mut untested_names = Vec::new();
    let mut names = [list_function_names(), OPERATORS.to_vec()].concat();
    names.sort_unstable();
    for (seed, name) in names.into_iter().enumerate() {
        let mut random = StdRng::seed_from_u64(seed as u64);
        let (mut bound_count, mut value_count) = (0, 0);
        // Random bounds often make a series of the largest size.
        let max_bound_count = if name == "generate_series list" { 8 } else { 150 };
        for attempt in 0..20_000 {
            let common_types = [Utf8View, Int32, Timestamp(TimeUnit::Microsecond, None)];
            let pool = [
                common_types.choose(&mut random),
                all_types.choose(&mut random),
                all_types.choose(&mut random),
            ];
            let draw_type = |_| pool.choose(&mut random).unwrap().unwrap().clone();
            let types: Vec<_> = (0..attempt % 8).map(draw_type).collect();
            let binder = Binder::new(&types, ["UTC", "America/New_York"][attempt / 8 % 2]);
            match binder.bind_call(name, (0..types.len()).map(Expr::Column).collect()) {
                Ok(expr) if !is_deterministic(&expr) => value_count += 1,
                Ok(expr) if bound_count < max_bound_count => {
                    bound_count += 1;
                    value_count += check_expr(&expr, &types, &mut random);
                }
                _ => {}
            }
        }
        value_count += check_nested_calls(name, &mut random);
        untested_names.extend((value_count == 0).then_some(name));
    }
    assert!(untested_names.is_empty(), "no call of {untested_names:?} gave a value");
}

#[test]
fn constant_months_agree_with_a_column_of_them() {
    let types = [Timestamp(TimeUnit::Microsecond, None), Interval(IntervalUnit::MonthDayNano)];
    let timestamps = Vec::from_iter((-4000..4000).map(|index| Scalar::Integer(index * 97_000_000_001)));
    for (months, operator) in (-25..25).flat_map(|months| [(months, "+"), (months * 1201, "-")]) {
        let interval = Scalar::Interval { months, days: 0, nanoseconds: 0 };
        let intervals = vec![interval.clone(); timestamps.len()];
        let columns =
            vec![build_array(&timestamps, &types[0]).unwrap(), build_array(&intervals, &types[1]).unwrap()];
        let [actual, expected] =
            [Expr::Literal(interval, types[1].clone()), Expr::Column(1)].map(|interval| {
                let binder = Binder::new(&types, "UTC");
                let expr = binder.bind_call(operator, vec![Expr::Column(0), interval]).unwrap();
                CompiledExpr::compile(&expr, &types)
                    .unwrap()
                    .evaluate(&Batch::new(columns.clone(), timestamps.len()))
                    .unwrap()
            });
        assert!(*actual == *expected, "{operator} {months} months");
    }
}

#[test]
fn casts_agree_on_columns_and_literals() {
    let mut random = StdRng::seed_from_u64(0);
    let mut value_count = 0;
    for (source, target) in list_types()
        .into_iter()
        .flat_map(|source| list_types().into_iter().map(move |target| (source.clone(), target)))
    {
        let types = [source];
        for time_zone in ["UTC", "Asia/Kolkata"].repeat(5) {
            if let Ok(expr) = Binder::new(&types, time_zone).cast(Expr::Column(0), &target) {
                value_count += check_expr(&expr, &types, &mut random);
            }
        }
    }
    assert!(value_count > 50_000, "only {value_count} casts gave a value");
}
