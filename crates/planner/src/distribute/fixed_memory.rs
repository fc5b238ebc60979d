//! A bound on the memory that a plan takes on a worker whatever its input: the decoded plan, its compiled
//! expressions and its empty operators. The worker's memory audit verifies these sizes.

use plimsoll_page::MIN_PARTITION_COUNT;
use plimsoll_protocol::cache::plan::{CachedInput, RowAddress};
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{Node, NodeKind, Stage};
use plimsoll_protocol::runtime_filter::{FilterStep, MAX_SUMMARY_TEXT_BYTES, MAX_SUMMARY_VALUES};
use plimsoll_protocol::scan::ScanSpec;

use crate::ClusterShape;

const STAGE_BYTES: usize = 8 << 10;
const NODE_BYTES: usize = 4 << 10;
const WINDOW_FUNCTION_BYTES: usize = 1 << 10;
const COLUMN_BYTES: usize = 128;
const SCAN_COLUMN_BYTES: usize = 512;
/// An expression, decoded and compiled, without its arguments.
const EXPRESSION_BYTES: usize = 320;
/// The array that a compiled literal adds.
const LITERAL_ARRAY_BYTES: usize = 384;
/// A literal that shares an array or a hash set with others, as in `VALUES` or `IN`.
const LIST_ELEMENT_BYTES: usize = 224;
/// A string is held decoded and compiled, and once more while it is compiled.
const STRING_COPY_COUNT: usize = 3;
/// An empty partition of pages, or an empty table, without its columns.
const PARTITION_BYTES: usize = 512;
/// A cached segment in the plan, and its readers' references to its pieces.
const SEGMENT_BYTES: usize = 1 << 10;
const SEGMENT_COLUMN_BYTES: usize = 64;

pub fn bound_fixed_bytes(
    stages: &[Stage],
    scans: &[ScanSpec],
    cached_inputs: &[CachedInput],
    shape: &ClusterShape,
) -> u64 {
    let input_bytes: usize = cached_inputs.iter().map(|input| bound_cached_input_bytes(input, shape)).sum();
    let stage_bytes = stages.iter().map(|stage| STAGE_BYTES + bound_root_bytes(&stage.root, shape));
    (stage_bytes.sum::<usize>() + input_bytes + scans.iter().map(bound_scan_bytes).sum::<usize>()) as u64
}

pub fn bound_root_bytes(root: &Node, shape: &ClusterShape) -> usize {
    bound_node_bytes(root) + bound_table_bytes(root, shape)
}

fn bound_cached_input_bytes(input: &CachedInput, shape: &ClusterShape) -> usize {
    let segment_bytes = input.coverage.segments.iter().map(|segment| {
        SEGMENT_BYTES
            + SEGMENT_COLUMN_BYTES * input.coverage.columns.len()
            + size_of_val(&segment.excluded_files[..])
            + (size_of::<RowAddress>() + 2 * RowAddress::FILTER_BYTES) * segment.deleted_rows.len()
            + size_of_val(&segment.hot_keys[..])
    });
    // Each lane reads one range of buckets, and has opened its next one.
    segment_bytes.sum::<usize>()
        + 2 * shape.max_thread_count as usize * NODE_BYTES
        + size_of_val(&input.hot_hashes[..])
        + bound_expression_bytes(input.keys.iter().map(|key| &key.value))
}

fn bound_scan_bytes(scan: &ScanSpec) -> usize {
    let column_bytes =
        scan.columns.iter().map(|column| SCAN_COLUMN_BYTES + STRING_COPY_COUNT * column.name.len());
    // A scanner also keeps two copies of its filter.
    column_bytes.sum::<usize>() + 2 * bound_expression_bytes(&scan.filter)
}

