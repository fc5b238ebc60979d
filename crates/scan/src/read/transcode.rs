//! Converts the delta and byte-stream-split encodings to PLAIN, a few values at a time.
//!
//! Unlike the parquet crate's decoders, these allocate nothing in proportion to a count that a page claims.

use plimsoll_page::bit_packing::read_bits;
use plimsoll_protocol::scan::PhysicalType;
use plimsoll_protocol::{Result, bail};

use super::header::encoding;
use super::page::create_truncation_error;
use super::scratch::ScratchBuffer;
use crate::varint::{read_signed, read_unsigned};

/// Positions are offsets into the page's values, which each call receives whole.
pub enum Transcoder {
    Split {
        width: usize,
        index: usize,
    },
    Integers {
        width: usize,
        values: DeltaDecoder,
    },
    /// `previous` is the range of the last value in the output.
    Strings {
        prefixes: Option<DeltaDecoder>,
        suffixes: DeltaDecoder,
        position: usize,
        previous: (usize, usize),
    },
}

impl Transcoder {
    pub fn new(page_encoding: u32, physical_type: PhysicalType, page: &[u8]) -> Result<Self> {
        use PhysicalType::{ByteArray, FixedByteArray, Int32, Int64};
        let open_decoder = |position| DeltaDecoder::open(page, position).ok_or_else(create_truncation_error);
        let find_end = |decoder: DeltaDecoder| decoder.find_end(page).ok_or_else(create_truncation_error);
        Ok(match (page_encoding, physical_type, physical_type.get_width()) {
            (encoding::BYTE_STREAM_SPLIT, _, Some(width)) => Self::Split { width, index: 0 },
            (encoding::DELTA_BINARY_PACKED, Int32 | Int64, Some(width)) => {
                Self::Integers { width, values: open_decoder(0)? }
            }
            (
                encoding::DELTA_LENGTH_BYTE_ARRAY | encoding::DELTA_BYTE_ARRAY,
                ByteArray | FixedByteArray(_),
                _,
            ) => {
                let prefixes =
                    (page_encoding == encoding::DELTA_BYTE_ARRAY).then(|| open_decoder(0)).transpose()?;
                let suffixes = open_decoder(prefixes.map_or(Ok(0), find_end)?)?;
                Self::Strings { prefixes, suffixes, position: find_end(suffixes)?, previous: (0, 0) }
            }
            _ => bail!(Unsupported, "encoding {page_encoding} is not supported for type {physical_type:?}"),
        })
    }

    /// Returns the lengths of the strings that remain, as far as the page is valid.
    pub fn peek_lengths<'a>(&self, page: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
        let (mut prefixes, mut suffixes) = match self {
            Self::Strings { prefixes, suffixes, .. } => (*prefixes, *suffixes),
            _ => Default::default(),
        };
        std::iter::from_fn(move || {
            let prefix_length = prefixes.as_mut().map_or(Some(0), |decoder| decoder.read_length(page))?;
            Some(prefix_length + suffixes.read_length(page)?)
        })
    }

    /// Writes the next `count` values to `output`, which the caller leaves unchanged between calls, and returns
    /// their range. If `has_lengths`, each string follows its length.
    pub fn transcode(
        &mut self,
        page: &[u8],
        count: usize,
        has_lengths: bool,
        output: &mut ScratchBuffer,
    ) -> Result<std::ops::Range<usize>> {
        match self {
            Self::Split { width, index } => {
                let stride = page.len() / *width;
                if *index + count > stride {
                    return Err(create_truncation_error());
                }
                let output = output.allocate(count * *width)?;
                for (byte_index, stream) in page.chunks_exact(stride.max(1)).take(*width).enumerate() {
                    let values = output.chunks_exact_mut(*width).zip(&stream[*index..]);
                    values.for_each(|(value, &byte)| value[byte_index] = byte);
                }
                *index += count;
                Ok(0..output.len())
            }
            Self::Integers { width, values } => {
                for bytes in output.allocate(count * *width)?.chunks_exact_mut(*width) {
                    let value = values.read_value(page).ok_or_else(create_truncation_error)?;
                    match bytes.first_chunk_mut() {
                        Some(bytes) => *bytes = value.to_le_bytes(),
                        None => bytes.copy_from_slice(&(value as i32).to_le_bytes()),
                    }
                }
                Ok(0..count * *width)
            }
            Self::Strings { prefixes, suffixes, position, previous } => {
                output.copy_within(previous.0..previous.1, 0);
                *previous = (0, previous.1 - previous.0);
                let (start, length_bytes) = (previous.1, if has_lengths { 4 } else { 0 });
                for _ in 0..count {
                    let read_length = |decoder: &mut DeltaDecoder| decoder.read_length(page);
                    let prefix_length = prefixes.as_mut().map_or(Some(0), read_length);
                    let suffix =
                        read_length(suffixes).and_then(|length| page.get(*position..*position + length));
                    let (prefix_length, suffix) = prefix_length
                        .filter(|&length| length <= previous.1 - previous.0)
                        .zip(suffix)
                        .ok_or_else(create_truncation_error)?;
                    let (value_start, length) = (previous.1 + length_bytes, prefix_length + suffix.len());
                    if value_start + length > output.len() {
                        output.extend_to((value_start + length) * 3 / 2)?;
                    }
                    output[previous.1..value_start]
                        .copy_from_slice(&(length as u32).to_le_bytes()[..length_bytes]);
                    output.copy_within(previous.0..previous.0 + prefix_length, value_start);
                    output[value_start + prefix_length..][..suffix.len()].copy_from_slice(suffix);
                    (*previous, *position) = ((value_start, value_start + length), *position + suffix.len());
                }
                Ok(start..previous.1)
            }
        }
    }
}

