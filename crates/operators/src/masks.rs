//! Selects the rows and columns of one batch for each subscriber of a fan-out stage.

use arrow::array::AsArray;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::Int64Type;
use plimsoll_expr::pack_bits;
use plimsoll_page::{CodedBatch, CodedColumn, Codes, Mapping, vectorize};
use plimsoll_protocol::sharing::{MaskTest, Subscription};

/// The rows that pass a test.
enum Selection {
    None,
    Some(BooleanBuffer),
    All,
}

enum MaskValues {
    Narrow(ScalarBuffer<u32>),
    Wide(ScalarBuffer<i64>),
}

/// The masks of one column. NULL and unselected rows have arbitrary values.
struct Masks {
    values: MaskValues,
    /// The bits that any mask has, and those that all have.
    any_bits: i64,
    all_bits: i64,
}

pub struct MaskedBatch {
    batch: CodedBatch,
    /// By column, once it has been tested.
    masks: Vec<Option<Masks>>,
}

impl MaskedBatch {
    pub fn new(batch: CodedBatch) -> Self {
        Self { masks: batch.columns.iter().map(|_| None).collect(), batch }
    }

    /// Returns `None` if `subscription` takes no row.
    pub fn select_rows(&mut self, subscription: &Subscription) -> Option<CodedBatch> {
        let required = self.apply_tests(&subscription.required);
        let excluded = if subscription.excluded.is_empty() {
            Selection::None
        } else {
            self.apply_tests(&subscription.excluded)
        };
        let rows = match (required, excluded) {
            (Selection::None, _) | (_, Selection::All) => return None,
            (Selection::All, Selection::None) => {
                return Some(self.batch.select_columns(&subscription.columns));
            }
            (Selection::Some(required), Selection::None) => required,
            (Selection::All, Selection::Some(excluded)) => !&excluded,
            (Selection::Some(required), Selection::Some(excluded)) => &required & &!&excluded,
        };
        let batch = self.batch.select_columns(&subscription.columns).retain_rows(&rows);
        Some(batch).filter(|batch| batch.count_selected_rows() > 0)
    }

    fn apply_tests(&mut self, tests: &[MaskTest]) -> Selection {
        let mut selected: Option<BooleanBuffer> = None;
        for &MaskTest { column, bits } in tests {
            let values = &self.batch.columns[column];
            let masks = self.masks[column].get_or_insert_with(|| Masks::new(values));
            if masks.any_bits & bits != bits {
                return Selection::None;
            }
            let passing = (masks.all_bits & bits != bits).then(|| masks.test_bits(bits));
            for rows in passing.into_iter().chain(values.get_nulls().map(|nulls| nulls.into_inner())) {
                selected = Some(selected.map_or(rows.clone(), |selected| &selected & &rows));
            }
        }
        selected.map_or(Selection::All, Selection::Some)
    }
}

impl Masks {
    fn new(column: &CodedColumn) -> Self {
        if let Some(Codes { codes, mapping: Mapping::Linear { base: 0, step: 1, .. }, .. }) =
            column.as_codes()
        {
            let (any, all) =
                vectorize!(codes.iter().fold((0, u32::MAX), |(any, all), mask| (any | mask, all & mask)));
            return Self {
                values: MaskValues::Narrow(codes.clone()),
                any_bits: any.into(),
                all_bits: all.into(),
            };
        }
        let masks = column.to_array().as_primitive::<Int64Type>().values().clone();
        let (any_bits, all_bits) =
            vectorize!(masks.iter().fold((0, -1), |(any, all), mask| (any | mask, all & mask)));
        Self { values: MaskValues::Wide(masks), any_bits, all_bits }
    }

    /// `any_bits` must include `bits`.
    fn test_bits(&self, bits: i64) -> BooleanBuffer {
        match &self.values {
            MaskValues::Narrow(masks) => {
                let bits = bits as u32;
                vectorize!(pack_bits(
                    masks,
                    masks,
                    #[inline(always)]
                    move |mask, _| mask & bits == bits
                ))
            }
            MaskValues::Wide(masks) => vectorize!(pack_bits(
                masks,
                masks,
                #[inline(always)]
                move |mask, _| mask & bits == bits
            )),
        }
    }
}
