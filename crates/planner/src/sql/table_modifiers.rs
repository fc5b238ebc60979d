//! PIVOT, UNPIVOT and TABLESAMPLE, each as a subquery over the relation that it modifies.

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr as logical;
use datafusion::sql::sqlparser::ast::{
    self, Expr, ExprWithAlias, Ident, SelectItem, SetExpr, TableFactor, Value,
};
use plimsoll_protocol::{Result, bail};

use super::clauses::refuse_clauses;
use super::query::Planner;
use super::scope::{NamedValue, list_references};
use super::syntax::{build_alias, fill_template, normalize_name, quote_name};
use super::unnest::list_fields;
use crate::scalar::{build_call, list_arguments};

/// In a SELECT list, this function stands for the columns of `*` that its arguments do not read.
pub const UNREAD_COLUMNS: &str = "unread columns";
/// Stands for the name of its first argument as the relation spells it, or for its second one, which is an alias.
const COLUMN_LABEL: &str = "column label";
/// Starts the part of a name binding for a label that 0.5.0 spelled in another letter case.
pub const RESPELLED_LABEL: &str = "respelled label";

impl Planner<'_> {
    /// Returns the outputs of a call of [`UNREAD_COLUMNS`], which is the first item of its SELECT list.
    pub fn list_unread_columns(&mut self, arguments: Vec<Expr>) -> Result<Vec<NamedValue>> {
        let mut values =
            arguments.into_iter().map(|argument| self.plan_expr(argument)).collect::<Result<Vec<_>>>()?;
        let level = self.get_level();
        values.extend(level.aggregates.drain(..).map(|aggregate| aggregate.value));
        let is_read = |column: &logical::Expr| {
            plimsoll_budget::check_budget();
            values.iter().any(|value| {
                list_references(value).contains(&column)
                    || value.exists(|node| Ok(node == column)).unwrap_or(true)
            })
        };
        let columns = level.scopes.iter().flat_map(|scope| &scope.columns);
        Ok(columns.filter(|column| !is_read(&column.value)).cloned().collect())
    }

    /// Replaces `expr` by a literal, if it calls [`COLUMN_LABEL`].
    pub fn convert_column_label(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::Function(call) = expr
            && call.name == vec![quote_name(COLUMN_LABEL)].into()
            && let Some([column, aliases @ ..]) = list_arguments(call).as_deref()
            && let Some(name) = get_column_name(aliases.first().unwrap_or(column))
        {
            let label = match aliases {
                [Expr::Identifier(alias)] => alias.value.clone(),
                _ => self.find_spelling(column, &name)?,
            };
            if label != name {
                self.record_column_list(RESPELLED_LABEL, &[name]);
            }
            *expr = Expr::value(Value::SingleQuotedString(label));
        }
        Ok(())
    }

    /// Returns `name`, which is that of `column` in SQL, as its relation or struct spells it.
    fn find_spelling(&mut self, column: &Expr, name: &str) -> Result<String> {
        let value = self.plan_expr(column.clone())?;
        let scopes = &self.levels[self.get_depth()].scopes;
        let relations = scopes.iter().flat_map(|scope| &scope.relations).flat_map(|(_, columns)| columns);
        let columns = scopes.iter().flat_map(|scope| &scope.columns).chain(relations);
        let mut candidates = Vec::from_iter(columns.filter(|column| column.value == value).take(1).cloned());
        if let (logical::Expr::ScalarFunction(access), []) = (&value, &candidates[..]) {
            candidates = access.args.first().and_then(list_fields).unwrap_or_default();
        }
        Ok(self.spellings.find_column(&candidates, name)?.map_or(name, |found| &found.name).into())
    }
}

pub fn rewrite_factor(factor: &mut TableFactor) -> Result<()> {
    let (subquery, alias) = match factor {
        TableFactor::Pivot {
            table,
            aggregate_functions,
            value_column,
            value_source,
            default_on_null,
            alias,
        } => {
            let (ast::PivotValueSource::List(values), [column], None) =
                (value_source, &value_column[..], default_on_null)
            else {
                bail!(
                    Unsupported,
                    "PIVOT is supported only for one column and a list of values, with no default"
                );
            };
            (build_pivot(table, aggregate_functions, column, values)?, alias.take())
        }
        TableFactor::Unpivot { table, value, name, columns, null_inclusion, alias } => {
            let Expr::Identifier(value) = value else {
                bail!(Unsupported, "UNPIVOT into several value columns is not supported");
            };
            let includes_nulls = *null_inclusion == Some(ast::NullInclusion::IncludeNulls);
            (build_unpivot(table, [name, value], columns, includes_nulls)?, alias.take())
        }
        TableFactor::Table { name, alias: alias @ None, sample: Some(_), .. } => {
            *alias = name.0.last().and_then(|part| part.as_ident()).cloned().map(build_alias);
            return if alias.is_some() { rewrite_factor(factor) } else { Ok(()) };
        }
        TableFactor::Table { alias, sample, .. } | TableFactor::Derived { alias, sample, .. } => {
            let Some(sample) = sample.take() else { return Ok(()) };
            // The sampled relation keeps the list of columns.
            let alias = alias.clone().map(|alias| ast::TableAlias { columns: vec![], ..alias });
            (build_sample(factor, sample)?, alias)
        }
        _ => return Ok(()),
    };
    let lateral = matches!(factor, TableFactor::Derived { lateral: true, .. });
    *factor = TableFactor::Derived { lateral, subquery, alias, sample: None };
    Ok(())
}

