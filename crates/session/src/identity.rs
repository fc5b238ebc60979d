//! Users, and their roles, passwords and priorities.
//!
//! Users are in the catalog, so all coordinators share them. The user `admin` comes from each coordinator's
//! configuration. Without it, the coordinator listens only on loopback and trusts every client.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::{constant_time, hmac};
use pgwire::api::auth::sasl::scram::gen_salted_password;
use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{
    BOOTSTRAP_USER, Catalog, Change, Owner, QueryRecord, Relation, Role, RoleId, SYSTEM_OWNER, Schema,
    StoreAccess, User,
};

use crate::command::UserCommand;
use crate::{Service, Session};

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
}

impl Identity {
    /// `user` is the entry against which the client has proved its password.
    pub fn new(user_name: &str, user: &User) -> Self {
        Self {
            user_name: user_name.into(),
            role: user.role,
            created_at: user.created_at,
            salt: user.salt.clone(),
        }
    }

    /// Returns the identity of the coordinator's own queries. No user of that name can see or cancel them.
    pub(crate) fn build_system_identity() -> Self {
        Self { user_name: SYSTEM_OWNER.into(), role: Role::Administrator, created_at: 0, salt: Vec::new() }
    }

    /// For an entry of the catalog, whose owner is never an earlier user of the same name.
    pub(crate) fn may_access(&self, owner: &str) -> bool {
        self.role == Role::Administrator || self.user_name == owner
    }

    pub(crate) fn require_owner(&self, catalog: &Catalog, owner: &Owner, object_name: &str) -> Result<()> {
        if !self.may_access(catalog.get_owner_name(owner)) {
            bail!(PermissionDenied, "must be owner of \"{object_name}\", or an administrator");
        }
        Ok(())
    }

