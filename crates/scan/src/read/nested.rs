//! Assembles the values of an array, struct or map from the levels and values of its leaves.
//!
//! Each leaf is decoded a few entries at a time, whatever rows those belong to. So only the assembled values grow with a row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullArray, UInt32Array, new_empty_array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use plimsoll_expr::CompiledExpr;
use plimsoll_expr::nested::{ElementEncoder, ValueWriter};
use plimsoll_page::{Batch, MAX_BATCH_BYTES};
use plimsoll_protocol::expr::{Expr, Function, get_type_tag};
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::scan::{
    ColumnChunk, ColumnSource, NestedLayout, NestedLeaf, NestedNode, RowGroup, ScanColumn,
};
use plimsoll_protocol::{Result, bail};

use super::column::ColumnReader;
use super::convert::get_formatted_bytes;
use super::page::ChunkContext;
use super::scratch::Charge;
use super::selection::Selection;

/// The decoded entries of all leaves of a row group, unless it has very many.
const TOTAL_ENTRY_COUNT: usize = 4096;
const MIN_ENTRY_COUNT: usize = 64;
/// An entry's levels, its index or offset, and its stored and converted values.
const ENTRY_BYTES: usize = 64;
/// The decoders of a leaf, and its masks.
const LEAF_BYTES: usize = 6 << 10;
/// The values that all nested columns of a row group assemble at once, apart from their last rows.
const ASSEMBLED_BYTES: usize = MAX_BATCH_BYTES * 7 / 16;

fn list_leaf_counts(row_group: &RowGroup) -> impl Iterator<Item = usize> {
    row_group.columns.iter().filter_map(|source| match source {
        ColumnSource::Nested { chunks, .. } => Some(chunks.len()),
        _ => None,
    })
}

/// Estimates what the nested columns need beside their pages and dictionaries.
pub fn estimate_assembly_bytes(row_group: &RowGroup) -> usize {
    match list_leaf_counts(row_group).sum::<usize>() {
        0 => 0,
        leaf_count => {
            leaf_count * LEAF_BYTES
                + TOTAL_ENTRY_COUNT.max(leaf_count * MIN_ENTRY_COUNT) * ENTRY_BYTES
                + 3 * MAX_BATCH_BYTES
        }
    }
}

pub struct NestedReader<'a, 'b> {
    column: &'b ScanColumn,
    root: &'b NestedNode,
    leaves: Vec<LeafCursor<'a, 'b>>,
    max_assembled_bytes: usize,
    /// The assembled rows from the start of the segment on, and the size of their buffer.
    assembled: ArrayRef,
    assembled_bytes: usize,
    /// The rows between the leaves' position and the start of the segment.
    skipped_row_count: usize,
    output: Vec<ArrayRef>,
    /// The size of the buffers that `output` refers to.
    output_bytes: usize,
    charge: Charge<'a>,
}

impl<'a, 'b> NestedReader<'a, 'b> {
    pub fn new(
        context: &'b ChunkContext<'a>,
        row_group: &RowGroup,
        column: &'b ScanColumn,
        layout: &'b NestedLayout,
        chunks: &'b [ColumnChunk],
    ) -> Result<Self> {
        let entry_count =
            (TOTAL_ENTRY_COUNT / list_leaf_counts(row_group).sum::<usize>()).max(MIN_ENTRY_COUNT);
        let leaves = layout
            .leaves
            .iter()
            .zip(chunks)
            .map(|(leaf, chunk)| LeafCursor::new(context, leaf, chunk, entry_count));
        Ok(Self {
            column,
            root: &layout.root,
            leaves: leaves.collect::<Result<_>>()?,
            max_assembled_bytes: ASSEMBLED_BYTES / list_leaf_counts(row_group).count(),
            assembled: new_empty_array(&column.data_type),
            assembled_bytes: 0,
            skipped_row_count: 0,
            output: Vec::new(),
            output_bytes: 0,
            charge: context.scratch.create_charge(),
        })
    }

    /// Moves the start of the segment forward.
    pub fn advance(&mut self, row_count: usize) {
        let assembled_count = row_count.min(self.assembled.len());
        self.assembled = self.assembled.slice(assembled_count, self.assembled.len() - assembled_count);
        self.skipped_row_count += row_count - assembled_count;
    }

    /// Assembles the next segment, and returns its length, which is at most `row_count`.
    pub fn limit_segment(&mut self, row_count: usize) -> Result<usize> {
        if self.assembled.is_empty() {
            self.assemble_rows(row_count)
                .map_err(|error| error.with_context(format_args!("column \"{}\"", self.column.name)))?;
        }
        Ok(row_count.min(self.assembled.len()))
    }

