//! AND, OR, CASE and COALESCE. An argument can fail only on the rows that need its value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{FilterBuilder, interleave};
use arrow::datatypes::DataType;
use plimsoll_page::{Column, Integer, match_physical_type};
use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::{Result, bail};

use crate::evaluator::{Input, Node, count_peak_row_bytes};
use crate::operand::Operand;
use crate::properties::is_cheap_and_infallible;

pub(crate) struct Conditional {
    function: Function,
    branches: Vec<Branch>,
}

struct Branch {
    node: Node,
    /// The columns that `node` reads, or `None` if evaluating every row is faster than selecting rows.
    selected_columns: Option<Vec<usize>>,
}

/// The values of a branch for the set bits of `rows`.
struct Selection {
    operand: Operand,
    rows: BooleanBuffer,
    /// If set, `operand` has a value for each set bit only. Otherwise it has one for each row.
    is_compact: bool,
}

impl Conditional {
    pub fn compile(
        function: &Function,
        arguments: &[Expr],
        data_type: &DataType,
        input_types: &[DataType],
    ) -> Result<Self> {
        if function == &Function::Case && arguments.len().is_multiple_of(2) {
            bail!(Internal, "CASE has {} arguments; the count must be odd", arguments.len());
        }
        let mut branches = Vec::with_capacity(arguments.len());
        for (index, argument) in arguments.iter().enumerate() {
            let is_condition = function == &Function::Case && index % 2 == 0 && index + 1 < arguments.len();
            let node = Node::compile(argument, input_types)?;
            let is_eager = is_cheap_and_infallible(argument, input_types);
            branches.push(Branch {
                node: node.convert(if is_condition { &DataType::Boolean } else { data_type })?,
                selected_columns: (!is_eager).then(|| list_columns(argument)),
            });
        }
        Ok(Self { function: function.clone(), branches })
    }

    pub fn count_peak_row_bytes(&self) -> usize {
        let selected_columns = self.branches.iter().filter_map(|branch| branch.selected_columns.as_ref());
        let selection_bytes = size_of::<i128>() * selected_columns.map(Vec::len).max().unwrap_or(0);
        selection_bytes + count_peak_row_bytes(self.branches.iter().map(|branch| &branch.node))
    }

    pub fn evaluate(&self, input: &Input, data_type: &DataType) -> Result<ArrayRef> {
        match self.function {
            Function::And => self.evaluate_logic(input, false),
            Function::Or => self.evaluate_logic(input, true),
            Function::Case => merge_selections(self.select_cases(input)?, input.row_count, data_type),
            _ => merge_selections(self.select_first_valid(input)?, input.row_count, data_type),
        }
    }

    /// A row is decided by its first argument that equals `deciding_value`.
    fn evaluate_logic(&self, input: &Input, deciding_value: bool) -> Result<ArrayRef> {
        let mut undecided = BooleanBuffer::new_set(input.row_count);
        let mut validity: Option<BooleanBuffer> = None;
        for branch in &self.branches {
            let Some(selection) = branch.evaluate(input, &undecided)? else { break };
            undecided = &undecided ^ &selection.find_boolean(deciding_value);
            if selection.operand.array.null_count() > 0 {
                let valid_rows = selection.find_valid();
                validity = Some(validity.map_or(valid_rows.clone(), |validity| &validity & &valid_rows));
            }
        }
        let nulls = validity.map(|validity| NullBuffer::new(&validity | &!&undecided));
        Ok(Arc::new(BooleanArray::new(if deciding_value { !&undecided } else { undecided }, nulls)))
    }

    fn select_cases(&self, input: &Input) -> Result<Vec<Selection>> {
        let mut remaining = BooleanBuffer::new_set(input.row_count);
        let mut selections = Vec::new();
        for pair in self.branches.chunks(2) {
            let Some(first) = pair[0].evaluate(input, &remaining)? else { break };
            match pair.get(1) {
                None => selections.push(first),
                Some(value) => {
                    let matched = first.find_boolean(true);
                    selections.extend(value.evaluate(input, &matched)?);
                    remaining = &remaining ^ &matched;
                }
            }
        }
        Ok(selections)
    }

    fn select_first_valid(&self, input: &Input) -> Result<Vec<Selection>> {
        let mut remaining = BooleanBuffer::new_set(input.row_count);
        let mut selections = Vec::new();
        for branch in &self.branches {
            let Some(selection) = branch.evaluate(input, &remaining)? else { break };
            remaining = &remaining ^ &selection.find_valid();
            selections.push(selection);
        }
        Ok(selections)
    }
}

fn list_columns(expr: &Expr) -> Vec<usize> {
    let mut columns = Vec::new();
    expr.visit_columns(&mut |index| columns.push(index));
    columns.sort_unstable();
    columns.dedup();
    columns
}

