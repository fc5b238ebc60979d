//! Opens the relations that one query names, each once, so that all its attempts read the same files.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, TableProvider,
};
use datafusion::common::TableReference;
use datafusion::datasource::ViewTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{ObjectName, TableFactor, Visit, Visitor};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use plimsoll_budget::PlanningBudget;
use plimsoll_expr::SqlType;
use plimsoll_pgformat::Parameter;
use plimsoll_pgformat::Zone;
use plimsoll_planner::{
    BindingRecorder, FieldOrder, ListingObserver, LiteralSource, ParquetTable, RelationTargets, SessionTimes,
    compute_result_schema, convert_error, create_logical_plan, get_planning_budget, get_result_schema,
    get_time_zone, observe_listing, resolve_calls, run_planning_task, set_cache_mode,
    set_forced_distribution, set_forced_filters, set_forced_routing,
};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_store::{Definition, Dependency, Relation, RelationKey, SchemaId, SpanKind};
use plimsoll_table::{Declaration, Revision, Table};
use tokio::sync::{Mutex, OnceCell};

use crate::access::{Rights, TableOrigin};
use crate::audit::AUDIT_TABLE;
use crate::binding::{BindingMode, BoundQuery};
use crate::definition::is_view;
use crate::equality_deletes::plan_anti_join;
use crate::iceberg_schemas::is_reserved_name;
use crate::namespace::{BUILTIN_SCHEMAS, CATALOG_NAME, Namespace, RelationName, SYSTEM_SCHEMA, USER_SCHEMA};
use crate::parser::spelling::remove_ignored_modifiers;
use crate::saved_result::RESULT_SCHEMA;
use crate::table_versions::{
    build_version_error, copy_version, evaluate_time, parse_revision, remove_version,
};
use crate::view_bindings::{check_bindings, check_earlier_labels, locate_dependencies};
use crate::widening::Widening;
use crate::{RelationPattern, Session, pg_catalog, system_tables};

/// How often a relation is opened again for its columns, if one of its files is replaced meanwhile.
const MAX_REOPEN_COUNT: usize = 3;
const MAX_VIEW_DEPTH: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Only the columns of the query matter, so relations that are costly to fill stay empty.
    Describe,
    /// Holds the query's id, unless it runs on the coordinator.
    Run(Option<QueryId>),
}

pub struct Resolver<'a> {
    pub session: &'a Session,
    pub purpose: Purpose,
    pub state: Arc<SessionState>,
    pub widening: Arc<Widening>,
    namespace: OnceCell<Namespace>,
    schemas: Arc<MemoryCatalogProvider>,
    /// The relations that `system.columns` describes. The lock is held while a system table is built.
    described_relations: Mutex<Vec<RelationPattern>>,
    has_table_error: AtomicBool,
    /// Those of the statement's query.
    audit_time_bounds: OnceCell<Vec<(String, bool)>>,
    /// Whether the statement names anything that not every reader may read.
    pub has_read_restricted: AtomicBool,
    /// Whether a view reads a relation that the session's role may not read.
    pub reads_with_owner_rights: AtomicBool,
    /// Whether `schemas` may have relations that were opened with the rights of a view's owner.
    has_stored_view: AtomicBool,
    is_listing: bool,
}

impl<'a> Resolver<'a> {
    pub fn new(session: &'a Session, purpose: Purpose) -> Result<Self> {
        Self::with_widening(session, purpose, Arc::default())
    }

    /// Returns one that finds only columns, as the catalog shows them to everyone. It needs no privilege, and runs nothing.
    pub fn for_listing(session: &'a Session) -> Result<Self> {
        Ok(Self { is_listing: true, ..Self::new(session, Purpose::Describe)? })
    }

