//! Infers partition columns from the names of the directories that hold rows.

use std::collections::HashSet;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::Footer;

use super::names::is_staged_value;
use super::sample::{SampleLimits, SampledFile, visit_sample};
use super::tree::Directory;
use crate::MetadataStorage;
use crate::column::{TableColumn, TypeSource, is_same_name};
use crate::partition::{
    NULL_LITERAL, Partition, infer_value_type, is_non_finite, is_printed_form, list_equal_spellings,
};

struct Key<'a> {
    spellings: Vec<&'a str>,
    values: Vec<&'a str>,
    /// The type of `values`, unless further values can make it narrower.
    data_type: Option<DataType>,
}

#[derive(Default)]
struct Keys<'a>(Vec<Key<'a>>);

/// Returns whether `value` says anything about its key's type.
fn is_evidence(value: &&str) -> bool {
    *value != NULL_LITERAL && !is_staged_value(value)
}

impl Key<'_> {
    fn accepts_value(&self, value: &str) -> bool {
        self.data_type.as_ref().is_some_and(|data_type| is_printed_form(value, data_type))
    }
}

impl<'a> Keys<'a> {
    fn find_index(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|key| is_same_name(key.spellings[0], name))
    }

    fn add_partition(&mut self, partition: &'a Partition) {
        for (name, value) in partition.iter() {
            let index = self.find_index(name).unwrap_or_else(|| {
                self.0.push(Key { spellings: Vec::new(), values: Vec::new(), data_type: None });
                self.0.len() - 1
            });
            let key = &mut self.0[index];
            if !key.spellings.contains(&name.as_str()) {
                key.spellings.push(name);
            }
            if let Some(value) = value.as_deref().filter(is_evidence) {
                key.values.push(value);
                if !key.accepts_value(value) && !key.values.iter().all(|value| is_non_finite(value)) {
                    key.data_type = Some(infer_value_type(&key.values));
                }
            }
        }
    }

    /// Returns whether the last entry of `partition` would add a key, or change one's type.
    fn is_changed_by(&self, partition: &Partition) -> bool {
        partition.last().is_some_and(|(name, value)| {
            self.find_index(name).is_none_or(|index| {
                value
                    .as_deref()
                    .is_some_and(|value| !self.0[index].accepts_value(value) && is_evidence(&value))
            })
        })
    }
}

/// Uses the sampled files, and each directory whose name is known. It is searched for a row if its name matters.
pub async fn infer_partition_columns(
    storage: &MetadataStorage,
    root: &Arc<Directory>,
    sample: &[SampledFile],
) -> Result<Vec<TableColumn>> {
    let mut keys = Keys::default();
    let has_no_rows = sample.iter().all(|(_, footer)| footer.row_groups.is_empty());
    for (file, _) in sample.iter().filter(|(_, footer)| has_no_rows || !footer.row_groups.is_empty()) {
        keys.add_partition(&file.partition);
    }
    let mut candidates = Vec::new();
    collect_known_directories(root, &mut candidates);
    // A change of type can make a name matter that did not before, so the search then starts again.
    let mut index = 0;
    while let Some(&directory) = candidates.get(index) {
        if !keys.is_changed_by(&directory.partition) {
            index += 1;
        } else if has_rows(storage, candidates.remove(index)).await? {
            keys.add_partition(&directory.partition);
            index = 0;
        }
    }
    // The directories that are left fit their keys' types, but two values may be equal in that type.
    for index in 0..keys.0.len() {
        let (key, name) = (&keys.0[index], keys.0[index].spellings[0]);
        let texts = candidates.iter().filter_map(|directory| find_last_value(&directory.partition, name));
        let groups =
            list_equal_spellings(texts.chain(key.values.iter().copied()), &infer_value_type(&key.values));
        let equal_texts = HashSet::<_>::from_iter(groups.into_iter().flatten());
        for &directory in &candidates {
            if let Some(text) =
                find_last_value(&directory.partition, name).filter(|text| equal_texts.contains(text))
                && has_rows(storage, directory).await?
            {
                keys.0[index].values.push(text);
            }
        }
    }
    let build_column = |key: &Key| {
        TableColumn::from_spellings(&key.spellings, infer_value_type(&key.values), TypeSource::Partitions)
    };
    Ok(keys.0.iter().map(build_column).collect())
}

fn find_last_value<'a>(partition: &'a Partition, name: &str) -> Option<&'a str> {
    partition.last().filter(|(key, _)| is_same_name(key, name))?.1.as_deref().filter(is_evidence)
}

/// Fails if inference has missed that two of `directories` would get the same value from different names.
pub fn check_distinct_values(columns: &[TableColumn], directories: &[Arc<Directory>]) -> Result<()> {
    for column in columns.iter().filter(|column| column.type_source == TypeSource::Partitions) {
        let filled = directories.iter().filter(|directory| !directory.get_contents().group.files.is_empty());
        let entries = filled.flat_map(|directory| directory.partition.iter());
        let texts =
            entries.filter(|(key, _)| column.id.matches_name(key)).filter_map(|(_, text)| text.as_deref());
        let texts = texts.filter(|text| is_printed_form(text, &column.data_type));
        if let Some(texts) = list_equal_spellings(texts, &column.data_type).into_iter().min() {
            bail!(
                TypeMismatch,
                "the partition values \"{}\" and \"{}\" of {} are equal in the type of the sampled ones: declare the \
                 type of column \"{}\" in CREATE EXTERNAL TABLE",
                texts[0],
                texts[1],
                directories[0].url,
                column.name
            );
        }
    }
    Ok(())
}

fn collect_known_directories<'a>(parent: &'a Directory, directories: &mut Vec<&'a Arc<Directory>>) {
    for directory in parent.get_known_directories() {
        directories.push(directory);
        collect_known_directories(directory, directories);
    }
}

async fn has_rows(storage: &MetadataStorage, directory: &Arc<Directory>) -> Result<bool> {
    let mut is_found = false;
    for limits in [SampleLimits::DEFAULT, SampleLimits::ALL_FILES] {
        let search_file = |_, footer: Arc<Footer>| {
            is_found = !footer.row_groups.is_empty();
            Ok(if is_found { Break(()) } else { Continue(()) })
        };
        if !visit_sample(storage, directory, limits, search_file).await?.exceeds_limits || is_found {
            break;
        }
    }
    Ok(is_found)
}
