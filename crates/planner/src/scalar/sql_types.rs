//! PostgreSQL's type names in casts.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{self as logical, ExprSchemable};
use datafusion::sql::sqlparser::ast::{
    Array, ArrayElemTypeDef, CharLengthUnits, CharacterLength, DataType as SqlType, ExactNumberInfo, Expr,
    Function, FunctionArg, FunctionArgExpr, FunctionArguments, TimezoneInfo, UnaryOperator, Value,
    ValueWithSpan,
};
use plimsoll_expr::{IdType, build_timestamptz_type};
use plimsoll_protocol::{Result, bail, error};

use super::function::{ARRAY_ENTRY, BPCHAR_MARK, CHAR_CAST};
use super::literals::{is_quoted, is_untyped};
use super::padding::{check_padded_cast, get_padded_length};
use super::row_comparison::{list_array_elements, take_array_elements};
use super::syntax::{build_call, build_text, get_function_name, list_arguments, remove_parentheses};
use crate::sql::{build_number, derive_type_name};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
/// A longer array literal is cast as one value, since an expression for each element takes kilobytes to plan.
const MAX_EXPANDED_LITERAL_BYTES: usize = 16 << 10;

/// `type_name` is the text of an Arrow type.
pub(super) fn build_named_cast(expr: Expr, type_name: &str) -> Expr {
    build_call("cast", [expr, build_text(type_name)])
}

pub(super) fn build_cast(expr: Expr, sql_type: SqlType) -> Result<Expr> {
    if let SqlType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)) = sql_type {
        return build_array_cast(expr, *element_type);
    }
    check_padded_cast(&expr, &sql_type)?;
    if let SqlType::Numeric(digits) | SqlType::Decimal(digits) | SqlType::Dec(digits) = sql_type {
        return build_numeric_cast(expr, digits);
    }
    if let SqlType::Regclass | SqlType::Custom(..) = sql_type
        && let Some(id_type) = IdType::parse(derive_type_name(&sql_type).trim_matches('"'))
    {
        let operand =
            if is_quoted(remove_parentheses(&expr)) { build_named_cast(expr, "Utf8View") } else { expr };
        return Ok(build_named_cast(
            operand,
            &plimsoll_expr::SqlType::Id(id_type).get_logical_type().to_string(),
        ));
    }
    if let SqlType::Custom(name, modifiers) = &sql_type
        && modifiers.is_empty()
        && get_function_name(name).is_some_and(|name| name == "char")
    {
        return Ok(build_call(CHAR_CAST, [expr]));
    }
    let target = convert_type(&sql_type)?;
    let cast = |expr| build_named_cast(expr, &target.to_string());
    Ok(match sql_type {
        SqlType::Varchar(Some(length)) | SqlType::CharacterVarying(Some(length)) => {
            cast(build_call("left", [cast(expr), build_number(get_length(length))]))
        }
        SqlType::Timestamp(Some(digit_count @ ..6), _) => {
            build_call("round timestamp", [cast(expr), build_number(digit_count)])
        }
        SqlType::Time(Some(digit_count @ ..6), _) => {
            bail!(Unsupported, "type time({digit_count}) is not supported: use time")
        }
        SqlType::Custom(..) if derive_type_name(&sql_type) == "oid" => build_call("wrap oid", [cast(expr)]),
        SqlType::Custom(..) if derive_type_name(&sql_type) == "name" => {
            build_call("truncate name", [cast(expr)])
        }
        _ if get_padded_length(&sql_type).is_some() => build_call(BPCHAR_MARK, [cast(expr)]),
        _ => cast(expr),
    })
}

/// Returns the operand and the type of a result of [`build_named_cast`].
fn split_named_cast(expr: &Expr) -> Option<(&Expr, DataType)> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    match &list.args[..] {
        [
            FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)),
            FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(type_name))),
        ] if get_function_name(name)? == "cast" => {
            Some((operand, type_name.clone().into_string()?.parse().ok()?))
        }
        _ => None,
    }
}

