//! Operators, and the constructs that SQL writes with keywords.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::expr::{
    ColumnReference, Expr, Function, Scalar, build_numeric_type, get_static_scale,
};
use plimsoll_protocol::{Result, bail};

use super::conversion::build_decimal_literal;
use super::{Binder, build_equality_key, build_named_call};
use crate::types::{
    INTERVAL, TIMESTAMP, build_static_scale_type, build_timestamptz_type, convert_integer_to_decimal,
    get_common_type, get_integer_digits, get_type_name, is_any_numeric, is_exact_number, is_number,
};
use crate::values::zone::Zone;

const COMPARISONS: &[(&str, Function)] = &[
    ("=", Function::Equal),
    ("<>", Function::NotEqual),
    ("<", Function::Less),
    ("<=", Function::LessOrEqual),
    (">", Function::Greater),
    (">=", Function::GreaterOrEqual),
    ("is distinct from", Function::IsDistinctFrom),
    ("is not distinct from", Function::IsNotDistinctFrom),
    ("in", Function::In),
    ("in array", Function::In),
    ("in each", Function::In),
];
const ARITHMETIC: &[(&str, Function)] = &[
    ("+", Function::Add),
    ("-", Function::Subtract),
    ("*", Function::Multiply),
    ("/", Function::Divide),
    ("%", Function::Remainder),
];

fn find_function(table: &[(&str, Function)], name: &str) -> Option<Function> {
    table.iter().find(|(symbol, _)| *symbol == name).map(|(_, function)| function.clone())
}

fn build_predicate<C: ColumnReference>(function: Function, arguments: Vec<Expr<C>>) -> Expr<C> {
    Expr::build_call(function, arguments, Boolean)
}

