//! The worker's handle on the network, through which it opens outboxes and inboxes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_link::{Connection, Link};
use plimsoll_memory::QueryMemory;
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{ExecutionId, Peer, QueryClass, WorkerId};
use plimsoll_spill::SpillSpace;
use tokio_util::task::AbortOnDropHandle;

use crate::network::Network;
use crate::{ExchangeId, Inbox, Outbox, OutboxReservation, TransportLimits, TransportMetrics};

pub struct TransportConfig {
    pub worker_id: WorkerId,
    pub listen_address: SocketAddr,
    pub link: Link,
    pub limits: TransportLimits,
    /// The longest that a peer may take to accept a connection, or stay silent while it owes a reply.
    pub peer_timeout: Duration,
}

impl TransportConfig {
    pub fn new(worker_id: WorkerId, listen_address: SocketAddr, link: Link) -> Self {
        Self {
            worker_id,
            listen_address,
            link,
            limits: TransportLimits::default(),
            peer_timeout: Duration::from_secs(10),
        }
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
        let (network, address) = Network::start_listening(config)?;
        Ok(Arc::new(Self { network, address }))
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_metrics(&self) -> TransportMetrics {
        self.network.endpoint.update_state(|endpoint| endpoint.get_metrics())
    }

    /// Lets a peer be silent for `timeout`, up to [`TransportConfig::peer_timeout`], however few peers there are.
    pub fn set_min_peer_timeout(&self, timeout: Duration) {
        *self.network.min_peer_timeout.lock() = timeout;
    }

    /// Opens a connection outside all exchanges, which `peer` gets from [`Self::accept_transfer`].
    pub async fn dial_transfer(&self, peer: &Peer) -> Result<Connection> {
        self.network.dial_transfer(peer).await
    }

    pub async fn accept_transfer(&self) -> Connection {
        self.network.transfer_receiver.lock().await.recv().await.expect("the network holds the sender")
    }

    /// Applies to the execution's open outboxes and inboxes.
    pub fn set_class(&self, execution_id: ExecutionId, class: QueryClass) {
        self.network.endpoint.update_state(|endpoint| endpoint.set_class(execution_id, class));
    }

    /// Must be called before any sender of the exchange pushes. It reserves `get_inbox_minimum_bytes`,
    /// which should be an unused part of the query's minimum.
    pub fn open_inbox(
        &self,
        exchange_id: ExchangeId,
        sender_count: usize,
        memory: &QueryMemory,
        space: &SpillSpace,
    ) -> Result<Inbox> {
        Inbox::open(self.network.endpoint.clone(), exchange_id, sender_count, memory, space)
    }

    /// `destinations` must be distinct workers. It reserves `get_outbox_minimum_bytes`, which
    /// should be an unused part of the query's minimum.
    pub fn open_outbox(
        &self,
        exchange_id: ExchangeId,
        destinations: &[Peer],
        memory: &QueryMemory,
        space: &SpillSpace,
    ) -> Result<Outbox> {
        let reservation = self.reserve_outbox(destinations.len(), memory)?;
        self.open_reserved_outbox(exchange_id, destinations, reservation, space)
    }

    /// Does the first half of [`Self::open_outbox`], before the destinations are known.
    pub fn reserve_outbox(
        &self,
        max_destination_count: usize,
        memory: &QueryMemory,
    ) -> Result<OutboxReservation> {
        OutboxReservation::new(&self.network.endpoint, max_destination_count, memory)
    }

    pub fn open_reserved_outbox(
        &self,
        exchange_id: ExchangeId,
        destinations: &[Peer],
        reservation: OutboxReservation,
        space: &SpillSpace,
    ) -> Result<Outbox> {
        let mut outbox =
            Outbox::open(self.network.endpoint.clone(), exchange_id, destinations, reservation, space)?;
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
