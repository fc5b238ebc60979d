//! `OWNER TO`, `REASSIGN OWNED` and `DROP OWNED`, and what else refers to a role.

use std::collections::BTreeSet;

use plimsoll_protocol::Result;
use plimsoll_store::{AclKey, Catalog, Change, Owner, Privileges, Relation, RelationKey, Schema};

use super::acl::{AclEditor, replace_owner};
use super::grants::get_schema;
use super::{Object, RoleName, plan_acl_removals};
use crate::definition::{check_kind, get_owned_relation, plan_removals};
use crate::query::Execution;
use crate::schemas::plan_schema_removals;

/// A catalog and the changes that led to it, for a statement whose later steps depend on its earlier ones.
pub struct CatalogDraft {
    pub catalog: Catalog,
    pub changes: Vec<Change>,
}

impl CatalogDraft {
    pub fn new(catalog: &Catalog) -> Self {
        Self { catalog: catalog.clone(), changes: Vec::new() }
    }

    pub fn add_changes(&mut self, changes: impl IntoIterator<Item = Change>) {
        for change in changes {
            self.catalog.apply_change(change.clone());
            self.changes.push(change);
        }
    }
}

/// Returns all objects of `catalog`, and the others that have an access control list.
pub fn list_objects(catalog: &Catalog) -> Vec<Object> {
    let schemas = catalog.schemas.iter().map(|(name, schema)| Object::from_schema(name, schema));
    let relations =
        catalog.list_relations().map(|(key, relation)| Object::from_relation(&key.name, relation));
    let others = catalog.acls.keys().filter_map(|key| match key {
        AclKey::Database | AclKey::Schema(_) | AclKey::Relation(_) => None,
        AclKey::SourceSchema(name) | AclKey::SourceTable { name, .. } | AclKey::Location(name) => {
            Some(Object::from_system_key(key.clone(), name))
        }
        AclKey::NewRelations { owner, .. } | AclKey::NewSchemas { owner } => {
            Some(Object { key: key.clone(), name: "defaults".into(), owner: owner.clone() })
        }
    });
    schemas.chain(relations).chain(others).chain([Object::from_database()]).collect()
}

fn plan_acl_transfer(catalog: &Catalog, object: Object, owner: &Owner) -> Option<Change> {
    let grants = replace_owner(object.get_grants(catalog), &object.owner, owner);
    Object { owner: owner.clone(), ..object }.plan_grants(catalog, grants)
}

fn plan_relation_transfer(
    catalog: &Catalog,
    key: RelationKey,
    relation: &Relation,
    owner: &Owner,
) -> Vec<Change> {
    let acl_change = plan_acl_transfer(catalog, Object::from_relation(&key.name, relation), owner);
    let relation = Some(Relation { owner: owner.clone(), ..relation.clone() }.into());
    [Change::SetRelation { key, relation }].into_iter().chain(acl_change).collect()
}

fn plan_schema_transfer(catalog: &Catalog, name: &str, schema: &Schema, owner: &Owner) -> Vec<Change> {
    let acl_change = plan_acl_transfer(catalog, Object::from_schema(name, schema), owner);
    let schema = Some(Schema { owner: owner.clone(), ..schema.clone() });
    [Change::SetSchema { name: name.into(), schema }].into_iter().chain(acl_change).collect()
}

/// Gives the relations and schemas of `role` to `owner`.
pub fn plan_reassignment(catalog: &Catalog, role: &Owner, owner: &Owner) -> Vec<Change> {
    let mut changes = Vec::new();
    for (key, relation) in catalog.list_relations().filter(|(_, relation)| relation.owner == *role) {
        changes.extend(plan_relation_transfer(catalog, key, relation, owner));
    }
    for (name, schema) in catalog.schemas.iter().filter(|(_, schema)| schema.owner == *role) {
        changes.extend(plan_schema_transfer(catalog, name, schema, owner));
    }
    changes
}

