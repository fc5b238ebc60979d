//! Scalar expressions over the columns of one batch.
//!
//! Expressions are fully typed: the planner inserts every cast. Text is `Utf8View` and binary data is
//! `BinaryView`. Every other column is `Null`, `Boolean` or an Arrow primitive of at most 16 bytes.

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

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
