//! Decompresses pages, whole or incrementally.

use std::io::Read;
use std::ops::Range;

use plimsoll_protocol::scan::Codec;
use plimsoll_protocol::{Error, Result, bail, error};
use zstd::zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer, get_error_name};

use super::input::Input;
use super::scratch::{Charge, Scratch, ScratchBuffer};
use super::snappy::{MAX_TAG_BYTES, SnappyDecoder};
use crate::varint::read_unsigned;

/// Snappy writers compress blocks of this size independently, so no copy reaches further back.
pub const SNAPPY_HISTORY_BYTES: usize = 64 << 10;
const STREAM_INPUT_BYTES: usize = 64 << 10;
const ZSTD_CONTEXT_BYTES: usize = 192 << 10;
/// The block buffers that a streaming context adds to its window.
const ZSTD_BLOCK_BYTES: usize = 512 << 10;
const GZIP_CONTEXT_BYTES: usize = 128 << 10;
/// Brotli's tables, and the largest window of the standard format.
const BROTLI_CONTEXT_BYTES: usize = 4 << 20;
const BROTLI_WINDOW_BYTES: usize = 16 << 20;
/// The buffers for the largest blocks of the LZ4 frame format.
const LZ4_FRAME_BYTES: usize = 25 << 20;

/// The state that the columns of a row group share for decompressing whole pages.
pub struct Decompressor<'a> {
    scratch: &'a Scratch,
    zstd: Option<DCtx<'static>>,
    zstd_charge: Charge<'a>,
}

/// Returns the memory that `codec` needs to decompress a whole page of `page_bytes`.
pub fn get_context_bytes(codec: Codec, page_bytes: usize) -> usize {
    match codec {
        Codec::Zstd => ZSTD_CONTEXT_BYTES,
        Codec::Gzip => GZIP_CONTEXT_BYTES,
        Codec::Brotli => BROTLI_CONTEXT_BYTES + BROTLI_WINDOW_BYTES.min(page_bytes.next_power_of_two() * 2),
        _ => 0,
    }
}

impl<'a> Decompressor<'a> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, zstd: None, zstd_charge: scratch.create_charge() }
    }

    /// Fails unless `input` decompresses to exactly `output.len()` bytes.
    pub fn decompress(&mut self, codec: Codec, mut input: &[u8], output: &mut [u8]) -> Result<()> {
        let mut charge = self.scratch.create_charge();
        let charge = if codec == Codec::Zstd { &mut self.zstd_charge } else { &mut charge };
        charge.grow_to(get_context_bytes(codec, output.len()))?;
        let length = match codec {
            Codec::Uncompressed => read_all(input, output),
            Codec::Snappy if read_unsigned(&mut input) == Some(output.len() as u64) => {
                let mut decoder = SnappyDecoder::default();
                Some(decoder.decode(&mut input, output, 0)?).filter(|_| decoder.is_finished(input))
            }
            Codec::Snappy => None,
            Codec::Zstd => self.zstd.get_or_insert_with(DCtx::create).decompress(output, input).ok(),
            Codec::Gzip => read_all(flate2::bufread::MultiGzDecoder::new(input), output),
            Codec::Brotli => read_all(brotli_decompressor::Decompressor::new(input, 4096), output),
            Codec::LegacyLz4 if input.starts_with(&[0x04, 0x22, 0x4d, 0x18]) => {
                charge.grow_to(LZ4_FRAME_BYTES)?;
                read_all(lz4_flex::frame::FrameDecoder::new(input), output)
            }
            Codec::LegacyLz4 => decompress_hadoop_lz4(input, output)
                .or_else(|| lz4_flex::block::decompress_into(input, output).ok()),
            Codec::Lz4 => lz4_flex::block::decompress_into(input, output).ok(),
            Codec::Lzo => bail!(Unsupported, "the LZO codec is not supported"),
            Codec::Unknown => bail!(Unsupported, "the codec is from a later version of Parquet"),
        };
        if length != Some(output.len()) {
            bail!(DataCorrupted, "a {codec:?} page does not decompress to its {} bytes", output.len());
        }
        Ok(())
    }
}

fn read_all(mut reader: impl Read, output: &mut [u8]) -> Option<usize> {
    reader.read_exact(output).ok()?;
    // Reading to the end verifies the codec's checksum.
    (reader.read(&mut [0]).ok()? == 0).then_some(output.len())
}

/// Hadoop writes each block's decompressed size, and then its parts, each after its compressed size.
fn decompress_hadoop_lz4(mut input: &[u8], output: &mut [u8]) -> Option<usize> {
    let read_size =
        |input: &mut &[u8]| Some(u32::from_be_bytes(input.split_off(..4)?.try_into().ok()?) as usize);
    let mut end = 0;
    while !input.is_empty() {
        let block_end = end + read_size(&mut input)?;
        while end < block_end {
            let size = read_size(&mut input)?;
            let part = input.split_off(..size)?;
            end += lz4_flex::block::decompress_into(part, output.get_mut(end..block_end)?).ok()?;
        }
    }
    Some(end)
}

