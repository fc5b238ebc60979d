//! AND, OR, CASE, COALESCE and TRY. An argument can fail only on the rows that need its value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{
    MAX_INLINE_LENGTH, RowFilter, Strings, unwrap_tagged_array, vectorize, wrap_tagged_array,
};
use plimsoll_protocol::expr::{Expr, Function, is_tagged_type};
use plimsoll_protocol::{Result, bail};

use crate::element::{Halves, Word, match_width};
use crate::evaluator::{Input, Node, count_peak_row_bytes};
use crate::operand::{Operand, build_primitive_array, concatenate_arrays, wrap_buffer};
use crate::properties::{has_volatile_call, is_cheap, is_infallible};
use crate::text_writer::count_buffer_bytes;

/// Bounds the memory of the arrays that TRY holds, each of which may have a single row.
const MAX_SLICE_COUNT: usize = 64;

pub(crate) struct Conditional {
    function: Function,
    branches: Vec<Branch>,
}

struct Branch {
    node: Node,
    /// The columns that `node` reads.
    columns: Vec<usize>,
    /// Whether evaluating every row is faster than selecting rows. They are then selected only after an error.
    is_eager: bool,
    is_fallible: bool,
    /// Whether a second evaluation of a row could give another result.
    is_volatile: bool,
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
            branches.push(Branch {
                node: node.convert(if is_condition { &DataType::Boolean } else { data_type })?,
                columns: list_columns(argument),
                is_eager: is_cheap(argument, input_types),
                is_fallible: !is_infallible(argument, input_types),
                is_volatile: has_volatile_call(argument),
            });
        }
        Ok(Self { function: function.clone(), branches })
    }

    /// Returns `coalesce(first, second)`, where `second` is the compiled form of `second_expr`.
    pub fn from_fallback(first: Node, second: Node, second_expr: &Expr) -> Self {
        let branches = [first, second].map(|node| Branch {
            node,
            columns: list_columns(second_expr),
            is_eager: false,
            is_fallible: false,
            is_volatile: false,
        });
        Self { function: Function::Coalesce, branches: branches.into() }
    }

    pub fn count_peak_row_bytes(&self) -> usize {
        let selected = self.branches.iter().filter(|branch| !branch.is_eager || branch.is_fallible);
        let selection_bytes =
            size_of::<i128>() * selected.map(|branch| branch.columns.len()).max().unwrap_or(0);
        let nodes = self.branches.iter().map(|branch| &branch.node);
        selection_bytes
            + match self.function {
                Function::And | Function::Or => nodes.map(|node| node.peak_row_bytes).max().unwrap_or(0),
                _ => count_peak_row_bytes(nodes),
            }
    }

    pub fn evaluate(&self, input: &Input, data_type: &DataType) -> Result<ArrayRef> {
        match self.function {
            Function::And => self.evaluate_logic(input, false),
            Function::Or => self.evaluate_logic(input, true),
            Function::Try => self.branches[0].evaluate_or_null(input),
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

pub(crate) fn list_columns(expr: &Expr) -> Vec<usize> {
    let mut columns = Vec::new();
    expr.visit_columns(&mut |index| columns.push(index));
    columns.sort_unstable();
    columns.dedup();
    columns
}

impl Branch {
    /// Gives NULL to the rows that cause a data exception, which it finds by bisection unless the branch is volatile.
    fn evaluate_or_null(&self, input: &Input) -> Result<ArrayRef> {
        let (mut slices, mut columns) = (Vec::new(), input.columns.to_vec());
        let null = new_null_array(&self.node.data_type, 1);
        let max_row_count = if self.is_volatile { 1 } else { input.row_count };
        let (mut start, mut row_count) = (0, max_row_count.min(input.row_count));
        while row_count > 0 {
            for &index in &self.columns {
                columns[index] = input.columns[index].slice(start, row_count);
            }
            let remaining_bytes = input.budget.get_remaining_bytes();
            let next_row_count = match self.node.evaluate(&Input { columns: &columns, row_count, ..*input }) {
                Err(error) if error.kind.is_data_exception() => {
                    input.budget.release_intermediates(remaining_bytes, &null);
                    if row_count > 1 {
                        row_count /= 2;
                        continue;
                    }
                    slices.push(null.clone());
                    1
                }
                result => {
                    slices.push(result?.into_array(row_count)?);
                    2 * row_count
                }
            };
            if slices.len() == MAX_SLICE_COUNT {
                slices = vec![concatenate_arrays(slices)?];
            }
            start += row_count;
            row_count = next_row_count.min(max_row_count).min(input.row_count - start);
        }
        concatenate_arrays(slices)
    }

    /// Returns `None` if no bit of `rows` is set.
    fn evaluate(&self, input: &Input, rows: &BooleanBuffer) -> Result<Option<Selection>> {
        let row_count = rows.count_set_bits();
        if row_count == 0 {
            return Ok(None);
        }
        if self.is_eager || row_count == input.row_count {
            let result = self.node.evaluate(input);
            if result.is_ok() || row_count == input.row_count {
                return Ok(Some(Selection { operand: result?, rows: rows.clone(), is_compact: false }));
            }
        }
        let filter = RowFilter::new(&BooleanArray::new(rows.clone(), None), 1);
        let mut columns = input.columns.to_vec();
        for &index in &self.columns {
            columns[index] = filter.filter_array(&columns[index])?;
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
    if is_tagged_type(data_type) {
        for Selection { operand, .. } in &mut selections {
            operand.array = Arc::new(unwrap_tagged_array(&operand.array));
        }
        let merged = merge_selections(selections, row_count, &DataType::BinaryView)?;
        return Ok(wrap_tagged_array(merged.as_binary_view().clone(), data_type));
    }
    if data_type == &DataType::Boolean {
        let values = unite_rows(&selections, |selection| selection.find_boolean(true));
        return Ok(Arc::new(BooleanArray::new(
            values,
            Some(unite_rows(&selections, Selection::find_valid).into()),
        )));
    }
    let nulls = Some(NullBuffer::new(unite_rows(&selections, Selection::find_valid)));
    if !Strings::is_string_type(data_type) {
        selections.retain(|selection| selection.operand.array.null_count() < selection.operand.array.len());
        let values = match &selections[..] {
            [only] if !only.is_compact && !only.operand.is_scalar => only.operand.get_buffer().clone(),
            _ => match_width!(data_type, Native => merge_values::<Native>(&selections, row_count)),
        };
        return Ok(wrap_buffer(row_count, values, nulls, data_type));
    }
    let mut buffers = Vec::new();
    for Selection { operand, .. } in &mut selections {
        if count_buffer_bytes(&operand.array) == 0 {
            continue;
        }
        let buffer_offset = buffers.len() as i64;
        buffers.extend_from_slice(&operand.array.to_data().buffers()[1..]);
        if buffer_offset > 0 {
            // The high word of a long string's view starts with the index of its buffer.
            let shift_view = |&Halves { low, high }| Halves {
                low,
                high: high.wrapping_add(buffer_offset * i64::from(low as u32 as usize > MAX_INLINE_LENGTH)),
            };
            let views = operand.get_values::<Halves>().iter().map(shift_view).collect();
            operand.array = build_primitive_array::<Halves>(views, None, &DataType::Decimal128(38, 0));
        }
    }
    buffers.insert(0, merge_values::<Halves>(&selections, row_count));
    let builder = ArrayData::builder(data_type.clone()).len(row_count).nulls(nulls).buffers(buffers);
    // SAFETY: each view is that of a row of a valid array, and has the new index of that array's data buffer.
    Ok(make_array(unsafe { builder.build_unchecked() }))
}

fn unite_rows(selections: &[Selection], find_rows: impl Fn(&Selection) -> BooleanBuffer) -> BooleanBuffer {
    selections.iter().map(find_rows).reduce(|left, right| &left | &right).expect("there is a selection")
}

fn merge_values<T: Word>(selections: &[Selection], row_count: usize) -> Buffer {
    let base = selections.first().filter(|first| !first.is_compact).map(|first| &first.operand);
    let mut merged = match base {
        Some(base) if base.is_scalar => vec![base.get_values::<T>()[0]; row_count],
        Some(base) => base.get_values().to_vec(),
        None => vec![T::default(); row_count],
    };
    for selection in &selections[usize::from(base.is_some())..] {
        let values = selection.operand.get_values::<T>();
        if selection.is_compact {
            selection.visit_rows(|row, index| merged[row] = values[index]);
            continue;
        }
        let repeated = [values[0]; 64];
        vectorize! {
            for (index, (merged, mask)) in merged.chunks_mut(64).zip(selection.rows.bit_chunks().iter_padded()).enumerate() {
                let values = if selection.operand.is_scalar { &repeated } else { &values[64 * index..] };
                for (bit, (merged, &value)) in merged.iter_mut().zip(values).enumerate() {
                    *merged = T::select_value(mask >> bit & 1 != 0, value, *merged);
                }
            }
        }
    }
    T::build_buffer(merged)
}
