//! A table's columns, and where each is in a file.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use plimsoll_protocol::expr::{Scalar, get_type_tag};
use plimsoll_protocol::scan::{ColumnFormat, NestedLayout, PhysicalType};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::types::{
    advise_declaration, format_type, get_engine_type, is_convertible, is_exact_declaration, merge_types,
};
use plimsoll_scan::{FileColumn, Footer, RangeIndex};

use crate::file::File;
use crate::partition::cast_value;

pub(crate) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// Tables with equal definitions read equal rows from equal files.
#[derive(Clone, Debug, PartialEq)]
pub struct TableDefinition {
    pub url: String,
    pub columns: Vec<TableColumn>,
    /// The zone of a `timestamptz` partition value that has no offset.
    pub time_zone: String,
    /// Whether the columns were inferred without reading every footer.
    pub may_lack_columns: bool,
}

/// How a table's files and partitions identify a column. Renaming the column does not change it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FieldId {
    /// This name, or in a file that lacks it, the same in another letter case.
    Name(String),
    ExactName(String),
    /// A Parquet field id. The key of its partition value is the id in decimal.
    Number {
        id: i32,
        /// Its names in a file that has no ids. With `None`, such a file is refused.
        mapped_names: Option<Vec<String>>,
        /// Its value in a file that lacks it.
        default_value: Scalar,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct TableColumn {
    pub id: FieldId,
    pub name: String,
    /// The other letter cases in which SQL can name it.
    pub other_names: BTreeSet<String>,
    /// An engine type. An unreadable column appears as text, and scanning it is refused.
    pub data_type: DataType,
    /// What the files' writer recorded about the scale of a computed `numeric`. The planner interprets it.
    pub variable_scale: Option<String>,
    /// A struct's fields, an array's elements, or a map's keys and values. If it is empty, files identify fields by their names.
    pub parts: Vec<TableColumn>,
    pub(crate) type_source: TypeSource,
    /// Whether a partial sample has no value of it. Writers give such a column any type.
    pub(crate) has_null_sample: bool,
    /// Whether it still has the type of such a sample, and not that of a file with values.
    pub(crate) has_arbitrary_type: bool,
    /// Its type in the log, if it is declared with another. Its default and partition values have this type.
    pub(crate) logged_type: Option<DataType>,
    /// Its index in each file's [`crate::FileStatistics`].
    pub statistics_index: Option<usize>,
    /// The unit of a `bigint` that the files mark as a duration.
    pub(crate) duration_unit: Option<TimeUnit>,
    pub(crate) partition_role: PartitionRole,
}

/// What a partition's value says about the column of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum PartitionRole {
    /// It defines the column's value, so a filter can skip the partition. A file that contradicts it is an error.
    Source,
    /// Files store the column, and the sampled ones repeat the value. Only its own footer shows whether another does.
    Duplicate,
    /// Files store other values, such as the times within the partition's day.
    Label,
    /// It is the value only if the file lacks the column. A writer that derives it from a file's bounds ignores the
    /// NULLs beside it, and makes it NULL if the file has no bounds.
    Fallback,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TypeSource {
    Declaration,
    Files,
    Partitions,
    Log,
    /// No file stores the column. Its value is the [hash](plimsoll_storage::deletion_vector::hash_file_path) of the row's file.
    FileHash,
    /// The same for the row's position in its file.
    RowPosition,
    /// The log gives the column this type, which cannot be read.
    Unsupported(&'static str),
}

/// Where a column is in every row group of one file.
pub(crate) enum Placement<'a> {
    Constant(Scalar),
    /// The index of its chunk, and its format.
    Stored(usize, ColumnFormat),
    /// With the same for each leaf.
    Nested(Arc<NestedLayout>, Vec<(usize, ColumnFormat)>),
    Range(&'a RangeIndex),
    RowPosition,
}

/// The parts of a statement whose meaning depends on which columns a table lacks.
#[derive(Clone, Default)]
pub struct NameUsage {
    /// Unqualified names, which may have resolved to an outer query's column or to an alias instead.
    pub names: HashSet<String>,
    /// Those of `names` that a subquery's own tables lack.
    pub outer_names: HashSet<String>,
    /// Whether columns are matched by their names: by a natural join, or by a set operation `BY NAME` of wildcards.
    pub has_natural_join: bool,
    /// Whether a wildcard leaves out columns, as `* EXCLUDE` does. Any scan may then stand for it.
    pub has_partial_wildcard: bool,
    /// The field names of each struct type that a wildcard or a test for NULL has expanded.
    pub expanded_structs: HashSet<Vec<String>>,
}

fn describe_type(data_type: &DataType) -> String {
    get_type_tag(data_type).map_or_else(|| data_type.to_string(), Into::into)
}

pub(crate) fn is_same_name(left: &str, right: &str) -> bool {
    left.chars().flat_map(char::to_lowercase).eq(right.chars().flat_map(char::to_lowercase))
}

/// Returns the names in SQL of a column that is spelled `stored_name`.
pub fn list_sql_names(stored_name: &str) -> [String; 3] {
    [stored_name.into(), stored_name.to_ascii_lowercase(), stored_name.to_lowercase()]
}

impl FieldId {
    pub(crate) fn matches_name(&self, stored_name: &str) -> bool {
        match self {
            Self::Name(name) => name == stored_name || is_same_name(name, stored_name),
            Self::ExactName(name) => name == stored_name,
            Self::Number { .. } => false,
        }
    }

    pub(crate) fn format_partition_key(&self) -> String {
        match self {
            Self::Name(name) | Self::ExactName(name) => name.clone(),
            Self::Number { id, .. } => id.to_string(),
        }
    }

    pub(crate) fn matches_partition_key(&self, key: &str) -> bool {
        match self {
            Self::Number { id, .. } => key.parse() == Ok(*id),
            _ => self.matches_name(key),
        }
    }
}

impl TableColumn {
    /// Returns a column whose type is declared.
    pub fn new(id: FieldId, name: &str, data_type: DataType) -> Self {
        Self {
            id,
            name: name.into(),
            other_names: list_sql_names(name).into_iter().filter(|other_name| other_name != name).collect(),
            data_type,
            variable_scale: None,
            parts: Vec::new(),
            type_source: TypeSource::Declaration,
            has_null_sample: false,
            has_arbitrary_type: false,
            logged_type: None,
            statistics_index: None,
            duration_unit: None,
            partition_role: PartitionRole::Source,
        }
    }

    /// Returns the two columns that identify a row of a managed table. Their names differ from those of `columns`.
    pub fn build_row_id_columns(columns: &[Self]) -> [Self; 2] {
        [("file hash", TypeSource::FileHash), ("row position", TypeSource::RowPosition)].map(
            |(name, type_source)| {
                let mut name = name.to_owned();
                while columns.iter().any(|column| column.name == name) {
                    name.push('_');
                }
                Self { type_source, ..Self::new(FieldId::ExactName(name.clone()), &name, DataType::Int64) }
            },
        )
    }

    /// The error of `data_type` is the name of an unsupported type.
    pub(crate) fn from_log(
        id: FieldId,
        name: &str,
        data_type: Result<DataType, &'static str>,
        statistics_index: Option<usize>,
    ) -> Self {
        match data_type {
            Ok(data_type) => {
                Self { type_source: TypeSource::Log, statistics_index, ..Self::new(id, name, data_type) }
            }
            Err(type_name) => Self {
                type_source: TypeSource::Unsupported(type_name),
                ..Self::new(id, name, DataType::Utf8View)
            },
        }
    }

    /// Returns an inferred column, which has the first of `spellings` as its name.
    pub(crate) fn from_spellings(spellings: &[&str], data_type: DataType, type_source: TypeSource) -> Self {
        let mut column =
            Self { type_source, ..Self::new(FieldId::Name(spellings[0].into()), spellings[0], data_type) };
        spellings.iter().for_each(|spelling| column.add_spelling(spelling));
        column
    }

    pub(crate) fn add_spelling(&mut self, stored_name: &str) {
        self.other_names.extend(list_sql_names(stored_name).into_iter().filter(|name| *name != self.name));
    }

    pub(crate) fn find_stored_column<'a>(&self, footer: &'a Footer) -> Result<Option<&'a FileColumn>> {
        self.find_among(&footer.columns, footer.list_column_names())
    }

    /// `names` include those of `columns`.
    pub(crate) fn find_among<'a>(
        &self,
        columns: &'a [FileColumn],
        mut names: impl Iterator<Item = &'a str>,
    ) -> Result<Option<&'a FileColumn>> {
        let name = match &self.id {
            FieldId::Name(name) | FieldId::ExactName(name) => name,
            FieldId::Number { id, mapped_names, .. } => {
                let has_ids = columns.iter().any(|stored| stored.field_id.is_some());
                return match mapped_names {
                    _ if has_ids => Ok(columns.iter().find(|stored| stored.field_id == Some(*id))),
                    Some(names) => Ok(columns.iter().find(|stored| names.contains(&stored.name))),
                    None => {
                        bail!(Unsupported, "the file has no field ids, and the table has no name mapping")
                    }
                };
            }
        };
        let has_exact_name = names.any(|stored_name| stored_name == name);
        let mut matches = columns.iter().filter(|stored| {
            if has_exact_name { stored.name == *name } else { self.id.matches_name(&stored.name) }
        });
        match (matches.next(), matches.next()) {
            (stored, None) => Ok(stored),
            _ => bail!(AmbiguousColumn, "several columns of the file match the name \"{name}\""),
        }
    }

    /// `stored` is the result of [`Self::find_stored_column`].
    pub(crate) fn locate_values<'a>(
        &self,
        footer: &'a Footer,
        stored: Option<&FileColumn>,
    ) -> Result<Placement<'a>> {
        if let TypeSource::Unsupported(type_name) = self.type_source {
            bail!(Unsupported, "column \"{}\" has an unsupported type: {type_name}", self.name);
        }
        if let Some(stored) = stored {
            return self.locate_chunk(stored);
        }
        if let FieldId::Number { default_value, .. } = &self.id {
            return self.convert_logged_value(default_value.clone()).map(Placement::Constant);
        }
        if self.type_source == TypeSource::Log {
            return Ok(Placement::Constant(Scalar::Null));
        }
        let indexes = footer.range_indexes.iter().filter(|index| self.id.matches_name(&index.column_name));
        match indexes.min_by_key(|index| index.column_name != self.name) {
            Some(index) => self.locate_range(index),
            None => Ok(Placement::Constant(Scalar::Null)),
        }
    }

    /// Converts a value from the log to the declared type. Fails unless that is exact.
    pub(crate) fn convert_logged_value(&self, value: Scalar) -> Result<Scalar> {
        let Some(logged_type) = self.logged_type.as_ref().filter(|_| value != Scalar::Null) else {
            return Ok(value);
        };
        let is_exact = |converted: &Scalar| {
            cast_value(converted.clone(), &self.data_type, logged_type)
                .is_ok_and(|restored| restored == value)
        };
        cast_value(value.clone(), logged_type, &self.data_type).ok().filter(is_exact).ok_or_else(|| {
            error!(
                TypeMismatch,
                "column \"{}\" has a default or partition value of type {} that is not exactly a value of type {}",
                self.name,
                format_type(logged_type),
                format_type(&self.data_type)
            )
        })
    }

    pub(crate) fn locate_chunk(&self, stored: &FileColumn) -> Result<Placement<'static>> {
        let Self { name, data_type, .. } = self;
        let (index, mut format) = (stored.storage.clone()).map_err(|type_name| {
            error!(Unsupported, "column \"{name}\" has an unsupported type: {type_name}")
        })?;
        if let Some(placement) = self.locate_leaves(stored)? {
            return Ok(placement);
        }
        match stored.duration_unit {
            Some(unit) if *data_type == INTERVAL => format.stored_type = DataType::Duration(unit),
            Some(unit) if !stored.is_all_null && self.duration_unit.is_some_and(|other| other != unit) => {
                bail!(
                    TypeMismatch,
                    "column \"{name}\" holds durations in another unit in this file, {unit:?}, than in others: {}",
                    advise_declaration("interval")
                )
            }
            _ => {}
        }
        // The log knows what a file's writer did not annotate: an instant, or a UUID.
        match (&mut format.stored_type, data_type) {
            _ if self.type_source != TypeSource::Log => {}
            (DataType::Timestamp(_, stored_zone), DataType::Timestamp(_, zone)) => {
                stored_zone.clone_from(zone)
            }
            (DataType::BinaryView, DataType::Utf8View)
                if format.physical_type == PhysicalType::FixedByteArray(16) =>
            {
                format.stored_type = DataType::Utf8View
            }
            _ => {}
        }
        let is_declared = matches!(self.type_source, TypeSource::Declaration | TypeSource::Log);
        let is_readable =
            is_convertible(&format, data_type) || is_declared && is_exact_declaration(&format, data_type);
        if is_readable && !self.needs_stored_type(stored) {
            return Ok(Placement::Stored(index, format));
        }
        if stored.is_all_null {
            return Ok(Placement::Constant(Scalar::Null));
        }
        bail!(
            TypeMismatch,
            "column \"{name}\" has type {} in this file, but {} in the table",
            describe_type(&format.stored_type),
            describe_type(data_type)
        )
    }

    /// If the sample has no values, returns whether converting those of `stored` could change an answer, such as a quotient.
    pub(crate) fn needs_stored_type(&self, stored: &FileColumn) -> bool {
        let (true, false, Ok((_, format))) = (self.has_null_sample, stored.is_all_null, &stored.storage)
        else {
            return false;
        };
        get_engine_type(&format.stored_type).is_ok_and(|stored_type| {
            let types = [&stored_type, &self.data_type];
            stored_type != self.data_type
                && types.into_iter().all(plimsoll_expr::is_number)
                && !types.into_iter().all(DataType::is_integer)
                && (self.has_arbitrary_type
                    || merge_types(&self.data_type, &stored_type)
                        .is_some_and(|merged| merged != self.data_type))
        })
    }

    fn locate_range<'a>(&self, index: &'a RangeIndex) -> Result<Placement<'a>> {
        let Self { name, data_type, .. } = self;
        match index {
            RangeIndex { matches_row_count: true, .. } if plimsoll_expr::is_number(data_type) => {
                Ok(Placement::Range(index))
            }
            // Every frame has a default index, which is no data.
            RangeIndex { is_named: false, .. } => Ok(Placement::Constant(Scalar::Null)),
            RangeIndex { matches_row_count: true, .. } => bail!(
                TypeMismatch,
                "column \"{name}\" is a pandas index of integers in this file, but has type {} in the table",
                format_type(data_type)
            ),
            RangeIndex { matches_row_count: false, .. } => bail!(
                InvalidData,
                "column \"{name}\" is a pandas index whose range does not match the file's rows: write the file with index=True"
            ),
        }
    }
}

