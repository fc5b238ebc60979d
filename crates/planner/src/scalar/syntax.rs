//! Rewrites the scalar syntax that DataFusion refuses or misreads to calls of the engine's functions.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, CastKind, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, LimitClause, ObjectName, Query, Select, Subscript, TrimWhereField,
    UnaryOperator, Value, ValueWithSpan, VisitMut, VisitorMut,
};
use plimsoll_protocol::expr::is_nested_type;
use plimsoll_protocol::{Error, Result, bail, error};

use super::dialect::ESCAPE_OPERATOR;
use super::function::{COUNT_OFFSETS, is_scalar_function};
use super::literals::{
    is_parameter, is_quoted, rewrite_interval, rewrite_number, type_aggregate_literals, type_output_literals,
};
use super::padding::{check_padded_comparison, remove_padding};
use super::parameters::PARAMETER;
use super::row_comparison::{rewrite_comparison, test_distinctness, test_fields};
use super::sql_types::{build_cast, build_named_cast};
use crate::sql::{build_number, visit_own_exprs};

const INTERVAL_PARAMETERS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];

pub fn rewrite_statement(statement: &mut impl VisitMut) -> Result<()> {
    statement.visit(&mut Rewriter::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Rewriter {
    repeated_bytes: usize,
}

impl VisitorMut for Rewriter {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        remove_padding(expr);
        check_padded_comparison(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let rewritten = rewrite_expr(std::mem::replace(expr, build_null()));
        match rewritten.and_then(|rewritten| rewrite_comparison(rewritten, &mut self.repeated_bytes)) {
            Ok(rewritten) => *expr = rewritten,
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for condition in [&mut select.selection, &mut select.having] {
            *condition = condition.take().map(type_condition);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        type_output_literals(&mut query.body);
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            let counts = limit.iter_mut().chain(offset.iter_mut().map(|offset| &mut offset.value));
            counts
                .filter(|count| is_quoted(count))
                .for_each(|count| *count = build_named_cast(count.clone(), "Int64"));
        }
        ControlFlow::Continue(())
    }
}

pub fn build_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::with_quote('"', name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

pub(super) fn build_text(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub(super) fn build_null() -> Expr {
    Expr::value(Value::Null)
}

pub(super) fn build_operation(left: Expr, operator: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Box::new(Expr::BinaryOp { left: Box::new(left), op: operator, right: Box::new(right) }))
}

pub(super) fn negate_if(is_negated: bool, expr: Expr) -> Expr {
    if is_negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr) } } else { expr }
}

/// The children of `expr` are already rewritten.
fn rewrite_expr(expr: Expr) -> Result<Expr> {
    Ok(match expr {
        Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) => rewrite_number(digits),
        Expr::Value(ValueWithSpan { value: Value::NationalStringLiteral(text), .. })
            if text.ends_with(' ') =>
        {
            bail!(Unsupported, "trailing spaces in N'...' are not supported: omit the N")
        }
        Expr::Value(ValueWithSpan {
            value: Value::UnicodeStringLiteral(text) | Value::NationalStringLiteral(text),
            ..
        }) => build_text(text),
        Expr::Substring {
            substring_from: Some(pattern),
            substring_for: Some(escape),
            shorthand: false,
            ..
        } if is_quoted(&pattern) && is_quoted(&escape) => {
            bail!(
                Unsupported,
                "substring with a SIMILAR TO pattern is not supported: use a regular expression"
            )
        }
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            array: false,
            format: None,
        } => build_cast(*expr, data_type)?,
        Expr::Cast {
            kind: CastKind::TryCast | CastKind::SafeCast,
            expr,
            data_type,
            array: false,
            format: None,
        } => build_try_cast(build_cast(Expr::Identifier(Ident::new("operand")), data_type)?, *expr),
        Expr::TypedString(literal) => build_cast(Expr::Value(literal.value), literal.data_type)?,
        Expr::Value(ValueWithSpan { value: Value::HexStringLiteral(_), .. }) => {
            bail!(Unsupported, "bit strings are not supported; write bytes as '\\x1f'::bytea")
        }
        Expr::Interval(interval) => rewrite_interval(interval)?,
        Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) => {
            build_call(PARAMETER, [build_text(name)])
        }
        Expr::AtTimeZone { timestamp, time_zone } => build_call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => {
            build_call("extract", [build_text(field.to_string().trim_matches('\'').to_lowercase()), *expr])
        }
        Expr::Collate { expr, collation } => match get_function_name(&collation).as_deref() {
            Some("C" | "POSIX" | "default" | "ucs_basic") => *expr,
            _ => {
                bail!(Unsupported, "collation {collation} is not supported: text compares by its UTF-8 bytes")
            }
        },
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => negate_if(true, enclose_logic(*expr)),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            let [left, right] = [left, right].map(|operand| Box::new(type_condition(*operand)));
            Expr::BinaryOp { left, op: BinaryOperator::And, right }
        }
        // A row in parentheses is still compared field by field.
        Expr::Nested(row) if matches!(*row, Expr::Tuple(_)) => *row,
        Expr::IsNull(operand) => test_fields(true, *operand),
        Expr::IsNotNull(operand) => test_fields(false, *operand),
        Expr::IsTrue(operand) => build_call("is true", [*operand]),
        Expr::IsFalse(operand) => build_call("is false", [*operand]),
        Expr::IsUnknown(operand) => build_call("is null", [*operand]),
        Expr::IsNotTrue(operand) => build_call("is not true", [*operand]),
        Expr::IsNotFalse(operand) => build_call("is not false", [*operand]),
        Expr::IsNotUnknown(operand) => build_call("is not null", [*operand]),
        Expr::IsDistinctFrom(left, right) => test_distinctness(true, *left, *right)?,
        Expr::IsNotDistinctFrom(left, right) => test_distinctness(false, *left, *right)?,
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: ref operand }
            if matches!(**operand, Expr::Value(ValueWithSpan { value: Value::Number(..), .. })) =>
        {
            expr
        }
        Expr::UnaryOp { op: operator, expr } => build_call(&operator.to_string(), [*expr]),
        Expr::Case { operand, conditions, else_result, .. } => {
            let name = if operand.is_some() { "simple case" } else { "case" };
            let branches = conditions.into_iter().flat_map(|branch| [branch.condition, branch.result]);
            let otherwise = else_result.map_or(build_null(), |result| *result);
            build_call(name, operand.map(|operand| *operand).into_iter().chain(branches).chain([otherwise]))
        }
        Expr::Function(function) => rewrite_function(function)?,
        Expr::CompoundFieldAccess { root, access_chain } => rewrite_subscript(*root, access_chain)?,
        other => rewrite_string_syntax(other),
    })
}

