//! Unique offsets for the strings that are too long to be stored in a group's key words.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use xxhash_rust::xxh3::xxh3_64;

use super::bound_growth_bytes;

#[derive(Default)]
pub struct Interner {
    /// The low half of the hash, the length and the offset in `data` of each string.
    entries: HashTable<(u32, u32, u64)>,
    data: Vec<u8>,
}

fn expand_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Interner {
    pub fn get_allocated_bytes(&self) -> usize {
        self.entries.allocation_size() + self.data.capacity()
    }

    /// Bounds the bytes that [`Self::reserve`] allocates.
    pub fn bound_growth_bytes(&self, string_count: usize, total_length: usize) -> usize {
        let entry_count = self.entries.len() + string_count;
        let bucket_count = if entry_count <= self.entries.capacity() {
            0
        } else {
            (entry_count * 8 / 7 + 8).next_power_of_two()
        };
        bucket_count * (size_of::<(u32, u32, u64)>() + 1) + bound_growth_bytes(&self.data, total_length)
    }

    pub fn reserve(&mut self, string_count: usize, total_length: usize) {
        self.entries.reserve(string_count, |entry| expand_hash(entry.0));
        self.data.reserve(total_length);
    }

    /// Returns the string's offset, which is equal only for equal strings.
    pub fn intern(&mut self, bytes: &[u8]) -> u64 {
        let (hash, length) = (xxh3_64(bytes) as u32, bytes.len() as u32);
        let data = &mut self.data;
        let is_equal = |entry: &(u32, u32, u64)| {
            (entry.0, entry.1) == (hash, length) && data[entry.2 as usize..].starts_with(bytes)
        };
        match self.entries.entry(expand_hash(hash), is_equal, |entry| expand_hash(entry.0)) {
            Entry::Occupied(entry) => entry.get().2,
            Entry::Vacant(entry) => {
                let offset = data.len() as u64;
                data.extend_from_slice(bytes);
                entry.insert((hash, length, offset));
                offset
            }
        }
    }

    /// Returns the bytes from `offset` to the end of all strings.
    pub fn get_suffix(&self, offset: u64) -> &[u8] {
        &self.data[offset as usize..]
    }
}
