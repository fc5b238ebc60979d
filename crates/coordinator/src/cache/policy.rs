//! Decides whether a scan's missing rows are worth a fill. It does no I/O.
//!
//! - **Rent or buy.** Each query adds what the cache saves it, or would save it, to the *balance* of its files. A fill
//!   is paid from that balance, so all fills together cost no more than a perfect cache would have saved. Only
//!   further columns of a pending fill, and what a query still lacks after a wait, may overdraw it.
//! - **No thrashing.** A fill may displace only segments that have not been used during the scan's last few uses.
//! - **Backoff.** After a failed fill, a scan of the same columns waits longer and longer for the next.

use std::collections::HashMap;
use std::time::Duration;

use plimsoll_protocol::cache::piece::{ColumnId, Digest, Layout};

/// A scan is represented by its files with the smallest digests, which scans of similar files have in common.
const SAMPLED_FILE_COUNT: usize = 8;
const RECORDED_USE_COUNT: usize = 6;
/// Past this many accounts or failures, the older half is forgotten.
const MAX_RECORD_COUNT: usize = 1 << 14;
/// The delay after a first failure, and the factor for each further one.
const MIN_BACKOFF: Duration = Duration::from_secs(10);
const BACKOFF_FACTOR: u32 = 4;
const MAX_BACKOFF: Duration = Duration::from_secs(6 * 3600);

/// Identifies a scan to the policy.
pub struct Demand {
    account_ids: Vec<Digest>,
    file_count: usize,
    /// A digest of its layout and columns.
    pub backoff_id: Digest,
}

impl Demand {
    pub fn new(layout: &Layout, columns: &[ColumnId], files: &[Digest]) -> Self {
        let mut sample = files.to_vec();
        if sample.len() > SAMPLED_FILE_COUNT {
            sample.select_nth_unstable(SAMPLED_FILE_COUNT);
        }
        let account_ids =
            sample.iter().take(SAMPLED_FILE_COUNT).map(|file| Digest::from_value(&(layout, file)));
        Self {
            account_ids: account_ids.collect(),
            file_count: files.len(),
            backoff_id: Digest::from_value(&(layout, columns)),
        }
    }
}

/// That of one file in one layout.
#[derive(Clone, Copy, Default)]
struct Account {
    balance: f64,
    /// The latest first. Those that have not happened are zero.
    use_times: [Duration; RECORDED_USE_COUNT],
}

struct Backoff {
    duration: Duration,
    end_time: Duration,
}

/// The fills that would complete a scan's coverage.
#[derive(Clone, Copy, Debug)]
pub struct FillProposal {
    /// In nanoseconds of CPU time.
    pub cost: f64,
    pub disk_bytes: u64,
    /// Whether most of the scan's rows are cached or being filled, which shows that they recur.
    pub is_mostly_cached: bool,
    /// Whether it only adds columns to pending fills, or the query has already waited. It would otherwise wait in vain.
    pub may_overdraw: bool,
}

#[derive(Default)]
pub struct Policy {
    accounts: HashMap<Digest, Account>,
    backoffs: HashMap<Digest, Backoff>,
}

impl Policy {
    /// `saving` is in nanoseconds of CPU time.
    pub fn record_use(&mut self, demand: &Demand, saving: f64, now: Duration) {
        for account_id in &demand.account_ids {
            let account = self.accounts.entry(*account_id).or_default();
            account.balance += saving / demand.file_count as f64;
            account.use_times.rotate_right(1);
            account.use_times[0] = now;
        }
        forget_oldest_records(&mut self.accounts, |account| account.use_times[0]);
    }

    /// `count_free_bytes` returns the capacity beside the scan's own segments and those that were used since a given time.
    pub fn is_fill_justified(
        &self,
        demand: &Demand,
        proposal: FillProposal,
        count_free_bytes: impl FnOnce(Duration) -> u64,
        now: Duration,
    ) -> bool {
        let accounts = demand.account_ids.iter().map(|id| self.accounts.get(id).copied().unwrap_or_default());
        let mean_balance =
            accounts.clone().map(|account| account.balance).sum::<f64>() / demand.account_ids.len() as f64;
        let get_use_time = |index: usize| {
            let mut times = Vec::from_iter(accounts.clone().map(|account| account.use_times[index]));
            times.sort_unstable();
            times[times.len() / 2]
        };
        (proposal.is_mostly_cached || !get_use_time(1).is_zero())
            && (proposal.may_overdraw || mean_balance * demand.file_count as f64 >= proposal.cost)
            && self.backoffs.get(&demand.backoff_id).is_none_or(|backoff| now >= backoff.end_time)
            && count_free_bytes(get_use_time(RECORDED_USE_COUNT - 1)) >= proposal.disk_bytes
    }

    pub fn charge_fill(&mut self, demand: &Demand, cost: f64) {
        for account_id in &demand.account_ids {
            self.accounts
                .entry(*account_id)
                .and_modify(|account| account.balance -= cost / demand.file_count as f64);
        }
    }

    /// The fills that fail during one backoff count once.
    pub fn record_failure(&mut self, backoff_id: Digest, now: Duration) {
        let duration = match self.backoffs.get(&backoff_id) {
            Some(backoff) if now < backoff.end_time => return,
            Some(backoff) => MAX_BACKOFF.min(backoff.duration * BACKOFF_FACTOR),
            None => MIN_BACKOFF,
        };
        self.backoffs.insert(backoff_id, Backoff { duration, end_time: now + duration });
        self.backoffs.retain(|_, backoff| now < backoff.end_time + MAX_BACKOFF);
        forget_oldest_records(&mut self.backoffs, |backoff| backoff.end_time);
    }

    pub fn has_failed(&self, demand: &Demand, now: Duration) -> bool {
        self.backoffs.get(&demand.backoff_id).is_some_and(|backoff| now < backoff.end_time + MAX_BACKOFF)
    }
}

fn forget_oldest_records<Record>(
    records: &mut HashMap<Digest, Record>,
    get_time: impl Fn(&Record) -> Duration,
) {
    if records.len() > MAX_RECORD_COUNT {
        let mut times = Vec::from_iter(records.values().map(&get_time));
        let (_, &mut median_time, _) = times.select_nth_unstable(records.len() / 2);
        records.retain(|_, record| get_time(record) > median_time);
    }
}
