//! Copies the values or bits that a mask selects, with AVX-512 and BMI2 where the CPU has them.

use bytemuck::Pod;

use super::mask::Mask;

/// Appends one value for each set row of `rows`. `bytes` holds those of the set rows of `validity`, or of all rows.
/// A NULL row gets the first value, which does not widen the column's range.
pub fn compress_values<T: Pod>(bytes: &[u8], validity: Option<&Mask>, rows: &Mask, output: &mut Vec<T>) {
    let value_count = validity.map_or(rows.get_length(), Mask::count_set);
    assert!(
        validity.is_none_or(|validity| validity.get_length() == rows.get_length()),
        "the masks differ in length"
    );
    assert!(bytes.len() >= value_count.max(1) * size_of::<T>(), "bytes holds too few values");
    output.reserve(rows.count_set());
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the CPU has the features, and the other conditions were established above.
        return unsafe { avx512::compress_values(bytes, validity, rows, output) };
    }
    compress_values_portably(bytes, validity, rows, output)
}

fn compress_values_portably<T: Pod>(bytes: &[u8], validity: Option<&Mask>, rows: &Mask, output: &mut Vec<T>) {
    let read_value =
        |index: usize| bytemuck::pod_read_unaligned::<T>(&bytes[index * size_of::<T>()..][..size_of::<T>()]);
    let mut start = 0;
    for (group, &(mut selected)) in rows.get_bytes().iter().enumerate() {
        let valid = validity.map_or(u8::MAX, |validity| validity.get_bytes()[group]);
        if selected & valid == u8::MAX {
            let group_bytes = &bytes[start * size_of::<T>()..][..size_of::<[T; 8]>()];
            output.extend_from_slice(&bytemuck::pod_read_unaligned::<[T; 8]>(group_bytes));
            start += 8;
            continue;
        }
        while selected != 0 {
            let row = selected.trailing_zeros();
            let rank = if valid == u8::MAX { row } else { (valid & ((1 << row) - 1)).count_ones() };
            output.push(read_value(if valid >> row & 1 == 1 { start + rank as usize } else { 0 }));
            selected &= selected - 1;
        }
        start += valid.count_ones() as usize;
    }
}

/// Returns the bits of `word` at the set bits of `mask`, packed at the low end.
#[inline]
pub fn extract_bits(word: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the CPU has BMI2.
        return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
    }
    iterate_runs(mask).fold(0, |bits, (run, gap)| bits | (word & run) >> gap)
}

/// The inverse of [`extract_bits`].
#[inline]
pub fn deposit_bits(bits: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the CPU has BMI2.
        return unsafe { std::arch::x86_64::_pdep_u64(bits, mask) };
    }
    iterate_runs(mask).fold(0, |word, (run, gap)| word | bits << gap & run)
}

