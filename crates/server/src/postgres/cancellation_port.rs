//! Keeps the port of a stopping coordinator open only while a request runs.
//!
//! A cancel request needs a new connection, which cannot be told from a login before it is accepted. But libpq and TCP
//! load balancers try another address only if the connection is refused.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

use super::PostgresServer;
use crate::bind_listener;

/// Closing the port resets the connections in their handshake, so it stays open between the requests of a transaction.
const CLOSING_DELAY: Duration = Duration::from_secs(1);

pub struct CancellationPort {
    state: watch::Sender<PortState>,
}

struct PortState {
    request_count: usize,
    is_open: bool,
}

/// Counts a session's request until it is dropped.
pub struct RequestGuard(watch::Sender<PortState>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.send_modify(|state| state.request_count -= 1);
    }
}

impl CancellationPort {
    pub fn new() -> Self {
        Self { state: watch::Sender::new(PortState { request_count: 0, is_open: true }) }
    }

    /// Completes once the port is open for the cancellation of a new request.
    pub async fn register_request(&self) -> RequestGuard {
        self.state.send_modify(|state| state.request_count += 1);
        let guard = RequestGuard(self.state.clone());
        self.wait_for_state(|state| state.is_open).await;
        guard
    }

    /// Accepts connections to `address` while requests run, until `server` has no session. Logins are refused.
    pub async fn serve_requests(
        &self,
        server: &Arc<PostgresServer>,
        listener: TcpListener,
        address: SocketAddr,
    ) {
        let (mut listener, mut closing_delay) = (Some(listener), Duration::ZERO);
        loop {
            // Closing the port resets the connections in its backlog, so those are accepted first.
            let accepting =
                OptionFuture::from(listener.as_ref().map(|listener| server.accept_clients(listener)));
            tokio::select! {
                biased;
                Some(()) = accepting => {}
                () = server.sessions.wait() => return,
                () = self.wait_until_unused(closing_delay) => {}
            }
            drop(listener);
            tokio::select! {
                () = server.sessions.wait() => return,
                () = self.wait_for_state(|state| state.request_count > 0) => {}
            }
            // The next coordinator may have bound the address meanwhile.
            let binding = bind_listener(address, "--port");
            listener = binding
                .inspect_err(|error| tracing::warn!(%error, "cancel requests cannot be accepted"))
                .ok()
                .map(|(listener, _)| listener);
            closing_delay = CLOSING_DELAY;
            self.state.send_modify(|state| state.is_open = true);
        }
    }

    /// Marks the port as closed once no request has run for `delay`, or for [`CLOSING_DELAY`] if one runs meanwhile.
    async fn wait_until_unused(&self, mut delay: Duration) {
        let mut changes = self.state.subscribe();
        loop {
            let has_changed = !delay.is_zero() && timeout(delay, changes.changed()).await.is_ok();
            let mark_closed = |state: &mut PortState| {
                state.is_open = state.request_count > 0;
                !state.is_open
            };
            if !has_changed && self.state.send_if_modified(mark_closed) {
                return;
            }
            delay = CLOSING_DELAY;
        }
    }

    async fn wait_for_state(&self, condition: fn(&PortState) -> bool) {
        _ = self.state.subscribe().wait_for(condition).await;
    }
}