impl Binder<'_> {
    pub(super) fn bind_operator<C: ColumnReference>(
        &self,
        name: &str,
        mut arguments: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        // Unlike IS NULL, this tests a struct as one value.
        if let ("is distinct from" | "is not distinct from", [_, Expr::Literal(Scalar::Null, Null)]) =
            (name, &arguments[..])
        {
            arguments.truncate(1);
            return self.bind_operator(
                if name == "is distinct from" { "is not null" } else { "is null" },
                arguments,
            );
        }
        if let Some(function) = find_function(COMPARISONS, name)
            && (arguments.len() == 2 || function == Function::In && arguments.len() > 2)
        {
            return match name {
                "in each" => self.bind_pairwise_membership(arguments.remove(0), arguments),
                "in" | "in array" => {
                    self.bind_comparison(function, "=", self.round_list_to_real(arguments, name == "in")?)
                }
                _ => self.bind_comparison(function, name, arguments),
            };
        }
        if let (Some(function), 2) = (find_function(ARITHMETIC, name), arguments.len()) {
            return self.bind_arithmetic(function, name, arguments);
        }
        match (name, arguments.as_slice()) {
            ("+" | "-", [_]) => self.bind_sign(name, arguments.remove(0)),
            ("and", [_, _, ..]) => self.bind_logic(Function::And, "AND", arguments),
            ("or", [_, _, ..]) => self.bind_logic(Function::Or, "OR", arguments),
            ("not", [_]) => self.bind_logic(Function::Not, "NOT", arguments),
            ("is null", [_]) => Ok(build_predicate(Function::IsNull, self.resolve_literals(arguments)?)),
            ("is true" | "is false", [_]) => {
                let operand = self.coerce_to_boolean(arguments.remove(0), &name.to_uppercase())?;
                Ok(build_predicate(
                    Function::IsNotDistinctFrom,
                    vec![operand, Expr::Literal(Scalar::Boolean(name == "is true"), Boolean)],
                ))
            }
            ("is not true" | "is not false", [_]) => Ok(build_predicate(
                Function::Not,
                vec![self.bind_operator(&name.replace("not ", ""), arguments)?],
            )),
            ("is not null", [_]) => {
                Ok(build_predicate(Function::IsNotNull, self.resolve_literals(arguments)?))
            }
            ("between", [value, low, high]) => {
                let bounds = [(">=", low), ("<=", high)];
                let tests = bounds.map(|(operator, bound)| {
                    self.bind_operator(operator, vec![value.clone(), bound.clone()])
                });
                Ok(build_predicate(Function::And, tests.into_iter().collect::<Result<_>>()?))
            }
            ("between symmetric", [value, first, second]) => {
                let bind_range = |low: &Expr<C>, high: &Expr<C>| {
                    self.bind_operator("between", vec![value.clone(), low.clone(), high.clone()])
                };
                Ok(build_predicate(
                    Function::Or,
                    vec![bind_range(first, second)?, bind_range(second, first)?],
                ))
            }
            ("overlaps", [_, _, _, _]) => {
                let mut known_types = self.list_known_types(&arguments)?;
                known_types.retain(|data_type| matches!(data_type, Timestamp(..) | Time64(_)));
                let bound_type =
                    known_types.iter().try_fold(Null, |left, right| get_common_type(&left, right));
                let bound_type = bound_type
                    .filter(|data_type| !data_type.is_null())
                    .unwrap_or_else(build_timestamptz_type);
                let bounds = self.coerce_untyped(arguments, &bound_type)?;
                self.bind_overlaps([&bounds[0], &bounds[1]], [&bounds[2], &bounds[3]])
            }
            ("&" | "|" | "#" | "gcd" | "lcm", [_, _]) => {
                let exact_type = self.list_known_types(&arguments)?.into_iter().find(is_exact_number);
                self.bind_overload(name, self.coerce_untyped(arguments, &exact_type.unwrap_or(Int32))?)
            }
            ("case", _) if arguments.len() % 2 == 1 => self.bind_case(arguments),
            ("simple case", [value, branches @ .., otherwise]) if branches.len() % 2 == 0 => {
                let mut cases = Vec::new();
                for [candidate, result] in branches.as_chunks().0 {
                    cases.extend([
                        self.bind_operator("=", vec![value.clone(), candidate.clone()])?,
                        result.clone(),
                    ]);
                }
                cases.push(otherwise.clone());
                self.bind_case(cases)
            }
            ("coalesce", [_, ..]) => {
                let data_type = self.find_common_type(&arguments, "COALESCE")?;
                Ok(Expr::build_call(Function::Coalesce, self.convert_all(arguments, &data_type)?, data_type))
            }
            ("greatest" | "least", [_, ..]) => {
                let data_type = self.find_common_type(&arguments, &name.to_uppercase())?;
                Ok(build_named_call(name, self.convert_all(arguments, &data_type)?, data_type))
            }
            ("nullif", [value, other]) => {
                // The result has the type that the comparison converts `value` to.
                let result = match (self.get_known_type(value)?, self.get_known_type(other)?) {
                    (own_type, Float32 | Float64) if is_exact_number(&own_type) => {
                        self.cast(value.clone(), &Float64)?
                    }
                    (Int16 | Int32 | Int64, other_type) if is_any_numeric(&other_type) => {
                        self.cast_to_numeric(value.clone())?
                    }
                    (Null, other_type) if other_type != Null => self.coerce(value.clone(), &other_type)?,
                    _ => value.clone(),
                };
                self.bind_case(vec![
                    self.bind_operator("=", arguments)?,
                    Expr::Literal(Scalar::Null, Null),
                    result,
                ])
            }
            ("||", [_, _]) => self.bind_concatenation(arguments),
            ("!~~" | "!~~*" | "!~" | "!~*", [_, _]) => {
                Ok(build_predicate(Function::Not, vec![self.bind_call(&name[1..], arguments)?]))
            }
            _ => self.bind_overload(name, arguments),
        }
    }

    fn bind_comparison<C: ColumnReference>(
        &self,
        function: Function,
        operator: &str,
        operands: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        let mut operands = self.unify_operands(operands, operator)?;
        // An optimizer can turn each of these, or its negation, into a join key.
        if (!operator.starts_with(['<', '>']) || function == Function::NotEqual)
            && self.get_known_type(&operands[0])? == INTERVAL
        {
            operands =
                operands.into_iter().map(|operand| build_equality_key(operand, self.input_types)).collect();
        }
        Ok(build_predicate(function, operands))
    }

    /// Compares `value` with each of `elements` in the type that `=` would. Those that share it form one IN list.
    fn bind_pairwise_membership<C: ColumnReference>(
        &self,
        value: Expr<C>,
        elements: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        let (value_type, mut lists) = (self.get_known_type(&value)?, Vec::<(_, Vec<_>)>::new());
        for element in elements {
            // All exact types give the same comparison.
            let key = get_common_type(&value_type, &self.get_known_type(&element)?)
                .map(|common_type| if is_exact_number(&common_type) { Int64 } else { common_type });
            match lists.iter_mut().find(|(list_key, _)| *list_key == key) {
                Some((_, operands)) => operands.push(element),
                None => lists.push((key, vec![value.clone(), element])),
            }
        }
        let tests = lists.into_iter().map(|(_, operands)| self.bind_comparison(Function::In, "=", operands));
        let mut tests = tests.collect::<Result<Vec<_>>>()?;
        Ok(if tests.len() == 1 { tests.remove(0) } else { build_predicate(Function::Or, tests) })
    }

    /// Gives the quoted literals and NULLs among `arguments` the type `target`.
    fn coerce_untyped<C: ColumnReference>(
        &self,
        arguments: Vec<Expr<C>>,
        target: &DataType,
    ) -> Result<Vec<Expr<C>>> {
        let coerce = |argument| match self.get_known_type(&argument)? {
            Null => self.coerce(argument, target),
            _ => Ok(argument),
        };
        arguments.into_iter().map(coerce).collect()
    }

    /// Gives quoted literals the type text, where nothing else decides.
    fn resolve_literals<C: ColumnReference>(&self, arguments: Vec<Expr<C>>) -> Result<Vec<Expr<C>>> {
        let resolve = |argument| match argument {
            Expr::Literal(_, Utf8) => self.cast(argument, &Utf8View),
            _ => Ok(argument),
        };
        arguments.into_iter().map(resolve).collect()
    }

    fn bind_logic<C: ColumnReference>(
        &self,
        function: Function,
        construct: &str,
        arguments: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        let arguments = arguments.into_iter().map(|argument| self.coerce_to_boolean(argument, construct));
        Ok(build_predicate(function, arguments.collect::<Result<_>>()?))
    }

    /// `arguments` are (condition, value) pairs and then the ELSE value.
    fn bind_case<C: ColumnReference>(&self, arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        let last_index = arguments.len() - 1;
        let is_value = |index: usize| index % 2 == 1 || index == last_index;
        let values: Vec<_> = (0..arguments.len())
            .filter(|&index| is_value(index))
            .map(|index| arguments[index].clone())
            .collect();
        let data_type = self.find_common_type(&values, "CASE")?;
        let arguments = arguments.into_iter().enumerate().map(|(index, argument)| match is_value(index) {
            true => self.cast(argument, &data_type),
            false => self.coerce_to_boolean(argument, "CASE/WHEN"),
        });
        Ok(Expr::build_call(Function::Case, arguments.collect::<Result<_>>()?, data_type))
    }

    /// A period is a start, and an end or a length. It includes its start but not its end.
    fn bind_overlaps<C: ColumnReference>(
        &self,
        first: [&Expr<C>; 2],
        second: [&Expr<C>; 2],
    ) -> Result<Expr<C>> {
        let call = |name: &str, left: &Expr<C>, right: &Expr<C>| {
            self.bind_call(name, vec![left.clone(), right.clone()])
        };
        let bind_period = |[start, end]: [&Expr<C>; 2]| {
            let end =
                if self.get_known_type(end)? == INTERVAL { call("+", start, end)? } else { end.clone() };
            let later = self.bind_case(vec![
                call("<=", start, &end)?,
                end.clone(),
                call(">", start, &end)?,
                start.clone(),
                Expr::Literal(Scalar::Null, Null),
            ])?;
            Ok::<_, plimsoll_protocol::Error>((call("least", start, &end)?, later))
        };
        let (first, second) = (bind_period(first)?, bind_period(second)?);
        let true_if_both_end =
            call("and", &call("=", &first.1, &first.1)?, &call("=", &second.1, &second.1)?)?;
        // The period that starts later overlaps if it starts before the other ends. If it does not, the answer is unknown without its own end.
        let bind_later = |later: &(Expr<C>, Expr<C>), earlier: &(Expr<C>, Expr<C>)| {
            call(
                "or",
                &call("<", &later.0, &earlier.1)?,
                &self.bind_call("not", vec![true_if_both_end.clone()])?,
            )
        };
        let (if_first, if_second) = (bind_later(&first, &second)?, bind_later(&second, &first)?);
        self.bind_case(vec![
            call(">", &first.0, &second.0)?,
            if_first,
            call("<", &first.0, &second.0)?,
            if_second,
            true_if_both_end,
        ])
    }

    fn bind_concatenation<C: ColumnReference>(&self, arguments: Vec<Expr<C>>) -> Result<Expr<C>> {
        match self.list_known_types(&arguments)?.as_slice() {
            [BinaryView, BinaryView | Null] | [Null, BinaryView] => self.bind_overload("||", arguments),
            [Utf8View | Null, _] | [_, Utf8View | Null] => {
                self.bind_overload("||", self.convert_all(arguments, &Utf8View)?)
            }
            _ => self.bind_overload("||", arguments),
        }
    }

    fn bind_sign<C: ColumnReference>(&self, sign: &str, operand: Expr<C>) -> Result<Expr<C>> {
        let data_type = match self.get_known_type(&operand)? {
            Null => Int32,
            data_type if is_number(&data_type) || data_type == INTERVAL => data_type,
            other => bail!(UndefinedFunction, "operator does not exist: {sign} {}", get_type_name(&other)),
        };
        let operand = self.cast(operand, &data_type)?;
        Ok(if sign == "+" { operand } else { Expr::build_call(Function::Negate, vec![operand], data_type) })
    }

    fn bind_arithmetic<C: ColumnReference>(
        &self,
        function: Function,
        operator: &str,
        mut operands: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        let known_types = self.list_known_types(&operands)?;
        for index in (0..2).filter(|&index| known_types[index].is_null()) {
            let target = match (&function, &known_types[1 - index]) {
                (Function::Add, Timestamp(..) | Time64(_)) => INTERVAL,
                (Function::Add, Date32) | (_, Null) => Int32,
                (Function::Multiply | Function::Divide, Interval(_)) => Float64,
                (_, other) => other.clone(),
            };
            operands[index] = self.coerce(operands[index].clone(), &target)?;
        }
        // With only the digits of its value, an integer literal lets more results fit a decimal type.
        for (operand, other_type) in operands.iter_mut().zip(known_types.iter().rev()) {
            if let (&Expr::Literal(Scalar::Integer(value), Int32 | Int64), Decimal128(..)) =
                (&*operand, other_type)
            {
                *operand = build_decimal_literal(value, 0);
            }
        }
        let mut types = self.list_known_types(&operands)?;
        let rank_temporal = |data_type: &DataType| match data_type {
            Date32 | Timestamp(..) => 3,
            Time64(_) => 2,
            other => u8::from(other == &INTERVAL),
        };
        if matches!(function, Function::Add | Function::Multiply)
            && rank_temporal(&types[0]) < rank_temporal(&types[1])
        {
            operands.swap(0, 1);
            types.swap(0, 1);
        }
        let Some([left_type, right_type, data_type]) = resolve_arithmetic(&function, &types[0], &types[1])
        else {
            let [left, right] = [&known_types[0], &known_types[1]].map(get_type_name);
            bail!(UndefinedFunction, "operator does not exist: {left} {operator} {right}");
        };
        let (right, left) =
            (self.cast(operands.remove(1), &right_type)?, self.cast(operands.remove(0), &left_type)?);
        if matches!(data_type, Timestamp(_, Some(_))) && Zone::parse(self.time_zone)? != Zone::UTC {
            return self
                .bind_overload("timestamptz_pl_interval", vec![left, self.bind_sign(operator, right)?]);
        }
        Ok(Expr::build_call(function, vec![left, right], data_type))
    }
}