/// Returns each run of set bits of `mask`, with the number of clear bits below it.
fn iterate_runs(mut mask: u64) -> impl Iterator<Item = (u64, u32)> {
    let mut set_count = 0;
    std::iter::from_fn(move || {
        let run = mask & !mask.wrapping_add(mask & mask.wrapping_neg());
        let gap = (run != 0).then(|| run.trailing_zeros() - set_count)?;
        (mask, set_count) = (mask ^ run, u64::BITS - run.leading_zeros() - gap);
        Some((run, gap))
    })
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{Mask, Pod};

    /// Some CPUs without AVX-512 have BMI2, but take hundreds of cycles to extract or deposit bits.
    #[inline]
    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

    /// # Safety
    /// [`is_available`] must be true, and the masks must be equally long. `bytes` must hold all values and at least
    /// one, and `output` must have spare capacity for the selected rows.
    #[target_feature(enable = "avx512f,popcnt")]
    pub unsafe fn compress_values<T: Pod>(
        bytes: &[u8],
        validity: Option<&Mask>,
        rows: &Mask,
        output: &mut Vec<T>,
    ) {
        let (mut source, mut target) = (bytes.as_ptr().cast::<T>(), output.spare_capacity_mut().as_mut_ptr());
        let mut length = output.len();
        macro_rules! compress {
            ($bits:ty, $splat:ident, $load:ident, $expand:ident, $compress:ident, $store:ident) => {{
                let get_low_bits = |count: u32| ((1u32 << count) - 1) as $bits;
                let placeholder = $splat(bytemuck::pod_read_unaligned(&bytes[..size_of::<T>()]));
                let validity = validity.map(|validity| bytemuck::cast_slice::<_, $bits>(validity.get_words()));
                for (group, &selected) in bytemuck::cast_slice::<_, $bits>(rows.get_words()).iter().enumerate() {
                    // SAFETY: a mask's bits past its length are clear, so the loads touch only values of `bytes`,
                    // and the store only the output's next selected rows.
                    unsafe {
                        let (values, value_count) = match validity.map(|validity| validity[group]) {
                            Some(valid) => {
                                let values = $load(get_low_bits(valid.count_ones()), source.cast());
                                ($expand(placeholder, valid, values), valid.count_ones())
                            }
                            None => ($load(selected, source.cast()), <$bits>::BITS),
                        };
                        $store(target.cast(), get_low_bits(selected.count_ones()), $compress(values, selected, values));
                        source = source.wrapping_add(value_count as usize);
                    }
                    target = target.wrapping_add(selected.count_ones() as usize);
                    length += selected.count_ones() as usize;
                }
            }};
        }
        match size_of::<T>() {
            4 => compress!(
                u16,
                _mm512_set1_epi32,
                _mm512_maskz_loadu_epi32,
                _mm512_mask_expand_epi32,
                _mm512_mask_compress_epi32,
                _mm512_mask_storeu_epi32
            ),
            8 => compress!(
                u8,
                _mm512_set1_epi64,
                _mm512_maskz_loadu_epi64,
                _mm512_mask_expand_epi64,
                _mm512_mask_compress_epi64,
                _mm512_mask_storeu_epi64
            ),
            _ => unreachable!("a value has 4 or 8 bytes"),
        }
        // SAFETY: the stores initialized the elements up to `length`.
        unsafe { output.set_len(length) };
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn check_kernels<T: Pod + PartialEq + From<u32>>(validity: Option<&Mask>, rows: &Mask) {
        let is_valid = |row| validity.is_none_or(|validity| validity.get_bit(row));
        let all_rows = 0..rows.get_length();
        let values: Vec<T> =
            all_rows.clone().filter(|&row| is_valid(row)).map(|row| (row as u32 + 7).into()).collect();
        let Some(&first) = values.first() else { return };
        let selected = all_rows.filter(|&row| rows.get_bit(row));
        let mut expected = vec![first];
        expected.extend(selected.map(|row| if is_valid(row) { (row as u32 + 7).into() } else { first }));
        let unaligned = [&[0], bytemuck::cast_slice::<T, u8>(&values)].concat();
        for kernel in [compress_values::<T>, compress_values_portably::<T>] {
            let mut output = vec![first];
            kernel(&unaligned[1..], validity, rows, &mut output);
            assert!(output == expected);
        }
    }

    #[test]
    fn both_kernels_select_the_same_values_as_a_loop() {
        let random = &mut StdRng::seed_from_u64(0);
        for length in (1..300).cycle().take(3000) {
            let [validity, rows] = [(); 2].map(|()| {
                let threshold = *[0, 2, 50, 98, 100].choose(random).unwrap();
                let draws = Vec::from_iter((0..length).map(|_| random.random_range(0..100)));
                Mask::test_values(&draws, |draw| draw < threshold)
            });
            for validity in [None, Some(&validity)] {
                check_kernels::<u32>(validity, &rows);
                check_kernels::<u64>(validity, &rows);
            }
            let (word, mask) = (validity.get_words()[0], rows.get_words()[0]);
            let expected =
                (0..64).filter(|bit| mask >> bit & 1 == 1).rfold(0, |bits, bit| bits << 1 | word >> bit & 1);
            assert_eq!(extract_bits(word, mask), expected);
            assert_eq!(iterate_runs(mask).fold(0, |bits, (run, gap)| bits | (word & run) >> gap), expected);
            assert_eq!(deposit_bits(expected, mask), word & mask);
        }
    }
}