/// Whether `expr` is a quoted literal of over [`MAX_EXPANDED_LITERAL_BYTES`], or casts of one.
fn is_long_array_literal(expr: &Expr) -> bool {
    match remove_parentheses(expr) {
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            text.len() > MAX_EXPANDED_LITERAL_BYTES
        }
        other => split_named_cast(other).is_some_and(|(operand, _)| is_long_array_literal(operand)),
    }
}

/// Whether the literal `expr` may have an element that only the planner reads correctly: a relative date or time, or a
/// `varchar` with a trailing space, which a comparison with `char(n)` ignores.
fn needs_element_literals(expr: &Expr, element_type: &SqlType) -> bool {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) = remove_parentheses(expr)
    else {
        return false;
    };
    match convert_type(element_type) {
        Ok(DataType::LargeUtf8) => text.contains(" \"") || text.contains("\\ "),
        Ok(DataType::Date32 | DataType::Time64(_) | DataType::Timestamp(..)) => {
            let text = text.to_ascii_lowercase();
            ["now", "today", "tomorrow", "yesterday"].into_iter().any(|word| text.contains(word))
        }
        _ => false,
    }
}

/// Whether the engine's cast to an array of `element_type` does all that a cast of each element does.
fn is_plain_cast(element_type: &SqlType) -> bool {
    let operand = Expr::Identifier("operand".into());
    build_cast(operand.clone(), element_type.clone()).is_ok_and(|cast| {
        cast == build_call("numeric", [operand.clone()])
            || convert_type(element_type)
                .is_ok_and(|target| cast == build_named_cast(operand, &target.to_string()))
    })
}

/// Returns the cast elements of a long array literal that was cast whole, for a comparison by which scans can prune.
pub(super) fn list_cast_elements(expr: &Expr) -> Result<Option<Vec<Expr>>> {
    use plimsoll_expr::SqlType as EngineType;
    let Some((operand, data_type)) = split_named_cast(expr).filter(|_| is_long_array_literal(expr)) else {
        return Ok(None);
    };
    let EngineType::Array(element_type) = EngineType::from_arrow(&data_type)? else { return Ok(None) };
    let type_name = element_type.get_logical_type().to_string();
    let cast_element = |element| {
        plimsoll_budget::check_budget();
        match *element_type {
            EngineType::Numeric { .. } => build_call("numeric", [element]),
            _ => build_named_cast(element, &type_name),
        }
    };
    Ok(list_array_elements(operand)?.map(|elements| elements.into_iter().map(cast_element).collect()))
}

fn build_array_cast(mut expr: Expr, element_type: SqlType) -> Result<Expr> {
    use plimsoll_expr::SqlType as EngineType;
    if let SqlType::Array(_) = element_type {
        return build_cast(expr, element_type);
    }
    let is_cast_whole = is_long_array_literal(&expr)
        && is_plain_cast(&element_type)
        && !needs_element_literals(&expr, &element_type);
    let elements = if is_cast_whole { None } else { take_array_elements(&mut expr)? };
    let expr = match elements {
        Some(elements) if elements.is_empty() => build_text("{}"),
        Some(elements) => {
            let refused_type = (has_second_step(&element_type)).then(|| build_text(element_type.to_string()));
            let elements = elements.into_iter().map(|element| {
                plimsoll_budget::check_budget();
                let is_untyped =
                    is_untyped(&element) || matches!(remove_parentheses(&element), Expr::Value(_));
                build_cast(
                    if is_untyped {
                        element
                    } else {
                        build_call(ARRAY_ENTRY, [element].into_iter().chain(refused_type.clone()))
                    },
                    element_type.clone(),
                )
            });
            return Ok(Expr::Array(Array { elem: elements.collect::<Result<_>>()?, named: true }));
        }
        None => expr,
    };
    let target = match element_type {
        SqlType::Numeric(digits) | SqlType::Decimal(digits) | SqlType::Dec(digits) => match digits {
            ExactNumberInfo::None => Some(EngineType::Numeric { scale: None }),
            ExactNumberInfo::Precision(precision @ 1..=38) => {
                Some(EngineType::Decimal { precision: precision as u8, scale: 0 })
            }
            ExactNumberInfo::PrecisionAndScale(precision @ 1..=38, scale @ 0..)
                if scale <= precision as i64 =>
            {
                Some(EngineType::Decimal { precision: precision as u8, scale: scale as i8 })
            }
            _ => None,
        },
        SqlType::Varchar(Some(_))
        | SqlType::CharacterVarying(Some(_))
        | SqlType::Char(_)
        | SqlType::Character(_)
        | SqlType::Timestamp(Some(..6), _)
        | SqlType::Time(Some(..6), _)
            if expr != build_text("{}") =>
        {
            None
        }
        _ => Some(EngineType::from_arrow(&plimsoll_expr::get_engine_type(&convert_type(&element_type)?)?)?),
    };
    let Some(target) = target else {
        bail!(
            Unsupported,
            "a cast to {element_type}[] is supported only for ARRAY[...] or a literal: omit the length or precision"
        )
    };
    Ok(build_named_cast(expr, &EngineType::Array(target.into()).get_physical_type().to_string()))
}

