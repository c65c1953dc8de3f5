//! The key folder: `ca.crt`, `ca.key`, a `.crt` and a `.key` for each role, `page.token` and `revoked`.
//!
//! A certificate names a role, never a host, so one folder serves a cluster at any addresses.
//! `ca.crt` lists every certificate authority that is trusted, which is two while one replaces the
//! other. `ca.key` is needed only to issue further keys. An authority never expires, and no
//! certificate has a start date that matters, so a clock that runs behind locks nobody out.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use aws_lc_rs::{digest, hmac};
use lazyjoin_model::{KeyId, KeyInfo, Role, Timestamp};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    PKCS_ED25519, SerialNumber,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use x509_parser::parse_x509_certificate;

use crate::tls::Tls;
use crate::{KeysError, Token, revocations};

const AUTHORITIES_FILE: &str = "ca.crt";
const AUTHORITY_KEY_FILE: &str = "ca.key";
const AUTHORITY_NAME: &str = "lazyjoin";
/// The lifetime of the keys that `keygen` makes, which a cluster may keep for its whole life.
pub(crate) const KEYGEN_LIFETIME: Duration = Duration::from_secs(3650 * 24 * 3600);
/// X.509's bound on a common name.
const NAME_CHARS_MAX: usize = 64;

/// The least length of a secret from which keys are derived: 128 random bits, in hexadecimal.
const SECRET_CHARS_MIN: usize = 32;
/// What precedes the 32 secret bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// A path, the text to write there, and the file's permissions.
type NewFile = (PathBuf, String, u32);

/// Makes a new cluster's credentials in `folder`, which is created if it is missing.
pub fn keygen(folder: impl AsRef<Path>) -> Result<(), KeysError> {
    let (folder, authority) = (folder.as_ref(), Authority::generate());
    let mut files = vec![
        (folder.join(AUTHORITIES_FILE), authority.trusted.clone(), PUBLIC),
        (folder.join(AUTHORITY_KEY_FILE), authority.issuer.key().serialize_pem(), SECRET),
        (Token::file(folder), format!("{}\n", Token::generate().reveal()), SECRET),
    ];
    for role in Role::ALL {
        files.extend(authority.issue(role, role.name(), KEYGEN_LIFETIME).files(folder, role));
    }
    write_new(folder, files)
}

/// Writes the credentials of a node and of a client, which follow from `secret` alone. Processes
/// that were given the same secret therefore trust each other, and nobody else. The secret must be
/// random, because it is not stretched as a password would be.
pub fn derive_keys(secret: &str, folder: &Path) -> Result<(), KeysError> {
    if secret.len() < SECRET_CHARS_MIN {
        return Err(KeysError::WeakSecret { chars_min: SECRET_CHARS_MIN });
    }
    let secret = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    let derive = |name: &str| {
        let seed = hmac::sign(&secret, format!("lazyjoin key of {name}").as_bytes());
        let pkcs8 = [ED25519_PKCS8_PREFIX, seed.as_ref()].concat();
        KeyPair::try_from(pkcs8).expect("any 32 bytes are an Ed25519 key")
    };
    let authority = Authority::with_key(derive("authority"));
    let mut files = vec![
        (folder.join(AUTHORITIES_FILE), authority.trusted.clone(), PUBLIC),
        (Token::file(folder), format!("{}\n", Token::generate().reveal()), SECRET),
    ];
    for role in [Role::Node, Role::Client] {
        let credentials = authority.sign(derive(role.name()), role, role.name(), Duration::MAX);
        files.extend(credentials.files(folder, role));
    }
    write_new(folder, files)
}

/// Has the authority in `from` sign a further key, and writes all that its holder needs to `to`.
pub fn issue_key(
    from: &Path,
    role: Role,
    name: &str,
    lifetime: Duration,
    to: &Path,
) -> Result<KeyInfo, KeysError> {
    check_key_name(name)?;
    let credentials = Authority::read(from)?.issue(role, name, lifetime);
    // Loading the new credentials as their holder will shows that they work, and describes them.
    let key = Tls::new(&credentials, role, Default::default()).map_err(|it| it.of(from, role))?.key;
    let mut files = Vec::from(credentials.files(to, role));
    files.push((to.join(AUTHORITIES_FILE), credentials.authorities, PUBLIC));
    let revoked = revocations::read(from)?;
    write_new(to, files)?;
    revocations::add(to, &revoked).map(|()| key)
}

/// Whether this is the folder of whoever issues keys, which no node of a real cluster should have.
pub fn issues_keys(folder: &Path) -> bool {
    folder.join(AUTHORITY_KEY_FILE).exists()
}

pub fn check_key_name(name: &str) -> Result<(), KeysError> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
    if !(1..=NAME_CHARS_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
        return Err(KeysError::BadName { chars_max: NAME_CHARS_MAX });
    }
    Ok(())
}

/// The keys whose certificates lie in a folder, whether or not their secret halves do.
pub fn keys_in(folder: &Path) -> Vec<KeyInfo> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let certificates = paths.filter(|path| path.extension().is_some_and(|it| it == "crt"));
    certificates.filter_map(|path| describe(&CertificateDer::from_pem_file(path).ok()?)).collect()
}

/// Copies the certificate of a key that was issued into the folder `to` back beside its authority, in `from`.
pub fn record_issued(key: &KeyInfo, from: &Path, to: &Path) -> std::io::Result<()> {
    let record = from.join(format!("issued-{}.crt", key.id));
    std::fs::copy(certificate_file(to, key.role), record).map(drop)
}

