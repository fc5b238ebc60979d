//! One checksummed write.

use std::io::Read;
use std::sync::mpsc;

use crc_fast::{CrcAlgorithm, Digest};
use plimsoll_memory::{Reservation, get_allocation_bytes};
use plimsoll_protocol::{Result, bail};

use crate::SpillSpace;
use crate::buffers::{BLOCK_BYTES, MAX_TRANSFER_BYTES};
use crate::directory::FileRange;

/// Bytes in a spill file. The checksum stays in memory, so a misdirected write is detected too.
#[derive(Clone)]
pub struct Extent {
    pub(crate) range: FileRange,
    pub(crate) length: u32,
    pub(crate) checksum: u32,
}

impl Extent {
    /// An upper bound on the heap bytes that index one extent.
    pub const INDEX_BYTES: usize = 96;

    /// Copies the concatenation of `parts` to disk buffers, which are written in the background.
    /// If that fails, so do every read of the extent and the next write to the same file.
    pub fn write(space: &SpillSpace, parts: &[&[u8]]) -> Result<Self> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let range = space.allocate_range(length.next_multiple_of(BLOCK_BYTES) as u64)?;
        let (mut parts, mut part) = (parts.iter(), &[][..]);
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for start in (0..length).step_by(MAX_TRANSFER_BYTES) {
            range.start_write(start, MAX_TRANSFER_BYTES.min(length - start), |output| {
                let mut copied_bytes = 0;
                while copied_bytes < output.len() {
                    if part.is_empty() {
                        part = parts.next().expect("the parts have `length` bytes");
                    }
                    copied_bytes += part.read(&mut output[copied_bytes..]).expect("reading a slice succeeds");
                }
                digest.update(output);
            });
        }
        let length = u32::try_from(length).expect("an extent is under 4 GiB");
        Ok(Self { range, length, checksum: digest.finalize() as u32 })
    }

    pub fn get_length(&self) -> usize {
        self.length as usize
    }

    /// Reads and verifies the extent, into the caller's scratch memory.
    pub fn read(&self) -> Result<Vec<u8>> {
        let length = self.get_length();
        let mut bytes = Vec::with_capacity(length);
        for start in (0..length).step_by(MAX_TRANSFER_BYTES) {
            let part_length = MAX_TRANSFER_BYTES.min(length - start);
            let (mut buffer, read) = self.range.prepare_read(start, part_length);
            read(&mut buffer)?;
            bytes.extend_from_slice(&buffer[..part_length]);
        }
        verify_checksum(bytes, self.checksum)
    }

    /// Starts a read in the background, unless the extent exceeds one disk buffer or `reservation` cannot hold it.
    pub(crate) fn try_start_read(&self, mut reservation: Reservation) -> Option<PendingRead> {
        let (length, checksum) = (self.get_length(), self.checksum);
        if length > MAX_TRANSFER_BYTES || !reservation.try_grow(get_allocation_bytes(length)) {
            return None;
        }
        let ((buffer, read), (sender, result)) = (self.range.prepare_read(0, length), mpsc::channel());
        buffer.transfer_in_background(move |buffer| {
            let bytes = read(buffer).and_then(|()| verify_checksum(buffer[..length].to_vec(), checksum));
            // The reader is gone if its query has ended.
            let _ = sender.send(bytes.map(|bytes| (bytes, reservation)));
        });
        Some(PendingRead { result, before_io: self.range.get_before_io() })
    }
}

fn verify_checksum(bytes: Vec<u8>, checksum: u32) -> Result<Vec<u8>> {
    if crc_fast::crc32_iscsi(&bytes) != checksum {
        bail!(SpillFailure, "checksum mismatch in a spill extent of {} bytes", bytes.len());
    }
    Ok(bytes)
}

pub(crate) struct PendingRead {
    result: mpsc::Receiver<Result<(Vec<u8>, Reservation)>>,
    before_io: fn(),
}

impl PendingRead {
    /// Returns the verified bytes, and the reservation that pays for them.
    pub fn wait(self) -> Result<(Vec<u8>, Reservation)> {
        self.result.try_recv().unwrap_or_else(|_| {
            (self.before_io)();
            self.result.recv().expect("every read reports its result")
        })
    }
}
