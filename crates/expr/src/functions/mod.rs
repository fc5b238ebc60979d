//! The allowlist of named functions, and the choice between a function's overloads.

mod aggregate;
mod binary;
mod buckets;
mod datetime;
mod datetime_template;
mod exact_aggregate;
pub(crate) mod fields;
mod format_1_scale;
pub(crate) mod json;
pub(crate) mod like;
mod math;
mod nested;
mod number_template;
mod numeric;
mod object_id;
pub(crate) mod partition_transforms;
mod percent_formats;
mod regex;
mod series;
mod sketch;
mod string;
mod time_units;

use std::sync::LazyLock;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
pub(crate) use datetime_template::TokenCache;
use hashbrown::HashMap;
use plimsoll_protocol::expr::{Expr, Function, build_numeric_type, is_json_type, is_tagged_type};
use plimsoll_protocol::{Result, error};
pub use regex::clear_pattern_cache;

use crate::kernels::Plan;
use crate::kernels::distinct::skip_repeated_strings;
use crate::operand::Call;
use crate::row::{Row, RowFunction};
use crate::text_writer::TextWriter;
use crate::types::{
    INTERVAL, TIME, TIMESTAMP, build_decimal_type, build_timestamptz_type, convert_integer_to_decimal,
    get_conversion_rank, get_exact_digits, get_type_name, is_exact_number,
};
use crate::values::decimal::Decimal;
use crate::values::interval::Interval;
use crate::values::numeric::Numeric;

/// The type of a parameter or a result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Type {
    Boolean,
    /// As a parameter, this and `Bigint` accept an integer of any width.
    Integer,
    Bigint,
    /// As a parameter, a decimal of any scale. As a result, a decimal of scale 0.
    Fixed,
    /// As a parameter, a `numeric` of either representation. As a result, a per-value `numeric`.
    Numeric,
    Float,
    /// A float parameter to which only floats convert.
    OnlyFloat,
    Text,
    Bytes,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    /// A parameter of any tagged type.
    Tagged,
    /// The tagged type that has this descriptor.
    Described(&'static str),
    /// A first parameter that SQL does not show: the binder passes the name of the session's time zone.
    SessionZone,
    /// As a parameter, any type. As a result, the type of the first argument.
    FirstArgument,
    /// A result of the widest integer argument's type.
    WidestArgument,
    /// A `numeric` result whose scale is the second argument, or 0.
    Rounded,
    /// A `numeric` result that is the integer part of the quotient of two arguments.
    IntegerQuotient,
}

/// What the planner may assume when it moves, copies or merges a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Behavior {
    Infallible,
    /// Fails only if a value passes a limit on its range or size.
    Overflowing,
    /// Also fails for ordinary values of the arguments at these indexes, such as a pattern or a divisor.
    PartialIn(&'static [usize]),
    /// Also fails for ordinary values of any argument.
    Partial,
    /// Gives a new value on each call.
    Volatile,
}

#[derive(Clone, Copy)]
enum Implementation {
    Row(RowFunction),
    Vector(fn(&Call) -> Result<ArrayRef>),
}

/// The constructors give an `Overload<()>`, which enters the allowlist only once a `mark_` method has declared its behavior.
#[derive(Clone, Copy)]
pub(crate) struct Overload<Declared = Behavior> {
    name: &'static str,
    pub parameters: &'static [Type],
    pub result: Type,
    implementation: Implementation,
    optional_count: usize,
    /// Whether the last parameter repeats. Such a function also sees its NULL arguments.
    is_variadic: bool,
    pub behavior: Declared,
}

/// Defines a constructor for the overloads of one kind of [`RowFunction`].
macro_rules! define_constructor {
    ($constructor:ident, $variant:ident, $function:ty, $result:ident) => {
        const fn $constructor(
            name: &'static str,
            parameters: &'static [Type],
            function: $function,
        ) -> Overload<()> {
            Overload::new(
                name,
                parameters,
                Type::$result,
                Implementation::Row(RowFunction::$variant(function)),
            )
        }
    };
}
define_constructor!(define_boolean, Boolean, fn(&Row) -> Result<bool>, Boolean);
define_constructor!(define_integer, Integer, fn(&Row) -> Result<i64>, Integer);
define_constructor!(define_decimal, Decimal, fn(&Row) -> Result<Decimal>, Fixed);
define_constructor!(define_numeric, Numeric, fn(&Row) -> Result<Numeric>, Numeric);
define_constructor!(define_float, Float, fn(&Row) -> Result<f64>, Float);
define_constructor!(define_interval, Interval, fn(&Row) -> Result<Interval>, Interval);
define_constructor!(define_text, Text, fn(&Row, &mut TextWriter) -> Result<()>, Text);

const fn define_vectorized(
    name: &'static str,
    parameters: &'static [Type],
    result: Type,
    function: fn(&Call) -> Result<ArrayRef>,
) -> Overload<()> {
    Overload::new(name, parameters, result, Implementation::Vector(function))
}

