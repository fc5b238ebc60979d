//! PIVOT, UNPIVOT and TABLESAMPLE, each as a subquery over the relation that it modifies.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::ast::{
    self, Expr, ExprWithAlias, Ident, SelectItem, SetExpr, TableFactor, Value,
};
use plimsoll_protocol::{Result, bail};

use super::clauses::refuse_clauses;
use super::syntax::{build_alias, fill_template, normalize_name, quote_name, visit_own_exprs};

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
                (value_source, &mut value_column[..], default_on_null)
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
            let alias = alias.clone();
            (build_sample(factor, sample)?, alias)
        }
        _ => return Ok(()),
    };
    let lateral = matches!(factor, TableFactor::Derived { lateral: true, .. });
    *factor = TableFactor::Derived { lateral, subquery, alias, sample: None };
    Ok(())
}

/// Fills `template`, and replaces its first relation by `source`. Its first output, which is a wildcard, loses
/// `excluded_names`, and the others get `output_names`.
fn build_query(
    template: &str,
    arguments: &[Expr],
    source: &TableFactor,
    excluded_names: BTreeSet<String>,
    output_names: Vec<Ident>,
) -> Result<Box<ast::Query>> {
    let mut query = fill_template(template, |parser| parser.parse_query(), arguments)?;
    let SetExpr::Select(select) = &mut *query.body else { bail!(Internal, "{template} is not a SELECT") };
    select.from[0].relation = source.clone();
    if let SelectItem::Wildcard(options) = &mut select.projection[0] {
        let names = excluded_names.iter().map(|name| vec![quote_name(name)].into());
        options.opt_exclude = Some(ast::ExcludeSelectItem::Multiple(names.collect()));
    }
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
    aggregates: &mut [ExprWithAlias],
    column: &mut Expr,
    values: &[ExprWithAlias],
) -> Result<Box<ast::Query>> {
    let mut used_names = BTreeSet::new();
    for expr in aggregates.iter_mut().map(|aggregate| &mut aggregate.expr).chain([&mut *column]) {
        visit_own_exprs(expr, |expr| used_names.extend(get_column_name(expr)));
    }
    let (mut calls, mut names) = (Vec::new(), Vec::new());
    for value in values {
        let prefix = match (&value.alias, &value.expr) {
            (Some(alias), _) => normalize_name(alias),
            (_, Expr::Value(literal)) if let Some(text) = literal.clone().into_string() => text,
            (_, expr) => expr.to_string(),
        };
        for aggregate in &*aggregates {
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
    build_query(&format!("SELECT *{outputs} FROM source GROUP BY ALL"), &calls, source, used_names, names)
}

fn build_unpivot(
    source: &TableFactor,
    output_names: [&Ident; 2],
    columns: &[ExprWithAlias],
    includes_nulls: bool,
) -> Result<Box<ast::Query>> {
    const INDEX: &str = "?unpivot index?";
    let (mut arguments, mut used_names) = (Vec::new(), BTreeSet::from([INDEX.to_owned()]));
    for ExprWithAlias { expr, alias } in columns {
        let Some(name) = get_column_name(expr) else {
            bail!(Unsupported, "{expr} is not supported in UNPIVOT: name a column");
        };
        let label = alias.as_ref().map_or(name.clone(), normalize_name);
        arguments.extend([Expr::value(Value::SingleQuotedString(label)), expr.clone()]);
        used_names.insert(name);
    }
    let [label, value] = [1, 2].map(|offset| {
        let branches = (0..columns.len()).map(|index| format!(" WHEN {index} THEN ${}", 2 * index + offset));
        format!(r#"CASE "{INDEX}"{} END"#, String::from_iter(branches))
    });
    let template = format!(
        r#"SELECT *, {label} AS label, {value} AS cell FROM source, generate_series(0, {}) AS "{INDEX}"
        WHERE {includes_nulls} OR {value} IS NOT NULL"#,
        columns.len() - 1
    );
    build_query(&template, &arguments, source, used_names, output_names.map(Ident::clone).into())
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
    build_query(template, &[percentage.value], source, BTreeSet::new(), vec![])
}
