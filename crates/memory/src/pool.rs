//! The per-worker ledger of reserved bytes.
//!
//! Each query has an *account* with a `minimum`. The account commits `max(minimum, used)` bytes, and the
//! sum of all commitments never exceeds the pool's capacity. Bytes above the minimum are *borrowed*.
//!
//! - Growth is granted or refused at once. Growth within the minimum is always granted.
//! - Only a raised minimum and a [`ScratchRequest`] wait, and a minimum never waits behind another waiter. What
//!   they wait for cannot be borrowed, and [`MemoryPool::revoke_for_waiters`] makes the least urgent queries spill.
//! - A revocation waits only for the disk, and for locks whose holders do the same.
//!
//! The ledger's lock is a leaf: no other lock is taken, and no destructor runs, while it is held.

mod scratch;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use plimsoll_protocol::execution::{Priority, QueryClass, ScratchDemand};
use plimsoll_protocol::{Result, bail};
use tokio::sync::Notify;

use self::scratch::ScratchEntry;
pub use self::scratch::{ScratchRequest, compute_scratch_capacity};
use crate::audit::Owner;
use crate::{Reservation, Usage};

/// The [`Usage::State`] of long queries may not take the last `1 / HEADROOM_DIVISOR` of the pool.
const HEADROOM_DIVISOR: usize = 16;

/// Memory counts as spare while more than `1 / SPARE_DIVISOR` of the pool is uncontested.
const SPARE_DIVISOR: usize = 6;

/// All [`PoolShare`]s together have `1 / SHARE_DIVISOR` of the pool.
const SHARE_DIVISOR: usize = 10;

/// A holder of less than this fraction of the pool may be a join table, whose whole probe input would then spill.
/// It is revoked only for a waiter, and only after this many rounds of revocation have not sufficed.
const SMALL_HOLDER_DIVISOR: usize = 256;
const SMALL_HOLDER_ROUND_COUNT: usize = 16;

thread_local! {
    static IS_REVOKING: Cell<bool> = const { Cell::new(false) };
}

/// A holder of memory that can release it by spilling.
pub trait Revocable: Send + Sync {
    fn get_revocable_bytes(&self) -> usize;

    /// Tries to release `bytes`. It skips whatever is locked, and reports an I/O error to its own query.
    fn revoke(&self, bytes: usize);
}

/// A holder, with the audit's owner of its account.
type Holder = (Weak<dyn Revocable>, Owner);

struct Account {
    minimum_bytes: usize,
    used_bytes: usize,
    /// The part of `used_bytes` that no reservation holds: see [`Reservation::transfer_to_account`].
    kept_bytes: usize,
    peak_bytes: usize,
    priority: Priority,
    holders: Vec<Holder>,
    has_holder_panicked: bool,
    refused_scratch: ScratchDemand,
    /// The refusal probability scaled to `u64::MAX`, and the generator's state.
    random_refusals: Option<(u64, u64)>,
}

impl Account {
    fn get_committed_bytes(&self) -> usize {
        self.minimum_bytes.max(self.used_bytes)
    }

    fn draw_refusal(&mut self) -> bool {
        self.random_refusals.as_mut().is_some_and(|(threshold, state)| {
            *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            *state < *threshold
        })
    }
}

#[derive(Default)]
struct Ledger {
    accounts: BTreeMap<u64, Account>,
    /// The id of each account that waits to raise its minimum, and the increase in bytes.
    waiters: Vec<(u64, usize)>,
    /// Oldest first.
    scratch_entries: Vec<ScratchEntry>,
    committed_bytes: usize,
    next_id: u64,
    /// The rounds of revocation since a grant last left room for all other waiters.
    failed_round_count: usize,
}

impl Ledger {
    fn get_account(&mut self, id: u64) -> &mut Account {
        self.accounts.get_mut(&id).expect("an account outlives its handles")
    }

