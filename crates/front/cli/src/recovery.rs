//! `lazyjoin recover`: its arguments, whose comments are `--help`, and its report.

use std::time::{Duration, Instant};

use lazyjoin_client::{
    Choices, Claimant, Client, RecoveredTable, RecoveryOptions, RecoveryReport, StoredIn,
};
use lazyjoin_model::{Address, JobId};
use serde_json::{Value, json};

use crate::cluster::parse_address;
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
  2  the cluster is healthy, these are not the nodes' keys, or a choice fits no dispute
  3  it needs a choice, some worker could not be looked at, or it was interrupted; run it again";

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
    /// State that the earlier --data of these blank, foreign or absent workers is gone for good, with
    /// whatever only it knew
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    accept_lost_disk: Vec<Address>,
    /// Give these versions their disputed names. The others are kept as NAME.VERSION
    #[arg(long, value_name = "VERSION,...", value_delimiter = ',', value_parser = parse_version)]
    choose: Vec<JobId>,
    /// Keep these versions as NAME.VERSION. With all of its versions, a disputed name goes to none
    #[arg(long, value_name = "VERSION,...", value_delimiter = ',', value_parser = parse_version)]
    set_aside: Vec<JobId>,
    /// How long to wait for coordinators, and for workers that do not answer
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_duration)]
    stall_timeout: Duration,
}

fn parse_version(text: &str) -> Result<JobId, &'static str> {
    u64::from_str_radix(text, 16).map(JobId).or(Err("give a version as the report prints it"))
}

pub async fn recover(client: &Client, args: &RecoverArgs) -> CliResult {
    let &RecoverArgs { dry_run, delete_leftovers, skip_checksums, stall_timeout, .. } = args;
    let options = RecoveryOptions {
        choices: Choices {
            lost_disks: args.accept_lost_disk.iter().cloned().collect(),
            chosen: args.choose.iter().copied().collect(),
            set_aside: args.set_aside.iter().copied().collect(),
        },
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
    if found.needs_choice() {
        return Err(request_choices(&found, args));
    }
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

/// Says what the disks leave open, with the command for each answer. Disks come first, since
/// starting or mounting the right ones may settle the names.
fn request_choices(found: &RecoveryReport, args: &RecoverArgs) -> CliError {
    let command = format!(
        "lazyjoin recover{}{}{}",
        flag("accept-lost-disk", &args.accept_lost_disk),
        flag("choose", &args.choose),
        flag("set-aside", &args.set_aside)
    );
    let (mut text, message);
    let disks = Vec::from_iter(found.changed_disks.keys().chain(&found.unseen_disks));
    if disks.is_empty() {
        text = String::new();
        for (name, claimants) in &found.disputes {
            let ways = claimants.iter().map(|it| {
                format!("{}\n    {command} --choose {}", describe_claimant(it), it.version)
            });
            let all = flag("set-aside", claimants.iter().map(|it| it.version));
            let ways = ways.chain([format!("no version\n    {command}{all}")]);
            text += &section(&format!("the name `{name}` can go to, latest first"), ways);
        }
        message = format!(
            "the disks disagree about {}, so nothing was recovered; run it again with one of the \
             listed flags for each. The other versions are kept as NAME.VERSION",
            count(found.disputes.len() as u64, "name")
        );
    } else {
        let changed = found.changed_disks.iter().map(|(worker, cluster)| match cluster {
            None => format!("{worker} has a blank disk"),
            Some(other) => format!("{worker} has a disk of cluster {other}, not {}", found.cluster),
        });
        let unseen = found.unseen_disks.iter().map(|worker| format!("{worker} does not answer"));
        text = section(
            "the disks of these workers may hide later commits and drops",
            changed.chain(unseen),
        );
        let fault = match (found.changed_disks.is_empty(), found.unseen_disks.is_empty()) {
            (true, _) => "did not answer",
            (_, true) => "started with a blank --data or another cluster's",
            _ => "did not answer, or started with a blank --data or another cluster's",
        };
        message = format!(
            "{} {fault}, so nothing was recovered; start \
             each on its own disk and run this again, or, if it is new or its disk is gone for good, \
             run `{command}{}`",
            count(disks.len() as u64, "worker"),
            flag("accept-lost-disk", disks)
        );
    }
    text += &section("could not look at", found.absent.values().cloned());
    let report = Report { text: text.trim_start().into(), json: json(found, args.dry_run) };
    let error = CliError::new(Exit::Unknown, message);
    CliError { state: "undecided", kind: "choice_needed", report: Some(report.into()), ..error }
}

/// Nothing if there is no value.
fn flag(name: &str, values: impl IntoIterator<Item: ToString>) -> String {
    let values = Vec::from_iter(values.into_iter().map(|it| it.to_string())).join(",");
    if values.is_empty() { values } else { format!(" --{name} {values}") }
}

fn describe_claimant(claimant: &Claimant) -> String {
    let mut facts = vec![format!("version {}", claimant.version)];
    facts.extend(claimant.rows.map(|rows| format!("with {}", count(rows, "row"))));
    facts.extend(claimant.job.as_ref().map(|job| format!("made by job `{job}`")));
    let doubt = "which only some workers have on record as dropped or replaced, or which is older than their records";
    facts.extend(claimant.may_be_dropped.then(|| doubt.into()));
    facts.join(", ")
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
        "versions that did not get their names; drop those that you do not need",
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
        "not recovered, since no copy of the manifest can be read and restored",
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
    let changed = found.changed_disks.iter().map(
        |(at, cluster)| json!({ "address": at, "other_cluster": cluster.map(|it| it.to_string()) }),
    );
    let claimant = |it: &Claimant| {
        let Claimant { version, rows, job, may_be_dropped, .. } = it;
        json!({ "version": version.to_string(), "rows": rows, "job": job, "may_be_dropped": may_be_dropped })
    };
    let disputes = found.disputes.iter().map(|(name, claimants)| {
        json!({ "name": name, "versions": claimants.iter().map(claimant).collect::<Value>() })
    });
    let tables = found.tables.iter().filter(|_| !found.needs_choice());
    json!({
        "changed_disks": changed.collect::<Value>(),
        "unseen_disks": found.unseen_disks,
        "disputes": disputes.collect::<Value>(),
        "state": if is_dry_run { "recoverable" } else { "recovered" },
        "dry_run": is_dry_run,
        "cluster": found.cluster.to_string(),
        "workers_seen": found.workers_seen,
        "absent_workers": absent.collect::<Value>(),
        "tables": tables.map(table_json).collect::<Value>(),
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
