//! Lookups, comparisons and filters of 32-bit codes, with AVX-512 or AVX2 if the CPU has them.
//!
//! An index beyond its table gives an arbitrary entry, so no kernel's memory safety depends on a code.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::hint::select_unpredictable;

use arrow::buffer::BooleanBuffer;

use crate::{list_set_bits, vectorize};

/// The entries that one permutation of two AVX-512 registers selects from.
const WINDOW_LENGTH: usize = 32;
/// Gathering listed rows is faster than compressing vectors, if at most this fraction of the rows are kept.
const LISTING_DIVISOR: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum InstructionSet {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

/// Returns the best one of this CPU. The kernels take no better one.
fn detect_instruction_set() -> InstructionSet {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
    {
        return if is_x86_feature_detected!("avx512f") {
            InstructionSet::Avx512
        } else {
            InstructionSet::Avx2
        };
    }
    InstructionSet::Portable
}

/// Returns the bits in words, with zeros after the last.
fn list_words(bits: &BooleanBuffer) -> Vec<u64> {
    bits.bit_chunks().iter_padded().take(bits.len().div_ceil(64)).collect()
}

/// Like [`BooleanBuffer::count_set_bits`], but with the CPU's instruction for it.
pub(super) fn count_bits(bits: &BooleanBuffer) -> usize {
    vectorize!(bits.bit_chunks().iter_padded().map(|word| word.count_ones() as usize).sum())
}

/// Returns `table[index]` for each of `indexes`. It is fastest if the table is small, or the indexes ascend slowly.
pub fn gather_codes(table: &[u32], indexes: &[u32]) -> Vec<u32> {
    gather_codes_with(detect_instruction_set(), table, indexes)
}

fn gather_codes_with(instruction_set: InstructionSet, table: &[u32], indexes: &[u32]) -> Vec<u32> {
    let mut output = Vec::with_capacity(indexes.len());
    let (is_small, mut padded) = (table.len() <= WINDOW_LENGTH, [0; WINDOW_LENGTH]);
    if is_small {
        padded[..table.len()].copy_from_slice(table);
    }
    let table = if is_small { &padded } else { table };
    match instruction_set {
        InstructionSet::Portable => {}
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the CPU has the features.
        InstructionSet::Avx2 => unsafe { x86::gather_with_avx2(table, indexes, &mut output) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the CPU has the features.
        InstructionSet::Avx512 => unsafe { x86::gather_with_avx512(table, indexes, &mut output) },
    }
    append_entries(table, &indexes[output.len()..], &mut output);
    output
}

/// It is compiled without vector extensions, because their gather instructions are slower on AMD processors.
#[inline(never)]
fn append_entries(table: &[u32], indexes: &[u32], output: &mut Vec<u32>) {
    output.extend(indexes.iter().map(|&index| table.get(index as usize).copied().unwrap_or(0)));
}

/// Returns `bits[index]` for each of `indexes`.
pub fn gather_bits(bits: &BooleanBuffer, indexes: &[u32]) -> BooleanBuffer {
    let (bytes, word_count) = (bits.sliced(), bits.len().div_ceil(32));
    // A table may be far larger than `indexes`, so it is copied only if it does not consist of aligned words.
    let table = match bytes.get(..4 * word_count).map(bytemuck::try_cast_slice::<u8, u32>) {
        Some(Ok(words)) if cfg!(target_endian = "little") => Cow::Borrowed(words),
        _ => Cow::Owned(list_half_words(bits)),
    };
    let mut word_indexes = Vec::new();
    vectorize!(word_indexes.extend(indexes.iter().map(|index| index / u32::BITS)));
    let mut words = gather_codes(&table[..word_count], &word_indexes);
    vectorize!(
        words.iter_mut().zip(indexes).for_each(|(word, index)| *word = *word >> (index % u32::BITS) & 1)
    );
    select_code_range(&words, 1, 1)
}

/// Returns which of `codes` are within `min..=max`, which must not be empty.
pub fn select_code_range(codes: &[u32], min: u32, max: u32) -> BooleanBuffer {
    select_code_range_with(detect_instruction_set(), codes, min, max)
}

fn select_code_range_with(
    instruction_set: InstructionSet,
    codes: &[u32],
    min: u32,
    max: u32,
) -> BooleanBuffer {
    let (groups, span) = (codes.as_chunks::<64>().0, max - min);
    let mut words = Vec::with_capacity(groups.len() + 1);
    match instruction_set {
        InstructionSet::Portable => {}
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the CPU has the features.
        InstructionSet::Avx2 => unsafe { x86::compare_with_avx2(groups, min, span, &mut words) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the CPU has the features.
        InstructionSet::Avx512 => unsafe { x86::compare_with_avx512(groups, min, span, &mut words) },
    }
    for codes in codes[64 * words.len()..].chunks(64) {
        let add_bit = |word: u64, code: &u32| word << 1 | u64::from(code.wrapping_sub(min) <= span);
        words.push(codes.iter().rfold(0, add_bit).to_le());
    }
    BooleanBuffer::new(words.into(), 0, codes.len())
}

/// Returns the bits in words of 32, one for each 32 codes.
fn list_half_words(bits: &BooleanBuffer) -> Vec<u32> {
    bits.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> 32) as u32]).collect()
}

