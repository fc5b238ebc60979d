//! Refuses the values that an engine type has and its stored type lacks.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Int16Type, Time64MicrosecondType};
use plimsoll_expr::MICROSECONDS_PER_DAY;
use plimsoll_expr::nested::Value;
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::{Result, bail};

fn check_time(time: i128, name: &str) -> Result<()> {
    if time >= MICROSECONDS_PER_DAY.into() {
        bail!(DatetimeOverflow, "column \"{name}\" cannot store the time 24:00:00");
    }
    Ok(())
}

fn list_parts(field: &Field) -> &[std::sync::Arc<Field>] {
    match field.data_type() {
        DataType::List(part) | DataType::Map(part, _) => std::slice::from_ref(part),
        DataType::Struct(parts) => parts,
        _ => &[],
    }
}

/// The engine's maps have no NULL entry or key.
fn has_restricted_part(field: &Field) -> bool {
    match field.data_type() {
        DataType::Time64(_) => true,
        DataType::Map(entry, _) => {
            let parts = list_parts(entry);
            !parts[1].is_nullable() || parts.iter().any(|part| has_restricted_part(part))
        }
        _ => list_parts(field).iter().any(|part| !part.is_nullable() || has_restricted_part(part)),
    }
}

fn check_nested_value(value: Value, field: &Field, name: &str) -> Result<()> {
    match field.data_type() {
        _ if value.is_null() && field.is_nullable() => Ok(()),
        _ if value.is_null() => {
            bail!(
                NotNullViolation,
                "null value in the required part \"{}\" of column \"{name}\"",
                field.name()
            )
        }
        DataType::Time64(_) => check_time(value.get_integer(), name),
        DataType::List(part) | DataType::Map(part, _) => {
            value.iterate_parts().try_for_each(|element| check_nested_value(element, part, name))
        }
        DataType::Struct(parts) => {
            let mut values = value.iterate_parts();
            parts
                .iter()
                .try_for_each(|part| check_nested_value(values.next().unwrap_or_default(), part, name))
        }
        _ => Ok(()),
    }
}

/// A constraint checks the NULLs of `array` itself.
pub fn check_stored_values(array: &ArrayRef, field: &Field) -> Result<()> {
    let name = field.name();
    match field.data_type() {
        DataType::Int8 => {
            let mut values = array.as_primitive::<Int16Type>().iter().flatten();
            if let Some(value) = values.find(|&value| i8::try_from(value).is_err()) {
                bail!(NumericOverflow, "{value} is out of range for column \"{name}\", which has one byte");
            }
        }
        &DataType::FixedSizeBinary(length) => {
            let mut lengths = array.as_binary_view().iter().flatten().map(<[u8]>::len);
            if let Some(other) = lengths.find(|&other| other != length as usize) {
                bail!(InvalidArgument, "a value of column \"{name}\" has {other} bytes instead of {length}");
            }
        }
        DataType::Time64(_) => {
            let times = array.as_primitive::<Time64MicrosecondType>();
            times.iter().flatten().try_for_each(|time| check_time(time.into(), name))?
        }
        _ if has_restricted_part(field) => {
            for bytes in unwrap_tagged_array(array).iter().flatten() {
                check_nested_value(Value::from_bytes(bytes), field, name)?;
            }
        }
        _ => {}
    }
    Ok(())
}
