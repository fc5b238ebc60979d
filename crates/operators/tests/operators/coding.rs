//! Pushes batches to an operator in random codings, among unselected rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use plimsoll_expr::build_array;
use plimsoll_operators::pipeline::{Operator, Output};
use plimsoll_page::{
    Batch, CodedBatch, CodedColumn, Codes, Column, MAX_BATCH_ROWS, Mapping, match_values, mix,
};
use plimsoll_protocol::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::tables::draw_value;

pub struct RandomCoder {
    pub operator: Arc<dyn Operator>,
    pub seed: u64,
}

impl Operator for RandomCoder {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let random = &mut StdRng::seed_from_u64(mix(self.seed) ^ batch.row_count as u64);
        if batch.row_count > MAX_BATCH_ROWS / 2 || random.random_ratio(1, 8) {
            return self.operator.push(batch, output);
        }
        let (batch, selection) = insert_unselected_rows(random, batch)?;
        let columns = batch.columns.iter().map(|array| encode_randomly(random, array)).collect();
        self.operator.push_coded(CodedBatch::new(columns, batch.row_count).retain_rows(&selection), output)
    }
}

/// An unselected row repeats a selected one, or has values that may be far outside the others' range.
fn insert_unselected_rows(random: &mut StdRng, batch: Batch) -> Result<(Batch, BooleanBuffer)> {
    let draw_column =
        |array: &ArrayRef| build_array(&[draw_value(random, array.data_type(), 9, 0.2)], array.data_type());
    let outlier = Batch::new(batch.columns.iter().map(draw_column).collect::<Result<_>>()?, 1);
    let (probability, has_outliers) =
        (*[0.0, 0.02, 0.02, 0.9].choose(random).unwrap(), random.random_ratio(1, 4));
    let (mut rows, mut selection, row_count) = (Vec::new(), Vec::new(), batch.row_count as u32);
    for row in 0..row_count {
        if random.random_bool(probability) {
            rows.push(if has_outliers { row_count } else { random.random_range(0..row_count) });
            selection.push(false);
        }
        rows.push(row);
        selection.push(true);
    }
    Ok((Batch::concatenate(&[batch, outlier])?.take_rows(&rows)?, selection.into()))
}

fn encode_randomly(random: &mut StdRng, array: &ArrayRef) -> CodedColumn {
    match random.random_range(0..8) {
        0 => CodedColumn::Array(array.clone()),
        // Each row has its own entry, and some dictionaries have many more that are unused.
        1 => {
            let entry_count = array.len() * *[1, 5].choose(random).unwrap();
            let rows =
                UInt32Array::from_iter_values((0..entry_count).map(|index| (index % array.len()) as u32));
            let codes = (entry_count - array.len()..entry_count).map(|code| code as u32).collect();
            CodedColumn::Array(take(array, &rows, None).unwrap()).look_up_rows(&codes)
        }
        2 => CodedColumn::encode_array(array.clone()),
        _ => try_encode_linearly(random, array).unwrap_or_else(|| CodedColumn::encode_array(array.clone())),
    }
}

/// Uses the greatest step, and a base that puts the greatest code at the bound of a width if the type allows that.
fn try_encode_linearly(random: &mut StdRng, array: &ArrayRef) -> Option<CodedColumn> {
    let data_type = Some(array.data_type().clone()).filter(Mapping::is_linear_type)?;
    let column = Column::from_array(array);
    let values: Vec<i128> = match_values!(&column.values,
        integers => integers.iter().copied().map(convert_to_i128).collect(),
        _ => return None,
    );
    let range = Some(column.compute_range()).filter(|range| range.min <= range.max)?;
    range.get_base_and_width()?;
    let offsets = (0..array.len()).filter(|&row| column.is_valid(row)).map(|row| values[row] - range.min);
    let step = offsets.fold(0, compute_common_divisor).max(1);
    let min_value = -1 << (8 * data_type.primitive_width()?.min(8) - 1);
    let least_max_code = (range.max - range.min) / step;
    let bound = *[0, 255, 256, 65_535, (1 << 31) - 1, 1 << 31, u32::MAX.into()].choose(random)?;
    let max_code = u32::try_from(least_max_code.max(bound.min((range.max - min_value) / step))).ok()?;
    let base = range.max - step * i128::from(max_code);
    let get_code = |row: usize| match column.is_valid(row) {
        true => ((values[row] - base) / step) as u32,
        false => random.random_range(0..=max_code),
    };
    let (codes, mapping) = (
        (0..array.len()).map(get_code).collect(),
        Mapping::Linear { base: base as i64, step: step as u64, data_type },
    );
    Some(CodedColumn::Codes(Codes { codes, max_code, nulls: column.nulls, mapping }))
}

fn convert_to_i128(value: impl Into<i128>) -> i128 {
    value.into()
}

fn compute_common_divisor(left: i128, right: i128) -> i128 {
    if right == 0 { left } else { compute_common_divisor(right, left % right) }
}
