//! `LIMIT`, and literal rows.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use plimsoll_expr::build_array;
use plimsoll_page::Batch;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail};

use crate::pipeline::{Operator, Output, Source, Step};

/// Fails with `OutputClosed` once it has emitted its last row.
pub struct Limit {
    start: u64,
    end: u64,
    seen_row_count: AtomicU64,
}

impl Limit {
    pub fn new(offset: u64, count: Option<u64>) -> Self {
        Self {
            start: offset,
            end: count.map_or(u64::MAX, |count| offset.saturating_add(count)),
            seen_row_count: AtomicU64::new(0),
        }
    }
}

impl Operator for Limit {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let row_count = batch.row_count as u64;
        let position = self.seen_row_count.fetch_add(row_count, Relaxed);
        let get_index = |bound: u64| bound.saturating_sub(position).min(row_count) as usize;
        output.emit(batch.slice(get_index(self.start)..get_index(self.end)))?;
        if position + row_count >= self.end {
            bail!(OutputClosed, "LIMIT has all its rows");
        }
        Ok(())
    }
}

/// Literal rows.
pub struct Values {
    batches: Vec<Batch>,
}

impl Values {
    pub fn new(rows: &[Vec<Scalar>], types: &[DataType]) -> Result<Self> {
        let columns = types.iter().enumerate().map(|(column, data_type)| {
            build_array(&rows.iter().map(|row| row[column].clone()).collect::<Vec<_>>(), data_type)
        });
        Ok(Self { batches: Batch::new(columns.collect::<Result<_>>()?, rows.len()).split_to_limits() })
    }
}

impl Source for Values {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if output.get_lane() == 0 {
            self.batches.iter().try_for_each(|batch| output.emit(batch.clone()))?;
        }
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.batches.iter().map(Batch::bound_row_bytes).max().unwrap_or(0)
    }
}
