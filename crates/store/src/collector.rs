//! Deletes what nothing refers to: unpublished parts, expired results, dropped tables and old history.
//!
//! Every coordinator runs a collector. Timeouts decide only *when* it acts. Whether it may delete is decided
//! by the store: a result's parts go only once the manifest's key excludes them, and a table's files only
//! once the catalog records that their query has ended, and does not refer to them. A collector that is wrong about
//! a coordinator therefore fails that coordinator's query, and loses nothing that was reported as saved.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Result, error};
use tokio::time::Instant;

use crate::history::{ACTIVITY_PREFIX, CANCELLATION_PREFIX, HISTORY_PREFIX, Records};
use crate::manifest::MANIFEST_PREFIX;
use crate::part_file::{get_attempt_prefix, get_parts_root};
use crate::{Change, Definition, Outcome, QueryRecord, Store};

const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// An orphan timeout takes at least this many passes, so that one pass that the store delays cannot end it.
const MIN_ORPHAN_PASS_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub results: Duration,
    pub history: Duration,
    /// How long a query, or a coordinator's activity, must go unclaimed before it counts as lost.
    pub orphan_timeout: Duration,
}

pub struct Collector {
    store: Store,
    retention: Retention,
    /// For how long each query or object that may be abandoned has been seen in its present state.
    candidate_ages: HashMap<String, Duration>,
    previous_pass_time: Instant,
    /// The attempts whose manifests were read already.
    published: HashSet<AttemptId>,
    next_expiry: Instant,
}

/// What one pass knows.
struct Pass {
    live_query_ids: HashSet<String>,
    previous_ages: HashMap<String, Duration>,
    /// The time since the previous pass that counts toward the orphan timeout.
    elapsed: Duration,
}

impl Collector {
    pub fn new(store: Store, retention: Retention) -> Self {
        Self {
            store,
            retention,
            candidate_ages: HashMap::new(),
            previous_pass_time: Instant::now(),
            published: HashSet::new(),
            next_expiry: Instant::now(),
        }
    }

    /// Runs one pass. `live_query_ids` are this coordinator's. Returns the queries of coordinators that were lost.
    pub async fn collect(&mut self, live_query_ids: HashSet<String>) -> Result<Vec<QueryRecord>> {
        let elapsed = self.measure_writable_time().await;
        let mut pass =
            Pass { live_query_ids, previous_ages: std::mem::take(&mut self.candidate_ages), elapsed };
        let collection = async {
            self.verify_catalog().await?;
            let lost_queries = self.collect_activity(&mut pass).await?;
            self.expire_objects().await?;
            self.collect_results(&pass).await?;
            self.collect_tables(&pass).await.map(|()| lost_queries)
        };
        // While the store is unavailable no coordinator can renew its claims, so the timeouts start again.
        collection.await.inspect_err(|_| self.candidate_ages.clear())
    }

    /// Returns the time since the previous pass in which a coordinator could have renewed its claim. It cannot
    /// while the store serves reads and blocks or refuses writes, as a frozen or full file system does.
    async fn measure_writable_time(&mut self) -> Duration {
        let is_counted = !self.candidate_ages.is_empty() && self.store.is_writable().await;
        let elapsed = std::mem::replace(&mut self.previous_pass_time, Instant::now()).elapsed();
        if is_counted {
            elapsed.min(self.retention.orphan_timeout / MIN_ORPHAN_PASS_COUNT)
        } else {
            Duration::ZERO
        }
    }

    /// Checks the newest version in each pass, and the whole log when objects expire or once a loss is known.
    async fn verify_catalog(&self) -> Result<()> {
        let is_loss_known = self.store.catalog_error.lock().is_some();
        match is_loss_known || Instant::now() >= self.next_expiry {
            true => self.store.verify_catalog().await,
            false => self.store.verify_version(&self.store.get_cached_catalog()).await,
        }
    }

    fn is_abandoned(&mut self, pass: &Pass, name: String) -> bool {
        let age = pass.previous_ages.get(&name).map_or(Duration::ZERO, |age| *age + pass.elapsed);
        self.candidate_ages.insert(name, age);
        age >= self.retention.orphan_timeout
    }

    fn is_orphan(&mut self, pass: &Pass, query_id: String) -> bool {
        !pass.live_query_ids.contains(&query_id) && self.is_abandoned(pass, query_id)
    }

    async fn collect_activity(&mut self, pass: &mut Pass) -> Result<Vec<QueryRecord>> {
        let mut lost_queries = Vec::new();
        for object in self.store.list_objects(ACTIVITY_PREFIX).await? {
            let key = object.location.as_ref();
            let Some(mut records) =
                skip_unreadable(self.store.read_document::<Records>(key).await)?.flatten()
            else {
                continue;
            };
            if !self.is_abandoned(pass, format!("{key}@{}", records.written_at)) {
                pass.live_query_ids.extend(records.queries.into_iter().map(|query| query.query_id));
                continue;
            }
            records.queries.retain(|query| !pass.live_query_ids.contains(&query.query_id));
            for query in &mut records.queries {
                let outcome = skip_unreadable(self.store.write_tombstone(query.query_id.parse()?).await)?;
                if !matches!(outcome, Some(Outcome::Published(manifest)) if manifest.target == ResultTarget::Client)
                {
                    query.error = Some(error!(ConnectionFailure, "the query's coordinator was lost"));
                }
            }
            self.store.append_history(&records.queries).await?;
            self.store.delete_object(key).await?;
            lost_queries.extend(records.queries);
        }
        Ok(lost_queries)
    }

