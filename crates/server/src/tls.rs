//! The certificate that every client protocol presents.

use std::sync::Arc;

use plimsoll_protocol::{Result, error};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::CoordinatorConfig;

pub fn load_config(config: &CoordinatorConfig) -> Result<Option<ServerConfig>> {
    let Some((certificate, key)) = config.tls_certificate.as_ref().zip(config.tls_key.as_ref()) else {
        return Ok(None);
    };
    let load = || -> Result<ServerConfig, Box<dyn std::error::Error>> {
        let chain = CertificateDer::pem_file_iter(certificate)?.collect::<Result<_, _>>()?;
        let builder = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        Ok(builder.with_single_cert(chain, PrivateKeyDer::from_pem_file(key)?)?)
    };
    load().map(Some).map_err(|source| {
        error!(
            InvalidArgument,
            "cannot load certificate {} with key {}: {source}",
            certificate.display(),
            key.display()
        )
    })
}

/// `protocol` is the listener's ALPN name.
pub fn build_acceptor(mut config: ServerConfig, protocol: &str) -> TlsAcceptor {
    config.alpn_protocols = vec![protocol.into()];
    TlsAcceptor::from(Arc::new(config))
}