/// Whether a cast to `sql_type` applies a function, which takes no array, to the result of a first cast.
fn has_second_step(sql_type: &SqlType) -> bool {
    let operand = Expr::Identifier("operand".into());
    matches!(build_cast(operand.clone(), sql_type.clone()), Ok(Expr::Function(cast))
        if list_arguments(&cast).is_some_and(|arguments| arguments.first() != Some(&operand)))
}

/// Completes the root of `expr`, if it is the cast of an entry of `ARRAY[...]`. An entry that is an array stays one.
pub fn resolve_entry_cast(expr: logical::Expr) -> datafusion::common::Result<logical::Expr> {
    use plimsoll_expr::SqlType as EngineType;
    let logical::Expr::ScalarFunction(mut call) = expr else { return Ok(expr) };
    let (entry, refused_type) = match call.args.first_mut() {
        Some(logical::Expr::ScalarFunction(mark)) if mark.name() == ARRAY_ENTRY => {
            let mut arguments = std::mem::take(&mut mark.args).into_iter();
            (arguments.next().unwrap_or_default(), arguments.next())
        }
        _ => return Ok(logical::Expr::ScalarFunction(call)),
    };
    let schema = DFSchema::empty();
    if !matches!(EngineType::from_arrow(&entry.get_type(&schema)?), Ok(EngineType::Array(_))) {
        call.args[0] = entry;
        return Ok(logical::Expr::ScalarFunction(call));
    }
    if let Some(logical::Expr::Literal(name, _)) = refused_type {
        return Err(super::wrap_error(error!(
            Unsupported,
            "a cast to {name}[] is not supported for an array inside ARRAY[...]: omit the length or precision"
        )));
    }
    call.args[0] = logical::Expr::default();
    let element_type = logical::Expr::ScalarFunction(call).get_type(&schema)?;
    let array_type =
        EngineType::Array(EngineType::from_arrow(&element_type).map_err(super::wrap_error)?.into());
    Ok(super::operators::build_cast(entry, &array_type.get_physical_type()))
}

