//! Reassembles pages from fragments, which arrive in any order and wait in borrowed memory or on disk.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use plimsoll_page::format::PageHeader;
use plimsoll_protocol::execution::WorkerId;
use plimsoll_protocol::{Result, bail};
use plimsoll_spill::SpillSpace;

use crate::reservation::ExchangeReservation;
use crate::segment::{FRAGMENT_BYTES, Fragment, Payload, Segment, SegmentSlice};

pub(crate) struct Assembler {
    /// It is separate from the inbox's credit, which incomplete pages must not hold.
    pub(crate) reservation: Arc<ExchangeReservation>,
    space: SpillSpace,
    /// The fragments of each incomplete page by index, keyed by sender and page id.
    pages: HashMap<(WorkerId, u64), BTreeMap<usize, Payload>>,
}

impl Assembler {
    pub(crate) fn new(reservation: Arc<ExchangeReservation>, space: SpillSpace) -> Self {
        Self { reservation, space, pages: HashMap::new() }
    }

    /// Stores a fragment or, if it is the last one missing, returns its page in the caller's scratch memory.
    pub(crate) fn add_fragment(
        &mut self,
        sender: WorkerId,
        fragment: Fragment,
        bytes: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let key = (sender, fragment.page_id);
        let stored = self.pages.entry(key).or_default();
        if stored.contains_key(&fragment.index) {
            bail!(DataCorrupted, "received {fragment:?} twice");
        }
        let fragment_count = fragment.encoded_bytes.div_ceil(FRAGMENT_BYTES);
        if stored.len() + 1 < fragment_count {
            let slice = SegmentSlice { bytes, row_count: 0, fragment: Some(fragment) };
            let payload = match Segment::try_create(&self.reservation, slice, bytes.len(), 1) {
                Some(segment) => Payload::Resident(Arc::new(segment)),
                None => Payload::spill_bytes(&self.space, bytes)?,
            };
            stored.insert(fragment.index, payload);
            return Ok(None);
        }

        let mut stored = self.pages.remove(&key).unwrap_or_default();
        let mut page = Vec::with_capacity(fragment.encoded_bytes);
        for index in 0..fragment_count {
            match stored.remove(&index) {
                Some(Payload::Resident(segment)) => page.extend_from_slice(&segment.bytes),
                Some(Payload::Spilled(extent)) => page.extend_from_slice(&extent.read()?),
                None if index == fragment.index => page.extend_from_slice(bytes),
                None => bail!(DataCorrupted, "fragment {index} is missing from the page of {fragment:?}"),
            }
        }
        let header = PageHeader::parse(&page)?;
        if header != fragment.get_page_header() || header.encoded_bytes != page.len() {
            bail!(DataCorrupted, "{header:?} of {} bytes contradicts {fragment:?}", page.len());
        }
        Ok(Some(page))
    }

    /// Moves every stored fragment to disk.
    pub(crate) fn spill_fragments(&mut self) -> Result<()> {
        for payload in self.pages.values_mut().flat_map(BTreeMap::values_mut) {
            if let Payload::Resident(segment) = payload {
                *payload = Payload::spill_bytes(&self.space, &segment.bytes)?;
            }
        }
        Ok(())
    }
}
