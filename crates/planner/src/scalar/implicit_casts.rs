//! Writes out the casts that PostgreSQL adds to the arguments of a call, in which it can find a grouping key.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};
use plimsoll_expr::SqlType::{self, *};
use plimsoll_expr::get_common_type;

use super::call_identity::CallIdentity;
use super::function::build_call;
use super::operators::build_cast;
use super::wrap_error;

const COMPARISONS: &[&str] =
    &["=", "<>", "<", "<=", ">", ">=", "is distinct from", "nullif", "in", "in array", "between symmetric"];
/// The calls that accept arguments of any type.
const POLYMORPHIC_CALLS: &[&str] = &[
    "cast",
    "concat",
    "concat_ws",
    "constrain numeric",
    "format",
    "in each",
    "is not null",
    "is null",
    "let",
    "numeric",
    "row key",
    "get sketch cell",
    "try",
    "try cast",
    "variable",
];

/// Returns `call`, which has `identity`, with a cast around each variable argument that PostgreSQL converts.
pub fn add_implicit_casts(call: &ScalarFunction, identity: &CallIdentity) -> Result<ScalarFunction> {
    let types = call.args.iter().map(get_argument_type).collect::<Result<Vec<_>>>()?;
    let mut explicit = call.clone();
    for (index, bound_type) in identity.list_bound_types() {
        plimsoll_budget::check_budget();
        let bound_type = SqlType::from_arrow(&bound_type).map_err(wrap_error)?;
        let target = find_target_type(call.name(), &types, index, bound_type);
        let argument = std::mem::take(&mut explicit.args[index]);
        explicit.args[index] = match target.filter(|target| target.get_name() != types[index].get_name()) {
            None => argument,
            Some(Decimal { .. } | Numeric { .. }) => build_call("numeric", vec![argument]),
            Some(target) => build_cast(argument, &target.get_logical_type()),
        };
    }
    // A conversion that changes the result's type is internal to the engine, as for `abs(real)`.
    let get_result_type = |call: &ScalarFunction| get_argument_type(&Expr::ScalarFunction(call.clone()));
    Ok(if explicit == *call || get_result_type(&explicit)? == get_result_type(call)? {
        explicit
    } else {
        call.clone()
    })
}

fn get_argument_type(argument: &Expr) -> Result<SqlType> {
    match argument.as_literal() {
        Some(ScalarValue::Utf8(_)) => Ok(Unknown),
        Some(&ScalarValue::Int64(Some(value))) if i32::try_from(value).is_ok() => Ok(Integer),
        _ => SqlType::from_arrow(&argument.get_type(&DFSchema::empty())?).map_err(wrap_error),
    }
}

fn find_common_type(left: SqlType, right: &SqlType) -> Option<SqlType> {
    SqlType::from_arrow(&get_common_type(&left.get_physical_type(), &right.get_physical_type())?).ok()
}

/// Returns the type to which PostgreSQL converts the argument at `index`. The engine converts it to `bound_type`.
fn find_target_type(name: &str, types: &[SqlType], index: usize, bound_type: SqlType) -> Option<SqlType> {
    let is_comparison = COMPARISONS.contains(&name);
    let target = match (name, &types[index]) {
        _ if POLYMORPHIC_CALLS.contains(&name) => return None,
        ("simple case", _) if index == 0 => return None,
        // Of `text` and `varchar`, the first is the common type. For CASE, that is ELSE.
        ("coalesce" | "greatest" | "least", Varchar) => {
            return types.iter().find(|other| **other != Unknown).cloned();
        }
        ("case" | "simple case", Varchar) => {
            return types
                .last()
                .into_iter()
                .chain(types)
                .find(|other| matches!(other, Text | Varchar))
                .cloned();
        }
        (_, Varchar) => return Some(Text),
        ("||", _) => return Some(bound_type),
        ("to_char", Integer | Bigint | Real) | ("isfinite", _) => return None,
        ("+" | "-", Date) if types.contains(&Interval) => return None,
        ("to_char", Smallint) => return Some(Double),
        ("&" | "|" | "#" | "gcd" | "lcm", _) => find_common_type(types[0].clone(), &types[1])?,
        // A cast of the value would change the type of the list, or of one bound.
        ("in", _) if types.contains(&Real) => return None,
        ("between symmetric", _) if types[1].get_name() != types[2].get_name() => return None,
        // The engine narrows a comparison's constants instead of converting its variables.
        _ if is_comparison => types.iter().try_fold(Unknown, find_common_type)?,
        _ => bound_type,
    };
    let has_mixed_operands = is_comparison || matches!(name, "+" | "-" | "*" | "/");
    match (types[index].clone(), &target) {
        (Smallint | Integer, Integer | Bigint) | (Real, Double) if has_mixed_operands => {
            types.iter().any(|other| matches!(other, Date | Interval)).then_some(target)
        }
        (Date | Timestamp, _) if is_comparison => None,
        (Smallint, Smallint) if !has_mixed_operands || types.contains(&Date) => Some(Integer),
        // The engine's functions take `bigint` where PostgreSQL's take `integer`.
        (Smallint | Integer, Bigint) if !types.contains(&Bigint) => Some(Integer),
        (Smallint | Integer | Bigint | Decimal { .. } | Numeric { .. }, Real) => Some(Real),
        (source, _) => (find_common_type(source, &target)?.get_name() == target.get_name()).then_some(target),
    }
}
