//! Consecutive codes for the values of a key column that has few of them.

use std::hint::select_unpredictable;
use std::ops::Range;

use bytemuck::pod_read_unaligned;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Column, Integer, Values, match_values, vectorize};
use xxhash_rust::xxh3::xxh3_64;

use super::input::{Coding, RangedColumn};

const MAX_CODE_COUNT: usize = 8192;
const MAX_DATA_BYTES: usize = 64 << 10;
const MAX_VALUE_BYTES: usize = 256;
/// A batch may add `MIN_ADDED_CODE_LIMIT` codes, or one for every `MIN_ROWS_PER_ADDED_CODE` rows. Words are
/// cheap to look up, and so may be more.
const MIN_ADDED_CODE_LIMIT: usize = 256;
const MIN_ROWS_PER_ADDED_CODE: usize = 8;
const MIN_ROWS_PER_ADDED_WORD: usize = 2;
/// A collision costs a mispredicted branch, so the load is low.
const MIN_BUCKETS_PER_CODE: usize = 4;
/// Comparing a row with up to this many values, in vectors of `COMPARED_ROWS` rows, is faster than hashing it.
const MAX_COMPARED_COUNT: usize = 16;
const COMPARED_ROWS: usize = 32;
/// Input codes are translated by an array, if it has at most this many elements for each row.
const MAX_TRANSLATIONS_PER_ROW: usize = 4;
/// With more words than this, looking up each row is faster than looking up each distinct value of a batch.
const MAX_TRANSLATED_WORD_COUNT: usize = 128;
const NO_CODE: i16 = -1;

#[derive(Clone, Default)]
pub struct Dictionary {
    /// The bytes of all strings or integers.
    data: Vec<u8>,
    /// By code, a range of `data`. That of NULL is empty.
    value_ranges: Vec<Range<u32>>,
    /// An open-addressing table of the codes other than `null_code`.
    buckets: Vec<i16>,
    /// By code, the value if it is a *word*: an integer of at most 8 bytes. It is empty for other types.
    words: Vec<i64>,
    pub null_code: Option<i16>,
}

impl Dictionary {
    pub fn get_code_count(&self) -> usize {
        self.value_ranges.len()
    }

    pub fn get_value(&self, code: usize) -> &[u8] {
        let Range { start, end } = self.value_ranges[code];
        &self.data[start as usize..end as usize]
    }

    pub fn get_max_value_bytes(&self) -> usize {
        self.value_ranges.iter().map(ExactSizeIterator::len).max().unwrap_or(0)
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let sizes = [
            self.data.capacity(),
            8 * self.value_ranges.capacity(),
            2 * self.buckets.capacity(),
            8 * self.words.capacity(),
        ];
        sizes.into_iter().map(get_allocation_bytes).sum()
    }

    /// Returns the code of each row that is not NULL, or `None` if a value or NULL has no code.
    pub fn encode_column(&self, column: &RangedColumn) -> Option<Vec<i16>> {
        if self.words.len() > MAX_TRANSLATED_WORD_COUNT {
            column.column.nulls.as_ref().map_or(Some(0), |_| self.null_code)?;
            return match_values!(&column.column.values, integers => self.encode_words(integers, column), _ => None);
        }
        map_values(column, self.get_code_count(), &mut |value| self.find_code(value))
    }

    fn encode_words<T: Integer>(&self, elements: &[T], input: &RangedColumn) -> Option<Vec<i16>> {
        let ((base, step), mut codes) = (input.get_base_and_step(), vec![0; elements.len()]);
        let (buckets, words) = (&self.buckets[..], &self.words[..]);
        let mask = buckets.len().checked_sub(1)?;
        for (row, (element, code)) in elements.iter().zip(&mut codes).enumerate() {
            let word = base.wrapping_add(element.to_word().wrapping_mul(step as i64));
            let mut index = hash_word(word) & mask;
            // `NO_CODE` is no index of `words`.
            while words.get(buckets[index] as usize) != Some(&word) {
                std::hint::cold_path();
                if buckets[index] == NO_CODE {
                    if input.column.is_valid(row) {
                        return None;
                    }
                    break;
                }
                index = (index + 1) & mask;
            }
            *code = buckets[index];
        }
        Some(codes)
    }

    /// Gives each value of `column` a code. Returns `None` if the values are too many or too long.
    pub fn try_extend(mut self, column: &RangedColumn, row_count: usize) -> Option<Self> {
        let has_words = contains_words(column);
        let rows_per_code = if has_words { MIN_ROWS_PER_ADDED_WORD } else { MIN_ROWS_PER_ADDED_CODE };
        let added_code_limit = MIN_ADDED_CODE_LIMIT.max(row_count / rows_per_code);
        let max_code_count = MAX_CODE_COUNT.min(self.get_code_count() + added_code_limit);
        map_values(column, MIN_ADDED_CODE_LIMIT, &mut |value| {
            self.find_code(value).or_else(|| self.try_insert(value, has_words, max_code_count))
        })?;
        Some(self)
    }

