//! Selection of rows by a bit mask.

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::compute::{FilterBuilder, FilterPredicate};
use plimsoll_protocol::Result;

/// Keeps the rows of any number of arrays for which one mask is true.
pub struct RowFilter {
    predicate: FilterPredicate,
    /// The mask, if AVX-512 is available and faster than Arrow's lists of rows and ranges.
    #[cfg(target_arch = "x86_64")]
    words: Option<Vec<u64>>,
}

impl RowFilter {
    pub fn new(mask: &BooleanArray, array_count: usize) -> Self {
        let builder = FilterBuilder::new(mask);
        #[cfg(target_arch = "x86_64")]
        if avx512::is_available()
            && mask.null_count() == 0
            && (mask.len() / 3 + 1..mask.len()).contains(&mask.true_count())
        {
            let words = mask.values().bit_chunks().iter_padded().take(mask.len().div_ceil(64)).collect();
            return Self { predicate: builder.build(), words: Some(words) };
        }
        Self {
            predicate: if array_count > 1 { builder.optimize() } else { builder }.build(),
            #[cfg(target_arch = "x86_64")]
            words: None,
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.predicate.count()
    }

    /// `array` must have the length of the mask.
    pub fn filter_array(&self, array: &dyn Array) -> Result<ArrayRef> {
        #[cfg(target_arch = "x86_64")]
        if let (Some(words), width @ (4 | 8 | 16)) =
            (&self.words, crate::get_decoded_width(array.data_type()))
            && !array.data_type().is_nested()
        {
            // SAFETY: `words` is set only if the CPU has the required features.
            return Ok(unsafe { avx512::filter_array(array, width, words) });
        }
        Ok(self.predicate.filter(array)?)
    }
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512 {
    use std::arch::x86_64::*;

    use arrow::array::{Array, ArrayData, ArrayRef, make_array};
    use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};

    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

    /// `array` is a primitive or view array with values of `width` bytes.
    #[target_feature(enable = "avx512f,bmi2,popcnt")]
    pub fn filter_array(array: &dyn Array, width: usize, words: &[u64]) -> ArrayRef {
        let row_count = words.iter().map(|word| word.count_ones() as usize).sum();
        let (data_type, length, nulls, offset, mut buffers, _) = array.to_data().into_parts();
        buffers[0] =
            compress_values(&buffers[0][offset * width..][..length * width], width, words, row_count);
        let nulls = nulls.map(|nulls| NullBuffer::new(compress_bits(nulls.inner(), words, row_count)));
        let builder = ArrayData::builder(data_type).len(row_count).nulls(nulls).buffers(buffers);
        // SAFETY: each value or view, and its validity, is that of a row of a valid array with the same data buffers.
        make_array(unsafe { builder.build_unchecked() })
    }

    /// `row_count` is the number of set bits in `words`.
    #[target_feature(enable = "avx512f,bmi2,popcnt")]
    fn compress_values(values: &[u8], width: usize, words: &[u64], row_count: usize) -> Buffer {
        let mask_end = 64 * words.len() - words.last().map_or(0, |word| word.leading_zeros() as usize);
        assert!(mask_end * width <= values.len(), "the mask selects rows beyond the array");
        // A value takes several lanes of 32 bits, so each bit of the mask is repeated.
        let value_lanes = (1 << (width / 4)) - 1;
        let (first_lanes, vector_row_count) = (0xFFFF / value_lanes, 64 / width);
        let mut output = Vec::<u128>::with_capacity((row_count * width).div_ceil(16) + 4);
        let mut target = output.as_mut_ptr().cast::<i32>();
        for (index, mut word) in words.iter().copied().enumerate().filter(|(_, word)| *word != 0) {
            for vector in 0..width {
                let lanes = (_pdep_u32(word as u32, first_lanes) * value_lanes) as u16;
                let source = values.as_ptr().wrapping_add(64 * (index * width + vector));
                // SAFETY: the masked load reads only selected values, which are within `values`. `output` has room
                // for all of them and one further vector.
                unsafe {
                    let selected = _mm512_maskz_loadu_epi32(lanes, source.cast());
                    _mm512_storeu_epi32(target, _mm512_mask_compress_epi32(selected, lanes, selected));
                    target = target.add(lanes.count_ones() as usize);
                }
                word >>= vector_row_count;
            }
        }
        // SAFETY: the store is within the spare vector, and initializes the rest of the last element.
        unsafe {
            _mm512_storeu_epi32(target, _mm512_setzero_si512());
            output.set_len((row_count * width).div_ceil(16));
        }
        Buffer::from_vec(output).slice_with_length(0, row_count * width)
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn compress_bits(bits: &BooleanBuffer, words: &[u64], row_count: usize) -> BooleanBuffer {
        let (mut output, mut position) = (vec![0u64; row_count / 64 + 2], 0);
        for (bits, &word) in bits.bit_chunks().iter_padded().zip(words) {
            let selected = u128::from(_pext_u64(bits, word)) << (position % 64);
            output[position / 64] |= selected as u64;
            output[position / 64 + 1] = (selected >> 64) as u64;
            position += word.count_ones() as usize;
        }
        BooleanBuffer::new(output.into(), 0, row_count)
    }
}
