//! Plans that read and fill the partition cache.

mod fill;

pub use self::fill::{FillRequest, plan_fill};