/// Applies `cast`, which is a chain of calls around a placeholder, to `operand`. Each conversion gives NULL if it fails.
fn build_try_cast(cast: Expr, operand: Expr) -> Expr {
    let Expr::Function(call) = &cast else { return operand };
    let (Some(name), Some(mut arguments)) = (get_function_name(&call.name), list_arguments(call)) else {
        return operand;
    };
    let value = build_try_cast(arguments.remove(0), operand);
    build_call("try cast", [value].into_iter().chain(arguments).chain([build_text(name)]))
}

/// If `expr` casts a quoted literal, makes an invalid one fail when `expr` is evaluated, and not when it is bound.
fn defer_literal_error(expr: &mut Expr) {
    let Expr::Function(call) = &*expr else { return };
    let (Some(name), Some(mut arguments)) = (get_function_name(&call.name), list_arguments(call)) else {
        return;
    };
    let is_scalar_input = match (name.as_str(), &arguments[..]) {
        ("numeric", [_]) => true,
        ("cast", [_, Expr::Value(target)]) => {
            let target = target.clone().into_string().and_then(|name| name.parse::<DataType>().ok());
            target.is_some_and(|target| !target.is_string() && !is_nested_type(&target))
        }
        _ => false,
    };
    if is_scalar_input && is_quoted(remove_parentheses(&arguments[0])) {
        let attempt = build_call("try cast", arguments.iter().cloned().chain([build_text(&name)]));
        arguments[0] = build_named_cast(arguments[0].clone(), "Utf8View");
        *expr = build_call("coalesce", [attempt, build_call(&name, arguments)]);
    }
}

