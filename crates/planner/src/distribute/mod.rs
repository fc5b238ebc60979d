//! Cuts an optimized [`Query`] into stages, and chooses their exchanges and widths.

mod aggregate;
mod cache;
mod duplicates;
mod fan_out;
mod fixed_memory;
mod fragment;
mod hot_keys;
mod join;
mod limits;
mod order;
mod position;
mod relays;
mod resources;
mod result;
mod runtime_filters;
mod shared_hot_keys;
mod steps;
mod window;

use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Distribution, NodeKind, Output, QueryPlan, ScanId, Stage, StageId};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_protocol::sharing::MaskTest;
use plimsoll_protocol::steps::assign_steps;
use plimsoll_table::Table;

use self::cache::Branch;
pub use self::cache::{CacheInput, CacheInputs, FillRequest, plan_fill};
pub use self::fan_out::distribute_pass;
use self::fragment::{Fragment, Layout};
pub use self::join::split_join_key;
pub use self::limits::is_admissible;
pub use self::resources::estimate_partial_group_bytes;
use crate::cost::{CostModel, Size};
use crate::estimate::Estimator;
use crate::guard::build_filter_predicate;
use crate::merge::Subscription;
use crate::relation::{
    ColumnId, ColumnSet, ColumnTypes, Expr, Operator, PositionalExpr, Query, Relation, Scan,
};
use plimsoll_protocol::cache::plan::CachedInput;

/// A plan, and the table of each of its scans.
pub type DistributedPlan = (QueryPlan, Vec<Arc<Table>>);

pub fn distribute_query(
    query: Query,
    estimator: Estimator,
    cost_model: &CostModel,
    cache: &mut CacheInputs,
) -> Result<DistributedPlan> {
    let mut distributor = Distributor::new(estimator, cost_model, cache);
    distributor.add_query(query, Vec::new());
    distributor.finish_plan()
}

#[derive(Clone)]
enum Shared {
    /// The relation, and the columns that are read from it.
    Pending(Relation, ColumnSet),
    Spooled(StageId, Layout),
    Subscribed(Subscription),
}

struct Distributor<'a> {
    types: ColumnTypes,
    estimator: Estimator,
    cost_model: &'a CostModel,
    stages: Vec<Stage>,
    /// By stage, until [`Self::route_exchanges`] takes them.
    output_sizes: Vec<Size>,
    scans: Vec<ScanSpec>,
    tables: Vec<Arc<Table>>,
    cache: &'a mut CacheInputs,
    cached_inputs: Vec<CachedInput>,
    branch: Option<Branch>,
    shared: Vec<Shared>,
    /// The stage of each source of a pass, and its layout in the pass's columns.
    sources: Vec<Option<(StageId, Layout)>>,
    /// Grouping keys that rows are not partitioned by, so that each member can merge its groups in place.
    mask_keys: ColumnSet,
    /// See [`crate::merge::Pass::join_tests`]. It is empty outside the pass.
    join_tests: Vec<Vec<MaskTest<ColumnId>>>,
    total_cost: f64,
    /// The state of all operators on one worker.
    state_bytes: f64,
}

impl<'a> Distributor<'a> {
    fn new(estimator: Estimator, cost_model: &'a CostModel, cache: &'a mut CacheInputs) -> Self {
        Self {
            types: ColumnTypes::default(),
            estimator,
            cost_model,
            stages: vec![],
            output_sizes: vec![],
            scans: vec![],
            tables: vec![],
            cache,
            cached_inputs: vec![],
            branch: None,
            shared: vec![],
            sources: vec![],
            mask_keys: ColumnSet::new(),
            join_tests: Vec::new(),
            total_cost: 0.0,
            state_bytes: 0.0,
        }
    }

    /// Adds the stages of `query`, whose columns `self.estimator` describes. `sources` follow its shared relations.
    fn add_query(&mut self, query: Query, sources: Vec<Shared>) {
        let required = query.collect_result_columns();
        let own = query.shared.into_iter().zip(query.shared_columns);
        self.shared = own.map(|(body, columns)| Shared::Pending(body, columns)).chain(sources).collect();
        self.types = query.types;
        let fragment = self.lower_relation(&query.root, &required);
        let fragment = self.sort_result(fragment, &query.order).select(&query.output, &self.types);
        let fragment = if query.order.is_empty() { self.narrow_result(fragment) } else { fragment };
        self.add_stage(fragment, Output::Result);
    }

