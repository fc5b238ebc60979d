//! Runs of consecutive equal values, and the bitmaps that describe them.

use arrow::array::UInt32Array;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};

use crate::{Column, Integer, Strings, match_values, vectorize};

/// Returns the rows of a non-empty `column` that differ from the one before them, in their bits or in being NULL.
pub fn find_run_starts(column: &Column) -> BooleanBuffer {
    let mut flags = vec![1];
    match_values!(&column.values,
        integers => flag_changed_integers(integers, &mut flags),
        strings => flag_changed_strings(strings, &mut flags),
    );
    for (start, end) in column.nulls.iter().flat_map(NullBuffer::valid_slices) {
        flags[start] = 1;
        flags.get_mut(end).into_iter().for_each(|flag| *flag = 1);
    }
    collect_bits(flags)
}

/// Appends whether each value but the first differs from the one before it.
fn flag_changed_integers<T: Integer>(values: &[T], flags: &mut Vec<u8>) {
    vectorize!(
        flags.extend(values.iter().zip(&values[1..]).map(|(previous, value)| u8::from(previous != value)))
    )
}

fn flag_changed_strings(strings: &Strings, flags: &mut Vec<u8>) {
    let views = strings.get_views();
    flags.extend((1..views.len()).map(|row| {
        // The low half of a view has the length and a prefix.
        let is_equal = views[row] == views[row - 1]
            || views[row] as u64 == views[row - 1] as u64
                && strings.get_bytes(row) == strings.get_bytes(row - 1);
        u8::from(!is_equal)
    }));
}

/// Each of `flags` is 0 or 1.
pub fn collect_bits(mut flags: Vec<u8>) -> BooleanBuffer {
    let row_count = flags.len();
    flags.resize(row_count.next_multiple_of(8), 0);
    // The product has the low bit of each byte in its top byte.
    let gather_bits = |&group| (u64::from_le_bytes(group).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let mut bytes = Vec::new();
    vectorize!(bytes.extend(flags.as_chunks().0.iter().map(gather_bits)));
    BooleanBuffer::new(Buffer::from_vec(bytes), 0, row_count)
}

/// Like [`BooleanBuffer::set_indices`], but with about one unpredictable branch for every 16 set bits.
pub fn list_set_bits(bits: &BooleanBuffer) -> Vec<u32> {
    const BLOCK_LENGTH: usize = 16;
    let total_count = bits.count_set_bits();
    let mut indexes = vec![0; total_count + BLOCK_LENGTH];
    vectorize! {
        let (indexes, mut count) = (&mut indexes[..], 0);
        for (mut word, start) in bits.bit_chunks().iter_padded().zip((0..).step_by(64)) {
            let end = count + word.count_ones() as usize;
            // The next word overwrites the excess.
            while count < end {
                for index in &mut indexes[count..][..BLOCK_LENGTH] {
                    *index = start + word.trailing_zeros();
                    word &= word.wrapping_sub(1);
                }
                count += BLOCK_LENGTH;
            }
            count = end;
        }
    }
    indexes.truncate(total_count);
    indexes
}

/// Returns the index of each row's run. `run_starts` must have no offset.
pub fn list_run_indexes(run_starts: &BooleanBuffer) -> UInt32Array {
    /// By byte, the count of its set bits up to and including each bit.
    static PREFIX_COUNTS: [[u32; 8]; 256] = {
        let (mut counts, mut index) = ([[0; 8]; 256], 0);
        while index < 8 * counts.len() {
            counts[index / 8][index % 8] = ((index / 8) & ((2 << (index % 8)) - 1)).count_ones();
            index += 1;
        }
        counts
    };
    let mut groups = Vec::new();
    vectorize! {
        let mut last_index = u32::MAX;
        groups.extend(run_starts.values().iter().map(move |&byte| {
            let mut group = PREFIX_COUNTS[usize::from(byte)];
            for count in &mut group {
                *count = last_index.wrapping_add(*count);
            }
            last_index = last_index.wrapping_add(byte.count_ones());
            group
        }));
    }
    let mut indexes = groups.into_flattened();
    indexes.truncate(run_starts.len());
    indexes.into()
}
