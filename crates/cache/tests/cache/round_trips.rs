//! Random fills and reads, compared with the source rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Int64Array, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Int64Type, IntervalUnit, TimeUnit};
use plimsoll_cache::{CacheReader, Section};
use plimsoll_memory::Revocable;
use plimsoll_operators::pipeline::{Source, Step};
use plimsoll_page::{Column, Integer, ValueRange, match_physical_type, mix};
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::cache::plan::RowAddress;
use plimsoll_protocol::expr::build_numeric_type;
use plimsoll_protocol::failure::Cause;
use rand::prelude::*;

use crate::harness::*;

fn generate_integers(rng: &mut StdRng, row_count: usize) -> Vec<i128> {
    let (base, factor) =
        (rng.random::<i64>() >> rng.random_range(0..64), *[1, 1, 7, 1_000_000].choose(rng).unwrap());
    let (width, repeat_probability) =
        (rng.random_range(0..=66), *[0.0, 0.0, 0.8, 0.999].choose(rng).unwrap());
    let (shape, mut value) = (rng.random_range(0..6), 0i128);
    let generate_value = |_| {
        if !rng.random_bool(repeat_probability) {
            let code = rng.random::<i128>() & ((1 << width) - 1);
            value = match shape {
                0 => value + code % 100,
                1 => i128::from(mix(code as u64 % 20) as i64),
                2 => code >> if rng.random_bool(0.03) { 0 } else { width / 2 },
                3 => return *[i64::MIN, i64::MAX, 0, -1].map(i128::from).choose(rng).unwrap(),
                _ => code,
            };
        }
        i128::from(base) + value * factor
    };
    (0..row_count).map(generate_value).collect()
}

pub fn generate_column(rng: &mut StdRng, data_type: &DataType, row_count: usize) -> ArrayRef {
    let integers = generate_integers(rng, row_count);
    let (max_padding, prefix) =
        (*[0, 0, 40, 100_000].choose(rng).unwrap(), *["", "Zürich ", "00"].choose(rng).unwrap());
    let format_value = |(row, value): (usize, &i128)| {
        let padding = if max_padding < 100 || row % 997 == 0 {
            mix(*value as u64) as usize % (max_padding + 1)
        } else {
            0
        };
        format!("{prefix}{value:03}{}", "x".repeat(padding))
    };
    let values = match_physical_type!(data_type,
        Native => Native::wrap_values(integers.iter().map(|value| bytemuck::pod_read_unaligned(&value.to_le_bytes()[..size_of::<Native>()])).collect()),
        _ => Column::from_array(&BinaryViewArray::from_iter_values(integers.iter().enumerate().map(format_value))).values,
    );
    let null_probability = *[0.0, 0.0, 0.0, 0.01, 0.5, 1.0].choose(rng).unwrap();
    let nulls = NullBuffer::from_iter((0..row_count).map(|_| !rng.random_bool(null_probability)));
    Column { values, nulls: Some(nulls) }.into_array(data_type)
}

pub fn choose_subset(rng: &mut StdRng, buckets: &BucketSet) -> BucketSet {
    let (run_length, salt, percent) =
        (1 << rng.random_range(0..12), rng.random::<u64>(), rng.random_range(30..160));
    buckets
        .iterate_buckets()
        .filter(|&bucket| mix(u64::from((bucket + 3) / run_length) ^ salt) % 100 < percent)
        .collect()
}

fn choose_columns(rng: &mut StdRng, column_count: usize) -> Vec<usize> {
    let mut columns = Vec::from_iter((0..column_count).filter(|_| rng.random_bool(0.6)));
    columns.shuffle(rng);
    columns
}

