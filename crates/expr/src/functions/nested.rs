//! The kernels from which the binder composes the operations on arrays, structs and maps. SQL cannot call them.
//!
//! A kernel needs no types: it takes each element that it looks for as an array of one element, and compares keys.

use arrow::array::ArrayRef;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::Type::{self, Bigint, Boolean, Bytes, FirstArgument, SessionZone, Tagged, Text};
use super::{Implementation, Overload, define_boolean, define_integer, define_text, define_vectorized};
use crate::nested::{ElementEncoder, Parts, Value, ValueWriter};
use crate::operand::Call;
use crate::row::{Row, RowFunction};
use crate::text_writer::TextWriter;

/// The result is `text[]`, unless the binder gives the call another type.
pub(super) const fn define_nested(
    name: &'static str,
    parameters: &'static [Type],
    function: fn(&Row, &mut ValueWriter) -> Result<()>,
) -> Overload<()> {
    Overload::new(
        name,
        parameters,
        Type::Described("array<text>"),
        Implementation::Row(RowFunction::Nested(function)),
    )
}

const fn define_part(
    name: &'static str,
    parameters: &'static [Type],
    function: for<'a> fn(&Row<'a>) -> Result<Value<'a>>,
) -> Overload<()> {
    Overload::new(name, parameters, FirstArgument, Implementation::Row(RowFunction::Part(function)))
}

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("build_list", &[FirstArgument], FirstArgument, build_lists)
        .mark_variadic()
        .with_optional(1)
        .mark_overflowing(),
    define_part("get_part", &[Tagged, Bigint], |row| Ok(get_part(row.get_nested(0), row.get_integer(1))))
        .mark_infallible(),
    // The planner can replace this one by a column of a scan.
    define_part("get_field", &[Tagged, Bigint], |row| Ok(get_part(row.get_nested(0), row.get_integer(1))))
        .mark_infallible(),
    define_part("find_map_value", &[Tagged, Tagged], |row| {
        let key = get_operand(row, 1).key;
        // Parquet specifies that the last of equal keys counts.
        let entry = iterate_parts(row, 0).filter(|entry| entry.key[1..].starts_with(key)).last();
        Ok(get_part(entry.unwrap_or_default(), 2))
    })
    .mark_infallible(),
    define_integer("count_parts", &[Tagged], |row| Ok(iterate_parts(row, 0).count() as i64))
        .mark_infallible(),
    // Takes the bounds of each dimension.
    define_nested("slice_array", &[Tagged, Bigint], |row, output| {
        if (0..row.get_argument_count()).any(|argument| row.is_null(argument)) {
            return Ok(());
        }
        write_slice(row, row.get_nested(0), 1, output)
    })
    .mark_variadic()
    .mark_overflowing(),
    define_nested("flatten_array", &[Tagged], |row, output| {
        output.write_list(&mut iterate_parts(row, 0).flat_map(Value::iterate_parts))
    })
    .mark_overflowing(),
    define_nested("project_parts", &[Tagged, Bigint], |row, output| {
        output.write_list(&mut iterate_parts(row, 0).map(|part| get_part(part, row.get_integer(1))))
    })
    .mark_overflowing(),
    define_nested("concatenate_arrays", &[Tagged, Tagged], |row, output| {
        match row.is_null(0) && row.is_null(1) {
            true => Ok(()),
            false => output.write_list(&mut iterate_parts(row, 0).chain(iterate_parts(row, 1))),
        }
    })
    .mark_variadic()
    .mark_overflowing(),
    define_nested("zip_entries", &[Tagged, Tagged], zip_entries).mark_partial(),
    define_boolean("compare_any", &[Tagged, Tagged, Bigint], compare_any).mark_infallible(),
    define_boolean("contains_elements", &[Tagged, Tagged, Boolean], contains_elements).mark_infallible(),
    define_nested("find_positions", &[Tagged, Tagged, Bigint], |row, output| {
        let key = get_operand(row, 1).key;
        output.start_list()?;
        for (element, position) in iterate_parts(row, 0).zip(1i32..) {
            if element.key == key && i64::from(position) >= row.get_integer(2) {
                output.write_integer(position.to_be_bytes())?;
            }
        }
        output.end_list()
    })
    .mark_overflowing(),
    // Replaces an element by that of the last argument or, without one, removes it.
    define_nested("replace_elements", &[Tagged, Tagged, Tagged], |row, output| {
        let (key, replacement) = (
            get_operand(row, 1).key,
            row.get_or(2, Row::get_nested, Value::default()).iterate_parts().next(),
        );
        output.write_list(
            &mut iterate_parts(row, 0)
                .filter_map(|element| if element.key == key { replacement } else { Some(element) }),
        )
    })
    .with_optional(1)
    .mark_overflowing(),
    define_nested("array_reverse", &[Tagged], |row, output| {
        reorder_elements(row, output, |elements| elements.reverse())
    })
    .mark_overflowing(),
    define_nested("array_sort", &[Tagged], |row, output| {
        reorder_elements(row, output, |elements| sort_elements(elements, true))
    })
    .mark_overflowing(),
    define_nested("array_distinct", &[Tagged], |row, output| {
        reorder_elements(row, output, |elements| {
            sort_elements(elements, true);
            elements.dedup_by_key(|element| element.key);
            sort_elements(elements, false);
        })
    })
    .mark_overflowing(),
    define_nested("trim_array", &[Tagged, Bigint], |row, output| {
        let element_count = iterate_parts(row, 0).count();
        let Some(kept_count) = element_count.checked_sub(row.get_integer(1) as usize) else {
            bail!(ArraySubscript, "number of elements to trim must be between 0 and {element_count}");
        };
        output.write_list(&mut iterate_parts(row, 0).take(kept_count))
    })
    .mark_partial(),
    define_text("join_elements", &[SessionZone, Tagged, Text, Text], join_elements)
        .mark_variadic()
        .with_optional(1)
        .mark_overflowing(),
    define_nested("split", &[Text, Text], |row, output| {
        if !row.get_text(0).is_empty() {
            return split_string(row, output);
        }
        output.start_list()?;
        output.write_bytes(b"")?;
        output.end_list()
    })
    .mark_overflowing(),
    define_nested("string_to_array", &[Text, Text, Text], split_string)
        .mark_variadic()
        .with_optional(1)
        .mark_overflowing(),
    // `array_agg` concatenates *fragments*, which have the order of their values.
    define_text("encode_fragment", &[Tagged], |row, output| {
        let Value { key, details } = get_operand(row, 0);
        output.push_bytes(key).and_then(|()| output.push_bytes(details))
    })
    .with_result(Bytes)
    .mark_overflowing(),
    // The flag drops a value that equals its predecessor.
    define_nested("collect_fragments", &[Bytes, Boolean], |row, output| {
        let (mut input, mut last_key) = (row.get_bytes(0), None);
        let values = std::iter::from_fn(|| (!input.is_empty()).then(|| Value::read_fragment(&mut input)));
        output.write_list(
            &mut values.filter(|value| !row.get_boolean(1) || last_key.replace(value.key) != Some(value.key)),
        )
    })
    .mark_overflowing(),
];

