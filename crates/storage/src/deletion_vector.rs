//! The stored form of a file's deleted positions, which Delta, Iceberg and managed tables share.
//!
//! A *vector* is magic bytes and a portable 64-bit Roaring bitmap. A *frame* is its length, the vector and its CRC-32.

use plimsoll_protocol::{Result, bail, error};
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::xxh3_64;

const VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];

/// Identifies a managed table's file among the others. `path` is its key or its URL, which end in the same two names.
pub fn hash_file_path(path: &str) -> i64 {
    let start = path.rmatch_indices('/').nth(1).map_or(0, |(index, _)| index + 1);
    xxh3_64(&path.as_bytes()[start..]) as i64
}

pub fn encode_frame(positions: &RoaringTreemap) -> Vec<u8> {
    let mut vector = Vec::from(VECTOR_MAGIC);
    positions.serialize_into(&mut vector).expect("a Vec accepts every write");
    [&(vector.len() as u32).to_be_bytes(), &vector[..], &crc32fast::hash(&vector).to_be_bytes()].concat()
}

pub fn decode_frame(frame: &[u8]) -> Result<RoaringTreemap> {
    let parts = frame.split_first_chunk().and_then(|(length, rest)| Some((length, rest.split_last_chunk()?)));
    match parts {
        Some((&length, (vector, &checksum)))
            if u32::from_be_bytes(length) as usize == vector.len()
                && u32::from_be_bytes(checksum) == crc32fast::hash(vector) =>
        {
            decode_vector(vector)
        }
        _ => bail!(DataCorrupted, "a deletion vector has a wrong length or checksum"),
    }
}

pub fn decode_vector(bytes: &[u8]) -> Result<RoaringTreemap> {
    let Some(bitmap) = bytes.strip_prefix(&VECTOR_MAGIC) else {
        bail!(Unsupported, "a deletion vector that is not in the portable Roaring format is not supported")
    };
    RoaringTreemap::deserialize_from(bitmap)
        .map_err(|source| error!(DataCorrupted, "a deletion vector is invalid: {source}"))
}
