//! Conversions between arrays and rows. A set-returning function expands the array that a scalar function computes from its arguments.

use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor};
use plimsoll_expr::SqlType;
use plimsoll_protocol::{Result, bail, error};

use super::from::FromItem;
use super::query::{NamedPlan, Planner};
use super::scope::{Definition, NamedValue, add_definition, build_qualifier, reads_definition};
use super::set_functions::{SERIES_NAME, get_positional_argument};
use super::syntax::{build_alias, fill_template, normalize_name, quote_name};
use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{ARRAY_ELEMENT, build_call, build_logical_call, list_arguments};

/// The alias of the query in `ARRAY(query)`, which must have one column.
pub const ARRAY_SOURCE: &str = "?array source?";

pub struct SetFunction {
    name: &'static str,
    array_function: &'static str,
    /// The name of its column in FROM, if that is not the name of the relation. A struct has a column for each field instead.
    column_name: Option<&'static str>,
}

const SET_FUNCTIONS: &[SetFunction] = &[
    SetFunction { name: "unnest", array_function: "list elements", column_name: None },
    SetFunction { name: "generate_series", array_function: "generate_series list", column_name: None },
    SetFunction { name: "regexp_matches", array_function: "regexp_matches list", column_name: None },
    SetFunction { name: "regexp_split_to_table", array_function: "regexp_split_to_array", column_name: None },
    SetFunction {
        name: "json_array_elements",
        array_function: "json_array_elements list",
        column_name: Some("value"),
    },
    SetFunction {
        name: "json_array_elements_text",
        array_function: "json_array_elements_text list",
        column_name: Some("value"),
    },
    SetFunction { name: "json_each", array_function: "json_each list", column_name: None },
    SetFunction { name: "json_each_text", array_function: "json_each_text list", column_name: None },
    SetFunction { name: "json_object_keys", array_function: "json_object_keys list", column_name: None },
    SetFunction {
        name: "jsonb_array_elements",
        array_function: "jsonb_array_elements list",
        column_name: Some("value"),
    },
    SetFunction {
        name: "jsonb_array_elements_text",
        array_function: "jsonb_array_elements_text list",
        column_name: Some("value"),
    },
    SetFunction { name: "jsonb_each", array_function: "jsonb_each list", column_name: None },
    SetFunction { name: "jsonb_each_text", array_function: "jsonb_each_text list", column_name: None },
    SetFunction { name: "jsonb_object_keys", array_function: "jsonb_object_keys list", column_name: None },
    SetFunction { name: "string_to_table", array_function: "string_to_array", column_name: None },
];

pub fn is_table_function(state: &SessionState, name: &str) -> bool {
    state.table_functions().contains_key(name) || SET_FUNCTIONS.iter().any(|function| function.name == name)
}

pub fn find_set_function(name: &ast::ObjectName) -> Option<&'static SetFunction> {
    let parts: Vec<_> =
        name.0.iter().map(|part| part.as_ident().map(normalize_name)).collect::<Option<_>>()?;
    let (name, _) =
        parts.split_last().filter(|(_, schema)| schema.is_empty() || *schema == ["pg_catalog"])?;
    SET_FUNCTIONS.iter().find(|function| function.name == name)
}

/// Turns the call of a set-returning function into that of [`ARRAY_ELEMENT`].
pub fn convert_set_call(expr: &mut ast::Expr) {
    if let ast::Expr::Function(call) = expr
        && let Some(function) = find_set_function(&call.name)
        && let Some(arguments) = list_arguments(call)
    {
        *expr = build_call(ARRAY_ELEMENT, [build_call(function.array_function, arguments)]);
    }
}

/// Turns `ARRAY(query)` into an `array_agg`, which follows the query's order.
pub fn rewrite_array_subquery(expr: &mut ast::Expr) -> Result<()> {
    let ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(source), .. }) =
        expr
    else {
        return Ok(());
    };
    if !name.to_string().eq_ignore_ascii_case("array") {
        bail!(Syntax, "a subquery as an argument of {name} needs its own parentheses");
    }
    let template = format!(r#"SELECT array_agg(element) FROM (SELECT 1) AS "{ARRAY_SOURCE}" (element)"#);
    let mut query = fill_template(&template, |parser| parser.parse_query(), &[])?;
    if let SetExpr::Select(select) = &mut *query.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        std::mem::swap(subquery, source);
    }
    *expr = build_call(
        "coalesce",
        [ast::Expr::Subquery(query), ast::Expr::value(ast::Value::SingleQuotedString("{}".into()))],
    );
    Ok(())
}

/// Returns the fields of `value`, if it is a struct.
pub fn list_fields(value: &Expr) -> Option<Vec<NamedValue>> {
    let SqlType::Struct(fields) = SqlType::from_arrow(&value.get_type(&DFSchema::empty()).ok()?).ok()? else {
        return None;
    };
    Some(
        fields
            .iter()
            .map(|(name, _)| NamedValue {
                name: name.clone(),
                value: build_field_access(value.clone(), name),
            })
            .collect(),
    )
}

