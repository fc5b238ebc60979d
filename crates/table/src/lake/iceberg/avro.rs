//! Decodes the records of an Avro container file, within limits on depth, memory and work.
//!
//! `apache_avro` has no such limits: it follows a recursive type until the stack overflows, and allocates whatever a
//! file declares. It also rejects names and annotations that Iceberg's writers use. Only `field-id` is read here.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{BufRead, BufReader, Read};
use std::rc::Rc;

use flate2::bufread::DeflateDecoder;
use plimsoll_protocol::{Error, Result, bail, error};
use serde_json::Value as Json;

pub const MAGIC: &[u8; 4] = b"Obj\x01";
const MAX_DEPTH: usize = 32;
const MAX_RECORD_COUNT: u64 = 1 << 20;
/// The memory of one decoded record.
const MAX_RECORD_BYTES: usize = 16 << 20;
/// The number of values in a file, plus the lengths of its strings.
const MAX_DECODED_SIZE: usize = 512 << 20;
/// Snappy has no streaming decoder.
const MAX_SNAPPY_BLOCK_BYTES: usize = 32 << 20;
const SNAPPY_CHECKSUM_BYTES: usize = 4;
const MAX_ZSTD_WINDOW_LOG: u32 = 25;

/// A union's value is that of its variant, an enumeration's is its index, and a map is an array of pairs.
#[derive(Debug)]
pub enum Value {
    Null,
    Boolean(bool),
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64),
    Bytes(Vec<u8>),
    String(String),
    Array(Vec<Value>),
    Record(Vec<(Rc<str>, Value)>),
}

enum Type {
    Null,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Bytes,
    String,
    Fixed(usize),
    Array(Rc<Type>),
    Union(Vec<Rc<Type>>),
    Record(Vec<(Rc<str>, Rc<Type>)>),
}

fn build_error(cause: impl Display) -> Error {
    error!(DataCorrupted, "the file is not valid Avro: {cause}")
}

fn build_map_type(value_type: Rc<Type>) -> Type {
    Type::Array(Type::Record(vec![("key".into(), Type::String.into()), ("value".into(), value_type)]).into())
}

/// The types whose definitions are complete, each with its depth. A recursive type is therefore undefined.
struct NamedTypes<'a> {
    types: HashMap<&'a str, (Rc<Type>, usize)>,
    field_names: FieldNames,
}

/// The name by which callers know the field with each id.
pub type FieldNames = &'static [(i64, &'static str)];

/// A field's id identifies it, if it has one, so a field with another id must not keep one of `field_names`.
fn get_field_name(field: &Json, field_names: FieldNames) -> Rc<str> {
    let name = field["name"].as_str().unwrap_or_default();
    let Some(id) = field["field-id"].as_i64() else { return name.into() };
    match field_names.iter().find(|known| known.0 == id) {
        Some(known) => known.1.into(),
        None => format!("{name} ({id})").into(),
    }
}

impl<'a> NamedTypes<'a> {
    /// Also returns the type's depth.
    fn parse_type(&mut self, json: &'a Json) -> Result<(Rc<Type>, usize)> {
        let remove_namespace = |name: &'a str| name.rsplit('.').next().unwrap_or(name);
        let (mut depth, field_names) = (1, self.field_names);
        let mut parse_part = |json| {
            self.parse_type(json).map(|(part, part_depth)| {
                depth = depth.max(part_depth + 1);
                part
            })
        };
        let parsed = match (json, json.as_str().or(json["type"].as_str())) {
            (Json::Array(variants), _) => {
                Type::Union(variants.iter().map(parse_part).collect::<Result<_>>()?)
            }
            (Json::Object(_), None) => return self.parse_type(&json["type"]),
            (_, None) => return Err(build_error("its schema lacks a type")),
            (_, Some("null")) => Type::Null,
            (_, Some("boolean")) => Type::Boolean,
            (_, Some("int" | "enum")) => Type::Int,
            (_, Some("long")) => Type::Long,
            (_, Some("float")) => Type::Float,
            (_, Some("double")) => Type::Double,
            (_, Some("bytes")) => Type::Bytes,
            (_, Some("string")) => Type::String,
            (_, Some("fixed")) if let Some(size) = json["size"].as_u64() => Type::Fixed(size as usize),
            (_, Some("array")) => Type::Array(parse_part(&json["items"])?),
            (_, Some("map")) => build_map_type(parse_part(&json["values"])?),
            (_, Some("record")) if let Some(fields) = json["fields"].as_array() => {
                let parse_field =
                    |field: &'a Json| Ok((get_field_name(field, field_names), parse_part(&field["type"])?));
                Type::Record(fields.iter().map(parse_field).collect::<Result<_>>()?)
            }
            (_, Some(name)) => {
                let named = self.types.get(remove_namespace(name)).cloned();
                return named
                    .ok_or_else(|| build_error(format_args!("type \"{name}\" is undefined or recursive")));
            }
        };
        if depth > MAX_DEPTH {
            return Err(build_error(format_args!("its schema has more than {MAX_DEPTH} levels of nesting")));
        }
        let parsed = (Rc::new(parsed), depth);
        self.types.extend(json["name"].as_str().map(|name| (remove_namespace(name), parsed.clone())));
        Ok(parsed)
    }
}

