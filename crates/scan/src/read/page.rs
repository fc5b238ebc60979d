//! Walks the pages of one column chunk, and provides the decompressed bytes of the current one.
//!
//! A page costs only its header until it is loaded. A small page is decompressed whole. A large one is streamed
//! through a window if its codec allows, so that memory does not grow with the page size.

use std::cell::RefCell;
use std::ops::Range;

use plimsoll_protocol::scan::{Codec, ColumnChunk};
use plimsoll_protocol::{Error, Result, bail, error};

use super::codec::{Decompressor, PageStream, read_some};
use super::header::{PageHeader, encoding, page_type};
use super::input::Input;
use super::scratch::{Scratch, ScratchBuffer};
use super::snappy::{self, MAX_COPY_BYTES};
use crate::varint::read_unsigned;

/// A larger page is streamed.
pub const MAX_WHOLE_PAGE_BYTES: usize = 256 << 10;
/// The bytes that one step of a stream decompresses, at least.
const STREAM_STEP_BYTES: usize = 128 << 10;
/// The bytes read in the hope that they hold a whole header.
const HEADER_READ_BYTES: usize = 256;
const MAX_HEADER_BYTES: usize = 64 << 20;

/// What the columns of one row group share.
pub struct ChunkContext<'a> {
    pub input: &'a Input<'a>,
    pub scratch: &'a Scratch,
    /// Holds compressed bytes while one page is loaded.
    compressed: RefCell<ScratchBuffer<'a>>,
    decompressor: RefCell<Decompressor<'a>>,
}

impl<'a> ChunkContext<'a> {
    pub fn new(input: &'a Input<'a>, scratch: &'a Scratch) -> Self {
        let (compressed, decompressor) = (scratch.create_buffer(), Decompressor::new(scratch));
        Self { input, scratch, compressed: compressed.into(), decompressor: decompressor.into() }
    }
}

/// A page's header, and the file offset of the bytes that follow the header.
#[derive(Clone, Copy, Default)]
pub struct Page {
    pub header: PageHeader,
    body_offset: u64,
}

impl Page {
    fn get_end_offset(&self) -> u64 {
        self.body_offset + self.header.compressed_bytes as u64
    }

    fn get_level_bytes(&self) -> usize {
        self.header.repetition_bytes + self.header.definition_bytes
    }

    fn get_value_bytes(&self) -> usize {
        self.header.uncompressed_bytes - self.get_level_bytes()
    }
}

pub struct PageReader<'a, 'b> {
    context: &'b ChunkContext<'a>,
    chunk: &'b ColumnChunk,
    /// The pages whose headers are not yet read.
    unread: Range<u64>,
    next_header: Option<PageHeader>,
    loaded: Page,
    buffer: ScratchBuffer<'a>,
    /// The part of `buffer` that is decompressed and not consumed.
    window: Range<usize>,
    stream: Option<PageStream<'a>>,
    /// The bytes that `stream` has yet to produce.
    pending_bytes: usize,
}

impl<'a, 'b> PageReader<'a, 'b> {
    pub fn new(context: &'b ChunkContext<'a>, chunk: &'b ColumnChunk) -> Self {
        Self {
            context,
            chunk,
            unread: chunk.byte_range.clone(),
            next_header: None,
            loaded: Page::default(),
            buffer: context.scratch.create_buffer(),
            window: 0..0,
            stream: None,
            pending_bytes: 0,
        }
    }

    pub fn read_header(&mut self) -> Result<Page> {
        let mut read_bytes = HEADER_READ_BYTES;
        let header = loop {
            if let Some(header) = self.next_header.take() {
                break header;
            }
            let mut buffer = self.context.compressed.borrow_mut();
            let length =
                read_some(self.context.input, &mut self.unread.clone(), buffer.allocate(read_bytes)?)?;
            self.next_header = PageHeader::parse(&buffer[..length]);
            if self.next_header.is_none() && (length < read_bytes || read_bytes >= MAX_HEADER_BYTES) {
                bail!(DataCorrupted, "there is no valid page header at byte {}", self.unread.start);
            }
            read_bytes *= 4;
        };
        let page = Page { header, body_offset: self.unread.start + header.header_bytes as u64 };
        if page.get_end_offset() > self.unread.end {
            bail!(DataCorrupted, "the page at byte {} extends past its column chunk", self.unread.start);
        }
        self.unread.start = page.get_end_offset();
        Ok(page)
    }

