//! Writes a Parquet file in memory that follows from the shape of its rows, so that it can be reserved beforehand.
//!
//! The parquet crate's `ArrowWriter` keeps an encoder for every column, and does not report all their memory. This
//! buffers a row group as batches instead, and encodes one column at a time. A chunk whose size does not follow from
//! that of its arrays goes to the file one page at a time.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves,
};
use parquet::basic::{Compression, LogicalType, Type as PhysicalType};
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue, RowGroupMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr};
use plimsoll_expr::format::write_interval;
use plimsoll_expr::nested::{convert_array_to_arrow, get_arrow_type};
use plimsoll_expr::{SqlType, convert_from_numerics};
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{Batch, Strings, get_decoded_width};
use plimsoll_protocol::data_files::{Bounds, ColumnSummary, UUID_ANNOTATION};
use plimsoll_protocol::expr::{get_static_scale, is_json_type, is_nested_type, is_numeric_type};
use plimsoll_protocol::scan::NUMERIC_PROPERTY_PREFIX;

use crate::data_files::summary::{count_special_values, read_chunk_bounds};
use crate::results::parquet_footer::{MAGIC, ParquetFooter};
use crate::results::parquet_leaves::{has_expanding_text, project_leaves, project_schema, write_leaf_pages};

const ROW_GROUP_BYTES: usize = 32 << 20;
pub(super) const PAGE_BYTES: usize = 128 << 10;
/// A column chunk with a longer value has no statistics and no dictionary, which would hold whole copies of it.
const MAX_SUMMARIZED_VALUE_BYTES: usize = PAGE_BYTES / 2;
/// A column chunk with a longer value is not compressed, which would take three more copies of it.
const MAX_COMPRESSED_VALUE_BYTES: usize = 2 * PAGE_BYTES;
/// The dictionary of one column, and the copies of its open page.
const COLUMN_ENCODER_BYTES: usize = 2 << 20;
/// An upper bound on the heap that a finished column chunk takes until its row group ends.
const CHUNK_METADATA_BYTES: usize = 1280;
/// An estimate of a column chunk in the footer, without its name.
const ENCODED_CHUNK_BYTES: usize = 160;
/// The text of this many `numeric`s takes at most 256 KB.
const FORMATTED_ROW_COUNT: usize = 64;
/// The nested values that are converted together. Each byte can be an element, for which the parquet crate takes about 40.
const CONVERTED_NESTED_BYTES: usize = 24 << 10;

pub struct ParquetEncoder<W: Write> {
    file: TrackedWrite<W>,
    footer: ParquetFooter,
    parquet_schema: SchemaDescPtr,
    schema: SchemaRef,
    stored_fields: Vec<FieldRef>,
    /// Of the finished row groups, by column. It is empty unless the caller has chosen `stored_fields`.
    pub(crate) summaries: Vec<ColumnSummary>,
    /// The arrays of the open row group, by column.
    columns: Vec<Vec<ArrayRef>>,
    buffered_bytes: usize,
    max_value_bytes: usize,
    /// The metadata of one row group. Its encoding in the footer is smaller.
    row_group_metadata_bytes: usize,
    scratch_bytes: usize,
}

/// Returns the memory that an encoder needs to write one batch as a row group, apart from two copies of an oversize
/// row and the metadata of earlier row groups.
pub(crate) fn compute_scratch_bytes(schema: &Schema) -> usize {
    COLUMN_ENCODER_BYTES + 3 * compute_metadata_bytes(schema)
}

fn compute_metadata_bytes(schema: &Schema) -> usize {
    sum_chunk_bytes(schema, CHUNK_METADATA_BYTES)
}

/// Counts `chunk_bytes` and the name for each leaf.
fn sum_chunk_bytes(schema: &Schema, chunk_bytes: usize) -> usize {
    let leaves = schema.fields().iter().flat_map(|field| project_leaves(&get_stored_field(field)));
    leaves
        .map(|leaf| chunk_bytes + if leaf.data_type().is_nested() { leaf.size() } else { leaf.name().len() })
        .sum()
}

fn get_max_value_bytes(arrays: &[ArrayRef]) -> usize {
    let strings = arrays.iter().filter_map(|array| Strings::try_from_array(array));
    strings.map(|strings| strings.get_max_length()).max().unwrap_or(0)
}

/// Returns room for a growing chunk of one leaf, since nested values cannot be freed before their last leaf is encoded.
fn bound_leaf_bytes(batch: &Batch) -> usize {
    let indexes = (0..batch.columns.len()).filter(|&index| is_nested_type(batch.columns[index].data_type()));
    2 * indexes.map(|index| batch.select_columns(&[index]).get_decoded_bytes()).max().unwrap_or(0)
}

