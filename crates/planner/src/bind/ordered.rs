//! The aggregates that need their group in order: percentiles, `mode`, `string_agg` and `array_agg`.
//!
//! A window function computes the result in one row of each group, from which `min` collects it. So a group
//! of any size is sorted externally, and never held in memory.

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::AggregateFunctionParams;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail};

use super::expression::build_sort_keys;
use super::{Binder, Scope};
use crate::expression::{build_boolean, build_cast, build_conditional, build_named_call};
use crate::guard::{apply_guard, build_truth_test};
use crate::relation::{Expr, Frame, FrameBound, OrderedAggregate, Relation, SortKey, WindowFunction};
use crate::scalar::build_logical_call;
use crate::simplify::simplify_expr;
use crate::sql::is_volatile;

pub fn is_ordered_aggregate(name: &str) -> bool {
    matches!(
        name,
        "array_agg" | "median" | "mode" | "nth_value" | "percentile_cont" | "percentile_disc" | "string_agg"
    )
}

impl Binder<'_> {
    /// Binds `(array_agg(value ORDER BY ...))[n]`, which DataFusion turns into an aggregate `nth_value`.
    pub(super) fn bind_array_element(
        &mut self,
        call: &AggregateFunctionParams,
        input_order: &[SortKey],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<(WindowFunction, Vec<SortKey>)> {
        let filter = call
            .filter
            .as_deref()
            .map(|filter| self.bind_aggregate_filter(filter, scope, input))
            .transpose()?;
        let value = self
            .bind_filtered_arguments("array_agg", &call.args[..1], filter.clone(), scope, input)?
            .remove(0);
        let (false, [Expr::Literal(Scalar::Integer(number @ 1..), DataType::Int32 | DataType::Int64)]) =
            (call.distinct, &self.bind_exprs(call.args.get(1), scope, input)?[..])
        else {
            bail!(
                Unsupported,
                "array_agg is supported only without DISTINCT, and with a positive constant subscript"
            );
        };
        let column = self.types.compute_column(input, value);
        // Rows that FILTER rejects come last, and the value breaks ties.
        let mut order =
            [input_order, &self.bind_filtered_order(call, filter.as_ref(), scope, input)?].concat();
        order.push(SortKey { column, is_descending: false, nulls_first: false });
        order.extend(self.types.compute_tie_breakers(input, &[column]));
        if let Some(filter) = filter {
            let is_accepted = build_conditional(filter, build_boolean(true), &self.types);
            let column = self.types.compute_column(input, is_accepted);
            order.insert(0, SortKey { column, is_descending: false, nulls_first: false });
        }
        let frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded };
        Ok((WindowFunction::NthValue { column, index: *number as u64 - 1, frame }, order))
    }

    /// Returns a concatenation of the values' fragments, from which `collect_fragments` builds the array.
    pub(super) fn bind_array_aggregate(
        &mut self,
        call: &AggregateFunctionParams,
        input_order: &[SortKey],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<(WindowFunction, Vec<SortKey>)> {
        if call.distinct && call.order_by.iter().any(|key| key.expr != call.args[0]) {
            bail!(
                InvalidColumnReference,
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
            );
        }
        let filter = call
            .filter
            .as_deref()
            .map(|filter| self.bind_aggregate_filter(filter, scope, input))
            .transpose()?;
        let singleton = build_logical_call("build array", call.args[..1].to_vec());
        let singleton =
            self.bind_filtered_arguments("array_agg", &[singleton], filter.clone(), scope, input)?;
        let column = self
            .types
            .compute_column(input, build_named_call("encode_fragment", singleton, DataType::BinaryView));
        let delimiter_column = self.types.compute_column(input, Expr::Literal(Scalar::Null, DataType::Null));
        let mut order =
            [input_order, &self.bind_filtered_order(call, filter.as_ref(), scope, input)?].concat();
        order.push(SortKey { column, is_descending: false, nulls_first: false });
        Ok((
            WindowFunction::Ordered(OrderedAggregate::StringAgg {
                column,
                delimiter_column,
                is_distinct: call.distinct,
            }),
            order,
        ))
    }

    /// Returns the aggregate, and the order in which it needs the rows.
    pub(super) fn bind_ordered_aggregate(
        &mut self,
        name: &str,
        call: &AggregateFunctionParams,
        input_order: &[SortKey],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<(WindowFunction, Vec<SortKey>)> {
        let filter = call
            .filter
            .as_deref()
            .map(|filter| self.bind_aggregate_filter(filter, scope, input))
            .transpose()?;
        let value =
            self.bind_filtered_arguments(name, &call.args[..1], filter.clone(), scope, input)?.remove(0);
        let value = match (name, value.get_type(&self.types)) {
            ("median" | "percentile_cont", DataType::Interval(_)) => value,
            ("median" | "percentile_cont", _) => build_cast(value, &DataType::Float64, &self.types),
            ("string_agg", _) => build_cast(value, &DataType::Utf8View, &self.types),
            _ => value,
        };
        let column = self.types.compute_column(input, value);
        let is_descending = call.order_by.first().is_some_and(|key| !key.asc);
        let mut order = vec![SortKey { column, is_descending, nulls_first: false }];
        let parameter = self.bind_exprs(call.args.get(1), scope, input)?.pop();
        let aggregate = match (name, parameter) {
            ("string_agg", Some(delimiter)) => {
                if call.distinct
                    && (!matches!(delimiter, Expr::Literal(..))
                        || call.order_by.iter().any(|key| key.expr != call.args[0]))
                {
                    bail!(
                        Unsupported,
                        "string_agg with DISTINCT needs a constant delimiter, and can be ordered only by its value"
                    );
                }
                // The value breaks ties, so that the result does not depend on the order of arrival.
                order.splice(
                    ..0,
                    [input_order, &self.bind_filtered_order(call, filter.as_ref(), scope, input)?].concat(),
                );
                let delimiter = build_cast(delimiter, &DataType::Utf8View, &self.types);
                let delimiter_column = self.types.compute_column(input, delimiter);
                OrderedAggregate::StringAgg { column, delimiter_column, is_distinct: call.distinct }
            }
            _ if call.distinct => bail!(Unsupported, "DISTINCT is not supported in {name}"),
            ("mode", _) => OrderedAggregate::Mode,
            ("percentile_disc", Some(fraction)) => {
                order.extend(self.types.compute_tie_breakers(input, &[column]));
                OrderedAggregate::PercentileDiscrete { fraction: self.get_fraction(name, fraction)? }
            }
            (_, Some(fraction)) => {
                OrderedAggregate::PercentileContinuous { fraction: self.get_fraction(name, fraction)? }
            }
            (_, None) => OrderedAggregate::PercentileContinuous { fraction: 0.5 },
        };
        Ok((WindowFunction::Ordered(aggregate), order))
    }

    /// `filter` is the call's, already bound. A volatile one could not be copied into the sort keys, so it guards them here.
    fn bind_filtered_order(
        &mut self,
        call: &AggregateFunctionParams,
        filter: Option<&Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<SortKey>> {
        let filter = filter.filter(|_| call.filter.as_deref().is_some_and(is_volatile));
        self.guard.extend(filter.cloned().map(build_truth_test));
        let mut exprs = self.bind_exprs(call.order_by.iter().map(|key| &key.expr), scope, input)?;
        let guard = std::mem::take(&mut self.guard);
        exprs.iter_mut().for_each(|expr| apply_guard(expr, &guard, &self.types));
        Ok(build_sort_keys(&call.order_by, self.types.compute_columns(input, exprs)))
    }

    fn get_fraction(&self, name: &str, argument: Expr) -> Result<f64> {
        let argument = simplify_expr(build_cast(argument, &DataType::Float64, &self.types), &self.types);
        match argument {
            Expr::Literal(Scalar::Float(bits), _) => match f64::from_bits(bits) {
                fraction @ 0.0..=1.0 => Ok(fraction),
                fraction => bail!(NumericOverflow, "percentile value {fraction} is not between 0 and 1"),
            },
            _ => bail!(Unsupported, "the fraction of {name} must be a constant that is not NULL"),
        }
    }
}
