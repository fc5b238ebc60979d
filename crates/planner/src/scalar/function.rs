//! The engine's operations as DataFusion functions.

use std::sync::{Arc, LazyLock};

use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result as DataFusionResult, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr as LogicalExpr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TypeSignature, Volatility,
};
use plimsoll_expr::{
    Binder, CompiledExpr, DateInput, FieldOrder, SqlType, get_engine_type, list_function_names,
};
use plimsoll_page::Batch;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{ErrorKind, Result, error};

use super::lower::{check_node_count, convert_argument, count_nodes};
use super::parameters::PARAMETER;
use super::resolve::get_time_zone;
use super::wrap_error;
use crate::logical_types::{find_logical_array, restore_result_type};

/// Carries the offsets of a RANGE frame, in order, through DataFusion. It is never evaluated.
pub const RANGE_OFFSETS: &str = "range offsets";
/// The same for a ROWS or GROUPS frame.
pub const COUNT_OFFSETS: &str = "count offsets";
/// Stands for each element of its argument in turn. A projection of it becomes an operator.
pub const ARRAY_ELEMENT: &str = "array element";
/// Encloses an entry of `ARRAY[...]` inside its cast to the element type, until the entry's type is known. A second
/// argument names that type, if no array can be cast to it.
pub(super) const ARRAY_ENTRY: &str = "array entry";
/// Starts the condition of an ASOF join.
pub const AS_OF_MARK: &str = "as of";
/// Encloses the row count of `FETCH ... WITH TIES`.
pub const WITH_TIES: &str = "with ties";
/// Returns its argument, which is the text of a `char(n)` without trailing spaces.
pub(super) const BPCHAR_MARK: &str = "bpchar value";
/// The cast to `"char"`.
pub(super) const CHAR_CAST: &str = "cast to char";

/// The operations that only [`super::rewrite_statement`] and the operator conversion call.
const SYNTAX_NAMES: &[&str] = &[
    "add offset",
    "and",
    "between symmetric",
    "case",
    "cast",
    "constrain numeric",
    "in array",
    "in each",
    "is distinct from",
    "is false",
    "is not distinct from",
    "is not false",
    "is not null",
    "is not true",
    "is null",
    "is true",
    "let",
    "now",
    "numeric",
    "overlaps",
    "promote date",
    "simple case",
    "statement now",
    "truncate name",
    "try cast",
    "variable",
    "wrap oid",
    ARRAY_ELEMENT,
    ARRAY_ENTRY,
    AS_OF_MARK,
    BPCHAR_MARK,
    CHAR_CAST,
    WITH_TIES,
    COUNT_OFFSETS,
    PARAMETER,
    RANGE_OFFSETS,
];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct SqlFunction {
    /// A name for `Binder::bind_call`; or a clock, `now` or `statement now`; or `numeric`, the cast that keeps a value's scale; or
    /// `cast`, whose second argument is the text of an Arrow type.
    pub name: String,
    pub time_zone: String,
    /// `None` until the session's settings are applied.
    pub date_input: Option<DateInput>,
}

pub(super) fn list_functions() -> Vec<Arc<ScalarUDF>> {
    static FUNCTIONS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(|| {
        let names = list_function_names().into_iter().chain(SYNTAX_NAMES.iter().copied());
        names.map(|name| SqlFunction::new(name).into()).map(Arc::new).collect()
    });
    FUNCTIONS.clone()
}

pub fn is_scalar_function(name: &str) -> bool {
    list_functions().iter().any(|scalar| scalar.name() == name)
}

pub fn build_call(name: &str, arguments: Vec<LogicalExpr>) -> LogicalExpr {
    ScalarUDF::from(SqlFunction::new(name)).call(arguments)
}

impl SqlFunction {
    fn new(name: &str) -> Self {
        Self { name: name.to_owned(), time_zone: "UTC".to_owned(), date_input: None }
    }