fn build_numeric_cast(expr: Expr, digits: ExactNumberInfo) -> Result<Expr> {
    let (precision, scale) = match digits {
        ExactNumberInfo::None => return Ok(build_call("numeric", [expr])),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    Ok(match (precision, scale) {
        (1..=38, 0..) if scale <= precision as i64 => {
            build_named_cast(expr, &DataType::Decimal128(precision as u8, scale as i8).to_string())
        }
        (1..=1000, -1000..=1000) => {
            let sign = if scale < 0 { UnaryOperator::Minus } else { UnaryOperator::Plus };
            let scale = Expr::UnaryOp { op: sign, expr: Box::new(build_number(scale.abs())) };
            build_call("constrain numeric", [build_call("numeric", [expr]), scale, build_number(precision)])
        }
        (1..=1000, _) => bail!(InvalidArgument, "NUMERIC scale {scale} must be between -1000 and 1000"),
        _ => bail!(InvalidArgument, "NUMERIC precision {precision} must be between 1 and 1000"),
    })
}

pub(super) fn get_length(length: CharacterLength) -> u64 {
    match length {
        CharacterLength::IntegerLength { length, .. } => length.min(i32::MAX as u64),
        CharacterLength::Max => i32::MAX as u64,
    }
}

/// Refuses the modifiers of `sql_type` that a cast would not apply.
fn check_modifiers(sql_type: &SqlType) -> Result<()> {
    let is_applied = match sql_type {
        SqlType::SmallInt(width)
        | SqlType::Int2(width)
        | SqlType::Int(width)
        | SqlType::Integer(width)
        | SqlType::Int4(width)
        | SqlType::BigInt(width)
        | SqlType::Int8(width)
        | SqlType::String(width) => width.is_none(),
        SqlType::Float(digits) => {
            matches!(digits, ExactNumberInfo::None | ExactNumberInfo::Precision(1..=53))
        }
        SqlType::Double(digits) => *digits == ExactNumberInfo::None,
        SqlType::Char(length)
        | SqlType::Character(length)
        | SqlType::Varchar(length)
        | SqlType::CharacterVarying(length) => !matches!(
            length,
            Some(CharacterLength::IntegerLength { length: _, unit: Some(CharLengthUnits::Octets) })
        ),
        SqlType::Custom(_, modifiers) => {
            modifiers.len() <= usize::from(get_padded_length(sql_type).is_some())
        }
        _ => true,
    };
    if !is_applied {
        bail!(Unsupported, "the modifier of type {sql_type} is not supported");
    }
    Ok(())
}

fn convert_type(sql_type: &SqlType) -> Result<DataType> {
    let data_type = match sql_type {
        SqlType::Bool | SqlType::Boolean => DataType::Boolean,
        SqlType::SmallInt(_) | SqlType::Int2(_) => DataType::Int16,
        SqlType::Int(_) | SqlType::Integer(_) | SqlType::Int4(_) => DataType::Int32,
        SqlType::BigInt(_) | SqlType::Int8(_) => DataType::Int64,
        SqlType::Real | SqlType::Float4 | SqlType::Float(ExactNumberInfo::Precision(..=24)) => {
            DataType::Float32
        }
        SqlType::Float(_) | SqlType::Float8 | SqlType::Double(_) | SqlType::DoublePrecision => {
            DataType::Float64
        }
        SqlType::Text | SqlType::String(_) | SqlType::Char(_) | SqlType::Character(_) => DataType::Utf8View,
        SqlType::Varchar(_) | SqlType::CharacterVarying(_) => {
            plimsoll_expr::SqlType::Varchar.get_logical_type()
        }
        SqlType::JSON => plimsoll_expr::SqlType::Json.get_physical_type(),
        SqlType::JSONB => plimsoll_expr::SqlType::Jsonb.get_physical_type(),
        SqlType::Bytea => DataType::BinaryView,
        SqlType::Date => DataType::Date32,
        SqlType::Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            DataType::Time64(TimeUnit::Microsecond)
        }
        SqlType::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIMESTAMP,
        SqlType::Timestamp(..) => build_timestamptz_type(),
        SqlType::Interval { fields: None, precision: None | Some(6..) } => {
            DataType::Interval(IntervalUnit::MonthDayNano)
        }
        SqlType::Custom(name, modifiers) => {
            match name.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
                "bpchar" => DataType::Utf8View,
                "text" | "varchar" | "name" if !modifiers.is_empty() => {
                    bail!(Unsupported, "type {sql_type} is not supported: use varchar(n)")
                }
                "text" | "varchar" | "name" => DataType::Utf8View,
                "bool" => DataType::Boolean,
                "int2" => DataType::Int16,
                "int4" => DataType::Int32,
                "int8" | "oid" => DataType::Int64,
                "float8" => DataType::Float64,
                _ => bail!(UndefinedObject, "type \"{name}\" does not exist"),
            }
        }
        other => bail!(Unsupported, "type {other} is not supported"),
    };
    check_modifiers(sql_type).map(|()| data_type)
}