    /// Makes the page's values available to [`Self::fetch`]. Copies a data page's repetition levels and then its definition
    /// levels into `levels`, and returns the range of the latter.
    pub fn load(&mut self, page: Page, levels: &mut ScratchBuffer) -> Result<Range<usize>> {
        let header = page.header;
        (self.loaded, self.stream, self.window, self.pending_bytes) = (page, None, 0..0, 0);
        let values = page.body_offset + page.get_level_bytes() as u64..page.get_end_offset();
        if header.uncompressed_bytes > MAX_WHOLE_PAGE_BYTES {
            let ChunkContext { input, scratch, .. } = *self.context;
            self.stream =
                PageStream::open(self.get_codec(), input, values.clone(), page.get_value_bytes(), scratch)?;
        }
        if self.stream.is_some() {
            self.verify_streamed_checksum()?;
            self.pending_bytes = page.get_value_bytes();
            self.context.input.read_at(page.body_offset, levels.allocate(page.get_level_bytes())?)?;
        } else {
            self.load_whole(levels)?;
        }
        if header.page_type != page_type::DATA || !self.chunk.format.is_nullable() {
            return Ok(header.repetition_bytes..page.get_level_bytes());
        }
        if header.level_encoding != encoding::RLE {
            bail!(Unsupported, "definition levels in the deprecated BIT_PACKED encoding are not supported");
        }
        let mut range = 0..0;
        for _ in 0..=self.chunk.format.max_levels.repetition.min(1) {
            range = range.end..range.end + self.read_length()?;
            let bytes = self.read_exact(range.len())?;
            let buffer =
                if range.start == 0 { levels.allocate(range.end)? } else { levels.extend_to(range.end)? };
            buffer[range.clone()].copy_from_slice(bytes);
        }
        Ok(range)
    }

    fn get_codec(&self) -> Codec {
        let is_stored = self.loaded.header.is_uncompressed || self.loaded.get_value_bytes() == 0;
        if is_stored { Codec::Uncompressed } else { self.chunk.codec }
    }

    fn load_whole(&mut self, levels: &mut ScratchBuffer) -> Result<()> {
        let (page, codec) = (self.loaded, self.get_codec());
        let PageHeader { compressed_bytes, uncompressed_bytes, .. } = page.header;
        let (level_bytes, value_bytes) = (page.get_level_bytes(), page.get_value_bytes());
        let is_in_place =
            matches!(codec, Codec::Uncompressed | Codec::Snappy) && compressed_bytes >= uncompressed_bytes;
        let mut shared = self.context.compressed.borrow_mut();
        let buffer = if is_in_place { &mut self.buffer } else { &mut *shared };

        // One read covers the page and, usually, the next header. An object store reads ahead by itself.
        let is_last_read = page.get_end_offset() == self.unread.start;
        let is_local = matches!(self.context.input, Input::Local(_));
        let bytes = buffer
            .allocate(compressed_bytes + if is_last_read && is_local { HEADER_READ_BYTES } else { 0 })?;
        let length = read_some(self.context.input, &mut (page.body_offset..self.unread.end), bytes)?;
        let (body, tail) = bytes[..length].split_at_mut(compressed_bytes);
        if is_last_read {
            self.next_header = PageHeader::parse(tail);
        }
        verify_checksum(&page, || Ok(crc32fast::hash(body)))?;
        levels.allocate(level_bytes)?.copy_from_slice(&body[..level_bytes]);

        if is_in_place {
            let mut elements = &body[level_bytes..];
            let window = match codec {
                Codec::Snappy if read_unsigned(&mut elements) == Some(value_bytes as u64) => {
                    let start = compressed_bytes - elements.len();
                    snappy::join_literals(body, start)
                }
                Codec::Snappy => None,
                _ => Some(level_bytes..uncompressed_bytes),
            };
            if let Some(window) = window {
                self.window = window;
                return if self.window.len() == value_bytes {
                    Ok(())
                } else {
                    Err(create_truncation_error())
                };
            }
            shared.allocate(compressed_bytes)?.copy_from_slice(&self.buffer[..compressed_bytes]);
        }
        self.window = 0..value_bytes;
        let compressed = &shared[level_bytes..compressed_bytes];
        self.context.decompressor.borrow_mut().decompress(
            codec,
            compressed,
            self.buffer.allocate(value_bytes)?,
        )
    }

