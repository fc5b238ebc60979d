//! Lets the owner of a thread suspend or stop a computation that is long for a single batch or row.
//!
//! The computation reports its work in *steps* of about a nanosecond, such as one byte scanned. After each
//! [`CHECK_STEP_COUNT`] of them, the thread's *check* runs. It may block, and it ends the computation by failing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::Result;

pub const CHECK_STEP_COUNT: usize = 1 << 16;

type Check = Rc<dyn Fn() -> Result<()>>;

thread_local! {
    static CHECK: RefCell<Option<Check>> = const { RefCell::new(None) };
    static STEP_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Restores the enclosing check, also when the work unwinds.
struct CheckGuard(Option<Check>);

impl Drop for CheckGuard {
    fn drop(&mut self) {
        CHECK.set(self.0.take());
    }
}

/// Runs `work` with `check` in place of the thread's check.
pub fn run_with_check<T>(check: impl Fn() -> Result<()> + 'static, work: impl FnOnce() -> T) -> T {
    let _guard = CheckGuard(CHECK.replace(Some(Rc::new(check))));
    STEP_COUNT.set(0);
    work()
}

/// The caller must hold no lock that another task blocks on.
#[inline]
pub fn report_steps(step_count: usize) -> Result<()> {
    STEP_COUNT.set(STEP_COUNT.get() + step_count);
    if STEP_COUNT.get() < CHECK_STEP_COUNT { Ok(()) } else { run_check() }
}

#[cold]
fn run_check() -> Result<()> {
    STEP_COUNT.set(0);
    CHECK.with_borrow(Clone::clone).map_or(Ok(()), |check| check())
}
