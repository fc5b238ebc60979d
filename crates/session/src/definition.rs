//! Statements that create and drop relations. Each adds its changes to the session's transaction as one step.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::logical_expr::LogicalPlan;
use parking_lot::Mutex;
use plimsoll_planner::{BindingRecorder, has_declared_scale, has_unstorable_scale, run_planning_task};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{
    AclKey, Catalog, Change, Column, Definition, Dependency, Privileges, Relation, RelationId, RelationKey,
    SchemaId, SpanKind,
};

use crate::access::{Object, plan_acl_removals};
use crate::binding::BindingMode;
use crate::command::{ColumnDeclaration, Command, DropRelations, NewRelation, Query};
use crate::managed_table::{
    build_columns, build_varchar_array_type, find_column_type, is_varchar_array_name, restore_varchar_type,
};
use crate::namespace::{RelationName, quote_name};
use crate::query::Execution;
use crate::resolver::get_column_names;
use crate::table_writes::{WrittenFiles, find_name_index};
use crate::view_bindings::{check_no_view_of_data_table, find_reassigned_name};
use crate::{Identity, Response, pg_catalog};

pub fn is_view(definition: &Definition) -> bool {
    matches!(definition, Definition::View { .. })
}

pub fn get_dependencies(definition: &Definition) -> impl Iterator<Item = &RelationKey> {
    let dependencies =
        if let Definition::View { dependencies, .. } = definition { &dependencies[..] } else { &[] };
    dependencies.iter().map(|dependency| &dependency.key)
}

/// Returns `keys` and the views that depend on them, directly or not.
pub fn find_dependents(catalog: &Catalog, mut keys: BTreeSet<RelationKey>) -> BTreeSet<RelationKey> {
    while let Some((key, _)) = catalog.list_relations().find(|(key, relation)| {
        !keys.contains(key) && get_dependencies(&relation.definition).any(|used| keys.contains(used))
    }) {
        keys.insert(key);
    }
    keys
}

/// Returns whether `ALTER TABLE` has changed the columns of `earlier` to those of `later`.
fn has_altered_columns(earlier: &Relation, later: &Relation) -> bool {
    let [earlier_columns, later_columns] = [earlier, later].map(|relation| match &relation.definition {
        Definition::Managed { columns, .. } => {
            Vec::from_iter(columns.iter().map(|column| (column.id, &column.name)))
        }
        _ => Vec::new(),
    });
    earlier.id == later.id && earlier_columns != later_columns
}

fn build_file_removal(relation: &Relation) -> Option<Change> {
    matches!(relation.definition, Definition::Managed { .. })
        .then_some(Change::RemoveAllFiles { relation_id: relation.id })
}

pub fn get_relation<'a>(catalog: &'a Catalog, key: &RelationKey) -> Result<&'a Relation> {
    let relation = catalog.get_relation(key).map(|relation| &**relation);
    relation.ok_or_else(|| error!(UndefinedTable, "relation \"{}\" does not exist", key.name))
}

pub fn get_owned_relation<'a>(
    catalog: &'a Catalog,
    identity: &Identity,
    key: &RelationKey,
) -> Result<&'a Relation> {
    let relation = get_relation(catalog, key)?;
    identity
        .get_rights(catalog)
        .require_ownership(&Object::from_relation(&key.name, relation))
        .map(|()| relation)
}

pub fn get_permitted_relation<'a>(
    catalog: &'a Catalog,
    identity: &Identity,
    key: &RelationKey,
    privileges: Privileges,
) -> Result<&'a Relation> {
    let relation = get_relation(catalog, key)?;
    let object = Object::from_relation(&key.name, relation);
    identity.get_rights(catalog).require_privileges(catalog, &object, privileges).map(|()| relation)
}

/// The owner of a schema may drop whatever is in it, and a session its temporary relations.
fn get_droppable_relation<'a>(
    catalog: &'a Catalog,
    identity: &Identity,
    key: &RelationKey,
) -> Result<&'a Relation> {
    let schema = catalog.schemas.values().find(|schema| schema.id == key.schema_id);
    match key.schema_id == SchemaId::TEMPORARY
        || schema.is_some_and(|schema| identity.get_rights(catalog).has_role(&schema.owner))
    {
        true => get_relation(catalog, key),
        false => get_owned_relation(catalog, identity, key),
    }
}

