//! Threads for accesses to file systems that may hang.
//!
//! Such an access cannot be interrupted, so it keeps its thread when its caller gives up. These threads are therefore
//! apart from the runtime's, and a path gets no new one while an abandoned access to it is in progress, unless
//! that may have begun under other mounts: an access to a mount that has since been detached can hang forever.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, error};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

const MAX_THREAD_COUNT: usize = 4096;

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
    /// As the access began. Only a replacement has it, because ordinary accesses do not read it.
    mount_table: Option<Vec<u8>>,
}

impl BlockingAccess {
    fn is_running(&self) -> bool {
        self.completion.has_changed().is_ok()
    }
}

/// Returns the access to `url` that a new one must wait for. One whose mounts may differ is replaced by `completion`.
fn find_blocking_access(url: &str, completion: &watch::Receiver<()>) -> Option<watch::Receiver<()>> {
    let mut accesses = BLOCKING_ACCESSES.lock();
    let access = accesses.get_mut(url).filter(|access| access.is_running())?;
    let mount_table = Some(std::fs::read("/proc/self/mountinfo").unwrap_or_default());
    if access.mount_table == mount_table {
        return Some(access.completion.clone());
    }
    *access = BlockingAccess { completion: completion.clone(), mount_table };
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
            let access = BlockingAccess { completion: self.completion.clone(), mount_table: None };
            accesses.entry(self.url.into()).or_insert(access);
        }
    }
}

/// Runs `access`, which may block on the file at `url`. It has no timeout.
pub async fn run_file_access<T: Send + 'static>(
    url: &str,
    access: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (sender, completion) = watch::channel(());
    if let Some(mut blocking) = find_blocking_access(url, &completion) {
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
