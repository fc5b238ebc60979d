//! What all sessions of one coordinator share.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use datafusion::execution::SessionState;
use datafusion::prelude::SessionConfig;
use parking_lot::Mutex;
use plimsoll_budget::Account;
use plimsoll_coordinator::{Cluster, QueryInfo};
use plimsoll_planner::create_session_state;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::TableStorage;
use plimsoll_store::{QueryRecord, RelationId, Retention, Store};
use plimsoll_table::{DataDirectory, MetadataStorage};
use tokio::sync::OnceCell;
use tokio_util::task::TaskTracker;

use crate::audit::AuditWriter;
use crate::iceberg_schemas::IcebergSchemas;
use crate::identity::Credentials;
use crate::local::LocalExecutor;
use crate::locations::Locations;
use crate::maintenance::{WrittenActivity, WrittenTemporaryClaims};
use crate::managed_files::FileGroupCache;
use crate::memory::MemoryPools;
use crate::namespace::{CATALOG_NAME, USER_SCHEMA};
use crate::role_limits::RoleQueue;
use crate::{Identity, RelationInfo, wait_for_storage};

/// Longer than the interval at which a coordinator claims its live queries.
const MIN_ORPHAN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Args)]
pub struct ServiceConfig {
    /// Directory or S3 URL in which each subdirectory, and each top-level Parquet file, is a table
    #[arg(long, value_name = "LOCATION")]
    pub data: Option<String>,

    /// Further directories or S3 URLs that CREATE EXTERNAL TABLE may read
    #[arg(long, value_name = "LOCATION", value_delimiter = ',')]
    pub external_location: Vec<String>,

    /// Directories or S3 URLs in which SQL may create and write Delta tables, and which it may read
    #[arg(long, value_name = "LOCATION", value_delimiter = ',')]
    pub writable_location: Vec<String>,

    /// URL of an Iceberg REST catalog, whose namespaces appear as schemas
    #[arg(long, value_name = "URL")]
    pub iceberg_catalog: Option<String>,

    /// File of NAME=VALUE lines for --iceberg-catalog, such as warehouse, token, credential and writable
    #[arg(long, value_name = "FILE")]
    pub iceberg_properties_file: Option<PathBuf>,

    /// Read an Iceberg table that has no version hint at its highest metadata file, whose commit may have failed
    #[arg(long)]
    pub allow_iceberg_version_guess: bool,

    /// Directories or S3 URLs that COPY TO may write; relative names go to the first [default: STORE/exports]
    #[arg(long, value_name = "LOCATION", value_delimiter = ',')]
    pub export_location: Vec<String>,

    /// Memory for planning, delivering results, sessions and the queries that run on the coordinator
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub memory_budget: ByteSize,

    /// Limit on the size of one query's saved result
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    pub result_quota: ByteSize,

    /// Limit on the size of the files that one statement writes for a table
    #[arg(long, value_name = "SIZE", default_value = "256GiB")]
    pub table_quota: ByteSize,

    /// How long query_result can return a result
    #[arg(long, value_name = "DURATION", default_value = "1h")]
    pub result_retention: humantime::Duration,

    /// How long the store keeps the record of a query
    #[arg(long, value_name = "DURATION", default_value = "7days")]
    pub history_retention: humantime::Duration,

    /// How long the store keeps the audit log's records
    #[arg(long, value_name = "DURATION", default_value = "90days")]
    pub audit_retention: humantime::Duration,

    /// How long files are kept once no table, result or responsive coordinator needs them
    #[arg(long, value_name = "DURATION", default_value = "20s")]
    pub orphan_timeout: humantime::Duration,

    /// How long a table's files are kept after they are merged or rewritten. A backup must take less
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    pub merged_file_retention: humantime::Duration,

    /// How long a deleted or updated row may stay in a table's current files
    #[arg(long, value_name = "DURATION", default_value = "3days")]
    pub deleted_row_retention: humantime::Duration,

    /// File with the password of the user `admin`. It turns on authentication, and is required off loopback
    #[arg(long, value_name = "FILE")]
    pub admin_password_file: Option<PathBuf>,
}

impl ServiceConfig {
    pub(crate) fn get_retention(&self) -> Retention {
        Retention {
            results: *self.result_retention,
            history: *self.history_retention,
            orphan_timeout: *self.orphan_timeout,
        }
    }
}

