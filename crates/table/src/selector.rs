//! Applies one scan to partitions and footers: which row groups it needs, and where its columns are.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::scan::{ColumnFormat, ColumnSource, RowGroup, ScanColumn, ScanSpec};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::block_checksums::select_checksums;
use plimsoll_storage::deletion_vector::hash_file_path;
use plimsoll_storage::name_file;

use crate::column::{NameUsage, PartitionRole, Placement, TableColumn, TableDefinition, TypeSource};
use crate::deletion::count_deleted_rows;
use crate::directory::check_committed_file;
use crate::file::{File, Origin};
use crate::logged_statistics::is_contradicted;
use crate::nested::{FieldColumn, StoredField};
use crate::partition::{Partition, compare_stored_values, find_partition_text, parse_partition_value};
use crate::record::FileStatistics;
use crate::snapshot::TableSnapshot;
use crate::splits::{attach_deleted_rows, divide_row_group};
use plimsoll_scan::prune::{Domain, Pruner, ValueSet};
use plimsoll_scan::types::get_engine_type;
use plimsoll_scan::{ChunkSummary, Conjunct, Footer, RowGroupSummary};

pub struct Selector {
    spec: ScanSpec,
    types: Vec<DataType>,
    conjuncts: Vec<Conjunct>,
    /// It excludes partitions and row groups, and is not applied to rows.
    runtime_predicate: Option<Expr>,
    filter_columns: BTreeSet<usize>,
    definition: Arc<TableDefinition>,
    field_columns: Vec<FieldColumn>,
    /// The index of each of the scan's columns in those of `definition`, which `field_columns` follow.
    column_indexes: Vec<usize>,
    /// The conjunct that last excluded a partition or a row group, or `usize::MAX`.
    last_failed_index: AtomicUsize,
}

pub struct SelectedRowGroup<'a> {
    /// In [`Footer::row_groups`].
    pub index: usize,
    pub row_count: u64,
    /// The rows that are not deleted, of which there is at least one.
    pub live_row_count: u64,
    /// By index in [`ScanSpec::columns`].
    pub columns: Vec<SelectedColumn<'a>>,
    /// The conjuncts that are not proven true.
    conjuncts: Vec<usize>,
    footer: &'a Footer,
}

pub enum SelectedColumn<'a> {
    Constant(Scalar),
    Stored { format: ColumnFormat, chunk: &'a ChunkSummary, domain: Domain },
    Sequence { start: i64, step: i64, domain: Domain },
    Nested { source: ColumnSource, mean_length: f64 },
}

impl SelectedColumn<'_> {
    pub fn get_bounds(&self) -> Option<(&Scalar, &Scalar)> {
        match self {
            Self::Constant(Scalar::Null) | Self::Nested { .. } => None,
            Self::Constant(value) => Some((value, value)),
            Self::Stored { domain, .. } | Self::Sequence { domain, .. } => match &domain.values {
                ValueSet::Between(min, max) => Some((min, max)),
                _ => None,
            },
        }
    }

    fn into_domain(self) -> Domain {
        let mut domain = match self {
            Self::Nested { .. } => return Domain::UNKNOWN,
            Self::Constant(value) => return Domain::from_constant(&value),
            Self::Stored { domain, .. } | Self::Sequence { domain, .. } => domain,
        };
        // Statistics leave out NaN, which is the greatest value.
        if let ValueSet::Between(_, Scalar::Float(max)) = &mut domain.values {
            *max = f64::NAN.to_bits();
        }
        domain
    }
}

impl Selector {
    pub fn new(
        spec: &ScanSpec,
        runtime_predicate: Option<Expr>,
        definition: Arc<TableDefinition>,
    ) -> Result<Self> {
        let conjuncts = Conjunct::split_filter(spec)?;
        let mut filter_columns =
            BTreeSet::from_iter(conjuncts.iter().flat_map(|conjunct| conjunct.columns.clone()));
        runtime_predicate
            .iter()
            .for_each(|expr| expr.visit_columns(&mut |index| _ = filter_columns.insert(index)));
        let types = spec.columns.iter().map(|column| column.data_type.clone()).collect();
        let has_fields = spec.columns.iter().any(|column| column.name.contains('.'));
        let field_columns = if has_fields { definition.list_field_columns() } else { Vec::new() };
        let field_names =
            field_columns.iter().map(|field| &field.column.name).zip(definition.columns.len()..);
        let indexes_by_name: HashMap<_, _> =
            field_names.chain(definition.columns.iter().map(|column| &column.name).zip(0..)).collect();
        let find_index = |ScanColumn { name, .. }: &ScanColumn| {
            indexes_by_name
                .get(name)
                .copied()
                .ok_or_else(|| error!(Internal, "the table has no column \"{name}\""))
        };
        let column_indexes = spec.columns.iter().map(find_index).collect::<Result<_>>()?;
        Ok(Self {
            spec: spec.clone(),
            types,
            conjuncts,
            runtime_predicate,
            filter_columns,
            definition,
            field_columns,
            column_indexes,
            last_failed_index: usize::MAX.into(),
        })
    }

