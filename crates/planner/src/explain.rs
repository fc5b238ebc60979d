//! A stage plan as text, for EXPLAIN.

use std::fmt::Write;

use bytesize::ByteSize;
use plimsoll_protocol::cache::plan::{CacheKey, CacheRead, CachedRows};
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::metrics::{NodeMetrics, WaitCause};
use plimsoll_protocol::plan::{
    AggregateSpec, Distribution, JoinColumn, JoinSpec, Node, NodeKind, Output, QueryPlan, RowOutput, ScanId,
    SortKey,
};
use plimsoll_protocol::routing::Hop;
use plimsoll_protocol::runtime_filter::{FilterId, FilterStep, KeyTarget};
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_protocol::sharing::Subscription;

use crate::expression::get_call;

/// A larger expression is shown under its column position, so that names cannot grow exponentially.
const MAX_NAME_BYTES: usize = 80;

/// Returns one line for each stage and node of the member `member_index`, the last stage first. A stage that other
/// members share shows only its kinds of operators, since its columns and expressions are also theirs.
///
/// `metrics` is indexed by stage, and then as in `StageEvent::Finished`, with the partitions combined.
pub fn format_plan(plan: &QueryPlan, member_index: usize, metrics: Option<&[Vec<NodeMetrics>]>) -> String {
    let mut formatter = Formatter { plan, stage_names: vec![], lines: vec![], is_shared: false };
    let stage_members = plan.list_stage_members();
    let mut sections = Vec::new();
    for (index, stage) in plan.stages.iter().enumerate() {
        if stage_members[index] >> member_index & 1 == 0 {
            formatter.stage_names.push(Vec::new());
            continue;
        }
        formatter.is_shared = !stage_members[index].is_power_of_two();
        let names = formatter.format_node(&stage.root, 1);
        let plural = if stage.width == 1 { "" } else { "s" };
        let output = format_output(&stage.output, &names);
        let mut lines = std::mem::take(&mut formatter.lines);
        let step =
            plan.steps.get(index).map_or(String::new(), |step| format!("  ({step:?} step)").to_lowercase());
        lines.push(format!("Stage {index} on {} worker{plural}: {output}{step}", stage.width));
        let stage_metrics = metrics.and_then(|stages| stages.get(index)).into_iter().flatten();
        lines
            .iter_mut()
            .zip(stage_metrics.clone())
            .for_each(|(line, node)| line.push_str(&format_metrics(node, stage.width)));
        lines.rotate_right(1);
        lines[0].push_str(&format_waits(stage_metrics));
        sections.push(lines.join("\n"));
        formatter.stage_names.push(names);
    }
    sections.push(format!(
        "Memory on each worker: {} minimum, {} estimated. Estimated CPU time: {} ms",
        ByteSize(plan.minimum_reservation_bytes),
        ByteSize(plan.estimated_memory_bytes),
        plan.estimated_cpu_ms
    ));
    if let other_count @ 1.. = plan.list_result_stages().len() - 1 {
        let noun = if other_count == 1 { "query" } else { "queries" };
        sections.push(format!("Shared a pass with {other_count} other {noun}. The estimates are for all."));
    }
    sections.reverse();
    sections.join("\n")
}

struct Formatter<'a> {
    plan: &'a QueryPlan,
    /// The names of each earlier stage's output columns.
    stage_names: Vec<Vec<String>>,
    lines: Vec<String>,
    is_shared: bool,
}

