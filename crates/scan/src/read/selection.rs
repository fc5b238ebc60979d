//! The rows of a segment that pass a filter, in the form that is cheapest to copy.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use plimsoll_page::vectorize;

/// Copying ranges beats copying rows if at most one row in this many is dropped.
const MIN_MEAN_RANGE_LENGTH: usize = 32;

pub enum Selection {
    Ranges(Vec<Range<usize>>),
    Indexes(Vec<u32>),
}

impl Selection {
    pub fn select_all(row_count: usize) -> Self {
        Self::Ranges(std::iter::once(0..row_count).collect())
    }

    pub fn from_mask(mask: &BooleanBuffer) -> Self {
        let selected_count = count_selected(mask);
        if (mask.len() - selected_count) * MIN_MEAN_RANGE_LENGTH <= mask.len() {
            return Self::Ranges(mask.set_slices().map(|(start, end)| start..end).collect());
        }
        let mut indexes = Vec::with_capacity(selected_count);
        indexes.extend(mask.set_indices_u32());
        Self::Indexes(indexes)
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Ranges(ranges) => ranges.iter().map(Range::len).sum(),
            Self::Indexes(indexes) => indexes.len(),
        }
    }

    /// Appends `convert(item)` for each selected item.
    #[inline(always)]
    pub fn gather<I, T>(&self, items: &[I], output: &mut Vec<T>, convert: impl Fn(&I) -> T + Copy) {
        match self {
            Self::Ranges(ranges) => {
                for range in ranges {
                    output.extend(items[range.clone()].iter().map(convert));
                }
            }
            Self::Indexes(indexes) => {
                output.extend(indexes.iter().map(|&index| convert(&items[index as usize])))
            }
        }
    }

    #[inline(always)]
    pub fn visit_ranges(&self, mut visit: impl FnMut(Range<usize>)) {
        match self {
            Self::Ranges(ranges) => ranges.iter().cloned().for_each(visit),
            Self::Indexes(indexes) => {
                indexes.iter().for_each(|&index| visit(index as usize..index as usize + 1))
            }
        }
    }
}

pub fn count_selected(mask: &BooleanBuffer) -> usize {
    vectorize! {
        let chunks = mask.bit_chunks();
        let mut count = chunks.remainder_bits().count_ones() as usize;
        for word in chunks.iter() {
            count += word.count_ones() as usize;
        }
        count
    }
}

/// Returns a mask of the values for which `predicate` holds.
#[inline(always)]
pub fn build_mask(values: &[u32], predicate: impl Fn(u32) -> bool) -> BooleanBuffer {
    let (chunks, remainder) = values.as_chunks::<32>();
    let mut words = vec![0u32; chunks.len() + 1];
    for (word, chunk) in words.iter_mut().zip(chunks) {
        for (index, &value) in chunk.iter().enumerate() {
            *word |= u32::from(predicate(value)) << index;
        }
    }
    words[chunks.len()] = remainder.iter().rfold(0, |word, &value| word << 1 | u32::from(predicate(value)));
    BooleanBuffer::new(words.into(), 0, values.len())
}
