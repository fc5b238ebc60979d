//! Encodes Avro container files.
//!
//! The `iceberg` crate's writers neither compress nor escape the names of partition fields, and its reader of manifest lists
//! has none of the limits of [`crate::lake::iceberg::avro`].

use std::io::Write;

use flate2::write::DeflateEncoder;
use serde_json::{Value, json};

use crate::lake::iceberg::avro::MAGIC;

#[derive(Default)]
pub struct Encoder(pub Vec<u8>);

impl Encoder {
    pub fn write_long(&mut self, value: i64) {
        let mut bits = (value << 1 ^ value >> 63) as u64;
        while bits >= 0x80 {
            self.0.push(bits as u8 | 0x80);
            bits >>= 7;
        }
        self.0.push(bits as u8);
    }

    pub fn write_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.write_long(bytes.as_ref().len() as i64);
        self.0.extend(bytes.as_ref());
    }

    pub fn write_boolean(&mut self, value: bool) {
        self.0.push(value.into());
    }

    /// Writes a field of [`define_optional_field`].
    pub fn write_optional<T>(&mut self, value: Option<T>, write_value: impl FnOnce(&mut Self, T)) {
        self.write_long(value.is_some().into());
        if let Some(value) = value {
            write_value(self, value);
        }
    }

    pub fn write_array<T>(&mut self, items: Vec<T>, mut write_item: impl FnMut(&mut Self, T)) {
        if !items.is_empty() {
            self.write_long(items.len() as i64);
        }
        items.into_iter().for_each(|item| write_item(self, item));
        self.write_long(0);
    }

    /// Returns a file that has the `record_count` encoded records in one block, so that a truncated copy has none.
    pub fn finish_file(
        self,
        schema: &Value,
        properties: Vec<(&str, String)>,
        record_count: usize,
    ) -> Vec<u8> {
        let (mut file, marker) = (Self(MAGIC.into()), rand::random::<[u8; 16]>());
        let own_properties = [("avro.schema", schema.to_string()), ("avro.codec", "deflate".into())];
        file.write_array([own_properties.into(), properties].concat(), |file, (name, value)| {
            file.write_bytes(name);
            file.write_bytes(value);
        });
        file.0.extend(marker);
        if record_count > 0 {
            let mut compressor = DeflateEncoder::new(Vec::new(), Default::default());
            let block = compressor.write_all(&self.0).and_then(|()| compressor.finish());
            file.write_long(record_count as i64);
            file.write_bytes(block.expect("a vector accepts every write"));
            file.0.extend(marker);
        }
        file.0
    }
}

pub fn define_record(name: &str, fields: Vec<Value>) -> Value {
    json!({"type": "record", "name": name, "fields": fields})
}

pub fn define_field(id: i32, name: &str, field_type: impl Into<Value>) -> Value {
    json!({"name": name, "type": field_type.into(), "field-id": id})
}

pub fn define_optional_field(id: i32, name: &str, field_type: impl Into<Value>) -> Value {
    json!({"name": name, "type": ["null", field_type.into()], "default": null, "field-id": id})
}

/// Returns `name` with the escapes of Iceberg's other writers.
pub fn escape_name(name: &str) -> String {
    let escape_character = |(index, character): (usize, char)| match character {
        '0'..='9' if index == 0 => format!("_{character}"),
        _ if character == '_' || character.is_ascii_alphanumeric() => character.into(),
        _ => format!("_x{:X}", u32::from(character)),
    };
    name.char_indices().map(escape_character).collect()
}
