//! `lazyjoin recover`: its arguments, whose comments are `--help`, and its report.

use std::time::{Duration, Instant};

use lazyjoin_client::{Client, RecoveredTable, RecoveryOptions, RecoveryReport, StoredIn};
use serde_json::{Value, json};

use crate::console::{self, table};
use crate::outcome::{CliError, CliResult, Exit, Report};
use crate::units::{count, parse_duration, size};

const MESSAGE_INTERVAL: Duration = Duration::from_secs(5);

const EXAMPLES: &str = "\
Examples, after every coordinator and worker has been started with its usual command line:
  lazyjoin recover --dry-run     # says what would be recovered, and changes nothing
  lazyjoin recover

Exit codes:
  0  every table that was found is whole
  1  some table is not, or the coordinators could not be reached
  2  the cluster is healthy, or these are not the nodes' keys
  3  some worker could not be looked at, or it was interrupted; run it again";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct RecoverArgs {
    /// Say what would be recovered, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Also delete the files that belong to no table, if every worker answers. This works on a
    /// healthy cluster too, and --dry-run lists those files
    #[arg(long, conflicts_with = "dry_run")]
    delete_leftovers: bool,
    /// Check only the length of each stored file now, and leave the checksums to later reads
    #[arg(long)]
    skip_checksums: bool,
    /// How long to wait for coordinators, and for workers that do not answer
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_duration)]
    stall_timeout: Duration,
}

pub async fn recover(client: &Client, args: &RecoverArgs) -> CliResult {
    let &RecoverArgs { dry_run, delete_leftovers, skip_checksums, stall_timeout } = args;
    let options = RecoveryOptions {
        is_dry_run: dry_run,
        deletes_leftovers: delete_leftovers,
        verifies: !skip_checksums,
        stall_timeout,
    };
    let mut last: Option<(Instant, String)> = None;
    let on_progress = |message: String| {
        if last.as_ref().is_none_or(|(at, old)| *old != message || at.elapsed() > MESSAGE_INTERVAL)
        {
            console::stderr(&message);
            last = Some((Instant::now(), message));
        }
    };
    let found = client.recover(options, on_progress).await?;
    let mut report = Report { text: text(&found, dry_run), json: json(&found, dry_run) };
    if delete_leftovers {
        let jobs = Vec::from_iter(found.discardable().map(|job| job.to_string()));
        report.text += &section("being deleted", jobs.iter().map(|job| format!("store/{job}/")));
        report.json["discarded"] = json!(jobs);
    }
    match error_if_incomplete(&found) {
        None => Ok(report),
        Some(error) => Err(CliError { state: "incomplete", report: Some(report.into()), ..error }),
    }
}

fn error_if_incomplete(found: &RecoveryReport) -> Option<CliError> {
    let broken =
        found.tables.iter().filter(|table| table.files_missing > 0).count() + found.lost.len();
    if !found.is_conclusive() {
        let message = match found.absent.len() as u64 {
            0 => "no worker has a manifest, so there may be workers that have not been started; \
                  start any such, and run this again"
                .into(),
            absent => format!(
                "could not look at {}, so tables may be missing or out of date; start them, or \
                 `lazyjoin retire --force` those that are gone for good, and run this again",
                count(absent, "worker")
            ),
        };
        Some(CliError { kind: "workers_absent", ..CliError::new(Exit::Unknown, message) })
    } else if broken + found.unreadable.len() > 0 {
        let lost = count((broken + found.unreadable.len()) as u64, "table");
        let message = format!("{lost} could not be recovered whole, and cannot be read");
        Some(CliError { kind: "tables_lost", ..CliError::failed(message) })
    } else {
        None
    }
}