impl Overload<()> {
    const fn new(
        name: &'static str,
        parameters: &'static [Type],
        result: Type,
        implementation: Implementation,
    ) -> Self {
        Self { name, parameters, result, implementation, optional_count: 0, is_variadic: false, behavior: () }
    }

    const fn with_result(self, result: Type) -> Self {
        Self { result, ..self }
    }

    /// Lets a call omit the last `optional_count` arguments.
    const fn with_optional(self, optional_count: usize) -> Self {
        Self { optional_count, ..self }
    }

    const fn mark_variadic(self) -> Self {
        Self { is_variadic: true, ..self }
    }

    const fn mark_infallible(self) -> Overload {
        self.declare_behavior(Behavior::Infallible)
    }

    const fn mark_overflowing(self) -> Overload {
        self.declare_behavior(Behavior::Overflowing)
    }

    const fn mark_partial_in(self, arguments: &'static [usize]) -> Overload {
        self.declare_behavior(Behavior::PartialIn(arguments))
    }

    const fn mark_partial(self) -> Overload {
        self.declare_behavior(Behavior::Partial)
    }

    const fn mark_volatile(self) -> Overload {
        self.declare_behavior(Behavior::Volatile)
    }

    const fn declare_behavior(self, behavior: Behavior) -> Overload {
        let Self { name, parameters, result, implementation, optional_count, is_variadic, behavior: () } =
            self;
        Overload { name, parameters, result, implementation, optional_count, is_variadic, behavior }
    }
}

impl Overload {
    pub fn uses_session_zone(&self) -> bool {
        self.parameters.first() == Some(&Type::SessionZone)
    }

    /// Returns the parameter for each of `argument_count` arguments, if the overload takes that many.
    fn list_parameters(&self, argument_count: usize, hides_zone: bool) -> Option<Vec<Type>> {
        let parameters = &self.parameters[usize::from(hides_zone && self.uses_session_zone())..];
        let repeated = parameters.last().filter(|_| self.is_variadic).into_iter().cycle();
        let listed: Vec<_> = parameters.iter().chain(repeated).take(argument_count).copied().collect();
        (listed.len() == argument_count && argument_count + self.optional_count >= parameters.len())
            .then_some(listed)
    }
}

impl Type {
    /// Returns the Arrow type for this parameter or result, given the type of the (first) argument.
    pub fn resolve(self, argument_type: &DataType) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Int32,
            Self::Bigint => DataType::Int64,
            Self::Fixed => {
                let (digits, scale) = get_exact_digits(argument_type).unwrap_or((38, 0));
                build_decimal_type(digits, scale)
            }
            Self::Numeric | Self::Rounded | Self::IntegerQuotient => build_numeric_type(),
            Self::Float | Self::OnlyFloat => DataType::Float64,
            Self::Text | Self::SessionZone => DataType::Utf8View,
            Self::Bytes => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Time => TIME,
            Self::Timestamp => TIMESTAMP,
            Self::TimestampTz => build_timestamptz_type(),
            Self::Interval => INTERVAL,
            Self::Described(descriptor) => plimsoll_protocol::expr::build_tagged_type(descriptor.into()),
            Self::Tagged | Self::FirstArgument | Self::WidestArgument => argument_type.clone(),
        }
    }

    /// Returns the type to which an argument is converted, and how strongly that conversion is avoided.
    /// `Null` stands for a NULL or a quoted literal, whose type is not yet known.
    fn match_argument(self, argument_type: &DataType) -> Option<(DataType, usize)> {
        let target = self.resolve(argument_type);
        if &target == argument_type {
            return (self != Self::Tagged || is_tagged_type(&target)).then_some((target, 0));
        }
        if matches!(self, Self::Integer | Self::Bigint) && argument_type.is_integer() {
            return Some((argument_type.clone(), 1));
        }
        if self == Self::Numeric && is_exact_number(argument_type) {
            return Some((
                convert_integer_to_decimal(argument_type),
                if argument_type.is_integer() { 3 } else { 0 },
            ));
        }
        // As an extension, JSON in a text column needs no cast.
        if is_json_type(&target) && *argument_type == DataType::Utf8View {
            return Some((target, 8));
        }
        let cost = match self {
            Self::Text => 1,
            // One `numeric` argument outweighs the preference of all integer arguments for floats.
            Self::Float if is_exact_number(argument_type) && !argument_type.is_integer() => 16,
            Self::Float | Self::TimestampTz => 2,
            _ => 3,
        };
        let is_implicit = get_conversion_rank(argument_type).zip(get_conversion_rank(&target)).is_some_and(
            |(source, target)| {
                source.0 == target.0
                    && source < target
                    && (self != Self::OnlyFloat || argument_type.is_floating())
            },
        );
        (is_implicit || argument_type.is_null() && self != Self::OnlyFloat).then_some((target, cost))
    }
}

