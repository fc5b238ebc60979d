//! Compiles an expression to a tree of kernels, and evaluates the tree on one slice of a batch.

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::DataType;
use plimsoll_page::get_decoded_width;
use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use crate::binding::Binding;
use crate::conditional::Conditional;
use crate::kernels::{Plan, cast, plan_call, row_list};
use crate::operand::{Call, Kernel, Operand};
use crate::properties::is_volatile_function;
use crate::scalar::build_array;
use crate::text_writer::{TextBudget, count_buffer_bytes};

/// The fixed cost of calling a kernel.
const CALL_STEP_COUNT: usize = 256;

/// One or more rows. A column that the expression does not read may have another length.
pub(crate) struct Input<'a> {
    pub columns: &'a [ArrayRef],
    pub row_count: usize,
    pub budget: &'a TextBudget,
}

pub(crate) struct Node {
    kind: NodeKind,
    pub data_type: DataType,
    /// The most bytes for each row that evaluation holds at once, apart from the content of strings.
    pub peak_row_bytes: usize,
}

enum NodeKind {
    Column(usize),
    Literal(ArrayRef),
    Call { kernel: Kernel, arguments: Vec<Node>, is_volatile: bool },
    Conditional(Conditional),
    Binding(Binding),
}

impl Node {
    pub fn compile(expr: &Expr, input_types: &[DataType]) -> Result<Self> {
        match expr {
            Expr::Column(index) => {
                let Some(data_type) = input_types.get(*index).cloned() else {
                    bail!(Internal, "column {index} is not among {} input columns", input_types.len());
                };
                Ok(Self { kind: NodeKind::Column(*index), data_type, peak_row_bytes: 0 })
            }
            Expr::Literal(scalar, data_type) => {
                Ok(Self::from_literal(build_array(std::slice::from_ref(scalar), data_type)?))
            }
            Expr::Call {
                function:
                    function
                    @ (Function::And | Function::Or | Function::Case | Function::Coalesce | Function::Try),
                arguments,
                data_type,
            } => {
                let conditional = Conditional::compile(function, arguments, data_type, input_types)?;
                let node = Self::from_conditional(conditional, data_type);
                let Some(lookup) = row_list::plan_lookup(function, arguments, input_types)? else {
                    return Ok(node);
                };
                let lookup = Self::from_plan(lookup, data_type, false, input_types)?;
                Ok(Self::from_conditional(Conditional::from_fallback(lookup, node, expr), data_type))
            }
            Expr::Call { function: Function::Let, arguments, data_type } => {
                let binding = Binding::compile(arguments, input_types)?;
                let peak_row_bytes = binding.count_peak_row_bytes();
                Ok(Self { kind: NodeKind::Binding(binding), data_type: data_type.clone(), peak_row_bytes })
            }
            Expr::Call { function, arguments, data_type } => {
                let plan = plan_call(function, arguments, data_type, input_types)?;
                Self::from_plan(plan, data_type, is_volatile_function(function), input_types)
            }
        }
    }

    fn from_plan(
        plan: Plan,
        data_type: &DataType,
        is_volatile: bool,
        input_types: &[DataType],
    ) -> Result<Self> {
        let mut nodes = Vec::with_capacity(plan.arguments.len());
        for (argument, argument_type) in plan.arguments {
            nodes.push(Self::compile(argument, input_types)?.convert(&argument_type)?);
        }
        Ok(match plan.kernel {
            Some(kernel) => Self::from_call(kernel, nodes, data_type, is_volatile),
            None => nodes.pop().unwrap_or_else(|| Self::from_literal(new_null_array(data_type, 1))),
        })
    }

    fn from_conditional(conditional: Conditional, data_type: &DataType) -> Self {
        let peak_row_bytes = conditional.count_peak_row_bytes() + get_decoded_width(data_type);
        Self { kind: NodeKind::Conditional(conditional), data_type: data_type.clone(), peak_row_bytes }
    }

    /// Adds a cast to `data_type`, if the node has another type.
    pub fn convert(self, data_type: &DataType) -> Result<Self> {
        if &self.data_type == data_type {
            return Ok(self);
        }
        if self.data_type.is_null() || data_type.is_null() {
            return Ok(Self::from_literal(new_null_array(data_type, 1)));
        }
        let (kernel, source_type) = cast::build_kernel(&self.data_type, data_type)?;
        Ok(Self::from_call(kernel, vec![self.convert(&source_type)?], data_type, false))
    }

    fn from_literal(array: ArrayRef) -> Self {
        Self { data_type: array.data_type().clone(), kind: NodeKind::Literal(array), peak_row_bytes: 0 }
    }

    fn from_call(kernel: Kernel, arguments: Vec<Self>, data_type: &DataType, is_volatile: bool) -> Self {
        let peak_row_bytes = count_peak_row_bytes(&arguments) + get_decoded_width(data_type);
        Self {
            kind: NodeKind::Call { kernel, arguments, is_volatile },
            data_type: data_type.clone(),
            peak_row_bytes,
        }
    }

    pub fn evaluate(&self, input: &Input) -> Result<Operand> {
        let remaining_bytes = input.budget.get_remaining_bytes();
        let result = match &self.kind {
            NodeKind::Column(index) => Operand::from_array(input.columns[*index].clone()),
            NodeKind::Literal(array) => Operand { array: array.clone(), is_scalar: true },
            NodeKind::Conditional(conditional) => {
                Operand::from_array(conditional.evaluate(input, &self.data_type)?)
            }
            NodeKind::Binding(binding) => binding.evaluate(input)?,
            NodeKind::Call { kernel, arguments, is_volatile } => {
                let mut operands = Vec::with_capacity(arguments.len());
                for argument in arguments {
                    operands.push(argument.evaluate(input)?);
                }
                let is_scalar = !is_volatile && operands.iter().all(|operand| operand.is_scalar);
                let row_count = if is_scalar { 1 } else { input.row_count };
                let string_bytes: usize =
                    operands.iter().map(|operand| count_buffer_bytes(&operand.array)).sum();
                report_steps(CALL_STEP_COUNT + row_count + string_bytes)?;
                let call = Call {
                    arguments: &operands,
                    row_count,
                    data_type: &self.data_type,
                    budget: input.budget,
                };
                Operand { array: kernel(&call)?, is_scalar }
            }
        };
        input.budget.release_intermediates(remaining_bytes, &result.array);
        Ok(result)
    }
}

/// Returns the peak for evaluating `nodes` in turn and keeping each result.
pub(crate) fn count_peak_row_bytes<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> usize {
    let (mut held_bytes, mut peak_bytes) = (0, 0);
    for node in nodes {
        peak_bytes = peak_bytes.max(held_bytes + node.peak_row_bytes);
        held_bytes += node.peak_row_bytes.min(get_decoded_width(&node.data_type));
    }
    peak_bytes
}
