//! Structs, arrays and maps whose parts a log identifies.

use plimsoll_expr::SqlType;
use plimsoll_scan::GroupKind;

use crate::column::TypeSource;
use crate::{FieldId, TableColumn};

/// `parts` become [`TableColumn::parts`]. The column is unreadable if one of them is.
pub fn build_nested_column(id: FieldId, name: &str, kind: GroupKind, parts: Vec<TableColumn>) -> TableColumn {
    match combine_types(kind, &parts) {
        Ok(sql_type) => {
            TableColumn { parts, ..TableColumn::from_log(id, name, Ok(sql_type.get_physical_type()), None) }
        }
        Err(type_name) => TableColumn::from_log(id, name, Err(type_name), None),
    }
}

fn combine_types(kind: GroupKind, parts: &[TableColumn]) -> Result<SqlType, &'static str> {
    let get_type = |part: &TableColumn| match part.type_source {
        TypeSource::Unsupported(type_name) => Err(type_name),
        _ => SqlType::from_arrow(&part.data_type).map_err(|_| "deeply nested type"),
    };
    Ok(match kind {
        GroupKind::Array => SqlType::Array(get_type(&parts[0])?.into()),
        GroupKind::Map => SqlType::Map([get_type(&parts[0])?, get_type(&parts[1])?].into()),
        GroupKind::Struct if parts.is_empty() => return Err("empty struct"),
        GroupKind::Struct => SqlType::Struct(
            parts.iter().map(|part| Ok((part.name.clone(), get_type(part)?))).collect::<Result<_, &str>>()?,
        ),
    })
}
