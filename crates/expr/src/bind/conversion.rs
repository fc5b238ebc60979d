//! Explicit and implicit casts.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::expr::{
    ColumnReference, Expr, Function, Scalar, build_numeric_type, get_static_scale, is_nested_type,
};
use plimsoll_protocol::{Result, bail, error};

use super::{Binder, build_equality_key, build_named_call, build_text_literal};
use crate::SqlType;
use crate::kernels::cast;
use crate::projection::evaluate_constant;
use crate::types::{
    INTERVAL, TIMESTAMP, build_decimal_type, build_timestamptz_type, convert_integer_to_decimal,
    get_common_type, get_engine_type, get_type_name, is_any_numeric, is_exact_number, is_lossless_cast,
};
use crate::values::decimal::count_digits;
use crate::values::numeric::Numeric;
use crate::values::zone::Zone;

/// Returns a literal of the narrowest decimal type.
pub(super) fn build_decimal_literal<C: ColumnReference>(unscaled: i128, scale: i8) -> Expr<C> {
    let digits = count_digits(unscaled.unsigned_abs()) as i32 - i32::from(scale);
    Expr::Literal(Scalar::Integer(unscaled), build_decimal_type(digits, scale))
}

/// Returns the `comparison_type` of `types` with `real` for each `double precision` part that none of them has.
fn prefer_real(comparison_type: &SqlType, types: Vec<&SqlType>) -> SqlType {
    if *comparison_type == SqlType::Double && !types.contains(&comparison_type) {
        return SqlType::Real;
    }
    let parts = Vec::from_iter(types.into_iter().map(SqlType::list_parts));
    let convert_part = |(index, part)| {
        prefer_real(part, parts.iter().filter_map(|parts| parts.get::<usize>(index).copied()).collect())
    };
    comparison_type
        .replace_parts(comparison_type.list_parts().into_iter().enumerate().map(convert_part).collect())
}

fn remove_scales(sql_type: &SqlType) -> SqlType {
    match sql_type {
        SqlType::Decimal { .. } | SqlType::Numeric { .. } => SqlType::Numeric { scale: None },
        _ => sql_type.replace_parts(sql_type.list_parts().into_iter().map(remove_scales).collect()),
    }
}

/// Returns the type of a quoted literal beside a value of `nested_type`, in which its numbers keep their digits.
fn derive_literal_type(nested_type: &DataType) -> Result<DataType> {
    Ok(remove_scales(&SqlType::from_arrow(nested_type)?).get_physical_type())
}

