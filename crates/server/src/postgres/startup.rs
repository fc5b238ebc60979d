//! From a new socket to an authenticated session: TLS, the start-up message and SCRAM-SHA-256.

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use pgwire::api::ClientInfo;
use pgwire::api::auth::Password;
use pgwire::api::auth::sasl::scram::ScramServerAuth;
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD, SCRAM_SHA_256_PLUS_METHOD};
use pgwire::error::PgWireError;
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, PasswordMessageFamily,
    SecretKey, Startup,
};
use pgwire::tokio::server::negotiate_tls;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_session::{Client, Identity, SCRAM_ITERATION_COUNT, Settings};
use plimsoll_store::Role;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use super::connection::Connection;
use super::wire::{Reader, Writer, split_socket};
use super::{PostgresServer, Registration};
use crate::FINAL_MESSAGE_TIMEOUT;
use crate::peer_monitor::KEEPALIVE;
use crate::tls::Certificate;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_USER_NAME_BYTES: usize = 256;
const PROTOCOL_VERSION_3_0: i32 = 3 << 16;

pub async fn serve_client(server: Arc<PostgresServer>, socket: TcpStream) -> Option<()> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE).ok()?;
    let (descriptor, client) = (socket.as_raw_fd(), Client::new("postgresql", socket.peer_addr().ok()?));
    let certificate = server.certificates.as_ref().map(|source| source.borrow().clone());
    let acceptor = certificate.as_ref().map(|certificate| certificate.build_acceptor("postgresql"));
    let negotiation = timeout_at(deadline, negotiate_tls::<()>(socket, acceptor));
    let drain_deadline = async {
        server.listener_closed.cancelled().await;
        tokio::time::sleep(FINAL_MESSAGE_TIMEOUT).await;
    };
    let framed = tokio::select! {
        framed = negotiation => framed.ok()?.ok()??,
        () = drain_deadline => return None,
    };
    let (is_secure, parts) = (framed.is_secure(), framed.into_parts());
    let (mut reader, mut writer) =
        split_socket(parts.io, descriptor, parts.read_buf, &server.service.create_account());
    let mut handshake = Handshake { server: &server, client, reader: &mut reader, writer: &mut writer };
    match timeout_at(deadline, handshake.log_in(certificate.as_deref().filter(|_| is_secure))).await.ok()? {
        Ok(Some(login)) => {
            reader.set_authenticated();
            Connection::new(login, client, reader, writer).run().await;
        }
        outcome => writer.close(outcome.map(drop)).await,
    }
    Some(())
}

pub(super) struct Login {
    pub registration: Registration,
    pub identity: Identity,
    pub settings: Settings,
    pub database_name: Option<String>,
}

struct Handshake<'a> {
    server: &'a Arc<PostgresServer>,
    client: Client,
    reader: &'a mut Reader,
    writer: &'a mut Writer,
}

