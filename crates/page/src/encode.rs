//! Batches to pages.

use crate::bit_packing::pack;
use crate::format::{HAS_NULLS_TAG, HEADER_BYTES, MAX_PAGE_BYTES, MAX_SHIFTED_WIDTH, PageHeader, WIDE_TAG};
use crate::strings::{Alphabet, DICTIONARY_ENCODING, Dictionary, NIBBLE_ENCODING, PLAIN_ENCODING};
use crate::{Batch, Column, MAX_BATCH_ROWS, Partitioning, ValueRange, Values, match_values, vectorize};

/// Zero or more whole pages.
#[derive(Clone, Copy, Default)]
pub struct Pages<'a> {
    pub bytes: &'a [u8],
    pub row_count: usize,
}

/// The pages of one batch, ordered by partition.
pub struct EncodedPages {
    bytes: Vec<u8>,
    /// The byte offset and row offset at which each partition starts, followed by the totals.
    offsets: Vec<(usize, usize)>,
    /// By partition, the total length of its strings.
    pub string_bytes: Vec<usize>,
    /// The range of each column over the whole batch, omitted rows included.
    pub ranges: Vec<ValueRange>,
    /// An upper bound on the decoded bytes of one row.
    pub max_row_bytes: usize,
}

impl EncodedPages {
    pub fn get_partition_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get_partition(&self, partition: usize) -> Pages<'_> {
        let (start, end) = (self.offsets[partition], self.offsets[partition + 1]);
        Pages { bytes: &self.bytes[start.0..end.0], row_count: end.1 - start.1 }
    }

    pub fn get_all(&self) -> Pages<'_> {
        Pages { bytes: &self.bytes, row_count: self.offsets[self.get_partition_count()].1 }
    }
}

/// Encodes the batch as one partition.
pub fn encode_batch(batch: &Batch) -> EncodedPages {
    encode_partitions(batch, &Partitioning::create_single(batch.row_count))
}

pub fn encode_partitions(batch: &Batch, partitioning: &Partitioning) -> EncodedPages {
    let columns: Vec<_> =
        batch.columns.iter().map(|array| ColumnEncoder::new(Column::from_array(array))).collect();
    let fixed_row_bytes = batch.get_fixed_row_bytes();
    // The lengths omit whatever text a NULL row still refers to, as the pages do.
    let row_bytes = columns.iter().any(|column| !column.lengths.is_empty()).then(|| {
        let mut sizes = vec![fixed_row_bytes; batch.row_count];
        for column in &columns {
            sizes.iter_mut().zip(&column.lengths).for_each(|(size, &length)| *size += length as usize);
        }
        sizes
    });
    let partition_count = partitioning.get_partition_count();

    let header_bytes = partition_count.min(batch.row_count) * (HEADER_BYTES + 11 * columns.len());
    let mut bytes = Vec::with_capacity(batch.get_decoded_bytes() + header_bytes);
    let mut offsets = Vec::with_capacity(partition_count + 1);
    let mut string_bytes = vec![0; partition_count];
    for (partition, string_bytes) in string_bytes.iter_mut().enumerate() {
        let range = partitioning.get_range(partition);
        offsets.push((bytes.len(), range.start));
        let mut rows = &partitioning.get_all_rows()[range];
        while !rows.is_empty() {
            let (row_count, decoded_bytes) = match &row_bytes {
                Some(sizes) => {
                    Batch::count_fitting_rows(rows.iter().map(|&row| sizes[row as usize]), MAX_PAGE_BYTES)
                }
                None => {
                    let row_count =
                        (MAX_PAGE_BYTES / fixed_row_bytes.max(1)).clamp(1, MAX_BATCH_ROWS).min(rows.len());
                    (row_count, row_count * fixed_row_bytes)
                }
            };
            *string_bytes += decoded_bytes - row_count * fixed_row_bytes;
            let start = bytes.len();
            bytes.extend_from_slice(&[0; HEADER_BYTES]);
            columns.iter().for_each(|column| column.encode(&rows[..row_count], &mut bytes));
            let header = PageHeader { encoded_bytes: bytes.len() - start, row_count, decoded_bytes };
            bytes[start..][..HEADER_BYTES].copy_from_slice(&header.to_bytes());
            rows = &rows[row_count..];
        }
    }
    offsets.push((bytes.len(), partitioning.get_all_rows().len()));
    let max_row_bytes = row_bytes.map_or(fixed_row_bytes, |sizes| {
        vectorize!(sizes.iter().fold(fixed_row_bytes, |max, &size| max.max(size)))
    });
    EncodedPages {
        bytes,
        offsets,
        string_bytes,
        ranges: columns.iter().map(|column| column.range).collect(),
        max_row_bytes,
    }
}