/// Decompresses one large page in pieces.
pub struct PageStream<'a> {
    input: &'a Input<'a>,
    /// The compressed bytes that are not yet in `buffer`.
    unread: Range<u64>,
    buffer: ScratchBuffer<'a>,
    buffered: Range<usize>,
    decoder: StreamDecoder,
    _charge: Charge<'a>,
}

enum StreamDecoder {
    Uncompressed,
    Snappy(SnappyDecoder),
    Zstd(DCtx<'static>),
}

impl<'a> PageStream<'a> {
    /// Returns `None` if the page cannot be streamed, or needs less memory when it is decompressed whole.
    pub fn open(
        codec: Codec,
        input: &'a Input<'a>,
        compressed: Range<u64>,
        page_bytes: usize,
        scratch: &'a Scratch,
    ) -> Result<Option<Self>> {
        let mut head = [0; 8];
        let head = &mut head[..(compressed.end - compressed.start).min(8) as usize];
        let mut unread = compressed;
        let mut charge = scratch.create_charge();
        let decoder = match codec {
            Codec::Uncompressed => StreamDecoder::Uncompressed,
            Codec::Snappy => {
                input.read_at(unread.start, head)?;
                let mut remainder = &*head;
                if read_unsigned(&mut remainder) != Some(page_bytes as u64) {
                    return Ok(None);
                }
                unread.start += (head.len() - remainder.len()) as u64;
                StreamDecoder::Snappy(SnappyDecoder::default())
            }
            Codec::Zstd => {
                input.read_at(unread.start, head)?;
                let Some(window_log) = get_zstd_window_log(head).filter(|log| 2 << log < page_bytes) else {
                    return Ok(None);
                };
                charge.grow_to(ZSTD_CONTEXT_BYTES + ZSTD_BLOCK_BYTES + (1 << window_log))?;
                let mut context = DCtx::create();
                context.set_parameter(DParameter::WindowLogMax(window_log)).map_err(convert_zstd_error)?;
                StreamDecoder::Zstd(context)
            }
            _ => return Ok(None),
        };
        Ok(Some(Self {
            input,
            unread,
            buffer: scratch.create_buffer(),
            buffered: 0..0,
            decoder,
            _charge: charge,
        }))
    }

    /// Returns how many of the latest bytes must precede the free part of the output.
    pub fn get_history_bytes(&self) -> usize {
        if matches!(self.decoder, StreamDecoder::Snappy(_)) { SNAPPY_HISTORY_BYTES } else { 0 }
    }

    /// Returns whether the last failure may be due to the window, and not to the page.
    pub fn lacks_history(&self) -> bool {
        matches!(&self.decoder, StreamDecoder::Snappy(decoder) if decoder.lacks_history)
    }

    /// Decompresses into `output[end..]` and returns the new end, which is at least `minimum_end`.
    pub fn decompress(&mut self, output: &mut [u8], mut end: usize, minimum_end: usize) -> Result<usize> {
        while end < minimum_end {
            let state = (end, self.unread.start - self.buffered.len() as u64);
            if self.buffered.len() < MAX_TAG_BYTES && !matches!(self.decoder, StreamDecoder::Uncompressed) {
                let buffer = self.buffer.allocate(STREAM_INPUT_BYTES)?;
                buffer.copy_within(self.buffered.clone(), 0);
                let kept_bytes = self.buffered.len();
                self.buffered =
                    0..kept_bytes + read_some(self.input, &mut self.unread, &mut buffer[kept_bytes..])?;
            }
            let mut input = &self.buffer[self.buffered.clone()];
            match &mut self.decoder {
                StreamDecoder::Uncompressed => {
                    end += read_some(self.input, &mut self.unread, &mut output[end..])?
                }
                StreamDecoder::Snappy(decoder) => end = decoder.decode(&mut input, output, end)?,
                StreamDecoder::Zstd(context) => {
                    let (mut source, mut target) =
                        (InBuffer::around(input), OutBuffer::around_pos(output, end));
                    context.decompress_stream(&mut target, &mut source).map_err(convert_zstd_error)?;
                    (input, end) = (&input[source.pos()..], target.pos());
                }
            }
            self.buffered.start = self.buffered.end - input.len();
            if state == (end, self.unread.start - self.buffered.len() as u64) {
                bail!(DataCorrupted, "a page decompresses to fewer bytes than its header states");
            }
        }
        Ok(end)
    }
}

/// Consumes as much of `unread` as fits in `output`, and returns its length.
pub fn read_some(input: &Input, unread: &mut Range<u64>, output: &mut [u8]) -> Result<usize> {
    let length = output.len().min((unread.end - unread.start) as usize);
    input.read_at(unread.start, &mut output[..length])?;
    unread.start += length as u64;
    Ok(length)
}

/// Returns the logarithm of a frame's window size, rounded up, unless the window is the whole content.
fn get_zstd_window_log(head: &[u8]) -> Option<u32> {
    const SINGLE_SEGMENT: u8 = 0x20;
    let &[0x28, 0xb5, 0x2f, 0xfd, flags, window, ..] = head else { return None };
    (flags & SINGLE_SEGMENT == 0).then(|| 10 + u32::from(window >> 3) + u32::from(window & 7 != 0))
}

fn convert_zstd_error(code: usize) -> Error {
    error!(DataCorrupted, "a Zstd page is invalid: {}", get_error_name(code))
}
