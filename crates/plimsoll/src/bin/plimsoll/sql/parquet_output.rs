//! Writes a result as Parquet, by parsing each value's text as the type of its column.
//!
//! The values of a `numeric` without a declared precision decide its type, so such a result waits in a temporary file.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufWriter, Seek};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{
    ArrayBuilder, ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray, StringBuilder,
};
use arrow::compute::kernels::numeric::add;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use plimsoll_expr::{NumericExtent, convert_from_numerics, convert_to_numerics};
use plimsoll_protocol::expr::{build_numeric_type, is_numeric_type};
use plimsoll_protocol::scan::NUMERIC_PROPERTY_PREFIX;
use tokio_postgres::Column;
use tokio_postgres::types::Type;

use super::output::{Output, ResultWriter, check_distinct_names};

const BATCH_ROWS: usize = 8_192;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
/// The calendar repeats after this many years, which have [`CYCLE_DAYS`].
const CYCLE_YEARS: i64 = 400;
const CYCLE_DAYS: i64 = 146_097;

pub struct ParquetWriter<'a> {
    output: Option<Output<'a>>,
    writer: Option<ArrowWriter<Output<'a>>>,
    /// Holds the rows while there is no `writer`.
    spool: Option<Spool>,
    schema: SchemaRef,
    builders: Vec<StringBuilder>,
}

struct Spool {
    file: StreamWriter<BufWriter<File>>,
    /// The index of each per-value `numeric` column, and the extent of its values.
    extents: Vec<(usize, NumericExtent)>,
}

fn create_writer(output: Output<'_>, schema: SchemaRef) -> Result<ArrowWriter<Output<'_>>> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    Ok(ArrowWriter::try_new(output, schema, Some(properties))?)
}

impl Spool {
    fn append_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        self.extents
            .iter_mut()
            .for_each(|(index, extent)| *extent = extent.include_array(batch.column(*index)));
        self.file.write(batch).context("cannot write the result to a temporary file")
    }

    fn copy_rows(self, output: Output<'_>) -> Result<ArrowWriter<Output<'_>>> {
        let mut file = self.file.into_inner()?.into_inner()?;
        file.rewind()?;
        let batches = StreamReader::try_new_buffered(file, None)?;
        let mut fields = batches.schema().fields().to_vec();
        for &(index, extent) in &self.extents {
            fields[index] = Arc::new(Field::new(
                fields[index].name(),
                extent.choose_parquet_type(&build_numeric_type()),
                true,
            ));
        }
        let schema = Arc::new(Schema::new(fields));
        let mut writer = create_writer(output, schema.clone())?;
        let numeric_fields = self.extents.iter().map(|&(index, _)| (index, schema.field(index)));
        for (_, field) in numeric_fields.clone().filter(|(_, field)| field.data_type().is_string()) {
            writer.append_key_value_metadata(KeyValue::new(
                format!("{NUMERIC_PROPERTY_PREFIX}{}", field.name()),
                String::new(),
            ));
        }
        for batch in batches {
            let (_, mut columns, _) = batch?.into_parts();
            for (index, field) in numeric_fields.clone() {
                columns[index] = convert_from_numerics(&columns[index], field.data_type())?;
            }
            writer.write(&RecordBatch::try_new(schema.clone(), columns)?)?;
        }
        Ok(writer)
    }
}

/// Any type that is not listed keeps its text.
fn get_arrow_type(column: &Column) -> DataType {
    // A numeric's modifier is 4 + (precision << 16 | scale).
    let (precision, scale) = ((column.type_modifier() - 4) >> 16, (column.type_modifier() - 4) as i8);
    match *column.type_() {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC if (1..=DECIMAL128_MAX_PRECISION.into()).contains(&precision) => {
            DataType::Decimal128(precision as u8, scale)
        }
        Type::NUMERIC => build_numeric_type(),
        Type::BYTEA => DataType::Binary,
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => DataType::Utf8,
    }
}

fn decode_bytea(texts: &StringArray) -> Result<ArrayRef> {
    let values =
        texts.iter().map(|text| text.map(|text| hex::decode(text.trim_start_matches("\\x"))).transpose());
    Ok(Arc::new(values.collect::<Result<BinaryArray, _>>()?))
}