fn read_array<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes).map_err(build_error)
}

fn read_long(input: &mut impl Read) -> Result<i64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let [byte] = read_array(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((value >> 1) as i64 ^ -((value & 1) as i64));
        }
    }
    Err(build_error("an integer has more than 10 bytes"))
}

fn read_size(input: &mut impl Read) -> Result<usize> {
    read_long(input)?.try_into().map_err(|_| build_error("a length, a count or an index is negative"))
}

#[derive(Default)]
struct Decoder {
    record_bytes: usize,
    decoded_size: usize,
}

impl Decoder {
    fn add_size(&mut self, memory_bytes: usize, decoded_size: usize) -> Result<()> {
        self.record_bytes = self.record_bytes.saturating_add(memory_bytes);
        self.decoded_size = self.decoded_size.saturating_add(decoded_size);
        if self.record_bytes > MAX_RECORD_BYTES {
            bail!(LimitExceeded, "an Avro record exceeds the limit of {MAX_RECORD_BYTES} bytes");
        }
        if self.decoded_size > MAX_DECODED_SIZE {
            bail!(LimitExceeded, "the decoded Avro file exceeds the limit of {MAX_DECODED_SIZE} bytes");
        }
        Ok(())
    }

    fn read_bytes(&mut self, length: usize, input: &mut impl Read) -> Result<Vec<u8>> {
        self.add_size(length, length)?;
        let mut bytes = vec![0; length];
        input.read_exact(&mut bytes).map(|()| bytes).map_err(build_error)
    }

    fn read_record(&mut self, record_type: &Type, input: &mut impl Read) -> Result<Value> {
        self.record_bytes = 0;
        self.read_value(record_type, input)
    }

    fn read_value(&mut self, value_type: &Type, input: &mut impl Read) -> Result<Value> {
        self.add_size(size_of::<(Rc<str>, Value)>(), 1)?;
        Ok(match value_type {
            Type::Null => Value::Null,
            Type::Boolean => Value::Boolean(read_array(input)? != [0]),
            Type::Int => Value::Int(read_long(input)?.try_into().map_err(build_error)?),
            Type::Long => Value::Long(read_long(input)?),
            Type::Float => Value::Float(f32::from_le_bytes(read_array(input)?)),
            Type::Double => Value::Double(f64::from_le_bytes(read_array(input)?)),
            Type::Bytes => Value::Bytes(self.read_bytes(read_size(input)?, input)?),
            Type::String => {
                Value::String(self.read_bytes(read_size(input)?, input)?.try_into().map_err(build_error)?)
            }
            Type::Fixed(length) => Value::Bytes(self.read_bytes(*length, input)?),
            Type::Array(item_type) => {
                let mut items = Vec::new();
                while let count @ (..=-1 | 1..) = read_long(input)? {
                    // A negative count is followed by the size of the items.
                    if count < 0 {
                        read_long(input)?;
                    }
                    for _ in 0..count.unsigned_abs() {
                        items.push(self.read_value(item_type, input)?);
                    }
                }
                Value::Array(items)
            }
            Type::Union(variants) => match variants.get(read_size(input)?) {
                Some(variant) => self.read_value(variant, input)?,
                None => return Err(build_error("a union's index is out of range")),
            },
            Type::Record(field_types) => {
                let mut fields = Vec::with_capacity(field_types.len());
                for (name, field_type) in field_types {
                    fields.push((name.clone(), self.read_value(field_type, input)?));
                }
                Value::Record(fields)
            }
        })
    }
}

