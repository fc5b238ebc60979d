//! A test mode that finds memory that nobody reserved, long before the heap reaches its limit.
//!
//! Each allocation is attributed to the [`Owner`] that its thread has entered: an operator of a query, the query
//! itself, or else the worker. Two invariants are checked at each allocation and at the end of each task:
//!
//! - A query's live bytes are within its reservations, the scratch of its running tasks, and a small tolerance.
//! - The worker's live bytes are within all reservations and scratch, and the unreserved parts of its budget.
//!
//! The unit is the query because a batch that one operator allocates may be reserved by the next.
//!
//! Until [`enable`] is called, every function here returns after one load and one branch.

mod tables;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};

use plimsoll_protocol::{Result, error};

use self::tables::{Record, Tables};
use crate::get_allocation_bytes;

static AUDIT: OnceLock<Audit> = OnceLock::new();

thread_local! {
    static CURRENT_OWNER: Cell<Owner> = const { Cell::new(Owner::WORKER) };
    /// The account that this thread's scratch is credited to, and the size of that scratch.
    static CURRENT_SCRATCH: Cell<(Owner, usize)> = const { Cell::new((Owner::WORKER, 0)) };
}

struct Audit {
    tables: Tables,
    tolerance_bytes: usize,
}

/// Starts the audit of later allocations and accounts. The worker may hold `unreserved_bytes` without a
/// reservation, of which one query may hold `tolerance_bytes`.
pub fn enable(unreserved_bytes: usize, tolerance_bytes: usize) {
    AUDIT.get_or_init(|| {
        let audit = Audit { tables: Tables::new(), tolerance_bytes };
        assert!(audit.add_account("the worker", unreserved_bytes) == Owner::WORKER);
        audit
    });
}

#[inline(always)]
pub(crate) fn record_allocation(pointer: *mut u8, size: usize) {
    if let Some(audit) = AUDIT.get() {
        audit.add_allocation(pointer.addr(), size);
    }
}

/// Must be called while the caller still owns the memory at `pointer`.
#[inline(always)]
pub(crate) fn record_deallocation(pointer: *mut u8, size: usize) {
    if let Some(audit) = AUDIT.get() {
        audit.remove_allocation(pointer.addr(), size);
    }
}

impl Audit {
    fn get_record(&self, owner: Owner) -> &Record {
        assert!(owner != Owner::UNTRACKED);
        // SAFETY: every other owner holds an index from `add_record`.
        unsafe { self.tables.get_record(owner.0) }
    }

    fn get_account(&self, owner: Owner) -> Owner {
        Owner(self.get_record(owner).account_index)
    }

    fn add_account(&self, name: &'static str, balance_bytes: usize) -> Owner {
        let account = Owner(self.tables.add_record(name, None));
        self.get_record(account).balance_bytes.store(balance_bytes as isize, Relaxed);
        account
    }

    /// An `address` of 0 is a failed allocation. It is checked too, because the process is about to abort.
    #[cold]
    fn add_allocation(&self, address: usize, size: usize) {
        let (owner, bytes) = (CURRENT_OWNER.get(), get_allocation_bytes(size) as isize);
        if owner == Owner::UNTRACKED {
            return;
        }
        if address != 0 {
            self.tables.replace_tag(address, owner.0);
        }
        self.get_record(owner).live_bytes.fetch_add(bytes, Relaxed);
        self.adjust_balances(owner, -bytes, Some("allocated"));
    }

    #[cold]
    fn remove_allocation(&self, address: usize, size: usize) {
        let (owner, bytes) =
            (Owner(self.tables.replace_tag(address, 0)), get_allocation_bytes(size) as isize);
        if owner != Owner::UNTRACKED {
            self.get_record(owner).live_bytes.fetch_sub(bytes, Relaxed);
            self.adjust_balances(owner, bytes, None);
        }
    }

    /// Adds `bytes` to the balances of the owner's account and of the worker. With `checked_action`, which
    /// describes the change, a negative balance is a violation.
    fn adjust_balances(&self, owner: Owner, bytes: isize, checked_action: Option<&str>) {
        let account = Some(self.get_account(owner)).filter(|&account| account != Owner::WORKER);
        for account in account.into_iter().chain([Owner::WORKER]) {
            let balance_bytes = self.get_record(account).balance_bytes.fetch_add(bytes, AcqRel) + bytes;
            if let Some(action) = checked_action.filter(|_| balance_bytes < 0) {
                Owner::UNTRACKED
                    .run(|| self.report_violation(account, -balance_bytes, owner, action, -bytes));
            }
        }
    }

    /// Records and prints the first violation of `account`.
    fn report_violation(
        &self,
        account: Owner,
        excess_bytes: isize,
        owner: Owner,
        action: &str,
        bytes: isize,
    ) {
        let record = self.get_record(account);
        if record.violation.get().is_some() {
            return;
        }
        let message = format!(
            "unreserved memory: {} exceeds its allowance by {excess_bytes} bytes after {} {action} {bytes} bytes \
             in a task with {} bytes of scratch; all its tasks have {}; live/reserved bytes: {}",
            record.name,
            self.get_record(owner).name,
            CURRENT_SCRATCH.get().1,
            record.scratch_bytes.load(Relaxed),
            self.format_owners(account),
        );
        // SAFETY: `write` reads only `text`. The standard library's stream is not reentrant.
        let print =
            |text: String| unsafe { libc::write(libc::STDERR_FILENO, text.as_ptr().cast(), text.len()) };
        if record.violation.set(message.clone()).is_ok() {
            // The message goes first, since resolving the symbols can exhaust a full heap.
            print(format!("{message}\n"));
            let backtrace = Backtrace::capture();
            if backtrace.status() == BacktraceStatus::Captured {
                print(backtrace.to_string());
            }
        }
    }

