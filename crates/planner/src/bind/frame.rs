//! Window frames. The offset of a RANGE frame becomes a column that holds each row's bound.

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{self as logical, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits};
use plimsoll_expr::{build_equality_key, evaluate_constant, is_deterministic};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail};

use super::Binder;
use crate::expression::collect_columns;
use crate::relation::{Expr, Frame, FrameBound, Relation, SortKey};
use crate::scalar::{COUNT_OFFSETS, RANGE_OFFSETS, convert_argument};
use crate::simplify::simplify_expr;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// A larger count is beyond every partition, and would overflow the operator's arithmetic.
const MAX_OFFSET_COUNT: u64 = 1 << 60;

/// Returns a window's own sort keys, and the call that carries the offsets of its frame.
pub fn split_range_offsets(order_by: &[SortExpr]) -> (&[SortExpr], Option<&ScalarFunction>) {
    match order_by {
        [keys @ .., SortExpr { expr: logical::Expr::ScalarFunction(call), .. }]
            if [RANGE_OFFSETS, COUNT_OFFSETS].contains(&call.name()) =>
        {
            (keys, Some(call))
        }
        _ => (order_by, None),
    }
}

impl Binder<'_> {
    pub(super) fn bind_frame(
        &mut self,
        frame: &WindowFrame,
        offsets: Option<&ScalarFunction>,
        order: &[SortKey],
        input: &mut Relation,
    ) -> Result<Frame> {
        let is_range = offsets.is_some_and(|call| call.name() == RANGE_OFFSETS);
        let mut offsets = offsets.into_iter().flat_map(|call| &call.args);
        let mut bind_bound = |bound: &WindowFrameBound| {
            let sign = match bound {
                WindowFrameBound::CurrentRow => 0,
                _ if bound.is_unbounded() => return Ok(FrameBound::Unbounded),
                WindowFrameBound::Preceding(_) => -1,
                WindowFrameBound::Following(_) => 1,
            };
            let count = match (sign != 0).then(|| offsets.next()) {
                None => 0,
                Some(None) => bail!(Syntax, "RANGE with an offset requires exactly one ORDER BY expression"),
                Some(Some(offset)) if is_range => {
                    return self.bind_range_bound(offset, sign < 0, order, input);
                }
                Some(offset) => match self.evaluate_row_count("the offset of a window frame", offset)? {
                    Some(count) => count.min(MAX_OFFSET_COUNT) as i64 * sign,
                    None => bail!(InvalidArgument, "the offset of a window frame must not be NULL"),
                },
            };
            Ok(if frame.units == WindowFrameUnits::Rows {
                FrameBound::Rows(count)
            } else {
                FrameBound::Groups(count)
            })
        };
        Ok(Frame { start: bind_bound(&frame.start_bound)?, end: bind_bound(&frame.end_bound)? })
    }

    fn bind_range_bound(
        &mut self,
        offset: &logical::Expr,
        is_preceding: bool,
        order: &[SortKey],
        input: &mut Relation,
    ) -> Result<FrameBound> {
        let [key] = order else {
            bail!(Syntax, "RANGE with an offset requires exactly one ORDER BY expression")
        };
        let offset = self.bind_range_offset(offset, self.types[key.column].is_temporal())?;
        // The bound may lie outside the range of the key's own type, and must not wrap around at midnight.
        let wide_type = match &self.types[key.column] {
            DataType::Int16 | DataType::Int32 => DataType::Int64,
            DataType::Int64 => DataType::Decimal128(19, 0),
            DataType::Time64(_) => INTERVAL,
            data_type => data_type.clone(),
        };
        let binder = self.create_scalar_binder();
        // As in `time + interval`, months and days do not count.
        let offset = match self.types[key.column] {
            DataType::Time64(_) => {
                let unit = Expr::Literal(Scalar::Text("day".into()), DataType::Utf8View);
                let days = binder.bind_call("date_trunc", vec![unit, offset.clone()])?;
                binder.bind_call("-", vec![offset, days])?
            }
            _ => offset,
        };
        let wide_key = binder.cast(Expr::Column(key.column), &wide_type)?;
        let operator = if is_preceding == key.is_descending { "+" } else { "-" };
        let bound = binder.bind_call(operator, vec![wide_key.clone(), offset])?;
        let wide_key = binder.cast(wide_key, &bound.get_type(&self.types))?;
        let exprs = [wide_key, bound].map(|expr| build_equality_key(expr, &self.types));
        let columns = self.types.compute_columns(input, exprs.into());
        Ok(FrameBound::Value { key_column: columns[0], bound_column: columns[1] })
    }

    /// A quoted literal is an interval if `is_temporal`, and otherwise a number.
    fn bind_range_offset(&mut self, offset: &logical::Expr, is_temporal: bool) -> Result<Expr> {
        let offset = match offset.as_literal().map(convert_argument).transpose()? {
            Some(text @ Expr::Literal(_, DataType::Utf8)) if is_temporal => {
                self.create_scalar_binder().cast(text, &INTERVAL)?
            }
            Some(text @ Expr::Literal(_, DataType::Utf8)) => {
                self.create_scalar_binder().cast_to_numeric(text)?
            }
            _ => self.bind_row(std::slice::from_ref(offset))?.0.remove(0),
        };
        if !collect_columns([&offset]).is_empty() || !is_deterministic(&offset) {
            bail!(Unsupported, "the offset of a RANGE frame must be a constant");
        }
        let binder = self.create_scalar_binder();
        let zero = binder.bind_call("-", vec![offset.clone(); 2])?;
        if evaluate_constant(&binder.bind_call(">=", vec![offset.clone(), zero])?)? != Scalar::Boolean(true) {
            bail!(InvalidArgument, "the offset of a RANGE frame must not be negative, infinite or NULL");
        }
        Ok(simplify_expr(offset, &self.types))
    }

    fn create_scalar_binder(&self) -> plimsoll_expr::Binder<'_> {
        plimsoll_expr::Binder::new(&self.types, &self.time_zone)
    }
}
