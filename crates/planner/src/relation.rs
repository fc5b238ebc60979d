//! The relational algebra between DataFusion's logical plan and the stage plan.
//!
//! Every column has a [`ColumnId`] that is unique in its query and is defined by exactly one operator. In
//! this algebra an [`Expr`] refers to a `ColumnId`, not a position, so operators can be moved without
//! renumbering. There is no projection: an operator passes on its inputs' columns unless it says otherwise.
//! Rows are unordered; [`Operator::Limit`] and [`Query::order`] name the order that they need.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_expr::build_equality_key;
use plimsoll_protocol::expr::{ColumnReference, Scalar};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_protocol::{define_id, expr, plan, window};
use plimsoll_table::Table;

use crate::expression::{
    build_conjunction, collect_columns, encode_identity, has_identical_equals, needs_equality_key,
    resolve_columns,
};

define_id! {
    /// An index into [`Query::types`].
    ColumnId
}

impl ColumnReference for ColumnId {
    fn to_index(self) -> usize {
        self.0 as usize
    }
}

pub type Expr = expr::Expr<ColumnId>;
pub type Aggregate = plan::Aggregate<ColumnId>;
pub type SortKey = plan::SortKey<ColumnId>;
pub type Frame = window::Frame<ColumnId>;
pub type FrameBound = window::FrameBound<ColumnId>;
pub type OrderedAggregate = window::OrderedAggregate<ColumnId>;
pub type WindowFunction = window::WindowFunction<ColumnId>;
pub type WindowSpec = window::WindowSpec<ColumnId>;
/// An expression over the positions of its input's columns.
pub type PositionalExpr = expr::Expr<usize>;

pub type ColumnSet = BTreeSet<ColumnId>;
pub type ColumnMap = HashMap<ColumnId, ColumnId>;

#[derive(Clone)]
pub struct Query {
    pub root: Relation,
    pub output: Vec<ColumnId>,
    pub order: Vec<SortKey>,
    /// The relations that are computed once. Until joins are ordered, each reads only those at lower indexes.
    pub shared: Vec<Relation>,
    /// The columns that are read from each shared relation. Optimization sets them.
    pub shared_columns: Vec<ColumnSet>,
    pub types: ColumnTypes,
}

impl Query {
    pub fn collect_result_columns(&self) -> ColumnSet {
        self.output.iter().copied().chain(self.order.iter().map(|key| key.column)).collect()
    }
}

/// The type of each column, by [`ColumnId`].
#[derive(Clone, Default)]
pub struct ColumnTypes(Vec<DataType>);

impl ColumnTypes {
    pub fn add_column(&mut self, data_type: DataType) -> ColumnId {
        plimsoll_budget::check_budget();
        self.0.push(data_type);
        ColumnId::from_index(self.0.len() - 1)
    }

    /// Adds a column of the same type as `column`.
    pub fn copy_column(&mut self, column: ColumnId) -> ColumnId {
        self.add_column(self[column].clone())
    }

    /// Extends `relation` with the values of `exprs`, and returns their columns.
    pub fn compute_columns(&mut self, relation: &mut Relation, exprs: Vec<Expr>) -> Vec<ColumnId> {
        let mut definitions: Vec<(ColumnId, Expr)> = Vec::new();
        let own_columns = relation.collect_columns();
        let define = |expr: Expr| {
            // An outer query's column gets a copy, which can be grouped by, or set to NULL by an outer join.
            if let Expr::Column(column) = expr
                && own_columns.contains(&column)
            {
                return column;
            }
            let known = definitions.iter().find(|(_, other)| *other == expr);
            if let Some((column, _)) = known.filter(|_| plimsoll_expr::is_deterministic(&expr)) {
                return *column;
            }
            let column = self.add_column(expr.get_type(self));
            definitions.push((column, expr));
            column
        };
        let columns = exprs.into_iter().map(define).collect();
        relation.add_map(definitions);
        columns
    }

