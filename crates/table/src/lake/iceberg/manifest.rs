//! Reduces a manifest to its live files.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH;
use iceberg::spec::{PartitionSpecRef, PrimitiveLiteral, TableMetadata, Transform, Type};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::prune::Domain;
use plimsoll_storage::{FileEntry, name_file};

use super::TableContext;
use super::manifest_entry::{Record, decode_value, visit_entries};
use super::manifest_list::ManifestFile;
use super::schema::{convert_primitive, widen_primitive};
use crate::file::Origin;
use crate::lake::equality_deletes::DeleteKey;
use crate::lake::files::split_url;
use crate::lake::run_blocking;
use crate::partition::{Partition, format_partition_value};
use crate::record::build_domain;
use crate::{Deletion, FileGroup, FileRecord, FileStatistics, MetadataStorage};

const DELETED_STATUS: i64 = 2;
/// The values of a file's `content`.
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;
const EQUALITY_DELETES: i64 = 2;

/// A partition spec's id, and the values of its fields.
pub type PartitionKey = (i32, Vec<Scalar>);

#[derive(Default)]
pub struct ManifestFiles {
    pub data_groups: Vec<DataGroup>,
    pub delete_files: Vec<DeleteFile>,
}

pub struct DataGroup {
    /// Its files have no deletions.
    pub group: Arc<FileGroup>,
    pub partition_key: PartitionKey,
    /// By file, its path as delete files spell it, and its data sequence number.
    pub references: Vec<(Arc<str>, i64)>,
}

pub struct DeleteFile {
    pub url: Arc<str>,
    pub entry: FileEntry,
    pub partition_key: PartitionKey,
    pub sequence_number: i64,
    pub kind: DeleteKind,
}

pub enum DeleteKind {
    Vector {
        data_path: String,
        deletion: Deletion,
    },
    /// It has the bounds of the paths that the file names, if they are known.
    Positions(Option<RangeInclusive<String>>),
    Equality(DeleteKey),
}

pub(super) struct ManifestReader {
    table: Arc<TableContext>,
    manifest: ManifestFile,
    spec: PartitionSpecRef,
    /// By field of `spec`, unless its transform is unknown, or no schema has its source any more.
    source_types: Vec<Option<Type>>,
}

impl ManifestReader {
    pub fn new(table: Arc<TableContext>, metadata: &TableMetadata, manifest: ManifestFile) -> Result<Self> {
        let Some(spec) = metadata.partition_spec_by_id(manifest.partition_spec_id).cloned() else {
            bail!(
                DataCorrupted,
                "Iceberg table {} lacks partition spec {}",
                table.url,
                manifest.partition_spec_id
            )
        };
        let source_types = spec.fields().iter().map(|field| {
            // A replacement of the table may have given the id another type.
            let source = table.schema.find_field(field.source_id).map(|(source, _)| source).or_else(|| {
                metadata
                    .schemas_iter()
                    .find_map(|schema| schema.field_by_id(field.source_id))
                    .map(AsRef::as_ref)
            });
            source
                .filter(|_| field.transform != Transform::Unknown)
                .map(|source| Type::clone(&source.field_type))
        });
        Ok(Self { source_types: source_types.collect(), table, manifest, spec })
    }

    pub async fn read_files(self, storage: &MetadataStorage) -> Result<ManifestFiles> {
        if self.manifest.is_encrypted {
            bail!(Unsupported, "Iceberg table {} uses encryption, which is not supported", self.table.url);
        }
        let (url, bytes) = self.table.read_file(storage, &self.manifest.manifest_path).await?;
        run_blocking(move || self.convert_entries(&bytes).map_err(|error| name_file(&url, error))).await
    }

