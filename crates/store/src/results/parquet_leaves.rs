//! Divides an array, struct or map into Parquet's leaves.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef};
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{self, ColumnDescPtr, TypePtr};
use plimsoll_expr::nested::{TextFormatter, Value};
use plimsoll_expr::{SqlType, Zone};
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::scan::Levels;

use super::parquet_encoder::PAGE_BYTES;
use super::parquet_footer::encode_varint;

/// Returns a copy of `field` for each of its leaves, which has only that leaf, at the same levels.
pub(super) fn project_leaves(field: &FieldRef) -> Vec<FieldRef> {
    let (parts, build_type): (&[FieldRef], fn(FieldRef) -> DataType) = match field.data_type() {
        DataType::List(part) | DataType::Map(part, _) => (std::slice::from_ref(part), DataType::List),
        DataType::Struct(parts) => (parts, |part| DataType::Struct([part].into())),
        _ => return vec![field.clone()],
    };
    let leaves = parts.iter().flat_map(project_leaves);
    leaves.map(|leaf| Arc::new(Field::new(field.name(), build_type(leaf), field.is_nullable()))).collect()
}

/// Returns `group` with only the leaf at `path`.
pub(super) fn project_schema(group: &TypePtr, path: &[String]) -> TypePtr {
    let Some((name, rest)) = path.split_first() else { return group.clone() };
    let children = group.get_fields().iter().filter(|child| child.name() == name);
    let fields = children.map(|child| project_schema(child, rest)).collect();
    Arc::new(types::Type::GroupType { basic_info: group.get_basic_info().clone(), fields })
}

/// Returns whether `leaf` is stored as a text that can be many times the size of its value in memory.
pub(super) fn has_expanding_text(leaf: &Field, sql_type: &SqlType) -> bool {
    match (leaf.data_type(), sql_type) {
        (DataType::List(element), SqlType::Array(element_type)) => has_expanding_text(element, element_type),
        (DataType::List(entry), _) => has_expanding_text(entry, sql_type),
        (DataType::Struct(parts), _) => find_part(sql_type, parts[0].name())
            .is_some_and(|(_, part_type)| has_expanding_text(&parts[0], part_type)),
        _ => matches!(sql_type, SqlType::Numeric { .. } | SqlType::Interval),
    }
}

/// Writes one of the [leaves](project_leaves) of `arrays` to `file`, and holds only one page, which may end within a row.
/// The parquet crate takes only whole rows, and needs tens of bytes for each of their elements.
pub(super) fn write_leaf_pages<W: Write + Send>(
    file: &mut TrackedWrite<W>,
    descriptor: ColumnDescPtr,
    leaf: &Field,
    sql_type: &SqlType,
    arrays: &[ArrayRef],
) -> Result<ColumnChunkMetaData> {
    let start_offset = file.bytes_written();
    let mut encoder = LeafEncoder {
        descriptor: descriptor.clone(),
        writer: &mut SerializedPageWriter::new(file),
        // Another leaf can have a long string, of which compression would take further copies.
        is_compressed: has_expanding_text(leaf, sql_type),
        page: OpenPage::default(),
        entry_count: 0,
        uncompressed_bytes: 0,
    };
    for array in arrays {
        for bytes in &unwrap_tagged_array(array) {
            encoder.write_value(
                bytes.map(Value::from_bytes).unwrap_or_default(),
                leaf,
                sql_type,
                Levels::default(),
                0,
            )?;
        }
    }
    encoder.end_page()?;
    let LeafEncoder { is_compressed, entry_count, uncompressed_bytes, .. } = encoder;
    ColumnChunkMetaData::builder(descriptor)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE])
        .set_compression(if is_compressed { Compression::SNAPPY } else { Compression::UNCOMPRESSED })
        .set_num_values(entry_count)
        .set_data_page_offset(start_offset as i64)
        .set_total_compressed_size((file.bytes_written() - start_offset) as i64)
        .set_total_uncompressed_size(uncompressed_bytes as i64)
        .build()
}

struct LeafEncoder<'a> {
    descriptor: ColumnDescPtr,
    writer: &'a mut dyn PageWriter,
    is_compressed: bool,
    page: OpenPage,
    /// This and `uncompressed_bytes` count the finished pages.
    entry_count: i64,
    uncompressed_bytes: usize,
}

#[derive(Default)]
struct OpenPage {
    /// Each repetition level and its count, and the same for definition levels.
    runs: [Vec<(u8, u32)>; 2],
    values: Vec<u8>,
    entry_count: u32,
    value_count: usize,
}

