//! Drives the endpoint with sockets and a timer.
//!
//! A worker that dials sends its own id and the id that it expects, and the other answers with a [`HandshakeResponse`].

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_link::{Connection, Link, Listener, SendQueue};
use plimsoll_memory::QueryMemory;
use plimsoll_protocol::execution::{Peer, WorkerId};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_spill::SpillSpace;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{DeliveryMonitor, convert_error, run_connection};
use crate::endpoint::{ConnectionHandle, Endpoint, MAX_FRAME_BYTES, TIMEOUT_TICK_COUNT};
use crate::outbox::OutboxCore;
use crate::wire::HandshakeResponse;
use crate::{ExchangeId, Inbox, Outbox, TransportMetrics};

/// Bounds the memory of handshakes, and the burst when every worker dials every other.
const MAX_CONCURRENT_DIALS: usize = 8;
const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// Bounds the unreserved memory of reloading overflows: one extent for each.
const MAX_CONCURRENT_RELOADS: usize = 2;
/// The first and the longest interval at which a socket's send queue is polled. The kernel offers no notification.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct TransportConfig {
    pub worker_id: WorkerId,
    pub listen_address: SocketAddr,
    pub link: Link,
    /// The limit on the kernel memory of exchange sockets and the frames in their buffers.
    pub socket_bytes: usize,
    pub max_connection_count: usize,
    /// How long a peer may take to accept a connection, or stay silent while it owes a reply.
    pub peer_timeout: Duration,
    /// Tests turn it off to confine every outbox and inbox to its minimum reservation.
    pub may_borrow: bool,
}

impl TransportConfig {
    pub fn new(worker_id: WorkerId, listen_address: SocketAddr, link: Link) -> Self {
        Self {
            worker_id,
            listen_address,
            link,
            socket_bytes: 8 << 20,
            max_connection_count: usize::MAX,
            peer_timeout: Duration::from_secs(10),
            may_borrow: true,
        }
    }
}

type DialFunction = Box<dyn Fn(Peer, ConnectionHandle) + Send + Sync>;

/// The endpoint behind its lock, shared by outboxes, inboxes and connections.
pub(crate) struct Hub {
    pub(crate) worker_id: WorkerId,
    pub(crate) may_borrow: bool,
    endpoint: Mutex<Endpoint>,
    dial: DialFunction,
}

impl Hub {
    pub(crate) fn new(
        worker_id: WorkerId,
        socket_bytes: usize,
        max_connection_count: usize,
        may_borrow: bool,
        dial: DialFunction,
    ) -> Self {
        Self {
            worker_id,
            may_borrow,
            endpoint: Mutex::new(Endpoint::new(worker_id, socket_bytes, max_connection_count)),
            dial,
        }
    }

    /// Runs `update` under the lock, and then performs its effects.
    pub(crate) fn update<T>(&self, update: impl FnOnce(&mut Endpoint) -> T) -> T {
        let mut endpoint = self.endpoint.lock();
        let result = update(&mut endpoint);
        let effects = endpoint.take_effects();
        drop(endpoint);
        // They precede the wake-ups, so that a writer finds the grant and the announcement together.
        for (staged_pages, destination) in effects.reciprocations {
            staged_pages.upgrade().inspect(|staged_pages| staged_pages.seal_early(destination));
        }
        effects.wakeups.iter().for_each(|wakeup| wakeup.notify_waiters());
        effects.dials.into_iter().for_each(|(peer, handle)| (self.dial)(peer, handle));
        result
    }
}

/// One worker's end of all exchanges. Dropping it closes the listener and every connection.
pub struct Transport {
    network: Arc<Network>,
    address: SocketAddr,
}

impl Transport {
    /// Starts listening. All network tasks run on the Tokio runtime within which this is called.
    pub fn bind(config: TransportConfig) -> Result<Arc<Self>> {
        let TransportConfig {
            worker_id,
            listen_address,
            link,
            socket_bytes,
            max_connection_count,
            peer_timeout,
            may_borrow,
        } = config;
        let link =
            link.with_socket_buffer_bytes(2 * MAX_FRAME_BYTES as u32).with_handshake_timeout(peer_timeout);
        let listener = link.listen(listen_address)?;
        let address = listener.get_address();
        let network = Arc::new_cyclic(|network: &Weak<Network>| {
            let network = network.clone();
            let dial = Box::new(move |peer, handle| {
                if let Some(network) = network.upgrade() {
                    network.spawn(network.clone().run_dialed_connection(peer, handle));
                }
            });
            Network {
                hub: Arc::new(Hub::new(worker_id, socket_bytes, max_connection_count, may_borrow, dial)),
                link,
                peer_timeout,
                dial_permits: Semaphore::new(MAX_CONCURRENT_DIALS),
                reload_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_RELOADS)),
                runtime: Handle::current(),
                stopped: CancellationToken::new(),
            }
        });
        network.spawn(network.clone().accept_connections(listener));
        network.spawn(network.clone().run_timer());
        Ok(Arc::new(Self { network, address }))
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_metrics(&self) -> TransportMetrics {
        self.network.hub.update(|endpoint| endpoint.get_metrics())
    }

    /// Must be called before any sender of the exchange pushes. It reserves [`crate::get_inbox_minimum_bytes`],
    /// which should be an unused part of the query's minimum.
    pub fn open_inbox(
        &self,
        exchange_id: ExchangeId,
        sender_count: usize,
        memory: &QueryMemory,
        space: &SpillSpace,
    ) -> Result<Inbox> {
        Inbox::open(self.network.hub.clone(), exchange_id, sender_count, memory, space)
    }

    /// `destinations` must be distinct workers. It reserves [`crate::get_outbox_minimum_bytes`], which
    /// should be an unused part of the query's minimum.
    pub fn open_outbox(
        &self,
        exchange_id: ExchangeId,
        destinations: &[Peer],
        memory: &QueryMemory,
        space: &SpillSpace,
    ) -> Result<Outbox> {
        let mut outbox = Outbox::open(self.network.hub.clone(), exchange_id, destinations, memory, space)?;
        let task = self.network.runtime.spawn(self.network.clone().run_outbox_task(outbox.state.clone()));
        outbox.background_task = Some(AbortOnDropHandle::new(task));
        Ok(outbox)
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.network.stopped.cancel();
    }
}

