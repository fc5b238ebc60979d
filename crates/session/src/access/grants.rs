//! `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use std::collections::BTreeSet;

use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Catalog, Change, Privileges, RelationKey};

use super::acl::AclEditor;
use super::{AccessCommand, GrantAction, GrantTarget, Object, ObjectKind, OwnedTarget, RoleName};
use crate::definition::get_relation;
use crate::namespace::{BUILTIN_SCHEMAS, RelationName, USER_SCHEMA};
use crate::query::Execution;
use crate::{Identity, Notice};

/// Names an object, which a commit looks up again.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ObjectName {
    Database,
    Schema(String),
    SourceSchema(String),
    Relation(RelationKey),
    SourceTable { schema_name: String, name: String },
    Location(String),
}

impl ObjectName {
    fn find_object(&self, catalog: &Catalog) -> Result<Object> {
        Ok(match self {
            Self::Database => Object::from_database(),
            Self::Schema(name) => Object::from_schema(name, get_schema(catalog, name)?),
            Self::SourceSchema(name) => Object::from_schema_name(catalog, name),
            Self::Relation(key) => Object::from_relation(&key.name, get_relation(catalog, key)?),
            Self::SourceTable { schema_name, name } => Object::from_source_table(schema_name, name),
            Self::Location(path) => Object::from_location(path),
        })
    }
}

pub(super) fn get_schema<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a plimsoll_store::Schema> {
    catalog.schemas.get(name).ok_or_else(|| error!(UndefinedSchema, "schema \"{name}\" does not exist"))
}

/// Returns the changes, and whether the role could grant or revoke all that `action` names.
fn plan_privileges(
    catalog: &Catalog,
    identity: &Identity,
    names: &BTreeSet<ObjectName>,
    action: &GrantAction,
) -> Result<(Vec<Change>, bool)> {
    let (rights, grantees) =
        (identity.get_rights(catalog), identity.find_grantees(catalog, &action.grantees)?);
    let (mut changes, mut is_complete) = (Vec::new(), true);
    for name in names {
        let object = name.find_object(catalog)?;
        let requested = action.privileges.unwrap_or(object.get_kind().get_all_privileges());
        let mut editor = AclEditor::new(catalog, &object);
        let (grantor, privileges) = editor.choose_grantor(&rights, requested);
        // In PostgreSQL, a REVOKE applies to the table's columns too, for which only these privileges count.
        let of_columns =
            Privileges::INSERT | Privileges::SELECT | Privileges::UPDATE | Privileges::REFERENCES;
        let affects_columns = !action.is_grant && !(requested & of_columns).is_empty();
        let relevant = if affects_columns { of_columns } else { object.get_kind().get_all_privileges() };
        if ((privileges | rights.sum_privileges(&editor.grants)) & relevant).is_empty() {
            rights.require_privileges(catalog, &object, requested)?;
        }
        is_complete &= !privileges.is_empty() && privileges.contains(action.privileges.unwrap_or_default());
        grantees.iter().try_for_each(|grantee| editor.apply_action(action, &grantor, grantee, privileges))?;
        changes.extend(object.plan_grants(catalog, editor.grants).filter(|_| !privileges.is_empty()));
    }
    Ok((changes, is_complete))
}

