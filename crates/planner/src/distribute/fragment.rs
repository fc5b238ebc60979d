//! The part of a stage that is planned so far.

use arrow::datatypes::DataType;
use plimsoll_protocol::plan::{self, Node, NodeKind, StageId};

use crate::relation::{ColumnId, ColumnSet, Expr, PositionalExpr, SortKey};

pub struct Fragment {
    pub node: Node,
    pub layout: Layout,
    /// The stages whose exchanges this fragment receives.
    pub producers: Vec<StageId>,
    /// If set, `node` filters and projects a subscription, which lacks the rows that this stage keeps for hot keys.
    pub hot_key_stage: Option<StageId>,
}

/// Where a fragment's columns and rows are.
#[derive(Clone, Default)]
pub struct Layout {
    /// The columns at each position. There are several where a join has made them equal.
    pub columns: Vec<ColumnSet>,
    pub width: u32,
    /// Scans and exchanges work at any width. A spool, or a node that must see all rows, does not.
    pub is_width_fixed: bool,
    /// Whether every partition has all rows.
    pub is_replicated: bool,
    /// The keys of the hash exchange that placed the rows, each as a set of equal columns, or none.
    pub partitioning: Vec<ColumnSet>,
    /// The order of the rows, which only a fragment of width 1 has.
    pub order: Vec<SortKey>,
}

impl Layout {
    pub fn new(columns: impl IntoIterator<Item = ColumnId>, width: u32) -> Self {
        Self {
            columns: columns.into_iter().map(|column| ColumnSet::from([column])).collect(),
            width,
            ..Self::default()
        }
    }

    pub fn find_position(&self, column: ColumnId) -> Option<usize> {
        plimsoll_budget::check_budget();
        self.columns.iter().position(|columns| columns.contains(&column))
    }

    pub fn get_position(&self, column: ColumnId) -> usize {
        self.find_position(column).expect("a fragment emits every required column")
    }

    pub fn list_positions(&self, columns: &[ColumnId]) -> Vec<usize> {
        columns.iter().map(|&column| self.get_position(column)).collect()
    }

    /// Returns one column for each position.
    pub fn list_columns(&self) -> Vec<ColumnId> {
        self.columns.iter().filter_map(|columns| columns.first().copied()).collect()
    }

    /// Replaces the columns in `expr` by their positions.
    pub fn resolve_expr(&self, expr: &Expr) -> PositionalExpr {
        expr.replace_columns(&|column| PositionalExpr::Column(self.get_position(column)))
    }

    pub fn resolve_order(&self, order: &[SortKey]) -> Vec<plan::SortKey> {
        order.iter().map(|key| key.map_column(|column| self.get_position(column))).collect()
    }

    /// If rows that agree on `keys` are in one partition, returns the index in `keys` of each partitioning key.
    pub fn match_partitioning(&self, keys: &[ColumnId]) -> Option<Vec<usize>> {
        let indexes =
            self.partitioning.iter().map(|columns| keys.iter().position(|key| columns.contains(key)));
        indexes.collect::<Option<Vec<_>>>().filter(|indexes| !indexes.is_empty())
    }
}

impl Fragment {
    pub fn new(kind: NodeKind, layout: Layout, row_count: f64, types: &[DataType]) -> Self {
        let types = layout.list_columns().into_iter().map(|column| types[column].clone()).collect();
        Self {
            node: Node { kind, types, estimated_row_count: row_count as u64 },
            layout,
            producers: vec![],
            hot_key_stage: None,
        }
    }

    pub fn get_row_count(&self) -> f64 {
        self.node.estimated_row_count as f64
    }

    /// Adds a node that keeps the columns.
    pub fn add_node(mut self, row_count: f64, build_kind: impl FnOnce(Box<Node>) -> NodeKind) -> Self {
        let types = self.node.types.clone();
        self.node =
            Node { kind: build_kind(Box::new(self.node)), types, estimated_row_count: row_count as u64 };
        self
    }

    /// Declares the columns of the node that was added last.
    pub fn set_columns(mut self, columns: Vec<ColumnSet>, types: &[DataType]) -> Self {
        self.layout.columns = columns;
        self.node.types =
            self.layout.list_columns().into_iter().map(|column| types[column].clone()).collect();
        self
    }

    pub fn add_filter(self, predicate: &Expr, row_count: f64) -> Self {
        let predicate = self.layout.resolve_expr(predicate);
        self.add_node(row_count, |input| NodeKind::Filter { input, predicate })
    }

    /// Emits exactly `outputs`, each with the columns that it holds.
    pub fn project(mut self, outputs: Vec<(ColumnSet, Expr)>, types: &[DataType]) -> Self {
        let (columns, mut expressions): (Vec<_>, Vec<_>) =
            outputs.into_iter().map(|(columns, expr)| (columns, self.layout.resolve_expr(&expr))).unzip();
        if expressions.iter().cloned().eq((0..self.layout.columns.len()).map(PositionalExpr::Column)) {
            return self.set_columns(columns, types);
        }
        // A projection that only selects columns merges with the next one.
        match self.node.kind {
            NodeKind::Project { input, expressions: selection }
                if selection.iter().all(|expr| matches!(expr, PositionalExpr::Column(_))) =>
            {
                expressions = expressions
                    .iter()
                    .map(|expr| expr.replace_columns(&|position| selection[position].clone()))
                    .collect();
                self.node = *input;
            }
            kind => self.node.kind = kind,
        }
        let row_count = self.get_row_count();
        self.add_node(row_count, |input| NodeKind::Project { input, expressions }).set_columns(columns, types)
    }

    /// Returns the outputs that pass on the columns in `required`.
    pub fn list_kept_outputs(&self, required: &ColumnSet) -> Vec<(ColumnSet, Expr)> {
        let kept = self.layout.columns.iter().filter_map(|columns| {
            Some((columns.clone(), Expr::Column(*columns.intersection(required).next()?)))
        });
        kept.collect()
    }

    /// Keeps the columns in `required`, and adds `definitions`.
    pub fn extend(self, required: &ColumnSet, definitions: &[(ColumnId, Expr)], types: &[DataType]) -> Self {
        let mut outputs = self.list_kept_outputs(required);
        outputs.extend(definitions.iter().map(|(column, expr)| (ColumnSet::from([*column]), expr.clone())));
        self.project(outputs, types)
    }

    /// Emits exactly `columns`, in that order.
    pub fn select(self, columns: &[ColumnId], types: &[DataType]) -> Self {
        self.project(
            columns.iter().map(|&column| (ColumnSet::from([column]), Expr::Column(column))).collect(),
            types,
        )
    }
}