struct ColumnEncoder {
    column: Column,
    range: ValueRange,
    /// The base and bit width, or `None` for the wide encoding.
    packing: Option<(i64, u32)>,
    /// For a string column, each row's length, with 0 for NULL.
    lengths: Vec<i32>,
    /// If the column has NULLs, 1 for each valid row and 0 for the others.
    validity: Vec<u8>,
    dictionary: Option<Dictionary>,
    alphabet: Option<Alphabet>,
}

impl ColumnEncoder {
    fn new(column: Column) -> Self {
        let mut range = column.compute_range();
        let (mut lengths, mut dictionary, mut alphabet) = (Vec::new(), None, None);
        if let Values::Strings(strings) = &column.values {
            lengths.extend(strings.iterate_lengths().map(|length| length as i32));
            if let Some(nulls) = &column.nulls {
                (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0);
                range.include(&ValueRange { min: 0, max: 0, has_nulls: true });
            }
            dictionary = Dictionary::try_build(strings, &lengths);
            alphabet = Alphabet::try_guess(strings, &lengths);
        }
        let packing = range
            .get_base_and_width()
            .map(|(base, width)| (base, if width > MAX_SHIFTED_WIDTH { 64 } else { width }));
        let mut validity = Vec::new();
        if let Some(nulls) = &column.nulls {
            validity.resize(nulls.len(), 1);
            (!nulls.inner()).set_indices().for_each(|row| validity[row] = 0);
        }
        Self { column, range, packing, lengths, validity, dictionary, alphabet }
    }

    fn encode(&self, rows: &[u32], output: &mut Vec<u8>) {
        let dictionary =
            self.dictionary.as_ref().filter(|dictionary| rows.len() > dictionary.min_row_count.max(1));
        let packing = dictionary.map(|dictionary| (0, dictionary.index_width)).or(self.packing);
        let tag = packing.map_or(WIDE_TAG, |(_, width)| width as u8);
        output.push(tag | if self.column.nulls.is_some() { HAS_NULLS_TAG } else { 0 });
        if !self.validity.is_empty() {
            let get_byte = |rows: &[u32]| {
                rows.iter().rev().fold(0, |byte, &row| byte << 1 | self.validity[row as usize])
            };
            let (groups, tail) = rows.as_chunks::<8>();
            output.extend(groups.iter().map(|group| get_byte(group)));
            output.extend((!tail.is_empty()).then(|| get_byte(tail)));
        }
        let Some((base, width)) = packing else {
            let Values::I128(values) = &self.column.values else { unreachable!("only i128 exceeds 64 bits") };
            return rows
                .iter()
                .for_each(|&row| output.extend_from_slice(&values[row as usize].to_le_bytes()));
        };
        output.extend_from_slice(&base.to_le_bytes());
        if let Some(dictionary) = dictionary {
            pack(&dictionary.indexes, rows, base, width, output);
            output.push(DICTIONARY_ENCODING);
            return output.extend_from_slice(&dictionary.bytes);
        }
        match_values!(&self.column.values,
            integers => pack(integers, rows, base, width, output),
            strings => {
                pack(&self.lengths, rows, base, width, output);
                output.push(PLAIN_ENCODING);
                let start = output.len();
                strings.copy_prefixes(rows, &self.lengths, output);
                // Scratch for a single row, which may be of any size, is sized by its encoded bytes.
                if rows.len() > 1 && self.alphabet.as_ref().is_some_and(|alphabet| alphabet.try_pack(output, start)) {
                    output[start - 1] = NIBBLE_ENCODING;
                }
            },
        )
    }
}