/// Bounds the empty tables and partitions. A node runs its inputs in turn, and these exist only while it runs.
fn bound_table_bytes(node: &Node, shape: &ClusterShape) -> usize {
    let (lane_count, column_bytes) = (shape.max_thread_count as usize, COLUMN_BYTES * node.types.len());
    let partition_count = plimsoll_page::get_max_partition_count(shape.max_pool_bytes as usize);
    let own_bytes = match &node.kind {
        // Each lane has operators of its own.
        NodeKind::ForEachBucket { input, .. } => {
            return lane_count * bound_table_bytes(input, &ClusterShape { max_thread_count: 1, ..*shape });
        }
        NodeKind::Join { build, probe, spec } => {
            // Each partition has build pages, probe pages and a table. A cache adds segments, and each lane's misses.
            let cache_partition_count =
                spec.build_position_column.map_or(0, |_| 2 * partition_count + lane_count);
            (3 * partition_count + cache_partition_count) * PARTITION_BYTES
                + 4 * COLUMN_BYTES * (build.types.len() + probe.types.len())
        }
        NodeKind::Aggregate { spec, .. } if spec.is_partial => {
            lane_count * (4 * PARTITION_BYTES + 2 * column_bytes)
        }
        NodeKind::Aggregate { spec, .. } if spec.keys.is_empty() => {
            MIN_PARTITION_COUNT * (PARTITION_BYTES + column_bytes)
        }
        NodeKind::Aggregate { .. } => partition_count * (PARTITION_BYTES + column_bytes),
        NodeKind::Window { spec, .. } => {
            lane_count * (NODE_BYTES + column_bytes + WINDOW_FUNCTION_BYTES * spec.functions.len())
                + partition_count * PARTITION_BYTES
        }
        _ => 0,
    };
    own_bytes + node.get_inputs().into_iter().map(|input| bound_table_bytes(input, shape)).max().unwrap_or(0)
}

fn bound_node_bytes(node: &Node) -> usize {
    let expression_bytes = match &node.kind {
        NodeKind::Values(rows) => {
            rows.iter().flatten().map(|value| LIST_ELEMENT_BYTES + bound_string_bytes(value)).sum()
        }
        NodeKind::Filter { predicate, .. } => bound_expression_bytes([predicate]),
        NodeKind::Project { expressions, .. } => bound_expression_bytes(expressions),
        NodeKind::Expand { expressions, projections, .. } => {
            let projection_bytes = COLUMN_BYTES + 2 * size_of::<usize>() * node.types.len();
            bound_expression_bytes(expressions) + projections.len() * projection_bytes
        }
        NodeKind::Join { spec, .. } => {
            // Each key becomes a comparison of two columns, within a conjunction.
            4 * EXPRESSION_BYTES * spec.keys.len() + bound_expression_bytes(&spec.residual)
        }
        NodeKind::RuntimeFilter { step: FilterStep::Summarize { operand, targets, .. }, .. } => {
            // Each target's operand is also in the two comparisons that the coordinator sends.
            MAX_SUMMARY_VALUES * (size_of::<Scalar>() + MAX_SUMMARY_TEXT_BYTES)
                + bound_expression_bytes([operand])
                + 3 * bound_expression_bytes(targets.iter().map(|target| &target.operand))
        }
        NodeKind::RuntimeFilter {
            step: FilterStep::Build { targets, .. } | FilterStep::Merge { targets, .. },
            ..
        } => targets.iter().map(|target| EXPRESSION_BYTES * target.columns.len()).sum(),
        _ => 0,
    };
    let input_bytes: usize = node.get_inputs().into_iter().map(bound_node_bytes).sum();
    NODE_BYTES + COLUMN_BYTES * node.types.len() + expression_bytes + input_bytes
}

fn bound_expression_bytes<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> usize {
    exprs.into_iter().map(|expr| bound_tree_bytes(expr, false)).sum()
}

fn bound_tree_bytes(expr: &Expr, is_list_element: bool) -> usize {
    match expr {
        Expr::Column(_) => EXPRESSION_BYTES,
        Expr::Literal(value, _) if is_list_element => LIST_ELEMENT_BYTES + bound_string_bytes(value),
        Expr::Literal(value, _) => EXPRESSION_BYTES + LITERAL_ARRAY_BYTES + bound_string_bytes(value),
        Expr::Call { function, arguments, .. } => {
            let is_long_list = *function == Function::In && arguments.len() > 16;
            EXPRESSION_BYTES
                + arguments.iter().map(|argument| bound_tree_bytes(argument, is_long_list)).sum::<usize>()
        }
    }
}

fn bound_string_bytes(value: &Scalar) -> usize {
    match value {
        Scalar::Text(text) => STRING_COPY_COUNT * text.len(),
        Scalar::Binary(bytes) => STRING_COPY_COUNT * bytes.len(),
        _ => 0,
    }
}