    pub fn with_widening(session: &'a Session, purpose: Purpose, widening: Arc<Widening>) -> Result<Self> {
        let (schemas, catalogs) = create_catalog(BUILTIN_SCHEMAS.into_iter().chain([USER_SCHEMA]))?;
        let mut state = session.service.planner_state.clone();
        state.register_catalog_list(catalogs);
        state.config_mut().options_mut().execution.time_zone =
            Some(session.get_settings().get_time_zone_name().into());
        set_forced_distribution(&mut state, session.get_settings().get_entry("force_distribution")?.1);
        set_forced_routing(&mut state, session.get_settings().get_entry("force_routing")?.1);
        set_cache_mode(&mut state, session.get_settings().get_cache_mode());
        set_forced_filters(&mut state, session.get_settings().get_entry("force_runtime_filters")?.1);
        state.config_mut().set_extension(Arc::new(PlanningBudget::new(&session.service.memory.statements)));
        state.config_mut().set_extension(Arc::new(plimsoll_planner::RecursionCount::default()));
        let statement_start = match purpose {
            Purpose::Describe => SystemTime::now(),
            Purpose::Run(_) => session.statement_start,
        };
        state.config_mut().set_extension(Arc::new(SessionTimes {
            transaction_start: session.get_transaction_start().unwrap_or(statement_start),
            statement_start,
            field_order: session.get_settings().get_field_order(),
            literal_source: LiteralSource::Statement,
            literal_zone: None,
        }));
        let described_relations = Mutex::new(vec![RelationPattern::Any]);
        Ok(Self {
            session,
            purpose,
            state: Arc::new(state),
            widening,
            namespace: OnceCell::new(),
            schemas,
            described_relations,
            has_table_error: AtomicBool::new(false),
            audit_time_bounds: OnceCell::new(),
            has_read_restricted: false.into(),
            reads_with_owner_rights: false.into(),
            has_stored_view: false.into(),
            is_listing: false,
        })
    }

    /// Returns whether a table has failed to open. An error in the text of a query or a view does not count.
    pub fn has_table_error(&self) -> bool {
        self.has_table_error.load(Relaxed)
    }

