//! Statements that create and drop relations. Each adds its changes to the session's transaction as one step.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::TableReference;
use parking_lot::Mutex;
use plimsoll_protocol::result::{ResultSpec, ResultTarget};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{
    Catalog, Change, DataFiles, Definition, Relation, RelationId, RelationKey, Role, SpanKind,
};

use crate::binding::BindingMode;
use crate::command::{Command, DropRelations, NewRelation, Query};
use crate::export::check_parquet_types;
use crate::managed_table::build_columns;
use crate::namespace::USER_SCHEMA;
use crate::query::Execution;
use crate::resolver::get_column_names;
use crate::{Identity, pg_catalog};

fn is_view(definition: &Definition) -> bool {
    matches!(definition, Definition::View { .. })
}

fn get_dependencies(definition: &Definition) -> &[RelationKey] {
    match definition {
        Definition::View { dependencies, .. } => dependencies,
        _ => &[],
    }
}

/// Returns `keys` and the views that depend on them, directly or not.
fn find_dependents(catalog: &Catalog, mut keys: BTreeSet<RelationKey>) -> BTreeSet<RelationKey> {
    while let Some((key, _)) = catalog.list_relations().find(|(key, relation)| {
        !keys.contains(key) && get_dependencies(&relation.definition).iter().any(|used| keys.contains(used))
    }) {
        keys.insert(key);
    }
    keys
}

fn build_file_removal(relation: &Relation) -> Option<Change> {
    matches!(relation.definition, Definition::Managed { .. })
        .then_some(Change::RemoveAllFiles { relation_id: relation.id })
}

fn check_replacement(
    identity: &Identity,
    catalog: &Catalog,
    target: &NewRelation,
    is_new_view: bool,
) -> Result<bool> {
    match catalog.get_relation(&RelationKey::in_public_schema(&target.name)) {
        None => Ok(true),
        Some(_) if target.if_not_exists => Ok(false),
        Some(existing) if target.or_replace => {
            check_removal(identity, catalog, &target.name, existing, is_new_view).map(|()| true)
        }
        Some(_) => bail!(DuplicateTable, "relation \"{}\" already exists", target.name),
    }
}

fn check_removal(
    identity: &Identity,
    catalog: &Catalog,
    name: &str,
    relation: &Relation,
    is_view_expected: bool,
) -> Result<()> {
    if is_view(&relation.definition) != is_view_expected {
        bail!(WrongObjectType, "\"{name}\" is not a {}", if is_view_expected { "view" } else { "table" });
    }
    if !identity.may_access(catalog.get_owner_name(&relation.owner)) {
        bail!(PermissionDenied, "must be owner of \"{name}\", or an administrator");
    }
    Ok(())
}