    pub fn compute_column(&mut self, relation: &mut Relation, expr: Expr) -> ColumnId {
        self.compute_columns(relation, vec![expr])[0]
    }

    /// Groups `relation` by SQL's equality. Of a group's equal values of a key, the output has the one that `min` gives.
    pub fn add_grouping(
        &mut self,
        relation: &mut Relation,
        keys: ColumnSet,
        mut aggregates: Vec<(ColumnId, Aggregate)>,
    ) {
        let (representatives, mut keys): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|&key| !has_identical_equals(&self[key]));
        for output in representatives {
            let input = self.copy_column(output);
            relation.visit_mut(&mut |relation| relation.operator.rename_columns(&[(output, input)].into()));
            for (_, aggregate) in
                aggregates.iter_mut().filter(|(_, aggregate)| aggregate.column == Some(output))
            {
                aggregate.column = Some(input);
                // A `min` of `input` counts as the key, whose predicates move below the grouping. The query's own must not.
                if aggregate.function == AggregateFunction::Min {
                    let copy = self.copy_column(input);
                    relation.add_map(vec![(copy, Expr::Column(input))]);
                    aggregate.column = Some(copy);
                }
            }
            keys.push(self.compute_column(relation, build_equality_key(Expr::Column(input), self)));
            aggregates.push((output, Aggregate { function: AggregateFunction::Min, column: Some(input) }));
        }
        relation.add_operator(Operator::Aggregate { keys, aggregates });
    }

    /// Extends `relation` with sort keys that order the equal but distinguishable values of `columns`.
    pub fn compute_tie_breakers(&mut self, relation: &mut Relation, columns: &[ColumnId]) -> Vec<SortKey> {
        let columns = columns.iter().filter(|&&column| needs_equality_key(&self[column]));
        let identities = columns.map(|&column| encode_identity(Expr::Column(column), self)).collect();
        let identities = self.compute_columns(relation, identities).into_iter();
        identities.map(|column| SortKey { column, is_descending: false, nulls_first: false }).collect()
    }

    /// Returns a copy of `relation` that defines new columns, and the new column for each old one.
    pub fn copy_relation(&mut self, relation: &Relation) -> (Relation, ColumnMap) {
        let mut renames = ColumnMap::new();
        relation.visit(&mut |operator| {
            for column in operator.list_definitions() {
                renames.insert(column, self.copy_column(column));
            }
        });
        let mut copy = relation.clone();
        copy.visit_mut(&mut |relation| relation.operator.rename_columns(&renames));
        (copy, renames)
    }

    /// Replaces `reader`, which reads the shared relation `body`, by a copy of it.
    pub fn inline_reader(&mut self, reader: &mut Relation, body: &Relation) {
        let Operator::ReadShared { columns, .. } = &reader.operator else { return };
        let (mut copy, renames) = self.copy_relation(body);
        let renames = columns.iter().map(|(column, source)| (renames[source], *column)).collect();
        copy.visit_mut(&mut |relation| relation.operator.rename_columns(&renames));
        *reader = copy;
    }
}

impl std::ops::Deref for ColumnTypes {
    type Target = [DataType];

    fn deref(&self) -> &[DataType] {
        &self.0
    }
}

#[derive(Clone, Debug)]
pub struct Relation {
    pub operator: Operator,
    pub inputs: Vec<Relation>,
    /// An estimate, which join ordering sets.
    pub row_count: f64,
}