    fn get_awaited_bytes(&self, capacity_bytes: usize) -> usize {
        let scratch_bytes = self.find_next_scratch(capacity_bytes).map_or(0, |entry| entry.bytes);
        scratch_bytes + self.waiters.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }

    fn get_shortfall_bytes(&self, capacity_bytes: usize) -> usize {
        (self.committed_bytes + self.get_awaited_bytes(capacity_bytes)).saturating_sub(capacity_bytes)
    }

    /// Returns the holders of the accounts that satisfy `filter`, least urgent first, each with its account's id.
    fn list_holders(&self, filter: impl Fn(u64, &Account) -> bool) -> Vec<(u64, Holder)> {
        let mut accounts: Vec<_> =
            self.accounts.iter().filter(|(id, account)| filter(**id, account)).collect();
        accounts.sort_by_key(|(_, account)| std::cmp::Reverse(account.priority));
        accounts
            .into_iter()
            .flat_map(|(id, account)| account.holders.iter().map(|holder| (*id, holder.clone())))
            .collect()
    }
}

pub struct MemoryPool {
    capacity_bytes: usize,
    ledger: Mutex<Ledger>,
    /// Notifies waiters that bytes were released or that the queue moved.
    released: Notify,
    /// Notifies the revoking task that a waiter is queued.
    pressured: Notify,
    /// Each [`PoolShare`] holds a clone.
    share_count: Arc<()>,
}

