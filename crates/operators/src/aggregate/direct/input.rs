//! The columns of one batch that a direct table reads, as values or as codes.

use arrow::array::Array;
use arrow::buffer::ScalarBuffer;
use plimsoll_page::{
    CodedBatch, CodedColumn, Codes, Column, Integer, Mapping, Strings, ValueRange, Values, get_decoded_width,
    list_set_bits, match_values,
};

use super::{DirectSchema, limbs};
use crate::aggregate::get_summed_column;

/// What the elements of a [`RangedColumn`] mean.
pub enum Coding {
    Values,
    /// A row's value is `base + step * element`, and has `value_bytes` in an array. No element exceeds `max_code`,
    /// which fits in `i32`.
    Linear {
        base: i64,
        step: u64,
        value_bytes: usize,
        max_code: u32,
    },
    /// An element is the index of a string.
    Strings(Strings),
}

pub struct RangedColumn {
    pub column: Column,
    pub coding: Coding,
    /// The range of the values. For strings, only `has_nulls` is set. For summed floats, it has bit positions.
    pub range: ValueRange,
}

impl RangedColumn {
    fn from_values(column: Column) -> Self {
        let range = match_values!(&column.values,
            integers => (!integers.is_empty()).then(|| column.compute_range()),
            _ => None,
        );
        let range = range.unwrap_or(ValueRange { has_nulls: column.nulls.is_some(), ..ValueRange::EMPTY });
        Self { column, coding: Coding::Values, range }
    }

    fn try_from_codes(source: &CodedColumn) -> Option<Self> {
        let Codes { codes, max_code, mapping, .. } = get_readable_codes(source)?;
        let values = Values::I32(ScalarBuffer::from(codes.inner().clone()));
        let column = Column { values, nulls: source.get_nulls() };
        let (coding, range) = match *mapping {
            Mapping::Dictionary(ref entries) => {
                let range = ValueRange { has_nulls: column.nulls.is_some(), ..ValueRange::EMPTY };
                (Coding::Strings(Strings::try_from_array(entries)?), range)
            }
            Mapping::Linear { base, step, ref data_type } => {
                let mut range = column.compute_range();
                if range.min <= range.max {
                    [range.min, range.max] =
                        [range.min, range.max].map(|code| i128::from(base) + i128::from(step) * code);
                }
                (
                    Coding::Linear {
                        base,
                        step,
                        value_bytes: get_decoded_width(data_type),
                        max_code: *max_code,
                    },
                    range,
                )
            }
        };
        Some(Self { column, coding, range })
    }

    fn create(source: &CodedColumn, convert: fn(&dyn Array) -> Column) -> Self {
        Self::try_from_codes(source).unwrap_or_else(|| Self::from_values(convert(&source.to_array())))
    }

    /// Returns the `base` and `step` for which an integer column's values are `base + step * element`.
    pub fn get_base_and_step(&self) -> (i64, u64) {
        if let Coding::Linear { base, step, .. } = self.coding { (base, step) } else { (0, 1) }
    }

    /// # Panics
    /// If the coding is [`Coding::Values`].
    pub fn get_codes(&self) -> &[i32] {
        i32::unwrap_values(&self.column.values).expect("codes have 32 bits")
    }
}

/// Returns the bytes of one row of `batch`, once the codes that a [`DirectInput`] cannot read are decoded.
pub fn measure_read_row_bytes(batch: &CodedBatch) -> usize {
    let measure_column = |column: &CodedColumn| match get_readable_codes(column) {
        Some(_) => column.get_row_bytes(),
        None => get_decoded_width(column.get_type()),
    };
    batch.columns.iter().map(measure_column).sum()
}

/// Returns the codes of `column` if they fit in `i32`, and are linear or stand for strings.
fn get_readable_codes(column: &CodedColumn) -> Option<&Codes> {
    let CodedColumn::Codes(codes) = column else { return None };
    let is_linear = matches!(codes.mapping, Mapping::Linear { .. });
    (i32::try_from(codes.max_code).is_ok() && (is_linear || Strings::is_string_type(column.get_type())))
        .then_some(codes)
}

pub struct DirectInput {
    pub keys: Vec<RangedColumn>,
    pub arguments: Vec<RangedColumn>,
    /// It includes `unselected_rows`, and so do the columns' ranges.
    pub row_count: usize,
    /// In ascending order. Some row is selected.
    pub unselected_rows: Vec<u32>,
}

impl DirectInput {
    pub fn new(schema: &DirectSchema, batch: &CodedBatch) -> Self {
        let keys = schema.grouping.spec.keys.iter().map(|&column| &batch.columns[column]);
        let arguments = schema.arguments.iter().map(|&(column, reads_values)| match &batch.columns[column] {
            source if !reads_values => RangedColumn::from_values(Column {
                values: i8::wrap_values(Vec::new()),
                nulls: source.get_nulls(),
            }),
            source if source.get_type().is_floating() => {
                let column = get_summed_column(&source.to_array());
                RangedColumn { range: limbs::find_bit_positions(&column), column, coding: Coding::Values }
            }
            source => RangedColumn::create(source, Column::from_array),
        });
        Self {
            keys: keys.map(|source| RangedColumn::create(source, Column::from_key_array)).collect(),
            arguments: arguments.collect(),
            row_count: batch.row_count,
            unselected_rows: batch.selection.as_ref().map_or(Vec::new(), |rows| list_set_bits(&!rows)),
        }
    }
}