impl Execution<'_> {
    /// Returns the command tag.
    pub async fn change_access(&self, command: &AccessCommand) -> Result<&'static str> {
        match command.clone() {
            AccessCommand::ChangePrivileges { target, action } => {
                let tag = if action.is_grant { "GRANT" } else { "REVOKE" };
                self.change_privileges(&target, action).await.map(|()| tag)
            }
            AccessCommand::ChangeDefaults { owners, schema_names, kind, action } => self
                .change_defaults(owners, schema_names, kind, action)
                .await
                .map(|()| "ALTER DEFAULT PRIVILEGES"),
            AccessCommand::SetOwner { target: OwnedTarget::Schema(name), owner } => {
                self.set_schema_owner(name, owner).await.map(|()| "ALTER SCHEMA")
            }
            AccessCommand::SetOwner { target: OwnedTarget::Relation { name, is_view, if_exists }, owner } => {
                let namespace = self.resolver.get_namespace().await?;
                if let Some(key) = namespace.find_changeable_relation(&name, if_exists).await? {
                    self.set_relation_owner(key, is_view, owner).await?;
                }
                Ok(if is_view { "ALTER VIEW" } else { "ALTER TABLE" })
            }
            AccessCommand::ReassignOwned { roles, owner } => {
                self.reassign_owned(roles, owner).await.map(|()| "REASSIGN OWNED")
            }
            AccessCommand::DropOwned { roles, cascade } => {
                self.drop_owned(roles, cascade).await.map(|()| "DROP OWNED")
            }
        }
    }

    async fn change_privileges(&self, target: &GrantTarget, action: GrantAction) -> Result<()> {
        let (session, names) = (self.session, self.list_targets(target).await?);
        let catalog = &self.resolver.get_namespace().await?.catalog;
        let warning = match (plan_privileges(catalog, &session.identity, &names, &action)?.1, action.is_grant)
        {
            (false, true) => Some("not all privileges were granted, because the role lacks the grant option"),
            (false, false) => {
                Some("not all privileges could be revoked, because the role lacks the grant option")
            }
            (true, false) if session.service.credentials.is_none() => {
                Some("without --admin-password-file, any client can connect as an administrator")
            }
            (true, _) => None,
        };
        self.change_catalog(move |catalog, identity| {
            Ok(plan_privileges(catalog, identity, &names, &action)?.0)
        })
        .await?;
        if let Some(warning) = warning.filter(|_| session.get_settings().are_warnings_enabled()) {
            session.send_notice(Notice::Warning(warning));
        }
        Ok(())
    }

    async fn list_targets(&self, target: &GrantTarget) -> Result<BTreeSet<ObjectName>> {
        let (locations, mut names) = (&self.session.service.locations, BTreeSet::new());
        match target {
            GrantTarget::Database => _ = names.insert(ObjectName::Database),
            GrantTarget::Relations(relation_names) => {
                for name in relation_names {
                    names.insert(self.find_relation_target(name).await?);
                }
            }
            GrantTarget::Schemas(schema_names) => {
                for name in schema_names {
                    names.insert(self.find_schema_target(name).await?);
                }
            }
            GrantTarget::Locations(urls) => {
                for url in urls {
                    names.insert(ObjectName::Location(locations.resolve_grantable(url).await?));
                }
            }
            GrantTarget::SchemaContents { schema_names, has_relations } => {
                for name in schema_names {
                    names.extend(
                        self.list_schema_contents(name).await?.into_iter().filter(|_| *has_relations),
                    );
                }
            }
        }
        Ok(names)
    }

    async fn find_schema_target(&self, name: &str) -> Result<ObjectName> {
        let namespace = self.resolver.get_namespace().await?;
        if BUILTIN_SCHEMAS.contains(&name) {
            bail!(Unsupported, "the privileges in the built-in schema \"{name}\" cannot be changed");
        }
        if !namespace.catalog.schemas.contains_key(name)
            && self.session.service.iceberg_schemas.has_schema(name).await?
        {
            return Ok(ObjectName::SourceSchema(name.into()));
        }
        get_schema(&namespace.catalog, name).map(|_| ObjectName::Schema(name.into()))
    }

    async fn check_schema_usage(&self, name: &str) -> Result<()> {
        let namespace = self.resolver.get_namespace().await?;
        self.find_schema_target(name).await.and(namespace.rights.require_usage(&namespace.catalog, name))
    }

    async fn find_relation_target(&self, name: &RelationName) -> Result<ObjectName> {
        let namespace = self.resolver.get_namespace().await?;
        if let Some(schema_name) = &name.schema {
            self.check_schema_usage(schema_name).await?;
        }
        let schema_name = match namespace.find_relation(name).await? {
            _ if namespace.is_iceberg_table(name).await? => match &name.schema {
                Some(schema_name) => schema_name,
                None => namespace
                    .find_iceberg_schema(&name.name)
                    .await?
                    .ok_or_else(|| name.build_missing_error())?,
            },
            Some(key) if namespace.catalog.get_relation(&key).is_some() => {
                return Ok(ObjectName::Relation(key));
            }
            Some(_) => USER_SCHEMA,
            None => return Err(name.build_missing_error()),
        };
        Ok(ObjectName::SourceTable { schema_name: schema_name.into(), name: name.name.to_lowercase() })
    }

    async fn list_schema_contents(&self, schema_name: &str) -> Result<Vec<ObjectName>> {
        self.check_schema_usage(schema_name).await?;
        let namespace = self.resolver.get_namespace().await?;
        let schema_id = namespace.catalog.schemas.get(schema_name).map(|schema| schema.id);
        let source_names = match schema_id {
            None => {
                self.session.service.iceberg_schemas.list_table_names(schema_name).await?.unwrap_or_default()
            }
            Some(_) if schema_name == USER_SCHEMA => {
                namespace.list_data_tables(None).await?.into_keys().collect()
            }
            Some(_) => Vec::new(),
        };
        let build_name = |name: String| ObjectName::SourceTable {
            schema_name: schema_name.into(),
            name: name.to_lowercase(),
        };
        let keys = namespace.catalog.list_relations().map(|(key, _)| key);
        let relations = keys.filter(|key| Some(key.schema_id) == schema_id).map(ObjectName::Relation);
        Ok(relations.chain(source_names.into_iter().map(build_name)).collect())
    }

    async fn change_defaults(
        &self,
        owners: Vec<RoleName>,
        schema_names: Vec<String>,
        kind: Option<ObjectKind>,
        action: GrantAction,
    ) -> Result<()> {
        self.change_catalog(move |catalog, identity| {
            let (grantees, mut changes) = (identity.find_grantees(catalog, &action.grantees)?, Vec::new());
            for owner in &owners {
                let owner = identity.find_own_role(catalog, owner)?;
                for schema_name in
                    schema_names.iter().map(Some).chain(schema_names.is_empty().then_some(None))
                {
                    let schema = schema_name.map(|name| get_schema(catalog, name)).transpose()?;
                    let Some(kind) = kind else { continue };
                    let object = Object::from_defaults(kind, &owner, schema.map(|schema| schema.id));
                    let privileges = action.privileges.unwrap_or(kind.get_all_privileges());
                    let mut editor = AclEditor::new(catalog, &object);
                    grantees
                        .iter()
                        .try_for_each(|grantee| editor.apply_action(&action, &owner, grantee, privileges))?;
                    changes.extend(object.plan_grants(catalog, editor.grants));
                }
            }
            Ok(changes)
        })
        .await
    }
}