fn type_condition(condition: Expr) -> Expr {
    if is_quoted(remove_parentheses(&condition)) { build_named_cast(condition, "Boolean") } else { condition }
}

/// DataFusion identifies an aggregate by its text, which it prints with no parentheses. A call keeps
/// `NOT (a AND b)` apart from `NOT a AND b`.
fn enclose_logic(operand: Expr) -> Expr {
    match remove_parentheses(&operand) {
        Expr::BinaryOp { op: BinaryOperator::And, .. } | Expr::Value(_) => {
            build_call("and", [operand, Expr::value(Value::Boolean(true))])
        }
        _ => operand,
    }
}

fn rewrite_string_syntax(expr: Expr) -> Expr {
    let apply_escape = |pattern: Box<Expr>, escape| match split_escape(*pattern, escape) {
        (pattern, Some(escape)) => build_call("like_escape", [pattern, escape]),
        (pattern, None) => pattern,
    };
    match expr {
        Expr::Like { negated, any, expr, pattern, escape_char } => rewrite_like(
            *expr,
            [BinaryOperator::PGLikeMatch, BinaryOperator::PGNotLikeMatch],
            negated,
            any,
            apply_escape(pattern, escape_char),
        ),
        Expr::ILike { negated, any, expr, pattern, escape_char } => rewrite_like(
            *expr,
            [BinaryOperator::PGILikeMatch, BinaryOperator::PGNotILikeMatch],
            negated,
            any,
            apply_escape(pattern, escape_char),
        ),
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let (pattern, escape) = split_escape(*pattern, escape_char);
            let regex = build_call("similar_to_escape", [pattern].into_iter().chain(escape));
            let operator =
                if negated { BinaryOperator::PGRegexNotMatch } else { BinaryOperator::PGRegexMatch };
            build_operation(*expr, operator, regex)
        }
        Expr::Position { expr, r#in: text } => build_call("strpos", [*text, *expr]),
        Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
            let start = substring_from.map_or(build_number(1), |start| *start);
            build_call(
                if shorthand { "substr" } else { "substring" },
                [*expr, start].into_iter().chain(substring_for.map(|count| *count)),
            )
        }
        Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => build_call(
            "overlay",
            [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|argument| *argument),
        ),
        Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                _ => "btrim",
            };
            build_call(
                name,
                [*expr]
                    .into_iter()
                    .chain(trim_what.map(|trimmed| *trimmed))
                    .chain(trim_characters.into_iter().flatten()),
            )
        }
        other => other,
    }
}

/// Returns a pattern and its escape character, which is either `escape` or an operand in `pattern`.
fn split_escape(pattern: Expr, escape: Option<ValueWithSpan>) -> (Expr, Option<Expr>) {
    match (pattern, escape) {
        (Expr::BinaryOp { left, op: BinaryOperator::Custom(name), right }, None)
            if name == ESCAPE_OPERATOR =>
        {
            (*left, Some(*right))
        }
        (pattern, escape) => (pattern, escape.map(Expr::Value)),
    }
}

fn rewrite_like(
    text: Expr,
    [matches, differs]: [BinaryOperator; 2],
    is_negated: bool,
    is_any: bool,
    pattern: Expr,
) -> Expr {
    let operator = if is_negated { differs } else { matches };
    // The parser takes `ALL (array)` for a function call.
    let all_patterns = match &pattern {
        Expr::Function(function) if get_function_name(&function.name).is_some_and(|name| name == "all") => {
            list_arguments(function)
                .filter(|arguments| arguments.len() == 1)
                .and_then(|mut arguments| arguments.pop())
        }
        _ => None,
    };
    match (is_any, all_patterns) {
        (true, _) => Expr::AnyOp {
            left: Box::new(text),
            compare_op: operator,
            right: Box::new(pattern),
            is_some: false,
        },
        (_, Some(patterns)) => {
            Expr::AllOp { left: Box::new(text), compare_op: operator, right: Box::new(patterns) }
        }
        _ => build_operation(text, operator, pattern),
    }
}