    fn convert_entries(&self, bytes: &[u8]) -> Result<ManifestFiles> {
        let (mut files, mut file_count) = (ManifestFiles::default(), 0);
        let (mut group_indexes, mut groups) = (HashMap::new(), Vec::new());
        visit_entries(bytes, |entry| {
            if entry.get_integer("status") == Some(DELETED_STATUS) {
                return Ok(());
            }
            let (Some(path), Some(bytes)) =
                (entry.get_text("file_path"), entry.get_size("file_size_in_bytes"))
            else {
                bail!(DataCorrupted, "an entry lacks a path or a size")
            };
            let (content, values) =
                (entry.get_integer("content").unwrap_or(DATA), self.read_partition_values(&entry)?);
            check_format(&entry, path, content)?;
            file_count += 1;
            let url = self.table.resolve_path(path)?;
            let (group_url, name) = split_url(&self.table.url, &url);
            // A later commit, or a table that replaces this one, may reuse the file's name.
            let version = self.table.uuid as i64
                ^ entry.get_integer("snapshot_id").unwrap_or(self.manifest.added_snapshot_id);
            let file = FileEntry { name: name.into(), bytes, version: format!("{version:x}").into() };
            let key_values = values.iter().map(|value| value.as_ref().map_or(Scalar::Null, widen_primitive));
            let partition_key: PartitionKey = (self.spec.spec_id(), key_values.collect());
            let sequence_number =
                entry.get_integer("sequence_number").unwrap_or(self.manifest.sequence_number);
            if content != DATA {
                let url = Arc::from(url);
                let kind = self.classify_delete_file(&entry, content, &url)?;
                files.delete_files.push(DeleteFile {
                    url,
                    entry: file,
                    partition_key,
                    sequence_number,
                    kind,
                });
                return Ok(());
            }
            let index =
                *group_indexes.entry((group_url.to_owned(), partition_key)).or_insert_with_key(|key| {
                    groups.push((key.clone(), values, (Vec::new(), Vec::new(), Vec::new())));
                    groups.len() - 1
                });
            groups[index].2.extend([(file, self.build_record(&entry), (path.into(), sequence_number))]);
            Ok(())
        })?;
        // An Avro file that is truncated between two blocks is valid.
        let expected_count = self.manifest.live_file_count.unwrap_or(0);
        if file_count < expected_count {
            bail!(DataCorrupted, "the manifest has {file_count} files instead of {expected_count}");
        }
        for ((url, partition_key), values, (entries, records, references)) in groups {
            let group =
                FileGroup::new(&url, self.build_partition(&values)?, Origin::Logged, entries, records);
            files.data_groups.push(DataGroup { group: group.into(), partition_key, references });
        }
        Ok(files)
    }

    fn read_partition_values(&self, entry: &Record) -> Result<Vec<Option<PrimitiveLiteral>>> {
        let mut values = entry.list_partition_values()?;
        if values.len() != self.source_types.len() {
            bail!(
                DataCorrupted,
                "an entry does not have the fields of partition spec {}",
                self.spec.spec_id()
            );
        }
        // A transform whose result is binary keeps the type of its source.
        for (value, source_type) in values.iter_mut().zip(&self.source_types) {
            if let (Some(PrimitiveLiteral::Binary(bytes)), Some(source_type)) = (&*value, source_type) {
                let decoded = decode_value(bytes, source_type);
                *value = Some(decoded.ok_or_else(|| {
                    error!(DataCorrupted, "a partition value is not of type {source_type}")
                })?);
            }
        }
        Ok(values)
    }

    /// Keeps the values of identity transforms. The bounds of a file's columns imply the others, but for `bucket`.
    fn build_partition(&self, values: &[Option<PrimitiveLiteral>]) -> Result<Partition> {
        let mut partition = Vec::new();
        for (source, value) in self.spec.fields().iter().zip(values) {
            if source.transform == Transform::Identity
                && let Some((field, column)) = self.table.schema.find_field(source.source_id)
            {
                let Some(value) = value
                    .as_ref()
                    .map_or(Some(Scalar::Null), |value| convert_primitive(value, &field.field_type))
                else {
                    bail!(
                        Unsupported,
                        "partition column \"{}\" has nanoseconds, which are not supported",
                        field.name
                    )
                };
                partition.push((
                    column.id.format_partition_key(),
                    format_partition_value(value, &column.data_type)?,
                ));
            }
        }
        Ok(partition.into())
    }

