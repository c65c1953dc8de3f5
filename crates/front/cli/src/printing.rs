//! Prints the rows of a statement that has no `--into`. Its job makes a temporary table, whose last column numbers
//! the rows in the order of `ORDER BY`.

use std::time::Duration;

use lazyjoin_client::{Client, Excerpt, in_numbered_order};
use serde_json::json;
use tokio::sync::mpsc;

use crate::args::{RunArgs, SqlArgs};
use crate::outcome::{CliError, CliResult, Report};
use crate::reading;
use crate::units::count;
use crate::write_args::WriteArgs;

/// They are all in this process's memory.
pub const ROWS_MAX: u64 = 1_000_000;

/// Refuses the flags that say what to do with a table.
pub fn check(SqlArgs { run, .. }: &SqlArgs) -> CliResult<()> {
    let RunArgs { into, refresh, keep_cuts, cut_like, job, write, .. } = run;
    let is_for_a_table = *refresh
        || *keep_cuts
        || cut_like.is_some()
        || job.replace
        || job.job_id.is_some()
        || *write != WriteArgs::default();
    match into.is_none() && is_for_a_table {
        true => Err(CliError::bad_input(
            "--job-id, --replace, --refresh and the flags for a table of files need --into",
        )),
        false => Ok(()),
    }
}

pub async fn report(
    client: &Client,
    table: &str,
    stall_timeout: Duration,
    as_arrow: bool,
) -> CliResult {
    let reader = client.open(table, &Excerpt::default(), stall_timeout).await?;
    if reader.table_rows() > ROWS_MAX {
        return Err(CliError::bad_input(format!(
            "the result has more than {ROWS_MAX} rows; add a LIMIT, or make a table of it with --into"
        )));
    }
    let (sender, mut receiver) = mpsc::channel(1);
    let collect = async {
        let mut batches = Vec::new();
        while let Some(batch) = receiver.recv().await {
            batches.push(batch);
        }
        Ok::<_, CliError>(batches)
    };
    let ((), batches) = tokio::try_join!(async { Ok(reader.read(sender).await?) }, collect)?;
    let rows = in_numbered_order(&reader.schema(), batches).map_err(|error| {
        CliError::failed(format!(
            "cannot hold the rows ({error}); make a table of them with --into"
        ))
    })?;

    let mut json = json!({ "rows": rows.num_rows(), "columns": reading::columns(&rows.schema()) });
    if as_arrow {
        let written = reading::write_stream(&rows.schema(), [rows]);
        written.and_then(|(stream, _)| Ok(stream.end(true)?)).map_err(reading::unwritten)?;
        return Ok(Report { text: String::new(), json });
    }
    let cells = reading::cells(&rows, "cast it, or use --arrow")?;
    let grid = reading::grid(&rows.schema(), &cells, reading::printable);
    json["values"] = json!(cells);
    Ok(Report { text: format!("{grid}({})", count(rows.num_rows() as u64, "row")), json })
}
