//! Explicit and implicit casts.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar};
use plimsoll_protocol::{Result, bail, error};

use super::{Binder, build_named_call, build_text_literal};
use crate::functions::numeric_cast::build_numeric_cast;
use crate::kernels::cast;
use crate::projection::evaluate_constant;
use crate::types::{
    MAX_PRECISION, TIMESTAMP, build_decimal_type, build_timestamptz_type, get_common_type, get_engine_type,
    get_exact_digits, get_type_name, is_lossless_cast,
};
use crate::values::decimal::{Decimal, DecimalLiteral, Rounding};
use crate::values::zone::Zone;

/// The scale of `NULL::numeric`.
const NULL_SCALE: i8 = 16;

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
        let (digits, scale) = match (&expr, self.get_known_type(&expr)?) {
            (Expr::Literal(Scalar::Text(text), _), _) => {
                let literal = DecimalLiteral::parse(text)?;
                let digits = literal.count_integer_digits().clamp(0, MAX_PRECISION.into());
                let scale = literal.get_scale().min(i64::from(MAX_PRECISION) - digits) as i8;
                Decimal::parse_with_rounding(text, scale, Rounding::Refused)?;
                (digits as i32, scale)
            }
            (_, source @ (Float32 | Float64 | Utf8View)) => return Ok(build_numeric_cast(expr, &source)),
            (_, source) => get_exact_digits(&source).unwrap_or((MAX_PRECISION.into(), NULL_SCALE)),
        };
        self.cast(expr, &build_decimal_type(digits, scale))
    }

    /// Converts `expr` implicitly. Where `target` is a decimal, a quoted literal keeps its own digits.
    pub(super) fn coerce<C: ColumnReference>(&self, expr: Expr<C>, target: &DataType) -> Result<Expr<C>> {
        match (&expr, target) {
            (Expr::Literal(_, Utf8), Decimal128(..)) => self.cast_to_numeric(expr),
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

    /// Returns the type that holds the values of all `exprs`, as the branches of CASE or UNION need.
    pub fn find_common_type<C: ColumnReference>(
        &self,
        exprs: &[Expr<C>],
        construct: &str,
    ) -> Result<DataType> {
        let types = self.list_known_types(exprs)?;
        let common_type = self.combine_types(exprs, &types, |left, right| {
            error!(TypeMismatch, "{construct} types {left} and {right} cannot be matched")
        })?;
        Ok(if common_type == Float64 && !types.contains(&Float64) { Float32 } else { common_type })
    }

    fn combine_types<C: ColumnReference>(
        &self,
        exprs: &[Expr<C>],
        types: &[DataType],
        build_error: impl Fn(&str, &str) -> plimsoll_protocol::Error,
    ) -> Result<DataType> {
        let combine = |left: DataType, right: &DataType| {
            get_common_type(&left, right)
                .ok_or_else(|| build_error(get_type_name(&left), get_type_name(right)))
        };
        match types.iter().try_fold(Null, combine)? {
            Null => Ok(Utf8View),
            decimal @ Decimal128(..) => {
                let mut literals = exprs.iter().filter(|expr| matches!(expr, Expr::Literal(_, Utf8)));
                literals.try_fold(decimal, |common_type, literal| {
                    combine(common_type, &self.cast_to_numeric(literal.clone())?.get_type(&[]))
                })
            }
            other => Ok(other),
        }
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
        let common_type = self.combine_types(&operands, &types, |left, right| {
            error!(UndefinedFunction, "operator does not exist: {left} {operator} {right}")
        })?;
        let mut variable_types =
            operands.iter().zip(&types).filter(|(operand, _)| !matches!(operand, Expr::Literal(..)));
        let narrow_type = variable_types.next().map(|(_, first)| first).filter(|&first| {
            first != &common_type && !first.is_null() && variable_types.all(|(_, other)| other == first)
        });
        let narrowed = narrow_type.and_then(|narrow_type| {
            operands.iter().map(|operand| self.narrow_operand(operand, narrow_type, &common_type)).collect()
        });
        match (narrowed, operands.len()) {
            (Some(narrowed), _) => Ok(narrowed),
            (None, 2) => {
                operands.into_iter().map(|operand| self.widen_operand(operand, &common_type)).collect()
            }
            (None, _) => self.convert_all(operands, &common_type),
        }
    }

    /// Of two decimals, only the one with the smaller scale can overflow `common_type`, so it may saturate.
    fn widen_operand<C: ColumnReference>(&self, operand: Expr<C>, common_type: &DataType) -> Result<Expr<C>> {
        let source = self.get_known_type(&operand)?;
        if get_exact_digits(&source).is_none()
            || !matches!(common_type, Decimal128(..))
            || is_lossless_cast(&source, common_type)
        {
            return self.cast(operand, common_type);
        }
        Ok(build_named_call("rescale_saturating", vec![operand], common_type.clone()))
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
        (self.cast(narrow.clone(), common_type).ok()? == wide).then_some(narrow)
    }
}