    fn find_code(&self, value: Option<&[u8]>) -> Option<i16> {
        match value {
            None => self.null_code,
            Some(_) if self.buckets.is_empty() => None,
            Some(value) => Some(self.buckets[self.find_bucket(value)]).filter(|&code| code != NO_CODE),
        }
    }

    /// Returns the index of the bucket that has the code of `value`, or else of the empty one that would.
    fn find_bucket(&self, value: &[u8]) -> usize {
        let mask = self.buckets.len() - 1;
        let hash = if self.words.is_empty() { xxh3_64(value) as usize } else { hash_word(read_word(value)) };
        let mut index = hash & mask;
        while self.buckets[index] != NO_CODE && self.get_value(self.buckets[index] as usize) != value {
            index = (index + 1) & mask;
        }
        index
    }

    fn try_insert(&mut self, value: Option<&[u8]>, is_word: bool, max_code_count: usize) -> Option<i16> {
        let (code, bytes, start) = (self.get_code_count(), value.unwrap_or_default(), self.data.len());
        if code >= max_code_count || bytes.len() > MAX_VALUE_BYTES.min(MAX_DATA_BYTES - start) {
            return None;
        }
        self.data.extend_from_slice(bytes);
        self.value_ranges.push(start as u32..self.data.len() as u32);
        self.words.extend(is_word.then(|| read_word(bytes)));
        if value.is_none() {
            self.null_code = Some(code as i16);
        }
        let mut first_unindexed_code = code;
        if MIN_BUCKETS_PER_CODE * code >= self.buckets.len() {
            (self.buckets, first_unindexed_code) = (vec![NO_CODE; (2 * self.buckets.len()).max(16)], 0);
        }
        for code in (first_unindexed_code..=code).filter(|&code| Some(code as i16) != self.null_code) {
            let index = self.find_bucket(self.get_value(code));
            self.buckets[index] = code as i16;
        }
        Some(code as i16)
    }
}

fn contains_words(input: &RangedColumn) -> bool {
    match input.coding {
        Coding::Values => !matches!(input.column.values, Values::I128(_) | Values::Strings(_)),
        Coding::Linear { value_bytes, .. } => value_bytes <= size_of::<i64>(),
        Coding::Strings(_) => false,
    }
}

/// Sign-extends an integer's bytes. Those of NULL are empty.
fn read_word(bytes: &[u8]) -> i64 {
    match bytes.len() {
        1 => pod_read_unaligned::<i8>(bytes).into(),
        2 => pod_read_unaligned::<i16>(bytes).into(),
        4 => pod_read_unaligned::<i32>(bytes).into(),
        8 => pod_read_unaligned(bytes),
        _ => 0,
    }
}