impl Formatter<'_> {
    /// Appends the lines of `node` in pre-order, and returns the names of its columns.
    fn format_node(&mut self, node: &Node, depth: usize) -> Vec<String> {
        let line_index = self.lines.len();
        self.lines.push(String::new());
        let inputs: Vec<_> =
            node.get_inputs().iter().map(|input| self.format_node(input, depth + 1)).collect();
        let (mut text, mut names) = self.describe_node(node, inputs);
        if self.is_shared {
            text = format!("{}, shared", node.get_operator_name());
        }
        self.lines[line_index] =
            format!("{}{text}  (estimated rows: {})", "  ".repeat(depth), node.estimated_row_count);
        names.resize(node.types.len(), String::new());
        for (position, name) in names.iter_mut().enumerate() {
            if name.is_empty() || name.len() > MAX_NAME_BYTES {
                *name = format!("#{position}");
            }
        }
        names
    }

    fn describe_filter_step(&self, filter: FilterId, step: &FilterStep, names: &[String]) -> String {
        let list_names = |scan: ScanId| {
            let ScanSpec { table_name, columns, .. } = &self.plan.scans[scan];
            Vec::from_iter(columns.iter().map(|column| format!("{table_name}.{}", column.name)))
        };
        let format_targets = |targets: &[KeyTarget]| {
            let keys = targets.iter().map(|target| select_names(&target.columns, &list_names(target.scan)));
            String::from_iter(keys.map(|keys| format!(", for [{}]", keys.join(", "))))
        };
        match step {
            FilterStep::Summarize { operand, targets, .. } => {
                let targets =
                    targets.iter().map(|target| format_expr(&target.operand, &list_names(target.scan)));
                format!(
                    "Summarize {}, to prune by {}",
                    format_expr(operand, names),
                    Vec::from_iter(targets).join(", ")
                )
            }
            FilterStep::Build { keys, targets, .. } => {
                let keys = select_names(keys, names).join(", ");
                format!("Build Bloom filter {filter} of [{keys}]{}", format_targets(targets))
            }
            FilterStep::Send => format!("Read Bloom filter {filter}"),
            FilterStep::Merge { targets, .. } => {
                format!("Merge Bloom filter {filter}{}", format_targets(targets))
            }
        }
    }

    fn describe_cache_read(&self, read: &CacheRead) -> (String, Vec<String>) {
        let (scan, input) = (&self.plan.scans[read.scan], &self.plan.cached_inputs[read.input]);
        let title = if read.rows == CachedRows::Hot { "Read cached hot keys of" } else { "Read cached" };
        let (text, output) = describe_scan(title, scan);
        let names = Vec::from_iter(scan.columns.iter().map(|column| column.name.clone()));
        let (keys, segment_count) = (format_cache_keys(&input.keys, &names), input.coverage.segments.len());
        let hot_key_count = input.hot_hashes.len();
        (
            format!(
                "{text}, partitioned by [{keys}]  (segments: {segment_count}, hot keys: {hot_key_count})"
            ),
            output,
        )
    }

    fn describe_node(&self, node: &Node, mut inputs: Vec<Vec<String>>) -> (String, Vec<String>) {
        let names = inputs.pop().unwrap_or_default();
        let format_exprs =
            |exprs: &[Expr]| exprs.iter().map(|expr| format_expr(expr, &names)).collect::<Vec<_>>();
        match &node.kind {
            NodeKind::Scan(scan) => describe_scan("Scan", &self.plan.scans[*scan]),
            NodeKind::ReadCache(read) => self.describe_cache_read(read),
            NodeKind::ForEachBucket { .. } => ("For each range of buckets".into(), names),
            NodeKind::AssignBuckets { spec, .. } => {
                let text = format!("Assign buckets by {}", format_cache_keys(&spec.keys, &names));
                (text, [names, vec!["bucket".into()]].concat())
            }
            NodeKind::Values(_) => ("Values".into(), vec![]),
            NodeKind::Receive(stage) => (format!("Receive stage {stage}"), self.stage_names[*stage].clone()),
            NodeKind::ReadSpool(stage) => {
                (format!("Read spool of stage {stage}"), self.stage_names[*stage].clone())
            }
            NodeKind::Subscribe(Subscription { stage, columns, .. }) => {
                (format!("Subscribe to stage {stage}"), select_names(columns, &self.stage_names[*stage]))
            }
            NodeKind::ReadHotBuildRows(stage) => (
                format!("Read hot build rows for stage {stage}"),
                self.stage_names.last().expect("the stage of the build rows precedes this one").clone(),
            ),
            NodeKind::Filter { predicate, .. } => {
                (format!("Filter {}", format_expr(predicate, &names)), names)
            }
            NodeKind::Project { expressions, .. } => {
                let names = format_exprs(expressions);
                (format!("Project {}", names.join(", ")), names)
            }
            NodeKind::Expand { expressions, projections, .. } => {
                let first =
                    Vec::from_iter(projections[0].iter().map(|&index| expressions[index as usize].clone()));
                (format!("Expand {} times", projections.len()), format_exprs(&first))
            }
            NodeKind::Unnest { spec, .. } => {
                let arrays = select_names(&spec.array_columns, &names);
                let elements = arrays.iter().map(|array| format!("unnest({array})"));
                let outputs = select_names(&spec.kept_columns, &names)
                    .into_iter()
                    .chain(elements)
                    .chain(["ordinality".into()]);
                (format!("Unnest {}", arrays.join(", ")), outputs.collect())
            }
            NodeKind::Limit { offset, count, .. } => (
                format!("Limit {} offset {offset}", count.map_or("all".into(), |count| count.to_string())),
                names,
            ),
            NodeKind::RuntimeFilter { filter, step, .. } => {
                (self.describe_filter_step(*filter, step, &names), names)
            }
            NodeKind::Union(_) => ("Union".into(), names),
            NodeKind::Join { spec, .. } => describe_join(spec, &inputs[0], &names),
            NodeKind::Aggregate { spec, .. } => describe_aggregate(spec, &names),
            NodeKind::Window { spec, .. } => {
                let partition = select_names(&spec.partition_keys, &names).join(", ");
                let order = format_sort_keys(&spec.order_keys, &names);
                (
                    format!(
                        "Window of {} functions, partition by [{partition}], order by [{order}]",
                        spec.functions.len()
                    ),
                    names,
                )
            }
            NodeKind::RankFilter { spec, .. } => {
                let partition = select_names(&spec.partition_keys, &names).join(", ");
                let order = format_sort_keys(&[spec.order_key], &names);
                (format!("Partial top {} of each [{partition}] by {order}", spec.max_rank), names)
            }
            NodeKind::Sort { keys, limit, .. } => {
                let limit = limit.map(|limit| format!(", keeping {limit} rows")).unwrap_or_default();
                (format!("Sort by {}{limit}", format_sort_keys(keys, &names)), names)
            }
        }
    }
}

