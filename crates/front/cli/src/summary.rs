//! Formats the summary of a committed job, as text and as JSON.

use std::time::Duration;

use lazyjoin_model::{
    Bottleneck, Checks, JobRequest, KeptFiles, Left, Phases, Redundancy, RefreshKind, Refreshed,
    Side, StageSummary, Summary, Traffic, Work, WorkerShare,
};
use serde_json::{Value, json};

use crate::console::table;
use crate::outcome::Report;
use crate::units::{count, date, rate, size, time};

/// Beyond this many workers, the text shows only the least and most loaded. JSON has them all.
const WORKERS_SHOWN: usize = 24;

pub fn report(request: &JobRequest, summary: &Summary) -> Report {
    Report { text: text(request, summary), json: json(request, summary) }
}

fn left_line(left: &Left) -> String {
    let kept = left.kept.as_ref().map(|KeptFiles { table, files, bytes, until, awaits_readers }| {
        let wait = if *awaits_readers { ", once nothing reads the replaced version" } else { "" };
        format!(
            "; {files} ({}) can be read as the table `{table}` until {}{wait}, and `lazyjoin drop` erases them",
            size(*bytes),
            date(*until)
        )
    });
    format!("left:    {}{}\n", count(left.files, "file"), kept.unwrap_or_default())
}

/// The fields that describe a job in any state.
pub fn job_json(request: &JobRequest, state: &str) -> Value {
    let mut json = json!({ "job": request.name, "state": state, "table": request.into });
    let work = match &request.work {
        Work::Attach { folder, .. } => json!({ "kind": "attach", "folder": folder }),
        Work::Load { .. } => json!({ "kind": "load" }),
        Work::Join(join) if join.is_query() => {
            json!({ "kind": "join", "sql": join.query.sql, "placement": join.policy })
        }
        Work::Join(join) => json!({
            "kind": "join",
            "left": join.tables.left,
            "right": join.tables.right,
            "how": join.spec.how,
            "placement": join.policy,
        }),
    };
    extend(&mut json, work);
    json
}

/// Adds the fields of the JSON object `more` to `object`.
pub fn extend(object: &mut Value, more: Value) {
    let (Value::Object(object), Value::Object(more)) = (object, more) else {
        panic!("only objects have fields");
    };
    object.extend(more);
}

fn json(request: &JobRequest, summary: &Summary) -> Value {
    let seconds = |millis: u64| millis as f64 / 1000.0;
    let phases = phase_ends(summary.phases).map(|(name, end)| (name.into(), json!(seconds(end))));
    let worker = |(worker, share): (&WorkerShare, f64)| {
        let mut json = json!({
            "address": worker.address,
            "share": share,
            "inbound_bytes_per_second": worker.inbound_bytes_per_second,
            "outbound_bytes_per_second": worker.outbound_bytes_per_second,
            "scanned_bytes": worker.scanned_bytes,
        });
        extend(&mut json, json!(worker.traffic));
        json
    };
    let mut json = job_json(request, "committed");
    let totals = json!({
        "rows": summary.rows,
        "bytes": summary.bytes,
        "files": summary.files,
        "redundancy": summary.redundancy,
        "seconds": seconds(summary.phases.commit_millis),
        "phase_end_seconds": Value::Object(phases.into_iter().collect()),
        "moves": summary.moves,
        "bottleneck": summary.resources.bottleneck,
        "rack_uplinks": summary.resources.uplinks,
        "workers": shares(summary).into_iter().map(worker).collect::<Value>(),
        "warnings": summary.warnings,
    });
    extend(&mut json, totals);
    if matches!(request.work, Work::Join(_)) {
        json["matches"] = json!(summary.matches);
    }
    if !summary.files_by_copies.is_empty() {
        json["files_by_copies"] = json!(summary.files_by_copies);
    }
    if let Some(replicated) = summary.replicated {
        json["replicated"] = json!(replicated);
    }
    if let Some(Left { files, kept }) = summary.left.as_deref() {
        let kept = kept.as_ref().map(|KeptFiles { table, files, bytes, until, awaits_readers }| {
            json!({ "table": table, "files": files, "bytes": bytes, "until": date(*until), "awaits_readers": awaits_readers })
        });
        json["left"] = json!({ "files": files, "kept": kept });
    }
    if let Some(version) = written_version(request, summary) {
        match request.write.format {
            // As text, since many readers of JSON would round a number of 63 bits.
            lazyjoin_model::OutputFormat::Iceberg => {
                json["iceberg_snapshot_id"] = json!(version.to_string())
            }
            _ => json["delta_version"] = json!(version),
        }
    }
    if let Some(list) = &summary.file_list {
        json["file_list"] = json!(list);
    }
    if !summary.stages.is_empty() {
        let stage = |&StageSummary { ref name, rows, bytes, end_millis, bottleneck }| {
            let end = seconds(end_millis);
            json!({ "name": name, "rows": rows, "bytes": bytes, "end_seconds": end, "bottleneck": bottleneck })
        };
        json["stages"] = summary.stages.iter().map(stage).collect();
    }
    if let Some(rows) = changed_rows(request, summary) {
        json["changed_rows"] = json!(rows);
    }
    if !summary.origins.is_empty() {
        json["origins"] = json!(summary.origins);
    }
    extend(&mut json, json!(summary.traffic));
    extend(&mut json, refresh_json(&refreshed(request, summary)));
    json
}

