//! The trials in `trials/`, whose tables are written by pyarrow, Polars, fastparquet and DuckDB.

use std::path::Path;
use std::process::Command;

use crate::error::Doing;
use crate::{Result, python};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/trials");
const REQUIREMENTS: &str = include_str!("../trials/requirements.txt");

/// Runs the trial of this name on `binary`, and says whether it passed. It prints its own findings.
pub fn run_trial(name: &str, binary: &Path, arguments: &[impl AsRef<str>]) -> Result<bool> {
    let mut python = Command::new(python::install("trials", REQUIREMENTS)?);
    python.arg(format!("{FOLDER}/{name}.py")).arg("--binary").arg(binary);
    let status = python.args(arguments.iter().map(AsRef::as_ref)).status().doing("run a trial")?;
    Ok(status.success())
}