/// Removes the default privileges of `role`, and the grants to it and by it on the objects that `is_changeable` accepts.
pub fn remove_privileges(
    draft: &mut CatalogDraft,
    role: &Owner,
    is_changeable: impl Fn(&Object) -> bool,
) -> Result<()> {
    draft.add_changes(plan_acl_removals(
        &draft.catalog,
        |key| matches!(key, AclKey::NewRelations { owner, .. } | AclKey::NewSchemas { owner } if owner == role),
    ));
    for object in list_objects(&draft.catalog).into_iter().filter(is_changeable) {
        let mut editor = AclEditor::new(&draft.catalog, &object);
        editor.remove_grantee(role)?;
        while let Some(grant) = editor.grants.iter().find(|grant| grant.grantor == *role) {
            editor.remove_grant(grant.clone(), true)?;
        }
        draft.add_changes(object.plan_grants(&draft.catalog, editor.grants));
    }
    Ok(())
}

impl Execution<'_> {
    pub(super) async fn set_relation_owner(
        &self,
        key: RelationKey,
        is_view: bool,
        owner: RoleName,
    ) -> Result<()> {
        let service = self.session.service.clone();
        self.change_catalog(move |catalog, identity| {
            let relation = get_owned_relation(catalog, identity, &key)?;
            if is_view {
                check_kind(&key.name, relation, true)?;
            }
            let owner = identity.find_own_role(catalog, &owner)?;
            if owner == relation.owner {
                return Ok(Vec::new());
            }
            if !identity.get_rights(catalog).is_administrator {
                service.get_owner_rights(catalog, &owner).require_creation(catalog, key.schema_id)?;
            }
            Ok(plan_relation_transfer(catalog, key.clone(), relation, &owner))
        })
        .await
    }

    pub(super) async fn set_schema_owner(&self, name: String, owner: RoleName) -> Result<()> {
        self.change_catalog(move |catalog, identity| {
            let (owner, schema) = (identity.find_role(catalog, &owner)?, get_schema(catalog, &name)?);
            if owner == schema.owner || schema.id == plimsoll_store::SchemaId::TEMPORARY {
                return Ok(Vec::new());
            }
            let rights = identity.get_rights(catalog);
            rights.require_ownership(&Object::from_schema(&name, schema))?;
            identity.require_membership(catalog, &owner)?;
            rights.require_privileges(catalog, &Object::from_database(), Privileges::CREATE)?;
            Ok(plan_schema_transfer(catalog, &name, schema, &owner))
        })
        .await
    }

    pub(super) async fn reassign_owned(&self, roles: Vec<RoleName>, owner: RoleName) -> Result<()> {
        self.change_catalog(move |catalog, identity| {
            let mut draft = CatalogDraft::new(catalog);
            for role in &roles {
                let (role, owner) =
                    (identity.find_user_role(catalog, role)?, identity.find_own_role(catalog, &owner)?);
                draft.add_changes(plan_reassignment(&draft.catalog, &role, &owner));
            }
            Ok(draft.changes)
        })
        .await
    }

    pub(super) async fn drop_owned(&self, roles: Vec<RoleName>, cascade: bool) -> Result<()> {
        self.change_catalog(move |catalog, identity| {
            let (rights, mut draft) = (identity.get_rights(catalog), CatalogDraft::new(catalog));
            let roles = roles
                .iter()
                .map(|role| identity.find_user_role(catalog, role))
                .collect::<Result<Vec<_>>>()?;
            let relations = catalog.list_relations().filter(|(_, relation)| roles.contains(&relation.owner));
            draft.add_changes(plan_removals(
                catalog,
                identity,
                relations.map(|(key, _)| key).collect(),
                cascade,
            )?);
            let schemas = catalog.schemas.iter().filter(|(_, schema)| roles.contains(&schema.owner));
            let names = BTreeSet::from_iter(schemas.map(|(name, _)| name.clone()));
            draft.add_changes(plan_schema_removals(&draft.catalog, identity, &names, false, cascade)?);
            for role in &roles {
                remove_privileges(&mut draft, role, |object| rights.has_role(&object.owner))?;
            }
            Ok(draft.changes)
        })
        .await
    }
}
