//! `CREATE SCHEMA` and `DROP SCHEMA`.

use std::collections::BTreeSet;

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{AclKey, Catalog, Change, Privileges, Schema, SchemaId};

use crate::Identity;
use crate::access::{Object, RoleName, plan_acl_removals};
use crate::definition::plan_removals;
use crate::namespace::{BUILTIN_SCHEMAS, USER_SCHEMA};
use crate::query::Execution;

impl Execution<'_> {
    pub async fn create_schema(
        &self,
        name: Option<&str>,
        owner: &RoleName,
        if_not_exists: bool,
    ) -> Result<()> {
        let name = name
            .unwrap_or(self.session.identity.resolve_role_name(&self.session.get_cached_catalog(), owner));
        if name.starts_with("pg_") {
            bail!(ReservedName, "schema name \"{name}\" is reserved, because it starts with \"pg_\"");
        }
        let is_iceberg_schema = !self.resolver.get_namespace().await?.catalog.schemas.contains_key(name)
            && self.session.service.iceberg_schemas.has_schema(name).await?;
        let (name, owner, id) = (name.to_owned(), owner.clone(), SchemaId::generate());
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let owner = identity.find_own_role(catalog, &owner)?;
            identity.get_rights(catalog).require_privileges(
                catalog,
                &Object::from_database(),
                Privileges::CREATE,
            )?;
            if catalog.schemas.contains_key(&name)
                || is_iceberg_schema
                || BUILTIN_SCHEMAS.contains(&name.as_str())
            {
                if if_not_exists {
                    return Ok(Vec::new());
                }
                bail!(DuplicateSchema, "schema \"{name}\" already exists");
            }
            let schema = Schema { id, owner };
            let object = Object::from_schema(&name, &schema);
            let acl_change = object.plan_grants(catalog, object.list_initial_grants(catalog, None));
            Ok([Change::SetSchema { name: name.clone(), schema: Some(schema) }]
                .into_iter()
                .chain(acl_change)
                .collect())
        })
        .await
    }

    pub async fn drop_schemas(&self, names: &[String], if_exists: bool, cascade: bool) -> Result<()> {
        let names = BTreeSet::from_iter(names.iter().cloned());
        self.change_catalog(move |catalog, identity| {
            plan_schema_removals(catalog, identity, &names, if_exists, cascade)
        })
        .await
    }
}

pub fn plan_schema_removals(
    catalog: &Catalog,
    identity: &Identity,
    names: &BTreeSet<String>,
    if_exists: bool,
    cascade: bool,
) -> Result<Vec<Change>> {
    let (mut changes, mut keys) = (Vec::new(), BTreeSet::new());
    for name in names {
        if name == USER_SCHEMA || BUILTIN_SCHEMAS.contains(&name.as_str()) {
            bail!(DependentObjects, "schema \"{name}\" is built in, and cannot be dropped");
        }
        let schema = match catalog.schemas.get(name) {
            Some(schema) => schema,
            None if if_exists => continue,
            None => bail!(UndefinedSchema, "schema \"{name}\" does not exist"),
        };
        identity.get_rights(catalog).require_ownership(&Object::from_schema(name, schema))?;
        for (key, _) in catalog.list_relations().filter(|(key, _)| key.schema_id == schema.id) {
            if !cascade {
                bail!(DependentObjects, "schema \"{name}\" contains \"{}\"; use CASCADE", key.name);
            }
            keys.insert(key);
        }
        changes.push(Change::SetSchema { name: name.clone(), schema: None });
        changes.extend(plan_acl_removals(catalog, |key| matches!(key, AclKey::Schema(id) | AclKey::NewRelations { schema_id: Some(id), .. } if *id == schema.id)));
    }
    Ok([plan_removals(catalog, identity, keys, cascade)?, changes].concat())
}
