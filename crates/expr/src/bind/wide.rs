//! Computes intermediate `numeric` results that are out of their type's range.
//!
//! Each expression has a *fixed* form, of its column type. One that can fail to fit that type also has a *wide* form, which
//! gives a [`WideDecimal`](crate::values::wide_decimal::WideDecimal), and which the enclosing call reads instead.
//!
//! A column holds only the fixed form. So that a result does not depend on which operands are columns, the wide form of a
//! `numeric` equals the fixed form wherever that succeeds, and no call's value depends on a wide operand's own scale.
//! The wide form of a float, such as a power, is its exact value, which is read in order to round it.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar};

use super::operators::{QUOTIENT_SCALE, is_comparison};
use super::variable_scale::{Origin, VariableScale, is_result_argument};
use super::{Binder, LARGE_NUMBER, build_named_call, resolve_alias};
use crate::functions::is_defined;
use crate::functions::numeric_cast::relax_operand_casts;
use crate::types::{MAX_PRECISION, get_exact_digits, get_scale};
use crate::values::decimal::DecimalLiteral;

#[derive(Clone)]
pub struct Forms<C> {
    pub fixed: Expr<C>,
    wide: Option<WideForm<C>>,
    /// The caller of [`Binder::bind_forms`] sets it in the result.
    pub variable_scale: Option<VariableScale>,
}

#[derive(Clone)]
struct WideForm<C> {
    expr: Expr<C>,
    /// Whether the value derives from parsed digits, whose scale its text keeps: `'012.50'::numeric`, or a large literal.
    is_parsed: bool,
}

impl<C> From<Expr<C>> for Forms<C> {
    fn from(fixed: Expr<C>) -> Self {
        Self { fixed, wide: None, variable_scale: None }
    }
}

impl<C: ColumnReference> Forms<C> {
    /// Returns the forms of `column`, which has `data_type` and `variable_scale`.
    pub fn from_column(column: Expr<C>, data_type: &DataType, variable_scale: Option<VariableScale>) -> Self {
        match (data_type, variable_scale.map(|scale| scale.origin)) {
            (Float64, Some(Origin::Variance)) => {
                let digits = Expr::build_call(Function::Cast, vec![column.clone()], Utf8View);
                let wide = WideForm { expr: build_wide_call("input", vec![digits]), is_parsed: false };
                Self { fixed: column, wide: Some(wide), variable_scale: None }
            }
            (Decimal128(..), _) => Self { fixed: column, wide: None, variable_scale },
            _ => column.into(),
        }
    }

    /// Applies `convert` to the fixed form, and then to the wide form.
    pub fn try_map<D>(self, mut convert: impl FnMut(Expr<C>) -> Result<Expr<D>>) -> Result<Forms<D>> {
        let fixed = convert(self.fixed)?;
        let wide = self
            .wide
            .map(|WideForm { expr, is_parsed }| convert(expr).map(|expr| WideForm { expr, is_parsed }));
        Ok(Forms { fixed, wide: wide.transpose()?, variable_scale: self.variable_scale })
    }

    pub fn get_wide_expr(&self) -> Option<&Expr<C>> {
        self.wide.as_ref().map(|wide| &wide.expr)
    }

    /// Returns whether the value is parsed, and is a float exactly if `result_type` is.
    fn is_parsed_for(&self, result_type: &DataType, types: &[DataType]) -> bool {
        self.wide.as_ref().is_some_and(|wide| wide.is_parsed)
            && self.fixed.get_type(types).is_floating() == result_type.is_floating()
    }

    /// Returns an operand for a wide function, unless the value is a float, or no number.
    fn to_operand(&self, types: &[DataType]) -> Option<Expr<C>> {
        match (&self.wide, &self.fixed) {
            (Some(wide), _) => Some(wide.expr.clone()),
            (_, Expr::Literal(Scalar::Null, _)) => Some(Expr::Literal(Scalar::Null, BinaryView)),
            // A float's literal can be `Infinity`.
            (_, Expr::Literal(literal @ Scalar::Text(text), Utf8)) => {
                DecimalLiteral::parse(text).is_ok().then(|| Expr::Literal(literal.clone(), Utf8View))
            }
            (_, fixed) if let Some(scale) = self.variable_scale.filter(|scale| scale.is_parsed()) => {
                Some(pad_to_scale(fixed.clone(), scale.min_scale))
            }
            (_, fixed) => get_exact_digits(&fixed.get_type(types)).map(|_| fixed.clone()),
        }
    }