#[inline]
fn iterate_parts<'a>(row: &Row<'a>, argument: usize) -> Parts<'a> {
    row.get_nested(argument).iterate_parts()
}

/// `position` counts from 1.
fn get_part(list: Value, position: i64) -> Value {
    list.iterate_parts().nth(position.wrapping_sub(1) as usize).unwrap_or_default()
}

/// Returns the only element of an argument.
fn get_operand<'a>(row: &Row<'a>, argument: usize) -> Value<'a> {
    let Value { key, details } = row.get_nested(argument);
    Value { key: &key[1..key.len() - 1], details }
}

fn build_lists(call: &Call) -> Result<ArrayRef> {
    let encoders = Vec::from_iter(call.arguments.iter().map(|argument| ElementEncoder::new(&argument.array)));
    call.budget.build_nested_array(call.row_count, call.data_type, &mut |output| {
        (0..call.row_count).try_for_each(|row| {
            output.start_list()?;
            for (encoder, argument) in encoders.iter().zip(call.arguments) {
                encoder.write_row(argument.get_index(row), output)?;
            }
            output.end_list()?;
            output.finish_value()
        })
    })
}

/// The bounds of `array`'s first dimension start at `argument`.
fn select_slice<'a>(row: &Row, array: Value<'a>, argument: usize) -> impl Iterator<Item = Value<'a>> {
    let [lower, upper] = [argument, argument + 1].map(|argument| row.get_integer(argument).max(0) as usize);
    array.iterate_parts().take(upper).skip(lower.saturating_sub(1))
}

fn is_slice_empty(row: &Row, array: Value, argument: usize) -> bool {
    argument < row.get_argument_count()
        && select_slice(row, array, argument).all(|part| is_slice_empty(row, part, argument + 2))
}

