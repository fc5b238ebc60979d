//! The threads that access the cache's disk. No other thread does, so a hung disk costs a task only a timeout.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plimsoll_memory::Reservation;
use plimsoll_memory::audit::Owner;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, error};
use plimsoll_spill::DISK_OUTAGE_TIMEOUT;
use plimsoll_storage::access::AccessTracker;

use crate::cache_error;

/// How long the cache stays off after an I/O error.
const FAILURE_BACKOFF: Duration = Duration::from_secs(60);
/// How often a waiter checks for an outage.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

struct Job {
    access: Box<dyn FnOnce() + Send>,
    reservation: Option<Arc<Reservation>>,
    completion: mpsc::SyncSender<()>,
}

/// The first of a thread and a cancellation takes the job.
type QueuedJob = Arc<Mutex<Option<Job>>>;

struct Threads {
    accesses: AccessTracker,
    /// By thread. They keep a buffer reserved until its access returns, even if its task has ended.
    reservations: Vec<Mutex<Option<Arc<Reservation>>>>,
}

pub struct Disk {
    jobs: mpsc::Sender<QueuedJob>,
    threads: Arc<Threads>,
    pub timeout: Mutex<Duration>,
    before_wait: fn(),
    check_cancellation: fn() -> Result<()>,
    failure_time: Mutex<Option<Instant>>,
}

impl Disk {
    pub fn start_threads(
        thread_count: usize,
        before_wait: fn(),
        check_cancellation: fn() -> Result<()>,
    ) -> Result<Self> {
        let (jobs, receiver) = mpsc::channel::<QueuedJob>();
        let reservations = (0..thread_count).map(|_| Mutex::default()).collect();
        let threads = Arc::new(Threads { accesses: AccessTracker::default(), reservations });
        let receiver = Arc::new(Mutex::new(receiver));
        for index in 0..thread_count {
            let (receiver, threads) = (receiver.clone(), threads.clone());
            let run_jobs = move || {
                let jobs = std::iter::from_fn(|| receiver.lock().recv().ok());
                for job in jobs.filter_map(|job| job.lock().take()) {
                    let access = threads.accesses.start_access();
                    *threads.reservations[index].lock() = job.reservation;
                    (job.access)();
                    let reservation = threads.reservations[index].lock().take();
                    drop((reservation, access, job.completion));
                }
            };
            (std::thread::Builder::new().name("cache-disk".into()).spawn(run_jobs))
                .map_err(|source| error!(Io, "cannot start a cache disk thread: {source}"))?;
        }
        Ok(Self {
            jobs,
            threads,
            timeout: Mutex::new(DISK_OUTAGE_TIMEOUT),
            before_wait,
            check_cancellation,
            failure_time: Mutex::default(),
        })
    }

    /// Fails while an access has outlasted the timeout. That access is the probe: its return ends the outage.
    pub fn check_response(&self) -> Result<()> {
        let (duration, timeout) = (self.threads.accesses.get_stall_duration(), *self.timeout.lock());
        if duration <= timeout {
            return Ok(());
        }
        // The unreserved heap pays for the buffers of hung accesses, so that their queries' accounts can close.
        self.threads.reservations.iter().for_each(|reservation| *reservation.lock() = None);
        let error = cache_error!(Unresponsive, "its disk has not responded for {duration:.0?}");
        Err(error.with_failure_after(Resource::Cache, Cause::Unresponsive, timeout))
    }

    pub fn is_healthy(&self) -> bool {
        self.check_response().is_ok()
            && self.failure_time.lock().is_none_or(|time| time.elapsed() > FAILURE_BACKOFF)
    }

    /// Queues an access whose result nobody waits for. Fails during an outage.
    pub fn start_detached_access(&self, access: Box<dyn FnOnce() + Send>) -> Result<()> {
        self.queue_job(access, None).map(drop)
    }

    /// The returned channel is closed when the job has ended.
    fn queue_job(
        &self,
        access: Box<dyn FnOnce() + Send>,
        reservation: Option<Arc<Reservation>>,
    ) -> Result<(QueuedJob, mpsc::Receiver<()>)> {
        self.check_response()?;
        Owner::WORKER.run(|| {
            let (completion, receiver) = mpsc::sync_channel(0);
            let job = Arc::new(Mutex::new(Some(Job { access, reservation, completion })));
            self.jobs
                .send(job.clone())
                .map(|()| (job, receiver))
                .map_err(|_| cache_error!(Failed, "it is off"))
        })
    }