pub fn check_kind(name: &str, relation: &Relation, is_view_expected: bool) -> Result<()> {
    if is_view(&relation.definition) != is_view_expected {
        bail!(WrongObjectType, "\"{name}\" is not a {}", if is_view_expected { "view" } else { "table" });
    }
    Ok(())
}

/// Returns whether `target` is to be added at `key`.
fn check_replacement(
    identity: &Identity,
    catalog: &Catalog,
    key: &RelationKey,
    target: &NewRelation,
    is_new_view: bool,
) -> Result<bool> {
    if key.schema_id != SchemaId::TEMPORARY && catalog.get_schema_name(key.schema_id).is_none() {
        bail!(UndefinedSchema, "the schema of \"{}\" was dropped", key.name);
    }
    identity.get_rights(catalog).require_creation(catalog, key.schema_id)?;
    match catalog.get_relation(key) {
        None => Ok(true),
        Some(_) if target.if_not_exists => Ok(false),
        Some(existing) if target.or_replace => {
            check_kind(&key.name, existing, is_new_view)?;
            get_owned_relation(catalog, identity, key).map(|_| true)
        }
        Some(_) => bail!(DuplicateTable, "relation \"{}\" already exists", key.name),
    }
}

/// Drops the relations at `keys`, and with `cascade` the views that depend on them.
pub fn plan_removals(
    catalog: &Catalog,
    identity: &Identity,
    keys: BTreeSet<RelationKey>,
    cascade: bool,
) -> Result<Vec<Change>> {
    keys.iter().try_for_each(|key| get_droppable_relation(catalog, identity, key).map(drop))?;
    let mut changes = Vec::new();
    for key in find_dependents(catalog, keys.clone()) {
        if !cascade && !keys.contains(&key) {
            bail!(DependentObjects, "view \"{}\" depends on what is being dropped; use CASCADE", key.name);
        }
        let relation = get_droppable_relation(catalog, identity, &key)?;
        changes.extend(plan_acl_removals(catalog, |key| *key == AclKey::Relation(relation.id)));
        changes.push(Change::SetRelation { key, relation: None });
        changes.extend(build_file_removal(relation));
    }
    Ok(changes)
}

