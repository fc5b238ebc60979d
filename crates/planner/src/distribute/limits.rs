//! The limits on a finished plan, which every worker decodes, holds and runs recursively.

use plimsoll_protocol::control::compute_admission_bytes;
use plimsoll_protocol::execution::Peer;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{Node, NodeKind, QueryPlan};
use plimsoll_protocol::{Result, bail};

use crate::ClusterShape;
use crate::expression::get_call;

const MAX_PLAN_BYTES: usize = 1 << 20;
const MAX_NODE_DEPTH: usize = 256;
const MAX_EXPRESSION_DEPTH: usize = 512;

/// Whether each worker admits `plan`, whatever its encoded size.
pub fn is_admissible(plan: &QueryPlan, shape: &ClusterShape) -> bool {
    let peer_bytes = shape.worker_count as usize * size_of::<Peer>();
    plan.minimum_reservation_bytes + plan.fixed_memory_bytes + (MAX_PLAN_BYTES + peer_bytes) as u64
        <= compute_admission_bytes(shape.pool_bytes)
}

pub fn check_plan(plan: &QueryPlan, is_local: bool) -> Result<()> {
    plan.stages.iter().try_for_each(|stage| check_node(&stage.root, 1))?;
    plan.scans.iter().flat_map(|scan| &scan.filter).try_for_each(|filter| check_expr(filter, 1))?;
    let plan_bytes = postcard::experimental::serialized_size(plan).unwrap_or(usize::MAX);
    if plan_bytes > MAX_PLAN_BYTES && !is_local {
        bail!(
            StatementTooComplex,
            "the plan, with its constants, has {plan_bytes} bytes; the limit is {MAX_PLAN_BYTES}"
        );
    }
    Ok(())
}

fn check_node(node: &Node, depth: usize) -> Result<()> {
    if depth > MAX_NODE_DEPTH {
        bail!(StatementTooComplex, "the depth of a stage exceeds the limit of {MAX_NODE_DEPTH} operators");
    }
    let exprs: Vec<&Expr> = match &node.kind {
        NodeKind::Filter { predicate, .. } => vec![predicate],
        NodeKind::Project { expressions, .. } => expressions.iter().collect(),
        NodeKind::Join { spec, .. } => spec.residual.iter().collect(),
        _ => vec![],
    };
    exprs.into_iter().try_for_each(|expr| check_expr(expr, 1))?;
    node.get_inputs().into_iter().try_for_each(|input| check_node(input, depth + 1))
}

fn check_expr(expr: &Expr, depth: usize) -> Result<()> {
    if depth > MAX_EXPRESSION_DEPTH {
        bail!(
            StatementTooComplex,
            "the depth of a planned expression exceeds the limit of {MAX_EXPRESSION_DEPTH}"
        );
    }
    get_call(expr)
        .into_iter()
        .flat_map(|(_, arguments)| arguments)
        .try_for_each(|argument| check_expr(argument, depth + 1))
}