    /// Returns the operand with the scale that is the minimum for its quotient, root or power.
    fn to_scaled_operand(&self, types: &[DataType]) -> Option<Expr<C>> {
        let (operand, data_type) = (self.to_operand(types)?, self.fixed.get_type(types));
        let restore_scale = |name, min_scale| {
            let scales = [min_scale, get_scale(&data_type)].map(build_scale_literal);
            build_wide_call(name, [operand.clone()].into_iter().chain(scales).collect())
        };
        Some(match self.variable_scale.map(|scale| (scale.origin, scale.min_scale)) {
            Some((Origin::Quotient, min_scale)) => restore_scale("restore quotient", min_scale),
            Some((Origin::Rounded, min_scale)) => restore_scale("restore rounded", min_scale),
            Some((Origin::Float, min_scale)) => pad_to_scale(operand, min_scale),
            _ if operand.get_type(types) == BinaryView && !data_type.is_floating() => {
                pad_to_scale(operand, get_scale(&data_type))
            }
            _ => operand,
        })
    }

    /// Returns the value's text, if it differs from that of the fixed form.
    fn to_text(&self, types: &[DataType]) -> Option<Expr<C>> {
        let is_parsed = self.wide.as_ref().is_some_and(|wide| wide.is_parsed);
        let operand = match self.variable_scale.filter(|scale| scale.is_parsed()) {
            Some(_) if is_parsed => self.to_operand(types)?,
            Some(scale) => pad_to_scale(self.to_operand(types)?, scale.min_scale),
            None if is_parsed && self.fixed.get_type(types).is_floating() => self.to_operand(types)?,
            None => return None,
        };
        Some(build_named_call("wide_to_text", vec![operand], Utf8View))
    }
}

fn build_wide_call<C: ColumnReference>(name: &str, operands: Vec<Expr<C>>) -> Expr<C> {
    build_named_call(&format!("wide {name}"), operands, BinaryView)
}

/// Returns the fixed form of `wide`. `data_type` is a decimal or a float.
fn convert_to_fixed<C: ColumnReference>(wide: Expr<C>, data_type: DataType) -> Expr<C> {
    build_named_call(
        if data_type.is_floating() { "wide_to_float" } else { "wide_to_numeric" },
        vec![wide],
        data_type,
    )
}

fn build_scale_literal<C: ColumnReference>(scale: i8) -> Expr<C> {
    Expr::Literal(Scalar::Integer(scale.into()), Int32)
}

/// Adds or removes trailing zeros of `operand`, so that its scale is as near to `scale` as its digits allow.
fn pad_to_scale<C: ColumnReference>(operand: Expr<C>, scale: i8) -> Expr<C> {
    build_wide_call("pad", vec![operand, build_scale_literal(scale)])
}

/// Rounds `wide` to the value of its fixed form, which has `data_type`.
fn fit_to_type<C: ColumnReference>(wide: Expr<C>, data_type: &DataType) -> Expr<C> {
    match data_type {
        Decimal128(_, scale) => build_wide_call("fit", vec![wide, build_scale_literal(*scale)]),
        _ => wide,
    }
}

