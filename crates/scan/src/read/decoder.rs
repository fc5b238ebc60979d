//! Decodes a column chunk in *segments*: consecutive rows of one page.
//!
//! Decoding a segment expands its definition levels and dictionary indexes, and locates its PLAIN values. It
//! copies no value, so that a caller pays only for the rows that it selects. Rows that are never decoded cost
//! nothing if they fill a page.

use std::borrow::Cow;

use arrow::buffer::Buffer;
use plimsoll_expr::MAX_ROW_BYTES;
use plimsoll_page::MAX_BATCH_BYTES;
use plimsoll_protocol::scan::{ColumnChunk, PhysicalType};
use plimsoll_protocol::{Result, bail};

use super::header::{PageHeader, encoding, page_type};
use super::input::Input;
use super::mask::Mask;
use super::page::{ChunkContext, Page, PageReader, create_truncation_error};
use super::rle::{LevelDecoder, RleDecoder, get_level_width};
use super::scratch::{Charge, ScratchBuffer};
use super::selection::{Selection, ValueSelection, is_sparse};
use super::transcode::Transcoder;
use super::values::{Dictionary, Entries, PlainValues, Values};

/// The rows or dictionary entries that are skipped or copied in one step hold about this many bytes.
const STEP_BYTES: usize = 32 << 10;

/// A segment of a smaller page is short enough whatever the lengths of its strings, unless they share prefixes.
const MAX_UNMEASURED_PAGE_BYTES: usize = 4 << 20;

pub struct ChunkDecoder<'a, 'b> {
    context: &'b ChunkContext<'a>,
    chunk: &'b ColumnChunk,
    pages: PageReader<'a, 'b>,
    page: Page,
    is_header_new: bool,
    /// The first row of the current segment, within `page`.
    page_row: usize,
    /// The rows of `page` that were decoded, or `None` if it is not loaded.
    decoded_row_count: Option<usize>,
    dictionary_page: Option<Page>,
    dictionary: Option<Dictionary>,
    dictionary_charge: Charge<'a>,
    level_bytes: ScratchBuffer<'a>,
    unread_levels: std::ops::Range<usize>,
    levels: LevelDecoder,
    /// It is set for a leaf of a nested column, in which each pair of levels counts as a row.
    leaf_levels: Option<Box<LeafLevels>>,
    encoding: PageEncoding,
    indexes: RleDecoder,
    peeked_indexes: Vec<u32>,
    transcoded: ScratchBuffer<'a>,
    /// The last segment's PLAIN values: a range of `transcoded`, or the length of the last bytes of `pages`.
    plain_range: std::ops::Range<usize>,
    offsets: Vec<u32>,
    validity: Option<Mask>,
    value_count: usize,
}

#[derive(Default)]
struct LeafLevels {
    definitions: RleDecoder,
    repetitions: RleDecoder,
    unread_repetitions: std::ops::Range<usize>,
}

enum PageEncoding {
    /// The page has had only NULLs so far, in which case it may hold no bytes.
    Unopened,
    Plain,
    Indexes,
    Transcoded(Box<Transcoder>),
}

pub struct ColumnSegment<'a> {
    /// `None` only if no row is NULL.
    pub validity: Option<&'a Mask>,
    /// The values of the rows that are not NULL.
    pub values: SegmentValues<'a>,
}