impl TableDefinition {
    /// Returns the definition of a table whose columns are all known.
    pub(crate) fn new(url: &str, columns: Vec<TableColumn>) -> Self {
        Self { url: url.into(), columns, time_zone: "UTC".into(), may_lack_columns: false }
    }

    pub(crate) fn build_schema(&self) -> Schema {
        let fields =
            self.columns.iter().map(|column| Field::new(&column.name, column.data_type.clone(), true));
        Schema::new(Vec::from_iter(fields))
    }

    pub(crate) fn has_sql_name(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.name == name || column.other_names.contains(name))
    }

    /// Fails if the file, or its path, has a column that the table lacks. Unless `needs_all_columns`, only one that
    /// SQL would call by one of `needed_names` counts.
    pub(crate) fn check_no_other_column(
        &self,
        file: &File,
        footer: &Footer,
        needed_names: &HashSet<String>,
        needs_all_columns: bool,
    ) -> Result<()> {
        let is_known = |name: &str| {
            let is_partition_key = file.partition.iter().any(|(key, _)| key == name);
            let is_stored = |name: &str| footer.list_column_names().any(|stored_name| stored_name == name);
            self.columns.iter().any(|column| column.name == name)
                || self.columns.iter().any(|column| {
                    column.id.matches_name(name) && (is_partition_key || !is_stored(&column.name))
                })
        };
        let is_missed = |name: &&str| {
            let is_needed = || list_sql_names(name).iter().any(|name| needed_names.contains(name));
            (needs_all_columns || !needed_names.is_empty() && is_needed()) && !is_known(name)
        };
        file.list_column_names(footer)
            .find(is_missed)
            .map_or(Ok(()), |name| Err(build_sample_error(file, name)))
    }
}

pub(crate) fn build_sample_error(file: &File, name: &str) -> plimsoll_protocol::Error {
    error!(
        TypeMismatch,
        "{} has a column \"{name}\" that the sampled files lack, and the query could depend on it: \
         declare the table's columns in CREATE EXTERNAL TABLE",
        file.url
    )
}
