//! The one secret from which both readers' credentials and gateways' certificates are derived.
//!
//! The cluster's own authority cannot serve. Other programs need a certificate that names the host, so a worker
//! must be able to sign one, and no worker may be able to sign a node's key.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::hmac;
use lazyjoin_model::{KeyId, KeyInfo, Role, Timestamp};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;

const KEY_FILE: &str = "s3-ca.key";
const CERTIFICATE_FILE: &str = "s3-ca.crt";
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Apple's systems refuse a server's certificate that is valid for much longer.
const CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(365);
/// A certificate is valid from so long ago, for readers whose clocks run behind.
const BACKDATING: Duration = DAY.saturating_mul(2);
/// The end of the year 9999.
const EXPIRY_SECONDS_MAX: u64 = 253_402_300_799;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    secret: hmac::Key,
}

/// What a reader signs its requests with.
pub struct Credentials {
    /// What the cluster records of them, and revokes.
    pub key: KeyInfo,
    /// The key's id, and then its expiry in seconds, both in hexadecimal.
    pub access_key_id: String,
    pub secret_access_key: String,
}

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error(
        "there is no {}; copy it from the folder in which `lazyjoin keygen` or `lazyjoin keys s3` has made it",
        .0.display()
    )]
    Missing(PathBuf),
    #[error("cannot use {}: {cause}", path.display())]
    Unusable { path: PathBuf, cause: io::Error },
}

impl Authority {
    pub fn read(folder: &Path) -> Result<Authority, AuthorityError> {
        let path = folder.join(KEY_FILE);
        let parse = |text: String| KeyPair::from_pem(&text).map_err(io::Error::other);
        match fs::read_to_string(&path).and_then(parse) {
            Ok(key) => Ok(Authority {
                secret: hmac::Key::new(hmac::HMAC_SHA256, key.serialized_der()),
                issuer: Issuer::new(own_params(), key),
            }),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                Err(AuthorityError::Missing(path))
            }
            Err(cause) => Err(AuthorityError::Unusable { path, cause }),
        }
    }

    /// Makes whichever of the key and its certificate the folder lacks.
    pub fn read_or_create(folder: &Path) -> Result<Authority, AuthorityError> {
        let certificate = Authority::certificate_file(folder);
        if matches!(Authority::read(folder), Err(AuthorityError::Missing(_))) {
            // It would be that of an earlier key.
            fs::remove_file(&certificate).ok();
            create(folder.join(KEY_FILE), &generate_key().serialize_pem(), 0o600)?;
        }
        let authority = Authority::read(folder)?;
        if !certificate.exists() {
            let signed = own_params().self_signed(authority.issuer.key());
            create(certificate, &signed.expect("the parameters are fixed").pem(), 0o644)?;
        }
        Ok(authority)
    }

    /// The file that readers must trust.
    pub fn certificate_file(folder: &Path) -> PathBuf {
        folder.join(CERTIFICATE_FILE)
    }

    /// It is no secret, and differs between authorities.
    pub fn fingerprint(&self) -> u64 {
        let tag = hmac::sign(&self.secret, b"fingerprint");
        u64::from_be_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    pub fn issue(&self, name: &str, lifetime: Duration) -> Credentials {
        let expiry = Timestamp::from(SystemTime::now()) + lifetime;
        let (id, seconds) = (KeyId(rand::random()), (expiry.0 / 1000).min(EXPIRY_SECONDS_MAX));
        let access_key_id = format!("{id}{seconds:010x}");
        Credentials {
            key: KeyInfo { name: name.into(), ..key_of(&access_key_id).expect("it has that form") },
            secret_access_key: self.secret_of(&access_key_id),
            access_key_id,
        }
    }

    /// The secret covers the whole id, so nobody can change the expiry in it.
    pub(crate) fn secret_of(&self, access_key_id: &str) -> String {
        let tag = hmac::sign(&self.secret, format!("secret of {access_key_id}").as_bytes());
        tag.as_ref()[..20].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// The settings of a server with a new key, whose certificate names these hosts.
    pub(crate) fn tls_for(&self, hosts: &[String]) -> io::Result<Arc<ServerConfig>> {
        let (key, now) = (generate_key(), SystemTime::now());
        let mut params = params("lazyjoin S3", hosts).map_err(io::Error::other)?;
        params.not_before = (now - BACKDATING).into();
        params.not_after = (now + CERTIFICATE_LIFETIME).into();
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = params.signed_by(&key, &self.issuer).map_err(io::Error::other)?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|it| {
                it.with_no_client_auth().with_single_cert(vec![certificate.into()], key.into())
            });
        config.map(Arc::new).map_err(io::Error::other)
    }
}

/// What an access key's id says of its key, which is all but the name.
pub(crate) fn key_of(access_key_id: &str) -> Option<KeyInfo> {
    let (id, seconds) = access_key_id.split_at_checked(16)?;
    let expires_at = Timestamp(u64::from_str_radix(seconds, 16).ok()?.checked_mul(1000)?);
    Some(KeyInfo { id: KeyId::parse(id)?, role: Role::Reader, name: String::new(), expires_at })
}

fn own_params() -> CertificateParams {
    let mut params = params("lazyjoin S3 authority", &[]).expect("it names no host");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn params(name: &str, hosts: &[String]) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}

/// Not every reader takes the Ed25519 of the cluster's own keys.
fn generate_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).expect("the system has a random source")
}

/// Writes a whole file, unless another command has just done so.
fn create(path: PathBuf, text: &str, mode: u32) -> Result<(), AuthorityError> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("it is in a folder"))?;
        file.write_all(text.as_bytes())?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        io::Result::Ok(file.persist_noclobber(&path)?)
    };
    match write() {
        Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => {
            Err(AuthorityError::Unusable { path, cause })
        }
        _ => Ok(()),
    }
}
