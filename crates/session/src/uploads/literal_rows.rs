//! A VALUES list of literals and parameters. Its entries are converted by column, with no plan.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::compute::interleave;
use arrow::datatypes::DataType;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use plimsoll_page::{Batch, MAX_ROW_BYTES};
use plimsoll_pgformat::input::{MAX_JSONB_CHUNK_BYTES, estimate_jsonb_bytes, has_jsonb};
use plimsoll_pgformat::{Parameter, Type, get_postgres_type};
use plimsoll_planner::check_assignment;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::ColumnType;

use super::WriteTarget;
use super::writer::spawn_work;
use crate::managed_table::get_data_type;
use crate::resolver::Resolver;

/// A single row with this much text, as `executemany` sends, is converted sooner than a thread would wake.
const MAX_INLINE_ROW_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub struct LiteralRows {
    pub column_count: usize,
    /// Row by row.
    pub entries: Vec<Entry>,
    pub texts: String,
    /// The distinct SQL types of the entries' casts.
    pub cast_types: Vec<String>,
}

#[derive(Debug)]
pub struct Entry {
    pub literal: Literal,
    /// In [`LiteralRows::texts`].
    pub text_range: Range<u32>,
    /// In [`LiteralRows::cast_types`].
    pub cast_index: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Literal {
    Default,
    Null,
    String,
    Boolean,
    Integer,
    Bigint,
    Numeric,
    /// Holds the `n` of `$n`.
    Parameter(u16),
}

/// Returns the type that a value has in a statement. That of a quoted literal is `Utf8`.
fn find_value_type(value_type: &Type) -> Option<DataType> {
    Some(get_data_type(match *value_type {
        Type::UNKNOWN | Type::TEXT | Type::VARCHAR => return Some(DataType::Utf8),
        Type::INTERVAL => ColumnType::Interval,
        Type::BOOL => ColumnType::Boolean,
        Type::INT2 => ColumnType::Smallint,
        Type::INT4 => ColumnType::Integer,
        Type::INT8 => ColumnType::Bigint,
        Type::FLOAT4 => ColumnType::Real,
        Type::FLOAT8 => ColumnType::DoublePrecision,
        Type::NUMERIC => ColumnType::Numeric { scale: None },
        Type::BYTEA => ColumnType::Bytea,
        Type::DATE => ColumnType::Date,
        Type::TIME => ColumnType::Time,
        Type::TIMESTAMP => ColumnType::Timestamp,
        Type::TIMESTAMPTZ => ColumnType::Timestamptz,
        _ => return None,
    }))
}

/// The entries of one column that need the same casts.
struct EntryGroup<'a> {
    /// `None` for `DEFAULT`.
    value_type: Option<&'a Type>,
    cast_index: Option<u8>,
    texts: Vec<Option<&'a str>>,
}

impl EntryGroup<'_> {
    fn convert_texts(
        self,
        target: &WriteTarget,
        column_index: usize,
        cast_types: &[DataType],
    ) -> Result<ArrayRef> {
        let Some(value_type) = self.value_type else {
            return target.compute_defaults(column_index, self.texts.len());
        };
        let field = target.insertion.schema.field(column_index);
        let mut types = vec![find_value_type(value_type).expect("the types of the parameters were checked")];
        types.extend(self.cast_index.map(|index| cast_types[usize::from(index)].clone()));
        check_assignment(&types[types.len() - 1], field)?;
        // Some types, such as a map, have no input from text.
        if self.texts.iter().all(Option::is_none) {
            return Ok(new_null_array(field.data_type(), self.texts.len()));
        }
        types.retain(|data_type| *data_type != DataType::Utf8);
        types.push(field.data_type().clone());
        target.get_converter(types)?.convert_texts(self.texts.into()).map_err(|(_, error)| error)
    }
}

impl LiteralRows {
    async fn resolve_cast_types(
        &self,
        resolver: &Resolver<'_>,
        target: &WriteTarget,
    ) -> Result<Vec<DataType>> {
        let mut types = Vec::new();
        for sql_type in &self.cast_types {
            types.push(target.resolve_type(resolver, sql_type).await?);
        }
        Ok(types)
    }

    /// Replaces each `Type::UNKNOWN` by the type of the parameter's cast or column, or else by `text`.
    pub(crate) async fn infer_parameter_types(
        &self,
        resolver: &Resolver<'_>,
        target: &WriteTarget,
        types: &mut [Type],
    ) -> Result<()> {
        let (cast_types, mut inferred_types) =
            (self.resolve_cast_types(resolver, target).await?, vec![Type::TEXT; types.len()]);
        for (entry, field) in
            self.entries.iter().zip(target.insertion.list_fields(self.column_count)?.iter().cycle())
        {
            if let Literal::Parameter(number) = entry.literal {
                let data_type =
                    entry.cast_index.map_or(field.data_type(), |index| &cast_types[usize::from(index)]);
                inferred_types[usize::from(number) - 1] = get_postgres_type(data_type);
            }
        }
        for (value_type, inferred) in
            types.iter_mut().zip(inferred_types).filter(|(value_type, _)| **value_type == Type::UNKNOWN)
        {
            *value_type = inferred;
        }
        Ok(())
    }

