//! Decides from bounds alone whether a predicate holds for no row, or for every row.
//!
//! Every answer errs towards "possible": a wrong "impossible" would lose or invent rows.

use std::cell::Cell;
use std::cmp::Ordering;

use arrow::datatypes::DataType;
use plimsoll_expr::{build_array, get_scalar, is_deterministic};
use plimsoll_page::NUMERIC_SCALE_BYTES;
use plimsoll_protocol::error;
use plimsoll_protocol::expr::{Expr, Function, Scalar, is_numeric_type};
use plimsoll_protocol::preemption::run_with_check;

use crate::conjunct::Conjunct;
use crate::monotonic::{bound_call, find_monotonic_operand};
use crate::types::{convert_array, widen_types};

/// The preemption checks after which an evaluation on partition values is given up. Compiling a pattern takes one.
const MAX_CHECK_COUNT: u32 = 32;

/// The values that a column or an expression may take in a set of rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Domain {
    pub may_be_null: bool,
    pub values: ValueSet,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ValueSet {
    Empty,
    /// The bounds are inclusive.
    Between(Scalar, Scalar),
    Any,
}

impl Domain {
    pub const UNKNOWN: Self = Self { may_be_null: true, values: ValueSet::Any };

    pub fn from_constant(value: &Scalar) -> Self {
        match value {
            Scalar::Null => Self { may_be_null: true, values: ValueSet::Empty },
            _ => Self { may_be_null: false, values: ValueSet::Between(value.clone(), value.clone()) },
        }
    }

    pub fn get_constant(&self) -> Option<&Scalar> {
        match &self.values {
            ValueSet::Empty => Some(&Scalar::Null),
            ValueSet::Between(min, max) if min == max && !self.may_be_null => Some(min),
            _ => None,
        }
    }

    /// Reduces the bounds of a per-value `numeric` to their keys, which compare as the numbers do.
    fn remove_scales(mut self) -> Self {
        if let ValueSet::Between(Scalar::Binary(min), Scalar::Binary(max)) = &mut self.values {
            [min, max].into_iter().for_each(|bound| bound.truncate(bound.len() - NUMERIC_SCALE_BYTES));
        }
        self
    }

    /// Converts the bounds, if the conversion is the same in SQL and in Arrow and keeps the order of values.
    pub fn convert(self, from: &DataType, to: &DataType) -> Self {
        let ValueSet::Between(min, max) = &self.values else { return self };
        if from == to {
            return self;
        }
        let is_monotonic = widen_types(from, to).as_ref() == Some(to)
            || matches!((from, to), (DataType::Timestamp(_, None), DataType::Date32));
        let bounds =
            build_array(&[min.clone(), max.clone()], from).and_then(|bounds| convert_array(bounds, to));
        let values = match bounds {
            Ok(bounds) if is_monotonic => ValueSet::Between(get_scalar(&bounds, 0), get_scalar(&bounds, 1)),
            _ => ValueSet::Any,
        };
        Self { values, ..self }
    }
}

/// The results that a predicate may have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcomes {
    pub may_be_true: bool,
    may_be_false: bool,
    may_be_null: bool,
}

impl Outcomes {
    const UNKNOWN: Self = Self { may_be_true: true, may_be_false: true, may_be_null: true };

    fn from_constant(value: bool) -> Self {
        Self { may_be_true: value, may_be_false: !value, may_be_null: false }
    }

    pub fn is_always_true(self) -> bool {
        self == Self::from_constant(true)
    }

    fn negate(self) -> Self {
        Self { may_be_true: self.may_be_false, may_be_false: self.may_be_true, ..self }
    }

    fn conjoin(self, other: Self) -> Self {
        Self {
            may_be_true: self.may_be_true && other.may_be_true,
            may_be_false: self.may_be_false || other.may_be_false,
            may_be_null: self.may_be_null && (other.may_be_true || other.may_be_null)
                || other.may_be_null && self.may_be_true,
        }
    }

