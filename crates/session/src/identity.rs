//! Users, and their passwords.
//!
//! Users are in the catalog, so all coordinators share them. The user `admin` comes from each coordinator's
//! configuration. Without it, the coordinator listens only on loopback and trusts every client.

use std::path::Path;
use std::time::{Duration, SystemTime};

use aws_lc_rs::{constant_time, hmac};
use pgwire::api::auth::sasl::scram::gen_salted_password;
use plimsoll_coordinator::QueryInfo;
use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{BOOTSTRAP_USER, Catalog, QueryRecord, Role, RoleId, SYSTEM_OWNER, StoreAccess, User};

use crate::{Service, Session, Settings};

pub const SCRAM_ITERATION_COUNT: usize = 4096;
const MIN_PASSWORD_BYTES: usize = 8;
const SALT_BYTES: usize = 16;
/// The wait of a step that can go on with the cached catalog. It is below a client's `connect_timeout` of 5 s.
pub(crate) const CATALOG_REFRESH_TIMEOUT: Duration = Duration::from_secs(4);
/// The wait during an outage of the store, which may have just ended.
const MIN_CATALOG_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub user_name: String,
    pub role: Role,
    /// Distinguishes this user from a dropped one of the same name.
    pub(crate) created_at: u64,
    /// Changes with the password, which ends the sessions that used the old one.
    salt: Vec<u8>,
    /// That of `SET ROLE`.
    pub(crate) assumed_role: Option<String>,
}

impl Identity {
    /// `user` is the entry against which the client has proved its password.
    pub fn new(user_name: &str, user: &User) -> Self {
        Self {
            user_name: user_name.into(),
            role: user.role,
            created_at: user.created_at,
            salt: user.salt.clone(),
            assumed_role: None,
        }
    }

    /// Returns the identity of the coordinator's own queries. No user of that name can see or cancel them.
    pub(crate) fn build_system_identity() -> Self {
        Self {
            user_name: SYSTEM_OWNER.into(),
            role: Role::Administrator,
            created_at: 0,
            salt: Vec::new(),
            assumed_role: None,
        }
    }

    /// For an entry of the catalog, whose owner is never an earlier user of the same name.
    pub(crate) fn may_access(&self, owner: &str) -> bool {
        self.role == Role::Administrator || self.user_name == owner
    }

    pub fn may_access_session(&self, owner: &Self) -> bool {
        self.may_access_record(&owner.user_name, Some(owner.created_at), 0)
    }

    /// Returns the part of `query` that the user may see, if any.
    pub(crate) fn filter_query(&self, mut query: QueryInfo) -> Option<QueryInfo> {
        if self.role != Role::Administrator {
            query.record.remove_restricted_statistics();
        }
        self.may_access_query(&query.record).then_some(query)
    }

    pub(crate) fn may_access_query(&self, record: &QueryRecord) -> bool {
        self.may_access_record(&record.user_name, record.user_created_at, record.submitted_at)
    }

    /// A record of an earlier release has no `owner_created_at`. It belongs to the user who existed at `written_at`.
    pub(crate) fn may_access_record(
        &self,
        owner: &str,
        owner_created_at: Option<u64>,
        written_at: u64,
    ) -> bool {
        let is_same_user =
            owner_created_at.map_or(self.created_at <= written_at, |time| time == self.created_at);
        self.role == Role::Administrator || self.user_name == owner && is_same_user
    }

    pub(crate) fn check_role_setting(&self, catalog: &Catalog, settings: &Settings) -> Result<()> {
        match settings.get_role().filter(|name| !self.may_assume_role(catalog, name)) {
            Some(name) if catalog.users.contains_key(name) || name == BOOTSTRAP_USER => {
                bail!(PermissionDenied, "permission denied to set role \"{name}\"")
            }
            Some(name) => bail!(InvalidArgument, "role \"{name}\" does not exist"),
            None => Ok(()),
        }
    }
}

/// What a password is checked against.
pub struct LoginEntry {
    pub user: User,
    /// Whether `user` is from the cached catalog, because the store has not answered.
    is_stale: bool,
}

