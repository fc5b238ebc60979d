//! The numeric aggregates, declared with PostgreSQL's result types in place of DataFusion's, which wrap
//! around and truncate.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::functions_aggregate::{average, stddev, sum, variance};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, AggregateFunctionSimplification};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, cast,
};
use plimsoll_protocol::error;

use crate::simplify::get_digits;

/// The digits that DataFusion's own `avg` adds to the scale of a decimal.
const BUILTIN_AVERAGE_DIGITS: i8 = 4;

pub fn list_numeric_aggregates() -> Vec<Arc<AggregateUDF>> {
    let builtins: [(_, &[&str]); 6] = [
        (sum::sum_udaf(), &[]),
        (average::avg_udaf(), &[]),
        (variance::var_samp_udaf(), &["variance"]),
        (variance::var_pop_udaf(), &[]),
        (stddev::stddev_udaf(), &[]),
        (stddev::stddev_pop_udaf(), &[]),
    ];
    let declare = |(builtin, aliases): (Arc<AggregateUDF>, &[&str])| {
        let aliases =
            builtin.aliases().iter().cloned().chain(aliases.iter().map(|&alias| alias.into())).collect();
        let signature = Signature::any(1, Volatility::Immutable);
        Arc::new(AggregateUDF::new_from_impl(NumericAggregate { builtin, aliases, signature }))
    };
    builtins.into_iter().map(declare).collect()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct NumericAggregate {
    builtin: Arc<AggregateUDF>,
    aliases: Vec<String>,
    signature: Signature,
}

impl AggregateUDFImpl for NumericAggregate {
    fn name(&self) -> &str {
        self.builtin.name()
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        let (name, argument_type) = (self.name(), &argument_types[0]);
        Ok(match (name, get_digits(argument_type)) {
            ("sum", Some((digits, _))) if argument_type.is_integer() && digits <= 10 => DataType::Int64,
            ("sum", Some((_, scale))) => DataType::Decimal128(38, scale as i8),
            ("avg", Some((digits, scale))) => {
                DataType::Decimal128(38, scale.max((38 - digits).clamp(16, 20)) as i8)
            }
            _ if argument_type.is_numeric() || argument_type.is_null() => DataType::Float64,
            _ => {
                let error = error!(UndefinedFunction, "function {name}({argument_type}) does not exist");
                return Err(DataFusionError::External(Box::new(error)));
            }
        })
    }

    /// Queries on the coordinator's own relations run in DataFusion, as the built-in over a widened argument.
    fn simplify(&self) -> Option<AggregateFunctionSimplification> {
        let builtin = self.builtin.clone();
        Some(Box::new(move |AggregateFunction { func, mut params }, context| {
            let argument_type = match func.return_type(&[context.get_data_type(&params.args[0])?])? {
                DataType::Decimal128(precision, scale) if func.name() == "avg" => {
                    DataType::Decimal128(precision, scale - BUILTIN_AVERAGE_DIGITS)
                }
                result_type => result_type,
            };
            params.args[0] = cast(params.args[0].clone(), argument_type);
            Ok(Expr::AggregateFunction(AggregateFunction { func: builtin.clone(), params }))
        }))
    }

    fn accumulator(&self, _arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        not_impl_err!("{} as a window function over a system relation", self.name())
    }
}