/// Sets `bits` in the codes of the set bits of `rows`.
pub fn set_code_bits(codes: &mut [u32], rows: &BooleanBuffer, bits: u32) {
    let (words, (groups, tail)) = (list_half_words(rows), codes.as_chunks_mut::<32>());
    vectorize!(for (group, &word) in groups.iter_mut().zip(&words) {
        for (lane, code) in group.iter_mut().enumerate() {
            *code |= select_unpredictable(word & 1 << lane != 0, bits, 0);
        }
    });
    for (lane, code) in tail.iter_mut().enumerate() {
        *code |= bits * (words[groups.len()] >> lane & 1);
    }
}

/// Takes the set bits of `mask` from `if_set`, and the other rows from `if_unset`.
pub(super) fn blend_codes(mask: &BooleanBuffer, if_set: &[u32], if_unset: &[u32]) -> Vec<u32> {
    let (words, mut codes) = (list_half_words(mask), if_unset.to_vec());
    let (groups, tail) = codes.as_chunks_mut::<32>();
    vectorize!(
        for ((group, others), &word) in groups.iter_mut().zip(if_set.as_chunks::<32>().0).zip(&words) {
            for lane in 0..32 {
                group[lane] = select_unpredictable(word & 1 << lane != 0, others[lane], group[lane]);
            }
        }
    );
    for (code, row) in tail.iter_mut().zip(32 * groups.len()..).filter(|(_, row)| mask.value(*row)) {
        *code = if_set[row];
    }
    codes
}

/// Keeps the set bits of `rows` that `bits`, which has one bit for each, selects.
pub fn expand_bits(bits: &BooleanBuffer, rows: &BooleanBuffer) -> BooleanBuffer {
    let (positions, mut words) = (list_set_bits(rows), vec![0u64; rows.len().div_ceil(64)]);
    for index in list_set_bits(bits) {
        let row = positions[index as usize] as usize;
        words[row / 64] |= (1u64 << (row % 64)).to_le();
    }
    BooleanBuffer::new(words.into(), 0, rows.len())
}

/// Keeps the same rows of any number of columns.
pub(super) struct CodeFilter<'a> {
    instruction_set: InstructionSet,
    rows: &'a BooleanBuffer,
    words: Vec<u64>,
    kept_count: usize,
    listed_rows: OnceCell<Vec<u32>>,
}

impl<'a> CodeFilter<'a> {
    pub fn new(rows: &'a BooleanBuffer) -> Self {
        Self {
            instruction_set: detect_instruction_set(),
            rows,
            words: list_words(rows),
            kept_count: count_bits(rows),
            listed_rows: OnceCell::new(),
        }
    }

    fn list_rows(&self) -> &[u32] {
        self.listed_rows.get_or_init(|| list_set_bits(self.rows))
    }

    pub fn filter_codes(&self, codes: &[u32]) -> Vec<u32> {
        assert_eq!(codes.len(), self.rows.len(), "the codes and the mask differ in length");
        match self.instruction_set {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 | InstructionSet::Avx512
                if self.kept_count > codes.len() / LISTING_DIVISOR =>
            {
                let is_wide = self.instruction_set == InstructionSet::Avx512;
                let compress = if is_wide { x86::compress_with_avx512 } else { x86::compress_with_avx2 };
                let ((groups, tail), mut output) =
                    (codes.as_chunks(), Vec::with_capacity(self.kept_count + 16));
                // SAFETY: the CPU has the features, and `output` has room for the kept codes and one more vector.
                unsafe { compress(groups, &self.words, &mut output) };
                let is_kept = |&(index, _): &(usize, _)| self.words[groups.len()] >> index & 1 != 0;
                output.extend(tail.iter().copied().enumerate().filter(is_kept).map(|(_, code)| code));
                output
            }
            _ => gather_codes_with(InstructionSet::Portable, codes, self.list_rows()),
        }
    }