    fn record_table_error<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|_| self.has_table_error.store(true, Relaxed))
    }

    /// Gives the statement its id. The time spent on listing then goes to its timeline.
    pub fn set_query_id(&mut self, query_id: QueryId) {
        self.purpose = Purpose::Run(Some(query_id));
        let cluster = self.session.service.cluster.clone();
        let observer = ListingObserver(Box::new(move |is_listing| {
            cluster.begin_span(query_id, if is_listing { SpanKind::Listing } else { SpanKind::Planning });
        }));
        Arc::make_mut(&mut self.state).config_mut().set_extension(Arc::new(observer));
    }

    pub async fn get_namespace(&self) -> Result<&Namespace> {
        let read_namespace = async || {
            let namespace = self.session.read_namespace().await?;
            for name in namespace.catalog.schemas.keys().filter(|name| *name != USER_SCHEMA) {
                self.schemas
                    .register_schema(name, Arc::new(MemorySchemaProvider::new()))
                    .map_err(convert_error)?;
            }
            Ok(namespace)
        };
        self.namespace.get_or_try_init(read_namespace).await
    }

    /// Makes `provider` the relation `name` of the schema `system`, for this statement.
    pub fn register_system_table(&self, name: &str, provider: Arc<dyn TableProvider>) -> Result<()> {
        let schema = self.schemas.schema(SYSTEM_SCHEMA).expect("the built-in schemas are registered");
        schema.register_table(name.into(), provider).map(drop).map_err(convert_error)
    }

    pub async fn bind_sql(
        &self,
        sql: &str,
        parameters: &[Parameter],
        mode: BindingMode,
    ) -> Result<BoundQuery> {
        self.session.bind_sql(&get_planning_budget(&self.state), sql, parameters, mode, None).await
    }

    /// A resolver plans one query, since its system tables hold only the rows that this query needs.
    pub async fn plan_query(&self, query: BoundQuery) -> Result<Arc<LogicalPlan>> {
        self.described_relations.lock().await.clone_from(&query.described_relations);
        _ = self.audit_time_bounds.set(query.audit_time_bounds.clone());
        let plan = self.plan_at_depth(&self.state, query, 0).await;
        self.namespace.get().into_iter().for_each(Namespace::release_unread_tables);
        plan
    }

    pub async fn describe_relation(&self, key: &RelationKey) -> Result<SchemaRef> {
        let mut outcome = self.open_relation(key, Revision::Latest, 0).await;
        for _ in 0..MAX_REOPEN_COUNT {
            if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::SourceChanged) {
                outcome = self.open_relation(key, Revision::Latest, 0).await;
            }
        }
        let provider = outcome?;
        if provider.get_logical_plan().is_none() {
            let fields = provider.schema().fields().clone();
            let describe_field = |field: &Arc<Field>| {
                let is_varchar = *field.data_type() == SqlType::Varchar.get_logical_type();
                let data_type =
                    if is_varchar { SqlType::Text.get_physical_type() } else { field.data_type().clone() };
                Field::new(field.name(), data_type, field.is_nullable())
            };
            return Ok(Arc::new(Schema::new(Vec::from_iter(fields.iter().map(describe_field)))));
        }
        run_planning_task(&self.state, move |state, _| {
            compute_result_schema(state, &provider.get_logical_plan().expect("it is a view"))
        })
        .await
    }

    pub async fn plan_view(
        &self,
        sql: &str,
        column_names: &[String],
        recorder: Option<Arc<BindingRecorder>>,
    ) -> Result<Arc<LogicalPlan>> {
        let query = BoundQuery { recorder, ..self.bind_sql(sql, &[], BindingMode::View).await? };
        self.plan_bound_view(query, column_names, 1, LiteralSource::NewView, None).await
    }

    async fn plan_bound_view(
        &self,
        query: BoundQuery,
        column_names: &[String],
        depth: usize,
        literal_source: LiteralSource,
        literal_zone: Option<Zone>,
    ) -> Result<Arc<LogicalPlan>> {
        if depth > MAX_VIEW_DEPTH {
            bail!(StatementTooComplex, "views are nested more than {MAX_VIEW_DEPTH} deep");
        }
        let view_state = Self::build_view_state(&self.state, literal_source, literal_zone);
        let (has_own_state, state) = (view_state.is_some(), view_state.unwrap_or_else(|| self.state.clone()));
        let mut plan = self.plan_at_depth(&state, query, depth).await?;
        let column_names = column_names.to_vec();
        run_planning_task(&state, move |state, _| {
            let names = get_column_names(&*compute_result_schema(state, &plan)?, &column_names)?;
            plimsoll_planner::check_view_subscripts(&plan).map_err(convert_error)?;
            if has_own_state {
                plan = Arc::new(resolve_calls(state, Arc::unwrap_or_clone(plan)).map_err(convert_error)?);
            }
            let columns = plan.schema().columns().into_iter().zip(names);
            let renamed = columns.map(|(column, name)| Expr::Column(column).alias(name));
            let builder = LogicalPlanBuilder::from(plan).project(renamed);
            builder.and_then(LogicalPlanBuilder::build).map(Arc::new).map_err(convert_error)
        })
        .await
    }

    /// Returns the state for a view's own text, unless its literals mean the same as in the statement.
    fn build_view_state(
        state: &SessionState,
        literal_source: LiteralSource,
        literal_zone: Option<Zone>,
    ) -> Option<Arc<SessionState>> {
        let times = state.config().get_extension::<SessionTimes>();
        let times =
            *times.filter(|times| times.field_order != FieldOrder::default() || literal_zone.is_some())?;
        let mut state = state.clone();
        state.config_mut().set_extension(Arc::new(SessionTimes { literal_source, literal_zone, ..times }));
        Some(Arc::new(state))
    }

    async fn open_relation(
        &self,
        key: &RelationKey,
        revision: Revision,
        depth: usize,
    ) -> Result<Arc<dyn TableProvider>> {
        let namespace = self.get_namespace().await?;
        if let Some(relation) = namespace.catalog.get_relation(key) {
            if self.purpose != Purpose::Describe {
                namespace.record_read(key, relation);
                let committed = self.session.service.store.get_cached_catalog();
                self.session.catalog_transaction.lock().validate_relation(&committed, key, relation.id)?;
            }
            let outcome = self.open_definition(key, relation, revision, depth).await;
            return if is_view(&relation.definition) { outcome } else { self.record_table_error(outcome) };
        }
        self.record_table_error(self.open_data_table(key, revision).await)
    }

    async fn open_data_table(&self, key: &RelationKey, revision: Revision) -> Result<Arc<dyn TableProvider>> {
        let (namespace, name) = (self.get_namespace().await?, &key.name);
        let urls =
            if key.schema_id == SchemaId::PUBLIC { namespace.find_data_table(name).await? } else { None };
        let urls = urls.ok_or_else(|| error!(UndefinedTable, "relation \"{name}\" does not exist"))?;
        let [url] = &urls[..] else {
            bail!(DuplicateTable, "relation \"{name}\" is ambiguous; rename one of {}", urls.join(" and "))
        };
        self.session.service.locations.check_data_table(url).await?;
        self.open_table(TableOrigin::Data(name), url, Vec::new(), None, revision).await
    }

    async fn open_definition(
        &self,
        key: &RelationKey,
        relation: &Relation,
        revision: Revision,
        depth: usize,
    ) -> Result<Arc<dyn TableProvider>> {
        let (service, catalog) = (&self.session.service, &self.get_namespace().await?.catalog);
        let get_owner_rights = || match self.is_listing {
            true => Rights::build_unrestricted(),
            false => service.get_owner_rights(catalog, &relation.owner),
        };
        let name = &key.name;
        match &relation.definition {
            Definition::External { location, columns, has_column_list } => {
                let columns = Vec::from_iter(
                    columns.iter().map(|(name, text)| (name.clone(), remove_ignored_modifiers(text))),
                );
                self.open_external_table(location, &columns, *has_column_list, revision, get_owner_rights())
                    .await
            }
            _ if revision != Revision::Latest => Err(build_version_error(name)),
            Definition::Managed { columns, variable_scales, .. } => {
                let files = catalog.get_files(relation.id);
                service.open_managed_files(Some(relation.id), name, columns, variable_scales, files).await
            }
            Definition::View { sql, bindings, .. } => {
                let needs_check = match bindings {
                    Some(recorded) => !recorded.is_empty(),
                    None => sql.to_ascii_lowercase().contains("unpivot"),
                };
                let recorder = needs_check.then(Arc::<BindingRecorder>::default);
                let view = self
                    .open_stored_view(key, &relation.definition, get_owner_rights(), depth, recorder.clone())
                    .await?;
                match (bindings, recorder.map(|recorder| recorder.take_bindings())) {
                    (Some(recorded), Some(current)) => check_bindings(name, recorded, &current)?,
                    (None, Some(current)) => check_earlier_labels(name, &current)?,
                    (_, None) => {}
                }
                Ok(view)
            }
        }
    }

    pub async fn open_stored_view(
        &self,
        key: &RelationKey,
        definition: &Definition,
        owner: Rights,
        depth: usize,
        recorder: Option<Arc<BindingRecorder>>,
    ) -> Result<Arc<dyn TableProvider>> {
        let Definition::View {
            sql, column_names, renamed_columns, dependencies, time_zone, bindings, ..
        } = definition
        else {
            bail!(Internal, "\"{}\" is not a view", key.name)
        };
        let literal_zone = time_zone.as_deref().and_then(Zone::parse_setting);
        let literal_zone = literal_zone.filter(|zone| *zone != self.session.get_settings().get_time_zone());
        let dependencies = locate_dependencies(key, &self.get_namespace().await?.catalog, dependencies)?;
        self.has_stored_view.store(true, Relaxed);
        let mut query = BoundQuery { recorder, ..self.bind_stored_view(sql, dependencies, owner).await? };
        if let datafusion::sql::parser::Statement::Statement(statement) = &mut query.statement
            && bindings.iter().flatten().all(|(part, _)| part != plimsoll_planner::CHANGED_CALL)
        {
            plimsoll_planner::restore_earlier_calls(statement);
        }
        let planning =
            self.plan_bound_view(query, column_names, depth + 1, LiteralSource::StoredView, literal_zone);
        let view = build_view_table(self.add_security_barrier(planning.await?));
        self.check_renamed_columns(&key.name, &*view, renamed_columns).await.map(|()| view)
    }

    pub async fn open_external_table(
        &self,
        location: &str,
        columns: &[(String, String)],
        has_column_list: Option<bool>,
        revision: Revision,
        rights: Rights,
    ) -> Result<Arc<dyn TableProvider>> {
        let fields =
            try_join_all(columns.iter().map(|(name, sql_type)| self.build_field(name, sql_type))).await?;
        let url = self.build_file_access(rights.clone()).await?.resolve_readable(location).await?;
        self.open_table(TableOrigin::External(&rights), &url, fields, has_column_list, revision).await
    }

    async fn bind_stored_view(
        &self,
        sql: &str,
        dependencies: Vec<Dependency>,
        owner: Rights,
    ) -> Result<BoundQuery> {
        let budget = get_planning_budget(&self.state);
        let query = self.session.bind_sql(&budget, sql, &[], BindingMode::View, Some(dependencies)).await?;
        Ok(BoundQuery { view_owner: Some(owner), ..query })
    }

    async fn open_builtin_view(&self, sql: &str, depth: usize) -> Result<Arc<dyn TableProvider>> {
        let query = self.bind_stored_view(sql, Vec::new(), Rights::build_unrestricted()).await?;
        self.plan_bound_view(query, &[], depth + 1, LiteralSource::StoredView, None)
            .await
            .map(build_view_table)
    }

    pub fn plan_at_depth<'b>(
        &'b self,
        state: &'b Arc<SessionState>,
        query: BoundQuery,
        depth: usize,
    ) -> BoxFuture<'b, Result<Arc<LogicalPlan>>> {
        async move {
            let opening = try_join_all(
                query.references.iter().map(|reference| self.open_reference(state, reference, &query, depth)),
            );
            let targets =
                if depth == 0 { observe_listing(&self.state, opening).await } else { opening.await }?;
            let (targets, mut state) = (HashMap::from_iter(targets.into_iter().flatten()), state.clone());
            if self.has_stored_view.load(Relaxed) {
                let opened =
                    query.references.iter().map(|reference| targets.get(reference).unwrap_or(reference));
                Arc::make_mut(&mut state)
                    .register_catalog_list(self.select_relations(opened.collect()).await?);
            }
            if !targets.is_empty() {
                Arc::make_mut(&mut state).config_mut().set_extension(Arc::new(RelationTargets(targets)));
            }
            if let Some(recorder) = query.recorder {
                Arc::make_mut(&mut state).config_mut().set_extension(recorder);
            }
            create_logical_plan(&state, query.statement, query.insertion_target).await
        }
        .boxed()
    }

    /// Returns a catalog of only `targets`, so that the planner can reach no relation that was opened with other rights.
    async fn select_relations(
        &self,
        targets: Vec<&TableReference>,
    ) -> Result<Arc<MemoryCatalogProviderList>> {
        let (schemas, catalogs) = create_catalog(self.schemas.schema_names().iter().map(String::as_str))?;
        for target in targets {
            let (schema_name, name) = (target.schema().unwrap_or(USER_SCHEMA), target.table());
            if let Some((opened, selected)) =
                self.schemas.schema(schema_name).zip(schemas.schema(schema_name))
                && let Some(provider) = opened.table(name).await.map_err(convert_error)?
            {
                _ = selected.register_table(name.into(), provider);
            }
        }
        Ok(catalogs)
    }

    /// Returns an entry of [`RelationTargets`], if `reference` needs one.
    async fn open_reference(
        &self,
        state: &Arc<SessionState>,
        reference: &TableReference,
        query: &BoundQuery,
        depth: usize,
    ) -> Result<Option<(TableReference, TableReference)>> {
        let target = self.find_target(reference, query).await?.map(|target| copy_version(reference, &target));
        let written = TableReference::partial(reference.schema().unwrap_or(USER_SCHEMA), reference.table());
        let target = match evaluate_time(state, reference).await? {
            Some(evaluated) => Some(copy_version(&evaluated, target.as_ref().unwrap_or(&written))),
            None => target.filter(|target| *target != written),
        };
        let may_be_function =
            target.is_none() && matches!(written.schema(), Some(USER_SCHEMA | "pg_catalog"));
        if !(may_be_function && self.is_table_function(reference.table(), &query.statement).await?) {
            let resolved = target.as_ref().unwrap_or(reference);
            self.authorize_read(resolved, query.view_owner.as_ref()).await?;
            self.register_relation(resolved, depth).await?;
            // A stored view keeps the relation that it first meant.
            if self.purpose != Purpose::Describe
                && query.dependencies.is_none()
                && resolved.schema().is_none_or(|name| name == USER_SCHEMA)
                && pg_catalog::find_view_sql(resolved).is_none()
            {
                let key = RelationKey {
                    schema_id: SchemaId::PUBLIC,
                    name: remove_version(resolved.table()).into(),
                };
                self.get_namespace().await?.check_unambiguous_name(&key).await?;
            }
        }
        Ok(target.map(|target| (reference.clone(), target)))
    }

    /// Resolves `reference` by a view's dependencies, or by `search_path`. Returns `None` if neither applies.
    async fn find_target(
        &self,
        reference: &TableReference,
        query: &BoundQuery,
    ) -> Result<Option<TableReference>> {
        let name = RelationName::from_reference(reference);
        let key = match &query.dependencies {
            Some(dependencies) if let Some(key) = name.find_dependency(dependencies) => Some(key),
            Some(_) => {
                self.record_table_error(self.check_iceberg_schema_visible(&name).await).map(|()| None)?
            }
            None if name.schema.is_some()
                || self.session.has_default_search_path()
                || pg_catalog::find_view_sql(reference).is_some() =>
            {
                None
            }
            None if let Some(schema_name) =
                self.get_namespace().await?.find_iceberg_schema(&name.name).await? =>
            {
                return Ok(Some(TableReference::partial(schema_name, name.name)));
            }
            None => match self.get_namespace().await?.find_relation(&name).await? {
                None if !plimsoll_planner::is_table_function(&self.state, &name.name) => {
                    return Err(name.build_missing_error());
                }
                key => key,
            },
        };
        let Some(key) = key else { return Ok(None) };
        let schema_name = self.get_namespace().await?.catalog.get_schema_name(key.schema_id);
        Ok(Some(TableReference::partial(schema_name.ok_or_else(|| name.build_missing_error())?, key.name)))
    }

    /// In a view, a `name` that has a user's schema and no dependency is that of a table of `--iceberg-catalog`.
    async fn check_iceberg_schema_visible(&self, name: &RelationName) -> Result<()> {
        if let Some(schema_name) =
            name.schema.as_ref().filter(|name| !is_reserved_name(name) && *name != USER_SCHEMA)
            && self.get_namespace().await?.catalog.schemas.contains_key(schema_name)
        {
            bail!(
                UndefinedTable,
                "a view reads table \"{}\" of --iceberg-catalog, whose namespace the schema \"{schema_name}\" hides",
                name.name
            );
        }
        Ok(())
    }

    async fn register_relation(&self, reference: &TableReference, depth: usize) -> Result<()> {
        let build_error = || {
            error!(UndefinedTable, "relation \"{}\" does not exist", remove_version(&reference.to_string()))
        };
        let (schema_name, name) = (reference.schema().unwrap_or(USER_SCHEMA), reference.table());
        let revision = parse_revision(name)?;
        let is_builtin =
            BUILTIN_SCHEMAS.contains(&schema_name) || pg_catalog::find_view_sql(reference).is_some();
        let schema_id = match is_builtin {
            true => None,
            false => self.get_namespace().await?.catalog.schemas.get(schema_name).map(|schema| schema.id),
        };
        if is_builtin && revision != Revision::Latest {
            return Err(build_version_error(remove_version(name)));
        }
        let may_be_iceberg = !is_builtin && schema_id.is_none() && !is_reserved_name(schema_name);
        if may_be_iceberg && self.schemas.schema(schema_name).is_none() {
            self.schemas
                .register_schema(schema_name, Arc::new(MemorySchemaProvider::new()))
                .map_err(convert_error)?;
        }
        let schema = self.schemas.schema(schema_name).ok_or_else(build_error)?;
        if schema.table_exist(name) {
            return Ok(());
        }
        let provider = match (pg_catalog::find_view_sql(reference), schema_name, self.purpose) {
            (Some(sql), ..) => self.open_builtin_view(sql, depth).await?,
            _ if let Some(schema_id) = schema_id => {
                let key = RelationKey { schema_id, name: remove_version(name).into() };
                self.open_relation(&key, revision, depth).await?
            }
            _ if may_be_iceberg => {
                let opening =
                    self.session.service.open_iceberg_table(schema_name, remove_version(name), revision);
                let pinning =
                    self.session.pin_table(format!("{:?}", (schema_name, name)), &self.widening, opening);
                self.build_provider(self.record_table_error(pinning.await)?).await?
            }
            (_, SYSTEM_SCHEMA, purpose) if name == AUDIT_TABLE => {
                let bounds = self.audit_time_bounds.get().map_or(&[][..], Vec::as_slice);
                let period = Box::pin(self.session.compute_audit_period(bounds)).await;
                Box::pin(self.session.open_audit_table(purpose, period)).await?
            }
            (_, SYSTEM_SCHEMA, _) => {
                let budget = get_planning_budget(&self.state);
                let described_relations = self.described_relations.lock().await;
                // A second copy would wait for memory while the statement holds that of the first.
                if schema.table_exist(name) {
                    return Ok(());
                }
                system_tables::build_table(self.session, name, self.purpose, &budget, &described_relations)
                    .await?
                    .ok_or_else(build_error)?
            }
            (_, RESULT_SCHEMA, _) if let Some(sql) = self.session.build_restoring_sql(name).await? => {
                self.open_builtin_view(&sql, depth).await?
            }
            (_, RESULT_SCHEMA, Purpose::Run(reader)) => self.session.open_result_table(name, reader).await?,
            (_, RESULT_SCHEMA, Purpose::Describe) => self.session.open_result_table(name, None).await?,
            _ => return Err(build_error()),
        };
        // If two views opened the relation at once, both use the one that was registered first.
        _ = schema.register_table(name.into(), provider);
        Ok(())
    }

    /// A relation may have the name of a table function. The search for one would wait for a hung `--data`.
    async fn is_table_function(&self, name: &str, statement: &Statement) -> Result<bool> {
        if !plimsoll_planner::is_table_function(&self.state, name) {
            return Ok(false);
        }
        let namespace = self.get_namespace().await?;
        let relation_name = RelationName { schema: Some(USER_SCHEMA.into()), name: name.into() };
        Ok(is_always_called(statement, name) || namespace.find_relation(&relation_name).await?.is_none())
    }

    async fn open_table(
        &self,
        origin: TableOrigin<'_>,
        url: &str,
        columns: Vec<Field>,
        has_column_list: Option<bool>,
        revision: Revision,
    ) -> Result<Arc<dyn TableProvider>> {
        let time_zone = get_time_zone(self.state.config_options()).to_string();
        let widened_columns = self.widening.columns.clone();
        let declaration = Declaration { columns, has_column_list, time_zone, widened_columns };
        let owner = if let TableOrigin::External(rights) = origin { Some(rights.get_role()) } else { None };
        let storage = self.build_table_storage(origin, url).await?;
        let opening = Table::open_revision(&storage, url, &declaration, revision);
        let key = format!("{:?}", (url, &declaration.columns, has_column_list, revision, owner));
        let table = self.session.pin_table(key, &self.widening, opening).await?;
        if self.purpose != Purpose::Describe {
            self.widening.record_table(&table);
        }
        self.build_provider(table).await
    }

    async fn build_provider(&self, table: Arc<Table>) -> Result<Arc<dyn TableProvider>> {
        if self.purpose != Purpose::Describe
            && let Some(join) = table.find_equality_deletes().await?
        {
            return plan_anti_join(join, table.get_schema())
                .map(|plan| build_view_table(plan.into()))
                .map_err(convert_error);
        }
        Ok(Arc::new(ParquetTable::new(table.clone()).with_variable_scales(table.get_variable_scales())))
    }

    pub async fn build_field(&self, name: &str, sql_type: &str) -> Result<Field> {
        let query =
            self.bind_sql(&format!("SELECT CAST(NULL AS {sql_type})"), &[], BindingMode::View).await?;
        let plan = create_logical_plan(&self.state, query.statement, None).await?;
        Ok(get_result_schema(&self.state, &plan).await?.field(0).clone().with_name(name))
    }
}

