//! The file `revoked` in a client's key folder, which has the id of one revoked key on each line.
//!
//! A client runs for one command, so without it every command would trust a stolen node key anew. Nodes keep
//! their revocations in their `--data`.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use lazyjoin_model::KeyId;

use crate::KeysError;
use crate::keys::PUBLIC;

const FILE: &str = "revoked";

/// Words that are no ids are skipped, since a crash can cut a line short.
pub(crate) fn read(folder: &Path) -> Result<BTreeSet<KeyId>, KeysError> {
    let path = folder.join(FILE);
    match fs::read_to_string(&path) {
        Ok(text) => {
            Ok(text.split(|it: char| !it.is_ascii_hexdigit()).filter_map(KeyId::parse).collect())
        }
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        Err(cause) => Err(KeysError::Read { path, cause }),
    }
}

/// Adds those that the file lacks. It only appends, so commands that run at once lose none of each other's.
pub(crate) fn add(folder: &Path, keys: &BTreeSet<KeyId>) -> Result<(), KeysError> {
    if keys.is_empty() {
        return Ok(());
    }
    let lines = String::from_iter(keys.difference(&read(folder)?).map(|it| format!("{it}\n")));
    if lines.is_empty() {
        return Ok(());
    }
    let path = folder.join(FILE);
    let append = || {
        let mut file = OpenOptions::new().append(true).create(true).open(&path)?;
        // Whoever else uses the folder must be able to read it, whatever this user's umask.
        file.set_permissions(Permissions::from_mode(PUBLIC)).ok();
        // The last line may lack its end.
        file.write_all(format!("\n{lines}").as_bytes())?;
        file.sync_all()
    };
    append().map_err(|cause| KeysError::Write { path, cause })
}
