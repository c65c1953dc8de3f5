//! `lazyjoin demo`. The testbed tells the story, and cleans up however this process ends.

use std::io;
use std::path::Path;

use serde_json::json;

use crate::ending::{Report, Stop};

pub fn run(report: Option<&Path>) -> Result<Report, Stop> {
    let binary = std::env::current_exe().map_err(Stop::failed)?;
    lazyjoin_testbed::demo(&binary, report, &mut io::stdout()).map_err(Stop::failed)?;
    Ok(Report { text: String::new(), json: json!({ "state": "checked" }) })
}