/// Returns the name of a built-in object, with or without its schema.
pub fn get_function_name(name: &ObjectName) -> Option<String> {
    let normalize = |part: &Ident| {
        if part.quote_style.is_some() { part.value.clone() } else { part.value.to_lowercase() }
    };
    let parts: Vec<_> = name.0.iter().map(|part| part.as_ident().map(normalize)).collect::<Option<_>>()?;
    match parts.as_slice() {
        [name] => Some(name.clone()),
        [schema, name] if schema == "pg_catalog" => Some(name.clone()),
        _ => None,
    }
}

/// Returns the arguments of a call that has only positional expressions.
pub fn list_arguments(function: &Function) -> Option<Vec<Expr>> {
    let get_expr = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    };
    match &function.args {
        _ if has_clause(function) => None,
        FunctionArguments::List(list) => list.args.iter().map(get_expr).collect(),
        FunctionArguments::None => Some(Vec::new()),
        FunctionArguments::Subquery(_) => None,
    }
}

fn rewrite_function(mut function: Function) -> Result<Expr> {
    let Some(name) = get_function_name(&function.name) else { return Ok(Expr::Function(function)) };
    check_scalar_call(&name, &function)?;
    let build_now = |type_name| build_named_cast(build_call("now", []), type_name);
    let list_values =
        || list_arguments(&function).ok_or_else(|| error!(Syntax, "{name} takes only positional arguments"));
    Ok(match name.as_str() {
        "current_timestamp" | "localtimestamp" if let [digit_count] = &list_values()?[..] => {
            let now =
                if name == "localtimestamp" { build_now("Timestamp(µs)") } else { build_call("now", []) };
            build_call("round timestamp", [now, digit_count.clone()])
        }
        "current_time" | "localtime" if !list_values()?.is_empty() => {
            bail!(Unsupported, "a precision for {name} is not supported")
        }
        "current_timestamp"
        | "transaction_timestamp"
        | "statement_timestamp"
        | "clock_timestamp"
        | "current_date"
        | "localtimestamp"
            if !list_values()?.is_empty() =>
        {
            bail!(UndefinedFunction, "function {name} does not exist with these arguments")
        }
        "current_timestamp" | "transaction_timestamp" => build_call("now", []),
        "statement_timestamp" | "clock_timestamp" => build_call("statement now", []),
        COUNT_OFFSETS => {
            build_call(&name, list_values()?.into_iter().map(|count| build_named_cast(count, "Int64")))
        }
        "current_date" => build_now("Date32"),
        "localtimestamp" => build_now("Timestamp(µs)"),
        "current_time" | "localtime" => build_now("Time64(µs)"),
        // For an untyped parameter, PostgreSQL calls `date(timestamptz)`, so later uses keep the time of day.
        "date"
            if let [argument] = &list_values()?[..]
                && is_parameter(remove_parentheses(argument)) =>
        {
            let instant_type = plimsoll_expr::SqlType::TimestampTz.get_logical_type().to_string();
            build_named_cast(build_named_cast(argument.clone(), &instant_type), "Date32")
        }
        "date" => build_call("cast", list_values()?.into_iter().chain([build_text("Date32")])),
        "age" => match list_values()? {
            start if start.len() == 1 => build_call("age", [build_now("Date32")].into_iter().chain(start)),
            arguments => build_call("age", arguments),
        },
        // DataFusion has a rule for this name.
        "map" => build_call("map_from_arrays", list_values()?),
        "percentile_cont" | "percentile_disc"
            if let Some(array) = super::nested_syntax::expand_fractions(&function)? =>
        {
            array
        }
        "row" => Expr::Tuple(list_values()?),
        "try" => {
            visit_own_exprs(&mut function.args, defer_literal_error);
            build_call(
                &name,
                list_arguments(&function)
                    .ok_or_else(|| error!(Syntax, "try takes only positional arguments"))?,
            )
        }
        "make_interval" => build_call("make_interval", order_interval_arguments(function.args)?),
        _ => {
            if let ("count", FunctionArguments::List(list)) = (name.as_str(), &mut function.args)
                && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(row))] = &mut list.args[..]
                && let Expr::Tuple(fields) = row
            {
                *row = build_call("row key", std::mem::take(fields));
            }
            type_aggregate_literals(&name, &mut function);
            if function.name.0.len() == 2 {
                function.name.0.remove(0);
            }
            Expr::Function(function)
        }
    })
}

