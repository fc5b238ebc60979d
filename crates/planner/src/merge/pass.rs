//! Builds the relations of a pass, and connects each member's remainder to them.
//!
//! The pass has column ids of its own. The first are those of its tables' schemas, in order.

use std::collections::{BTreeMap, HashMap};

use arrow::datatypes::DataType;
use plimsoll_page::get_decoded_width;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::sharing::{MAX_MASK_BIT_COUNT, MaskTest, MemberSet};
use plimsoll_table::{CombinedScans, FileClass};
use tokio::runtime::Handle;

use super::shape::{Remainder, Shape, Usage, build_reader, is_reader};
use crate::cost::CostModel;
use crate::estimate::Estimator;
use crate::expression::{
    build_bigint, build_boolean, build_conjunction, build_connective, build_predicate, collect_columns,
    reads_only,
};
use crate::relation::{
    ColumnId, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, PositionalExpr, Query, Relation, Scan,
};

/// What an [`Operator::ReadShared`] takes from a source. Its columns' sources are the pass's.
#[derive(Clone)]
pub struct Subscription {
    /// An index into [`Pass::sources`].
    pub source: usize,
    pub required: Vec<MaskTest<ColumnId>>,
    pub excluded: Vec<MaskTest<ColumnId>>,
}

/// A relation that fans out.
#[derive(Clone)]
pub struct Source {
    pub relation: Relation,
    pub columns: ColumnSet,
    /// The rows are first partitioned by these, if there are any.
    pub keys: Vec<ColumnId>,
    /// Whether these are the rows of the pass's larger table.
    pub is_largest: bool,
}

#[derive(Clone)]
pub struct Pass {
    pub types: ColumnTypes,
    pub estimator: Estimator,
    /// Each reads only earlier ones.
    pub sources: Vec<Source>,
    /// Those of the sources' own readers, by index.
    pub subscriptions: Vec<Subscription>,
    /// By side.
    pub masks: [Mask; 2],
    /// The grouping keys that hold mask bits.
    pub mask_keys: ColumnSet,
    /// For each member that takes rows from the pass's join, the tests that they must pass.
    pub join_tests: Vec<Vec<MaskTest<ColumnId>>>,
}

/// One member's part of a merged plan.
#[derive(Clone)]
pub struct Part {
    pub query: Query,
    pub estimator: Estimator,
    /// Readers refer to these by the indexes that follow those of `query.shared`.
    pub subscriptions: [Option<Subscription>; 2],
}

#[derive(Clone)]
pub struct Mask {
    pub column: ColumnId,
    /// For each bit, the members that require it and the conjuncts that set it.
    pub bits: Vec<(MemberSet, Vec<Expr>)>,
}

impl Mask {
    /// Returns the test for the bits whose members satisfy `is_selected`, if there are any.
    pub fn build_test(&self, is_selected: impl Fn(MemberSet) -> bool) -> Option<MaskTest<ColumnId>> {
        let bits = self
            .bits
            .iter()
            .enumerate()
            .map(|(index, (members, _))| i64::from(is_selected(*members)) << index)
            .sum();
        (bits != 0).then_some(MaskTest { column: self.column, bits })
    }
}

impl Shape {
    fn convert_expr(&self, side: usize, expr: &PositionalExpr) -> Expr {
        expr.replace_columns(&|index| Expr::Column(self.get_column(side, index)))
    }

    pub(super) fn convert_columns(
        &self,
        columns: &[BTreeMap<ColumnId, PositionalExpr>; 2],
    ) -> [Vec<(ColumnId, Expr)>; 2] {
        [0, 1].map(|side| {
            columns[side].iter().map(|(column, expr)| (*column, self.convert_expr(side, expr))).collect()
        })
    }

    fn get_column(&self, side: usize, index: usize) -> ColumnId {
        ColumnId::from_index(side * self.0[0].table.count_scan_columns() + index)
    }
}

