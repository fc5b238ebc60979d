//! The checks before a query reads a relation.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::common::TableReference;
use datafusion::logical_expr::{Limit, LogicalPlan, lit};
use plimsoll_protocol::{Error, Result, bail};
use plimsoll_store::{Catalog, Owner, Privileges, Role, TEMPORARY_SCHEMA};

use super::files::FileAccess;
use super::rights::{PUBLIC, READERS, WRITERS};
use super::{Object, Rights};
use crate::audit::AUDIT_TABLE;
use crate::namespace::{BUILTIN_SCHEMAS, RelationName, SYSTEM_SCHEMA, USER_SCHEMA};
use crate::resolver::Resolver;
use crate::saved_result::RESULT_SCHEMA;
use crate::{Service, pg_catalog};

const DATA_EXCEPTION_CLASS: &str = "22";

impl Service {
    /// Returns the rights with which a view or an external table of `owner` reads.
    pub(crate) fn get_owner_rights(&self, catalog: &Catalog, owner: &Owner) -> Rights {
        let Owner::Role(_) = owner else { return Rights::build_unrestricted() };
        let name = catalog.get_owner_name(owner);
        match catalog.users.get(name) {
            Some(user) => {
                Rights::compute(catalog, name, self.get_effective_level(user) == Role::Administrator)
            }
            None => Rights { roles: vec![PUBLIC], is_administrator: false },
        }
    }
}

impl Resolver<'_> {
    /// Fails unless the relation `target` may be read: by `view_owner` if a stored view names it, and otherwise by the
    /// session's role. One that does not exist is reported when it is opened.
    pub async fn authorize_read(&self, target: &TableReference, view_owner: Option<&Rights>) -> Result<()> {
        let (schema_name, name) =
            (target.schema().unwrap_or(USER_SCHEMA), RelationName::from_reference(target).name);
        if BUILTIN_SCHEMAS.contains(&schema_name) || pg_catalog::find_view_sql(target).is_some() {
            if (schema_name, name.as_str()) == (SYSTEM_SCHEMA, AUDIT_TABLE) {
                let own_rights = self.session.identity.get_rights(&self.session.get_cached_catalog());
                view_owner.unwrap_or(&own_rights).require_administrator("reading the audit log")?;
                self.has_read_restricted.store(true, Relaxed);
                self.reads_with_owner_rights.fetch_or(!own_rights.is_administrator, Relaxed);
            } else if schema_name == RESULT_SCHEMA
                || (schema_name, name.as_str()) == (SYSTEM_SCHEMA, "queries")
            {
                self.record_private_read();
            }
            return Ok(());
        }
        if schema_name == TEMPORARY_SCHEMA {
            self.record_private_read();
        }
        self.session.audit.relation_names.lock().insert(format!("{schema_name}.{name}"));
        let namespace = self.get_namespace().await?;
        let (catalog, mut rights) = (&*namespace.catalog, view_owner.unwrap_or(&namespace.rights).clone());
        let relation = Object::from_relation_name(catalog, schema_name, &name);
        let check_usage = |rights: &Rights| rights.require_usage(catalog, schema_name);
        let check_selection =
            |rights: &Rights| rights.require_privileges(catalog, &relation, Privileges::SELECT);
        self.reads_with_owner_rights.fetch_or(
            check_usage(&namespace.rights).and(check_selection(&namespace.rights)).is_err(),
            Relaxed,
        );
        let mut usage = check_usage(&rights);
        if view_owner.is_none() {
            let readers = Rights::build_for_readers();
            self.has_read_restricted
                .fetch_or(check_usage(&readers).and(check_selection(&readers)).is_err(), Relaxed);
        } else if std::mem::replace(&mut usage, Ok(())).is_err() {
            // As in PostgreSQL, a stored view needs no USAGE. What all readers have by default ends with it.
            rights.roles.retain(|role| ![READERS, WRITERS].contains(role));
        }
        let is_schema_denied = usage.is_err() && catalog.schemas.contains_key(schema_name);
        let Err(denial) = usage.and(check_selection(&rights)) else { return Ok(()) };
        let name = RelationName { schema: Some(schema_name.into()), name };
        if is_schema_denied
            || namespace.find_relation(&name).await?.is_some()
            || namespace.is_iceberg_table(&name).await?
        {
            return Err(denial);
        }
        Err(RelationName::from_reference(target).build_missing_error())
    }

    /// Returns `view`, below which no expression that can fail is moved if the role may not read the view's relations.
    /// Whether a query fails then depends only on the rows that the view returns, and on the view's own expressions.
    pub fn add_security_barrier(&self, view: Arc<LogicalPlan>) -> Arc<LogicalPlan> {
        match self.reads_with_owner_rights.load(Relaxed) {
            true => Arc::new(LogicalPlan::Limit(Limit {
                skip: Some(lit(0_i64).into()),
                fetch: None,
                input: view,
            })),
            false => view,
        }
    }

    /// Fails if the plan's estimates and counts would describe rows that the role may not read.
    pub fn authorize_explanation(&self) -> Result<()> {
        if self.reads_with_owner_rights.load(Relaxed) {
            bail!(
                PermissionDenied,
                "permission denied: EXPLAIN needs SELECT on each relation that the query's views read"
            );
        }
        Ok(())
    }

    /// A view's own expressions run on rows that it excludes, and a data exception can quote their values. So its
    /// message is replaced if the role may not read those rows itself.
    pub fn redact_error(&self, mut error: Error) -> Error {
        let sqlstate = error.kind.get_sqlstate();
        if sqlstate.starts_with(DATA_EXCEPTION_CLASS) && self.reads_with_owner_rights.load(Relaxed) {
            error.message = format!(
                "data exception {sqlstate}: the details are omitted, because the role lacks SELECT on a relation that a view reads"
            );
        }
        error
    }

    /// Returns the rights with which a new external table over `location` is first opened.
    pub async fn authorize_external_table(&self, location: &str) -> Result<Rights> {
        let readers = self.build_file_access(Rights::build_for_readers()).await?;
        self.has_read_restricted.fetch_or(readers.resolve_readable(location).await.is_err(), Relaxed);
        Ok(self.get_namespace().await?.rights.clone())
    }

    pub async fn build_file_access(&self, rights: Rights) -> Result<FileAccess> {
        Ok(FileAccess::new(&self.session.service, &self.get_namespace().await?.catalog, rights))
    }

    /// Notes that the statement reads rows of unknown origin that only its user can see, such as a saved result.
    pub fn record_private_read(&self) {
        let catalog = self.session.get_cached_catalog();
        let is_restricted = self.session.identity.get_rights(&catalog).may_read_restricted(&catalog);
        self.has_read_restricted.fetch_or(is_restricted, Relaxed);
    }
}
