//! Functions that recover the scale of each value in a `numeric` column of store format 1. SQL cannot call them.
//!
//! Each takes the stored value, and the largest scale of the operands from which it was computed.

use super::Type::{Fixed, Integer};
use super::{Overload, define_numeric};
use crate::row::Row;
use crate::values::decimal::Decimal;
use crate::values::numeric::Numeric;

/// PostgreSQL computes in base 10,000.
const GROUP_DIGITS: i32 = 4;
/// The scale of a quotient from 1 to 9,999.
const QUOTIENT_SCALE: i32 = 16;

pub(super) const OVERLOADS: &[Overload] = &[
    define_numeric("restore_parsed_scale", &[Fixed, Integer], |row| {
        let stored = StoredValue::read(row);
        Ok(stored.pad_to_scale(stored.operand_scale))
    })
    .mark_infallible(),
    // The value was rounded once, at a scale that only its last digits show.
    define_numeric("restore_rounded_scale", &[Fixed, Integer], |row| {
        let stored = StoredValue::read(row);
        Ok(stored.pad_to_scale(if stored.is_rounded_at(QUOTIENT_SCALE) {
            QUOTIENT_SCALE
        } else {
            stored.column_scale
        }))
    })
    .mark_infallible(),
    // The value's magnitude bounds its scale.
    define_numeric("restore_quotient_scale", &[Fixed, Integer], |row| {
        let stored = StoredValue::read(row);
        let (weight, leading_group) = stored.value.get_leading_group();
        let mut scale = QUOTIENT_SCALE - GROUP_DIGITS * weight;
        // Operands with equal leading groups give a quotient whose leading group is 1, and which has one more group.
        if leading_group <= 1 && !stored.is_rounded_at(scale) {
            scale += GROUP_DIGITS;
        }
        scale = scale.max(stored.operand_scale);
        Ok(stored.pad_to_scale(if scale >= stored.value.scale.into() { scale } else { stored.column_scale }))
    })
    .mark_infallible(),
];

struct StoredValue {
    /// Without trailing zeros.
    value: Decimal,
    operand_scale: i32,
    column_scale: i32,
}

impl StoredValue {
    fn read(row: &Row) -> Self {
        let padded = row.get_decimal(0);
        Self {
            value: padded.remove_trailing_zeros(),
            operand_scale: row.get_integer(1) as i32,
            column_scale: padded.scale.into(),
        }
    }

    /// Returns whether the last digit is in the group that ends at `scale`, and stems neither from an operand nor from an exact
    /// division by a power of two.
    fn is_rounded_at(&self, scale: i32) -> bool {
        let group_start = scale - GROUP_DIGITS;
        self.operand_scale <= group_start
            && (group_start + 1..=scale).contains(&self.value.scale.into())
            && self.value.unscaled % 5i128.pow(GROUP_DIGITS as u32) != 0
    }

    fn pad_to_scale(&self, scale: i32) -> Numeric {
        let Decimal { unscaled, scale: own_scale } = self.value;
        Numeric::from_decimal(unscaled, own_scale).round(scale.clamp(own_scale.into(), self.column_scale))
    }
}
