//! What the main run and the series for Delta tables have in common: options, and building the
//! engine.

use std::path::PathBuf;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, ensure};

#[derive(clap::Args)]
pub struct CommonOptions {
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Make the first fault of every round one whose name contains this
    #[arg(long, default_value = "", hide_default_value = true)]
    pub fault: String,
    /// The engine [default: built from this workspace]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where histories and logs go. The logs of a cluster that kept every promise are deleted
    #[arg(long, default_value = "target/chaos")]
    pub out: PathBuf,
    /// Where the nodes' disks go
    #[arg(long, default_value = "/dev/shm")]
    pub work_dir: PathBuf,
}

impl CommonOptions {
    /// Builds the engine unless one was named.
    pub fn engine(&self) -> Result<PathBuf> {
        Ok(self.binary.clone().map_or_else(build_engine, Ok)?.canonicalize()?)
    }
}

/// Builds `lazyjoin` with this program's profile, which puts it beside this program.
fn build_engine() -> Result<PathBuf> {
    let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--workspace", "--bin", "lazyjoin", "--profile", profile]);
    if cfg!(debug_assertions) {
        // Naming a test resolves features as `cargo test --workspace` does, so nothing is built twice.
        cargo.args(["--test", "short"]);
    }
    // Cargo sets these for a program that it runs, and some build scripts run again if they change.
    // That would replace the programs of the other tests while those are using them.
    let is_ours =
        |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_ours)) {
        cargo.env_remove(name);
    }
    let status = cargo.current_dir(env!("CARGO_MANIFEST_DIR")).status().context("start cargo")?;
    ensure!(status.success(), "cannot build lazyjoin");
    Ok(std::env::current_exe()?.with_file_name("lazyjoin"))
}

/// Does `work` on every item at once.
pub fn at_once<T: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    })
}