#[inline(always)]
fn hash_word(word: i64) -> usize {
    ((word as u64 ^ word as u64 >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48) as usize
}

/// Returns the code of a value's bytes, or of NULL.
type GetCode<'a> = dyn FnMut(Option<&[u8]>) -> Option<i16> + 'a;

/// Applies `get_code` to each row of a column that has about `code_count` values, until it returns `None`.
fn map_values(input: &RangedColumn, code_count: usize, get_code: &mut GetCode) -> Option<Vec<i16>> {
    let column = &input.column;
    if column.nulls.is_some() {
        get_code(None)?;
    }
    match input.coding {
        Coding::Values => map_plain_values(column, code_count, get_code),
        Coding::Linear { base, step, value_bytes, max_code } => {
            translate_codes(input, max_code as usize + 1, code_count, &mut |code| {
                let value = i128::from(base) + i128::from(step) * code as i128;
                let start = if cfg!(target_endian = "little") { 0 } else { size_of::<i128>() - value_bytes };
                get_code(Some(&value.to_ne_bytes()[start..][..value_bytes]))
            })
        }
        Coding::Strings(ref entries) => {
            translate_codes(input, entries.get_views().len(), code_count, &mut |code| {
                get_code(Some(entries.get_bytes(code)))
            })
        }
    }
}

/// Calls `translate` about once for each distinct code of `input`, all of which are below `input_code_count`.
fn translate_codes(
    input: &RangedColumn,
    input_code_count: usize,
    code_count: usize,
    translate: &mut dyn FnMut(usize) -> Option<i16>,
) -> Option<Vec<i16>> {
    let (input_codes, column) = (input.get_codes(), &input.column);
    if input_code_count > MAX_TRANSLATIONS_PER_ROW * input_codes.len() {
        return map_with_cache(input_codes, column, code_count, &mut |row| {
            translate(input_codes[row] as usize)
        });
    }
    let (mut translations, mut codes) = (vec![NO_CODE; input_code_count], vec![0; input_codes.len()]);
    for (row, (&input_code, code)) in input_codes.iter().zip(&mut codes).enumerate() {
        let translation = &mut translations[input_code as usize];
        if *translation == NO_CODE && column.is_valid(row) {
            std::hint::cold_path();
            *translation = translate(input_code as usize)?;
        }
        *code = *translation;
    }
    Some(codes)
}

fn map_plain_values(column: &Column, code_count: usize, get_code: &mut GetCode) -> Option<Vec<i16>> {
    match_values!(&column.values,
        integers => map_with_cache(integers, column, code_count, &mut |row| {
            get_code(Some(bytemuck::bytes_of(&integers[row])))
        }),
        strings => {
            // Within one array, equal views are equal strings.
            let views: &[i128] = bytemuck::cast_slice(strings.get_views());
            map_with_cache(views, column, code_count, &mut |row| get_code(Some(strings.get_bytes(row))))
        },
    )
}

/// Calls `get_row_code` about once for each distinct element of `values`.
fn map_with_cache<T: Integer>(
    values: &[T],
    column: &Column,
    code_count: usize,
    get_row_code: &mut dyn FnMut(usize) -> Option<i16>,
) -> Option<Vec<i16>> {
    let mut codes = vec![0; values.len()];
    let mut row = map_by_comparison(values, &mut codes, column, code_count, get_row_code)?;
    if row == values.len() {
        return Some(codes);
    }
    // A collision costs a mispredicted branch, so the load is low.
    let capacity = (32 * code_count).next_power_of_two().clamp(256, 8192);
    let (mut cache, mut free_count) = (vec![(T::default(), NO_CODE); capacity], capacity / 4);
    while let Some((hit_count, index)) = map_cached_prefix(&values[row..], &mut codes[row..], &cache) {
        row += hit_count;
        if column.is_valid(row) {
            codes[row] = get_row_code(row)?;
            if free_count > 0 {
                (cache[index], free_count) = ((values[row], codes[row]), free_count - 1);
            }
        }
        row += 1;
    }
    Some(codes)
}

/// Writes the codes of `values` up to the first one that `cache` lacks. Returns its index, and a free one for it.
#[inline(never)]
fn map_cached_prefix<T: Integer>(
    values: &[T],
    codes: &mut [i16],
    cache: &[(T, i16)],
) -> Option<(usize, usize)> {
    let mask = cache.len().checked_sub(1)?;
    for (row, (&value, code)) in values.iter().zip(codes).enumerate() {
        let [low, high] = split_words(&value);
        let word = low ^ high.rotate_left(40);
        let mut index = ((word ^ word >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 51) as usize & mask;
        while cache[index].0 != value || cache[index].1 == NO_CODE {
            std::hint::cold_path();
            if cache[index].1 == NO_CODE {
                return Some((row, index));
            }
            index = (index + 1) & mask;
        }
        *code = cache[index].1;
    }
    None
}

#[inline(always)]
fn split_words<T: Integer>(value: &T) -> [u64; 2] {
    bytemuck::try_cast_ref(value).map_or([value.to_word() as u64, 0], |&[low, high]: &[u64; 2]| [low, high])
}

/// Writes the codes of leading `values` while few are distinct, and returns their count.
fn map_by_comparison<T: Integer>(
    values: &[T],
    codes: &mut [i16],
    column: &Column,
    code_count: usize,
    get_row_code: &mut dyn FnMut(usize) -> Option<i16>,
) -> Option<usize> {
    let (mut entries, mut start) = (Vec::with_capacity(MAX_COMPARED_COUNT), 0);
    let Some(last_start) =
        values.len().checked_sub(COMPARED_ROWS).filter(|_| code_count <= MAX_COMPARED_COUNT)
    else {
        return Some(0);
    };
    while start < values.len() {
        // The last block may overlap the one before it.
        start = start.min(last_start);
        let end = start + compare_blocks(&values[start..], &mut codes[start..], &entries);
        start = end;
        if let Some(row) =
            (end - COMPARED_ROWS..end).find(|&row| codes[row] == NO_CODE && column.is_valid(row))
        {
            if entries.len() == MAX_COMPARED_COUNT {
                return Some(row);
            }
            entries.push((split_words(&values[row]), get_row_code(row)?.into()));
            start = row;
        }
    }
    Some(start)
}

/// Writes the codes of whole blocks of `values`, up to the first block with a value that `entries` lacks. Returns how
/// many it wrote.
#[inline(never)]
fn compare_blocks<T: Integer>(values: &[T], codes: &mut [i16], entries: &[([u64; 2], i64)]) -> usize {
    vectorize! {
        let (mut row_count, entries) = (0, entries);
        for (values, codes) in values.as_chunks::<COMPARED_ROWS>().0.iter().zip(codes.as_chunks_mut::<COMPARED_ROWS>().0) {
            let (mut lows, mut highs, mut found) = ([0; COMPARED_ROWS], [0; COMPARED_ROWS], [i64::from(NO_CODE); COMPARED_ROWS]);
            for row in 0..COMPARED_ROWS {
                [lows[row], highs[row]] = split_words(&values[row]);
            }
            for &([low, high], code) in entries {
                for row in 0..COMPARED_ROWS {
                    let is_equal = (lows[row] == low) & (size_of::<T>() <= 8 || highs[row] == high);
                    found[row] = select_unpredictable(is_equal, code, found[row]);
                }
            }
            (0..COMPARED_ROWS).for_each(|row| codes[row] = found[row] as i16);
            row_count += COMPARED_ROWS;
            if found.iter().fold(0, |bits, code| bits | code) < 0 {
                break;
            }
        }
        row_count
    }
}
