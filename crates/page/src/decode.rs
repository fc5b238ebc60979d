//! Pages to batches. Malformed input gives an error, and never allocates more than its headers declare.

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail, error};

use crate::bit_packing::unpack;
use crate::format::{HAS_NULLS_TAG, HEADER_BYTES, MAX_SHIFTED_WIDTH, PageHeader, WIDE_TAG};
use crate::strings::{Alphabet, DICTIONARY_ENCODING, NIBBLE_ENCODING, PLAIN_ENCODING, SYMBOL_COUNT};
use crate::{
    Batch, Column, Integer, MAX_BATCH_BYTES, MAX_BATCH_ROWS, StringsBuilder, Values, get_decoded_width,
    match_physical_type,
};

/// Decodes the leading pages of `input` that fit in one batch, and advances `input` past them.
pub fn decode_batch(types: &[DataType], input: &mut &[u8]) -> Result<Batch> {
    let fixed_row_bytes: usize = types.iter().map(get_decoded_width).sum();
    let mut pages = Vec::new();
    let (mut row_count, mut decoded_bytes) = (0, 0);
    while !input.is_empty() {
        let header = PageHeader::parse(input)?;
        let is_full = row_count + header.row_count > MAX_BATCH_ROWS
            || decoded_bytes + header.decoded_bytes > MAX_BATCH_BYTES;
        if is_full && row_count > 0 {
            break;
        }
        if header.row_count * fixed_row_bytes > header.decoded_bytes {
            bail!(DataCorrupted, "{header:?} is too small for rows of {fixed_row_bytes} bytes");
        }
        (row_count, decoded_bytes) = (row_count + header.row_count, decoded_bytes + header.decoded_bytes);
        pages.push(PageReader {
            bytes: &input[HEADER_BYTES..],
            remaining_bytes: header.encoded_bytes - HEADER_BYTES,
            remaining_string_bytes: header.decoded_bytes - header.row_count * fixed_row_bytes,
            row_count: header.row_count,
        });
        *input = &input[header.encoded_bytes..];
    }
    let columns = types
        .iter()
        .map(|data_type| decode_column(data_type, &mut pages, row_count))
        .collect::<Result<_>>()?;
    if let Some(page) = pages.iter().find(|page| page.remaining_bytes > 0) {
        bail!(DataCorrupted, "page has {} bytes after its last column", page.remaining_bytes);
    }
    Ok(Batch::new(columns, row_count))
}

/// Decodes all pages of `input`, one batch at a time.
pub fn decode_batches<'a>(
    types: &'a [DataType],
    mut input: &'a [u8],
) -> impl Iterator<Item = Result<Batch>> + 'a {
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| decode_batch(types, &mut input).inspect_err(|_| input = &[]))
    })
}

fn decode_column(data_type: &DataType, pages: &mut [PageReader], row_count: usize) -> Result<ArrayRef> {
    let mut validity = Validity { bits: BooleanBufferBuilder::new(0), row_count: 0 };
    let values = match_physical_type!(data_type,
        Native => decode_integers::<Native>(pages, row_count, &mut validity)?,
        _ => decode_strings(data_type, pages, row_count, &mut validity)?,
    );
    Ok(Column { values, nulls: validity.finish() }.into_array(data_type))
}

fn decode_integers<T: Integer>(
    pages: &mut [PageReader],
    row_count: usize,
    validity: &mut Validity,
) -> Result<Values> {
    let mut values = Vec::<T>::with_capacity(row_count);
    for page in pages {
        page.read_values(validity, &mut values)?;
    }
    Ok(T::wrap_values(values))
}

