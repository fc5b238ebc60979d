//! Tells a join where in its table each build row stands, so that it can cache the rows that are probed together.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{Node, NodeKind};

use super::Distributor;
use super::fragment::Fragment;
use crate::relation::{ColumnId, ColumnSet};

impl Distributor<'_> {
    /// Appends the position of each row, if `fragment` only filters and projects a scan.
    pub(super) fn add_position_column(&mut self, fragment: &mut Fragment) -> Option<ColumnId> {
        self.append_position(&mut fragment.node)?;
        let column = self.types.add_column(DataType::Int32);
        fragment.layout.columns.push(ColumnSet::from([column]));
        Some(column)
    }

    /// Returns the index of the new column. Otherwise `node` is unchanged.
    fn append_position(&mut self, node: &mut Node) -> Option<usize> {
        match &mut node.kind {
            NodeKind::Scan(scan) => self.scans[*scan].has_position_column = true,
            NodeKind::Filter { input, .. } => _ = self.append_position(input)?,
            NodeKind::Project { input, expressions } => {
                expressions.push(Expr::Column(self.append_position(input)?))
            }
            _ => return None,
        }
        node.types.push(DataType::Int32);
        Some(node.types.len() - 1)
    }
}
