//! Interprets a file's schema as columns, which can be arrays, structs and maps.

use plimsoll_expr::SqlType;
use plimsoll_expr::nested::{MAX_DEPTH, MAX_LEAF_COUNT};
use plimsoll_protocol::scan::{ColumnFormat, Levels};
use plimsoll_protocol::{Result, error};

use crate::metadata::{FileMetadata, SchemaElement};
use crate::{FileColumn, StatedValues};

const REQUIRED: i64 = 0;
const REPEATED: i64 = 2;

/// The parts of a nested column.
#[derive(Debug, PartialEq)]
pub struct Group {
    pub kind: GroupKind,
    /// Those of a value that is not NULL.
    pub levels: Levels,
    /// The elements, the fields, or the keys and the values.
    pub parts: Vec<FileColumn>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GroupKind {
    Array,
    Struct,
    Map,
}

/// An element of the schema, with its descendants.
#[derive(Clone, Copy)]
pub(crate) struct Subtree<'a> {
    pub element: &'a SchemaElement<'a>,
    descendants: &'a [SchemaElement<'a>],
    /// An index among all leaves of the file.
    pub first_leaf: usize,
}

/// Returns the greatest number of ancestors of an element of the schema in the footer `footer_bytes`.
pub fn measure_schema_depth(footer_bytes: &[u8]) -> Result<usize> {
    let is_tree = |metadata: &FileMetadata| {
        Subtree::from_schema(&metadata.schema).and_then(Subtree::list_children).is_some()
    };
    let metadata = FileMetadata::parse(footer_bytes).filter(is_tree);
    let (mut pending_counts, mut max_depth) = (Vec::new(), 0);
    for element in metadata.ok_or_else(|| error!(DataCorrupted, "the footer is invalid"))?.schema {
        max_depth = max_depth.max(pending_counts.len());
        pending_counts.last_mut().into_iter().for_each(|count| *count -= 1);
        pending_counts.push(element.child_count);
        while pending_counts.pop_if(|count| *count == 0).is_some() {}
    }
    Ok(max_depth)
}

/// Describes a leaf that has the given maximum levels.
pub(crate) type DescribeLeaf<'a, 'b> = &'b mut dyn FnMut(Subtree<'a>, Levels) -> FileColumn;

