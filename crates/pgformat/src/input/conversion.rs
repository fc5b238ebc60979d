//! Gives fields their types with the engine's casts, so that they mean what a quoted literal does.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewArray, StringViewBuilder};
use arrow::datatypes::{DataType, Field};
use plimsoll_expr::{Binder, CompiledExpr, DateInput, SqlType, build_array, evaluate_constant};
use plimsoll_page::{Batch, MAX_ROW_BYTES};
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::{Error, ErrorKind, Result, bail};

use super::encoding::parse_utf8;
use super::{InputFormat, Records};
use crate::parameter::MAX_IMPLIED_ZEROS;
use crate::{Parameter, Type, ValueFormat, count_implied_bytes, get_postgres_type};

/// What the meaning of a date or a time depends on.
#[derive(Clone)]
pub struct InputSettings {
    pub time_zone: String,
    pub date_input: DateInput,
}

impl InputSettings {
    fn bind_casts(&self, text: Expr, types: &[DataType]) -> Result<Expr> {
        let binder =
            Binder { date_input: self.date_input, ..Binder::new(&[DataType::Utf8View], &self.time_zone) };
        types.iter().try_fold(text, |value, data_type| binder.cast(value, data_type))
    }
}

/// Casts text to each of several types in turn.
pub struct TextConverter {
    types: Vec<DataType>,
    settings: InputSettings,
    casts: CompiledExpr,
}

impl TextConverter {
    /// `types` is not empty.
    pub fn new(types: Vec<DataType>, settings: &InputSettings) -> Result<Self> {
        let casts =
            CompiledExpr::compile(&settings.bind_casts(Expr::Column(0), &types)?, &[DataType::Utf8View])?;
        Ok(Self { types, settings: settings.clone(), casts })
    }

    /// An error comes with the index of its row.
    pub fn convert_texts(&self, texts: StringViewArray) -> Result<ArrayRef, (usize, Error)> {
        if let Ok(array) = self.casts.evaluate(&Batch::new(vec![Arc::new(texts.clone())], texts.len())) {
            return Ok(array);
        }
        // This finds the row that fails. It also reads `now` and `today`, which only a literal can be.
        let convert_literal = |text: Option<&str>| {
            let literal =
                Expr::Literal(text.map_or(Scalar::Null, |text| Scalar::Text(text.into())), DataType::Utf8);
            evaluate_constant(&self.settings.bind_casts(literal, &self.types)?)
        };
        let values =
            texts.iter().enumerate().map(|(row, text)| convert_literal(text).map_err(|error| (row, error)));
        build_array(&values.collect::<Result<Vec<_>, _>>()?, &self.types[self.types.len() - 1])
            .map_err(|error| (0, error))
    }
}

struct ColumnConverter {
    name: String,
    /// The type of its fields, if they are in the binary format.
    binary_type: Option<Type>,
    has_jsonb: bool,
    converter: TextConverter,
}

/// Whether `data_type` is `jsonb`, or has such a part.
pub fn has_jsonb(data_type: &DataType) -> bool {
    SqlType::from_arrow(data_type)
        .is_ok_and(|sql_type| sql_type.contains_type(|part| *part == SqlType::Jsonb))
}

/// Estimates the memory for converting `text` to `jsonb`, which has a key for each number, and spells out its exponent.
pub fn estimate_jsonb_bytes(text: &[u8]) -> usize {
    /// The value exists alone, and in its array.
    const COPY_COUNT: usize = 2;
    const NUMBER_KEY_BYTES: usize = 10;
    let estimate_number_bytes = |word: &[u8]| {
        let exponent = word
            .rsplitn(2, |byte| byte.eq_ignore_ascii_case(&b'e'))
            .next()
            .filter(|it| it.len() < word.len());
        let exponent = exponent.and_then(|digits| str::from_utf8(digits).ok()?.parse::<i16>().ok());
        NUMBER_KEY_BYTES + usize::from(exponent.unwrap_or(0).unsigned_abs()).min(MAX_IMPLIED_ZEROS as usize)
    };
    let words = text.split(|byte| !byte.is_ascii_alphanumeric() && !b"+-._".contains(byte));
    let numbers =
        words.filter(|word| !word.is_empty() && word.iter().all(|byte| b"0123456789+-.eE".contains(byte)));
    COPY_COUNT * numbers.map(estimate_number_bytes).sum::<usize>().min(MAX_ROW_BYTES)
}

