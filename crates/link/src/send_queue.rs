//! The kernel's queue of bytes that were written to a socket, and that the peer's kernel has not acknowledged.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use tokio_util::either::Either;

use crate::Connection;

/// It does not borrow its connection, which can thus be split. It is meaningful only while that is open.
#[derive(Clone, Copy)]
pub struct SendQueue(RawFd);

impl SendQueue {
    pub fn new(connection: &Connection) -> Self {
        Self(match connection {
            Either::Left(stream) => stream.as_raw_fd(),
            Either::Right(stream) => stream.get_ref().0.as_raw_fd(),
        })
    }

    pub fn is_empty(self) -> io::Result<bool> {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: `TIOCOUTQ` writes one `int`, to `byte_count`, whatever the descriptor is.
        match unsafe { libc::ioctl(self.0, libc::TIOCOUTQ, &raw mut byte_count) } {
            0 => Ok(byte_count == 0),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
