//! Combines coded columns at the bounds of 32-bit codes, and compares them with Arrow's kernels.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::concat;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::DataType;
use plimsoll_page::{CodedColumn, Codes, Mapping};

const MAX_SPAN: i64 = u32::MAX as i64;

/// Returns the least value, a NULL, and the greatest value twice.
fn create_line(base: i64, step: u64, max_code: u32) -> CodedColumn {
    CodedColumn::Codes(Codes {
        codes: vec![0, 0, max_code, max_code].into(),
        max_code,
        nulls: Some(NullBuffer::from(vec![true, false, true, true])),
        mapping: Mapping::Linear { base, step, data_type: DataType::Int64 },
    })
}

#[test]
fn integers_are_coded_exactly_if_their_span_has_32_bits() {
    for span in [0, MAX_SPAN, MAX_SPAN + 1] {
        for base in [i64::MIN, -1, i64::MAX - span] {
            let array: ArrayRef = Arc::new(Int64Array::from(vec![Some(base + span), None, Some(base)]));
            let column = CodedColumn::encode_array(array.clone());
            assert_eq!(column.as_codes().is_some(), span <= MAX_SPAN);
            assert_eq!(&column.to_array(), &array);
        }
    }
}

#[test]
fn lines_are_combined_as_codes_only_within_32_bits() {
    let mask = BooleanBuffer::from(vec![true, true, false, true]);
    for (left, right, is_narrow) in [
        (create_line(0, 1, u32::MAX), create_line(MAX_SPAN, 5, 0), true),
        (create_line(0, 1, u32::MAX), create_line(-1, 1, 0), false),
        (create_line(0, 2, u32::MAX / 2), create_line(1, 2, u32::MAX / 2), true),
        (create_line(0, 2, u32::MAX), create_line(1, 2, 1), false),
        (create_line(-6_000_000, 3_000_000, 9), create_line(0, 2_000_000, u32::MAX / 4), true),
        (create_line(i64::MIN, 1, 0), create_line(i64::MAX, 1, 0), true),
        (create_line(i64::MIN, 1, 1), create_line(i64::MAX - 1, 1, 1), false),
    ] {
        let arrays = [left.to_array(), right.to_array()];
        assert_eq!(CodedColumn::have_common_line(&[&left, &right]), is_narrow, "{arrays:?}");
        assert_eq!(
            &CodedColumn::concatenate(&[&left, &right]).to_array(),
            &concat(&[&arrays[0], &arrays[1]]).unwrap()
        );
        let expected = zip(&BooleanArray::new(mask.clone(), None), &arrays[0], &arrays[1]).unwrap();
        let actual = CodedColumn::try_merge(&mask, &left, &right).map(|column| column.to_array());
        assert_eq!(actual, is_narrow.then_some(expected));
    }
}

#[test]
fn dictionaries_are_combined_up_to_255_strings() {
    for distinct_count in [255, 256] {
        let arrays = [0..200, 100..distinct_count].map(|values| {
            let strings = values.map(|value| Some("x".repeat(value)));
            Arc::new(StringViewArray::from_iter([None].into_iter().chain(strings))) as ArrayRef
        });
        let [left, right] = arrays.clone().map(CodedColumn::encode_array);
        let column = CodedColumn::concatenate(&[&left, &right]);
        assert_eq!(column.as_codes().is_some(), distinct_count == 255);
        assert_eq!(&column.to_array(), &concat(&[&arrays[0], &arrays[1]]).unwrap());
    }
}
