//! Buckets of text: the bytes that follow the prefix which all values share.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateFunction;

use super::Rewriter;
use crate::expression::build_named_call;
use crate::relation::{ColumnSet, Expr, Relation, SortKey};

impl Rewriter<'_> {
    /// If the first of `order` is text, precedes it with a key that has buckets, and does not change the order.
    /// Returns `required` with that key.
    pub(super) fn add_text_head(
        &mut self,
        relation: &mut Relation,
        required: &ColumnSet,
        order: &mut Vec<SortKey>,
    ) -> Result<ColumnSet> {
        let Some(&key) = order.first().filter(|key| self.types[key.column] == DataType::Utf8View) else {
            return Ok(required.clone());
        };
        let text = Expr::Column(key.column);
        let bounds =
            [AggregateFunction::Min, AggregateFunction::Max].map(|function| (function, text.clone()));
        let prefix_length = self.add_total(relation, required, bounds.into(), |bounds| {
            build_named_call("measure_common_prefix", bounds, DataType::Int32)
        })?;
        let head =
            build_named_call("get_text_head", [Expr::Column(prefix_length), text], DataType::BinaryView);
        order.insert(0, SortKey { column: self.compute_column(relation, head)?, ..key });
        Ok(required | &[order[0].column].into())
    }
}
