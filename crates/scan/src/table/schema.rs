//! Infers a table's columns from its files and partition directories, and finds them in each file.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use plimsoll_expr::{Binder, evaluate_constant};
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::scan::{ColumnFormat, PhysicalType, ScanColumn};
use plimsoll_protocol::{Result, bail, error};

use super::directory::{Directory, Partition};
use super::file::File;
use super::summary::{FileColumn, Footer};
use crate::types::{
    advise_declaration, format_type, get_engine_type, is_convertible, is_exact_declaration, widen_types,
};

/// How older versions of DuckDB name the partition of NULL. In a column of text it is an ordinary value.
const NULL_LITERAL: &str = "NULL";

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

type SampledFile = (File, Arc<Footer>);

/// What decides the values of a table's columns, besides their types.
#[derive(PartialEq)]
pub struct ColumnRules {
    /// The columns whose types were declared, and not inferred.
    declared_names: Vec<String>,
    /// The zone of a `timestamptz` partition value that has no offset.
    time_zone: String,
    /// The unit of each column of durations in the sampled files, by name in lower case.
    duration_units: HashMap<String, TimeUnit>,
}

impl ColumnRules {
    pub fn new(files: &[SampledFile], fields: &[Field], declared: &[Field], time_zone: &str) -> Self {
        // Sessions in different zones can share the scans of other tables.
        let has_instants =
            fields.iter().any(|field| matches!(field.data_type(), DataType::Timestamp(_, Some(_))));
        let columns = files.iter().flat_map(|(_, footer)| &footer.columns);
        Self {
            declared_names: declared.iter().map(|field| field.name().clone()).collect(),
            time_zone: if has_instants { time_zone } else { "UTC" }.into(),
            duration_units: columns
                .filter_map(|column| column.duration_unit.map(|unit| (column.name.to_lowercase(), unit)))
                .collect(),
        }
    }
}

/// The parts of a statement whose meaning depends on which columns a table lacks.
#[derive(Clone, Default)]
pub struct NameUsage {
    /// Unqualified names, which may have resolved to an outer query's column or to an alias instead.
    pub names: HashSet<String>,
    /// Those of `names` that a subquery's own tables lack.
    pub outer_names: HashSet<String>,
    pub has_natural_join: bool,
}

/// Returns the declared columns, if they are a complete list. Otherwise returns the files' columns and
/// then the partition columns, each with its declared type if it has one. The flag is set in the second case.
pub fn choose_fields(
    root: &Directory,
    files: &[SampledFile],
    declared: &[Field],
    has_column_list: Option<bool>,
) -> Result<(Vec<Field>, bool)> {
    let convert = |field: &Field| Ok(Field::new(field.name(), get_engine_type(field.data_type())?, true));
    let declared: Vec<_> = declared.iter().map(convert).collect::<Result<_>>()?;
    let mut partitions = Vec::new();
    collect_partition_values(root, &mut partitions);
    let is_partition = |field: &Field| partitions.iter().any(|(key, _)| is_same_name(key, field.name()));
    if has_column_list.unwrap_or_else(|| !declared.iter().all(is_partition)) {
        return Ok((declared, false));
    }
    let mut fields = infer_file_fields(files);
    for (key, values) in partitions {
        if !fields.iter().any(|field| is_same_name(field.name(), key)) {
            fields.push(Field::new(key, infer_partition_type(&values), true));
        }
    }
    for declaration in declared {
        match fields.iter_mut().find(|field| is_same_name(field.name(), declaration.name())) {
            Some(field) => *field = declaration,
            None => fields.push(declaration),
        }
    }
    Ok((fields, true))
}

/// Returns the variable scales that all `files` record, except those of `declared` columns.
pub fn infer_variable_scales(files: &[SampledFile], declared: &[Field]) -> BTreeMap<String, String> {
    let mut scales = files.first().map(|(_, footer)| footer.variable_scales.clone()).unwrap_or_default();
    scales.retain(|name, scale| {
        files.iter().all(|(_, footer)| footer.variable_scales.get(name) == Some(scale))
            && !declared.iter().any(|field| field.name() == name)
    });
    scales
}

