//! Whole batches as protocol messages or as the lines of a file.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use plimsoll_expr::Zone;
use plimsoll_protocol::{Result, bail};

use crate::column::{Column, quote_tail};
use crate::nested::MAX_TEXT_BYTES;

/// The signature, flags and header extension length of `COPY (FORMAT binary)`.
pub(crate) const BINARY_COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// Sizes the output buffer, which grows if that is too little.
const ESTIMATED_FIELD_BYTES: usize = 14;
/// The rows whose numbers are formatted together, and stay in the cache until they are written.
const BLOCK_ROWS: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueFormat {
    Text = 0,
    Binary = 1,
}

/// The `text` or `csv` format of `COPY`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DelimitedFormat {
    pub delimiter: u8,
    pub null_text: String,
    pub has_header: bool,
    /// The quote and escape characters of CSV. Without them, special characters take a backslash.
    pub quoting: Option<(u8, u8)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowFormat {
    /// Length-prefixed fields, with a format for each column.
    Fields(Vec<ValueFormat>),
    BinaryCopy,
    Delimited(DelimitedFormat),
}

#[derive(Clone)]
pub struct RowEncoder {
    pub format: RowFormat,
    /// The type of the protocol message that encloses each row, or `None` for a file.
    pub message_type: Option<u8>,
    pub time_zone: Zone,
}

impl RowEncoder {
    /// Returns what precedes the rows.
    pub fn encode_header(&self, schema: &Schema) -> Vec<u8> {
        let mut output = Vec::new();
        match &self.format {
            RowFormat::BinaryCopy => self.write_row(&mut output, |output| output.extend(BINARY_COPY_HEADER)),
            RowFormat::Delimited(format) if format.has_header => self.write_row(&mut output, |output| {
                format.write_line(output, schema.fields(), |output, field| {
                    output.extend_from_slice(field.name().as_bytes());
                    true
                })
            }),
            _ => {}
        }
        output
    }

    /// Returns what follows the rows.
    pub fn encode_trailer(&self) -> Vec<u8> {
        let mut output = Vec::new();
        if self.format == RowFormat::BinaryCopy {
            self.write_row(&mut output, |output| output.extend((-1i16).to_be_bytes()));
        }
        output
    }

    /// Fails as soon as the arrays, structs and maps of `batch` exceed the limit on those of one row.
    pub fn encode_batch(&self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let mut remaining_bytes = MAX_TEXT_BYTES;
        let columns = batch.columns().iter().enumerate().map(|(index, array)| {
            let format = match &self.format {
                RowFormat::Delimited(_) => ValueFormat::Text,
                RowFormat::Fields(formats) => formats[index],
                RowFormat::BinaryCopy => ValueFormat::Binary,
            };
            Column::from_format(array, format, self.time_zone, &mut remaining_bytes)
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let mut output = Vec::with_capacity(batch.num_rows() * (columns.len() + 1) * ESTIMATED_FIELD_BYTES);
        let is_text: Vec<bool> = match &self.format {
            RowFormat::Fields(formats) => formats.iter().map(|&format| format == ValueFormat::Text).collect(),
            _ => vec![false; columns.len()],
        };
        assert_eq!(is_text.len(), columns.len(), "each column needs one format");
        // Clients read a value in the text format as a C string.
        if columns.iter().zip(&is_text).any(|(column, &is_text)| is_text && column.has_zero_byte()) {
            bail!(
                InvalidEncoding,
                "a value has the character U+0000, which the text format cannot hold; use the binary format, COPY or Flight SQL"
            );
        }
        let mut cells = Vec::new();
        for row in 0..batch.num_rows() {
            if row % BLOCK_ROWS == 0 {
                let rows = row..batch.num_rows().min(row + BLOCK_ROWS);
                cells = columns
                    .iter()
                    .zip(&is_text)
                    .map(|(column, is_text)| is_text.then(|| column.format_cells(rows.clone()))?)
                    .collect();
            }
            self.write_row(&mut output, |output| match &self.format {
                RowFormat::Delimited(format) => format.write_line(output, &columns, |output, column| {
                    (!column.is_null(row)).then(|| column.write_text(output, row)).is_some()
                }),
                RowFormat::Fields(_) | RowFormat::BinaryCopy => {
                    output.extend_from_slice(&(columns.len() as u16).to_be_bytes());
                    for ((column, &is_text), cells) in columns.iter().zip(&is_text).zip(&cells) {
                        if let Some(cells) = cells
                            && !column.is_null(row)
                        {
                            cells.write_field(output, row % BLOCK_ROWS);
                            continue;
                        }
                        column.write_field(output, row, |output| match is_text {
                            true => column.write_text(output, row),
                            false => column.write_binary(output, row),
                        });
                    }
                }
            });
        }
        Ok(output)
    }

    #[inline]
    fn write_row(&self, output: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
        if let Some(message_type) = self.message_type {
            output.extend_from_slice(&[message_type, 0, 0, 0, 0]);
        }
        let start = output.len();
        write_body(output);
        if self.message_type.is_some() {
            let length = (output.len() - start + 4) as u32;
            output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}

impl DelimitedFormat {
    /// `write_value` writes one field's text, or returns false for NULL.
    fn write_line<T>(
        &self,
        output: &mut Vec<u8>,
        fields: &[T],
        write_value: impl Fn(&mut Vec<u8>, &T) -> bool,
    ) {
        for (index, field) in fields.iter().enumerate() {
            output.extend((index > 0).then_some(self.delimiter));
            let start = output.len();
            match write_value(output, field) {
                true => self.escape_tail(output, start, fields.len() == 1),
                false => output.extend_from_slice(self.null_text.as_bytes()),
            }
        }
        output.push(b'\n');
    }

    fn escape_tail(&self, output: &mut Vec<u8>, start: usize, is_only_field: bool) {
        let text = &output[start..];
        if let Some((quote, escape)) = self.quoting {
            let is_special = |byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(byte);
            let is_end_marker = is_only_field && text == b"\\.";
            if text.iter().any(is_special) || text == self.null_text.as_bytes() || is_end_marker {
                quote_tail(output, start, quote, escape);
            }
        } else if text.iter().any(|&byte| self.get_escape_letter(byte).is_some()) {
            for byte in output.split_off(start) {
                match self.get_escape_letter(byte) {
                    Some(letter) => output.extend_from_slice(&[b'\\', letter]),
                    None => output.push(byte),
                }
            }
        }
    }

    fn get_escape_letter(&self, byte: u8) -> Option<u8> {
        match byte {
            0x08..=0x0d => Some(b"btnvfr"[usize::from(byte) - 0x08]),
            _ => (byte == b'\\' || byte == self.delimiter).then_some(byte),
        }
    }
}