/// Fills `template`, and replaces its first relation by `source`. Its outputs after the first get `output_names`.
fn build_query(
    template: &str,
    arguments: &[Expr],
    source: &TableFactor,
    output_names: Vec<Ident>,
) -> Result<Box<ast::Query>> {
    let mut query = fill_template(template, |parser| parser.parse_query(), arguments)?;
    let SetExpr::Select(select) = &mut *query.body else { bail!(Internal, "{template} is not a SELECT") };
    select.from[0].relation = source.clone();
    for (item, name) in select.projection[1..].iter_mut().zip(output_names) {
        if let SelectItem::ExprWithAlias { alias, .. } = item {
            *alias = name;
        }
    }
    Ok(query)
}

fn get_column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(normalize_name(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(normalize_name),
        _ => None,
    }
}

/// The columns that neither `aggregates` nor `column` read are the grouping keys.
fn build_pivot(
    source: &TableFactor,
    aggregates: &[ExprWithAlias],
    column: &Expr,
    values: &[ExprWithAlias],
) -> Result<Box<ast::Query>> {
    let (mut calls, mut names) = (Vec::new(), Vec::new());
    for value in values {
        let prefix = match (&value.alias, &value.expr) {
            (Some(alias), _) => normalize_name(alias),
            (_, Expr::Value(literal)) if let Some(text) = literal.clone().into_string() => text,
            (_, expr) => expr.to_string(),
        };
        for aggregate in aggregates {
            let Expr::Function(mut call @ ast::Function { filter: None, .. }) = aggregate.expr.clone() else {
                bail!(
                    Unsupported,
                    "{} is not supported in PIVOT: write an aggregate with no FILTER",
                    aggregate.expr
                );
            };
            call.filter =
                Some(Expr::IsNotDistinctFrom(column.clone().into(), value.expr.clone().into()).into());
            calls.push(Expr::Function(call));
            names.push(quote_name(&match &aggregate.alias {
                Some(alias) => format!("{prefix}_{}", normalize_name(alias)),
                None if aggregates.len() > 1 => format!("{prefix}_{}", aggregate.expr),
                None => prefix.clone(),
            }));
            super::limits::check_output_count(calls.len())?;
            plimsoll_budget::check_budget();
        }
    }
    let outputs = String::from_iter((1..=calls.len()).map(|number| format!(", ${number} AS cell")));
    let operands = aggregates.iter().map(|aggregate| &aggregate.expr).chain([column]);
    calls.push(build_call(UNREAD_COLUMNS, operands.cloned()));
    build_query(&format!("SELECT ${}{outputs} FROM source GROUP BY ALL", calls.len()), &calls, source, names)
}

fn build_unpivot(
    source: &TableFactor,
    output_names: [&Ident; 2],
    columns: &[ExprWithAlias],
    includes_nulls: bool,
) -> Result<Box<ast::Query>> {
    const INDEX: &str = "?unpivot index?";
    let mut arguments = Vec::new();
    for ExprWithAlias { expr, alias } in columns {
        if get_column_name(expr).is_none() {
            bail!(Unsupported, "{expr} is not supported in UNPIVOT: name a column");
        }
        let label =
            build_call(COLUMN_LABEL, [expr.clone()].into_iter().chain(alias.clone().map(Expr::Identifier)));
        arguments.extend([label, expr.clone()]);
    }
    let operands = columns.iter().map(|column| column.expr.clone());
    arguments.push(build_call(UNREAD_COLUMNS, operands.chain([Expr::Identifier(quote_name(INDEX))])));
    let [label, value] = [1, 2].map(|offset| {
        let branches = (0..columns.len()).map(|index| format!(" WHEN {index} THEN ${}", 2 * index + offset));
        format!(r#"CASE "{INDEX}"{} END"#, String::from_iter(branches))
    });
    let template = format!(
        r#"SELECT ${}, {label} AS label, {value} AS cell FROM source, generate_series(0, {}) AS "{INDEX}"
        WHERE {includes_nulls} OR {value} IS DISTINCT FROM NULL"#,
        arguments.len(),
        columns.len() - 1
    );
    build_query(&template, &arguments, source, output_names.map(Ident::clone).into())
}

fn build_sample(source: &TableFactor, sample: ast::TableSampleKind) -> Result<Box<ast::Query>> {
    let (ast::TableSampleKind::BeforeTableAlias(sample) | ast::TableSampleKind::AfterTableAlias(sample)) =
        sample;
    let ast::TableSample { modifier: _, name: method, quantity, seed, bucket, offset } = *sample;
    refuse_clauses([
        ("REPEATABLE in TABLESAMPLE", seed.is_some()),
        ("TABLESAMPLE with a bucket or an offset", bucket.is_some() || offset.is_some()),
    ])?;
    let percentage = quantity.filter(|quantity| {
        quantity.unit.map_or(method.is_some(), |unit| unit == ast::TableSampleUnit::Percent)
    });
    let Some(percentage) = percentage else {
        bail!(Unsupported, "TABLESAMPLE with a row count is not supported: write BERNOULLI (percentage)");
    };
    let template = r#"SELECT * FROM source WHERE "is sampled"($1)"#;
    build_query(template, &[percentage.value], source, vec![])
}
