//! The bits that typical columns take.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringViewArray};
use plimsoll_cache::Section;
use plimsoll_page::mix;
use plimsoll_protocol::cache::piece::BucketSet;

use crate::harness::*;

const ROW_COUNT: u64 = 600_000;

fn create_column(get_value: impl Fn(u64) -> u64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values((0..ROW_COUNT).map(|row| get_value(row) as i64)))
}

#[test]
fn typical_columns_are_read_in_few_bits() {
    let get_key = |row| mix(row / 6);
    let text_keys =
        StringViewArray::from_iter_values((0..ROW_COUNT).map(|row| format!("KF{}", get_key(row))));
    let cases = [
        ("a random key with six rows", create_column(get_key), 11),
        ("text that depends on the key", Arc::new(text_keys), 18),
        ("whole seconds", create_column(|row| mix(row) % 1024 * 1_000_000), 12),
        ("values that ascend within a key", create_column(|row| get_key(row) % (1 << 30) + row % 6 * 3), 10),
        ("rare outliers", create_column(|row| mix(row) % if row % 100 == 0 { 1 << 40 } else { 256 }), 11),
        ("few distinct values", create_column(|row| mix(mix(row) % 16)), 6),
    ];
    let (worker, buckets) = (TestWorker::start_worker(), BucketSet::create_full());
    let segment = Segment::new("a", cases.iter().map(|case| case.1.clone()).collect(), &buckets, false);
    worker.fill_segment(&segment).unwrap();
    worker.check_segment(&segment).unwrap();
    for (column, (name, _, max_bits)) in cases.iter().enumerate() {
        let reader =
            worker.open_reader(build_read_spec(&[(&segment, Vec::new())], &[column], &buckets)).unwrap();
        run_source(&*reader.open_range(&buckets, Section::Natural), 1).unwrap();
        let bits = 8.0 * reader.get_counters().read_bytes as f64 / ROW_COUNT as f64;
        assert!(bits < f64::from(*max_bits), "{name}: {bits} bits");
    }
}

#[test]
fn values_at_the_bounds_of_each_width_round_trip() {
    let mut columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(0..300))];
    for span in [1, 8, 16, 31, 32, 33, 63].into_iter().flat_map(|width| [(1u64 << width) - 1, 1 << width]) {
        for base in [i64::MIN, -1, i64::MAX.wrapping_sub(span as i64)] {
            let get_value = |row: usize| base.wrapping_add([0, span, 1, span - 1, span][row % 5] as i64);
            columns.push(Arc::new(Int64Array::from_iter(
                (0..300).map(|row| (row != 7).then(|| get_value(row))),
            )));
        }
    }
    let worker = TestWorker::start_worker();
    let segment = Segment::new("a", columns, &BucketSet::from_iter([0]), false);
    worker.fill_segment(&segment).unwrap();
    worker.check_segment(&segment).unwrap();
}
