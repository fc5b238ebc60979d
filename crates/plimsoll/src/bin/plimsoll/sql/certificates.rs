//! Verifies a coordinator's certificate against the file of `--tls-ca`.

use std::path::Path;
use std::sync::Arc;

use der::asn1::{AnyRef, ObjectIdentifier};
use der::{Decode, ErrorKind, TagNumber, Tagged};
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

const EXTENDED_KEY_USAGE: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.5.29.37");
const SERVER_AUTHENTICATION: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.6.1.5.5.7.3.1");

/// As libpq does, it also accepts a CA's certificate as the server's if the file has it. `openssl req -x509` makes those.
#[derive(Debug)]
pub struct FileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    chain_verifier: Arc<WebPkiServerVerifier>,
}

impl FileVerifier {
    pub fn load_file(path: &Path, provider: Arc<CryptoProvider>) -> anyhow::Result<Self> {
        let certificates = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates.clone());
        let chain_verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
        Ok(Self { certificates, chain_verifier })
    }
}

/// A certificate without an extended key usage is valid for every purpose.
///
/// Other fields stay undecoded, since X.509 libraries refuse long serial numbers and identifiers that OpenSSL accepts.
fn has_server_purpose(certificate: &[u8]) -> der::Result<bool> {
    let parts = Vec::<AnyRef>::from_der(certificate)?;
    let fields: Vec<AnyRef> = parts.first().ok_or(ErrorKind::Failed)?.decode_as()?;
    for field in fields.iter().filter(|field| field.tag() == TagNumber::N3.context_specific(true)) {
        for extension in Vec::<Vec<AnyRef>>::from_der(field.value())? {
            if let [id, .., content] = extension[..]
                && id.value() == EXTENDED_KEY_USAGE.as_bytes()
            {
                let purposes = Vec::<AnyRef>::from_der(content.value())?;
                return Ok(purposes
                    .iter()
                    .any(|purpose| purpose.value() == SERVER_AUTHENTICATION.as_bytes()));
            }
        }
    }
    Ok(true)
}

impl ServerCertVerifier for FileVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.chain_verifier.verify_server_cert(
            certificate,
            intermediates,
            server_name,
            ocsp_response,
            now,
        ) {
            // The period of validity is checked before this, and the purpose and the name after it.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && self.certificates.contains(certificate) =>
            {
                if !has_server_purpose(certificate).map_err(|_| CertificateError::BadEncoding)? {
                    return Err(CertificateError::InvalidPurpose.into());
                }
                verify_server_name(&certificate.try_into()?, server_name)
                    .map(|()| ServerCertVerified::assertion())
            }
            outcome => outcome,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