    /// Lists the owners of `account` by name, in descending order of their unreserved bytes.
    fn format_owners(&self, account: Owner) -> String {
        let mut totals = BTreeMap::<_, (isize, isize)>::new();
        for record in self.tables.list_records(account.0) {
            let (live_bytes, reserved_bytes) = totals.entry(record.name).or_default();
            *live_bytes += record.live_bytes.load(Relaxed);
            *reserved_bytes += record.reserved_bytes.load(Relaxed);
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|(_, (live_bytes, reserved_bytes))| reserved_bytes - live_bytes);
        Vec::from_iter(totals.iter().map(|(name, (live, reserved))| format!("{name} {live}/{reserved}")))
            .join(", ")
    }
}

/// The entity that allocations and reservations are attributed to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Owner(u32);

impl Owner {
    /// Every owner that is created while the audit is off.
    pub(crate) const UNTRACKED: Self = Self(0);
    /// The owner of memory that all queries share.
    pub const WORKER: Self = Self(1);

    pub(crate) fn create_account() -> Self {
        AUDIT.get().map_or(Self::UNTRACKED, |audit| audit.add_account("the query", audit.tolerance_bytes))
    }

    /// Returns a new owner in the same account.
    pub fn create_sibling(self, name: &'static str) -> Self {
        self.get_audit()
            .map_or(self, |audit| Self(audit.tables.add_record(name, Some(audit.get_account(self).0))))
    }

    /// Returns this thread's owner if it is in the account `self`, and otherwise `self`.
    pub(crate) fn find_current_member(self) -> Self {
        let is_member = |audit: &&Audit| {
            CURRENT_OWNER.get() != Self::UNTRACKED && audit.get_account(CURRENT_OWNER.get()) == self
        };
        self.get_audit().filter(is_member).map_or(self, |_| CURRENT_OWNER.get())
    }

    /// Attributes the allocations of `work` on this thread to `self`.
    #[inline]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let _guard = AUDIT.get().map(|_| OwnerGuard(CURRENT_OWNER.replace(self)));
        work()
    }

    /// Attributes the allocations of each poll of `future` to `self`.
    pub fn run_future<F: Future + Unpin>(self, mut future: F) -> impl Future<Output = F::Output> + Unpin {
        std::future::poll_fn(move |context| self.run(|| std::pin::Pin::new(&mut future).poll(context)))
    }

    /// Like [`Self::run`], on a thread that has been granted `scratch_bytes`.
    pub fn run_with_scratch<T>(self, scratch_bytes: usize, work: impl FnOnce() -> T) -> T {
        let _scratch = self.get_audit().map(|audit| ScratchGuard::new(audit, self, scratch_bytes, false));
        self.run(work)
    }

    /// Like [`Self::run_with_scratch`], but fails if the account has had a violation.
    pub fn run_task<T>(self, scratch_bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = self.run_with_scratch(scratch_bytes, work);
        let violation =
            self.get_audit().and_then(|audit| audit.get_record(audit.get_account(self)).violation.get());
        violation.map_or(result, |message| Err(error!(Internal, "{message}")))
    }

    /// Runs a revocation from the account `self`, which borrows the scratch of this thread's task.
    pub(crate) fn run_revocation(self, revoke: impl FnOnce()) {
        let audit = self.get_audit().filter(|_| CURRENT_SCRATCH.get().0 != self);
        let _scratch = audit.map(|audit| ScratchGuard::new(audit, self, CURRENT_SCRATCH.get().1, true));
        self.run(revoke);
    }

    #[inline]
    pub(crate) fn record_reservation(self, bytes: isize) {
        if let Some(audit) = self.get_audit() {
            audit.get_record(self).reserved_bytes.fetch_add(bytes, Relaxed);
            audit.adjust_balances(self, bytes, None);
        }
    }

    #[inline]
    fn get_audit(self) -> Option<&'static Audit> {
        AUDIT.get().filter(|_| self != Self::UNTRACKED)
    }
}

/// Restores the thread's previous owner.
struct OwnerGuard(Owner);

impl Drop for OwnerGuard {
    fn drop(&mut self) {
        CURRENT_OWNER.set(self.0);
    }
}

/// Credits scratch to an account for its own lifetime.
struct ScratchGuard {
    audit: &'static Audit,
    previous: (Owner, usize),
    /// The part of the scratch that the worker's balance already includes.
    borrowed_bytes: isize,
}

impl ScratchGuard {
    fn new(audit: &'static Audit, owner: Owner, bytes: usize, is_borrowed: bool) -> Self {
        let (account, borrowed_bytes) =
            (audit.get_account(owner), if is_borrowed { bytes as isize } else { 0 });
        audit.get_record(account).scratch_bytes.fetch_add(bytes as isize, Relaxed);
        audit.adjust_balances(account, bytes as isize, None);
        audit.adjust_balances(Owner::WORKER, -borrowed_bytes, None);
        Self { audit, previous: CURRENT_SCRATCH.replace((account, bytes)), borrowed_bytes }
    }
}

impl Drop for ScratchGuard {
    fn drop(&mut self) {
        let (account, bytes) = CURRENT_SCRATCH.get();
        self.audit.get_record(account).scratch_bytes.fetch_sub(bytes as isize, Relaxed);
        self.audit.adjust_balances(Owner::WORKER, self.borrowed_bytes, None);
        self.audit.adjust_balances(account, -(bytes as isize), Some("released scratch of"));
        CURRENT_SCRATCH.set(self.previous);
    }
}