    fn build_record(&self, entry: &Record) -> FileRecord {
        let all_bounds = ["lower_bounds", "upper_bounds"].map(|name| entry.collect_bounds(name));
        let [null_counts, nan_counts] =
            ["null_value_counts", "nan_value_counts"].map(|name| entry.collect_counts(name));
        let row_count = entry.get_size("record_count");
        // pyiceberg's bounds leave out each row group that has a string of over 4 KiB.
        let has_string_bounds = entry.get_items("split_offsets").len() <= 1;
        let domains = self.table.schema.iterate_fields().map(|field| {
            let field_type = &*field.field_type;
            if !field_type.is_primitive() {
                return Domain::UNKNOWN;
            }
            let [min, max] = all_bounds.each_ref().map(|bounds| {
                convert_primitive(&decode_value(bounds.get(&field.id)?, field_type)?, field_type)
            });
            // The bounds leave out NaN, which is the greatest value. Old writers could make it the lower bound.
            let mut bounds = min
                .filter(|min| !matches!(min, Scalar::Float(bits) if f64::from_bits(*bits).is_nan()))
                .zip(max)
                .filter(|(min, _)| has_string_bounds || !matches!(min, Scalar::Text(_) | Scalar::Binary(_)));
            if let Some((_, Scalar::Float(max))) = &mut bounds
                && nan_counts.get(&field.id) != Some(&0)
            {
                *max = f64::NAN.to_bits();
            }
            build_domain(bounds, null_counts.get(&field.id).copied(), row_count)
        });
        FileRecord { row_count, statistics: FileStatistics::new(domains), ..Default::default() }
    }

    fn classify_delete_file(&self, entry: &Record, content: i64, url: &Arc<str>) -> Result<DeleteKind> {
        if content == EQUALITY_DELETES {
            let Some(mut field_ids) = entry.list_field_ids("equality_ids").filter(|ids| !ids.is_empty())
            else {
                bail!(DataCorrupted, "{url} has no equality_ids")
            };
            field_ids.sort_unstable();
            field_ids.dedup();
            return Ok(DeleteKind::Equality(DeleteKey {
                field_ids,
                is_partitioned: !self.spec.is_unpartitioned(),
            }));
        }
        let data_path = entry.get_text("referenced_data_file").map(String::from);
        if read_file_format(entry) == "PUFFIN" {
            let (Some(data_path), Some(start), Some(bytes)) =
                (data_path, entry.get_size("content_offset"), entry.get_size("content_size_in_bytes"))
            else {
                bail!(DataCorrupted, "a deletion vector in {url} lacks its data file, offset or size")
            };
            let deletion = Deletion::Vector { url: url.clone(), byte_range: start..start + bytes };
            return Ok(DeleteKind::Vector { data_path, deletion });
        }
        let [min, max] = ["lower_bounds", "upper_bounds"].map(|name| {
            let bounds = entry.collect_bounds(name);
            data_path
                .clone()
                .or_else(|| String::from_utf8(bounds.get(&RESERVED_FIELD_ID_DELETE_FILE_PATH)?.to_vec()).ok())
        });
        Ok(DeleteKind::Positions(min.zip(max).map(|(min, max)| min..=max)))
    }
}

fn read_file_format(entry: &Record) -> String {
    entry.get_text("file_format").unwrap_or_default().to_ascii_uppercase()
}

fn check_format(entry: &Record, path: &str, content: i64) -> Result<()> {
    match (&*read_file_format(entry), content) {
        _ if entry.has_bytes("key_metadata") => {
            bail!(Unsupported, "{path} uses encryption, which is not supported")
        }
        ("PARQUET", DATA..=EQUALITY_DELETES) | ("PUFFIN", POSITION_DELETES) => Ok(()),
        ("PARQUET", _) => bail!(Unsupported, "{path} has the content type {content}, which is not supported"),
        (format, _) => {
            bail!(Unsupported, "{path} has the file format {format}, and only Parquet is supported")
        }
    }
}