/// Returns columns in order of first appearance. A column whose files disagree keeps the first type, so that only
/// the queries that use it fail.
fn infer_file_fields(files: &[SampledFile]) -> Vec<Field> {
    let mut columns: Vec<(&str, Vec<&FileColumn>)> = Vec::new();
    let mut indexes: HashMap<String, Vec<usize>> = HashMap::new();
    let mut previous: &[FileColumn] = &[];
    for (_, footer) in files {
        if std::mem::replace(&mut previous, &footer.columns) == footer.columns {
            continue;
        }
        for column in previous {
            // Names that differ only in case are one column, unless a file has both.
            let candidates = indexes.entry(column.name.to_lowercase()).or_default();
            let is_same = |&&index: &&usize| {
                columns[index].0 == column.name
                    || !previous.iter().any(|other| other.name == columns[index].0)
            };
            let index = candidates.iter().find(is_same).copied().unwrap_or_else(|| {
                columns.push((&column.name, Vec::new()));
                candidates.push(columns.len() - 1);
                columns.len() - 1
            });
            columns[index].1.push(column);
        }
    }
    columns.into_iter().map(|(name, stored)| Field::new(name, merge_formats(&stored), true)).collect()
}

fn merge_formats(columns: &[&FileColumn]) -> DataType {
    let mut units = columns.iter().filter_map(|column| column.duration_unit);
    if units.next().is_some_and(|first| units.any(|unit| unit != first)) {
        return INTERVAL;
    }
    let mut formats =
        Vec::from_iter(columns.iter().flat_map(|column| &column.storage).map(|(_, format)| format));
    // A planner could replace a column of type `Null` by a constant, and never scan it.
    if formats.is_empty() {
        return DataType::Utf8View;
    }
    formats.sort_by_key(|format| format.physical_type == PhysicalType::Int96);
    let types = formats.into_iter().filter_map(|format| get_engine_type(&format.stored_type).ok());
    types.fold(DataType::Null, |merged, next| widen_types(&merged, &next).unwrap_or(merged))
}

fn collect_partition_values<'a>(directory: &'a Directory, partitions: &mut Vec<(&'a str, Vec<&'a str>)>) {
    if let Some((key, value)) = directory.partition.last() {
        let index = partitions.iter().position(|(other, _)| is_same_name(other, key)).unwrap_or_else(|| {
            partitions.push((key, Vec::new()));
            partitions.len() - 1
        });
        partitions[index].1.extend(value.as_deref().filter(|&value| value != NULL_LITERAL));
    }
    directory.get_known_directories().iter().for_each(|child| collect_partition_values(child, partitions));
}

fn infer_partition_type(values: &[&str]) -> DataType {
    let is_exact =
        |data_type: &DataType| values.iter().all(|value| parse_canonical(value, data_type).is_some());
    [DataType::Int64, DataType::Date32]
        .into_iter()
        .find(|data_type| !values.is_empty() && is_exact(data_type))
        .unwrap_or(DataType::Utf8View)
}

/// Parses an integer or a date only if printing it gives `text` again, so that no leading zero is lost.
fn parse_canonical(text: &str, data_type: &DataType) -> Option<Scalar> {
    let integer = match data_type {
        DataType::Int64 => text.parse::<i64>().ok().filter(|value| value.to_string() == text)?.into(),
        DataType::Date32 => text
            .parse::<chrono::NaiveDate>()
            .ok()
            .filter(|date| date.to_string() == text)?
            .to_epoch_days()
            .into(),
        _ => return None,
    };
    Some(Scalar::Integer(integer))
}

/// Parses `text` as a cast in SQL does, unless that drops decimals or guesses at an escape.
fn parse_exactly(text: &str, data_type: &DataType, time_zone: &str) -> Option<Scalar> {
    const MICROSECOND_DIGITS: usize = 6;
    let binder = Binder::new(&[], time_zone);
    let literal: Expr = Expr::Literal(Scalar::Text(text.into()), DataType::Utf8);
    let value = binder.cast(literal.clone(), data_type).ok()?;
    let is_exact = match data_type {
        DataType::Decimal128(..) => {
            let comparison =
                binder.bind_call("=", vec![value.clone(), binder.cast_to_numeric(literal).ok()?]);
            evaluate_constant(&comparison.ok()?).ok()? == Scalar::Boolean(true)
        }
        DataType::Time64(_) | DataType::Timestamp(..) | DataType::Interval(_) => {
            let fraction = text.rsplit_once('.').unwrap_or_default().1.bytes().take_while(u8::is_ascii_digit);
            fraction.skip(MICROSECOND_DIGITS).all(|digit| digit == b'0')
        }
        // Some writers escape bytes with a backslash, and others do not.
        DataType::BinaryView => !text.contains('\\'),
        _ => true,
    };
    evaluate_constant(&value).ok().filter(|_| is_exact)
}

fn is_same_name(left: &str, right: &str) -> bool {
    left.chars().flat_map(char::to_lowercase).eq(right.chars().flat_map(char::to_lowercase))
}