fn text(found: &RecoveryReport, is_dry_run: bool) -> String {
    let whole = found.tables.iter().filter(|table| table.files_missing == 0).count();
    let mut text = format!(
        "{} {} of cluster {} from {}\n",
        if is_dry_run { "would recover" } else { "recovered" },
        count(whole as u64, "table"),
        found.cluster,
        count(found.workers_seen as u64, "worker"),
    );
    if !found.tables.is_empty() {
        let header = ["table", "state", "rows", "size", "files"];
        text += &format!("\n{}", table(header, 2, found.tables.iter().map(table_row)));
    }
    let renamed = found.tables.iter().filter_map(|it| Some((&it.name, it.renamed_from.as_ref()?)));
    text += &section(
        "older versions that no worker knows to have been replaced; drop them if they were",
        renamed.map(|(name, first)| format!("`{name}` was `{first}`")),
    );
    text += &section(
        "kept as the coordinators have them, since no manifest was found; see `lazyjoin tables`",
        found.unchecked.iter().map(|name| format!("`{name}`")),
    );
    text += &section(
        "of those, these have files that are missing or damaged",
        found.lost.iter().map(|name| format!("`{name}`")),
    );
    text += &section(
        "left out, since they had been dropped or replaced",
        found.dropped.iter().map(|(version, name)| format!("`{name}`, version {version}")),
    );
    text += &section(
        "not recovered, since no copy of the manifest can be read",
        found.unreadable.iter().map(|(job, reasons)| format!("{job} ({})", reasons.join("; "))),
    );
    text += &section(
        "files of no table, such as those of a job that never committed; they stay on the workers \
         without --delete-leftovers",
        found.orphans.iter().map(|(job, bytes)| format!("store/{job}/, {}", size(*bytes))),
    );
    text + &section("could not look at", found.absent.values().cloned())
}

fn section(title: &str, lines: impl Iterator<Item = String>) -> String {
    let lines = String::from_iter(lines.map(|line| format!("  {line}\n")));
    if lines.is_empty() { lines } else { format!("\n{title}:\n{lines}") }
}

fn table_row(table: &RecoveredTable) -> [String; 5] {
    let state = match (table.files_missing, table.files_short, table.stored_in) {
        (0, 0, StoredIn::Store) => "whole".into(),
        (0, 0, _) => "attached, and checked when read".into(),
        (0, short, _) => format!("whole, {} to be copied again", count(short, "file")),
        (missing, ..) => format!("{} missing or damaged", count(missing, "file")),
    };
    let rows = indicatif::HumanCount(table.rows).to_string();
    [table.name.clone(), state, rows, size(table.bytes), table.files.to_string()]
}

fn json(found: &RecoveryReport, is_dry_run: bool) -> Value {
    let absent = found.absent.iter().map(|(at, why)| json!({ "address": at, "reason": why }));
    let dropped = found.dropped.iter();
    let dropped = dropped.map(|(job, name)| json!({ "name": name, "version": job.to_string() }));
    let unreadable = found.unreadable.iter();
    let unreadable =
        unreadable.map(|(job, why)| json!({ "version": job.to_string(), "reasons": why }));
    let leftovers = found.orphans.iter();
    let leftovers =
        leftovers.map(|(job, bytes)| json!({ "version": job.to_string(), "bytes": bytes }));
    json!({
        "state": if is_dry_run { "recoverable" } else { "recovered" },
        "dry_run": is_dry_run,
        "cluster": found.cluster.to_string(),
        "workers_seen": found.workers_seen,
        "absent_workers": absent.collect::<Value>(),
        "tables": found.tables.iter().map(table_json).collect::<Value>(),
        "unchecked": found.unchecked,
        "lost": found.lost,
        "dropped": dropped.collect::<Value>(),
        "unreadable": unreadable.collect::<Value>(),
        "leftovers": leftovers.collect::<Value>(),
    })
}

fn table_json(table: &RecoveredTable) -> Value {
    json!({
        "name": table.name,
        "state": if table.files_missing == 0 { "recovered" } else { "incomplete" },
        "renamed_from": table.renamed_from,
        "version": table.version.to_string(),
        "job": table.job,
        "stored_in": table.stored_in.to_string(),
        "rows": table.rows,
        "bytes": table.bytes,
        "files": table.files,
        "files_short": table.files_short,
        "files_missing": table.files_missing,
    })
}
