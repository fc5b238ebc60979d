//! Turns a catalog of format 1 into the changes that build it in format 2.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{ErrorKind, Result, bail};

use super::format_1;
use crate::results::part_file::parse_attempt_id;
use crate::{
    Catalog, Change, Column, DataFile, DataFiles, Definition, Dependency, PUBLIC_SCHEMA, Relation,
    RelationId, RelationKey, RoleId, Store, User,
};

const TABLE_CONCURRENCY: usize = 32;

/// The default names that the users of a view have seen for its outputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputNaming {
    /// Those of 7eb0671.
    FirstRelease,
    /// Those of 73f8706.
    SecondRelease,
    /// Those of edab888.
    ThirdRelease,
    /// 7eb0671 stored the view, and a later release has served it: with the names of 73f8706, unless those made it or
    /// one of the dependent views of 7eb0671 invalid.
    Upgraded { dependent_sql: Vec<String> },
}

/// The steps of a migration that need the SQL front end or the Parquet reader.
pub trait RelationConverter: Sync {
    fn infer_columns(
        &self,
        table_name: &str,
        files: &DataFiles,
    ) -> impl Future<Output = Result<Vec<Column>>> + Send;

    /// Returns `sql` with an alias for each output to which `naming` gave another name than this build does.
    fn alias_outputs(&self, sql: &str, naming: OutputNaming) -> impl Future<Output = Result<String>> + Send;
}

/// One damaged table or invalid view must not keep the others from being used.
fn skip_permanent_error<T>(name: &str, conversion: Result<T>) -> Result<Option<T>> {
    match conversion {
        Err(error)
            if !matches!(
                error.kind,
                ErrorKind::Io | ErrorKind::PermissionDenied | ErrorKind::InvalidAuthorization
            ) =>
        {
            tracing::warn!("relation \"{name}\" keeps its definition of format 1: {error}");
            Ok(None)
        }
        other => other.map(Some),
    }
}

/// Format 1 did not record whether a view's text qualifies `name`.
fn convert_dependency(name: &str) -> [Dependency; 2] {
    [None, Some(PUBLIC_SCHEMA.into())].map(|written_schema| Dependency {
        written_schema,
        written_name: name.into(),
        key: RelationKey::in_public_schema(name),
        bound_relation: None,
    })
}

impl format_1::Catalog {
    fn find_naming(&self, name: &str, view: &format_1::View) -> OutputNaming {
        match view.renamed_columns {
            _ if view.has_standard_names => OutputNaming::ThirdRelease,
            Some(_) => OutputNaming::SecondRelease,
            None if self.was_upgraded => {
                OutputNaming::Upgraded { dependent_sql: self.list_dependent_sql(name) }
            }
            None => OutputNaming::FirstRelease,
        }
    }

    /// Returns the queries of the views of 7eb0671 that depend on the view `name`, directly or not.
    fn list_dependent_sql(&self, name: &str) -> Vec<String> {
        let (mut found, mut unvisited) = (BTreeMap::new(), vec![name]);
        while let Some(used) = unvisited.pop() {
            for (name, relation) in &self.relations {
                if let format_1::Definition::View(view @ format_1::View { renamed_columns: None, .. }) =
                    &relation.definition
                    && view.dependencies.iter().any(|dependency| dependency == used)
                    && found.insert(name, view.sql.clone()).is_none()
                {
                    unvisited.push(name);
                }
            }
        }
        found.into_values().collect()
    }

    fn convert_users(&self) -> impl Iterator<Item = Change> {
        self.users.iter().map(|(name, user)| {
            let user = User {
                id: RoleId::generate(),
                role: user.role,
                salt: user.salt.clone(),
                salted_password: user.salted_password.clone(),
                priority: user.priority.unwrap_or_default(),
                created_at: user.created_at.unwrap_or_default(),
                is_login_disabled: false,
                is_inheritance_disabled: false,
                groups: Default::default(),
                settings: Default::default(),
            };
            Change::SetUser { name: name.clone(), user: Some(user) }
        })
    }

