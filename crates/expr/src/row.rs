//! Kernels for the functions that are written for one row: strings, transcendentals and calendar rules.

use std::cell::{Cell, OnceCell, RefCell};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, StringViewArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use num_traits::NumCast;
use plimsoll_page::{hash_rows, match_physical_type};
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, error};

use crate::SqlType;
use crate::functions::TokenCache;
use crate::kernels::numeric::{NumericWriter, get_encoded_values};
use crate::nested::{Value, ValueWriter, decode_in_budget};
use crate::operand::{Call, Kernel, Operand, build_primitive_array};
use crate::text_writer::{TextWriter, count_buffer_bytes};
use crate::types::{get_scale, get_type_name};
use crate::values::decimal::Decimal;
use crate::values::interval::Interval;
use crate::values::numeric::Numeric;
use crate::values::unit::Unit;
use crate::values::zone::Zone;

/// A function of one row, classified by the representation of its result.
#[derive(Clone, Copy)]
pub(crate) enum RowFunction {
    Boolean(fn(&Row) -> Result<bool>),
    /// Gives an integer, date, time or timestamp. A value too large for the result type is an error.
    Integer(fn(&Row) -> Result<i64>),
    /// The value is rounded to the scale of the result type.
    Decimal(fn(&Row) -> Result<Decimal>),
    /// Gives a `numeric` of either representation. The value has the static scale of the result type, if there is one.
    Numeric(fn(&Row) -> Result<Numeric>),
    Float(fn(&Row) -> Result<f64>),
    Interval(fn(&Row) -> Result<Interval>),
    Text(fn(&Row, &mut TextWriter) -> Result<()>),
    /// Writes an array, a struct or a map, or nothing for NULL.
    Nested(fn(&Row, &mut ValueWriter) -> Result<()>),
    /// Gives a part of a nested argument.
    Part(for<'a> fn(&Row<'a>) -> Result<Value<'a>>),
}

