//! Scalar expressions over the columns of one batch.
//!
//! Expressions are fully typed: the planner inserts every cast. Text is `Utf8View` and binary data is
//! `BinaryView`. Every other column is `Null`, `Boolean` or an Arrow primitive of at most 16 bytes.

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    /// The input column at this index.
    Column(usize),
    Literal(Scalar, DataType),
    Call {
        function: Function,
        arguments: Vec<Expr>,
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
    /// A function from the allowlist of the `expr` crate.
    Named(String),
}

impl Expr {
    pub fn build_call(function: Function, arguments: Vec<Expr>, data_type: DataType) -> Self {
        Self::Call { function, arguments, data_type }
    }

    pub fn get_type(&self, input_types: &[DataType]) -> DataType {
        match self {
            Self::Column(index) => input_types[*index].clone(),
            Self::Literal(_, data_type) | Self::Call { data_type, .. } => data_type.clone(),
        }
    }

    /// Calls `visit` with the index of each column reference.
    pub fn visit_columns(&self, visit: &mut impl FnMut(usize)) {
        match self {
            Self::Column(index) => visit(*index),
            Self::Literal(..) => {}
            Self::Call { arguments, .. } => {
                arguments.iter().for_each(|argument| argument.visit_columns(visit))
            }
        }
    }

    /// Returns a copy in which each column reference is replaced by `replace(index)`.
    pub fn replace_columns(&self, replace: &impl Fn(usize) -> Expr) -> Expr {
        match self {
            Self::Column(index) => replace(*index),
            Self::Literal(..) => self.clone(),
            Self::Call { function, arguments, data_type } => Self::build_call(
                function.clone(),
                arguments.iter().map(|argument| argument.replace_columns(replace)).collect(),
                data_type.clone(),
            ),
        }
    }
}