#[derive(Clone, Debug)]
pub enum Operator {
    Scan(Scan),
    Values {
        columns: Vec<ColumnId>,
        rows: Vec<Vec<Scalar>>,
    },
    /// Reads [`Query::shared`] at `index`. Each pair is a new column and its source there.
    ReadShared {
        index: usize,
        columns: Vec<(ColumnId, ColumnId)>,
        /// Whether this reads the outer rows of a subquery, and so needs only those that the other readers keep.
        is_domain: bool,
    },
    /// Keeps the rows for which all of these are true.
    Filter(Vec<Expr>),
    /// Adds columns, computed from the input's columns only.
    Map(Vec<(ColumnId, Expr)>),
    /// Emits each row `copy_count` times, adding columns that have one expression for each copy.
    Expand {
        copy_count: usize,
        definitions: Vec<(ColumnId, Vec<Expr>)>,
    },
    /// Emits each row once for each `position` in its longest array. Each pair is a new column of elements, and their array.
    Unnest {
        elements: Vec<(ColumnId, ColumnId)>,
        position: ColumnId,
        /// Whether all arrays come from one, so that any of them gives the positions.
        has_equal_lengths: bool,
        /// Whether a row without elements is emitted too.
        is_outer: bool,
    },
    /// Emits only new columns, each with its source in each input.
    Union(Vec<(ColumnId, Vec<ColumnId>)>),
    Join {
        kind: JoinKind,
        conditions: Vec<Expr>,
    },
    /// Emits only the keys and the aggregates.
    Aggregate {
        keys: Vec<ColumnId>,
        aggregates: Vec<(ColumnId, Aggregate)>,
    },
    /// Adds one column for each function.
    Window {
        spec: WindowSpec,
        outputs: Vec<ColumnId>,
        rank_limit: Option<RankLimit>,
    },
    Limit {
        order: Vec<SortKey>,
        offset: u64,
        count: Option<u64>,
    },
}

/// A filter above the window rejects the rows of higher ranks.
#[derive(Clone, Copy, Debug)]
pub struct RankLimit {
    pub max_rank: u32,
    pub is_dense: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// This and the following kinds emit no column of the right input.
    Semi,
    Anti,
    /// Adds a column that tells whether the left row matched. It is never NULL.
    Mark(ColumnId),
}

impl JoinKind {
    pub fn emits_pairs(self) -> bool {
        matches!(self, Self::Inner | Self::Left | Self::Full)
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub table: Arc<Table>,
    pub table_name: String,
    /// Each column, and its index for [`Table::get_scan_column`].
    pub columns: Vec<(ColumnId, usize)>,
    pub predicates: Vec<Expr>,
    /// An estimate, which join ordering sets.
    pub size: ScanSize,
}

/// What a scan reads before its predicates apply.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanSize {
    pub row_count: f64,
    pub split_count: u64,
}

impl Scan {
    /// Returns the scan that emits the columns in `required`, in the order of `self.columns`.
    pub fn build_spec(&self, required: &ColumnSet) -> ScanSpec {
        let positions: HashMap<ColumnId, usize> =
            self.columns.iter().map(|(column, _)| *column).zip(0..).collect();
        let filter = (!self.predicates.is_empty()).then(|| build_conjunction(self.predicates.clone()));
        let columns = self.columns.iter().map(|&(_, index)| self.table.get_scan_column(index));
        ScanSpec {
            table_name: self.table_name.clone(),
            has_position_column: false,
            ignores_duplicates: false,
            columns: columns.collect(),
            filter: filter.map(|filter| resolve_columns(&filter, &positions)),
            output: (0..self.columns.len())
                .filter(|&index| required.contains(&self.columns[index].0))
                .collect(),
        }
    }
}

fn list_firsts<T>(pairs: &[(ColumnId, T)]) -> Vec<ColumnId> {
    pairs.iter().map(|(column, _)| *column).collect()
}

impl Operator {
    /// Returns the columns that this operator creates.
    pub fn list_definitions(&self) -> Vec<ColumnId> {
        plimsoll_budget::check_budget();
        match self {
            Self::Scan(scan) => list_firsts(&scan.columns),
            Self::Values { columns, .. } | Self::Window { outputs: columns, .. } => columns.clone(),
            Self::ReadShared { columns, .. } => list_firsts(columns),
            Self::Map(definitions) => list_firsts(definitions),
            Self::Expand { definitions, .. } => list_firsts(definitions),
            Self::Unnest { elements, position, .. } => [list_firsts(elements), vec![*position]].concat(),
            Self::Union(columns) => list_firsts(columns),
            Self::Join { kind: JoinKind::Mark(mark), .. } => vec![*mark],
            Self::Aggregate { aggregates, .. } => list_firsts(aggregates),
            Self::Filter(_) | Self::Join { .. } | Self::Limit { .. } => vec![],
        }
    }