    fn assemble_rows(&mut self, row_count: usize) -> Result<()> {
        self.assembled = Arc::new(NullArray::new(0));
        if self.skipped_row_count > 0 {
            let skipped_count = std::mem::take(&mut self.skipped_row_count);
            self.leaves.iter_mut().try_for_each(|leaf| leaf.skip_values(skipped_count, 0))?;
        }
        // A buffer that grows exists twice while it is moved.
        let reserve_bytes = &mut |bytes| self.charge.grow_to(self.output_bytes + 2 * bytes);
        let mut output = ValueWriter::new(row_count, reserve_bytes);
        while output.get_row_count() < row_count && output.get_data_bytes() <= self.max_assembled_bytes {
            write_node(self.root, &mut self.leaves, &mut output)?;
            output.finish_value()?;
        }
        self.assembled_bytes = output.get_data_bytes();
        self.assembled = output.finish_array(&self.column.data_type);
        Ok(())
    }

    /// Returns the selected rows of the segment.
    pub fn read_rows(&self, selection: &Selection) -> Result<ArrayRef> {
        if let &Selection::All(row_count) = selection {
            return Ok(self.assembled.slice(0, row_count));
        }
        let mut rows = Vec::with_capacity(selection.get_count());
        selection.visit_ranges(|range| rows.extend(range.start as u32..range.end as u32));
        Ok(take(&self.assembled, &UInt32Array::from(rows), None)?)
    }

    pub fn append_rows(&mut self, selection: &Selection) -> Result<()> {
        self.output.push(self.read_rows(selection)?);
        self.output_bytes += self.assembled_bytes;
        Ok(())
    }

    /// Counts the next segment too, since a batch that exceeds the limit would have to be split.
    pub fn get_output_data_bytes(&self) -> usize {
        if self.output.is_empty() { 0 } else { self.output_bytes + self.assembled_bytes }
    }

    pub fn take_output(&mut self) -> Result<ArrayRef> {
        self.output_bytes = 0;
        Ok(match &std::mem::take(&mut self.output)[..] {
            [] => new_empty_array(&self.column.data_type),
            arrays => concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref)))?,
        })
    }
}

#[inline(always)]
fn write_node(node: &NestedNode, leaves: &mut [LeafCursor], output: &mut ValueWriter) -> Result<()> {
    match *node {
        NestedNode::Leaf(leaf) => leaves[leaf].write_value(output),
        NestedNode::Null => output.write_null(),
        NestedNode::Ignored { leaf, repetition_level } => leaves[leaf].skip_values(1, repetition_level),
        NestedNode::Group { leaves: ref range, definition_level, repetition_level, ref parts } => {
            write_group(range.clone(), (definition_level, repetition_level), parts, leaves, output)
        }
    }
}

fn write_group(
    range: std::ops::Range<usize>,
    (definition_level, repetition_level): (u8, Option<u8>),
    parts: &[NestedNode],
    leaves: &mut [LeafCursor],
    output: &mut ValueWriter,
) -> Result<()> {
    let [level, _] = leaves[range.start].peek_levels()?;
    // A NULL or an empty list has one entry in each leaf.
    if level < definition_level + u8::from(repetition_level.is_some()) {
        leaves[range].iter_mut().try_for_each(|leaf| leaf.take_entry().map(drop))?;
        return if level < definition_level {
            output.write_null()
        } else {
            output.start_list().and_then(|()| output.end_list())
        };
    }
    output.start_list()?;
    loop {
        match (parts, repetition_level) {
            (&[NestedNode::Leaf(leaf)], Some(_)) => leaves[leaf].write_elements(output)?,
            _ => parts.iter().try_for_each(|part| write_node(part, leaves, output))?,
        }
        if repetition_level.is_none() || repetition_level != Some(leaves[range.start].peek_levels()?[1]) {
            return output.end_list();
        }
    }
}

/// A position among a leaf's *entries*: its values, NULLs and empty lists.
struct LeafCursor<'a, 'b> {
    reader: ColumnReader<'a, 'b>,
    parser: Option<CompiledExpr>,
    max_entry_count: usize,
    undecoded_count: u64,
    /// The definition and repetition level of each decoded entry.
    levels: Vec<[u8; 2]>,
    /// Those of an entry that is not NULL, and continues the innermost list.
    value_levels: [u8; 2],
    values: ElementEncoder,
    index: usize,
    _charge: Charge<'a>,
}

