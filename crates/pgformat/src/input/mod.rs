//! Reads rows in the text, CSV and binary formats of `COPY`, from pieces of any size.
//!
//! A [`RecordReader`] finds the fields, which must happen in order. A [`RecordConverter`] gives them their types, and
//! can run on several threads.

mod binary;
mod conversion;
mod delimited;
mod encoding;
mod overrides;

use std::ops::Range;

use plimsoll_page::{MAX_BATCH_ROWS, MAX_ROW_BYTES};
use plimsoll_protocol::{Error, Result, error};

use self::binary::BinaryParser;
pub use self::conversion::{InputSettings, RecordConverter, TextConverter, estimate_jsonb_bytes, has_jsonb};
use self::delimited::DelimitedParser;
pub use self::encoding::TextEncoding;
use self::encoding::Transcoder;
use crate::DelimitedFormat;

/// The input that is collected before any of it is parsed, and after which a set of [`Records`] ends.
const CHUNK_BYTES: usize = 256 << 10;
/// A batch ends at this [estimate](estimate_jsonb_bytes), since a `jsonb` can have 300 times the size of its text.
pub const MAX_JSONB_CHUNK_BYTES: usize = 4 << 20;
/// A batch of this many values has about the size that operators expect.
const MAX_VALUE_COUNT: usize = 32 << 10;
/// The text of a `bytea` has two bytes for each of its own.
const MAX_RECORD_BYTES: usize = 2 * MAX_ROW_BYTES;

#[derive(Clone, Debug)]
pub enum InputFormat {
    Binary,
    Delimited(DelimitedInput),
}

#[derive(Clone, Debug)]
pub struct DelimitedInput {
    pub format: DelimitedFormat,
    /// A byte order mark overrides it.
    pub encoding: TextEncoding,
    /// Whether the header must have the names of the columns.
    pub is_header_matched: bool,
    /// The columns in which the null text is NULL even in quotes.
    pub force_null_names: Vec<String>,
    /// The columns in which the null text without quotes is a value.
    pub force_not_null_names: Vec<String>,
}

/// Returns how many rows of `column_count` columns to put in one batch.
pub fn count_batch_rows(column_count: usize) -> usize {
    (MAX_VALUE_COUNT / column_count.max(1)).clamp(1, MAX_BATCH_ROWS)
}

/// Rows whose fields are bytes, without their quotes and escapes.
#[derive(Default)]
pub struct Records {
    bytes: Vec<u8>,
    /// Ranges of `bytes`, row by row. `None` is NULL.
    fields: Vec<Option<Range<u32>>>,
    /// The line on which each row starts. In the binary format it is the row's number.
    line_numbers: Vec<u64>,
}

impl Records {
    pub fn get_row_count(&self) -> usize {
        self.line_numbers.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Adds the line of `row` to the message of `error`.
    pub fn locate_error(&self, row: usize, error: Error) -> Error {
        add_line_number(error, self.line_numbers[row])
    }

    fn get_bytes(&self, field: &Option<Range<u32>>) -> Option<&[u8]> {
        field.as_ref().map(|range| &self.bytes[range.start as usize..range.end as usize])
    }

    /// Makes a field of the bytes from `start` on.
    fn end_field(&mut self, start: usize, is_null: bool) {
        self.fields.push((!is_null).then_some(start as u32..self.bytes.len() as u32));
    }
}

fn add_line_number(error: Error, line_number: u64) -> Error {
    error.with_context(format_args!("line {line_number}"))
}

/// What a parser has found at the start of its input.
enum Item {
    Row,
    Header,
    Trailer,
}

struct ParsedItem {
    item: Item,
    byte_count: usize,
    line_count: u64,
}

trait RecordParser: Send {
    /// Appends the fields of the first item of `input`, which is not empty, to `records`. Returns `None` if the item is
    /// incomplete. `is_last` tells that nothing follows `input`.
    fn parse_item(
        &mut self,
        input: &[u8],
        is_last: bool,
        records: &mut Records,
    ) -> Result<Option<ParsedItem>>;
}

pub struct RecordReader {
    parser: Box<dyn RecordParser>,
    /// The binary format has none.
    transcoder: Option<Transcoder>,
    buffer: Vec<u8>,
    parsed_bytes: usize,
    /// The unparsed bytes at which parsing resumes. It doubles for a long row, so that the time stays linear.
    required_bytes: usize,
    max_row_count: usize,
    has_jsonb: bool,
    line_number: u64,
    has_input: bool,
    has_input_ended: bool,
    has_trailer: bool,
    /// It is reported after the rows that precede it, which may have errors of their own.
    failure: Option<Error>,
}

impl RecordReader {
    pub fn new(format: &InputFormat, column_names: Vec<String>, max_row_count: usize) -> Result<Self> {
        let (parser, transcoder): (Box<dyn RecordParser>, _) = match format {
            InputFormat::Binary => (Box::new(BinaryParser::new(column_names.len())), None),
            InputFormat::Delimited(input) => {
                (Box::new(DelimitedParser::new(input, column_names)?), Some(Transcoder::new(input.encoding)))
            }
        };
        Ok(Self {
            parser,
            transcoder,
            buffer: Vec::new(),
            parsed_bytes: 0,
            required_bytes: CHUNK_BYTES,
            max_row_count,
            has_jsonb: false,
            line_number: 1,
            has_input: false,
            has_input_ended: false,
            has_trailer: false,
            failure: None,
        })
    }