impl<'a> Subtree<'a> {
    pub fn from_schema(schema: &'a [SchemaElement<'a>]) -> Option<Self> {
        schema.split_first().map(|(element, descendants)| Self { element, descendants, first_leaf: 0 })
    }

    /// Also returns the index that follows the last leaf. Returns `None` if the elements are not a tree.
    pub fn list_children(self) -> Option<(Vec<Self>, usize)> {
        let (mut children, mut elements, mut leaf_count) = (Vec::new(), self.descendants, self.first_leaf);
        for _ in 0..self.element.child_count {
            let ((element, rest), first_leaf) = (elements.split_first()?, leaf_count);
            let mut pending_count = 1u64;
            while pending_count > 0 {
                let element = elements.split_off_first()?;
                pending_count = (pending_count - 1).checked_add(element.child_count.try_into().ok()?)?;
                leaf_count += usize::from(element.child_count == 0 && element.physical_type.is_some());
            }
            children.push(Self { element, descendants: &rest[..rest.len() - elements.len()], first_leaf });
        }
        elements.is_empty().then_some((children, leaf_count))
    }

    pub fn is_flat(self) -> bool {
        self.element.child_count == 0 && self.element.repetition != REPEATED
    }

    /// `levels` are those of the parent, and `depth` counts the nested values around this one.
    pub fn describe_column(
        self,
        levels: Levels,
        depth: usize,
        describe_leaf: DescribeLeaf<'a, '_>,
    ) -> FileColumn {
        // A repeated field outside a list is a list itself.
        let is_list = self.element.repetition == REPEATED;
        let value = self.describe_value(self.add_levels(levels), depth + usize::from(is_list), describe_leaf);
        if is_list {
            self.build_column(Ok(Group { kind: GroupKind::Array, levels, parts: vec![value] }))
        } else {
            value
        }
    }

    fn add_levels(self, parent: Levels) -> Levels {
        Levels {
            definition: parent.definition + u8::from(self.element.repetition != REQUIRED),
            repetition: parent.repetition + u8::from(self.element.repetition == REPEATED),
        }
    }

    /// Describes one occurrence of the element, which has `levels`.
    fn describe_value(self, levels: Levels, depth: usize, describe_leaf: DescribeLeaf<'a, '_>) -> FileColumn {
        let SchemaElement { name, logical_type, converted_type, .. } = *self.element;
        if self.descendants.is_empty() {
            return describe_leaf(self, levels);
        }
        if depth >= MAX_DEPTH {
            return self.build_column(Err(format!("more than {MAX_DEPTH} levels of nesting")));
        }
        if self.descendants.iter().filter(|element| element.child_count == 0).count() > MAX_LEAF_COUNT {
            return self.build_column(Err(format!("more than {MAX_LEAF_COUNT} nested fields")));
        }
        let list_children = |tree: Self| tree.list_children().expect("the schema is a tree").0;
        let mut describe_children = |tree: Self, levels| {
            Vec::from_iter(
                list_children(tree)
                    .into_iter()
                    .map(|child| child.describe_column(levels, depth + 1, describe_leaf)),
            )
        };
        // The numbers are those of `LogicalType` and `ConvertedType` in parquet.thrift.
        let is_map = logical_type == Some(2) || matches!(converted_type, Some(1 | 2));
        let is_list = logical_type == Some(3) || converted_type == Some(3);
        let (kind, parts) = match list_children(self)[..] {
            [repeated] if (is_map || is_list) && repeated.element.repetition == REPEATED => {
                let element_levels = repeated.add_levels(levels);
                // In the layouts of early writers, the repeated field is the element.
                let is_element = is_list
                    && (repeated.element.name == "array"
                        || repeated.element.name.strip_suffix("_tuple") == Some(name)
                        || repeated.descendants.first().is_some_and(|child| child.repetition == REPEATED));
                match repeated.element.child_count {
                    2 if is_map => (GroupKind::Map, describe_children(repeated, element_levels)),
                    1 if !is_element => (GroupKind::Array, describe_children(repeated, element_levels)),
                    _ => (
                        GroupKind::Array,
                        vec![repeated.describe_value(element_levels, depth + 1, describe_leaf)],
                    ),
                }
            }
            _ => (GroupKind::Struct, describe_children(self, levels)),
        };
        self.build_column(Ok(Group { kind, levels, parts }))
    }

    fn build_column(self, group: Result<Group, String>) -> FileColumn {
        FileColumn {
            name: self.element.name.to_owned(),
            field_id: self.element.field_id,
            storage: group.as_ref().map_err(Clone::clone).and_then(Group::describe_storage),
            duration_unit: None,
            is_all_null: false,
            stated_values: StatedValues::Unknown,
            group: group.ok().map(Box::new),
        }
    }
}

impl Group {
    /// Returns the storage of the first readable leaf, with the type of the group. An unreadable part appears as text.
    fn describe_storage(&self) -> Result<(usize, ColumnFormat), String> {
        let get_type = |part: &FileColumn| {
            let sql_type = part
                .storage
                .as_ref()
                .ok()
                .and_then(|(_, format)| SqlType::from_arrow(&format.stored_type).ok());
            sql_type.unwrap_or(SqlType::Text)
        };
        let sql_type = match self.kind {
            GroupKind::Array => SqlType::Array(get_type(&self.parts[0]).into()),
            GroupKind::Struct => {
                SqlType::Struct(self.parts.iter().map(|part| (part.name.clone(), get_type(part))).collect())
            }
            GroupKind::Map => SqlType::Map([0, 1].map(|index| get_type(&self.parts[index])).into()),
        };
        let (index, format) =
            self.parts.iter().find(|part| part.storage.is_ok()).unwrap_or(&self.parts[0]).storage.clone()?;
        Ok((index, ColumnFormat { stored_type: sql_type.get_physical_type(), ..format }))
    }
}
