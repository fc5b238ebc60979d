//! `regclass`, `regtype` and `regnamespace` are ids in computations, and names where they become text or reach the client.
//! Both conversions are queries of the catalog, so they are planned here and are not kernels.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::{InList, InSubquery, ScalarFunction};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use datafusion::sql::sqlparser::ast;
use plimsoll_expr::{IdType, SqlType};
use plimsoll_protocol::{Result, bail};

use super::query::{NamedPlan, Planner};
use super::scope::{NamedValue, Scope};
use super::subqueries::build_subquery;
use super::syntax::fill_template;
use crate::convert_error;

use crate::scalar::{
    build_logical_call, build_logical_cast, build_values, find_common_id_type, get_placeholder,
};

/// The column by which an [`IdConversion`] reads its operand.
pub const CONVERSION_OPERAND: &str = "$operand";
/// A name that is only compared need not exist. It then equals no id.
const UNKNOWN_ID: i64 = -1;
/// The functions that take the name of an id.
const NAME_FUNCTIONS: &[&str] = &[
    "||",
    "array_join",
    "array_to_json",
    "array_to_string",
    "build row",
    "cast",
    "concat",
    "concat_ws",
    "finish json_agg",
    "format",
    "json_build_array",
    "json_build_object",
    "jsonb_build_array",
    "jsonb_build_object",
    "quote_literal",
    "quote_nullable",
    "to_json",
    "to_jsonb",
];

/// Two expressions, which are NULL for an unknown object.
pub struct IdConversion {
    pub name_to_id: ast::Expr,
    pub id_to_name: ast::Expr,
}

/// An extension of a state's configuration.
pub struct IdConversions(pub HashMap<IdType, IdConversion>);

/// Takes a value, and an expression that reads it as the outer column [`CONVERSION_OPERAND`]. Outside that
/// expression's subqueries, the value can still be a grouping key.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ConversionCall;

impl ScalarUDFImpl for ConversionCall {
    fn name(&self) -> &str {
        "id conversion"
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> = LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, argument_types: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(argument_types[1].clone())
    }

    fn invoke_with_args(&self, _call: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        datafusion::common::not_impl_err!("an object's name as a constant")
    }
}

/// If `expr` applies an [`IdConversion`], returns its operand and its expression.
pub fn split_id_conversion(expr: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.func.inner().downcast_ref::<ConversionCall>().map(|_| (&call.args[0], &call.args[1]))
}

fn get_type(expr: &Expr) -> Result<SqlType> {
    SqlType::from_arrow(&expr.get_type(&DFSchema::empty()).map_err(convert_error)?)
}

fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Utf8(_), _))
}