/// Arrow parses neither `24:00:00` nor a year outside 1 to 9999. Returns a text that it parses, and the days to add.
fn shift_into_range(text: &str) -> (Cow<'_, str>, i64) {
    if text == "24:00:00" {
        return ("00:00:00".into(), 1);
    }
    let is_bc = text.ends_with(" BC");
    let parts = text.trim_end_matches(" BC").split_once('-');
    match parts.and_then(|(year, rest)| Some((year.parse::<i64>().ok()?, rest))) {
        Some((year, rest)) if is_bc || year > 9999 => {
            let offset = if is_bc { 1 - year } else { year } - 2000;
            let shifted = format!("{}-{rest}", 2000 + offset.rem_euclid(CYCLE_YEARS));
            (shifted.into(), offset.div_euclid(CYCLE_YEARS) * CYCLE_DAYS)
        }
        _ => (text.into(), 0),
    }
}

fn parse_column(texts: &StringArray, data_type: &DataType) -> Result<ArrayRef> {
    let options = CastOptions { safe: false, ..CastOptions::default() };
    let units_per_day = match data_type {
        DataType::Binary => return decode_bytea(texts),
        DataType::Struct(_) => return Ok(convert_to_numerics(texts, data_type)?),
        DataType::Date32 => 1,
        DataType::Time64(_) | DataType::Timestamp(..) => MICROSECONDS_PER_DAY,
        _ => return Ok(cast_with_options(texts, data_type, &options)?),
    };
    let shifted = texts.iter().map(|text| text.map(shift_into_range).unzip());
    let (texts, offsets): (Vec<_>, Vec<_>) =
        shifted.map(|(text, days)| (text, days.unwrap_or(0) * units_per_day)).unzip();
    let values = cast_with_options(&StringArray::from_iter(texts), data_type, &options)?;
    let values = add(&cast_with_options(&values, &DataType::Int64, &options)?, &Int64Array::from(offsets))?;
    Ok(cast_with_options(&values, data_type, &options)?)
}

impl<'a> ParquetWriter<'a> {
    pub fn new(output: Output<'a>) -> Self {
        Self {
            output: Some(output),
            writer: None,
            spool: None,
            schema: Arc::new(Schema::empty()),
            builders: Vec::new(),
        }
    }

    fn write_batch(&mut self) -> Result<()> {
        let arrays = self.builders.iter_mut().zip(self.schema.fields()).map(|(builder, field)| {
            parse_column(&builder.finish(), field.data_type())
                .with_context(|| format!("cannot write column \"{}\" as Parquet", field.name()))
        });
        let arrays = arrays.collect::<Result<Vec<ArrayRef>>>()?;
        let build_batch = || RecordBatch::try_new(self.schema.clone(), arrays);
        if let Some(spool) = &mut self.spool {
            return spool.append_batch(&build_batch()?);
        }
        let writer = self.writer.as_mut().context("the statement has no result to write as Parquet")?;
        Ok(writer.write(&build_batch()?)?)
    }
}

impl ResultWriter for ParquetWriter<'_> {
    fn needs_types(&self) -> bool {
        true
    }

    fn set_types(&mut self, columns: &[Column]) {
        let fields = columns.iter().map(|column| Field::new(column.name(), get_arrow_type(column), true));
        self.schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    }

    fn write_header(&mut self, names: &[&str]) -> Result<()> {
        check_distinct_names(names)?;
        ensure!(self.writer.is_none() && self.spool.is_none(), "a Parquet file holds only one result");
        let numeric_indexes = (0..self.schema.fields().len())
            .filter(|&index| is_numeric_type(self.schema.field(index).data_type()));
        let extents = Vec::from_iter(numeric_indexes.map(|index| (index, NumericExtent::default())));
        if let Some(output) = self.output.take_if(|_| extents.is_empty()) {
            self.writer = Some(create_writer(output, self.schema.clone())?);
        } else {
            let file = tempfile::tempfile().context("cannot create a temporary file for the result")?;
            self.spool = Some(Spool { file: StreamWriter::try_new_buffered(file, &self.schema)?, extents });
        }
        self.builders.resize_with(names.len(), StringBuilder::new);
        Ok(())
    }

    fn write_row(&mut self, values: &[Option<&str>]) -> Result<()> {
        self.builders.iter_mut().zip(values).for_each(|(builder, value)| builder.append_option(*value));
        match self.builders.first() {
            Some(builder) if builder.len() == BATCH_ROWS => self.write_batch(),
            _ => Ok(()),
        }
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.write_batch()?;
        if let Some((spool, output)) = self.spool.zip(self.output) {
            self.writer = Some(spool.copy_rows(output)?);
        }
        self.writer.map_or(Ok(()), |writer| Ok(writer.into_inner()?.flush()?))
    }
}
