//! The commands about the cluster and its tables: `init`, `status`, `tables`, `describe`, `drop` and
//! `export`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lazyjoin_client::{Client, exact_version};
use lazyjoin_model::{FileStats, PartitionValues, Redundancy, Site, TableFile, WorkerState};
use lazyjoin_protocol::client::{Balance, CoordinatorStatus, Status, TableStatus, WorkerStatus};
use serde_json::{Value, json};

use crate::args::ExportArgs;
use crate::console::table;
use crate::jobs;
use crate::outcome::{CliError, CliResult, Report};
use crate::progress::ProgressDisplay;
use crate::units::{count, date, rate, size};

pub async fn init(client: &Client, stall_timeout: Duration) -> CliResult {
    let cluster = client.init(stall_timeout).await?.to_string();
    Ok(Report { text: format!("cluster {cluster} is formed"), json: json!({ "cluster": cluster }) })
}

pub async fn status(client: &Client) -> CliResult {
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
    let coordinators = status.coordinators.iter().map(coordinator_row);
    text += &format!("\n{}", table(["coordinator", "state", "build"], 3, coordinators));
    if !status.workers.is_empty() {
        let header = ["worker", "state", "machine", "rack", "build", "stored", "in", "out"];
        text += &format!(
            "\n{}",
            table(header, 5, status.workers.iter().map(|it| worker_row(it, &status.balance)))
        );
    }
    text.extend(balance_line(&status));
    text.extend(jobs.iter().map(|job| format!("\n{}\n", job.text)));
    if !status.short.is_empty() {
        text += &format!("\nshort of copies:\n{}", tables_text(&status.short));
    }
    if status.unknown_tables > 0 {
        text += &format!(
            "\nworkers have the manifests of {} that the catalog lacks; run `lazyjoin recover`\n",
            count(status.unknown_tables, "table")
        );
    }
    let now = SystemTime::now().into();
    let expiries = status.expiring_keys.iter().map(|key| key.expiry_warning(now));
    let strays = status.strays.iter().map(|(worker, cluster)| {
        format!(
            "{worker} has the --data of cluster {cluster}, so it is refused and left untouched; correct \
             its --coordinators, or restart it with an empty --data"
        )
    });
    let foreign = status.foreign_stores.iter().map(|(coordinator, file)| {
        format!(
            "{coordinator} came with another cluster's log, and has kept it as {file} in its --data; if \
             that cluster is the right one, stop all nodes and rename it to quorum.redb, and if not, remove it"
        )
    });
    let disks = strays.chain(foreign);
    let warnings = Vec::from_iter(status.unconfirmed.iter().cloned().chain(disks).chain(expiries));
    text.extend(warnings.iter().map(|warning| format!("\nwarning: {warning}")));

    let json = json!({
        "cluster": status.cluster.to_string(),
        "leader": status.leader,
        "coordinators": status.coordinators.iter().map(coordinator_json).collect::<Value>(),
        "workers": status.workers.iter().map(|it| worker_json(it, &status.balance)).collect::<Value>(),
        "balance": balance_json(&status.balance),
        "jobs": jobs.into_iter().map(|job| job.json).collect::<Value>(),
        "unknown_tables": status.unknown_tables,
        "short": status.short.iter().map(table_json).collect::<Value>(),
        "warnings": warnings,
    });
    Ok(Report { text, json })
}

pub async fn tables(client: &Client) -> CliResult {
    let tables = client.tables().await?;
    let json = json!({ "tables": tables.iter().map(table_json).collect::<Value>() });
    Ok(Report { text: tables_text(&tables), json })
}

