//! Identities from the `authorization` header: a name and password, or the token that a handshake returned.

use std::collections::HashMap;

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use parking_lot::Mutex;
use plimsoll_coordinator::session::{Identity, Session, Settings};
use plimsoll_protocol::{Result, bail, error};
use tonic::metadata::MetadataMap;

use super::FlightServer;

/// Some drivers omit the padding.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);
const ANONYMOUS_USER: &str = "anonymous";
const MAX_LOGIN_COUNT: usize = 10_000;
/// Headers with this prefix set a parameter for one request, as in `plimsoll-set-timezone`.
const SETTING_PREFIX: &str = "plimsoll-set-";

/// One token for each user, so that the table grows with users, not with logins.
#[derive(Default)]
pub struct Logins(Mutex<HashMap<String, Identity>>);

impl Logins {
    pub fn issue_token(&self, identity: Identity) -> Result<String> {
        let mut logins = self.0.lock();
        if let Some((token, _)) = logins.iter().find(|(_, existing)| **existing == identity) {
            return Ok(token.clone());
        }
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
        let header = headers.get("authorization").and_then(|value| value.to_str().ok());
        let identity = match header.and_then(|header| header.split_once(' ')) {
            Some(("Basic", encoded)) => {
                let decoded = BASE64.decode(encoded).ok().and_then(|bytes| String::from_utf8(bytes).ok());
                match decoded.as_deref().and_then(|text| text.split_once(':')) {
                    Some((user_name, password)) => {
                        Some(self.service.authenticate(user_name, password).await?)
                    }
                    None => None,
                }
            }
            Some(("Bearer", token)) => self.logins.0.lock().get(token).cloned(),
            _ => self.service.find_trusted_identity(ANONYMOUS_USER),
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

pub type RequestSession =
    (Session, tokio::sync::mpsc::UnboundedReceiver<plimsoll_coordinator::session::Notice>);
