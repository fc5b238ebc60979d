//! Plans the subqueries of expressions.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{ScalarValue, Spans};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use plimsoll_expr::SqlType;
use plimsoll_protocol::{Result, bail};

use super::outputs::DEFAULT_NAME;
use super::query::{NamedPlan, Planner, mark_repeated};
use super::scope::{is_volatile, list_references};
use super::syntax::{quote_name, take_expr};
use super::unnest::list_fields;
use crate::convert_error;
use crate::scalar::{build_logical_call, resolve_char_operands};

/// A row-valued IN copies its operands and its subquery, so nesting it grows a plan exponentially.
const MAX_QUERY_COUNT: usize = 10_000;
const ROW_COPY_COUNT: usize = 4;

pub fn build_subquery(query: NamedPlan) -> Subquery {
    Subquery {
        subquery: Arc::new(query.plan),
        outer_ref_columns: query.outer_references,
        spans: Spans::new(),
    }
}

fn convert_comparison(operator: &BinaryOperator) -> Result<Operator> {
    Ok(match operator {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => bail!(Unsupported, "operator {operator} with ANY or ALL is not supported"),
    })
}

pub fn build_equality(left: Expr, right: Expr) -> Result<Expr> {
    resolve_char_operands(build_logical_call("=", vec![left, right])).map_err(convert_error)
}

fn build_null_test(values: &[Expr]) -> Expr {
    !conjunction(values.iter().map(|value| value.clone().is_not_null())).unwrap_or(lit(true))
}

/// If `test` is part of a row-valued IN, applies `rewrite` to the predicates that hold its operands. Only such a
/// subquery has no SELECT list.
pub fn rewrite_row_operands(
    test: &mut Subquery,
    rewrite: &dyn Fn(Expr) -> datafusion::common::Result<Expr>,
) -> datafusion::common::Result<()> {
    if !matches!(*test.subquery, LogicalPlan::Filter(_)) {
        return Ok(());
    }
    let references = &mut test.outer_ref_columns;
    let rewrite_node = |node| match node {
        LogicalPlan::SubqueryAlias(_) => Ok(Transformed::new(node, false, TreeNodeRecursion::Jump)),
        LogicalPlan::Filter(filter) => {
            let predicate = rewrite(filter.predicate.clone())?;
            let previous_references = list_references(&filter.predicate);
            references.retain(|reference| !previous_references.contains(&reference));
            references.extend(list_references(&predicate).into_iter().cloned());
            Ok(Transformed::yes(LogicalPlan::Filter(Filter::new(predicate, filter.input))))
        }
        _ => Ok(Transformed::no(node)),
    };
    test.subquery = Arc::new((*test.subquery).clone().transform_down(rewrite_node)?.data);
    Ok(())
}

/// Replaces the `*` of `query`, the operand of EXISTS, if none of its clauses depends on the columns.
fn remove_unread_wildcard(query: &mut ast::Query) {
    if let ast::SetExpr::Select(select) = &mut *query.body
        && select.projection == [ast::SelectItem::Wildcard(Default::default())]
        && matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && !select.from.is_empty()
        && select.distinct.is_none()
        && select.having.is_none()
        && select.qualify.is_none()
        && query.order_by.is_none()
    {
        let expr = ast::Expr::value(ast::Value::Boolean(true));
        select.projection = vec![ast::SelectItem::ExprWithAlias { expr, alias: quote_name(DEFAULT_NAME) }];
    }
}