impl Planner<'_> {
    /// Returns `query` with a name for each id in its result.
    pub fn convert_output_ids(&mut self, query: NamedPlan) -> Result<NamedPlan> {
        let has_ids = |data_type| {
            SqlType::from_arrow(data_type)
                .is_ok_and(|sql_type| matches!(sql_type.split_dimensions().0, SqlType::Id(_)))
        };
        match query.plan.schema().fields().iter().any(|field| has_ids(field.data_type())) {
            true => self.convert_outputs(query, Self::convert_to_name),
            false => Ok(query),
        }
    }

    /// Looks up each output of `query` that is a quoted literal, if the column at its position in `other` is an id.
    pub fn convert_quoted_outputs(&mut self, query: NamedPlan, other: &LogicalPlan) -> Result<NamedPlan> {
        let fields = query.plan.schema().fields().iter().zip(other.schema().fields());
        let id_types = Vec::from_iter(fields.map(|(own, other)| {
            IdType::from_arrow(other.data_type()).filter(|_| *own.data_type() == DataType::Utf8)
        }));
        if id_types.iter().all(Option::is_none) {
            return Ok(query);
        }
        let mut id_types = id_types.into_iter();
        self.convert_outputs(query, |planner, value| match id_types.next().flatten() {
            Some(id_type) => planner.convert_to_id(value, id_type),
            None => Ok(value),
        })
    }

    /// Looks up the quoted literals among `values`, if the others have an id type in common.
    pub fn convert_quoted_values(&mut self, mut values: Vec<&mut Expr>) -> Result<()> {
        if self.has_object_ids
            && let Some(id_type) = find_id_type(values.iter().map(|value| &**value))?
        {
            for value in values.iter_mut().filter(|value| is_quoted(value)) {
                **value = self.convert_to_id(std::mem::take(value), id_type)?;
            }
        }
        Ok(())
    }

    fn convert_outputs(
        &mut self,
        query: NamedPlan,
        mut convert: impl FnMut(&mut Self, Expr) -> Result<Expr>,
    ) -> Result<NamedPlan> {
        self.plan_nested(|planner| {
            let (plan, mut columns) = planner.add_relation(query)?;
            for column in &mut columns {
                column.value = convert(planner, std::mem::take(&mut column.value))?;
            }
            planner.get_level().outputs = columns;
            let targets = planner.plan_targets(vec![], None)?;
            planner.apply_targets(plan, targets)
        })
    }

    /// Adds the conversions that the root of `expr` needs for its operands, and gives its result its id type.
    pub fn convert_ids(&mut self, expr: Expr) -> Result<Expr> {
        match expr {
            Expr::ScalarFunction(mut call) if let Some(id_type) = find_cast_target(&call) => {
                self.has_object_ids = true;
                if call.name() == "cast"
                    && matches!(
                        get_type(&call.args[0])?,
                        SqlType::Smallint | SqlType::Integer | SqlType::Bigint
                    )
                {
                    call.args[0] = build_logical_call("wrap oid", vec![std::mem::take(&mut call.args[0])]);
                }
                match call.name() {
                    "cast" => self.convert_to_id(call.args.swap_remove(0), id_type),
                    _ => self.try_convert_to_id(call.args.swap_remove(0), id_type),
                }
            }
            _ if !self.has_object_ids => Ok(expr),
            Expr::InList(InList { expr: value, list, negated })
                if let SqlType::Id(id_type) = get_type(&value)? =>
            {
                self.plan_id_list(*value, id_type, list, negated)
            }
            Expr::ScalarFunction(call) => self.convert_call(call),
            _ => Ok(expr),
        }
    }

    fn convert_call(
        &mut self,
        ScalarFunction { func: function, args: mut arguments }: ScalarFunction,
    ) -> Result<Expr> {
        let count = arguments.len();
        let (compared, returned): (Vec<_>, Vec<_>) = match function.name() {
            "in array" if let SqlType::Id(id_type) = get_type(&arguments[0])? => {
                return self.plan_id_list(arguments.remove(0), id_type, arguments, false);
            }
            "cast"
                if !matches!(
                    get_type(&function.call(arguments.clone()))?.split_dimensions().0,
                    SqlType::Text | SqlType::Varchar
                ) =>
            {
                (vec![], vec![])
            }
            "||" if get_type(&function.call(arguments.clone()))
                .is_ok_and(|result| matches!(result, SqlType::Array(_))) =>
            {
                (vec![], vec![])
            }
            name if NAME_FUNCTIONS.contains(&name) => {
                let names = arguments.into_iter().map(|argument| self.convert_to_name(argument));
                return Ok(function.call(names.collect::<Result<_>>()?));
            }
            "build array" => {
                self.convert_quoted_values(arguments.iter_mut().collect())?;
                (vec![], vec![])
            }
            "=" | "<>" | "is distinct from" | "is not distinct from" => ((0..count).collect(), vec![]),
            "nullif" => ((0..count).collect(), (0..count.min(1)).collect()),
            "coalesce" | "greatest" | "least" => (vec![], (0..count).collect()),
            "case" if count > 0 => (vec![], [count - 1].into_iter().chain((1..count).step_by(2)).collect()),
            "simple case" if count > 0 => (
                [0].into_iter().chain((1..count - 1).step_by(2)).collect(),
                [count - 1].into_iter().chain((2..count).step_by(2)).collect(),
            ),
            _ => (vec![], vec![]),
        };
        if let Some(id_type) = find_id_type(compared.iter().map(|&index| &arguments[index]))? {
            for index in compared {
                arguments[index] =
                    self.convert_compared_name(std::mem::take(&mut arguments[index]), id_type)?;
            }
        }
        let Some(id_type) = find_id_type(returned.iter().map(|&index| &arguments[index]))? else {
            return Ok(function.call(arguments));
        };
        for index in returned {
            if is_quoted(&arguments[index]) {
                arguments[index] = self.convert_to_id(std::mem::take(&mut arguments[index]), id_type)?;
            }
        }
        self.convert_to_id(function.call(arguments), id_type)
    }

    /// Each lookup is a join, so a list of names becomes one subquery.
    fn plan_id_list(
        &mut self,
        value: Expr,
        id_type: IdType,
        list: Vec<Expr>,
        is_negated: bool,
    ) -> Result<Expr> {
        if !list.iter().all(is_quoted) {
            let ids = list.into_iter().map(|element| self.convert_compared_name(element, id_type));
            return Ok(value.in_list(ids.collect::<Result<_>>()?, is_negated));
        }
        let names = build_values(list.into_iter().map(|name| vec![name]).collect()).map_err(convert_error)?;
        let ids = self.convert_outputs(NamedPlan::from_field_names(names), |planner, name| {
            planner.look_up_compared_name(name, id_type)
        })?;
        Ok(Expr::InSubquery(InSubquery::new(Box::new(value), build_subquery(ids), is_negated)))
    }

    /// Looks up `operand` if it is a quoted literal or a parameter.
    fn convert_compared_name(&mut self, operand: Expr, id_type: IdType) -> Result<Expr> {
        match is_quoted(&operand) || operand.as_literal().is_none() && get_type(&operand)? == SqlType::Unknown
        {
            true => self.look_up_compared_name(build_logical_cast(operand, &DataType::Utf8View), id_type),
            false => Ok(operand),
        }
    }

    fn look_up_compared_name(&mut self, name: Expr, id_type: IdType) -> Result<Expr> {
        self.apply_conversion(
            name,
            id_type,
            |conversion| &conversion.name_to_id,
            |id, name| {
                let unknown_id =
                    build_logical_call("case", vec![name.is_not_null(), lit(UNKNOWN_ID), Expr::default()]);
                build_logical_call("coalesce", vec![id, unknown_id])
            },
        )
    }

    fn convert_to_id(&mut self, value: Expr, id_type: IdType) -> Result<Expr> {
        let target = SqlType::Id(id_type);
        let id = match get_type(&value)? {
            _ if value.as_literal().is_some_and(ScalarValue::is_null)
                || get_placeholder(&value).is_some() =>
            {
                value
            }
            SqlType::Id(_) | SqlType::Smallint | SqlType::Integer | SqlType::Bigint => value,
            SqlType::Text | SqlType::Varchar | SqlType::Unknown => {
                let name = build_logical_cast(value, &DataType::Utf8View);
                self.apply_conversion(
                    name,
                    id_type,
                    |conversion| &conversion.name_to_id,
                    |id, name| {
                        build_logical_call(
                            "coalesce",
                            vec![id, build_logical_call("parse id", vec![name, lit(&*target.get_name())])],
                        )
                    },
                )?
            }
            source => bail!(CannotCoerce, "cannot cast type {} to {}", source.get_name(), target.get_name()),
        };
        Ok(build_logical_cast(id, &target.get_logical_type()))
    }

    /// Like [`Self::convert_to_id`], but an unknown name gives NULL.
    fn try_convert_to_id(&mut self, mut value: Expr, id_type: IdType) -> Result<Expr> {
        if matches!(get_type(&value)?, SqlType::Text | SqlType::Varchar | SqlType::Unknown) {
            let finish = |id, name| {
                let number =
                    build_logical_call("try cast", vec![name, lit(DataType::Int64.to_string()), lit("cast")]);
                build_logical_call("coalesce", vec![id, number])
            };
            let name = build_logical_cast(value, &DataType::Utf8View);
            value = self.apply_conversion(name, id_type, |conversion| &conversion.name_to_id, finish)?;
        }
        self.convert_to_id(value, id_type)
    }

    /// Returns the name of `value` if it is an id, the names of an array of ids, and otherwise `value`. An unknown id is its own name.
    fn convert_to_name(&mut self, value: Expr) -> Result<Expr> {
        let value_type = get_type(&value)?;
        if let Some(id_type) = value_type.get_element_id_type() {
            let template = format!(
                r#"CASE WHEN "{CONVERSION_OPERAND}" IS NOT NULL THEN coalesce((
                    SELECT array_agg(id::{}::text ORDER BY ordinal)
                    FROM unnest("{CONVERSION_OPERAND}") WITH ORDINALITY AS elements (id, ordinal)
                ), '{{}}') END"#,
                SqlType::Id(id_type).get_name()
            );
            let body = fill_template(&template, |parser| parser.parse_expr(), &[])?;
            return self.plan_conversion(value, body, |names, _| names);
        }
        let SqlType::Id(id_type) = value_type else { return Ok(value) };
        self.apply_conversion(
            build_logical_cast(value, &DataType::Int64),
            id_type,
            |conversion| &conversion.id_to_name,
            |name, id| {
                let number =
                    vec![id.clone(), lit(0_i64), lit("-"), build_logical_cast(id, &DataType::Utf8View)];
                build_logical_call("coalesce", vec![name, build_logical_call("simple case", number)])
            },
        )
    }

    /// Applies the expression that `select` chooses to `operand`. `finish` receives its result and the operand.
    fn apply_conversion(
        &mut self,
        operand: Expr,
        id_type: IdType,
        select: fn(&IdConversion) -> &ast::Expr,
        finish: impl FnOnce(Expr, Expr) -> Expr,
    ) -> Result<Expr> {
        let conversions: Arc<IdConversions> =
            self.state.config().get_extension().expect("the state of a statement has IdConversions");
        self.plan_conversion(operand, select(&conversions.0[&id_type]).clone(), finish)
    }

    /// `body` reads `operand` as the column [`CONVERSION_OPERAND`].
    fn plan_conversion(
        &mut self,
        operand: Expr,
        mut body: ast::Expr,
        finish: impl FnOnce(Expr, Expr) -> Expr,
    ) -> Result<Expr> {
        super::rewrite::rewrite_expr(&mut body)?;
        let field = Field::new(CONVERSION_OPERAND, get_type(&operand)?.get_physical_type(), true);
        let reference = Expr::OuterReferenceColumn(field.into(), Column::from_name(CONVERSION_OPERAND));
        let columns = vec![NamedValue { name: CONVERSION_OPERAND.into(), value: reference.clone() }];
        self.get_level().scopes.push(Scope { columns, ..Scope::default() });
        let result = self.plan_expr(body)?;
        self.get_level().scopes.pop();
        Ok(ScalarUDF::from(ConversionCall).call(vec![operand, finish(result, reference)]))
    }
}

fn find_cast_target(call: &ScalarFunction) -> Option<IdType> {
    let ("cast" | "try cast", [_, Expr::Literal(ScalarValue::Utf8(Some(target)), _), ..]) =
        (call.name(), &call.args[..])
    else {
        return None;
    };
    IdType::from_arrow(&target.parse().ok()?)
}

/// Returns the common type of `values`, if that is an id type.
fn find_id_type<'a>(values: impl Iterator<Item = &'a Expr>) -> Result<Option<IdType>> {
    let describe = |value: &'a Expr| Ok((get_type(value)?.get_logical_type(), value.as_literal()));
    Ok(find_common_id_type(&values.map(describe).collect::<Result<Vec<_>>>()?))
}
