//! Delays a fatal signal until the coordinators know which execution has caused it, so that they blame no other.
//!
//! A failed allocation, a stack overflow and a panic that cannot unwind all end in such a signal. Its handler blocks the
//! faulting thread and wakes a networking thread. If that one cannot send, the process dies without a report.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use plimsoll_protocol::execution::{ExecutionId, UserId};

/// The handler sends it to its own process.
pub const WAKEUP_SIGNAL: libc::c_int = libc::SIGUSR2;
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most polls for which the handler waits for [`allow_abort`].
const MAX_POLL_COUNT: usize = 200;
const FATAL_SIGNALS: [libc::c_int; 5] =
    [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];

thread_local! {
    /// It has no destructor, so a signal handler may read it.
    static CURRENT_EXECUTION_ID: Cell<Option<ExecutionId>> = const { Cell::new(None) };
}

static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; FATAL_SIGNALS.len()]> = OnceLock::new();
/// See `--abort-user`.
static ABORTED_USER_ID: OnceLock<UserId> = OnceLock::new();
static IS_ABORTING: AtomicBool = AtomicBool::new(false);
/// That of the first faulting thread, or 0.
static SUSPECT_ID: AtomicU64 = AtomicU64::new(0);
static IS_ABORT_ALLOWED: AtomicBool = AtomicBool::new(false);

/// The process must already handle [`WAKEUP_SIGNAL`].
pub fn install_handlers(aborted_user_name: Option<&str>) {
    aborted_user_name.inspect(|name| _ = ABORTED_USER_ID.set(UserId::from_name(name)));
    // SAFETY: zeros are a valid `sigaction` with an empty mask, and the handler calls only async-signal-safe functions.
    let install_handler = |signal| unsafe {
        let [mut action, mut previous]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = handle_fatal_signal as *const () as usize;
        // With `SA_RESETHAND`, a second faulting thread would end the process before the report.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(signal, &action, &mut previous);
        previous
    };
    PREVIOUS_ACTIONS.get_or_init(|| FATAL_SIGNALS.map(install_handler));
}

/// Runs `work`, which does not unwind. A fatal signal meanwhile blames `execution_id`.
pub fn run_for_execution<T>(execution_id: ExecutionId, user_id: UserId, work: impl FnOnce() -> T) -> T {
    let outer_id = CURRENT_EXECUTION_ID.replace(Some(execution_id));
    if ABORTED_USER_ID.get() == Some(&user_id) {
        std::process::abort();
    }
    let value = work();
    CURRENT_EXECUTION_ID.set(outer_id);
    value
}

pub fn is_aborting() -> bool {
    IS_ABORTING.load(SeqCst)
}

pub fn find_suspect() -> Option<ExecutionId> {
    Some(SUSPECT_ID.load(SeqCst)).filter(|id| *id != 0).map(ExecutionId)
}

pub fn allow_abort() {
    IS_ABORT_ALLOWED.store(true, SeqCst);
}

extern "C" fn handle_fatal_signal(signal: libc::c_int, info: &libc::siginfo_t, _: *mut libc::c_void) {
    if !IS_ABORTING.swap(true, SeqCst) {
        SUSPECT_ID.store(CURRENT_EXECUTION_ID.get().map_or(0, |id| id.0), SeqCst);
        // SAFETY: neither call has a precondition.
        unsafe { libc::kill(libc::getpid(), WAKEUP_SIGNAL) };
    }
    for _ in (0..MAX_POLL_COUNT).take_while(|_| !IS_ABORT_ALLOWED.load(SeqCst)) {
        std::thread::sleep(POLL_INTERVAL);
    }
    allow_abort();
    // A faulting instruction runs again under the previous handler, which tells a stack overflow from other faults.
    let mut actions = FATAL_SIGNALS.iter().zip(PREVIOUS_ACTIONS.get().into_iter().flatten());
    match actions.find(|(other, _)| **other == signal && info.si_code > 0) {
        // SAFETY: the kernel has returned `previous` for this signal.
        Some((_, previous)) => unsafe { libc::sigaction(signal, previous, std::ptr::null_mut()) },
        // SAFETY: neither call has a precondition. The signal's default action ends the process.
        None => unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal)
        },
    };
}