/// Decodes DELTA_BINARY_PACKED. Its methods return `None` if the page is invalid.
#[derive(Clone, Copy, Default)]
pub struct DeltaDecoder {
    miniblock_count: usize,
    miniblock_size: usize,
    remaining_count: usize,
    is_first: bool,
    value: i64,
    min_delta: i64,
    /// The range of the block's bit widths that are not yet used.
    widths: (usize, usize),
    bit_width: usize,
    bit_offset: usize,
    miniblock_remaining_count: usize,
    /// The end of the current miniblock.
    position: usize,
}

impl DeltaDecoder {
    fn open(page: &[u8], position: usize) -> Option<Self> {
        let mut input = page.get(position..)?;
        let mut read_count = || Some(u32::try_from(read_unsigned(&mut input)?).ok()? as usize);
        let (block_size, miniblock_count, remaining_count) = (read_count()?, read_count()?, read_count()?);
        Some(Self {
            miniblock_count,
            miniblock_size: block_size
                .checked_div(miniblock_count)
                .filter(|&size| size > 0 && size % 8 == 0)?,
            remaining_count,
            is_first: true,
            value: read_signed(&mut input)?,
            position: page.len() - input.len(),
            ..Self::default()
        })
    }

    fn find_end(mut self, page: &[u8]) -> Option<usize> {
        for _ in 0..self.remaining_count.saturating_sub(1).div_ceil(self.miniblock_size) {
            self.start_miniblock(page)?;
        }
        Some(self.position)
    }

    fn read_length(&mut self, page: &[u8]) -> Option<usize> {
        Some(self.read_value(page)? as u32 as usize)
    }

    #[inline]
    fn read_value(&mut self, page: &[u8]) -> Option<i64> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        if std::mem::take(&mut self.is_first) {
            return Some(self.value);
        }
        if self.miniblock_remaining_count == 0 {
            self.start_miniblock(page)?;
        }
        let delta = read_bits(page, self.bit_offset, self.bit_width) as i64;
        self.bit_offset += self.bit_width;
        self.miniblock_remaining_count -= 1;
        self.value = self.value.wrapping_add(self.min_delta).wrapping_add(delta);
        (self.bit_offset <= page.len() * 8).then_some(self.value)
    }

    fn start_miniblock(&mut self, page: &[u8]) -> Option<()> {
        if self.widths.0 == self.widths.1 {
            let mut input = page.get(self.position..)?;
            self.min_delta = read_signed(&mut input)?;
            let start = page.len() - input.len();
            self.position = start + self.miniblock_count;
            self.widths = (start, self.position);
        }
        self.bit_width = page.get(self.widths.0).map(|&width| width.into()).filter(|&width| width <= 64)?;
        self.widths.0 += 1;
        (self.bit_offset, self.miniblock_remaining_count) = (self.position * 8, self.miniblock_size);
        self.position += self.miniblock_size / 8 * self.bit_width;
        (self.bit_offset <= page.len() * 8).then_some(())
    }
}
