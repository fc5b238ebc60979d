//! Pages to batches. Malformed input gives an error, and never allocates more than its headers declare.

use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail, error};

use crate::bit_packing::unpack;
use crate::coding::Form;
use crate::column_decoder::{Block, ColumnDecoder};
use crate::format::{HEADER_BYTES, PageHeader, PageReader, iterate_plane_widths};
use crate::strings::Content;
use crate::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Strings, get_decoded_width, prefetch};

/// Small pages are unpacked until their rows have this size, and then decoded from the first-level cache.
const BLOCK_BYTES: usize = 16 << 10;
const PREFETCH_BYTES: usize = 4 << 10;

/// Decodes the leading pages of `input` that fit in one batch, and advances `input` past them.
pub fn decode_batch(types: &[DataType], input: &mut &[u8]) -> Result<Batch> {
    let fixed_row_bytes: usize = types.iter().map(get_decoded_width).sum();
    let mut pages = *input;
    let (mut row_count, mut max_page_rows, mut decoded_bytes) = (0, 0, 0);
    let mut prefetched_bytes = 0;
    while !input.is_empty() {
        // Pages usually come from another core or from memory, and each header's position depends on the last one.
        prefetched_bytes = (pages.len() - input.len()).max(prefetched_bytes);
        while prefetched_bytes < pages.len() - input.len().saturating_sub(PREFETCH_BYTES) {
            prefetch(&pages[prefetched_bytes]);
            prefetched_bytes += 64;
        }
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
        max_page_rows = header.row_count.max(max_page_rows);
        *input = &input[header.encoded_bytes..];
    }

    let mut string_bytes = decoded_bytes - row_count * fixed_row_bytes;
    let string_column_count = types.iter().filter(|data_type| Strings::is_string_type(data_type)).count();
    let expected_string_bytes =
        if row_count > max_page_rows { string_bytes / string_column_count.max(1) } else { 0 };
    let create_column = |data_type| ColumnDecoder::new(data_type, row_count, expected_string_bytes);
    let max_block_rows = (BLOCK_BYTES / fixed_row_bytes.max(8)).clamp(max_page_rows, row_count);
    let mut decoder = BatchDecoder {
        types,
        columns: types.iter().map(create_column).collect(),
        block: Block { planes: vec![vec![0; max_block_rows]], rows: 0..0 },
        codings: None,
        row_bits: 0,
        content_columns: Vec::new(),
        remaining_string_bytes: string_bytes,
    };
    while pages.len() > input.len() {
        let header = PageHeader::parse(pages)?;
        if decoder.block.rows.len() + header.row_count > max_block_rows {
            decoder.decode_block()?;
        }
        let page = PageReader {
            bytes: &pages[HEADER_BYTES..],
            remaining_bytes: header.encoded_bytes - HEADER_BYTES,
        };
        decoder.read_page(page, header.row_count)?;
        pages = &pages[header.encoded_bytes..];
    }
    decoder.decode_block()?;
    let columns = decoder.columns.into_iter().zip(types).map(|(column, data_type)| {
        let (array, total_length) = column.finish(data_type);
        subtract_string_bytes(&mut string_bytes, total_length).map(|()| array)
    });
    Ok(Batch::new(columns.collect::<Result<_>>()?, row_count))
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

struct BatchDecoder<'a> {
    types: &'a [DataType],
    columns: Vec<ColumnDecoder>,
    block: Block,
    /// The encoded codings of the last page, and what follows from them.
    codings: Option<&'a [u8]>,
    row_bits: usize,
    content_columns: Vec<usize>,
    /// What the headers declare, less the contents so far.
    remaining_string_bytes: usize,
}

impl<'a> BatchDecoder<'a> {
    fn read_codings(&mut self, page: &mut PageReader<'a>) -> Result<()> {
        let start = page.bytes;
        if let Some(codings) = self.codings.filter(|codings| start.starts_with(codings)) {
            return page.read_bytes(codings.len()).map(drop);
        }
        self.row_bits = 0;
        self.content_columns.clear();
        for (index, (column, data_type)) in self.columns.iter_mut().zip(self.types).enumerate() {
            let coding = column.read_coding(page, self.row_bits, &self.block)?;
            self.row_bits = coding.get_end();
            if coding.form != Form::Dictionary && Strings::is_string_type(data_type) {
                self.content_columns.push(index);
            }
        }
        self.codings = Some(&start[..start.len() - page.bytes.len()]);
        let planes = &mut self.block.planes;
        while 64 * planes.len() < self.row_bits {
            planes.push(vec![0; planes[0].len()]);
        }
        Ok(())
    }

    /// Appends the rows of a page to the block.
    fn read_page(&mut self, mut page: PageReader<'a>, row_count: usize) -> Result<()> {
        self.read_codings(&mut page)?;
        let Block { planes, rows } = &mut self.block;
        for (words, width) in planes.iter_mut().zip(iterate_plane_widths(self.row_bits)) {
            let packed = page.bytes;
            page.read_bytes((row_count * width).div_ceil(8))?;
            unpack(packed, width, &mut words[rows.len()..][..row_count]);
        }
        rows.end += row_count;
        for &index in &self.content_columns {
            let content = Content::parse(&mut page)?;
            subtract_string_bytes(&mut self.remaining_string_bytes, content.length)?;
            self.columns[index].append_content(&content);
        }
        if page.remaining_bytes > 0 {
            bail!(DataCorrupted, "page has {} bytes after its last column", page.remaining_bytes);
        }
        Ok(())
    }

    fn decode_block(&mut self) -> Result<()> {
        self.columns.iter_mut().try_for_each(|column| column.decode_rows(&self.block))?;
        self.block.rows.start = self.block.rows.end;
        Ok(())
    }
}

/// Checks that the headers declare `length` more bytes of strings.
fn subtract_string_bytes(remaining_bytes: &mut usize, length: usize) -> Result<()> {
    *remaining_bytes = (remaining_bytes.checked_sub(length))
        .ok_or_else(|| error!(DataCorrupted, "strings of {length} bytes exceed their pages' decoded size"))?;
    Ok(())
}
