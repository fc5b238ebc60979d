//! The parts of a table's nested columns, and where they are in a file.
//!
//! A scan can read a struct's field, at any depth, as a *field column* whose name is its path, such as `address.city`.
//! That of an array of structs is an array.

use std::borrow::Cow;
use std::collections::HashMap;

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{Scalar, is_nested_type, is_tagged_type};
use plimsoll_protocol::scan::{ColumnFormat, NestedLayout, NestedLeaf, NestedNode, ScanColumn};
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::types::{get_engine_type, merge_types};
use plimsoll_scan::{FileColumn, Group, GroupKind};

use crate::column::{
    FieldId, INTERVAL, PartitionRole, Placement, TableColumn, TableDefinition, TypeSource, is_same_name,
};
use crate::partition::{Partition, find_partition_text};

pub(crate) struct FieldColumn {
    /// Its `name` is its path.
    pub column: TableColumn,
    /// The index of its struct in the table's columns, which its field columns follow.
    pub parent_index: usize,
    pub field_index: usize,
    /// Whether its parent, and so itself, is an array.
    pub is_repeated: bool,
    /// Whether a scan can ask for it: no other column has its name, and only a nested column can parse text.
    pub is_readable: bool,
}

impl TableDefinition {
    pub(crate) fn list_field_columns(&self) -> Vec<FieldColumn> {
        let (mut fields, mut parent_index) = (Vec::<FieldColumn>::new(), 0);
        while let Some(parent) = self
            .columns
            .get(parent_index)
            .or_else(|| Some(&fields.get(parent_index - self.columns.len())?.column))
        {
            if is_nested_type(&parent.data_type)
                && let Ok(sql_type) = SqlType::from_arrow(&parent.data_type)
                && let (SqlType::Struct(field_types), dimension_count @ ..2) = sql_type.split_dimensions()
            {
                let (is_repeated, parts) = (dimension_count == 1, parent.list_parts());
                let build_field = |(field_index, part): (usize, &TableColumn)| {
                    let mut column =
                        TableColumn { name: format!("{}.{}", parent.name, part.name), ..part.clone() };
                    if is_repeated {
                        column.data_type =
                            SqlType::Array(field_types[field_index].1.clone().into()).get_physical_type();
                        (column.parts, column.statistics_index) = (vec![part.clone()], None);
                    }
                    FieldColumn { column, parent_index, field_index, is_repeated, is_readable: false }
                };
                let parts = if is_repeated { &parts[0].list_parts() } else { &parts };
                let parts = Vec::from_iter(parts.iter().enumerate().map(build_field));
                fields.extend(parts);
            }
            parent_index += 1;
        }
        let mut name_counts = HashMap::<_, usize>::new();
        for column in
            self.columns.iter().filter(|_| !fields.is_empty()).chain(fields.iter().map(|field| &field.column))
        {
            *name_counts.entry(column.name.clone()).or_default() += 1;
        }
        for field in &mut fields {
            field.is_readable = name_counts[&field.column.name] == 1 && !field.column.may_be_parsed();
        }
        fields
    }
}

/// A column or a field column in one file.
#[derive(Clone, Copy)]
pub(crate) struct StoredField<'a> {
    /// The array around a repeated field column.
    pub array: Option<&'a Group>,
    pub value: Option<&'a FileColumn>,
}

impl FieldColumn {
    /// Returns the array around a repeated field, and the struct that has the field.
    pub fn find_struct<'a>(
        &self,
        mut parent: StoredField<'a>,
    ) -> Result<(Option<&'a Group>, Option<&'a Group>)> {
        if self.is_repeated && parent.array.is_none() {
            let array = get_group(parent.value, GroupKind::Array)?;
            parent = StoredField { array, value: array.map(|array| &array.parts[0]) };
        }
        Ok((parent.array, get_group(parent.value, GroupKind::Struct)?))
    }

    pub fn find_in_parent<'a>(&self, parent: StoredField<'a>) -> Result<StoredField<'a>> {
        let (array, group) = self.find_struct(parent)?;
        let field = if self.is_repeated { &self.column.parts[0] } else { &self.column };
        Ok(StoredField { array, value: group.map_or(Ok(None), |group| field.find_in_struct(group))? })
    }

    pub fn locate_values(&self, stored: StoredField) -> Result<Placement<'static>> {
        let Some(array) = stored.array else {
            return stored
                .value
                .map_or(Ok(Placement::Constant(Scalar::Null)), |value| self.column.locate_chunk(value));
        };
        self.column.build_placement(|leaves| {
            let element = stored
                .value
                .map_or(Ok(NestedNode::Null), |value| self.column.parts[0].build_node(value, leaves))?;
            Ok(self.column.finish_group(array, vec![element], 0, leaves))
        })
    }
}

