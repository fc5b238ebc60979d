//! The objects that have privileges, and their default access control lists.

use std::path::Path;

use plimsoll_store::{
    AclKey, Catalog, Change, Grant, Owner, Privileges, Relation, RelationKey, SYSTEM_OWNER, Schema, SchemaId,
};

use super::acl::add_grant;
use super::rights::{PUBLIC, READERS, WRITERS};
use crate::namespace::{CATALOG_NAME, USER_SCHEMA};

/// Each privilege, its keyword, and its letter in an `aclitem`.
pub const PRIVILEGE_NAMES: [(Privileges, &str, char); 13] = [
    (Privileges::INSERT, "INSERT", 'a'),
    (Privileges::SELECT, "SELECT", 'r'),
    (Privileges::UPDATE, "UPDATE", 'w'),
    (Privileges::DELETE, "DELETE", 'd'),
    (Privileges::TRUNCATE, "TRUNCATE", 'D'),
    (Privileges::REFERENCES, "REFERENCES", 'x'),
    (Privileges::TRIGGER, "TRIGGER", 't'),
    (Privileges::USAGE, "USAGE", 'U'),
    (Privileges::CREATE, "CREATE", 'C'),
    (Privileges::TEMPORARY, "TEMPORARY", 'T'),
    (Privileges::CONNECT, "CONNECT", 'c'),
    (Privileges::READ, "READ", 'R'),
    (Privileges::WRITE, "WRITE", 'W'),
];

pub fn format_privileges(privileges: Privileges) -> String {
    let members = PRIVILEGE_NAMES.iter().filter(|(privilege, ..)| privileges.contains(*privilege));
    Vec::from_iter(members.map(|(_, name, _)| *name)).join(", ")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Database,
    Schema,
    /// A table or a view.
    Relation,
    Location,
}

impl ObjectKind {
    pub fn from_key(key: &AclKey) -> Self {
        match key {
            AclKey::Database => Self::Database,
            AclKey::Schema(_) | AclKey::SourceSchema(_) | AclKey::NewSchemas { .. } => Self::Schema,
            AclKey::Relation(_) | AclKey::SourceTable { .. } | AclKey::NewRelations { .. } => Self::Relation,
            AclKey::Location(_) => Self::Location,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Database => "database",
            Self::Schema => "schema",
            Self::Relation => "table",
            Self::Location => "location",
        }
    }

    pub fn get_all_privileges(self) -> Privileges {
        match self {
            Self::Database => Privileges::CREATE | Privileges::TEMPORARY | Privileges::CONNECT,
            Self::Schema => Privileges::USAGE | Privileges::CREATE,
            Self::Relation => Privileges::ALL_OF_TABLE,
            Self::Location => Privileges::READ | Privileges::WRITE,
        }
    }

    pub fn get_reading_privilege(self) -> Privileges {
        match self {
            Self::Database => Privileges::CONNECT,
            Self::Schema => Privileges::USAGE,
            Self::Relation => Privileges::SELECT,
            Self::Location => Privileges::READ,
        }
    }
}

#[derive(Clone)]
pub struct Object {
    pub key: AclKey,
    pub name: String,
    pub owner: Owner,
}

impl std::fmt::Display for Object {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {}", self.get_kind().get_name(), self.name)
    }
}

impl Object {
    pub(super) fn from_system_key(key: AclKey, name: &str) -> Self {
        Self { key, name: name.into(), owner: Owner::Unlisted(SYSTEM_OWNER.into()) }
    }

    pub fn from_database() -> Self {
        Self::from_system_key(AclKey::Database, CATALOG_NAME)
    }

    pub fn from_location(path: &str) -> Self {
        Self::from_system_key(AclKey::Location(path.into()), path)
    }

    pub fn from_schema(name: &str, schema: &Schema) -> Self {
        Self { key: AclKey::Schema(schema.id), name: name.into(), owner: schema.owner.clone() }
    }

    /// A name that is not in `catalog` is taken for a namespace of `--iceberg-catalog`.
    pub fn from_schema_name(catalog: &Catalog, name: &str) -> Self {
        match catalog.schemas.get(name) {
            Some(schema) => Self::from_schema(name, schema),
            None => Self::from_system_key(AclKey::SourceSchema(name.to_lowercase()), name),
        }
    }

    pub fn from_relation(name: &str, relation: &Relation) -> Self {
        Self { key: AclKey::Relation(relation.id), name: name.into(), owner: relation.owner.clone() }
    }

    /// A name that is not in `catalog` is taken for a table of `--data` or `--iceberg-catalog`.
    pub fn from_relation_name(catalog: &Catalog, schema_name: &str, name: &str) -> Self {
        let key = catalog
            .schemas
            .get(schema_name)
            .map(|schema| RelationKey { schema_id: schema.id, name: name.into() });
        match key.and_then(|key| catalog.get_relation(&key)) {
            Some(relation) => Self::from_relation(name, relation),
            None => Self::from_source_table(schema_name, name),
        }
    }