impl MemoryPool {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes,
            ledger: Mutex::default(),
            released: Notify::new(),
            pressured: Notify::new(),
            share_count: Arc::default(),
        })
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns the bytes that queries hold, unused minimums included.
    pub fn get_reserved_bytes(&self) -> usize {
        self.ledger.lock().committed_bytes
    }

    /// Waits until `minimum_bytes` are free and opens an account that holds them.
    pub async fn open_account(self: &Arc<Self>, minimum_bytes: usize, priority: Priority) -> QueryMemory {
        let memory = self.create_account(priority);
        memory.raise_minimum(minimum_bytes).await;
        memory
    }

    /// Opens an account with no minimum, which needs no wait.
    pub fn create_account(self: &Arc<Self>, priority: Priority) -> QueryMemory {
        let mut ledger = self.ledger.lock();
        ledger.next_id += 1;
        let id = ledger.next_id;
        let account = Account {
            minimum_bytes: 0,
            used_bytes: 0,
            kept_bytes: 0,
            peak_bytes: 0,
            priority,
            holders: Vec::new(),
            has_holder_panicked: false,
            refused_scratch: ScratchDemand::default(),
            random_refusals: None,
        };
        ledger.accounts.insert(id, account);
        QueryMemory {
            handle: Arc::new(AccountHandle { pool: self.clone(), id, owner: Owner::create_account() }),
        }
    }

    pub fn has_waiters(&self) -> bool {
        let ledger = self.ledger.lock();
        !ledger.waiters.is_empty() || ledger.scratch_entries.iter().any(|entry| !entry.is_granted)
    }

    /// Completes when an account is waiting for memory.
    pub async fn wait_for_pressure(&self) {
        while self.get_shortfall_bytes() == 0 {
            self.pressured.notified().await;
        }
    }

    /// Makes queries spill, on the calling thread, until the waiting accounts fit.
    pub fn revoke_for_waiters(&self) {
        let holders =
            self.ledger.lock().list_holders(|_, account| account.used_bytes > account.minimum_bytes);
        let round_count = self.ledger.lock().failed_round_count;
        let exempt_bytes =
            if round_count < SMALL_HOLDER_ROUND_COUNT { self.get_small_holder_bytes() } else { 0 };
        self.revoke_from(&holders, exempt_bytes, || self.get_shortfall_bytes());
        self.ledger.lock().failed_round_count += 1;
    }

    fn get_small_holder_bytes(&self) -> usize {
        self.capacity_bytes / SMALL_HOLDER_DIVISOR
    }

    /// Revokes from each holder of more than `exempt_bytes` until `get_shortfall_bytes` returns 0.
    fn revoke_from(
        &self,
        holders: &[(u64, Holder)],
        exempt_bytes: usize,
        get_shortfall_bytes: impl Fn() -> usize,
    ) {
        // A holder may reserve while it spills, which must not start another revocation.
        if IS_REVOKING.replace(true) {
            return;
        }
        // Within an account the largest go first: a small join table can spare as many rows from spilling.
        let holders = holders.chunk_by(|left, right| left.0 == right.0).flat_map(|holders| {
            let live =
                holders.iter().filter_map(|(id, (holder, owner))| Some((id, holder.upgrade()?, owner)));
            let mut live = Vec::from_iter(live);
            live.sort_by_cached_key(|(_, holder, _)| {
                std::cmp::Reverse(catch_unwind(AssertUnwindSafe(|| holder.get_revocable_bytes())).ok())
            });
            live
        });
        for (id, holder, owner) in holders {
            let shortfall_bytes = get_shortfall_bytes();
            if shortfall_bytes == 0 {
                break;
            }
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                if holder.get_revocable_bytes() > exempt_bytes {
                    owner.run_revocation(|| holder.revoke(shortfall_bytes));
                }
            }));
            if outcome.is_err() {
                self.ledger
                    .lock()
                    .accounts
                    .entry(*id)
                    .and_modify(|account| account.has_holder_panicked = true);
            }
        }
        IS_REVOKING.set(false);
    }

    /// Commits `bytes` once they are free and `try_grant` returns true.
    async fn wait_for_grant(&self, bytes: usize, try_grant: impl Fn(&mut Ledger) -> bool) {
        loop {
            let released = self.released.notified();
            {
                let mut ledger = self.ledger.lock();
                if ledger.committed_bytes + bytes <= self.capacity_bytes && try_grant(&mut ledger) {
                    ledger.committed_bytes += bytes;
                    if ledger.get_shortfall_bytes(self.capacity_bytes) == 0 {
                        ledger.failed_round_count = 0;
                    }
                    break;
                }
            }
            self.pressured.notify_one();
            released.await;
        }
        self.released.notify_waiters();
    }

    fn get_shortfall_bytes(&self) -> usize {
        self.ledger.lock().get_shortfall_bytes(self.capacity_bytes)
    }

    fn get_limit_bytes(&self, usage: Usage, class: QueryClass) -> usize {
        match (usage, class) {
            (Usage::State, QueryClass::Long) => self.capacity_bytes - self.capacity_bytes / HEADROOM_DIVISOR,
            _ => self.capacity_bytes,
        }
    }
}

/// An equal part of the memory that operators may spend on state of doubtful use, even while memory is not spare.
/// It reserves nothing.
pub struct PoolShare {
    share_count: Arc<()>,
    total_bytes: usize,
}

impl PoolShare {
    pub fn get_bytes(&self) -> usize {
        self.total_bytes / (Arc::strong_count(&self.share_count) - 1)
    }
}

struct AccountHandle {
    pool: Arc<MemoryPool>,
    id: u64,
    owner: Owner,
}

impl Drop for AccountHandle {
    fn drop(&mut self) {
        let mut ledger = self.pool.ledger.lock();
        ledger.committed_bytes -= ledger.get_account(self.id).get_committed_bytes();
        self.owner.record_reservation(-(ledger.get_account(self.id).kept_bytes as isize));
        ledger.accounts.remove(&self.id);
        ledger.waiters.retain(|(id, _)| *id != self.id);
        self.pool.released.notify_waiters();
    }
}

/// One query's account. It closes when the last clone and the last reservation are dropped.
#[derive(Clone)]
pub struct QueryMemory {
    handle: Arc<AccountHandle>,
}

