//! SQL's types, and the Arrow types that hold their values.

use std::borrow::Cow;
use std::mem::discriminant;
use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{
    build_numeric_type, build_scaled_numeric_type, build_tagged_type, get_static_scale, get_type_tag,
    is_numeric_type,
};
use plimsoll_protocol::{Result, bail};

use crate::types::{INTERVAL, MAX_PRECISION, TIME, TIMESTAMP, build_timestamptz_type};
use crate::values::wide_decimal::MAX_DIGITS;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SqlType {
    /// The type of a NULL, a quoted literal or a parameter, until its context gives it one.
    Unknown,
    Boolean,
    Smallint,
    Integer,
    Bigint,
    /// A `numeric` with a static scale and at most 38 digits, which is held as a 128-bit integer.
    Decimal {
        precision: u8,
        scale: i8,
    },
    /// Any other `numeric`, which is held as an encoded [`Numeric`](crate::Numeric). Every finite value has `scale`, if that is set.
    Numeric {
        scale: Option<i32>,
    },
    Real,
    Double,
    Text,
    /// It differs from `text` only in that a cast between the two is not dropped.
    Varchar,
    /// `char(n)`, whose comparisons ignore trailing spaces.
    Bpchar,
    /// `"char"`, which is one character.
    Char,
    Bytes,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Id(IdType),
    Json,
    Jsonb,
    Array(Arc<SqlType>),
    /// The names and types of its fields.
    Struct(Arc<[(String, SqlType)]>),
    /// The types of its keys and values.
    Map(Arc<[SqlType; 2]>),
}

/// The kinds of catalog object whose ids are shown as names: `regclass`, `regtype` and `regnamespace`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IdType {
    Relation,
    Type,
    Schema,
}

impl IdType {
    pub const ALL: [Self; 3] = [Self::Relation, Self::Type, Self::Schema];

    pub fn parse(type_name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|&id_type| SqlType::Id(id_type).get_name() == type_name)
    }

    /// The inverse of [`SqlType::get_logical_type`].
    pub fn from_arrow(data_type: &DataType) -> Option<Self> {
        let DataType::Dictionary(..) = data_type else { return None };
        Self::ALL.into_iter().find(|&id_type| SqlType::Id(id_type).get_logical_type() == *data_type)
    }
}

/// A set of types between which there are implicit conversions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Category {
    Number,
    Datetime,
}

