//! Accounts for a scan's memory before it is allocated.

use std::cell::Cell;

use plimsoll_protocol::{Error, ErrorKind, Result, bail};

pub struct Scratch {
    limit_bytes: usize,
    used_bytes: Cell<usize>,
    refusal: Cell<Option<Refusal>>,
}

/// The state of a [`Scratch`] when it refused a charge.
#[derive(Clone, Copy)]
pub struct Refusal {
    pub used_bytes: usize,
    /// The limit that would have sufficed.
    pub required_bytes: usize,
}

impl Scratch {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Cell::new(0), refusal: Cell::new(None) }
    }

    pub fn create_charge(&self) -> Charge<'_> {
        Charge { scratch: self, bytes: 0 }
    }

    pub fn create_buffer(&self) -> ScratchBuffer<'_> {
        ScratchBuffer { bytes: Vec::new(), charge: self.create_charge() }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_free_bytes(&self) -> usize {
        self.limit_bytes - self.used_bytes.get()
    }

    /// Returns the refusal that caused `error`, if any, and forgets it.
    pub fn take_refusal(&self, error: &Error) -> Option<Refusal> {
        self.refusal.take().filter(|_| error.kind == ErrorKind::OutOfMemory)
    }
}

/// A share of a [`Scratch`], returned on drop.
pub struct Charge<'a> {
    scratch: &'a Scratch,
    bytes: usize,
}

impl Charge<'_> {
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        let used_bytes = self.scratch.used_bytes.get() + bytes.saturating_sub(self.bytes);
        if used_bytes > self.scratch.limit_bytes {
            let refusal = Refusal { used_bytes: self.scratch.used_bytes.get(), required_bytes: used_bytes };
            self.scratch.refusal.set(Some(refusal));
            bail!(OutOfMemory, "the scan needs {used_bytes} bytes of scratch");
        }
        self.scratch.used_bytes.set(used_bytes);
        self.bytes = self.bytes.max(bytes);
        Ok(())
    }

    pub fn grow_by(&mut self, bytes: usize) -> Result<()> {
        self.grow_to(self.bytes + bytes)
    }

    pub fn release(&mut self) {
        self.scratch.used_bytes.update(|used_bytes| used_bytes - std::mem::take(&mut self.bytes));
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

/// Reusable bytes, zeroed only when the buffer grows.
pub struct ScratchBuffer<'a> {
    bytes: Vec<u8>,
    charge: Charge<'a>,
}

impl ScratchBuffer<'_> {
    /// Returns the first `length` bytes. The content is lost if the buffer grows.
    pub fn allocate(&mut self, length: usize) -> Result<&mut [u8]> {
        if length > self.bytes.len() {
            self.release();
        }
        self.extend_to(length)
    }

    /// Returns the first `length` bytes, keeping the content.
    pub fn extend_to(&mut self, length: usize) -> Result<&mut [u8]> {
        if length > self.bytes.len() {
            // The margin absorbs the variation between the pages of a column.
            let capacity = length + (length / 16).min(64 << 10);
            let mut charge = self.charge.scratch.create_charge();
            charge.grow_to(capacity)?;
            let mut bytes = vec![0; capacity];
            bytes[..self.bytes.len()].copy_from_slice(&self.bytes);
            *self = Self { bytes, charge };
        }
        Ok(&mut self.bytes[..length])
    }

    pub fn release(&mut self) {
        self.bytes = Vec::new();
        self.charge.release();
    }
}

impl std::ops::Deref for ScratchBuffer<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl std::ops::DerefMut for ScratchBuffer<'_> {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}
