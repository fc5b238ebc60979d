//! The rows of a result, and a position among them. Those of a saved result take no memory while nobody reads them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plimsoll_budget::{Account, Charge};
use plimsoll_expr::{NumericExtent, convert_from_numerics};
use plimsoll_pgformat::convert_to_text;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::is_numeric_type;
use plimsoll_store::{Manifest, ResultReader, decode_inline_result};

use crate::Service;
use crate::delivery_status::DeliveryGuard;
use crate::result_reads::ResultReadGuard;

/// A larger saved result is evictable.
const MAX_RESIDENT_RESULT_BYTES: u64 = 16 << 10;

pub struct RowStream {
    pub schema: SchemaRef,
    pub(crate) source: RowSource,
    /// The indexes of the rows that have not been taken.
    remaining_rows: Range<u64>,
    /// What cannot be evicted, other than the schema.
    pub(crate) resident_bytes: usize,
    pub(crate) charge: Option<Arc<Charge>>,
    /// Moves to the delivery that takes the last row.
    pub(crate) delivery_guard: Option<Arc<DeliveryGuard>>,
    /// Exists instead of `delivery_guard` for any later delivery, until the last row is taken.
    pub(crate) result_read: Option<Arc<ResultReadGuard>>,
}

#[derive(Clone)]
pub(crate) enum RowSource {
    Memory(Arc<[RecordBatch]>),
    Saved(Arc<ResultReader>),
}

impl RowSource {
    /// Returns a prefix of `rows` as slices of batches, and the value that keeps their memory reserved.
    pub async fn read_rows(&self, rows: Range<u64>) -> Result<(Vec<RecordBatch>, impl Send + Sync + use<>)> {
        let (mut first_row, batches, part) = match self {
            Self::Memory(batches) => (0, batches.clone(), None),
            Self::Saved(reader) => {
                let part = reader.read_part(rows.start).await?;
                (part.first_row, part.decode_batches()?, Some(part))
            }
        };
        let slices = batches.iter().filter_map(|batch| {
            let batch_rows = first_row..first_row + batch.num_rows() as u64;
            first_row = batch_rows.end;
            let (start, end) = (rows.start.max(batch_rows.start), rows.end.min(batch_rows.end));
            (start < end).then(|| batch.slice((start - batch_rows.start) as usize, (end - start) as usize))
        });
        Ok((slices.collect(), part))
    }

    /// Starts to load the part that has the row at `row_index`, if there is one.
    pub fn prefetch_row(&self, row_index: u64) {
        if let Self::Saved(reader) = self {
            reader.prefetch_part(row_index);
        }
    }
}

fn count_rows(batches: &[RecordBatch]) -> u64 {
    batches.iter().map(|batch| batch.num_rows() as u64).sum()
}

pub(crate) fn has_numeric_column(schema: &Schema) -> bool {
    schema.fields().iter().any(|field| is_numeric_type(field.data_type()))
}

impl RowStream {
    /// Verifies every part before it returns.
    pub(crate) async fn read_result(service: &Service, manifest: Arc<Manifest>) -> Result<Self> {
        let is_inline = manifest.parts.iter().all(|part| part.inline_content.is_some());
        if is_inline && manifest.get_byte_count() <= MAX_RESIDENT_RESULT_BYTES {
            return Self::from_inline_result(&manifest);
        }
        let reader = service.store.open_result(&manifest, &service.memory.result_parts).await?;
        Ok(Self {
            schema: manifest.schema.clone(),
            remaining_rows: 0..manifest.get_row_count(),
            resident_bytes: reader.get_resident_bytes(),
            source: RowSource::Saved(reader),
            charge: None,
            delivery_guard: None,
            result_read: None,
        })
    }

    pub(crate) fn from_inline_result(manifest: &Manifest) -> Result<Self> {
        let rows = Self::from_batches(manifest.schema.clone(), decode_inline_result(manifest)?);
        // All columns of a part share one buffer.
        Ok(Self { resident_bytes: manifest.get_byte_count() as usize, ..rows })
    }

