//! The record of one cluster's life: what clients sent and got back, the faults, and what an operator could measure.
//!
//! One JSON object a line, written when the thing ends. Times are Unix milliseconds from one monotonic clock.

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
    /// For whoever reads a history in which a fault has not ended yet.
    Note {
        at_ms: u64,
        text: String,
    },
    /// A node ended or panicked without being told to.
    Crash {
        node: String,
        at_ms: u64,
        log: String,
    },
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
    /// One join, for as long as it ran, and a mechanism that it used.
    Reached {
        span: Span,
        what: Mechanism,
    },
}

/// A way of the engine's that only some joins take.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, VariantArray,
)]
#[serde(rename_all = "snake_case")]
pub enum Mechanism {
    /// A segment of popular keys, joined where they lie, was accepted.
    Homes,
    /// The same, with every key of a tiny table.
    Broadcast,
    /// Every split was scanned, few rows matched, and under a quarter of the bytes were shuffled.
    Filter,
    /// The summary warned that scratch was short.
    Windows,
    /// One partition was claimed a few splits at a time.
    HotKeyCut,
    /// A new leader took the job up with segments in its ledger.
    Resumed,
    /// A link in a crowd was judged to be swamped.
    Choke,
    /// A file was lent, since all of its holders crawled.
    Loan,
}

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
    pub end: End,
    /// The last line of stdout, or of a stream's stderr. Null if that is not JSON.
    pub answer: Value,
    /// The end of stderr.
    pub said: String,
    /// What was at an export's DIR afterwards, if anything.
    pub folder: Option<Folder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Make(Make),
    Export {
        table: String,
        patience_s: u64,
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
    /// `replace-coordinator`.
    Reseat {
        old: String,
        new: String,
        patience_s: u64,
    },
    /// A command with another cluster's credentials, or none.
    Intrude {
        args: Vec<String>,
    },
}

/// A job that publishes a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Make {
    pub job: String,
    pub table: String,
    pub replace: bool,
    pub patience_s: u64,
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
        narrowing: Vec<String>,
    },
    Load {
        dir: PathBuf,
    },
    Attach {
        subdir: String,
        #[serde(default)]
        allows_absent: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Exit(i32),
    /// By the run, as a fault.
    Killed,
    /// By a signal that the run did not send.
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
    /// When too little certainly survived for a join to start and finish.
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
    pub fn make(&self) -> Option<&Make> {
        if let Request::Make(make) = &self.request { Some(make) } else { None }
    }

    pub fn succeeded(&self) -> bool {
        self.end == End::Exit(0)
    }
}

impl Make {
    pub fn inputs(&self) -> Vec<&str> {
        if let Source::Join { left, right, .. } = &self.source { vec![left, right] } else { vec![] }
    }

    pub fn is_join(&self) -> bool {
        matches!(self.source, Source::Join { .. })
    }
}

impl Request {
    /// The command line, but for the folder of a load or an export.
    pub fn line(&self) -> String {
        match self {
            Self::Make(Make { job, table, replace, patience_s, source, .. }) => {
                let command = match source {
                    Source::Join { left, right, how, placement, narrowing } => format!(
                        "join {left} {right} --on parcel_id --into {table} --how {how} --placement {placement}{}",
                        narrowing.iter().map(|arg| format!(" {arg}")).collect::<String>()
                    ),
                    Source::Load { .. } => format!("load {table}"),
                    Source::Attach { subdir, allows_absent } => {
                        let flag = if *allows_absent { " --allow-absent-workers" } else { "" };
                        format!("attach {table} {subdir}{flag}")
                    }
                };
                let replace = if *replace { " --replace" } else { "" };
                format!("{command} --job-id {job} --patience {patience_s}s{replace}")
            }
            Self::Export { table, patience_s, streamed } => {
                let command = if *streamed { "cat" } else { "export" };
                format!("{command} {table} --patience {patience_s}s")
            }
            Self::Init => "init".into(),
            Self::Reseat { old, new, patience_s } => {
                format!("replace-coordinator {old} {new} --patience {patience_s}s")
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