fn collect_members<'a>(usages: &[Usage<'a>], is_selected: impl Fn(&Usage<'a>) -> bool) -> MemberSet {
    usages.iter().enumerate().map(|(index, usage)| MemberSet::from(is_selected(usage)) << index).sum()
}

/// Returns the entry of `key`, which is added with a default value if it is new.
pub(super) fn find_entry<K: PartialEq, V: Default>(entries: &mut Vec<(K, V)>, key: K) -> &mut V {
    let index = entries.iter().position(|(known, _)| *known == key).unwrap_or_else(|| {
        entries.push((key, V::default()));
        entries.len() - 1
    });
    &mut entries[index].1
}

impl Pass {
    fn new(shape: &Shape, runtime: &Handle) -> Self {
        let mut types = ColumnTypes::default();
        for table in shape.0.iter().map(|side| &side.table) {
            (0..table.count_scan_columns())
                .for_each(|index| _ = types.add_column(table.get_scan_column(index).data_type));
        }
        let masks = [(); 2].map(|()| Mask { column: types.add_column(DataType::Int64), bits: Vec::new() });
        Self {
            types,
            estimator: Estimator::new(runtime.clone()),
            sources: Vec::new(),
            subscriptions: Vec::new(),
            masks,
            mask_keys: ColumnSet::new(),
            join_tests: Vec::new(),
        }
    }

    /// Returns the scan of the rows that any member takes from `side`, with `columns`, and adds that side's mask.
    /// Unless it `divides_files`, the scan is good only for estimates.
    fn build_scan(
        &mut self,
        shape: &Shape,
        side: usize,
        usages: &[Usage],
        mut columns: ColumnSet,
        divides_files: bool,
        runtime: &Handle,
    ) -> Result<Relation> {
        // A NULL-extended row has a NULL mask, which fails the test that inner joins then have.
        let is_extended =
            side == 1 && usages.iter().any(|usage| usage.join.is_some_and(|join| join.is_left_join));
        let (mut filters, mut owners, mut files) =
            (Vec::new(), Vec::<(Expr, MemberSet)>::new(), CombinedScans::default());
        for (index, usage) in usages.iter().enumerate() {
            let Some(site) = usage.scans[side] else { continue };
            let mut conjuncts = Vec::from_iter(
                usage.list_conjuncts(side).iter().map(|conjunct| shape.convert_expr(side, conjunct)),
            );
            conjuncts.extend(
                (is_extended && usage.join.is_some_and(|join| !join.is_left_join))
                    .then(|| build_boolean(true)),
            );
            conjuncts.iter().for_each(|conjunct| *find_entry(&mut owners, conjunct.clone()) |= 1 << index);
            filters.push((1 << index, conjuncts));
            files.add_scan(site.load_files(runtime)?);
        }
        let all_members = collect_members(usages, |usage| usage.scans[side].is_some());
        let (mut predicates, mut bits) = (Vec::new(), Vec::<(MemberSet, Vec<Expr>)>::new());
        for (conjunct, members) in owners {
            if members == all_members { &mut predicates } else { find_entry(&mut bits, members) }
                .push(conjunct);
        }
        filters
            .iter_mut()
            .for_each(|(_, conjuncts)| conjuncts.retain(|conjunct| !predicates.contains(conjunct)));
        if filters.iter().all(|(_, conjuncts)| !conjuncts.is_empty()) {
            let mut terms = Vec::from_iter(filters.iter().map(|(_, conjuncts)| conjuncts.clone()));
            terms.sort_by_key(Vec::len);
            predicates
                .push(build_connective(Function::Or, terms.into_iter().map(build_conjunction).collect()));
        }
        let tested =
            collect_columns(predicates.iter().chain(filters.iter().flat_map(|(_, conjuncts)| conjuncts)));
        let classes =
            if divides_files && !files.has_one_version() { files.list_file_classes() } else { Vec::new() };
        let (class_column, mut class_owners) = (self.types.add_column(DataType::Int64), Vec::new());
        for (index, (member, conjuncts)) in filters.iter_mut().enumerate() {
            let excluded = (0..).zip(&classes).filter(|(_, class)| class.excluded_scans >> index & 1 == 1);
            for (class_index, _) in excluded {
                let conjunct = build_predicate(
                    Function::NotEqual,
                    [Expr::Column(class_column), build_bigint(class_index)],
                );
                *find_entry(&mut class_owners, conjunct.clone()) |= *member;
                conjuncts.push(conjunct);
            }
        }
        class_owners
            .into_iter()
            .for_each(|(conjunct, members)| find_entry(&mut bits, members).push(conjunct));
        if bits.len() > MAX_MASK_BIT_COUNT {
            // A left join must not test side 1, whose mask is NULL in NULL-extended rows.
            bits = filters.into_iter().filter(|(_, conjuncts)| !conjuncts.is_empty()).collect();
        }
        columns.extend(&tested);
        self.estimator.add_sampled_columns(tested);
        self.masks[side].bits = bits;

        let sites = usages.iter().filter_map(|usage| usage.scans[side]);
        let Some(first) = sites.clone().next() else { return Ok(Relation::default()) };
        let offset = shape.get_column(side, 0).to_index();
        let scan = Scan {
            table: files.build_first_table(),
            columns: columns.into_iter().map(|column| (column, column.to_index() - offset)).collect(),
            predicates,
            ..first.scan.clone()
        };
        let mut relation = Relation::new(Operator::Scan(scan), Vec::new());
        self.estimator.estimate_relation(&mut relation, &self.types)?;
        relation.row_count = sites.map(|site| site.row_count).fold(relation.row_count, f64::max);
        Ok(if classes.is_empty() {
            relation
        } else {
            self.scan_file_classes(&relation, &classes, class_column)
        })
    }

