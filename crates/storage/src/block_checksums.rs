//! The checksums of a file's blocks, with which a reader verifies any range of it.
//!
//! Those of `NAME` are in the file `_NAME.crc` beside it, as one little-endian CRC-32 for each block,
//! and then the CRC-32 of those.

use std::ops::Range;
use std::sync::Arc;

use plimsoll_protocol::scan::BlockChecksums;
use plimsoll_protocol::{Result, bail};

/// A file's last block may be shorter.
pub const BLOCK_BYTES: u64 = 32 << 10;

/// Returns the path of the checksums of the file at `path`. Readers of Parquet directories skip such a name.
pub fn get_checksum_path(path: &str) -> String {
    let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
    format!("{directory}_{name}.crc")
}

/// `blocks` starts at a multiple of [`BLOCK_BYTES`].
pub fn compute_checksums(blocks: &[u8]) -> impl Iterator<Item = u32> {
    blocks.chunks(BLOCK_BYTES as usize).map(crc32fast::hash)
}

pub fn encode_checksums(values: &[u32]) -> Vec<u8> {
    let mut content = Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()));
    content.extend(crc32fast::hash(&content).to_le_bytes());
    content
}

pub fn decode_checksums(content: &[u8], file_bytes: u64) -> Result<BlockChecksums> {
    let words = content.as_chunks().0.iter().copied().map(u32::from_le_bytes);
    let values: Arc<[_]> = words.take(file_bytes.div_ceil(BLOCK_BYTES) as usize).collect();
    if values.len() as u64 * BLOCK_BYTES < file_bytes || encode_checksums(&values) != content {
        bail!(DataCorrupted, "its .crc file fails its checksum; restore the table's directory from a backup");
    }
    Ok(BlockChecksums { byte_range: 0..file_bytes, values })
}

/// Extends `range` to whole blocks.
pub fn align_to_blocks(checksums: &BlockChecksums, range: Range<u64>) -> Range<u64> {
    range.start - range.start % BLOCK_BYTES
        ..range.end.next_multiple_of(BLOCK_BYTES).min(checksums.byte_range.end)
}

fn get_block_index(checksums: &BlockChecksums, offset: u64) -> usize {
    (offset - checksums.byte_range.start).div_ceil(BLOCK_BYTES) as usize
}

/// Returns the checksums of the blocks that `range` overlaps.
pub fn select_checksums(checksums: &BlockChecksums, range: Range<u64>) -> BlockChecksums {
    let byte_range = align_to_blocks(checksums, range);
    let indexes = get_block_index(checksums, byte_range.start)..get_block_index(checksums, byte_range.end);
    BlockChecksums { byte_range, values: checksums.values[indexes].into() }
}

/// Verifies `blocks`, which are whole blocks from the file's byte `offset` on.
pub fn verify_blocks(checksums: &BlockChecksums, offset: u64, blocks: &[u8]) -> Result<()> {
    for (index, checksum) in compute_checksums(blocks).enumerate() {
        let offset = offset + index as u64 * BLOCK_BYTES;
        if checksums.values.get(get_block_index(checksums, offset)) != Some(&checksum) {
            bail!(
                DataCorrupted,
                "the block at byte {offset} fails its checksum; restore the table's directory from a backup"
            );
        }
    }
    Ok(())
}
