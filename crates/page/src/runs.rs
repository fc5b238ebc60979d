//! Runs of consecutive equal values, and the bitmaps that describe them.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::DataType;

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

/// Like [`BooleanBuffer::set_indices`], but without a branch for each set bit.
pub fn list_set_bits(bits: &BooleanBuffer) -> Vec<u32> {
    /// By byte, the indexes of its set bits.
    static BIT_INDEXES: [[u8; 8]; 256] = {
        let (mut indexes, mut index) = ([[0; 8]; 256], 0);
        while index < 8 * indexes.len() {
            let (byte, bit) = (index / 8, index % 8);
            indexes[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
            index += 1;
        }
        indexes
    };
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

/// Returns the index of each row's run.
pub fn list_run_indexes(run_starts: &BooleanBuffer) -> UInt32Array {
    let indexes = Vec::from_iter(0..run_starts.count_set_bits() as i32);
    UInt32Array::new(Buffer::from_vec(repeat_values(&indexes, run_starts)).into(), None)
}

/// Like [`repeat_values`], for an array of any type.
pub fn repeat_rows(array: &dyn Array, run_starts: &BooleanBuffer) -> ArrayRef {
    let Column { values, nulls } = Column::from_array(array);
    let nulls = nulls.map(|nulls| NullBuffer::new(repeat_bits(nulls.inner(), run_starts)));
    match_values!(values,
        integers => Column { values: Integer::wrap_values(repeat_values(&integers, run_starts)), nulls }
            .into_array(array.data_type()),
        strings => match strings.repeat_views(run_starts) {
            // SAFETY: every string is one of a text array.
            strings if array.data_type() == &DataType::Utf8View => unsafe { strings.into_text_unchecked(nulls) },
            strings => strings.into_array(array.data_type(), nulls),
        },
    )
}

/// Like [`repeat_values`], for bits.
pub fn repeat_bits(bits: &BooleanBuffer, run_starts: &BooleanBuffer) -> BooleanBuffer {
    let (starts, mut words) = (list_set_bits(run_starts), vec![0u64; run_starts.len().div_ceil(64)]);
    // It marks the rows at which the value changes, and then takes the parity of each prefix.
    let mut carry = 0;
    for (word, starts) in bits.bit_chunks().iter_padded().zip(starts.chunks(64)) {
        let mut changes = word ^ (word << 1 | std::mem::replace(&mut carry, word >> 63));
        while let Some(&row) = starts.get(changes.trailing_zeros() as usize) {
            words[row as usize / 64] |= 1 << (row % 64);
            changes &= changes - 1;
        }
    }
    words.iter_mut().fold(0, |parity, word| {
        let parities = [1, 2, 4, 8, 16, 32].iter().fold(*word, |bits, shift| bits ^ bits << shift) ^ parity;
        *word = parities.to_le();
        (parities as i64 >> 63) as u64
    });
    BooleanBuffer::new(words.into(), 0, run_starts.len())
}

/// Repeats each of `values` for the rows of one run.
///
/// # Panics
/// Unless `run_starts` has one set bit for each value, including its first bit.
#[inline(never)]
pub fn repeat_values<T: Integer>(values: &[T], run_starts: &BooleanBuffer) -> Vec<T> {
    assert!(
        values.len() == run_starts.count_set_bits() && run_starts.iter().next() != Some(false),
        "run_starts does not describe {} runs",
        values.len()
    );
    #[cfg(target_arch = "x86_64")]
    if size_of::<T>() >= 4 && is_x86_feature_detected!("avx2") {
        // SAFETY: every processor with AVX2 has POPCNT, and the runs were checked above.
        return unsafe { repeat_with_avx2(values, run_starts) };
    }
    let mut run_count = 0;
    let get_value = |is_start: bool| {
        run_count += usize::from(is_start);
        values[run_count - 1]
    };
    run_starts.iter().map(get_value).collect()
}

/// Permutes the values from the run of a vector's first row on.
///
/// # Safety
/// `T` must have at least 4 bytes, and the runs must be as [`repeat_values`] asserts.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
unsafe fn repeat_with_avx2<T: Integer>(values: &[T], run_starts: &BooleanBuffer) -> Vec<T> {
    use std::arch::x86_64::*;

    // By the bits of a vector's rows after the first, the source of each 32-bit lane.
    let permutations = &const {
        let (mut permutations, mut index, width) = ([[0u32; 8]; 128], 0, size_of::<T>().div_ceil(4));
        while index < 8 * permutations.len() {
            let (bits, lane) = (index / 8, index % 8);
            let run = (bits & ((1 << (lane / width)) - 1)).count_ones() as usize;
            permutations[bits][lane] = (run * width + lane % width) as u32;
            index += 1;
        }
        permutations
    };
    let vector_length = size_of::<__m256i>() / size_of::<T>();
    let values = [values, &[T::default(); 8]].concat();
    let mut output = Vec::<T>::with_capacity(run_starts.len().next_multiple_of(64));
    let (mut target, mut run_count) = (output.as_mut_ptr().cast::<__m256i>(), 0);
    for mut word in run_starts.bit_chunks().iter_padded().take(run_starts.len().div_ceil(64)) {
        for _ in 0..64 / vector_length {
            let bits = word as usize & ((1 << vector_length) - 1);
            // SAFETY: the load starts at an existing run, and `values` is padded. `output` has room for whole words.
            unsafe {
                let source = _mm256_loadu_si256(values.as_ptr().add(run_count + (bits & 1) - 1).cast());
                let permutation = _mm256_loadu_si256(permutations[bits >> 1].as_ptr().cast());
                _mm256_storeu_si256(target, _mm256_permutevar8x32_epi32(source, permutation));
                target = target.add(1);
            }
            run_count += bits.count_ones() as usize;
            word >>= vector_length;
        }
    }
    // SAFETY: the loop has written every row.
    unsafe { output.set_len(run_starts.len()) };
    output
}
