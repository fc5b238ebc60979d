//! Applies one scan to directories and footers: which row groups it needs, and where its columns are.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar};
use plimsoll_protocol::scan::{ColumnFormat, ColumnSource, RowGroup, ScanColumn, ScanSpec};
use plimsoll_storage::block_checksums::select_checksums;
use plimsoll_storage::name_file;

use super::directory::Directory;
use super::file::File;
use super::prune::{Domain, Pruner, ValueSet};
use super::schema::{ColumnRules, find_column, get_partition_value};
use super::splits::divide_row_group;
use super::summary::{ChunkSummary, Footer, RowGroupSummary};
use crate::conjunct::Conjunct;
use crate::types::get_engine_type;

pub struct Selector {
    spec: ScanSpec,
    types: Vec<DataType>,
    conjuncts: Vec<Conjunct>,
    /// It excludes directories and row groups, and is not applied to rows.
    runtime_predicate: Option<Expr>,
    filter_columns: BTreeSet<usize>,
    rules: Arc<ColumnRules>,
    /// The conjunct that last excluded a directory or a row group, or `usize::MAX`.
    last_failed_index: AtomicUsize,
}

pub struct SelectedRowGroup<'a> {
    /// In [`Footer::row_groups`].
    pub index: usize,
    pub row_count: u64,
    /// By index in [`ScanSpec::columns`].
    pub columns: Vec<SelectedColumn<'a>>,
    /// The conjuncts that are not proven true.
    conjuncts: Vec<usize>,
    footer: &'a Footer,
}

pub enum SelectedColumn<'a> {
    Constant(Scalar),
    Stored { format: ColumnFormat, chunk: &'a ChunkSummary, domain: Domain },
}

/// Where a column is in every row group of one file.
enum Placement {
    Constant(Scalar),
    Stored((usize, ColumnFormat)),
}

impl SelectedColumn<'_> {
    pub fn get_bounds(&self) -> Option<(&Scalar, &Scalar)> {
        match self {
            Self::Constant(Scalar::Null) => None,
            Self::Constant(value) => Some((value, value)),
            Self::Stored { domain: Domain { values: ValueSet::Between(min, max), .. }, .. } => {
                Some((min, max))
            }
            Self::Stored { .. } => None,
        }
    }

    fn into_domain(self) -> Domain {
        let mut domain = match self {
            Self::Constant(value) => return Domain::from_constant(&value),
            Self::Stored { domain, .. } => domain,
        };
        // Statistics leave out NaN, which is the greatest value.
        if let ValueSet::Between(_, Scalar::Float(max)) = &mut domain.values {
            *max = f64::NAN.to_bits();
        }
        domain
    }
}

impl Selector {
    pub fn new(spec: &ScanSpec, runtime_predicate: Option<Expr>, rules: Arc<ColumnRules>) -> Result<Self> {
        let conjuncts = Conjunct::split_filter(spec)?;
        let mut filter_columns =
            BTreeSet::from_iter(conjuncts.iter().flat_map(|conjunct| conjunct.columns.clone()));
        runtime_predicate
            .iter()
            .for_each(|expr| expr.visit_columns(&mut |index| _ = filter_columns.insert(index)));
        let types = spec.columns.iter().map(|column| column.data_type.clone()).collect();
        Ok(Self {
            spec: spec.clone(),
            types,
            conjuncts,
            runtime_predicate,
            filter_columns,
            rules,
            last_failed_index: usize::MAX.into(),
        })
    }

    /// Returns whether the partition values of `directory` allow a matching row.
    pub fn select_directory(&self, directory: &Directory) -> Result<bool> {
        let mut domains = vec![Domain::UNKNOWN; self.spec.columns.len()];
        for &index in &self.filter_columns {
            if let Some(value) = get_partition_value(
                &directory.url,
                &directory.partition,
                &self.spec.columns[index],
                &self.rules,
            )? {
                domains[index] = Domain::from_constant(&value);
            }
        }
        Ok(self.list_unproven_conjuncts(&domains).is_some())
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
        if footer.row_groups.is_empty() {
            return Ok(Vec::new());
        }
        let place_column =
            |column| match get_partition_value(&file.url, &file.partition, column, &self.rules)? {
                Some(value) => Ok(Placement::Constant(value)),
                None => find_column(footer, column, &self.rules)
                    .map(|storage| storage.map_or(Placement::Constant(Scalar::Null), Placement::Stored))
                    .map_err(|error| name_file(&file.url, error)),
            };
        let placements: Vec<_> = self.spec.columns.iter().map(place_column).collect::<Result<_>>()?;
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
            let columns = (0..placements.len()).map(select).collect();
            Some(SelectedRowGroup {
                index: row_group_index,
                row_count: row_group.row_count,
                columns,
                conjuncts,
                footer,
            })
        };
        Ok(footer.row_groups.iter().enumerate().filter_map(select_row_group).collect())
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
            SelectedColumn::Stored { format, chunk, .. } => {
                ColumnSource::Chunk(chunk.describe_chunk(format, &self.types[index]))
            }
        };
        let columns = Vec::from_iter(row_group.columns.iter().enumerate().map(describe_column));
        let has_equal_rows = row_group.conjuncts.is_empty()
            && columns.iter().all(|column| matches!(column, ColumnSource::Constant(_)));
        let mut described = RowGroup {
            url: file.url.clone(),
            version: row_group.footer.version.clone(),
            rows: 0..if has_equal_rows && self.spec.ignores_duplicates { 1 } else { row_group.row_count },
            columns,
            conjuncts: row_group.conjuncts.clone(),
            checksums: None,
        };
        let ranges = described.list_chunks().map(|chunk| chunk.byte_range.clone());
        let range = ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        described.checksums =
            row_group.footer.checksums.as_ref().zip(range).map(|(all, range)| select_checksums(all, range));
        divide_row_group(described)
    }
}

fn select_column<'a>(
    column: &ScanColumn,
    placement: &Placement,
    row_group: &'a RowGroupSummary,
) -> SelectedColumn<'a> {
    let (chunk, format) = match placement {
        Placement::Constant(value) => return SelectedColumn::Constant(value.clone()),
        Placement::Stored((index, format)) => (&row_group.chunks[*index], format),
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