    /// Replaces the scan `relation` by one for each of `classes`, and adds the index of each row's class.
    fn scan_file_classes(
        &mut self,
        relation: &Relation,
        classes: &[FileClass],
        class_column: ColumnId,
    ) -> Relation {
        let total_bytes: u64 = classes.iter().map(|class| class.bytes).sum();
        // A test that excludes one class is estimated to reject the rows that not all members read.
        let excluded_bytes: u64 =
            classes.iter().filter(|class| class.excluded_scans != 0).map(|class| class.bytes).sum();
        let value_count = total_bytes as f64 / excluded_bytes.max(1) as f64;
        self.estimator.define_unknown_columns(&[class_column], &self.types, value_count);
        let columns = relation.operator.list_definitions().into_iter().chain([class_column]);
        let (mut columns, mut inputs) =
            (Vec::from_iter(columns.map(|column| (column, Vec::new()))), Vec::new());
        for (class, index) in classes.iter().zip(0..) {
            let (mut input, mut renames) = self.types.copy_relation(relation);
            for (&column, &copy) in &renames {
                self.estimator.define_column(copy, &Expr::Column(column), &self.types);
            }
            let fraction = class.bytes as f64 / total_bytes.max(1) as f64;
            input.row_count = (input.row_count * fraction).max(1.0);
            if let Operator::Scan(Scan { table, size, .. }) = &mut input.operator {
                (*table, size.row_count) = (class.table.clone(), (size.row_count * fraction).max(1.0));
            }
            renames.insert(class_column, self.types.compute_column(&mut input, build_bigint(index)));
            columns.iter_mut().for_each(|(column, sources)| sources.push(renames[column]));
            inputs.push(input);
        }
        Relation { operator: Operator::Union(columns), inputs, row_count: relation.row_count }
    }

    /// Like [`ColumnTypes::compute_columns`], and also estimates the new columns.
    pub(super) fn compute_columns(&mut self, relation: &mut Relation, exprs: Vec<Expr>) -> Vec<ColumnId> {
        let columns = self.types.compute_columns(relation, exprs.clone());
        columns
            .iter()
            .zip(&exprs)
            .for_each(|(&column, expr)| self.estimator.define_column(column, expr, &self.types));
        columns
    }