    /// Reads the page an extra time, because a stream may stop before the end of its page.
    fn verify_streamed_checksum(&self) -> Result<()> {
        verify_checksum(&self.loaded, || {
            let mut unread = self.loaded.body_offset..self.loaded.get_end_offset();
            let (mut hasher, mut buffer) = (crc32fast::Hasher::new(), self.context.compressed.borrow_mut());
            while !unread.is_empty() {
                let length = read_some(self.context.input, &mut unread, buffer.allocate(STREAM_STEP_BYTES)?)?;
                hasher.update(&buffer[..length]);
            }
            Ok(hasher.finalize())
        })
    }

    /// Returns the next bytes of the loaded page: at least `length`, or else all that remain.
    #[inline]
    pub fn fetch(&mut self, length: usize) -> Result<&[u8]> {
        if self.window.len() < length && self.pending_bytes > 0 {
            self.extend_window(length.min(self.get_remaining_bytes()))?;
        }
        Ok(&self.buffer[self.window.clone()])
    }

    /// Skips bytes that were fetched.
    pub fn consume(&mut self, length: usize) {
        assert!(length <= self.window.len(), "length exceeds the fetched bytes");
        self.window.start += length;
    }

    pub fn read_exact(&mut self, length: usize) -> Result<&[u8]> {
        if length > self.get_remaining_bytes() {
            return Err(create_truncation_error());
        }
        self.fetch(length)?;
        self.consume(length);
        Ok(self.get_consumed(length))
    }

    pub fn read_length(&mut self) -> Result<usize> {
        Ok(u32::from_le_bytes(self.read_exact(4)?.try_into().expect("4 bytes were read")) as usize)
    }

    /// Returns the last `length` bytes that were consumed, all since the last fetch.
    pub fn get_consumed(&self, length: usize) -> &[u8] {
        &self.buffer[self.window.start - length..self.window.start]
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.window.len() + self.pending_bytes
    }

    pub fn release_buffer(&mut self) {
        (self.stream, self.window, self.pending_bytes) = (None, 0..0, 0);
        self.buffer.release();
    }

    #[cold]
    fn extend_window(&mut self, length: usize) -> Result<()> {
        let stream = self.stream.as_mut().expect("only a stream has pending bytes");
        let kept_start = self.window.start.min(self.window.end.saturating_sub(stream.get_history_bytes()));
        self.buffer.copy_within(kept_start..self.window.end, 0);
        let Range { start, end } = self.window.start - kept_start..self.window.end - kept_start;
        let capacity = (start + length + MAX_COPY_BYTES).max(end + STREAM_STEP_BYTES).max(self.buffer.len());
        let output = self.buffer.extend_to(capacity.min(end + self.pending_bytes))?;
        match stream.decompress(output, end, start + length) {
            Ok(new_end) => {
                (self.window, self.pending_bytes) = (start..new_end, self.pending_bytes - (new_end - end))
            }
            Err(_) if stream.lacks_history() => {
                // The format allows copies from anywhere in the page, although no common writer emits them.
                let remaining_bytes = self.get_remaining_bytes();
                self.release_buffer();
                self.load_whole(&mut self.context.scratch.create_buffer())?;
                self.window.start = self.window.end - remaining_bytes;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

fn verify_checksum(page: &Page, compute_checksum: impl FnOnce() -> Result<u32>) -> Result<()> {
    match page.header.checksum {
        Some(expected) if compute_checksum()? != expected => {
            bail!(DataCorrupted, "the page at byte {} fails its checksum", page.body_offset)
        }
        _ => Ok(()),
    }
}

pub fn create_truncation_error() -> Error {
    error!(DataCorrupted, "a page holds fewer values than its header states")
}
