//! Type resolution by PostgreSQL's rules.
//!
//! A quoted literal has no type until its context gives it one. The binder takes such a literal as
//! `Literal(Text, Utf8)`, and a NULL as an expression of type `Null`. Its output has only engine types, and
//! does not depend on the session: each use of the session's time zone has become an argument.

mod conversion;
mod date_input;
mod json;
mod nested;
mod operators;

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar, build_numeric_type, is_tagged_type};
use plimsoll_protocol::{Result, bail};

pub use self::date_input::{DateInput, LiteralSource};
use crate::functions::fields::{get_field_scale, has_variable_scale};
use crate::functions::{Type, list_public_names, select_overload};
use crate::types::{
    INTERVAL, TIMESTAMP, build_decimal_type, build_static_scale_type, build_timestamptz_type,
    get_engine_type, get_exact_digits, get_integer_digits, is_exact_number,
};
use crate::values::unit::Unit;
use crate::values::wide_powers::SIGNIFICANT_DIGITS;

/// Other names for functions of the allowlist.
const ALIASES: &[(&str, &str)] = &[
    ("ceiling", "ceil"),
    ("char_length", "length"),
    ("character_length", "length"),
    ("log10", "log"),
    ("mod", "%"),
    ("pow", "power"),
    ("^", "power"),
    ("||/", "cbrt"),
    ("@", "abs"),
    ("^@", "starts_with"),
    ("~~", "like"),
    ("~~*", "ilike"),
];

/// The functions that the binder composes from others.
const COMPOSED_NAMES: &[&str] = &["coalesce", "date_part", "nullif", "try", "+", "-", "|/"];

fn resolve_alias(name: &str) -> &str {
    ALIASES.iter().find(|(alias, _)| *alias == name).map_or(name, |(_, name)| name)
}

/// Lists the names by which SQL can call functions.
pub fn list_function_names() -> Vec<&'static str> {
    let aliases = ALIASES.iter().map(|(alias, _)| *alias);
    list_public_names()
        .chain(aliases)
        .chain(json::PACKING_FUNCTIONS.iter().map(|(name, _)| *name))
        .chain(COMPOSED_NAMES.iter().chain(nested::NESTED_NAMES).copied())
        .collect()
}

/// Builds typed expressions over columns of `input_types`.
pub struct Binder<'a> {
    pub input_types: &'a [DataType],
    /// The session's time zone.
    pub time_zone: &'a str,
    pub date_input: DateInput,
}

impl<'a> Binder<'a> {
    /// Returns a binder with the default [`DateInput`].
    pub fn new(input_types: &'a [DataType], time_zone: &'a str) -> Self {
        Self { input_types, time_zone, date_input: DateInput::default() }
    }
}

fn build_text_literal<C: ColumnReference>(text: &str) -> Expr<C> {
    Expr::Literal(Scalar::Text(text.to_owned()), DataType::Utf8View)
}

fn build_named_call<C: ColumnReference>(name: &str, arguments: Vec<Expr<C>>, data_type: DataType) -> Expr<C> {
    Expr::build_call(Function::Named(name.to_owned()), arguments, data_type)
}

/// Returns a value that has the same bits for equal values of `expr`, as a hash key needs. 1 day equals
/// 24 hours, and 1.0 equals 1.00.
pub fn build_equality_key<C: ColumnReference>(expr: Expr<C>, input_types: &[DataType]) -> Expr<C> {
    match expr.get_type(input_types) {
        DataType::Interval(_) => {
            build_named_call("get_interval_length", vec![expr], DataType::Decimal128(38, 0))
        }
        data_type if is_tagged_type(&data_type) => {
            build_named_call("get_value_key", vec![expr], DataType::BinaryView)
        }
        _ => expr,
    }
}

/// Returns the type of a value of `source` that is rounded to `scale`, which may be negative.
fn resolve_rounded_type(source: &DataType, scale: i32) -> DataType {
    let digits = get_exact_digits(source)
        .map(|(digits, source_scale)| digits + i32::from(scale < source_scale.into()));
    build_static_scale_type(digits, scale.max(0))
}

