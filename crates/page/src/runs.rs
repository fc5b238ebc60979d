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

/// By byte, the indexes of its set bits.
pub(crate) static BIT_INDEXES: [[u8; 8]; 256] = {
    let (mut indexes, mut index) = ([[0; 8]; 256], 0);
    while index < 8 * indexes.len() {
        let (byte, bit) = (index / 8, index % 8);
        indexes[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        index += 1;
    }
    indexes
};

/// Like [`BooleanBuffer::set_indices`], but without a branch for each set bit.
pub fn list_set_bits(bits: &BooleanBuffer) -> Vec<u32> {
    let mut indexes = Vec::<u32>::with_capacity(bits.count_set_bits() + 8);
    let count = vectorize! {
        let (output, mut count) = (indexes.as_mut_ptr(), 0);
        for (word, start) in bits.bit_chunks().iter_padded().zip((0u32..).step_by(64)) {
            if word == 0 {
                continue;
            }
            for shift in [0, 8, 16, 24, 32, 40, 48, 56] {
                let (byte, mut group) = ((word >> shift) as u8, [start + shift; 8]);
                for (index, offset) in group.iter_mut().zip(&BIT_INDEXES[usize::from(byte)]) {
                    *index += u32::from(*offset);
                }
                // SAFETY: `count` is at most the number of set bits, and `indexes` has room for 8 more.
                unsafe { output.add(count).cast::<[u32; 8]>().write(group) };
                count += byte.count_ones() as usize;
            }
        }
        count
    };
    // SAFETY: the loop has written every element before `count`.
    unsafe { indexes.set_len(count) };
    indexes
}

/// Returns the index of each row's run, or `u32::MAX` before the first run.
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
    let (mut groups, bytes) = (Vec::new(), run_starts.sliced());
    vectorize! {
        let mut last_index = u32::MAX;
        groups.extend(bytes.iter().map(move |&byte| {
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
