//! How fast a worker's resources are while it uses them. Rates of one resource are comparable between workers.

use serde::{Deserialize, Serialize};

pub const RESOURCE_NAMES: [&str; 4] = ["CPU", "spill disk", "network link", "cache disk"];
pub const CPU_INDEX: usize = 0;
pub const SPILL_DISK_INDEX: usize = 1;
pub const DISK_INDEXES: [usize; 2] = [SPILL_DISK_INDEX, 3];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// The work completed for each second of use.
    pub rate: f64,
    /// Whether the resource was in use for at least half of the time.
    pub is_saturated: bool,
}

/// In the order of [`RESOURCE_NAMES`]. A resource that was hardly used since its last sample has `None`.
pub type Speeds = [Option<Speed>; RESOURCE_NAMES.len()];
