//! Packs the outcomes of predicates into a query mask.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use plimsoll_page::vectorize;
use plimsoll_protocol::Result;

use crate::operand::Call;

pub fn build_mask(call: &Call) -> Result<ArrayRef> {
    let row_count = call.row_count;
    let (mut constant_bits, mut varying) = (0, Vec::new());
    for (index, argument) in call.arguments.iter().enumerate() {
        let outcomes = argument.find_boolean(true, row_count);
        match outcomes.count_set_bits() {
            0 => {}
            count if count == row_count => constant_bits |= 1 << index,
            _ => varying.push((1_i64 << index, outcomes)),
        }
    }
    let mut masks = vec![constant_bits; row_count.next_multiple_of(64)];
    for (bit, outcomes) in varying {
        vectorize!(for (masks, word) in
            masks.as_chunks_mut::<64>().0.iter_mut().zip(outcomes.bit_chunks().iter_padded())
        {
            for (row, mask) in masks.iter_mut().enumerate() {
                *mask |= if word & 1 << row != 0 { bit } else { 0 };
            }
        });
    }
    masks.truncate(row_count);
    Ok(Arc::new(Int64Array::from(masks)))
}
