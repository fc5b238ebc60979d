//! Evaluates a function once for each distinct string of a batch. The rows of one dictionary entry, and equal short
//! strings, have the same view, so no content is read.

use arrow::array::UInt16Array;
use arrow::compute::take;
use plimsoll_page::{MAX_BATCH_ROWS, mix};

use crate::element::{Halves, Word};
use crate::operand::{Call, Kernel, Operand};

/// The search ends unless these leading rows include a repetition.
const SAMPLE_ROW_COUNT: usize = 256;

/// `kernel` must be deterministic, and its first argument a string.
pub(crate) fn skip_repeated_strings(kernel: Kernel) -> Kernel {
    Box::new(move |call| {
        let is_applicable = (SAMPLE_ROW_COUNT..=MAX_BATCH_ROWS).contains(&call.row_count)
            && call.arguments[1..].iter().all(|argument| argument.is_scalar);
        let Some((rows, indexes)) = is_applicable.then(|| find_distinct_rows(&call.arguments[0])).flatten()
        else {
            return kernel(call);
        };
        let mut arguments = call.arguments.to_vec();
        arguments[0].array = take(&arguments[0].array, &rows, None)?;
        Ok(take(&kernel(&Call { arguments: &arguments, row_count: rows.len(), ..*call })?, &indexes, None)?)
    })
}

/// Returns at least one row for each view, and for every row the index of such a row. Returns `None` if they are many.
fn find_distinct_rows(strings: &Operand) -> Option<(UInt16Array, UInt16Array)> {
    let views = strings.get_values::<Halves>();
    let (nulls, slot_mask) = (strings.get_nulls(views.len()), 2 * views.len().next_power_of_two() - 1);
    // No string has this view.
    let get_key = |row| {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            Halves::from_word(-1)
        } else {
            views[row]
        }
    };
    let (mut slots, mut rows, mut indexes) =
        (vec![0u16; slot_mask + 1], vec![0; views.len()], vec![0; views.len()]);
    let mut distinct_count = 1;
    for row in 1..views.len() {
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
    (distinct_count <= views.len() * 3 / 4).then(|| (rows.into(), indexes.into()))
}