/// Describes a table from the catalog alone, so it works while the table's workers are down.
pub async fn describe(client: &Client, name: &str) -> CliResult {
    let (described, _) = client.table(name).await?;
    let columns = lazyjoin_rows::columns(&described.schema).map_err(CliError::failed)?;
    let values = described.files.iter().flat_map(|file| file.partition_values.iter());
    let partitioned = PartitionValues::from_iter(BTreeMap::from_iter(values));
    let names = columns.iter().map(|(column, _)| column.as_str());
    let is_column = |name: &str| names.clone().any(|it| it == name);
    let partition_columns =
        Vec::from_iter(names.clone().filter(|column| partitioned.get(column, is_column).is_some()));
    let (rows, bytes, files) = (described.rows(), described.bytes(), described.files.len() as u64);

    let mut text = format!(
        "`{name}`: {}, {} in {}; version {}\n",
        count(rows, "row"),
        size(bytes),
        count(files, "file"),
        described.job,
    );
    if !partition_columns.is_empty() {
        text += &format!("partitioned by {}\n", partition_columns.join(", "));
    }
    let lines = columns.iter().map(|(column, kind)| [column.clone(), kind.clone()]);
    text += &format!("\n{}", table(["column", "type"], 2, lines));

    let column = |(column, kind): &(String, String)| json!({ "name": column, "type": kind });
    let json = json!({
        "table": name,
        "version": described.job.to_string(),
        "rows": rows,
        "bytes": bytes,
        "files": files,
        "columns": columns.iter().map(column).collect::<Value>(),
        "partition_columns": partition_columns,
    });
    Ok(Report { text, json })
}

/// Lists a table's files in the order by which `cat --segments` numbers them.
pub async fn segments(client: &Client, name: &str) -> CliResult {
    let (listed, workers) = client.table(name).await?;
    let workers = BTreeMap::from_iter(workers.iter().map(|worker| (worker.id, worker)));
    let (mut lines, mut segments) = (Vec::new(), Vec::new());
    for (index, file) in listed.files.iter().enumerate() {
        let (rows, bytes) = (file.stats.rows, file.stats.bytes);
        let holders = || file.holders.iter().filter_map(|id| workers.get(id));
        let addresses = Vec::from_iter(holders().map(|it| it.address.to_string())).join(", ");
        lines.push([index.to_string(), addresses, rows.to_string(), size(bytes)]);
        segments.push(segment(index, file, holders().copied()));
    }
    let (version, exact, rows) = (listed.job.to_string(), exact_version(&listed), listed.rows());
    let json = json!({ "table": name, "version": version, "exact_version": exact, "rows": rows, "segments": segments });
    Ok(Report { text: table(["segment", "holders", "rows", "size"], 2, lines), json })
}

pub fn segment<'a>(
    index: usize,
    file: &TableFile,
    holders: impl IntoIterator<Item = &'a WorkerStatus>,
) -> Value {
    let holders = Value::from_iter(holders.into_iter().map(|it| {
        let Site { machine, rack, .. } = &it.site;
        json!({ "address": it.address, "machine": machine, "rack": rack, "state": it.state })
    }));
    let FileStats { rows, bytes, decoded_bytes, .. } = file.stats;
    json!({ "index": index, "rows": rows, "bytes": bytes, "decoded_bytes": decoded_bytes, "holders": holders })
}

pub async fn drop(client: &Client, name: &str) -> CliResult {
    client.drop_table(name).await?;
    let json = json!({ "table": name, "state": "dropped" });
    Ok(Report { text: format!("dropped `{name}`"), json })
}

pub async fn export(client: &Client, args: &ExportArgs) -> CliResult {
    let mut display = ProgressDisplay::new();
    let exported =
        client.export(&args.table, &args.dir, args.stall_timeout.time(), |now| display.show(now));
    let exported = exported.await?;
    display.warn(&exported.warnings);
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
        "warnings": exported.warnings,
    });
    Ok(Report { text, json })
}

fn coordinator_row(
    CoordinatorStatus { address, is_voting, build }: &CoordinatorStatus,
) -> [String; 3] {
    let state = if *is_voting { "voting" } else { "not voting" };
    [address.to_string(), state.into(), or_dash(build.as_ref().map(ToString::to_string))]
}

