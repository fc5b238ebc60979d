//! A join specification in a form that does not depend on which side is hashed.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int8Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Int8Type};
use plimsoll_expr::CompiledExpr;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, Strings, get_decoded_width, hash_rows};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{JoinColumn, JoinKey, JoinSpec, RowOutput};

use super::sharing::SharedJoin;
use crate::pipeline::Output;

/// Indexes of [`JoinPlan::sides`], named after their roles in the query plan.
pub const PROBE: usize = 0;
pub const BUILD: usize = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SideColumn {
    pub side: usize,
    pub column: usize,
}

pub struct Side {
    /// The types of stored rows, which for a tracked side end with the `Int8` match column.
    pub types: Vec<DataType>,
    pub keys: Vec<usize>,
    /// The keys for which NULL matches nothing.
    strict_keys: Vec<usize>,
    pub rows: RowOutput,
}

/// The condition that a candidate pair must still pass.
pub struct Condition {
    pub predicate: CompiledExpr,
    pub inputs: Vec<SideColumn>,
    pub reads_strings: bool,
    /// The leading keys that `predicate` compares.
    pub key_count: usize,
    pub has_residual: bool,
}

/// What a join does with the rows of a side that it hashes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowUse {
    /// It asks only whether a key exists, so one row for each key is enough.
    Existence,
    Read,
    Tracked,
}

pub struct JoinPlan {
    pub sides: [Side; 2],
    /// Whether the last key is an integer of at most 64 bits, which equal hashes and equal other keys prove equal.
    pub is_last_key_in_hash: bool,
    pub condition: Option<Condition>,
    pub emits_pairs: bool,
    /// `None` is the mark.
    pub output: Vec<Option<SideColumn>>,
    pub shared: Option<SharedJoin>,
}

impl Side {
    pub fn is_tracked(&self) -> bool {
        self.rows != RowOutput::None
    }

    pub fn get_input_types(&self) -> &[DataType] {
        &self.types[..self.types.len() - usize::from(self.is_tracked())]
    }

    pub fn hash_keys(&self, batch: &Batch) -> Vec<u64> {
        hash_rows(self.keys.iter().map(|&column| &batch.columns[column]), batch.row_count)
    }

    /// Returns which rows have a key that can match, unless all do.
    pub fn get_key_validity(&self, batch: &Batch) -> Option<NullBuffer> {
        self.combine_key_nulls(|column| batch.columns[column].logical_nulls())
    }

    /// Like [`Self::get_key_validity`], given the NULLs of each column.
    pub fn combine_key_nulls(&self, get_nulls: impl Fn(usize) -> Option<NullBuffer>) -> Option<NullBuffer> {
        let nulls = self.strict_keys.iter().map(|&column| get_nulls(column));
        nulls
            .fold(None, |all, nulls| NullBuffer::union(all.as_ref(), nulls.as_ref()))
            .filter(|nulls| nulls.null_count() > 0)
    }

    /// Converts input rows to stored rows.
    pub fn add_match_column(&self, mut batch: Batch) -> Batch {
        if self.is_tracked() {
            batch.columns.push(Arc::new(Int8Array::from(vec![0; batch.row_count])));
        }
        batch
    }
}

/// Whether values of `data_type` that are not NULL have equal hashes only if their bits are equal.
pub fn has_exact_hash(data_type: &DataType) -> bool {
    !data_type.is_floating() && get_decoded_width(data_type) <= 8
}

/// Returns the values of a match column: 1 for a row that has matched, and otherwise 0.
pub fn get_match_flags(column: &ArrayRef) -> &[i8] {
    column.as_primitive::<Int8Type>().values()
}

impl JoinPlan {
    pub fn new(spec: &JoinSpec, probe_types: &[DataType], build_types: &[DataType]) -> Result<Self> {
        let sides = [(PROBE, probe_types, spec.probe_rows), (BUILD, build_types, spec.build_rows)].map(
            |(side, types, rows)| {
                let keys =
                    spec.keys.iter().map(|key| ([key.probe_column, key.build_column][side], key.nulls_match));
                Side {
                    types: types
                        .iter()
                        .cloned()
                        .chain((rows != RowOutput::None).then_some(DataType::Int8))
                        .collect(),
                    keys: keys.clone().map(|(column, _)| column).collect(),
                    strict_keys: keys
                        .filter(|(_, nulls_match)| !nulls_match)
                        .map(|(column, _)| column)
                        .collect(),
                    rows,
                }
            },
        );
        let is_last_key_in_hash = spec.keys.split_last().is_some_and(|(last, others)| {
            let is_unrelated = |key: &JoinKey| {
                key.probe_column != last.probe_column && key.build_column != last.build_column
            };
            !last.nulls_match
                && has_exact_hash(&probe_types[last.probe_column])
                && others.iter().all(is_unrelated)
        });
        let output = spec.output.iter().map(|column| match *column {
            JoinColumn::Probe(column) => Some(SideColumn { side: PROBE, column }),
            JoinColumn::Build(column) => Some(SideColumn { side: BUILD, column }),
            JoinColumn::Mark => None,
        });
        Ok(Self {
            condition: compile_condition(
                spec,
                is_last_key_in_hash,
                &[probe_types, build_types].concat(),
                probe_types.len(),
            )?,
            sides,
            is_last_key_in_hash,
            emits_pairs: spec.emits_pairs,
            output: output.collect(),
            shared: spec.sharing.as_deref().cloned().map(SharedJoin::new),
        })
    }

    pub fn get_row_use(&self, hashed_side: usize) -> RowUse {
        match (self.sides[hashed_side].is_tracked(), self.emits_pairs || self.condition.is_some()) {
            (true, _) => RowUse::Tracked,
            (false, true) => RowUse::Read,
            (false, false) => RowUse::Existence,
        }
    }

