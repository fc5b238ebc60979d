//! Divides a contended CPU between the classes of queries.
//!
//! An occasional short query runs at once, on saved time. A stream of them that has used up a small share waits, but
//! no query for longer than [`MAX_DELAY`]. That bounds their latency, and also the rate of clients that poll in a
//! loop. Overdue queries have a larger share, so that even many of them cannot starve the long ones.
//!
//! Of the remaining time, medium queries get all while their saved time lasts, and then half.

use std::cmp::Ordering;
use std::time::Duration;

use plimsoll_protocol::execution::QueryClass;

/// The age at which a short query is overdue.
pub const MAX_DELAY: Duration = Duration::from_millis(50);
/// The most CPU time that short queries save up, or owe.
const MAX_BALANCE: Duration = Duration::from_millis(30);
const PROMPT_SHARE_DIVISOR: u32 = 32;
const OVERDUE_SHARE_DIVISOR: u32 = 4;
const MEDIUM_BALANCE_PER_THREAD: Duration = Duration::from_secs(3);

/// The CPU time that a class may still use, if it gets `1 / divisor` of what it shares with the longer classes.
struct Share {
    class: QueryClass,
    divisor: u32,
    balance_nanoseconds: i64,
    max_balance_nanoseconds: i64,
}

impl Share {
    fn new(class: QueryClass, divisor: u32, max_balance: Duration) -> Self {
        let nanoseconds = max_balance.as_nanos() as i64;
        Self { class, divisor, balance_nanoseconds: nanoseconds, max_balance_nanoseconds: nanoseconds }
    }
}

pub struct Shares {
    prompt: Share,
    overdue: Share,
    medium: Share,
}

impl Shares {
    pub fn new(thread_count: usize) -> Self {
        Self {
            prompt: Share::new(QueryClass::Short, PROMPT_SHARE_DIVISOR, MAX_BALANCE),
            overdue: Share::new(QueryClass::Short, OVERDUE_SHARE_DIVISOR, MAX_BALANCE),
            medium: Share::new(QueryClass::Medium, 2, MEDIUM_BALANCE_PER_THREAD * thread_count as u32),
        }
    }

    /// Whether a query of this class and age runs only after those whose share is not exhausted.
    pub fn is_exhausted(&self, class: QueryClass, age: Duration) -> bool {
        let share = match class {
            QueryClass::Short if age < MAX_DELAY => &self.prompt,
            QueryClass::Short => &self.overdue,
            QueryClass::Medium => &self.medium,
            QueryClass::Long => return false,
        };
        share.balance_nanoseconds <= 0
    }

    /// CPU time that no longer class waits for is free.
    pub fn charge_time(
        &mut self,
        class: QueryClass,
        longest_waiting_class: Option<QueryClass>,
        elapsed: Duration,
    ) {
        for share in [&mut self.prompt, &mut self.overdue, &mut self.medium] {
            let change = match class.cmp(&share.class) {
                Ordering::Greater => (elapsed / (share.divisor - 1)).as_nanos() as i64,
                Ordering::Equal if longest_waiting_class > Some(class) => -(elapsed.as_nanos() as i64),
                _ => 0,
            };
            let limit = share.max_balance_nanoseconds;
            share.balance_nanoseconds = (share.balance_nanoseconds + change).clamp(-limit, limit);
        }
    }
}
