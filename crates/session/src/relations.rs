//! The list of users' tables and views, for clients that browse them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use arrow::array::StringArray;
use arrow::compute::like;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_planner::get_result_schema;
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_store::{Definition, RelationKey, SYSTEM_OWNER};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::access::Object;
use crate::access::tables::AclInfo;
use crate::comments::list_comments;
use crate::namespace::{INFORMATION_SCHEMA, USER_SCHEMA};
use crate::resolver::{Purpose, Resolver};
use crate::{Notice, Session, pg_catalog};

const OPEN_CONCURRENCY: usize = 8;
/// A statement gives up its permit if one relation takes longer to open, since its storage may hang.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// PostgreSQL's first object id for users' objects.
const FIRST_OBJECT_ID: u32 = 16_384;

/// The id of the first relation of `information_schema`.
const FIRST_BUILTIN_ID: i32 = 13_001;

/// Bounds the memory of the statements that open more than [`OPEN_CONCURRENCY`] relations, which no pool covers.
static DESCRIPTION_PERMITS: Semaphore = Semaphore::const_new(2);

#[derive(Clone)]
pub struct RelationInfo {
    /// Derived from the name, so that coordinators agree on it.
    pub id: i32,
    pub name: String,
    pub schema_name: String,
    /// Whether its unqualified name means this relation.
    pub is_visible: bool,
    pub owner: String,
    pub definition: Definition,
    pub(crate) acl: AclInfo,
    /// Each has the position of its column, or 0.
    pub comments: Vec<(i32, String)>,
    /// `None` if it was not asked for, or if the relation is invalid or its files are denied.
    pub schema: Option<SchemaRef>,
}

/// Selects relations.
#[derive(Clone)]
pub enum RelationPattern {
    Any,
    Id(i32),
    Name(String),
    /// Ignores case.
    FoldedName(String),
    Like(String),
}

impl RelationPattern {
    /// Returns whether each of `infos` matches. `names` are their names.
    fn match_relations(&self, infos: &[RelationInfo], names: &StringArray) -> Vec<bool> {
        let test_each = |is_match: &dyn Fn(&RelationInfo) -> bool| infos.iter().map(is_match).collect();
        match self {
            Self::Any => test_each(&|_| true),
            Self::Id(id) => test_each(&|info| *id == info.id),
            Self::Name(name) => test_each(&|info| *name == info.name),
            Self::FoldedName(name) => test_each(&|info| name.to_lowercase() == info.name.to_lowercase()),
            Self::Like(pattern) => match like(names, &StringArray::new_scalar(pattern)) {
                Ok(matches) => matches.values().iter().collect(),
                // The query reports an invalid pattern.
                Err(_) => test_each(&|_| true),
            },
        }
    }
}

/// Returns whether each of `infos` matches any of `patterns`.
async fn select_relations(infos: &[RelationInfo], patterns: &[RelationPattern]) -> Vec<bool> {
    let names = StringArray::from_iter_values(infos.iter().map(|info| &info.name));
    let mut selection = vec![false; infos.len()];
    for pattern in patterns {
        let matches = pattern.match_relations(infos, &names);
        selection.iter_mut().zip(matches).for_each(|(is_selected, is_match)| *is_selected |= is_match);
        tokio::task::yield_now().await;
    }
    selection
}

/// The owner of `--data` has the id of PostgreSQL's bootstrap user, who owns the schemas.
pub(crate) fn compute_owner_id(owner: &str) -> i32 {
    if owner == SYSTEM_OWNER { 10 } else { compute_object_id(owner) }
}

pub(crate) fn compute_schema_id(name: &str) -> i32 {
    match name {
        USER_SCHEMA => 2200,
        INFORMATION_SCHEMA => FIRST_BUILTIN_ID - 1,
        _ => compute_object_id(name),
    }
}

fn compute_object_id(name: &str) -> i32 {
    (FIRST_OBJECT_ID + (crc_fast::crc32_iscsi(name.as_bytes()) >> 2)) as i32
}

impl Session {
    /// Returns the name and the owner of each schema in which users can define relations.
    pub async fn list_schemas(&self) -> Result<Vec<(String, String)>> {
        let catalog = self.read_namespace().await?.catalog;
        let iceberg_names = self.list_iceberg_schemas(&catalog).await;
        Ok(catalog
            .schemas
            .iter()
            .map(|(name, schema)| (name.clone(), catalog.get_owner_name(&schema.owner).into()))
            .chain(iceberg_names.into_iter().map(|name| (name, SYSTEM_OWNER.into())))
            .collect())
    }

    /// Returns the relations in name order. Those of `--data` belong to the user `plimsoll`.
    /// Only those that match one of `patterns` are opened, and have a schema.
    pub async fn list_relations(&self, patterns: &[RelationPattern]) -> Result<Vec<RelationInfo>> {
        Ok(self.describe_relations(patterns).await?.0)
    }