    pub fn may_access_session(&self, owner: &Self) -> bool {
        self.may_access_record(&owner.user_name, Some(owner.created_at), 0)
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

    pub(crate) fn require_role(&self, role: Role, action: &str) -> Result<()> {
        if self.role < role {
            let (user_name, role_name) = (&self.user_name, role.get_name());
            bail!(
                PermissionDenied,
                "permission denied: {action} needs the role {role_name}, which \"{user_name}\" lacks"
            );
        }
        Ok(())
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

fn build_user(password: &str, role: Role) -> Result<User> {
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
fn build_locked_user() -> User {
    User {
        id: RoleId::generate(),
        role: Role::Reader,
        salt: rand::random::<[u8; SALT_BYTES]>().to_vec(),
        salted_password: rand::random::<[u8; 32]>().to_vec(),
        priority: UserPriority::default(),
        created_at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
    }
}

impl Service {
    /// Returns the identity of a client that gives only a name, if this coordinator needs no passwords.
    pub fn find_trusted_identity(&self, user_name: &str) -> Option<Identity> {
        let identity = Identity {
            user_name: user_name.into(),
            role: Role::Administrator,
            created_at: 0,
            salt: Vec::new(),
        };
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
            return Ok(identity);
        }
        let entry = self.get_login_entry(user_name).await;
        let user = &entry.user;
        let salted_password = gen_salted_password(password, &user.salt, SCRAM_ITERATION_COUNT);
        match constant_time::verify_slices_are_equal(&salted_password, &user.salted_password) {
            Ok(()) => Ok(Identity::new(user_name, user)),
            Err(_) => Err(entry.report_failed_login(user_name)),
        }
    }

    /// Returns `identity` with its current role. It fails if the user was dropped or has a new password.
    pub fn refresh_identity(&self, identity: &Identity) -> Result<Identity> {
        let user_name = &identity.user_name;
        let user = self.find_user(user_name).filter(|user| user.salt == identity.salt);
        let current =
            self.find_trusted_identity(user_name).or(user.map(|user| Identity::new(user_name, &user)));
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

    pub fn get_user_priority(&self, user_name: &str) -> UserPriority {
        self.find_user(user_name).map(|user| user.priority).unwrap_or_default()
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

    /// Returns the command tag.
    pub(crate) async fn change_user(&mut self, command: &UserCommand) -> Result<&'static str> {
        let (UserCommand::Set { name, .. } | UserCommand::Drop { name, .. }) = command;
        let is_own_password =
            matches!(command, UserCommand::Set { is_new: false, role: None, priority: None, .. })
                && *name == self.identity.user_name;
        let required_role = if is_own_password { Role::Reader } else { Role::Administrator };
        self.identity.require_role(required_role, "changing users")?;
        if name == BOOTSTRAP_USER {
            bail!(PermissionDenied, "user \"{name}\" is defined by --admin-password-file");
        }
        // The salt is random, and a commit must arrive at the same change again.
        let new_login = match command {
            UserCommand::Set { password: Some(password), .. } => Some(build_user(password, Role::Reader)),
            _ => None,
        };
        let implicit_user = self.service.credentials.is_none().then(build_locked_user);
        let (name, owned_command) = (name.clone(), command.clone());
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            identity.require_role(required_role, "changing users")?;
            let existing = catalog.users.get(&name);
            let user = apply_user_command(
                &owned_command,
                &name,
                existing,
                implicit_user.as_ref(),
                new_login.clone(),
            )?;
            let is_changed = user.as_ref() != existing;
            // Without passwords, anyone could have created relations under this name.
            let is_new_login = existing.is_none() && implicit_user.is_none();
            let mut changes = match is_changed && (user.is_none() || is_new_login) {
                true => reassign_objects(catalog, &name),
                false => Vec::new(),
            };
            changes.extend(is_changed.then(|| Change::SetUser { name: name.clone(), user }));
            Ok(changes)
        };
        self.identity = self.change_catalog(plan_changes).await?;
        let tag = match command {
            UserCommand::Set { is_new: true, .. } => "CREATE ROLE",
            UserCommand::Set { .. } => "ALTER ROLE",
            UserCommand::Drop { .. } => "DROP ROLE",
        };
        let (UserCommand::Set { name, .. } | UserCommand::Drop { name, .. }) = command;
        let role = if let UserCommand::Set { role, .. } = command { role.map(Role::get_name) } else { None };
        tracing::info!(user_name = ?self.identity.user_name, changed_user = ?name, role, "ran {tag}");
        Ok(tag)
    }
}

/// Gives the relations and schemas of `owner` to `admin`, so that a later user of the same name does not own them.
fn reassign_objects(catalog: &Catalog, owner: &str) -> Vec<Change> {
    let owned =
        catalog.list_relations().filter(|(_, relation)| catalog.get_owner_name(&relation.owner) == owner);
    let changes = owned.map(|(key, relation)| Change::SetRelation {
        key,
        relation: Some(Arc::new(Relation {
            owner: Owner::Unlisted(BOOTSTRAP_USER.into()),
            ..Relation::clone(relation)
        })),
    });
    let schemas = catalog.schemas.iter().filter(|(_, schema)| catalog.get_owner_name(&schema.owner) == owner);
    let schema_changes = schemas.map(|(name, schema)| Change::SetSchema {
        name: name.clone(),
        schema: Some(Schema { owner: Owner::Unlisted(BOOTSTRAP_USER.into()), ..schema.clone() }),
    });
    changes.chain(schema_changes).collect()
}

/// `new_login` has the salted form of the command's password. Where every name is trusted, one that is not in the
/// catalog can be given a priority, and its entry then starts as `implicit_user`.
fn apply_user_command(
    command: &UserCommand,
    name: &str,
    existing: Option<&User>,
    implicit_user: Option<&User>,
    new_login: Option<Result<User>>,
) -> Result<Option<User>> {
    let sets_priority = matches!(command, UserCommand::Set { priority: Some(_), .. });
    match (command, existing.or(implicit_user.filter(|_| sets_priority))) {
        (UserCommand::Set { is_new: true, .. }, _) if existing.is_some() => {
            bail!(DuplicateObject, "user \"{name}\" already exists")
        }
        (UserCommand::Set { is_new: false, .. } | UserCommand::Drop { if_exists: false, .. }, None) => {
            bail!(UndefinedObject, "user \"{name}\" does not exist")
        }
        (UserCommand::Drop { .. }, _) => Ok(None),
        (UserCommand::Set { role, priority, .. }, previous) => {
            let role = role.or(previous.map(|user| user.role)).unwrap_or(Role::Reader);
            let priority = priority.or(previous.map(|user| user.priority)).unwrap_or_default();
            match (new_login, previous) {
                (Some(login), Some(user)) => {
                    Ok(Some(User { id: user.id, role, priority, created_at: user.created_at, ..login? }))
                }
                (Some(login), None) => Ok(Some(User { role, priority, ..login? })),
                (None, Some(user)) => Ok(Some(User { role, priority, ..user.clone() })),
                (None, None) => bail!(InvalidArgument, "CREATE USER needs a PASSWORD"),
            }
        }
    }
}
