//! Which resource an [`Error`] is a failure of. Retries are decided from this, and never from a message's text.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::execution::WorkerId;
use crate::{Error, ErrorKind};

/// A hash of a mount point or of a bucket's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocationId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    SpillDisk,
    Cache,
    Store,
    /// The mount or bucket that holds a table's file.
    Location(LocationId),
    Peer(WorkerId),
    Memory,
    /// Only a collector reports it, in the record of a query whose coordinator was lost.
    Coordinator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// An access hangs or has timed out, or its server is unreachable or unavailable.
    Unresponsive,
    /// An access has returned an error that no other cause describes.
    Failed,
    Full,
    /// The query has exceeded its own quota of the resource.
    QuotaExceeded,
    Denied,
    /// A file is not the version that the query has listed.
    Changed,
    Corrupted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub resource: Resource,
    pub cause: Cause,
    /// How long the access had waited for the resource. It is zero for an immediate error.
    pub age: Duration,
}

impl Error {
    /// Returns `None` for an error of the query itself, which every attempt would repeat.
    pub fn get_failure(&self) -> Option<Failure> {
        let (resource, cause) = match (&self.failure, self.kind) {
            (Some(failure), _) => return Some(**failure),
            (None, ErrorKind::OutOfMemory) => (Resource::Memory, Cause::Full),
            (None, ErrorKind::DiskFull) => (Resource::SpillDisk, Cause::Full),
            (None, ErrorKind::SpillFailure) => (Resource::SpillDisk, Cause::Failed),
            (None, _) => return None,
        };
        Some(Failure { resource, cause, age: Duration::ZERO })
    }

    pub fn with_failure(self, resource: Resource, cause: Cause) -> Self {
        self.with_failure_after(resource, cause, Duration::ZERO)
    }

    /// Like [`Self::with_failure`], for an access that has waited for `age`.
    pub fn with_failure_after(self, resource: Resource, cause: Cause, age: Duration) -> Self {
        Self { failure: Some(Box::new(Failure { resource, cause, age })), ..self }
    }

    pub fn has_cause(&self, cause: Cause) -> bool {
        self.get_failure().is_some_and(|failure| failure.cause == cause)
    }
}