static OVERLOADS: LazyLock<HashMap<&str, Vec<&Overload>>> = LazyLock::new(|| {
    let mut overloads = HashMap::<_, Vec<_>>::new();
    let groups = [
        aggregate::OVERLOADS,
        string::OVERLOADS,
        binary::OVERLOADS,
        buckets::OVERLOADS,
        object_id::OVERLOADS,
        datetime::OVERLOADS,
        datetime_template::OVERLOADS,
        exact_aggregate::OVERLOADS,
        fields::OVERLOADS,
        format_1_scale::OVERLOADS,
        json::building::OVERLOADS,
        json::editing::OVERLOADS,
        json::reading::OVERLOADS,
        json::reading::VALIDATING_OVERLOADS,
        series::OVERLOADS,
        like::OVERLOADS,
        math::OVERLOADS,
        nested::OVERLOADS,
        number_template::OVERLOADS,
        numeric::OVERLOADS,
        numeric::PRIVATE_OVERLOADS,
        regex::OVERLOADS,
        partition_transforms::OVERLOADS,
        percent_formats::OVERLOADS,
        sketch::OVERLOADS,
        time_units::OVERLOADS,
    ];
    for overload in groups.into_iter().flatten() {
        overloads.entry(overload.name).or_default().push(overload);
    }
    overloads
});

/// Lists the functions that SQL may call.
pub(crate) fn list_public_names() -> impl Iterator<Item = &'static str> {
    OVERLOADS.keys().copied().filter(|&name| {
        let private = [
            aggregate::OVERLOADS,
            exact_aggregate::OVERLOADS,
            format_1_scale::OVERLOADS,
            buckets::OVERLOADS,
            nested::OVERLOADS,
            object_id::OVERLOADS,
            numeric::PRIVATE_OVERLOADS,
            partition_transforms::OVERLOADS,
        ];
        !private.into_iter().flatten().any(|overload| overload.name == name)
    })
}

/// Returns whether there is a function `name`, and all its overloads have `behavior`.
pub(crate) fn has_behavior(name: &str, behavior: Behavior) -> bool {
    OVERLOADS
        .get(name)
        .is_some_and(|overloads| overloads.iter().all(|overload| overload.behavior == behavior))
}

/// Returns the first overload that needs the cheapest conversions, and the converted argument types.
pub(crate) fn select_overload(
    name: &str,
    argument_types: &[DataType],
    hides_zone: bool,
) -> Result<(&'static Overload, Vec<DataType>)> {
    let match_overload = |&overload: &&'static Overload| {
        let parameters = overload.list_parameters(argument_types.len(), hides_zone)?;
        let matches = parameters
            .iter()
            .zip(argument_types)
            .map(|(parameter, argument)| parameter.match_argument(argument));
        let (types, costs): (Vec<_>, Vec<_>) = matches.collect::<Option<_>>()?;
        // As in PostgreSQL, the untyped arguments only choose among the best matches of the others.
        let typed_costs = costs.iter().zip(argument_types).filter(|(_, argument)| !argument.is_null());
        Some((
            overload,
            types,
            (typed_costs.map(|(cost, _)| cost).sum::<usize>(), costs.iter().sum::<usize>()),
        ))
    };
    let best =
        OVERLOADS.get(name).into_iter().flatten().filter_map(match_overload).min_by_key(|(_, _, cost)| *cost);
    best.map(|(overload, types, _)| (overload, types)).ok_or_else(|| {
        let type_names: Vec<_> = argument_types.iter().map(get_type_name).collect();
        error!(
            UndefinedFunction,
            "function {}({}) does not exist",
            name.trim_end_matches(" list"),
            type_names.join(", ")
        )
    })
}

pub(crate) fn plan_call<'a>(
    name: &str,
    arguments: &'a [Expr],
    argument_types: &[DataType],
    input_types: &[DataType],
) -> Result<Plan<'a>> {
    let (overload, types) = select_overload(name, argument_types, false)?;
    let mut arguments = Vec::from_iter(arguments.iter().zip(types));
    if let Some(&(Expr::Call { function: Function::Cast, arguments: operands, .. }, _)) = arguments.first()
        && operands[0].get_type(input_types).is_string()
        && json::reading::VALIDATING_OVERLOADS.iter().any(|other| other.name == name)
    {
        arguments[0] = (&operands[0], DataType::Utf8View);
    }
    let kernel = match overload.implementation {
        Implementation::Row(function) if regex::compiles_pattern(overload) => {
            function.build_grouping_kernel(1)
        }
        Implementation::Row(function) => function.build_kernel(!overload.is_variadic),
        Implementation::Vector(function) => Box::new(function),
    };
    let is_repeatable =
        matches!(arguments.first(), Some((_, DataType::Utf8View))) && overload.behavior != Behavior::Volatile;
    Ok(Plan { kernel: Some(if is_repeatable { skip_repeated_strings(kernel) } else { kernel }), arguments })
}