fn select_names(positions: &[usize], names: &[String]) -> Vec<String> {
    positions.iter().map(|&position| names[position].clone()).collect()
}

fn format_cache_keys(keys: &[CacheKey], names: &[String]) -> String {
    Vec::from_iter(keys.iter().map(|key| format_expr(&key.build_expr(), names))).join(", ")
}

fn describe_scan(title: &str, scan: &ScanSpec) -> (String, Vec<String>) {
    let names: Vec<_> = scan.columns.iter().map(|column| column.name.clone()).collect();
    let filter = scan.filter.as_ref().map(|filter| format!(" where {}", format_expr(filter, &names)));
    let mut output = select_names(&scan.output, &names);
    output.extend(scan.has_position_column.then(|| "split position".into()));
    (format!("{title} {} [{}]{}", scan.table_name, output.join(", "), filter.unwrap_or_default()), output)
}

fn describe_join(spec: &JoinSpec, build: &[String], probe: &[String]) -> (String, Vec<String>) {
    let mut outputs: Vec<_> = spec.emits_pairs.then(|| "pairs".to_string()).into_iter().collect();
    for (rows, side) in [(spec.build_rows, "build"), (spec.probe_rows, "probe")] {
        if rows != RowOutput::None {
            outputs.push(format!("{rows:?} {side} rows").to_lowercase());
        }
    }
    let keys = spec.keys.iter().map(|key| {
        let operator = if key.nulls_match { "IS NOT DISTINCT FROM" } else { "=" };
        format!("{} {operator} {}", build[key.build_column], probe[key.probe_column])
    });
    let residual = spec.residual.iter().map(|residual| format_expr(residual, &[probe, build].concat()));
    let conditions: Vec<_> = keys.chain(residual).collect();
    let condition = if conditions.is_empty() { "true".into() } else { conditions.join(" AND ") };
    let names = spec.output.iter().map(|column| match *column {
        JoinColumn::Probe(position) => probe[position].clone(),
        JoinColumn::Build(position) => build[position].clone(),
        JoinColumn::Mark => "is_matched".into(),
    });
    (format!("Join on {condition}, emitting {}", outputs.join(" and ")), names.collect())
}

