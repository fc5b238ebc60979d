//! The logical types of arrays of object ids, which the engine knows only as `bigint[]`.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use plimsoll_expr::{SqlType, get_engine_type};
use plimsoll_protocol::expr::is_nested_type;
use plimsoll_protocol::{Result, bail};

use crate::scalar::{ARRAY_ELEMENT, find_common_id_type};

/// `element_type` is an id or an array of ids.
pub fn build_id_array_type(element_type: SqlType) -> Result<DataType> {
    if element_type.get_element_id_type().is_some() {
        bail!(
            Unsupported,
            "a multidimensional {} is not supported: cast its elements to text or oid",
            element_type.get_name()
        );
    }
    Ok(SqlType::Array(element_type.into()).get_logical_type())
}

/// Returns the first of `types` that is an array of ids.
pub fn find_id_array<'a>(types: impl IntoIterator<Item = &'a DataType>) -> Option<SqlType> {
    let logical_types = types.into_iter().filter(|&data_type| {
        is_nested_type(data_type) && get_engine_type(data_type).as_ref() != Ok(data_type)
    });
    let mut sql_types = logical_types.filter_map(|data_type| SqlType::from_arrow(data_type).ok());
    sql_types.find(|sql_type| sql_type.get_element_id_type().is_some())
}

/// Returns the logical type of a call of the function `name`, whose type in the engine is `result_type`.
pub fn restore_id_type(
    name: &str,
    argument_types: &[DataType],
    literals: &[Option<&ScalarValue>],
    result_type: DataType,
) -> Result<DataType> {
    Ok(match (name, find_id_array(argument_types)) {
        ("cast" | "try cast", _) => result_type,
        ("build array", id_array) => {
            let candidates = Vec::from_iter(argument_types.iter().cloned().zip(literals.iter().copied()));
            let element_type = id_array.or_else(|| find_common_id_type(&candidates).map(SqlType::Id));
            element_type.map_or(Ok(result_type), build_id_array_type)?
        }
        (ARRAY_ELEMENT | "subscript of" | "element_at", Some(SqlType::Array(element_type))) => {
            element_type.get_logical_type()
        }
        (_, Some(array_type)) if array_type.get_physical_type() == result_type => {
            array_type.get_logical_type()
        }
        _ => result_type,
    })
}
