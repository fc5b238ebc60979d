//! `CREATE SCHEMA` and `DROP SCHEMA`.

use std::collections::BTreeSet;

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Change, Schema, SchemaId};

use crate::Identity;
use crate::definition::plan_removals;
use crate::namespace::{BUILTIN_SCHEMAS, USER_SCHEMA};
use crate::query::Execution;

impl Execution<'_> {
    pub async fn create_schema(&self, name: &str, if_not_exists: bool) -> Result<()> {
        if name.starts_with("pg_") {
            bail!(ReservedName, "schema name \"{name}\" is reserved, because it starts with \"pg_\"");
        }
        let is_iceberg_schema = !self.resolver.get_namespace().await?.catalog.schemas.contains_key(name)
            && self.session.service.iceberg_schemas.has_schema(name).await?;
        let (name, id) = (name.to_owned(), SchemaId::generate());
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            if catalog.schemas.contains_key(&name)
                || is_iceberg_schema
                || BUILTIN_SCHEMAS.contains(&name.as_str())
            {
                if if_not_exists {
                    return Ok(Vec::new());
                }
                bail!(DuplicateSchema, "schema \"{name}\" already exists");
            }
            let schema = Schema { id, owner: catalog.find_owner(&identity.user_name) };
            Ok(vec![Change::SetSchema { name: name.clone(), schema: Some(schema) }])
        })
        .await
    }

    pub async fn drop_schemas(&self, names: &[String], if_exists: bool, cascade: bool) -> Result<()> {
        let names = BTreeSet::from_iter(names.iter().cloned());
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let (mut changes, mut keys) = (Vec::new(), BTreeSet::new());
            for name in &names {
                if name == USER_SCHEMA || BUILTIN_SCHEMAS.contains(&name.as_str()) {
                    bail!(DependentObjects, "schema \"{name}\" is built in, and cannot be dropped");
                }
                let schema = match catalog.schemas.get(name) {
                    Some(schema) => schema,
                    None if if_exists => continue,
                    None => bail!(UndefinedSchema, "schema \"{name}\" does not exist"),
                };
                identity.require_owner(catalog, &schema.owner, name)?;
                for (key, _) in catalog.list_relations().filter(|(key, _)| key.schema_id == schema.id) {
                    if !cascade {
                        bail!(DependentObjects, "schema \"{name}\" contains \"{}\"; use CASCADE", key.name);
                    }
                    keys.insert(key);
                }
                changes.push(Change::SetSchema { name: name.clone(), schema: None });
            }
            Ok([plan_removals(catalog, identity, keys, cascade)?, changes].concat())
        })
        .await
    }
}
