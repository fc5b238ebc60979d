//! Enforces `NOT NULL`, `varchar(n)` and the size limit on the rows that are written to a table.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use plimsoll_page::{Batch, MAX_ROW_BYTES};
use plimsoll_protocol::result::ColumnConstraint;
use plimsoll_protocol::{Error, error};

/// An error comes with the index of its row.
pub fn enforce_constraints(
    mut batch: Batch,
    constraints: &[ColumnConstraint],
) -> Result<Batch, (usize, Error)> {
    for ColumnConstraint { column_index, column_name, max_length, .. } in constraints {
        let array = &mut batch.columns[*column_index];
        if let Some(max_length) = *max_length {
            limit_lengths(array, max_length).map_err(|row| {
                (
                    row,
                    error!(
                        StringTooLong,
                        "value too long for type character varying({max_length}) of column \"{column_name}\""
                    ),
                )
            })?;
        }
    }
    for ColumnConstraint { column_index, column_name, is_not_null, .. } in constraints {
        let array = &batch.columns[*column_index];
        if *is_not_null && array.null_count() > 0 {
            let row = (0..array.len()).take_while(|&row| array.is_valid(row)).count();
            return Err((
                row,
                error!(
                    NotNullViolation,
                    "null value in column \"{column_name}\" violates not-null constraint"
                ),
            ));
        }
    }
    Ok(batch)
}

/// An error comes with the index of its row.
pub fn check_row_sizes(batch: &Batch) -> Result<(), (usize, Error)> {
    if batch.bound_row_bytes() > MAX_ROW_BYTES
        && let Some((row, bytes)) =
            batch.compute_row_bytes().into_iter().enumerate().find(|&(_, bytes)| bytes > MAX_ROW_BYTES)
    {
        return Err((
            row,
            error!(
                LimitExceeded,
                "a row of {bytes} bytes exceeds the row size limit of {MAX_ROW_BYTES} bytes"
            ),
        ));
    }
    Ok(())
}

/// Removes the spaces after the first `max_length` characters. Fails with the first row that has anything else there.
fn limit_lengths(array: &mut ArrayRef, max_length: u32) -> Result<(), usize> {
    let find_excess = |text: &str| {
        let is_short = text.len() <= max_length as usize;
        if is_short { None } else { text.char_indices().nth(max_length as usize).map(|(offset, _)| offset) }
    };
    let texts = array.as_string_view();
    if texts.iter().flatten().any(|text| find_excess(text).is_some()) {
        let limited =
            texts.iter().enumerate().map(|(row, text)| match text.zip(text.and_then(find_excess)) {
                None => Ok(text),
                Some((text, offset)) if text[offset..].bytes().all(|byte| byte == b' ') => {
                    Ok(Some(&text[..offset]))
                }
                Some(_) => Err(row),
            });
        *array = Arc::new(limited.collect::<Result<StringViewArray, _>>()?);
    }
    Ok(())
}
