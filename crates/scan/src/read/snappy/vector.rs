//! Parses 16 Snappy elements at once with AVX-512, which leaves one load and one store for each.
//!
//! Each of 64 input bytes is read as a tag, which gives the position of the tag after it. Composing that table with
//! itself finds the real tags without a chain of dependent loads.

use std::arch::x86_64::*;

use bytemuck::Pod;

const ELEMENT_COUNT: usize = 16;
const WINDOW_BYTES: usize = 64;
/// An element is parsed only if it ends by this position, which excludes literals with a separate length.
const MAX_ELEMENT_END: i8 = 61;
/// The most bytes that an element's move reads or writes.
const MOVE_BYTES: usize = 64;
const SHORT_MOVE_BYTES: usize = 16;

/// Like [`super::decode_short_elements`], but also stops at a copy that overlaps its own output. It decodes nothing
/// if the CPU lacks the instructions.
pub fn decode_groups(input: &mut &[u8], output: &mut [u8], end: usize) -> usize {
    if !is_x86_feature_detected!("avx512vbmi") {
        return end;
    }
    // SAFETY: the CPU has the feature, which implies the others.
    unsafe { decode_with_vbmi(input, output, end) }
}

const INDEXES: [u8; WINDOW_BYTES] = {
    let (mut indexes, mut index) = ([0; _], 0);
    while index < WINDOW_BYTES {
        indexes[index] = index as u8;
        index += 1;
    }
    indexes
};

/// Up to 16 consecutive elements, one in each lane.
struct Group {
    /// The offset of the tag from the first one, in each byte of the lane.
    positions: __m512i,
    /// The tag and the three bytes after it.
    words: __m512i,
    is_element: u16,
    input_bytes: usize,
}

/// The moves of a [`Group`]. Those without an element read the input, and write only past the group's output.
#[derive(Default)]
#[repr(C, align(64))]
struct Moves {
    source_addresses: [[usize; ELEMENT_COUNT / 2]; 2],
    target_offsets: [u32; ELEMENT_COUNT],
    start: usize,
    has_long_element: bool,
}

#[inline]
#[target_feature(enable = "avx512f")]
fn load_vector(bytes: &[u8]) -> __m512i {
    // SAFETY: the slice has the vector's length.
    unsafe { _mm512_loadu_si512(bytes[..WINDOW_BYTES].as_ptr().cast()) }
}

#[inline(always)]
fn get_lanes<Lanes: Pod>(vector: __m512i) -> Lanes {
    // SAFETY: both types are any 64 bytes.
    bytemuck::cast(unsafe { std::mem::transmute::<__m512i, [u64; 8]>(vector) })
}

