//! A subexpression that the ordinary evaluator computes, on as few values as the codes allow.
//!
//! A function of one column with few possible codes is computed once for each code, and then looked up. The date or hour
//! of a timestamp is such a function of its day or hour. Any other leaf materializes the columns that it reads.

use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_page::{
    Batch, CodedBatch, CodedColumn, Codes, MAX_BATCH_ROWS, Mapping, list_run_indexes, vectorize,
};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};

use crate::CompiledExpr;
use crate::conditional::list_columns;
use crate::operand::concatenate_arrays;
use crate::properties::{has_volatile_call, is_cheap};
use crate::values::calendar::MICROSECONDS_PER_DAY;
use crate::values::unit::Unit;

/// A cheap expression is evaluated on all rows, if at least this fraction of them are selected.
const EAGER_DIVISOR: usize = 2;

pub(super) struct Leaf {
    /// Its input is `columns`.
    expr: CompiledExpr,
    columns: Vec<usize>,
    data_type: DataType,
    is_cheap: bool,
    is_volatile: bool,
    /// The microseconds of the aligned periods within which the value of its timestamp column makes no difference.
    period: Option<i64>,
}

impl Leaf {
    pub fn compile(expr: &Expr, input_types: &[DataType]) -> Result<Self> {
        let columns = list_columns(expr);
        let types = Vec::from_iter(columns.iter().map(|&column| input_types[column].clone()));
        let expr =
            expr.replace_columns(&|column| Expr::Column(columns.partition_point(|&other| other < column)));
        Ok(Self {
            expr: CompiledExpr::compile(&expr, &types)?,
            columns,
            data_type: expr.get_type(&types),
            is_cheap: is_cheap(&expr, &types),
            is_volatile: has_volatile_call(&expr),
            period: matches!(types[..], [DataType::Timestamp(TimeUnit::Microsecond, None)])
                .then(|| find_period(&expr))
                .flatten(),
        })
    }

    pub fn evaluate(&self, batch: &CodedBatch) -> Result<CodedColumn> {
        let (input, selected_count) = (batch.select_columns(&self.columns), batch.count_selected_rows());
        if selected_count == 0 {
            return Ok(CodedColumn::create_nulls(&self.data_type, batch.row_count));
        }
        // An error in these two attempts may come from a value that no selected row has.
        if let [CodedColumn::Codes(codes)] = &input.columns[..]
            && !self.is_volatile
            && let Some(column) = self.try_look_up(codes, selected_count)
        {
            return Ok(column);
        }
        let Some(selection) = input.selection.clone().filter(|_| selected_count < batch.row_count) else {
            return self.evaluate_selected_rows(input).map(CodedColumn::Array);
        };
        if self.is_cheap
            && selected_count >= batch.row_count / EAGER_DIVISOR
            && let Ok(array) = self.evaluate_selected_rows(CodedBatch { selection: None, ..input.clone() })
        {
            return Ok(CodedColumn::Array(array));
        }
        // An unselected row gets the value of a neighbour.
        let mut indexes = list_run_indexes(&selection).values().to_vec();
        indexes.iter_mut().take_while(|index| **index == u32::MAX).for_each(|index| *index = 0);
        Ok(CodedColumn::Array(self.evaluate_selected_rows(input)?).look_up_rows(&indexes.into()))
    }

    fn evaluate_selected_rows(&self, input: CodedBatch) -> Result<ArrayRef> {
        let mut arrays = Vec::new();
        input.materialize(&mut |rows| self.expr.evaluate(&rows).map(|array| arrays.push(array)))?;
        concatenate_arrays(arrays)
    }

    /// Returns `None` if the codes are too many for `selected_count` rows, or if one causes an error.
    fn try_look_up(&self, codes: &Codes, selected_count: usize) -> Option<CodedColumn> {
        let periods = self.period.and_then(|period| convert_to_periods(codes, period, selected_count));
        let (entries, indexes) =
            periods.as_ref().or(codes.has_few_entries(selected_count).then_some(codes))?.split_entries();
        let entry_count = entries.len();
        let values =
            CodedColumn::encode_array(self.expr.evaluate(&Batch::new(vec![entries], entry_count)).ok()?);
        Some(match &values {
            CodedColumn::Codes(values @ Codes { nulls: None, .. })
                if values.codes.iter().copied().eq(0..entry_count as u32) =>
            {
                CodedColumn::Codes(values.replace_codes(indexes, None))
            }
            _ => values.look_up_rows(&indexes),
        })
    }
}

/// Returns the length of a minute, an hour or a day, if `expr` reads its only column just through that period.
fn find_period(expr: &Expr) -> Option<i64> {
    match expr {
        Expr::Column(_) => None,
        Expr::Literal(..) => Some(MICROSECONDS_PER_DAY),
        Expr::Call { function, arguments, data_type } => match (function, &arguments[..]) {
            (Function::Cast, [Expr::Column(_)]) => {
                (*data_type == DataType::Date32).then_some(MICROSECONDS_PER_DAY)
            }
            (Function::Named(name), [Expr::Literal(Scalar::Text(unit), _), Expr::Column(_)])
                if name == "extract" || name == "date_trunc" =>
            {
                match Unit::parse(unit).ok()? {
                    unit @ (Unit::Minute | Unit::Hour) => {
                        unit.get_length().map(|[.., microseconds]| microseconds)
                    }
                    unit => (Unit::Day..=Unit::IsoYear).contains(&unit).then_some(MICROSECONDS_PER_DAY),
                }
            }
            // Each period divides the longer ones.
            _ => arguments
                .iter()
                .try_fold(MICROSECONDS_PER_DAY, |period, argument| Some(period.min(find_period(argument)?))),
        },
    }
}

/// Rounds timestamps down to multiples of `period`, if those are few for `row_count` rows.
fn convert_to_periods(timestamps: &Codes, period: i64, row_count: usize) -> Option<Codes> {
    /// Adding it rounds a small number to the nearest integer, and leaves that in the low bits.
    const ROUNDING_ADDEND: f64 = (3u64 << 51) as f64;
    let Mapping::Linear { base, step, data_type } = &timestamps.mapping else { return None };
    let (offset, max) = (base.rem_euclid(period), timestamps.get_range()?.max);
    let first = base.checked_sub(offset)?;
    let mut periods = Codes {
        codes: ScalarBuffer::from(Vec::new()),
        max_code: u32::try_from((max - i128::from(first)) / i128::from(period)).ok()?,
        nulls: timestamps.nulls.clone(),
        mapping: Mapping::Linear { base: first, step: period as u64, data_type: data_type.clone() },
    };
    if !periods.has_few_entries(row_count.min(MAX_BATCH_ROWS)) {
        return None;
    }
    // A quotient is below 2^12, so its error is below 2^-39. It is at least half a microsecond, which is 2^-38 of a
    // day, from a rounding boundary.
    let (factor, addend) = (*step as f64 / period as f64, (offset as f64 + 0.5) / period as f64 - 0.5);
    let divide = move |&code: &u32| (f64::from(code) * factor + addend + ROUNDING_ADDEND).to_bits() as u32;
    let mut codes = Vec::new();
    vectorize!(codes.extend(timestamps.codes.iter().map(divide)));
    periods.codes = codes.into();
    Some(periods)
}
