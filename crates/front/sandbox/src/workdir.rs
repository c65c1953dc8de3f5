//! A temporary directory that goes away even if this process is killed.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::Result;
use crate::error::Doing;

/// Waits for its standard input to close, which happens however this process ends, and then deletes the directory.
/// It retries because nodes that are still dying may create more files.
const CLEANUP_SCRIPT: &str = r#"trap '' HUP INT TERM; read -r _; for try in 1 2 3; do rm -rf -- "$0"; [ -e "$0" ] || break; sleep 1; done"#;

/// A shell process deletes the directory when this is dropped, or when this process dies.
pub struct Workdir {
    path: PathBuf,
    cleaner: Child,
}

impl Workdir {
    pub fn new_in(parent: &Path) -> Result<Self> {
        let path = path::absolute(parent)
            .and_then(|parent| {
                fs::create_dir_all(&parent)?;
                tempfile::Builder::new().prefix("lazyjoin-testbed-").tempdir_in(parent)
            })
            .doing(format_args!("create a directory in {}", parent.display()))?;
        let mut cleaner = Command::new("sh");
        cleaner.args(["-c", CLEANUP_SCRIPT]).arg(path.path()).process_group(0);
        cleaner.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { cleaner: cleaner.spawn().doing("start sh")?, path: path.keep() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Workdir {
    fn drop(&mut self) {
        // Waiting closes the cleaner's standard input first.
        let _ = self.cleaner.wait();
    }
}

pub fn create_dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path).doing(format_args!("create {}", path.display()))
}