#[inline]
#[target_feature(enable = "avx512vbmi")]
fn locate_group(input: &[u8]) -> Group {
    let splat = |value| _mm512_set1_epi8(value);
    let (window, indexes) = (load_vector(input), load_vector(&INDEXES));
    let kinds = _mm512_and_si512(window, splat(3));
    // A copy with a distance of four bytes counts as too long.
    let tag_bytes = _mm512_shuffle_epi8(_mm512_set1_epi32(i32::from_le_bytes([2, 2, 3, 64])), kinds);
    let (ends, upper_bits) =
        (_mm512_add_epi8(indexes, tag_bytes), _mm512_and_si512(_mm512_srli_epi16::<2>(window), splat(63)));
    let ends = _mm512_mask_add_epi8(ends, _mm512_testn_epi8_mask(window, splat(3)), ends, upper_bits);
    // An element that cannot be parsed is its own successor.
    let successors =
        _mm512_mask_mov_epi8(ends, _mm512_cmpgt_epu8_mask(ends, splat(MAX_ELEMENT_END)), indexes);
    let (mut positions, mut jumps) = (splat(0), successors);
    for lanes in [0xf0f0_f0f0_f0f0_f0f0, 0xff00_ff00_ff00_ff00, 0xffff_0000_ffff_0000, 0xffff_ffff_0000_0000]
    {
        positions = _mm512_mask_permutexvar_epi8(positions, lanes, positions, jumps);
        jumps = _mm512_permutexvar_epi8(jumps, jumps);
    }
    Group {
        positions,
        words: _mm512_permutexvar_epi8(_mm512_add_epi8(positions, _mm512_set1_epi32(0x0302_0100)), window),
        is_element: _mm512_cmpneq_epi32_mask(_mm512_permutexvar_epi8(positions, successors), positions),
        input_bytes: usize::from(_mm512_cvtsi512_si32(jumps) as u8),
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn sum_prefixes(mut values: __m512i) -> __m512i {
    let zeros = _mm512_setzero_si512();
    values = _mm512_add_epi32(values, _mm512_alignr_epi32::<15>(values, zeros));
    values = _mm512_add_epi32(values, _mm512_alignr_epi32::<14>(values, zeros));
    values = _mm512_add_epi32(values, _mm512_alignr_epi32::<12>(values, zeros));
    _mm512_add_epi32(values, _mm512_alignr_epi32::<8>(values, zeros))
}

/// Fills `moves`, for a group at the start of `input` whose output begins at `start`. Returns the bytes of input and
/// output that they cover, which end before the first copy that is invalid or overlaps its own output.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn plan_moves(
    group: &Group,
    input: &[u8],
    output: *mut u8,
    start: usize,
    moves: &mut Moves,
) -> (usize, usize) {
    let (splat, &Group { positions, words, is_element, .. }) = (|value| _mm512_set1_epi32(value), group);
    let get_bits =
        |start, count: i32| _mm512_and_si512(_mm512_srlv_epi32(words, splat(start)), splat((1 << count) - 1));
    let mut is_copy = _mm512_mask_test_epi32_mask(is_element, words, splat(3));
    let is_near_copy = _mm512_mask_test_epi32_mask(is_element, words, splat(1));
    let lengths = _mm512_maskz_add_epi32(is_element, get_bits(2, 6), splat(1));
    let lengths = _mm512_mask_add_epi32(lengths, is_near_copy, get_bits(2, 3), splat(4));
    let distances = _mm512_mask_or_epi32(
        get_bits(8, 16),
        is_near_copy,
        get_bits(8, 8),
        _mm512_slli_epi32::<8>(get_bits(5, 3)),
    );
    let ends = sum_prefixes(lengths);
    let targets = _mm512_sub_epi32(ends, lengths);
    let copy_sources = _mm512_sub_epi32(targets, distances);
    (moves.target_offsets, moves.start) = (get_lanes(targets), start);
    moves.has_long_element = _mm512_cmpgt_epi32_mask(lengths, splat(SHORT_MOVE_BYTES as i32)) != 0;
    let (mut input_bytes, mut output_bytes) =
        (group.input_bytes, get_lanes::<[u32; ELEMENT_COUNT]>(ends)[ELEMENT_COUNT - 1]);
    let is_unusual = _mm512_mask_cmplt_epi32_mask(is_copy, distances, lengths)
        | _mm512_mask_cmplt_epi32_mask(is_copy, copy_sources, splat(-(start.min(1 << 16) as i32)));
    if is_unusual != 0 {
        let count = is_unusual.trailing_zeros() as usize;
        input_bytes = get_lanes::<[[u8; 4]; ELEMENT_COUNT]>(positions)[count][0].into();
        (output_bytes, is_copy) = (moves.target_offsets[count], is_copy & ((1 << count) - 1));
    }
    let literal_sources = _mm512_add_epi32(_mm512_srli_epi32::<24>(positions), splat(1));
    let offsets: [__m256i; 2] = get_lanes(_mm512_mask_mov_epi32(literal_sources, is_copy, copy_sources));
    let (input_base, output_base) = (input.as_ptr().expose_provenance(), output.expose_provenance() + start);
    for (half, offsets) in offsets.into_iter().enumerate() {
        let bases = _mm512_mask_set1_epi64(
            _mm512_set1_epi64(input_base as i64),
            (is_copy >> (8 * half)) as u8,
            output_base as i64,
        );
        moves.source_addresses[half] = get_lanes(_mm512_add_epi64(bases, _mm512_cvtepi32_epi64(offsets)));
    }
    (input_bytes, output_bytes as usize)
}

impl Moves {
    /// # Safety
    /// Each source and each target in `output` must be followed by [`MOVE_BYTES`].
    #[inline(always)]
    unsafe fn copy_elements(&self, output: *mut u8) {
        let (sources, target) = (self.source_addresses.as_flattened(), output.wrapping_add(self.start));
        macro_rules! copy {
            ($byte_count:expr) => {
                for (&address, &offset) in sources.iter().zip(&self.target_offsets) {
                    // SAFETY: by the function's contract.
                    unsafe {
                        target
                            .add(offset as usize)
                            .copy_from(std::ptr::with_exposed_provenance(address), $byte_count)
                    }
                }
            };
        }
        if self.has_long_element { copy!(MOVE_BYTES) } else { copy!(SHORT_MOVE_BYTES) }
    }
}

/// Each iteration locates one group, plans the one before it and copies the one before that, since each of these
/// steps alone is a long chain of dependencies.
#[target_feature(enable = "avx512vbmi")]
fn decode_with_vbmi(input: &mut &[u8], output: &mut [u8], mut end: usize) -> usize {
    let (output_bytes, output) = (output.len(), output.as_mut_ptr());
    let has_margins = |input: &[u8], end: usize| {
        input.len() >= WINDOW_BYTES + MOVE_BYTES && end + (ELEMENT_COUNT + 1) * MOVE_BYTES <= output_bytes
    };
    if !has_margins(input, end) {
        return end;
    }
    let (mut remainder, mut group) = (*input, locate_group(input));
    let [mut moves, mut previous_moves] = [&mut Moves::default(), &mut Moves::default()];
    loop {
        let next_group = locate_group(&remainder[group.input_bytes..]);
        let (input_bytes, output_bytes) = plan_moves(&group, remainder, output, end, moves);
        if remainder.len() < input.len() {
            // SAFETY: `has_margins` held for each group. A source is in its window, or in the output before its target.
            unsafe { previous_moves.copy_elements(output) };
        }
        (remainder, end) = (&remainder[input_bytes..], end + output_bytes);
        if input_bytes == 0 || input_bytes < group.input_bytes || !has_margins(remainder, end) {
            break;
        }
        (group, moves, previous_moves) = (next_group, previous_moves, moves);
    }
    // SAFETY: as above.
    unsafe { moves.copy_elements(output) };
    *input = remainder;
    end
}