impl Planner<'_> {
    /// Plans `expr` if it is a subquery, or a comparison with one. It is then left without a value.
    pub fn plan_subquery_expr(&mut self, expr: &mut ast::Expr) -> Result<Option<Expr>> {
        let quantifier =
            if matches!(expr, ast::Expr::AllOp { .. }) { SetQuantifier::All } else { SetQuantifier::Any };
        let planned = match take_expr(expr) {
            ast::Expr::Subquery(query) => self.plan_scalar_subquery(*query)?.0,
            ast::Expr::Exists { mut subquery, negated } => {
                remove_unread_wildcard(&mut subquery);
                Expr::Exists(Exists::new(build_subquery(self.plan_query(*subquery)?), negated))
            }
            ast::Expr::InSubquery { expr: operand, subquery, negated } => match *operand {
                row @ ast::Expr::Tuple(_) => {
                    let test = self.plan_set_comparison(row, Operator::Eq, SetQuantifier::Any, *subquery)?;
                    if negated { !test } else { test }
                }
                operand => {
                    let operand = Box::new(self.plan_expr(operand)?);
                    let subquery = build_subquery(self.plan_operand_query(*subquery, 1)?);
                    Expr::InSubquery(InSubquery::new(operand, subquery, negated))
                }
            },
            ast::Expr::AnyOp { left, compare_op, right, .. }
            | ast::Expr::AllOp { left, compare_op, right }
                if matches!(*right, ast::Expr::Subquery(_)) =>
            {
                let ast::Expr::Subquery(query) = *right else { unreachable!("the guard matched a subquery") };
                self.plan_set_comparison(*left, convert_comparison(&compare_op)?, quantifier, *query)?
            }
            other => {
                *expr = other;
                return Ok(None);
            }
        };
        self.record_paired_operands(&planned);
        self.record_ordered_operands(&planned);
        resolve_char_operands(planned).map(Some).map_err(convert_error)
    }

    fn plan_set_comparison(
        &mut self,
        operand: ast::Expr,
        operator: Operator,
        quantifier: SetQuantifier,
        query: ast::Query,
    ) -> Result<Expr> {
        let previous_count = self.query_count;
        let ast::Expr::Tuple(fields) = operand else {
            let operand = Box::new(self.plan_expr(operand)?);
            let subquery = build_subquery(self.plan_operand_query(query, 1)?);
            return Ok(Expr::SetComparison(SetComparison::new(operand, subquery, operator, quantifier)));
        };
        let fields = fields.into_iter().map(|field| self.plan_expr(field)).collect::<Result<Vec<_>>>()?;
        let source = self.plan_query(query)?;
        // A row is one value beside a single struct.
        if let [column] = &source.plan.schema().fields()[..]
            && let Ok(SqlType::Struct(_)) = SqlType::from_arrow(column.data_type())
            && !matches!(&fields[..], [field] if list_fields(field).is_some())
        {
            let arguments = (1..).zip(fields).flat_map(|(number, field)| [lit(format!("f{number}")), field]);
            let row = Box::new(self.convert_ids(build_logical_call("build row", arguments.collect()))?);
            let subquery = build_subquery(self.check_operand_columns(source, 1)?);
            return Ok(Expr::SetComparison(SetComparison::new(row, subquery, operator, quantifier)));
        }
        match (operator, quantifier) {
            (Operator::Eq, SetQuantifier::Any) => self.plan_row_membership(fields, source, previous_count),
            (Operator::NotEq, SetQuantifier::All) => {
                Ok(!self.plan_row_membership(fields, source, previous_count)?)
            }
            _ => bail!(
                Unsupported,
                "a row is compared with the rows of a subquery only by IN, NOT IN, = ANY or <> ALL"
            ),
        }
    }

    /// Returns the value of `query`, and the name of its column.
    pub fn plan_scalar_subquery(&mut self, query: ast::Query) -> Result<(Expr, String)> {
        let mut query = self.plan_operand_query(query, 1)?;
        let name = query.names.remove(0);
        Ok((Expr::ScalarSubquery(build_subquery(query)), name))
    }

    pub fn plan_operand_query(&mut self, query: ast::Query, column_count: usize) -> Result<NamedPlan> {
        let query = self.plan_query(query)?;
        self.check_operand_columns(query, column_count)
    }

    fn check_operand_columns(&self, query: NamedPlan, column_count: usize) -> Result<NamedPlan> {
        if query.names.len() != column_count {
            bail!(Syntax, "the subquery has {} columns, but must have {column_count}", query.names.len());
        }
        self.record_column_list("subquery", &query.names);
        Ok(query)
    }

    pub fn add_filter(&mut self, input: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let predicate = self.attach_expr(condition, &[input.schema()])?;
        Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter).map_err(convert_error)
    }

    /// Unlike [`Self::add_filter`], keeps the marks of outputs, which [`rewrite_row_operands`] resolves.
    fn add_row_filter(&mut self, input: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let predicate = self.attach_expr(condition, &[input.schema()])?;
        Ok(LogicalPlan::Filter(Filter::new(predicate, Arc::new(input))))
    }

    /// Expresses `(a, b) IN (query)` with EXISTS.
    ///
    /// If no row is equal, the result is NULL if some row is not known to differ. Only rows that have a NULL can
    /// be such, so each side's rows with a NULL are joined with the other side, and all else has a key in each column.
    /// `previous_count` is the `query_count` before `operands` and `source` were planned.
    fn plan_row_membership(
        &mut self,
        operands: Vec<Expr>,
        source: NamedPlan,
        previous_count: usize,
    ) -> Result<Expr> {
        // The operands move into subqueries, which would evaluate them again for each of their rows.
        if operands.iter().any(is_volatile) {
            bail!(
                Unsupported,
                "a volatile function in a row before IN (SELECT ...) is not supported: call it in a subquery in FROM"
            );
        }
        let mut source = self.check_operand_columns(source, operands.len())?;
        self.query_count = previous_count + ROW_COPY_COUNT * (self.query_count - previous_count);
        if self.query_count > MAX_QUERY_COUNT {
            bail!(
                StatementTooComplex,
                "expanding row-valued IN subqueries exceeds the limit of {MAX_QUERY_COUNT} subqueries"
            );
        }
        source.plan = self.mark_shared(mark_repeated(source.clone()), "subquery", "row-valued IN")?;
        let mut filters = Vec::new();
        let nested = self.plan_nested(|planner| {
            planner.record_outer_references(&source.outer_references);
            let (rows, columns) = planner.add_relation(source)?;
            let elements: Vec<_> = columns.into_iter().map(|column| column.value).collect();
            operands
                .iter()
                .zip(&elements)
                .for_each(|pair| planner.record_paired_values(<[_; 2]>::from(pair)));
            let pairs = operands.iter().cloned().zip(elements.iter().cloned());
            let equalities = pairs
                .map(|(operand, element)| build_equality(operand, element))
                .collect::<Result<Vec<_>>>()?;
            let is_equal = conjunction(equalities).unwrap_or(lit(true));
            let is_unknown = is_equal.clone().is_null();
            // A DISTINCT keeps a filter from moving up. So the outer rows are filtered before their join with `rows`,
            // and that join has a condition.
            let add_distinct = |plan| LogicalPlanBuilder::new(plan).project([lit(1)])?.distinct();
            let single_row = planner.plan_from(vec![])?.plan;
            let null_operands = add_distinct(planner.add_row_filter(single_row, build_null_test(&operands))?);
            let pairs = null_operands.and_then(|builder| builder.cross_join(rows.clone())?.build());
            let pairs = planner.add_row_filter(pairs.map_err(convert_error)?, is_unknown.clone())?;
            let pairs = add_distinct(pairs).and_then(LogicalPlanBuilder::build).map_err(convert_error)?;
            // `rewrite_row_operands` recognizes each subquery by its final filter.
            filters = vec![
                planner.add_row_filter(rows.clone(), build_null_test(&elements).and(is_unknown))?,
                planner.add_row_filter(pairs, lit(true))?,
            ];
            Ok(NamedPlan::new(planner.add_row_filter(rows, is_equal)?, vec![]))
        })?;
        let build_test = |plan| {
            let query = NamedPlan { plan, names: vec![], outer_references: nested.outer_references.clone() };
            Expr::Exists(Exists::new(build_subquery(query), false))
        };
        let is_unknown = build_logical_call("or", filters.into_iter().map(build_test).collect());
        let has_match = build_test(nested.plan.clone());
        Ok(build_logical_call("or", vec![has_match, lit(ScalarValue::Boolean(None)).and(is_unknown)]))
    }
}
