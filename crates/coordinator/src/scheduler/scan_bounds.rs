//! Merges the workers' summaries of build rows into predicates by which scans skip their input.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::plan::{Node, NodeKind, QueryPlan, ScanId};
use plimsoll_protocol::runtime_filter::{ComparisonTarget, FilterId, FilterStep, ValueSummary};

struct Filter {
    summary: ValueSummary,
    data_type: DataType,
    missing_shard_count: u32,
    /// The targets whose listing has not begun.
    targets: Vec<ComparisonTarget>,
}

pub struct ScanBounds(BTreeMap<FilterId, Filter>);

/// What every needed row of a scan satisfies.
pub struct ScanPredicates {
    pub for_listing: Option<Expr>,
    /// It has no lists, so its size is fixed.
    pub for_workers: Option<Expr>,
}

impl ScanBounds {
    pub fn new(plan: &QueryPlan) -> Self {
        let mut bounds = Self(BTreeMap::new());
        plan.stages.iter().for_each(|stage| bounds.add_node(&stage.root));
        bounds
    }

    fn add_node(&mut self, node: &Node) {
        if let NodeKind::RuntimeFilter { filter, step, .. } = &node.kind
            && let FilterStep::Summarize { operand, shard_count, targets } = step
        {
            let state = Filter {
                summary: ValueSummary::EMPTY,
                data_type: operand.get_type(&node.types),
                missing_shard_count: *shard_count,
                targets: targets.clone(),
            };
            self.0.insert(*filter, state);
        }
        node.get_inputs().into_iter().for_each(|input| self.add_node(input));
    }

    pub fn add_summary(&mut self, filter: FilterId, summary: ValueSummary) {
        if let Some(filter) = self.0.get_mut(&filter).filter(|filter| filter.missing_shard_count > 0) {
            filter.summary.merge(summary);
            filter.missing_shard_count -= 1;
        }
    }

    pub fn is_summary_missing(&self, scan: ScanId) -> bool {
        let mut incomplete = self.0.values().filter(|filter| filter.missing_shard_count > 0);
        incomplete.any(|filter| filter.targets.iter().any(|target| target.scan == scan))
    }

    pub fn abandon_missing_summaries(&mut self, scan: ScanId) {
        let incomplete = self.0.values_mut().filter(|filter| filter.missing_shard_count > 0);
        incomplete.for_each(|filter| filter.targets.retain(|target| target.scan != scan));
    }

    /// Uses only complete summaries. Later calls for `scan` return no predicates.
    pub fn take_predicates(&mut self, scan: ScanId) -> ScanPredicates {
        let (mut for_listing, mut for_workers) = (Vec::new(), Vec::new());
        for Filter { summary, data_type, missing_shard_count, targets } in self.0.values_mut() {
            for target in targets.extract_if(.., |target| target.scan == scan) {
                if *missing_shard_count == 0 {
                    for_listing.extend(summary.build_predicates(&target, data_type));
                    for_workers.extend(summary.convert_to_range().build_predicates(&target, data_type));
                }
            }
        }
        let conjoin = |left, right| Expr::build_call(Function::And, vec![left, right], DataType::Boolean);
        let [for_listing, for_workers] =
            [for_listing, for_workers].map(|terms| terms.into_iter().reduce(conjoin));
        ScanPredicates { for_listing, for_workers }
    }
}