enum Values<'a> {
    Boolean(&'a BooleanArray),
    I16(&'a [i16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    Decimal(&'a [i128], i8),
    F32(&'a [f32]),
    F64(&'a [f64]),
    Interval(&'a [IntervalMonthDayNano]),
    Text(&'a StringViewArray),
    Binary(&'a BinaryViewArray),
}

/// The arguments of one row. Each getter panics if its argument has another type, which compilation rules out.
pub(crate) struct Row<'a> {
    columns: Vec<(Values<'a>, &'a Operand)>,
    index: usize,
    pub result_type: &'a DataType,
    is_result_null: Cell<bool>,
    last_zone: Cell<Option<(&'a str, Zone)>>,
    last_unit: Cell<Option<Unit>>,
    nested_type: OnceCell<Result<SqlType>>,
    pub token_cache: RefCell<TokenCache<'a>>,
}

macro_rules! define_getter {
    ($name:ident($index:ident) -> $result:ty { $($pattern:pat => $value:expr),* $(,)? }) => {
        #[inline]
        pub fn $name(&self, argument: usize) -> $result {
            let (values, operand) = &self.columns[argument];
            let $index = operand.get_index(self.index);
            match values {
                $($pattern => $value,)*
                _ => panic!("{} was called for an argument of type {}", stringify!($name), operand.get_type()),
            }
        }
    };
}

impl<'a> Row<'a> {
    fn new(call: &'a Call) -> Self {
        let read_values = |operand: &'a Operand| match operand.get_type() {
            DataType::Boolean => Values::Boolean(operand.array.as_boolean()),
            DataType::Int16 => Values::I16(operand.get_values()),
            DataType::Int32 | DataType::Date32 => Values::I32(operand.get_values()),
            DataType::Decimal128(_, scale) => Values::Decimal(operand.get_values(), *scale),
            DataType::Float32 => Values::F32(operand.get_values()),
            DataType::Float64 => Values::F64(operand.get_values()),
            DataType::Interval(_) => Values::Interval(operand.get_values()),
            DataType::Utf8View => Values::Text(operand.array.as_string_view()),
            DataType::BinaryView => Values::Binary(operand.array.as_binary_view()),
            DataType::Struct(_) => Values::Binary(get_encoded_values(&operand.array)),
            _ => Values::I64(operand.get_values()),
        };
        Self {
            columns: call.arguments.iter().map(|operand| (read_values(operand), operand)).collect(),
            index: 0,
            result_type: call.data_type,
            is_result_null: Cell::new(false),
            last_zone: Cell::new(None),
            last_unit: Cell::new(None),
            nested_type: OnceCell::new(),
            token_cache: RefCell::default(),
        }
    }

    define_getter!(get_boolean(index) -> bool { Values::Boolean(values) => values.value(index) });
    define_getter!(get_integer(index) -> i64 {
        Values::I16(values) => values[index].into(),
        Values::I32(values) => values[index].into(),
        Values::I64(values) => values[index],
    });
    define_getter!(get_decimal(index) -> Decimal {
        Values::Decimal(values, scale) => Decimal::new(values[index], *scale),
    });
    define_getter!(get_numeric(index) -> Numeric {
        Values::I16(values) => Numeric::from_decimal(values[index].into(), 0),
        Values::I32(values) => Numeric::from_decimal(values[index].into(), 0),
        Values::I64(values) => values[index].into(),
        Values::Decimal(values, scale) => Numeric::from_decimal(values[index], *scale),
        Values::Binary(values) => match Decimal::decode_inline(values.views()[index]) {
            Some(value) => Numeric::from_decimal(value.unscaled, value.scale),
            None => Numeric::decode(values.value(index)),
        },
    });
    define_getter!(get_float(index) -> f64 {
        Values::F32(values) => values[index].into(),
        Values::F64(values) => values[index],
    });
    define_getter!(get_interval(index) -> Interval { Values::Interval(values) => values[index].into() });
    define_getter!(get_text(index) -> &'a str { Values::Text(values) => values.value(index) });
    define_getter!(get_bytes(index) -> &'a [u8] {
        Values::Text(values) => values.value(index).as_bytes(),
        Values::Binary(values) => values.value(index),
    });

    /// Also accepts NULL.
    #[inline]
    pub fn get_nested(&self, argument: usize) -> Value<'a> {
        let (Values::Binary(values), operand) = &self.columns[argument] else {
            panic!("argument {argument} is not nested")
        };
        let index = operand.get_index(self.index);
        if self.is_null(argument) { Value::default() } else { Value::from_bytes(values.value(index)) }
    }

    /// `argument` must be the same in all calls.
    pub fn get_nested_type(&self, argument: usize) -> Result<&SqlType> {
        self.nested_type
            .get_or_init(|| SqlType::from_arrow(self.get_argument_type(argument)))
            .as_ref()
            .map_err(Clone::clone)
    }

    /// Parses a text argument as a time zone.
    pub fn get_zone(&self, argument: usize) -> Result<Zone> {
        let name = self.get_text(argument);
        let zone = match self.last_zone.get() {
            Some((last_name, zone)) if std::ptr::eq(last_name, name) || last_name == name => zone,
            _ => Zone::parse(name)?,
        };
        self.last_zone.set(Some((name, zone)));
        Ok(zone)
    }

    /// Parses a text argument as a unit. `argument` must be the same in all calls.
    #[inline]
    pub fn get_unit(&self, argument: usize) -> Result<Unit> {
        match self.last_unit.get() {
            Some(unit) if self.columns[argument].1.is_scalar => Ok(unit),
            _ => Unit::parse(self.get_text(argument)).inspect(|&unit| self.last_unit.set(Some(unit))),
        }
    }

    /// Returns `get(argument)`, or `default` if the call has no such argument.
    pub fn get_or<T>(&self, argument: usize, get: fn(&Self, usize) -> T, default: T) -> T {
        if argument < self.columns.len() { get(self, argument) } else { default }
    }

    pub fn get_argument_type(&self, argument: usize) -> &DataType {
        self.columns[argument].1.get_type()
    }

    pub fn get_argument_count(&self) -> usize {
        self.columns.len()
    }

    pub fn is_null(&self, argument: usize) -> bool {
        let operand = self.columns[argument].1;
        operand.array.is_null(operand.get_index(self.index))
    }

    /// Makes this row's result NULL. The function returns the placeholder that this gives it.
    pub fn return_null<T: Default>(&self) -> Result<T> {
        self.is_result_null.set(true);
        Ok(T::default())
    }
}

/// The rows of a call that a function sees.
#[derive(Clone, Default)]
struct Rows<'a> {
    skipped: Option<NullBuffer>,
    /// The row of each result, if the results are not in the order of the rows.
    order: Option<&'a [u32]>,
    /// Whether a data exception makes its row NULL.
    ignores_errors: bool,
}

impl RowFunction {
    /// With `is_strict`, a row with a NULL argument gives NULL, and the function does not see it.
    pub fn build_kernel(self, is_strict: bool) -> Kernel {
        Box::new(move |call| {
            self.evaluate(
                call,
                Rows { skipped: call.combine_nulls().filter(|_| is_strict), ..Rows::default() },
            )
        })
    }

    /// Like a strict [`Self::build_kernel`], but rows that agree on `argument` are evaluated consecutively.
    pub fn build_grouping_kernel(self, argument: usize) -> Kernel {
        Box::new(move |call| {
            if call.arguments[argument].is_scalar {
                return self.evaluate(call, Rows { skipped: call.combine_nulls(), ..Rows::default() });
            }
            let hashes = hash_rows([&call.arguments[argument].array], call.row_count);
            let mut order = Vec::from_iter(0..call.row_count as u32);
            order.sort_unstable_by_key(|&row| hashes[row as usize]);
            drop(hashes);
            let results = self.evaluate(
                call,
                Rows { skipped: call.combine_nulls(), order: Some(&order), ..Rows::default() },
            )?;
            let mut positions = vec![0; call.row_count];
            order.iter().zip(0..).for_each(|(&row, position)| positions[row as usize] = position);
            Ok(take(&results, &UInt32Array::from(positions), None)?)
        })
    }

    /// Like the kernel of a strict function, but a row that causes a data exception gives NULL.
    pub fn evaluate_or_null(self, call: &Call) -> Result<ArrayRef> {
        self.evaluate(call, Rows { skipped: call.combine_nulls(), order: None, ignores_errors: true })
    }

    fn evaluate(self, call: &Call, rows: Rows) -> Result<ArrayRef> {
        macro_rules! build_values {
            ($compute:expr) => {{
                let (values, nulls) = collect_rows(call, rows, $compute)?;
                Ok(build_primitive_array(values, nulls, call.data_type))
            }};
        }
        match self {
            Self::Boolean(function) => {
                let (values, nulls) = collect_rows(call, rows, function)?;
                let bits = BooleanBuffer::collect_bool(values.len(), |row| values[row]);
                Ok(Arc::new(BooleanArray::new(bits, nulls)))
            }
            Self::Integer(function) => match_physical_type!(call.data_type,
                Native => build_values!(|row| {
                    <Native as NumCast>::from(function(row)?).ok_or_else(|| build_range_error(call.data_type))
                }),
                _ => unreachable!("an integer function has a primitive result"),
            ),
            Self::Decimal(function) => {
                let scale = get_scale(call.data_type);
                build_values!(|row| function(row)?.rescale(scale))
            }
            Self::Numeric(function) if let &DataType::Decimal128(precision, scale) = call.data_type => {
                build_values!(|row| function(row)?.to_decimal(precision, scale))
            }
            Self::Numeric(function) => {
                let mut writer = NumericWriter::new(call);
                let nulls = visit_rows(call, rows, |row| {
                    writer.write_value(&row.map_or(Ok(Numeric::default()), function)?)
                })?;
                writer.finish(nulls, call.data_type)
            }
            Self::Float(function) if call.data_type == &DataType::Float32 => {
                build_values!(|row| Ok(function(row)? as f32))
            }
            Self::Float(function) => build_values!(function),
            Self::Interval(function) => build_values!(|row| function(row)?.to_arrow()),
            Self::Nested(function) => {
                call.budget.build_nested_array(call.row_count, call.data_type, &mut |output| {
                    let write_row = |row: Option<&Row>| {
                        row.map_or(Ok(()), |row| function(row, output))?;
                        output.finish_value()
                    };
                    visit_rows(call, rows.clone(), write_row).map(drop)
                })
            }
            Self::Part(function) => {
                decode_in_budget(&collect_rows(call, rows, function)?.0, call.data_type, call.budget)
            }
            Self::Text(function) => {
                let mut writer = TextWriter::new(call.row_count, call.budget);
                let nulls = visit_rows(call, rows, |row| {
                    row.map_or(Ok(()), |row| function(row, &mut writer))?;
                    writer.finish_value();
                    Ok(())
                })?;
                writer.finish(nulls, call.data_type)
            }
        }
    }
}

pub(crate) fn build_range_error(data_type: &DataType) -> plimsoll_protocol::Error {
    match data_type.is_temporal() {
        true => error!(DatetimeOverflow, "{} out of range", get_type_name(data_type)),
        false => error!(NumericOverflow, "{} out of range", get_type_name(data_type)),
    }
}

fn collect_rows<'a, T: Default>(
    call: &'a Call,
    rows: Rows,
    compute: impl Fn(&Row<'a>) -> Result<T>,
) -> Result<(Vec<T>, Option<NullBuffer>)> {
    let mut values = Vec::with_capacity(call.row_count);
    let nulls = visit_rows(call, rows, |row| {
        values.push(row.map_or(Ok(T::default()), &compute)?);
        Ok(())
    })?;
    Ok((values, nulls))
}

/// Calls `visit` for each row, with `None` for a skipped row. Returns the rows whose result is NULL.
fn visit_rows<'a>(
    call: &'a Call,
    Rows { mut skipped, order, ignores_errors }: Rows,
    mut visit: impl FnMut(Option<&Row<'a>>) -> Result<()>,
) -> Result<Option<NullBuffer>> {
    if let (Some(nulls), Some(order)) = (&mut skipped, order) {
        *nulls = order.iter().map(|&row| nulls.is_valid(row as usize)).collect();
    }
    let mut row = Row::new(call);
    let mut validity: Option<Vec<bool>> = None;
    // Every row reads all of a constant argument, so the size of the batch does not bound the work.
    let scalars = call.arguments.iter().filter(|operand| operand.is_scalar);
    let scalar_bytes: usize = scalars.map(|operand| count_buffer_bytes(&operand.array)).sum();
    for index in 0..call.row_count {
        if scalar_bytes > 0 {
            report_steps(scalar_bytes)?;
        }
        row.index = order.map_or(index, |order| order[index] as usize);
        if let Err(error) =
            visit(skipped.as_ref().is_none_or(|skipped| skipped.is_valid(index)).then_some(&row))
        {
            if !ignores_errors || !error.kind.is_data_exception() {
                return Err(error);
            }
            row.is_result_null.set(true);
            visit(None)?;
        }
        if row.is_result_null.take() {
            validity.get_or_insert_with(|| vec![true; call.row_count])[index] = false;
        }
    }
    Ok(NullBuffer::union(skipped.as_ref(), validity.map(NullBuffer::from).as_ref()))
}