fn describe_aggregate(spec: &AggregateSpec, names: &[String]) -> (String, Vec<String>) {
    let keys = select_names(&spec.keys, names);
    let calls = spec.aggregates.iter().map(|aggregate| {
        format!("{:?}({})", aggregate.function, aggregate.column.map_or("*", |column| &names[column]))
    });
    let calls: Vec<_> = calls.collect();
    let title = if spec.is_partial { "Partial aggregate" } else { "Aggregate" };
    (format!("{title} [{}] by [{}]", calls.join(", "), keys.join(", ")), [keys, calls].concat())
}

fn format_sort_keys(keys: &[SortKey], names: &[String]) -> String {
    let keys = keys.iter().map(|key| {
        let suffix = match (key.is_descending, key.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        };
        format!("{}{suffix}", names[key.column])
    });
    keys.collect::<Vec<_>>().join(", ")
}

fn format_output(output: &Output, names: &[String]) -> String {
    let format_hash = |consumer, keys| {
        format!("send to stage {consumer} by hash of {}", select_names(keys, names).join(", "))
    };
    match output {
        Output::Result => "save the result".into(),
        Output::Cache(_) => "fill the partition cache".into(),
        Output::FanOut => "fan out".into(),
        Output::Spool => "spool".into(),
        Output::Exchange { consumer, distribution, hop } => {
            (match distribution {
                Distribution::Hash(keys) => format_hash(consumer, keys),
                Distribution::HashExceptHotKeys(keys) => {
                    format!("{}, spooling hot keys", format_hash(consumer, keys))
                }
                Distribution::Range(keys) => {
                    format!("send to stage {consumer} by range of {}", format_sort_keys(keys, names))
                }
                Distribution::Bucket(_) => format!("send to stage {consumer} by bucket"),
                Distribution::Broadcast => format!("broadcast to stage {consumer}"),
                Distribution::Any => format!("send to stage {consumer}"),
            }) + match hop {
                Hop::Direct => "",
                Hop::ToRelay => ", to one relay in each group",
                Hop::FromRelay => ", within the relay's group",
            }
        }
    }
}

/// Describes what the lanes of a stage with these `nodes` waited for.
fn format_waits<'a>(nodes: impl Iterator<Item = &'a NodeMetrics> + Clone) -> String {
    let waits = WaitCause::NAMES.iter().enumerate().filter_map(|(cause, name)| {
        let milliseconds = nodes.clone().map(|node| node.wait_microseconds[cause]).sum::<u64>() / 1000;
        (milliseconds > 0).then(|| format!("{name} wait: {milliseconds} ms"))
    });
    let text = Vec::from_iter(waits).join(", ");
    if text.is_empty() { text } else { format!("  ({text})") }
}

type FormatValue = fn(u64) -> String;

