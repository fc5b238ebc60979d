//! The PostgreSQL protocol.
//!
//! pgwire supplies the messages, TLS negotiation and SCRAM. The message loop is ours, because it reads the
//! socket while a statement runs, limits message sizes, and writes rows that were encoded in bulk.

mod cancellation_port;
mod connection;
mod copy_input;
mod delivery;
mod described_columns;
mod extended;
mod portals;
mod startup;
mod wire;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_session::{Identity, Interrupt, Service};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::cancellation_port::CancellationPort;
use crate::CoordinatorConfig;
use crate::connection_limits::ConnectionLimits;
use crate::tls::CertificateSource;

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What other connections need to cancel a session's statement.
struct Backend {
    secret: i32,
    identity: Identity,
    /// That of the latest request.
    interrupt: Interrupt,
}

pub struct PostgresServer {
    service: Arc<Service>,
    certificates: Option<CertificateSource>,
    is_tls_required: bool,
    limits: ConnectionLimits,
    /// By the process id that the client was told, which is random.
    backends: Mutex<HashMap<i32, Backend>>,
    connection_permits: Arc<Semaphore>,
    draining: CancellationToken,
    cancellation_port: CancellationPort,
    /// Fires when the drain has closed the port permanently.
    listener_closed: CancellationToken,
    /// Fires when the timeout of the drain has passed.
    terminating: CancellationToken,
    tasks: TaskTracker,
    sessions: TaskTracker,
}

/// A session's entry in [`PostgresServer::backends`].
struct Registration {
    server: Arc<PostgresServer>,
    backend_pid: i32,
    secret: i32,
    _session_token: TaskTrackerToken,
}

impl Registration {
    fn start_request(&self, timeout: Option<Duration>) -> Interrupt {
        let interrupt = Interrupt::new(timeout);
        self.server
            .backends
            .lock()
            .entry(self.backend_pid)
            .and_modify(|backend| backend.interrupt = interrupt.clone());
        interrupt
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.server.backends.lock().remove(&self.backend_pid);
    }
}

fn build_shutdown_error() -> Error {
    error!(Shutdown, "terminating connection because the coordinator is shutting down")
}

impl PostgresServer {
    pub fn new(
        service: Arc<Service>,
        config: &CoordinatorConfig,
        limits: ConnectionLimits,
        certificates: Option<CertificateSource>,
    ) -> Self {
        Self {
            service,
            certificates,
            is_tls_required: config.is_tls_required(),
            limits,
            backends: Mutex::default(),
            connection_permits: Arc::new(Semaphore::new(limits.session_count + limits.login_count)),
            draining: CancellationToken::new(),
            cancellation_port: CancellationPort::new(),
            listener_closed: CancellationToken::new(),
            terminating: CancellationToken::new(),
            tasks: TaskTracker::new(),
            sessions: TaskTracker::new(),
        }
    }

    pub async fn accept_clients(self: &Arc<Self>, listener: &TcpListener) {
        loop {
            let permit = self.connection_permits.clone().acquire_owned().await;
            match listener.accept().await {
                Ok((socket, _)) => {
                    self.tasks.spawn(startup::serve_client(self.clone(), socket).map(|_| drop(permit)));
                }
                Err(source) => {
                    tracing::warn!("cannot accept a client: {source}");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Completes when all connections have closed, which each does when it is idle outside a transaction.
    pub async fn drain(self: &Arc<Self>, listener: TcpListener, address: SocketAddr) {
        self.draining.cancel();
        self.sessions.close();
        self.tasks.close();
        self.cancellation_port.serve_requests(self, listener, address).await;
        self.listener_closed.cancel();
        self.tasks.wait().await;
    }

    /// Interrupts all statements, and closes each session that has no commit to confirm.
    pub fn terminate_sessions(&self) {
        self.terminating.cancel();
        self.backends.lock().values().for_each(|backend| backend.interrupt.trigger(build_shutdown_error()));
    }

    fn register_session(self: &Arc<Self>, identity: &Identity) -> Result<Registration> {
        let mut backends = self.backends.lock();
        if backends.len() >= self.limits.session_count {
            return Err(self.limits.build_session_error());
        }
        self.service.check_connection_limits(identity, backends.values().map(|backend| &backend.identity))?;
        let (mut backend_pid, secret) = (0, rand::random());
        while backend_pid == 0 || backends.contains_key(&backend_pid) {
            backend_pid = rand::random_range(1..i32::MAX);
        }
        backends.insert(
            backend_pid,
            Backend { secret, identity: identity.clone(), interrupt: Interrupt::default() },
        );
        Ok(Registration { server: self.clone(), backend_pid, secret, _session_token: self.sessions.token() })
    }

    /// Returns whether the session exists and `is_permitted` accepts it.
    fn cancel_statement(&self, backend_pid: i32, is_permitted: impl Fn(&Backend) -> bool) -> bool {
        let backends = self.backends.lock();
        let backend = backends.get(&backend_pid).filter(|backend| is_permitted(backend));
        backend
            .inspect(|backend| {
                backend.interrupt.trigger(error!(Cancelled, "canceling statement due to user request"))
            })
            .is_some()
    }
}
