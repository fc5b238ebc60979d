//! The ways in which a statement is stopped from outside: a request, a disconnection or a timeout.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::pending;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::StallClock;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// Clones refer to the same statement.
#[derive(Clone, Default)]
pub struct Interrupt {
    reason: Arc<SetOnce<Error>>,
    deadline: Option<Instant>,
    is_committing: Arc<AtomicBool>,
    /// Shared by the statements of a request. Once one begins to commit, a shutdown waits for the request's reply.
    commit_token: Arc<OnceLock<TaskTrackerToken>>,
    stall_clock: StallClock,
}

fn build_timeout_error() -> Error {
    error!(Cancelled, "canceling statement due to statement timeout")
}

impl Interrupt {
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { deadline: timeout.map(|timeout| Instant::now() + timeout), ..Self::default() }
    }

    /// Returns the interrupt of the next statement of the same request. One trigger stops both.
    pub fn derive_next(&self, timeout: Option<Duration>) -> Self {
        Self { reason: self.reason.clone(), commit_token: self.commit_token.clone(), ..Self::new(timeout) }
    }

    pub fn check(&self) -> Result<()> {
        match self.reason.get() {
            Some(reason) => Err(reason.clone()),
            None if self.deadline.is_some_and(|deadline| deadline <= Instant::now()) => {
                Err(build_timeout_error())
            }
            None => Ok(()),
        }
    }

    /// Fails if the statement is interrupted, or `commits` is closed. Otherwise [`Self::run`] no longer drops it, so its
    /// outcome is known.
    pub(crate) fn begin_commit(&self, commits: &TaskTracker) -> Result<()> {
        self.check()?;
        self.commit_token.get_or_init(|| commits.token());
        if commits.is_closed() {
            bail!(Shutdown, "the statement outlasted --shutdown-timeout, and has not committed");
        }
        self.is_committing.store(true, Relaxed);
        Ok(())
    }

    /// Returns whether a statement of this request has begun to commit.
    pub fn has_begun_commit(&self) -> bool {
        self.commit_token.get().is_some()
    }

    /// The first reason stands.
    pub fn trigger(&self, reason: Error) {
        _ = self.reason.set(reason);
    }

    /// Drops `work` if the statement is interrupted before it completes or begins to commit.
    pub async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let work = self.stall_clock.measure_stalls(work);
        tokio::pin!(work);
        tokio::select! {
            biased;
            reason = self.wait_for_reason() => if self.is_committing.load(Relaxed) { work.await } else { Err(reason) },
            result = &mut work => result,
        }
    }

    pub async fn wait_for_reason(&self) -> Error {
        let timeout = async {
            match self.deadline {
                Some(deadline) => sleep_until(deadline).await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            reason = self.reason.wait() => reason.clone(),
            () = timeout => build_timeout_error(),
        }
    }
}

/// Runs `work` to completion, and `observer` for as long as that takes.
pub async fn run_with_observer<T>(work: impl Future<Output = T>, observer: impl Future<Output = ()>) -> T {
    tokio::pin!(work);
    tokio::select! {
        biased;
        value = &mut work => value,
        () = observer => work.await,
    }
}
