//! Prints the time for each row of common expressions, on one thread and a batch that stays in cache.

use std::hint::black_box;
use std::time::Instant;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use plimsoll_expr::{Binder, CompiledExpr, ExactSum, build_array};
use plimsoll_page::{Batch, MAX_BATCH_ROWS};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar, build_numeric_type};

/// Returns the nanoseconds for each row in the fastest of many runs.
fn measure_nanoseconds(mut run: impl FnMut()) -> f64 {
    let time_run = |_| {
        let start_time = Instant::now();
        run();
        start_time.elapsed()
    };
    (0..300).map(time_run).min().unwrap_or_default().as_nanos() as f64 / MAX_BATCH_ROWS as f64
}

fn main() -> Result<()> {
    let draw_integer = |limit: i128| Scalar::Integer(rand::random_range(1..limit));
    let columns: [(DataType, &dyn Fn() -> Scalar); 7] = [
        (DataType::Int32, &|| draw_integer(600)),
        (DataType::Timestamp(TimeUnit::Microsecond, None), &|| {
            Scalar::Integer(1_767_225_600_000_000 + rand::random_range(0..1 << 45))
        }),
        (DataType::Decimal128(12, 2), &|| draw_integer(100_000)),
        (DataType::Decimal128(38, 0), &|| draw_integer(1 << 40)),
        (DataType::Utf8View, &|| Scalar::Text(["arrived", "delivered"][rand::random_range(0..2)].into())),
        (DataType::Utf8View, &|| Scalar::Text(format!("KF{}", rand::random::<u64>()))),
        (DataType::Float64, &|| Scalar::Float(rand::random::<f64>().to_bits())),
    ];
    let types = columns.each_ref().map(|(data_type, _)| data_type.clone());
    let arrays = columns.iter().map(|(data_type, draw)| {
        build_array(&Vec::from_iter((0..MAX_BATCH_ROWS).map(|_| draw())), data_type)
    });
    let batch = Batch::new(arrays.collect::<Result<_>>()?, MAX_BATCH_ROWS);
    let binder = Binder::new(&types, "UTC");
    let call = |name: &str, arguments: &[&Expr]| {
        binder.bind_call(name, arguments.iter().copied().cloned().collect())
    };
    let quote = |text: &str| Expr::Literal(Scalar::Text(text.into()), DataType::Utf8);
    let [integer, timestamp, price, sum, short_text, long_text, float] = &std::array::from_fn(Expr::Column);
    let month = binder.cast(quote("1 month"), &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let build_list = |value: &Expr, elements: &mut dyn Iterator<Item = String>| {
        binder.bind_call("in", [value.clone()].into_iter().chain(elements.map(|text| quote(&text))).collect())
    };
    let (is_small, null) =
        (call("<", &[integer, &quote("300")])?, Expr::Literal(Scalar::Null, DataType::Null));
    let is_late = call(">", &[timestamp, &call("+", &[timestamp, &quote("3 days")])?])?;
    let discounted = call("*", &[price, &call("-", &[&quote("1"), price])?])?;
    let (quotient, two) =
        (&call("/", &[price, integer])?, &Expr::Literal(Scalar::Integer(2), DataType::Int32));
    let (numeric, rate) =
        (&binder.cast(price.clone(), &build_numeric_type())?, &binder.cast_to_numeric(quote("1.05"))?);
    let cases = [
        ("decimal < literal", call("<", &[price, &quote("500")])),
        ("integer IN 40 dense", build_list(integer, &mut (0..40).map(|index| (15 * index).to_string()))),
        ("integer IN 40 sparse", build_list(integer, &mut (0..40i32).map(|index| index.pow(4).to_string()))),
        (
            "short text IN 3",
            build_list(short_text, &mut ["sorted", "departed", "arrived"].map(String::from).into_iter()),
        ),
        ("AND with timestamp + interval", call("and", &[&is_small, &is_late])),
        ("CASE with NULL", call("case", &[&is_small, price, &null])),
        ("CASE of integers", call("case", &[&is_small, integer, &quote("0")])),
        ("CASE of text", call("case", &[&is_small, long_text, &quote("other")])),
        ("decimal * (1 - decimal)", Ok(discounted)),
        ("decimal / literal", call("/", &[price, &quote("3600.0")])),
        ("decimal / quotient", call("/", &[price, &call("/", &[price, &quote("1000.0")])?])),
        ("integer to decimal", binder.cast(integer.clone(), &DataType::Decimal128(18, 2))),
        ("decimal to integer", binder.cast(price.clone(), &DataType::Int32)),
        (
            "date_trunc week to date",
            binder.cast(call("date_trunc", &[&quote("week"), timestamp])?, &DataType::Date32),
        ),
        (
            "extract hour to integer",
            binder.cast(call("extract", &[&quote("hour"), timestamp])?, &DataType::Int32),
        ),
        (
            "extract epoch of difference",
            call("extract", &[&quote("epoch"), &call("-", &[timestamp, &quote("2026-01-01")])?]),
        ),
        ("substring of a group", call("substring", &[long_text, &quote("1([^7]*)7")])),
        ("integer <> literal", call("<>", &[integer, &quote("7")])),
        ("timestamp BETWEEN", call("between", &[timestamp, &quote("2026-03-01"), &quote("2026-09-01")])),
        ("float < literal", call("<", &[float, &quote("0.5")])),
        ("short text = literal", call("=", &[short_text, &quote("delivered")])),
        ("long text = literal", call("=", &[long_text, &quote("KF6142992709833550249")])),
        ("integer + integer", call("+", &[integer, integer])),
        ("integer * integer", call("*", &[integer, integer])),
        ("integer / literal", call("/", &[integer, &quote("60")])),
        ("integer to bigint", binder.cast(integer.clone(), &DataType::Int64)),
        ("numeric(38,0) to bigint", binder.cast(sum.clone(), &DataType::Int64)),
        ("decimal + decimal", call("+", &[price, price])),
        ("decimal * decimal", call("*", &[price, price])),
        ("decimal / integer", call("/", &[price, integer])),
        ("round(quotient, 2)", call("round", &[quotient, two])),
        ("quotient * decimal", call("*", &[quotient, price])),
        ("quotient * quotient", call("*", &[quotient, quotient])),
        ("quotient < literal", call("<", &[quotient, two])),
        ("quotient to float", binder.cast(quotient.clone(), &DataType::Float64)),
        ("quotient to decimal", binder.cast(quotient.clone(), &DataType::Decimal128(18, 2))),
        ("decimal to per-value", Ok(numeric.clone())),
        ("per-value + decimal", call("+", &[numeric, price])),
        ("numeric(38,0) * decimal", call("*", &[sum, price])),
        ("float to numeric", binder.cast_to_numeric(float.clone())),
        ("sqrt(decimal)", call("sqrt", &[price])),
        ("ln(decimal)", call("ln", &[price])),
        ("power(decimal, 2)", call("power", &[price, two])),
        ("power(decimal, 1.05)", call("power", &[price, rate])),
        ("abs(decimal)", call("abs", &[price])),
        ("floor(decimal)", call("floor", &[price])),
        ("round(decimal)", call("round", &[price])),
        ("decimal to text", binder.cast(price.clone(), &DataType::Utf8View)),
        ("timestamp to date", binder.cast(timestamp.clone(), &DataType::Date32)),
        ("date_trunc hour", call("date_trunc", &[&quote("hour"), timestamp])),
        ("date_trunc month", call("date_trunc", &[&quote("month"), timestamp])),
        ("extract year", call("extract", &[&quote("year"), timestamp])),
        ("timestamp + 1 day", call("+", &[timestamp, &quote("1 day")])),
        ("timestamp + 1 month", call("+", &[timestamp, &month])),
        ("AT TIME ZONE", call("timezone", &[&quote("Europe/Berlin"), timestamp])),
        ("to_char", call("to_char", &[timestamp, &quote("YYYY-MM-DD")])),
        ("CASE", call("case", &[&call("<", &[integer, &quote("300")])?, price, &quote("0")])),
        ("LIKE '%12%34%'", call("like", &[long_text, &quote("%12%34%")])),
        ("ILIKE 'k%7_7'", call("ilike", &[long_text, &quote("k%7_7")])),
        ("regular expression", call("~", &[long_text, &quote("1[0-4]+5$")])),
        ("substr", call("substr", &[long_text, &Expr::Literal(Scalar::Integer(3), DataType::Int32)])),
    ];
    for (name, expr) in cases {
        let compiled = CompiledExpr::compile(&expr?, &types)?;
        compiled.evaluate(&batch)?;
        println!("{:7.2} ns  {name}", measure_nanoseconds(|| drop(black_box(compiled.evaluate(&batch)))));
    }
    for (percent, columns) in
        [10, 50, 85].into_iter().flat_map(|percent| [(percent, [0, 1, 6]), (percent, [2, 3, 4])])
    {
        let predicate = call("<", &[integer, &quote(&(6 * percent).to_string())])?;
        let (mask, batch) = (
            CompiledExpr::compile(&predicate, &types)?.evaluate_predicate(&batch)?,
            batch.select_columns(&columns),
        );
        println!(
            "{:7.2} ns  keeping {percent}% of rows of {} bytes",
            measure_nanoseconds(|| drop(black_box(batch.filter_rows(&mask)))),
            batch.get_fixed_row_bytes()
        );
    }
    let (terms, mut total) =
        (Vec::from_iter(rand::random_iter::<f64>().take(MAX_BATCH_ROWS)), ExactSum::default());
    println!(
        "{:7.2} ns  exact sum",
        measure_nanoseconds(|| terms.iter().for_each(|&term| black_box(&mut total).add(term)))
    );
    Ok(())
}