impl QueryMemory {
    /// Returns an empty reservation of a new consumer.
    pub fn create_reservation(&self, usage: Usage) -> Reservation {
        Reservation::new(self.clone(), usage)
    }

    /// Waits until `bytes` are free and adds them to the minimum. The account must not be borrowing, and must
    /// be closed if the wait is cancelled.
    ///
    /// The wait ends provided that all minimums together fit in the pool, which admission ensures.
    pub async fn raise_minimum(&self, bytes: usize) {
        let (pool, id) = (&self.handle.pool, self.handle.id);
        pool.ledger.lock().waiters.push((id, bytes));
        pool.wait_for_grant(bytes, |ledger| {
            ledger.waiters.retain(|(other_id, _)| *other_id != id);
            let account = ledger.get_account(id);
            assert!(account.used_bytes <= account.minimum_bytes, "the account is borrowing");
            account.minimum_bytes += bytes;
            true
        })
        .await;
    }

    /// Subtracts `bytes` from the minimum, once the consumers for which they were guaranteed have ended.
    pub fn lower_minimum(&self, bytes: usize) {
        let pool = &self.handle.pool;
        let mut ledger = pool.ledger.lock();
        let account = ledger.get_account(self.handle.id);
        let committed_bytes = account.get_committed_bytes();
        account.minimum_bytes =
            account.minimum_bytes.checked_sub(bytes).expect("`bytes` exceeds the minimum");
        let freed_bytes = committed_bytes - account.get_committed_bytes();
        ledger.committed_bytes -= freed_bytes;
        pool.released.notify_waiters();
    }

    /// Gives up the whole minimum and all kept bytes, once only revocable holders remain.
    pub fn release_minimum(&self) {
        let (kept_bytes, minimum_bytes) =
            self.update_account(|account| (account.kept_bytes, account.minimum_bytes));
        self.release_kept_bytes(kept_bytes);
        self.lower_minimum(minimum_bytes);
    }

    /// Fails if one of the query's holders has panicked in a revocation, which may have run in another query's task.
    pub fn check_revocations(&self) -> Result<()> {
        if self.update_account(|account| account.has_holder_panicked) {
            bail!(Internal, "a revocation panicked");
        }
        Ok(())
    }

    pub fn get_owner(&self) -> Owner {
        self.handle.owner
    }

    pub fn register_holder(&self, holder: Weak<dyn Revocable>) {
        self.update_account(|account| {
            account.holders.retain(|(other, _)| other.strong_count() > 0);
            account.holders.push((holder, self.get_owner()));
        });
    }

    pub fn get_priority(&self) -> Priority {
        self.update_account(|account| account.priority)
    }

    pub fn set_priority(&self, priority: Priority) {
        self.update_account(|account| account.priority = priority);
    }

    /// Refuses growth at random with the given probability, to exercise spilling in tests.
    pub fn set_random_refusals(&self, probability: f64, seed: u64) {
        self.update_account(|account| {
            account.random_refusals = Some(((probability * u64::MAX as f64) as u64, seed))
        });
    }

    pub fn get_peak_bytes(&self) -> usize {
        self.update_account(|account| account.peak_bytes)
    }

    pub fn get_pool_capacity_bytes(&self) -> usize {
        self.handle.pool.capacity_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        self.update_account(|account| account.used_bytes)
    }

    /// Returns the bytes that operator state can take without a revocation.
    pub fn get_uncontested_bytes(&self) -> usize {
        let pool = &self.handle.pool;
        pool.get_limit_bytes(Usage::State, QueryClass::Long).saturating_sub(pool.get_reserved_bytes())
    }

    /// Whether a good share of the pool is free.
    pub fn has_spare_memory(&self) -> bool {
        self.get_uncontested_bytes() > self.get_pool_capacity_bytes() / SPARE_DIVISOR
    }

