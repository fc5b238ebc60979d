//! The scans and joins of one query that a pass could compute for it.
//!
//! A [`PositionalExpr`] here refers to columns by their index in a table's schema, so it is comparable between queries.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_table::ScanFiles;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use crate::distribute::split_join_key;
use crate::expression::{build_predicate, collect_columns, is_speculatable, split_conjuncts};
use crate::relation::{
    ColumnId, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, PositionalExpr, Query, Relation, Scan,
};

/// The most calls that a pass evaluates for one member's filter of a scan, and for one of its computed columns. The
/// pass goes on evaluating them after the member has ended, and their CPU time does not count towards its eviction.
const MAX_SHARED_CALL_COUNT: usize = 64;

/// An index into [`Query::list_trees`], followed by an input's index at each level.
pub type Path = Vec<usize>;

#[derive(Clone)]
pub struct ScanSite {
    pub path: Path,
    pub scan: Scan,
    pub row_count: f64,
    /// The conjuncts of the scan's filter that a pass evaluates, and those that stay in the member.
    pub shared_conjuncts: Vec<Expr>,
    pub own_conjuncts: Vec<Expr>,
    /// The scan's columns, and those that the operators above compute from them alone and without failing.
    pub definitions: HashMap<ColumnId, PositionalExpr>,
    /// The keys of the join, aggregation or window that the rows reach first.
    pub consumer_keys: Vec<PositionalExpr>,
    /// The scan of the other input, if that consumer joins two scans.
    pub joined_scan: Option<usize>,
    /// Whether a `LIMIT` may end the scan early.
    pub feeds_limit: bool,
    files: Arc<OnceCell<ScanFiles>>,
}

/// An inner or left join that gives the same result if it joins its two scans first.
#[derive(Clone)]
pub struct JoinSite {
    pub path: Path,
    pub is_left_join: bool,
    /// Indexes into [`Sites::scans`], for the left and the right input.
    pub scans: [usize; 2],
    pub keys: Vec<[PositionalExpr; 2]>,
    pub residual: Vec<Expr>,
    /// The rows that the two scans alone give.
    pub row_count: f64,
    /// The joins that it would then precede instead of follow.
    pub deferred_join_count: usize,
}

#[derive(Clone, Default)]
pub struct Sites {
    pub scans: Vec<ScanSite>,
    pub joins: Vec<JoinSite>,
}

/// A scan whose rows reach an operator through operators that treat each row by itself.
#[derive(Clone, Copy)]
struct Stream {
    scan: usize,
    is_speculatable: bool,
    join_count: usize,
}

impl Query {
    pub(super) fn list_trees(&self) -> impl Iterator<Item = &Relation> {
        [&self.root].into_iter().chain(&self.shared)
    }

    pub(super) fn find_relation(&mut self, path: &[usize]) -> &mut Relation {
        let tree = if path[0] == 0 { &mut self.root } else { &mut self.shared[path[0] - 1] };
        tree.find_descendant(&path[1..])
    }

    /// Returns the columns that anything reads.
    pub(super) fn collect_read_columns(&self) -> ColumnSet {
        let mut columns = self.collect_result_columns();
        columns.extend(self.shared_columns.iter().flatten());
        self.list_trees()
            .for_each(|tree| tree.visit(&mut |operator| columns.extend(operator.collect_references())));
        columns
    }
}

impl Relation {
    pub(super) fn find_descendant(&mut self, path: &[usize]) -> &mut Self {
        path.iter().fold(self, |relation, &index| &mut relation.inputs[index])
    }
}

impl ScanSite {
    pub fn translate_expr(&self, expr: &Expr) -> Option<PositionalExpr> {
        let is_known = collect_columns([expr]).iter().all(|column| self.definitions.contains_key(column));
        is_known.then(|| expr.replace_columns(&|column| self.definitions[&column].clone()))
    }

    pub fn load_files(&self, runtime: &Handle) -> Result<&ScanFiles> {
        let list_files =
            || async { self.scan.table.list_scan_files(&self.scan.build_spec(&ColumnSet::new())).await };
        plimsoll_budget::wait_for_io(runtime, self.files.get_or_try_init(list_files))
    }
}

fn count_calls(expr: &Expr) -> usize {
    let Expr::Call { arguments, .. } = expr else { return 0 };
    1 + arguments.iter().map(count_calls).sum::<usize>()
}

