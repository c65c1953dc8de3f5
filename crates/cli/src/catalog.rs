//! The commands about the cluster itself and its tables.

use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_model::{Address, WorkerState};
use lazyjoin_protocol::client::{TableStatus, WorkerStatus};
use serde_json::{Value, json};

use crate::args::ExportArgs;
use crate::console::table;
use crate::ending::{Report, Stop};
use crate::jobs;
use crate::progress::Meter;
use crate::units::{count, rate, size};

pub async fn init(client: &Client, patience: Duration) -> Result<Report, Stop> {
    let cluster = client.init(patience).await?.to_string();
    Ok(Report { text: format!("cluster {cluster} is formed"), json: json!({ "cluster": cluster }) })
}

pub async fn status(client: &Client) -> Result<Report, Stop> {
    let mut status = client.status().await?;
    // By length first, so that w2 comes before w10.
    status.workers.sort_by_cached_key(|worker| (worker.address.0.len(), worker.address.clone()));
    let jobs: Vec<Report> = status.jobs.iter().map(jobs::describe).collect();

    let up = status.workers.iter().filter(|worker| worker.state == WorkerState::Up).count();
    let mut text = format!(
        "cluster {}, led by {}; {up} of {} up\n",
        status.cluster,
        status.leader,
        count(status.workers.len() as u64, "worker"),
    );
    let coordinator = |(address, votes): &(Address, bool)| {
        format!("{address}{}", if *votes { "" } else { " (not voting)" })
    };
    let coordinators = Vec::from_iter(status.coordinators.iter().map(coordinator));
    text += &format!("coordinators: {}\n", coordinators.join(", "));
    if !status.workers.is_empty() {
        let header = ["worker", "state", "machine", "rack", "in", "out"];
        text += &format!("\n{}", table(header, 4, status.workers.iter().map(worker_row)));
    }
    text.extend(jobs.iter().map(|job| format!("\n{}\n", job.text)));
    if !status.short.is_empty() {
        text += &format!("\nshort of copies:\n{}", tables_text(&status.short));
    }

    let json = json!({
        "cluster": status.cluster.to_string(),
        "leader": status.leader,
        "coordinators": status.coordinators.iter().map(coordinator_json).collect::<Value>(),
        "workers": status.workers.iter().map(worker_json).collect::<Value>(),
        "jobs": jobs.into_iter().map(|job| job.json).collect::<Value>(),
        "short": status.short.iter().map(table_json).collect::<Value>(),
    });
    Ok(Report { text, json })
}

pub async fn tables(client: &Client) -> Result<Report, Stop> {
    let tables = client.tables().await?;
    let json = json!({ "tables": tables.iter().map(table_json).collect::<Value>() });
    Ok(Report { text: tables_text(&tables), json })
}

pub async fn drop(client: &Client, name: &str) -> Result<Report, Stop> {
    client.drop_table(name).await?;
    let json = json!({ "table": name, "state": "dropped" });
    Ok(Report { text: format!("dropped `{name}`"), json })
}

pub async fn export(client: &Client, args: &ExportArgs) -> Result<Report, Stop> {
    let mut meter = Meter::new();
    let exported =
        client.export(&args.table, &args.dir, args.patience.time(), |now| meter.show(now));
    let exported = exported.await?;
    let text = format!(
        "wrote `{}`: {}, {} in {}",
        args.dir.display(),
        count(exported.rows, "row"),
        size(exported.bytes),
        count(exported.files as u64, "file"),
    );
    let json = json!({
        "table": args.table,
        "state": "exported",
        "folder": args.dir.to_string_lossy(),
        "rows": exported.rows,
        "bytes": exported.bytes,
        "files": exported.files,
    });
    Ok(Report { text, json })
}

fn coordinator_json((address, votes): &(Address, bool)) -> Value {
    json!({ "address": address, "voting": votes })
}

fn worker_row(worker: &WorkerStatus) -> [String; 6] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".into());
    [
        worker.address.to_string(),
        format!("{:?}", worker.state).to_lowercase()
            + if worker.is_retiring { ", retiring" } else { "" },
        worker.site.machine.clone(),
        or_dash(worker.site.rack.clone()),
        or_dash(worker.inbound_bytes_per_second.map(rate)),
        or_dash(worker.outbound_bytes_per_second.map(rate)),
    ]
}

fn worker_json(worker: &WorkerStatus) -> Value {
    json!({
        "address": worker.address,
        "state": worker.state,
        "retiring": worker.is_retiring,
        "machine": worker.site.machine,
        "rack": worker.site.rack,
        "inbound_bytes_per_second": worker.inbound_bytes_per_second,
        "outbound_bytes_per_second": worker.outbound_bytes_per_second,
    })
}

fn tables_text(tables: &[TableStatus]) -> String {
    let row = |table: &TableStatus| {
        let health = match (table.files_unavailable, table.files_short) {
            (0, 0) => "whole".into(),
            (0, short) => format!("{} short of a copy", count(short, "file")),
            (unavailable, _) => format!("{} unavailable", count(unavailable, "file")),
        };
        let rows = indicatif::HumanCount(table.rows).to_string();
        [table.name.clone(), health, rows, size(table.bytes), table.files.to_string()]
    };
    table(["table", "state", "rows", "size", "files"], 2, tables.iter().map(row))
}

fn table_json(table: &TableStatus) -> Value {
    json!({
        "name": table.name,
        "version": table.version.to_string(),
        "rows": table.rows,
        "bytes": table.bytes,
        "files": table.files,
        "files_short": table.files_short,
        "files_unavailable": table.files_unavailable,
    })
}