impl Binder<'_> {
    /// Binds a function, an operator such as `+`, or a keyword construct such as `case` or `between`.
    pub fn bind_call<C: ColumnReference>(&self, name: &str, arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        let name = resolve_alias(name);
        match (name, arguments.len()) {
            _ if let Some(call) = self.bind_json_call(name, &arguments)? => Ok(call),
            ("generate_series list", _)
                if let Ok(common_type) = self.find_common_type(&arguments, name)
                    && common_type.is_integer() =>
            {
                let target = if common_type == DataType::Int64 { common_type } else { DataType::Int32 };
                self.bind_overload(name, self.convert_all(arguments, &target)?)
            }
            _ if self.is_nested_call(name, &arguments) => self.bind_nested_call(name, arguments),
            ("extract", 2) => self.bind_extract(arguments),
            ("promote date", 1) => self.promote_date(arguments[0].clone()),
            ("date_part", 2) => self.bind_date_part(arguments),
            ("add offset", 2) => self.bind_date_add(arguments),
            ("|/", 1) => self.bind_overload("sqrt", self.convert_numerics_to_floats(arguments)?),
            ("date_trunc", 2) => self.bind_date_trunc(arguments),
            ("abs", 1) if self.get_known_type(&arguments[0])? == DataType::Float32 => {
                self.cast(self.bind_overload(name, arguments)?, &DataType::Float32)
            }
            ("to_char", 2) if self.get_known_type(&arguments[0])? == DataType::Float32 => {
                self.bind_overload("to_char real", arguments)
            }
            ("let", 1..) => {
                let data_type = self.get_known_type(&arguments[arguments.len() - 1])?;
                Ok(Expr::build_call(Function::Let, arguments, data_type))
            }
            // The second argument gives only the type.
            ("variable", 2) if let Expr::Literal(Scalar::Integer(index), DataType::Int32) = arguments[0] => {
                Ok(Expr::build_call(
                    Function::Variable(index as usize),
                    vec![],
                    self.get_known_type(&arguments[1])?,
                ))
            }
            ("try", 1) => {
                let data_type = self.find_common_type(&arguments, "TRY")?;
                Ok(Expr::build_call(Function::Try, self.convert_all(arguments, &data_type)?, data_type))
            }
            ("get sketch cell", 1) => {
                let data_type = self.find_common_type(&arguments, name)?;
                let value = self.cast(arguments[0].clone(), &data_type)?;
                self.bind_overload(name, vec![build_equality_key(value, self.input_types)])
            }
            ("power", 2) if let Some(product) = self.expand_power(&arguments[0], &arguments[1])? => {
                Ok(product)
            }
            ("row key", 1..) => self.bind_row_key(arguments),
            ("concat" | "concat_ws" | "format", _) => self.bind_overload(
                name,
                arguments.into_iter().map(|argument| self.format_value(argument)).collect::<Result<_>>()?,
            ),
            _ => self.bind_operator(name, arguments),
        }
    }

    /// Returns the engine type of `expr`, or `Null` if its context decides its type.
    fn get_known_type<C: ColumnReference>(&self, expr: &Expr<C>) -> Result<DataType> {
        match expr {
            Expr::Literal(_, DataType::Utf8) => Ok(DataType::Null),
            _ => get_engine_type(&expr.get_type(self.input_types)),
        }
    }

    fn list_known_types<C: ColumnReference>(&self, exprs: &[Expr<C>]) -> Result<Vec<DataType>> {
        exprs.iter().map(|expr| self.get_known_type(expr)).collect()
    }

    fn bind_overload<C: ColumnReference>(&self, name: &str, arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        let (overload, types) = select_overload(name, &self.list_known_types(&arguments)?, true)?;
        let arguments =
            arguments.into_iter().zip(&types).map(|(argument, target)| self.coerce(argument, target));
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        let first_type = arguments.first().map_or(DataType::Null, |first| first.get_type(self.input_types));
        let data_type = match overload.result {
            Type::Rounded => match arguments.get(1) {
                None => resolve_rounded_type(&first_type, 0),
                Some(&Expr::Literal(Scalar::Integer(scale), _)) if let Ok(scale) = i16::try_from(scale) => {
                    resolve_rounded_type(&first_type, scale.into())
                }
                Some(_) => build_numeric_type(),
            },
            Type::IntegerQuotient => {
                let digits = get_integer_digits(&first_type).zip(get_exact_digits(&types[1]));
                build_static_scale_type(digits.map(|(digits, (_, scale))| digits + i32::from(scale)), 0)
            }
            Type::Fixed => DataType::Decimal128(38, 0),
            Type::WidestArgument => {
                types.into_iter().max_by_key(DataType::primitive_width).unwrap_or(first_type)
            }
            result => result.resolve(&first_type),
        };
        if overload.uses_session_zone() {
            arguments.insert(0, build_text_literal(self.time_zone));
        }
        Ok(build_named_call(name, arguments, data_type))
    }

    /// Returns a power of a decimal as a product, if `exponent` is a small constant and the result needs no rounding.
    fn expand_power<C: ColumnReference>(
        &self,
        base: &Expr<C>,
        exponent: &Expr<C>,
    ) -> Result<Option<Expr<C>>> {
        let (
            DataType::Decimal128(_, base_scale),
            &Expr::Literal(Scalar::Integer(count @ 1..=4), DataType::Int32),
        ) = (self.get_known_type(base)?, exponent)
        else {
            return Ok(None);
        };
        if i32::from(base_scale) * count as i32 > SIGNIFICANT_DIGITS {
            return Ok(None);
        }
        let product = (1..count)
            .try_fold(base.clone(), |product, _| self.bind_call("*", vec![product, base.clone()]))?;
        self.cast(product, &build_static_scale_type(None, SIGNIFICANT_DIGITS)).map(Some)
    }

    /// Binds a conversion of `value` that gives NULL where `cast` fails. An error in `value` itself is reported.
    pub fn try_cast(&self, value: Expr, cast: impl Fn(Expr) -> Result<Expr>) -> Result<Expr> {
        if let Expr::Literal(_, DataType::Utf8) = value {
            return match cast(value) {
                Err(error) if error.kind.is_data_exception() => {
                    cast(Expr::Literal(Scalar::Null, DataType::Null))
                }
                converted => converted,
            };
        }
        let converted = cast(value.clone())?;
        let Expr::Call { function, arguments, data_type } = converted.clone() else { return Ok(converted) };
        if function == Function::Cast
            && self.get_known_type(&arguments[0])? == DataType::Utf8View
            && !data_type.is_string()
        {
            return Ok(build_named_call("try parse", arguments, data_type));
        }
        let attempt = Expr::build_call(Function::Try, vec![converted], data_type.clone());
        let null = Expr::Literal(Scalar::Null, data_type);
        let is_present = Expr::build_call(Function::IsNotNull, vec![value], DataType::Boolean);
        self.bind_call("case", vec![is_present, attempt, null])
    }

    fn convert_numerics_to_floats<C: ColumnReference>(&self, values: Vec<Expr<C>>) -> Result<Vec<Expr<C>>> {
        match self.list_known_types(&values)?.iter().all(is_exact_number) {
            true => self.convert_all(values, &DataType::Float64),
            false => Ok(values),
        }
    }

    /// Converts a value to the text that a client would see. Only for a boolean does that differ from a cast.
    fn format_value<C: ColumnReference>(&self, value: Expr<C>) -> Result<Expr<C>> {
        let is_boolean = self.get_known_type(&value)? == DataType::Boolean;
        let text = self.cast(value, &DataType::Utf8View)?;
        if is_boolean {
            self.bind_overload("left", vec![text, Expr::Literal(Scalar::Integer(1), DataType::Int32)])
        } else {
            Ok(text)
        }
    }

    fn bind_row_key<C: ColumnReference>(&self, fields: Vec<Expr<C>>) -> Result<Expr<C>> {
        let convert = |field: Expr<C>| match self.get_known_type(&field)? {
            DataType::Null => self.cast(field, &DataType::Utf8View),
            _ => Ok(build_equality_key(field, self.input_types)),
        };
        Ok(build_named_call(
            "row key",
            fields.into_iter().map(convert).collect::<Result<_>>()?,
            DataType::BinaryView,
        ))
    }

    fn bind_extract<C: ColumnReference>(&self, mut arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        let unit = match &arguments[0] {
            Expr::Literal(Scalar::Text(name), _) => Some(Unit::parse(name)?),
            _ => None,
        };
        // As a date, an untyped value would lose its time.
        if self.get_known_type(&arguments[1])?.is_null() {
            arguments[1] = self.cast(arguments[1].clone(), &build_timestamptz_type())?;
        }
        let source_type = self.get_known_type(&arguments[1])?;
        if source_type == build_timestamptz_type() {
            let Some(unit) = unit else {
                arguments.push(build_text_literal(self.time_zone));
                return self.bind_overload("extract in zone", arguments);
            };
            let instant = arguments.remove(1);
            let in_utc = Expr::build_call(Function::Cast, vec![instant.clone()], TIMESTAMP);
            let local = self.cast(instant, &TIMESTAMP)?;
            let source = match unit {
                Unit::Epoch => in_utc,
                Unit::Timezone | Unit::TimezoneHour | Unit::TimezoneMinute => {
                    let field = ["epoch", "hour", "minute"][unit as usize - Unit::Timezone as usize];
                    let offset = self.bind_call("-", vec![local, in_utc])?;
                    return self.cast(
                        self.bind_extract(vec![build_text_literal(field), offset])?,
                        &DataType::Decimal128(6, 0),
                    );
                }
                _ => local,
            };
            arguments.push(source);
        }
        let Expr::Call { function, arguments, .. } = self.bind_overload("extract", arguments)? else {
            bail!(Internal, "extract is not bound to a call");
        };
        let unit = unit.filter(|&unit| !has_variable_scale(unit, &source_type));
        let data_type = unit.map_or_else(build_numeric_type, |unit| {
            build_decimal_type(if unit == Unit::Epoch { 18 } else { 10 }, get_field_scale(unit, &source_type))
        });
        Ok(Expr::build_call(function, arguments, data_type))
    }

    /// Converts `value` to a `timestamp` if it is a date, which has no hours, minutes or seconds.
    fn promote_date<C: ColumnReference>(&self, value: Expr<C>) -> Result<Expr<C>> {
        if self.get_known_type(&value)? == DataType::Date32 {
            self.cast(value, &TIMESTAMP)
        } else {
            Ok(value)
        }
    }

    fn bind_date_part<C: ColumnReference>(&self, mut arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        arguments[1] = self.promote_date(arguments[1].clone())?;
        self.cast(self.bind_extract(arguments)?, &DataType::Float64)
    }

    /// The second argument is an interval, unless it is an integer after a date. It then counts days.
    fn bind_date_add<C: ColumnReference>(&self, mut arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        let is_integer = match &arguments[1] {
            Expr::Literal(Scalar::Text(text), DataType::Utf8) => text.trim_ascii().parse::<i32>().is_ok(),
            offset => self.get_known_type(offset)?.is_integer(),
        };
        if !is_integer || self.get_known_type(&arguments[0])? != DataType::Date32 {
            arguments[1] = self.cast(arguments[1].clone(), &INTERVAL)?;
        }
        self.bind_call("+", arguments)
    }

    fn bind_date_trunc<C: ColumnReference>(&self, mut arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        if matches!(self.get_known_type(&arguments[1])?, DataType::Date32 | DataType::Timestamp(_, Some(_))) {
            arguments.push(build_text_literal(self.time_zone));
        }
        self.bind_overload("date_trunc", arguments)
    }
}
