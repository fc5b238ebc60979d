//! Scalar expressions. Each subquery becomes a join on an input relation.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DataFusionError};
use datafusion::logical_expr::{self as logical, ExprSchemable, SortExpr};
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::SortKey;
use plimsoll_protocol::{Result, bail};

use super::{Binder, Scope};
use crate::convert_error;
use crate::expression::build_cast;
use crate::relation::{ColumnId, Relation};
use crate::scalar::{get_engine_type, lower_expr};
use crate::simplify::simplify_expr;

impl Scope {
    fn find_column(&self, column: &Column) -> Option<ColumnId> {
        self.schema.maybe_index_of_column(column).map(|index| self.columns[index])
    }
}

impl Binder<'_> {
    /// Binds `expr`, which reads the columns of `inputs`: one relation, or the two sides of a join.
    pub(super) fn bind_expr(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        let (mut fields, mut leaves) = (Vec::new(), Vec::new());
        let mut replace_leaf = |expr: logical::Expr| -> Result<_> {
            let Some(leaf) = self.bind_leaf(&expr, scope, inputs)? else { return Ok(Transformed::no(expr)) };
            let data_type = expr.get_type(&scope.schema).map_err(convert_error)?;
            let (source, target) = (leaf.get_type(&self.types), get_engine_type(&data_type)?);
            // An outer column has the type that DataFusion recorded for it, which must not round its value.
            if matches!(expr, logical::Expr::OuterReferenceColumn(..))
                && !plimsoll_expr::is_lossless_cast(&source, &target)
            {
                bail!(
                    Unsupported,
                    "{expr} is not supported here without a cast: it is {source}, but was taken for {target}"
                );
            }
            let name = leaves.len().to_string();
            leaves.push(build_cast(leaf, &target, &self.types));
            fields.push(Arc::new(Field::new(&name, data_type, true)));
            Ok(Transformed::new(
                logical::Expr::Column(Column::from_name(name)),
                true,
                TreeNodeRecursion::Jump,
            ))
        };
        let rewritten = expr
            .clone()
            .transform_down(|expr| {
                replace_leaf(expr).map_err(|error| DataFusionError::External(error.into()))
            })
            .map_err(convert_error)?;
        let schema = DFSchema::try_from(Schema::new(fields)).map_err(convert_error)?;
        let lowered = lower_expr(&rewritten.data, &schema)?.replace_columns(&|index| leaves[index].clone());
        Ok(simplify_expr(lowered, &self.types))
    }

    /// Binds `expr` if it is a column or a subquery.
    fn bind_leaf(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Option<Expr>> {
        plimsoll_budget::check_budget();
        let (name, column) = match expr {
            logical::Expr::Column(name) => (name, scope.find_column(name)),
            logical::Expr::OuterReferenceColumn(_, name) => {
                (name, self.outer_scopes.iter().rev().find_map(|scope| scope.find_column(name)))
            }
            _ => return self.bind_subquery_value(expr, scope, inputs),
        };
        match column {
            Some(column) => Ok(Some(Expr::Column(column))),
            None => bail!(UndefinedColumn, "column {name} cannot be used here"),
        }
    }

    pub(super) fn bind_exprs<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.bind_expr(expr, scope, &mut [input])).collect()
    }

    pub(super) fn bind_predicate(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        let predicate = self.bind_expr(expr, scope, inputs)?;
        plimsoll_expr::Binder { input_types: &self.types, time_zone: "UTC" }
            .coerce_to_boolean(predicate, "a condition")
    }

    /// Extends `input` with the values of `exprs`, and returns their columns.
    pub(super) fn bind_columns<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<ColumnId>> {
        let exprs = self.bind_exprs(exprs, scope, input)?;
        Ok(self.types.compute_columns(input, exprs))
    }

    pub(super) fn bind_order(
        &mut self,
        keys: &[SortExpr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<SortKey>> {
        let columns = self.bind_columns(keys.iter().map(|key| &key.expr), scope, input)?;
        let build_key = |(key, column): (&SortExpr, _)| SortKey {
            column,
            is_descending: !key.asc,
            nulls_first: key.nulls_first,
        };
        Ok(keys.iter().zip(columns).map(build_key).collect())
    }
}
