//! Functions of `numeric`.

use plimsoll_page::build_numeric_keys;

use super::Type::{Bytes, Integer, Numeric};
use super::{Overload, define_numeric, define_vectorized};
use crate::values::numeric;

pub(super) const OVERLOADS: &[Overload] =
    &[define_numeric("factorial", &[Integer], |row| numeric::Numeric::compute_factorial(row.get_integer(0)))
        .mark_partial()];

/// SQL cannot call these.
pub(super) const PRIVATE_OVERLOADS: &[Overload] =
    &[define_vectorized("get_numeric_key", &[Numeric], Bytes, |call| {
        Ok(build_numeric_keys(&call.arguments[0].array))
    })
    .mark_infallible()];
