//! Scalar expressions over the columns of one batch.
//!
//! Expressions are fully typed: the planner inserts every cast. Text is `Utf8View` and binary data is
//! `BinaryView`. Every other column is `Null`, `Boolean`, a [tagged type](build_tagged_type) or an Arrow primitive of
//! at most 16 bytes.

use arrow_schema::{DataType, Field};
use serde::{Deserialize, Serialize};

const NUMERIC_TAG: &str = "numeric";

/// Returns the type of a *per-value* `numeric`, whose values are byte strings that each hold a number and its scale.
pub fn build_numeric_type() -> DataType {
    build_tagged_type(NUMERIC_TAG.into())
}

/// Returns the type of a per-value `numeric` whose finite values all have `scale`.
pub fn build_scaled_numeric_type(scale: i32) -> DataType {
    build_tagged_type(format!("{NUMERIC_TAG}{scale}"))
}

/// Returns a *tagged* type: one whose values are byte strings in the encoding that `tag` names.
pub fn build_tagged_type(tag: String) -> DataType {
    DataType::Struct(vec![Field::new(tag, DataType::BinaryView, true)].into())
}

/// The inverse of [`build_tagged_type`].
pub fn get_type_tag(data_type: &DataType) -> Option<&str> {
    let DataType::Struct(fields) = data_type else { return None };
    let [field] = &fields[..] else { return None };
    (field.data_type() == &DataType::BinaryView).then_some(field.name())
}

pub fn is_tagged_type(data_type: &DataType) -> bool {
    get_type_tag(data_type).is_some()
}

/// Returns whether `data_type` is an array, a struct or a map. Their tags list their parts between angle brackets.
pub fn is_nested_type(data_type: &DataType) -> bool {
    get_type_tag(data_type).is_some_and(|tag| tag.ends_with('>'))
}

pub fn is_json_type(data_type: &DataType) -> bool {
    matches!(get_type_tag(data_type), Some("json" | "jsonb"))
}

/// Returns the text of the static scale, which may be empty, if `data_type` is a per-value `numeric`.
fn get_scale_text(data_type: &DataType) -> Option<&str> {
    get_type_tag(data_type)?.strip_prefix(NUMERIC_TAG)
}

/// Returns whether `data_type` is a per-value `numeric`, with or without a static scale.
pub fn is_numeric_type(data_type: &DataType) -> bool {
    get_scale_text(data_type).is_some()
}

/// Returns the scale that all finite values of an integer or `numeric` type have, if there is one.
pub fn get_static_scale(data_type: &DataType) -> Option<i32> {
    match data_type {
        DataType::Decimal128(_, scale) => Some((*scale).into()),
        _ if data_type.is_integer() => Some(0),
        _ => get_scale_text(data_type)?.parse().ok(),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr<Column = usize> {
    /// In a physical plan, the input column at this position.
    Column(Column),
    Literal(Scalar, DataType),
    Call {
        function: Function,
        arguments: Vec<Expr<Column>>,
        data_type: DataType,
    },
}

/// One value. Its Arrow type is stored beside it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scalar {
    Null,
    Boolean(bool),
    /// The native value of an integer, decimal, date, time, timestamp or duration.
    Integer(i128),
    /// The bits of the value as an `f64`.
    Float(u64),
    Interval {
        months: i32,
        days: i32,
        nanoseconds: i64,
    },
    Text(String),
    /// A `bytea`, or a value of a tagged type.
    Binary(Vec<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    IsDistinctFrom,
    IsNotDistinctFrom,
    IsNull,
    IsNotNull,
    /// Takes two or more arguments.
    And,
    /// Takes two or more arguments.
    Or,
    Not,
    /// Whether the first argument equals any of the others.
    In,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
    /// Converts the argument to the call's `data_type`.
    Cast,
    /// Takes (condition, value) pairs and then the ELSE value. Only the chosen value is evaluated.
    Case,
    Coalesce,
    /// Returns its argument, or NULL in the rows for which that fails with a data exception (SQLSTATE class 22).
    Try,
    /// Takes booleans, and returns a [mask](crate::sharing) in which bit `i` tells whether argument `i` is true.
    BuildMask,
    /// Keeps these bits of a mask.
    SelectBits(i64),
    /// Takes values and then a body, which is the result. Each value is evaluated once for a row.
    Let,
    /// The value at this index of the innermost `Let` whose body this call is in.
    Variable(usize),
    /// A function from the allowlist of the `expr` crate.
    Named(String),
}

/// What identifies a column: its position (`usize`) in a physical plan, and a `ColumnId` within the planner.
pub trait ColumnReference: Copy + PartialEq {
    /// Returns the column's index in the `input_types` of an expression or operator.
    fn to_index(self) -> usize;
}

impl ColumnReference for usize {
    fn to_index(self) -> usize {
        self
    }
}

impl<Column: ColumnReference> Expr<Column> {
    pub fn build_call(function: Function, arguments: Vec<Self>, data_type: DataType) -> Self {
        Self::Call { function, arguments, data_type }
    }

    pub fn get_type(&self, input_types: &[DataType]) -> DataType {
        match self {
            Self::Column(column) => input_types[column.to_index()].clone(),
            Self::Literal(_, data_type) | Self::Call { data_type, .. } => data_type.clone(),
        }
    }

    /// Calls `visit` with each column reference.
    pub fn visit_columns(&self, visit: &mut impl FnMut(Column)) {
        match self {
            Self::Column(column) => visit(*column),
            Self::Literal(..) => {}
            Self::Call { arguments, .. } => {
                arguments.iter().for_each(|argument| argument.visit_columns(visit))
            }
        }
    }

    /// Returns a copy in which each column reference is replaced by `replace(column)`.
    pub fn replace_columns<Target: ColumnReference>(
        &self,
        replace: &impl Fn(Column) -> Expr<Target>,
    ) -> Expr<Target> {
        match self {
            Self::Column(column) => replace(*column),
            Self::Literal(value, data_type) => Expr::Literal(value.clone(), data_type.clone()),
            Self::Call { function, arguments, data_type } => Expr::build_call(
                function.clone(),
                arguments.iter().map(|argument| argument.replace_columns(replace)).collect(),
                data_type.clone(),
            ),
        }
    }
}
