//! The registry of aggregate and window functions, with PostgreSQL's result types.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, DataFusionError, Result, not_impl_err};

use datafusion::logical_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    self as logical, Accumulator, AggregateUDFImpl, ExprSchemable, PartitionEvaluator, Signature,
    TypeSignature, Volatility, WindowFunctionDefinition, WindowUDFImpl,
};
use plimsoll_expr::{Binder, SqlType, get_type_name, is_exact_number, is_number};
use plimsoll_protocol::expr::{Expr, build_numeric_type};
use plimsoll_protocol::{Error, error};

use crate::bind::{PAIR_AGGREGATES, VARIANCE_AGGREGATES, derive_sum_type};
use crate::logical_types::restore_result_type;
use crate::scalar::build_logical_cast;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FunctionKind {
    Aggregate,
    /// An aggregate that takes WITHIN GROUP, whose sort key counts as the first argument.
    OrderedSet,
    Window,
}

const BOOLEAN_AGGREGATES: &[&str] = &["bool_and", "bool_or", "every"];

/// Names, with their kind and their argument counts.
const FUNCTIONS: &[(&[&str], FunctionKind, RangeInclusive<usize>)] = &[
    (
        &["any_value", "array_agg", "avg", "count", "max", "median", "min", "sum"],
        FunctionKind::Aggregate,
        1..=1,
    ),
    (BOOLEAN_AGGREGATES, FunctionKind::Aggregate, 1..=1),
    (VARIANCE_AGGREGATES, FunctionKind::Aggregate, 1..=1),
    (PAIR_AGGREGATES, FunctionKind::Aggregate, 2..=2),
    (&["string_agg"], FunctionKind::Aggregate, 2..=2),
    (&["grouping"], FunctionKind::Aggregate, 1..=usize::MAX),
    (&["mode"], FunctionKind::OrderedSet, 1..=1),
    (&["percentile_cont", "percentile_disc"], FunctionKind::OrderedSet, 2..=2),
    (&["cume_dist", "dense_rank", "percent_rank", "rank", "row_number"], FunctionKind::Window, 0..=0),
    (&["first_value", "last_value", "ntile"], FunctionKind::Window, 1..=1),
    (&["lag", "lead"], FunctionKind::Window, 1..=3),
    (&["nth_value"], FunctionKind::Window, 2..=2),
];

/// [`find_declaration`] and [`Declaration::derive_type`] check the arguments.
static ANY_ARGUMENTS: LazyLock<Signature> = LazyLock::new(|| {
    Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], Volatility::Immutable)
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Declaration {
    name: &'static str,
    pub kind: FunctionKind,
}

pub fn find_declaration(name: &str, argument_count: usize) -> Option<Declaration> {
    let mut groups =
        FUNCTIONS.iter().filter(|(.., argument_counts)| argument_counts.contains(&argument_count));
    groups.find_map(|&(names, kind, _)| {
        Some(Declaration { name: names.iter().find(|other| **other == name)?, kind })
    })
}

/// Returns an aggregate that the planner itself calls.
pub fn get_aggregate(name: &'static str) -> Arc<logical::AggregateUDF> {
    Declaration { name, kind: FunctionKind::Aggregate }.build_aggregate()
}

pub fn build_missing_function_error(name: &str, arguments: &[logical::Expr]) -> Error {
    let type_names = arguments
        .iter()
        .map(|argument| get_type_name(&argument.get_type(&DFSchema::empty()).unwrap_or(DataType::Null)));
    error!(UndefinedFunction, "function {name}({}) does not exist", Vec::from_iter(type_names).join(", "))
}

impl Declaration {
    pub fn build_aggregate(self) -> Arc<logical::AggregateUDF> {
        Arc::new(self.into())
    }

    pub fn build_window_function(self) -> WindowFunctionDefinition {
        match self.kind {
            FunctionKind::Window => WindowFunctionDefinition::WindowUDF(Arc::new(self.into())),
            _ => WindowFunctionDefinition::AggregateUDF(self.build_aggregate()),
        }
    }

    /// Gives the quoted literals and NULLs among `arguments` their type, if the function takes only one.
    pub fn convert_literals(&self, arguments: &mut [logical::Expr]) {
        let target = match self.name {
            name if BOOLEAN_AGGREGATES.contains(&name) => DataType::Boolean,
            name if PAIR_AGGREGATES.contains(&name) => DataType::Float64,
            _ => return,
        };
        for argument in arguments {
            if argument
                .as_literal()
                .is_some_and(|value| matches!(value.data_type(), DataType::Utf8 | DataType::Null))
            {
                *argument = build_logical_cast(std::mem::take(argument), &target);
            }
        }
    }

    fn derive_type(&self, argument_type: Option<&DataType>) -> Result<DataType> {
        let wrap_error = |error| DataFusionError::External(Box::new(error));
        let logical_type = argument_type.unwrap_or(&DataType::Null);
        let sql_type = SqlType::from_arrow(logical_type).map_err(wrap_error)?;
        let argument_type = sql_type.get_physical_type();
        let is_number = is_number(&argument_type) || argument_type.is_null();
        let takes_boolean = BOOLEAN_AGGREGATES.contains(&self.name);
        let is_interval = matches!(argument_type, DataType::Interval(_));
        Ok(match (self.name, is_exact_number(&argument_type)) {
            ("count" | "row_number" | "rank" | "dense_rank" | "regr_count", _) => DataType::Int64,
            ("array_agg", _) => {
                let array = Binder::new(std::slice::from_ref(&argument_type), "UTC")
                    .bind_call("build array", vec![Expr::Column(0)]);
                let array_type = array.map_err(wrap_error)?.get_type(&[]);
                restore_result_type("build array", std::slice::from_ref(logical_type), &[None], array_type)
                    .map_err(wrap_error)?
            }
            ("grouping" | "ntile", _) => DataType::Int32,
            ("min" | "max", _) if matches!(sql_type, SqlType::Varchar | SqlType::Char | SqlType::Id(_)) => {
                argument_type
            }
            (
                "min" | "max" | "any_value" | "lag" | "lead" | "first_value" | "last_value" | "nth_value"
                | "mode" | "percentile_disc",
                _,
            ) => sql_type.get_logical_type(),
            _ if takes_boolean && matches!(argument_type, DataType::Boolean | DataType::Null) => {
                DataType::Boolean
            }
            ("string_agg", _) if argument_type.is_string() || argument_type.is_null() => DataType::Utf8View,
            ("sum", true) => derive_sum_type(&argument_type),
            (name, true) if name == "avg" || VARIANCE_AGGREGATES.contains(&name) => build_numeric_type(),
            ("sum" | "avg" | "median" | "percentile_cont", _) if is_interval => argument_type,
            (name, _) if is_number && !takes_boolean && name != "string_agg" => DataType::Float64,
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
        &ANY_ARGUMENTS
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
        &ANY_ARGUMENTS
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        let data_type = self.derive_type(call.input_fields().first().map(|field| field.data_type()))?;
        Ok(Arc::new(Field::new(call.name(), data_type, true)))
    }

    fn partition_evaluator(&self, _arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        not_impl_err!("evaluating {} on the coordinator", self.name)
    }
}