impl Branch {
    /// Returns `None` if no bit of `rows` is set.
    fn evaluate(&self, input: &Input, rows: &BooleanBuffer) -> Result<Option<Selection>> {
        let row_count = rows.count_set_bits();
        if row_count == 0 {
            return Ok(None);
        }
        let Some(indexes) = self.selected_columns.as_ref().filter(|_| row_count < input.row_count) else {
            return Ok(Some(Selection {
                operand: self.node.evaluate(input)?,
                rows: rows.clone(),
                is_compact: false,
            }));
        };
        let predicate = FilterBuilder::new(&BooleanArray::new(rows.clone(), None)).build();
        let mut columns = input.columns.to_vec();
        for &index in indexes {
            columns[index] = predicate.filter(&columns[index])?;
        }
        let operand = self.node.evaluate(&Input { columns: &columns, row_count, budget: input.budget })?;
        Ok(Some(Selection { is_compact: !operand.is_scalar, operand, rows: rows.clone() }))
    }
}

impl Selection {
    fn find_boolean(&self, expected: bool) -> BooleanBuffer {
        self.expand_bits(|row_count| self.operand.find_boolean(expected, row_count))
    }

    fn find_valid(&self) -> BooleanBuffer {
        if self.operand.array.logical_null_count() == 0 {
            return self.rows.clone();
        }
        self.expand_bits(|row_count| self.operand.get_validity(row_count))
    }

    /// Returns the selected rows for which `compute_bits` sets the bit of their value.
    fn expand_bits(&self, compute_bits: impl Fn(usize) -> BooleanBuffer) -> BooleanBuffer {
        if !self.is_compact {
            return &compute_bits(self.rows.len()) & &self.rows;
        }
        let mut expanded = BooleanBufferBuilder::new(self.rows.len());
        expanded.append_n(self.rows.len(), false);
        let bytes = expanded.as_slice_mut();
        for (row, is_set) in self.rows.set_indices().zip(&compute_bits(self.operand.array.len())) {
            bytes[row / 8] |= u8::from(is_set) << (row % 8);
        }
        expanded.finish()
    }

    /// Calls `visit` with each selected row and the index of its value.
    #[inline(always)]
    fn visit_rows(&self, mut visit: impl FnMut(usize, usize)) {
        for (position, row) in self.rows.set_indices().enumerate() {
            visit(row, if self.is_compact { position } else { self.operand.get_index(row) });
        }
    }
}

/// Takes the set bits of `mask` from `if_set`, and the other rows from `if_unset`.
pub(crate) fn merge_operands(mask: BooleanBuffer, if_set: Operand, if_unset: Operand) -> Result<ArrayRef> {
    let (row_count, data_type) = (mask.len(), if_set.get_type().clone());
    let selections = [(!&mask, if_unset), (mask, if_set)].map(|(rows, operand)| Selection {
        operand,
        rows,
        is_compact: false,
    });
    merge_selections(selections.into(), row_count, &data_type)
}

/// Gives each row its value in the last selection that has the row. Every row is in some selection.
fn merge_selections(
    mut selections: Vec<Selection>,
    row_count: usize,
    data_type: &DataType,
) -> Result<ArrayRef> {
    if data_type.is_null() || selections.is_empty() {
        return Ok(new_null_array(data_type, row_count));
    }
    if selections.len() == 1 {
        return selections.remove(0).operand.into_array(row_count);
    }
    if data_type == &DataType::Boolean {
        let values = unite_rows(&selections, |selection| selection.find_boolean(true));
        return Ok(Arc::new(BooleanArray::new(
            values,
            Some(unite_rows(&selections, Selection::find_valid).into()),
        )));
    }
    match_physical_type!(data_type,
        Native => {
            let nulls = NullBuffer::new(unite_rows(&selections, Selection::find_valid));
            let values = Native::wrap_values(scatter_values(&selections, row_count));
            Ok(Column { values, nulls: Some(nulls) }.into_array(data_type))
        },
        _ => {
            let mut indexes = vec![(0, 0); row_count];
            for (source, selection) in selections.iter().enumerate() {
                selection.visit_rows(|row, index| indexes[row] = (source, index));
            }
            let arrays: Vec<_> = selections.iter().map(|selection| selection.operand.array.as_ref()).collect();
            Ok(interleave(&arrays, &indexes)?)
        },
    )
}

fn unite_rows(selections: &[Selection], find_rows: impl Fn(&Selection) -> BooleanBuffer) -> BooleanBuffer {
    selections.iter().map(find_rows).reduce(|left, right| &left | &right).expect("there is a selection")
}

fn scatter_values<T: Integer>(selections: &[Selection], row_count: usize) -> Vec<T> {
    let mut merged = vec![T::default(); row_count];
    for selection in selections {
        if selection.operand.array.null_count() < selection.operand.array.len() {
            let values = selection.operand.get_values::<T>();
            selection.visit_rows(|row, index| merged[row] = values[index]);
        }
    }
    merged
}