pub fn build_field_access(record: Expr, name: &str) -> Expr {
    build_logical_call("get field", vec![record, lit(name)])
}

impl Planner<'_> {
    /// Returns `None` unless `factor` calls a set-returning function.
    pub fn plan_set_function(&mut self, factor: &TableFactor) -> Result<Option<FromItem>> {
        let (function, arguments, has_ordinality, alias) = match factor {
            TableFactor::UNNEST { array_exprs, with_ordinality, alias, .. } => {
                (&SET_FUNCTIONS[0], array_exprs.clone(), with_ordinality, alias)
            }
            TableFactor::Table {
                name,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality,
                alias,
                ..
            }
            | TableFactor::Function { name, args, with_ordinality, alias, .. }
                if let Some(function) = find_set_function(name) =>
            {
                let arguments: Option<_> =
                    args.iter().map(|argument| get_positional_argument(argument).cloned()).collect();
                (
                    function,
                    arguments.ok_or_else(|| error!(Syntax, "{name} takes only positional arguments"))?,
                    with_ordinality,
                    alias,
                )
            }
            _ => return Ok(None),
        };
        if function.name == SERIES_NAME && !has_ordinality && self.is_inlined_series(arguments.clone())? {
            return Ok(None);
        }
        let calls = match function.name {
            "unnest" if !arguments.is_empty() => arguments.into_iter().map(|array| vec![array]).collect(),
            _ => vec![arguments],
        };
        let mut elements = Vec::new();
        for arguments in calls {
            let array = self.plan_clause("FROM", build_call(function.array_function, arguments), &[])?;
            elements.push(Definition::new(
                build_logical_call(ARRAY_ELEMENT, vec![array]),
                "element".into(),
                elements.len(),
            )?);
        }
        let initial_row = self.plan_from(vec![])?.plan;
        let plan = self.expand_arrays(initial_row, &elements)?.0;
        let (plan, mut values) =
            self.add_relation(NamedPlan::new(plan, vec![function.name.into(); elements.len() + 1]))?;

        let alias = alias.clone().unwrap_or_else(|| build_alias(quote_name(function.name)));
        let position = values
            .pop()
            .filter(|_| *has_ordinality)
            .map(|column| NamedValue { name: "ordinality".into(), ..column });
        let mut whole_row = None;
        if let [only] = &mut values[..] {
            let relation_name = normalize_name(&alias.name);
            only.name = function.column_name.unwrap_or(&relation_name).into();
            whole_row =
                position.is_none().then(|| NamedValue { name: relation_name, value: only.value.clone() });
        }
        let columns =
            values.into_iter().flat_map(|column| list_fields(&column.value).unwrap_or_else(|| vec![column]));
        let columns = Vec::from_iter(columns.chain(position));
        self.record_column_aliases(Some(&alias), columns.iter().map(|column| &column.name));
        let mut item = FromItem::new(plan, columns, None, Some(alias))?;
        item.scope.whole_rows.extend(whole_row);
        Ok(Some(item))
    }

    /// Returns the reference for `call`, which is an [`ARRAY_ELEMENT`] outside FROM.
    pub fn add_set_call(&mut self, call: Expr) -> Result<Expr> {
        let (qualifier, level) = (build_qualifier(self.get_depth(), "element"), self.get_level());
        if let Some(clause) = level.ungrouped_clause {
            bail!(Unsupported, "set-returning functions are not allowed in {clause}");
        }
        self.refuse_set_calls(&call, "the arguments of another")?;
        add_definition(&mut self.get_level().set_calls, call, qualifier)
    }

    pub fn refuse_set_calls(&mut self, expr: &Expr, context: &str) -> Result<()> {
        if !self.get_level().set_calls.is_empty() && reads_definition(expr, &self.get_level().set_calls) {
            bail!(Unsupported, "a set-returning function is not supported in {context}; move it to FROM");
        }
        Ok(())
    }

    /// Adds `elements`, which are calls of [`ARRAY_ELEMENT`], to `input`. Also returns a reference to their position.
    pub fn expand_arrays(
        &mut self,
        input: LogicalPlan,
        elements: &[Definition],
    ) -> Result<(LogicalPlan, Expr)> {
        let position =
            Definition::new(lit(i64::MAX), build_qualifier(self.get_depth(), "position"), elements.len())?;
        let mut exprs = Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
        for definition in elements.iter().chain([&position]) {
            exprs.push(self.attach_expr(definition.build_alias(), &[input.schema()])?);
        }
        Ok((build_projection(exprs, Arc::new(input)).map_err(convert_error)?, position.reference))
    }
}
