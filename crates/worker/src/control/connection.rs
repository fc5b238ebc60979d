//! The connection to one coordinator, which is opened again whenever it is lost.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_link::Channel;
use plimsoll_protocol::control::{Greeting, LEASE_TICK_COUNT, TICK_INTERVAL};
use plimsoll_protocol::{Error, Result, error};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::worker::Worker;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);

pub async fn maintain_connection(worker: Arc<Worker>, address: String) {
    let mut delay = MIN_RECONNECT_DELAY;
    let (mut last_error, mut was_reset) = (None, false);
    while !crate::aborts::is_aborting() {
        let registered =
            tokio::time::timeout(TICK_INTERVAL * LEASE_TICK_COUNT, register(&worker, &address, was_reset))
                .await;
        let error = match registered.unwrap_or_else(|_| Err(error!(ConnectionFailure, "no answer"))) {
            Ok(channel) => {
                tracing::info!(coordinator = address, "registered");
                (delay, last_error) = (MIN_RECONNECT_DELAY, None);
                let error = serve_coordinator(&worker, channel).await;
                was_reset = error.is_some();
                error.unwrap_or_else(|| error!(ConnectionFailure, "the lease expired"))
            }
            Err(error) => error,
        };
        if last_error.as_ref() != Some(&error) {
            tracing::warn!(coordinator = address, %error, "not connected; reconnecting");
        }
        last_error = Some(error);
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(TICK_INTERVAL);
    }
}

async fn register(worker: &Worker, address: &str, was_reset: bool) -> Result<Channel> {
    let resolved = tokio::net::lookup_host(address).await;
    let mut connection = Err(error!(ConnectionFailure, "cannot resolve {address}"));
    for socket_address in resolved.into_iter().flatten() {
        if connection.is_err() {
            connection = worker.link.connect(socket_address).await;
        }
    }
    let mut channel = Channel::new(connection?);
    let greeting: Greeting = channel.receive().await?;
    worker.attach_store(&greeting.store_url).await?;
    channel.send(&worker.build_registration(was_reset)).await?;
    Ok(channel)
}

/// Returns why the connection ended, or `None` if its lease expired.
async fn serve_coordinator(worker: &Arc<Worker>, channel: Channel) -> Option<Error> {
    let (sender, frames) = mpsc::unbounded_channel();
    let closed = CancellationToken::new();
    let connection = worker.add_connection(sender, closed.clone().drop_guard());
    let exchange = channel.run(frames, |message| {
        worker.update_state(|state| match message {
            Some(message) => state.handle_message(connection, message, worker.start_time.elapsed()),
            None => state.handle_progress(connection),
        })
    });
    let error = closed.run_until_cancelled(exchange).await;
    worker.update_state(|state| state.remove_connection(connection));
    error
}