impl Execution<'_> {
    pub async fn run_writing_command(&self, command: &Command) -> Result<Response> {
        if let Some(tag) = Box::pin(self.run_lake_command(command)).await? {
            return Ok(Response::Done(tag));
        }
        let tag = match command {
            Command::CreateTable { target, query, has_data } => {
                self.create_table(target, query, *has_data).await
            }
            Command::CreateView { target, query } => self.create_view(target, query).await,
            Command::CreateExternalTable { target, location, columns, has_column_list, untyped_names } => {
                if self.check_new_name(target, false).await? {
                    let location = self.session.resolve_table_location(location).await?;
                    let rights = self.resolver.authorize_external_table(&location).await?;
                    let schema = self
                        .resolver
                        .open_external_table(
                            &location,
                            columns,
                            Some(*has_column_list),
                            Default::default(),
                            rights,
                        )
                        .await?
                        .schema();
                    for name in untyped_names.iter().filter(|_| !has_column_list) {
                        if find_name_index(schema.fields().iter().map(|field| field.name()), name)?.is_none()
                        {
                            bail!(UndefinedColumn, "column \"{name}\" of PARTITIONED BY does not exist");
                        }
                    }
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
            Command::CreateEmptyTable { target, columns } => {
                self.create_empty_table(target, columns).await.map(|()| "CREATE TABLE".into())
            }
            Command::CreateTableLike { target, source, includes_defaults } => self
                .create_table_like(target, source, *includes_defaults)
                .await
                .map(|()| "CREATE TABLE".into()),
            Command::Insert(insertion) => return self.insert_rows(insertion).await,
            Command::ChangeRows(change) => return self.change_rows(change).await,
            Command::WriteBufferedRows(table) => self.write_buffered_table(table).await,
            Command::CopyFromClient { target, format } => self.copy_from_client(target, format).await,
            Command::Comment(comment) => self.set_comment(comment).await.map(|()| "COMMENT".into()),
            Command::Truncate(names) => self.truncate_tables(names).await.map(|()| "TRUNCATE TABLE".into()),
            Command::Alter(command) => {
                let tag = if command.is_view { "ALTER VIEW" } else { "ALTER TABLE" };
                self.alter_relation(command).await.map(|()| tag.into())
            }
            Command::CreateSchema { name, owner, if_not_exists } => self
                .create_schema(name.as_deref(), owner, *if_not_exists)
                .await
                .map(|()| "CREATE SCHEMA".into()),
            Command::DropSchemas { names, if_exists, cascade } => {
                self.drop_schemas(names, *if_exists, *cascade).await.map(|()| "DROP SCHEMA".into())
            }
            Command::Access(command) => self.change_access(command).await.map(String::from),
            Command::Drop(command) => self.drop_relations(command).await,
            _ => bail!(Internal, "the statement writes nothing"),
        };
        tag.map(Response::Done)
    }

    /// Like [`Session::change_catalog`](crate::Session::change_catalog), and records that in the timeline.
    pub async fn change_catalog(
        &self,
        plan_changes: impl Fn(&Catalog, &Identity) -> Result<Vec<Change>> + Send + Sync + 'static,
    ) -> Result<()> {
        self.handle.begin_span(SpanKind::Publication);
        self.session.change_catalog(plan_changes).await.map(drop)
    }

    async fn create_view(&self, target: &NewRelation, query: &Query) -> Result<String> {
        if self.check_new_name(target, true).await? {
            let recorder = Arc::<BindingRecorder>::default();
            let plan =
                self.resolver.plan_view(&query.sql, &target.column_names, Some(recorder.clone())).await?;
            let renamed_columns =
                self.resolver.list_renamed_columns(&plan, target.column_names.len()).await?;
            let binding = self.resolver.bind_sql(&query.sql, &[], BindingMode::View).await?;
            let mut names = binding.required_relations;
            let references =
                binding.references.iter().filter(|reference| pg_catalog::find_view_sql(reference).is_none());
            names.extend(references.map(RelationName::from_reference));
            let namespace = self.resolver.get_namespace().await?;
            let mut dependencies = Vec::new();
            for written in names {
                // A dependency cannot record such a schema.
                if written.schema.is_none()
                    && let Some(schema_name) = namespace.find_iceberg_schema(&written.name).await?
                {
                    bail!(
                        Unsupported,
                        "a view must name a table of --iceberg-catalog with its schema: {schema_name}.{}",
                        written.name
                    );
                }
                if let Some(key) = namespace.find_relation(&written).await? {
                    dependencies.push(Dependency {
                        written_schema: written.schema,
                        written_name: written.name,
                        key,
                        bound_relation: None,
                    });
                }
            }
            let mut target = target.clone();
            if dependencies.iter().any(|used| used.key.schema_id == SchemaId::TEMPORARY) {
                target.name.make_temporary()?;
            }
            if namespace.locate_new_relation(&target.name)?.schema_id == SchemaId::TEMPORARY {
                for used in &mut dependencies {
                    used.bound_relation = namespace.catalog.get_relation(&used.key).cloned();
                }
            }
            let definition = Definition::View {
                sql: query.sql.to_string(),
                column_names: target.column_names.clone(),
                renamed_columns,
                dependencies,
                time_zone: Some(self.session.get_settings().get_time_zone_name().into()),
                bindings: Some(recorder.take_bindings()),
            };
            self.add_relation(&target, definition, None).await?;
        }
        Ok("CREATE VIEW".into())
    }

    async fn create_table(&self, target: &NewRelation, query: &Query, has_data: bool) -> Result<String> {
        if !self.check_new_name(target, false).await? {
            return Ok("CREATE TABLE AS".into());
        }
        let plan = self.prepare_for_parquet(self.plan_logically(query).await?).await?;
        let columns = self.derive_columns(&plan, &target.column_names).await?;
        let written = if has_data { Some(self.write_files(&plan, &columns).await?) } else { None };
        let row_count = written.as_ref().map(|written| written.row_count);
        let is_added =
            self.add_relation(target, Definition::from_columns(columns, Default::default()), written).await?;
        Ok(row_count
            .filter(|_| is_added)
            .map_or("CREATE TABLE AS".into(), |row_count| format!("SELECT {row_count}")))
    }

    async fn create_empty_table(
        &self,
        target: &NewRelation,
        declarations: &[ColumnDeclaration],
    ) -> Result<()> {
        if self.check_new_name(target, false).await? {
            let mut columns = Vec::<Column>::new();
            for (declaration, id) in declarations.iter().zip(1..) {
                if columns.iter().any(|column| column.name == declaration.name) {
                    bail!(DuplicateColumn, "column \"{}\" specified more than once", declaration.name);
                }
                columns.push(self.define_column(declaration, id).await?);
            }
            self.add_relation(target, Definition::from_columns(columns, Default::default()), None).await?;
        }
        Ok(())
    }

    async fn create_table_like(
        &self,
        target: &NewRelation,
        source: &RelationName,
        includes_defaults: bool,
    ) -> Result<()> {
        if !self.check_new_name(target, false).await? {
            return Ok(());
        }
        let namespace = self.resolver.get_namespace().await?;
        let (schema_name, key) =
            (namespace.resolve_schema_name(source).await?, namespace.find_relation(source).await?);
        let sql = format!("SELECT * FROM {}.{}", quote_name(schema_name), quote_name(&source.name));
        let plan =
            self.resolver.plan_query(self.resolver.bind_sql(&sql, &[], BindingMode::Query).await?).await?;
        let mut columns = self.derive_columns(&self.prepare_for_parquet(plan).await?, &[]).await?;
        if let Some(Definition::Managed { columns: originals, .. }) =
            key.and_then(|key| namespace.catalog.get_relation(&key)).map(|relation| &relation.definition)
        {
            for (column, original) in columns.iter_mut().zip(originals) {
                (column.is_not_null, column.max_length) = (original.is_not_null, original.max_length);
                column.default_sql = original.default_sql.clone().filter(|_| includes_defaults);
            }
        }
        self.add_relation(target, Definition::from_columns(columns, Default::default()), None).await.map(drop)
    }

    /// Returns the columns of a table that stores the rows of `plan`. The first have `column_names`.
    async fn derive_columns(&self, plan: &Arc<LogicalPlan>, column_names: &[String]) -> Result<Vec<Column>> {
        let schema = self.describe_plan(plan).await?;
        let (names, source) = (get_column_names(&schema, column_names)?, plan.clone());
        run_planning_task(&self.resolver.state, move |_, _| {
            if let Some(index) = (0..names.len()).find(|&index| has_unstorable_scale(&source, index)) {
                bail!(
                    Unsupported,
                    "the scale of column \"{}\" must be from 0 to its precision; cast it to numeric",
                    names[index]
                );
            }
            let mut columns = build_columns(&names, &schema, |index| has_declared_scale(&source, index))?;
            for (column, field) in columns.iter_mut().zip(source.schema().fields()) {
                restore_varchar_type(column, field.data_type());
            }
            Ok(columns)
        })
        .await
    }

    pub async fn define_column(&self, declaration: &ColumnDeclaration, id: u32) -> Result<Column> {
        let ColumnDeclaration { ref name, ref sql_type, is_not_null, max_length, ref default_sql } =
            *declaration;
        let sql_type = match is_varchar_array_name(sql_type) {
            true => build_varchar_array_type(),
            false => find_column_type(self.resolver.build_field(name, sql_type).await?.data_type())?,
        };
        let column = Column { is_not_null, max_length, ..Column::new(id, name, sql_type) };
        Ok(Column {
            default_sql: self.resolver.prepare_default(&column, default_sql.as_deref()).await?,
            ..column
        })
    }

    /// Fails early if the commit would fail now. Returns false if `IF NOT EXISTS` leaves nothing to do.
    pub async fn check_new_name(&self, target: &NewRelation, is_new_view: bool) -> Result<bool> {
        let namespace = self.resolver.get_namespace().await?;
        namespace.check_writable_schema(&target.name).await?;
        let key = namespace.locate_new_relation(&target.name)?;
        match namespace.find_read_only_source(&key).await? {
            None => check_replacement(&self.session.identity, &namespace.catalog, &key, target, is_new_view),
            Some(_) if target.if_not_exists => Ok(false),
            Some(source) => bail!(DuplicateTable, "relation \"{}\" already exists in {source}", key.name),
        }
    }

    /// Returns false if `IF NOT EXISTS` has discarded the relation.
    pub async fn add_relation(
        &self,
        target: &NewRelation,
        definition: Definition,
        written: Option<WrittenFiles>,
    ) -> Result<bool> {
        let target = target.clone();
        let namespace = self.resolver.get_namespace().await?;
        let (key, id) = (namespace.locate_new_relation(&target.name)?, RelationId::generate());
        self.session
            .catalog_transaction
            .lock()
            .transient_ids
            .extend(target.is_dropped_on_commit.then_some(id));
        // It is `None` for a table of `--data`.
        let used_relations = Vec::from_iter(
            get_dependencies(&definition).map(|used| namespace.catalog.get_relation(used).cloned()),
        );
        check_no_view_of_data_table(
            &self.session.service.store.get_cached_catalog(),
            &namespace.catalog,
            &key,
        )?;
        let view_upgrades = match target.or_replace {
            true => self.session.prepare_view_upgrades(&namespace.catalog, &key).await?,
            false => Default::default(),
        };
        let outcome = Arc::new(Mutex::new(false));
        // In a transaction, the client has the row count before the commit plans the changes again.
        let is_row_count_final = self.session.transaction.is_some() && written.is_some();
        let (latest_outcome, is_restricted) =
            (outcome.clone(), self.resolver.has_read_restricted.load(Relaxed));
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            let name = &key.name;
            let dependents = find_dependents(catalog, BTreeSet::from([key.clone()]));
            for (used, earlier) in get_dependencies(&definition).zip(&used_relations) {
                if dependents.contains(used) {
                    bail!(
                        DependentObjects,
                        "view \"{name}\" would depend on itself through \"{}\"",
                        used.name
                    );
                }
                match (earlier, catalog.get_relation(used)) {
                    (None, None) => {}
                    (Some(_), None) => bail!(UndefinedTable, "relation \"{}\" does not exist", used.name),
                    (Some(earlier), Some(later)) if earlier.get_original_id() == later.get_original_id() => {
                        if has_altered_columns(earlier, later)
                            || find_reassigned_name(earlier, later).is_some()
                        {
                            bail!(
                                SourceChanged,
                                "another transaction has changed the columns of \"{}\"",
                                used.name
                            );
                        }
                    }
                    (_, Some(_)) => {
                        bail!(SourceChanged, "another transaction has created relation \"{}\"", used.name)
                    }
                }
            }
            let is_added = check_replacement(identity, catalog, &key, &target, is_view(&definition))?;
            let was_added = std::mem::replace(&mut *latest_outcome.lock(), is_added);
            if is_row_count_final && was_added && !is_added {
                bail!(SourceChanged, "another transaction has created relation \"{name}\"");
            }
            let mut changes = Vec::new();
            if is_added {
                let replaced = catalog.get_relation(&key);
                let replaced_object = replaced.map(|replaced| Object::from_relation(name, replaced));
                let creator = catalog.find_owner(identity.get_role_name(catalog));
                let relation = Relation {
                    id,
                    owner: replaced.map_or(creator, |replaced| replaced.owner.clone()),
                    definition: definition.clone(),
                    comments: Default::default(),
                    original_id: replaced.map(|replaced| replaced.get_original_id()),
                };
                let object = Object::from_relation(name, &relation);
                if replaced.is_some() {
                    changes.extend(view_upgrades.plan_changes(catalog, &key)?);
                }
                changes.push(Change::SetRelation { key: key.clone(), relation: Some(relation.into()) });
                changes.extend(object.plan_new_relation(
                    catalog,
                    key.schema_id,
                    replaced_object.as_ref(),
                    is_restricted,
                ));
                changes.extend(replaced.and_then(|replaced| build_file_removal(replaced)));
                changes.extend(
                    written
                        .iter()
                        .map(|written| Change::AddFiles { relation_id: id, files: written.files.clone() }),
                );
            }
            changes.extend(written.as_ref().map(|written| written.plan_end(catalog, is_added)).transpose()?);
            Ok(changes)
        };
        self.change_catalog(plan_changes).await.map(|()| *outcome.lock())
    }

    async fn drop_relations(&self, command: &DropRelations) -> Result<String> {
        let DropRelations { is_view, if_exists, cascade, .. } = *command;
        let (namespace, mut keys) = (self.resolver.get_namespace().await?, BTreeSet::new());
        for name in &command.names {
            keys.extend(namespace.find_changeable_relation(name, if_exists).await?);
        }
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            let mut dropped_keys = keys.clone();
            for key in &keys {
                match catalog.get_relation(key) {
                    Some(relation) => check_kind(&key.name, relation, is_view)?,
                    None if if_exists => _ = dropped_keys.remove(key),
                    None => {}
                }
            }
            plan_removals(catalog, identity, dropped_keys, cascade)
        };
        self.change_catalog(plan_changes)
            .await
            .map(|()| if is_view { "DROP VIEW" } else { "DROP TABLE" }.into())
    }
}
