//! Sizes the stage that saves a result by its bytes, since each partition writes at least one object.

use plimsoll_protocol::plan::Distribution;

use super::Distributor;
use super::fragment::Fragment;

/// In packed bytes, which are about a quarter of a part's.
const PARTITION_BYTES: f64 = (2 << 20) as f64;
/// This many partitions store small parts in the manifest, and they bound the cost of an underestimate.
const MIN_WIDTH: u32 = 32;

impl Distributor<'_> {
    /// Brings unordered rows to fewer workers, if that saves at least half of the parts.
    pub(super) fn narrow_result(&mut self, fragment: Fragment) -> Fragment {
        let width = ((self.get_size(&fragment).get_state_bytes() / PARTITION_BYTES) as u32).max(MIN_WIDTH);
        if width <= fragment.layout.width / 2 {
            self.exchange(fragment, Distribution::Any, width)
        } else {
            fragment
        }
    }
}
