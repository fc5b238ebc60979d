//! A chain of operators, which may end in several branches, and its execution within one task.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use plimsoll_exchange::Outbox;
use plimsoll_operators::Context;
use plimsoll_operators::masks::MaskedBatch;
use plimsoll_operators::pipeline::{OPERATOR_SCRATCH_BYTES, Operator, Output, Source};
use plimsoll_operators::spool::Spool;
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{Batch, CodedBatch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, OVERSIZE_ROW_COPIES};
use plimsoll_protocol::preemption::run_with_check;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::coalescer::{BatchTarget, Coalescer};
use super::fan_out::{Branch, Subscriber};
use crate::scheduler::{Task, preempt_task};

/// How long a task waits for credit while it keeps another from starting. After that it spills its output.
const CREDIT_TIMEOUT: Duration = Duration::from_millis(250);
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The heap rounds an array up to whole pages, but by less than its size.
const MAX_ARRAY_ROUNDING_BYTES: usize = 4 << 10;
/// A coded batch with fewer selected rows is materialized, if it can then be combined with others.
const MIN_CODED_ROW_COUNT: usize = MAX_BATCH_ROWS / 16;

pub fn build_closed_error() -> Error {
    error!(OutputClosed, "the pipeline needs no more rows")
}

/// Whether `result` is an error other than a closed output.
pub fn has_failed<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind != ErrorKind::OutputClosed)
}

/// Treats the end of a pipeline whose rows are no longer needed as a success.
pub fn ignore_closed_output(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.kind == ErrorKind::OutputClosed { Ok(()) } else { Err(error) })
}

enum Rows {
    Plain(Batch),
    Coded(CodedBatch),
}

#[derive(Clone)]
enum Consumer {
    Operator(Arc<dyn Operator>),
    FanOut(Arc<[Branch]>),
}

#[derive(Clone)]
pub struct PipelineNode {
    consumer: Consumer,
    pub context: Arc<Context>,
    /// Smaller batches are combined before they reach the operator.
    pub batch_target: BatchTarget,
    /// Whether its input counts as the producer's output. It does not if both are parts of one plan node.
    pub is_input_counted: bool,
    /// The scratch that the heap's rounding adds to an output batch, and to the next operator's copy of it.
    rounding_bytes: usize,
}

impl PipelineNode {
    /// Wraps an operator whose cost for each batch is worth amortizing.
    pub fn new(operator: Arc<dyn Operator>, context: &Arc<Context>) -> Self {
        Self {
            consumer: Consumer::Operator(operator),
            context: context.clone(),
            batch_target: BatchTarget::DEFAULT,
            is_input_counted: true,
            rounding_bytes: 0,
        }
    }

    pub fn new_streaming(operator: Arc<dyn Operator>, context: &Arc<Context>) -> Self {
        Self { batch_target: BatchTarget::NONE, ..Self::new(operator, context) }
    }

    pub fn new_fan_out(branches: Vec<Branch>, context: &Arc<Context>) -> Self {
        Self {
            consumer: Consumer::FanOut(branches.into()),
            context: context.clone(),
            batch_target: BatchTarget::DEFAULT,
            is_input_counted: true,
            rounding_bytes: 0,
        }
    }

    fn get_operator(&self) -> Option<&Arc<dyn Operator>> {
        if let Consumer::Operator(operator) = &self.consumer { Some(operator) } else { None }
    }

    fn iterate_open_branches(&self) -> impl Iterator<Item = (&Arc<Subscriber>, Arc<Pipeline>)> {
        let branches = if let Consumer::FanOut(branches) = &self.consumer { &branches[..] } else { &[] };
        branches.iter().filter_map(|branch| Some((&branch.subscriber, branch.pipeline.upgrade()?)))
    }
}

/// The operators that follow a source.
#[derive(Clone)]
pub struct Pipeline {
    nodes: Vec<PipelineNode>,
    /// The output types of each node but the last.
    output_types: Vec<Arc<[DataType]>>,
    /// The exchange that the last operator fills.
    pub outbox: Option<Arc<Outbox>>,
}

impl Pipeline {
    pub fn new(sink: PipelineNode, outbox: Option<Arc<Outbox>>) -> Self {
        Self { nodes: vec![sink], output_types: Vec::new(), outbox }
    }

    pub fn prepend(&self, node: PipelineNode, output_types: &[DataType]) -> Self {
        let node = PipelineNode {
            rounding_bytes: 2 * (output_types.len() * MAX_ARRAY_ROUNDING_BYTES).min(MAX_BATCH_BYTES),
            ..node
        };
        Self {
            nodes: [&[node], &self.nodes[..]].concat(),
            output_types: [&[output_types.into()], &self.output_types[..]].concat(),
            outbox: self.outbox.clone(),
        }
    }

