//! The partition cache, which keeps shuffled rows on the workers that own their buckets.

pub mod bucket_set;
pub mod claims;
pub mod piece;
pub mod plan;
pub mod transfer;