    pub(super) fn add_source(&mut self, relation: Relation, keys: Vec<ColumnId>) -> usize {
        self.sources.push(Source {
            relation,
            columns: keys.iter().copied().collect(),
            keys,
            is_largest: false,
        });
        self.sources.len() - 1
    }

    /// Has the source of `subscription` emit `columns`, and the masks that it tests.
    pub(super) fn require_columns(
        &mut self,
        subscription: &Subscription,
        columns: impl IntoIterator<Item = ColumnId>,
    ) {
        let masks = subscription.required.iter().chain(&subscription.excluded).map(|test| test.column);
        self.sources[subscription.source].columns.extend(masks.chain(columns));
    }

    /// Returns a reader of `columns`, for a later source.
    pub(super) fn add_reader(
        &mut self,
        subscription: Subscription,
        columns: ColumnSet,
        row_count: f64,
    ) -> Relation {
        self.require_columns(&subscription, columns.clone());
        self.subscriptions.push(subscription);
        build_reader(
            self.subscriptions.len() - 1,
            columns.into_iter().map(|column| (column, column)).collect(),
            row_count,
        )
    }

    /// Moves a source that only one other reads into that one, whose rows then need no spool before an exchange.
    fn inline_sources(&mut self, parts: &[Part]) {
        let subscriptions =
            parts.iter().flat_map(|part| part.subscriptions.iter().flatten()).chain(&self.subscriptions);
        for (reader_index, Subscription { source, required, excluded }) in
            self.subscriptions.iter().enumerate()
        {
            let reader_count = subscriptions.clone().filter(|other| other.source == *source).count();
            if reader_count == 1
                && required.is_empty()
                && excluded.is_empty()
                && self.sources[*source].keys.is_empty()
            {
                let mut body = std::mem::take(&mut self.sources[*source].relation);
                let mut inline_reader = |relation: &mut Relation| {
                    if is_reader(relation, reader_index) {
                        *relation = std::mem::take(&mut body);
                    }
                };
                self.sources.iter_mut().for_each(|source| source.relation.visit_mut(&mut inline_reader));
            }
        }
    }

    /// Returns the tests of the bits that all of `members` require on `sides`.
    pub(super) fn list_tests(&self, sides: &[usize], members: MemberSet) -> Vec<MaskTest<ColumnId>> {
        sides
            .iter()
            .filter_map(|&side| self.masks[side].build_test(|owners| owners & members == members))
            .collect()
    }
}

/// Returns the rows that `usages` together take from each side.
pub fn estimate_input_rows(shape: &Shape, usages: &[Usage], runtime: &Handle) -> Result<[f64; 2]> {
    let (mut pass, mut row_counts) = (Pass::new(shape, runtime), [1.0; 2]);
    for (side, row_count) in row_counts.iter_mut().enumerate().take(shape.0.len()) {
        *row_count =
            pass.build_scan(shape, side, usages, ColumnSet::new(), false, runtime)?.row_count.max(1.0);
    }
    Ok(row_counts)
}

/// Returns those of `exprs` that are narrower, taken together, than the columns that only they read.
fn list_narrowing_exprs(exprs: &[Expr], types: &ColumnTypes) -> Vec<Expr> {
    let stored = collect_columns(exprs.iter().filter(|expr| matches!(expr, Expr::Column(_))));
    let mut computed = Vec::new();
    for expr in exprs.iter().filter(|expr| !reads_only(expr, &stored)) {
        computed.extend((!computed.contains(expr)).then(|| expr.clone()));
    }
    let freed_bytes: usize =
        collect_columns(&computed).difference(&stored).map(|&column| get_decoded_width(&types[column])).sum();
    let added_bytes: usize = computed.iter().map(|expr| get_decoded_width(&expr.get_type(types))).sum();
    if added_bytes < freed_bytes { computed } else { Vec::new() }
}

