//! Infers a table's columns from a sample of its files, and combines them with the declared ones.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::PhysicalType;
use plimsoll_scan::FileColumn;
use plimsoll_scan::types::{get_engine_type, merge_types};

use super::Declaration;
use super::sample::SampledFile;
use crate::column::{
    FieldId, INTERVAL, PartitionRole, TableColumn, TableDefinition, TypeSource, is_same_name,
};
use crate::nested::has_nested_duration;
use crate::partition::{compare_stored_values, find_partition_text};

/// The columns are the declared ones, if those are a complete list. Otherwise they are the files' columns and then
/// the partition columns `keys`, each with its declared type if it has one.
pub fn build_definition(
    url: &str,
    sample: &[SampledFile],
    is_sample_partial: bool,
    keys: Vec<TableColumn>,
    declaration: &Declaration,
) -> Result<TableDefinition> {
    let convert_field = |field: &Field| {
        Ok(TableColumn::new(
            FieldId::Name(field.name().clone()),
            field.name(),
            get_engine_type(field.data_type())?,
        ))
    };
    let mut columns: Vec<_> = declaration.columns.iter().map(convert_field).collect::<Result<_>>()?;
    let is_key = |column: &TableColumn| keys.iter().any(|key| is_same_name(&key.name, &column.name));
    let is_inferred = !declaration.has_column_list.unwrap_or_else(|| !columns.iter().all(is_key));
    if is_inferred {
        let declared = std::mem::replace(&mut columns, infer_file_columns(sample));
        merge_columns(&mut columns, keys, |column, key| {
            key.other_names.iter().chain([&key.name]).for_each(|name| column.add_spelling(name))
        });
        merge_columns(&mut columns, declared, |column, declared| *column = declared);
    }
    let stored_columns =
        sample.iter().flat_map(|(_, footer)| &footer.columns).filter(|stored| !stored.is_all_null);
    let nested_durations =
        Vec::from_iter(stored_columns.clone().filter(|stored| has_nested_duration(stored)));
    let duration_units: HashMap<_, _> = stored_columns
        .filter_map(|stored| stored.duration_unit.map(|unit| (stored.name.to_lowercase(), unit)))
        .collect();
    // Sessions in different zones can share the scans of other tables.
    let has_instants =
        columns.iter().any(|column| matches!(column.data_type, DataType::Timestamp(_, Some(_))));
    let time_zone = if has_instants { &declaration.time_zone } else { "UTC" };
    for column in &mut columns {
        column.duration_unit = duration_units.get(&column.name.to_lowercase()).copied();
        for stored in &nested_durations {
            if column.id.matches_name(&stored.name) {
                column.adopt_duration_units(stored);
            }
        }
        let roles = sample.iter().filter_map(|file| find_partition_role(column, file, time_zone));
        column.partition_role = roles.max().unwrap_or(PartitionRole::Source);
    }
    Ok(TableDefinition {
        url: url.into(),
        columns,
        time_zone: time_zone.into(),
        may_lack_columns: is_inferred && is_sample_partial,
    })
}

/// Appends each of `additions` to `columns`, or passes it to `merge` with the column of the same name.
fn merge_columns(
    columns: &mut Vec<TableColumn>,
    additions: Vec<TableColumn>,
    merge: fn(&mut TableColumn, TableColumn),
) {
    for addition in additions {
        match columns.iter_mut().find(|column| is_same_name(&column.name, &addition.name)) {
            Some(column) => merge(column, addition),
            None => columns.push(addition),
        }
    }
}

/// Returns `None` unless the file stores values of `column`, and its partition has one too.
fn find_partition_role(
    column: &TableColumn,
    (file, footer): &SampledFile,
    time_zone: &str,
) -> Option<PartitionRole> {
    let text = find_partition_text(&file.partition, column).ok()??;
    let stored = column.find_stored_column(footer).ok()?.filter(|stored| !stored.is_all_null)?;
    let is_duplicate = compare_stored_values(stored, text, time_zone) == Some(true);
    Some(if is_duplicate { PartitionRole::Duplicate } else { PartitionRole::Label })
}

/// One column of the table, as each sampled file has it.
struct Occurrences<'a> {
    /// The first is the column's name.
    spellings: Vec<&'a str>,
    stored: Vec<&'a FileColumn>,
    has_range_index: bool,
}