fn build_properties(max_value_bytes: usize) -> Arc<WriterProperties> {
    let is_summarized = max_value_bytes <= MAX_SUMMARIZED_VALUE_BYTES;
    let is_compressed = max_value_bytes <= MAX_COMPRESSED_VALUE_BYTES;
    let properties = WriterProperties::builder()
        .set_compression(if is_compressed { Compression::SNAPPY } else { Compression::UNCOMPRESSED })
        .set_dictionary_enabled(is_summarized)
        .set_dictionary_page_size_limit(PAGE_BYTES)
        .set_data_page_size_limit(PAGE_BYTES)
        .set_statistics_enabled(if is_summarized {
            EnabledStatistics::Chunk
        } else {
            EnabledStatistics::None
        })
        .set_offset_index_disabled(true);
    Arc::new(properties.build())
}

/// Parquet has no type for a per-value `numeric`, a `jsonb` or an `interval`.
fn is_stored_as_text(data_type: &DataType) -> bool {
    is_numeric_type(data_type) || is_json_type(data_type) || matches!(data_type, DataType::Interval(_))
}

fn replace_intervals(sql_type: &SqlType) -> SqlType {
    match sql_type {
        SqlType::Interval => SqlType::Text,
        _ => sql_type.replace_parts(sql_type.list_parts().into_iter().map(replace_intervals).collect()),
    }
}

fn get_stored_field(field: &FieldRef) -> FieldRef {
    let stored_type = match SqlType::from_arrow(field.data_type()) {
        Ok(sql_type) if is_nested_type(field.data_type()) => get_arrow_type(&replace_intervals(&sql_type)),
        _ if is_stored_as_text(field.data_type()) => DataType::Utf8View,
        _ => return field.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(stored_type))
}

fn format_intervals(intervals: &IntervalMonthDayNanoArray) -> ArrayRef {
    let texts = intervals.iter().map(|interval| {
        let (interval, mut text) = (interval?, Vec::new());
        write_interval(&mut text, interval.months, interval.days, interval.nanoseconds / 1000);
        String::from_utf8(text).ok()
    });
    Arc::new(StringViewArray::from_iter(texts))
}

fn build_numeric_property(field: &FieldRef) -> Option<KeyValue> {
    let scale = get_static_scale(field.data_type()).map(|scale| scale.to_string()).unwrap_or_default();
    is_numeric_type(field.data_type())
        .then(|| KeyValue::new(format!("{NUMERIC_PROPERTY_PREFIX}{}", field.name()), scale))
}

/// `root` is a schema whose only column is `field`.
fn create_writer(field: &FieldRef, root: TypePtr, max_value_bytes: usize) -> Result<ArrowColumnWriter> {
    // A factory creates the writers of all its columns at once, so each column gets its own.
    let schema = Arc::new(Schema::new([field.clone()]));
    let template = SerializedFileWriter::new(io::sink(), root, build_properties(max_value_bytes))?;
    Ok(ArrowRowGroupWriterFactory::new(&template, schema).create_column_writers(0)?.remove(0))
}

/// `leaf` is a result of [`project_leaves`]. No value exceeds [`CONVERTED_NESTED_BYTES`].
fn encode_leaf(
    leaf: &FieldRef,
    root: TypePtr,
    sql_type: &SqlType,
    arrays: &[ArrayRef],
    max_value_bytes: usize,
) -> Result<ArrowColumnChunk> {
    let (mut writer, row_count) =
        (create_writer(leaf, root, max_value_bytes)?, CONVERTED_NESTED_BYTES / max_value_bytes.max(16));
    for array in arrays {
        for start in (0..array.len()).step_by(row_count) {
            let values = array.slice(start, row_count.min(array.len() - start));
            let values =
                convert_array_to_arrow(&values, sql_type, leaf.data_type()).map_err(io::Error::other)?;
            compute_leaves(leaf, &values)?.iter().try_for_each(|leaf| writer.write(leaf))?;
        }
    }
    close_writer(writer)
}

/// `root` is a schema whose only column is `field`. Each array is freed once it is encoded, which makes room for the
/// chunk's pages.
fn encode_chunk(field: &FieldRef, root: TypePtr, arrays: Vec<ArrayRef>) -> Result<ArrowColumnChunk> {
    let mut writer = create_writer(field, root, get_max_value_bytes(&arrays))?;
    let mut write_array =
        |array: ArrayRef| compute_leaves(field, &array)?.iter().try_for_each(|leaf| writer.write(leaf));
    for array in arrays {
        match is_json_type(array.data_type()) {
            true => slice_for_formatting(&array).try_for_each(|values| {
                write_array(plimsoll_expr::convert_json_to_text(&values).map_err(io::Error::other)?)
            })?,
            false => write_array(convert_to_stored_type(array, field.data_type())?)?,
        }
    }
    close_writer(writer)
}

