//! Checks the scratch accounting against the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use parking_lot::{Condvar, Mutex};
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress};
use rand::prelude::*;

use crate::fixture::{
    Fixture, assert_batches_equal, build_predicate, compare_column, encode_file, select_all,
};
use crate::rows::{convert_to_engine_types, generate_properties, generate_rows, list_codecs};

thread_local! {
    /// This thread's allocated bytes, and their peak.
    static ALLOCATED: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

// SAFETY: it forwards every call to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (bytes, peak_bytes) = ALLOCATED.get();
        ALLOCATED.set((bytes + layout.size() as isize, peak_bytes.max(bytes + layout.size() as isize)));
        // SAFETY: the caller's contract is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let (bytes, peak_bytes) = ALLOCATED.get();
        ALLOCATED.set((bytes - layout.size() as isize, peak_bytes));
        // SAFETY: the caller's contract is the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Scans with scratch that grows in small steps, asserts that no call allocates more, and returns the largest.
fn measure_scratch(fixture: &Fixture, spec: &ScanSpec, context: &str) -> usize {
    measure_scanner(fixture, &Scanner::new(spec, (*fixture.storage).clone()).unwrap(), spec, 4096, context)
}

fn measure_scanner(
    fixture: &Fixture,
    scanner: &Scanner,
    spec: &ScanSpec,
    max_retained_bytes: isize,
    context: &str,
) -> usize {
    // When a thread first parks, parking_lot may grow its process-wide table of threads, and never frees the old one.
    Condvar::new().wait_for(&mut Mutex::new(()).lock(), Duration::ZERO);
    let mut scratch_bytes = 100_000;
    for split in fixture.list_splits(&fixture.open_table().unwrap(), spec).unwrap() {
        let mut progress = SplitProgress::default();
        loop {
            ALLOCATED.set((0, 0));
            let outcome = scanner.read_split(&split, &mut progress, scratch_bytes, &mut |_| Ok(())).unwrap();
            let (retained_bytes, peak_bytes) = ALLOCATED.get();
            assert!(peak_bytes as usize <= scratch_bytes, "{peak_bytes} exceeds {scratch_bytes}: {context}");
            assert!(retained_bytes < max_retained_bytes, "{retained_bytes} bytes are retained: {context}");
            if outcome == ScanOutcome::Finished {
                break;
            }
            scratch_bytes += scratch_bytes / 16;
        }
    }
    scratch_bytes
}

#[test]
fn allocations_stay_within_scratch() {
    for (seed, codec) in list_codecs().into_iter().cycle().take(21).enumerate() {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let rows = generate_rows(random, 40_000);
        let fixture = Fixture::new();
        fixture.write_bytes("file", &encode_file(&rows, generate_properties(random, &rows, codec)));
        let all = select_all(&fixture.open_table().unwrap());
        measure_scratch(&fixture, &all, &format!("seed {seed}"));
        for column in &all.columns {
            let mut spec = ScanSpec { columns: vec![column.clone()], output: vec![0], ..all.clone() };
            spec.filter = random
                .random::<bool>()
                .then(|| compare_column(&spec, 0, Function::IsDistinctFrom, Scalar::Null));
            measure_scratch(&fixture, &spec, &format!("seed {seed}, column {}", column.name));
        }
    }
}

#[test]
fn strings_that_a_filter_computes_stay_within_scratch() {
    let fixture = Fixture::new();
    fixture.write_columns(
        "file",
        &[("code", Arc::new(StringArray::from_iter_values((0..20_000).map(|row| format!("code-{row}")))))],
    );
    let mut spec = select_all(&fixture.open_table().unwrap());
    let arguments = vec![Expr::Column(0), Expr::Literal(Scalar::Integer(100), DataType::Int32)];
    let repeated = Expr::build_call(Function::Named("repeat".into()), arguments, DataType::Utf8View);
    spec.filter = Some(build_predicate(Function::Greater, vec![repeated, Expr::Column(0)]));
    measure_scratch(&fixture, &spec, "repeat");
}

#[test]
fn page_of_30_mb_needs_little_scratch() {
    let notes =
        (0..100_000u64).map(|row| format!("{:x} ", row.wrapping_mul(0x9e37_79b9_7f4a_7c15)).repeat(18));
    let rows =
        RecordBatch::try_from_iter([("note", Arc::new(StringArray::from_iter_values(notes)) as _)]).unwrap();
    for codec in [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())] {
        let properties = WriterProperties::builder()
            .set_compression(codec)
            .set_dictionary_enabled(false)
            .set_data_page_size_limit(usize::MAX)
            .set_data_page_row_count_limit(usize::MAX);
        let fixture = Fixture::new();
        fixture.write_bytes("file", &encode_file(&rows, properties.build()));
        let scratch_bytes =
            measure_scratch(&fixture, &select_all(&fixture.open_table().unwrap()), &codec.to_string());
        assert!(scratch_bytes < 5 << 20, "{codec} needs {scratch_bytes} bytes");
        assert_batches_equal(
            &fixture.scan_all().unwrap(),
            &convert_to_engine_types(&rows),
            &codec.to_string(),
        );
    }
}

#[test]
fn columns_of_40_mb_are_spilled_within_little_scratch() {
    let codes: ArrayRef =
        Arc::new(StringArray::from_iter_values((0..10_000).map(|row| format!("{row:030}"))));
    let rows = RecordBatch::try_from_iter((0..80).map(|index| (format!("c{index}"), codes.clone()))).unwrap();
    let fixture = Fixture::new();
    fixture.write_bytes("file", &encode_file(&rows, WriterProperties::default()));
    let spec = select_all(&fixture.open_table().unwrap());
    // The disk's threads free the write requests that this thread allocates.
    let scratch_bytes =
        measure_scanner(&fixture, &fixture.create_spilling_scanner(&spec), &spec, 256 << 10, "");
    assert!(scratch_bytes < 12 << 20, "the scan needs {scratch_bytes} bytes");
}