/// Returns whether the worker had every piece of the random read.
pub fn check_random_read(
    rng: &mut StdRng,
    worker: &TestWorker,
    segments: &[Segment],
    owned_buckets: &BucketSet,
) -> bool {
    let (columns, buckets) =
        (choose_columns(rng, segments[0].list_columns().len()), choose_subset(rng, owned_buckets));
    let mut choose_files = || Vec::from_iter((0..rng.random_range(0..3)).map(|_| rng.random::<u64>()));
    let reads = Vec::from_iter(segments.iter().map(|segment| (segment, choose_files())));
    let is_held = |segment: &Segment, column: &usize| {
        let holdings = worker.holdings.lock();
        let holdings = holdings.values().filter(|holding| {
            holding.segment_id == segment.manifest.compute_segment_id()
                && holding.columns.contains(&get_column_id(column))
        });
        holdings
            .fold(buckets.clone(), |missing, holding| missing.compute_difference(&holding.buckets))
            .is_empty()
    };
    let reader = worker.open_reader(build_read_spec(&reads, &columns, &buckets));
    if !segments.iter().all(|segment| columns.iter().chain(&[0]).all(|column| is_held(segment, column))) {
        assert_eq!(get_cause(reader), Cause::Changed);
        return false;
    }
    let (reader, first_range) = (reader.unwrap(), choose_subset(rng, &buckets));
    for range in [buckets.compute_difference(&first_range), first_range] {
        for section in [Section::Natural, Section::Spread] {
            let expected = Vec::from_iter(reads.iter().map(|(segment, excluded_files)| {
                let mut rows = segment.list_rows(&range);
                rows.retain(|&row| {
                    let file = segment.files[row as usize] as usize;
                    (segment.sections[row as usize] as usize >= BUCKET_COUNT) == (section == Section::Spread)
                        && excluded_files.get(file / 64).unwrap_or(&0) & (1 << (file % 64)) == 0
                });
                segment.rows.select_columns(&columns).take_rows(&rows).unwrap()
            }));
            let actual = run_source(&*reader.open_range(&range, section), worker.lane_count).unwrap();
            assert!(
                digest_rows(&actual) == digest_rows(&expected),
                "{section:?} rows of columns {columns:?} differ"
            );
        }
    }
    let stored_row_count: usize = segments.iter().map(|segment| segment.list_rows(&buckets).len()).sum();
    assert_eq!(reader.get_counters().stored_row_count, stored_row_count as u64);
    true
}

#[test]
fn reads_return_exactly_the_rows_of_any_combination_of_fills() {
    use DataType::*;

    let all_types = [
        [Int64, Int64, Int64, Int32, Int16, Int8, UInt64, Float32, Float64, Boolean, Null, Date32].as_slice(),
        &[Utf8View, Utf8View, BinaryView, build_numeric_type(), Decimal128(38, 2)],
        &[Timestamp(TimeUnit::Microsecond, None), Interval(IntervalUnit::MonthDayNano)],
    ]
    .concat();
    let seed_count = std::env::var("SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    let mut complete_read_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (rng, mut worker) = (&mut StdRng::seed_from_u64(seed), TestWorker::start_worker());
        worker.lane_count = rng.random_range(1..4);
        worker.refusal_probability = *[0.0, 0.0, 0.2, 1.0].choose(rng).unwrap();
        let bucket_count = *[1, 5, 41, 2048, BUCKET_COUNT as u16].choose(rng).unwrap();
        let first_bucket = rng.random_range(0..=BUCKET_COUNT as u16 - bucket_count);
        let owned_buckets = BucketSet::from_iter(first_bucket..first_bucket + bucket_count);
        let types = Vec::from_iter((0..rng.random_range(1..6)).map(|_| all_types.choose(rng).unwrap()));
        let segments = Vec::from_iter((0..rng.random_range(1..3)).map(|index: u32| {
            let row_count = *[0, 1, 2, 100, 3000, 3000, 20_000, 70_000].choose(rng).unwrap();
            let columns = types.iter().map(|data_type| generate_column(rng, data_type, row_count)).collect();
            Segment::new(&index.to_string(), columns, &owned_buckets, rng.random())
        }));
        for _ in 0..4 {
            for segment in &segments {
                let mut columns = choose_columns(rng, types.len());
                if !columns.contains(&0) {
                    columns.push(0);
                }
                worker
                    .fill_pieces(segment, &columns, &choose_subset(rng, &owned_buckets), rng.random())
                    .unwrap();
            }
            if rng.random_bool(0.3) {
                worker.restart_cache();
            }
            complete_read_count += u64::from(check_random_read(rng, &worker, &segments, &owned_buckets));
        }
        wait_until(|| worker.pool.get_reserved_bytes() == 0);
    }
    assert!(complete_read_count > seed_count);
}

#[test]
fn columns_of_separate_fills_align_within_one_key() {
    let mut worker = TestWorker::start_worker();
    let create_column = |modulus: i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values((0..200_000).map(|row| row % modulus)))
    };
    let buckets = BucketSet::create_full();
    let segment = Segment::new("a", [3, 1009, 1013].map(create_column).into(), &buckets, false);
    worker.fill_pieces(&segment, &[0, 1], &buckets, 1).unwrap();
    worker.refusal_probability = 1.0;
    worker.fill_pieces(&segment, &[2, 0], &buckets, 2).unwrap();
    worker.check_segment(&segment).unwrap();
}

