//! Computes with PostgreSQL's digits wherever a column's one scale would change an intermediate result.
//!
//! Each numeric expression has a *fixed* form, of its column type. One whose values have other scales than that type
//! also has a *wide* form, which gives a [`WideDecimal`](crate::values::wide_decimal::WideDecimal). A call uses its
//! operand's wide form if the fixed one can differ in value, or if the call shows the scale. So only the last result of a
//! computation has to fit the column's type, and a single operation on exact operands stays vectorized.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar};

use super::{Binder, LARGE_NUMBER, build_named_call, resolve_alias};
use crate::functions::is_defined;
use crate::functions::numeric_cast::relax_operand_casts;
use crate::projection::evaluate_constant;
use crate::types::{MAX_PRECISION, get_exact_digits, get_scale};

/// The scale of a root, a logarithm or a fractional power, unless an operand has a larger one.
const IRRATIONAL_SCALE: i8 = 20;
/// PostgreSQL rounds an integer power, and a quotient below 10,000, at this scale or a larger one.
const MIN_RESULT_SCALE: i8 = 16;

#[derive(Clone)]
pub struct Forms<C> {
    pub fixed: Expr<C>,
    pub wide: Option<WideForm<C>>,
}

#[derive(Clone)]
pub struct WideForm<C> {
    pub expr: Expr<C>,
    /// Whether the fixed form can round the value or fail, rather than only pad it with zeros.
    pub is_rounded: bool,
}

impl<C> From<Expr<C>> for Forms<C> {
    fn from(fixed: Expr<C>) -> Self {
        Self { fixed, wide: None }
    }
}

impl<C: ColumnReference> Forms<C> {
    fn is_rounded(&self) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.is_rounded)
    }

    /// Returns an operand for a wide function, unless the value is a float, or no number.
    fn to_operand(&self, types: &[DataType]) -> Option<Expr<C>> {
        match (&self.wide, &self.fixed) {
            (Some(wide), _) => Some(wide.expr.clone()),
            (_, Expr::Literal(Scalar::Null, _)) => Some(Expr::Literal(Scalar::Null, BinaryView)),
            (_, Expr::Literal(text, Utf8)) => Some(Expr::Literal(text.clone(), Utf8View)),
            (_, fixed) => get_exact_digits(&fixed.get_type(types)).map(|_| fixed.clone()),
        }
    }

    fn to_text(&self) -> Expr<C> {
        let convert =
            |wide: &WideForm<C>| build_named_call("wide_to_text", vec![wide.expr.clone()], Utf8View);
        self.wide.as_ref().map_or_else(|| self.fixed.clone(), convert)
    }
}

fn build_wide_call<C: ColumnReference>(name: &str, operands: Vec<Expr<C>>) -> Expr<C> {
    build_named_call(&format!("wide {name}"), operands, BinaryView)
}

/// Returns the fixed form of `wide`. `data_type` is a decimal or, in a computation with a large literal, a float.
fn convert_to_fixed<C: ColumnReference>(wide: Expr<C>, data_type: DataType) -> Expr<C> {
    build_named_call(
        if data_type.is_floating() { "wide_to_float" } else { "wide_to_numeric" },
        vec![wide],
        data_type,
    )
}

/// Like [`convert_to_fixed`] for a call that rounds nothing itself, such as a difference. If its wide result is too small
/// for the column, it gives `fixed`, which computes on rounded operands and fails only if one of those underflows.
fn convert_with_fallback<C: ColumnReference>(
    wide: Expr<C>,
    mut fixed: Expr<C>,
    data_type: DataType,
) -> Expr<C> {
    const NAME: &str = "wide_to_numeric_unless_underflow";
    if let Expr::Call { arguments: operands, .. } = &mut fixed {
        // An operand keeps only its own fallback, so that a chain of calls grows linearly.
        for operand in operands {
            if let Expr::Call { function: Function::Coalesce, arguments, .. } = operand
                && matches!(&arguments[0], Expr::Call { function: Function::Named(name), .. } if name == NAME)
            {
                *operand = arguments.swap_remove(1);
            }
        }
    }
    Expr::build_call(
        Function::Coalesce,
        vec![build_named_call(NAME, vec![wide], data_type.clone()), fixed],
        data_type,
    )
}

/// Returns whether the root of `fixed` rounds the result of exact operands.
fn is_rounding_call<C: ColumnReference>(fixed: &Expr<C>, types: &[DataType]) -> bool {
    let Expr::Call { function, arguments, data_type: Decimal128(_, scale) } = fixed else { return false };
    match function {
        Function::Divide => true,
        Function::Multiply => {
            *scale < arguments.iter().map(|operand| get_scale(&operand.get_type(types))).sum()
        }
        Function::Named(name) => name == "wide_to_numeric",
        _ => false,
    }
}