/// Returns `None` if `stored` has no values.
fn get_group(stored: Option<&FileColumn>, kind: GroupKind) -> Result<Option<&Group>> {
    let Some(FileColumn { name, group, storage, is_all_null: false, .. }) = stored else { return Ok(None) };
    match (group.as_deref(), storage) {
        (_, Err(type_name)) => bail!(Unsupported, "column \"{name}\" has an unsupported type: {type_name}"),
        (Some(group), _) if group.kind == kind => Ok(Some(group)),
        _ => bail!(TypeMismatch, "\"{name}\" is of kind {kind:?} in the table, but not in this file"),
    }
}

pub(crate) fn has_nested_duration(stored: &FileColumn) -> bool {
    let mut parts = stored.group.iter().flat_map(|group| &group.parts);
    parts.any(|part| part.duration_unit.is_some() || has_nested_duration(part))
}

/// The leaves of a [`NestedLayout`], and the index and format of each one's chunk.
type Leaves = (Vec<NestedLeaf>, Vec<(usize, ColumnFormat)>);

impl TableColumn {
    /// Returns [`Self::parts`] or, if there are none, parts that files identify by their names.
    fn list_parts(&self) -> Cow<'_, [Self]> {
        let (true, Ok(sql_type)) = (self.parts.is_empty(), SqlType::from_arrow(&self.data_type)) else {
            return Cow::from(&self.parts);
        };
        let fields = if let SqlType::Struct(fields) = &sql_type { &fields[..] } else { &[] };
        let build_part = |(index, part_type): (usize, &SqlType)| {
            let name = fields.get(index).map_or(&self.name, |field| &field.0);
            let has_other_spelling =
                fields.iter().any(|(other, _)| other != name && is_same_name(other, name));
            let id = if has_other_spelling {
                FieldId::ExactName(name.clone())
            } else {
                FieldId::Name(name.clone())
            };
            Self { type_source: self.type_source, ..Self::new(id, name, part_type.get_physical_type()) }
                .resolve_parts()
        };
        sql_type.list_parts().into_iter().enumerate().map(build_part).collect()
    }

    /// Sets [`Self::parts`], which would otherwise be derived for each file.
    pub(crate) fn resolve_parts(self) -> Self {
        Self { parts: self.list_parts().into_owned(), ..self }
    }

    /// Gives each leaf that has no duration unit the one that it has in `stored`.
    pub(crate) fn adopt_duration_units(&mut self, stored: &FileColumn) {
        self.duration_unit = self.duration_unit.or(stored.duration_unit);
        let Some(group) = self.match_group(stored) else { return };
        self.parts = self.list_parts().into_owned();
        for (index, part) in self.parts.iter_mut().enumerate() {
            if let Ok(Some(stored)) = part.find_in_group(group, index) {
                part.adopt_duration_units(stored);
            }
        }
    }

    /// Returns whether `stored` has a leaf whose type this column's inferred one for it does not include.
    pub(crate) fn has_wider_leaf(&self, stored: &FileColumn) -> bool {
        if self.type_source != TypeSource::Files || stored.is_all_null {
            return false;
        }
        if let Some(group) = self.match_group(stored) {
            return self.list_parts().iter().enumerate().any(|(index, part)| {
                matches!(part.find_in_group(group, index), Ok(Some(stored)) if part.has_wider_leaf(stored))
            });
        }
        let stored_type =
            stored.storage.as_ref().ok().and_then(|(_, format)| get_engine_type(&format.stored_type).ok());
        stored_type.is_some_and(|stored_type| {
            merge_types(&self.data_type, &stored_type).as_ref() != Some(&self.data_type)
        })
    }

    /// `index` is that of this part in its parent.
    fn find_in_group<'a>(&self, group: &'a Group, index: usize) -> Result<Option<&'a FileColumn>> {
        if group.kind == GroupKind::Struct { self.find_in_struct(group) } else { Ok(group.parts.get(index)) }
    }

    fn find_in_struct<'a>(&self, group: &'a Group) -> Result<Option<&'a FileColumn>> {
        match (self.find_among(&group.parts, group.parts.iter().map(|part| part.name.as_str()))?, &self.id) {
            (None, FieldId::Number { default_value, .. }) if *default_value != Scalar::Null => {
                bail!(Unsupported, "the default value of nested field \"{}\" is not supported", self.name)
            }
            (stored, _) => Ok(stored),
        }
    }

    /// Returns `None` unless `stored` is a nested column of the same kind as this one.
    pub(crate) fn locate_leaves(&self, stored: &FileColumn) -> Result<Option<Placement<'static>>> {
        self.match_group(stored)
            .map(|group| self.build_placement(|leaves| self.build_group(group, leaves)))
            .transpose()
    }

    fn build_placement(
        &self,
        build_root: impl FnOnce(&mut Leaves) -> Result<NestedNode>,
    ) -> Result<Placement<'static>> {
        let mut leaves = Leaves::default();
        let root = build_root(&mut leaves)
            .map_err(|error| error.with_context(format_args!("in column \"{}\"", self.name)))?;
        Ok(Placement::Nested(NestedLayout { root, leaves: leaves.0 }.into(), leaves.1))
    }

    fn match_group<'a>(&self, stored: &'a FileColumn) -> Option<&'a Group> {
        stored.group.as_deref().filter(|group| {
            matches!(
                (group.kind, SqlType::from_arrow(&self.data_type)),
                (GroupKind::Array, Ok(SqlType::Array(_)))
                    | (GroupKind::Struct, Ok(SqlType::Struct(_)))
                    | (GroupKind::Map, Ok(SqlType::Map(_)))
            )
        })
    }

    fn build_group(&self, group: &Group, leaves: &mut Leaves) -> Result<NestedNode> {
        let (first_leaf, mut parts, mut found_count) = (leaves.0.len(), Vec::new(), 0);
        for (index, part) in self.list_parts().iter().enumerate() {
            let stored = part.find_in_group(group, index)?;
            found_count += usize::from(stored.is_some());
            parts.push(stored.map_or(Ok(NestedNode::Null), |stored| part.build_node(stored, leaves))?);
        }
        self.check_field_count(group, found_count)?;
        Ok(self.finish_group(group, parts, first_leaf, leaves))
    }

    /// `found_count` of this column's parts are in `group`.
    pub(crate) fn check_field_count(&self, group: &Group, found_count: usize) -> Result<()> {
        if self.type_source == TypeSource::Files && found_count < group.parts.len() {
            bail!(
                TypeMismatch,
                "\"{}\" has a field that the sampled files lack: select the fields that the query needs",
                self.name
            );
        }
        Ok(())
    }

    /// Fails if `stored` lacks a field that has a value in `partition`. Only a field column can be a constant.
    pub(crate) fn check_partition_fields(
        &self,
        stored: Option<&FileColumn>,
        partition: &Partition,
    ) -> Result<()> {
        let group = stored.and_then(|stored| self.match_group(stored));
        for (index, part) in self.parts.iter().enumerate() {
            let stored = group.map_or(Ok(None), |group| part.find_in_group(group, index))?;
            if stored.is_none()
                && part.partition_role != PartitionRole::Source
                && let Some(Some(_)) = find_partition_text(partition, part)?
            {
                bail!(
                    Unsupported,
                    "the field \"{}\" of \"{}\" is only in the file's partition, so reading the whole struct is not \
                     supported: select its fields",
                    part.name,
                    self.name
                );
            }
            part.check_partition_fields(stored, partition)?;
        }
        Ok(())
    }

    fn finish_group(
        &self,
        group: &Group,
        mut parts: Vec<NestedNode>,
        first_leaf: usize,
        leaves: &mut Leaves,
    ) -> NestedNode {
        let repetition_level = group.levels.repetition + u8::from(group.kind != GroupKind::Struct);
        if leaves.0.len() == first_leaf {
            let (index, format) = group
                .parts
                .iter()
                .flat_map(|part| &part.storage)
                .next()
                .expect("a readable group has a readable leaf");
            let format = ColumnFormat { stored_type: DataType::Null, ..*format };
            parts.push(NestedNode::Ignored {
                leaf: self.add_leaf(DataType::Null, None, (*index, format), leaves),
                repetition_level,
            });
        }
        let (leaves, definition_level) = (first_leaf..leaves.0.len(), group.levels.definition);
        if group.kind == GroupKind::Map {
            parts = vec![NestedNode::Group {
                leaves: leaves.clone(),
                definition_level,
                repetition_level: None,
                parts,
            }];
        }
        let repetition_level = (group.kind != GroupKind::Struct).then_some(repetition_level);
        NestedNode::Group { leaves, definition_level, repetition_level, parts }
    }

    /// Whether Parquet lacks its type, so that a nested column can store it as text.
    fn may_be_parsed(&self) -> bool {
        let data_type = &self.data_type;
        self.type_source == TypeSource::Declaration
            && (*data_type == INTERVAL || is_tagged_type(data_type) && !is_nested_type(data_type))
    }

    fn build_node(&self, stored: &FileColumn, leaves: &mut Leaves) -> Result<NestedNode> {
        Ok(NestedNode::Leaf(match &stored.storage {
            Ok(_) if let Some(group) = self.match_group(stored) => return self.build_group(group, leaves),
            Ok(chunk) if self.may_be_parsed() && chunk.1.stored_type == DataType::Utf8View => {
                self.add_leaf(DataType::Utf8View, Some(self.data_type.clone()), chunk.clone(), leaves)
            }
            _ => match self.locate_chunk(stored)? {
                Placement::Stored(index, format) => {
                    self.add_leaf(self.data_type.clone(), None, (index, format), leaves)
                }
                _ => return Ok(NestedNode::Null),
            },
        }))
    }

    fn add_leaf(
        &self,
        data_type: DataType,
        parsed_type: Option<DataType>,
        chunk: (usize, ColumnFormat),
        leaves: &mut Leaves,
    ) -> usize {
        leaves.extend([(
            NestedLeaf { column: ScanColumn { name: self.name.clone(), data_type }, parsed_type },
            chunk,
        )]);
        leaves.0.len() - 1
    }
}
