//! The rustls configuration for one state of a key folder. It is immutable: when the folder
//! changes, the process builds a new one.

use std::collections::HashSet;
use std::error::Error;
use std::path::Path;
use std::sync::{Arc, RwLock};
use std::time::SystemTime;

use lazyjoin_model::{KeyId, KeyInfo, Role};
use rustls::client::Resumption;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore,
    ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::keys::{Credentials, describe, short_digest};
use crate::preamble::AuthorityTag;
use crate::{KeysError, Purpose};

/// The most ciphertext that a connection holds for a peer that is not reading.
pub(crate) const TLS_BUFFER_BYTES_MAX: usize = 32 * 1024;
/// The same for one that serves data. That takes in a whole piece, so that it is one system call, and so
/// that the plaintext need not be held too.
pub(crate) const SERVING_TLS_BUFFER_BYTES_MAX: usize = 100 * 1024;

/// Shared by all of a process's configurations, so that it outlasts a change of keys.
pub(crate) type Revoked = Arc<RwLock<HashSet<KeyId>>>;

pub(crate) struct Tls {
    pub key: KeyInfo,
    /// One for each trusted authority. The first is of the authority that signed `key`.
    pub authority_tags: Vec<AuthorityTag>,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    verifier: Arc<Verifier>,
}

/// Why some credentials cannot be used.
#[derive(Debug)]
pub(crate) enum Unusable {
    Expired(KeyInfo),
    Other(String),
}

impl<E: Into<Box<dyn Error>>> From<E> for Unusable {
    fn from(error: E) -> Unusable {
        Unusable::Other(error.into().to_string())
    }
}

impl Unusable {
    pub fn of(self, folder: &Path, role: Role) -> KeysError {
        match self {
            Unusable::Expired(key) => KeysError::Expired { folder: folder.into(), key },
            Unusable::Other(reason) => KeysError::Unusable { folder: folder.into(), role, reason },
        }
    }
}

impl Tls {
    pub fn new(credentials: &Credentials, role: Role, revoked: Revoked) -> Result<Self, Unusable> {
        let authorities = CertificateDer::pem_slice_iter(credentials.authorities.as_bytes());
        let mut authorities = authorities.collect::<Result<Vec<_>, _>>()?;
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
        let secret = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;
        let key = describe(&certificate).filter(|key| key.role == role);
        let key = key.ok_or("the certificate is for another role")?;
        if key.has_expired(SystemTime::now().into()) {
            return Err(Unusable::Expired(key));
        }
        if revoked.read().expect("not poisoned").contains(&key.id) {
            return Err(format!("{key} has been revoked").into());
        }

        // The default key exchange is post-quantum, and adds over a kilobyte each way.
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });
        let trusting = |authorities: &[CertificateDer<'static>]| -> Result<_, Unusable> {
            let mut roots = RootCertStore::empty();
            authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
            let roots = Arc::new(roots);
            let builder =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
            Ok((builder.clear_root_hint_subjects().build()?, roots))
        };
        // In TLS 1.3 a dialer finishes its handshake before the listener has checked its
        // certificate. So check it here, where a bad one gives a clear error.
        let has_signed = |authority: &[CertificateDer<'static>]| {
            let verified = |it: Arc<dyn ClientCertVerifier>| {
                it.verify_client_cert(&certificate, &[], UnixTime::now()).is_ok()
            };
            trusting(authority).is_ok_and(|(verifier, _)| verified(verifier))
        };
        let signer = authorities.chunks(1).position(has_signed);
        authorities.swap(0, signer.ok_or("no authority in ca.crt has signed the certificate")?);
        let authority_tags =
            authorities.iter().map(|authority| AuthorityTag(short_digest(authority))).collect();
        let (signatures, roots) = trusting(&authorities)?;
        let verifier = Arc::new(Verifier { signatures, revoked });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], secret.clone_key())?;
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate], secret)?;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.alpn_protocols = Purpose::ALL.map(Purpose::alpn).into();

        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { key, authority_tags, connector, acceptor, verifier })
    }

    /// Fails unless a trusted authority has signed the certificate, and it is neither expired nor
    /// revoked.
    pub fn verify(&self, certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        self.verifier.verify_client_cert(certificate, &[], UnixTime::now()).map(drop)
    }
}

/// Adds the cluster's revocations to rustls's own checks, so that a dialer is told by TLS's own
/// alert. A certificate revocation list would not do, because it takes the authority's key to sign
/// one, and that key should be offline, or was never kept.
#[derive(Debug)]
struct Verifier {
    signatures: Arc<dyn ClientCertVerifier>,
    revoked: Revoked,
}

impl ClientCertVerifier for Verifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.signatures.verify_client_cert(certificate, intermediates, now)?;
        let key = describe(certificate).ok_or(CertificateError::InvalidPurpose)?;
        match self.revoked.read().expect("not poisoned").contains(&key.id) {
            true => Err(CertificateError::Revoked.into()),
            false => Ok(verified),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.signatures.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signatures.supported_verify_schemes()
    }
}
