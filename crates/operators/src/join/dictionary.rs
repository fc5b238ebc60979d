//! The distinct values of the build columns that have few, so that a table row stores a code of a few bits.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, new_empty_array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::{QueryMemory, Reservation, Usage};
use plimsoll_page::{ARRAY_OVERHEAD_BYTES, Batch, Strings, get_decoded_width, hash_rows};
use plimsoll_protocol::Result;

use super::plan::has_exact_hash;

const MAX_VALUE_COUNT: usize = 1024;
/// Each output batch refers to all of a dictionary's text.
const MAX_VALUE_BYTES: usize = 64 << 10;
const SLOTS_PER_VALUE: usize = 8;
const NO_CODE: u32 = u16::MAX as u32;
/// Dictionaries cannot be revoked, so those of one join take at most this fraction of the pool.
const POOL_DIVISOR: usize = 128;

/// Maps hashes to consecutive codes, by linear probing.
#[derive(Clone)]
struct CodeIndex {
    /// By code.
    hashes: Vec<u64>,
    slots: Vec<u16>,
}

impl CodeIndex {
    fn new(hashes: Vec<u64>, capacity: usize) -> Self {
        let slots = vec![NO_CODE as u16; (SLOTS_PER_VALUE * capacity).next_power_of_two()];
        let mut index = Self { hashes: Vec::with_capacity(capacity), slots };
        hashes.into_iter().for_each(|hash| _ = index.insert_hash(hash));
        index
    }

    /// Returns the slot that holds the code of `hash`, or else an empty one.
    #[inline(always)]
    fn find_slot(&self, hash: u64) -> usize {
        let mut slot = hash as usize & (self.slots.len() - 1);
        while self.hashes.get(usize::from(self.slots[slot])).is_some_and(|&other| other != hash) {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    /// Returns whether `hash` is new.
    fn insert_hash(&mut self, hash: u64) -> bool {
        let slot = self.find_slot(hash);
        let is_new = self.slots[slot] == NO_CODE as u16;
        if is_new {
            self.slots[slot] = self.hashes.len() as u16;
            self.hashes.push(hash);
        }
        is_new
    }
}

/// Distinct values, none of them NULL, whose hashes are distinct too.
pub struct Dictionary {
    values: Batch,
    /// The same values, if they are strings.
    strings: Option<Strings>,
    index: CodeIndex,
    _reservation: Reservation,
}

impl Dictionary {
    pub fn get_code_width(&self) -> u32 {
        self.values.row_count.next_power_of_two().ilog2()
    }

    pub fn get_string_length(&self, code: usize) -> usize {
        self.strings.as_ref().map_or(0, |strings| strings.get_bytes(code).len())
    }

    /// Returns the code of each row of a batch that [`DictionaryCollector::add_batch`] has seen. NULL has code 0.
    pub fn encode_values(&self, array: &ArrayRef) -> Vec<u32> {
        self.find_codes(array).expect("the dictionary has every value of its column")
    }

    /// The code of a NULL row must be 0.
    pub fn decode_values(&self, codes: &UInt32Array) -> ArrayRef {
        take(&self.values.columns[0], codes, None).expect("each code has a value")
    }

    /// Returns `None` if some hash is unknown.
    fn find_codes(&self, array: &ArrayRef) -> Option<Vec<u32>> {
        let (index, hashes) = (&self.index, hash_rows([array], array.len()));
        let mut codes: Vec<_> =
            hashes.iter().map(|&hash| u32::from(index.slots[index.find_slot(hash)])).collect();
        array.nulls().iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0));
        (!codes.contains(&NO_CODE)).then_some(codes)
    }

    /// Whether the values of `codes` equal those of `array`, and not only their hashes.
    fn has_values(&self, array: &ArrayRef, codes: &[u32]) -> bool {
        let Some((strings, values)) = Strings::try_from_array(array).zip(self.strings.as_ref()) else {
            return true;
        };
        let is_equal = |row, code| match strings.get_inline_view(row) {
            None => strings.get_bytes(row) == values.get_bytes(code),
            view => view == values.get_inline_view(code),
        };
        let nulls = array.nulls();
        (0..codes.len())
            .all(|row| nulls.is_some_and(|nulls| nulls.is_null(row)) || is_equal(row, codes[row] as usize))
    }
}

