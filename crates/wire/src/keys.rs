//! The key folder: `ca.crt`, a `.crt` and a `.key` for each role, and `page.token`.
//!
//! A certificate names a role, never a host, so one folder serves a cluster at any addresses. The
//! authority's own key is thrown away: nobody can make further credentials for the cluster.

use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    PKCS_ED25519, SerialNumber,
};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

use crate::{KeysError, Token};

const AUTHORITY_FILE: &str = "ca.crt";

/// What the holder of some credentials may do. A greater role may do all that a lesser one may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Looks at jobs and reads tables.
    Reader,
    /// Also submits jobs and changes tables.
    Client,
    /// A coordinator or a worker, or an operator who retires or replaces one.
    Node,
}

impl Role {
    const ALL: [Role; 3] = [Role::Node, Role::Client, Role::Reader];

    fn name(self) -> &'static str {
        match self {
            Role::Reader => "reader",
            Role::Client => "client",
            Role::Node => "node",
        }
    }

    pub(crate) fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.name()).expect("a role's name is a DNS label")
    }

    /// The role that a certificate names. Whether to believe the certificate is TLS's business.
    pub(crate) fn named_by(certificate: &CertificateDer<'_>) -> Option<Role> {
        let parsed = ParsedCertificate::try_from(certificate).ok()?;
        let names = |role: &Role| rustls::client::verify_server_name(&parsed, &role.server_name());
        Role::ALL.into_iter().find(|role| names(role).is_ok())
    }

    pub(crate) fn key_file(self, folder: &Path) -> PathBuf {
        folder.join(format!("{self}.key"))
    }

    fn certificate_file(self, folder: &Path) -> PathBuf {
        folder.join(format!("{self}.crt"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// Makes a new cluster's credentials in `folder`, which is created if it is missing.
pub fn keygen(folder: impl AsRef<Path>) -> Result<(), KeysError> {
    let folder = folder.as_ref();
    let authority = Authority::generate();
    let mut files = vec![(folder.join(AUTHORITY_FILE), authority.certificate.clone(), 0o644)];
    for role in Role::ALL {
        let credentials = authority.issue(role);
        files.push((role.certificate_file(folder), credentials.certificate, 0o644));
        files.push((role.key_file(folder), credentials.key, 0o600));
    }
    files.push((Token::file(folder), format!("{}\n", Token::generate().reveal()), 0o600));
    if let Some((path, ..)) = files.iter().find(|(path, ..)| path.symlink_metadata().is_ok()) {
        return Err(KeysError::Exists { path: path.clone() });
    }
    fs::create_dir_all(folder).map_err(|cause| KeysError::Write { path: folder.into(), cause })?;
    files.into_iter().try_for_each(|(path, text, mode)| {
        write_new(&path, &text, mode).map_err(|cause| KeysError::Write { path, cause })
    })
}

fn write_new(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// All that one role needs, as PEM text.
pub(crate) struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub fn read(folder: &Path, role: Role) -> Result<Self, KeysError> {
        let read =
            |path| fs::read_to_string(&path).map_err(|cause| KeysError::Read { path, cause });
        Ok(Self {
            authority: read(folder.join(AUTHORITY_FILE))?,
            certificate: read(role.certificate_file(folder))?,
            key: read(role.key_file(folder))?,
        })
    }
}

pub(crate) struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Self {
        let (mut params, key) = subject("lazyjoin", 1);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let certificate = params.self_signed(&key).expect("the parameters are fixed").pem();
        Self { certificate, issuer: Issuer::new(params, key) }
    }

    pub fn issue(&self, role: Role) -> Credentials {
        let (params, key) = subject(role.name(), 2 + role as u64);
        let certificate = params.signed_by(&key, &self.issuer).expect("the parameters are fixed");
        Credentials {
            authority: self.certificate.clone(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        }
    }
}

/// Ed25519 and short names, because both certificates cross a slow link in every handshake.
fn subject(name: &str, serial: u64) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::new([name.to_owned()]).expect("the name is ASCII");
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(SerialNumber::from(serial));
    (params, KeyPair::generate_for(&PKCS_ED25519).expect("the system has a random source"))
}