    pub fn claim_pool_share(&self) -> PoolShare {
        let pool = &self.handle.pool;
        PoolShare { share_count: pool.share_count.clone(), total_bytes: pool.capacity_bytes / SHARE_DIVISOR }
    }

    pub(crate) fn draw_refusal(&self) -> bool {
        self.update_account(Account::draw_refusal)
    }

    pub(crate) fn try_charge(&self, bytes: usize, usage: Usage) -> bool {
        let pool = &self.handle.pool;
        let mut ledger = pool.ledger.lock();
        let awaited_bytes = ledger.get_awaited_bytes(pool.capacity_bytes);
        let class = ledger.get_account(self.handle.id).priority.class;
        let borrowable_bytes =
            pool.get_limit_bytes(usage, class).saturating_sub(ledger.committed_bytes + awaited_bytes);
        let account = ledger.get_account(self.handle.id);
        let used_bytes = account.used_bytes.saturating_add(bytes);
        let borrowed_bytes = used_bytes.saturating_sub(account.get_committed_bytes());
        if borrowed_bytes > borrowable_bytes {
            return false;
        }
        account.used_bytes = used_bytes;
        account.peak_bytes = account.peak_bytes.max(used_bytes);
        ledger.committed_bytes += borrowed_bytes;
        true
    }

    pub(crate) fn keep_until_close(&self, bytes: usize) {
        self.update_account(|account| account.kept_bytes += bytes);
        self.get_owner().record_reservation(bytes as isize);
    }

    /// Releases `bytes` of [`crate::Reservation::transfer_to_account`] before the account closes.
    pub fn release_kept_bytes(&self, bytes: usize) {
        self.update_account(|account| {
            account.kept_bytes = account.kept_bytes.checked_sub(bytes).expect("`bytes` were kept")
        });
        self.get_owner().record_reservation(-(bytes as isize));
        self.release(bytes);
    }

    pub(crate) fn release(&self, bytes: usize) {
        let pool = &self.handle.pool;
        let mut ledger = pool.ledger.lock();
        let account = ledger.get_account(self.handle.id);
        let committed_bytes = account.get_committed_bytes();
        account.used_bytes = account.used_bytes.checked_sub(bytes).expect("release exceeds the account");
        let freed_bytes = committed_bytes - account.get_committed_bytes();
        ledger.committed_bytes -= freed_bytes;
        if !ledger.waiters.is_empty() || ledger.find_next_scratch(pool.capacity_bytes).is_some() {
            pool.released.notify_waiters();
        }
    }

    /// Makes room for `bytes` at the expense of less urgent queries, and then of this query's holders that
    /// have over twice as much as the requester would. Returns whether there is room now.
    pub(crate) fn revoke_for(&self, bytes: usize, requester_bytes: usize, usage: Usage) -> bool {
        let (pool, own_id) = (&self.handle.pool, self.handle.id);
        let (less_urgent_holders, own_holders) = {
            let ledger = pool.ledger.lock();
            let priority = ledger.accounts[&own_id].priority;
            (
                ledger.list_holders(|_, other| {
                    other.priority > priority && other.used_bytes > other.minimum_bytes
                }),
                ledger.list_holders(|id, _| id == own_id),
            )
        };
        let limit_bytes = pool.get_limit_bytes(usage, self.update_account(|account| account.priority.class));
        if bytes > limit_bytes {
            return false;
        }
        let get_shortfall_bytes = || (pool.get_reserved_bytes() + bytes).saturating_sub(limit_bytes);
        pool.revoke_from(&less_urgent_holders, pool.get_small_holder_bytes(), get_shortfall_bytes);
        pool.revoke_from(&own_holders, 2 * (requester_bytes + bytes), get_shortfall_bytes);
        get_shortfall_bytes() == 0
    }

    fn update_account<T>(&self, update: impl FnOnce(&mut Account) -> T) -> T {
        update(self.handle.pool.ledger.lock().get_account(self.handle.id))
    }
}
