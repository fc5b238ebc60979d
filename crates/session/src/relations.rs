//! The list of users' tables and views, for clients that browse them.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_planner::get_result_schema;
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_store::{Definition, Relation};

use crate::namespace::CATALOG_NAME;
use crate::resolver::{Purpose, Resolver};
use crate::{Session, pg_catalog};

const OPEN_CONCURRENCY: usize = 8;
/// PostgreSQL's first object id for users' objects.
const FIRST_OBJECT_ID: u32 = 16_384;

/// The id of the first relation of `information_schema`.
const FIRST_BUILTIN_ID: i32 = 13_001;

pub struct RelationInfo {
    /// Derived from the name, so that coordinators agree on it.
    pub id: i32,
    pub name: String,
    pub relation: Relation,
    /// `None` if it was not asked for, or if the relation cannot be opened.
    pub schema: Option<SchemaRef>,
}

/// The owner of `--data` has the id of PostgreSQL's bootstrap user, who owns the schemas.
pub(crate) fn compute_owner_id(owner: &str) -> i32 {
    if owner == CATALOG_NAME { 10 } else { compute_object_id(owner) }
}

fn compute_object_id(name: &str) -> i32 {
    (FIRST_OBJECT_ID + (crc_fast::crc32_iscsi(name.as_bytes()) >> 2)) as i32
}

impl Session {
    /// Returns the relations in name order. Those of `--data` belong to the user `plimsoll`.
    pub async fn list_relations(&self, with_schemas: bool) -> Result<Vec<RelationInfo>> {
        let resolver = Resolver::new(self, Purpose::Describe)?;
        let namespace = resolver.get_namespace().await?;
        let data_tables = namespace.data_tables.iter().map(|(name, urls)| {
            let definition = Definition::External { location: urls[0].clone(), columns: Vec::new() };
            (name.clone(), Relation { owner: CATALOG_NAME.into(), definition })
        });
        let defined =
            namespace.catalog.relations.iter().map(|(name, relation)| (name.clone(), (**relation).clone()));
        let relations: BTreeMap<_, _> = data_tables.chain(defined).collect();
        let mut used_ids = BTreeSet::new();
        let infos = relations.into_iter().map(|(name, relation)| {
            let id = (compute_object_id(&name)..).find(|&id| used_ids.insert(id)).unwrap_or_default();
            RelationInfo { id, name, relation, schema: None }
        });
        let (infos, resolver): (Vec<_>, _) = (infos.collect(), &resolver);
        let add_schema = |mut info: RelationInfo| async move {
            if with_schemas {
                info.schema = match resolver.describe_relation(&info.name).await {
                    Err(error) if error.kind == ErrorKind::OutOfMemory => return Err(error),
                    schema => schema.ok(),
                };
            }
            Ok(info)
        };
        stream::iter(infos).map(add_schema).buffered(OPEN_CONCURRENCY).try_collect().await
    }

    /// Returns the relations of `information_schema`, with their schemas.
    pub(crate) async fn list_builtin_relations(&self) -> Result<&[RelationInfo]> {
        let describe_all = async || {
            let (resolver, mut infos) = (Resolver::new(self, Purpose::Describe)?, Vec::new());
            for ((name, sql), id) in
                pg_catalog::list_information_schema().zip(FIRST_BUILTIN_ID..).collect::<Vec<_>>()
            {
                let schema =
                    Some(get_result_schema(&resolver.state, &resolver.plan_view(sql, &[], 1).await?).await?);
                let definition = Definition::View {
                    sql: sql.into(),
                    column_names: vec![],
                    renamed_columns: vec![],
                    dependencies: vec![],
                };
                let relation = Relation { owner: CATALOG_NAME.into(), definition };
                infos.push(RelationInfo { id, name: name.into(), relation, schema });
            }
            Ok(infos)
        };
        self.service.builtin_relations.get_or_try_init(describe_all).await.map(Vec::as_slice)
    }
}