#[derive(Clone)]
enum ColumnState {
    /// Every value so far was NULL.
    Empty,
    Collecting(Arc<Dictionary>),
    Abandoned,
}

/// Collects a dictionary for each column, until the column shows too many values.
pub struct DictionaryCollector {
    columns: Vec<Mutex<ColumnState>>,
    reservation: Reservation,
    max_bytes: usize,
}

impl DictionaryCollector {
    pub fn new(memory: &QueryMemory, types: &[DataType]) -> Self {
        let create_state = |data_type| {
            let is_wide_integer = has_exact_hash(data_type) && get_decoded_width(data_type) > 2;
            let is_eligible = is_wide_integer || Strings::is_string_type(data_type);
            Mutex::new(if is_eligible { ColumnState::Empty } else { ColumnState::Abandoned })
        };
        Self {
            columns: types.iter().map(create_state).collect(),
            reservation: memory.create_reservation(Usage::Stream),
            max_bytes: memory.get_pool_capacity_bytes() / POOL_DIVISOR,
        }
    }

    /// Returns the dictionary of `column`, which is valid for the batches added so far.
    pub fn get_dictionary(&self, column: usize) -> Option<Arc<Dictionary>> {
        match &*self.columns[column].lock() {
            ColumnState::Collecting(dictionary) => Some(dictionary.clone()),
            ColumnState::Empty | ColumnState::Abandoned => None,
        }
    }

    pub fn add_batch(&self, batch: &Batch) -> Result<()> {
        for (state, array) in self.columns.iter().zip(&batch.columns) {
            let is_covered = |dictionary: &Dictionary| {
                dictionary.find_codes(array).is_some_and(|codes| dictionary.has_values(array, &codes))
            };
            let snapshot = state.lock().clone();
            if array.null_count() == array.len()
                || matches!(snapshot, ColumnState::Collecting(dictionary) if is_covered(&dictionary))
            {
                continue;
            }
            let state = &mut *state.lock();
            let extended = match state {
                ColumnState::Abandoned => None,
                ColumnState::Empty => self.extend_dictionary(None, array)?,
                ColumnState::Collecting(dictionary) => self.extend_dictionary(Some(dictionary), array)?,
            };
            *state = (extended.filter(is_covered))
                .map_or(ColumnState::Abandoned, |dictionary| ColumnState::Collecting(Arc::new(dictionary)));
        }
        Ok(())
    }

    /// Returns a copy of `old` with the values of `array`, unless that is too large.
    fn extend_dictionary(&self, old: Option<&Dictionary>, array: &ArrayRef) -> Result<Option<Dictionary>> {
        let mut index =
            CodeIndex::new(old.map_or(Vec::new(), |old| old.index.hashes.clone()), MAX_VALUE_COUNT);
        let mut new_rows = Vec::new();
        for (row, hash) in hash_rows([array], array.len()).into_iter().enumerate() {
            if array.is_valid(row) && index.insert_hash(hash) {
                new_rows.push(row as u32);
            }
            if index.hashes.len() > MAX_VALUE_COUNT {
                return Ok(None);
            }
        }
        let old_values = old.map_or_else(
            || Batch::new(vec![new_empty_array(array.data_type())], 0),
            |old| old.values.clone(),
        );
        let new_values = Batch::new(vec![array.clone()], array.len()).take_rows(&new_rows)?;
        let (values, mut reservation) =
            (Batch::concatenate(&[old_values, new_values])?, self.reservation.create_sibling());
        // Compacted text and the slots take up to twice their content, and the heap rounds each allocation up.
        let bytes = 3
            * (values.get_decoded_bytes()
                + (8 + 2 * SLOTS_PER_VALUE) * values.row_count
                + ARRAY_OVERHEAD_BYTES);
        let is_granted = values.get_decoded_bytes() <= MAX_VALUE_BYTES
            && reservation.get_consumer_bytes() + bytes <= self.max_bytes
            && reservation.try_grow(bytes);
        Ok(is_granted.then(|| values.compact()).map(|values| Dictionary {
            index: CodeIndex::new(index.hashes, values.row_count),
            strings: Strings::try_from_array(&values.columns[0]),
            values,
            _reservation: reservation,
        }))
    }
}