/// Parses a certificate without verifying it.
pub(crate) fn describe(certificate: &CertificateDer<'_>) -> Option<KeyInfo> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    let names = |&role: &Role| rustls::client::verify_server_name(&parsed, &server_name(role));
    let role = Role::ALL.into_iter().find(|role| names(role).is_ok())?;
    let id = KeyId(u64::from_be_bytes(short_digest(&parsed.subject_public_key_info())));
    let (_, fields) = parse_x509_certificate(certificate).ok()?;
    let name = fields.subject().iter_common_name().next()?.as_str().ok()?.to_owned();
    let seconds = u64::try_from(fields.validity().not_after.timestamp()).ok()?;
    Some(KeyInfo { id, role, name, expires_at: Timestamp(0) + Duration::from_secs(seconds) })
}

pub(crate) fn short_digest(bytes: &[u8]) -> [u8; 8] {
    *digest::digest(&digest::SHA256, bytes).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}

pub(crate) fn server_name(role: Role) -> ServerName<'static> {
    ServerName::try_from(role.name()).expect("a role's name is a DNS label")
}

pub(crate) fn key_file(folder: &Path, role: Role) -> PathBuf {
    folder.join(format!("{role}.key"))
}

fn certificate_file(folder: &Path, role: Role) -> PathBuf {
    folder.join(format!("{role}.crt"))
}

fn read(path: PathBuf) -> Result<String, KeysError> {
    fs::read_to_string(&path).map_err(|cause| KeysError::Read { path, cause })
}

/// Writes nothing if any of the files exists.
fn write_new(folder: &Path, files: Vec<NewFile>) -> Result<(), KeysError> {
    if let Some((path, ..)) = files.iter().find(|(path, ..)| path.symlink_metadata().is_ok()) {
        return Err(KeysError::Exists { path: path.clone() });
    }
    fs::create_dir_all(folder).map_err(|cause| KeysError::Write { path: folder.into(), cause })?;
    let write = |path: &Path, text: &str, mode| -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    files.into_iter().try_for_each(|(path, text, mode)| {
        write(&path, &text, mode).map_err(|cause| KeysError::Write { path, cause })
    })
}

/// All that one role needs, as PEM text.
#[derive(Clone, PartialEq)]
pub(crate) struct Credentials {
    pub authorities: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub fn read(folder: &Path, role: Role) -> Result<Self, KeysError> {
        Ok(Self {
            authorities: read(folder.join(AUTHORITIES_FILE))?,
            certificate: read(certificate_file(folder, role))?,
            key: read(key_file(folder, role))?,
        })
    }

    /// A folder that is swapped during a reading gives a mix of old and new files, and the next reading then differs.
    pub fn read_settled(folder: &Path, role: Role) -> Result<Self, KeysError> {
        let (first, second) = (Self::read(folder, role)?, Self::read(folder, role)?);
        if first == second { Ok(second) } else { Self::read(folder, role) }
    }

    fn files(&self, folder: &Path, role: Role) -> [NewFile; 2] {
        [
            (certificate_file(folder, role), self.certificate.clone(), PUBLIC),
            (key_file(folder, role), self.key.clone(), SECRET),
        ]
    }
}

pub(crate) struct Authority {
    /// Its own certificate, and those of any other authorities that are trusted beside it.
    trusted: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Self {
        Authority::with_key(generate_key())
    }

    /// The same key always gives the same certificate, by whose digest peers name the authority.
    fn with_key(key: KeyPair) -> Self {
        let params = Authority::params(&key);
        let trusted = params.self_signed(&key).expect("the parameters are fixed").pem();
        Self { trusted, issuer: Issuer::new(params, key) }
    }

    fn read(folder: &Path) -> Result<Self, KeysError> {
        let (trusted, path) =
            (read(folder.join(AUTHORITIES_FILE))?, folder.join(AUTHORITY_KEY_FILE));
        let key = fs::read_to_string(&path).map_err(|error| error.to_string());
        let key = key.and_then(|text| KeyPair::from_pem(&text).map_err(|error| error.to_string()));
        let key = key.map_err(|reason| KeysError::NoAuthority { path, reason })?;
        Ok(Self { trusted, issuer: Issuer::new(Authority::params(&key), key) })
    }

    fn params(key: &KeyPair) -> CertificateParams {
        let mut params = subject(AUTHORITY_NAME, AUTHORITY_NAME, key);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params
    }

    pub fn issue(&self, role: Role, name: &str, lifetime: Duration) -> Credentials {
        self.sign(generate_key(), role, name, lifetime)
    }

    fn sign(&self, key: KeyPair, role: Role, name: &str, lifetime: Duration) -> Credentials {
        let mut params = subject(role.name(), name, &key);
        // The default is the year 4096, which stands for never.
        let never = SystemTime::from(params.not_after);
        params.not_after =
            SystemTime::now().checked_add(lifetime).unwrap_or(never).min(never).into();
        let certificate = params.signed_by(&key, &self.issuer).expect("the parameters are valid");
        Credentials {
            authorities: self.trusted.clone(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        }
    }
}

/// Names and serial numbers are short, because both certificates cross a slow link in every
/// handshake.
fn subject(dns_name: &str, common_name: &str, key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::new([dns_name.to_owned()]).expect("the name is ASCII");
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.serial_number = Some(SerialNumber::from_slice(&short_digest(key.public_key_raw())));
    params
}

fn generate_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ED25519).expect("the system has a random source")
}