fn decompress_snappy(block: &[u8]) -> Result<Vec<u8>> {
    let Some((compressed, &checksum)) = block.split_last_chunk::<SNAPPY_CHECKSUM_BYTES>() else {
        return Err(build_error("a block lacks its checksum"));
    };
    if snap::raw::decompress_len(compressed).map_err(build_error)? > MAX_SNAPPY_BLOCK_BYTES {
        bail!(LimitExceeded, "an Avro block exceeds the limit of {MAX_SNAPPY_BLOCK_BYTES} bytes");
    }
    let bytes = snap::raw::Decoder::new().decompress_vec(compressed).map_err(build_error)?;
    match crc32fast::hash(&bytes) == u32::from_be_bytes(checksum) {
        true => Ok(bytes),
        false => Err(build_error("a block does not match its checksum")),
    }
}

fn open_block<'a>(codec: &[u8], block: &'a [u8]) -> Result<Box<dyn Read + 'a>> {
    Ok(match codec {
        b"null" => Box::new(block),
        b"deflate" => Box::new(DeflateDecoder::new(block)),
        b"snappy" => Box::new(std::io::Cursor::new(decompress_snappy(block)?)),
        b"zstandard" => {
            let mut decoder = zstd::Decoder::with_buffer(block).map_err(build_error)?;
            decoder.window_log_max(MAX_ZSTD_WINDOW_LOG).map_err(build_error)?;
            Box::new(decoder)
        }
        _ => bail!(Unsupported, "the Avro codec \"{}\" is not supported", codec.escape_ascii()),
    })
}

fn find_property<'a>(header: &'a Value, name: &str) -> Option<&'a [u8]> {
    let Value::Array(entries) = header else { return None };
    entries.iter().find_map(|entry| match entry {
        Value::Record(fields) if let [(_, Value::String(key)), (_, Value::Bytes(value))] = &fields[..] => {
            (key == name).then_some(&value[..])
        }
        _ => None,
    })
}

/// Calls `visit` with the fields of each record of the file `bytes`.
pub fn visit_records(
    mut bytes: &[u8],
    field_names: FieldNames,
    mut visit: impl FnMut(Vec<(Rc<str>, Value)>) -> Result<()>,
) -> Result<()> {
    let (input, mut decoder, mut total_count) = (&mut bytes, Decoder::default(), 0u64);
    if read_array(input)? != *MAGIC {
        return Err(build_error("it does not start with Obj"));
    }
    let header = decoder.read_record(&build_map_type(Type::Bytes.into()), input)?;
    let schema = serde_json::from_slice(find_property(&header, "avro.schema").unwrap_or_default());
    let (record_type, _) =
        NamedTypes { types: HashMap::new(), field_names }.parse_type(&schema.map_err(build_error)?)?;
    let (codec, marker) = (find_property(&header, "avro.codec").unwrap_or(b"null"), read_array::<16>(input)?);
    while !input.is_empty() {
        let (record_count, block_bytes) = (read_size(input)?, read_size(input)?);
        let block = input.split_off(..block_bytes).ok_or_else(|| build_error("a block is truncated"))?;
        if read_array(input)? != marker {
            return Err(build_error("a block does not end with the file's marker"));
        }
        total_count += record_count as u64;
        if total_count > MAX_RECORD_COUNT {
            bail!(LimitExceeded, "the Avro file exceeds the limit of {MAX_RECORD_COUNT} records");
        }
        let mut block = BufReader::new(open_block(codec, block)?);
        for _ in 0..record_count {
            let Value::Record(fields) = decoder.read_record(&record_type, &mut block)? else {
                return Err(build_error("its values are not records"));
            };
            visit(fields)?;
        }
        if !block.fill_buf().map_err(build_error)?.is_empty() {
            return Err(build_error("a block has more than its count of records"));
        }
    }
    Ok(())
}
