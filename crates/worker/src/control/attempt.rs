//! The task that owns one attempt. Aborting the task cancels the attempt and closes its account.

use std::sync::Arc;

use bytes::Bytes;
use plimsoll_link::{decode_message, encode_message};
use plimsoll_memory::Usage;
use plimsoll_protocol::control::{AttemptStart, WorkerMessage};
use plimsoll_protocol::execution::{AttemptSpec, StageCommand, StageEvent};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::{Result, bail};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::worker::Worker;
use crate::execution::compute_poll_interval;

pub struct AttemptTask {
    /// `None` asks for the attempt's metrics.
    commands: mpsc::UnboundedSender<Option<StageCommand>>,
    _task: AbortOnDropHandle<()>,
}

impl AttemptTask {
    /// `frames` leads to the attempt's coordinator.
    pub fn spawn(
        worker: Arc<Worker>,
        start: AttemptStart,
        minimum_bytes: usize,
        frames: mpsc::UnboundedSender<Bytes>,
    ) -> Self {
        let (sender, commands) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let attempt_id = start.attempt_id;
            // The connection may have closed, in which case this task is about to be aborted.
            let send = |message| _ = frames.send(encode_message(&message));
            if let Err(error) = run_attempt(&worker, start, minimum_bytes, commands, send).await {
                send(WorkerMessage::Event(attempt_id, StageEvent::Failed { error, peer: None }));
            }
        });
        Self { commands: sender, _task: AbortOnDropHandle::new(task) }
    }

    pub fn send_command(&self, command: StageCommand) {
        _ = self.commands.send(Some(command));
    }

    pub fn report_metrics(&self) {
        _ = self.commands.send(None);
    }
}

async fn run_attempt(
    worker: &Worker,
    start: AttemptStart,
    minimum_bytes: usize,
    mut commands: mpsc::UnboundedReceiver<Option<StageCommand>>,
    send: impl Fn(WorkerMessage),
) -> Result<()> {
    let AttemptStart { attempt_id, plan, peers, mut priority, result, estimated_memory_bytes } = start;
    let Some(partition) = peers.iter().position(|peer| peer.worker_id == worker.peer.worker_id) else {
        bail!(
            ProtocolViolation,
            "worker {} is not among the attempt's workers",
            worker.peer.exchange_address
        );
    };
    // Until it starts, the attempt holds only its start message. No rows are sent to it meanwhile, because a
    // stage starts only after all of its consumers have.
    let message_bytes = minimum_bytes.min(plan.len() + size_of_val(&peers[..]));
    let memory = worker.pool.open_account(message_bytes, estimated_memory_bytes as usize, priority).await;
    let mut deferred_commands = Vec::new();
    while !memory.should_start(minimum_bytes - message_bytes) {
        match tokio::time::timeout(compute_poll_interval(peers.len()), commands.recv()).await {
            Ok(Some(Some(StageCommand::SetPriority(new_priority)))) => {
                priority = new_priority;
                memory.set_priority(priority);
            }
            Ok(Some(command)) => deferred_commands.extend(command),
            Ok(None) => return Ok(()),
            Err(_) => {}
        }
    }
    memory.raise_minimum(minimum_bytes - message_bytes).await;
    let mut plan_reservation = memory.create_reservation(Usage::State);
    assert!(
        plan_reservation.try_grow_guaranteed(minimum_bytes),
        "growth within the minimum is always granted"
    );
    let plan: Arc<QueryPlan> = Arc::new(memory.get_owner().run(|| decode_message(&{ plan }))?);
    plan_reservation.shrink_to(minimum_bytes.saturating_sub(plan.minimum_reservation_bytes as usize));
    if let Some(probability) = worker.config.refusal_probability {
        memory.set_random_refusals(probability, rand::random());
    }

    let (event_sender, mut events) = mpsc::unbounded_channel();
    let spec = AttemptSpec { attempt_id, plan, peers, partition: partition as u32, priority, result };
    let attempt =
        worker.get_executor().start_attempt(spec, memory, move |event| _ = event_sender.send(event));
    deferred_commands.into_iter().for_each(|command| attempt.handle_command(command));
    loop {
        tokio::select! {
            biased;
            command = commands.recv() => match command {
                Some(Some(command)) => attempt.handle_command(command),
                Some(None) => send(WorkerMessage::Metrics(attempt_id, attempt.get_metrics())),
                None => return Ok(()),
            },
            Some(event) = events.recv() => {
                if matches!(event, StageEvent::Finished { .. } | StageEvent::Failed { .. }) {
                    send(WorkerMessage::Metrics(attempt_id, attempt.get_metrics()));
                }
                send(WorkerMessage::Event(attempt_id, event));
            }
        }
    }
}