/// One reader in a member, before it has columns.
pub(super) struct Reading {
    pub source: usize,
    /// The sides whose masks apply.
    pub sides: Vec<usize>,
    /// Each of the member's columns, over the pass's columns.
    pub columns: Vec<(ColumnId, Expr)>,
}

pub fn build_pass(
    shape: &Shape,
    usages: &[Usage],
    is_forced: bool,
    cost_model: &CostModel,
    runtime: &Handle,
) -> Result<(Pass, Vec<Part>)> {
    let mut pass = Pass::new(shape, runtime);
    let (mut parts, mut columns) = (Vec::new(), Vec::<[Vec<(ColumnId, Expr)>; 2]>::new());
    for usage in usages {
        let Remainder { query, columns: own } = usage.build_remainder();
        parts.push(Part {
            query,
            estimator: usage.member.lock_estimator().clone(),
            subscriptions: Default::default(),
        });
        columns.push(shape.convert_columns(&own));
    }
    let join_members = collect_members(usages, |usage| usage.join.is_some());
    let (mut side_sources, mut join_inputs) = ([0; 2], <[(Relation, Vec<ColumnId>); 2]>::default());
    // Joins build their smaller input, so that side is read first.
    let mut sides = Vec::from_iter(shape.0.iter().enumerate());
    sides.sort_by_key(|(side, _)| {
        usages.iter().filter_map(|usage| usage.scans[*side]).map(|site| site.row_count as u64).max()
    });
    let largest_side = sides[sides.len() - 1].0;
    for (side, definition) in sides {
        let keys = Vec::from_iter(definition.keys.iter().map(|key| shape.convert_expr(side, key)));
        let exprs = Vec::from_iter(
            columns.iter().flat_map(|own| &own[side]).map(|(_, expr)| expr).chain(&keys).cloned(),
        );
        let mut input = pass.build_scan(shape, side, usages, collect_columns(&exprs), true, runtime)?;
        if input.is_empty() {
            continue;
        }
        let computed = [keys.clone(), list_narrowing_exprs(&exprs, &pass.types)].concat();
        let computed = HashMap::<_, _>::from_iter(
            computed.clone().into_iter().zip(pass.compute_columns(&mut input, computed)),
        );
        for (_, expr) in columns.iter_mut().flat_map(|own| &mut own[side]) {
            *expr = computed.get(expr).map_or(expr.clone(), |&column| Expr::Column(column));
        }
        let Mask { column: mask, bits } = &pass.masks[side];
        let mut join_columns = ColumnSet::from_iter(keys.iter().map(|key| computed[key]));
        if !bits.is_empty() {
            let predicates = bits.iter().map(|(_, conjuncts)| build_conjunction(conjuncts.clone())).collect();
            pass.estimator.define_mask(*mask, bits.len(), input.row_count);
            input.add_map(vec![(*mask, Expr::build_call(Function::BuildMask, predicates, DataType::Int64))]);
            join_columns.extend(bits.iter().any(|(members, _)| members & join_members != 0).then_some(*mask));
        }
        let keys = Vec::from_iter(keys.iter().map(|key| computed[key]));
        if usages.iter().any(|usage| usage.join.is_none() && usage.scans[side].is_some()) {
            let row_count = input.row_count;
            side_sources[side] = pass.add_source(std::mem::take(&mut input), keys.clone());
            pass.sources[side_sources[side]].is_largest = side == largest_side;
            if join_members != 0 {
                let joined = columns.iter().zip(usages).filter(|(_, usage)| usage.join.is_some());
                join_columns
                    .extend(collect_columns(joined.flat_map(|(own, _)| &own[side]).map(|(_, expr)| expr)));
                let subscription = Subscription {
                    source: side_sources[side],
                    required: pass.list_tests(&[side], join_members),
                    excluded: Vec::new(),
                };
                input = pass.add_reader(subscription, join_columns, row_count);
            }
        }
        join_inputs[side] = (input, keys);
    }
    let join_source = pass.sources.len();
    if join_members != 0 {
        let [(mut left, left_keys), (right, right_keys)] = join_inputs;
        let joins = usages.iter().filter_map(|usage| usage.join);
        let kind = if joins.clone().any(|join| join.is_left_join) { JoinKind::Left } else { JoinKind::Inner };
        let conditions = left_keys
            .into_iter()
            .zip(right_keys)
            .map(|(left, right)| build_predicate(Function::Equal, [left, right].map(Expr::Column)));
        left.add_join(kind, right, conditions.collect());
        pass.estimator.estimate_relation(&mut left, &pass.types)?;
        left.row_count = joins.map(|join| join.row_count).fold(left.row_count, f64::max);
        pass.add_source(left, Vec::new());
        let indexes = (0..usages.len()).filter(|&index| usages[index].join.is_some());
        pass.join_tests = indexes.map(|index| pass.list_tests(&[0, 1], 1 << index)).collect();
    }

    let mut readings = Vec::from_iter(usages.iter().zip(columns).map(|(usage, columns)| match usage.join {
        Some(_) => {
            [Some(Reading { source: join_source, sides: vec![0, 1], columns: columns.concat() }), None]
        }
        None => [0, 1].map(|side| {
            usage.scans[side].map(|_| Reading {
                source: side_sources[side],
                sides: vec![side],
                columns: columns[side].clone(),
            })
        }),
    }));
    pass.share_aggregations(&mut parts, &mut readings, is_forced, cost_model)?;
    for (index, (part, readings)) in parts.iter_mut().zip(readings).enumerate() {
        for (slot, reading) in readings.into_iter().enumerate() {
            let Some(Reading { source, sides, columns }) = reading else { continue };
            let subscription =
                Subscription { source, required: pass.list_tests(&sides, 1 << index), excluded: Vec::new() };
            pass.require_columns(
                part.subscriptions[slot].insert(subscription),
                collect_columns(columns.iter().map(|(_, expr)| expr)),
            );
            part.connect_reader(slot, columns, &pass.types);
        }
    }
    pass.inline_sources(&parts);
    Ok((pass, parts))
}