/// Returns whether the root of `fixed` rounds the result of exact operands.
fn is_rounding_call<C: ColumnReference>(fixed: &Expr<C>, types: &[DataType]) -> bool {
    let Expr::Call { function, arguments, data_type } = fixed else { return false };
    match (function, data_type) {
        (Function::Divide, Decimal128(..)) => true,
        (Function::Multiply, Decimal128(_, scale)) => {
            *scale < arguments.iter().map(|operand| get_scale(&operand.get_type(types))).sum()
        }
        (Function::Named(name), _) => name == "wide_to_numeric" || name == "wide_to_float",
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
            let to_text = |argument: &Forms<C>| {
                argument.to_text(self.input_types).unwrap_or_else(|| argument.fixed.clone())
            };
            return Ok(bind(arguments.iter().map(to_text).collect())?.into());
        }
        if is_comparison(name) {
            let comparands = (0..arguments.len()).map(|index| self.select_comparand(arguments, index));
            return Ok(bind(comparands.collect())?.into());
        }
        let fixed =
            relax_operand_casts(bind(arguments.iter().map(|argument| argument.fixed.clone()).collect())?);
        let wide = match (name, arguments) {
            ("cast", [source, _]) if fixed.get_type(self.input_types) == Utf8View => {
                return Ok(source.to_text(self.input_types).unwrap_or(fixed).into());
            }
            ("to_char", [Forms { fixed: source, wide: Some(wide), .. }, template])
                if source.get_type(self.input_types).is_floating() =>
            {
                let operands = vec![wide.expr.clone(), self.cast(template.fixed.clone(), &Utf8View)?];
                return Ok(build_named_call("wide_to_char", operands, Utf8View).into());
            }
            ("cast", [Forms { fixed: source, wide: Some(wide), .. }, _]) => {
                return self.cast_wide(wide, &source.get_type(self.input_types), fixed).map(Forms::from);
            }
            ("numeric", [Forms { fixed: source, wide: Some(wide), .. }])
                if wide.is_parsed || !source.get_type(self.input_types).is_floating() =>
            {
                Some(wide.clone())
            }
            ("numeric" | LARGE_NUMBER, [Forms { fixed: source, .. }]) => {
                let source = match source {
                    Expr::Literal(_, Utf8) if name == LARGE_NUMBER => self.cast(source.clone(), &Utf8View)?,
                    _ => source.clone(),
                };
                let is_parsed = matches!(source.get_type(self.input_types), Utf8View | Float32 | Float64);
                is_parsed.then(|| WideForm { expr: build_wide_call("input", vec![source]), is_parsed })
            }
            ("case" | "simple case" | "coalesce", _) => {
                self.widen_conditional(name, arguments, &fixed, bind)?
            }
            _ => return Ok(self.widen_function(name, arguments, fixed)),
        };
        Ok(Forms { fixed, wide, variable_scale: None })
    }

    /// Returns the form of `operands[index]` to compare with the others. A parsed value can have digits that its type lacks.
    fn select_comparand<C: ColumnReference>(&self, operands: &[Forms<C>], index: usize) -> Expr<C> {
        let Forms { fixed, wide: Some(WideForm { expr: wide, is_parsed: true }), .. } = &operands[index]
        else {
            return operands[index].fixed.clone();
        };
        let data_type = fixed.get_type(self.input_types);
        let others = operands.iter().enumerate().filter(|(other_index, _)| *other_index != index);
        let other_types = Vec::from_iter(others.map(|(_, other)| other.fixed.get_type(self.input_types)));
        let has_smaller_scale = |other: &DataType| {
            other.is_null() || get_exact_digits(other).is_some_and(|(_, scale)| scale < get_scale(&data_type))
        };
        match data_type {
            Decimal128(..) if other_types.iter().all(has_smaller_scale) => {
                build_named_call("wide_to_comparand", vec![wide.clone()], data_type)
            }
            Decimal128(..) if other_types.iter().all(DataType::is_floating) => {
                convert_to_fixed(wide.clone(), Float64)
            }
            _ => fixed.clone(),
        }
    }

    /// `fixed` is the cast of the fixed form.
    fn cast_wide<C: ColumnReference>(
        &self,
        wide: &WideForm<C>,
        source: &DataType,
        fixed: Expr<C>,
    ) -> Result<Expr<C>> {
        let target = fixed.get_type(self.input_types);
        let (name, data_type) = match &target {
            Float64 if !source.is_floating() => ("wide_to_float", Float64),
            Int16 | Int32 | Int64 => ("cast_wide", Decimal128(MAX_PRECISION, 0)),
            // A set operation widens its inputs by casts, which must not round a value away.
            Decimal128(_, scale) if !source.is_floating() && *scale >= get_scale(source) => {
                ("wide_to_numeric", target.clone())
            }
            Decimal128(..) => ("cast_wide", target.clone()),
            _ => return Ok(fixed),
        };
        self.cast(build_named_call(name, vec![wide.expr.clone()], data_type), &target)
    }

    fn widen_conditional<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Forms<C>],
        fixed: &Expr<C>,
        bind: &dyn Fn(Vec<Expr<C>>) -> Result<Expr<C>>,
    ) -> Result<Option<WideForm<C>>> {
        let is_value = |index| is_result_argument(name, index, arguments.len());
        let values = Vec::from_iter(
            (0..arguments.len()).filter(|&index| is_value(index)).map(|index| &arguments[index]),
        );
        let data_type = fixed.get_type(self.input_types);
        if !matches!(data_type, Decimal128(..) | Float64) || values.iter().all(|value| value.wide.is_none()) {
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
        let is_parsed = values.iter().any(|value| value.is_parsed_for(&data_type, self.input_types));
        let widened: Option<Vec<_>> = arguments.iter().enumerate().map(widen).collect();
        widened
            .map(|widened| Ok(WideForm { expr: fit_to_type(bind(widened)?, &data_type), is_parsed }))
            .transpose()
    }

    fn widen_function<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Forms<C>],
        fixed: Expr<C>,
    ) -> Forms<C> {
        let data_type = fixed.get_type(self.input_types);
        let has_wide_operand = arguments.iter().any(|argument| argument.wide.is_some());
        let rounds_result = is_rounding_call(&fixed, self.input_types);
        let is_decimal = matches!(data_type, Decimal128(..));
        // A `numeric` power is a product, which `wide power` would round at another digit.
        let is_supported = if is_decimal { name != "power" } else { data_type == Float64 };
        // Such a type has fewer digits before the point than a quotient's.
        let has_small_range = matches!(data_type, Decimal128(MAX_PRECISION, scale) if scale > QUOTIENT_SCALE);
        if !is_supported
            || !(has_wide_operand || rounds_result || has_small_range)
            || !is_defined(&format!("wide {name}"))
        {
            return fixed.into();
        }
        // An operand's scale is the least at which a quotient, root or power is rounded.
        let reads_scales = rounds_result && name != "*";
        let to_operand = if reads_scales { Forms::to_scaled_operand } else { Forms::to_operand };
        let operands: Option<Vec<_>> =
            arguments.iter().map(|argument| to_operand(argument, self.input_types)).collect();
        let has_variable_scale =
            |argument: &Forms<C>| argument.variable_scale.is_some_and(|scale| scale.origin != Origin::Parsed);
        let Some(mut operands) = operands else { return fixed.into() };
        if name == "/" && is_decimal {
            operands.push(build_scale_literal(get_scale(&data_type)));
        }
        let expr = build_wide_call(name, operands);
        let is_parsed = (!rounds_result || name == "*")
            && arguments.iter().any(|argument| argument.is_parsed_for(&data_type, self.input_types));
        let is_explicit_rounding = matches!(name, "round" | "trunc" | "floor" | "ceil");
        let reads_wide_form = match is_decimal || rounds_result {
            true => has_wide_operand || reads_scales && arguments.iter().any(has_variable_scale),
            false => is_explicit_rounding || is_parsed,
        };
        let fixed = if reads_wide_form { convert_to_fixed(expr.clone(), data_type.clone()) } else { fixed };
        let has_fixed_scale = is_decimal
            && match (name, arguments) {
                ("round" | "trunc", [_, scale]) => {
                    matches!(scale.fixed, Expr::Literal(Scalar::Integer(scale), _) if scale.max(0) == get_scale(&data_type).into())
                }
                _ => is_explicit_rounding || matches!(name, "sign" | "div"),
            };
        Forms {
            fixed,
            wide: (!has_fixed_scale).then(|| WideForm { expr: fit_to_type(expr, &data_type), is_parsed }),
            variable_scale: None,
        }
    }

    /// Binds a root, a power or a logarithm. As in PostgreSQL, it is computed as a `numeric` if an argument is one and none is
    /// a float. A power is then converted to a float, since no one scale covers its range, unless it is a short product.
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
        if let ("power", [base, Expr::Literal(Scalar::Integer(exponent @ 1..=4), Int32)]) =
            (name, &arguments[..])
        {
            return (1..*exponent)
                .try_fold(base.clone(), |product, _| self.bind_call("*", vec![product, base.clone()]));
        }
        let operands = arguments.into_iter().map(|argument| self.cast_to_numeric(argument));
        let operands = operands.collect::<Result<Vec<_>>>()?;
        let digits = Vec::from_iter(
            operands.iter().filter_map(|operand| get_exact_digits(&operand.get_type(self.input_types))),
        );
        let scale = digits.iter().fold(QUOTIENT_SCALE, |scale, digits| scale.max(digits.1));
        let data_type = match name {
            "power" => Float64,
            "sqrt" => Decimal128(MAX_PRECISION, scale.min(MAX_PRECISION as i8 - 1 - digits[0].0 as i8 / 2)),
            _ => Decimal128(MAX_PRECISION, scale.min(MAX_PRECISION as i8 - 2)),
        };
        Ok(convert_to_fixed(build_wide_call(name, operands), data_type))
    }
}
