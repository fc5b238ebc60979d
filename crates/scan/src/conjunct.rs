//! The parts of a scan's filter. Coordinators and workers number them alike.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use plimsoll_expr::{CompiledExpr, RequireScratch, is_deterministic, is_infallible};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::scan::ScanSpec;

pub struct Conjunct {
    /// The predicate over [`ScanSpec::columns`].
    pub expr: Expr,
    /// The distinct columns that it uses.
    pub columns: Vec<usize>,
    /// Whether it is deterministic and cannot fail, so that it may be evaluated early and on any value.
    pub is_pure: bool,
    /// Whether it has intermediate values other than booleans.
    pub computes_values: bool,
    compiled: CompiledExpr,
}

impl Conjunct {
    /// Returns the operands of the filter's top-level AND, the pure ones first.
    pub fn split_filter(spec: &ScanSpec) -> Result<Vec<Self>> {
        let mut conjuncts = Vec::new();
        let mut pending: Vec<&Expr> = spec.filter.iter().collect();
        while let Some(expr) = pending.pop() {
            match expr {
                Expr::Call { function: Function::And, arguments, .. } => {
                    pending.extend(arguments.iter().rev())
                }
                _ => conjuncts.push(Self::compile(expr, spec)?),
            }
        }
        conjuncts.sort_by_key(|conjunct| !conjunct.is_pure);
        Ok(conjuncts)
    }

    fn compile(expr: &Expr, spec: &ScanSpec) -> Result<Self> {
        let mut columns = Vec::new();
        expr.visit_columns(&mut |index| columns.push(index));
        columns.sort_unstable();
        columns.dedup();
        let types: Vec<_> = columns.iter().map(|&index| spec.columns[index].data_type.clone()).collect();
        let narrowed =
            expr.replace_columns(&|index| Expr::Column(columns.partition_point(|&other| other < index)));
        let is_pure = is_deterministic(expr) && is_infallible(&narrowed, &types);
        let compiled = CompiledExpr::compile(&narrowed, &types)?;
        Ok(Self { expr: expr.clone(), columns, is_pure, computes_values: computes_values(expr), compiled })
    }

    /// Returns the rows for which the predicate is true. `arrays` corresponds to [`Self::columns`].
    pub fn evaluate(
        &self,
        arrays: Vec<ArrayRef>,
        row_count: usize,
        require_scratch: RequireScratch,
    ) -> Result<BooleanBuffer> {
        Ok(self
            .compiled
            .evaluate_predicate_in_scratch(&Batch::new(arrays, row_count), require_scratch)?
            .into_parts()
            .0)
    }
}

/// For each of the scan's columns, returns the integer literals that the filter compares it with, or `None` if the
/// filter also depends on its values in another way.
pub fn list_compared_literals(spec: &ScanSpec) -> Vec<Option<Vec<i128>>> {
    use Function::*;
    let mut literals = vec![Some(Vec::new()); spec.columns.len()];
    let mut pending: Vec<&Expr> = spec.filter.iter().collect();
    while let Some(expr) = pending.pop() {
        let Expr::Call { function, arguments, .. } = expr else {
            expr.visit_columns(&mut |index| literals[index] = None);
            continue;
        };
        let is_comparison = matches!(
            function,
            Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual | In | IsNull | IsNotNull
        );
        let mut variables = arguments.iter().filter(|argument| !matches!(argument, Expr::Literal(..)));
        match (variables.next(), variables.next()) {
            (Some(&Expr::Column(index)), None)
                if is_comparison && let Some(values) = &mut literals[index] =>
            {
                values.extend(arguments.iter().filter_map(|argument| match argument {
                    Expr::Literal(Scalar::Integer(value), _) => Some(*value),
                    _ => None,
                }))
            }
            _ => pending.extend(arguments),
        }
    }
    literals
}

fn computes_values(expr: &Expr) -> bool {
    match expr {
        Expr::Call { arguments, data_type, .. } => {
            *data_type != DataType::Boolean || arguments.iter().any(computes_values)
        }
        _ => false,
    }
}
