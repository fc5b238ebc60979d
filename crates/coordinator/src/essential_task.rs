//! Background tasks without which a coordinator would accept statements, and then hang or lose them.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

/// Spawns `task`, and exits the process with status 1 if it panics. Must be called within a Tokio runtime.
pub fn spawn_essential_task(task: impl Future + Send + 'static) {
    tokio::spawn(async move {
        if AssertUnwindSafe(task).catch_unwind().await.is_err() {
            // The panic hook has printed the cause. A return from `main` would wait for threads that a hung mount blocks.
            std::process::exit(1);
        }
    });
}
