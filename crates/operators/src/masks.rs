//! Selects the rows and columns of one batch for each subscriber of a fan-out stage.

use arrow::array::{Array, AsArray, BooleanArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use plimsoll_expr::pack_bits;
use plimsoll_page::{Batch, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::sharing::{MaskTest, Subscription};

/// The rows that pass a test.
enum Selection {
    None,
    Some(BooleanBuffer),
    All,
}

/// The bits that any mask of a column has, and those that all have. NULL rows have arbitrary values.
#[derive(Clone, Copy)]
struct MaskSummary {
    any_bits: i64,
    all_bits: i64,
}

pub struct MaskedBatch {
    batch: Batch,
    /// By column, once it has been tested.
    summaries: Vec<Option<MaskSummary>>,
}

impl MaskedBatch {
    pub fn new(batch: Batch) -> Self {
        Self { summaries: vec![None; batch.columns.len()], batch }
    }

    /// Returns `None` if `subscription` takes no row.
    pub fn select_rows(&mut self, subscription: &Subscription) -> Result<Option<Batch>> {
        let required = self.apply_tests(&subscription.required);
        let excluded = if subscription.excluded.is_empty() {
            Selection::None
        } else {
            self.apply_tests(&subscription.excluded)
        };
        let rows = match (required, excluded) {
            (Selection::None, _) | (_, Selection::All) => return Ok(None),
            (Selection::All, Selection::None) => {
                return Ok(Some(self.batch.select_columns(&subscription.columns)));
            }
            (Selection::Some(required), Selection::None) => required,
            (Selection::All, Selection::Some(excluded)) => !&excluded,
            (Selection::Some(required), Selection::Some(excluded)) => &required & &!&excluded,
        };
        let batch =
            self.batch.select_columns(&subscription.columns).filter_rows(&BooleanArray::new(rows, None))?;
        Ok(Some(batch).filter(|batch| batch.row_count > 0))
    }

    fn apply_tests(&mut self, tests: &[MaskTest]) -> Selection {
        let mut selected: Option<BooleanBuffer> = None;
        for &MaskTest { column, bits } in tests {
            let masks: &Int64Array = self.batch.columns[column].as_primitive();
            let summary = *self.summaries[column].get_or_insert_with(|| summarize_masks(masks.values()));
            if summary.any_bits & bits != bits {
                return Selection::None;
            }
            let passing = (summary.all_bits & bits != bits).then(|| test_masks(masks.values(), bits));
            for rows in passing.into_iter().chain(masks.nulls().map(|nulls| nulls.inner().clone())) {
                selected = Some(selected.map_or(rows.clone(), |selected| &selected & &rows));
            }
        }
        selected.map_or(Selection::All, Selection::Some)
    }
}

fn summarize_masks(masks: &[i64]) -> MaskSummary {
    let (any_bits, all_bits) =
        vectorize!(masks.iter().fold((0, -1), |(any, all), mask| (any | mask, all & mask)));
    MaskSummary { any_bits, all_bits }
}

fn test_masks(masks: &[i64], bits: i64) -> BooleanBuffer {
    vectorize!(pack_bits(
        masks,
        masks,
        #[inline(always)]
        |mask, _| mask & bits == bits
    ))
}
