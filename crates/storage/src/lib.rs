//! Access to directories and S3 buckets by URL.
//!
//! A URL is `s3://BUCKET/KEY`, `file:///PATH` or a bare path. Its path is literal: it is not percent-decoded.

pub mod access;
pub mod block_checksums;
mod blocking;
mod bucket_listing;
mod commit;
mod credentials;
pub mod deletion_vector;
mod descriptors;
mod errors;
mod fetcher;
mod file_system;
mod file_threads;
mod health;
mod hedging;
mod http_client;
mod listing;
mod mount_record;
mod mount_table;
mod mounts;
mod response;
mod state_directory;
mod throttle;
mod timer;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Result, bail, error};
use tokio::runtime::Handle;

use crate::access::AccessTracker;
pub use crate::blocking::{MAX_LINK_COUNT, run_file_access, spawn_file_access};
use crate::bucket_listing::ListingConnector;
pub use crate::commit::commit_content;
use crate::credentials::RetainedCredentials;
pub use crate::descriptors::DescriptorPermits;
pub use crate::errors::{
    convert_read_error, convert_storage_error, find_cause, identify_location, is_missing_object, name_file,
};
pub use crate::fetcher::Fetcher;
pub use crate::file_system::{
    add_checksum, describe_link_target, follow_links, get_path, open_version, read_local_range, resolve_links,
};
pub use crate::file_threads::{CheckWait, FileThreads, MountedFile};
pub use crate::health::{Health, TRIAL_TIMEOUT};
pub use crate::hedging::{RepeatableWrite, get_min_overdue_delay, is_bucket_losing_replies};
pub use crate::http_client::{SILENCE_TIMEOUT, TimedClient};
pub use crate::listing::{Entries, FileEntry, Preview};
use crate::mount_table::remove_parent_components;
pub use crate::mounts::{check_mount, enable_mount_recording, load_mount_points, replace_recorded_mounts};
pub use crate::response::{WriteAttempts, enable_upload_retry, send_request};
pub use crate::state_directory::{find_store_record_path, replace_file};
pub use crate::throttle::{is_bucket_throttled, prioritize_requests};
pub use crate::timer::{limit_running_time, sleep_while_running};

const FILE_SCHEME: &str = "file://";
const S3_SCHEME: &str = "s3://";
const DIRECTORY_BUCKET_SUFFIX: &str = "--x-s3";
const DEFAULT_MOUNT_THREAD_COUNT: usize = 16;

/// No retry starts after `RETRY_TIMEOUT`, so an unresponsive store fails a small request within 22 seconds.
/// Only time limits the retries: a server that throttles a whole cluster refuses some requests many times.
const RETRY_TIMEOUT: Duration = Duration::from_secs(11);
const CLIENT_DEFAULTS: [(ClientConfigKey, &str); 2] =
    [(ClientConfigKey::ConnectTimeout, "3s"), (ClientConfigKey::PoolIdleTimeout, "5s")];

/// How long a coordinator waits for a directory's listing or a file's footer.
const METADATA_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Storage {
    runtime: Handle,
    before_io: fn(),
    staging_accesses: Arc<AccessTracker>,
    /// For the files of tables.
    pub read_threads: Arc<FileThreads>,
    /// For the parts in a directory store. They are apart because a frozen file system still serves reads.
    pub write_threads: Arc<FileThreads>,
    temporary_credentials: Arc<Mutex<Option<RetainedCredentials>>>,
    idle_connection_limit: usize,
    directories: Arc<dyn ObjectStore>,
    buckets: Arc<Mutex<HashMap<String, Arc<AmazonS3>>>>,
}

/// A file or directory in an object store.
#[derive(Clone, Debug)]
pub struct Location {
    pub store: Arc<dyn ObjectStore>,
    pub path: Path,
}

impl Storage {
    /// Requests run on `runtime`. Blocking callers invoke `before_io` just before they wait for storage.
    pub fn new(runtime: Handle, before_io: fn()) -> Self {
        mount_table::open_mount_table();
        let directories = Arc::new(LocalFileSystem::new().with_fsync(true));
        Self {
            runtime,
            before_io,
            staging_accesses: Arc::default(),
            read_threads: FileThreads::new(DEFAULT_MOUNT_THREAD_COUNT, usize::MAX, None),
            write_threads: FileThreads::new(DEFAULT_MOUNT_THREAD_COUNT, usize::MAX, Some(Resource::Store)),
            temporary_credentials: Arc::default(),
            idle_connection_limit: 256,
            directories,
            buckets: Arc::default(),
        }
    }