    fn disjoin(self, other: Self) -> Self {
        self.negate().conjoin(other.negate()).negate()
    }
}

pub struct Pruner<'a> {
    /// Both are by index in the scan's columns.
    pub types: &'a [DataType],
    pub domains: &'a [Domain],
}

impl Pruner<'_> {
    pub fn bound_conjunct(&self, conjunct: &Conjunct) -> Outcomes {
        let outcomes = self.bound_predicate(&conjunct.expr);
        if !outcomes.may_be_true || outcomes.is_always_true() {
            return outcomes;
        }
        self.evaluate_on_constants(conjunct).map_or(outcomes, Outcomes::from_constant)
    }

    /// Evaluates any function of partition values. An error is left for the scan to raise.
    fn evaluate_on_constants(&self, conjunct: &Conjunct) -> Option<bool> {
        let build_constant = |&index: &usize| {
            build_array(std::slice::from_ref(self.domains[index].get_constant()?), &self.types[index]).ok()
        };
        let arrays = conjunct.columns.iter().map(build_constant).collect::<Option<_>>()?;
        is_deterministic(&conjunct.expr).then(|| {
            // Listing runs on a thread that nothing can cancel, so a costly predicate is left to the scan too.
            let check_count = Cell::new(0);
            let limit_work = move || match check_count.replace(check_count.get() + 1) {
                ..MAX_CHECK_COUNT => Ok(()),
                _ => Err(error!(Cancelled, "the predicate is too costly for pruning")),
            };
            let require_scratch =
                &mut |_| Err(error!(OutOfMemory, "pruning has no scratch for long strings"));
            Some(run_with_check(limit_work, || conjunct.evaluate(arrays, 1, require_scratch)).ok()?.value(0))
        })?
    }

    pub fn bound_predicate(&self, expr: &Expr) -> Outcomes {
        let Expr::Call { function, arguments, .. } = expr else {
            let truth = Domain::from_constant(&Scalar::Boolean(true));
            return compare_domains(&self.bound_value(expr), &truth, Ordering::is_eq);
        };
        let operands = arguments.iter().map(|argument| self.bound_predicate(argument));
        let compare = |holds| self.bound_comparisons(&arguments[0], &arguments[1..], holds);
        let test_null = || {
            let domain = self.bound_value(&arguments[0]);
            Outcomes {
                may_be_true: domain.may_be_null,
                may_be_false: domain.values != ValueSet::Empty,
                may_be_null: false,
            }
        };
        match function {
            Function::And => operands.fold(Outcomes::from_constant(true), Outcomes::conjoin),
            Function::Or => operands.fold(Outcomes::from_constant(false), Outcomes::disjoin),
            Function::Not => self.bound_predicate(&arguments[0]).negate(),
            Function::IsNull => test_null(),
            Function::IsNotNull => test_null().negate(),
            Function::Equal | Function::In => compare(Ordering::is_eq as fn(Ordering) -> bool),
            Function::NotEqual => compare(Ordering::is_ne),
            Function::Less => compare(Ordering::is_lt),
            Function::LessOrEqual => compare(Ordering::is_le),
            Function::Greater => compare(Ordering::is_gt),
            Function::GreaterOrEqual => compare(Ordering::is_ge),
            _ => Outcomes::UNKNOWN,
        }
    }

    /// Bounds the disjunction of the comparisons of `value` with each of `items`.
    fn bound_comparisons(&self, value: &Expr, items: &[Expr], holds: fn(Ordering) -> bool) -> Outcomes {
        let data_type = value.get_type(self.types);
        let bound_operand = |operand| match self.bound_value(operand) {
            domain if is_numeric_type(&data_type) => domain.remove_scales(),
            domain => domain,
        };
        let domain = bound_operand(value);
        let compare_item = |item| {
            let has_one_unit = match (&data_type, &Expr::get_type(item, self.types)) {
                (DataType::Decimal128(_, left_scale), DataType::Decimal128(_, right_scale)) => {
                    left_scale == right_scale
                }
                (left, right) => left == right || left.is_integer() && right.is_integer(),
            };
            if has_one_unit {
                compare_domains(&domain, &bound_operand(item), holds)
            } else {
                Outcomes::UNKNOWN
            }
        };
        items.iter().map(compare_item).fold(Outcomes::from_constant(false), Outcomes::disjoin)
    }

    fn bound_value(&self, expr: &Expr) -> Domain {
        match expr {
            Expr::Column(index) => self.domains[*index].clone(),
            Expr::Literal(value, _) => Domain::from_constant(value),
            Expr::Call { arguments, .. } if let Some(index) = find_monotonic_operand(expr, self.types) => {
                let operand = self.bound_value(&arguments[index]);
                let ValueSet::Between(min, max) = operand.values else { return operand };
                let bounds = bound_call(expr, index, [min, max], self.types);
                Domain {
                    values: bounds.map_or(ValueSet::Any, |[min, max]| ValueSet::Between(min, max)),
                    ..operand
                }
            }
            Expr::Call { function: Function::Cast, arguments, data_type } => {
                match arguments[0].get_type(self.types) {
                    // SQL casts bytes to their hexadecimal text.
                    DataType::BinaryView => Domain::UNKNOWN,
                    from => self.bound_value(&arguments[0]).convert(&from, data_type),
                }
            }
            Expr::Call { .. } => Domain::UNKNOWN,
        }
    }
}