    async fn expire_objects(&mut self) -> Result<()> {
        if Instant::now() < self.next_expiry {
            return Ok(());
        }
        let Retention { results, history, orphan_timeout } = self.retention;
        self.next_expiry = Instant::now() + MAX_EXPIRY_INTERVAL.min(results / 4);
        self.store.delete_staging_files(orphan_timeout).await?;
        for (prefix, retention) in
            [(MANIFEST_PREFIX, results), (CANCELLATION_PREFIX, results), (HISTORY_PREFIX, history)]
        {
            for object in self.store.list_objects(prefix).await? {
                if SystemTime::from(object.last_modified).elapsed().is_ok_and(|age| age > retention) {
                    self.expire_object(object.location.as_ref()).await?;
                }
            }
        }
        // Another collector may have expired a manifest, and failed before it deleted the parts.
        self.published.retain(|_| !rand::random_ratio(1, 16));
        Ok(())
    }

    /// The manifest goes first, so that a result is never found with parts missing.
    async fn expire_object(&mut self, key: &str) -> Result<()> {
        let query_id = key.strip_prefix(MANIFEST_PREFIX).and_then(|name| name[1..].parse::<QueryId>().ok());
        let outcome = match query_id {
            Some(query_id) => skip_unreadable(self.store.read_outcome(query_id).await)?.flatten(),
            None => None,
        };
        self.store.delete_object(key).await?;
        if let Some(Outcome::Published(manifest)) = outcome {
            self.store
                .delete_directory(&get_attempt_prefix(ResultTarget::Client, manifest.attempt_id))
                .await?;
        }
        Ok(())
    }

    async fn collect_results(&mut self, pass: &Pass) -> Result<()> {
        let previously_published = std::mem::take(&mut self.published);
        for attempt_id in self.list_attempts(ResultTarget::Client).await? {
            let query_id = attempt_id.query_id;
            let is_published = previously_published.contains(&attempt_id) || {
                let outcome = match skip_unreadable(self.store.read_outcome(query_id).await)? {
                    Some(Some(outcome)) => outcome,
                    Some(None) if self.is_orphan(pass, query_id.to_string()) => {
                        self.store.write_tombstone(query_id).await?
                    }
                    _ => continue,
                };
                matches!(outcome, Outcome::Published(manifest) if manifest.attempt_id == attempt_id)
            };
            match is_published {
                true => _ = self.published.insert(attempt_id),
                false => {
                    self.store.delete_directory(&get_attempt_prefix(ResultTarget::Client, attempt_id)).await?
                }
            }
        }
        Ok(())
    }

    async fn collect_tables(&mut self, pass: &Pass) -> Result<()> {
        let attempts = self.list_attempts(ResultTarget::Table).await?;
        for query_id in self.store.read_catalog().await?.pending_query_ids.clone() {
            let outcome = skip_unreadable(self.store.read_outcome(query_id.parse()?).await)?.flatten();
            if outcome == Some(Outcome::Aborted) || self.is_orphan(pass, query_id.clone()) {
                let change = Change::SetPending { query_id, is_pending: false };
                self.store.update_catalog(|_| Ok(vec![change.clone()])).await?;
            }
        }
        let catalog = self.store.get_cached_catalog();
        let definitions = catalog.relations.values().map(|relation| &relation.definition);
        let referenced: HashSet<_> = definitions.filter_map(Definition::get_managed_directory).collect();
        for attempt_id in attempts {
            let directory = get_attempt_prefix(ResultTarget::Table, attempt_id);
            // Files that the catalog has never heard of stay: the catalog may be incomplete, as during a restore.
            let has_ended = catalog.ended_query_ids.contains(&attempt_id.query_id.to_string());
            // The timeout lets most queries that are reading a dropped table finish.
            if has_ended
                && !referenced.contains(directory.as_str())
                && self.is_abandoned(pass, directory.clone())
            {
                self.store.delete_directory(&directory).await?;
            }
        }
        Ok(())
    }

    async fn list_attempts(&self, target: ResultTarget) -> Result<Vec<AttemptId>> {
        let parse_name = |name: &str| {
            let (query_id, attempt) = name.split_once('.')?;
            Some(AttemptId { query_id: query_id.parse().ok()?, attempt: attempt.parse().ok()? })
        };
        let directories = self.store.list_directories(get_parts_root(target)).await?;
        Ok(directories.iter().filter_map(|directory| parse_name(directory.filename()?)).collect())
    }
}

/// An object that is corrupted, or from a newer build, decides nothing, and does not stop the pass.
fn skip_unreadable<T>(read: Result<T>) -> Result<Option<T>> {
    use plimsoll_protocol::ErrorKind::{DataCorrupted, Unsupported};
    match read {
        Err(error) if matches!(error.kind, DataCorrupted | Unsupported) => Ok(None),
        other => other.map(Some),
    }
}

impl Definition {
    fn get_managed_directory(&self) -> Option<&str> {
        match self {
            Self::Managed { directory, .. } => Some(directory),
            _ => None,
        }
    }
}
