//! The bytes of a `jsonb`: a key that has PostgreSQL's order and equality, and the normalized text as its
//! [details](plimsoll_page::write_details).
//!
//! A key is the value's [`Kind`], followed by a string and a zero, a `numeric` of scale zero, a boolean, or a count and the
//! keys of the entries.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewArray};
use plimsoll_page::{
    KeyLayout, NUMERIC_SCALE_BYTES, build_view, split_details, unwrap_tagged_array, write_details_length,
};
use plimsoll_protocol::Result;

use super::json::{Kind, count_entries, visit_entries};
use super::json_string::{JsonString, write_string};
use super::numeric::Numeric;
use crate::text_writer::TextWriter;

/// Returns the text of each value of a `json` or `jsonb` array. The result shares the data buffers.
pub fn convert_json_to_text(array: &dyn Array) -> Result<ArrayRef> {
    let (values, layout) = (unwrap_tagged_array(array), KeyLayout::from_type(array.data_type()));
    let select_text = |(&view, value): (&u128, Option<&[u8]>)| match value.map(split_details) {
        None => 0,
        Some(_) if layout == KeyLayout::Whole => view,
        Some((key, text)) => {
            build_view(text, text.len(), (view >> 64) as u32, (view >> 96) as usize + key.len())
        }
    };
    let views = values.views().iter().zip(&values).map(select_text).collect();
    let (_, buffers, nulls) = values.into_parts();
    Ok(Arc::new(StringViewArray::try_new(views, buffers, nulls)?))
}

/// Validates `document`, and writes it as a `jsonb`.
pub(crate) fn write_jsonb(document: &str, output: &mut TextWriter) -> Result<()> {
    let is_empty_array = count_entries(document)? == 0 && Kind::from_document(document) == Kind::Array;
    // At the top level, an empty array precedes every other value.
    if is_empty_array {
        output.push_bytes(&[0])?
    } else {
        write_key(document.trim_ascii(), output)?
    }
    let key_length = output.get_value().len();
    write_normalized(document.trim_ascii(), output)?;
    let text_length = output.get_value().len() - key_length;
    output.push_formatted(|bytes| write_details_length(bytes, text_length))
}

fn write_key(document: &str, output: &mut TextWriter) -> Result<()> {
    let kind = Kind::from_document(document);
    let write_name =
        |name: &str, output: &mut TextWriter| output.push_str(name).and_then(|()| output.push_bytes(&[0]));
    output.push_bytes(&[kind as u8])?;
    match kind {
        Kind::Null => Ok(()),
        Kind::Boolean => output.push_bytes(&[(document == "true").into()]),
        Kind::String => {
            JsonString::parse(document)?.write_content(output).and_then(|()| output.push_bytes(&[0]))
        }
        Kind::Number => {
            let mut bytes = Vec::new();
            Numeric::parse(document)?.encode(&mut bytes)?;
            output.push_bytes(&bytes[..bytes.len() - NUMERIC_SCALE_BYTES])?;
            output.push_bytes(&[0; NUMERIC_SCALE_BYTES])
        }
        Kind::Array => {
            output.push_bytes(&(count_entries(document)? as u32).to_be_bytes())?;
            visit_entries(document, &mut |_, element| write_key(element, output))
        }
        Kind::Object => write_members(document, output, &|members, output| {
            output.push_bytes(&(members.len() as u32).to_be_bytes())?;
            members.iter().try_for_each(|(name, value)| {
                write_name(name, output).and_then(|()| write_key(value, output))
            })
        }),
    }
}

/// Writes the text that a valid `document` with no surrounding whitespace has as a `jsonb`.
pub(crate) fn write_normalized(document: &str, output: &mut TextWriter) -> Result<()> {
    match Kind::from_document(document) {
        Kind::String if document.contains('\\') => JsonString::parse(document)?.write_normalized(output),
        Kind::Number if document.starts_with("-0") || document.contains(['e', 'E']) => {
            write!(output, "{}", Numeric::parse(document)?)
        }
        Kind::Array => {
            let mut separator = "";
            output.push_char('[')?;
            visit_entries(document, &mut |_, element| {
                output.push_str(std::mem::replace(&mut separator, ", "))?;
                write_normalized(element, output)
            })?;
            output.push_char(']')
        }
        Kind::Object => write_members(document, output, &|members, output| {
            output.push_char('{')?;
            for (index, (name, value)) in members.iter().enumerate() {
                output.push_str(if index == 0 { "" } else { ", " })?;
                write_string(name, output)?;
                output.push_str(": ")?;
                write_normalized(value, output)?;
            }
            output.push_char('}')
        }),
        _ => output.push_str(document),
    }
}

type Member<'a> = (Cow<'a, str>, &'a str);

/// Calls `write` with the last member of each name in `object`. Shorter names come first.
fn write_members(
    object: &str,
    output: &mut TextWriter,
    write: &dyn Fn(&[Member], &mut TextWriter) -> Result<()>,
) -> Result<()> {
    let (mut member_count, mut name_bytes) = (0, 0);
    visit_entries(object, &mut |name, _| {
        (member_count, name_bytes) = (member_count + 1, name_bytes + name.len());
        Ok(())
    })?;
    output.reserve_temporary(member_count * size_of::<Member>() + name_bytes, &mut |output| {
        let mut members: Vec<Member> = Vec::with_capacity(member_count);
        visit_entries(object, &mut |name, value| {
            JsonString::parse(name).map(|name| members.push((name.decode_content(), value)))
        })?;
        members.sort_unstable_by(|left, right| {
            (left.0.len(), &left.0, right.1.as_ptr()).cmp(&(right.0.len(), &right.0, left.1.as_ptr()))
        });
        members.dedup_by(|next, kept| next.0 == kept.0);
        write(&members, output)
    })
}
