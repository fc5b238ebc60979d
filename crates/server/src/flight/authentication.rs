//! Identities from the `authorization` header: a name and password, or the token that a handshake returned.

use std::collections::HashMap;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_session::{Identity, Session, Settings};
use tonic::metadata::MetadataMap;

use super::FlightServer;
use crate::credentials::Credentials;

const ANONYMOUS_USER: &str = "anonymous";
const MAX_LOGIN_COUNT: usize = 10_000;
/// Headers with this prefix set a parameter for one request, as in `plimsoll-set-timezone`.
const SETTING_PREFIX: &str = "plimsoll-set-";

/// One token for each user and role, so that the table grows with users, not with logins.
#[derive(Default)]
pub struct Logins(Mutex<HashMap<String, Identity>>);

impl Logins {
    pub fn issue_token(&self, identity: Identity) -> Result<String> {
        let mut logins = self.0.lock();
        if let Some((token, _)) = logins.iter().find(|(_, existing)| **existing == identity) {
            return Ok(token.clone());
        }
        // The user's earlier token with this role is for a password that has changed.
        logins
            .retain(|_, existing| existing.user_name != identity.user_name || existing.role != identity.role);
        if logins.len() >= MAX_LOGIN_COUNT {
            bail!(TooManyConnections, "more than {MAX_LOGIN_COUNT} users have logged in to Flight SQL");
        }
        let token = format!("{:032x}", rand::random::<u128>());
        logins.insert(token.clone(), identity);
        Ok(token)
    }
}

impl FlightServer {
    pub async fn authenticate(&self, headers: &MetadataMap) -> Result<Identity> {
        let header = headers.get("authorization");
        let identity = match header.and_then(|header| Credentials::parse(header.as_bytes())) {
            Some(Credentials::Password { user_name, password }) => {
                Some(self.service.authenticate(&user_name, &password).await?)
            }
            Some(Credentials::Token(token)) => self.logins.0.lock().get(&token).cloned(),
            None => self.service.find_trusted_identity(ANONYMOUS_USER),
        };
        let identity =
            identity.ok_or_else(|| error!(InvalidAuthorization, "log in with a user name and password"))?;
        self.service.refresh_identity(&identity)
    }

    /// Each request has its own session.
    pub async fn open_session(&self, headers: &MetadataMap) -> Result<RequestSession> {
        let (identity, mut settings) = (self.authenticate(headers).await?, Settings::default());
        for (name, value) in headers.as_ref() {
            if let Some(name) = name.as_str().strip_prefix(SETTING_PREFIX) {
                settings.set_value(name, &String::from_utf8_lossy(value.as_bytes()))?;
            }
        }
        Ok(Session::new(self.service.clone(), identity, settings))
    }
}

pub type RequestSession = (Session, tokio::sync::mpsc::UnboundedReceiver<plimsoll_session::Notice>);