pub enum SegmentValues<'a> {
    Empty,
    Plain(PlainValues<'a>),
    Entries(Entries<'a>),
}

impl<'a, 'b> ChunkDecoder<'a, 'b> {
    pub fn new(context: &'b ChunkContext<'a>, chunk: &'b ColumnChunk) -> Self {
        let is_boolean = chunk.format.physical_type == PhysicalType::Boolean;
        Self {
            context,
            chunk,
            pages: PageReader::new(context, chunk),
            page: Page::default(),
            is_header_new: false,
            page_row: 0,
            decoded_row_count: None,
            dictionary_page: None,
            dictionary: is_boolean
                .then(|| Dictionary { values: Values::Narrow(vec![0, 1]), data: Buffer::default() }),
            dictionary_charge: context.scratch.create_charge(),
            level_bytes: context.scratch.create_buffer(),
            unread_levels: 0..0,
            levels: LevelDecoder::default(),
            leaf_levels: None,
            encoding: PageEncoding::Unopened,
            indexes: RleDecoder::default(),
            peeked_indexes: Vec::new(),
            transcoded: context.scratch.create_buffer(),
            plain_range: 0..0,
            offsets: Vec::new(),
            validity: None,
            value_count: 0,
        }
    }

    /// Makes [`Self::get_levels`] available. Each segment must then be decoded whole.
    pub fn keep_levels(&mut self) {
        self.leaf_levels = Some(Box::default());
    }

    /// Returns the definition levels and the repetition levels of the last segment. A level whose maximum is 0 has none.
    pub fn get_levels(&self) -> [&[u32]; 2] {
        let levels = self.leaf_levels.as_ref().expect("keep_levels was called");
        [levels.definitions.get_values(), levels.repetitions.get_values()]
    }

    /// Moves the start of the segment forward.
    pub fn advance(&mut self, row_count: usize) {
        self.page_row += row_count;
    }

    /// Finds the page in which the segment starts, and returns how many rows it has from there on.
    pub fn seek_page(&mut self) -> Result<usize> {
        while self.page_row >= self.page.header.value_count {
            let page = self.pages.read_header()?;
            match page.header.page_type {
                page_type::DATA | page_type::DATA_V2 => {
                    self.page_row -= self.page.header.value_count;
                    (self.page, self.decoded_row_count, self.is_header_new) = (page, None, true);
                }
                page_type::DICTIONARY if self.dictionary_page.is_none() => {
                    self.dictionary_page = Some(page);
                    // Returning to the dictionary later would cost a request.
                    if matches!(self.context.input, Input::Remote(_)) {
                        self.load_dictionary()?;
                    }
                }
                page_type::DICTIONARY => bail!(DataCorrupted, "a column chunk has two dictionary pages"),
                _ => {}
            }
        }
        Ok(self.page.header.value_count - self.page_row)
    }

    /// Returns the header of the current page, once for each page.
    pub fn take_new_header(&mut self) -> Option<PageHeader> {
        std::mem::take(&mut self.is_header_new).then_some(self.page.header)
    }

    pub fn has_indexes(&self) -> bool {
        self.page.header.is_dictionary_encoded() || self.chunk.format.physical_type == PhysicalType::Boolean
    }

    /// Returns the mean stored size of a value of the current page, or of the dictionary that it refers to.
    pub fn get_mean_value_bytes(&self) -> usize {
        let Page { header, .. } = self.dictionary_page.filter(|_| self.has_indexes()).unwrap_or(self.page);
        header.uncompressed_bytes.div_ceil(header.value_count.max(1))
    }

    /// Lowers `row_count`, the length of the next segment, until its strings fit in a batch or it has one row.
    pub fn limit_segment(&mut self, row_count: usize) -> Result<usize> {
        if !self.has_indexes() && self.is_measured(&self.page.header) {
            self.skip_to_segment(row_count)?;
        }
        self.limit_step(row_count, MAX_BATCH_BYTES)
    }

    fn is_measured(&self, header: &PageHeader) -> bool {
        self.chunk.format.physical_type == PhysicalType::ByteArray
            && (header.uncompressed_bytes > MAX_UNMEASURED_PAGE_BYTES
                || header.encoding == encoding::DELTA_BYTE_ARRAY)
    }

    /// Like [`Self::limit_segment`], for the next rows that the loaded page decodes.
    fn limit_step(&mut self, row_count: usize, max_bytes: usize) -> Result<usize> {
        if self.has_indexes() || !self.is_measured(&self.page.header) || self.pages.get_remaining_bytes() == 0
        {
            return Ok(row_count);
        }
        self.open_values_once()?;
        self.count_fitting_strings(row_count, max_bytes)
    }

    /// Returns `count` if that many of the next strings, or all that remain, fit in `max_bytes`. Otherwise returns
    /// how many do, and at least 1.
    fn count_fitting_strings(&mut self, count: usize, max_bytes: usize) -> Result<usize> {
        let mut total_bytes = 0;
        let exceeds_limit = |length: usize| {
            total_bytes += 4 + length;
            total_bytes > max_bytes
        };
        let index = if let PageEncoding::Transcoded(transcoder) = &self.encoding {
            transcoder.peek_lengths(self.pages.fetch(usize::MAX)?).take(count).position(exceeds_limit)
        } else {
            let mut bytes = self.pages.fetch(max_bytes + 4)?;
            let peek_length = || {
                let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
                bytes = bytes.get(4 + length..).unwrap_or_default();
                Some(length)
            };
            std::iter::from_fn(peek_length).take(count).position(exceeds_limit)
        };
        Ok(index.map_or(count, |index| index.max(1)))
    }

    /// Loads the dictionary if it is not loaded. No data page may be loaded at that point.
    pub fn load_dictionary(&mut self) -> Result<&Dictionary> {
        if self.dictionary.is_none() {
            self.dictionary = Some(self.decode_dictionary()?);
        }
        Ok(self.dictionary.as_ref().expect("the dictionary is loaded"))
    }

    pub fn get_dictionary_data(&self) -> Buffer {
        self.dictionary.as_ref().map(|dictionary| dictionary.data.clone()).unwrap_or_default()
    }

    fn decode_dictionary(&mut self) -> Result<Dictionary> {
        let Some(page) = self.dictionary_page else { bail!(DataCorrupted, "the dictionary page is missing") };
        if page.header.encoding != encoding::PLAIN && !page.header.is_dictionary_encoded() {
            bail!(Unsupported, "encoding {} is not supported for a dictionary", page.header.encoding);
        }
        let (entry_count, page_bytes) = (page.header.value_count, page.header.uncompressed_bytes);
        let width = self.chunk.format.physical_type.get_width().unwrap_or(4);
        if entry_count * width > page_bytes {
            return Err(create_truncation_error());
        }
        let mut values = Values::new(&self.chunk.format);
        let data_bytes = if matches!(values, Values::Strings { .. }) { page_bytes } else { 0 };
        self.dictionary_charge.grow_to(entry_count * values.get_width() + data_bytes)?;
        values.reserve(entry_count);
        if let Values::Strings { data, .. } = &mut values {
            data.reserve_exact(data_bytes);
        }
        self.pages.load(page, &mut self.level_bytes)?;
        self.encoding = PageEncoding::Plain;
        let step_count = (STEP_BYTES * entry_count / page_bytes.max(1)).max(1);
        while values.get_count() < entry_count {
            let mut count = step_count.min(entry_count - values.get_count());
            if self.is_measured(&page.header) {
                count = self.count_fitting_strings(count, STEP_BYTES)?;
            }
            self.locate_plain(count)?;
            values.append_plain(
                &self.chunk.format,
                &self.get_plain(),
                ValueSelection { rows: &Selection::select_all(count), validity: None },
                0,
            )?;
        }
        self.pages.release_buffer();
        let data = match &mut values {
            Values::Strings { data, .. } if !data.is_empty() => std::mem::take(data).into(),
            _ => Buffer::default(),
        };
        Ok(Dictionary { values, data })
    }

    /// Returns the segment of `row_count` rows, which may not exceed what [`Self::seek_page`] returned.
    /// Until the next [`Self::advance`], repeated calls return the same segment.
    pub fn decode_segment(&mut self, row_count: usize) -> Result<ColumnSegment<'_>> {
        if self.skip_to_segment(row_count)? {
            self.decode_rows(row_count, RleDecoder::decode)?;
            self.decoded_row_count = Some(self.page_row + row_count);
        }
        let values = match (&self.encoding, &self.dictionary) {
            _ if self.value_count == 0 => SegmentValues::Empty,
            (PageEncoding::Indexes, Some(dictionary)) => {
                SegmentValues::Entries(Entries::new(&self.indexes, &dictionary.values)?)
            }
            _ => SegmentValues::Plain(self.get_plain()),
        };
        Ok(ColumnSegment { validity: self.validity.as_ref(), values })
    }

    /// Like [`Self::decode_segment`], but if `selection` is sparse, the segment may hold only the selected rows.
    /// Also returns the selection within that segment.
    pub fn decode_selection<'s>(
        &mut self,
        row_count: usize,
        selection: &'s Selection,
    ) -> Result<(ColumnSegment<'_>, Cow<'s, Selection>)> {
        let selected_count = selection.get_count();
        let is_peekable = matches!(selection, Selection::Indexes(_))
            && is_sparse(selected_count, row_count)
            && self.has_indexes();
        if is_peekable && self.skip_to_segment(row_count)? {
            Ok((self.peek_rows(row_count, selection)?, Cow::Owned(Selection::select_all(selected_count))))
        } else {
            Ok((self.decode_segment(row_count)?, Cow::Borrowed(selection)))
        }
    }

    /// Loads the page and skips the rows before the segment. Returns `false` if the segment is already decoded.
    fn skip_to_segment(&mut self, row_count: usize) -> Result<bool> {
        let mut decoded_row_count = match self.decoded_row_count {
            Some(count) if count > self.page_row => return Ok(false),
            Some(count) => count,
            None => self.load_page().map(|()| 0)?,
        };
        let step_count = (STEP_BYTES / self.get_mean_value_bytes().max(4)).clamp(1, row_count.max(256));
        while decoded_row_count < self.page_row {
            let count = self.limit_step(step_count.min(self.page_row - decoded_row_count), STEP_BYTES)?;
            self.decode_rows(count, RleDecoder::skip)?;
            decoded_row_count += count;
        }
        self.decoded_row_count = Some(decoded_row_count);
        Ok(true)
    }

    /// Returns the listed rows of a dictionary-encoded segment, and leaves the segment undecoded.
    fn peek_rows(&mut self, row_count: usize, selection: &Selection) -> Result<ColumnSegment<'_>> {
        let saved_levels = (self.levels.clone(), self.unread_levels.clone());
        let validity = self.decode_validity(row_count)?;
        (self.levels, self.unread_levels) = saved_levels;
        let located = validity.as_ref().map(|validity| selection.locate_values(validity));
        let Selection::Indexes(offsets) = located.as_ref().unwrap_or(selection) else {
            unreachable!("a sparse selection is a list of indexes")
        };
        self.validity = validity.map(|validity| selection.select_bits(&validity));
        if offsets.is_empty() {
            return Ok(ColumnSegment { validity: self.validity.as_ref(), values: SegmentValues::Empty });
        }
        self.open_values_once()?;
        let input = self.pages.fetch(self.indexes.get_max_input_bytes(row_count))?;
        self.peeked_indexes.clear();
        self.indexes.peek(input, offsets, &mut self.peeked_indexes)?;
        let dictionary = self.dictionary.as_ref().expect("loading the page loaded the dictionary");
        let entries = Entries::from_indexes(&self.peeked_indexes, &dictionary.values)?;
        Ok(ColumnSegment { validity: self.validity.as_ref(), values: SegmentValues::Entries(entries) })
    }

    fn load_page(&mut self) -> Result<()> {
        if self.has_indexes() {
            self.load_dictionary()?;
        }
        self.unread_levels = self.pages.load(self.page, &mut self.level_bytes)?;
        self.encoding = PageEncoding::Unopened;
        self.levels = LevelDecoder::default();
        if let Some(levels) = &mut self.leaf_levels {
            levels.definitions.start_page(get_level_width(self.chunk.format.max_levels.definition))?;
            levels.repetitions.start_page(get_level_width(self.chunk.format.max_levels.repetition))?;
            levels.unread_repetitions = 0..self.unread_levels.start;
        }
        Ok(())
    }

    fn open_values(&mut self) -> Result<PageEncoding> {
        match (self.page.header.encoding, self.chunk.format.physical_type) {
            (encoding::PLAIN, PhysicalType::Boolean) => self.indexes.start_packed_page(1)?,
            (encoding::RLE, PhysicalType::Boolean) => {
                self.pages.read_length()?;
                self.indexes.start_page(1)?;
            }
            (other, PhysicalType::Boolean) => {
                bail!(Unsupported, "encoding {other} is not supported for booleans")
            }
            (encoding::PLAIN_DICTIONARY | encoding::RLE_DICTIONARY, _) => {
                self.indexes.start_page(self.pages.read_exact(1)?[0])?
            }
            (encoding::PLAIN, _) => return Ok(PageEncoding::Plain),
            (other, physical_type) => {
                let transcoder = Transcoder::new(other, physical_type, self.pages.fetch(usize::MAX)?)?;
                return Ok(PageEncoding::Transcoded(Box::new(transcoder)));
            }
        }
        Ok(PageEncoding::Indexes)
    }

    fn open_values_once(&mut self) -> Result<()> {
        if matches!(self.encoding, PageEncoding::Unopened) {
            self.encoding = self.open_values()?;
        }
        Ok(())
    }

    /// `read_indexes` either decodes or skips dictionary indexes.
    fn decode_rows(
        &mut self,
        row_count: usize,
        read_indexes: fn(&mut RleDecoder, &mut &[u8], usize) -> Result<()>,
    ) -> Result<()> {
        self.validity = self.decode_validity(row_count)?;
        self.value_count = self.validity.as_ref().map_or(row_count, Mask::count_set);
        if self.value_count == 0 {
            return Ok(());
        }
        self.open_values_once()?;
        if !matches!(self.encoding, PageEncoding::Indexes) {
            return self.locate_plain(self.value_count);
        }
        let mut input = self.pages.fetch(self.indexes.get_max_input_bytes(self.value_count))?;
        let fetched_bytes = input.len();
        read_indexes(&mut self.indexes, &mut input, self.value_count)?;
        let consumed_bytes = fetched_bytes - input.len();
        self.pages.consume(consumed_bytes);
        Ok(())
    }

    /// Returns `None` if no row is NULL.
    fn decode_validity(&mut self, row_count: usize) -> Result<Option<Mask>> {
        if !self.chunk.format.is_nullable() {
            return Ok(None);
        }
        let mut input = &self.level_bytes[self.unread_levels.clone()];
        let max_levels = self.chunk.format.max_levels;
        let validity = match &mut self.leaf_levels {
            None => self.levels.decode(&mut input, row_count, max_levels.definition)?,
            Some(levels) => {
                if max_levels.repetition > 0 {
                    let mut input = &self.level_bytes[levels.unread_repetitions.clone()];
                    levels.repetitions.decode(&mut input, row_count)?;
                    levels.unread_repetitions.start = levels.unread_repetitions.end - input.len();
                }
                levels.definitions.decode(&mut input, row_count)?;
                Mask::test_values(levels.definitions.get_values(), |level| {
                    level == u32::from(max_levels.definition)
                })
            }
        };
        self.unread_levels.start = self.unread_levels.end - input.len();
        Ok((validity.count_set() < row_count).then_some(validity))
    }

    /// Makes [`Self::get_plain`] return the next `count` values.
    fn locate_plain(&mut self, count: usize) -> Result<()> {
        let width = self.chunk.format.physical_type.get_width();
        self.offsets.clear();
        if let PageEncoding::Transcoded(transcoder) = &mut self.encoding {
            let page = self.pages.fetch(usize::MAX)?;
            self.plain_range = transcoder.transcode(page, count, width.is_none(), &mut self.transcoded)?;
            match width {
                Some(width) if self.plain_range.len() != count * width => {
                    return Err(create_truncation_error());
                }
                Some(_) => {}
                None => {
                    _ = locate_strings(&self.transcoded[self.plain_range.clone()], count, &mut self.offsets)?
                }
            }
            return Ok(());
        }
        let mut length = count * width.unwrap_or(4);
        while width.is_none() && self.offsets.len() <= count {
            if length > self.pages.get_remaining_bytes() {
                return Err(create_truncation_error());
            }
            length = locate_strings(self.pages.fetch(length)?, count, &mut self.offsets)?;
        }
        self.plain_range = 0..self.pages.read_exact(length)?.len();
        Ok(())
    }

    fn get_plain(&self) -> PlainValues<'_> {
        let bytes = match self.encoding {
            PageEncoding::Transcoded(_) => &self.transcoded[self.plain_range.clone()],
            _ => self.pages.get_consumed(self.plain_range.len()),
        };
        PlainValues { bytes, offsets: &self.offsets }
    }
}

/// Extends `offsets` to the boundaries of `count` strings, as far as `bytes` holds their lengths. Returns the
/// size of all the strings, or else the size of `bytes` with which a further call makes progress.
fn locate_strings(bytes: &[u8], count: usize, offsets: &mut Vec<u32>) -> Result<usize> {
    offsets.reserve_exact(count + 1 - offsets.len());
    let mut offset = offsets.pop().unwrap_or(0) as usize;
    while offsets.len() < count {
        let Some(&length) = bytes.get(offset..).and_then(<[u8]>::first_chunk) else { break };
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_ROW_BYTES {
            bail!(
                LimitExceeded,
                "a value of {length} bytes exceeds the row size limit of {MAX_ROW_BYTES} bytes"
            );
        }
        offsets.push(offset as u32);
        offset += 4 + length;
    }
    offsets.push(offset as u32);
    Ok(offset + 4 * (count + 1 - offsets.len()))
}