/// Returns [`ScanSite::shared_conjuncts`] and [`ScanSite::own_conjuncts`].
fn divide_conjuncts(scan: &Scan, types: &ColumnTypes) -> (Vec<Expr>, Vec<Expr>) {
    let mut free_count = MAX_SHARED_CALL_COUNT;
    scan.predicates.iter().cloned().flat_map(split_conjuncts).partition(|conjunct| {
        let call_count = count_calls(conjunct);
        let is_shared = call_count <= free_count && is_speculatable(conjunct, types);
        free_count -= if is_shared { call_count } else { 0 };
        is_shared
    })
}

impl Sites {
    pub fn find_sites(query: &Query) -> Self {
        let mut sites = Self::default();
        for (index, tree) in query.list_trees().enumerate() {
            sites.visit_relation(tree, &mut vec![index], false, &query.types);
        }
        sites
    }

    /// Replaces `join` in `query` by `joined`, which joins its two scans, followed by the operators above the scans.
    pub fn replace_join(&self, query: &mut Query, join: &JoinSite, mut joined: Relation) {
        let relation = query.find_relation(&join.path);
        for (mut input, scan) in std::mem::take(&mut relation.inputs).into_iter().zip(join.scans) {
            let site = &self.scans[scan];
            let path = &site.path[join.path.len() + 1..];
            for length in 0..path.len() {
                input.find_descendant(&path[..length]).row_count *= joined.row_count / site.row_count;
            }
            *input.find_descendant(path) = joined;
            joined = input;
        }
        joined.add_filter(join.residual.clone());
        *relation = joined;
    }

    /// If the largest join of two scans in `query` follows other joins, returns the query with that one first.
    pub fn advance_largest_join(&self, query: &Query) -> Option<Query> {
        let count_rows = |join: &&JoinSite| {
            join.scans.iter().map(|&scan| self.scans[scan].scan.size.row_count as u64).sum::<u64>()
        };
        let join = self.joins.iter().max_by_key(count_rows).filter(|join| join.deferred_join_count > 0)?;
        let (mut query, sites) = (query.clone(), join.scans.map(|scan| &self.scans[scan]));
        let build_operand = |site: &ScanSite, operand: &PositionalExpr| {
            let columns =
                HashMap::<_, _>::from_iter(site.scan.columns.iter().map(|&(column, index)| (index, column)));
            operand.replace_columns(&|index| Expr::Column(columns[&index]))
        };
        let build_condition = |key: &[_; 2]| {
            build_predicate(Function::Equal, [0, 1].map(|side| build_operand(sites[side], &key[side])))
        };
        let [mut joined, right] = sites.map(|site| query.find_relation(&site.path).clone());
        let kind = if join.is_left_join { JoinKind::Left } else { JoinKind::Inner };
        joined.add_join(kind, right, join.keys.iter().map(build_condition).collect());
        joined.row_count = join.row_count;
        self.replace_join(&mut query, join, joined);
        Some(query)
    }

    fn visit_relation(
        &mut self,
        relation: &Relation,
        path: &mut Path,
        feeds_limit: bool,
        types: &ColumnTypes,
    ) -> Vec<Stream> {
        let operator = &relation.operator;
        let feeds_limit = match operator {
            Operator::Limit { order, count: Some(_), .. } => order.is_empty(),
            Operator::Aggregate { .. } | Operator::Window { .. } => false,
            _ => feeds_limit,
        };
        let mut inputs = Vec::new();
        for (index, input) in relation.inputs.iter().enumerate() {
            path.push(index);
            inputs.push(self.visit_relation(input, path, feeds_limit, types));
            path.pop();
        }
        let mut streams = match operator {
            Operator::Scan(scan) => {
                let (shared_conjuncts, own_conjuncts) = divide_conjuncts(scan, types);
                let is_speculatable = own_conjuncts.is_empty();
                self.scans.push(ScanSite {
                    path: path.clone(),
                    scan: scan.clone(),
                    row_count: relation.row_count,
                    shared_conjuncts,
                    own_conjuncts,
                    definitions: scan
                        .columns
                        .iter()
                        .map(|&(column, index)| (column, PositionalExpr::Column(index)))
                        .collect(),
                    consumer_keys: Vec::new(),
                    joined_scan: None,
                    feeds_limit,
                    files: Arc::default(),
                });
                vec![Stream { scan: self.scans.len() - 1, is_speculatable, join_count: 0 }]
            }
            Operator::Filter(_) => inputs.remove(0),
            Operator::Map(definitions) => {
                inputs[0].iter().for_each(|stream| self.add_definitions(stream.scan, definitions, types));
                inputs.remove(0)
            }
            Operator::Aggregate { keys, .. }
            | Operator::Window { spec: crate::relation::WindowSpec { partition_keys: keys, .. }, .. } => {
                self.set_consumer_keys(&inputs[0], keys.iter().copied().map(Expr::Column));
                Vec::new()
            }
            Operator::Join { kind, conditions } => {
                self.add_join(relation, path, (*kind, conditions), &inputs, types);
                inputs.truncate(match kind {
                    JoinKind::Inner => 2,
                    JoinKind::Full => 0,
                    _ => 1,
                });
                inputs
                    .concat()
                    .into_iter()
                    .map(|stream| Stream { join_count: stream.join_count + 1, ..stream })
                    .collect()
            }
            _ => Vec::new(),
        };
        if !operator.list_exprs().into_iter().all(|expr| is_speculatable(expr, types)) {
            streams.iter_mut().for_each(|stream| stream.is_speculatable = false);
        }
        streams
    }