struct Network {
    hub: Arc<Hub>,
    link: Link,
    peer_timeout: Duration,
    dial_permits: Semaphore,
    reload_permits: Arc<Semaphore>,
    runtime: Handle,
    stopped: CancellationToken,
}

impl Network {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // The box keeps the wrapper from holding a second copy of the task's state.
        self.runtime.spawn(self.stopped.clone().run_until_cancelled_owned(Box::pin(task)));
    }

    async fn run_timer(self: Arc<Self>) {
        let mut interval = tokio::time::interval(self.peer_timeout / TIMEOUT_TICK_COUNT);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.hub.update(Endpoint::handle_tick);
        }
    }

    async fn run_outbox_task(self: Arc<Self>, outbox: Arc<OutboxCore>) {
        let reload = async {
            while outbox.wait_for_reload().await.is_ok() {
                let (task_outbox, permit) =
                    (outbox.clone(), self.reload_permits.clone().acquire_owned().await);
                let task = tokio::task::spawn_blocking(move || {
                    task_outbox.reload();
                    drop(permit);
                });
                if let Err(error) = task.await
                    && error.is_panic()
                {
                    outbox
                        .status
                        .set_failure(error!(Internal, "reloading an exchange's backlog panicked"), None);
                    return;
                }
            }
        };
        tokio::join!(reload, outbox.seal_lingering_pages());
    }

    async fn accept_connections(self: Arc<Self>, mut listener: Listener) {
        loop {
            let (stream, _) = listener.accept().await;
            self.spawn(self.clone().run_accepted_connection(stream));
        }
    }

    async fn run_accepted_connection(self: Arc<Self>, mut stream: Connection) {
        let Ok(Ok(ids)) = timeout(self.peer_timeout, stream.read_u128()).await else { return };
        let (dialer_id, expected_id) = (WorkerId((ids >> 64) as u64), WorkerId(ids as u64));
        let decision = match expected_id == self.hub.worker_id && dialer_id != expected_id {
            true => self.hub.update(|endpoint| endpoint.accept_connection(dialer_id)),
            false => Err(HandshakeResponse::WrongWorker),
        };
        let response = decision.as_ref().err().copied().unwrap_or(HandshakeResponse::Accepted);
        let result = write_and_flush(&mut stream, &[response as u8]).await;
        if let Ok(handle) = decision {
            run_connection(&self.hub, &handle, async { result.map(|()| attach_monitor(stream)) }).await;
        }
    }

    async fn run_dialed_connection(self: Arc<Self>, peer: Peer, handle: ConnectionHandle) {
        run_connection(&self.hub, &handle, Box::pin(self.dial(&peer, &handle))).await;
    }

    /// Each step has its own timeout, because on an overloaded cluster the sum of the steps proves no fault.
    async fn dial(&self, peer: &Peer, handle: &ConnectionHandle) -> Result<(Connection, SendQueue)> {
        let (address, peer_timeout) = (peer.exchange_address, self.peer_timeout);
        let ids = u128::from(self.hub.worker_id.0) << 64 | u128::from(peer.worker_id.0);
        // A peer that still holds a dead connection rejects the dial until its own timeout has passed.
        for _ in 0..=2 * peer_timeout.as_millis() / REDIAL_DELAY.as_millis() {
            let permit = self.dial_permits.acquire().await;
            self.hub.update(|endpoint| endpoint.begin_dial(handle))?;
            let mut stream = self.link.connect(address).await?;
            write_and_flush(&mut stream, &ids.to_be_bytes()).await?;
            let response = timeout(peer_timeout, stream.read_u8())
                .await
                .map_err(|_| error!(ConnectionFailure, "no answer from {address} within {peer_timeout:?}"))?
                .map_err(convert_error)?;
            if response == HandshakeResponse::Accepted as u8 {
                self.hub.update(|endpoint| endpoint.establish_connection(handle))?;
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