impl Execution<'_> {
    /// Returns the command tag.
    pub async fn run_writing_command(&self, command: &Command) -> Result<String> {
        self.session.identity.require_role(Role::Writer, "this statement")?;
        let schema = self.session.get_settings().get_current_schema();
        if schema != USER_SCHEMA && !matches!(command, Command::CopyToFile { .. }) {
            bail!(UndefinedSchema, "cannot change schema \"{schema}\"; set search_path to \"{USER_SCHEMA}\"");
        }
        match command {
            Command::CreateTable { target, query } => self.create_table(target, query).await,
            Command::CreateView { target, query } => self.create_view(target, query).await,
            Command::CreateExternalTable { target, location, columns, has_column_list } => {
                if self.check_new_name(target, false).await? {
                    let locations = &self.session.service.locations;
                    let location =
                        locations.rebase_on_store(locations.resolve_readable(location).await?).await?;
                    self.resolver.open_external_table(&location, columns, Some(*has_column_list)).await?;
                    let definition = Definition::External {
                        location,
                        columns: columns.clone(),
                        has_column_list: Some(*has_column_list),
                    };
                    self.add_relation(target, definition, None).await?;
                }
                Ok("CREATE TABLE".into())
            }
            Command::CopyToFile { query, location, format } => {
                self.copy_to_file(query, location, format.as_ref()).await
            }
            Command::Drop(command) => self.drop_relations(command).await,
            _ => bail!(Internal, "the statement writes nothing"),
        }
    }

    async fn create_view(&self, target: &NewRelation, query: &Query) -> Result<String> {
        if self.check_new_name(target, true).await? {
            let plan = self.resolver.plan_view(&query.sql, &target.column_names, 1).await?;
            let renamed_count = if query.sql.contains('*') { target.column_names.len() } else { 0 };
            let renamed_columns = self.resolver.list_renamed_columns(&plan, renamed_count).await?;
            let binding = self.resolver.bind_sql(&query.sql, &[], BindingMode::View);
            let references = binding.await?.references.into_iter();
            let namespace = self.resolver.get_namespace().await?;
            let mut dependencies = Vec::new();
            for reference in references {
                if matches!(reference.schema(), None | Some(USER_SCHEMA))
                    && pg_catalog::find_view_sql(&reference).is_none()
                    && namespace.has_relation(reference.table()).await?
                {
                    dependencies.push(RelationKey::in_public_schema(reference.table()));
                }
            }
            let definition = Definition::View {
                sql: query.sql.to_string(),
                column_names: target.column_names.clone(),
                renamed_columns,
                dependencies,
                time_zone: Some(self.session.get_settings().get_time_zone_name().into()),
            };
            self.add_relation(target, definition, None).await?;
        }
        Ok("CREATE VIEW".into())
    }

    async fn create_table(&self, target: &NewRelation, query: &Query) -> Result<String> {
        if !self.check_new_name(target, false).await? {
            return Ok("CREATE TABLE AS".into());
        }
        let service = &self.session.service;
        let plan = self.prepare_for_parquet(self.plan_logically(query).await?).await?;
        let schema = self.describe_plan(&plan).await?;
        check_parquet_types(&schema)?;
        let spec = ResultSpec {
            target: ResultTarget::Table,
            column_names: get_column_names(&schema, &target.column_names)?,
            quota_bytes: service.config.table_quota.as_u64(),
        };
        let definition =
            Definition::from_columns(build_columns(&spec.column_names, &schema)?, Default::default());
        let begin = Change::BeginWrite { query_id: self.handle.get_id().to_string() };
        service.store.update_catalog(|_| Ok(vec![begin.clone()])).await?;
        let manifest = self.run_plan(&plan, spec).await?.manifest;
        self.handle.begin_span(SpanKind::Verification);
        let files = service.store.verify_table(&manifest).await?;
        Ok(match self.add_relation(target, definition, Some(files)).await? {
            true => format!("SELECT {}", manifest.get_row_count()),
            false => "CREATE TABLE AS".into(),
        })
    }

    /// Fails early if the commit would fail now. Returns false if `IF NOT EXISTS` leaves nothing to do.
    async fn check_new_name(&self, target: &NewRelation, is_new_view: bool) -> Result<bool> {
        if pg_catalog::find_view_sql(&TableReference::bare(target.name.as_str())).is_some() {
            bail!(DuplicateTable, "relation \"{}\" already exists in pg_catalog", target.name);
        }
        let namespace = self.resolver.get_namespace().await?;
        match namespace.find_data_table(&target.name).await? {
            None => check_replacement(&self.session.identity, &namespace.catalog, target, is_new_view),
            Some(_) if target.if_not_exists => Ok(false),
            Some(_) => bail!(DuplicateTable, "relation \"{}\" already exists in --data", target.name),
        }
    }

    /// `files` are those that this statement has written. Returns false if `IF NOT EXISTS` has discarded the relation.
    async fn add_relation(
        &self,
        target: &NewRelation,
        definition: Definition,
        files: Option<DataFiles>,
    ) -> Result<bool> {
        let (target, query_id) = (target.clone(), self.handle.get_id().to_string());
        let (key, id) = (RelationKey::in_public_schema(&target.name), RelationId::generate());
        let data_tables = self.filter_data_tables(get_dependencies(&definition)).await?;
        let outcome = Arc::new(Mutex::new(false));
        // In a transaction, the client has the row count before the commit plans the changes again.
        let is_row_count_final = self.session.transaction.is_some() && files.is_some();
        let latest_outcome = outcome.clone();
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            identity.require_role(Role::Writer, "this statement")?;
            let name = &target.name;
            if files.is_some() && !catalog.pending_query_ids.contains(&query_id) {
                bail!(
                    SourceChanged,
                    "the files of \"{name}\" were collected while the coordinator was unresponsive"
                );
            }
            let dependents = find_dependents(catalog, BTreeSet::from([key.clone()]));
            for used in get_dependencies(&definition) {
                if dependents.contains(used) {
                    bail!(
                        DependentObjects,
                        "view \"{name}\" would depend on itself through \"{}\"",
                        used.name
                    );
                }
                if catalog.get_relation(used).is_none() && !data_tables.contains(used) {
                    bail!(UndefinedTable, "relation \"{}\" does not exist", used.name);
                }
            }
            let is_added = check_replacement(identity, catalog, &target, is_view(&definition))?;
            let was_added = std::mem::replace(&mut *latest_outcome.lock(), is_added);
            if is_row_count_final && was_added && !is_added {
                bail!(SourceChanged, "another transaction has created relation \"{name}\"");
            }
            let mut changes = Vec::new();
            if is_added {
                let relation = Relation {
                    id,
                    owner: catalog.find_owner(&identity.user_name),
                    definition: definition.clone(),
                };
                changes.push(Change::SetRelation { key: key.clone(), relation: Some(relation.into()) });
                changes.extend(catalog.get_relation(&key).and_then(|replaced| build_file_removal(replaced)));
                changes.extend(files.clone().map(|files| Change::AddFiles { relation_id: id, files }));
            }
            if files.is_some() {
                changes.push(Change::EndWrite { query_id: query_id.clone(), is_committed: is_added });
            }
            Ok(changes)
        };
        self.handle.begin_span(SpanKind::Publication);
        self.session.change_catalog(plan_changes).await.map(|_| *outcome.lock())
    }

    /// Returns those of `keys` that refer to tables in `--data`.
    async fn filter_data_tables(&self, keys: &[RelationKey]) -> Result<BTreeSet<RelationKey>> {
        let namespace = self.resolver.get_namespace().await?;
        let mut data_tables = BTreeSet::new();
        for key in keys {
            if namespace.catalog.get_relation(key).is_none() && namespace.has_relation(&key.name).await? {
                data_tables.insert(key.clone());
            }
        }
        Ok(data_tables)
    }

    async fn drop_relations(&self, command: &DropRelations) -> Result<String> {
        let tag = if command.is_view { "DROP VIEW" } else { "DROP TABLE" };
        let keys = Vec::from_iter(command.names.iter().map(|name| RelationKey::in_public_schema(name)));
        let data_tables = self.filter_data_tables(&keys).await?;
        let command = command.clone();
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            identity.require_role(Role::Writer, "this statement")?;
            let mut existing_keys = BTreeSet::new();
            for key in &keys {
                let name = &key.name;
                match catalog.get_relation(key) {
                    Some(relation) => check_removal(identity, catalog, name, relation, command.is_view)?,
                    None if data_tables.contains(key) => {
                        bail!(PermissionDenied, "table \"{name}\" is in --data, which is read-only")
                    }
                    None if command.if_exists => continue,
                    None => bail!(UndefinedTable, "relation \"{name}\" does not exist"),
                }
                existing_keys.insert(key.clone());
            }
            let mut changes = Vec::new();
            for key in find_dependents(catalog, existing_keys.clone()) {
                let Some(relation) = catalog.get_relation(&key) else { continue };
                if !existing_keys.contains(&key) {
                    let view = &key.name;
                    if !command.cascade {
                        bail!(
                            DependentObjects,
                            "view \"{view}\" depends on what is being dropped; use CASCADE"
                        );
                    }
                    check_removal(identity, catalog, view, relation, true)?;
                }
                changes.push(Change::SetRelation { key, relation: None });
                changes.extend(build_file_removal(relation));
            }
            Ok(changes)
        };
        self.handle.begin_span(SpanKind::Publication);
        self.session.change_catalog(plan_changes).await.map(|_| tag.into())
    }
}
