//! Threads for accesses to file systems that may hang.
//!
//! Such an access cannot be interrupted, so it keeps its thread when its caller gives up. These threads are therefore
//! apart from the runtime's, and a path gets no new one while an abandoned access to it is in progress.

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

/// By URL. A channel closes when its access ends.
static ABANDONED_ACCESSES: Mutex<BTreeMap<String, watch::Receiver<()>>> = Mutex::new(BTreeMap::new());

/// Dropping it abandons the access, unless that has ended.
struct AccessGuard<'a> {
    url: &'a str,
    completion: watch::Receiver<()>,
}

impl Drop for AccessGuard<'_> {
    fn drop(&mut self) {
        if self.completion.has_changed().is_ok() {
            let mut accesses = ABANDONED_ACCESSES.lock();
            accesses.retain(|_, completion| completion.has_changed().is_ok());
            accesses.entry(self.url.into()).or_insert_with(|| self.completion.clone());
        }
    }
}

/// Runs `access`, which may block on the file at `url`. It has no timeout.
pub async fn run_file_access<T: Send + 'static>(
    url: &str,
    access: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let abandoned = ABANDONED_ACCESSES.lock().get(url).cloned();
    if let Some(mut completion) = abandoned {
        _ = completion.changed().await;
    }
    let (sender, completion) = watch::channel(());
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
    async fn a_hung_path_keeps_one_thread_and_delays_no_other_path() {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        assert!(run_file_access("hung", move || receiver.recv()).now_or_never().is_none());
        let start_count = Arc::new(AtomicUsize::new(0));
        let count_start = || {
            let start_count = start_count.clone();
            run_file_access("hung", move || start_count.fetch_add(1, Relaxed))
        };
        assert!((0..1000).all(|_| count_start().now_or_never().is_none()));
        run_file_access("healthy", || ()).await.unwrap();
        drop(sender);
        assert_eq!(count_start().await, Ok(0));
    }
}