    pub fn with_idle_connection_limit(self, idle_connection_limit: usize) -> Self {
        Self { idle_connection_limit, ..self }
    }

    /// Fits the threads for mounts to a worker's compute threads and unreserved heap. The buffers of writes take the
    /// place of a bucket's upload buffer.
    pub fn with_file_threads(self, thread_count: usize, unreserved_bytes: usize) -> Self {
        let mount_thread_count = 2 * thread_count + 2;
        Self {
            read_threads: FileThreads::new(mount_thread_count, unreserved_bytes / 5, None),
            write_threads: FileThreads::new(
                mount_thread_count,
                unreserved_bytes / 5 * 2,
                Some(Resource::Store),
            ),
            ..self
        }
    }

    pub fn resolve_url(&self, url: &str) -> Result<Location> {
        let url = normalize_url(url)?;
        let (store, path): (Arc<dyn ObjectStore>, _) = match split_bucket(&url) {
            Some((bucket, key)) => (self.connect_bucket(bucket)?, key),
            None => (self.directories.clone(), &url[FILE_SCHEME.len()..]),
        };
        let path =
            Path::parse(path).map_err(|source| error!(InvalidArgument, "invalid location: {source}"))?;
        Ok(Location { store, path })
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Announces that the calling thread is about to wait for a local disk.
    pub fn notify_before_io(&self) {
        (self.before_io)();
    }

    /// Runs an access to a part that is staged on the spill disk.
    pub fn access_staged_file<T>(&self, access: impl FnOnce() -> T) -> T {
        self.notify_before_io();
        let _access = self.staging_accesses.start_access();
        access()
    }

    /// Returns the age of the oldest [`Self::access_staged_file`] in progress.
    pub fn get_staging_stall_duration(&self) -> Duration {
        self.staging_accesses.get_stall_duration()
    }

    /// Blocks the calling thread, which must not belong to a runtime, until `future` completes.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.notify_before_io();
        self.runtime.block_on(future)
    }

    /// Returns the configuration of a client for `bucket`, with credentials and retries. Its connector must use a
    /// [`TimedClient`].
    pub fn configure_bucket(&self, bucket: &str) -> Result<AmazonS3Builder> {
        let idle_limit_key = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
        if bucket.ends_with(DIRECTORY_BUCKET_SUFFIX) {
            bail!(
                Unsupported,
                "{bucket} is a directory bucket (S3 Express One Zone), whose listings are not in key order; use a general purpose bucket"
            );
        }
        let mut builder = configure_s3(AmazonS3Builder::from_env())?.with_bucket_name(bucket);
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            let credentials = self.get_temporary_credentials(&builder)?;
            builder = builder.with_credentials(Arc::new(credentials));
        }
        Ok(builder.with_config(idle_limit_key, self.idle_connection_limit.to_string()))
    }

    /// Returns the provider that all clients share.
    fn get_temporary_credentials(&self, builder: &AmazonS3Builder) -> Result<RetainedCredentials> {
        let mut credentials = self.temporary_credentials.lock();
        if let Some(credentials) = &*credentials {
            return Ok(credentials.clone());
        }
        let client =
            builder.clone().with_http_connector(ListingConnector).build().map_err(convert_storage_error)?;
        Ok(credentials.insert(RetainedCredentials::new(client.credentials().clone())).clone())
    }

    fn connect_bucket(&self, bucket: &str) -> Result<Arc<AmazonS3>> {
        let mut buckets = self.buckets.lock();
        if let Some(store) = buckets.get(bucket) {
            return Ok(store.clone());
        }
        let builder = self.configure_bucket(bucket)?.with_http_connector(ListingConnector);
        let store = Arc::new(builder.build().map_err(convert_storage_error)?);
        buckets.insert(bucket.to_owned(), store.clone());
        Ok(store)
    }
}

/// Adds timeouts, and refuses a configuration in which the client would look for instance credentials unasked.
fn configure_s3(mut builder: AmazonS3Builder) -> Result<AmazonS3Builder> {
    use AmazonS3ConfigKey as Key;
    let is_set = |key| builder.get_config_value(&key).is_some_and(|value| value != "false");
    let has_credential_source = is_set(Key::AccessKeyId)
        || is_set(Key::WebIdentityTokenFile) && is_set(Key::RoleArn)
        || is_set(Key::ContainerCredentialsRelativeUri)
        || is_set(Key::ContainerCredentialsFullUri) && is_set(Key::ContainerAuthorizationTokenFile)
        || is_set(Key::MetadataEndpoint)
        || builder.get_config_value(&Key::SkipSignature).as_deref() == Some("true");
    if !has_credential_source {
        bail!(
            InvalidAuthorization,
            "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_SKIP_SIGNATURE=true for a \
             public bucket, or AWS_METADATA_ENDPOINT for instance credentials"
        );
    }
    for (key, value) in CLIENT_DEFAULTS {
        builder = builder.with_config(Key::Client(key), value);
    }
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    Ok(builder.with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: RETRY_TIMEOUT }))
}

