//! Divides the rows of a fill among the writers of its segments.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::Int32Type;
use plimsoll_operators::pipeline::{Operator, Output};
use plimsoll_page::Batch;
use plimsoll_protocol::cache::piece::MAX_SEGMENT_FILE_COUNT;
use plimsoll_protocol::{Result, error};

use super::CacheWriter;

const FILE_INDEX_STRIDE: i32 = MAX_SEGMENT_FILE_COUNT as i32;

/// It takes the batches of a [`CacheWriter`], with file indexes that include the segment's index times the stride.
pub struct SegmentRouter {
    pub writers: Vec<Arc<CacheWriter>>,
}

impl Operator for SegmentRouter {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let file_column = self.writers[0].spec.columns.len();
        let files = batch.columns[file_column].as_primitive::<Int32Type>();
        let (min_index, max_index) =
            files.values().iter().fold((i32::MAX, 0), |(min, max), &index| (min.min(index), max.max(index)));
        for segment_index in min_index / FILE_INDEX_STRIDE..=max_index / FILE_INDEX_STRIDE {
            let writer = self.writers.get(segment_index as usize);
            let writer = writer.ok_or_else(|| error!(Internal, "a fill has no segment {segment_index}"))?;
            let mask = BooleanArray::from_unary(files, |index| index / FILE_INDEX_STRIDE == segment_index);
            let mut rows = match mask.true_count() {
                0 => continue,
                count if count == batch.row_count => batch.clone(),
                _ => batch.filter_rows(&mask)?,
            };
            let indexes = rows.columns[file_column].as_primitive::<Int32Type>();
            rows.columns[file_column] =
                Arc::new(indexes.unary::<_, Int32Type>(|index| index % FILE_INDEX_STRIDE));
            writer.push(rows, output)?;
        }
        Ok(())
    }

    fn get_extra_scratch_bytes(&self) -> usize {
        usize::from(self.writers.len() > 1) * plimsoll_page::MAX_BATCH_BYTES
    }
}