    fn get_column(&self, index: usize) -> &TableColumn {
        self.get_table_column(self.column_indexes[index])
    }

    fn get_table_column(&self, table_index: usize) -> &TableColumn {
        self.get_field_column(table_index)
            .map_or_else(|| &self.definition.columns[table_index], |field| &field.column)
    }

    fn get_field_column(&self, table_index: usize) -> Option<&FieldColumn> {
        self.field_columns.get(table_index.checked_sub(self.definition.columns.len())?)
    }

    /// Returns whether the scan has each of the definition's columns, and so may stand for `*`.
    pub fn reads_all_columns(&self) -> bool {
        let column_count = self.definition.columns.len();
        self.column_indexes.iter().filter(|&&index| index < column_count).count() == column_count
    }

    /// Returns the indexes of the structs whose types `usage` expands, and of which the scan has each field. For a
    /// partial wildcard, any field suffices.
    pub fn list_expanded_structs(&self, usage: &NameUsage) -> Vec<usize> {
        let has_expanded_type = |&index: &usize| {
            let sql_type = SqlType::from_arrow(&self.get_table_column(index).data_type);
            sql_type.is_ok_and(|sql_type| {
                matches!(sql_type.split_dimensions().0, SqlType::Struct(fields)
                    if usage.expanded_structs.contains(&Vec::from_iter(fields.iter().map(|(name, _)| name.clone()))))
            })
        };
        let (mut read_indexes, mut expanded) =
            (BTreeSet::from_iter(self.column_indexes.iter().copied()), Vec::new());
        let mut end = self.definition.columns.len() + self.field_columns.len();
        // A struct's fields follow it, and are adjacent.
        for fields in self.field_columns.chunk_by(|left, right| left.parent_index == right.parent_index).rev()
        {
            let read_count = read_indexes.range(end - fields.len()..end).count();
            if read_count == fields.len() || usage.has_partial_wildcard && read_count > 0 {
                read_indexes.insert(fields[0].parent_index);
                expanded.extend(Some(fields[0].parent_index).filter(has_expanded_type));
            }
            end -= fields.len();
        }
        expanded
    }

    /// Fails if the file gives the struct at `table_index` a field that inference has missed.
    pub fn check_no_other_field(&self, table_index: usize, footer: &Footer) -> Result<()> {
        let start = self.field_columns.partition_point(|field| field.parent_index < table_index);
        let fields = self.field_columns[start..].iter().take_while(|field| field.parent_index == table_index);
        let (parent, mut found_count) = (self.find_stored_column(table_index, footer)?, 0);
        for field in fields {
            found_count += usize::from(field.find_in_parent(parent)?.value.is_some());
        }
        match self.field_columns[start].find_struct(parent)?.1 {
            Some(group) => self.get_table_column(table_index).check_field_count(group, found_count),
            None => Ok(()),
        }
    }