    fn finish_plan(mut self) -> Result<DistributedPlan> {
        self.route_exchanges();
        let has_tasks = self.cut_steps();
        self.add_runtime_filters();
        let steps = if has_tasks { assign_steps(&self.stages) } else { Vec::new() };
        let shape = &self.cost_model.shape;
        let estimated_memory_bytes = match has_tasks {
            true => resources::estimate_task_bytes(&self.stages, &steps, shape),
            false => resources::estimate_memory_bytes(
                self.state_bytes + estimate_partial_group_bytes(&self.stages, shape),
                self.total_cost,
                shape,
            ),
        };
        self.stages
            .iter()
            .for_each(|stage| duplicates::mark_ignored_duplicates(&stage.root, false, &mut self.scans));
        let plan = QueryPlan {
            minimum_reservation_bytes: resources::compute_minimum_reservation(&self.stages),
            fixed_memory_bytes: fixed_memory::bound_fixed_bytes(
                &self.stages,
                &self.scans,
                &self.cached_inputs,
                &self.cost_model.shape,
            ),
            stage_memory_bytes: (self.stages.iter())
                .map(|stage| fixed_memory::bound_root_bytes(&stage.root, &self.cost_model.shape) as u64)
                .collect(),
            estimated_memory_bytes,
            estimated_cpu_ms: (self.total_cost / 1e6).ceil() as u64,
            stages: self.stages,
            steps,
            scans: self.scans,
            cached_inputs: self.cached_inputs,
        };
        limits::check_plan(&plan, self.cost_model.is_local)?;
        plan.validate()?;
        Ok((plan, self.tables))
    }

    /// Returns a fragment that emits those columns of `relation` that are in `required`.
    fn lower_relation(&mut self, relation: &Relation, required: &ColumnSet) -> Fragment {
        plimsoll_budget::check_budget();
        if let Some(fragment) = self.lower_cached_operator(relation, required) {
            return fragment;
        }
        let row_count = relation.row_count;
        let input_columns = relation.operator.collect_input_columns(required);
        let (mut inputs, cached): (Vec<_>, Vec<_>) =
            (0..relation.inputs.len()).map(|index| self.lower_input(relation, index, &input_columns)).unzip();
        if !matches!(
            relation.operator,
            Operator::Filter(_) | Operator::Map(_) | Operator::Join { .. } | Operator::Aggregate { .. }
        ) {
            inputs = inputs.into_iter().map(|input| self.restore_hot_rows(input)).collect();
        }
        let mut take_input = || inputs.remove(0);
        let fragment = match &relation.operator {
            Operator::Scan(scan) => self.lower_scan(scan, required, row_count),
            Operator::Values { columns, rows } => Fragment::new(
                NodeKind::Values(rows.clone()),
                Layout::new(columns.iter().copied(), 1),
                row_count,
                &self.types,
            ),
            Operator::ReadShared { index, columns, .. } => self.read_shared(*index, columns, row_count),
            Operator::Filter(predicates) => {
                take_input().add_filter(&build_filter_predicate(predicates, &self.types), row_count)
            }
            Operator::Map(definitions) => take_input().extend(required, definitions, &self.types),
            Operator::Expand { copy_count, definitions } => {
                self.lower_expand(take_input(), required, *copy_count, definitions)
            }
            Operator::Unnest { elements, position, is_outer, .. } => {
                let input = take_input();
                let kept = input
                    .layout
                    .columns
                    .iter()
                    .cloned()
                    .enumerate()
                    .filter(|(_, columns)| !columns.is_disjoint(required));
                let (kept_columns, mut columns): (Vec<_>, Vec<_>) = kept.unzip();
                let has_position = required.contains(position);
                let outputs =
                    elements.iter().map(|(element, _)| element).chain(has_position.then_some(position));
                columns.extend(outputs.map(|&column| ColumnSet::from([column])));
                let array_columns =
                    elements.iter().map(|&(_, array)| input.layout.get_position(array)).collect();
                let spec = plimsoll_protocol::plan::UnnestSpec {
                    kept_columns,
                    array_columns,
                    has_position,
                    is_outer: *is_outer,
                };
                input
                    .add_node(row_count, |input| NodeKind::Unnest { input, spec })
                    .set_columns(columns, &self.types)
            }
            Operator::Union(columns) => self.lower_union(inputs, columns, row_count),
            Operator::Join { kind, conditions } => {
                let cached = cached.into_iter().flatten().collect();
                self.lower_join([take_input(), take_input()], cached, *kind, conditions, required, row_count)
            }
            Operator::Aggregate { keys, aggregates } => {
                self.lower_aggregate(take_input(), keys, aggregates, row_count)
            }
            Operator::Window { spec, outputs, rank_limit } => {
                self.lower_window(take_input(), spec, outputs, *rank_limit)
            }
            Operator::Limit { order, offset, count } => {
                self.lower_limit(take_input(), order, *offset, *count, row_count)
            }
        };
        fragment.extend(required, &[], &self.types)
    }