    /// For a source that is part of the first operator's plan node.
    pub fn exclude_input_from_counts(mut self) -> Self {
        self.nodes[0].is_input_counted = false;
        self
    }

    /// Returns the operators' scratch for source rows of up to `source_row_bytes`.
    pub fn get_scratch_bytes(&self, source_row_bytes: usize) -> usize {
        compute_scratch_bytes(&self.nodes, source_row_bytes)
    }

    /// Returns the further scratch for the conditions of the joins that the pipeline probes, which run one at a time.
    pub fn get_condition_scratch_bytes(&self) -> usize {
        let (sink, nodes) = self.nodes.split_last().expect("a pipeline has a sink");
        let branch_bytes =
            sink.iterate_open_branches().map(|(_, pipeline)| pipeline.get_condition_scratch_bytes());
        nodes.iter().map(|node| node.context.condition_scratch_bytes).chain(branch_bytes).fold(0, usize::max)
    }

    /// Cuts the pipeline if its scratch exceeds `limit_bytes`, unless a cut would not shorten it. Returns the longest
    /// prefix that fits, the spool that it fills, and the remainder.
    pub fn cut_to_fit(
        &self,
        source_row_bytes: usize,
        limit_bytes: usize,
    ) -> Option<(Self, Arc<Spool>, Self)> {
        let max_count = self.nodes.len().saturating_sub(2);
        if max_count == 0 || self.get_scratch_bytes(source_row_bytes) <= limit_bytes {
            return None;
        }
        let is_within_limit = |&count: &usize| {
            compute_scratch_bytes(&self.nodes[..count], source_row_bytes) + OPERATOR_SCRATCH_BYTES
                <= limit_bytes
        };
        let count = (2..=max_count).take_while(is_within_limit).last().unwrap_or(1);
        let (mut prefix, context) = (self.clone(), &self.nodes[count - 1].context);
        let remainder = Self {
            nodes: prefix.nodes.split_off(count),
            output_types: prefix.output_types.split_off(count),
            outbox: prefix.outbox.take(),
        };
        let spool = Spool::new(context, self.output_types[count - 1].to_vec());
        let is_input_counted = remainder.nodes[0].is_input_counted;
        prefix.nodes.push(PipelineNode { is_input_counted, ..PipelineNode::new(spool.clone(), context) });
        Some((prefix, spool, remainder))
    }

    pub fn prepare_task(&self, lane: usize) {
        for node in &self.nodes {
            node.get_operator().inspect(|operator| operator.prepare_task(lane % node.context.lane_count));
            node.iterate_open_branches().for_each(|(_, pipeline)| pipeline.prepare_task(lane));
        }
    }

    /// Removes the earliest rows that an operator has deferred on `lane`, which are those of the last such operator.
    /// Returns them with the pipeline that starts at that operator.
    pub fn take_deferred_rows(&self, lane: usize) -> Option<(Arc<dyn Source>, Self)> {
        self.nodes.iter().enumerate().rev().find_map(|(index, node)| {
            let Some(operator) = node.get_operator() else {
                return node.iterate_open_branches().find_map(|(subscriber, pipeline)| {
                    let (rows, remainder) = pipeline.take_deferred_rows(lane)?;
                    let branch = subscriber.create_branch(None, remainder);
                    Some((rows, Self::new(PipelineNode::new_fan_out(vec![branch], &node.context), None)))
                });
            };
            let rows = operator.clone().take_deferred_rows(lane % node.context.lane_count)?;
            Some((
                rows,
                Self {
                    nodes: self.nodes[index..].to_vec(),
                    output_types: self.output_types[index..].to_vec(),
                    outbox: self.outbox.clone(),
                },
            ))
        })
    }

    pub fn is_congested(&self) -> bool {
        self.outbox.as_ref().is_some_and(|outbox| outbox.is_congested())
    }

    /// Runs `produce` as the source, whose figures go to `source`, and then flushes the small batches.
    pub fn execute<T>(
        &self,
        lane: &Lane,
        source: &Context,
        produce: impl FnOnce(&mut dyn Output) -> Result<T>,
    ) -> Result<T> {
        let mut coalescers: Vec<_> = self.nodes.iter().map(|_| Coalescer::default()).collect();
        let mut state = TaskState {
            lane,
            outbox: self.outbox.as_deref(),
            waits_for_credit: true,
            subscriber: None,
            charged_time: Duration::ZERO,
        };
        let mut output = ChainOutput {
            producer: source,
            nodes: &self.nodes,
            coalescers: &mut coalescers,
            is_source: true,
            state: &mut state,
        };
        let mut result = source.owner.run(|| produce(&mut output));
        output.state.charge_cpu_time(source);
        // Rows that have passed a LIMIT must still arrive after it closes.
        for (index, node) in self.nodes.iter().enumerate() {
            if has_failed(&result) {
                break;
            }
            if let Some(batch) = coalescers[index].flush()? {
                let pushed = push_batch(
                    node,
                    &self.nodes[index + 1..],
                    &mut coalescers[index + 1..],
                    &mut state,
                    Rows::Plain(batch),
                );
                result = pushed.and(result);
            }
        }
        source.counters.add_cpu_time(lane.task.clock.measure_cpu_time().saturating_sub(state.charged_time));
        result
    }
}

