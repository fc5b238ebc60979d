//! One-byte codes for a column that has few distinct values.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::hash::{GOLDEN_RATIO, MULTIPLIER};
use crate::{Integer, Strings};

const MAX_SLOT_COUNT: usize = 1024;
const SLOTS_PER_ENTRY: usize = 64;

/// Two rows have equal codes exactly if their values are equal. A NULL row counts as whatever value it holds.
pub struct Dictionary {
    /// By row. Codes count up from 0, in order of first occurrence.
    pub codes: Vec<u8>,
    /// By code, the first row that has it.
    pub first_rows: Vec<u32>,
}

impl Dictionary {
    /// Returns `None` as soon as it finds more than `max_entry_count` distinct strings.
    pub fn try_from_strings(strings: &Strings, max_entry_count: u8) -> Option<Self> {
        // Equal views are equal strings. Long strings that come from a dictionary have few distinct views too.
        Self::try_build::<i128>(bytemuck::cast_slice(strings.get_views()), max_entry_count, &|row| {
            strings.get_bytes(row)
        })
    }

    /// Returns `None` as soon as it finds more than `max_entry_count` distinct values.
    pub fn try_from_integers<T: Integer>(values: &[T], max_entry_count: u8) -> Option<Self> {
        Self::try_build(values, max_entry_count, &|row| bytemuck::bytes_of(&values[row]))
    }

    /// Rows with equal `keys` must have equal bytes. Only a key that misses a direct-mapped cache has its bytes read.
    fn try_build<'a, T: Integer>(
        keys: &[T],
        max_entry_count: u8,
        get_bytes: &'a dyn Fn(usize) -> &'a [u8],
    ) -> Option<Self> {
        let max_count = usize::from(max_entry_count);
        let mut entries = Entries {
            table: HashTable::with_capacity(max_count),
            first_rows: Vec::new(),
            max_count,
            get_bytes,
        };
        let mut codes = vec![0; keys.len()];
        let Some(&first_key) = keys.first() else { return Some(Self { codes, first_rows: Vec::new() }) };
        let slot_count = (SLOTS_PER_ENTRY * max_count).next_power_of_two().min(MAX_SLOT_COUNT);
        let mut slot_codes = [entries.find_or_add(0)?; MAX_SLOT_COUNT];
        let mut slot_keys = vec![first_key; slot_count];
        for (row, (&key, code)) in keys.iter().zip(&mut codes).enumerate() {
            let high_word = if size_of::<T>() > 8 { (key.into() >> 64) as u64 } else { 0 };
            let hash = (key.to_word() as u64).wrapping_mul(GOLDEN_RATIO) ^ high_word.wrapping_mul(MULTIPLIER);
            let slot = (hash >> (64 - MAX_SLOT_COUNT.ilog2())) as usize & (slot_count - 1);
            if slot_keys[slot] != key {
                (slot_keys[slot], slot_codes[slot]) = (key, entries.find_or_add(row)?);
            }
            *code = slot_codes[slot];
        }
        Some(Self { codes, first_rows: entries.first_rows })
    }
}

struct Entries<'a> {
    table: HashTable<(&'a [u8], u8)>,
    first_rows: Vec<u32>,
    max_count: usize,
    get_bytes: &'a dyn Fn(usize) -> &'a [u8],
}

impl Entries<'_> {
    /// Returns the code of `row`, unless it would be one too many.
    #[cold]
    #[inline(never)]
    fn find_or_add(&mut self, row: usize) -> Option<u8> {
        let bytes = (self.get_bytes)(row);
        let hash = xxh3_64(bytes);
        if let Some(&(_, code)) = self.table.find(hash, |entry| entry.0 == bytes) {
            return Some(code);
        }
        let code = Some(self.first_rows.len()).filter(|&count| count < self.max_count)? as u8;
        self.table.insert_unique(hash, (bytes, code), |entry| xxh3_64(entry.0));
        self.first_rows.push(row as u32);
        Some(code)
    }
}