impl LoginEntry {
    pub fn report_failed_login(&self, user_name: &str) -> Error {
        tracing::info!(?user_name, "a login has failed");
        match self.is_stale {
            true => build_stale_users_error(),
            false => error!(InvalidPassword, "password authentication failed for user \"{user_name}\""),
        }
    }
}

/// Its SQLSTATE makes libpq try its next host, which may have seen a new user or password.
pub(crate) fn build_stale_users_error() -> Error {
    error!(
        CannotConnectNow,
        "the credentials match no cached user, and the current users cannot be read from the store; try again"
    )
}

pub(crate) struct Credentials {
    bootstrap_user: User,
    /// Has a fixed salt, so that it is the same on every coordinator. It never leaves the process.
    bootstrap_password_hash: Vec<u8>,
    /// Derives the salts of unknown names while the store's secret is unavailable.
    fallback_secret: u64,
}

impl Credentials {
    pub fn load(password_file: &Path) -> Result<Self> {
        let password = std::fs::read_to_string(password_file).map_err(|source| {
            error!(Io, "cannot read --admin-password-file {}: {source}", password_file.display())
        })?;
        let password = password.trim_end_matches(['\r', '\n']);
        Ok(Self {
            bootstrap_user: User { created_at: 0, ..build_user(password, Role::Administrator)? },
            bootstrap_password_hash: gen_salted_password(
                password,
                BOOTSTRAP_USER.as_bytes(),
                SCRAM_ITERATION_COUNT,
            ),
            fallback_secret: rand::random(),
        })
    }
}

pub(crate) fn build_user(password: &str, role: Role) -> Result<User> {
    if password.len() < MIN_PASSWORD_BYTES {
        bail!(InvalidArgument, "a password must have at least {MIN_PASSWORD_BYTES} bytes");
    }
    let user = build_locked_user();
    Ok(User {
        role,
        salted_password: gen_salted_password(password, &user.salt, SCRAM_ITERATION_COUNT),
        ..user
    })
}

/// Returns an entry that no password matches.
pub(crate) fn build_locked_user() -> User {
    User {
        id: RoleId::generate(),
        role: Role::Reader,
        salt: rand::random::<[u8; SALT_BYTES]>().to_vec(),
        salted_password: rand::random::<[u8; 32]>().to_vec(),
        priority: UserPriority::default(),
        created_at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        is_login_disabled: false,
        is_inheritance_disabled: false,
        groups: Default::default(),
        settings: Default::default(),
    }
}

impl Service {
    /// Returns the identity of a client that gives only a name, if this coordinator needs no passwords.
    pub fn find_trusted_identity(&self, user_name: &str) -> Option<Identity> {
        let catalog = self.store.get_cached_catalog();
        let role =
            catalog.users.get(user_name).map_or(Role::Administrator, |user| self.get_effective_level(user));
        let identity = Identity { user_name: user_name.into(), role, ..Identity::build_system_identity() };
        self.credentials.is_none().then_some(identity)
    }

