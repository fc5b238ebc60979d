//! Requests for scratch that exceeds the worker's static budget.
//!
//! Neither minimums nor granted scratch can be revoked, so scratch is granted only if both together leave the
//! pool's headroom to queries that start later. A request that does not fit has no effect on other queries.
//! Younger requests pass it only while minimums and older grants exclude it, so they cannot starve it.

use plimsoll_protocol::execution::ScratchDemand;
use plimsoll_protocol::{Result, bail};

use super::{HEADROOM_DIVISOR, Ledger, QueryMemory};

pub(super) struct ScratchEntry {
    id: u64,
    account_id: u64,
    pub bytes: usize,
    pub is_granted: bool,
}

/// Returns the bytes that minimums and granted scratch together may take from a pool of `capacity_bytes`.
pub fn compute_scratch_capacity(capacity_bytes: usize) -> usize {
    capacity_bytes - capacity_bytes / HEADROOM_DIVISOR
}

impl Ledger {
    /// Returns the scratch that fits beside the minimums of the accounts whose id satisfies `filter`.
    fn compute_scratch_limit(&self, capacity_bytes: usize, filter: impl Fn(u64) -> bool) -> usize {
        let accounts = self.accounts.iter().filter(|(id, _)| filter(**id));
        let minimum_bytes: usize = accounts.map(|(_, account)| account.minimum_bytes).sum();
        compute_scratch_capacity(capacity_bytes).saturating_sub(minimum_bytes)
    }

    /// Returns the request that is granted as soon as enough borrowed memory is released.
    pub(super) fn find_next_scratch(&self, capacity_bytes: usize) -> Option<&ScratchEntry> {
        let first_index = self.scratch_entries.iter().position(|entry| !entry.is_granted)?;
        let (entries, limit_bytes) =
            (&self.scratch_entries, self.compute_scratch_limit(capacity_bytes, |_| true));
        let fits_beside = |entry: &ScratchEntry, others: &[ScratchEntry]| {
            let granted_bytes: usize =
                others.iter().filter(|other| other.is_granted).map(|other| other.bytes).sum();
            !entry.is_granted && entry.bytes + granted_bytes <= limit_bytes
        };
        let index =
            (first_index..entries.len()).find(|&index| fits_beside(&entries[index], &entries[..index]))?;
        Some(&entries[index]).filter(|entry| fits_beside(entry, entries))
    }

    /// Whether a request for `bytes` could be granted only after the end of queries that in turn wait for its end.
    fn would_deadlock(&self, capacity_bytes: usize, account_id: u64, bytes: usize) -> bool {
        let limit_bytes = self.compute_scratch_limit(capacity_bytes, |_| true);
        let blocked =
            self.scratch_entries.iter().filter(|entry| !entry.is_granted && entry.bytes > limit_bytes);
        let requests: Vec<_> =
            blocked.map(|entry| (entry.account_id, entry.bytes)).chain([(account_id, bytes)]).collect();
        let is_blocked = |id| requests.iter().any(|(other_id, _)| *other_id == id);
        let final_limit_bytes = self.compute_scratch_limit(capacity_bytes, is_blocked);
        requests.iter().all(|(_, bytes)| *bytes > final_limit_bytes)
    }

    fn get_scratch_index(&self, id: u64) -> usize {
        self.scratch_entries.iter().position(|entry| entry.id == id).expect("a request has an entry")
    }
}

impl QueryMemory {
    /// Returns the most scratch that the pool can grant to this query.
    pub fn get_max_scratch_bytes(&self) -> usize {
        let pool = &self.handle.pool;
        pool.ledger.lock().compute_scratch_limit(pool.capacity_bytes, |id| id == self.handle.id)
    }

    /// Returns the scratch that fits beside the minimums of all queries.
    pub fn get_shared_scratch_bytes(&self) -> usize {
        let pool = &self.handle.pool;
        pool.ledger.lock().compute_scratch_limit(pool.capacity_bytes, |_| true)
    }