pub fn has_clause(function: &Function) -> bool {
    let Function {
        name: _,
        uses_odbc_syntax: _,
        parameters: _,
        args,
        filter,
        null_treatment,
        over,
        within_group,
    } = function;
    over.is_some()
        || filter.is_some()
        || null_treatment.is_some()
        || !within_group.is_empty()
        || matches!(args, FunctionArguments::List(list) if list.duplicate_treatment.is_some() || !list.clauses.is_empty())
}

/// DataFusion would ignore the clauses of an aggregate, as in `round(avg(x)) OVER ()`.
fn check_scalar_call(name: &str, function: &Function) -> Result<()> {
    if has_clause(function) && (matches!(name, "date" | "grouping") || is_scalar_function(name)) {
        bail!(
            WrongObjectType,
            "{name} is not an aggregate or window function, so it cannot have OVER, FILTER, DISTINCT or ORDER BY"
        );
    }
    Ok(())
}

fn order_interval_arguments(arguments: FunctionArguments) -> Result<Vec<Expr>> {
    let mut ordered = vec![None; INTERVAL_PARAMETERS.len()];
    let arguments = if let FunctionArguments::List(list) = arguments { list.args } else { vec![] };
    let find_parameter = |name: Ident| {
        INTERVAL_PARAMETERS.iter().position(|parameter| parameter.eq_ignore_ascii_case(&name.value))
    };
    for (position, argument) in arguments.into_iter().enumerate() {
        let (index, value) = match argument {
            FunctionArg::Named { name, arg, .. } => (find_parameter(name), arg),
            FunctionArg::ExprNamed { arg, .. } => (None, arg),
            FunctionArg::Unnamed(arg) => (Some(position), arg),
        };
        match (index.and_then(|index| ordered.get_mut(index)), value) {
            (Some(slot @ None), FunctionArgExpr::Expr(value)) => *slot = Some(value),
            _ => bail!(
                UndefinedFunction,
                "the parameters of make_interval are {}, each at most once",
                INTERVAL_PARAMETERS.join(", ")
            ),
        }
    }
    Ok(ordered.into_iter().map(|value| value.unwrap_or_else(|| build_number(0))).collect())
}

/// `(regexp_match(text, pattern))[n]` needs no array.
fn rewrite_subscript(root: Expr, access_chain: Vec<AccessExpr>) -> Result<Expr> {
    if let (Expr::Function(function), [AccessExpr::Subscript(Subscript::Index { index })]) =
        (remove_parentheses(&root), &access_chain[..])
        && get_function_name(&function.name).is_some_and(|name| name == "regexp_match")
        && let Some([text, pattern, flags @ ..]) = list_arguments(function).as_deref()
        && flags.len() <= 1
    {
        let flags = flags.first().cloned().unwrap_or(build_text(""));
        let group =
            build_call("nullif", [build_call("greatest", [index.clone(), build_number(0)]), build_number(0)]);
        return Ok(build_call(
            "regexp_substr",
            [text.clone(), pattern.clone(), build_number(1), build_number(1), flags, group],
        ));
    }
    super::nested_syntax::rewrite_access_chain(root, access_chain)
}

pub(super) fn remove_parentheses(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { remove_parentheses(inner) } else { expr }
}