    /// Like [`Self::list_relations`]. The schemas of many relations come with a permit, which the caller holds until
    /// it has dropped them or reserved their memory.
    pub(crate) async fn describe_relations(
        &self,
        patterns: &[RelationPattern],
    ) -> Result<(Vec<RelationInfo>, Option<SemaphorePermit<'static>>)> {
        let resolver = Resolver::for_listing(self)?;
        let namespace = resolver.get_namespace().await?;
        let define_external = |location| {
            (
                SYSTEM_OWNER,
                Definition::External { location, columns: Vec::new(), has_column_list: Some(false) },
                Vec::new(),
            )
        };
        let data_tables = namespace.list_data_tables(None).await?.into_iter();
        let data_tables =
            data_tables.map(|(name, urls)| ((name, USER_SCHEMA), define_external(urls[0].clone())));
        let catalog = &namespace.catalog;
        let iceberg_tables = self.list_iceberg_tables(catalog).await;
        let iceberg_tables = iceberg_tables.iter().map(|(schema_name, name)| {
            (
                (name.clone(), schema_name.as_str()),
                define_external(self.service.iceberg_schemas.get_redacted_url().into()),
            )
        });
        let defined = catalog.list_relations().map(|(key, relation)| {
            (
                (key.name, catalog.get_schema_name(key.schema_id).unwrap_or_default()),
                (
                    catalog.get_owner_name(&relation.owner),
                    relation.definition.clone(),
                    list_comments(relation),
                ),
            )
        });
        let relations: BTreeMap<_, _> = data_tables.chain(iceberg_tables).chain(defined).collect();
        let mut used_ids = BTreeSet::new();
        let infos = relations.iter().map(|((name, schema_name), (owner, definition, comments))| {
            let prefix = if *schema_name == USER_SCHEMA { String::new() } else { format!("{schema_name}.") };
            let mut search_path = namespace.search_path.iter().map(String::as_str);
            RelationInfo {
                acl: AclInfo::new(
                    catalog,
                    &namespace.rights,
                    &Object::from_relation_name(catalog, schema_name, name),
                ),
                id: (compute_object_id(&(prefix + name))..)
                    .find(|&id| used_ids.insert(id))
                    .unwrap_or_default(),
                name: name.clone(),
                schema_name: schema_name.to_string(),
                is_visible: search_path.find(|&schema| relations.contains_key(&(name.clone(), schema)))
                    == Some(schema_name),
                owner: owner.to_string(),
                definition: definition.clone(),
                comments: comments.clone(),
                schema: None,
            }
        });
        let (infos, resolver): (Vec<_>, _) = (infos.collect(), &resolver);
        let selection = select_relations(&infos, patterns).await;
        let mut permit = match selection.iter().filter(|&&is_selected| is_selected).count() {
            0..=OPEN_CONCURRENCY => None,
            _ => DESCRIPTION_PERMITS.acquire().await.ok(),
        };
        let first_denial = &OnceLock::new();
        let add_schema = |(mut info, is_selected): (RelationInfo, bool)| async move {
            if is_selected {
                let outcome = match catalog.schemas.get(&info.schema_name) {
                    Some(schema) => {
                        resolver
                            .describe_relation(&RelationKey { schema_id: schema.id, name: info.name.clone() })
                            .await
                    }
                    None => {
                        let opening = self.service.open_iceberg_table(
                            &info.schema_name,
                            &info.name,
                            Default::default(),
                        );
                        opening.await.map(|table| table.get_schema().clone())
                    }
                };
                info.schema = match outcome {
                    // A valid relation must not appear to have no columns.
                    Err(error)
                        if matches!(
                            error.kind,
                            ErrorKind::OutOfMemory | ErrorKind::Io | ErrorKind::SourceChanged
                        ) =>
                    {
                        return Err(error);
                    }
                    Err(error) if error.kind == ErrorKind::PermissionDenied => {
                        _ = first_denial.set(error);
                        None
                    }
                    schema => schema.ok(),
                };
            }
            Ok(info)
        };
        let infos = stream::iter(infos.into_iter().zip(selection)).map(add_schema).buffered(OPEN_CONCURRENCY);
        let (mut infos, mut described, needs_permit) = (pin!(infos), Vec::new(), permit.is_some());
        loop {
            match timeout(PERMIT_TIMEOUT, infos.try_next()).await {
                Ok(Ok(Some(info))) => described.push(info),
                Ok(outcome) => break outcome.map(drop)?,
                Err(_) => permit = None,
            }
        }
        // A denial can be permanent, so it must not fail the description of other relations.
        match first_denial.get() {
            Some(error) if described.iter().all(|info| info.schema.is_none()) => return Err(error.clone()),
            Some(_) if self.get_settings().are_warnings_enabled() => self.send_notice(Notice::Warning(
                "the columns of some relations are omitted, because access to their files is denied",
            )),
            _ => {}
        }
        if needs_permit && permit.is_none() {
            permit = DESCRIPTION_PERMITS.acquire().await.ok();
        }
        Ok((described, permit))
    }

    /// Returns the relations of `information_schema`, with their schemas.
    pub(crate) async fn list_builtin_relations(&self) -> Result<Vec<RelationInfo>> {
        let describe_all = async || {
            let (resolver, mut infos) = (Resolver::new(self, Purpose::Describe)?, Vec::new());
            for ((name, sql), id) in
                pg_catalog::list_information_schema().zip(FIRST_BUILTIN_ID..).collect::<Vec<_>>()
            {
                let schema = Some(
                    get_result_schema(&resolver.state, &resolver.plan_view(sql, &[], None).await?).await?,
                );
                let definition = Definition::View {
                    sql: sql.into(),
                    column_names: vec![],
                    renamed_columns: vec![],
                    dependencies: vec![],
                    time_zone: None,
                    bindings: None,
                };
                infos.push(RelationInfo {
                    id,
                    name: name.into(),
                    schema_name: INFORMATION_SCHEMA.into(),
                    is_visible: false,
                    owner: SYSTEM_OWNER.into(),
                    definition,
                    acl: AclInfo::default(),
                    comments: Vec::new(),
                    schema,
                });
            }
            Result::<_>::Ok(infos)
        };
        let infos = self.service.builtin_relations.get_or_try_init(describe_all).await?;
        let is_visible = self
            .list_visible_schemas(&self.get_cached_catalog())
            .search_path
            .contains(&INFORMATION_SCHEMA.into());
        Ok(infos.iter().map(|info| RelationInfo { is_visible, ..info.clone() }).collect())
    }
}
