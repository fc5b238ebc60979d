//! Loops between values and bit masks, 64 rows at a time so that they vectorize.

use arrow::buffer::BooleanBuffer;

/// Applies `test` to each pair of values.
#[inline(always)]
pub fn pack_bits<A: Copy, B: Copy>(left: &[A], right: &[B], test: impl Fn(A, B) -> bool) -> BooleanBuffer {
    let ((left_chunks, left_tail), (right_chunks, right_tail)) =
        (left.as_chunks::<64>(), right.as_chunks::<64>());
    let mut words = vec![0u64; left_chunks.len() + 1];
    for ((word, left), right) in words.iter_mut().zip(left_chunks).zip(right_chunks) {
        let mut flags = [0i8; 64];
        for index in 0..64 {
            flags[index] = -i8::from(test(left[index], right[index]));
        }
        *word = collect_signs(&flags);
    }
    for (index, (&left, &right)) in left_tail.iter().zip(right_tail).enumerate() {
        words[left_chunks.len()] |= u64::from(test(left, right)) << index;
    }
    BooleanBuffer::new(words.into(), 0, left.len())
}

#[inline(always)]
fn collect_signs(flags: &[i8; 64]) -> u64 {
    let mut word = 0;
    #[cfg(target_arch = "x86_64")]
    for (index, flags) in flags.as_chunks::<16>().0.iter().enumerate() {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
        // SAFETY: `flags` has 16 bytes, and SSE2 is part of the x86-64 baseline.
        word |= (unsafe { _mm_movemask_epi8(_mm_loadu_si128(flags.as_ptr().cast())) } as u64) << (16 * index);
    }
    #[cfg(not(target_arch = "x86_64"))]
    for (index, flags) in flags.as_chunks::<8>().0.iter().enumerate() {
        // The product gathers the low bit of each byte in its top byte.
        let bits = u64::from_le_bytes(flags.map(|flag| flag as u8 & 1));
        word |= bits.wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * index);
    }
    word
}

/// Clears the bits of the rows that `test` rejects.
#[inline(always)]
pub fn retain_rows(candidates: &BooleanBuffer, mut test: impl FnMut(usize) -> bool) -> BooleanBuffer {
    let mut words = vec![0u64; candidates.len().div_ceil(64)];
    for row in candidates.set_indices() {
        words[row / 64] |= u64::from(test(row)) << (row % 64);
    }
    BooleanBuffer::new(words.into(), 0, candidates.len())
}
