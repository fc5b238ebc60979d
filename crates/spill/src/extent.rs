//! One checksummed write.

use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;

use plimsoll_protocol::{Result, bail};

use crate::SpillSpace;
use crate::directory::FileRange;

/// The alignment of addresses, offsets and lengths that direct I/O requires.
const BLOCK_BYTES: usize = 4096;

/// Bytes in a spill file. The checksum stays in memory, so a misdirected write is detected too.
pub struct Extent {
    range: FileRange,
    length: u32,
    checksum: u32,
}

impl Extent {
    /// An upper bound on the heap bytes that index one extent.
    pub const INDEX_BYTES: usize = 96;

    /// Writes the concatenation of `parts`, through a temporary copy in the caller's scratch memory.
    pub fn write(space: &SpillSpace, parts: &[&[u8]]) -> Result<Self> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let padded_length = length.next_multiple_of(BLOCK_BYTES);
        let (mut buffer, start) = allocate_aligned(padded_length);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        let checksum = crc_fast::crc32_iscsi(&buffer[start..]);
        buffer.resize(start + padded_length, 0);
        let range = space.allocate(padded_length as u64)?;
        range.access(padded_length, |file, offset| file.write_all_at(&buffer[start..], offset))?;
        Ok(Self { range, length: u32::try_from(length).expect("an extent is under 4 GiB"), checksum })
    }

    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    /// Reads and verifies the extent, into the caller's scratch memory.
    pub fn read(&self) -> Result<ExtentBytes> {
        let padded_length = self.get_length().next_multiple_of(BLOCK_BYTES);
        let (mut buffer, start) = allocate_aligned(padded_length);
        buffer.resize(start + padded_length, 0);
        self.range.access(padded_length, |file, offset| file.read_exact_at(&mut buffer[start..], offset))?;
        let bytes = ExtentBytes { buffer, range: start..start + self.get_length() };
        if crc_fast::crc32_iscsi(&bytes) != self.checksum {
            bail!(SpillFailure, "checksum mismatch in a spill extent of {} bytes", self.length);
        }
        Ok(bytes)
    }
}

/// Returns a vector filled up to its first aligned index, with room for `length` more bytes, and that index.
fn allocate_aligned(length: usize) -> (Vec<u8>, usize) {
    let mut buffer = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    buffer.resize(start, 0);
    (buffer, start)
}

pub struct ExtentBytes {
    buffer: Vec<u8>,
    range: Range<usize>,
}

impl Deref for ExtentBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.range.clone()]
    }
}
