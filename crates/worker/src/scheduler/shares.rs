//! Divides a contended CPU between short and long queries.
//!
//! An occasional short query runs at once, on saved time. A stream of them that has used up a small share waits, but
//! no query for longer than [`MAX_DELAY`]. That bounds their latency, and also the rate of clients that poll in a
//! loop. Overdue queries have a larger share, so that even many of them cannot starve the long ones.

use std::time::Duration;

use plimsoll_protocol::execution::QueryClass;

/// The age at which a short query is overdue.
pub const MAX_DELAY: Duration = Duration::from_millis(50);
/// The most CPU time that short queries save up, or owe.
const MAX_BALANCE: Duration = Duration::from_millis(30);
const PROMPT_SHARE_DIVISOR: u32 = 32;
const OVERDUE_SHARE_DIVISOR: u32 = 4;

/// The CPU time that short queries may still use, if they get `1 / divisor` of all.
struct Share {
    divisor: u32,
    balance_nanoseconds: i64,
}

pub struct Shares {
    prompt: Share,
    overdue: Share,
}

impl Shares {
    pub fn new() -> Self {
        let create = |divisor| Share { divisor, balance_nanoseconds: MAX_BALANCE.as_nanos() as i64 };
        Self { prompt: create(PROMPT_SHARE_DIVISOR), overdue: create(OVERDUE_SHARE_DIVISOR) }
    }

    /// Returns whether a short query of this age runs ahead of the long ones.
    pub fn is_short_preferred(&self, age: Duration) -> bool {
        (if age < MAX_DELAY { &self.prompt } else { &self.overdue }).balance_nanoseconds > 0
    }

    pub fn charge_time(&mut self, class: QueryClass, elapsed: Duration) {
        let limit = MAX_BALANCE.as_nanos() as i64;
        for share in [&mut self.prompt, &mut self.overdue] {
            let change = match class {
                QueryClass::Short => -(elapsed.as_nanos() as i64),
                QueryClass::Long => (elapsed / (share.divisor - 1)).as_nanos() as i64,
            };
            share.balance_nanoseconds = (share.balance_nanoseconds + change).clamp(-limit, limit);
        }
    }
}