fn write_slice(row: &Row, array: Value, argument: usize, output: &mut ValueWriter) -> Result<()> {
    if argument == row.get_argument_count() || array.is_null() {
        return output.write_value(array);
    }
    output.start_list()?;
    if !is_slice_empty(row, array, argument) {
        select_slice(row, array, argument)
            .try_for_each(|part| write_slice(row, part, argument + 2, output))?;
    }
    output.end_list()
}

fn zip_entries(row: &Row, output: &mut ValueWriter) -> Result<()> {
    if iterate_parts(row, 0).count() != iterate_parts(row, 1).count()
        || iterate_parts(row, 0).any(Value::is_null)
    {
        bail!(InvalidArgument, "a map needs as many keys as values, and no key can be NULL");
    }
    output.start_list()?;
    for (key, value) in iterate_parts(row, 0).zip(iterate_parts(row, 1)) {
        output.write_list(&mut [key, value].into_iter())?;
    }
    output.end_list()
}

/// Bits 0, 1 and 2 of the last argument accept an operand that is less than, equal to and greater than an element.
fn compare_any(row: &Row) -> Result<bool> {
    let (operand, accepted_orders, mut has_null) = (get_operand(row, 1), row.get_integer(2), false);
    for element in iterate_parts(row, 0) {
        if operand.is_null() || element.is_null() {
            has_null = true;
        } else if accepted_orders >> (operand.key.cmp(element.key) as i8 + 1) & 1 == 1 {
            return Ok(true);
        }
    }
    if has_null { row.return_null() } else { Ok(false) }
}

/// Returns whether the first array has all elements of the second or, without the flag, any.
fn contains_elements(row: &Row) -> Result<bool> {
    let (array, needs_all) = (row.get_nested(0), row.get_boolean(2));
    for expected in iterate_parts(row, 1) {
        report_steps(array.key.len())?;
        if needs_all
            != (!expected.is_null() && array.iterate_parts().any(|element| element.key == expected.key))
        {
            return Ok(!needs_all);
        }
    }
    Ok(needs_all)
}

fn reorder_elements(row: &Row, output: &mut ValueWriter, reorder: fn(&mut Vec<Value>)) -> Result<()> {
    let element_count = iterate_parts(row, 0).count();
    output.reserve_temporary(element_count * size_of::<Value>() + row.get_bytes(0).len())?;
    let mut elements = Vec::with_capacity(element_count);
    elements.extend(iterate_parts(row, 0));
    reorder(&mut elements);
    output.write_list(&mut elements.into_iter())
}

/// Sorts the elements of one array by their values, if `compares_values`, and then by their positions.
fn sort_elements(elements: &mut [Value], compares_values: bool) {
    elements.sort_unstable_by_key(|element| (compares_values.then_some(element.key), element.key.as_ptr()));
}

fn get_optional_text<'a>(row: &Row<'a>, argument: usize) -> Option<&'a str> {
    (argument < row.get_argument_count() && !row.is_null(argument)).then(|| row.get_text(argument))
}

fn join_elements(row: &Row, output: &mut TextWriter) -> Result<()> {
    let (false, Some(delimiter)) = (row.is_null(1), get_optional_text(row, 2)) else {
        return row.return_null();
    };
    let (element_type, null_text) = (row.get_nested_type(1)?.split_dimensions().0, get_optional_text(row, 3));
    for (index, element) in
        iterate_parts(row, 1).filter(|element| null_text.is_some() || !element.is_null()).enumerate()
    {
        output.push_str(if index == 0 { "" } else { delimiter })?;
        match null_text.filter(|_| element.is_null()) {
            Some(text) => output.push_str(text)?,
            None => output.push_nested(row.get_zone(0)?, &mut |formatter| {
                formatter.write_text(element, element_type)
            })?,
        }
    }
    Ok(())
}

fn split_string(row: &Row, output: &mut ValueWriter) -> Result<()> {
    let [Some(text), delimiter, null_text] = [0, 1, 2].map(|argument| get_optional_text(row, argument))
    else {
        return Ok(());
    };
    let fields: &mut dyn Iterator<Item = &str> = match delimiter {
        _ if text.is_empty() => &mut std::iter::empty(),
        None => &mut text.split_inclusive(|_| true),
        Some("") => &mut std::iter::once(text),
        Some(delimiter) => &mut text.split(delimiter),
    };
    output.start_list()?;
    for field in fields {
        if Some(field) == null_text { output.write_null()? } else { output.write_bytes(field.as_bytes())? }
    }
    output.end_list()
}
