//! Divides a contended CPU between users, by start-time fair queueing.
//!
//! A user has a *burst* while several of their executions of one class want a CPU. Such a user gets at most as much CPU
//! time as each other one, and as all users without a burst together. Those keep the order of their deadlines, which ends
//! their executions sooner than taking turns would, and with less memory.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::execution::{ExecutionId, UserId, UserPriority};

/// The CPU time for each thread that a burst may use before it is limited, so that a dashboard's queries are not.
const MAX_CREDIT_PER_THREAD: Duration = Duration::from_millis(500);
/// Each level of [`UserPriority`] has this many times the share of the next lower one.
const PRIORITY_WEIGHT_FACTOR: i64 = 16;

/// Whose work a task is.
#[derive(Clone, Copy)]
pub struct TaskOwner {
    pub execution_id: ExecutionId,
    pub user_id: UserId,
    pub user_priority: UserPriority,
}

pub struct UserShares {
    /// The weighted nanoseconds by which each user's bursts are ahead. An absent user has the full credit.
    debts: BTreeMap<UserId, i64>,
    max_credit: i64,
}

fn apply_weight(cpu_time: Duration, priority: UserPriority) -> i64 {
    cpu_time.as_nanos() as i64 * PRIORITY_WEIGHT_FACTOR.pow(UserPriority::High as u32 - priority as u32)
}

impl UserShares {
    pub fn new(thread_count: usize) -> Self {
        let max_credit = apply_weight(MAX_CREDIT_PER_THREAD * thread_count as u32, UserPriority::Normal);
        Self { debts: BTreeMap::new(), max_credit }
    }

    /// Returns the rank of a user with a burst. The lowest runs first, and all other users have 0.
    pub fn get_debt(&self, user_id: UserId) -> i64 {
        self.debts.get(&user_id).map_or(0, |debt| *debt.max(&0))
    }

    pub fn charge_time(&mut self, owner: TaskOwner, is_burst: bool, elapsed: Duration) {
        let cost = apply_weight(elapsed, owner.user_priority);
        // A burst runs with a debt only if nothing with less can run, so that part of every debt has delayed nobody.
        let repayment = if is_burst { self.get_debt(owner.user_id) } else { cost };
        self.debts.retain(|_, debt| {
            *debt -= repayment;
            *debt > -self.max_credit
        });
        if is_burst {
            *self.debts.entry(owner.user_id).or_insert(-self.max_credit) += cost;
        }
    }
}
