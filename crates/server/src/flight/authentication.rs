//! Identities from the `authorization` header: a name and password, or the token that a handshake returned.

use axum::http::{HeaderMap, header};
use plimsoll_protocol::{Result, error};
use plimsoll_session::{Client, Identity, Session};
use tonic::Extensions;
use tonic::metadata::MetadataMap;
use tonic::transport::server::TlsConnectInfo;

use super::FlightServer;
use crate::credentials::Credentials;

const ANONYMOUS_USER: &str = "anonymous";
/// Headers with this prefix set a parameter for one request, as in `plimsoll-set-timezone`.
const SETTING_PREFIX: &str = "plimsoll-set-";

impl FlightServer {
    pub async fn authenticate(&self, headers: &MetadataMap, client: Client) -> Result<Identity> {
        let header = headers.get("authorization");
        let identity = match header.and_then(|header| Credentials::parse(header.as_bytes())) {
            Some(Credentials::Password { user_name, password }) => {
                let outcome = self.service.authenticate(&user_name, &password).await;
                self.service.record_login(client, &user_name, outcome.as_ref().err());
                Some(outcome?)
            }
            Some(Credentials::Token(token)) => {
                let outcome = self.service.verify_token(&self.token_key, &token).await;
                Some(outcome.inspect_err(|error| self.service.record_login(client, "", Some(error)))?)
            }
            None => self.service.find_trusted_identity(ANONYMOUS_USER),
        };
        let identity =
            identity.ok_or_else(|| error!(InvalidAuthorization, "log in with a user name and password"))?;
        self.service.refresh_identity(&identity)
    }

    /// Answers a valid token with one that expires later, which drivers use from then on.
    pub async fn renew_token(&self, request: &HeaderMap, response: &mut HeaderMap) -> Option<()> {
        let Credentials::Token(token) = Credentials::parse(request.get(header::AUTHORIZATION)?.as_bytes())?
        else {
            return None;
        };
        let identity = self.service.verify_token(&self.token_key, &token).await.ok()?;
        let token = self.service.issue_token(&self.token_key, &identity).ok()?;
        response.insert(header::AUTHORIZATION, format!("Bearer {token}").parse().ok()?);
        Some(())
    }

    /// Each request has its own session.
    pub async fn open_session(&self, headers: &MetadataMap, client: Client) -> Result<RequestSession> {
        let identity = self.authenticate(headers, client).await?;
        let mut settings = self.service.build_settings(&identity)?;
        for (name, value) in headers.as_ref() {
            if let Some(name) = name.as_str().strip_prefix(SETTING_PREFIX) {
                settings.set_value(name, &String::from_utf8_lossy(value.as_bytes()))?;
            }
        }
        self.service.check_role_setting(&identity, &settings)?;
        let (mut session, notices) = Session::new(self.service.clone(), identity, settings);
        session.client = Some(client);
        Ok((session, notices))
    }
}

pub fn get_client(extensions: &Extensions) -> Client {
    let client = extensions.get().or(extensions.get().map(TlsConnectInfo::get_ref));
    *client.expect("tonic adds the connection's information to each request")
}

pub type RequestSession = (Session, tokio::sync::mpsc::UnboundedReceiver<plimsoll_session::Notice>);