/// Returns `url` as `s3://BUCKET/KEY` or `file:///ABSOLUTE_PATH`, without a trailing slash.
pub fn normalize_url(url: &str) -> Result<String> {
    if url.starts_with(S3_SCHEME) {
        return Ok(url.trim_end_matches('/').to_owned());
    }
    let path = url.strip_prefix(FILE_SCHEME).unwrap_or(url);
    if path.contains("://") {
        bail!(InvalidArgument, "location \"{url}\" is neither a path nor a file:// or s3:// URL");
    }
    let absolute = std::path::absolute(path)
        .map_err(|source| error!(InvalidArgument, "invalid location \"{url}\": {source}"))?;
    Ok(format!("{FILE_SCHEME}{}", remove_parent_components(&absolute).display()))
}

/// Fails if `request` outlasts `METADATA_TIMEOUT`. A bucket's client has its own timeouts for each page of a
/// listing, however many there are.
pub async fn limit_file_request<T>(url: &str, request: impl Future<Output = T>) -> Result<T> {
    if is_local(url) { limit_request(url, request).await } else { Ok(request.await) }
}

async fn limit_request<T>(url: &str, request: impl Future<Output = T>) -> Result<T> {
    let response = limit_running_time(METADATA_TIMEOUT, request).await;
    response.ok_or_else(|| {
        error!(Io, "no answer from {url} within {METADATA_TIMEOUT:?}").with_failure_after(
            identify_location(url),
            Cause::Unresponsive,
            METADATA_TIMEOUT,
        )
    })
}

/// Returns the bucket and the key of a normalized URL, unless it is in the file system.
pub fn split_bucket(url: &str) -> Option<(&str, &str)> {
    url.strip_prefix(S3_SCHEME).map(|rest| rest.split_once('/').unwrap_or((rest, "")))
}

/// Returns whether a normalized URL is in the file system.
pub fn is_local(url: &str) -> bool {
    url.starts_with(FILE_SCHEME)
}

/// For tests: returns a loopback listener, and the builder of a bucket that sends its requests there.
pub fn bind_mock_bucket() -> (std::net::TcpListener, AmazonS3Builder) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id("key")
        .with_secret_access_key("secret");
    (listener, builder)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s3_needs_an_explicit_credential_source() {
        let error = configure_s3(AmazonS3Builder::new()).unwrap_err();
        assert!(error.message.contains("AWS_ACCESS_KEY_ID"), "{error}");
        assert!(
            configure_s3(AmazonS3Builder::new().with_config(AmazonS3ConfigKey::RoleArn, "role")).is_err()
        );
        assert!(configure_s3(AmazonS3Builder::new().with_skip_signature(false)).is_err());
        assert!(configure_s3(AmazonS3Builder::new().with_skip_signature(true)).is_ok());
        assert!(configure_s3(AmazonS3Builder::new().with_access_key_id("key")).is_ok());
    }

    #[test]
    fn a_throttled_request_is_repeated() {
        use std::io::{BufRead, BufReader, Write};

        let (listener, builder) = bind_mock_bucket();
        std::thread::spawn(move || {
            for status in [["429 Too Many Requests"; 8].as_slice(), &["200 OK"]].concat() {
                let (mut stream, _) = listener.accept().unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                let headers = "ETag: \"1\"\r\nContent-Length: 0\r\nConnection: close";
                write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n").unwrap();
            }
        });
        let (store, path) = (configure_s3(builder).unwrap().build().unwrap(), Path::from("object"));
        tokio::runtime::Runtime::new().unwrap().block_on(store.get_opts(&path, Default::default())).unwrap();
    }

    #[test]
    fn normalizes_urls() {
        assert_eq!(normalize_url("/data/./old/../a b%20/").unwrap(), "file:///data/a b%20");
        assert_eq!(normalize_url("s3://bucket/key/").unwrap(), "s3://bucket/key");
        assert!(normalize_url("gs://bucket/key").is_err());
    }
}
