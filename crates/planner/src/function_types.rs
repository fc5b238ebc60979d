//! Declares aggregate and window functions to DataFusion with PostgreSQL's result types. DataFusion's own
//! `sum` wraps around, its `avg` truncates, and its ranks are unsigned.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDFImpl, PartitionEvaluator, Signature, TypeSignature, Volatility, WindowUDFImpl,
};
use plimsoll_expr::{Binder, SqlType, get_type_name, is_exact_number, is_number};
use plimsoll_protocol::error;
use plimsoll_protocol::expr::{Expr, build_numeric_type};

use crate::bind::{PAIR_AGGREGATES, VARIANCE_AGGREGATES, derive_sum_type};
use crate::logical_types::restore_result_type;

/// Each name with its argument counts. The value that WITHIN GROUP orders counts as the first argument.
const AGGREGATES: &[(&str, &[usize])] = &[
    ("any_value", &[1]),
    ("array_agg", &[1]),
    ("avg", &[1]),
    ("every", &[1]),
    ("max", &[1]),
    ("median", &[1]),
    ("min", &[1]),
    ("mode", &[1]),
    ("percentile_cont", &[2]),
    ("percentile_disc", &[2]),
    ("string_agg", &[2]),
    ("sum", &[1]),
];
const WINDOW_FUNCTIONS: &[(&str, &[usize])] = &[
    ("dense_rank", &[0]),
    ("first_value", &[1]),
    ("lag", &[1, 2, 3]),
    ("last_value", &[1]),
    ("lead", &[1, 2, 3]),
    ("nth_value", &[2]),
    ("ntile", &[1]),
    ("rank", &[0]),
    ("row_number", &[0]),
];

pub fn declare_functions(state: &mut SessionState) -> Result<()> {
    let pair_aggregates: Vec<_> = PAIR_AGGREGATES.iter().map(|&name| (name, &[2][..])).collect();
    let variances: Vec<_> = VARIANCE_AGGREGATES.iter().map(|&name| (name, &[1][..])).collect();
    for declaration in AGGREGATES.iter().chain(&pair_aggregates).chain(&variances).map(Declaration::new) {
        state.register_udaf(Arc::new(declaration.into()))?;
    }
    for declaration in WINDOW_FUNCTIONS.iter().map(Declaration::new) {
        state.register_udwf(Arc::new(declaration.into()))?;
    }
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declaration {
    name: &'static str,
    signature: Signature,
}

impl Declaration {
    fn new(&(name, argument_counts): &(&'static str, &[usize])) -> Self {
        let forms = argument_counts
            .iter()
            .map(|&count| if count == 0 { TypeSignature::Nullary } else { TypeSignature::Any(count) });
        Self { name, signature: Signature::one_of(forms.collect(), Volatility::Immutable) }
    }

    fn derive_type(&self, argument_type: Option<&DataType>) -> Result<DataType> {
        let wrap_error = |error| DataFusionError::External(Box::new(error));
        let logical_type = argument_type.unwrap_or(&DataType::Null);
        let sql_type = SqlType::from_arrow(logical_type).map_err(wrap_error)?;
        let argument_type = sql_type.get_physical_type();
        let is_number = is_number(&argument_type) || argument_type.is_null();
        let is_interval = matches!(argument_type, DataType::Interval(_));
        Ok(match (self.name, is_exact_number(&argument_type)) {
            ("row_number" | "rank" | "dense_rank" | "regr_count", _) => DataType::Int64,
            ("array_agg", _) => {
                let array = Binder::new(std::slice::from_ref(&argument_type), "UTC")
                    .bind_call("build array", vec![Expr::Column(0)]);
                let array_type = array.map_err(wrap_error)?.get_type(&[]);
                restore_result_type("build array", std::slice::from_ref(logical_type), &[None], array_type)
                    .map_err(wrap_error)?
            }
            ("ntile", _) => DataType::Int32,
            ("min" | "max", _) if matches!(sql_type, SqlType::Varchar | SqlType::Char | SqlType::Id(_)) => {
                argument_type
            }
            (
                "min" | "max" | "any_value" | "lag" | "lead" | "first_value" | "last_value" | "nth_value"
                | "mode" | "percentile_disc",
                _,
            ) => sql_type.get_logical_type(),
            ("every", _) if argument_type == DataType::Boolean => argument_type,
            ("string_agg", _) if argument_type.is_string() || argument_type.is_null() => DataType::Utf8View,
            ("sum", true) => derive_sum_type(&argument_type),
            (name, true) if name == "avg" || VARIANCE_AGGREGATES.contains(&name) => build_numeric_type(),
            ("sum" | "avg" | "median" | "percentile_cont", _) if is_interval => argument_type,
            (name, _) if is_number && !matches!(name, "every" | "string_agg") => DataType::Float64,
            (name, _) => {
                let type_name = get_type_name(&argument_type);
                return Err(wrap_error(error!(
                    UndefinedFunction,
                    "function {name}({type_name}) does not exist"
                )));
            }
        })
    }
}

impl AggregateUDFImpl for Declaration {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.derive_type(argument_types.first())
    }

    fn supports_within_group_clause(&self) -> bool {
        matches!(self.name, "mode" | "percentile_cont" | "percentile_disc")
    }

    fn accumulator(&self, _arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("evaluating {} on the coordinator", self.name)
    }
}

impl WindowUDFImpl for Declaration {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        let data_type = self.derive_type(call.input_fields().first().map(|field| field.data_type()))?;
        Ok(Arc::new(Field::new(call.name(), data_type, true)))
    }

    fn partition_evaluator(&self, _arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        not_impl_err!("evaluating {} on the coordinator", self.name)
    }
}
