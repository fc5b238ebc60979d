//! The worker's start-up, and its side of the control protocol.

mod claims;
mod config;
mod connection;
mod cpu_times;
mod execution_task;
mod health_checks;
mod manifests;
mod node;
mod preemption;
mod slots;
mod speed_meter;
pub mod state;
mod transfers;
mod worker;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use config::WorkerConfig;
use futures::FutureExt;
use plimsoll_memory::{BoundedHeap, CapBudget};
use plimsoll_protocol::control::TICK_INTERVAL;
use plimsoll_protocol::{Result, error};
use speed_meter::SpeedMeter;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::MissedTickBehavior;
use worker::Worker;

use crate::aborts;

/// Runs a worker until it has drained after SIGTERM. The process must allocate from [`BoundedHeap`].
pub fn run_worker(config: WorkerConfig) -> Result<()> {
    let convert_error = |source: std::io::Error| error!(Io, "cannot start the worker: {source}");
    let thread_count = config.get_thread_count();
    let budget = CapBudget::compute(config.memory_cap.as_u64() as usize, thread_count)?
        .add_connection_bytes(config.link.get_tls_connection_bytes());
    plimsoll_memory::check_cgroup_limit(budget.cap_bytes)?;
    BoundedHeap.set_limit(budget.heap_limit_bytes);
    if let Some(tolerance) = config.audit_memory {
        budget.enable_audit(tolerance.as_u64() as usize);
    }
    // Each peer takes a socket, and each spill segment a file.
    plimsoll_link::raise_file_limit()?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .thread_name("network")
        .worker_threads(plimsoll_exchange::get_network_thread_count(thread_count))
        .max_blocking_threads(2 * thread_count + 2)
        // Unlike `on_thread_start`, this leaves out the blocking threads.
        .on_thread_park(cpu_times::register_network_thread)
        .enable_all()
        .build()
        .map_err(convert_error)?;
    let outcome = runtime.block_on(async {
        let mut termination = signal(SignalKind::terminate()).map_err(convert_error)?;
        let worker = Worker::new(config, budget)?;
        let wakeups = signal(SignalKind::from_raw(aborts::WAKEUP_SIGNAL)).map_err(convert_error)?;
        tokio::spawn(report_abort(worker.clone(), wakeups).boxed());
        aborts::install_handlers(worker.config.abort_user.as_deref());
        if let Some(port) = worker.config.health_port {
            let listener = tokio::net::TcpListener::bind(SocketAddr::new(worker.config.listen, port)).await;
            let listener =
                listener.map_err(|source| error!(Io, "cannot listen on --health-port {port}: {source}"))?;
            tokio::spawn(health_checks::serve_health_checks(worker.clone(), listener).boxed());
        }
        for address in &worker.config.coordinator {
            tokio::spawn(connection::maintain_connection(worker.clone(), address.clone()));
        }
        tokio::spawn(transfers::run_orders(worker.clone()).boxed());
        for _ in 0..transfers::SENDER_COUNT {
            tokio::spawn(transfers::answer_requests(worker.clone()).boxed());
        }
        // On a networking thread, so that heartbeats stop if that thread is stuck.
        tokio::spawn(run_ticks(worker.clone()));
        termination.recv().await;
        drain(&worker).await;
        Ok(())
    });
    // A thread that is stuck on a disk must not delay the exit.
    runtime.shutdown_background();
    outcome
}

async fn run_ticks(worker: Arc<Worker>) {
    let (mut ticks, mut meter) = (tokio::time::interval(TICK_INTERVAL), SpeedMeter::default());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let status = worker.measure_status();
        worker.update_state(|state| state.handle_tick(status));
        worker.update_peer_timeout();
        worker.partition_cache.start_maintenance();
        worker.report_metrics();
        worker.report_speeds(&mut meter);
    }
}

/// A coordinator confirms the report by closing its connection.
async fn report_abort(worker: Arc<Worker>, mut wakeups: Signal) {
    while wakeups.recv().await.is_some() && !aborts::is_aborting() {}
    worker.update_state(|state| state.report_abort(aborts::find_suspect()));
    while worker.has_connection() {
        tokio::time::sleep(aborts::POLL_INTERVAL).await;
    }
    aborts::allow_abort();
}

async fn drain(worker: &Arc<Worker>) {
    let timeout = Duration::from_secs(worker.config.drain_timeout.into());
    tracing::info!(?timeout, "draining");
    worker.draining.cancel();
    let status = worker.measure_status();
    worker.update_state(|state| state.set_status(status));
    // An idle worker would otherwise exit before it has sent that status, which coordinators count as a crash.
    let status_delivery = tokio::time::sleep(TICK_INTERVAL);
    let handover = tokio::time::timeout(timeout, worker.pieces_released.cancelled());
    let (outcome, (), _) =
        tokio::join!(tokio::time::timeout(timeout, worker.drained.cancelled()), status_delivery, handover);
    if outcome.is_err() {
        tracing::warn!("--drain-timeout has passed; the remaining queries will be retried on other workers");
    }
}
