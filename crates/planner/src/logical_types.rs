//! The types that only the planner distinguishes: object ids, the variants of `text`, and arrays of those.

use crate::lineage::list_choices;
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

/// Returns the type of the arrays among `types`, if its elements have a type that the engine lacks.
pub fn find_logical_array<'a>(types: impl IntoIterator<Item = &'a DataType>) -> Option<SqlType> {
    let arrays = types.into_iter().filter(|data_type| is_nested_type(data_type)).enumerate();
    let mut logical_arrays =
        arrays.filter(|&(_, data_type)| get_engine_type(data_type).as_ref() != Ok(data_type));
    logical_arrays.find_map(|(index, data_type)| {
        SqlType::from_arrow(data_type)
            .ok()
            .filter(|array_type| index == 0 || array_type.get_element_id_type().is_some())
    })
}

/// Returns the common type of the strings of `types`, unless it is `text`. The first that is known decides.
fn find_text_variant<'a>(types: impl IntoIterator<Item = &'a DataType>) -> Option<SqlType> {
    let first_type =
        types.into_iter().find(|data_type| !matches!(data_type, DataType::Null | DataType::Utf8))?;
    SqlType::from_arrow(first_type).ok().filter(SqlType::is_text_variant)
}

/// Returns the logical common type of `types`, whose common type in the engine is `engine_type`.
pub fn restore_common_type<'a>(
    types: impl IntoIterator<Item = &'a DataType>,
    engine_type: DataType,
) -> DataType {
    let common_type =
        if engine_type.is_string() { find_text_variant(types) } else { find_logical_array(types) };
    common_type
        .filter(|sql_type| sql_type.get_physical_type() == engine_type)
        .map_or(engine_type, |sql_type| sql_type.get_logical_type())
}

/// Returns the logical type of a call of the function `name`, whose type in the engine is `result_type`.
pub fn restore_result_type(
    name: &str,
    argument_types: &[DataType],
    literals: &[Option<&ScalarValue>],
    result_type: DataType,
) -> Result<DataType> {
    Ok(match (name, find_logical_array(argument_types)) {
        ("cast" | "try cast", _) => result_type,
        ("build array", _) if let Some(element_type) = find_text_variant(argument_types) => {
            SqlType::Array(element_type.into()).get_logical_type()
        }
        ("build array", array_type) => {
            let candidates = Vec::from_iter(argument_types.iter().cloned().zip(literals.iter().copied()));
            let id_array = array_type.filter(|array_type| array_type.get_element_id_type().is_some());
            let element_type = id_array.or_else(|| find_common_id_type(&candidates).map(SqlType::Id));
            element_type.map_or(Ok(result_type), build_id_array_type)?
        }
        (ARRAY_ELEMENT | "subscript of" | "element_at", Some(SqlType::Array(element_type))) => {
            element_type.get_logical_type()
        }
        // NULLIF returns the operand of its `=`, and `varchar` has only that of `text`.
        ("nullif", _) if argument_types[0] == SqlType::Varchar.get_logical_type() => result_type,
        (_, array_type) => match list_choices(name, argument_types) {
            choices if choices.is_empty() && array_type.is_some() && is_nested_type(&result_type) => {
                restore_common_type(argument_types, result_type)
            }
            choices => restore_common_type(choices, result_type),
        },
    })
}
