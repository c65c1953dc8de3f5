//! Finds the commit that is being built. No other crate depends on this one, so a new commit builds
//! nothing else again.

use std::path::Path;
use std::process::Command;

/// `git archive` puts the commit in this file.
const ARCHIVED: &str = include_str!("commit.txt");

fn main() {
    println!("cargo::rerun-if-env-changed=LAZYJOIN_COMMIT");
    let given = std::env::var("LAZYJOIN_COMMIT").ok().filter(|it| !it.is_empty());
    let archived = || (!ARCHIVED.starts_with('$')).then(|| ARCHIVED.trim().to_owned());
    let commit = given.or_else(archived).or_else(checked_out).unwrap_or_else(|| "unknown".into());
    println!("cargo::rustc-env=LAZYJOIN_COMMIT={commit:.12}");
}

fn checked_out() -> Option<String> {
    // A copy of the source may lie inside some other repository.
    git(&["ls-files", "--error-unmatch", "commit.txt"])?;
    // Whatever moves HEAD, or the branch that it names, adds a line to this log.
    let log = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    let watched = if Path::new(&log).exists() { log } else { git(&["rev-parse", "--git-dir"])? };
    println!("cargo::rerun-if-changed={watched}");
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
