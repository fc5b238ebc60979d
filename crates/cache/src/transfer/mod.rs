//! Copies pieces between workers as encoded blocks. The receiver has one connection at a time, to each source in turn.
//!
//! ```text
//! receiver                         source
//!   Request   ──────────────────▶
//!             ◀──────────────────  Description
//!             ◀──────────────────  Some((Stripe, checksum)), and then the stripe's bytes; repeated
//!             ◀──────────────────  None
//! ```
//!
//! Each end holds one stripe and one index in the pool, and abandons the transfer if a query needs that memory.

mod receive;
mod send;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_memory::{MemoryPool, QueryMemory, Reservation, Usage};
use plimsoll_protocol::cache::piece::{BucketSet, EncodedManifest, HoldingId, SegmentId};
use plimsoll_protocol::control::LEASE_DURATION;
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_protocol::{Result, bail, error};
pub use receive::TransferNetwork;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::format::{Header, compute_checksum, decode_metadata, encode_metadata, verify_record};

/// The limit on each wait for the peer or for memory.
const STEP_TIMEOUT: Duration = LEASE_DURATION;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A transfer ends once this many consecutive polls have found a query waiting for memory.
const MAX_CONTENDED_POLL_COUNT: usize = 5;
const MAX_MESSAGE_BYTES: usize = 1 << 20;

pub trait TransferStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> TransferStream for T {}

type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

#[derive(Serialize, Deserialize)]
struct Request {
    segment_id: SegmentId,
    holding_id: HoldingId,
    buckets: BucketSet,
    /// Those that the new file gets from other sources. No block's bounds may include one.
    other_buckets: BucketSet,
    needs_manifest: bool,
}

#[derive(Serialize, Deserialize)]
struct Description {
    header: Header,
    /// The times since its last use and since its fill, which do not depend on the source's clock.
    idle_duration: Duration,
    age: Duration,
    manifest: Option<EncodedManifest>,
}

struct Connection(Box<dyn TransferStream>);

impl Connection {
    async fn read_bytes(&mut self, bytes: &mut [u8]) -> Result<()> {
        wait_for_peer(Box::pin(async { self.0.read_exact(bytes).await.map(drop) })).await
    }

    async fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        wait_for_peer(Box::pin(async {
            self.0.write_all(bytes).await?;
            self.0.flush().await
        }))
        .await
    }

    async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut length = [0; 4];
        self.read_bytes(&mut length).await?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_MESSAGE_BYTES {
            bail!(ProtocolViolation, "a transfer's message of {length} bytes exceeds {MAX_MESSAGE_BYTES}");
        }
        let mut record = vec![0; length];
        self.read_bytes(&mut record).await?;
        decode_metadata(&mut verify_record(&record, 0, 0)?)
    }

    async fn write_message(&mut self, message: impl Serialize) -> Result<()> {
        let content = encode_metadata(&{ message });
        let checksum = compute_checksum(&content, 0, 0);
        let length = ((content.len() + checksum.len()) as u32).to_le_bytes();
        self.write_bytes(&[&length[..], &content, &checksum].concat()).await
    }
}

async fn wait_for_peer(access: BoxFuture<'_, io::Result<()>>) -> Result<()> {
    let result = timeout(STEP_TIMEOUT, access).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.map_err(|source| error!(ConnectionFailure, "the connection of a transfer failed: {source}"))
}

/// The account of one end of a transfer. It is less urgent than any query's.
struct TransferMemory {
    pool: Arc<MemoryPool>,
    account: QueryMemory,
}

impl TransferMemory {
    fn new(pool: &Arc<MemoryPool>) -> Self {
        let priority = Priority { class: QueryClass::Long, deadline: u64::MAX };
        Self { pool: pool.clone(), account: pool.create_account(priority) }
    }

    async fn reserve_bytes(&self, bytes: usize) -> Result<Arc<Reservation>> {
        let mut reservation = self.account.create_reservation(Usage::Stream);
        grow_reservation(&mut reservation, bytes).await?;
        Ok(Arc::new(reservation))
    }

    /// Drops `work`, and so its reservations, if spilling does not satisfy a query that waits for memory.
    async fn run_until_revoked(&self, work: BoxFuture<'_, Result<()>>) -> Result<()> {
        let wait_for_revocation = async {
            let mut poll_count = 0;
            while poll_count < MAX_CONTENDED_POLL_COUNT {
                sleep(MEMORY_POLL_INTERVAL).await;
                poll_count = if self.pool.has_waiters() { poll_count + 1 } else { 0 };
            }
        };
        tokio::select! {
            result = work => result,
            () = wait_for_revocation => bail!(InsufficientResources, "a query needs the memory of a transfer"),
        }
    }
}

async fn grow_reservation(reservation: &mut Reservation, bytes: usize) -> Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    while !reservation.try_grow(bytes) {
        if Instant::now() >= deadline {
            bail!(
                InsufficientResources,
                "the pool has had no {bytes} bytes for a transfer in {STEP_TIMEOUT:?}"
            );
        }
        sleep(MEMORY_POLL_INTERVAL).await;
    }
    Ok(())
}
