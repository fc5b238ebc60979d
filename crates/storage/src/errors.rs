//! Converts the errors of `object_store` and of file systems.

use std::io;

use object_store::RetryError;
use object_store::client::HttpError;
use plimsoll_protocol::failure::{Cause, LocationId, Resource};
use plimsoll_protocol::{Error, ErrorKind, error};
use xxhash_rust::xxh3::xxh3_64;

use crate::mount_table::find_mount;
use crate::{get_path, split_bucket};

const RANGE_NOT_SATISFIABLE: u16 = 416;
pub(crate) const SERVICE_UNAVAILABLE: u16 = 503;
const INSUFFICIENT_STORAGE: u16 = 507;

/// Returns the `Code` element of an S3 error response.
pub(crate) fn parse_error_code(body: &str) -> Option<&str> {
    Some(body.split_once("<Code>")?.1.split_once("</Code>")?.0.trim())
}

/// Classifies an error of `object_store` or of a file system by the first of its sources that has a known cause.
pub fn find_cause(error: &(dyn std::error::Error + 'static)) -> Cause {
    let mut sources = std::iter::successors(Some(error), |error| error.source());
    sources.find_map(classify_source).unwrap_or(Cause::Failed)
}

fn classify_source(source: &(dyn std::error::Error + 'static)) -> Option<Cause> {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    if let Some(source) = source.downcast_ref::<io::Error>() {
        return match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Some(Cause::Full),
            io::ErrorKind::PermissionDenied => Some(Cause::Denied),
            io::ErrorKind::TimedOut => Some(Cause::Unresponsive),
            _ => None,
        };
    }
    if let Some(source) = source.downcast_ref::<RetryError>() {
        if source.status().is_some_and(|status| status == SERVICE_UNAVAILABLE) {
            return Some(Cause::Unresponsive);
        }
        // MinIO and Ceph put different prefixes before the code.
        let is_full = source.status().is_some_and(|status| status == INSUFFICIENT_STORAGE)
            || source.body().and_then(parse_error_code).is_some_and(|code| code.ends_with("QuotaExceeded"));
        return is_full.then_some(Cause::Full);
    }
    if source.is::<HttpError>() {
        return Some(Cause::Unresponsive);
    }
    if let Some(source) = source.downcast_ref::<Error>() {
        return source.get_failure().map(|failure| failure.cause);
    }
    matches!(source.downcast_ref(), Some(PermissionDenied { .. } | Unauthenticated { .. }))
        .then_some(Cause::Denied)
}

pub fn convert_storage_error(source: object_store::Error) -> Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    match source {
        PermissionDenied { .. } | Unauthenticated { .. } => error!(PermissionDenied, "{source}"),
        _ => error!(Io, "{source}"),
    }
}

/// Returns whether `error` shows that an object does not exist. S3 has the same status for a bucket that does not exist, and
/// tells them apart in every response that has a body.
pub fn is_missing_object(error: &object_store::Error) -> bool {
    let object_store::Error::NotFound { source, .. } = error else { return false };
    source.downcast_ref().and_then(RetryError::body).and_then(parse_error_code) != Some("NoSuchBucket")
}

/// Converts the error of a request for one version of a listed file.
pub fn convert_read_error(source: object_store::Error) -> Error {
    match source {
        missing if is_missing_object(&missing) => {
            error!(SourceChanged, "the file was removed during the query")
        }
        object_store::Error::Precondition { .. } => {
            error!(SourceChanged, "the file was replaced during the query")
        }
        object_store::Error::Generic { source, .. }
            if source
                .downcast_ref()
                .and_then(RetryError::status)
                .is_some_and(|status| status == RANGE_NOT_SATISFIABLE) =>
        {
            error!(SourceChanged, "the file was truncated during the query")
        }
        other => convert_storage_error(other),
    }
}

/// Adds the file's URL to an error, and the failure of its location unless the query or the file's format is the cause.
pub fn name_file(url: &str, error: Error) -> Error {
    let error = error.with_context(format_args!("cannot read {url}"));
    let cause = match error.kind {
        _ if error.get_failure().is_some() => return error,
        ErrorKind::Io => Cause::Failed,
        ErrorKind::InvalidAuthorization | ErrorKind::PermissionDenied => Cause::Denied,
        ErrorKind::SourceChanged => Cause::Changed,
        ErrorKind::DataCorrupted => Cause::Corrupted,
        _ => return error,
    };
    error.with_failure(identify_location(url), cause)
}

pub fn identify_location(url: &str) -> Resource {
    match split_bucket(url) {
        Some((bucket, _)) => Resource::Location(LocationId(xxh3_64(bucket.as_bytes()))),
        None => find_mount(get_path(url)).get_location(),
    }
}
