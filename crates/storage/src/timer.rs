//! Timers that leave out a pause of this process, so that it is not taken for the silence of a storage.

use std::time::Duration;

const STEP_COUNT: u32 = 10;

/// Sleeps for `duration`, toward which each pause counts at most a tenth.
pub async fn sleep_while_running(duration: Duration) {
    for _ in 0..STEP_COUNT {
        tokio::time::sleep(duration / STEP_COUNT).await;
    }
}

/// Returns `None` if `future` outlasts [`sleep_while_running`] of `timeout`.
pub async fn limit_running_time<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_while_running(timeout) => None,
    }
}
