//! The history of one cluster: what clients sent and got back, the faults, and what an operator
//! could measure.
//!
//! It is kept as one JSON object a line, each written when the call, fault or wait ends. Times are
//! Unix milliseconds, all taken from one monotonic clock.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use strum::VariantArray;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Call(Call),
    Fault(Fault),
    Wait(Wait),
    /// Free text, such as a round's plan. The checker ignores it, but it helps to read the history
    /// of a run that hung before its faults were recorded.
    Note {
        at_ms: u64,
        text: String,
    },
    /// The rack that each worker names, if they name any.
    Racks {
        at_ms: u64,
        of_workers: Vec<usize>,
    },
    /// A node ended or panicked without being told to.
    Crash {
        node: String,
        at_ms: u64,
        log: String,
    },
    /// A worker's peak private memory, and its `--memory`.
    Memory {
        node: String,
        at_ms: u64,
        peak_bytes: u64,
        flag_bytes: u64,
    },
    /// The most that was seen in a worker's scratch during one round.
    Scratch {
        node: String,
        at_ms: u64,
        peak_bytes: u64,
        flag_bytes: u64,
    },
    /// A join, which ran for this span, used this mechanism.
    Reached {
        span: Span,
        what: Mechanism,
    },
}

/// A way of the engine's that only some joins take.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, VariantArray,
)]
/// A part of the engine that only some joins use. These are counted to show what a run has covered.
#[serde(rename_all = "snake_case")]
pub enum Mechanism {
    /// A segment of local hot partitions was accepted: rows with popular keys were joined on the
    /// worker that scanned them.
    LocalHotPartitions,
    /// The same, where one table is so small that all of its keys are treated that way.
    Broadcast,
    /// A Bloom filter took effect: every split was scanned, but under a quarter of the bytes were
    /// shuffled.
    Filter,
    /// The join took several passes, as its summary's warning about short scratch shows.
    Passes,
    /// One partition was assigned a few splits at a time.
    HotKeyCut,
    /// A new leader took the job up with segments in its ledger.
    Resumed,
    /// In a cluster of many workers, the leader judged a link to be overloaded and withheld work
    /// from it.
    Choke,
    /// An input file was copied to another worker, because all of its holders had very slow links.
    TemporaryReplica,
    /// Rack uplinks were scarce, and some second copies were made by joining their rows again.
    Twins,
}

/// An interval of time, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub start_ms: u64,
    pub end_ms: u64,
}

/// One run of a client command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub span: Span,
    pub request: Request,
    /// How the command's process ended.
    pub end: End,
    /// The last line of stdout, or of a stream's stderr. Null if that is not JSON.
    pub answer: Value,
    /// The last lines of stderr.
    pub said: String,
    /// What was at an export's DIR afterwards, if anything.
    pub folder: Option<Folder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    PublishingJob(PublishingJob),
    Export {
        table: String,
        stall_timeout_s: u64,
        /// By `cat`, with a reader's keys. There is a folder if an Arrow reader takes the stream for whole.
        #[serde(default)]
        streamed: bool,
    },
    Drop {
        table: String,
    },
    Cancel {
        job: String,
    },
    Job {
        job: String,
    },
    Tables,
    Status,
    Init,
    Recover {
        stall_timeout_s: u64,
    },
    /// `replace-coordinator`.
    ChangeMembership {
        old: String,
        new: String,
        stall_timeout_s: u64,
    },
    /// A command with another cluster's credentials, or none.
    Intrude {
        args: Vec<String>,
    },
}

/// A join, load or attach, which is a job that publishes a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishingJob {
    pub job: String,
    pub table: String,
    pub replace: bool,
    pub stall_timeout_s: u64,
    pub source: Source,
    /// DuckDB's answer. There are two, the old and the new, where the right table is replaced during the job.
    pub expected: Vec<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Join {
        left: String,
        right: String,
        how: String,
        placement: String,
        /// More arguments, for predicates and a selection.
        #[serde(default)]
        predicates: Vec<String>,
    },
    Load {
        dir: PathBuf,
    },
    Attach {
        subdir: String,
        #[serde(default)]
        min_copies: Option<u32>,
        #[serde(default)]
        accepted_inputs: Vec<String>,
        #[serde(default)]
        allows_absent: bool,
        /// Some input is unmounted, so it need not succeed.
        #[serde(default)]
        may_be_refused: bool,
    },
}

/// How a client command's process ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Exit(i32),
    /// The run killed it, as a fault.
    Killed,
    /// It died of a signal that the run did not send.
    Crashed,
    /// The run stopped waiting for it.
    Hung,
}

