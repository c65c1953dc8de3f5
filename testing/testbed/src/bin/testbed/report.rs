//! Formats the output: a paragraph for each join as it ends, and at the end a table of the median and the worst runs.

use lazyjoin_scenarios::{Bar, Yardstick};
use serde::Serialize;

use crate::figures::Figures;
use crate::options::Size;
use crate::timed_join::Measured;

/// No single run may take more than this many times its scenario's yardstick.
const WORST_RUN_MAX: f64 = 1.5;
/// The median run may send at most this many times the calm run's bytes.
const LINK_BYTES_OVER_CALM_MAX: f64 = 1.15;

/// One join, as a line of the file that `--record` names.
#[derive(Serialize)]
pub struct RunRecord {
    pub scenario: String,
    /// The placement, and the engine's number if there are several.
    pub contender: String,
    pub binary: String,
    pub data: String,
    pub how: String,
    pub seed: u64,
    pub size: Size,
    pub bar: Bar,
    /// Whether the placement is one that is expected to suffer, so that its time is not held to the bar.
    pub is_control: bool,
    /// Exactly one of this and `failure` is present.
    pub figures: Option<Figures>,
    pub failure: Option<String>,
}

pub fn paragraph(figures: &Figures) -> String {
    let Figures { measured, limit_seconds, over_limit, over_calm, over_ideal, .. } = figures;
    let Measured { seconds, workers, coordinators, disk_calls: calls, .. } = measured;
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    let (input, reference) = (megabytes(figures.input_bytes), megabytes(figures.reference.bytes));
    let links = megabytes(figures.link_bytes);
    let mut lines = vec![
        format!(
            "time    {seconds:.2} s; limit {limit_seconds:.2} s; \
             {over_limit:.3} x limit, {over_calm:.3} x calm, {over_ideal:.3} x ideal"
        ),
        format!(
            "links   {links:.1} MB; {:.3} x (input {input:.1} + reference {reference:.1}), {} x calm; \
             busiest coordinator {:.1} MB; other tenants {:.1} MB",
            links / (input + reference),
            optional(figures.link_bytes_over_calm, 3),
            megabytes(measured.coordinator_link_bytes),
            megabytes(figures.tenant_bytes),
        ),
        format!(
            "memory  worker {} MiB of {} allowed, {} threads; coordinator {} MiB",
            workers.peak_memory_bytes >> 20,
            figures.memory_bound_bytes >> 20,
            workers.threads,
            coordinators.peak_memory_bytes >> 20,
        ),
        format!(
            "cpu     {:.1} s, of which coordinators {:.1} s; {:.2} x DuckDB's {:.1} s; machine load {}",
            figures.cpu_seconds,
            coordinators.cpu_seconds,
            figures.cpu_over_duckdb,
            figures.reference.cpu_seconds,
            optional(measured.load_average, 0),
        ),
        format!(
            "disk    for each input MB: {:.1} reads of {:.2} MB in all, {:.1} writes of {:.2} MB, {:.2} syncs; {:.1} operations with no cache",
            calls.reads as f64 / input,
            megabytes(calls.read_bytes) / input,
            calls.writes as f64 / input,
            megabytes(calls.written_bytes) / input,
            calls.syncs as f64 / input,
            calls.operations as f64 / input,
        ),
        format!(
            "device  for each input MB: {:.2} MB written, {:.2} MB read; {} operations by the whole machine",
            megabytes(workers.disk_written_bytes) / input,
            megabytes(workers.disk_read_bytes) / input,
            optional(measured.disk_operations.map(|operations| operations as f64 / input), 1),
        ),
        match measured.result_bytes.map(megabytes) {
            Some(result) => {
                format!(
                    "result  right: {} rows, {result:.1} MB, {:.3} x reference",
                    figures.reference.rows,
                    result / reference
                )
            }
            None => "result  NOT CHECKED".into(),
        },
    ];
    if let Some(last) = measured.last_copy_seconds {
        let percent = 100.0 * (1.0 - last / seconds);
        lines.push(format!(
            "tail    {:.2} s after the last copy; {percent:.1}% of the join",
            seconds - last
        ));
    }
    if let Some(with_copy) = figures.seconds_with_copy {
        let over_limit = with_copy / limit_seconds;
        lines.push(format!("copied  {with_copy:.2} s with a second copy; {over_limit:.3} x limit"));
    }
    for fault in &figures.faults {
        lines.push(format!(
            "victims {fault}{}",
            if fault.from_seconds < *seconds { "" } else { " (after the end)" }
        ));
    }
    lines.push(format!("engine  {}", measured.engine));
    lines.iter().map(|line| format!("  {line}\n")).collect()
}