    /// Whether the query's minimum and all that the others hold leave no room for `bytes` of scratch.
    pub fn is_scratch_contended(&self, bytes: usize) -> bool {
        let (pool, id) = (&self.handle.pool, self.handle.id);
        let ledger = pool.ledger.lock();
        let granted =
            ledger.scratch_entries.iter().filter(|entry| entry.is_granted && entry.account_id != id);
        let others = ledger.accounts.iter().filter(|(other_id, _)| **other_id != id);
        let other_bytes =
            granted.map(|entry| entry.bytes).chain(others.map(|(_, other)| other.get_committed_bytes()));
        bytes + other_bytes.sum::<usize>()
            > ledger.compute_scratch_limit(pool.capacity_bytes, |other_id| other_id == id)
    }

    /// Whether the query could reserve `bytes` more, beside its scratch, if no other query held or awaited memory.
    pub fn would_fit_alone(&self, bytes: usize) -> bool {
        let (pool, id) = (&self.handle.pool, self.handle.id);
        let ledger = pool.ledger.lock();
        let granted =
            ledger.scratch_entries.iter().filter(|entry| entry.is_granted && entry.account_id == id);
        let account = &ledger.accounts[&id];
        account.minimum_bytes.max(account.used_bytes + bytes)
            + granted.map(|entry| entry.bytes).sum::<usize>()
            <= pool.capacity_bytes
    }

    /// Whether the query has a request for scratch that is not granted yet.
    pub fn is_awaiting_scratch(&self) -> bool {
        let ledger = self.handle.pool.ledger.lock();
        ledger.scratch_entries.iter().any(|entry| !entry.is_granted && entry.account_id == self.handle.id)
    }

    /// Records that the query fails for lack of `demand`, which a retry can ask for in advance.
    pub fn record_refused_scratch(&self, demand: ScratchDemand) {
        self.update_account(|account| {
            account.refused_scratch = account.refused_scratch.compute_union(demand)
        });
    }

    pub fn get_refused_scratch(&self) -> ScratchDemand {
        self.update_account(|account| account.refused_scratch)
    }

    /// Queues a request for `bytes` of scratch, or fails if it could never be granted.
    pub fn request_scratch(&self, bytes: usize) -> Result<ScratchRequest> {
        let (pool, account_id, max_bytes) = (&self.handle.pool, self.handle.id, self.get_max_scratch_bytes());
        if bytes > max_bytes {
            bail!(
                OutOfMemory,
                "a row or Parquet page needs {bytes} bytes to process, but the worker has {max_bytes}"
            );
        }
        let mut ledger = pool.ledger.lock();
        if ledger.would_deadlock(pool.capacity_bytes, account_id, bytes) {
            bail!(
                OutOfMemory,
                "a row or Parquet page needs {bytes} of the worker's {max_bytes} bytes to process, \
                 and another query already waits for them"
            );
        }
        ledger.next_id += 1;
        let id = ledger.next_id;
        ledger.scratch_entries.push(ScratchEntry { id, account_id, bytes, is_granted: false });
        Ok(ScratchRequest { memory: self.clone(), id, bytes })
    }
}

/// Dropping it withdraws the request, or releases the scratch.
pub struct ScratchRequest {
    memory: QueryMemory,
    id: u64,
    bytes: usize,
}

impl ScratchRequest {
    /// Whether every older request has been dropped.
    pub fn is_oldest(&self) -> bool {
        self.memory.handle.pool.ledger.lock().get_scratch_index(self.id) == 0
    }

    /// Whether the request cannot be granted until another query ends.
    pub fn is_excluded(&self) -> bool {
        self.bytes > self.memory.get_shared_scratch_bytes()
    }

    /// It is cancel safe, and must not be called again after it has completed.
    pub async fn wait_until_granted(&self) {
        let pool = &self.memory.handle.pool;
        pool.wait_for_grant(self.bytes, |ledger| {
            let is_next =
                ledger.find_next_scratch(pool.capacity_bytes).is_some_and(|entry| entry.id == self.id);
            let index = ledger.get_scratch_index(self.id);
            ledger.scratch_entries[index].is_granted = is_next;
            is_next
        })
        .await;
    }
}

impl Drop for ScratchRequest {
    fn drop(&mut self) {
        let pool = &self.memory.handle.pool;
        let mut ledger = pool.ledger.lock();
        let index = ledger.get_scratch_index(self.id);
        if ledger.scratch_entries.remove(index).is_granted {
            ledger.committed_bytes -= self.bytes;
        }
        pool.released.notify_waiters();
    }
}
