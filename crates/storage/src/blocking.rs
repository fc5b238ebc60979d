//! Threads for accesses to file systems that may hang.
//!
//! Such an access cannot be interrupted, so it keeps its thread when its caller gives up. These threads are therefore
//! apart from the runtime's, and a path gets no new one while an abandoned access to it is in progress, unless
//! that may have begun under other mounts or symbolic links: an access to a mount that the path has left can hang forever.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, error};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::FILE_SCHEME;
use crate::mounts::MOUNT_TABLE_PATH;

const MAX_THREAD_COUNT: usize = 4096;
/// Beyond this many hung paths, a further path gets a thread only once its ancestors answer. Paths on one mount share
/// the accesses to those.
const MAX_HUNG_PATH_COUNT: usize = 256;
/// Linux's limit for one path.
pub const MAX_LINK_COUNT: usize = 40;
/// A component of a blocked path that takes longer counts as being on the hung mount.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("file-system").max_blocking_threads(MAX_THREAD_COUNT);
    builder.build().expect("a runtime without drivers opens no resource")
});

/// By URL.
static BLOCKING_ACCESSES: Mutex<BTreeMap<String, BlockingAccess>> = Mutex::new(BTreeMap::new());

/// An abandoned access, or the one that has replaced it.
struct BlockingAccess {
    /// Closes when the access ends.
    completion: watch::Receiver<()>,
    /// The mount table and the targets of the path's links, as the access began. Only a replacement has them, because
    /// ordinary accesses do not read them.
    resolution: Option<(Vec<u8>, Vec<PathBuf>)>,
}

impl BlockingAccess {
    fn is_running(&self) -> bool {
        self.completion.has_changed().is_ok()
    }
}

/// Returns the access to `url` that a new one must wait for. One whose resolution may differ is replaced by `completion`.
fn find_blocking_access(
    url: &str,
    link_targets: Vec<PathBuf>,
    completion: &watch::Receiver<()>,
) -> Option<watch::Receiver<()>> {
    let mut accesses = BLOCKING_ACCESSES.lock();
    let access = accesses.get_mut(url).filter(|access| access.is_running())?;
    let resolution = Some((std::fs::read(MOUNT_TABLE_PATH).unwrap_or_default(), link_targets));
    if access.resolution == resolution {
        return Some(access.completion.clone());
    }
    *access = BlockingAccess { completion: completion.clone(), resolution };
    None
}

/// Dropping it abandons the access, unless that has ended.
struct AccessGuard<'a> {
    url: &'a str,
    completion: watch::Receiver<()>,
}

impl Drop for AccessGuard<'_> {
    fn drop(&mut self) {
        if self.completion.has_changed().is_ok() {
            let mut accesses = BLOCKING_ACCESSES.lock();
            accesses.retain(|_, access| access.is_running());
            let access = BlockingAccess { completion: self.completion.clone(), resolution: None };
            accesses.entry(self.url.into()).or_insert(access);
        }
    }
}

/// Runs `access`, which may block on the file at `url`. It has no timeout.
pub async fn run_file_access<T: Send + 'static>(
    url: &str,
    access: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let is_blocked = BLOCKING_ACCESSES.lock().get(url).is_some_and(BlockingAccess::is_running);
    let mut link_targets = Vec::new();
    if let Some(path) = url.strip_prefix(FILE_SCHEME).filter(|_| is_blocked || has_many_hung_paths()) {
        link_targets = loop {
            let (targets, has_answered) = read_link_targets(path.into()).await;
            if has_answered || !has_many_hung_paths() {
                break targets;
            }
        };
    }
    run_on_thread(url, link_targets, access).await
}

/// Starts `access` at once, so the caller must bound how many can hang.
pub fn spawn_file_access(access: Box<dyn FnOnce() + Send>) {
    THREADS.spawn_blocking(access);
}

fn has_many_hung_paths() -> bool {
    let accesses = BLOCKING_ACCESSES.lock();
    accesses.values().filter(|access| access.is_running()).nth(MAX_HUNG_PATH_COUNT).is_some()
}

/// Returns the targets of the symbolic links through which `path` resolves, as far as its mounts answer, and whether
/// all of them have.
async fn read_link_targets(mut path: PathBuf) -> (Vec<PathBuf>, bool) {
    let (mut targets, mut resolved_count) = (Vec::new(), 0);
    while resolved_count < path.components().count() && targets.len() < MAX_LINK_COUNT {
        resolved_count += 1;
        let prefix = PathBuf::from_iter(path.components().take(resolved_count));
        let (name, link) = (format!("link {}", prefix.display()), prefix.clone());
        // Only the first call reaches the server of a mount's root directory.
        let read_link = move || link.symlink_metadata().and_then(|_| link.read_link());
        match tokio::time::timeout(LINK_TIMEOUT, run_on_thread(&name, Vec::new(), read_link)).await {
            Ok(Ok(Ok(target))) => {
                let remainder = PathBuf::from_iter(path.components().skip(resolved_count));
                path = prefix.parent().unwrap_or(Path::new("/")).join(&target).join(remainder);
                resolved_count = 0;
                targets.push(target);
            }
            Ok(_) => {}
            Err(_) => return (targets, false),
        }
    }
    (targets, true)
}

async fn run_on_thread<T: Send + 'static>(
    url: &str,
    link_targets: Vec<PathBuf>,
    access: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (sender, completion) = watch::channel(());
    if let Some(mut blocking) = find_blocking_access(url, link_targets, &completion) {
        _ = blocking.changed().await;
    }
    let _guard = AccessGuard { url, completion };
    let task = THREADS.spawn_blocking(move || {
        let _sender = sender;
        access()
    });
    task.await.map_err(|source| error!(Internal, "cannot access {url}: {source}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_hung_path_keeps_two_threads_and_delays_no_other_path() {
        let senders = [(); 2].map(|()| {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            assert!(run_file_access("hung", move || receiver.recv()).now_or_never().is_none());
            sender
        });
        let start_count = Arc::new(AtomicUsize::new(0));
        let count_start = || {
            let start_count = start_count.clone();
            run_file_access("hung", move || start_count.fetch_add(1, Relaxed))
        };
        assert!((0..1000).all(|_| count_start().now_or_never().is_none()));
        run_file_access("healthy", || ()).await.unwrap();
        drop(senders);
        assert_eq!(count_start().await, Ok(0));
    }
}
