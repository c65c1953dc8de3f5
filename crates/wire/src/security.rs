//! Who this process is, and whom it believes.

use std::error::Error;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::keys::{Authority, Credentials};
use crate::preamble::Knock;
use crate::{KeysError, Purpose, Role};

/// The most ciphertext that a connection holds for a peer that is not reading.
pub(crate) const TLS_BUFFER_BYTES_MAX: usize = 32 * 1024;

/// A process's credentials, or the explicit lack of them. Cheap to clone.
#[derive(Clone)]
pub struct Security {
    pub(crate) tls: Option<Arc<Tls>>,
}

pub(crate) struct Tls {
    pub role: Role,
    pub knock: Knock,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Security {
    /// Reads the credentials of `role` from a folder made by [`keygen`](crate::keygen). A client
    /// that was given only the reader's credentials uses those.
    pub fn load(folder: impl AsRef<Path>, role: Role) -> Result<Self, KeysError> {
        let folder = folder.as_ref();
        let holds = |role: Role| role.key_file(folder).exists();
        let only_reads = role == Role::Client && !holds(Role::Client) && holds(Role::Reader);
        let role = if only_reads { Role::Reader } else { role };
        let tls = Tls::new(&Credentials::read(folder, role)?, role).map_err(|reason| {
            KeysError::Unusable { folder: folder.into(), role, reason: reason.to_string() }
        })?;
        Ok(Self { tls: Some(Arc::new(tls)) })
    }

    /// No encryption and no proof: every peer counts as a [`Role::Node`].
    pub fn insecure() -> Self {
        Self { tls: None }
    }

    /// Node credentials that exist only in memory, for a cluster inside one process.
    pub fn ephemeral() -> Self {
        let credentials = Authority::generate().issue(Role::Node);
        let tls = Tls::new(&credentials, Role::Node).expect("fresh credentials are usable");
        Self { tls: Some(Arc::new(tls)) }
    }

    pub fn role(&self) -> Role {
        self.tls.as_ref().map_or(Role::Node, |tls| tls.role)
    }

    pub(crate) fn knock(&self) -> Option<Knock> {
        self.tls.as_ref().map(|tls| tls.knock)
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.tls {
            Some(tls) => write!(f, "Security({})", tls.role),
            None => f.write_str("Security(insecure)"),
        }
    }
}

impl Tls {
    pub fn new(credentials: &Credentials, role: Role) -> Result<Self, Box<dyn Error>> {
        let authority = CertificateDer::from_pem_slice(credentials.authority.as_bytes())?;
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;

        let digest = digest::digest(&digest::SHA256, &authority);
        let knock = Knock(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);

        // The default key exchange is post-quantum, and adds over a kilobyte each way.
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .clear_root_hint_subjects()
            .build()?;
        // In TLS 1.3 a dialer finishes before its certificate is judged, so it judges its own here.
        verifier.verify_client_cert(&certificate, &[], StoppedClock::NOW)?;
        if Role::named_by(&certificate) != Some(role) {
            return Err("the certificate is for another role".into());
        }

        let mut client =
            ClientConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
                .with_protocol_versions(&[&TLS13])?
                .with_root_certificates(roots)
                .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(StoppedClock))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.alpn_protocols = Purpose::ALL.map(Purpose::alpn).into();

        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { role, knock, connector, acceptor })
    }
}

/// Certificates are judged at one fixed instant, so no clock can lock a node out.
#[derive(Debug)]
struct StoppedClock;

impl StoppedClock {
    const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_800_000_000));
}

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::NOW)
    }
}