/// Returns the types of the two operands and of the result.
fn resolve_arithmetic(function: &Function, left: &DataType, right: &DataType) -> Option<[DataType; 3]> {
    use Function::{Add, Divide, Multiply, Subtract};
    let keep_operands = |result: DataType| Some([left.clone(), right.clone(), result]);
    match (function, left, right) {
        (Add | Subtract, Date32, Int16 | Int32 | Int64) => keep_operands(Date32),
        (Subtract, Date32, Date32) => keep_operands(Int32),
        (Add, Date32, Time64(_)) => keep_operands(TIMESTAMP),
        (Add | Subtract, Date32, Interval(_)) => Some([TIMESTAMP, INTERVAL, TIMESTAMP]),
        (Add | Subtract, Timestamp(..) | Interval(_), Interval(_) | Time64(_))
        | (Add | Subtract, Time64(_), Interval(_)) => Some([left.clone(), INTERVAL, left.clone()]),
        (Subtract, Date32 | Timestamp(..) | Time64(_), _) => {
            get_common_type(left, right).map(|common_type| [common_type.clone(), common_type, INTERVAL])
        }
        (Multiply | Divide, Interval(_), _) if is_number(right) => Some([INTERVAL, Float64, INTERVAL]),
        _ => match get_common_type(left, right).filter(is_number)? {
            number if is_any_numeric(&number) => {
                let result = resolve_static_scale(function, left, right).unwrap_or_else(build_numeric_type);
                Some([convert_integer_to_decimal(left), convert_integer_to_decimal(right), result])
            }
            common_type => Some([common_type.clone(), common_type.clone(), common_type]),
        },
    }
}

/// Returns the type of a `numeric` result, if its scale does not depend on the operands' values.
fn resolve_static_scale(function: &Function, left: &DataType, right: &DataType) -> Option<DataType> {
    let (left_scale, right_scale) = (get_static_scale(left)?, get_static_scale(right)?);
    let digits = get_integer_digits(left).zip(get_integer_digits(right));
    let (digits, scale) = match function {
        Function::Divide => return None,
        Function::Multiply => (digits.map(|(left, right)| left + right), left_scale + right_scale),
        Function::Remainder => (digits.map(|(left, right)| left.min(right)), left_scale.max(right_scale)),
        _ => (digits.map(|(left, right)| left.max(right) + 1), left_scale.max(right_scale)),
    };
    Some(build_static_scale_type(digits, scale))
}