/// Returns the value that `partition`, which is that of the file or directory `url`, gives to `column`, if any.
pub fn get_partition_value(
    url: &str,
    partition: &Partition,
    column: &ScanColumn,
    rules: &ColumnRules,
) -> Result<Option<Scalar>> {
    let mut values =
        partition.iter().filter(|(key, _)| is_same_name(key, &column.name)).map(|(_, value)| value);
    let Some(value) = values.next() else { return Ok(None) };
    if values.any(|other| other != value) {
        bail!(AmbiguousColumn, "the path {url} gives column \"{}\" different values", column.name);
    }
    let Some(text) = value else { return Ok(Some(Scalar::Null)) };
    let value = match &column.data_type {
        DataType::Utf8View => Some(Scalar::Text(text.clone())),
        _ if text == NULL_LITERAL => Some(Scalar::Null),
        inferred @ (DataType::Int64 | DataType::Date32) if !rules.declared_names.contains(&column.name) => {
            parse_canonical(text, inferred)
        }
        other => parse_exactly(text, other, &rules.time_zone),
    };
    let ScanColumn { name, data_type } = column;
    value.map(Some).ok_or_else(|| {
        error!(
            TypeMismatch,
            "partition value \"{text}\" of {url} is not exactly a value of type {}: declare the type of column \
             \"{name}\" in CREATE EXTERNAL TABLE",
            format_type(data_type)
        )
    })
}

/// Returns the chunk index and format of `column` in a file, or `None` if the file lacks it.
pub fn find_column(
    footer: &Footer,
    column: &ScanColumn,
    rules: &ColumnRules,
) -> Result<Option<(usize, ColumnFormat)>> {
    let ScanColumn { name, data_type } = column;
    let has_exact_name = footer.columns.iter().any(|stored| stored.name == *name);
    let mut matches = footer.columns.iter().filter(|stored| {
        if has_exact_name { stored.name == *name } else { is_same_name(&stored.name, name) }
    });
    let Some(stored) = matches.next() else { return Ok(None) };
    if matches.next().is_some() {
        bail!(AmbiguousColumn, "several columns of the file match the name \"{name}\"");
    }
    let (index, mut format) = (stored.storage.clone())
        .map_err(|type_name| error!(Unsupported, "column \"{name}\" has an unsupported type: {type_name}"))?;
    match stored.duration_unit {
        Some(unit) if *data_type == INTERVAL => format.stored_type = DataType::Duration(unit),
        Some(unit) if rules.duration_units.get(&name.to_lowercase()).is_some_and(|&other| other != unit) => {
            bail!(
                TypeMismatch,
                "column \"{name}\" holds durations in another unit in this file, {unit:?}, than in others: {}",
                advise_declaration("interval")
            )
        }
        _ => {}
    }
    let is_declared = rules.declared_names.contains(name);
    if !(is_convertible(&format, data_type) || is_declared && is_exact_declaration(&format, data_type)) {
        bail!(
            TypeMismatch,
            "column \"{name}\" has type {} in this file, but {data_type} in the table",
            format.stored_type
        );
    }
    Ok(Some((index, format)))
}

/// Returns whether the file, or its path, has the column `name`.
pub fn has_column(file: &File, footer: &Footer, name: &str) -> bool {
    let keys = file.partition.iter().map(|(key, _)| key);
    keys.chain(footer.columns.iter().map(|stored| &stored.name)).any(|other| is_same_name(other, name))
}

/// Fails if the file, or its path, has a column that is not in `schema` and whose name `is_needed`.
pub fn check_no_other_column(
    file: &File,
    footer: &Footer,
    schema: &Schema,
    is_needed: impl Fn(&str) -> bool,
) -> Result<()> {
    let known_names = || schema.fields().iter().map(|field| field.name());
    let has_stored_name = |name: &str| footer.columns.iter().any(|stored| stored.name == name);
    let is_known = |name: &str| {
        known_names().any(|known| known == name)
            || known_names().any(|known| is_same_name(known, name) && !has_stored_name(known))
    };
    let is_known_key = |key: &str| known_names().any(|known| is_same_name(known, key));
    let keys = file.partition.iter().map(|(key, _)| key).filter(|key| is_needed(key) && !is_known_key(key));
    let names =
        footer.columns.iter().map(|stored| &stored.name).filter(|name| is_needed(name) && !is_known(name));
    match names.chain(keys).next() {
        None => Ok(()),
        Some(name) => bail!(
            TypeMismatch,
            "{} has a column \"{name}\" that the sampled files lack, and the query could depend on it: \
             declare the table's columns in CREATE EXTERNAL TABLE",
            file.url
        ),
    }
}
