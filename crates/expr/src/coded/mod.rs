//! Evaluation on [coded batches](plimsoll_page::CodedBatch).
//!
//! Only the nodes that select, compare or relabel codes are here. Every other subexpression is a [`Leaf`], which the
//! ordinary evaluator computes. Each node takes a batch whose selection has the rows that need its value. Its result has
//! all rows of that batch, and no other row can make it fail.

mod leaf;
mod predicate;

use std::sync::Arc;

use arrow::array::Int64Array;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{
    CodedBatch, CodedColumn, Codes, Mapping, Strings, get_decoded_width, set_code_bits, vectorize,
};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};

use self::leaf::Leaf;
pub use self::predicate::CodedPredicate;
use crate::conditional::merge_operands;
use crate::operand::Operand;
use crate::scalar::build_array;
use crate::types::is_lossless_cast;

/// Deeper nodes belong to leaves, which bounds the intermediate columns that are held at once.
const MAX_DEPTH: usize = 4;
/// The coded form is compiled in addition to the ordinary one, so the expressions must be small.
const MAX_WEIGHT: usize = 4096;
/// This many bytes of a literal weigh as much as a node.
const LITERAL_BYTES_PER_WEIGHT: usize = 64;

/// Returns whether `expr` has a call whose result is a string.
pub fn computes_strings(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { arguments, data_type, .. }
        if Strings::is_string_type(data_type) || arguments.iter().any(computes_strings))
}

/// Returns whether [`CodedProjection`] and [`CodedPredicate`] take `exprs`.
pub fn has_coded_form(exprs: &[Expr]) -> bool {
    fn measure_weight(expr: &Expr) -> usize {
        1 + match expr {
            Expr::Literal(Scalar::Text(text), _) => text.len() / LITERAL_BYTES_PER_WEIGHT,
            Expr::Literal(Scalar::Binary(bytes), _) => bytes.len() / LITERAL_BYTES_PER_WEIGHT,
            Expr::Call { arguments, .. } => arguments.iter().map(measure_weight).sum(),
            _ => 0,
        }
    }
    !exprs.iter().any(computes_strings) && exprs.iter().map(measure_weight).sum::<usize>() <= MAX_WEIGHT
}

/// Several expressions over the same input.
pub struct CodedProjection {
    nodes: Vec<Node>,
    /// The most bytes that one output row adds to its input row.
    computed_row_bytes: usize,
}

impl CodedProjection {
    pub fn compile(exprs: &[Expr], input_types: &[DataType]) -> Result<Self> {
        let computed = exprs.iter().filter(|expr| !matches!(expr, Expr::Column(_)));
        let get_width = |expr: &Expr| get_decoded_width(&expr.get_type(input_types)).max(size_of::<u32>());
        Ok(Self {
            nodes: exprs.iter().map(|expr| Node::compile(expr, input_types, 0)).collect::<Result<_>>()?,
            computed_row_bytes: computed.map(get_width).sum(),
        })
    }

    /// Emits the projected rows in order.
    pub fn evaluate(&self, batch: CodedBatch, emit: &mut dyn FnMut(CodedBatch) -> Result<()>) -> Result<()> {
        let batch = if self.computed_row_bytes > 0 { batch.compact_if_sparse() } else { batch };
        for rows in batch.split_rows(self.computed_row_bytes) {
            let columns = self.nodes.iter().map(|node| node.evaluate(&rows));
            emit(rows.replace_columns(columns.collect::<Result<_>>()?))?;
        }
        Ok(())
    }
}

enum Node {
    Column(usize),
    /// A literal, as one row.
    Constant(CodedColumn),
    /// A cast of a column that changes no integer.
    Relabel {
        column: usize,
        data_type: DataType,
        fallback: Leaf,
    },
    BuildMask(Vec<CodedPredicate>),
    SelectBits {
        column: usize,
        bits: i64,
        fallback: Leaf,
    },
    Case {
        condition: CodedPredicate,
        values: Box<[Node; 2]>,
    },
    Leaf(Leaf),
}

/// Whether the cast exists for all values, and keeps the integer that represents each.
fn is_relabeling_cast(source: &DataType, target: &DataType) -> bool {
    let get_scale = |data_type: &DataType| match data_type {
        DataType::Decimal128(_, scale) => Some(*scale),
        other => other.is_signed_integer().then_some(0),
    };
    get_scale(source).is_some() && get_scale(source) == get_scale(target) && is_lossless_cast(source, target)
}

