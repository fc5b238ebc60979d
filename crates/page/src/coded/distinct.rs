//! Finds rows that are cheaply known to be equal, so that a function of them is computed once.

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use super::kernels::{blend_codes, gather_bits};
use super::{CodedBatch, CodedColumn, Codes};
use crate::list_run_indexes;

/// Computing a function of entries pays if there are at least this many rows for each.
const MIN_ROWS_PER_ENTRY: usize = 2;

/// The *entries* that stand for the rows of a batch. Some may belong only to unselected rows, or to none.
pub struct DistinctRows {
    /// It has no selection.
    pub entries: CodedBatch,
    /// By row, its entry. `None` if each row is its own.
    indexes: Option<ScalarBuffer<u32>>,
}

impl Codes {
    /// Whether a function of all possible codes is cheaper than one of `row_count` rows.
    pub fn has_few_entries(&self, row_count: usize) -> bool {
        (self.max_code as usize) < row_count / MIN_ROWS_PER_ENTRY
    }

    /// Returns [`Self::list_entries`], followed by NULL if a row is NULL, and the index of each row in those.
    pub fn split_entries(&self) -> (ArrayRef, ScalarBuffer<u32>) {
        let Some(nulls) = &self.nulls else { return (self.list_entries(), self.codes.clone()) };
        let null_index = self.max_code + 1;
        let validity =
            BooleanBuffer::collect_bool(null_index as usize + 1, |index| index != null_index as usize);
        let entries =
            self.replace_codes(Vec::from_iter((0..null_index).chain([0])), Some(NullBuffer::new(validity)));
        (
            entries.to_array(),
            blend_codes(nulls.inner(), &self.codes, &vec![null_index; self.codes.len()]).into(),
        )
    }
}

impl DistinctRows {
    /// Takes the possible codes of a single column or the runs of equal rows, whichever are fewer.
    /// `batch` must have a row and a column.
    pub fn new(batch: &CodedBatch) -> Self {
        let run_starts =
            batch.columns.iter().map(CodedColumn::find_run_starts).reduce(|left, right| &left | &right);
        let run_starts = run_starts.expect("the batch has a column");
        let run_count = run_starts.count_set_bits();
        if let [CodedColumn::Codes(codes)] = &batch.columns[..]
            && codes.has_few_entries(batch.row_count)
            && (codes.max_code as usize) < run_count
        {
            let (entries, indexes) = codes.split_entries();
            let entry_count = entries.len();
            return Self {
                entries: CodedBatch::new(vec![CodedColumn::Array(entries)], entry_count),
                indexes: Some(indexes),
            };
        }
        if run_count > batch.row_count / 4 * 3 {
            return Self { entries: CodedBatch::new(batch.columns.clone(), batch.row_count), indexes: None };
        }
        Self {
            entries: CodedBatch::new(CodedColumn::filter_columns(&batch.columns, &run_starts), run_count),
            indexes: Some(list_run_indexes(&run_starts).into_parts().1),
        }
    }

    /// Gives each row the bit of its entry.
    pub fn repeat_bits(&self, bits: BooleanBuffer) -> BooleanBuffer {
        match &self.indexes {
            None => bits,
            Some(indexes) if bits.count_set_bits() == bits.len() => BooleanBuffer::new_set(indexes.len()),
            Some(indexes) => gather_bits(&bits, indexes),
        }
    }

    /// Gives each row the code of its entry.
    pub fn repeat_codes(&self, codes: &ScalarBuffer<u32>) -> ScalarBuffer<u32> {
        self.indexes.as_ref().map_or(codes.clone(), |indexes| super::gather_codes(codes, indexes).into())
    }

    /// Gives each row the value of its entry.
    pub fn repeat_values(&self, column: CodedColumn) -> CodedColumn {
        match &self.indexes {
            None => column,
            Some(indexes) => column.look_up_rows(indexes),
        }
    }
}
