//! The functions that are defined in SQL, in terms of others. Most are the spellings of Trino, Snowflake and DuckDB.
//!
//! A definition has the placeholder `$n` for argument `n`, and its largest one is its argument count.
//! An argument can be volatile, so only an aggregate of one argument may repeat a placeholder.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, Statement, Value, visit_expressions_mut,
};
use plimsoll_protocol::{Result, bail};

use super::set_functions::get_positional_argument;
use super::syntax::{fill_template, normalize_name, take_expr};
use crate::scalar::{bind_shared_operands, get_function_name, has_clause, share_volatile_operand};

/// Each name with a definition.
const SCALAR_MACROS: &[(&str, &str)] = &[
    ("date_add", r#""add offset"($1, $2)"#),
    ("date_add", r#""add units"($1, $2, $3)"#),
    ("date_format", r#"to_char($1, "translate mysql format"($2))"#),
    ("dateadd", r#""add units"($1, $2, $3)"#),
    ("datediff", r#""count boundaries"($1, $2, $3)"#),
    ("day", "extract(day FROM $1)::bigint"),
    ("day_of_month", "extract(day FROM $1)::bigint"),
    ("day_of_week", "extract(isodow FROM $1)::bigint"),
    ("day_of_year", "extract(doy FROM $1)::bigint"),
    ("dayofmonth", "extract(day FROM $1)::bigint"),
    ("dayofweek", "extract(dow FROM $1)::bigint"),
    ("dayofyear", "extract(doy FROM $1)::bigint"),
    ("epoch", "date_part('epoch', $1)"),
    ("from_unixtime", "to_timestamp($1)"),
    ("hour", r#"extract(hour FROM "promote date"($1))::bigint"#),
    ("if", "CASE WHEN $1 THEN $2 END"),
    ("if", "CASE WHEN $1 THEN $2 ELSE $3 END"),
    ("iff", "CASE WHEN $1 THEN $2 ELSE $3 END"),
    ("ifnull", "coalesce($1, $2)"),
    ("json_extract", r#"($1) #> "parse json path"($2)"#),
    ("json_extract_scalar", r#""get json scalar"(CAST(($1) #> "parse json path"($2) AS json))"#),
    ("json_extract_string", r#"($1) #>> "parse json path"($2)"#),
    ("json_format", "CAST($1 AS text)"),
    ("json_parse", "CAST($1 AS jsonb)"),
    ("minute", r#"extract(minute FROM "promote date"($1))::bigint"#),
    ("month", "extract(month FROM $1)::bigint"),
    ("nvl", "coalesce($1, $2)"),
    ("nvl2", "CASE WHEN ($1) IS DISTINCT FROM NULL THEN $2 ELSE $3 END"),
    ("quarter", "extract(quarter FROM $1)::bigint"),
    ("second", r#"trunc(extract(second FROM "promote date"($1)))::bigint"#),
    ("strftime", r#"to_char($1, "translate c format"($2))"#),
    ("to_unixtime", "date_part('epoch', $1)"),
    ("week", "extract(week FROM $1)::bigint"),
    ("year", "extract(year FROM $1)::bigint"),
];

/// The result of the aggregates that select a value by a key.
const SELECTED_VALUE: &str = r#""get field"($1, 'value')"#;

/// Each name with an aggregate, which receives the clauses of the call, and an expression of that aggregate.
const AGGREGATE_MACROS: &[(&str, &str, &str)] = &[
    ("approx_count_distinct", r#"count(DISTINCT "get sketch cell"($1))"#, r#""estimate cardinality"($1)"#),
    ("approx_distinct", r#"count(DISTINCT "get sketch cell"($1))"#, r#""estimate cardinality"($1)"#),
    ("approx_percentile", "percentile_disc($2) WITHIN GROUP (ORDER BY $1)", "$1"),
    ("approx_quantile", "percentile_disc($2) WITHIN GROUP (ORDER BY $1)", "$1"),
    ("arbitrary", "any_value($1)", "$1"),
    (
        "arg_max",
        r#"max(CASE WHEN (($1) IS DISTINCT FROM NULL) AND (($2) IS DISTINCT FROM NULL)
            THEN "build row"('key', $2, 'value', $1) END)"#,
        SELECTED_VALUE,
    ),
    (
        "arg_min",
        r#"min(CASE WHEN (($1) IS DISTINCT FROM NULL) AND (($2) IS DISTINCT FROM NULL)
            THEN "build row"('key', $2, 'value', $1) END)"#,
        SELECTED_VALUE,
    ),
    ("count_if", "count(CASE WHEN $1 THEN true END)", "$1"),
    ("json_agg", "array_agg($1)", r#""finish json_agg"($1)"#),
    (
        "json_object_agg",
        r#"array_agg("build row"('key', $1, 'value', $2))"#,
        r#""finish json_object_agg"($1)"#,
    ),
    ("jsonb_agg", "array_agg($1)", "to_jsonb($1)"),
    (
        "jsonb_object_agg",
        r#"array_agg("build row"('key', $1, 'value', $2))"#,
        r#""finish json_object_agg"($1)::jsonb"#,
    ),
    ("listagg", "string_agg($1, $2)", "$1"),
    (
        "max_by",
        r#"max(CASE WHEN ($2) IS DISTINCT FROM NULL THEN "build row"('key', $2, 'value', $1) END)"#,
        SELECTED_VALUE,
    ),
    (
        "min_by",
        r#"min(CASE WHEN ($2) IS DISTINCT FROM NULL THEN "build row"('key', $2, 'value', $1) END)"#,
        SELECTED_VALUE,
    ),
    ("quantile_disc", "percentile_disc($2) WITHIN GROUP (ORDER BY $1)", "$1"),
];

/// The macros whose first argument is a unit, which needs no quotes.
const UNIT_MACROS: &[&str] = &["dateadd", "datediff"];

fn count_parameters(definition: &str) -> usize {
    (1..).take_while(|number| definition.contains(&format!("${number}"))).count()
}

/// Replaces `expr` by its definition, if it calls a macro.
pub fn expand_macro(expr: &mut Expr) -> Result<()> {
    let Expr::Function(call) = expr else { return Ok(()) };
    let Some(name) = get_function_name(&call.name) else { return Ok(()) };
    let scalars = SCALAR_MACROS.iter().map(|&(name, definition)| (name, definition, None));
    let aggregates =
        AGGREGATE_MACROS.iter().map(|&(name, aggregate, result)| (name, aggregate, Some(result)));
    let mut overloads = scalars.chain(aggregates).filter(|overload| overload.0 == name).peekable();
    if overloads.peek().is_none() {
        return Ok(());
    }
    let mut arguments = take_arguments(call, &name)?;
    if name == "listagg" && arguments.len() == 1 {
        // Trino's form requires WITHIN GROUP, and DuckDB's has none.
        let separator = if call.within_group.is_empty() { "," } else { "" };
        arguments.push(Expr::value(Value::SingleQuotedString(separator.into())));
    }
    let expand =
        |definition, arguments: &[Expr]| fill_template(definition, |parser| parser.parse_expr(), arguments);
    *expr = match overloads.find(|overload| count_parameters(overload.1) == arguments.len()) {
        None => bail!(UndefinedFunction, "function {name} does not exist with {} arguments", arguments.len()),
        Some((_, _, None)) if has_clause(call) => {
            bail!(WrongObjectType, "{name} is not an aggregate or window function")
        }
        Some((_, definition, None)) => expand(definition, &arguments)?,
        Some((_, _, Some(result))) if result == SELECTED_VALUE && has_order(call) => {
            bail!(
                Unsupported,
                "ORDER BY is not supported in {name}: break ties with a row as its second argument"
            )
        }
        Some((_, definition, Some(result))) => {
            let mut shared = Vec::new();
            for (argument, number) in arguments.iter_mut().zip(1..) {
                if definition.matches(&format!("${number}")).count() > 1 {
                    share_volatile_operand(argument, &mut shared);
                }
            }
            let Expr::Function(mut aggregate) = expand(definition, &arguments)? else {
                bail!(Internal, "the definition of {name} is not a call");
            };
            if let FunctionArguments::List(list) = &mut aggregate.args
                && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..]
            {
                *value = bind_shared_operands(shared, take_expr(value));
            }
            move_clauses(call, &mut aggregate);
            expand(result, &[Expr::Function(aggregate)])?
        }
    };
    Ok(())
}

/// Returns the name of the macro that `expr` calls, if 0.5.0 may have given that call another value.
pub fn find_changed_macro(expr: &Expr) -> Option<String> {
    let Expr::Function(call @ Function { args: FunctionArguments::List(list), .. }) = expr else {
        return None;
    };
    let is_interval = |offset: &Expr| {
        matches!(offset, Expr::Interval(_) | Expr::Cast { data_type: DataType::Interval { .. }, .. })
    };
    get_function_name(&call.name).filter(|name| match (name.as_str(), &list.args[..]) {
        ("listagg", [_]) => call.within_group.is_empty(),
        ("date_add", [_, offset]) => !get_positional_argument(offset).is_none_or(is_interval),
        _ => false,
    })
}

/// Gives each call in `statement` that [`find_changed_macro`] finds the value that it had in 0.5.0.
pub fn restore_earlier_calls(statement: &mut Statement) {
    _ = visit_expressions_mut(statement, |expr| {
        if find_changed_macro(expr).is_some()
            && let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = expr
        {
            if let [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(offset))] = &mut list.args[..] {
                let (expr, data_type) =
                    (take_expr(offset).into(), DataType::Interval { fields: None, precision: None });
                *offset = Expr::Cast { kind: CastKind::Cast, expr, data_type, array: false, format: None };
            } else {
                let separator = Expr::value(Value::SingleQuotedString(String::new()));
                list.args.push(FunctionArg::Unnamed(FunctionArgExpr::Expr(separator)));
            }
        }
        ControlFlow::<()>::Continue(())
    });
}

fn has_order(call: &Function) -> bool {
    let is_order = |clause: &FunctionArgumentClause| matches!(clause, FunctionArgumentClause::OrderBy(_));
    !call.within_group.is_empty()
        || matches!(&call.args, FunctionArguments::List(list) if list.clauses.iter().any(is_order))
}

fn take_arguments(call: &mut Function, name: &str) -> Result<Vec<Expr>> {
    let FunctionArguments::List(list) = &mut call.args else { return Ok(vec![]) };
    let take_argument = |(index, argument): (usize, &mut FunctionArg)| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Identifier(unit)))
            if index == 0 && UNIT_MACROS.contains(&name) =>
        {
            Ok(Expr::value(Value::SingleQuotedString(normalize_name(unit))))
        }
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(take_expr(argument)),
        _ => bail!(Syntax, "{name} takes only positional arguments"),
    };
    list.args.iter_mut().enumerate().map(take_argument).collect()
}

fn move_clauses(source: &mut Function, target: &mut Function) {
    (target.filter, target.over) = (source.filter.take(), source.over.take());
    (target.null_treatment, target.parameters) = (source.null_treatment, source.parameters.clone());
    if let (FunctionArguments::List(source_list), FunctionArguments::List(list)) =
        (&mut source.args, &mut target.args)
    {
        list.duplicate_treatment = list.duplicate_treatment.or(source_list.duplicate_treatment);
        list.clauses.append(&mut source_list.clauses);
        if !source.within_group.is_empty() {
            list.clauses.push(FunctionArgumentClause::OrderBy(std::mem::take(&mut source.within_group)));
        }
    }
}
