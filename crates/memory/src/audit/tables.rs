//! The audit's state. It is mapped outside the heap, so that the heap behaves as it does without the audit.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU32};
use std::sync::{Mutex, OnceLock, PoisonError};

use crate::heap::{ARENA_BYTES, MIN_ALIGNMENT, PAGE_BYTES, reserve_addresses};

/// Records are never reused, because an allocation may outlive its owner.
const MAX_RECORD_COUNT: u32 = 1 << 28;

#[derive(Default)]
pub struct Record {
    pub name: &'static str,
    /// The index of the first record of the same account.
    pub account_index: u32,
    pub live_bytes: AtomicIsize,
    pub reserved_bytes: AtomicIsize,
    /// The remaining fields are used only in the first record of an account.
    pub scratch_bytes: AtomicIsize,
    /// The bytes that the account may still allocate. A single counter cannot be read in an inconsistent state.
    pub balance_bytes: AtomicIsize,
    pub violation: OnceLock<String>,
}

pub struct Tables {
    /// The record index of each allocation, by address. Page-aligned addresses have a separate, denser table.
    page_tags: &'static [AtomicU32],
    object_tags: &'static [AtomicU32],
    records: *mut Record,
    record_count: Mutex<u32>,
}

// SAFETY: `records` points to a mapping that is never unmapped, and a `Record` is `Send` and `Sync`.
unsafe impl Send for Tables {}
// SAFETY: as above. A record is written once, under the lock of `record_count`, before its index is known.
unsafe impl Sync for Tables {}

impl Tables {
    pub fn new() -> Self {
        let map_tags = |count: usize| {
            // SAFETY: the mapping is aligned, zeroed, never unmapped, and referred to by nothing else.
            unsafe { std::slice::from_raw_parts(reserve_addresses(count * size_of::<u32>()).cast(), count) }
        };
        Self {
            page_tags: map_tags(ARENA_BYTES / PAGE_BYTES),
            object_tags: map_tags(ARENA_BYTES / MIN_ALIGNMENT),
            records: reserve_addresses(MAX_RECORD_COUNT as usize * size_of::<Record>()).cast(),
            record_count: Mutex::new(0),
        }
    }

    /// Stores the record index of the allocation at `address`, and returns the previous one. 0 means no record.
    pub fn replace_tag(&self, address: usize, index: u32) -> u32 {
        let offset = address % ARENA_BYTES;
        match offset % PAGE_BYTES {
            0 => self.page_tags[offset / PAGE_BYTES].swap(index, Relaxed),
            _ => self.object_tags[offset / MIN_ALIGNMENT].swap(index, Relaxed),
        }
    }

    /// Returns the index of a new record, from 1. Without `account_index`, it is the first of a new account.
    pub fn add_record(&self, name: &'static str, account_index: Option<u32>) -> u32 {
        let mut count = self.record_count.lock().unwrap_or_else(PoisonError::into_inner);
        assert!(*count + 1 < MAX_RECORD_COUNT, "the memory audit has used all {MAX_RECORD_COUNT} records");
        *count += 1;
        let record = Record { name, account_index: account_index.unwrap_or(*count), ..Record::default() };
        // SAFETY: the index is within the mapping, and has not been returned before.
        unsafe { self.records.add(*count as usize).write(record) };
        *count
    }

    /// # Safety
    /// `index` must come from [`Self::add_record`].
    pub unsafe fn get_record(&self, index: u32) -> &Record {
        // SAFETY: `add_record` has initialized the record, and no mutable reference to it exists.
        unsafe { &*self.records.add(index as usize) }
    }

    pub fn list_records(&self, account_index: u32) -> impl Iterator<Item = &Record> {
        let indexes =
            account_index.max(1)..=*self.record_count.lock().unwrap_or_else(PoisonError::into_inner);
        // SAFETY: `add_record` has returned every index from 1 to the count.
        let records = indexes.map(|index| unsafe { self.get_record(index) });
        records.filter(move |record| record.account_index == account_index)
    }
}
