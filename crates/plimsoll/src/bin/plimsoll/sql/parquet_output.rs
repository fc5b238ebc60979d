//! Writes a result as Parquet, by parsing each value's text as the type of its column.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayBuilder, ArrayRef, BinaryArray, RecordBatch, StringArray, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use tokio_postgres::Column;
use tokio_postgres::types::Type;

use super::output::{Output, ResultWriter, check_distinct_names};

const BATCH_ROWS: usize = 8_192;

pub struct ParquetWriter<'a> {
    output: Option<Output<'a>>,
    writer: Option<ArrowWriter<Output<'a>>>,
    schema: SchemaRef,
    builders: Vec<StringBuilder>,
}

/// Any type that is not listed, and a numeric without a declared scale, keeps its text.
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

impl<'a> ParquetWriter<'a> {
    pub fn new(output: Output<'a>) -> Self {
        Self { output: Some(output), writer: None, schema: Arc::new(Schema::empty()), builders: Vec::new() }
    }

    fn write_batch(&mut self) -> Result<()> {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        let arrays = self.builders.iter_mut().zip(self.schema.fields()).map(|(builder, field)| {
            let texts = builder.finish();
            if field.data_type() == &DataType::Binary {
                return decode_bytea(&texts);
            }
            cast_with_options(&texts, field.data_type(), &options)
                .with_context(|| format!("cannot write column \"{}\" as Parquet", field.name()))
        });
        let arrays = arrays.collect::<Result<Vec<ArrayRef>>>()?;
        let writer = self.writer.as_mut().context("the statement has no result to write as Parquet")?;
        Ok(writer.write(&RecordBatch::try_new(self.schema.clone(), arrays)?)?)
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
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let output = self.output.take().context("a Parquet file holds only one result")?;
        self.writer = Some(ArrowWriter::try_new(output, self.schema.clone(), Some(properties))?);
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
        self.writer.map_or(Ok(()), |writer| Ok(writer.into_inner()?.flush()?))
    }
}
