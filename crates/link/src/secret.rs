//! Keys derived from the cluster secret.
//!
//! Every process derives the same Ed25519 key pair, presents it as a raw public key (RFC 7250), and accepts
//! only a peer that proves possession of it. There are no certificates to issue, name or renew.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::Ed25519KeyPair;
use plimsoll_protocol::{Result, bail, error};
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use tokio_rustls::rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use tokio_rustls::rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{
    self, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Anyone who can connect can test guesses offline, so the secret must be too long to guess.
const MIN_SECRET_BYTES: usize = 32;

pub(crate) struct ClusterSecret(hmac::Key);

impl ClusterSecret {
    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        let name = path.display();
        let content = std::fs::read(path).map_err(|source| {
            error!(InvalidArgument, "cannot read --cluster-secret-file {name}: {source}")
        })?;
        let secret = content.trim_ascii();
        if secret.len() < MIN_SECRET_BYTES {
            bail!(
                InvalidArgument,
                "--cluster-secret-file {name} holds {} bytes, expected {MIN_SECRET_BYTES} or more; \
                 create one with `openssl rand -hex 32`",
                secret.len()
            );
        }
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, secret)))
    }

    pub(crate) fn derive_key(&self, label: &str) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&self.0, label.as_bytes()).as_ref())
    }

    pub(crate) fn configure_tls(&self) -> Result<(TlsConnector, TlsAcceptor), Box<dyn Error>> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });
        let key_pair =
            Ed25519KeyPair::from_seed_unchecked(hmac::sign(&self.0, b"plimsoll TLS key").as_ref())?;
        let private_key = PrivatePkcs8KeyDer::from(key_pair.to_pkcs8v1()?.as_ref().to_vec());
        let signing_key = provider.key_provider.load_private_key(private_key.into())?;
        let public_key = CertificateDer::from(signing_key.public_key().ok_or("no public key")?.to_vec());
        let identity = Arc::new(CertifiedKey::new(vec![public_key.clone()], signing_key));
        let verifier =
            Arc::new(KeyVerifier { public_key, algorithms: provider.signature_verification_algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.send_tls13_tickets = 0;
        Ok((Arc::new(client).into(), Arc::new(server).into()))
    }
}

/// Accepts exactly one public key.
#[derive(Debug)]
struct KeyVerifier {
    public_key: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    fn verify_key(&self, key: &CertificateDer) -> Result<(), rustls::Error> {
        if *key == self.public_key { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature_with_raw_key(
                message,
                &(*self.public_key).into(),
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    implement_signature_verification!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    implement_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_key(key).map(|()| ClientCertVerified::assertion())
    }
}
