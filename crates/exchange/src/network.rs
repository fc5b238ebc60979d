//! The tasks that drive the endpoint with sockets and a timer.
//!
//! A worker that dials sends its own id, the id that it expects and the stripe, and the other answers with a
//! [`HandshakeResponse`]. A connection of [`TRANSFER_STRIPE`] belongs to the partition cache instead of the endpoint.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_link::{Connection, Link, Listener, SendQueue};
use plimsoll_protocol::exchange::MAX_FRAME_BYTES;
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::{Result, bail, error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::TransportConfig;
use crate::connection::{DeliveryMonitor, convert_error, run_connection};
use crate::endpoint::{ConnectionHandle, ConnectionId, Endpoint, TIMEOUT_TICK_COUNT};
use crate::outbox::OutboxCore;
use crate::shared_endpoint::SharedEndpoint;
use crate::wire::HandshakeResponse;

/// A worker with few peers gives up on one after this long. Each further peer adds to the timeout, because some
/// healthy connection out of very many is always late.
const MIN_PEER_TIMEOUT: Duration = Duration::from_millis(2400);
const TIMEOUT_PER_PEER: Duration = Duration::from_millis(40);
/// Bounds the memory of handshakes, and the burst when every worker dials every other.
const MAX_CONCURRENT_DIALS: usize = 8;
const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// Bounds the unreserved memory of reloading overflows: one extent for each.
const MAX_CONCURRENT_RELOADS: usize = 2;
/// The first and the longest interval at which a socket's send queue is polled. The kernel offers no notification.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const TRANSFER_STRIPE: u8 = u8::MAX;
/// Bounds the memory of the transfers' connections that wait for their turn. Further ones are closed.
const MAX_QUEUED_TRANSFER_COUNT: usize = 64;

pub(crate) struct Network {
    pub(crate) endpoint: Arc<SharedEndpoint>,
    link: Link,
    /// Its small socket buffers bound the bytes in flight, which credit does for exchanges.
    transfer_link: Link,
    peer_timeout: Duration,
    /// See [`crate::Transport::set_min_peer_timeout`].
    pub(crate) min_peer_timeout: Mutex<Duration>,
    dial_permits: Semaphore,
    reload_permits: Arc<Semaphore>,
    transfer_sender: mpsc::Sender<Connection>,
    pub(crate) transfer_receiver: tokio::sync::Mutex<mpsc::Receiver<Connection>>,
    pub(crate) runtime: Handle,
    pub(crate) stopped: CancellationToken,
}

impl Network {
    pub(crate) fn start_listening(config: TransportConfig) -> Result<(Arc<Self>, SocketAddr)> {
        let TransportConfig { worker_id, listen_address, link, limits, peer_timeout } = config;
        let transfer_link = link.clone();
        let link = link.with_unsent_limit(2 * MAX_FRAME_BYTES as u32).with_handshake_timeout(peer_timeout);
        let listener = link.listen(listen_address)?;
        let address = listener.get_address();
        let network = Arc::new_cyclic(|network: &Weak<Network>| {
            let network = network.clone();
            let dial = Box::new(move |peer, handle| {
                if let Some(network) = network.upgrade() {
                    network.spawn_task(network.clone().run_dialed_connection(peer, handle));
                }
            });
            let (transfer_sender, transfer_receiver) = mpsc::channel(MAX_QUEUED_TRANSFER_COUNT);
            Network {
                transfer_link,
                transfer_sender,
                transfer_receiver: transfer_receiver.into(),
                endpoint: Arc::new(SharedEndpoint::new(worker_id, limits, dial)),
                link,
                peer_timeout,
                min_peer_timeout: Mutex::default(),
                dial_permits: Semaphore::new(MAX_CONCURRENT_DIALS),
                reload_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_RELOADS)),
                runtime: Handle::current(),
                stopped: CancellationToken::new(),
            }
        });
        network.spawn_task(network.clone().accept_connections(listener));
        network.spawn_task(network.clone().run_timer());
        Ok((network, address))
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        // The box keeps the wrapper from holding a second replica of the task's state.
        self.runtime.spawn(self.stopped.clone().run_until_cancelled_owned(Box::pin(task)));
    }

    fn compute_peer_timeout(&self) -> Duration {
        let peer_count = self.endpoint.update_state(|endpoint| endpoint.get_metrics().connection_count);
        let timeout = MIN_PEER_TIMEOUT + TIMEOUT_PER_PEER * peer_count as u32;
        timeout.max(*self.min_peer_timeout.lock()).min(self.peer_timeout)
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.compute_peer_timeout() / TIMEOUT_TICK_COUNT).await;
            self.endpoint.update_state(Endpoint::handle_tick);
        }
    }

    pub(crate) async fn run_outbox_task(self: Arc<Self>, outbox: Arc<OutboxCore>) {
        let reload = async {
            while outbox.wait_for_reload().await.is_ok() {
                let (task_outbox, permit) =
                    (outbox.clone(), self.reload_permits.clone().acquire_owned().await);
                let task = tokio::task::spawn_blocking(move || {
                    task_outbox.reload_extent();
                    drop(permit);
                });
                if let Err(error) = task.await
                    && error.is_panic()
                {
                    outbox.status.set_failure(error!(Internal, "reloading an exchange's backlog panicked"));
                    return;
                }
            }
        };
        tokio::join!(reload, outbox.seal_lingering_pages());
    }

    async fn accept_connections(self: Arc<Self>, mut listener: Listener) {
        loop {
            let (stream, _) = listener.accept().await;
            self.spawn_task(self.clone().run_accepted_connection(stream));
        }
    }

    async fn run_accepted_connection(self: Arc<Self>, mut stream: Connection) {
        let mut request = [0; 17];
        let Ok(Ok(_)) = timeout(self.peer_timeout, stream.read_exact(&mut request)).await else { return };
        let [ids @ .., stripe] = request;
        let ids = u128::from_be_bytes(ids);
        let (dialer_id, expected_id) = (WorkerId((ids >> 64) as u64), WorkerId(ids as u64));
        if stripe == TRANSFER_STRIPE && expected_id == self.endpoint.worker_id {
            if write_and_flush(&mut stream, &[HandshakeResponse::Accepted as u8]).await.is_ok() {
                _ = self.transfer_sender.try_send(stream);
            }
            return;
        }
        let decision = match expected_id == self.endpoint.worker_id && dialer_id != expected_id {
            true => self.endpoint.update_state(|endpoint| {
                endpoint.accept_connection(ConnectionId { worker_id: dialer_id, stripe })
            }),
            false => Err(HandshakeResponse::WrongWorker),
        };
        let response = decision.as_ref().err().copied().unwrap_or(HandshakeResponse::Accepted);
        let result = write_and_flush(&mut stream, &[response as u8]).await;
        if let Ok(handle) = decision {
            run_connection(&self.endpoint, &handle, async { result.map(|()| attach_monitor(stream)) }).await;
        }
    }

    async fn run_dialed_connection(self: Arc<Self>, peer: Peer, handle: ConnectionHandle) {
        run_connection(&self.endpoint, &handle, Box::pin(self.dial_peer(&peer, &handle))).await;
    }

    /// Each step has its own timeout, because on an overloaded cluster the sum of the steps proves no fault.
    async fn open_connection(&self, peer: &Peer, stripe: u8) -> Result<(Connection, u8)> {
        let (address, peer_timeout) = (peer.exchange_address, self.compute_peer_timeout());
        let ids = u128::from(self.endpoint.worker_id.0) << 64 | u128::from(peer.worker_id.0);
        let link = if stripe == TRANSFER_STRIPE { &self.transfer_link } else { &self.link };
        let build_timeout_error =
            |_| error!(ConnectionFailure, "no answer from {address} within {peer_timeout:?}");
        let mut stream =
            timeout(peer_timeout, link.connect(address)).await.map_err(build_timeout_error)??;
        write_and_flush(&mut stream, &[&ids.to_be_bytes()[..], &[stripe]].concat()).await?;
        let response = timeout(peer_timeout, stream.read_u8()).await.map_err(build_timeout_error)?;
        Ok((stream, response.map_err(convert_error)?))
    }

    pub(crate) async fn dial_transfer(&self, peer: &Peer) -> Result<Connection> {
        let (stream, response) = self.open_connection(peer, TRANSFER_STRIPE).await?;
        if response != HandshakeResponse::Accepted as u8 {
            bail!(ConnectionFailure, "another process listens on {}", peer.exchange_address);
        }
        Ok(stream)
    }

    async fn dial_peer(&self, peer: &Peer, handle: &ConnectionHandle) -> Result<(Connection, SendQueue)> {
        let address = peer.exchange_address;
        // A peer that still holds a dead connection rejects the dial until its own timeout has passed.
        for _ in 0..=2 * self.peer_timeout.as_millis() / REDIAL_DELAY.as_millis() {
            let permit = self.dial_permits.acquire().await;
            self.endpoint.update_state(|endpoint| endpoint.begin_dial(handle))?;
            let (stream, response) = self.open_connection(peer, handle.id.stripe).await?;
            if response == HandshakeResponse::Accepted as u8 {
                self.endpoint.update_state(|endpoint| endpoint.establish_connection(handle))?;
                return Ok(attach_monitor(stream));
            }
            if response == HandshakeResponse::TooManyPeers as u8 {
                bail!(ConnectionFailure, "the --memory-cap of {address} allows no further connection");
            }
            if response != HandshakeResponse::Duplicate as u8 {
                bail!(ConnectionFailure, "another process listens on {address}");
            }
            drop((permit, stream));
            tokio::time::sleep(REDIAL_DELAY).await;
        }
        bail!(ConnectionFailure, "{address} rejects every connection as a duplicate, but makes none itself")
    }
}

fn attach_monitor(stream: Connection) -> (Connection, SendQueue) {
    let monitor = SendQueue::new(&stream);
    (stream, monitor)
}

impl DeliveryMonitor for SendQueue {
    async fn wait_for_delivery(&self) -> std::io::Result<()> {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            if self.is_empty()? {
                return Ok(());
            }
            interval = (2 * interval).min(MAX_POLL_INTERVAL);
        }
    }
}

async fn write_and_flush(stream: &mut Connection, bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).await.map_err(convert_error)?;
    stream.flush().await.map_err(convert_error)
}
