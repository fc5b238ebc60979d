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
    /// Held during a renewal in the background.
    renewal_lock: Arc<tokio::sync::Mutex<()>>,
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

    /// Fails only if there are no earlier credentials.
    async fn renew_credential(&self) -> object_store::Result<()> {
        match self.source.get_credential().await {
            Ok(credential) => {
                let now = Instant::now();
                *self.retained.lock() = Some(Retained {
                    credential,
                    valid_until: now + VALIDITY_DURATION,
                    renewal_start_time: now,
                });
            }
            Err(error) if self.retained.lock().is_none() => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot renew the S3 credentials"),
        }
        Ok(())
    }

    /// Starts a renewal in the background if one is due, and returns the end of the wait for the latest one. Returns
    /// `None` if there are no valid credentials.
    fn start_renewal(&self) -> Option<Instant> {
        let (mut retained, now) = (self.retained.lock(), Instant::now());
        let retained = retained.as_mut().filter(|retained| now < retained.valid_until)?;
        if now >= retained.renewal_start_time + RENEWAL_INTERVAL
            && let Ok(guard) = self.renewal_lock.clone().try_lock_owned()
        {
            retained.renewal_start_time = now;
            let provider = self.clone();
            spawn_task(Box::pin(async move {
                _ = provider.renew_credential().await;
                drop(guard);
            }));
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
            None => self.renew_credential().await?,
        }
        Ok(self.retained.lock().as_ref().expect("a renewal has succeeded").credential.clone())
    }
}