/// A row for each scenario and contender. Pairs are median/worst.
pub fn table(records: &[RunRecord]) -> String {
    let header = "scenario placement runs seconds limit x-limit x-calm x-ideal tail-% link-MB x-calm MiB cpu-s x-duck result-MB disk-x-input reads/MB disk-ops/MB bar verdict";
    let mut rows = vec![header.split(' ').map(String::from).collect::<Vec<_>>()];
    let mut left: Vec<&RunRecord> = records.iter().collect();
    while let Some(&first) = left.first() {
        let same = |record: &mut &RunRecord| {
            record.scenario == first.scenario && record.contender == first.contender
        };
        rows.push(row(&left.extract_if(.., same).collect::<Vec<_>>()));
    }
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &Vec<String>| {
        let cells: Vec<String> = row
            .iter()
            .enumerate()
            .map(|(column, cell)| format!("{cell:0$}", width(column)))
            .collect();
        format!("{}\n", cells.join(" ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// The cells for all runs of one scenario by one contender.
fn row(records: &[&RunRecord]) -> Vec<String> {
    let RunRecord { scenario, contender, bar, .. } = records[0];
    let runs: Vec<&Figures> = records.iter().filter_map(|record| record.figures.as_ref()).collect();
    let pair =
        |digits, figure: fn(&Figures) -> f64| match Spread::of(&runs, |run| Some(figure(run))) {
            Some(Spread { median, worst }) if runs.len() > 1 => {
                format!("{median:.digits$}/{worst:.digits$}")
            }
            spread => optional(spread.map(|spread| spread.median), digits),
        };
    let median = |digits, figure: fn(&Figures) -> Option<f64>| {
        optional(Spread::of(&runs, figure).map(|spread| spread.median), digits)
    };
    vec![
        scenario.clone(),
        contender.clone(),
        records.len().to_string(),
        pair(1, |run| run.measured.seconds),
        median(1, |run| Some(run.limit_seconds)),
        pair(2, |run| run.over_limit),
        pair(2, |run| run.over_calm),
        pair(2, |run| run.over_ideal),
        median(1, |run| Some(100.0 * (1.0 - 1.0 / run.over_last_copy?))),
        median(0, |run| Some(run.link_bytes as f64 / 1e6)),
        median(2, |run| run.link_bytes_over_calm),
        optional(
            runs.iter()
                .map(|run| (run.measured.workers.peak_memory_bytes >> 20) as f64)
                .reduce(f64::max),
            0,
        ),
        pair(1, |run| run.cpu_seconds),
        median(2, |run| Some(run.cpu_over_duckdb)),
        median(0, |run| Some(run.measured.result_bytes? as f64 / 1e6)),
        median(2, |run| {
            let calls = run.measured.disk_calls;
            Some((calls.read_bytes + calls.written_bytes) as f64 / run.input_bytes as f64)
        }),
        median(0, |run| Some(run.measured.disk_calls.reads as f64 * 1e6 / run.input_bytes as f64)),
        median(0, |run| {
            Some(run.measured.disk_calls.operations as f64 * 1e6 / run.input_bytes as f64)
        }),
        format!("{:.2}x{:?}", bar.at_most, bar.over).to_lowercase(),
        verdict(records, &runs),
    ]
}

/// Says whether the runs met the bar, or which of its parts they missed. `runs` are the figures of the records that did not fail.
fn verdict(records: &[&RunRecord], runs: &[&Figures]) -> String {
    let RunRecord { bar, is_control, .. } = *records[0];
    let Some(time) =
        Spread::of(runs, |run| Some(run.over(bar.over))).filter(|_| runs.len() == records.len())
    else {
        return format!("{} FAILED", records.len() - runs.len());
    };
    if let Some(Spread { median, worst }) = Spread::of(runs, |run| run.seconds_with_copy) {
        return format!("peer, {median:.1}/{worst:.1} s with a copy");
    }
    let link_bytes = Spread::of(runs, |run| run.link_bytes_over_calm);
    let misses = [
        ("median", !is_control && time.median > bar.at_most),
        ("worst", !is_control && bar.over != Yardstick::Limit && time.worst > WORST_RUN_MAX),
        (
            "bytes",
            !is_control && link_bytes.is_some_and(|bytes| bytes.median > LINK_BYTES_OVER_CALM_MAX),
        ),
        (
            "memory",
            runs.iter().any(|run| run.measured.workers.peak_memory_bytes > run.memory_bound_bytes),
        ),
    ];
    let missed: Vec<&str> =
        misses.iter().filter(|(_, missed)| *missed).map(|(name, _)| *name).collect();
    let verdict = match (missed.is_empty(), is_control) {
        (true, true) => "control".into(),
        (true, false) => "met".into(),
        (false, _) => format!("MISSED {}", missed.join("+")),
    };
    if runs.iter().all(|run| run.checked) { verdict } else { format!("{verdict}, unchecked") }
}

fn optional(figure: Option<f64>, digits: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.digits$}"))
}

pub struct Spread {
    pub median: f64,
    pub worst: f64,
}

impl Spread {
    /// `None` if no run has the figure. The worst is the largest.
    pub fn of<Run>(runs: &[&Run], figure: impl Fn(&Run) -> Option<f64>) -> Option<Self> {
        let mut figures: Vec<f64> = runs.iter().filter_map(|run| figure(run)).collect();
        figures.sort_by(f64::total_cmp);
        let worst = *figures.last()?;
        Some(Self {
            median: f64::midpoint(figures[(figures.len() - 1) / 2], figures[figures.len() / 2]),
            worst,
        })
    }
}