/// Stands for a multiset of rows and its columns' names and types.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    pub hash: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Folder {
    /// What DuckDB read, or why it could not.
    pub digest: Result<Digest, String>,
    /// The fewest workers' disks on which any one of the files was found, where the run looked.
    /// A copy in which the run has flipped bits counts as found.
    pub copies_min: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// From before it began until after it was healed.
    pub span: Span,
    pub kind: String,
    pub detail: String,
    /// The nodes that cannot be counted on during the span. All others are sound and reach each other.
    pub workers: Vec<usize>,
    pub coordinators: Vec<usize>,
    pub damage: Damage,
    /// The files in which bits were flipped, from their node's folder.
    #[serde(default)]
    pub flipped: Vec<PathBuf>,
    /// The time during which so much was down that no join could start and finish, if there was
    /// one.
    pub fatal: Option<Span>,
}

/// What a fault does to its workers' copies, beyond its span.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Damage {
    None,
    /// Stored copies are gone until the cluster has rebuilt them.
    Stored,
    /// Stored copies are bad, and the cluster may not know before it reads them.
    Silent,
    /// As `Stored`, and the attached copies are gone for good.
    Machine,
}

/// An operator's wait, with every fault healed, for something that is promised to come by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub span: Span,
    pub goal: Goal,
    /// What was still wrong when the operator gave up.
    pub unmet: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// `status` has a leader, and shows as up exactly the workers that run.
    Up,
    /// As `Up`, and no table is short of copies.
    Repaired,
    JobsEnded,
    /// Each new result has a `manifest.json` on some worker's disk.
    Manifested,
    /// With every table dropped, the workers' disks hold no rows.
    Collected,
    /// With every coordinator's state lost, `recover` brings back exactly the tables that there were.
    Recovered,
    /// An attach is confirmed although the disks of all workers but one are full.
    Witnessed,
    /// Files that rotted under a running worker have two sound copies again.
    Scrubbed,
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Entry>> {
    let text = fs::read_to_string(path).with_context(|| format!("read {}", path.display()))?;
    Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

impl Span {
    pub fn ms(self) -> u64 {
        self.end_ms - self.start_ms
    }

    pub fn contains(self, at_ms: u64) -> bool {
        (self.start_ms..=self.end_ms).contains(&at_ms)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_ms <= other.end_ms && other.start_ms <= self.end_ms
    }
}

impl Call {
    pub fn make(&self) -> Option<&PublishingJob> {
        if let Request::PublishingJob(make) = &self.request { Some(make) } else { None }
    }

    pub fn succeeded(&self) -> bool {
        self.end == End::Exit(0)
    }
}

impl PublishingJob {
    pub fn inputs(&self) -> Vec<&str> {
        if let Source::Join { left, right, .. } = &self.source { vec![left, right] } else { vec![] }
    }

    pub fn is_join(&self) -> bool {
        matches!(self.source, Source::Join { .. })
    }
}

impl Request {
    /// The command's arguments, without the folder of a load or an export.
    pub fn line(&self) -> String {
        match self {
            Self::PublishingJob(PublishingJob {
                job,
                table,
                replace,
                stall_timeout_s,
                source,
                ..
            }) => {
                let command = match source {
                    Source::Join { left, right, how, placement, predicates } => format!(
                        "join {left} {right} --on parcel_id --into {table} --how {how} --placement {placement}{}",
                        predicates.iter().map(|arg| format!(" {arg}")).collect::<String>()
                    ),
                    Source::Load { .. } => format!("load {table}"),
                    Source::Attach {
                        subdir, min_copies, accepted_inputs, allows_absent, ..
                    } => {
                        let mut line = format!("attach {table} {subdir}");
                        line.extend(min_copies.map(|copies| format!(" --min-copies {copies}")));
                        line.extend(
                            accepted_inputs.iter().map(|it| format!(" --accept-input {it}")),
                        );
                        line + if *allows_absent { " --allow-absent-workers" } else { "" }
                    }
                };
                let replace = if *replace { " --replace" } else { "" };
                format!("{command} --job-id {job} --stall-timeout {stall_timeout_s}s{replace}")
            }
            Self::Export { table, stall_timeout_s, streamed } => {
                let command = if *streamed { "cat" } else { "export" };
                format!("{command} {table} --stall-timeout {stall_timeout_s}s")
            }
            Self::Init => "init".into(),
            Self::Recover { stall_timeout_s } => {
                format!("recover --stall-timeout {stall_timeout_s}s")
            }
            Self::ChangeMembership { old, new, stall_timeout_s } => {
                format!("replace-coordinator {old} {new} --stall-timeout {stall_timeout_s}s")
            }
            Self::Drop { table } => format!("drop {table}"),
            Self::Cancel { job } => format!("cancel {job}"),
            Self::Job { job } => format!("job {job}"),
            Self::Tables => "tables".into(),
            Self::Status => "status".into(),
            Self::Intrude { args } => args.join(" "),
        }
    }
}
