//! The units in which pages are buffered and shipped.

use std::sync::Arc;

use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::format::{MAX_PAGE_BYTES, PageHeader};
use plimsoll_page::{MAX_BATCH_ROWS, Pages};
use plimsoll_protocol::exchange::{MAX_SEGMENT_BYTES, compute_segment_overhead};
use plimsoll_protocol::{Result, bail};
use plimsoll_spill::{Extent, SpillSpace};
use serde::{Deserialize, Serialize};

use crate::reservation::{ExchangeReservation, MemoryLease};

/// The size of every fragment of a page but the last.
pub(crate) const FRAGMENT_BYTES: usize = 64 << 10;
const MAX_FRAGMENTED_PAGE_BYTES: usize = 256 << 20;

/// Describes one part of a page that is too large for a segment, or that decodes to an oversize row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fragment {
    /// Unique within the outbox.
    pub(crate) page_id: u64,
    pub(crate) index: usize,
    pub(crate) encoded_bytes: usize,
    pub(crate) decoded_bytes: usize,
    pub(crate) row_count: usize,
}

impl Fragment {
    pub(crate) fn get_page_header(&self) -> PageHeader {
        PageHeader {
            encoded_bytes: self.encoded_bytes,
            decoded_bytes: self.decoded_bytes,
            row_count: self.row_count,
        }
    }

    fn validate_size(&self, byte_count: usize) -> Result<()> {
        let remaining_bytes = self.encoded_bytes.saturating_sub(self.index.saturating_mul(FRAGMENT_BYTES));
        if self.encoded_bytes.max(self.decoded_bytes) > MAX_FRAGMENTED_PAGE_BYTES
            || self.row_count > MAX_BATCH_ROWS
            || byte_count == 0
            || byte_count != remaining_bytes.min(FRAGMENT_BYTES)
        {
            bail!(DataCorrupted, "invalid {self:?} of {byte_count} bytes");
        }
        Ok(())
    }
}

/// The content of a segment: whole ordinary pages, or one fragment.
#[derive(Clone, Copy)]
pub(crate) struct SegmentSlice<'a> {
    pub(crate) bytes: &'a [u8],
    /// A fragmented page counts its rows in its first fragment.
    pub(crate) row_count: usize,
    pub(crate) fragment: Option<Fragment>,
}

impl<'a> SegmentSlice<'a> {
    /// Validates bytes from a peer.
    pub(crate) fn parse(bytes: &'a [u8], fragment: Option<Fragment>) -> Result<Self> {
        if let Some(fragment) = fragment {
            fragment.validate_size(bytes.len())?;
            return Ok(Self::from_fragment(bytes, fragment));
        }
        let (mut rest, mut row_count) = (bytes, 0);
        while !rest.is_empty() {
            let header = PageHeader::parse(rest)?;
            if needs_fragments(&header) {
                bail!(DataCorrupted, "{header:?} is too large to be sent whole");
            }
            (rest, row_count) = (&rest[header.encoded_bytes..], row_count + header.row_count);
        }
        Ok(Self { bytes, row_count, fragment: None })
    }

    /// Calls `emit` with each page, or with each of its fragments.
    pub(crate) fn split_pages(
        pages: Pages<'a>,
        create_page_id: impl Fn() -> u64,
        mut emit: impl FnMut(Self),
    ) -> Result<()> {
        let mut rest = pages.bytes;
        while !rest.is_empty() {
            let header @ PageHeader { encoded_bytes, decoded_bytes, row_count } = PageHeader::parse(rest)?;
            let page;
            (page, rest) = rest.split_at(encoded_bytes);
            if !needs_fragments(&header) {
                emit(Self { bytes: page, row_count, fragment: None });
                continue;
            }
            let page_id = create_page_id();
            for (index, bytes) in page.chunks(FRAGMENT_BYTES).enumerate() {
                let fragment = Fragment { page_id, index, encoded_bytes, decoded_bytes, row_count };
                fragment.validate_size(bytes.len())?;
                emit(Self::from_fragment(bytes, fragment));
            }
        }
        Ok(())
    }

    fn from_fragment(bytes: &'a [u8], fragment: Fragment) -> Self {
        let row_count = if fragment.index == 0 { fragment.row_count } else { 0 };
        Self { bytes, row_count, fragment: Some(fragment) }
    }
}

fn needs_fragments(header: &PageHeader) -> bool {
    header.encoded_bytes > MAX_SEGMENT_BYTES || header.decoded_bytes > MAX_PAGE_BYTES
}

/// A [`SegmentSlice`] in leased memory.
pub(crate) struct Segment {
    pub(crate) bytes: Vec<u8>,
    pub(crate) row_count: usize,
    pub(crate) fragment: Option<Fragment>,
    pub(crate) lease: MemoryLease,
}

impl Segment {
    /// Returns the bytes to lease for a segment of `capacity` bytes that `reference_count` queues hold.
    pub(crate) fn compute_cost(capacity: usize, reference_count: usize) -> usize {
        get_allocation_bytes(capacity) + compute_segment_overhead(reference_count)
    }

    /// Copies `slice` into a new segment, unless the memory is refused.
    pub(crate) fn try_create(
        reservation: &Arc<ExchangeReservation>,
        slice: SegmentSlice,
        capacity: usize,
        reference_count: usize,
    ) -> Option<Self> {
        let lease = reservation.try_lease(Self::compute_cost(capacity, reference_count))?;
        let mut bytes = Vec::with_capacity(capacity);
        bytes.extend_from_slice(slice.bytes);
        Some(Self { bytes, row_count: slice.row_count, fragment: slice.fragment, lease })
    }

    /// Appends `slice` if it fits in the spare capacity, and neither of the two is a fragment.
    pub(crate) fn try_append(&mut self, slice: SegmentSlice) -> bool {
        let fits = self.fragment.is_none()
            && slice.fragment.is_none()
            && self.bytes.len() + slice.bytes.len() <= self.bytes.capacity();
        if fits {
            self.bytes.extend_from_slice(slice.bytes);
            self.row_count += slice.row_count;
        }
        fits
    }

    pub(crate) fn get_slice(&self) -> SegmentSlice<'_> {
        SegmentSlice { bytes: &self.bytes, row_count: self.row_count, fragment: self.fragment }
    }
}

/// Received bytes, which revocation moves to disk.
#[derive(Clone)]
pub(crate) enum Payload {
    Resident(Arc<Segment>),
    Spilled(Arc<Extent>),
}

impl Payload {
    pub(crate) fn spill_bytes(space: &SpillSpace, bytes: &[u8]) -> Result<Self> {
        Ok(Self::Spilled(Arc::new(Extent::write(space, &[bytes])?)))
    }
}