    pub fn list_exprs(&self) -> Vec<&Expr> {
        plimsoll_budget::check_budget();
        match self {
            Self::Scan(Scan { predicates: exprs, .. })
            | Self::Filter(exprs)
            | Self::Join { conditions: exprs, .. } => exprs.iter().collect(),
            Self::Map(definitions) => definitions.iter().map(|(_, expr)| expr).collect(),
            Self::Expand { definitions, .. } => definitions.iter().flat_map(|(_, exprs)| exprs).collect(),
            _ => vec![],
        }
    }

    /// Whether the operator emits the same rows each time it runs on the same input.
    pub fn is_deterministic(&self) -> bool {
        !matches!(self, Self::Limit { .. } | Self::Window { .. }) && self.has_deterministic_exprs()
    }

    pub fn has_deterministic_exprs(&self) -> bool {
        self.list_exprs().into_iter().all(plimsoll_expr::is_deterministic)
    }

    /// Returns the columns that this operator reads.
    pub fn collect_references(&self) -> ColumnSet {
        match self {
            Self::Unnest { elements, .. } => elements.iter().map(|(_, array)| *array).collect(),
            Self::Union(columns) => columns.iter().flat_map(|(_, sources)| sources).copied().collect(),
            Self::Aggregate { keys, aggregates } => {
                keys.iter().copied().chain(aggregates.iter().filter_map(|(_, call)| call.column)).collect()
            }
            Self::Limit { order, .. } => order.iter().map(|key| key.column).collect(),
            Self::Window { spec, .. } => {
                let mut columns = ColumnSet::new();
                spec.map_columns(|column| columns.insert(column));
                columns
            }
            _ => collect_columns(self.list_exprs()),
        }
    }

    /// Returns the columns that the inputs must emit, if they have them, for this operator to emit `required`.
    pub fn collect_input_columns(&self, required: &ColumnSet) -> ColumnSet {
        required | &self.collect_references()
    }

    /// Renames the columns that this operator creates or reads.
    pub fn rename_columns(&mut self, renames: &ColumnMap) {
        let rename = |column: &mut ColumnId| *column = *renames.get(column).unwrap_or(column);
        let rewrite = |expr: &mut Expr| *expr = crate::expression::rename_columns(expr, renames);
        match self {
            Self::Scan(scan) => {
                scan.columns.iter_mut().for_each(|(column, _)| rename(column));
                scan.predicates.iter_mut().for_each(rewrite);
            }
            Self::Values { columns, .. } => columns.iter_mut().for_each(rename),
            Self::ReadShared { columns, .. } => columns.iter_mut().for_each(|(column, _)| rename(column)),
            Self::Filter(predicates) => predicates.iter_mut().for_each(rewrite),
            Self::Map(definitions) => definitions.iter_mut().for_each(|(column, expr)| {
                rename(column);
                rewrite(expr);
            }),
            Self::Expand { definitions, .. } => definitions.iter_mut().for_each(|(column, exprs)| {
                rename(column);
                exprs.iter_mut().for_each(rewrite);
            }),
            Self::Unnest { elements, position, .. } => elements
                .iter_mut()
                .flat_map(|(element, array)| [element, array])
                .chain([position])
                .for_each(rename),
            Self::Union(columns) => columns.iter_mut().for_each(|(column, sources)| {
                sources.iter_mut().chain([column]).for_each(rename);
            }),
            Self::Join { kind, conditions } => {
                if let JoinKind::Mark(mark) = kind {
                    rename(mark);
                }
                conditions.iter_mut().for_each(rewrite);
            }
            Self::Aggregate { keys, aggregates } => {
                let calls =
                    aggregates.iter_mut().flat_map(|(column, call)| call.column.iter_mut().chain([column]));
                keys.iter_mut().chain(calls).for_each(rename);
            }
            Self::Window { spec, outputs, .. } => {
                *spec = spec.map_columns(|column| *renames.get(&column).unwrap_or(&column));
                outputs.iter_mut().for_each(rename);
            }
            Self::Limit { order, .. } => order.iter_mut().for_each(|key| rename(&mut key.column)),
        }
    }
}

