//! The ways in which a statement is stopped from outside: a request, a disconnection or a timeout.

use std::sync::Arc;
use std::time::Duration;

use futures::future::pending;
use plimsoll_protocol::{Error, Result, error};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

/// Clones refer to the same statement.
#[derive(Clone, Default)]
pub struct Interrupt {
    reason: Arc<SetOnce<Error>>,
    deadline: Option<Instant>,
}

impl Interrupt {
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { reason: Arc::default(), deadline: timeout.map(|timeout| Instant::now() + timeout) }
    }

    /// The first reason stands.
    pub fn trigger(&self, reason: Error) {
        _ = self.reason.set(reason);
    }

    /// Drops `work` if the statement is interrupted first.
    pub async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.wait_for_reason() => Err(reason),
            result = work => result,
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
            () = timeout => error!(Cancelled, "canceling statement due to statement timeout"),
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