/// An `INSERT` has no stage of changes, since it writes only its new rows.
fn changed_rows(request: &JobRequest, summary: &Summary) -> Option<u64> {
    let Work::Join(join) = &request.work else { return None };
    match lazyjoin_sql::check_syntax(&join.query.sql) {
        Ok(Some((_, lazyjoin_model::WriteMode::Append))) => Some(summary.rows),
        _ => summary.changed_rows(),
    }
}

/// A job that has found its commit in its table knows only the totals.
fn refreshed(request: &JobRequest, summary: &Summary) -> Option<Refreshed> {
    let reason = "an earlier run of this job had committed".into();
    let found = Refreshed { kind: RefreshKind::Written, reason };
    summary.refresh.clone().or(request.is_refresh().then_some(found))
}

pub fn refresh_json(refresh: &Option<Refreshed>) -> Value {
    let fields =
        |it: &Refreshed| json!({ "refresh": it.kind.to_string(), "refresh_reason": it.reason });
    refresh.as_ref().map_or(json!({}), fields)
}

pub fn refresh_line(refresh: &Option<Refreshed>) -> Option<String> {
    refresh.as_ref().map(|it| format!("refresh: {}: {}\n", it.kind, it.reason))
}

fn written_version(request: &JobRequest, summary: &Summary) -> Option<u64> {
    summary.table_version.filter(|_| matches!(request.work, Work::Join(_)))
}

fn text(request: &JobRequest, summary: &Summary) -> String {
    let millis = |millis| time(Duration::from_millis(millis));
    let mut text = format!(
        "committed `{}`: {}, {} in {}\ncopies:  {}\n",
        request.into,
        count(summary.rows, "row"),
        size(summary.bytes),
        count(summary.files, "file"),
        describe_copies(summary.redundancy),
    );
    text.extend(
        changed_rows(request, summary).map(|rows| format!("changed: {}\n", count(rows, "row"))),
    );
    text.extend(refresh_line(&refreshed(request, summary)));
    text.extend(written_version(request, summary).map(|version| format!("version: {version}\n")));
    text.extend(summary.file_list.as_ref().map(|list| format!("listed:  in {list}\n")));
    if !summary.files_by_copies.is_empty() {
        let group = |(&workers, &files): (&u32, &u64)| {
            format!("{} on {}", count(files, "file"), count(workers.into(), "worker"))
        };
        let groups = Vec::from_iter(summary.files_by_copies.iter().map(group));
        text += &format!("found:   {}\n", groups.join(", "));
    }
    if let Some(it) = summary.replicated {
        let (copied, kept) = (count(it.copied_files, "file"), count(it.kept_files, "file"));
        let (copied_bytes, kept_bytes) = (size(it.copied_bytes), size(it.kept_bytes));
        text += &format!("managed: {copied} copied ({copied_bytes}), {kept} kept ({kept_bytes})\n");
    }
    text.extend(summary.left.as_deref().map(left_line));
    if !matches!(request.work, Work::Join(_)) {
        return text;
    }
    for StageSummary { name, rows, bytes, end_millis, bottleneck } in &summary.stages {
        let (rows, bytes, end) = (count(*rows, "row"), size(*bytes), millis(*end_millis));
        let pace = bottleneck.filter(|_| summary.workers.len() > 1);
        let pace = pace.map_or(String::new(), |it| format!("; pace set by {it}"));
        text += &match Checks::is_stage(name) {
            true => format!("stage:   {name} passed by {end}{pace}\n"),
            false => format!("stage:   {name} made {rows}, {bytes}, by {end}{pace}\n"),
        };
    }
    for side in Side::BOTH {
        if let Some(counts) = summary.matches[side] {
            let (label, matched) = (format!("{side}:"), count(counts.matched, "row"));
            let unmatched = indicatif::HumanCount(counts.unmatched);
            text += &format!("{label:<9}{matched} matched, {unmatched} unmatched\n");
        }
    }
    let phases = phase_ends(summary.phases).map(|(name, end)| format!("{name} {}", millis(end)));
    text += &format!("done by: {}\n", phases.join(", "));
    let Traffic { shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes, recomputed_bytes } =
        summary.traffic;
    let recomputed = match recomputed_bytes {
        0 => String::new(),
        bytes => format!(", {} joined again in another rack in place of a copy", size(bytes)),
    };
    text += &format!(
        "traffic: {} shuffled, {} sent again, {} spilled, {} copied{recomputed}; {}\n",
        size(shuffled_bytes),
        size(resent_bytes),
        size(spilled_bytes),
        size(copied_bytes),
        count(summary.moves, "move"),
    );
    if summary.workers.len() > 1 {
        text.extend(describe_bottleneck(summary));
        text += "\n";
        text += &workers_table(shares(summary));
    }
    text
}