    /// `reservation` pays for what `access` holds. Without one, the caller must wait within the same step.
    pub fn start_access<T: Send + 'static>(
        &self,
        reservation: Option<Arc<Reservation>>,
        access: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<PendingAccess<T>> {
        let result = Arc::new(Mutex::new(None));
        let output = result.clone();
        let run_access = move || *output.lock() = Some(access());
        let (job, completion) = self.queue_job(Box::new(run_access), reservation.clone())?;
        Ok(PendingAccess { job, completion, result, reservation })
    }

    pub fn run_access<T: Send + 'static>(
        &self,
        access: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.start_access(None, access)?.wait_for_result(self)
    }

    /// Like [`Self::run_access`], without blocking the thread. `reservation` pays for what `access` holds.
    pub async fn await_access<T: Send + 'static>(
        &self,
        reservation: Arc<Reservation>,
        access: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, mut receiver) = tokio::sync::oneshot::channel();
        let _access = self.start_access(Some(reservation), move || {
            _ = sender.send(access());
            Ok(())
        })?;
        loop {
            match tokio::time::timeout(POLL_INTERVAL, &mut receiver).await {
                Ok(result) => {
                    return result
                        .expect("an access sends its result")
                        .map_err(|source| self.record_error(source));
                }
                Err(_) => self.check_response()?,
            }
        }
    }

    /// Waits until the sender of `completion` is dropped. A cancelled task waits only if `job` has started, since the
    /// queue of a slow disk may take minutes.
    fn wait_for_completion(&self, job: &QueuedJob, completion: &mpsc::Receiver<()>) -> Result<()> {
        if completion.try_recv() == Err(mpsc::TryRecvError::Empty) {
            (self.before_wait)();
            while completion.recv_timeout(POLL_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                self.check_response()?;
                if let Err(error) = (self.check_cancellation)()
                    && job.lock().take().is_some()
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Turns the cache off for a while, unless only one file or the free space is at fault.
    pub fn record_error(&self, source: io::Error) -> Error {
        match source.kind() {
            io::ErrorKind::NotFound => cache_error!(Changed, "a file has been deleted"),
            io::ErrorKind::UnexpectedEof => cache_error!(Corrupted, "a file is truncated"),
            io::ErrorKind::StorageFull => cache_error!(Full, "its disk is full"),
            _ => {
                if self
                    .failure_time
                    .lock()
                    .replace(Instant::now())
                    .is_none_or(|time| time.elapsed() > FAILURE_BACKOFF)
                {
                    tracing::warn!(%source, "turning the partition cache off after an I/O error");
                }
                cache_error!(Failed, "I/O error: {source}")
            }
        }
    }
}

/// Dropping it cancels the access, unless that has started.
pub struct PendingAccess<T> {
    job: QueuedJob,
    completion: mpsc::Receiver<()>,
    result: Arc<Mutex<Option<io::Result<T>>>>,
    pub reservation: Option<Arc<Reservation>>,
}

impl<T> PendingAccess<T> {
    pub fn wait_for_result(self, disk: &Disk) -> Result<T> {
        disk.wait_for_completion(&self.job, &self.completion)?;
        let result = self.result.lock().take();
        result.expect("a completed access has a result").map_err(|source| disk.record_error(source))
    }
}

impl<T> Drop for PendingAccess<T> {
    fn drop(&mut self) {
        self.job.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_protocol::ErrorKind;

    use super::*;

    #[test]
    fn a_cancelled_task_does_not_wait_behind_other_accesses() {
        let disk =
            Disk::start_threads(1, || (), || Err(error!(Cancelled, "the task was cancelled"))).unwrap();
        let (_sender, receiver) = mpsc::channel::<()>();
        disk.start_detached_access(Box::new(move || _ = receiver.recv())).unwrap();
        assert_eq!(disk.run_access(|| Ok(())).unwrap_err().kind, ErrorKind::Cancelled);
    }
}