    fn get_size(&self, fragment: &Fragment) -> Size {
        Size {
            row_count: fragment.get_row_count(),
            row_bytes: self.estimator.get_row_bytes(fragment.layout.list_columns()),
        }
    }

    fn add_cost(&mut self, cost: f64, state_bytes: f64, width: u32) {
        self.total_cost += cost;
        self.state_bytes += state_bytes / f64::from(width);
    }

    fn add_stage(&mut self, mut fragment: Fragment, output: Output) -> StageId {
        self.order_subscriptions(&mut fragment);
        let stage = StageId::from_index(self.stages.len());
        self.output_sizes.push(self.get_size(&fragment));
        for producer in fragment.producers {
            if let Output::Exchange { consumer, .. } = &mut self.stages[producer].output {
                *consumer = stage;
            }
        }
        self.stages.push(Stage { root: fragment.node, output, width: fragment.layout.width });
        stage
    }

    /// Ends the stage of `fragment`, and starts one of `width` that receives its rows.
    fn exchange(&mut self, fragment: Fragment, distribution: Distribution, width: u32) -> Fragment {
        let fragment = self.restore_hot_rows(fragment);
        let fragment = self.end_branch(fragment);
        let size = self.get_size(&fragment);
        let copy_count = if distribution == Distribution::Broadcast { f64::from(width) } else { 1.0 };
        self.total_cost += size.get_exchange_cost() * copy_count;
        let columns = fragment.layout.columns.clone();
        let partitioning = match &distribution {
            Distribution::Hash(positions) => {
                positions.iter().map(|&position| columns[position].clone()).collect()
            }
            _ => vec![],
        };
        // The consumer is set when its own stage is added.
        let stage = self
            .add_stage(fragment, Output::Exchange { consumer: StageId(0), distribution, hop: Hop::Direct });
        let layout = Layout { columns, width, partitioning, ..Layout::default() };
        Fragment {
            producers: vec![stage],
            ..Fragment::new(NodeKind::Receive(stage), layout, size.row_count * copy_count, &self.types)
        }
    }

    /// Brings all rows to one worker.
    fn gather(&mut self, mut fragment: Fragment) -> Fragment {
        if fragment.layout.width > 1 {
            fragment = self.exchange(fragment, Distribution::Any, 1);
        }
        fragment.layout.is_width_fixed = true;
        fragment
    }

    /// Brings rows that agree on `keys` to the same one of `width` workers.
    fn partition(&mut self, fragment: Fragment, keys: &[ColumnId], width: u32) -> Fragment {
        if width == 1 || keys.is_empty() {
            return self.gather(fragment);
        }
        let positions = fragment.layout.list_positions(keys);
        self.exchange(fragment, Distribution::Hash(positions), width)
    }

    /// Brings the rows to a stage of `width`, in any partitions.
    fn set_width(&mut self, mut fragment: Fragment, width: u32) -> Fragment {
        if fragment.layout.is_width_fixed && fragment.layout.width != width {
            return self.exchange(fragment, Distribution::Any, width);
        }
        fragment.layout.width = width;
        fragment
    }

    fn lower_scan(&mut self, scan: &Scan, required: &ColumnSet, row_count: f64) -> Fragment {
        let columns = scan.columns.iter().map(|(column, _)| *column);
        let size =
            Size { row_count: scan.size.row_count, row_bytes: self.estimator.get_row_bytes(columns.clone()) };
        // The other columns are decoded only for the rows that pass the filter.
        let mut filter_columns = ColumnSet::new();
        scan.predicates
            .iter()
            .for_each(|filter| filter.visit_columns(&mut |column| _ = filter_columns.insert(column)));
        let rejected = Size {
            row_count: (size.row_count - row_count).max(0.0),
            row_bytes: self.estimator.get_row_bytes(filter_columns),
        };
        self.total_cost += Size { row_count, ..size }.get_scan_cost() + rejected.get_scan_cost();
        let width = self.cost_model.choose_scan_width(scan.size.split_count);
        let id = ScanId::from_index(self.scans.len());
        self.scans.push(scan.build_spec(required));
        self.tables.push(scan.table.clone());
        let mut layout = Layout::new(columns.filter(|column| required.contains(column)), width);
        let kind = self.read_cache(scan, id, &mut layout).unwrap_or(NodeKind::Scan(id));
        Fragment::new(kind, layout, row_count, &self.types)
    }