/// The relation with no rows and no columns.
impl Default for Relation {
    fn default() -> Self {
        Self::build_values(vec![], vec![])
    }
}

impl Relation {
    pub fn new(operator: Operator, inputs: Vec<Relation>) -> Self {
        Self { operator, inputs, row_count: 0.0 }
    }

    pub fn build_values(columns: Vec<ColumnId>, rows: Vec<Vec<Scalar>>) -> Self {
        Self::new(Operator::Values { columns, rows }, vec![])
    }

    /// Replaces this relation by `operator` over it.
    pub fn add_operator(&mut self, operator: Operator) {
        let row_count = self.row_count;
        *self = Self { operator, inputs: vec![std::mem::take(self)], row_count };
    }

    pub fn add_filter(&mut self, predicates: Vec<Expr>) {
        if !predicates.is_empty() {
            self.add_operator(Operator::Filter(predicates));
        }
    }

    pub fn add_map(&mut self, definitions: Vec<(ColumnId, Expr)>) {
        if !definitions.is_empty() {
            self.add_operator(Operator::Map(definitions));
        }
    }

    pub fn add_join(&mut self, kind: JoinKind, right: Relation, conditions: Vec<Expr>) {
        self.add_operator(Operator::Join { kind, conditions });
        self.inputs.push(right);
    }

    pub fn add_distinct(&mut self, keys: &[ColumnId]) {
        let keys = keys.iter().copied().collect::<ColumnSet>().into_iter().collect();
        self.add_operator(Operator::Aggregate { keys, aggregates: vec![] });
    }

    /// Replaces this relation by its first input.
    pub fn remove_operator(&mut self) {
        *self = self.inputs.swap_remove(0);
    }

    /// Calls `visit` with each operator, in pre-order.
    pub fn visit<'a>(&'a self, visit: &mut impl FnMut(&'a Operator)) {
        visit(&self.operator);
        self.inputs.iter().for_each(|input| input.visit(visit));
    }

    /// Calls `visit` with each relation, in post-order.
    pub fn visit_mut(&mut self, visit: &mut impl FnMut(&mut Relation)) {
        self.inputs.iter_mut().for_each(|input| input.visit_mut(visit));
        visit(self);
    }

    pub fn has_only(&self, accept: &impl Fn(&Operator) -> bool) -> bool {
        accept(&self.operator) && self.inputs.iter().all(|input| input.has_only(accept))
    }

    pub fn is_empty(&self) -> bool {
        matches!(&self.operator, Operator::Values { rows, .. } if rows.is_empty())
    }

    /// Returns the columns that this relation emits.
    pub fn collect_columns(&self) -> ColumnSet {
        let mut columns = match &self.operator {
            Operator::Aggregate { keys, .. } => keys.iter().copied().collect(),
            Operator::Join { kind, .. } if kind.emits_pairs() => {
                let mut columns = self.inputs[0].collect_columns();
                columns.extend(self.inputs[1].collect_columns());
                columns
            }
            Operator::Union(_) => ColumnSet::new(),
            _ => self.inputs.first().map(Self::collect_columns).unwrap_or_default(),
        };
        columns.extend(self.operator.list_definitions());
        columns
    }

    /// Returns the columns of enclosing queries that this relation reads.
    pub fn collect_outer_columns(&self) -> ColumnSet {
        let (mut references, mut definitions) = (ColumnSet::new(), ColumnSet::new());
        self.visit(&mut |operator| {
            references.extend(operator.collect_references());
            definitions.extend(operator.list_definitions());
        });
        &references - &definitions
    }
}