    pub fn from_batches(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self {
            schema,
            remaining_rows: 0..count_rows(&batches),
            resident_bytes: batches.iter().map(RecordBatch::get_array_memory_size).sum(),
            source: RowSource::Memory(batches.into()),
            charge: None,
            delivery_guard: None,
            result_read: None,
        }
    }

    pub fn from_text_columns(columns: Vec<(&str, Vec<&str>)>) -> Result<Self> {
        let columns =
            columns.into_iter().map(|(name, values)| (name, Arc::new(StringArray::from(values)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(columns)?;
        Ok(Self::from_batches(batch.schema(), vec![batch]))
    }

    /// Charges `account` for as long as these rows, or a delivery of them, exist.
    pub(crate) fn charge_account(self, account: &Account) -> Result<Self> {
        let charge = account.charge_bytes(self.resident_bytes + self.schema.fields().size())?;
        Ok(Self { charge: Some(Arc::new(charge)), ..self })
    }

    pub(crate) fn count_remaining_rows(&self) -> u64 {
        self.remaining_rows.end - self.remaining_rows.start
    }

    /// Moves past the next `row_limit` rows, or all that remain, and returns their indexes.
    pub fn take_rows(&mut self, row_limit: Option<u64>) -> Range<u64> {
        let Range { start, end } = self.remaining_rows;
        self.remaining_rows.start = end.min(start.saturating_add(row_limit.unwrap_or(u64::MAX)));
        self.result_read.take_if(|_| self.remaining_rows.is_empty());
        start..self.remaining_rows.start
    }

    /// Returns `None` while rows remain.
    pub(crate) fn take_delivery_guard(&mut self) -> Option<Arc<DeliveryGuard>> {
        self.delivery_guard.take_if(|_| self.remaining_rows.is_empty())
    }

    /// Gives each per-value `numeric` in `schema` the decimal type that `choose_type` returns for its values, if any.
    pub async fn choose_decimal_types(
        &mut self,
        choose_type: fn(NumericExtent, &DataType) -> DataType,
    ) -> Result<()> {
        if !has_numeric_column(&self.schema) {
            return Ok(());
        }
        let (fields, mut rows) = (self.schema.fields(), self.remaining_rows.clone());
        let mut extents = Vec::from_iter(
            fields.iter().map(|field| is_numeric_type(field.data_type()).then(NumericExtent::default)),
        );
        while !rows.is_empty() {
            let (batches, _part) = self.source.read_rows(rows.clone()).await?;
            rows.start += count_rows(&batches);
            self.source.prefetch_row(rows.start);
            for batch in batches {
                for (extent, column) in extents.iter_mut().zip(batch.columns()) {
                    *extent = extent.map(|extent| extent.include_array(column));
                }
            }
            tokio::task::yield_now().await;
        }
        let fields = fields.iter().zip(extents).map(|(field, extent)| {
            match extent.map(|extent| choose_type(extent, field.data_type())).filter(DataType::is_decimal) {
                Some(decimal_type) => Arc::new(field.as_ref().clone().with_data_type(decimal_type)),
                None => field.clone(),
            }
        });
        self.schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Ok(())
    }

    /// The stream holds a part between batches, so its consumer must not wait for a client.
    /// A column whose type in `schema` is text, or a `numeric` whose type there is a decimal, is converted to that.
    pub(crate) fn into_batches(self) -> BoxStream<'static, Result<RecordBatch>> {
        let read_part = async |mut rows: Self| {
            if rows.remaining_rows.is_empty() {
                return Result::<_>::Ok(None);
            }
            let (batches, part) = rows.source.read_rows(rows.remaining_rows.clone()).await?;
            rows.take_rows(Some(count_rows(&batches)));
            rows.source.prefetch_row(rows.remaining_rows.start);
            let schema = rows.schema.clone();
            let apply_schema = move |batch: RecordBatch| {
                let _part = &part;
                let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
                    match (column.data_type(), field.data_type()) {
                        (source, target) if source == target => Ok(column.clone()),
                        (_, DataType::Utf8View) => convert_to_text(column),
                        (_, decimal_type) => convert_from_numerics(column, decimal_type),
                    }
                });
                Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
            };
            Ok(Some((stream::iter(batches).map(apply_schema), rows)))
        };
        stream::try_unfold(self, read_part).try_flatten().boxed()
    }
}
