//! Keeps temporary credentials in use while their source, such as STS, does not renew them.
//!
//! `object_store` starts to renew credentials five minutes before they expire, and fails or delays every request
//! meanwhile. It does not reveal the time of expiry, so the bucket decides whether the last ones are still valid.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::health::spawn_task;

/// Credentials count as valid for this long after the source has returned them.
const VALIDITY_DURATION: Duration = Duration::from_secs(300);
/// The least time between two renewals, and the most that requests with valid credentials wait for one.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(crate) struct RetainedCredentials {
    source: AwsCredentialProvider,
    retained: Arc<Mutex<Option<Retained>>>,
    /// Held during a renewal. It has the outcome of the last one.
    renewal_lock: Arc<tokio::sync::Mutex<Option<Renewal>>>,
}

#[derive(Debug)]
struct Renewal {
    end_time: Instant,
    outcome: Result<(), Arc<object_store::Error>>,
}

#[derive(Debug)]
struct Retained {
    credential: Arc<AwsCredential>,
    valid_until: Instant,
    renewal_start_time: Instant,
}

impl RetainedCredentials {
    pub fn new(source: AwsCredentialProvider) -> Self {
        Self { source, retained: Arc::default(), renewal_lock: Arc::default() }
    }

    /// It fails only if there are no earlier credentials.
    async fn renew_credential(&self) -> Renewal {
        let mut outcome = Ok(());
        match self.source.get_credential().await {
            Ok(credential) => {
                let now = Instant::now();
                *self.retained.lock() = Some(Retained {
                    credential,
                    valid_until: now + VALIDITY_DURATION,
                    renewal_start_time: now,
                });
            }
            Err(error) if self.retained.lock().is_none() => outcome = Err(Arc::new(error)),
            Err(error) => tracing::warn!(%error, "cannot renew the S3 credentials"),
        }
        Renewal { end_time: Instant::now(), outcome }
    }

    /// The requests that wait together share one renewal, since each would otherwise wait for a failing source in turn.
    async fn await_renewal(&self) -> object_store::Result<()> {
        let start_time = Instant::now();
        let mut last_renewal = self.renewal_lock.lock().await;
        let renewal = match &*last_renewal {
            Some(renewal) if renewal.end_time >= start_time => renewal,
            _ => last_renewal.insert(self.renew_credential().await),
        };
        renewal
            .outcome
            .clone()
            .map_err(|source| object_store::Error::Generic { store: "S3", source: Box::new(source) })
    }

    /// Starts a renewal in the background if one is due, and returns the end of the wait for the latest one. Returns
    /// `None` if there are no valid credentials.
    fn start_renewal(&self) -> Option<Instant> {
        let (mut retained, now) = (self.retained.lock(), Instant::now());
        let retained = retained.as_mut().filter(|retained| now < retained.valid_until)?;
        if now >= retained.renewal_start_time + RENEWAL_INTERVAL
            && let Ok(mut last_renewal) = self.renewal_lock.clone().try_lock_owned()
        {
            retained.renewal_start_time = now;
            let provider = self.clone();
            spawn_task(Box::pin(async move { *last_renewal = Some(provider.renew_credential().await) }));
        }
        Some(retained.renewal_start_time + RENEWAL_INTERVAL)
    }
}

#[async_trait]
impl CredentialProvider for RetainedCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        match self.start_renewal() {
            Some(deadline) => _ = timeout_at(deadline, self.renewal_lock.lock()).await,
            None => self.await_renewal().await?,
        }
        Ok(self.retained.lock().as_ref().expect("a renewal has succeeded").credential.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[derive(Debug, Default)]
    struct FailingSource {
        request_count: AtomicU32,
    }

    #[async_trait]
    impl CredentialProvider for FailingSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            self.request_count.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(10)).await;
            Err(object_store::Error::Generic { store: "agent", source: "status 500".into() })
        }
    }

    #[tokio::test]
    async fn concurrent_requests_share_one_failure_of_the_source() {
        let source = Arc::new(FailingSource::default());
        let credentials = RetainedCredentials::new(source.clone());
        for request_count in 1..=2 {
            for outcome in futures::future::join_all((0..10).map(|_| credentials.get_credential())).await {
                assert!(outcome.unwrap_err().to_string().contains("status 500"));
            }
            assert_eq!(source.request_count.load(Relaxed), request_count);
        }
    }
}