    pub fn emits_unmatched_rows(&self, side: usize) -> bool {
        matches!(self.sides[side].rows, RowOutput::Unmatched | RowOutput::Marked)
    }

    /// Returns whether a row of a tracked side is emitted, given its final match flag.
    pub fn is_row_emitted(&self, side: usize, is_matched: bool) -> bool {
        let rows = self.sides[side].rows;
        rows == RowOutput::Marked || is_matched == (rows == RowOutput::Matched)
    }

    /// Emits what the join owes for stored rows of `side` whose match flags are final.
    pub fn emit_rows(&self, side: usize, batch: &Batch, output: &mut dyn Output) -> Result<()> {
        self.emit_selected_rows(side, batch, None, output)
    }

    /// Like [`Self::emit_rows`], but only for the rows in `selection`, if it is given.
    pub fn emit_selected_rows(
        &self,
        side: usize,
        batch: &Batch,
        selection: Option<&BooleanBuffer>,
        output: &mut dyn Output,
    ) -> Result<()> {
        if !self.sides[side].is_tracked() {
            return Ok(());
        }
        let flags = get_match_flags(&batch.columns[batch.columns.len() - 1]);
        let [unmatched_bits, matched_bits] =
            [false, true].map(|flag| u8::MAX * u8::from(self.is_row_emitted(side, flag)));
        let select_rows = |flags: [i8; 8]| {
            // The product has the lowest bit of each byte in its top byte.
            let bits =
                (u64::from_le_bytes(bytemuck::cast(flags)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
            bits & matched_bits | !bits & unmatched_bits
        };
        let (groups, tail) = flags.as_chunks();
        let groups =
            groups.iter().copied().chain([std::array::from_fn(|row| tail.get(row).copied().unwrap_or(0))]);
        let mask = BooleanBuffer::new(Vec::from_iter(groups.map(select_rows)).into(), 0, flags.len());
        let mask = selection.map_or(mask.clone(), |selection| &mask & selection);
        let batch = batch.filter_rows(&BooleanArray::new(mask, None))?;
        // The NULLs of the other side may be much wider than these rows.
        let null_columns = self.output.iter().flatten().filter(|column| column.side != side);
        let null_bytes: usize =
            null_columns.map(|column| get_decoded_width(&self.sides[column.side].types[column.column])).sum();
        let slice_row_count = (MAX_BATCH_BYTES / null_bytes.max(1)).max(1);
        (0..batch.row_count).step_by(slice_row_count).try_for_each(|start| {
            self.emit_padded_rows(
                side,
                &batch.slice(start..batch.row_count.min(start + slice_row_count)),
                output,
            )
        })
    }

    fn emit_padded_rows(&self, side: usize, batch: &Batch, output: &mut dyn Output) -> Result<()> {
        let columns = self.output.iter().map(|column| match column {
            Some(column) if column.side == side => batch.columns[column.column].clone(),
            Some(column) => new_null_array(&self.sides[column.side].types[column.column], batch.row_count),
            None => {
                let flags = get_match_flags(&batch.columns[batch.columns.len() - 1]);
                Arc::new(BooleanArray::new(
                    BooleanBuffer::collect_bool(flags.len(), |row| flags[row] != 0),
                    None,
                ))
            }
        });
        Batch::new(columns.collect(), batch.row_count)
            .split_to_limits()
            .into_iter()
            .try_for_each(|batch| output.emit(batch))
    }
}

/// Combines the key equalities that hashes do not prove with the residual, over only the columns they use.
fn compile_condition(
    spec: &JoinSpec,
    is_last_key_in_hash: bool,
    types: &[DataType],
    probe_column_count: usize,
) -> Result<Option<Condition>> {
    let build_boolean = |function, arguments| Expr::build_call(function, arguments, DataType::Boolean);
    let key_count = spec.keys.len() - usize::from(is_last_key_in_hash);
    let equalities = spec.keys[..key_count].iter().map(|key| {
        let function = if key.nulls_match { Function::IsNotDistinctFrom } else { Function::Equal };
        build_boolean(
            function,
            vec![Expr::Column(key.probe_column), Expr::Column(probe_column_count + key.build_column)],
        )
    });
    // One call for each key would nest too deeply for a thread's stack.
    let equality = match Vec::from_iter(equalities) {
        equalities if equalities.len() > 1 => Some(build_boolean(Function::And, equalities)),
        mut equalities => equalities.pop(),
    };
    let predicate = match (equality, spec.residual.clone()) {
        // The residual may fail, so it must not see a pair that only shares a hash.
        (Some(equality), Some(residual)) => {
            let otherwise = Expr::Literal(Scalar::Boolean(false), DataType::Boolean);
            build_boolean(Function::Case, vec![equality, residual, otherwise])
        }
        (Some(predicate), None) | (None, Some(predicate)) => predicate,
        (None, None) => return Ok(None),
    };
    let mut columns = Vec::new();
    predicate.visit_columns(&mut |column| columns.push(column));
    columns.sort_unstable();
    columns.dedup();
    let predicate =
        predicate.replace_columns(&|column| Expr::Column(columns.partition_point(|&other| other < column)));
    let input_types: Vec<_> = columns.iter().map(|&column| types[column].clone()).collect();
    let inputs = columns.iter().map(|&column| match column.checked_sub(probe_column_count) {
        Some(column) => SideColumn { side: BUILD, column },
        None => SideColumn { side: PROBE, column },
    });
    Ok(Some(Condition {
        predicate: CompiledExpr::compile(&predicate, &input_types)?,
        reads_strings: input_types.iter().any(Strings::is_string_type),
        inputs: inputs.collect(),
        key_count,
        has_residual: spec.residual.is_some(),
    }))
}