impl<'a, 'b> LeafCursor<'a, 'b> {
    fn new(
        context: &'b ChunkContext<'a>,
        leaf: &'b NestedLeaf,
        chunk: &'b ColumnChunk,
        max_entry_count: usize,
    ) -> Result<Self> {
        let mut charge = context.scratch.create_charge();
        let formatted_bytes =
            get_formatted_bytes(&chunk.format, leaf.parsed_type.as_ref().unwrap_or(&leaf.column.data_type));
        charge.grow_to(LEAF_BYTES + max_entry_count * (ENTRY_BYTES + formatted_bytes.unwrap_or(0)))?;
        let mut reader = ColumnReader::new(context, &leaf.column, chunk, None, false);
        reader.decoder.keep_levels();
        let compile_parser = |data_type| {
            let is_json = get_type_tag(&data_type) == Some("json");
            let function = if is_json { Function::Named("restore_json".into()) } else { Function::Cast };
            CompiledExpr::compile(
                &Expr::build_call(function, vec![Expr::Column(0)], data_type),
                &[DataType::Utf8View],
            )
        };
        Ok(Self {
            reader,
            parser: leaf.parsed_type.clone().map(compile_parser).transpose()?,
            max_entry_count,
            undecoded_count: chunk.value_count,
            levels: Vec::new(),
            value_levels: match chunk.format.max_levels {
                _ if chunk.format.stored_type.is_null() => [u8::MAX; 2],
                levels => [levels.definition, levels.repetition],
            },
            values: ElementEncoder::new(&NullArray::new(0)),
            index: 0,
            _charge: charge,
        })
    }

    #[cold]
    fn decode_entries(&mut self) -> Result<()> {
        if self.undecoded_count == 0 {
            bail!(DataCorrupted, "field \"{}\" has fewer values than the rows need", self.reader.column.name);
        }
        self.values = ElementEncoder::new(&NullArray::new(0));
        let page_count = self.reader.decoder.seek_page()?.min(self.undecoded_count as usize);
        let fitting_count =
            (self.max_entry_count * ENTRY_BYTES).div_ceil(self.reader.get_mean_data_bytes().max(ENTRY_BYTES));
        let count = self.reader.decoder.limit_segment(page_count.min(fitting_count))?;
        report_steps(count)?;
        let mut values = self.reader.read_rows(count, &Selection::select_all(count))?;
        if let Some(parser) = &self.parser {
            values = parser.evaluate(&Batch::new(vec![values], count))?;
        }
        self.levels.clear();
        match self.reader.decoder.get_levels() {
            [[], _] => self.levels.resize(count, [0, 0]),
            [definitions, []] => self.levels.extend(definitions.iter().map(|&level| [level as u8, 0])),
            [definitions, repetitions] => self.levels.extend(
                definitions
                    .iter()
                    .zip(repetitions)
                    .map(|(&definition, &repetition)| [definition as u8, repetition as u8]),
            ),
        }
        self.reader.decoder.advance(count);
        (self.values, self.index) = (ElementEncoder::new(&values), 0);
        self.undecoded_count -= count as u64;
        Ok(())
    }

    /// After the last entry, the levels are those of a new row.
    #[inline(always)]
    fn peek_levels(&mut self) -> Result<[u8; 2]> {
        if self.index == self.levels.len() && self.undecoded_count > 0 {
            self.decode_entries()?;
        }
        Ok(self.levels.get(self.index).copied().unwrap_or_default())
    }

    /// Returns the entry's index in `values`.
    #[inline(always)]
    fn take_entry(&mut self) -> Result<usize> {
        if self.index == self.levels.len() {
            self.decode_entries()?;
        }
        self.index += 1;
        Ok(self.index - 1)
    }

    #[inline(always)]
    fn write_value(&mut self, output: &mut ValueWriter) -> Result<()> {
        let index = self.take_entry()?;
        self.values.write_row(index, output)
    }

    /// Writes the next element, and the decoded ones after it up to a NULL or the end of its list.
    #[inline(always)]
    fn write_elements(&mut self, output: &mut ValueWriter) -> Result<()> {
        let start = self.take_entry()?;
        if self.levels[start][0] != self.value_levels[0] {
            return output.write_null();
        }
        self.index +=
            self.levels[start + 1..].iter().take_while(|&&levels| levels == self.value_levels).count();
        self.values.write_valid_rows(start..self.index, output)
    }

    /// Skips `count` elements of the list that has `repetition_level` or, if that is 0, rows.
    fn skip_values(&mut self, count: usize, repetition_level: u8) -> Result<()> {
        for _ in 0..count {
            self.take_entry()?;
            while self.peek_levels()?[1] > repetition_level {
                self.index += 1;
            }
        }
        Ok(())
    }
}