impl Handshake<'_> {
    /// Returns `None` if the connection only carried a cancellation. It has a `certificate` if it uses TLS.
    async fn log_in(&mut self, certificate: Option<&Certificate>) -> Result<Option<Login>> {
        let startup = match self.reader.read_message().await? {
            PgWireFrontendMessage::Startup(startup) => startup,
            PgWireFrontendMessage::CancelRequest(request) => {
                let secret = request.secret_key.as_i32();
                self.server.cancel_statement(request.pid, |backend| Some(backend.secret) == secret);
                return Ok(None);
            }
            _ => bail!(ProtocolViolation, "expected a start-up message"),
        };
        self.check_not_draining()?;
        let outcome = self.start_session(&startup, certificate).await;
        // psql disconnects when it is asked for a password, and connects again once its user has typed one.
        if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::ConnectionFailure) {
            let user_name = startup.parameters.get("user").map_or("", String::as_str);
            self.server.service.record_login(self.client, user_name, outcome.as_ref().err());
        }
        outcome.map(Some)
    }

    async fn start_session(&mut self, startup: &Startup, certificate: Option<&Certificate>) -> Result<Login> {
        if self.server.is_tls_required && certificate.is_none() {
            bail!(InvalidAuthorization, "this server requires TLS; connect with sslmode=require or stricter");
        }
        self.negotiate_version(startup)?;
        let user_name =
            startup.parameters.get("user").filter(|name| (1..=MAX_USER_NAME_BYTES).contains(&name.len()));
        let user_name = user_name.ok_or_else(|| {
            error!(InvalidAuthorization, "a user name of 1 to {MAX_USER_NAME_BYTES} bytes is required")
        })?;
        let identity = match self.server.service.find_trusted_identity(user_name) {
            Some(identity) => identity,
            None => self.authenticate(user_name, certificate).await?,
        };
        self.check_not_draining()?;
        let settings = apply_parameters(self.server.service.build_settings(&identity)?, &startup.parameters)?;
        self.server.service.check_role_setting(&identity, &settings)?;
        let registration = self.server.register_session(&identity)?;
        self.writer.queue_message(Authentication::Ok)?;
        let is_superuser = if identity.role == Role::Administrator { "on" } else { "off" };
        for (name, value) in [("is_superuser", is_superuser), ("session_authorization", user_name)] {
            self.writer.queue_message(ParameterStatus::new(name.into(), value.into()))?;
        }
        self.writer.queue_message(BackendKeyData::new(
            registration.backend_pid,
            SecretKey::I32(registration.secret),
        ))?;
        let database_name = startup.parameters.get("database").filter(|name| !name.is_empty()).cloned();
        Ok(Login { registration, identity, settings, database_name })
    }

    /// This SQLSTATE, unlike a closed connection, makes libpq try its next host. `pg_isready` sees it only if it
    /// precedes the authentication.
    fn check_not_draining(&self) -> Result<()> {
        if self.server.draining.is_cancelled() {
            bail!(CannotConnectNow, "the coordinator is shutting down");
        }
        Ok(())
    }

    fn negotiate_version(&mut self, startup: &Startup) -> Result<()> {
        let (major, minor) = (startup.protocol_number_major, startup.protocol_number_minor);
        if major != 3 {
            bail!(Unsupported, "unsupported frontend protocol {major}.{minor}: the server supports 3.0");
        }
        let extensions: Vec<_> =
            startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
        if minor > 0 || !extensions.is_empty() {
            self.writer.queue_message(NegotiateProtocolVersion::new(PROTOCOL_VERSION_3_0, extensions))?;
        }
        Ok(())
    }

    async fn authenticate(&mut self, user_name: &str, certificate: Option<&Certificate>) -> Result<Identity> {
        let mut scram = ScramServerAuth::new();
        scram.set_iterations(SCRAM_ITERATION_COUNT);
        let mut mechanisms = vec![SCRAM_SHA_256_METHOD.into()];
        // Channel binding is undefined for some signature algorithms, such as Ed25519.
        if certificate.is_some_and(|certificate| scram.configure_certificate(&certificate.chain_pem).is_ok())
        {
            mechanisms.insert(0, SCRAM_SHA_256_PLUS_METHOD.into());
        }

        let reply = self.exchange(Authentication::SASL(mechanisms)).await?;
        // This can wait for the store, so it follows the request that `pg_isready` waits for.
        let entry = self.server.service.get_login_entry(user_name).await;
        let convert_error = |source| match source {
            PgWireError::InvalidPassword(_) => entry.report_failed_login(user_name),
            other => error!(ProtocolViolation, "invalid SCRAM exchange: {other}"),
        };
        let user = &entry.user;
        let client_first =
            reply.into_sasl_initial_response().map_err(convert_error)?.data.unwrap_or_default();
        let password = Password::new(Some(user.salt.clone()), user.salted_password.clone());
        let (server_first, scram) =
            scram.on_client_first_message(&client_first, password).map_err(convert_error)?;

        let reply = self.exchange(Authentication::SASLContinue(server_first.into())).await?;
        let client_final = reply.into_sasl_response().map_err(convert_error)?.data;
        let server_final = scram.on_client_final_message(&client_final).map_err(convert_error)?;
        self.writer.queue_message(Authentication::SASLFinal(server_final.into()))?;
        Ok(Identity::new(user_name, user))
    }

    async fn exchange(&mut self, request: Authentication) -> Result<PasswordMessageFamily> {
        self.writer.queue_message(request)?;
        self.writer.flush().await?;
        match self.reader.read_message().await? {
            PgWireFrontendMessage::PasswordMessageFamily(reply) => Ok(reply),
            _ => bail!(ProtocolViolation, "expected a SASL response"),
        }
    }
}

/// Applies the `-c name=value` arguments in `options`, and then the start-up parameters, which override them.
fn apply_parameters(mut settings: Settings, parameters: &BTreeMap<String, String>) -> Result<Settings> {
    let options = parameters.get("options").map_or(String::new(), |text| text.replace("\\ ", "\0"));
    for argument in options.split_whitespace().filter(|&argument| argument != "-c") {
        let assignment = argument.strip_prefix("-c").or(argument.strip_prefix("--")).unwrap_or(argument);
        let Some((name, value)) = assignment.split_once('=') else {
            bail!(Syntax, "invalid start-up option \"{argument}\"; expected -c name=value");
        };
        settings.set_value(&name.replace('-', "_"), &value.replace('\0', " "))?;
    }
    for (name, value) in parameters {
        let is_off = ["false", "off", "no", "0"].contains(&value.to_lowercase().as_str());
        if name == "session_authorization" || name == "replication" && !is_off {
            bail!(Unsupported, "start-up parameter {name}={value} is not supported");
        }
        match settings.set_value(name, value) {
            // The others are the user and database names, and settings of other servers, such as `geqo` and `jit`.
            Err(error) if error.kind != ErrorKind::UndefinedObject => return Err(error),
            _ => {}
        }
    }
    Ok(settings)
}