fn compute_scratch_bytes(nodes: &[PipelineNode], source_row_bytes: usize) -> usize {
    let operators = nodes.iter().filter_map(PipelineNode::get_operator);
    let row_bytes = operators.fold(source_row_bytes, |bytes, operator| operator.bound_row_bytes(bytes));
    // Branches run one at a time, and each counts the copies of an oversize row.
    let branches = nodes.iter().flat_map(PipelineNode::iterate_open_branches);
    let oversize_bytes = branches
        .map(|(_, pipeline)| pipeline.get_scratch_bytes(row_bytes))
        .fold(OVERSIZE_ROW_COPIES * row_bytes.saturating_sub(MAX_PAGE_BYTES), usize::max);
    let operator_bytes = nodes.iter().map(|node| {
        node.get_operator().map_or(0, |operator| operator.get_extra_scratch_bytes())
            + node.batch_target.get_scratch_bytes()
            + node.rounding_bytes
    });
    oversize_bytes + operator_bytes.sum::<usize>()
}

/// The task in which a lane currently runs.
pub struct Lane<'a> {
    pub task: &'a Task,
    pub index: usize,
    /// See [`Output::get_condition_scratch_bytes`].
    pub condition_bytes: usize,
    /// Fires when the pipeline needs no more rows from its source.
    pub stopped: &'a CancellationToken,
    pub runtime: &'a Handle,
    pub credit_wait_time: Cell<Duration>,
}

struct TaskState<'a> {
    lane: &'a Lane<'a>,
    outbox: Option<&'a Outbox>,
    waits_for_credit: bool,
    /// That of the innermost branch that is running.
    subscriber: Option<Arc<Subscriber>>,
    /// The task's CPU time that has been attributed to nodes.
    charged_time: Duration,
}

impl TaskState<'_> {
    fn charge_cpu_time(&mut self, context: &Context) {
        let time = self.lane.task.clock.estimate_cpu_time().max(self.charged_time);
        context.counters.add_cpu_time(time - self.charged_time);
        self.charged_time = time;
    }

    /// Waits for the outbox to drain, but not for long if another task needs this task's scratch.
    fn wait_for_credit(&mut self) -> Result<()> {
        let Some(outbox) = self.outbox.filter(|outbox| self.waits_for_credit && outbox.is_congested()) else {
            return Ok(());
        };
        let Lane { task, stopped, runtime, .. } = self.lane;
        task.release_cpu();
        let start = Instant::now();
        while self.waits_for_credit && !stopped.is_cancelled() {
            if let Ok(result) = runtime.block_on(async {
                tokio::time::timeout(CREDIT_POLL_INTERVAL, outbox.wait_until_ready()).await
            }) {
                result?;
                break;
            }
            task.check_cancellation()?;
            self.waits_for_credit = start.elapsed() < CREDIT_TIMEOUT || !task.is_blocking_others();
        }
        self.lane.credit_wait_time.update(|time| time + start.elapsed());
        task.yield_cpu()
    }
}

struct ChainOutput<'a, 'task> {
    producer: &'a Context,
    nodes: &'a [PipelineNode],
    /// Empty within a branch, where they would take scratch for every branch at once.
    coalescers: &'a mut [Coalescer],
    is_source: bool,
    state: &'a mut TaskState<'task>,
}

/// Fails only if the task is cancelled, or once no branch needs further rows.
fn push_to_branches(branches: &[Branch], state: &mut TaskState, rows: Rows) -> Result<()> {
    let (batch, is_coded) = match rows {
        Rows::Plain(batch) => (batch.into(), false),
        Rows::Coded(batch) => (batch.compact_if_sparse(), true),
    };
    let (mut masked, mut is_needed) = (MaskedBatch::new(batch.clone()), false);
    for Branch { subscription, pipeline, subscriber } in branches {
        let rows = match subscription {
            Some(_) if subscriber.is_closed() => continue,
            Some(subscription) => masked.select_rows(subscription),
            None => Some(batch.clone()),
        };
        is_needed = true;
        let Some((rows, pipeline)) = rows.zip(pipeline.upgrade()) else { continue };
        let (outer_subscriber, task) = (state.subscriber.replace(subscriber.clone()), state.lane.task);
        let (producer, nodes) = (&*subscriber.context, &pipeline.nodes[..]);
        let mut output = ChainOutput { producer, nodes, coalescers: &mut [], is_source: false, state };
        // The last yield charges the sink's time to this branch, and not to the next.
        let emit_rows = || {
            if is_coded { output.emit_coded(rows) } else { output.emit(rows.into_batch()) }?;
            output.yield_cpu()
        };
        let checked = subscriber.clone();
        let check = move || checked.check_progress().and_then(|()| preempt_task());
        let result = task.run_branch(&subscriber.task_group, || run_with_check(check, emit_rows));
        state.subscriber = outer_subscriber;
        if let Err(error) = result {
            subscriber.close_branch(error);
            task.check_cancellation()?;
        }
    }
    if is_needed { Ok(()) } else { Err(build_closed_error()) }
}