    fn convert_writes(&self) -> impl Iterator<Item = Change> {
        let directories = self.relations.values().filter_map(|relation| match &relation.definition {
            format_1::Definition::Managed(table) => Some(&table.directory),
            _ => None,
        });
        let attempts = directories
            .chain(&self.committed_directories)
            .filter_map(|directory| parse_attempt_id(directory));
        let committed_ids: HashSet<_> = attempts.map(|attempt_id| attempt_id.query_id.to_string()).collect();
        let ends = self.end_versions.keys().map(move |query_id| Change::EndWrite {
            query_id: query_id.clone(),
            is_committed: committed_ids.contains(query_id),
        });
        ends.chain(
            self.pending_query_ids.iter().map(|query_id| Change::BeginWrite { query_id: query_id.clone() }),
        )
    }
}

impl Store {
    pub(super) async fn convert_catalog(
        &self,
        sealed: &format_1::Catalog,
        converter: &impl RelationConverter,
    ) -> Result<Vec<Change>> {
        let mut changes = Vec::from_iter(sealed.convert_users());
        let mut owners = Catalog::default();
        changes.iter().for_each(|change| owners.apply_change(change.clone()));
        let conversions =
            sealed.relations.keys().map(|name| self.convert_definition(sealed, name, converter).boxed());
        let converted: Vec<_> =
            stream::iter(Vec::from_iter(conversions)).buffered(TABLE_CONCURRENCY).try_collect().await?;
        for ((name, original), (definition, files)) in sealed.relations.iter().zip(converted) {
            let relation = Relation {
                comments: Default::default(),
                original_id: None,
                id: RelationId::generate(),
                owner: owners.find_owner(&original.owner),
                definition,
            };
            changes
                .extend((!files.is_empty()).then_some(Change::AddFiles { relation_id: relation.id, files }));
            changes.push(Change::SetRelation {
                key: RelationKey::in_public_schema(name),
                relation: Some(relation.into()),
            });
        }
        changes.extend(sealed.convert_writes().chain([Change::FinishMigration]));
        Ok(changes)
    }

    async fn convert_definition(
        &self,
        sealed: &format_1::Catalog,
        name: &str,
        converter: &impl RelationConverter,
    ) -> Result<(Definition, DataFiles)> {
        let definition = match &sealed.relations[name].definition {
            format_1::Definition::External { location, columns, has_column_list } => Definition::External {
                location: location.clone(),
                columns: columns.clone(),
                has_column_list: *has_column_list,
            },
            format_1::Definition::Managed(table) => {
                let files = self.list_table_files(name, table).await?;
                let inference = converter.infer_columns(name, &files).await;
                let columns = skip_permanent_error(name, inference)?.unwrap_or_default();
                return Ok((Definition::from_columns(columns, table.variable_scales.clone()), files));
            }
            format_1::Definition::View(view) => {
                let aliasing = converter.alias_outputs(&view.sql, sealed.find_naming(name, view));
                let aliased_sql = skip_permanent_error(name, aliasing.await)?;
                Definition::View {
                    sql: aliased_sql.unwrap_or_else(|| view.sql.clone()),
                    column_names: view.column_names.clone(),
                    renamed_columns: view.renamed_columns.clone().unwrap_or_default(),
                    dependencies: view
                        .dependencies
                        .iter()
                        .flat_map(|name| convert_dependency(name))
                        .collect(),
                    time_zone: view.time_zone.clone(),
                    bindings: None,
                }
            }
        };
        Ok((definition, DataFiles::default()))
    }

    async fn list_table_files(&self, table_name: &str, table: &format_1::Table) -> Result<DataFiles> {
        let format_1::Table { directory, has_checksums, .. } = table;
        let sizes: BTreeSet<_> = match &table.file_sizes {
            Some(sizes) => {
                sizes.iter().map(|(name, &bytes)| (format!("{directory}/{name}"), bytes)).collect()
            }
            None => {
                let objects = self.list_objects(directory).await?.into_iter();
                let objects = objects.filter(|object| object.location.extension() == Some("parquet"));
                objects.map(|object| (object.location.to_string(), object.size)).collect()
            }
        };
        if sizes.is_empty() {
            bail!(
                DataCorrupted,
                "table \"{table_name}\" has no files; restore {directory} in store {}",
                self.url
            );
        }
        let build_file = |(key, byte_count)| {
            Arc::new(DataFile { key, byte_count, has_checksums: *has_checksums, ..DataFile::default() })
        };
        Ok(Arc::new(sizes.into_iter().map(build_file).collect()))
    }
}
