//! Unique offsets for the strings that are too long to be stored in a group's key words.

use std::ops::Range;

use plimsoll_page::{Strings, prefetch};
use xxhash_rust::xxh3::xxh3_64;

use super::bound_growth_bytes;

/// The low half of a string's hash, its length, and its offset in `data`. An empty entry has length 0.
type Entry = (u32, u32, u64);

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Default)]
pub struct Interner {
    /// An open-addressing table. A library's table would not let its cache misses be prefetched.
    entries: Vec<Entry>,
    string_count: usize,
    /// Each string follows its length.
    data: Vec<u8>,
    pub max_length: usize,
}

impl Interner {
    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.data.capacity()
    }

    /// Returns the size of the new table if `string_count` further strings need one, or else 0.
    fn count_new_entries(&self, string_count: usize) -> usize {
        match 2 * (self.string_count + string_count) {
            count if count <= self.entries.len() => 0,
            // A search ends only at an empty entry.
            count => (count + 1).max(2 * self.entries.len()),
        }
    }

    /// Bounds the bytes that [`Self::reserve`] allocates.
    pub fn bound_growth_bytes(&self, string_count: usize, total_length: usize) -> usize {
        self.count_new_entries(string_count) * size_of::<Entry>()
            + bound_growth_bytes(&self.data, total_length + LENGTH_BYTES * string_count)
    }

    pub fn reserve(&mut self, string_count: usize, total_length: usize) {
        if let entry_count @ 1.. = self.count_new_entries(string_count) {
            let old_entries = std::mem::replace(&mut self.entries, vec![(0, 0, 0); entry_count]);
            for entry in old_entries.into_iter().filter(|entry| entry.1 > 0) {
                let index = self.find_entry(entry.0, |_| false);
                self.entries[index] = entry;
            }
        }
        self.data.reserve(total_length + LENGTH_BYTES * string_count);
    }

    fn locate_hash(&self, hash: u32) -> usize {
        (hash as usize * self.entries.len()) >> 32
    }

    /// Returns the index of the first entry for `hash` that is empty or satisfies `is_match`.
    #[inline(always)]
    fn find_entry(&self, hash: u32, is_match: impl Fn(Entry) -> bool) -> usize {
        let mut index = self.locate_hash(hash);
        while self.entries[index].1 > 0 && !is_match(self.entries[index]) {
            index = if index + 1 == self.entries.len() { 0 } else { index + 1 };
        }
        index
    }

    /// Calls `emit` with each of `rows` whose string exceeds `max_skipped_length`, and with an offset that is equal only for
    /// equal strings of one length. [`Self::reserve`] must have made room for all of them.
    pub fn intern_strings(
        &mut self,
        strings: &Strings,
        rows: Range<usize>,
        max_skipped_length: usize,
        mut emit: impl FnMut(usize, u64),
    ) {
        let mut hashes = Vec::with_capacity(rows.len());
        for (row, length) in rows.clone().zip(strings.iterate_lengths_in(rows)) {
            if length > max_skipped_length {
                let bytes = strings.get_bytes(row);
                [0, length - 1].into_iter().for_each(|index| prefetch(bytes.as_ptr().wrapping_add(index)));
                hashes.push((row, bytes, 0));
            }
        }
        hashes.iter_mut().for_each(|(_, bytes, hash)| *hash = xxh3_64(bytes) as u32);
        assert!(self.count_new_entries(hashes.len()) == 0, "rows exceed the capacity");
        for &(.., hash) in &hashes {
            prefetch(self.entries.as_ptr().wrapping_add(self.locate_hash(hash)));
        }
        for &(.., hash) in &hashes {
            let (_, length, offset) = self.entries[self.find_entry(hash, |entry| entry.0 == hash)];
            self.prefetch_string(offset, length as usize);
        }
        for (row, bytes, hash) in hashes {
            let length = bytes.len() as u32;
            let index = self.find_entry(hash, |entry| {
                (entry.0, entry.1) == (hash, length) && self.get_suffix(entry.2).starts_with(bytes)
            });
            if self.entries[index].1 == 0 {
                self.max_length = self.max_length.max(bytes.len());
                self.data.extend_from_slice(&length.to_ne_bytes());
                self.entries[index] = (hash, length, self.data.len() as u64);
                self.data.extend_from_slice(bytes);
                self.string_count += 1;
            }
            emit(row, self.entries[index].2);
        }
    }

    #[inline(always)]
    pub fn prefetch_string(&self, offset: u64, length: usize) {
        let start = self.data.as_ptr().wrapping_add(offset as usize);
        prefetch(start.wrapping_sub(LENGTH_BYTES));
        // Comparisons load at least 32 bytes.
        prefetch(start.wrapping_add(length.max(32) - 1));
    }

    pub fn get_length(&self, offset: u64) -> usize {
        bytemuck::pod_read_unaligned::<u32>(&self.data[offset as usize - LENGTH_BYTES..][..LENGTH_BYTES])
            as usize
    }

    /// Returns the bytes from `offset` to the end of all strings.
    pub fn get_suffix(&self, offset: u64) -> &[u8] {
        &self.data[offset as usize..]
    }
}