    /// Definitions over other definitions are left out, since inlining them could take exponential space.
    fn add_definitions(&mut self, scan: usize, definitions: &[(ColumnId, Expr)], types: &ColumnTypes) {
        let site = &mut self.scans[scan];
        for (column, expr) in definitions {
            let inputs = collect_columns([expr]);
            let is_stored = |input| matches!(site.definitions.get(input), Some(PositionalExpr::Column(_)));
            if !inputs.is_empty()
                && inputs.iter().all(is_stored)
                && is_speculatable(expr, types)
                && count_calls(expr) <= MAX_SHARED_CALL_COUNT
            {
                site.definitions.extend(site.translate_expr(expr).map(|expr| (*column, expr)));
            }
        }
    }

    fn set_consumer_keys(&mut self, streams: &[Stream], keys: impl Iterator<Item = Expr>) {
        if let [Stream { scan, join_count: 0, .. }] = *streams {
            let site = &mut self.scans[scan];
            site.consumer_keys = keys.filter_map(|key| site.translate_expr(&key)).collect();
        }
    }

    fn add_join(
        &mut self,
        join: &Relation,
        path: &Path,
        (kind, conditions): (JoinKind, &[Expr]),
        inputs: &[Vec<Stream>],
        types: &ColumnTypes,
    ) {
        let left_columns = join.inputs[0].collect_columns();
        let split_condition =
            |condition| split_join_key(condition, &|column| left_columns.contains(&column), types);
        let keys = Vec::from_iter(conditions.iter().map(split_condition));
        for (side, streams) in inputs.iter().enumerate() {
            self.set_consumer_keys(
                streams,
                keys.iter().flatten().map(|(operands, _)| operands[side].clone()),
            );
        }
        if let ([left], [right]) = (&inputs[0][..], &inputs[1][..])
            && left.join_count + right.join_count == 0
        {
            (self.scans[left.scan].joined_scan, self.scans[right.scan].joined_scan) =
                (Some(right.scan), Some(left.scan));
        }
        // Otherwise a left row whose matches all belong to other members would not be NULL-extended.
        let is_left_join = kind == JoinKind::Left
            && matches!(&join.inputs[1].operator, Operator::Scan(scan) if scan.predicates.is_empty());
        let mut operands = keys.iter().flatten().flat_map(|(operands, _)| operands);
        if kind != JoinKind::Inner && !is_left_join
            || !operands.all(|operand| is_speculatable(operand, types))
        {
            return;
        }
        let mut pairs = BTreeMap::<[usize; 2], BTreeMap<usize, [PositionalExpr; 2]>>::new();
        for (index, key) in keys.iter().enumerate() {
            let Some((operands, false)) = key else { continue };
            let find_operand = |side: usize| {
                let mut streams =
                    inputs[side].iter().enumerate().filter(|(_, stream)| stream.is_speculatable);
                streams.find_map(|(index, stream)| {
                    Some((index, self.scans[stream.scan].translate_expr(&operands[side])?))
                })
            };
            if let [Some(left), Some(right)] = [0, 1].map(find_operand) {
                pairs.entry([left.0, right.0]).or_default().insert(index, [left.1, right.1]);
            }
        }
        for (indexes, keys) in
            pairs.into_iter().filter(|(_, keys)| !is_left_join || keys.len() == conditions.len())
        {
            let streams = [0, 1].map(|side| inputs[side][indexes[side]]);
            let get_reduction =
                |side: usize| self.scans[streams[side].scan].row_count / join.inputs[side].row_count.max(1.0);
            let residual = conditions.iter().enumerate().filter(|(index, _)| !keys.contains_key(index));
            self.joins.push(JoinSite {
                path: path.clone(),
                is_left_join,
                scans: streams.map(|stream| stream.scan),
                residual: residual.map(|(_, condition)| condition.clone()).collect(),
                keys: keys.into_values().collect(),
                row_count: join.row_count * get_reduction(0) * get_reduction(1),
                deferred_join_count: streams[0].join_count + streams[1].join_count,
            });
        }
    }
}
