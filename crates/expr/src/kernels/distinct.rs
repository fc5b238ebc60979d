//! Evaluates a function once for each distinct value of a batch.

use arrow::array::{ArrayRef, UInt16Array};
use arrow::compute::take;
use plimsoll_page::{MAX_BATCH_ROWS, mix};
use plimsoll_protocol::Result;

use crate::element::{Halves, Word};
use crate::operand::{Call, Kernel, Operand};

/// The search ends unless these leading rows include a repetition.
const SAMPLE_ROW_COUNT: usize = 256;
/// Neither a view nor a word.
const NULL_KEY: Halves = Halves { low: -1, high: 0 };

/// `kernel` must be deterministic, and its first argument a string. The rows of one dictionary entry, and equal short
/// strings, have the same view, so no content is read.
pub(crate) fn skip_repeated_strings(kernel: Kernel) -> Kernel {
    Box::new(move |call| evaluate_distinct_rows(call, 0, &call.arguments[0], &kernel))
}

/// `keys` has 16 bytes for each row. Rows with equal keys must have the same result, if only `argument` varies.
pub(crate) fn evaluate_distinct_rows(
    call: &Call,
    argument: usize,
    keys: &Operand,
    kernel: &Kernel,
) -> Result<ArrayRef> {
    let is_applicable = (SAMPLE_ROW_COUNT..=MAX_BATCH_ROWS).contains(&call.row_count)
        && call.arguments.iter().enumerate().all(|(index, operand)| operand.is_scalar == (index != argument));
    let Some((rows, indexes)) = is_applicable.then(|| find_distinct_rows(keys)).flatten() else {
        return kernel(call);
    };
    let mut arguments = call.arguments.to_vec();
    arguments[argument].array = take(&arguments[argument].array, &rows, None)?;
    Ok(take(&kernel(&Call { arguments: &arguments, row_count: rows.len(), ..*call })?, &indexes, None)?)
}

/// Returns at least one row for each key, and for every row the index of such a row. Returns `None` if they are many.
fn find_distinct_rows(operand: &Operand) -> Option<(UInt16Array, UInt16Array)> {
    let keys = operand.get_values::<Halves>();
    let (nulls, slot_mask) = (operand.get_nulls(keys.len()), 2 * keys.len().next_power_of_two() - 1);
    let get_key = |row| {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) { NULL_KEY } else { keys[row] }
    };
    let (mut slots, mut rows, mut indexes) =
        (vec![0u16; slot_mask + 1], vec![0; keys.len()], vec![0; keys.len()]);
    let mut distinct_count = 1;
    for row in 1..keys.len() {
        let key = get_key(row);
        let slot = &mut slots[mix(key.low as u64 ^ (key.high as u64).rotate_left(19)) as usize & slot_mask];
        let earlier_row = usize::from(std::mem::replace(slot, row as u16));
        let is_repeated = key.is_equal(get_key(earlier_row));
        indexes[row] =
            std::hint::select_unpredictable(is_repeated, indexes[earlier_row], distinct_count as u16);
        rows[distinct_count] = row as u16;
        distinct_count += usize::from(!is_repeated);
        if row == SAMPLE_ROW_COUNT && distinct_count > row {
            return None;
        }
    }
    rows.truncate(distinct_count);
    (distinct_count <= keys.len() * 3 / 4).then(|| (rows.into(), indexes.into()))
}
