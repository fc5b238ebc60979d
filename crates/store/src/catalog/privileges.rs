//! Access control lists, as the catalog stores them. An object without one has the default of its kind.
//!
//! They are apart from the definitions, so that a `GRANT` conflicts with no write to its table.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{BitAnd, BitOr, Sub};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Owner, RelationId, SchemaId};

/// A set of privileges. The bits are a part of the store's format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Self = Self(0);
    pub const INSERT: Self = Self(1);
    pub const SELECT: Self = Self(1 << 1);
    pub const UPDATE: Self = Self(1 << 2);
    pub const DELETE: Self = Self(1 << 3);
    pub const TRUNCATE: Self = Self(1 << 4);
    pub const REFERENCES: Self = Self(1 << 5);
    pub const TRIGGER: Self = Self(1 << 6);
    pub const USAGE: Self = Self(1 << 7);
    pub const CREATE: Self = Self(1 << 8);
    pub const TEMPORARY: Self = Self(1 << 9);
    pub const CONNECT: Self = Self(1 << 10);
    pub const READ: Self = Self(1 << 11);
    pub const WRITE: Self = Self(1 << 12);
    /// From `INSERT` to `TRIGGER`.
    pub const ALL_OF_TABLE: Self = Self(Self::USAGE.0 - 1);

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn contains(self, other: Self) -> bool {
        self & other == other
    }

    pub fn count_members(self) -> u32 {
        self.0.count_ones()
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Privileges {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Privileges {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub grantee: Owner,
    pub grantor: Owner,
    pub privileges: Privileges,
    /// Those of `privileges` that the grantee may pass on.
    pub grant_options: Privileges,
}

/// What an access control list belongs to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AclKey {
    Database,
    Schema(SchemaId),
    /// A namespace of `--iceberg-catalog`, in lower case.
    SourceSchema(String),
    Relation(RelationId),
    /// A table of `--data` or `--iceberg-catalog`, in lower case.
    SourceTable {
        schema_name: String,
        name: String,
    },
    /// A canonical URL, and all below it that has no list of its own. One in the store's exports is relative to the store.
    Location(String),
    /// The relations that `owner` creates later. The list for a schema adds to the one for all schemas.
    NewRelations {
        owner: Owner,
        schema_id: Option<SchemaId>,
    },
    NewSchemas {
        owner: Owner,
    },
}

impl Catalog {
    /// Adds the lists of the objects that were dropped since `snapshot`, which would otherwise have the default ones there.
    pub(super) fn restore_dropped_acls(&mut self, snapshot: &Self) {
        let relation_keys =
            self.relations.values().flat_map(BTreeMap::values).map(|relation| AclKey::Relation(relation.id));
        let keys = BTreeSet::from_iter(
            relation_keys.chain(self.schemas.values().map(|schema| AclKey::Schema(schema.id))),
        );
        for (key, grants) in snapshot.acls.iter() {
            if matches!(key, AclKey::Relation(_) | AclKey::Schema(_)) && !keys.contains(key) {
                Arc::make_mut(&mut self.acls.0).insert(key.clone(), grants.clone());
            }
        }
    }
}

/// It is stored as a sequence, since the keys of a JSON object are text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(AclKey, Vec<Grant>)>", into = "Vec<(AclKey, Vec<Grant>)>")]
pub struct AclMap(pub(crate) Arc<BTreeMap<AclKey, Vec<Grant>>>);

impl std::ops::Deref for AclMap {
    type Target = BTreeMap<AclKey, Vec<Grant>>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl From<Vec<(AclKey, Vec<Grant>)>> for AclMap {
    fn from(entries: Vec<(AclKey, Vec<Grant>)>) -> Self {
        Self(Arc::new(entries.into_iter().collect()))
    }
}

impl From<AclMap> for Vec<(AclKey, Vec<Grant>)> {
    fn from(map: AclMap) -> Self {
        Arc::unwrap_or_clone(map.0).into_iter().collect()
    }
}