impl Node {
    fn compile(expr: &Expr, input_types: &[DataType], depth: usize) -> Result<Self> {
        let compile_leaf = || Leaf::compile(expr, input_types);
        let (function, arguments, data_type) = match expr {
            Expr::Column(column) => return Ok(Self::Column(*column)),
            Expr::Literal(scalar, data_type) => {
                let array = build_array(std::slice::from_ref(scalar), data_type)?;
                return Ok(Self::Constant(CodedColumn::encode_array(array)));
            }
            Expr::Call { .. } if depth >= MAX_DEPTH => return compile_leaf().map(Self::Leaf),
            Expr::Call { function, arguments, data_type } => (function, &arguments[..], data_type),
        };
        let compile_predicate = |expr| CodedPredicate::compile_at_depth(expr, input_types, depth + 1);
        Ok(match (function, arguments) {
            (Function::Cast, &[Expr::Column(column)])
                if is_relabeling_cast(&input_types[column], data_type) =>
            {
                Self::Relabel { column, data_type: data_type.clone(), fallback: compile_leaf()? }
            }
            (Function::BuildMask, _) => {
                Self::BuildMask(arguments.iter().map(compile_predicate).collect::<Result<_>>()?)
            }
            (&Function::SelectBits(bits), &[Expr::Column(column)]) => {
                Self::SelectBits { column, bits, fallback: compile_leaf()? }
            }
            (Function::Case, [condition, values @ ..])
                if let [if_true, otherwise] = values
                    && values.iter().all(|value| value.get_type(input_types) == *data_type) =>
            {
                let compile_value = |value| Self::compile(value, input_types, depth + 1);
                let values = Box::new([compile_value(if_true)?, compile_value(otherwise)?]);
                Self::Case { condition: compile_predicate(condition)?, values }
            }
            _ => Self::Leaf(compile_leaf()?),
        })
    }

    fn evaluate(&self, batch: &CodedBatch) -> Result<CodedColumn> {
        match self {
            Self::Column(column) => Ok(batch.columns[*column].clone()),
            Self::Constant(value) => Ok(value.look_up_rows(&vec![0; batch.row_count].into())),
            Self::Relabel { column, data_type, fallback } => match batch.columns[*column].as_codes() {
                Some(codes @ &Codes { mapping: Mapping::Linear { base, step, .. }, .. }) => {
                    let mapping = Mapping::Linear { base, step, data_type: data_type.clone() };
                    Ok(CodedColumn::Codes(Codes { mapping, ..codes.clone() }))
                }
                _ => fallback.evaluate(batch),
            },
            Self::BuildMask(predicates) => build_mask(predicates, batch),
            Self::SelectBits { column, bits, fallback } => match batch.columns[*column].as_codes() {
                Some(masks @ Codes { mapping: Mapping::Linear { base: 0, step: 1, .. }, .. }) => {
                    let (mut codes, bits) = (Vec::new(), *bits as u32);
                    vectorize!(codes.extend(masks.codes.iter().map(move |mask| mask & bits)));
                    Ok(CodedColumn::Codes(masks.replace_codes(codes, masks.nulls.clone())))
                }
                _ => fallback.evaluate(batch),
            },
            Self::Case { condition, values } => {
                let mask = condition.select_rows(batch)?;
                let if_true = values[0].evaluate(&batch.clone().retain_rows(&mask))?;
                if matches!(&values[1], Self::Constant(value) if value.get_nulls().is_some()) {
                    return Ok(if_true.add_nulls(Some(&NullBuffer::new(mask))));
                }
                let otherwise = values[1].evaluate(&batch.clone().retain_rows(&!&mask))?;
                merge_columns(mask, &if_true, &otherwise)
            }
            Self::Leaf(leaf) => leaf.evaluate(batch),
        }
    }
}

fn merge_columns(mask: BooleanBuffer, if_set: &CodedColumn, if_unset: &CodedColumn) -> Result<CodedColumn> {
    if let Some(column) = CodedColumn::try_merge(&mask, if_set, if_unset) {
        return Ok(column);
    }
    let [if_set, if_unset] = [if_set, if_unset].map(|column| Operand::from_array(column.to_array()));
    merge_operands(mask, if_set, if_unset).map(CodedColumn::Array)
}

/// A mask of at most 32 bits is its own code.
fn build_mask(predicates: &[CodedPredicate], batch: &CodedBatch) -> Result<CodedColumn> {
    let build_half = |predicates: &[CodedPredicate]| {
        let mut codes = vec![0; batch.row_count];
        for (index, predicate) in predicates.iter().enumerate() {
            set_code_bits(&mut codes, &predicate.select_rows(batch)?, 1 << index);
        }
        Result::<_>::Ok(codes)
    };
    let (low, high) = predicates.split_at(predicates.len().min(u32::BITS as usize));
    let codes = build_half(low)?;
    if !high.is_empty() {
        let masks =
            codes.iter().zip(build_half(high)?).map(|(&low, high)| i64::from(high) << 32 | i64::from(low));
        return Ok(CodedColumn::Array(Arc::new(Int64Array::from_iter_values(masks))));
    }
    Ok(CodedColumn::Codes(Codes {
        codes: codes.into(),
        max_code: ((1u64 << low.len()) - 1) as u32,
        nulls: None,
        mapping: Mapping::Linear { base: 0, step: 1, data_type: DataType::Int64 },
    }))
}
