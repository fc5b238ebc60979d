//! No expression allocates past its bound, whatever its input.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::DataType;
use plimsoll_expr::{Binder, CompiledExpr, MAX_ROW_BYTES, Projection};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS};
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{ErrorKind, Result};

thread_local! {
    /// This thread's live bytes, and their peak.
    static USAGE: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

fn record_change(bytes: isize) {
    USAGE.with(|usage| usage.update(|(live, peak)| (live + bytes, peak.max(live + bytes))));
}

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_change(layout.size() as isize);
        // SAFETY: the caller meets the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_change(-(layout.size() as isize));
        // SAFETY: the caller meets the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const INPUT_TYPES: &[DataType] = &[DataType::Int64];

fn call<const N: usize>(name: &str, arguments: [Expr; N]) -> Expr {
    Binder::new(INPUT_TYPES, "UTC").bind_call(name, arguments.into()).unwrap()
}

fn build_text(text: &str) -> Expr {
    Expr::Literal(Scalar::Text(text.into()), DataType::Utf8View)
}

/// Returns a string of as many bytes as the input column says.
fn build_repetition() -> Expr {
    call("repeat", [build_text("x"), Expr::Column(0)])
}

fn build_batch(lengths: Vec<i64>) -> Batch {
    let row_count = lengths.len();
    Batch::new(vec![Arc::new(Int64Array::from(lengths))], row_count)
}

/// Returns the result of the projection, and the most bytes that it held.
fn measure_projection(
    exprs: &[Expr],
    lengths: Vec<i64>,
    mut inspect: impl FnMut(&Batch),
) -> (Result<()>, usize) {
    let (projection, batch) = (Projection::compile(exprs, INPUT_TYPES).unwrap(), build_batch(lengths));
    USAGE.set((0, 0));
    let result = projection.evaluate(batch, &mut |output| {
        assert!(output.row_count == 1 || output.get_decoded_bytes() <= MAX_BATCH_BYTES);
        inspect(&output);
        Ok(())
    });
    (result, USAGE.get().1 as usize)
}

#[test]
fn amplifying_functions_fail_before_they_allocate() {
    let square = |name| call(name, [build_repetition(), build_text("x"), build_repetition()]);
    let cases = [
        (build_repetition(), 2_000_000_000),
        (build_repetition(), i64::MAX),
        (call("lpad", [build_text("x"), Expr::Column(0)]), 2_000_000_000),
        (call("rpad", [build_text("x"), Expr::Column(0), build_text("é")]), i64::MAX),
        (call("format", [build_text("%2000000000s"), Expr::Column(0)]), 1),
        (square("replace"), 100_000),
        (
            call(
                "regexp_replace",
                [build_repetition(), build_text("x"), build_repetition(), build_text("g")],
            ),
            100_000,
        ),
        (call("||", [build_repetition(), build_repetition()]), 5_000_000),
        (call("concat", std::array::from_fn::<_, 50, _>(|_| build_repetition())), 5_000_000),
    ];
    for (expr, length) in cases {
        let (result, peak_bytes) = measure_projection(std::slice::from_ref(&expr), vec![length; 100], |_| {});
        assert_eq!(result.unwrap_err().kind, ErrorKind::LimitExceeded, "{expr:?}");
        assert!(peak_bytes <= 3 * MAX_ROW_BYTES, "{expr:?} held {peak_bytes} bytes");
    }
}

#[test]
fn large_values_come_out_in_order_and_in_small_batches() {
    let lengths: Vec<_> =
        (0..MAX_BATCH_ROWS as i64).map(|row| if row % 1000 == 7 { 200_000 } else { row }).collect();
    let mut output_lengths = Vec::new();
    let (result, peak_bytes) =
        measure_projection(&[call("upper", [build_repetition()])], lengths.clone(), |batch| {
            output_lengths
                .extend(batch.columns[0].as_string_view().iter().map(|text| text.unwrap().len() as i64));
        });
    assert_eq!((result, output_lengths), (Ok(()), lengths));
    assert!(peak_bytes < 3 << 20, "held {peak_bytes} bytes");
}

#[test]
fn rows_near_the_limit_pass_through_nested_calls() {
    let expr = (0..5).fold(build_repetition(), |expr, _| call("upper", [expr]));
    let mut row_count = 0;
    let (result, peak_bytes) =
        measure_projection(&[expr], vec![MAX_ROW_BYTES as i64 - 16; 3], |batch| row_count += batch.row_count);
    assert_eq!((result, row_count), (Ok(()), 3));
    assert!(peak_bytes < 2 * MAX_ROW_BYTES + (1 << 20), "held {peak_bytes} bytes");
}

#[test]
fn json_strings_are_unescaped_without_a_copy() {
    const LENGTH: usize = 4 << 20;
    let string = format!(r#""\n{}""#, "x".repeat(LENGTH));
    for (document, result_bytes) in
        [(format!(r#"{{"x": {string}}}"#), LENGTH), (format!("{{{string}: 1}}"), 0)]
    {
        let expr = call("->>", [build_text(&document), build_repetition()]);
        let (result, peak_bytes) = measure_projection(&[expr], vec![1], |_| {});
        assert_eq!(result, Ok(()));
        assert!(peak_bytes < result_bytes + (1 << 20), "held {peak_bytes} bytes");
    }
}

#[test]
fn a_row_past_the_limit_is_refused() {
    let (result, _) = measure_projection(&[build_repetition(), build_repetition()], vec![5_000_000], |_| {});
    assert!(result.unwrap_err().message.contains(&MAX_ROW_BYTES.to_string()));
}

#[test]
fn wide_projections_are_sliced() {
    let exprs = vec![call("+", [Expr::Column(0), Expr::Column(0)]); 1000];
    let (result, peak_bytes) = measure_projection(&exprs, vec![1; MAX_BATCH_ROWS], |_| {});
    assert_eq!(result, Ok(()));
    assert!(peak_bytes < 1 << 20, "held {peak_bytes} bytes");
}

#[test]
fn predicates_over_large_intermediates_are_sliced() {
    let predicate = call("=", [call("length", [build_repetition()]), Expr::Column(0)]);
    let compiled = CompiledExpr::compile(&predicate, INPUT_TYPES).unwrap();
    assert_eq!(compiled.evaluate_predicate(&build_batch(vec![100_000; 500])).unwrap().true_count(), 500);
}

#[test]
fn oversized_regular_expressions_are_refused() {
    for pattern in ["(a{255}){255}".to_owned(), "a".repeat(100_000), "(".repeat(1000) + &")".repeat(1000)] {
        let (result, peak_bytes) =
            measure_projection(&[call("~", [build_repetition(), build_text(&pattern)])], vec![1], |_| {});
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidRegex);
        assert!(peak_bytes < 2 << 20, "held {peak_bytes} bytes");
    }
}

#[test]
fn literals_take_little_more_than_their_text() {
    let literals = vec![build_text("a literal that is not inline"); 1000];
    USAGE.set((0, 0));
    let _projection = Projection::compile(&literals, INPUT_TYPES).unwrap();
    assert!(USAGE.get().1 < 1 << 20, "held {} bytes", USAGE.get().1);
}

#[test]
fn a_quadratic_like_match_is_refused() {
    let pattern = build_text(&format!("%{}y", "_".repeat(100_000)));
    let (result, _) =
        measure_projection(&[call("like", [build_repetition(), pattern])], vec![1_000_000], |_| {});
    assert_eq!(result.unwrap_err().kind, ErrorKind::LimitExceeded);
}
