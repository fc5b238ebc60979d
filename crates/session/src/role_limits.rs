//! The limits and default settings of roles. A limit of a group applies to all its members together.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Privileges, Role, RoleId};
use tokio::sync::oneshot;

use crate::access::{Object, list_groups};
use crate::settings::parse_duration;
use crate::{Identity, Service, Session, Settings};

pub const CONNECTION_LIMIT: &str = "connection_limit";
const RUNNING_LIMIT: &str = "max_running_queries";
const TIMEOUT: &str = "statement_timeout";

/// Only an administrator changes these.
pub fn is_limit(name: &str) -> bool {
    [CONNECTION_LIMIT, RUNNING_LIMIT, TIMEOUT].iter().any(|limit| limit.eq_ignore_ascii_case(name))
}

/// Returns the canonical name and value for `ALTER ROLE ... SET`.
pub fn normalize_role_setting(name: &str, value: Option<&str>) -> Result<(String, Option<String>)> {
    let range = match name {
        CONNECTION_LIMIT => 0..=i32::MAX,
        RUNNING_LIMIT => 1..=i32::MAX,
        _ => {
            let mut settings = Settings::default();
            value.into_iter().try_for_each(|value| settings.set_value(name, value))?;
            let (name, normalized) = settings.get_entry(name)?;
            if name.starts_with("transaction_") {
                bail!(InvalidArgument, "parameter \"{name}\" cannot be set for a role; set default_{name}");
            }
            return Ok((name.into(), value.map(|_| normalized.into())));
        }
    };
    if value.is_some_and(|value| !value.parse().is_ok_and(|number| range.contains(&number))) {
        bail!(InvalidArgument, "{name} must be an integer from {} to {}", range.start(), range.end());
    }
    Ok((name.into(), value.map(String::from)))
}

/// Returns the name, the id and the value of each of the user's roles that has the limit `name`.
fn list_limits<'a>(
    catalog: &'a Catalog,
    user_name: &str,
    name: &str,
) -> Vec<(&'a String, RoleId, &'a String)> {
    let groups = list_groups(catalog, user_name, false).into_iter();
    groups.filter_map(|(role_name, role)| Some((role_name, role.id, role.settings.get(name)?))).collect()
}

impl Service {
    /// Returns the settings with which a session starts. It fails if the user may not connect.
    pub fn build_settings(&self, identity: &Identity) -> Result<Settings> {
        let (catalog, mut settings) = (self.store.get_cached_catalog(), Settings::default());
        let rights = self.refresh_identity(identity)?.get_rights(&catalog);
        rights.require_privileges(&catalog, &Object::from_database(), Privileges::CONNECT)?;
        let defaults = catalog.users.get(&identity.user_name).into_iter().flat_map(|user| &user.settings);
        defaults
            .filter(|(name, _)| !is_limit(name))
            .try_for_each(|(name, value)| settings.set_value(name, value))?;
        self.refresh_limits(&identity.user_name, &mut settings);
        Ok(settings)
    }

    pub(crate) fn refresh_limits(&self, user_name: &str, settings: &mut Settings) {
        let catalog = self.store.get_cached_catalog();
        let timeouts = list_limits(&catalog, user_name, TIMEOUT)
            .into_iter()
            .filter_map(|(.., text)| parse_duration(text));
        settings.set_role_timeout(timeouts.filter(|timeout| !timeout.is_zero()).min());
        settings.user_priority = catalog.users.get(user_name).map(|user| user.priority).unwrap_or_default();
    }

    /// Fails if a session of `identity` would exceed a `CONNECTION LIMIT`, beside the sessions of `connected`.
    pub fn check_connection_limits<'a>(
        &self,
        identity: &Identity,
        connected: impl Iterator<Item = &'a Identity> + Clone,
    ) -> Result<()> {
        let catalog = self.store.get_cached_catalog();
        for (role_name, role_id, limit) in list_limits(&catalog, &identity.user_name, CONNECTION_LIMIT) {
            let is_member = |other: &&Identity| {
                list_groups(&catalog, &other.user_name, false).iter().any(|(_, role)| role.id == role_id)
            };
            if identity.role != Role::Administrator
                && limit
                    .parse()
                    .is_ok_and(|limit: usize| connected.clone().filter(is_member).count() >= limit)
            {
                bail!(
                    TooManyConnections,
                    "too many connections for role \"{role_name}\": its CONNECTION LIMIT is {limit}"
                );
            }
        }
        Ok(())
    }
}

impl Session {
    /// Returns the timeout for the next request, under the present limits of the user's roles.
    pub fn refresh_statement_timeout(&mut self) -> Option<Duration> {
        self.service.refresh_limits(&self.identity.user_name, &mut self.settings.current);
        self.get_settings().get_statement_timeout()
    }
}

/// The queries of the roles that have `max_running_queries`, in the order of their arrival.
#[derive(Default)]
pub struct RoleQueue(Mutex<BTreeMap<u64, QueuedQuery>>);

struct QueuedQuery {
    limits: Vec<(RoleId, usize)>,
    /// `None` once the query runs.
    admission: Option<oneshot::Sender<()>>,
}

/// Keeps a query in the [`RoleQueue`].
pub struct RolePermit<'a> {
    queue: &'a RoleQueue,
    sequence_number: u64,
    pub admission: oneshot::Receiver<()>,
}

impl RoleQueue {
    /// Returns `None` if the user has no limit.
    pub fn enqueue_query(&self, catalog: &Catalog, user_name: &str) -> Option<RolePermit<'_>> {
        let limits = list_limits(catalog, user_name, RUNNING_LIMIT).into_iter();
        let limits =
            Vec::from_iter(limits.filter_map(|(_, role_id, limit)| Some((role_id, limit.parse().ok()?))));
        if limits.is_empty() {
            return None;
        }
        let (mut queries, (sender, admission)) = (self.0.lock(), oneshot::channel());
        let sequence_number = queries.last_key_value().map_or(0, |(number, _)| number + 1);
        queries.insert(sequence_number, QueuedQuery { limits, admission: Some(sender) });
        admit_queries(&mut queries);
        Some(RolePermit { queue: self, sequence_number, admission })
    }
}

fn admit_queries(queries: &mut BTreeMap<u64, QueuedQuery>) {
    let mut running_counts = HashMap::<RoleId, usize>::new();
    let (running, waiting): (Vec<_>, Vec<_>) =
        queries.values_mut().partition(|query| query.admission.is_none());
    for query in running.into_iter().chain(waiting) {
        let is_below_limit = |(role_id, limit): &(RoleId, usize)| running_counts.get(role_id) < Some(limit);
        if query.admission.is_none() || query.limits.iter().all(is_below_limit) {
            query.limits.iter().for_each(|(role_id, _)| *running_counts.entry(*role_id).or_default() += 1);
            query.admission.take().map(|sender| sender.send(()));
        }
    }
}

impl Drop for RolePermit<'_> {
    fn drop(&mut self) {
        let mut queries = self.queue.0.lock();
        queries.remove(&self.sequence_number);
        admit_queries(&mut queries);
    }
}