fn or_dash(text: Option<String>) -> String {
    text.unwrap_or_else(|| "-".into())
}

fn coordinator_json(CoordinatorStatus { address, is_voting, build }: &CoordinatorStatus) -> Value {
    json!({ "address": address, "voting": is_voting, "build": build })
}

fn balance_line(Status { balance, workers, .. }: &Status) -> Option<String> {
    let doing = match workers.iter().find(|it| balance.awaited.contains(&it.id)) {
        _ if is_rebalancing(balance) => format!("moving {}", count(balance.moving_files, "file")),
        Some(worker) => format!("{} is slow or full, or has just failed", worker.address),
        None => return None,
    };
    let (fullest, mean) = (size(balance.fullest_bytes), size(balance.mean_bytes));
    Some(format!(
        "\nrebalancing: the fullest worker stores {fullest} and the mean is {mean}; {doing}\n"
    ))
}

fn balance_json(balance: &Balance) -> Value {
    let state = match balance.awaited[..] {
        _ if is_rebalancing(balance) => "rebalancing",
        [] => "settled",
        _ => "waiting",
    };
    json!({
        "state": state,
        "fullest_bytes": balance.fullest_bytes,
        "mean_bytes": balance.mean_bytes,
        "moving_files": balance.moving_files,
    })
}

fn is_rebalancing(balance: &Balance) -> bool {
    balance.is_uneven || balance.moving_files > 0
}

fn stored_bytes(worker: &WorkerStatus, balance: &Balance) -> u64 {
    balance.stored_bytes.get(&worker.id).copied().unwrap_or(0)
}

fn worker_row(worker: &WorkerStatus, balance: &Balance) -> [String; 8] {
    [
        worker.address.to_string(),
        format!("{:?}", worker.state).to_lowercase()
            + if worker.site.is_ephemeral() { ", ephemeral" } else { "" }
            + if worker.has_stopped { ", stopped" } else { "" }
            + if worker.is_retiring { ", retiring" } else { "" },
        worker.site.machine.clone(),
        or_dash(worker.site.rack.clone()),
        or_dash(worker.build.as_ref().map(ToString::to_string)),
        size(stored_bytes(worker, balance)),
        or_dash(worker.inbound_bytes_per_second.map(rate)),
        or_dash(worker.outbound_bytes_per_second.map(rate)),
    ]
}

fn worker_json(worker: &WorkerStatus, balance: &Balance) -> Value {
    json!({
        "address": worker.address,
        "state": worker.state,
        "retiring": worker.is_retiring,
        "ephemeral": worker.site.is_ephemeral(),
        "stopped": worker.has_stopped,
        "machine": worker.site.machine,
        "rack": worker.site.rack,
        "build": worker.build,
        "stored_bytes": stored_bytes(worker, balance),
        "inbound_bytes_per_second": worker.inbound_bytes_per_second,
        "outbound_bytes_per_second": worker.outbound_bytes_per_second,
    })
}

fn tables_text(tables: &[TableStatus]) -> String {
    let row = |table: &TableStatus| {
        let health = match (table.files_unavailable, table.files_short) {
            (0, 0) => "whole".into(),
            (0, short) if table.redundancy.is_some_and(Redundancy::is_across_racks) => {
                format!("{} short of a copy in another rack", count(short, "file"))
            }
            (0, short) => format!("{} short of a copy", count(short, "file")),
            (unavailable, _) => format!("{} unavailable", count(unavailable, "file")),
        };
        let until = table.kept_until.map(|it| format!(", kept until {}", date(it)));
        let health = health + &until.unwrap_or_default();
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
        "redundancy": table.redundancy,
        "files_short": table.files_short,
        "files_unavailable": table.files_unavailable,
        "kept_until": table.kept_until.map(date),
    })
}