/// Rack uplinks are named with what they carried, since nobody has told the engine their capacity.
fn describe_bottleneck(summary: &Summary) -> Option<String> {
    let bottleneck = summary.resources.bottleneck?;
    let uplinks =
        summary.resources.uplinks.iter().filter(|_| bottleneck == Bottleneck::RackUplinks);
    let detail = uplinks.max_by_key(|it| it.full_percent).map_or(String::new(), |it| {
        let carried = rate(it.inbound_bytes_per_second.max(it.outbound_bytes_per_second));
        format!(
            "; that of `{}` carried {carried}, and was full {}% of the time",
            it.rack, it.full_percent
        )
    });
    Some(format!("pace:    set by {bottleneck}{detail}\n"))
}

fn workers_table(mut shares: Vec<(&WorkerShare, f64)>) -> String {
    let hidden = shares.len().saturating_sub(WORKERS_SHOWN);
    shares.sort_by(|(_, a), (_, b)| a.total_cmp(b));
    if hidden > 0 {
        shares.drain(WORKERS_SHOWN / 2..WORKERS_SHOWN / 2 + hidden);
    }
    let known_rate = |bytes| if bytes == 0 { "-".into() } else { rate(bytes) };
    let rows = shares.into_iter().map(|(worker, share)| {
        [
            worker.address.to_string(),
            format!("{:.1}%", 100.0 * share),
            known_rate(worker.inbound_bytes_per_second),
            known_rate(worker.outbound_bytes_per_second),
            size(worker.scanned_bytes),
            size(worker.traffic.shuffled_bytes),
            size(worker.traffic.copied_bytes),
        ]
    });
    let mut text =
        table(["worker", "share", "in", "out", "scanned", "shuffled", "copied"], 1, rows);
    if hidden > 0 {
        text += &format!("and {hidden} more with shares in between; --json lists them all\n");
    }
    text
}

/// Each worker, with its fraction of all the bytes that workers received.
fn shares(summary: &Summary) -> Vec<(&WorkerShare, f64)> {
    let received =
        |worker: &WorkerShare| worker.traffic.shuffled_bytes + worker.traffic.copied_bytes;
    let total: u64 = summary.workers.iter().map(received).sum();
    let share = |worker| match total {
        0 => 1.0 / summary.workers.len() as f64,
        _ => received(worker) as f64 / total as f64,
    };
    summary.workers.iter().map(|worker| (worker, share(worker))).collect()
}

fn phase_ends(phases: Phases) -> [(&'static str, u64); 5] {
    [
        ("scan", phases.scan_millis),
        ("shuffle", phases.shuffle_millis),
        ("join", phases.join_millis),
        ("copy", phases.copy_millis),
        ("commit", phases.commit_millis),
    ]
}

fn describe_copies(redundancy: Option<Redundancy>) -> &'static str {
    match redundancy {
        Some(Redundancy::TwoRacks) => "two of every file, in different racks",
        Some(Redundancy::TwoRacksOneMachine) => {
            "two of every file, in different racks but on only one machine"
        }
        Some(Redundancy::TwoMachines) => "two of every file, on different machines",
        Some(Redundancy::TwoWorkers) => "two of every file, on two workers but only one machine",
        Some(Redundancy::ObjectStore) => "kept in object storage",
        Some(Redundancy::OneCopy) => "one copy only",
        None => "the attached files themselves, left where they are",
    }
}
