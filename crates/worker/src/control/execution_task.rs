//! The task that owns one execution. Aborting the task cancels the execution and closes its account.

use std::sync::Arc;

use bytes::Bytes;
use plimsoll_link::{decode_message, encode_message};
use plimsoll_memory::Usage;
use plimsoll_protocol::control::{ExecutionStart, WorkerMessage};
use plimsoll_protocol::execution::{ExecutionSpec, StageCommand, StageEvent};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::claims::ClaimSender;
use super::worker::Worker;
use crate::execution::RetainedOutputs;

pub struct ExecutionTask {
    pub outputs: Arc<RetainedOutputs>,
    /// `None` asks for the execution's metrics.
    commands: mpsc::UnboundedSender<Option<StageCommand>>,
    _task: AbortOnDropHandle<()>,
}

impl ExecutionTask {
    /// `frames` and `claims` lead to the execution's coordinator.
    pub fn spawn(
        worker: Arc<Worker>,
        start: ExecutionStart,
        minimum_bytes: usize,
        outputs: Arc<RetainedOutputs>,
        frames: mpsc::UnboundedSender<Bytes>,
        claims: ClaimSender,
    ) -> Self {
        let (sender, commands) = mpsc::unbounded_channel();
        let own_outputs = outputs.clone();
        let task = tokio::spawn(async move {
            let execution_id = start.execution_id;
            // The connection may have closed, in which case this task is about to be aborted.
            let send_event = |event| match event {
                StageEvent::RangeClaimed(claim) => _ = claims.send((execution_id, claim)),
                event => _ = frames.send(encode_message(&WorkerMessage::Event(execution_id, event))),
            };
            if let Err(error) =
                run_execution(&worker, start, minimum_bytes, own_outputs, commands, send_event).await
            {
                send_event(StageEvent::Failed { error, stage: None });
            }
        });
        Self { outputs, commands: sender, _task: AbortOnDropHandle::new(task) }
    }

    pub fn send_command(&self, command: StageCommand) {
        _ = self.commands.send(Some(command));
    }

    pub fn report_metrics(&self) {
        _ = self.commands.send(None);
    }
}

async fn run_execution(
    worker: &Arc<Worker>,
    start: ExecutionStart,
    minimum_bytes: usize,
    outputs: Arc<RetainedOutputs>,
    mut commands: mpsc::UnboundedReceiver<Option<StageCommand>>,
    send_event: impl Fn(StageEvent),
) -> Result<()> {
    let ExecutionStart {
        execution_id, plan, peers, routing, priority, user_id, user_priority, results, ..
    } = start;
    let Some(partition) = peers.iter().position(|peer| peer.worker_id == worker.peer.worker_id) else {
        bail!(
            ProtocolViolation,
            "worker {} is not among the execution's workers",
            worker.peer.exchange_address
        );
    };
    let memory = worker.pool.open_account(minimum_bytes, priority).await;
    let mut plan_reservation = memory.create_reservation(Usage::State);
    assert!(
        plan_reservation.try_grow_guaranteed(minimum_bytes),
        "growth within the minimum is always granted"
    );
    let plan: Arc<QueryPlan> = Arc::new(memory.get_owner().run(|| decode_message(&{ plan }))?);
    plan_reservation.shrink_to(minimum_bytes.saturating_sub(plan.minimum_reservation_bytes as usize));
    // A task or a revocation may still hold an operator after the execution has ended.
    plan_reservation.transfer_to_account();
    if let Some(probability) = worker.config.refusal_probability {
        memory.set_random_refusals(probability, rand::random());
    }

    let (event_sender, mut events) = mpsc::unbounded_channel();
    let partition = partition as u32;
    let spec = ExecutionSpec {
        execution_id,
        plan,
        peers,
        routing,
        partition,
        priority,
        user_id,
        user_priority,
        results,
    };
    let execution = worker
        .get_executor()
        .start_execution(spec, memory, outputs, move |event| _ = event_sender.send(event));
    let report_metrics = || {
        let metrics = execution.get_metrics();
        worker.update_state(|state| state.handle_metrics(execution_id, metrics));
    };
    loop {
        tokio::select! {
            biased;
            command = commands.recv() => match command {
                Some(Some(command @ StageCommand::FinishReading)) => {
                    execution.handle_command(command);
                    report_metrics();
                }
                Some(Some(command)) => execution.handle_command(command),
                Some(None) => {
                    execution.release_dropped_roots();
                    execution.report_progress();
                    report_metrics();
                }
                None => return Ok(()),
            },
            Some(event) = events.recv() => {
                if matches!(event, StageEvent::Finished { .. } | StageEvent::Failed { .. }) {
                    report_metrics();
                }
                send_event(event);
            }
        }
    }
}