fn decode_strings(
    data_type: &DataType,
    pages: &mut [PageReader],
    row_count: usize,
    validity: &mut Validity,
) -> Result<Values> {
    let mut builder = StringsBuilder::with_capacity(row_count);
    let (mut values, mut entry_lengths, mut unpacked) = (Vec::<i32>::new(), Vec::new(), Vec::new());
    for page in pages {
        values.clear();
        page.read_values(validity, &mut values)?;
        let encoding = page.read_bytes(1)?[0];
        let lengths = if encoding == DICTIONARY_ENCODING {
            let entry_count = page.read_bytes(1)?[0];
            entry_lengths.clear();
            entry_lengths
                .extend(page.read_bytes(entry_count.into())?.iter().map(|&length| i32::from(length)));
            // An index without an entry counts as a string that no header allows.
            let get_length = |&index: &i32| *entry_lengths.get(index as usize).unwrap_or(&-1) as u32 as usize;
            page.count_strings(values.iter().map(get_length).sum())?;
            &entry_lengths
        } else {
            &values
        };
        let (mut bytes, length) = (page.bytes, lengths.iter().map(|&length| length as u32 as usize).sum());
        match encoding {
            DICTIONARY_ENCODING => _ = page.read_bytes(length)?,
            PLAIN_ENCODING => _ = page.count_strings(length).and_then(|()| page.read_bytes(length))?,
            NIBBLE_ENCODING => {
                page.count_strings(length)?;
                let alphabet = Alphabet(bytemuck::pod_read_unaligned(page.read_bytes(SYMBOL_COUNT)?));
                alphabet.unpack(page.read_bytes(length.div_ceil(2))?, &mut unpacked);
                bytes = &unpacked;
            }
            _ => bail!(DataCorrupted, "page has invalid string encoding {encoding}"),
        }
        let mut content = &bytes[..length];
        if data_type == &DataType::Utf8View && !content.is_ascii() {
            let mut strings = lengths.iter().filter_map(|&length| content.split_off(..length as usize));
            if strings.any(|string| str::from_utf8(string).is_err()) {
                bail!(DataCorrupted, "page holds text that is not valid UTF-8");
            }
        }
        match encoding {
            DICTIONARY_ENCODING => builder.push_indexed(bytes, lengths, &values),
            _ => builder.push_consecutive(bytes, lengths),
        }
    }
    Ok(builder.finish())
}

/// A validity bitmap that stays empty until a page has one.
struct Validity {
    bits: BooleanBufferBuilder,
    row_count: usize,
}

impl Validity {
    fn append(&mut self, bitmap: Option<&[u8]>, row_count: usize) {
        if let Some(bitmap) = bitmap {
            self.bits.append_n(self.row_count - self.bits.len(), true);
            self.bits.append_packed_range(0..row_count, bitmap);
        }
        self.row_count += row_count;
    }

    fn finish(mut self) -> Option<NullBuffer> {
        if self.bits.is_empty() {
            return None;
        }
        self.bits.append_n(self.row_count - self.bits.len(), true);
        Some(NullBuffer::new(self.bits.finish())).filter(|nulls| nulls.null_count() > 0)
    }
}

struct PageReader<'a> {
    /// The unread input. It continues past the page, which lets kernels read whole words.
    bytes: &'a [u8],
    remaining_bytes: usize,
    /// The decoded length of the unread strings, as the header declares it.
    remaining_string_bytes: usize,
    row_count: usize,
}

impl<'a> PageReader<'a> {
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.remaining_bytes = (self.remaining_bytes.checked_sub(length))
            .ok_or_else(|| error!(DataCorrupted, "page ends within a field of {length} bytes"))?;
        let (field, rest) = self.bytes.split_at(length);
        self.bytes = rest;
        Ok(field)
    }

    /// Checks that the header declares `length` more bytes of strings.
    fn count_strings(&mut self, length: usize) -> Result<()> {
        self.remaining_string_bytes = (self.remaining_string_bytes.checked_sub(length)).ok_or_else(|| {
            error!(DataCorrupted, "strings of {length} bytes exceed their page's decoded size")
        })?;
        Ok(())
    }

    fn read_values<T: Integer>(&mut self, validity: &mut Validity, output: &mut Vec<T>) -> Result<()> {
        let row_count = self.row_count;
        let tag = self.read_bytes(1)?[0];
        let bitmap =
            (tag & HAS_NULLS_TAG != 0).then(|| self.read_bytes(row_count.div_ceil(8))).transpose()?;
        validity.append(bitmap, row_count);
        let width = u32::from(tag & !HAS_NULLS_TAG);
        if width == u32::from(WIDE_TAG) && size_of::<T>() == 16 {
            output.extend(
                self.read_bytes(16 * row_count)?.chunks_exact(16).map(bytemuck::pod_read_unaligned::<T>),
            );
        } else if width <= MAX_SHIFTED_WIDTH || width == 64 {
            let base = i64::from_le_bytes(bytemuck::pod_read_unaligned(self.read_bytes(8)?));
            let packed = self.bytes;
            self.read_bytes((row_count * width as usize).div_ceil(8))?;
            unpack(packed, row_count, base, width as usize, output);
        } else {
            bail!(DataCorrupted, "page has invalid column tag {tag:#x}");
        }
        Ok(())
    }
}