    fn find_stored_column<'a>(&self, table_index: usize, footer: &'a Footer) -> Result<StoredField<'a>> {
        match self.get_field_column(table_index) {
            Some(field) => field.find_in_parent(self.find_stored_column(field.parent_index, footer)?),
            None => Ok(StoredField {
                array: None,
                value: self.definition.columns[table_index].find_stored_column(footer)?,
            }),
        }
    }

    /// Only Iceberg partitions by a struct's field. Elsewhere, a key with a field's name belongs to another column.
    fn find_partition_value<'a>(
        &self,
        index: usize,
        partition: &'a Partition,
    ) -> Result<Option<Option<&'a str>>> {
        match self.get_field_column(self.column_indexes[index]) {
            Some(field) if field.is_repeated || field.column.partition_role == PartitionRole::Source => {
                Ok(None)
            }
            _ => find_partition_text(partition, self.get_column(index)),
        }
    }

    /// Returns whether the values of `partition` allow a matching row. An invalid value allows any, so that it fails
    /// the scan only if the partition has rows.
    pub fn select_partition(&self, partition: &Partition) -> bool {
        let mut domains = vec![Domain::UNKNOWN; self.spec.columns.len()];
        for &index in &self.filter_columns {
            let column = self.get_column(index);
            if let Ok(Some(text)) = self.find_partition_value(index, partition)
                && let Ok(value) = parse_partition_value(text, column, &self.definition.time_zone)
            {
                domains[index] = match column.partition_role {
                    PartitionRole::Source => Domain::from_constant(&value),
                    PartitionRole::Fallback if value != Scalar::Null => {
                        Domain { may_be_null: true, ..Domain::from_constant(&value) }
                    }
                    _ => Domain::UNKNOWN,
                };
            }
        }
        self.list_unproven_conjuncts(&domains).is_some()
    }

    /// Returns `snapshot` without the files whose recorded statistics allow no matching row.
    pub fn prune_files(&self, snapshot: &TableSnapshot) -> TableSnapshot {
        if self.filter_columns.is_empty() {
            return snapshot.clone();
        }
        let mut domains = vec![Domain::UNKNOWN; self.spec.columns.len()];
        snapshot.prune_files(&mut |statistics| {
            for &index in &self.filter_columns {
                if let Some(statistics_index) = self.get_column(index).statistics_index {
                    domains[index] = statistics.get_domain(statistics_index);
                }
            }
            let pruner = Pruner { types: &self.types, domains: &domains };
            let mut predicates =
                self.conjuncts.iter().map(|conjunct| &conjunct.expr).chain(&self.runtime_predicate);
            predicates.all(|predicate| pruner.bound_predicate(predicate).may_be_true)
        })
    }

    /// Returns whether `footer` shows that the file's logged `statistics` are wrong for a column of the filter.
    pub fn contradicts_statistics(&self, file: &File, footer: &Footer, statistics: &FileStatistics) -> bool {
        self.filter_columns.iter().any(|&index| {
            let (Some(statistics_index), Ok(placement)) =
                (self.get_column(index).statistics_index, self.place_column(index, file, footer))
            else {
                return false;
            };
            let logged = statistics.get_domain(statistics_index);
            footer.row_groups.iter().any(|row_group| {
                let column = select_column(&self.spec.columns[index], &placement, row_group);
                let has_null = match &column {
                    SelectedColumn::Stored { chunk, .. } => chunk.null_count > Some(0),
                    column => matches!(column, SelectedColumn::Constant(Scalar::Null)),
                };
                is_contradicted(&logged, &column.into_domain(), has_null)
            })
        })
    }

    fn place_column<'a>(&self, index: usize, file: &File, footer: &'a Footer) -> Result<Placement<'a>> {
        let (column, time_zone) = (self.get_column(index), &self.definition.time_zone);
        match column.type_source {
            TypeSource::FileHash => {
                return Ok(Placement::Constant(Scalar::Integer(hash_file_path(&file.url).into())));
            }
            TypeSource::RowPosition => return Ok(Placement::RowPosition),
            _ => {}
        }
        let stored = self.find_stored_column(self.column_indexes[index], footer)?;
        if let Some(text) = self.find_partition_value(index, &file.partition)? {
            let has_partition_value = match stored.value {
                None => true,
                Some(_) if file.origin == Origin::Logged => column.partition_role == PartitionRole::Source,
                // NULLs are a placeholder only if the other files repeat the value of their partition.
                Some(stored) if stored.is_all_null => column.partition_role != PartitionRole::Label,
                Some(stored) => match (compare_stored_values(stored, text, time_zone), column.partition_role)
                {
                    (Some(false), PartitionRole::Source) => bail!(
                        TypeMismatch,
                        "the file stores other values of column \"{}\" than its partition's name, which defines that \
                         column in the sampled files: move the rows, or give the directories another key",
                        column.name
                    ),
                    (is_equal, role) => is_equal.unwrap_or(role == PartitionRole::Source),
                },
            };
            if has_partition_value {
                return parse_partition_value(text, column, time_zone).map(Placement::Constant);
            }
        }
        if file.origin == Origin::Logged && !file.partition.is_empty() && stored.array.is_none() {
            column.check_partition_fields(stored.value, &file.partition)?;
        }
        match self.get_field_column(self.column_indexes[index]) {
            Some(field) => field.locate_values(stored),
            None => column.locate_values(footer, stored.value),
        }
    }

    /// Returns `None` if no row can match.
    fn list_unproven_conjuncts(&self, domains: &[Domain]) -> Option<Vec<usize>> {
        let pruner = Pruner { types: &self.types, domains };
        if self.runtime_predicate.as_ref().is_some_and(|expr| !pruner.bound_predicate(expr).may_be_true) {
            return None;
        }
        let mut unproven = Vec::new();
        for (index, conjunct) in self.conjuncts.iter().enumerate() {
            match pruner.bound_conjunct(conjunct) {
                outcomes if !outcomes.may_be_true => {
                    self.last_failed_index.store(index, Relaxed);
                    return None;
                }
                outcomes if !outcomes.is_always_true() => unproven.push(index),
                _ => {}
            }
        }
        Some(unproven)
    }

    pub fn select_row_groups<'a>(
        &self,
        file: &File,
        footer: &'a Footer,
    ) -> Result<Vec<SelectedRowGroup<'a>>> {
        self.select_row_groups_within(file, footer, 0..footer.row_groups.len())
    }

    /// Like [`Self::select_row_groups`], among those at `indexes`.
    pub(crate) fn select_row_groups_within<'a>(
        &self,
        file: &File,
        footer: &'a Footer,
        indexes: Range<usize>,
    ) -> Result<Vec<SelectedRowGroup<'a>>> {
        if footer.row_groups.is_empty() {
            return Ok(Vec::new());
        }
        // A location that names one file reads it.
        if file.origin == Origin::External && *file.url != self.definition.url {
            check_committed_file(file, footer)?;
        }
        let placements = (0..self.spec.columns.len()).map(|index| self.place_column(index, file, footer));
        let placements =
            placements.collect::<Result<Vec<_>>>().map_err(|error| name_file(&file.url, error))?;
        let mut domains = vec![Domain::UNKNOWN; placements.len()];
        let select_row_group = |(row_group_index, row_group): (usize, &'a RowGroupSummary)| {
            let select =
                |index: usize| select_column(&self.spec.columns[index], &placements[index], row_group);
            // Neighbouring row groups tend to fail the same conjunct, whose columns are then the only ones visited.
            if let Some(conjunct) = self.conjuncts.get(self.last_failed_index.load(Relaxed)) {
                conjunct.columns.iter().for_each(|&index| domains[index] = select(index).into_domain());
                if !(Pruner { types: &self.types, domains: &domains }).bound_conjunct(conjunct).may_be_true {
                    return None;
                }
            }
            for &index in &self.filter_columns {
                domains[index] = select(index).into_domain();
            }
            let conjuncts = self.list_unproven_conjuncts(&domains)?;
            let positions = row_group.first_row_position
                ..row_group.first_row_position.saturating_add(row_group.row_count);
            let deleted_count =
                file.deleted_rows.as_ref().map_or(0, |rows| count_deleted_rows(rows, positions));
            let live_row_count = Some(row_group.row_count - deleted_count).filter(|&count| count > 0)?;
            let columns = (0..placements.len()).map(select).collect();
            Some(SelectedRowGroup {
                index: row_group_index,
                row_count: row_group.row_count,
                live_row_count,
                columns,
                conjuncts,
                footer,
            })
        };
        Ok(indexes.map(|index| (index, &footer.row_groups[index])).filter_map(select_row_group).collect())
    }

    /// Returns whether a worker reads the column, which it does not if only proven conjuncts use it.
    fn is_column_needed(&self, row_group: &SelectedRowGroup, index: usize) -> bool {
        self.spec.output.contains(&index)
            || row_group.conjuncts.iter().any(|&conjunct| self.conjuncts[conjunct].columns.contains(&index))
    }

    /// Returns the row group, or the parts of a large one.
    pub fn describe_row_group(&self, file: &File, row_group: &SelectedRowGroup) -> Vec<RowGroup> {
        let describe_column = |(index, column): (usize, &SelectedColumn)| match column {
            _ if !self.is_column_needed(row_group, index) => ColumnSource::Constant(Scalar::Null),
            SelectedColumn::Constant(value) => ColumnSource::Constant(value.clone()),
            SelectedColumn::Nested { source, .. } => source.clone(),
            &SelectedColumn::Sequence { start, step, .. } => ColumnSource::Sequence { start, step },
            SelectedColumn::Stored { format, chunk, .. } => {
                ColumnSource::Chunk(chunk.describe_chunk(format, &self.types[index]))
            }
        };
        let columns = Vec::from_iter(row_group.columns.iter().enumerate().map(describe_column));
        let has_equal_rows = row_group.conjuncts.is_empty()
            && columns.iter().all(|column| matches!(column, ColumnSource::Constant(_)));
        let needs_one_row = has_equal_rows && self.spec.ignores_duplicates;
        let mut described = RowGroup {
            url: file.url.clone(),
            version: row_group.footer.version.clone(),
            rows: 0..if needs_one_row { 1 } else { row_group.row_count },
            columns,
            conjuncts: row_group.conjuncts.clone(),
            checksums: None,
            deleted_rows: None,
        };
        let ranges = described.list_chunks().map(|chunk| chunk.byte_range.clone());
        let range = ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        described.checksums =
            row_group.footer.checksums.as_ref().zip(range).map(|(all, range)| select_checksums(all, range));
        let parts = divide_row_group(described);
        match file.deleted_rows.as_ref().filter(|_| !needs_one_row) {
            Some(rows) => attach_deleted_rows(
                parts,
                rows,
                row_group.footer.row_groups[row_group.index].first_row_position,
            ),
            None => parts,
        }
    }
}