/// Returns the names of a file's columns, without a range index that has the name of a partition key.
fn list_own_names((file, footer): &SampledFile) -> impl Iterator<Item = &str> {
    footer.list_column_names().enumerate().filter_map(|(index, name)| {
        (index < footer.columns.len() || !file.partition.iter().any(|(key, _)| is_same_name(key, name)))
            .then_some(name)
    })
}

/// Returns columns in order of first appearance.
pub fn infer_file_columns(sample: &[SampledFile]) -> Vec<TableColumn> {
    let mut columns: Vec<Occurrences> = Vec::new();
    let mut indexes_by_name: HashMap<String, Vec<usize>> = HashMap::new();
    let (mut names, mut indexes) = (Vec::new(), Vec::new());
    for file @ (_, footer) in sample {
        if !list_own_names(file).eq(names.iter().copied()) {
            names = list_own_names(file).collect();
            indexes.clear();
            for &name in &names {
                // Names that differ only in case are one column, unless a file has both.
                let candidates = indexes_by_name.entry(name.to_lowercase()).or_default();
                let find_candidate = |is_match: &dyn Fn(&str) -> bool| {
                    candidates.iter().copied().find(|&index| is_match(columns[index].spellings[0]))
                };
                let index = find_candidate(&|known| known == name)
                    .or_else(|| find_candidate(&|known| !names.contains(&known)));
                let index = index.unwrap_or_else(|| {
                    columns.push(Occurrences {
                        spellings: Vec::new(),
                        stored: Vec::new(),
                        has_range_index: false,
                    });
                    candidates.push(columns.len() - 1);
                    columns.len() - 1
                });
                if !columns[index].spellings.contains(&name) {
                    columns[index].spellings.push(name);
                }
                indexes.push(index);
            }
        }
        for (position, &index) in indexes.iter().enumerate() {
            match footer.columns.get(position) {
                Some(stored) => columns[index].stored.push(stored),
                None => columns[index].has_range_index = true,
            }
        }
    }
    let build_column = |occurrences: Occurrences| {
        let name = occurrences.spellings[0];
        let mut scales = sample.iter().map(|(_, footer)| footer.variable_scales.get(name));
        let variable_scale =
            scales.next().flatten().filter(|&first| scales.all(|scale| scale == Some(first))).cloned();
        TableColumn {
            variable_scale,
            ..TableColumn::from_spellings(&occurrences.spellings, occurrences.infer_type(), TypeSource::Files)
        }
    };
    let has_one_spelling = Vec::from_iter(columns.iter().map(|column| column.spellings.len() == 1));
    let mut columns = Vec::from_iter(columns.into_iter().map(build_column));
    // If a file has only one of two columns whose names differ in case, the other must not repeat its values.
    for indexes in indexes_by_name.values().filter(|indexes| indexes.len() > 1) {
        for &index in indexes.iter().filter(|&&index| has_one_spelling[index]) {
            columns[index].id = FieldId::ExactName(columns[index].name.clone());
        }
    }
    columns
}

impl Occurrences<'_> {
    /// A column whose files disagree keeps the first type, so that only the queries that use it fail.
    fn infer_type(&self) -> DataType {
        let has_values = self.has_range_index || self.stored.iter().any(|stored| !stored.is_all_null);
        let stored = self.stored.iter().filter(|stored| !(has_values && stored.is_all_null));
        let mut units = stored.clone().filter_map(|stored| stored.duration_unit);
        if units.next().is_some_and(|first| units.any(|unit| unit != first)) {
            return INTERVAL;
        }
        let mut formats = Vec::from_iter(stored.flat_map(|stored| &stored.storage).map(|(_, format)| format));
        formats.sort_by_key(|format| format.physical_type == PhysicalType::Int96);
        formats.dedup();
        let types = formats.into_iter().filter_map(|format| get_engine_type(&format.stored_type).ok());
        let types = types.chain(self.has_range_index.then_some(DataType::Int64));
        // A planner could replace an unreadable column of type `Null` by a constant, and never scan it.
        types
            .reduce(|merged, next| merge_types(&merged, &next).unwrap_or(merged))
            .unwrap_or(DataType::Utf8View)
    }
}