    /// Returns the rows with all columns of the table, or `None` if a parameter needs the planner.
    pub(crate) async fn convert_rows<'a>(
        self: &'a Arc<Self>,
        resolver: &Resolver<'_>,
        target: &'a Arc<WriteTarget>,
        parameters: &'a [Parameter],
    ) -> Result<Option<BoxStream<'a, Result<Batch>>>> {
        let is_missing = |entry: &Entry| matches!(entry.literal, Literal::Parameter(number) if usize::from(number) > parameters.len());
        if self.entries.iter().any(is_missing)
            || parameters.iter().any(|parameter| find_value_type(&parameter.value_type).is_none())
        {
            return Ok(None);
        }
        let cast_types = self.resolve_cast_types(resolver, target).await?;
        let parameter_bytes: usize = parameters.iter().flat_map(|value| &value.text).map(String::len).sum();
        let has_one_row = self.entries.len() == self.column_count;
        if has_one_row && self.texts.len() + parameter_bytes <= MAX_INLINE_ROW_BYTES {
            return Ok(Some(
                stream::iter([self.convert_chunk(&self.entries, target, &cast_types, parameters)]).boxed(),
            ));
        }
        let fields = target.insertion.list_fields(self.column_count)?;
        let may_expand = cast_types.iter().chain(fields.iter().map(|field| field.data_type())).any(has_jsonb);
        let default_bytes = if has_one_row { 0 } else { target.estimate_default_bytes(&[]) };
        let (max_entry_count, mut start) = (self.column_count * target.count_batch_rows(default_bytes), 0);
        let ranges = std::iter::from_fn(move || {
            let entries = self.entries[start..].chunks(max_entry_count).next()?;
            let length =
                if may_expand { self.count_jsonb_chunk_entries(entries, parameters) } else { entries.len() };
            start += length;
            Some(start - length..start)
        });
        let inputs = Arc::new((self.clone(), target.clone(), cast_types, parameters.to_vec()));
        let spawn_conversion = move |range: Range<usize>| {
            let inputs = inputs.clone();
            spawn_work(move || {
                let (rows, target, cast_types, parameters) = &*inputs;
                rows.convert_chunk(&rows.entries[range], target, cast_types, parameters)
            })
        };
        Ok(Some(stream::iter(ranges).then(spawn_conversion).boxed()))
    }

    fn convert_chunk(
        &self,
        entries: &[Entry],
        target: &WriteTarget,
        cast_types: &[DataType],
        parameters: &[Parameter],
    ) -> Result<Batch> {
        let column_indexes = target.insertion.list_indexes(self.column_count)?;
        let arrays = column_indexes.iter().enumerate().map(|(position, &column_index)| {
            let (groups, indexes) =
                self.group_entries(entries[position..].iter().step_by(self.column_count), parameters);
            let arrays =
                groups.into_iter().map(|group| group.convert_texts(target, column_index, cast_types));
            match &arrays.collect::<Result<Vec<_>>>()?[..] {
                [array] => Ok(array.clone()),
                arrays => {
                    Ok(interleave(&Vec::<&dyn Array>::from_iter(arrays.iter().map(AsRef::as_ref)), &indexes)?)
                }
            }
        });
        let mut byte_count = 0;
        let arrays = arrays.map(|array: Result<ArrayRef>| {
            let array = array?;
            byte_count += Batch::new(vec![array.clone()], array.len()).get_decoded_bytes();
            if array.len() == 1 && byte_count > 2 * MAX_ROW_BYTES {
                bail!(LimitExceeded, "a row exceeds the row size limit of {MAX_ROW_BYTES} bytes");
            }
            Ok(array)
        });
        target.complete_rows(arrays.collect::<Result<_>>()?, |_, error| error)
    }

    /// Counts the leading `entries` that fit in [`MAX_JSONB_CHUNK_BYTES`] if all become `jsonb`, or else those of one row.
    fn count_jsonb_chunk_entries(&self, entries: &[Entry], parameters: &[Parameter]) -> usize {
        let mut byte_count = 0;
        let rows = entries.chunks(self.column_count).enumerate().take_while(|(index, row)| {
            let texts = row.iter().filter_map(|entry| self.get_value(entry, parameters).1);
            byte_count += texts.map(|text| estimate_jsonb_bytes(text.as_bytes())).sum::<usize>();
            *index == 0 || byte_count <= MAX_JSONB_CHUNK_BYTES
        });
        rows.count() * self.column_count
    }

    /// Returns the type of `entry`, which is `None` for `DEFAULT`, and its text.
    fn get_value<'a>(
        &'a self,
        entry: &Entry,
        parameters: &'a [Parameter],
    ) -> (Option<&'a Type>, Option<&'a str>) {
        let text = Some(&self.texts[entry.text_range.start as usize..entry.text_range.end as usize]);
        match entry.literal {
            Literal::Default => (None, None),
            Literal::Null => (Some(&Type::UNKNOWN), None),
            Literal::String => (Some(&Type::UNKNOWN), text),
            Literal::Boolean => (Some(&Type::BOOL), text),
            Literal::Integer => (Some(&Type::INT4), text),
            Literal::Bigint => (Some(&Type::INT8), text),
            Literal::Numeric => (Some(&Type::NUMERIC), text),
            Literal::Parameter(number) => {
                let Parameter { value_type, text } = &parameters[usize::from(number) - 1];
                (Some(value_type), text.as_deref())
            }
        }
    }

    /// Also returns the index of each entry's group, and its index in that.
    fn group_entries<'a>(
        &'a self,
        entries: impl Iterator<Item = &'a Entry>,
        parameters: &'a [Parameter],
    ) -> (Vec<EntryGroup<'a>>, Vec<(usize, usize)>) {
        let (mut groups, mut indexes) = (Vec::<EntryGroup>::new(), Vec::new());
        for entry in entries {
            let ((value_type, text), cast_index) = (self.get_value(entry, parameters), entry.cast_index);
            let group_index = groups
                .iter()
                .take_while(|group| (group.value_type, group.cast_index) != (value_type, cast_index))
                .count();
            if group_index == groups.len() {
                groups.push(EntryGroup { value_type, cast_index, texts: Vec::new() });
            }
            indexes.push((group_index, groups[group_index].texts.len()));
            groups[group_index].texts.push(text);
        }
        (groups, indexes)
    }
}
