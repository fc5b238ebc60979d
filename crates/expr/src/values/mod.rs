//! Arithmetic and input for single values, by PostgreSQL's rules.

pub(crate) mod array_input;
pub(crate) mod calendar;
pub(crate) mod datetime_input;
pub(crate) mod decimal;
mod division;
pub(crate) mod interval;
pub(crate) mod interval_input;
pub(crate) mod json;
pub(crate) mod json_scanner;
pub(crate) mod json_string;
pub(crate) mod jsonb;
pub(crate) mod numeric;
pub(crate) mod text;
pub(crate) mod unit;
pub(crate) mod wide_decimal;
pub(crate) mod wide_powers;
pub(crate) mod zone;