fn format_metrics(metrics: &NodeMetrics, worker_count: u32) -> String {
    let mut text =
        format!("  (rows: {}, CPU: {} ms", metrics.output_row_count, metrics.cpu_microseconds / 1000);
    let format_bytes = |bytes| ByteSize(bytes).to_string();
    let figures: [(_, _, FormatValue); _] = [
        ("stored rows", metrics.stored_row_count, |count| count.to_string()),
        ("ranges", metrics.range_count, |count| count.to_string()),
        ("moved ranges", metrics.moved_range_count, |count| count.to_string()),
        ("peak memory", metrics.peak_memory_bytes, format_bytes),
        ("spilled", metrics.spilled_bytes, format_bytes),
        ("recursion depth", metrics.recursion_depth, |count| count.to_string()),
        ("stripes", metrics.stripe_count, |count| count.to_string()),
        ("cache hits", metrics.cache_hit_count, |count| count.to_string()),
        ("role reversals", metrics.role_reversal_count, |count| count.to_string()),
    ];
    for (label, value, format_value) in figures.into_iter().filter(|(_, value, _)| *value > 0) {
        _ = write!(text, ", {label}: {}", format_value(value));
    }
    if worker_count > 1 && metrics.output_row_count > 0 {
        let compute_skew = |max: u64, total: u64| max as f64 * f64::from(worker_count) / total.max(1) as f64;
        _ = write!(
            text,
            ", skew: {:.1}x rows and {:.1}x CPU",
            compute_skew(metrics.max_output_row_count, metrics.output_row_count),
            compute_skew(metrics.max_cpu_microseconds, metrics.cpu_microseconds)
        );
    }
    text + ")"
}

fn get_infix_operator(function: &Function) -> Option<&'static str> {
    Some(match function {
        Function::Equal => " = ",
        Function::NotEqual => " <> ",
        Function::Less => " < ",
        Function::LessOrEqual => " <= ",
        Function::Greater => " > ",
        Function::GreaterOrEqual => " >= ",
        Function::And => " AND ",
        Function::Or => " OR ",
        Function::Add => " + ",
        Function::Subtract => " - ",
        Function::Multiply => " * ",
        Function::Divide => " / ",
        Function::Remainder => " % ",
        _ => return None,
    })
}

fn format_expr(expr: &Expr, names: &[String]) -> String {
    plimsoll_budget::check_budget();
    let (function, arguments, data_type) = match expr {
        Expr::Column(position) => return names[*position].clone(),
        Expr::Literal(Scalar::Null, _) => return "NULL".into(),
        Expr::Literal(Scalar::Text(text), _) => return format!("'{}'", text.escape_debug()),
        Expr::Literal(Scalar::Binary(bytes), data_type)
            if plimsoll_protocol::expr::is_numeric_type(data_type) =>
        {
            return plimsoll_expr::Numeric::decode(bytes).to_string();
        }
        Expr::Literal(value, data_type) => {
            let array = plimsoll_expr::build_array(std::slice::from_ref(value), data_type).ok();
            let text = array.and_then(|array| arrow::util::display::array_value_to_string(&array, 0).ok());
            return text.unwrap_or_else(|| format!("{value:?}"));
        }
        // Its arguments are the predicates of all members.
        Expr::Call { function: Function::BuildMask, .. } => return "query_mask".into(),
        Expr::Call { function, arguments, data_type } => (function, arguments, data_type),
    };
    let infix = get_infix_operator(function);
    let format_argument = |argument: &Expr| match format_expr(argument, names) {
        text if infix
            .and(get_call(argument))
            .is_some_and(|(inner, _)| get_infix_operator(inner).is_some()) =>
        {
            format!("({text})")
        }
        text => text,
    };
    let arguments = arguments.iter().map(format_argument).collect::<Vec<_>>().join(infix.unwrap_or(", "));
    match function {
        _ if infix.is_some() => arguments,
        Function::Cast => format!("CAST({arguments} AS {data_type})"),
        Function::Named(name) => format!("{name}({arguments})"),
        _ => format!("{function:?}({arguments})"),
    }
}