    fn read_shared(&mut self, index: usize, columns: &[(ColumnId, ColumnId)], row_count: f64) -> Fragment {
        let (stage, mut layout) = match self.shared[index].clone() {
            Shared::Subscribed(subscription) => {
                return self.subscribe_fragment(&subscription, columns, row_count);
            }
            Shared::Spooled(stage, layout) => (stage, layout),
            Shared::Pending(body, required) => {
                let fragment = self.lower_relation(&body, &required);
                let (layout, size) = (fragment.layout.clone(), self.get_size(&fragment));
                self.add_cost(size.get_exchange_cost(), size.get_state_bytes(), layout.width);
                (self.add_stage(fragment, Output::Spool), layout)
            }
        };
        self.shared[index] = Shared::Spooled(stage, layout.clone());
        // The sources' names stay only as placeholders for the positions that this reader does not use.
        for sources in layout.columns.iter_mut().chain(&mut layout.partitioning) {
            let own: ColumnSet = columns
                .iter()
                .filter(|(_, source)| sources.contains(source))
                .map(|(column, _)| *column)
                .collect();
            *sources = if own.is_empty() {
                sources.iter().map(|&source| self.types.copy_column(source)).collect()
            } else {
                own
            };
        }
        Fragment::new(
            NodeKind::ReadSpool(stage),
            Layout { is_width_fixed: true, order: vec![], ..layout },
            row_count,
            &self.types,
        )
    }

    fn lower_expand(
        &mut self,
        input: Fragment,
        required: &ColumnSet,
        copy_count: usize,
        definitions: &[(ColumnId, Vec<Expr>)],
    ) -> Fragment {
        let (mut columns, kept): (Vec<_>, Vec<_>) = input.list_kept_outputs(required).into_iter().unzip();
        columns.extend(definitions.iter().map(|(column, _)| ColumnSet::from([*column])));
        let (mut expressions, mut indexes) = (Vec::new(), std::collections::HashMap::new());
        let mut intern_expr = |expr: PositionalExpr| {
            *indexes.entry(expr).or_insert_with_key(|expr| {
                expressions.push(expr.clone());
                expressions.len() as u32 - 1
            })
        };
        let build_projection = |index: usize| {
            plimsoll_budget::check_budget();
            let exprs = kept.iter().chain(definitions.iter().map(|(_, exprs)| &exprs[index]));
            exprs.map(|expr| intern_expr(input.layout.resolve_expr(expr))).collect()
        };
        let projections = (0..copy_count).map(build_projection).collect();
        let row_count = input.get_row_count() * copy_count as f64;
        let mut fragment =
            input.add_node(row_count, |input| NodeKind::Expand { input, expressions, projections });
        fragment.layout.order.clear();
        fragment.set_columns(columns, &self.types)
    }

    fn lower_union(
        &mut self,
        inputs: Vec<Fragment>,
        columns: &[(ColumnId, Vec<ColumnId>)],
        row_count: f64,
    ) -> Fragment {
        let width = inputs.iter().map(|input| input.layout.width).max().unwrap_or(1);
        let mut layout = Layout::new(columns.iter().map(|(column, _)| *column), width);
        let (mut nodes, mut producers, mut partitionings) = (Vec::new(), Vec::new(), Vec::new());
        for (index, input) in inputs.into_iter().enumerate() {
            let sources = Vec::from_iter(columns.iter().map(|(_, sources)| sources[index]));
            let input = self.set_width(input.select(&sources, &self.types), width);
            layout.is_width_fixed |= input.layout.is_width_fixed;
            partitionings.push(input.layout.match_partitioning(&sources));
            producers.extend(input.producers);
            match input.node.kind {
                NodeKind::Union(nested) => nodes.extend(nested),
                _ => nodes.push(input.node),
            }
        }
        partitionings.dedup();
        if let [Some(positions)] = &partitionings[..] {
            layout.partitioning =
                positions.iter().map(|&position| layout.columns[position].clone()).collect();
        }
        Fragment { producers, ..Fragment::new(NodeKind::Union(nodes), layout, row_count, &self.types) }
    }
}