    /// A clock is not evaluated, but replaced when the session's settings are applied.
    pub fn is_clock(&self) -> bool {
        matches!(self.name.as_str(), "now" | "statement now")
    }

    pub fn bind(&self, mut arguments: Vec<Expr>, input_types: &[DataType]) -> Result<Expr> {
        plimsoll_budget::check_budget();
        let binder = Binder {
            input_types,
            time_zone: &self.time_zone,
            date_input: self.date_input.unwrap_or_default(),
        };
        match (self.name.as_str(), arguments.as_slice()) {
            (_, []) if self.is_clock() => {
                Ok(Expr::Literal(Scalar::Null, plimsoll_expr::build_timestamptz_type()))
            }
            (PARAMETER, _) => Ok(Expr::Literal(Scalar::Null, DataType::Null)),
            (ARRAY_ELEMENT, [array])
                if let Some(element_type) =
                    SqlType::from_arrow(&array.get_type(input_types))?.get_element_type() =>
            {
                Ok(Expr::Literal(Scalar::Null, element_type.get_physical_type()))
            }
            (RANGE_OFFSETS | COUNT_OFFSETS | AS_OF_MARK, _) => {
                Ok(Expr::Literal(Scalar::Null, DataType::Boolean))
            }
            (ARRAY_ENTRY, [_] | [_, _]) => Ok(arguments.remove(0)),
            (WITH_TIES, [_]) => binder.cast(arguments.remove(0), &DataType::Int64),
            (BPCHAR_MARK, [_]) => binder.cast(arguments.remove(0), &DataType::Utf8View),
            (CHAR_CAST, [value]) if plimsoll_expr::is_number(&value.get_type(input_types)) => {
                Err(error!(Unsupported, "a cast of a number to \"char\" is not supported: use chr"))
            }
            (CHAR_CAST, [_]) => {
                let text = binder.cast(arguments.remove(0), &DataType::Utf8View)?;
                binder.bind_call("left", vec![text, Expr::Literal(Scalar::Integer(1), DataType::Int32)])
            }
            // The last argument names the cast, which takes the others.
            ("try cast", [value, parameters @ .., Expr::Literal(Scalar::Text(name), _)]) => {
                let cast = Self { name: name.clone(), ..self.clone() };
                binder
                    .try_cast(value.clone(), |value| cast.bind([&[value], parameters].concat(), input_types))
            }
            ("numeric", [_]) => binder.cast_to_numeric(arguments.remove(0)),
            ("cast", [_, Expr::Literal(Scalar::Text(type_name), _)]) => {
                let target = type_name
                    .parse()
                    .map_err(|_| error!(UndefinedObject, "type {type_name} does not exist"))?;
                let target = binder.resolve_cast_target(&arguments[0], get_engine_type(&target)?)?;
                binder.cast(arguments.remove(0), &target)
            }
            ("simple case", [operand, branches @ ..]) => {
                // Binding copies `operand` for each WHEN.
                check_node_count(count_nodes(operand) * (branches.len() / 2))?;
                binder.bind_call(&self.name, arguments)
            }
            _ => binder.bind_call(&self.name, arguments),
        }
    }

    /// Binds the call to `literals` where they are given, and otherwise to columns of `argument_types`.
    pub fn bind_template(
        &self,
        literals: &[Option<&ScalarValue>],
        argument_types: &[DataType],
    ) -> Result<Expr> {
        let arguments = literals
            .iter()
            .enumerate()
            .map(|(index, literal)| literal.map_or(Ok(Expr::Column(index)), convert_argument));
        self.bind(arguments.collect::<Result<_>>()?, argument_types)
    }

