//! The one key from which both readers' credentials and endpoints' certificates come. It stays with whoever issues them.
//!
//! The cluster's own authority cannot serve, since not every reader takes its kind of key.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use aws_lc_rs::{digest, hmac};
use lazyjoin_model::{KeyId, KeyInfo, Role, Timestamp};
use pem::Pem;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use tempfile::NamedTempFile;

const KEY_FILE: &str = "s3-ca.key";
const CERTIFICATE_FILE: &str = "s3-ca.crt";
pub(crate) const ENDPOINT_FILE: &str = "s3-endpoint.pem";
/// The labels of that file's three blocks.
pub(crate) const ENDPOINT_BLOCKS: [&str; 3] = ["CERTIFICATE", "PRIVATE KEY", "LAZYJOIN S3 SECRET"];
/// A file of this name and an access key's id holds that key's name.
const RECORD_PREFIX: &str = "issued-s3-";
pub(crate) const DAY: Duration = Duration::from_secs(24 * 3600);
/// A certificate is valid from so long ago, for readers whose clocks run behind.
const BACKDATING: Duration = DAY.saturating_mul(2);
/// The end of the year 9999.
const EXPIRY_SECONDS_MAX: u64 = 253_402_300_799;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// The digest of its key, from which that cannot be had. HMAC hashes so long a key in the same way.
    digest: digest::Digest,
}

/// Makes and checks readers' credentials. It can sign no certificate.
#[derive(Clone)]
pub(crate) struct Secret(hmac::Key);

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
    #[error(
        "there is no {}; make it with `lazyjoin keys endpoint`, and keep s3-ca.key off the workers",
        .0.display()
    )]
    NoCertificate(PathBuf),
    #[error("cannot use {}: {cause}", path.display())]
    Unusable { path: PathBuf, cause: io::Error },
}

impl Authority {
    pub fn read(folder: &Path) -> Result<Authority, AuthorityError> {
        let path = folder.join(KEY_FILE);
        let parse = |text: String| KeyPair::from_pem(&text).map_err(io::Error::other);
        match fs::read_to_string(&path).and_then(parse) {
            Ok(key) => Ok(Authority {
                digest: digest::digest(&digest::SHA256, key.serialized_der()),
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
        Secret::new(self.digest.as_ref()).fingerprint()
    }

    pub fn issue(&self, name: &str, lifetime: Duration) -> Credentials {
        let expiry = Timestamp::from(SystemTime::now()) + lifetime;
        let (id, seconds) = (KeyId(rand::random()), (expiry.0 / 1000).min(EXPIRY_SECONDS_MAX));
        let access_key_id = format!("{id}{seconds:010x}");
        Credentials {
            key: KeyInfo { name: name.into(), ..key_of(&access_key_id).expect("it has that form") },
            secret_access_key: Secret::new(self.digest.as_ref()).of(&access_key_id),
            access_key_id,
        }
    }

    /// Writes all that an endpoint at these hosts needs to `folder`, in the place of any earlier file.
    pub fn certify(
        &self,
        hosts: &[String],
        lifetime: Duration,
        folder: &Path,
    ) -> Result<PathBuf, AuthorityError> {
        let path = folder.join(ENDPOINT_FILE);
        let write = || {
            let text = self.endpoint_text(hosts, lifetime)?;
            fs::create_dir_all(folder)?;
            io::Result::Ok(draft(&path, &text, 0o600)?.persist(&path)?)
        };
        match write() {
            Ok(_) => Ok(path),
            Err(cause) => Err(AuthorityError::Unusable { path, cause }),
        }
    }

    pub(crate) fn endpoint_text(&self, hosts: &[String], lifetime: Duration) -> io::Result<String> {
        let (key, now) = (generate_key(), SystemTime::now());
        // A tunnel ends on the reader's own machine.
        let hosts = hosts.iter().map(String::as_str).chain(["localhost", "127.0.0.1"]);
        let hosts = Vec::from_iter(hosts.map(|it| it.trim_matches(['[', ']']).to_owned()));
        let mut params = params("lazyjoin S3", &hosts).map_err(io::Error::other)?;
        params.not_before = (now - BACKDATING).into();
        params.not_after = (now + lifetime).into();
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = params.signed_by(&key, &self.issuer).map_err(io::Error::other)?;
        let contents = [certificate.der(), key.serialized_der(), self.digest.as_ref()];
        let blocks = ENDPOINT_BLOCKS.into_iter().zip(contents);
        Ok(pem::encode_many(&Vec::from_iter(blocks.map(|(label, it)| Pem::new(label, it)))))
    }
}

impl Credentials {
    /// Keeps their name beside the authority, since a recovery forgets it.
    pub fn record(&self, folder: &Path) -> Result<(), AuthorityError> {
        create(folder.join(format!("{RECORD_PREFIX}{}", self.access_key_id)), &self.key.name, 0o644)
    }

    pub fn recorded_in(folder: &Path) -> impl Iterator<Item = KeyInfo> {
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| {
            let key = key_of(entry.file_name().to_str()?.strip_prefix(RECORD_PREFIX)?)?;
            let name = fs::read_to_string(entry.path()).ok()?;
            lazyjoin_wire::check_key_name(&name).ok().map(|()| KeyInfo { name, ..key })
        })
    }
}

impl Secret {
    pub fn new(digest: &[u8]) -> Secret {
        Secret(hmac::Key::new(hmac::HMAC_SHA256, digest))
    }

    pub fn fingerprint(&self) -> u64 {
        let tag = hmac::sign(&self.0, b"fingerprint");
        u64::from_be_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// It covers the whole id, so nobody can change the expiry in it.
    pub fn of(&self, access_key_id: &str) -> String {
        let tag = hmac::sign(&self.0, format!("secret of {access_key_id}").as_bytes());
        tag.as_ref()[..20].iter().map(|byte| format!("{byte:02x}")).collect()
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
    match draft(&path, text, mode).and_then(|it| Ok(it.persist_noclobber(&path)?)) {
        Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => {
            Err(AuthorityError::Unusable { path, cause })
        }
        _ => Ok(()),
    }
}

fn draft(path: &Path, text: &str, mode: u32) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(path.parent().expect("it is in a folder"))?;
    file.write_all(text.as_bytes())?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.as_file().sync_all().map(|()| file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_that_the_whole_key_made_in_an_earlier_release_stay_valid() {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::read_or_create(folder.path()).unwrap();
        let made = authority.issue("routing", DAY);
        let whole = Secret::new(authority.issuer.key().serialized_der());
        assert_eq!(whole.of(&made.access_key_id), made.secret_access_key);
        assert_eq!(whole.fingerprint(), authority.fingerprint());
    }
}