impl LeafEncoder<'_> {
    /// `levels` are the maximums for the value's parent. `repetition_level` is that of the value's first entry.
    fn write_value(
        &mut self,
        value: Value,
        field: &Field,
        sql_type: &SqlType,
        mut levels: Levels,
        mut repetition_level: u8,
    ) -> Result<()> {
        levels.definition += u8::from(field.is_nullable() && !value.is_null());
        match (field.data_type(), sql_type) {
            _ if value.is_null() => self.write_levels([repetition_level, levels.definition]),
            (DataType::List(_), _) if value.iterate_parts().next().is_none() => {
                self.write_levels([repetition_level, levels.definition])
            }
            (DataType::List(element_field), _) => {
                let levels = Levels { definition: levels.definition + 1, repetition: levels.repetition + 1 };
                let element_type =
                    if let SqlType::Array(element_type) = sql_type { element_type } else { sql_type };
                value.iterate_parts().try_for_each(|element| {
                    let first_level = std::mem::replace(&mut repetition_level, levels.repetition);
                    self.write_value(element, element_field, element_type, levels, first_level)
                })
            }
            (DataType::Struct(parts), _) => {
                let (index, part_type) =
                    find_part(sql_type, parts[0].name()).expect("the leaf is in sql_type");
                self.write_value(
                    value.iterate_parts().nth(index).unwrap_or_default(),
                    &parts[0],
                    part_type,
                    levels,
                    repetition_level,
                )
            }
            _ => self
                .write_levels([repetition_level, levels.definition])
                .and_then(|()| self.write_plain(value, sql_type)),
        }
    }

    fn write_levels(&mut self, levels: [u8; 2]) -> Result<()> {
        // The repetition level 0 starts a row, so only a long row continues in another page.
        let max_bytes = if levels[0] == 0 { PAGE_BYTES / 2 } else { PAGE_BYTES };
        if self.page.values.len() + size_of::<(u8, u32)>() * self.page.entry_count as usize >= max_bytes {
            self.end_page()?;
        }
        for (runs, level) in self.page.runs.iter_mut().zip(levels) {
            match runs.last_mut() {
                Some((last_level, count)) if *last_level == level => *count += 1,
                _ => runs.push((level, 1)),
            }
        }
        self.page.entry_count += 1;
        Ok(())
    }

    fn write_plain(&mut self, value: Value, sql_type: &SqlType) -> Result<()> {
        let OpenPage { values: output, value_count, .. } = &mut self.page;
        match self.descriptor.physical_type() {
            Type::BOOLEAN => {
                output.resize(*value_count / 8 + 1, 0);
                output[*value_count / 8] |= (value.get_integer() as u8) << (*value_count % 8);
            }
            Type::INT32 => output.extend((value.get_integer() as i32).to_le_bytes()),
            Type::INT64 => output.extend((value.get_integer() as i64).to_le_bytes()),
            Type::FLOAT => output.extend((value.get_float() as f32).to_le_bytes()),
            Type::DOUBLE => output.extend(value.get_float().to_le_bytes()),
            Type::FIXED_LEN_BYTE_ARRAY | Type::INT96 => output.extend(
                &value.get_integer().to_be_bytes()
                    [size_of::<i128>() - self.descriptor.type_length() as usize..],
            ),
            Type::BYTE_ARRAY => {
                output.extend([0; 4]);
                let start = output.len();
                match sql_type {
                    SqlType::Bytes => output.extend_from_slice(&value.get_bytes()),
                    _ => TextFormatter { output, time_zone: Zone::UTC, max_bytes: usize::MAX }
                        .write_text(value, sql_type)
                        .map_err(io::Error::other)?,
                }
                let length = (output.len() - start) as u32;
                output[start - 4..start].copy_from_slice(&length.to_le_bytes());
            }
        }
        *value_count += 1;
        Ok(())
    }

    fn end_page(&mut self) -> Result<()> {
        let (page, mut bytes) = (std::mem::take(&mut self.page), Vec::new());
        for runs in &page.runs[usize::from(self.descriptor.max_rep_level() == 0)..] {
            let encode_run =
                |&(level, count): &(u8, u32)| encode_varint(2 * u64::from(count)).into_iter().chain([level]);
            let levels = Vec::from_iter(runs.iter().flat_map(encode_run));
            bytes.extend((levels.len() as u32).to_le_bytes());
            bytes.extend(levels);
        }
        bytes.extend(page.values);
        self.entry_count += i64::from(page.entry_count);
        let byte_count = bytes.len();
        if self.is_compressed {
            bytes = snap::raw::Encoder::new().compress_vec(&bytes)?;
        }
        let page = Page::DataPage {
            buf: bytes.into(),
            num_values: page.entry_count,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        self.uncompressed_bytes +=
            self.writer.write_page(CompressedPage::new(page, byte_count))?.uncompressed_size;
        Ok(())
    }
}

/// Returns the index and type of a field of a struct, or of a map's entry.
fn find_part<'a>(sql_type: &'a SqlType, name: &str) -> Option<(usize, &'a SqlType)> {
    match sql_type {
        SqlType::Struct(fields) => {
            fields.iter().position(|field| field.0 == name).map(|index| (index, &fields[index].1))
        }
        SqlType::Map(types) => types.iter().enumerate().nth(usize::from(name != "key")),
        _ => None,
    }
}
