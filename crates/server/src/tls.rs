//! The certificate that every client protocol presents. New connections get its files' latest valid content.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::{Result, error};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::CoordinatorConfig;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

pub type CertificateSource = watch::Receiver<Arc<Certificate>>;

pub struct Certificate {
    pub chain_pem: Vec<u8>,
    config: ServerConfig,
}

impl Certificate {
    async fn load_files((chain_path, key_path): &(PathBuf, PathBuf)) -> Result<Self> {
        let loading = async {
            let (chain_pem, key_pem) = (tokio::fs::read(chain_path).await?, tokio::fs::read(key_path).await?);
            let chain = CertificateDer::pem_slice_iter(&chain_pem).collect::<Result<_, _>>()?;
            let builder = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
            let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
            Ok(Self {
                config: builder.with_single_cert(chain, PrivateKeyDer::from_pem_slice(&key_pem)?)?,
                chain_pem,
            })
        };
        loading.await.map_err(|source: Box<dyn std::error::Error + Send + Sync>| {
            let (chain_path, key_path) = (chain_path.display(), key_path.display());
            error!(InvalidArgument, "cannot load certificate {chain_path} with key {key_path}: {source}")
        })
    }

    /// `protocol` is the listener's ALPN name.
    pub fn build_acceptor(&self, protocol: &str) -> TlsAcceptor {
        let mut config = self.config.clone();
        config.alpn_protocols = vec![protocol.into()];
        TlsAcceptor::from(Arc::new(config))
    }
}

/// Reloads the files periodically and on SIGHUP, until the last receiver is dropped.
pub async fn watch_certificate(config: &CoordinatorConfig) -> Result<Option<CertificateSource>> {
    let Some(paths) = config.tls_certificate.clone().zip(config.tls_key.clone()) else { return Ok(None) };
    let (sender, receiver) = watch::channel(Arc::new(Certificate::load_files(&paths).await?));
    let mut hangups =
        signal(SignalKind::hangup()).map_err(|source| error!(Io, "cannot handle SIGHUP: {source}"))?;
    tokio::spawn(async move {
        let mut last_error = None;
        while !sender.is_closed() {
            _ = tokio::time::timeout(RELOAD_INTERVAL, hangups.recv()).await;
            let outcome = Certificate::load_files(&paths).await;
            let previous_error = std::mem::replace(&mut last_error, outcome.as_ref().err().cloned());
            match outcome {
                Ok(certificate) if certificate.chain_pem != sender.borrow().chain_pem => {
                    tracing::info!("loaded a new certificate");
                    sender.send_replace(Arc::new(certificate));
                }
                Err(error) if last_error != previous_error => {
                    tracing::warn!(%error, "keeping the previous certificate");
                }
                _ => {}
            }
        }
    });
    Ok(Some(receiver))
}