    /// No password matches the entry of an unknown name. The wait for the store does not depend on `user_name`.
    pub async fn get_login_entry(&self, user_name: &str) -> LoginEntry {
        let is_stale = !self.try_refresh_catalog(CATALOG_REFRESH_TIMEOUT).await;
        let timeout = if is_stale { Duration::ZERO } else { CATALOG_REFRESH_TIMEOUT };
        let secret =
            tokio::time::timeout(timeout, self.store.read_secret()).await.ok().and_then(Result::ok).flatten();
        let user = self.find_user(user_name).unwrap_or_else(|| {
            // Like a user's salt, it is the same at each login and on each coordinator.
            let secret = secret.or(self.credentials.as_ref().map(|credentials| credentials.fallback_secret));
            let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.unwrap_or_default().to_le_bytes());
            let salt = hmac::sign(&key, user_name.as_bytes()).as_ref()[..SALT_BYTES].to_vec();
            User { salt, ..build_locked_user() }
        });
        LoginEntry { user, is_stale }
    }

    /// Authenticates a client that sends its password, as those of HTTP and Flight SQL do.
    pub async fn authenticate(&self, user_name: &str, password: &str) -> Result<Identity> {
        if let Some(identity) = self.find_trusted_identity(user_name) {
            return self.refresh_identity(&identity);
        }
        let entry = self.get_login_entry(user_name).await;
        let user = &entry.user;
        let salted_password = gen_salted_password(password, &user.salt, SCRAM_ITERATION_COUNT);
        match constant_time::verify_slices_are_equal(&salted_password, &user.salted_password) {
            Ok(()) => self.refresh_identity(&Identity::new(user_name, user)),
            Err(_) => Err(entry.report_failed_login(user_name)),
        }
    }

    /// Returns `identity` with its current role. It fails if the user was dropped or has a new password.
    pub fn refresh_identity(&self, identity: &Identity) -> Result<Identity> {
        let user_name = &identity.user_name;
        let user = self.find_user(user_name);
        if user.as_ref().is_some_and(|user| user.is_login_disabled) {
            bail!(InvalidAuthorization, "role \"{user_name}\" is not permitted to log in");
        }
        let user = user.filter(|user| user.salt == identity.salt);
        let current =
            self.find_trusted_identity(user_name).or(user.map(|user| Identity::new(user_name, &user)));
        let current =
            current.map(|current| Identity { assumed_role: identity.assumed_role.clone(), ..current });
        current.ok_or_else(|| {
            error!(InvalidAuthorization, "user \"{user_name}\" was dropped or has a new password")
        })
    }

    /// Returns a user's identity, and a secret that changes with the password and that all coordinators share.
    pub(crate) fn find_password_hash(&self, user_name: &str) -> Option<(Identity, Vec<u8>)> {
        let Some(credentials) = &self.credentials else {
            return Some((self.find_trusted_identity(user_name)?, Vec::new()));
        };
        let user = self.find_user(user_name)?;
        let hash = if user_name == BOOTSTRAP_USER {
            &credentials.bootstrap_password_hash
        } else {
            &user.salted_password
        };
        Some((Identity::new(user_name, &user), hash.clone()))
    }

    /// Fails if the settings with which a client starts a session name a role that it may not assume.
    pub fn check_role_setting(&self, identity: &Identity, settings: &Settings) -> Result<()> {
        identity.check_role_setting(&self.store.get_cached_catalog(), settings)
    }

    /// Without passwords, privileges bind only the roles that have nothing but their grants.
    pub(crate) fn get_effective_level(&self, user: &User) -> Role {
        if self.credentials.is_none() && user.role != Role::None { Role::Administrator } else { user.role }
    }

    fn find_user(&self, user_name: &str) -> Option<User> {
        match user_name {
            BOOTSTRAP_USER => self.credentials.as_ref().map(|credentials| credentials.bootstrap_user.clone()),
            _ => self.store.get_cached_catalog().users.get(user_name).cloned(),
        }
    }

    /// Returns whether the cached catalog now has every earlier commit.
    ///
    /// The time for which the store has already been silent counts toward `timeout`. So during an outage, the users last
    /// seen can still log in promptly and read `system.*`.
    pub(crate) async fn try_refresh_catalog(&self, timeout: Duration) -> bool {
        let outage_duration = self.store.get_outage_duration(StoreAccess::Read);
        let timeout = timeout.saturating_sub(outage_duration).max(MIN_CATALOG_REFRESH_TIMEOUT);
        matches!(tokio::time::timeout(timeout, self.store.read_catalog()).await, Ok(Ok(_)))
    }
}

impl Session {
    /// Returns the identity after every earlier commit. It is for steps that read no table or view, and commit nothing.
    pub(crate) async fn read_current_identity(&self) -> Result<Identity> {
        if self.service.credentials.is_some() {
            self.service.store.read_catalog().await?;
        }
        self.service.refresh_identity(&self.identity)
    }
}