impl Binder<'_> {
    /// Binds `CAST(expr AS target)`. A quoted literal is parsed now.
    pub fn cast<C: ColumnReference>(&self, expr: Expr<C>, target: &DataType) -> Result<Expr<C>> {
        let source = expr.get_type(self.input_types);
        match expr {
            _ if &source == target => Ok(expr),
            Expr::Literal(Scalar::Null, _) => Ok(Expr::Literal(Scalar::Null, target.clone())),
            Expr::Literal(scalar, Utf8) if target == &Utf8View => Ok(Expr::Literal(scalar, Utf8View)),
            Expr::Literal(Scalar::Text(text), Utf8) => {
                let call = self.cast_quoted_literal::<C>(&text, target)?;
                Ok(Expr::Literal(evaluate_constant(&call)?, target.clone()))
            }
            Expr::Literal(..) => {
                // A failure is left for run time, since the cast may be in a CASE branch that is never taken.
                let call = self.build_cast(expr, &source, target)?;
                Ok(evaluate_constant(&call).map_or(call, |scalar| Expr::Literal(scalar, target.clone())))
            }
            _ => self.build_cast(expr, &source, target),
        }
    }

    fn build_cast<C: ColumnReference>(
        &self,
        expr: Expr<C>,
        source: &DataType,
        target: &DataType,
    ) -> Result<Expr<C>> {
        let source = get_engine_type(source)?;
        if !source.is_null() && &source != target {
            drop(cast::build_kernel(&source, target)?);
        }
        if !source.is_null() && (is_nested_type(&source) || is_nested_type(target)) {
            let field_order = Expr::Literal(Scalar::Integer(self.date_input.field_order as i128), Int32);
            return Ok(build_named_call(
                "cast nested",
                vec![expr, build_text_literal(self.time_zone), field_order],
                target.clone(),
            ));
        }
        let expr = match (&source, target) {
            (Utf8View, Date32 | Timestamp(..)) => self.reorder_date(expr),
            _ => expr,
        };
        let [from_instant, to_instant] =
            [&source, target].map(|data_type| matches!(data_type, Timestamp(_, Some(_))));
        if from_instant == to_instant || source.is_null() || Zone::parse(self.time_zone)? == Zone::UTC {
            return Ok(Expr::build_call(Function::Cast, vec![expr], target.clone()));
        }
        let (name, argument, data_type) = match (&source, target) {
            (Utf8View, _) => ("timestamptz_in", expr, build_timestamptz_type()),
            (_, Utf8View) => ("timestamptz_out", expr, Utf8View),
            _ if from_instant => ("timezone", expr, TIMESTAMP),
            _ => ("timezone", self.cast(expr, &TIMESTAMP)?, build_timestamptz_type()),
        };
        self.cast(
            build_named_call(name, vec![build_text_literal(self.time_zone), argument], data_type),
            target,
        )
    }

    /// Binds a cast to `numeric` with no precision, which keeps the value's own scale.
    pub fn cast_to_numeric<C: ColumnReference>(&self, expr: Expr<C>) -> Result<Expr<C>> {
        match (&expr, self.get_known_type(&expr)?) {
            (Expr::Literal(Scalar::Text(text), _), _) => {
                let value = Numeric::parse(text)?;
                match value.to_small() {
                    Some((unscaled, scale)) => Ok(build_decimal_literal(unscaled, scale)),
                    None => Ok(Expr::Literal(value.to_scalar()?, build_numeric_type())),
                }
            }
            (_, source) if is_exact_number(&source) => self.cast(expr, &convert_integer_to_decimal(&source)),
            _ => self.cast(expr, &build_numeric_type()),
        }
    }

    /// Converts `expr` implicitly. Where `target` is or contains a `numeric`, a quoted literal keeps its own digits.
    pub(super) fn coerce<C: ColumnReference>(&self, expr: Expr<C>, target: &DataType) -> Result<Expr<C>> {
        match (&expr, target) {
            (Expr::Literal(_, Utf8), _) if is_any_numeric(target) => self.cast_to_numeric(expr),
            (Expr::Literal(_, Utf8), _) if is_nested_type(target) => {
                self.cast(expr, &derive_literal_type(target)?)
            }
            _ => self.cast(expr, target),
        }
    }

    pub(super) fn convert_all<C: ColumnReference>(
        &self,
        exprs: Vec<Expr<C>>,
        target: &DataType,
    ) -> Result<Vec<Expr<C>>> {
        exprs.into_iter().map(|expr| self.cast(expr, target)).collect()
    }

    /// Requires a boolean, as the argument of `construct`.
    pub fn coerce_to_boolean<C: ColumnReference>(&self, expr: Expr<C>, construct: &str) -> Result<Expr<C>> {
        match self.get_known_type(&expr)? {
            Boolean | Null => self.cast(expr, &Boolean),
            other => bail!(
                TypeMismatch,
                "argument of {construct} must be type boolean, not type {}",
                get_type_name(&other)
            ),
        }
    }

    /// Returns the type that holds the values of all `exprs` with their scales, as the branches of CASE or UNION need.
    pub fn find_common_type<C: ColumnReference>(
        &self,
        exprs: &[Expr<C>],
        construct: &str,
    ) -> Result<DataType> {
        let (common_type, types) = self.combine_types(exprs, |left, right| {
            error!(TypeMismatch, "{construct} types {left} and {right} cannot be matched")
        })?;
        let has_other_scale =
            |other: &DataType| !other.is_null() && get_static_scale(other) != get_static_scale(&common_type);
        Ok(match common_type {
            _ if common_type == Float64 || is_nested_type(&common_type) => {
                let types = types.iter().map(SqlType::from_arrow).collect::<Result<Vec<_>>>()?;
                prefer_real(&SqlType::from_arrow(&common_type)?, types.iter().collect()).get_physical_type()
            }
            _ if is_any_numeric(&common_type) && types.iter().any(has_other_scale) => build_numeric_type(),
            _ => common_type,
        })
    }

    /// Returns the type in which `operator` compares `operands`.
    pub fn find_comparison_type<C: ColumnReference>(
        &self,
        operands: &[Expr<C>],
        operator: &str,
    ) -> Result<DataType> {
        // A `time` converts implicitly to an `interval`, but the two have no common type.
        let types = self.list_known_types(operands)?;
        if types.contains(&INTERVAL)
            && types.iter().all(|other| matches!(other, Interval(_) | Time64(_) | Null))
        {
            return Ok(INTERVAL);
        }
        let combined = self.combine_types(operands, |left, right| {
            error!(UndefinedFunction, "operator does not exist: {left} {operator} {right}")
        });
        combined.map(|(common_type, _)| common_type)
    }

    /// Returns the common type of `exprs`, and the type of each. Beside a `numeric`, a quoted literal has that of its digits.
    fn combine_types<C: ColumnReference>(
        &self,
        exprs: &[Expr<C>],
        build_error: impl Fn(&str, &str) -> plimsoll_protocol::Error,
    ) -> Result<(DataType, Vec<DataType>)> {
        let combine = |left: DataType, right: &DataType| {
            get_common_type(&left, right)
                .ok_or_else(|| build_error(&get_type_name(&left), &get_type_name(right)))
        };
        let mut types = self.list_known_types(exprs)?;
        let common_type = match types.iter().try_fold(Null, combine)? {
            Null => Utf8View,
            number if is_any_numeric(&number) => {
                for (expr, data_type) in exprs.iter().zip(&mut types) {
                    if matches!(expr, Expr::Literal(Scalar::Text(_), Utf8)) {
                        *data_type = self.cast_to_numeric(expr.clone())?.get_type(&[]);
                    }
                }
                types.iter().try_fold(Null, combine)?
            }
            nested
                if is_nested_type(&nested)
                    && exprs.iter().any(|expr| matches!(expr, Expr::Literal(Scalar::Text(_), Utf8))) =>
            {
                derive_literal_type(&nested)?
            }
            other => other,
        };
        Ok((common_type, types))
    }

    /// `operands` are a value and the list that it is compared with. The elements first get their common type,
    /// in which `real` beats `numeric`. In an IN list, the value's type counts too.
    pub(super) fn round_list_to_real<C: ColumnReference>(
        &self,
        mut operands: Vec<Expr<C>>,
        is_in_list: bool,
    ) -> Result<Vec<Expr<C>>> {
        let candidates = &operands[usize::from(!is_in_list)..];
        if operands.len() < 3 || self.find_common_type(candidates, "IN") != Ok(Float32) {
            return Ok(operands);
        }
        let elements = self.convert_all(operands.split_off(1), &Float32)?;
        Ok(operands.into_iter().chain(elements).collect())
    }

    /// Converts the operands of a comparison to one type. Where the literals fit the type of the other
    /// operands, those operands get no cast, which is faster and lets scans prune by them.
    pub(super) fn unify_operands<C: ColumnReference>(
        &self,
        operands: Vec<Expr<C>>,
        operator: &str,
    ) -> Result<Vec<Expr<C>>> {
        let types = self.list_known_types(&operands)?;
        let common_type = self.find_comparison_type(&operands, operator)?;
        let mut variable_types =
            operands.iter().zip(&types).filter(|(operand, _)| !matches!(operand, Expr::Literal(..)));
        let narrow_type = variable_types.next().map(|(_, first)| first).filter(|&first| {
            first != &common_type && !first.is_null() && variable_types.all(|(_, other)| other == first)
        });
        let narrowed = narrow_type.and_then(|narrow_type| {
            operands.iter().map(|operand| self.narrow_operand(operand, narrow_type, &common_type)).collect()
        });
        narrowed.map_or_else(|| self.convert_all(operands, &common_type), Ok)
    }

    /// Returns `operand` in `narrow_type`, if comparing in that type gives the same answers.
    fn narrow_operand<C: ColumnReference>(
        &self,
        operand: &Expr<C>,
        narrow_type: &DataType,
        common_type: &DataType,
    ) -> Option<Expr<C>> {
        if !matches!(operand, Expr::Literal(..)) {
            let is_injective = match (narrow_type, common_type) {
                (Timestamp(..), _) => Zone::parse(self.time_zone).ok()? == Zone::UTC,
                (Date32, _) | (_, Decimal128(..)) => true,
                _ => is_lossless_cast(narrow_type, common_type),
            };
            return self.cast(operand.clone(), narrow_type).ok().filter(|_| is_injective);
        }
        let wide = self.cast(operand.clone(), common_type).ok()?;
        let narrow = self.cast(wide.clone(), narrow_type).ok()?;
        let compute_key = |literal| match build_equality_key(literal, &[]) {
            Expr::Literal(key, _) => Some(key),
            call => evaluate_constant(&call).ok(),
        };
        // A zone can skip a whole day, which then starts at the same instant as the next.
        if (narrow_type, common_type) == (&Date32, &build_timestamptz_type())
            && let Expr::Literal(Scalar::Integer(day), _) = narrow
            && self.cast(Expr::Literal(Scalar::Integer(day - 1), Date32), common_type).ok()? == wide
        {
            return None;
        }
        (compute_key(self.cast(narrow.clone(), common_type).ok()?)? == compute_key(wide)?).then_some(narrow)
    }
}