pub struct Service {
    pub(crate) config: ServiceConfig,
    pub(crate) cluster: Cluster,
    pub(crate) store: Store,
    pub(crate) storage: MetadataStorage,
    pub(crate) file_groups: FileGroupCache,
    /// The tables that this coordinator has changed since it last looked for files to merge.
    pub(crate) changed_tables: Mutex<BTreeSet<RelationId>>,
    pub(crate) locations: Arc<Locations>,
    pub(crate) iceberg_schemas: Arc<IcebergSchemas>,
    pub(crate) memory: MemoryPools,
    pub(crate) audit_writer: AuditWriter,
    pub(crate) role_queue: RoleQueue,
    /// `None` if every client is trusted.
    pub(crate) credentials: Option<Credentials>,
    /// Has no tables. Each query adds its own to a clone.
    pub(crate) planner_state: SessionState,
    pub(crate) local_executor: LocalExecutor,
    pub(crate) builtin_relations: OnceCell<Vec<RelationInfo>>,
    /// The requests that have begun to commit. Once it is closed, no commit begins.
    pub(crate) commits: TaskTracker,
    pub(crate) coordinator_id: u64,
    pub(crate) unsaved_history: Mutex<Vec<QueryRecord>>,
    /// Keeps the segments of the history in order.
    pub(crate) history_write_lock: tokio::sync::Mutex<()>,
    pub(crate) writing_query_ids: Mutex<BTreeSet<String>>,
    /// The queries that the stored activity may list, including those of a write in progress.
    pub(crate) listed_query_ids: Mutex<BTreeSet<String>>,
    pub(crate) activity: tokio::sync::Mutex<WrittenActivity>,
    pub(crate) temporary_claims: tokio::sync::Mutex<WrittenTemporaryClaims>,
}

impl Service {
    pub async fn start(
        config: ServiceConfig,
        cluster: Cluster,
        store: Store,
        storage: TableStorage,
    ) -> Result<Arc<Self>> {
        if *config.orphan_timeout < MIN_ORPHAN_TIMEOUT {
            bail!(InvalidArgument, "--orphan-timeout must be at least {MIN_ORPHAN_TIMEOUT:?}");
        }
        let planner_config = SessionConfig::new().with_default_catalog_and_schema(CATALOG_NAME, USER_SCHEMA);
        let locations = Arc::new(Locations::new(&config, &store).await?);
        let (link_locations, log_locations) = (locations.clone(), locations.clone());
        let memory = MemoryPools::new(config.memory_budget)?;
        let storage = MetadataStorage::new(storage)
            .with_memory_pool(memory.statements.clone())
            .with_file_list_limit((config.memory_budget.as_u64() as usize).saturating_mul(2))
            .with_iceberg_version_guess(config.allow_iceberg_version_guess)
            .with_link_check(move |url| Box::pin(link_locations.clone().check_link(url)))
            .with_location_check(move |url| Box::pin(log_locations.clone().check_readable(url)));
        let service = Arc::new(Self {
            locations,
            iceberg_schemas: IcebergSchemas::new(&config)?,
            memory,
            credentials: config.admin_password_file.as_deref().map(Credentials::load).transpose()?,
            planner_state: create_session_state(
                planner_config.with_extension(Arc::new(crate::pg_catalog::build_id_conversions())),
            ),
            local_executor: LocalExecutor::new(TableStorage::clone(&storage), store.clone())?,
            builtin_relations: OnceCell::new(),
            commits: TaskTracker::new(),
            audit_writer: AuditWriter::new(store.clone()),
            role_queue: RoleQueue::default(),
            coordinator_id: rand::random(),
            unsaved_history: Mutex::default(),
            history_write_lock: Default::default(),
            writing_query_ids: Mutex::default(),
            listed_query_ids: Mutex::default(),
            activity: Default::default(),
            temporary_claims: Default::default(),
            config,
            cluster,
            store,
            storage,
            changed_tables: Mutex::default(),
            file_groups: FileGroupCache::default(),
        });
        // A wrong --data fails the start, not the first query.
        if let Some(url) = &service.locations.data {
            DataDirectory::read(&service.storage, url).await?;
        }
        // It comes last, so that a start with a wrong option does not migrate the store.
        wait_for_storage(|| service.store.load_catalog(&*service)).await?;
        wait_for_storage(|| service.start_maintenance()).await?;
        Ok(service)
    }

    /// Returns a new account for the memory of one session or request.
    pub fn create_account(&self) -> Account {
        Account::new(&self.memory.sessions)
    }

    /// Refuses further commits, and waits for the end of the requests that have begun one.
    pub async fn finish_commits(&self) {
        self.commits.close();
        self.commits.wait().await;
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the queries that `identity` may see, oldest first.
    pub fn list_queries(&self, identity: &Identity) -> Vec<QueryInfo> {
        self.cluster.list_queries().into_iter().filter_map(|query| identity.filter_query(query)).collect()
    }

    /// Another user's query is reported as unknown.
    pub fn find_query(&self, identity: &Identity, query_id: QueryId) -> Result<QueryInfo> {
        let query = self.cluster.find_query(query_id).and_then(|query| identity.filter_query(query));
        query.ok_or_else(|| error!(UndefinedObject, "query {query_id} is not known to this coordinator"))
    }

    pub fn cancel_query(&self, identity: &Identity, query_id: QueryId) -> Result<()> {
        self.find_query(identity, query_id)?;
        if !self.cluster.cancel_query(query_id) {
            bail!(UndefinedObject, "query {query_id} has already ended");
        }
        Ok(())
    }
}