#[test]
fn long_values_of_several_fills_make_bounded_batches() {
    let (worker, buckets) = (TestWorker::start_worker(), BucketSet::create_full());
    let mut columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(0..30))];
    for letter in ["a", "b", "c"] {
        columns.push(Arc::new(StringViewArray::from_iter_values(
            (0..30).map(|row| letter.repeat(row * 15_000)),
        )));
    }
    let segment = Segment::new("a", columns, &buckets, false);
    (1..4).for_each(|column| worker.fill_pieces(&segment, &[0, column], &buckets, 1).unwrap());
    worker.check_segment(&segment).unwrap();
    assert!(worker.open_segment(&segment).unwrap().get_max_row_bytes() > 3 * 29 * 15_000);
}

#[test]
fn a_revocation_between_steps_frees_the_read_ahead_and_loses_no_row() {
    let (worker, segment) = (TestWorker::start_worker(), Segment::create_simple("a", 300_000));
    worker.fill_segment(&segment).unwrap();
    let (reader, mut output) = (worker.open_segment(&segment).unwrap(), Collector::default());
    let range = reader.open_range(&BucketSet::create_full(), Section::Natural);
    range.start_reads().unwrap();
    assert!(range.get_revocable_bytes() > 1 << 20 && reader.get_revocable_bytes() > 0);
    while range.step(&mut output).unwrap() == Step::Continue {
        range.revoke(1);
        reader.revoke(1);
        wait_until(|| worker.pool.get_reserved_bytes() == 0);
    }
    assert!(digest_rows(&output.0) == digest_rows(&[segment.rows.select_columns(&[0, 1])]));
}

#[test]
fn a_pruned_segment_is_counted_but_not_read() {
    let (worker, buckets) = (TestWorker::start_worker(), BucketSet::create_full());
    let keys = Int64Array::from_iter((-5..100_000).map(Some).chain([None]));
    let names = StringViewArray::from_iter_values((0..keys.len()).map(|row| row.to_string()));
    let segment = Segment::new("a", vec![Arc::new(keys), Arc::new(names)], &buckets, false);
    worker.fill_segment(&segment).unwrap();
    let may_match = |bounds: &[Option<ValueRange>]| {
        bounds != [None, Some(ValueRange { min: -5, max: 99_999, has_nulls: true })]
    };
    let spec = build_read_spec(&[(&segment, vec![1])], &[1, 0], &buckets);
    let reader = CacheReader::new(&worker.cache, &worker.create_context(), spec, &may_match).unwrap();
    assert!(run_source(&*reader.open_range(&buckets, Section::Natural), 1).unwrap().is_empty());
    assert_eq!(reader.get_counters().stored_row_count, 100_006);
    assert!(reader.get_counters().read_bytes < 4096);
}

#[test]
fn deleted_rows_and_excluded_files_are_counted_but_not_emitted() {
    let (worker, buckets) = (TestWorker::start_worker(), BucketSet::create_full());
    let segment = Segment { stores_positions: true, ..Segment::create_simple("a", 50_000) };
    worker.fill_segment(&segment).unwrap();
    let get_address = |row: usize| {
        let positions = segment.rows.columns[3].as_primitive::<Int64Type>();
        RowAddress::new(segment.files[row] as u32, positions.value(row) as u64)
    };
    for (stride, excluded_files, columns) in
        [(1, 0, &[0, 1][..]), (3, 0b10, &[1]), (997, 0, &[]), (50_000, 0, &[1, 0])]
    {
        let mut spec = build_read_spec(&[(&segment, vec![excluded_files])], columns, &buckets);
        let deleted_rows = &mut Arc::make_mut(&mut spec.coverage).segments[0].deleted_rows;
        deleted_rows.extend((0..50_000).step_by(stride).map(get_address));
        deleted_rows.sort_unstable();
        let reader = worker.open_reader(spec).unwrap();
        let actual = run_source(&*reader.open_range(&buckets, Section::Natural), 1).unwrap();
        let is_live = |&row: &u32| {
            !(row as usize).is_multiple_of(stride)
                && u64::unbounded_shr(excluded_files, segment.files[row as usize] as u32) & 1 == 0
        };
        let expected =
            segment.rows.select_columns(columns).take_rows(&Vec::from_iter((0..50_000).filter(is_live)));
        assert!(digest_rows(&actual) == digest_rows(&[expected.unwrap()]), "stride {stride}");
        assert_eq!(reader.get_counters().stored_row_count, 50_000);
    }
}