    /// Such a table can also be reached by a name in another letter case.
    pub fn from_source_table(schema_name: &str, name: &str) -> Self {
        let key = AclKey::SourceTable { schema_name: schema_name.to_lowercase(), name: name.to_lowercase() };
        Self::from_system_key(key, name)
    }

    /// Stands for the objects of `kind` that `owner` will create, in `schema_id` or anywhere.
    pub fn from_defaults(kind: ObjectKind, owner: &Owner, schema_id: Option<SchemaId>) -> Self {
        let key = match kind {
            ObjectKind::Schema => AclKey::NewSchemas { owner: owner.clone() },
            _ => AclKey::NewRelations { owner: owner.clone(), schema_id },
        };
        Self { key, name: String::new(), owner: owner.clone() }
    }

    pub fn get_kind(&self) -> ObjectKind {
        ObjectKind::from_key(&self.key)
    }

    pub fn get_grants(&self, catalog: &Catalog) -> Vec<Grant> {
        match (catalog.acls.get(&self.key), &self.key) {
            (Some(grants), _) => grants.clone(),
            (None, AclKey::SourceSchema(_)) => self.list_initial_grants(catalog, None),
            (None, AclKey::SourceTable { schema_name, .. }) => {
                self.list_initial_grants(catalog, (schema_name == USER_SCHEMA).then_some(SchemaId::PUBLIC))
            }
            (None, AclKey::Location(path)) => {
                let mut keys =
                    Path::new(path).ancestors().map(|path| AclKey::Location(path.display().to_string()));
                keys.find_map(|key| catalog.acls.get(&key).cloned())
                    .unwrap_or_else(|| self.list_builtin_grants())
            }
            (None, _) => self.list_builtin_grants(),
        }
    }

    fn list_builtin_grants(&self) -> Vec<Grant> {
        let (all, reading) = (self.get_kind().get_all_privileges(), self.get_kind().get_reading_privilege());
        let others = match self.key {
            AclKey::NewRelations { schema_id: Some(_), .. } => return Vec::new(),
            AclKey::Database | AclKey::Schema(SchemaId::PUBLIC | SchemaId::TEMPORARY) => {
                vec![(PUBLIC, reading), (WRITERS, all - reading)]
            }
            _ if self.get_kind() == ObjectKind::Relation => vec![(READERS, reading)],
            _ => vec![(READERS, reading), (WRITERS, all - reading)],
        };
        let build_grant = |(grantee, privileges)| Grant {
            grantee,
            grantor: self.owner.clone(),
            privileges,
            grant_options: Privileges::NONE,
        };
        [(self.owner.clone(), all)].into_iter().chain(others).map(build_grant).collect()
    }

    /// Returns what its owner's default privileges give a new object in `schema_id`.
    pub fn list_initial_grants(&self, catalog: &Catalog, schema_id: Option<SchemaId>) -> Vec<Grant> {
        let list_defaults = |id| Self::from_defaults(self.get_kind(), &self.owner, id).get_grants(catalog);
        let mut grants = list_defaults(None);
        for grant in schema_id.into_iter().flat_map(|id| list_defaults(Some(id))) {
            add_grant(&mut grants, grant);
        }
        grants
    }

    /// Returns the change that gives the object `grants`, if it has others.
    pub fn plan_grants(&self, catalog: &Catalog, grants: Vec<Grant>) -> Option<Change> {
        // The default of these kinds can change.
        let is_inherited =
            matches!(self.key, AclKey::SourceSchema(_) | AclKey::SourceTable { .. } | AclKey::Location(_));
        let grants = Some(grants).filter(|grants| is_inherited || *grants != self.list_builtin_grants());
        (catalog.acls.get(&self.key) != grants.as_ref())
            .then(|| Change::SetAcl { key: self.key.clone(), grants })
    }

    /// Gives a new relation the privileges of the one that it replaces, or else the default ones. If it `is_restricted`,
    /// because it derives from what not every reader may read, it is not granted to all readers either.
    pub fn plan_new_relation(
        &self,
        catalog: &Catalog,
        schema_id: SchemaId,
        replaced: Option<&Self>,
        is_restricted: bool,
    ) -> Vec<Change> {
        let mut grants = match replaced {
            Some(replaced) => replaced.get_grants(catalog),
            None => self.list_initial_grants(catalog, Some(schema_id)),
        };
        grants.retain(|grant| !is_restricted || grant.grantee != READERS);
        let mut changes =
            plan_acl_removals(catalog, |key| replaced.is_some_and(|replaced| replaced.key == *key));
        changes.extend(self.plan_grants(catalog, grants));
        changes
    }
}

pub fn plan_acl_removals(catalog: &Catalog, is_removed: impl Fn(&AclKey) -> bool) -> Vec<Change> {
    let keys = catalog.acls.keys().filter(|key| is_removed(key));
    keys.map(|key| Change::SetAcl { key: key.clone(), grants: None }).collect()
}
