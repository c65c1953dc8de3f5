//! What a gateway holds in the place of the authority's key: a certificate for its own hosts, and the secret
//! that checks readers' signatures. With those it can pose as no other host.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustls::ServerConfig;
use rustls::client::verify_server_name;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use x509_parser::parse_x509_certificate;

use crate::authority::{Authority, AuthorityError, DAY, ENDPOINT_BLOCKS, ENDPOINT_FILE, Secret};

const READING_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_TIME: Duration = DAY.saturating_mul(30);
const OWN_LIFETIME: Duration = DAY.saturating_mul(365);

/// Where a gateway gets its identity.
pub struct IdentitySource(Source);

enum Source {
    File(PathBuf),
    Own(Box<Authority>),
}

#[derive(Clone)]
pub(crate) struct Identity {
    pub tls: Arc<ServerConfig>,
    pub secret: Secret,
    certificate: CertificateDer<'static>,
    expires_at: SystemTime,
}

impl IdentitySource {
    /// A gateway signs its own certificate only with the folder of whoever issues all keys, as on one machine.
    pub fn in_folder(folder: &Path) -> Result<IdentitySource, AuthorityError> {
        let file = folder.join(ENDPOINT_FILE);
        match (file.exists(), lazyjoin_wire::issues_keys(folder)) {
            (true, _) => Ok(IdentitySource(Source::File(file))),
            (false, true) => Ok(IdentitySource(Source::Own(Authority::read(folder)?.into()))),
            (false, false) => Err(AuthorityError::NoCertificate(file)),
        }
    }

    /// Readers are told the first of `hosts`.
    pub(crate) fn read(&self, hosts: &[String]) -> io::Result<Identity> {
        match &self.0 {
            Source::Own(it) => Identity::parse(&it.endpoint_text(hosts, OWN_LIFETIME)?, &hosts[0]),
            Source::File(path) => fs::read_to_string(path)
                .and_then(|text| Identity::parse(&text, &hosts[0]))
                .map_err(|cause| AuthorityError::Unusable { path: path.clone(), cause })
                .map_err(io::Error::other),
        }
    }

    /// Takes up each new certificate. It keeps the one that it has if that is unusable, or of another authority.
    pub(crate) async fn follow(self, hosts: Vec<String>, latest: watch::Sender<Identity>) {
        let interval = if matches!(self.0, Source::Own(_)) { DAY } else { READING_INTERVAL };
        let (shared, mut warned) = (Arc::new((self, hosts)), None::<(String, Instant)>);
        loop {
            sleep(interval).await;
            let shared = shared.clone();
            let Ok(read) = spawn_blocking(move || shared.0.read(&shared.1)).await else { return };
            let present = latest.borrow().clone();
            let problem = match read {
                Err(error) => error.to_string(),
                Ok(new) if new.secret.fingerprint() != present.secret.fingerprint() => {
                    format!("{ENDPOINT_FILE} is of another authority, which needs a restart")
                }
                Ok(new) => {
                    let is_expiring = new.expires_at < SystemTime::now() + WARNING_TIME;
                    // Each has its own cache of sessions, so the same one is not put in again.
                    if new.certificate != present.certificate {
                        latest.send_replace(new);
                    }
                    if !is_expiring {
                        continue;
                    }
                    format!("{ENDPOINT_FILE} is about to expire; run `lazyjoin keys endpoint`")
                }
            };
            if warned.as_ref().is_none_or(|(it, at)| *it != problem || at.elapsed() > DAY) {
                tracing::warn!("{problem}");
                warned = Some((problem, Instant::now()));
            }
        }
    }
}

impl Identity {
    fn parse(text: &str, host: &str) -> io::Result<Identity> {
        let blocks = pem::parse_many(text).map_err(io::Error::other)?;
        let [certificate, key, secret] = ENDPOINT_BLOCKS.map(|label| {
            let block = blocks.iter().find(|it| it.tag() == label).map(|it| it.contents().to_vec());
            block.ok_or_else(|| io::Error::other(format!("it has no {label}")))
        });
        let certificate = CertificateDer::from(certificate?);
        let (_, fields) = parse_x509_certificate(&certificate).map_err(io::Error::other)?;
        let expires_at = fields.validity().not_after.to_datetime().into();
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(io::Error::other)?;
        let parsed = ParsedCertificate::try_from(&certificate).map_err(io::Error::other)?;
        verify_server_name(&parsed, &name).map_err(|_| {
            io::Error::other(format!("it is not for {host}; name that to `lazyjoin keys endpoint`"))
        })?;
        let key = PrivatePkcs8KeyDer::from(key?).into();
        let tls = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|it| {
                it.with_no_client_auth().with_single_cert(vec![certificate.clone()], key)
            })
            .map_err(io::Error::other)?;
        Ok(Identity { tls: tls.into(), secret: Secret::new(&secret?), certificate, expires_at })
    }
}