fn push_batch(
    node: &PipelineNode,
    nodes: &[PipelineNode],
    coalescers: &mut [Coalescer],
    state: &mut TaskState,
    rows: Rows,
) -> Result<()> {
    let operator = match &node.consumer {
        Consumer::Operator(operator) => operator,
        Consumer::FanOut(branches) => return push_to_branches(branches, state, rows),
    };
    if nodes.is_empty() {
        state.wait_for_credit()?;
    }
    let mut output = ChainOutput { producer: &node.context, nodes, coalescers, is_source: false, state };
    let result = node.context.owner.run(|| match rows {
        Rows::Plain(batch) => operator.push(batch, &mut output),
        Rows::Coded(batch) => operator.push_coded(batch, &mut output),
    });
    state.charge_cpu_time(&node.context);
    result
}

impl ChainOutput<'_, '_> {
    /// Accounts for the producer's work up to an output of `row_count` rows.
    fn record_output(&mut self, row_count: usize) -> Result<()> {
        self.state.charge_cpu_time(self.producer);
        if self.nodes.first().is_none_or(|node| node.is_input_counted) {
            self.producer.counters.output_row_count.fetch_add(row_count as u64, Relaxed);
        }
        self.yield_cpu()
    }
}

impl Output for ChainOutput<'_, '_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        self.record_output(batch.row_count)?;
        if batch.row_count == 0 {
            return Ok(());
        }
        let (node, nodes) = self.nodes.split_first().expect("a sink emits nothing");
        let Some((coalescer, coalescers)) = self.coalescers.split_first_mut() else {
            return push_batch(node, nodes, &mut [], self.state, Rows::Plain(batch));
        };
        let batches = coalescer.push(batch, node.batch_target)?;
        batches
            .into_iter()
            .flatten()
            .try_for_each(|batch| push_batch(node, nodes, coalescers, self.state, Rows::Plain(batch)))
    }

    fn emit_coded(&mut self, batch: CodedBatch) -> Result<()> {
        let row_count = batch.count_selected_rows();
        if row_count == 0 {
            return self.record_output(0);
        }
        let (node, nodes) = self.nodes.split_first().expect("a sink emits nothing");
        let can_combine = !self.coalescers.is_empty() && node.batch_target.row_count > 0;
        if node.get_operator().is_some_and(|operator| !operator.accepts_codes())
            || can_combine && row_count < MIN_CODED_ROW_COUNT
        {
            return batch.materialize(&mut |batch| self.emit(batch));
        }
        self.record_output(row_count)?;
        let Some((coalescer, coalescers)) = self.coalescers.split_first_mut() else {
            return push_batch(node, nodes, &mut [], self.state, Rows::Coded(batch));
        };
        let mut rows = coalescer.flush()?.map(Rows::Plain).into_iter().chain([Rows::Coded(batch)]);
        rows.try_for_each(|rows| push_batch(node, nodes, coalescers, self.state, rows))
    }

    fn yield_cpu(&mut self) -> Result<()> {
        // Only the source is interrupted: it precedes whichever LIMIT has closed.
        if self.is_source && self.state.lane.stopped.is_cancelled() {
            return Err(build_closed_error());
        }
        let task = self.state.lane.task;
        self.state.subscriber.as_ref().map_or(Ok(()), |subscriber| subscriber.check_progress())?;
        task.yield_cpu()
    }

    fn yield_cpu_without_nesting(&mut self) -> Result<()> {
        self.state.subscriber.as_ref().map_or(Ok(()), |subscriber| subscriber.check_progress())?;
        preempt_task()
    }

    fn release_cpu(&mut self) {
        self.state.lane.task.release_cpu();
    }

    fn get_lane(&self) -> usize {
        self.state.lane.index % self.producer.lane_count
    }

    fn get_condition_scratch_bytes(&self) -> usize {
        self.state.lane.condition_bytes
    }
}
