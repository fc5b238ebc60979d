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
use plimsoll_expr::{Binder, SqlType, get_engine_type, get_type_name, is_exact_number, is_number};
use plimsoll_protocol::error;
use plimsoll_protocol::expr::{Expr, build_numeric_type};

use crate::bind::{PAIR_AGGREGATES, VARIANCE_AGGREGATES, derive_sum_type};
use crate::id_arrays::build_id_array_type;

/// Each name with its argument counts. The value that WITHIN GROUP orders counts as the first argument.
const AGGREGATES: &[(&str, &[usize])] = &[
    ("array_agg", &[1]),
    ("avg", &[1]),
    ("every", &[1]),
    ("median", &[1]),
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
        let id_type = argument_type
            .and_then(|data_type| SqlType::from_arrow(data_type).ok())
            .filter(|sql_type| matches!(sql_type.split_dimensions().0, SqlType::Id(_)));
        let argument_type = get_engine_type(argument_type.unwrap_or(&DataType::Null)).map_err(wrap_error)?;
        let is_number = is_number(&argument_type) || argument_type.is_null();
        let is_interval = matches!(argument_type, DataType::Interval(_));
        Ok(match (self.name, is_exact_number(&argument_type)) {
            ("row_number" | "rank" | "dense_rank" | "regr_count", _) => DataType::Int64,
            ("array_agg", _) if let Some(id_type) = &id_type => {
                build_id_array_type(id_type.clone()).map_err(wrap_error)?
            }
            ("array_agg", _) => {
                let array = Binder::new(std::slice::from_ref(&argument_type), "UTC")
                    .bind_call("build array", vec![Expr::Column(0)]);
                array.map_err(wrap_error)?.get_type(&[])
            }
            ("ntile", _) => DataType::Int32,
            ("lag" | "lead" | "first_value" | "last_value" | "nth_value" | "mode" | "percentile_disc", _) => {
                id_type.map_or(argument_type, |id_type| id_type.get_logical_type())
            }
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