    pub fn filter_bits(&self, bits: &BooleanBuffer) -> BooleanBuffer {
        #[cfg(target_arch = "x86_64")]
        if self.instruction_set != InstructionSet::Portable {
            // SAFETY: the CPU has the features.
            return unsafe { crate::filter::avx512::compress_bits(bits, &self.words, self.kept_count) };
        }
        gather_bits(bits, self.list_rows())
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::{WINDOW_LENGTH, append_entries};
    use crate::runs::BIT_INDEXES;

    /// After a vector whose indexes span more than a window, this many indexes are looked up one at a time.
    const SCALAR_RUN_LENGTH: usize = 128;

    fn load_wide(values: &[u32; 16]) -> __m512i {
        // SAFETY: both types are 64 bytes of integers.
        unsafe { std::mem::transmute(*values) }
    }

    /// Appends the entries of the leading vectors of `indexes` to the empty `output`. `permute` gets the entries from
    /// some index on and that index, and returns `None` unless they are those of the vector.
    #[inline(always)]
    fn gather_windows<const LANE_COUNT: usize, const LENGTH: usize>(
        table: &[u32],
        indexes: &[u32],
        output: &mut Vec<u32>,
        permute: impl Fn(&[u32; LENGTH], u32, &[u32; LANE_COUNT]) -> Option<[u32; LANE_COUNT]>,
    ) {
        let max_start = table.len() - WINDOW_LENGTH;
        while indexes.len() - output.len() >= LANE_COUNT {
            let (vectors, mut count) = (indexes[output.len()..].as_chunks::<LANE_COUNT>().0, output.len());
            for (vector, target) in vectors.iter().zip(output.spare_capacity_mut().as_chunks_mut().0) {
                let start = if max_start == 0 { 0 } else { (vector[0] as usize).min(table.len() - LENGTH) };
                let window = table[start..].first_chunk().expect("the window is within the table");
                let Some(entries) = permute(window, start as u32, vector) else { break };
                *target = entries.map(std::mem::MaybeUninit::new);
                count += LANE_COUNT;
            }
            // SAFETY: the loop has written every element before `count`.
            unsafe { output.set_len(count) };
            append_entries(table, &indexes[count..indexes.len().min(count + SCALAR_RUN_LENGTH)], output);
        }
    }

    /// `table` has at least [`WINDOW_LENGTH`] entries.
    #[target_feature(enable = "avx512f")]
    pub fn gather_with_avx512(table: &[u32], indexes: &[u32], output: &mut Vec<u32>) {
        gather_windows::<16, 32>(table, indexes, output, |window, start, indexes| {
            let offsets = _mm512_sub_epi32(load_wide(indexes), _mm512_set1_epi32(start as i32));
            let [low, high] = cast::<_, [[u32; 16]; 2]>(*window);
            let entries = _mm512_permutex2var_epi32(load_wide(&low), offsets, load_wide(&high));
            // SAFETY: both types are 64 bytes of integers.
            let entries = unsafe { std::mem::transmute::<__m512i, [u32; 16]>(entries) };
            (_mm512_test_epi32_mask(offsets, _mm512_set1_epi32(!31)) == 0).then_some(entries)
        })
    }

    /// `table` has at least [`WINDOW_LENGTH`] entries.
    #[target_feature(enable = "avx2")]
    pub fn gather_with_avx2(table: &[u32], indexes: &[u32], output: &mut Vec<u32>) {
        gather_windows::<8, 8>(table, indexes, output, |window, start, indexes| {
            let offsets = _mm256_sub_epi32(cast(*indexes), _mm256_set1_epi32(start as i32));
            let entries = _mm256_permutevar8x32_epi32(cast(*window), offsets);
            (_mm256_testz_si256(offsets, _mm256_set1_epi32(!7)) != 0).then_some(cast(entries))
        })
    }

    #[target_feature(enable = "avx512f")]
    pub fn compare_with_avx512(groups: &[[u32; 64]], min: u32, span: u32, words: &mut Vec<u64>) {
        let (min, span) = (_mm512_set1_epi32(min as i32), _mm512_set1_epi32(span as i32));
        for group in groups {
            let mut word = 0;
            for (index, codes) in group.as_chunks().0.iter().enumerate() {
                let bits = _mm512_cmple_epu32_mask(_mm512_sub_epi32(load_wide(codes), min), span);
                word |= u64::from(bits) << (16 * index);
            }
            words.push(word);
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn compare_with_avx2(groups: &[[u32; 64]], min: u32, span: u32, words: &mut Vec<u64>) {
        let (min, span) = (_mm256_set1_epi32(min as i32), _mm256_set1_epi32(span as i32));
        for group in groups {
            let mut word = 0;
            for (index, &codes) in group.as_chunks::<8>().0.iter().enumerate() {
                let offsets = _mm256_sub_epi32(cast(codes), min);
                let lanes = _mm256_cmpeq_epi32(_mm256_min_epu32(offsets, span), offsets);
                word |= (_mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u64) << (8 * index);
            }
            words.push(word);
        }
    }

    /// # Safety
    /// `output` must be empty, and have room for the set bits of `words` and 16 more codes.
    #[target_feature(enable = "avx512f,popcnt")]
    pub unsafe fn compress_with_avx512(groups: &[[u32; 64]], words: &[u64], output: &mut Vec<u32>) {
        let (target, mut count) = (output.as_mut_ptr(), 0);
        for (group, word) in groups.iter().zip(words) {
            for (index, codes) in group.as_chunks().0.iter().enumerate() {
                let (lanes, codes) = ((word >> (16 * index)) as u16, load_wide(codes));
                // SAFETY: `count` is at most the number of set bits.
                unsafe {
                    _mm512_storeu_epi32(
                        target.add(count).cast(),
                        _mm512_mask_compress_epi32(codes, lanes, codes),
                    )
                };
                count += lanes.count_ones() as usize;
            }
        }
        // SAFETY: the loop has written every element before `count`.
        unsafe { output.set_len(count) };
    }

    /// # Safety
    /// As for [`compress_with_avx512`].
    #[target_feature(enable = "avx2,popcnt")]
    pub unsafe fn compress_with_avx2(groups: &[[u32; 64]], words: &[u64], output: &mut Vec<u32>) {
        let (target, mut count) = (output.as_mut_ptr(), 0);
        for (group, word) in groups.iter().zip(words) {
            for (&codes, lanes) in group.as_chunks::<8>().0.iter().zip(word.to_le_bytes()) {
                let indexes = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(cast(BIT_INDEXES[usize::from(lanes)])));
                // SAFETY: `count` is at most the number of set bits.
                unsafe {
                    _mm256_storeu_si256(
                        target.add(count).cast(),
                        _mm256_permutevar8x32_epi32(cast(codes), indexes),
                    )
                };
                count += lanes.count_ones() as usize;
            }
        }
        // SAFETY: the loop has written every element before `count`.
        unsafe { output.set_len(count) };
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn list_instruction_sets() -> impl Iterator<Item = InstructionSet> {
        let instruction_sets = [
            InstructionSet::Portable,
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2,
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512,
        ];
        instruction_sets.into_iter().filter(|&instruction_set| instruction_set <= detect_instruction_set())
    }

    #[test]
    fn kernels_equal_scalar_loops_with_each_instruction_set() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (row_count, entry_count) =
                (rng.random_range(0..700), *[1, 8, 9, 32, 33, 40, 1025].choose(&mut rng).unwrap());
            let table =
                Vec::from_iter((0..entry_count).map(|_| rng.random::<u32>() >> rng.random_range(0..32)));
            let mut indexes = Vec::from_iter((0..row_count).map(|_| rng.random_range(0..entry_count)));
            indexes[..rng.random_range(0..=row_count)].sort_unstable();
            let codes = Vec::from_iter(indexes.iter().map(|&index| table[index as usize]));
            let density = *[0.0, 0.03, 0.5, 0.97, 1.0].choose(&mut rng).unwrap();
            let mut draw_bits = |count: usize, density| {
                BooleanBuffer::collect_bool(count + 5, |_| rng.random_bool(density)).slice(3, count)
            };
            let (rows, bits, entry_bits) =
                (draw_bits(row_count, density), draw_bits(row_count, 0.5), draw_bits(table.len(), 0.5));
            let expected_bits = indexes.iter().map(|&index| entry_bits.value(index as usize));
            assert!(gather_bits(&entry_bits, &indexes).iter().eq(expected_bits));
            let mut bounds =
                [0; 2].map(|_| *[0, table[0], table[table.len() / 2], u32::MAX].choose(&mut rng).unwrap());
            bounds.sort_unstable();
            for instruction_set in list_instruction_sets() {
                assert_eq!(gather_codes_with(instruction_set, &table, &indexes), codes);
                let actual = select_code_range_with(instruction_set, &codes, bounds[0], bounds[1]);
                assert!(actual.iter().eq(codes.iter().map(|code| (bounds[0]..=bounds[1]).contains(code))));
                let filter = CodeFilter { instruction_set, ..CodeFilter::new(&rows) };
                assert!(filter.filter_codes(&codes).into_iter().eq(rows.set_indices().map(|row| codes[row])));
                assert_eq!(expand_bits(&filter.filter_bits(&bits), &rows), &bits & &rows);
            }
        }
    }
}
