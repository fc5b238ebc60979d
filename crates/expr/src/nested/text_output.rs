//! Nested values in PostgreSQL's notation, and as JSON.

use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::Value;
use crate::{Numeric, SqlType, Zone, format};

/// The time to format one byte.
const STEPS_PER_BYTE: usize = 8;

pub struct TextFormatter<'a> {
    pub output: &'a mut Vec<u8>,
    pub time_zone: Zone,
    /// A limit on the length of `output`. Each level of nesting can double a string's quotes.
    pub max_bytes: usize,
}

impl TextFormatter<'_> {
    pub fn check_length(&self, additional_bytes: usize) -> Result<()> {
        if self.output.len() + additional_bytes > self.max_bytes {
            bail!(
                LimitExceeded,
                "the text of an array, struct or map exceeds the limit of {} bytes",
                self.max_bytes
            );
        }
        Ok(())
    }

    fn write_word(&mut self, word: &str) -> Result<()> {
        self.check_length(word.len()).map(|()| self.output.extend_from_slice(word.as_bytes()))
    }

    /// Writes a `value` that is not NULL. A map is written as JSON.
    pub fn write_text(&mut self, value: Value, sql_type: &SqlType) -> Result<()> {
        let (output, get_integer) = (&mut *self.output, || value.get_integer() as i64);
        match sql_type {
            SqlType::Array(element_type) => {
                self.write_parts(value, b"{}", &mut |formatter, _, element| {
                    formatter.write_element(element, element_type)
                })?
            }
            SqlType::Struct(fields) => self.write_parts(value, b"()", &mut |formatter, index, field| {
                formatter.write_field(field, &fields[index].1)
            })?,
            SqlType::Map(_) => self.write_json(value, sql_type)?,
            SqlType::Boolean => output.push(if get_integer() != 0 { b't' } else { b'f' }),
            SqlType::Smallint | SqlType::Integer | SqlType::Bigint | SqlType::Id(_) => {
                format::write_integer(output, get_integer())
            }
            &SqlType::Decimal { scale, .. } => {
                format::write_decimal(output, value.get_integer(), scale as u32)
            }
            SqlType::Numeric { .. } => output.extend(Numeric::decode(&value.get_bytes()).to_string().bytes()),
            SqlType::Real => format::write_real(output, value.get_float() as f32),
            SqlType::Double => format::write_double(output, value.get_float()),
            SqlType::Date => format::write_date(output, get_integer()),
            SqlType::Time => format::write_time(output, get_integer() as u64),
            SqlType::Timestamp => format::write_timestamp(output, get_integer(), None),
            SqlType::TimestampTz => format::write_timestamp(output, get_integer(), Some(self.time_zone)),
            SqlType::Interval => {
                let (months, days, microseconds) = value.get_interval();
                format::write_interval(output, months, days, microseconds)
            }
            SqlType::Bytes => {
                self.check_length(2 * value.key.len())?;
                format::write_bytea(self.output, &value.get_bytes())
            }
            SqlType::Jsonb => {
                self.check_length(value.details.len())?;
                self.output.extend_from_slice(plimsoll_page::split_details(value.details).1)
            }
            SqlType::Unknown
            | SqlType::Text
            | SqlType::Varchar
            | SqlType::Bpchar
            | SqlType::Char
            | SqlType::Json => {
                self.check_length(value.key.len())?;
                self.output.extend_from_slice(&value.get_bytes())
            }
        }
        self.check_length(0)
    }

    fn write_parts(
        &mut self,
        value: Value,
        brackets: &[u8; 2],
        write_part: &mut dyn FnMut(&mut Self, usize, Value) -> Result<()>,
    ) -> Result<()> {
        self.output.push(brackets[0]);
        for (index, part) in value.iterate_parts().enumerate() {
            self.output.extend((index > 0).then_some(b','));
            let start = self.output.len();
            write_part(self, index, part)?;
            self.check_length(1)?;
            report_steps(STEPS_PER_BYTE * (self.output.len() - start))?;
        }
        self.output.push(brackets[1]);
        Ok(())
    }

    fn write_element(&mut self, element: Value, sql_type: &SqlType) -> Result<()> {
        if element.is_null() {
            return self.write_word("NULL");
        }
        let start = self.output.len();
        self.write_text(element, sql_type)?;
        let text = &self.output[start..];
        if matches!(sql_type, SqlType::Array(_))
            || !needs_quotes(text, b"{}") && !text.eq_ignore_ascii_case(b"null")
        {
            return Ok(());
        }
        self.quote_tail(start, |byte, output| output.extend([b'\\', byte]), false)
    }

    fn write_field(&mut self, field: Value, sql_type: &SqlType) -> Result<()> {
        let start = self.output.len();
        if !field.is_null() {
            self.write_text(field, sql_type)?;
            if needs_quotes(&self.output[start..], b"()") {
                self.quote_tail(start, |byte, output| output.extend([byte, byte]), false)?;
            }
        }
        Ok(())
    }

    /// Puts `output[start..]` in double quotes.
    fn quote_tail(
        &mut self,
        start: usize,
        write_escape: fn(u8, &mut Vec<u8>),
        escapes_controls: bool,
    ) -> Result<()> {
        let is_special = |byte: &u8| matches!(byte, b'"' | b'\\') || escapes_controls && *byte < b' ';
        let first_special = self.output[start..].iter().position(is_special);
        let tail = first_special.map(|index| self.output.split_off(start + index));
        self.output.insert(start, b'"');
        for byte in tail.unwrap_or_default() {
            if is_special(&byte) {
                write_escape(byte, self.output)
            } else {
                self.output.push(byte)
            }
            self.check_length(1)?;
        }
        self.output.push(b'"');
        Ok(())
    }

    /// Writes what PostgreSQL's `to_json` returns. A map is an object whose names are the text of its keys.
    pub fn write_json(&mut self, value: Value, sql_type: &SqlType) -> Result<()> {
        use SqlType::*;
        let start = self.output.len();
        match sql_type {
            _ if value.is_null() => self.write_word("null"),
            Boolean => self.write_word(if value.get_integer() != 0 { "true" } else { "false" }),
            Array(element_type) => self.write_parts(value, b"[]", &mut |formatter, _, element| {
                formatter.write_json(element, element_type)
            }),
            Struct(fields) => self.write_parts(value, b"{}", &mut |formatter, index, field| {
                let start = formatter.output.len();
                formatter.output.extend_from_slice(fields[index].0.as_bytes());
                formatter.finish_member(start, field, &fields[index].1)
            }),
            Map(types) => self.write_parts(value, b"{}", &mut |formatter, _, entry| {
                let (start, mut parts) = (formatter.output.len(), entry.iterate_parts());
                match parts.next().unwrap_or_default() {
                    key if key.is_null() || types[0] == Boolean => formatter.write_json(key, &types[0])?,
                    key => formatter.write_text(key, &types[0])?,
                }
                formatter.finish_member(start, parts.next().unwrap_or_default(), &types[1])
            }),
            _ => {
                self.write_text(value, sql_type)?;
                let is_finite = self.output.last().is_some_and(u8::is_ascii_digit);
                match sql_type {
                    Json | Jsonb => return Ok(()),
                    Smallint | Integer | Bigint | Decimal { .. } | Numeric { .. } | Real | Double
                        if is_finite =>
                    {
                        return Ok(());
                    }
                    Timestamp | TimestampTz => self.convert_to_iso_8601(start),
                    _ => {}
                }
                self.quote_tail(start, write_json_escape, true)
            }
        }
    }

    /// The member's name is `output[start..]`.
    fn finish_member(&mut self, start: usize, value: Value, sql_type: &SqlType) -> Result<()> {
        self.quote_tail(start, write_json_escape, true)?;
        self.output.push(b':');
        self.write_json(value, sql_type)
    }

    /// Gives the timestamp in `output[start..]` a `T`, and its offset minutes.
    fn convert_to_iso_8601(&mut self, start: usize) {
        let end = self.output.strip_suffix(b" BC").unwrap_or(self.output).len();
        if matches!(self.output[end - 3], b'+' | b'-') {
            b"00:".iter().for_each(|&byte| self.output.insert(end, byte));
        }
        self.output[start..].iter_mut().filter(|byte| **byte == b' ').take(1).for_each(|byte| *byte = b'T');
    }
}

fn needs_quotes(text: &[u8], brackets: &[u8; 2]) -> bool {
    text.is_empty()
        || text
            .iter()
            .any(|byte| brackets.contains(byte) || matches!(byte, b',' | b'"' | b'\\' | b' ' | b'\t'..=b'\r'))
}

pub(crate) fn write_json_escape(byte: u8, output: &mut Vec<u8>) {
    match byte {
        b'"' | b'\\' => output.extend([b'\\', byte]),
        0x08..=0x0a | 0x0c | 0x0d => output.extend([b'\\', b"btnvfr"[usize::from(byte) - 0x08]]),
        _ => {
            output.extend_from_slice(b"\\u00");
            format::write_hexadecimal(output, &[byte]);
        }
    }
}