impl SqlType {
    /// Returns the type of the values of an Arrow array of any layout.
    pub fn from_arrow(data_type: &DataType) -> Result<Self> {
        use DataType::*;
        Ok(match data_type {
            Null => Self::Unknown,
            Boolean => Self::Boolean,
            Int8 | UInt8 | Int16 => Self::Smallint,
            UInt16 | Int32 => Self::Integer,
            UInt32 | Int64 => Self::Bigint,
            UInt64 => Self::Decimal { precision: 20, scale: 0 },
            Float16 | Float32 => Self::Real,
            Float64 => Self::Double,
            &(Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)
            | Decimal256(precision, scale)) => {
                Self::from_static_scale(Some(i32::from(precision) - i32::from(scale)), scale.max(0).into())
            }
            _ if is_numeric_type(data_type) => Self::Numeric { scale: get_static_scale(data_type) },
            _ if let Some(tag) = get_type_tag(data_type) => tag.parse()?,
            Date32 | Date64 => Self::Date,
            Time32(_) | Time64(_) => Self::Time,
            Timestamp(_, None) => Self::Timestamp,
            Timestamp(_, Some(_)) => Self::TimestampTz,
            Interval(_) | Duration(_) => Self::Interval,
            Utf8 | Utf8View => Self::Text,
            LargeUtf8 => Self::Varchar,
            Dictionary(..) if *data_type == Self::Bpchar.get_logical_type() => Self::Bpchar,
            Dictionary(..) if *data_type == Self::Char.get_logical_type() => Self::Char,
            Binary | LargeBinary | FixedSizeBinary(_) | BinaryView => Self::Bytes,
            _ if let Some(id_type) = IdType::from_arrow(data_type) => Self::Id(id_type),
            Dictionary(_, value_type) => Self::from_arrow(value_type)?,
            List(_) => bail!(Unsupported, "the arrays of pg_catalog are not supported in this query"),
            other => bail!(Unsupported, "values of type {other} are not supported"),
        })
    }

    /// Returns the `numeric` for at most `integer_digits` before the point, if they have a bound, and `scale` digits after it.
    pub(crate) fn from_static_scale(integer_digits: Option<i32>, scale: i32) -> Self {
        match integer_digits.map(|digits| (digits.max(0) + scale).max(1)) {
            Some(precision) if precision <= MAX_PRECISION.into() => {
                Self::Decimal { precision: precision as u8, scale: scale as i8 }
            }
            _ => Self::Numeric { scale: (scale <= MAX_DIGITS).then_some(scale) },
        }
    }

    /// Returns the Arrow type in which the engine computes on values of this type.
    pub fn get_physical_type(&self) -> DataType {
        match *self {
            Self::Unknown => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Smallint => DataType::Int16,
            Self::Integer => DataType::Int32,
            Self::Bigint | Self::Id(_) => DataType::Int64,
            Self::Decimal { precision, scale } => DataType::Decimal128(precision, scale),
            Self::Numeric { scale } => scale.map_or_else(build_numeric_type, build_scaled_numeric_type),
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Text | Self::Varchar | Self::Bpchar | Self::Char => DataType::Utf8View,
            Self::Bytes => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Time => TIME,
            Self::Timestamp => TIMESTAMP,
            Self::TimestampTz => build_timestamptz_type(),
            Self::Interval => INTERVAL,
            Self::Array(_) if self.get_element_id_type().is_some() => {
                Self::Array(Self::Bigint.into()).get_physical_type()
            }
            Self::Array(ref element) if element.is_text_variant() => {
                Self::Array(Self::Text.into()).get_physical_type()
            }
            Self::Json | Self::Jsonb | Self::Array(_) | Self::Struct(_) | Self::Map(_) => {
                build_tagged_type(self.to_string())
            }
        }
    }

    /// Returns the Arrow type that stands for this type, and no other, in a logical plan.
    pub fn get_logical_type(&self) -> DataType {
        let build_id_type = |key_type| DataType::Dictionary(Box::new(key_type), Box::new(DataType::Int64));
        match self {
            Self::Varchar => DataType::LargeUtf8,
            Self::Bpchar => DataType::Dictionary(DataType::UInt64.into(), DataType::Utf8View.into()),
            Self::Char => DataType::Dictionary(DataType::UInt64.into(), DataType::LargeUtf8.into()),
            Self::Id(IdType::Relation) => build_id_type(DataType::UInt8),
            Self::Id(IdType::Type) => build_id_type(DataType::UInt16),
            Self::Id(IdType::Schema) => build_id_type(DataType::UInt32),
            Self::Array(_) => build_tagged_type(self.to_string()),
            _ => self.get_physical_type(),
        }
    }

    /// Returns whether only the planner distinguishes this type from `text`.
    pub fn is_text_variant(&self) -> bool {
        matches!(self, Self::Varchar | Self::Bpchar | Self::Char)
    }

    /// Returns `None` unless this is a one-dimensional array of object ids.
    pub fn get_element_id_type(&self) -> Option<IdType> {
        match self.split_dimensions() {
            (&Self::Id(id_type), 1) => Some(id_type),
            _ => None,
        }
    }

    /// Returns PostgreSQL's name for the type.
    pub fn get_name(&self) -> Cow<'static, str> {
        Cow::Borrowed(match self {
            Self::Unknown => "unknown",
            Self::Boolean => "boolean",
            Self::Smallint => "smallint",
            Self::Integer => "integer",
            Self::Bigint => "bigint",
            Self::Decimal { .. } | Self::Numeric { .. } => "numeric",
            Self::Real => "real",
            Self::Double => "double precision",
            Self::Text => "text",
            Self::Bytes => "bytea",
            Self::Date => "date",
            Self::Time => "time without time zone",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Varchar => "character varying",
            Self::Bpchar => "character",
            Self::Char => "\"char\"",
            Self::Id(IdType::Relation) => "regclass",
            Self::Id(IdType::Type) => "regtype",
            Self::Id(IdType::Schema) => "regnamespace",
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Array(element) => return format!("{}[]", element.get_name()).into(),
            Self::Struct(_) => "record",
            Self::Map(types) => {
                return format!("map({}, {})", types[0].get_name(), types[1].get_name()).into();
            }
        })
    }

    /// Returns the type of an array's elements, of a struct's fields, or of a map's keys and values.
    pub fn list_parts(&self) -> Vec<&Self> {
        match self {
            Self::Array(element) => vec![element],
            Self::Struct(fields) => fields.iter().map(|(_, field_type)| field_type).collect(),
            Self::Map(types) => types.iter().collect(),
            _ => Vec::new(),
        }
    }

    /// `parts` replace those of [`Self::list_parts`].
    pub fn replace_parts(&self, mut parts: Vec<Self>) -> Self {
        match self {
            Self::Array(_) => Self::Array(parts.remove(0).into()),
            Self::Struct(fields) => {
                Self::Struct(fields.iter().map(|(name, _)| name.clone()).zip(parts).collect())
            }
            Self::Map(_) => Self::Map(Arc::new([parts.remove(0), parts.remove(0)])),
            _ => self.clone(),
        }
    }

    /// Returns the corresponding parts of two nested types of the same kind and size.
    pub fn pair_parts<'a>(&'a self, other: &'a Self) -> Option<impl Iterator<Item = (&'a Self, &'a Self)>> {
        let (parts, other_parts) = (self.list_parts(), other.list_parts());
        (discriminant(self) == discriminant(other) && !parts.is_empty() && parts.len() == other_parts.len())
            .then(|| parts.into_iter().zip(other_parts))
    }

    /// Returns the type of an array's elements, or of a map's entries.
    pub fn get_element_type(&self) -> Option<Self> {
        match self {
            Self::Array(element) => Some((**element).clone()),
            Self::Map(types) => Some(Self::Struct(
                ["key", "value"].map(String::from).into_iter().zip((**types).clone()).collect(),
            )),
            _ => None,
        }
    }

    /// Returns the type inside all levels of arrays, and their number.
    pub fn split_dimensions(&self) -> (&Self, usize) {
        let Self::Array(element) = self else { return (self, 0) };
        let (base_type, dimension_count) = element.split_dimensions();
        (base_type, dimension_count + 1)
    }

    pub fn is_empty_struct(&self) -> bool {
        matches!(self, Self::Struct(fields) if fields.is_empty())
    }

    /// Returns whether `is_match` holds for this type, or for a part at any depth.
    pub fn contains_type(&self, is_match: fn(&Self) -> bool) -> bool {
        is_match(self) || self.list_parts().into_iter().any(|part| part.contains_type(is_match))
    }

    /// Returns a category and a rank in it. A type converts implicitly to the higher ranks of its category.
    pub(crate) fn get_conversion_rank(&self) -> Option<(Category, u8)> {
        Some(match self {
            Self::Smallint => (Category::Number, 0),
            Self::Integer => (Category::Number, 1),
            Self::Bigint => (Category::Number, 2),
            Self::Decimal { .. } => (Category::Number, 3),
            Self::Numeric { .. } => (Category::Number, 4),
            Self::Real => (Category::Number, 5),
            Self::Double => (Category::Number, 6),
            Self::Date => (Category::Datetime, 0),
            Self::Timestamp => (Category::Datetime, 1),
            Self::TimestampTz => (Category::Datetime, 2),
            _ => return None,
        })
    }
}