fn compare_domains(left: &Domain, right: &Domain, holds: fn(Ordering) -> bool) -> Outcomes {
    let every_ordering = Ordering::Less..=Ordering::Greater;
    let orderings = match (&left.values, &right.values) {
        (ValueSet::Empty, _) | (_, ValueSet::Empty) => {
            return Outcomes { may_be_true: false, may_be_false: false, may_be_null: true };
        }
        (ValueSet::Between(left_min, left_max), ValueSet::Between(right_min, right_max)) => {
            let extremes = compare_scalars(left_min, right_max).zip(compare_scalars(left_max, right_min));
            extremes.map_or(every_ordering, |(least, greatest)| least..=greatest)
        }
        _ => every_ordering,
    };
    let possible = [Ordering::Less, Ordering::Equal, Ordering::Greater]
        .into_iter()
        .filter(|ordering| orderings.contains(ordering));
    Outcomes {
        may_be_true: possible.clone().any(holds),
        may_be_false: !possible.clone().all(holds),
        may_be_null: left.may_be_null || right.may_be_null,
    }
}

/// Orders two values of one type as SQL does: NaN equals itself and exceeds every other number.
pub fn compare_scalars(left: &Scalar, right: &Scalar) -> Option<Ordering> {
    match (left, right) {
        (Scalar::Boolean(left), Scalar::Boolean(right)) => Some(left.cmp(right)),
        (Scalar::Integer(left), Scalar::Integer(right)) => Some(left.cmp(right)),
        (Scalar::Text(left), Scalar::Text(right)) => Some(left.cmp(right)),
        (Scalar::Binary(left), Scalar::Binary(right)) => Some(left.cmp(right)),
        (&Scalar::Float(left), &Scalar::Float(right)) => {
            let (left, right) = (f64::from_bits(left), f64::from_bits(right));
            Some(left.partial_cmp(&right).unwrap_or(left.is_nan().cmp(&right.is_nan())))
        }
        _ => None,
    }
}

/// Returns a string that exceeds every one that starts with `prefix`, whether or not a writer rounded that up.
pub fn bound_prefix(prefix: &[u8]) -> Option<Vec<u8>> {
    let length = prefix.iter().rposition(|&byte| byte < 0x7f)?;
    Some([&prefix[..length], &[prefix[length] + 1]].concat())
}