/// Returns a catalog of empty schemas, and the list that has only that catalog.
fn create_catalog<'a>(
    schema_names: impl Iterator<Item = &'a str>,
) -> Result<(Arc<MemoryCatalogProvider>, Arc<MemoryCatalogProviderList>)> {
    let (schemas, catalogs) = (Arc::new(MemoryCatalogProvider::new()), MemoryCatalogProviderList::new());
    for name in schema_names {
        schemas.register_schema(name, Arc::new(MemorySchemaProvider::new())).map_err(convert_error)?;
    }
    catalogs.register_catalog(CATALOG_NAME.into(), schemas.clone());
    Ok((schemas, catalogs.into()))
}

fn build_view_table(plan: Arc<LogicalPlan>) -> Arc<dyn TableProvider> {
    Arc::new(ViewTable::new(Arc::unwrap_or_clone(plan), None))
}

/// Returns whether `statement` has `name` in `FROM` only without a schema and with arguments.
fn is_always_called(statement: &Statement, name: &str) -> bool {
    struct RelationFinder<'a>(&'a str);

    impl Visitor for RelationFinder<'_> {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
            match factor {
                TableFactor::Table { name: ObjectName(parts), args, .. }
                    if (args.is_none() || parts.len() > 1)
                        && let Some(identifier) = parts.last().and_then(|part| part.as_ident())
                        && identifier.value.eq_ignore_ascii_case(self.0) =>
                {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }

    matches!(statement, Statement::Statement(tree) if tree.visit(&mut RelationFinder(name)).is_continue())
}

/// Returns the column names of a new relation: `overrides`, and then those of the query's remaining columns.
pub fn get_column_names(schema: &Schema, overrides: &[String]) -> Result<Vec<String>> {
    if overrides.len() > schema.fields().len() {
        bail!(Syntax, "{} column names were given for {} columns", overrides.len(), schema.fields().len());
    }
    let remaining = schema.fields().iter().skip(overrides.len()).map(|field| field.name());
    let names: Vec<_> = overrides.iter().chain(remaining).cloned().collect();
    let mut distinct_names = HashSet::new();
    match names.iter().find(|&name| !distinct_names.insert(name)) {
        Some(name) => bail!(DuplicateColumn, "column \"{name}\" specified more than once"),
        None => Ok(names),
    }
}