    /// Like [`Self::bind_template`], for a caller that reads only types. These do not depend on the session's settings, so
    /// before those are applied, this accepts the dates that any session would.
    pub fn bind_for_types(
        &self,
        literals: &[Option<&ScalarValue>],
        argument_types: &[DataType],
    ) -> Result<Expr> {
        let bind_with_order = |field_order| {
            let date_input = Some(DateInput { field_order, now: Some(0), ..DateInput::default() });
            Self { date_input, ..self.clone() }.bind_template(literals, argument_types)
        };
        self.bind_template(literals, argument_types).or_else(|error| {
            let is_date_error = matches!(
                error.kind,
                ErrorKind::InvalidDatetime | ErrorKind::DatetimeOverflow | ErrorKind::UnsupportedValue
            );
            let orders = [FieldOrder::MonthFirst, FieldOrder::DayFirst, FieldOrder::YearFirst];
            let mut orders = orders.into_iter().filter(|_| is_date_error && self.date_input.is_none());
            orders.find_map(|order| bind_with_order(order).ok()).ok_or(error)
        })
    }

    fn evaluate(&self, call: &ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (mut literals, mut columns) = (Vec::new(), Vec::new());
        for argument in &call.args {
            literals.push(if let ColumnarValue::Scalar(literal) = argument { Some(literal) } else { None });
            let array = argument.to_array(call.number_rows).map_err(crate::convert_error)?;
            columns.push(cast(&array, &get_engine_type(array.data_type())?)?);
        }
        let types: Vec<_> = columns.iter().map(|column| column.data_type().clone()).collect();
        let function = Self { time_zone: get_time_zone(&call.config_options), ..self.clone() };
        let binder = Binder::new(&types, &function.time_zone);
        let expr = binder.cast(function.bind_template(&literals, &types)?, call.return_type())?;
        Ok(CompiledExpr::compile(&expr, &types)?.evaluate(&Batch::new(columns, call.number_rows))?.into())
    }
}

impl ScalarUDFImpl for SqlFunction {
    fn name(&self) -> &str {
        plimsoll_budget::check_budget();
        &self.name
    }

    fn signature(&self) -> &Signature {
        static SIGNATURES: LazyLock<[Signature; 2]> = LazyLock::new(|| {
            [Volatility::Immutable, Volatility::Volatile].map(|volatility| {
                Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility)
            })
        });
        &SIGNATURES[usize::from(self.is_clock() || plimsoll_expr::is_volatile_name(&self.name))]
    }

    fn return_type(&self, _argument_types: &[DataType]) -> DataFusionResult<DataType> {
        internal_err!("the type of {} depends on its literal arguments", self.name)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> DataFusionResult<FieldRef> {
        let types: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let engine_types = Vec::from_iter(types.iter().map(|data_type| {
            find_logical_array([data_type])
                .map_or_else(|| data_type.clone(), |array_type| array_type.get_physical_type())
        }));
        let expr = self.bind_for_types(call.scalar_arguments, &engine_types).map_err(wrap_error)?;
        if let ("cast", [_, Some(ScalarValue::Utf8(Some(target)))]) =
            (self.name.as_str(), call.scalar_arguments)
            && let Ok(target) = SqlType::from_arrow(&target.parse()?)
            && (target.get_logical_type() != target.get_physical_type()
                || matches!(target.split_dimensions().0, SqlType::Id(_)))
        {
            return Ok(Arc::new(Field::new(&self.name, target.get_logical_type(), true)));
        }
        let data_type = match self.name.as_str() {
            BPCHAR_MARK => SqlType::Bpchar.get_logical_type(),
            CHAR_CAST => SqlType::Char.get_logical_type(),
            name => restore_result_type(name, &types, call.scalar_arguments, expr.get_type(&engine_types))
                .map_err(wrap_error)?,
        };
        Ok(Arc::new(Field::new(&self.name, data_type, true)))
    }

    /// DataFusion evaluates the few expressions that it needs while planning, such as a table function's arguments.
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> DataFusionResult<ColumnarValue> {
        self.evaluate(&call).map_err(wrap_error)
    }
}