    /// If `has_jsonb`, a set of [`Records`] also ends at [`MAX_JSONB_CHUNK_BYTES`].
    pub fn with_jsonb(self, has_jsonb: bool) -> Self {
        Self { has_jsonb, ..self }
    }

    pub fn get_buffer_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    /// If so, call [`Self::push_input`], and otherwise [`Self::read_records`].
    pub fn needs_input(&self) -> bool {
        self.failure.is_none()
            && !self.has_input_ended
            && self.buffer.len() - self.parsed_bytes < self.required_bytes
    }

    pub fn has_input(&self) -> bool {
        self.has_input
    }

    pub fn is_finished(&self) -> bool {
        self.has_input_ended && self.parsed_bytes == self.buffer.len()
    }

    pub fn push_input(&mut self, bytes: &[u8], is_last: bool) -> Result<()> {
        if self.parsed_bytes > 0 {
            self.buffer.drain(..std::mem::take(&mut self.parsed_bytes));
            self.buffer.shrink_to(2 * self.required_bytes);
        }
        self.has_input_ended = is_last;
        self.has_input |= !bytes.is_empty();
        let Some(transcoder) = &mut self.transcoder else {
            if is_last && !self.has_input {
                return Err(error!(
                    InvalidCopyFormat,
                    "the data is empty, and lacks the header of the binary format"
                ));
            }
            self.buffer.extend_from_slice(bytes);
            return Ok(());
        };
        transcoder.append_as_utf8(bytes, is_last, &mut self.buffer).map_err(|error| {
            add_line_number(error, self.line_number + delimited::count_line_breaks(&self.buffer))
        })
    }

    /// Returns the next rows, of which there may be none.
    pub fn read_records(&mut self) -> Result<Records> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let (mut records, mut may_continue, mut jsonb_bytes) = (Records::default(), true, 0);
        self.required_bytes = CHUNK_BYTES;
        while may_continue
            && self.parsed_bytes < self.buffer.len()
            && records.get_row_count() < self.max_row_count
            && records.bytes.len() < CHUNK_BYTES
            && jsonb_bytes < MAX_JSONB_CHUNK_BYTES
        {
            let field_count = records.fields.len();
            may_continue = self.read_item(&mut records).unwrap_or_else(|error| {
                self.failure = Some(add_line_number(error, self.line_number));
                false
            });
            if self.has_jsonb {
                let fields =
                    records.fields[field_count..].iter().filter_map(|field| records.get_bytes(field));
                jsonb_bytes += fields.map(estimate_jsonb_bytes).sum::<usize>();
            }
        }
        Ok(records)
    }

    /// Returns false if the item is incomplete.
    fn read_item(&mut self, records: &mut Records) -> Result<bool> {
        if self.has_trailer {
            return Err(error!(InvalidCopyFormat, "data follows the end-of-data marker"));
        }
        let input = &self.buffer[self.parsed_bytes..];
        let (byte_count, field_count) = (records.bytes.len(), records.fields.len());
        let parsed = self.parser.parse_item(input, self.has_input_ended, records);
        if let Ok(Some(ParsedItem { item: Item::Row, .. })) = parsed {
            records.line_numbers.push(self.line_number);
        } else {
            records.bytes.truncate(byte_count);
            records.fields.truncate(field_count);
        }
        match parsed? {
            Some(parsed) => {
                self.parsed_bytes += parsed.byte_count;
                self.line_number += parsed.line_count;
                self.has_trailer = matches!(parsed.item, Item::Trailer);
                Ok(true)
            }
            None if self.has_input_ended => {
                Err(error!(InvalidCopyFormat, "the data ends within a row or the header"))
            }
            None if input.len() > MAX_RECORD_BYTES => Err(error!(
                LimitExceeded,
                "the row exceeds the row size limit of {MAX_ROW_BYTES} bytes, or has a quote that is not closed"
            )),
            None => {
                self.required_bytes = (2 * input.len()).clamp(CHUNK_BYTES, MAX_RECORD_BYTES + 1);
                Ok(false)
            }
        }
    }
}
