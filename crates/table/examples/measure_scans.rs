//! Times the scans of the freight queries on one thread.
//!
//! Usage: `measure_scans DATA_URL [NAME_PREFIX]`

use std::time::Instant;

use arrow::datatypes::DataType;
use futures::TryStreamExt;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::scan::{ScanColumn, ScanSpec, Split};
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress, TableStorage};
use plimsoll_table::{MetadataStorage, Table};

const REPETITION_COUNT: usize = 5;
const PLAN_REPETITION_COUNT: usize = 100;
const DAY: i128 = 86_400_000_000;
/// 2026-03-01.
const START: i128 = 20_513 * DAY;

type Comparison = (&'static str, Function, Scalar);

fn list_scans() -> Vec<(&'static str, &'static str, &'static str, Vec<Comparison>)> {
    let compare_depot = |function| ("depot_id", function, Scalar::Integer(17));
    let other_depots = compare_depot(Function::NotEqual);
    let select_type = |name: &str| ("event_type", Function::Equal, Scalar::Text(name.into()));
    let from = ("scanned_at", Function::GreaterOrEqual, Scalar::Integer(START));
    let until = |day_count| ("scanned_at", Function::Less, Scalar::Integer(START + day_count * DAY));
    vec![
        ("route_day", "scan_events", "parcel_id scanned_at dwell_seconds", vec![other_depots.clone()]),
        ("route_day", "parcels", "parcel_id route_id weight_grams price", vec![]),
        ("parcel_rollup", "scan_events", "parcel_id dwell_seconds", vec![other_depots.clone()]),
        ("undelivered", "scan_events", "parcel_id", vec![select_type("delivered"), other_depots.clone()]),
        ("undelivered", "parcels", "parcel_id tracking_number route_id service_level", vec![]),
        ("top_customers", "scan_events", "parcel_id", vec![select_type("exception"), other_depots]),
        ("depot_week", "scan_events", "parcel_id depot_id event_type", vec![from.clone(), until(7)]),
        (
            "depot_day",
            "scan_events",
            "event_type dwell_seconds",
            vec![compare_depot(Function::Equal), from, until(1)],
        ),
    ]
}

fn build_spec(table: &Table, output: &str, comparisons: &[Comparison]) -> Result<ScanSpec> {
    let schema = table.get_schema();
    let describe = |field: &arrow::datatypes::FieldRef| ScanColumn {
        name: field.name().clone(),
        data_type: field.data_type().clone(),
    };
    let is_used = |name: &str| {
        output.split(' ').any(|used| used == name) || comparisons.iter().any(|used| used.0 == name)
    };
    let columns: Vec<_> =
        schema.fields().iter().filter(|field| is_used(field.name())).map(describe).collect();
    let find = |name: &str| columns.iter().position(|column| column.name == name).expect("a freight column");
    let conjuncts = comparisons.iter().map(|(name, function, value)| {
        let literal = Expr::Literal(value.clone(), columns[find(name)].data_type.clone());
        Expr::build_call(function.clone(), vec![Expr::Column(find(name)), literal], DataType::Boolean)
    });
    let filter =
        conjuncts.reduce(|left, right| Expr::build_call(Function::And, vec![left, right], DataType::Boolean));
    Ok(ScanSpec {
        table_name: String::new(),
        has_position_column: false,
        ignores_duplicates: false,
        output: output.split(' ').map(find).collect(),
        columns,
        filter,
    })
}

#[derive(Default)]
struct Measurement {
    /// The mean CPU time of one repetition, in user mode and in the kernel.
    seconds: f64,
    row_count: usize,
    scratch_bytes: usize,
    restart_count: usize,
}

fn read_cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn measure_splits(scanner: &Scanner, splits: &[Split]) -> Result<Measurement> {
    let start_seconds = read_cpu_seconds();
    let mut total = Measurement::default();
    for _ in 0..REPETITION_COUNT {
        total.row_count = 0;
        for split in splits {
            let (mut progress, mut scratch_bytes) =
                (SplitProgress::default(), scanner.estimate_scratch_bytes(split));
            let mut count_rows = |batch: plimsoll_page::Batch| {
                total.row_count += batch.row_count;
                Ok(())
            };
            while let ScanOutcome::NeedsScratch(bytes) =
                scanner.read_split(split, &mut progress, scratch_bytes, &mut count_rows)?
            {
                (scratch_bytes, total.restart_count) = (bytes, total.restart_count + 1);
            }
            total.scratch_bytes = total.scratch_bytes.max(scratch_bytes);
        }
    }
    Ok(Measurement { seconds: (read_cpu_seconds() - start_seconds) / REPETITION_COUNT as f64, ..total })
}

fn main() -> Result<()> {
    let data_url = std::env::args().nth(1).expect("usage: measure_scans DATA_URL [NAME_PREFIX]");
    let prefix = std::env::args().nth(2).unwrap_or_default();
    let runtime = tokio::runtime::Runtime::new().expect("a runtime starts");
    let storage = TableStorage::new(runtime.handle().clone(), || {});
    println!("scan                       plan ms  read rows  output rows  ns/row  scratch MB  restarts");
    for (query, table_name, output, comparisons) in list_scans() {
        let name = format!("{query}/{table_name}");
        if !name.starts_with(&prefix) {
            continue;
        }
        let plan_scan = || {
            let start = Instant::now();
            let table = runtime.block_on(Table::open(
                &MetadataStorage::new(storage.clone()),
                &format!("{data_url}/{table_name}"),
            ))?;
            let spec = build_spec(&table, output, &comparisons)?;
            let read_count = runtime.block_on(table.estimate(&spec))?.row_count;
            let splits: Vec<_> = runtime.block_on(table.list_splits(&spec).try_collect())?;
            Ok((start.elapsed(), spec, read_count, splits))
        };
        let plans: Vec<_> = (0..PLAN_REPETITION_COUNT).map(|_| plan_scan()).collect::<Result<_>>()?;
        let (elapsed, spec, read_count, splits) =
            plans.into_iter().min_by_key(|plan| plan.0).expect("there is a plan");
        let plan_ms = elapsed.as_secs_f64() * 1e3;
        let Measurement { seconds, row_count, scratch_bytes, restart_count } =
            measure_splits(&Scanner::new(&spec, storage.clone())?, &splits)?;
        let (row_ns, scratch_mb) = (seconds * 1e9 / read_count as f64, scratch_bytes as f64 / 1e6);
        print!("{name:26} {plan_ms:7.2} {read_count:10} {row_count:12} ");
        println!("{row_ns:7.2} {scratch_mb:11.1} {restart_count:9}");
    }
    Ok(())
}