fn select_column<'a>(
    column: &ScanColumn,
    placement: &Placement,
    row_group: &'a RowGroupSummary,
) -> SelectedColumn<'a> {
    let (chunk, format) = match placement {
        Placement::Constant(value) => return SelectedColumn::Constant(value.clone()),
        Placement::Stored(index, format) => (&row_group.chunks[*index], format),
        Placement::Nested(layout, leaves) => {
            let (mut chunks, mut total_bytes) = (Vec::with_capacity(leaves.len()), 0.0);
            for ((index, format), leaf) in leaves.iter().zip(&layout.leaves) {
                let (chunk, data_type) = (&row_group.chunks[*index], &leaf.column.data_type);
                let value_bytes =
                    data_type.primitive_width().map_or(chunk.mean_length.into(), |width| width as f64);
                total_bytes += chunk.value_count as f64 * (value_bytes + 2.0);
                chunks.push(chunk.describe_chunk(format, data_type));
            }
            let source = ColumnSource::Nested { layout: layout.clone(), chunks };
            return SelectedColumn::Nested { source, mean_length: total_bytes / row_group.row_count as f64 };
        }
        Placement::RowPosition => {
            let start = row_group.first_row_position;
            let [min, max] =
                [start, start + row_group.row_count - 1].map(|bound| Scalar::Integer(bound.into()));
            let domain = Domain { may_be_null: false, values: ValueSet::Between(min, max) };
            return SelectedColumn::Sequence { start: start as i64, step: 1, domain };
        }
        Placement::Range(index) => {
            let [start, last] =
                [0, row_group.row_count - 1].map(|row| index.get_value(row_group.first_row_position + row));
            let [min, max] = [start.min(last), start.max(last)].map(|bound| Scalar::Integer(bound.into()));
            let domain = Domain { may_be_null: false, values: ValueSet::Between(min, max) };
            return SelectedColumn::Sequence {
                start,
                step: index.step,
                domain: domain.convert(&DataType::Int64, &column.data_type),
            };
        }
    };
    let stored_type = get_engine_type(&format.stored_type).expect("a readable column has an engine type");
    let values = match &chunk.bounds {
        _ if stored_type.is_null() => return SelectedColumn::Constant(Scalar::Null),
        _ if matches!(format.stored_type, DataType::Duration(_)) => ValueSet::Any,
        Some((min, max)) => ValueSet::Between(min.clone(), max.clone()),
        None if chunk.null_count == Some(row_group.row_count) => ValueSet::Empty,
        None => ValueSet::Any,
    };
    let domain =
        Domain { may_be_null: chunk.null_count != Some(0), values }.convert(&stored_type, &column.data_type);
    SelectedColumn::Stored { format: format.clone(), chunk, domain }
}
