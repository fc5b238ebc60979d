//! Detects a client that is cut off, also while data is unacknowledged, in which state TCP sends no keepalive.
//!
//! `TCP_USER_TIMEOUT` would also disconnect a live client that does not read for that long.

use std::future::poll_fn;
use std::io;
use std::os::fd::RawFd;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::TcpKeepalive;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

/// Detects a client whose machine has gone within about 30 seconds, which cancels its statement.
pub const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// Retransmissions or window probes. A live client answers each probe, but they can be two minutes apart.
const MIN_UNANSWERED_COUNT: u8 = 3;
/// The kernel's `TCP_ESTABLISHED`. The states of a closing connection are higher.
const ESTABLISHED_STATE: u8 = 1;

pub struct PeerMonitor {
    /// The monitor's owner keeps this socket open.
    descriptor: RawFd,
    checks: Interval,
}

impl PeerMonitor {
    pub fn new(descriptor: RawFd) -> Self {
        let mut checks = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { descriptor, checks }
    }

    /// Fails if the client is lost before `operation` completes. It is cancel-safe if `operation` is.
    pub async fn run_io<T>(&mut self, operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            outcome = operation => outcome,
            error = poll_fn(|context| self.poll_loss(context)) => Err(error),
        }
    }

    /// Like [`Self::run_io`], for an operation that has just been polled with `context`.
    pub fn check_poll<T>(&mut self, context: &mut Context, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if poll.is_ready() { poll } else { self.poll_loss(context).map(Err) }
    }

    /// Completes once the client is lost or has closed its end, without reading from the socket.
    pub async fn wait_for_close(&mut self) {
        loop {
            self.checks.tick().await;
            let info = read_tcp_info(self.descriptor);
            if info.tcpi_state > ESTABLISHED_STATE || is_peer_lost(&info) {
                return;
            }
        }
    }

    /// Returns whether the kernel holds bytes that the client has not acknowledged.
    pub fn has_pending_output(&self) -> bool {
        let info = read_tcp_info(self.descriptor);
        info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0
    }

    fn poll_loss(&mut self, context: &mut Context) -> Poll<io::Error> {
        loop {
            ready!(self.checks.poll_tick(context));
            if is_peer_lost(&read_tcp_info(self.descriptor)) {
                return Poll::Ready(io::ErrorKind::TimedOut.into());
            }
        }
    }
}

fn read_tcp_info(descriptor: RawFd) -> libc::tcp_info {
    // SAFETY: `tcp_info` consists of integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the call writes at most `length` bytes to `info`. If it fails, the zeros count as a live client.
    unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    info
}

fn is_peer_lost(info: &libc::tcp_info) -> bool {
    info.tcpi_retransmits.max(info.tcpi_probes) >= MIN_UNANSWERED_COUNT
        && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= ACKNOWLEDGEMENT_TIMEOUT
}
