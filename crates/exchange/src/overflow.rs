//! The part of an outbox's backlog that is on disk: a queue of extents, each a run of addressed slices.
//!
//! One extent holds slices for many destinations, so disk accesses stay large however finely a batch is cut.

use parking_lot::Mutex;
use plimsoll_protocol::{Result, error};
use plimsoll_spill::{Extent, ExtentQueue, SpillSpace};

use crate::segment::SegmentSlice;
use crate::staging::Recipients;

/// An extent ends with the first record that reaches this size.
const EXTENT_BYTES: usize = 192 << 10;

pub(crate) struct Overflow {
    space: SpillSpace,
    /// The extents, and the offset in the first of the first record that has not been reloaded.
    /// The lock is held during disk I/O.
    extents: Mutex<(ExtentQueue<0>, usize)>,
    /// It rises after an extent is added. The lock is never held during disk I/O.
    extent_count: Mutex<usize>,
}

impl Overflow {
    pub(crate) fn new(space: SpillSpace) -> Self {
        Self { space, extents: Mutex::default(), extent_count: Mutex::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self.extent_count.lock() == 0
    }

    /// Evaluates `condition` while no extent can be added or removed. Pages move between memory and disk by being
    /// copied first, so they cannot evade both this check and a `condition` on memory.
    pub(crate) fn is_empty_while(&self, condition: impl FnOnce() -> bool) -> bool {
        let extent_count = self.extent_count.lock();
        *extent_count == 0 && condition()
    }

    /// Writes the records to disk, on the calling thread.
    pub(crate) fn append_records<'a>(
        &self,
        records: impl Iterator<Item = (&'a Recipients, SegmentSlice<'a>)>,
    ) -> Result<()> {
        let mut records = records.peekable();
        while records.peek().is_some() {
            let (mut headers, mut byte_count) = (Vec::new(), 0);
            while let Some((recipients, slice)) = records.next_if(|_| byte_count < EXTENT_BYTES) {
                let header =
                    postcard::to_stdvec(&(recipients, slice.row_count, slice.fragment, slice.bytes.len()))
                        .expect("a record header is serializable");
                byte_count += header.len() + slice.bytes.len();
                headers.push((header, slice.bytes));
            }
            let parts: Vec<&[u8]> = headers.iter().flat_map(|(header, bytes)| [header, *bytes]).collect();
            let extent = Extent::write(&self.space, &parts)?;
            self.extents.lock().0.push_back(&self.space, extent, [])?;
            *self.extent_count.lock() += 1;
        }
        Ok(())
    }

    /// Reads the oldest extent, and passes its records to `try_add` until that refuses one. Returns whether the
    /// whole extent was accepted. It leaves the queue only then. Calls must not overlap.
    pub(crate) fn reload_extent(
        &self,
        mut try_add: impl FnMut(&Recipients, SegmentSlice) -> bool,
    ) -> Result<bool> {
        if self.is_empty() {
            return Ok(true);
        }
        let (extent, []) = self.extents.lock().0.find_first(|_| true)?.expect("a counted extent is queued");
        let offset = self.extents.lock().1;
        let content = extent.read()?;
        let mut unread = &content[offset..];
        while !unread.is_empty() {
            let ((recipients, row_count, fragment, length), rest) = postcard::take_from_bytes(unread)
                .map_err(|source| {
                    error!(SpillFailure, "malformed record in an exchange's spill file: {source}")
                })?;
            let (bytes, rest) = rest.split_at(length);
            if !try_add(&recipients, SegmentSlice { bytes, row_count, fragment }) {
                break;
            }
            unread = rest;
        }
        let (extents, offset) = &mut *self.extents.lock();
        *offset = content.len() - unread.len();
        if unread.is_empty() {
            extents.pop_front()?;
            *offset = 0;
            *self.extent_count.lock() -= 1;
        }
        Ok(unread.is_empty())
    }
}
