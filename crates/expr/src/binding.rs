//! [`Function::Let`], which evaluates a volatile operand once although its body reads it several times.

use std::ops::Range;

use arrow::datatypes::DataType;
use plimsoll_page::get_decoded_width;
use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::{Result, bail};

use crate::evaluator::{Input, Node, count_peak_row_bytes};
use crate::operand::Operand;

pub(crate) struct Binding {
    values: Vec<Node>,
    /// Reads the values as columns that follow the first `input_column_count`.
    body: Box<Node>,
    input_column_count: usize,
}

/// Replaces the variables of the enclosing `Let` by `columns`.
fn replace_variables(expr: &Expr, columns: &Range<usize>) -> Expr {
    let Expr::Call { function, arguments, data_type } = expr else { return expr.clone() };
    if let &Function::Variable(index) = function
        && let Some(column) = columns.clone().nth(index)
    {
        return Expr::build_call(Function::Cast, vec![Expr::Column(column)], data_type.clone());
    }
    let replace = |(index, argument): (usize, &Expr)| match function {
        Function::Let if index + 1 == arguments.len() => argument.clone(),
        _ => replace_variables(argument, columns),
    };
    Expr::build_call(function.clone(), arguments.iter().enumerate().map(replace).collect(), data_type.clone())
}

impl Binding {
    pub fn compile(arguments: &[Expr], input_types: &[DataType]) -> Result<Self> {
        let Some((body, values)) = arguments.split_last() else { bail!(Internal, "Let has no body") };
        let values =
            values.iter().map(|value| Node::compile(value, input_types)).collect::<Result<Vec<_>>>()?;
        let types =
            Vec::from_iter(input_types.iter().chain(values.iter().map(|value| &value.data_type)).cloned());
        let body = Node::compile(&replace_variables(body, &(input_types.len()..types.len())), &types)?;
        Ok(Self { values, body: Box::new(body), input_column_count: input_types.len() })
    }

    pub fn count_peak_row_bytes(&self) -> usize {
        // A constant value is expanded to an array too.
        let expanded_bytes: usize = self.values.iter().map(|value| get_decoded_width(&value.data_type)).sum();
        expanded_bytes + count_peak_row_bytes(self.values.iter().chain([&*self.body]))
    }

    pub fn evaluate(&self, input: &Input) -> Result<Operand> {
        let mut columns = input.columns.to_vec();
        for (index, value) in self.values.iter().enumerate() {
            let array = value.evaluate(input)?.into_array(input.row_count)?;
            columns.resize(self.input_column_count + index, array.clone());
            columns.push(array);
        }
        self.body.evaluate(&Input { columns: &columns, ..*input })
    }
}
