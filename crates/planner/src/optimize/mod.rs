//! Rewrites of a [`Query`] that keep its result.

mod buckets;
mod columns;
mod common_exprs;
mod constants;
mod eager_aggregation;
mod existence;
mod fields;
mod group_comparisons;
pub mod join_conditions;
mod join_graph;
mod join_order;
mod narrowing;
pub mod nearest;
mod predicates;
mod rewriter;
mod sharing;

use datafusion::execution::SessionState;
use plimsoll_protocol::Result;
use tokio::runtime::Handle;

pub use self::columns::prune_relation;
pub use self::join_order::reduce_duplicates;
use self::rewriter::Rewriter;
use crate::cost::CostModel;
use crate::estimate::Estimator;
use crate::relation::{ColumnSet, Query};
use crate::table::{check_name_usage, freeze_tables, observe_listing};

/// Pushes predicates into the scans of `query`, and fixes their files. Returns the used columns of each shared relation.
pub fn prepare_scans(state: &SessionState, query: &mut Query, runtime: &Handle) -> Result<Vec<ColumnSet>> {
    runtime.block_on(check_name_usage(query))?;
    fields::push_field_accesses(query);
    columns::prune_columns(query);
    sharing::inline_shared_relations(query, true);
    predicates::push_predicates(query);
    sharing::inline_shared_relations(query, false);
    let shared_columns = columns::prune_columns(query);
    runtime.block_on(observe_listing(state, freeze_tables(query)))?;
    Ok(shared_columns)
}

/// Optimizes `query`, sets each relation's row count, and returns the estimates for its columns.
pub fn optimize_query(
    state: &SessionState,
    query: &mut Query,
    cost_model: &CostModel,
    runtime: &Handle,
) -> Result<Estimator> {
    let shared_columns = prepare_scans(state, query, runtime)?;
    let mut estimator = Estimator::new(runtime.clone());
    estimator.plan_sampling(query);
    let root_columns = query.collect_result_columns();
    let (first_index, mut spools) = (query.shared.len(), Vec::new());
    let mut duplicate_tolerance = existence::find_duplicate_tolerance(query).into_iter();
    let types = &mut query.types;
    for (relation, required) in
        query.shared.iter_mut().zip(&shared_columns).chain([(&mut query.root, &root_columns)])
    {
        relation.visit_mut(&mut constants::remove_identity_join);
        existence::introduce_anti_joins(relation, required);
        join_order::order_joins(relation, required, types, &mut estimator, cost_model)?;
        existence::introduce_semi_joins(relation, required, duplicate_tolerance.next().unwrap_or(false));
        narrowing::push_narrowing_exprs(relation, required, types, &mut estimator);
        let mut rewriter =
            Rewriter { types, estimator: &mut estimator, cost_model, first_index, spools: &mut spools };
        if !cost_model.is_minimal {
            rewriter.aggregate_eagerly(relation)?;
        }
        rewriter.split_into_buckets(relation, required)?;
        relation.visit_mut(&mut |map| common_exprs::share_common_exprs(map, types, &mut estimator));
        estimator.add_shared_relation(relation.row_count);
    }
    let mut shared = (std::mem::take(&mut query.shared), shared_columns);
    shared.extend(spools);
    (query.shared, query.shared_columns) = shared;
    Ok(estimator)
}
