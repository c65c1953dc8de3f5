//! `lazyjoin demo`. The sandbox runs the joins and prints them, and cleans up however this process
//! ends.

use std::io;
use std::path::Path;

use serde_json::json;

use crate::outcome::{CliError, CliResult, Report};

pub fn run(report: Option<&Path>) -> CliResult {
    let binary = std::env::current_exe().map_err(CliError::failed)?;
    lazyjoin_sandbox::demo(&binary, report, &mut io::stdout()).map_err(CliError::failed)?;
    Ok(Report { text: String::new(), json: json!({ "state": "checked" }) })
}
