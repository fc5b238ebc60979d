//! The operators of [run-time filters](plimsoll_protocol::runtime_filter).

mod bloom;
mod shards;
mod summarizer;

pub use bloom::{BloomBuilder, BloomFilter};
pub use shards::{ShardMerger, ShardReader};
pub use summarizer::Summarizer;