fn decode_binary_field(binary_type: &Type, bytes: &[u8]) -> Result<String> {
    match Parameter::decode(binary_type.clone(), ValueFormat::Binary, Some(bytes)) {
        Ok(Parameter { text: Some(text), .. }) if text.contains('\0') => {
            bail!(InvalidEncoding, "invalid byte sequence for encoding \"UTF8\": 0x00")
        }
        Err(error) if error.kind == ErrorKind::InvalidBinary => {
            bail!(InvalidBinary, "the {} bytes of the field are not a binary {binary_type}", bytes.len())
        }
        outcome => Ok(outcome?.text.unwrap_or_default()),
    }
}

impl ColumnConverter {
    fn decode_field<'a>(&self, bytes: &'a [u8]) -> Result<Cow<'a, str>> {
        match &self.binary_type {
            Some(binary_type) => decode_binary_field(binary_type, bytes).map(Cow::Owned),
            None => parse_utf8(bytes).map(Cow::Borrowed),
        }
    }

    fn convert_fields<'a>(
        &self,
        fields: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone,
    ) -> Result<ArrayRef, (usize, Error)> {
        let byte_count: usize = fields.clone().flatten().map(<[u8]>::len).sum();
        let mut texts =
            StringViewBuilder::with_capacity(fields.len()).with_fixed_block_size(byte_count.max(1) as u32);
        for (row, field) in fields.enumerate() {
            texts.append_option(
                field.map(|bytes| self.decode_field(bytes)).transpose().map_err(|error| (row, error))?,
            );
        }
        self.converter.convert_texts(texts.finish())
    }
}

pub struct RecordConverter(Vec<ColumnConverter>);

impl RecordConverter {
    pub fn new(format: &InputFormat, fields: &[&Field], settings: &InputSettings) -> Result<Self> {
        let build_column = |field: &&Field| {
            Ok(ColumnConverter {
                name: field.name().clone(),
                binary_type: matches!(format, InputFormat::Binary)
                    .then(|| get_postgres_type(field.data_type())),
                has_jsonb: has_jsonb(field.data_type()),
                converter: TextConverter::new(vec![field.data_type().clone()], settings)?,
            })
        };
        fields.iter().map(build_column).collect::<Result<_>>().map(Self)
    }

    /// Returns the bytes that converting `records` takes beyond a few copies of them, for the zeros that they omit.
    pub fn count_implied_bytes(&self, records: &Records) -> usize {
        let count_field_bytes = |(field, column): (_, &ColumnConverter)| {
            let bytes = records.get_bytes(field)?;
            match column.has_jsonb {
                true => Some(estimate_jsonb_bytes(bytes)),
                false => Some(count_implied_bytes(column.binary_type.as_ref()?, bytes)),
            }
        };
        records.fields.iter().zip(self.0.iter().cycle()).filter_map(count_field_bytes).sum()
    }

    /// Returns an array for each column, or the error of the first line that has one.
    pub fn convert_records(&self, records: &Records) -> Result<Vec<ArrayRef>> {
        let (mut arrays, mut failures) = (Vec::new(), Vec::new());
        for (index, column) in self.0.iter().enumerate() {
            let fields = records.fields.chunks_exact(self.0.len()).map(|row| records.get_bytes(&row[index]));
            match column.convert_fields(fields) {
                Ok(array) => arrays.push(array),
                Err((row, error)) => {
                    failures.push((row, error.with_context(format_args!("column \"{}\"", column.name))))
                }
            }
        }
        match failures.into_iter().min_by_key(|(row, _)| *row) {
            Some((row, error)) => Err(records.locate_error(row, error)),
            None => Ok(arrays),
        }
    }
}