impl Part {
    pub(super) fn visit_relations(&mut self, visit: &mut impl FnMut(&mut Relation)) {
        self.query.shared.iter_mut().chain([&mut self.query.root]).for_each(|tree| tree.visit_mut(visit));
    }

    /// Gives the reader of `self.subscriptions[slot]` its columns, and computes those that the pass does not.
    fn connect_reader(
        &mut self,
        slot: usize,
        mut definitions: Vec<(ColumnId, Expr)>,
        pass_types: &ColumnTypes,
    ) {
        let mut columns = Vec::new();
        definitions.retain(|(column, expr)| {
            columns.extend(if let Expr::Column(source) = expr { Some((*column, *source)) } else { None });
            !matches!(expr, Expr::Column(_))
        });
        let inputs = collect_columns(definitions.iter().map(|(_, expr)| expr)).into_iter();
        let copies = Vec::from_iter(
            inputs.map(|source| (self.query.types.add_column(pass_types[source].clone()), source)),
        );
        let renames = HashMap::<_, _>::from_iter(copies.iter().map(|&(column, source)| (source, column)));
        definitions
            .iter_mut()
            .for_each(|(_, expr)| *expr = expr.replace_columns(&|source| Expr::Column(renames[&source])));
        columns.extend(copies);
        let reader_index = self.query.shared.len() + slot;
        self.visit_relations(&mut |relation| {
            if is_reader(relation, reader_index) {
                *relation = build_reader(reader_index, columns.clone(), relation.row_count);
                relation.add_map(definitions.clone());
            }
        });
    }
}