fn convert_to_stored_type(array: ArrayRef, stored_type: &DataType) -> Result<ArrayRef> {
    Ok(match stored_type {
        DataType::FixedSizeBinary(_) => cast(&cast(&array, &DataType::Binary)?, stored_type)?,
        DataType::Int8 => cast(&array, stored_type)?,
        _ => array,
    })
}

/// The parquet crate annotates a UUID only with a feature that links more code.
fn convert_schema(fields: &[FieldRef]) -> Result<SchemaDescriptor> {
    let root = ArrowSchemaConverter::new().convert(&Schema::new(fields))?.root_schema_ptr();
    let mut columns = root.get_fields().to_vec();
    for (column, field) in columns.iter_mut().zip(fields) {
        if field.metadata().get(UUID_ANNOTATION.0).is_some_and(|name| name == UUID_ANNOTATION.1) {
            let builder = Type::primitive_type_builder(field.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
            let (info, builder) = (column.get_basic_info(), builder.with_length(size_of::<u128>() as i32));
            let builder =
                builder.with_repetition(info.repetition()).with_id(info.has_id().then(|| info.id()));
            *column = builder.with_logical_type(Some(LogicalType::Uuid)).build()?.into();
        }
    }
    Ok(SchemaDescriptor::new(Type::group_type_builder(root.name()).with_fields(columns).build()?.into()))
}

fn slice_for_formatting(array: &ArrayRef) -> impl Iterator<Item = ArrayRef> {
    let starts = (0..array.len()).step_by(FORMATTED_ROW_COUNT);
    starts.map(|start| array.slice(start, FORMATTED_ROW_COUNT.min(array.len() - start)))
}

/// Writes `numeric`s or intervals as the only column of `row_group`, which passes each page on as it ends.
fn write_formatted_pages<W: Write + Send>(
    row_group: &mut SerializedRowGroupWriter<W>,
    arrays: Vec<ArrayRef>,
) -> Result<()> {
    let mut writer = row_group.next_column()?.expect("the row group has a column");
    for values in arrays.iter().flat_map(slice_for_formatting) {
        let texts = match values.as_primitive_opt() {
            Some(intervals) => format_intervals(intervals),
            None => convert_from_numerics(&values, &DataType::Utf8View).map_err(io::Error::other)?,
        };
        let texts = texts.as_string_view();
        let definition_levels = Vec::from_iter(texts.iter().map(|text| i16::from(text.is_some())));
        let texts = Vec::from_iter(texts.iter().flatten().map(ByteArray::from));
        writer.typed::<ByteArrayType>().write_batch(&texts, Some(&definition_levels), None)?;
    }
    writer.close()
}

fn close_writer(writer: ArrowColumnWriter) -> Result<ArrowColumnChunk> {
    let mut chunk = writer.close()?;
    copy_decimal_bounds(&mut chunk.close_mut().metadata)?;
    Ok(chunk)
}

/// A wide decimal's bounds are slices of whole encoded batches, which the footer would keep alive.
fn copy_decimal_bounds(metadata: &mut ColumnChunkMetaData) -> Result<()> {
    let Some(Statistics::FixedLenByteArray(statistics)) = metadata.statistics() else { return Ok(()) };
    let copy_bound = |bytes: Option<&[u8]>| bytes.map(|bytes| bytes.to_vec().into());
    let (min, max) = (copy_bound(statistics.min_bytes_opt()), copy_bound(statistics.max_bytes_opt()));
    let copy = Statistics::fixed_len_byte_array(min, max, None, statistics.null_count_opt(), false);
    *metadata = metadata.clone().into_builder().set_statistics(copy).build()?;
    Ok(())
}

impl<W: Write + Send> ParquetEncoder<W> {
    /// `schema` has at least one column, and only engine types.
    pub fn new(sink: W, schema: SchemaRef) -> Result<Self> {
        let stored_fields = schema.fields().iter().map(get_stored_field).collect();
        Ok(Self { summaries: Vec::new(), ..Self::with_stored_fields(sink, schema, stored_fields)? })
    }

    /// `stored_fields` may differ from the default ones in their ids and required parts, and may store a `smallint` in one
    /// byte, or a `bytea` with a fixed size. The values must fit.
    pub(crate) fn with_stored_fields(
        sink: W,
        schema: SchemaRef,
        stored_fields: Vec<FieldRef>,
    ) -> Result<Self> {
        let mut file = TrackedWrite::new(sink);
        file.write_all(MAGIC)?;
        Ok(Self {
            file,
            footer: ParquetFooter::default(),
            parquet_schema: Arc::new(convert_schema(&stored_fields)?),
            summaries: vec![ColumnSummary::default(); stored_fields.len()],
            stored_fields,
            columns: vec![Vec::new(); schema.fields().len()],
            buffered_bytes: 0,
            max_value_bytes: 0,
            scratch_bytes: compute_scratch_bytes(&schema),
            row_group_metadata_bytes: compute_metadata_bytes(&schema),
            schema,
        })
    }

    /// Estimates the memory for the footer of `row_count` rows whose strings are short.
    pub fn estimate_footer_bytes(schema: &Schema, row_count: u64) -> usize {
        let row_bytes: usize = schema.fields().iter().map(|field| get_decoded_width(field.data_type())).sum();
        // The arrays of a wide batch take about as much as its values.
        let row_group_count = (2 * row_bytes * row_count as usize).div_ceil(ROW_GROUP_BYTES);
        compute_metadata_bytes(schema) + row_group_count * sum_chunk_bytes(schema, ENCODED_CHUNK_BYTES)
    }

    pub fn get_sink(&mut self) -> &mut W {
        self.file.inner_mut()
    }

    /// Returns the most memory that the encoder takes to buffer `next_batch`, if any, and to end its row group.
    /// It allows for the decoded footer, which makes a table's writer end its file early when memory is short.
    pub(crate) fn bound_memory_bytes(&self, next_batch: Option<&Batch>) -> usize {
        self.bound_row_group_bytes(next_batch) + self.bound_footer_bytes()
    }

    /// Like [`Self::bound_memory_bytes`], with the footer's actual size, for a writer that cannot start another file.
    pub fn bound_export_bytes(&self, next_batch: &Batch) -> usize {
        self.bound_held_bytes(Some(next_batch))
    }

    pub(crate) fn bound_held_bytes(&self, next_batch: Option<&Batch>) -> usize {
        self.bound_row_group_bytes(next_batch)
            + self.row_group_metadata_bytes
            + self.footer.get_row_group_bytes()
    }

    pub(crate) fn has_buffered_rows(&self) -> bool {
        self.buffered_bytes > 0
    }

    fn bound_row_group_bytes(&self, next_batch: Option<&Batch>) -> usize {
        // A compacted batch keeps up to twice its strings.
        let (batch_bytes, value_bytes) = next_batch.map_or((0, 0), |batch| {
            (
                2 * batch.get_decoded_bytes() + batch.get_overhead_bytes() + bound_leaf_bytes(batch),
                get_max_value_bytes(&batch.columns),
            )
        });
        match self.buffered_bytes + batch_bytes {
            0 => 0,
            bytes => bytes + self.scratch_bytes + 2 * value_bytes.max(self.max_value_bytes),
        }
    }

    /// Returns an upper bound on the metadata of the schema and the finished row groups, encoded or decoded.
    pub(crate) fn bound_footer_bytes(&self) -> usize {
        (1 + self.footer.get_row_group_count()) * self.row_group_metadata_bytes
    }

    /// Adds a copy of `batch` to the open row group, and ends that if it is full.
    pub fn buffer_batch(&mut self, batch: &Batch) -> Result<()> {
        let copy = batch.copy_rows().map_err(io::Error::other)?;
        self.buffered_bytes += copy
            .measure_heap_bytes(get_allocation_bytes)
            .max(copy.get_decoded_bytes() + copy.get_overhead_bytes());
        self.buffered_bytes += bound_leaf_bytes(&copy);
        self.max_value_bytes = self.max_value_bytes.max(get_max_value_bytes(&copy.columns));
        self.add_arrays(copy);
        if self.buffered_bytes >= ROW_GROUP_BYTES { self.end_row_group() } else { Ok(()) }
    }

    /// Ends the open row group with `batch`, which needs only [`compute_scratch_bytes`].
    pub(crate) fn write_last_batch(&mut self, batch: Batch) -> Result<()> {
        self.add_arrays(batch);
        self.end_row_group()
    }

    /// Writes the remaining rows and the footer.
    pub fn finish(mut self) -> Result<W> {
        self.end_row_group()?;
        // Unlike `into_inner`, this keeps the type of the sink's error.
        self.file.flush()?;
        let properties = self.schema.fields().iter().filter_map(build_numeric_property).collect();
        let (mut sink, footer_pieces) =
            (self.file.into_inner()?, self.footer.finish(self.parquet_schema, properties)?);
        footer_pieces.into_iter().try_for_each(|piece| sink.write_all(&piece))?;
        Ok(sink)
    }

    fn add_arrays(&mut self, batch: Batch) {
        self.columns.iter_mut().zip(batch.columns).for_each(|(arrays, array)| arrays.push(array));
    }

    pub(crate) fn end_row_group(&mut self) -> Result<()> {
        if self.columns.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let ordinal = i16::try_from(self.footer.get_row_group_count())
            .map_err(|_| ParquetError::General(format!("a file has at most {} row groups", i16::MAX)))?;
        let (start_offset, mut chunks) =
            (self.file.bytes_written(), Vec::with_capacity(self.parquet_schema.num_columns()));
        let row_count: usize = self.columns[0].iter().map(|array| array.len()).sum();
        for (index, field) in self.schema.clone().fields().iter().enumerate() {
            let arrays = std::mem::take(&mut self.columns[index]);
            let stored_field = &self.stored_fields[index].clone();
            let has_bounds =
                self.summaries.get_mut(index).is_some_and(|summary| count_special_values(summary, &arrays));
            let bounds = if is_nested_type(field.data_type()) {
                self.write_nested_chunks(field, stored_field, &arrays, &mut chunks)
                    .map(|()| Bounds::Unknown)?
            } else {
                chunks.push(self.write_flat_chunk(field, stored_field, arrays)?);
                read_chunk_bounds(&chunks[chunks.len() - 1], stored_field.data_type())
            };
            if has_bounds {
                self.summaries[index].bounds.include_bounds(bounds);
            }
        }
        (self.buffered_bytes, self.max_value_bytes) = (0, 0);
        let metadata = RowGroupMetaData::builder(self.parquet_schema.clone())
            .set_total_byte_size(chunks.iter().map(ColumnChunkMetaData::uncompressed_size).sum())
            .set_column_metadata(chunks)
            .set_num_rows(row_count as i64)
            .set_ordinal(ordinal)
            .set_file_offset(start_offset as i64);
        self.footer.add_row_group(metadata.build()?)
    }

    fn write_flat_chunk(
        &mut self,
        field: &FieldRef,
        stored_field: &FieldRef,
        arrays: Vec<ArrayRef>,
    ) -> Result<ColumnChunkMetaData> {
        let root =
            ArrowSchemaConverter::new().convert(&Schema::new([stored_field.clone()]))?.root_schema_ptr();
        self.write_chunk(root.clone(), |row_group| {
            match is_stored_as_text(field.data_type()) && !is_json_type(field.data_type()) {
                true => write_formatted_pages(row_group, arrays),
                false => encode_chunk(stored_field, root, arrays)?.append_to_row_group(row_group),
            }
        })
    }

    /// `chunks` has the metadata of the row group's earlier leaves, and gets that of each leaf of `field`.
    fn write_nested_chunks(
        &mut self,
        field: &FieldRef,
        stored_field: &FieldRef,
        arrays: &[ArrayRef],
        chunks: &mut Vec<ColumnChunkMetaData>,
    ) -> Result<()> {
        let sql_type = &SqlType::from_arrow(field.data_type()).map_err(io::Error::other)?;
        let max_value_bytes = get_max_value_bytes(arrays);
        for leaf in &project_leaves(stored_field) {
            let descriptor = self.parquet_schema.column(chunks.len());
            chunks.push(if max_value_bytes > CONVERTED_NESTED_BYTES || has_expanding_text(leaf, sql_type) {
                write_leaf_pages(&mut self.file, descriptor, leaf, sql_type, arrays)?
            } else {
                let root = project_schema(&self.parquet_schema.root_schema_ptr(), descriptor.path().parts());
                let chunk = encode_leaf(leaf, root.clone(), sql_type, arrays, max_value_bytes)?;
                self.write_chunk(root, |row_group| chunk.append_to_row_group(row_group))?
            });
        }
        Ok(())
    }

    /// Gives `write` a writer of the only leaf of the schema `root`. One of all leaves would keep others from the file.
    fn write_chunk(
        &mut self,
        root: TypePtr,
        write: impl FnOnce(&mut SerializedRowGroupWriter<W>) -> Result<()>,
    ) -> Result<ColumnChunkMetaData> {
        let schema = Arc::new(SchemaDescriptor::new(root));
        let mut row_group =
            SerializedRowGroupWriter::new(schema, build_properties(0), &mut self.file, 0, None);
        write(&mut row_group)?;
        Ok(row_group.close()?.column(0).clone())
    }
}