impl Binder<'_> {
    /// Returns the forms of the call of `name`. `bind` binds it to one expression for each of `arguments`.
    pub fn bind_forms<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Forms<C>],
        bind: &dyn Fn(Vec<Expr<C>>) -> Result<Expr<C>>,
    ) -> Result<Forms<C>> {
        let name = resolve_alias(name);
        if matches!(name, "||" | "concat" | "concat_ws" | "format") {
            return Ok(bind(arguments.iter().map(Forms::to_text).collect())?.into());
        }
        let fixed =
            relax_operand_casts(bind(arguments.iter().map(|argument| argument.fixed.clone()).collect())?);
        let wide = match (name, arguments) {
            ("cast", [Forms { wide: Some(wide), .. }, _]) => {
                return self.cast_wide(wide, fixed).map(Forms::from);
            }
            ("implicit cast", [Forms { wide: Some(wide), .. }, _]) => {
                return Ok(Forms { fixed: self.cast_wide(wide, fixed)?, wide: Some(wide.clone()) });
            }
            ("implicit cast", [value, _]) => value
                .to_operand(self.input_types)
                .filter(|_| self.has_other_scales(&[value], &fixed.get_type(self.input_types)))
                .map(|operand| WideForm {
                    expr: build_wide_call("numeric", vec![operand]),
                    is_rounded: false,
                }),
            ("numeric", [Forms { wide: Some(wide), .. }]) => Some(wide.clone()),
            ("numeric" | LARGE_NUMBER, [Forms { fixed: source, .. }]) => {
                let source = match source {
                    Expr::Literal(_, Utf8) if name == LARGE_NUMBER => self.cast(source.clone(), &Utf8View)?,
                    _ => source.clone(),
                };
                let is_parsed = matches!(source.get_type(self.input_types), Utf8View | Float32 | Float64);
                is_parsed.then(|| WideForm { expr: build_wide_call("input", vec![source]), is_rounded: true })
            }
            ("case" | "simple case" | "coalesce", _) => {
                self.widen_conditional(name, arguments, &fixed, bind)?
            }
            _ => return Ok(self.widen_function(name, arguments, fixed)),
        };
        Ok(Forms { fixed, wide })
    }

    /// `fixed` is the cast of the fixed form.
    fn cast_wide<C: ColumnReference>(&self, wide: &WideForm<C>, fixed: Expr<C>) -> Result<Expr<C>> {
        let target = fixed.get_type(self.input_types);
        let (name, data_type) = match &target {
            Utf8View => ("wide_to_text", Utf8View),
            _ if !wide.is_rounded => return Ok(fixed),
            Float32 | Float64 => ("wide_to_float", Float64),
            Int16 | Int32 | Int64 => ("cast_wide", Decimal128(MAX_PRECISION, 0)),
            // A set operation widens its inputs by casts, which must not round a value away.
            Decimal128(_, scale) if *scale >= self.get_cast_source_scale(&fixed) => {
                ("wide_to_numeric", target.clone())
            }
            Decimal128(..) => ("cast_wide", target.clone()),
            _ => return Ok(fixed),
        };
        self.cast(build_named_call(name, vec![wide.expr.clone()], data_type), &target)
    }

    fn get_cast_source_scale<C: ColumnReference>(&self, cast: &Expr<C>) -> i8 {
        let source = match cast {
            Expr::Call { function: Function::Cast, arguments, .. } => &arguments[0],
            uncast => uncast,
        };
        get_exact_digits(&source.get_type(self.input_types)).map_or(i8::MAX, |(_, scale)| scale)
    }

    /// Returns whether some of `values` would be padded or rounded in `data_type`.
    fn has_other_scales<C: ColumnReference>(&self, values: &[&Forms<C>], data_type: &DataType) -> bool {
        values.iter().any(|value| {
            value.wide.is_some()
                || !matches!(value.fixed, Expr::Literal(Scalar::Null, _))
                    && get_scale(&value.fixed.get_type(self.input_types)) != get_scale(data_type)
        })
    }

    fn widen_conditional<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Forms<C>],
        fixed: &Expr<C>,
        bind: &dyn Fn(Vec<Expr<C>>) -> Result<Expr<C>>,
    ) -> Result<Option<WideForm<C>>> {
        let is_value = |index: usize| match name {
            "coalesce" => true,
            _ => index + 1 == arguments.len() || index > 0 && (arguments.len() - index).is_multiple_of(2),
        };
        let values = Vec::from_iter(
            (0..arguments.len()).filter(|&index| is_value(index)).map(|index| &arguments[index]),
        );
        let data_type = fixed.get_type(self.input_types);
        if !matches!(data_type, Decimal128(..)) || !self.has_other_scales(&values, &data_type) {
            return Ok(None);
        }
        let widen = |(index, argument): (usize, &Forms<C>)| match is_value(index) {
            false => Some(argument.fixed.clone()),
            true => argument.to_operand(self.input_types).map(|operand| {
                match operand.get_type(self.input_types) {
                    BinaryView => operand,
                    _ => build_wide_call("numeric", vec![operand]),
                }
            }),
        };
        let is_rounded = values.iter().any(|value| value.is_rounded());
        let widened: Option<Vec<_>> = arguments.iter().enumerate().map(widen).collect();
        widened.map(|widened| Ok(WideForm { expr: bind(widened)?, is_rounded })).transpose()
    }

    fn widen_function<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Forms<C>],
        fixed: Expr<C>,
    ) -> Forms<C> {
        let data_type = fixed.get_type(self.input_types);
        let has_wide_operand = arguments.iter().any(|argument| argument.wide.is_some());
        let is_numeric = matches!(data_type, Decimal128(..)) || data_type == Float64 && has_wide_operand;
        if !is_numeric || !is_defined(&format!("wide {name}")) {
            return fixed.into();
        }
        let rounds_result = is_rounding_call(&fixed, self.input_types);
        let has_long_padding = |argument: &Forms<C>| {
            argument.wide.is_some()
                && get_scale(&argument.fixed.get_type(self.input_types)) >= MIN_RESULT_SCALE
        };
        // An operand's scale is the least at which a quotient, root or power is rounded.
        let has_rounded_operand = arguments
            .iter()
            .any(|argument| argument.is_rounded() || rounds_result && has_long_padding(argument));
        let is_rounded = has_rounded_operand || rounds_result;
        let to_operand =
            |argument: &Forms<C>| match is_rounded && !argument.is_rounded() && !has_long_padding(argument) {
                true => Forms::from(argument.fixed.clone()).to_operand(self.input_types),
                false => argument.to_operand(self.input_types),
            };
        let Some(operands) = arguments.iter().map(to_operand).collect() else { return fixed.into() };
        let expr = build_wide_call(name, operands);
        let has_fixed_scale = match (name, arguments) {
            _ if data_type == Float64 => false,
            ("round" | "trunc", [_, scale]) => {
                matches!(scale.fixed, Expr::Literal(Scalar::Integer(scale), _) if scale.max(0) == get_scale(&data_type).into())
            }
            ("round" | "trunc" | "floor" | "ceil" | "sign" | "div", _) => true,
            ("greatest" | "least", _) => !self.has_other_scales(&Vec::from_iter(arguments), &data_type),
            ("nullif", [value, _]) => value.wide.is_none(),
            ("power", _) => false,
            _ => !has_wide_operand && !rounds_result,
        };
        let fixed = match has_rounded_operand {
            false => fixed,
            true if rounds_result || has_fixed_scale || data_type == Float64 => {
                convert_to_fixed(expr.clone(), data_type)
            }
            true => convert_with_fallback(expr.clone(), fixed, data_type),
        };
        Forms { fixed, wide: (!has_fixed_scale).then_some(WideForm { expr, is_rounded }) }
    }

    /// Binds a root, a power or a logarithm. As in PostgreSQL, it is `numeric` if an argument is and none is a float.
    pub(super) fn bind_irrational<C: ColumnReference>(
        &self,
        name: &str,
        arguments: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        let types = self.list_known_types(&arguments)?;
        let is_numeric =
            types.iter().all(|data_type| data_type.is_null() || get_exact_digits(data_type).is_some())
                && (name == "log" && types.len() == 2
                    || types.iter().any(|data_type| matches!(data_type, Decimal128(..))));
        if !is_numeric {
            return self.bind_overload(name, arguments);
        }
        let operands = arguments.into_iter().map(|argument| self.cast_to_numeric(argument));
        let operands = operands.collect::<Result<Vec<_>>>()?;
        let digits = Vec::from_iter(
            operands.iter().filter_map(|operand| get_exact_digits(&operand.get_type(self.input_types))),
        );
        let (base_digits, base_scale) = digits[0];
        let larger_scale = digits.iter().fold(IRRATIONAL_SCALE, |scale, digits| scale.max(digits.1));
        let scale = match (name, &operands[..]) {
            ("sqrt", _) => larger_scale.min(MAX_PRECISION as i8 - 1 - base_digits as i8 / 2),
            ("power", [base, Expr::Literal(Scalar::Integer(exponent @ 0..), Decimal128(_, 0))]) => {
                let exact_scale = exponent.saturating_mul(base_scale.into());
                if (1..=4).contains(exponent) && exact_scale <= MIN_RESULT_SCALE.into() {
                    return (1..*exponent).try_fold(base.clone(), |product, _| {
                        self.bind_call("*", vec![product, base.clone()])
                    });
                }
                exact_scale.min(MIN_RESULT_SCALE.max(base_scale).into()) as i8
            }
            ("power", _) if digits[1].1 == 0 => MIN_RESULT_SCALE.max(base_scale),
            _ => larger_scale,
        };
        let is_constant = operands.iter().all(|operand| matches!(operand, Expr::Literal(..)));
        let wide = build_wide_call(name, operands);
        // A constant keeps the digits that it needs before the point.
        let text = is_constant
            .then(|| evaluate_constant(&build_named_call("wide_to_text", vec![wide.clone()], Utf8View)));
        let digit_count = match text {
            Some(Ok(Scalar::Text(text))) => {
                text.trim_start_matches('-').split('.').next().map_or(0, str::len)
            }
            _ => 0,
        };
        let scale = scale.min(usize::from(MAX_PRECISION).saturating_sub(digit_count) as i8);
        Ok(convert_to_fixed(wide, Decimal128(MAX_PRECISION, scale)))
    }
}
