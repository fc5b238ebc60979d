//! Opens a PostgreSQL connection to a coordinator.

use std::future::poll_fn;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_postgres::AsyncMessage;
use tokio_postgres::config::SslMode;
use tokio_postgres::error::DbError;
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::certificates::FileVerifier;

#[derive(clap::Args)]
pub struct ConnectionConfig {
    /// The coordinator's host
    #[arg(long, default_value = "127.0.0.1")]
    pub host: String,
    /// The coordinator's PostgreSQL port
    #[arg(long, short, value_name = "N", default_value_t = 5433)]
    pub port: u16,
    /// The user's name. The password is read from PGPASSWORD
    #[arg(long, short = 'U', value_name = "NAME", default_value = "analyst")]
    pub user: String,
    /// Requires TLS, and trusts the PEM certificates in this file
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
}

impl ConnectionConfig {
    pub fn load_tls_connector(&self) -> Result<MakeRustlsConnect> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let builder =
            ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
        let builder = match &self.tls_ca {
            Some(path) => {
                let verifier = FileVerifier::load_file(path, provider)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
            }
            None => builder.with_root_certificates(RootCertStore::empty()),
        };
        Ok(MakeRustlsConnect::new(builder.with_no_client_auth()))
    }
}

pub async fn open_connection(
    config: &ConnectionConfig,
    tls: &MakeRustlsConnect,
    handle_notice: impl Fn(&str) + Send + 'static,
) -> Result<tokio_postgres::Client> {
    let mut options = tokio_postgres::Config::new();
    options
        .host(&config.host)
        .port(config.port)
        .application_name(plimsoll_server::SQL_COMMAND_NAME)
        .user(&config.user)
        .connect_timeout(Duration::from_secs(10));
    options.ssl_mode(if config.tls_ca.is_some() { SslMode::Require } else { SslMode::Disable });
    if let Ok(password) = std::env::var("PGPASSWORD") {
        options.password(password);
    }
    let (client, mut connection) = (options.connect(tls.clone()).await.map_err(describe_error))
        .with_context(|| format!("cannot connect to the coordinator at {}:{}", config.host, config.port))?;
    tokio::spawn(async move {
        while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
            if let AsyncMessage::Notice(notice) = message {
                handle_notice(notice.message());
            }
        }
    });
    Ok(client)
}

/// An error that the coordinator reported. It aborts an open transaction.
#[derive(Debug)]
pub struct ServerError(DbError);

impl std::fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} (SQLSTATE {})", self.0.message(), self.0.code().code())
    }
}

impl std::error::Error for ServerError {}

pub fn describe_error(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(cause) => ServerError(cause.clone()).into(),
        None => error.into(),
    }
}
