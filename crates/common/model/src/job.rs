//! Jobs: the three ways to make a table, and how they end.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Address, Checks, Checksum, Cuts, Failure, FailureDomain, JobId, JoinSpec, Marks, OutputFormat,
    Policy, Priority, Query, Sides, Summary, Timestamp, Url, WriteMode, WriteOptions,
};

const LISTING_PREFIX: &str = "listing-";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobRequest {
    /// The user's `--job-id`. A second request with the same name refers to the first one's job.
    pub name: String,
    /// Nobody chose the name, so the cluster need not remember it for good.
    pub is_name_generated: bool,
    /// Drawn at random for each submission, and the same in every copy of it. It tells a request
    /// that its client has sent again from a command that a user has repeated.
    pub token: Option<NonZeroU64>,
    /// The name of the table to make, or the URL of a Delta table.
    pub into: String,
    pub replace: bool,
    /// How long the job may go without lasting progress before it fails.
    pub stall_timeout: Duration,
    /// When a join should have committed. Within a priority, the earlier goes first. Missing it causes only a warning.
    pub deadline: Option<Timestamp>,
    /// The user's `--copies-across`. Without it, the workers' racks decide.
    pub copies_across: Option<FailureDomain>,
    /// One of the cluster's own tables has no format, and no size of files.
    pub write: WriteOptions,
    pub work: Work,
    /// The user's `--sole-writer`. It is not among the arguments that a repeat must share.
    #[serde(default)]
    pub is_sole_writer: bool,
    /// The user's `--refresh`. Ask [`JobRequest::is_refresh`], since only a join can be one.
    #[serde(default)]
    pub refresh: bool,
    /// A repeat need not share this either.
    #[serde(default)]
    pub priority: Priority,
    #[serde(default)]
    pub cuts: Cuts,
    /// The versions that a join's client has listed or planned for, by the inputs' names in the request. The
    /// leader reads exactly these, or refuses. Any other input is the table that has its name at the start.
    /// It is empty in the catalog, since a job's plan has its versions.
    #[serde(default)]
    pub input_versions: BTreeMap<String, JobId>,
    /// A statement's tables in the order in which its text first reads them, which no plan changes.
    #[serde(default)]
    pub statement_tables: Vec<String>,
    /// The user's `--trust-reads-within`, which a repeat need not share. A refresh on the cluster then reads back
    /// only those of its kept files that their holders have not read within so long.
    ///
    /// That saves over half of a night's disk traffic. It is off by default, because a copy that has rotted since
    /// its last reading would count at the commit. Turn it on if disks limit the night, with a time that is
    /// longer than a pass of the scrub. See journal/a-night-at-full-size.md.
    #[serde(default)]
    pub trusts_reads_within: Option<Duration>,
    /// Present if a statement changes a table in a store. A repeat need not share it.
    #[serde(default)]
    pub binding: Option<crate::Binding>,
}

impl JobRequest {
    /// A request that replaces no table, has no deadline, and leaves the placing of copies to the
    /// cluster.
    pub fn new(name: String, into: String, stall_timeout: Duration, work: Work) -> JobRequest {
        let (replace, deadline, copies_across, write) = Default::default();
        JobRequest {
            name,
            is_name_generated: false,
            token: None,
            into,
            replace,
            stall_timeout,
            deadline,
            copies_across,
            write,
            work,
            is_sole_writer: false,
            refresh: false,
            priority: Priority::Normal,
            cuts: Cuts::Forgotten,
            input_versions: BTreeMap::new(),
            statement_tables: Vec::new(),
            trusts_reads_within: None,
            binding: None,
        }
    }

    /// A job that makes a temporary table for this one's sake. The client drops that table, and if it
    /// does not, the leader does.
    pub fn listing(&self, random: u64, table: String, work: Work) -> JobRequest {
        let owner = xxhash_rust::xxh3::xxh3_64(self.name.as_bytes()) as u32;
        let name = format!("{LISTING_PREFIX}{owner:08x}-{random:016x}");
        JobRequest {
            is_name_generated: true,
            priority: self.priority,
            ..JobRequest::new(name, table, self.stall_timeout, work)
        }
    }

    /// The temporary table for the rows of a job of this generated name, which its client prints and then drops.
    pub fn printed_table(name: &str) -> String {
        format!("rows-of-{name}")
    }

    pub fn is_printed(&self) -> bool {
        self.is_name_generated && self.into == JobRequest::printed_table(&self.name)
    }

    /// If its table is temporary, what it has in common with the other [listings](JobRequest::listing) for the same
    /// job.
    pub fn listing_owner(&self) -> Option<&str> {
        if self.is_printed() {
            return Some(&self.name);
        }
        let is_listing = self.is_name_generated
            && self.name.starts_with(LISTING_PREFIX)
            && matches!(self.work, Work::Attach { .. });
        Some(self.name.rsplit_once('-').filter(|_| is_listing)?.0)
    }

    /// Whether its table may have its commit from a run that this cluster knows nothing of.
    pub fn may_have_run_elsewhere(&self) -> bool {
        !self.is_name_generated && self.writes_log()
    }

    /// Whether its result is a Delta or Iceberg table.
    pub fn writes_log(&self) -> bool {
        self.destination().is_some() && !matches!(self.write.format, OutputFormat::Files(_))
    }

    /// Where each of `statement_tables` is, among the last join's two sides and then the other inputs.
    pub fn statement_order(&self) -> Vec<usize> {
        let Work::Join(join) = &self.work else { return Vec::new() };
        let reads =
            || [&join.tables.left, &join.tables.right].into_iter().chain(join.other_inputs());
        self.statement_tables.iter().filter_map(|name| reads().position(|it| it == name)).collect()
    }

    pub fn is_refresh(&self) -> bool {
        self.refresh && matches!(self.work, Work::Join(_))
    }

    /// Whether it is a join into one of the cluster's own tables that keeps some of its files, or partitions it.
    pub fn is_edit(&self) -> bool {
        matches!(self.work, Work::Join(_))
            && self.destination().is_none()
            && (self.mode().keeps_rows() || !self.write.partition_by.is_empty())
    }

    pub fn checks(&self) -> Checks {
        if let Work::Join(join) = &self.work { join.query.checks } else { Checks::default() }
    }

    pub fn mode(&self) -> WriteMode {
        let replaces = self.replace || self.is_refresh();
        self.write.mode.unwrap_or(if replaces { WriteMode::Replace } else { WriteMode::Create })
    }

    /// The Delta table in object storage that the job makes, if it does not make one of the
    /// cluster's own.
    pub fn destination(&self) -> Option<Url> {
        Url::parse(&self.into).ok().filter(|_| matches!(self.work, Work::Join(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Work {
    Join(JoinRequest),
    /// Registers the files under this folder of the workers' `--input`, or of object storage.
    Attach {
        folder: String,
        options: AttachOptions,
    },
    /// The client uploads the files itself, and then names them.
    Load {
        /// The [`digest_of`](crate::digest_of) the files, which binds the job's id to them.
        digest: Checksum,
    },
}

impl Work {
    /// The name of the command that starts such work.
    pub fn kind(&self) -> &'static str {
        match self {
            Work::Join(_) => "join",
            Work::Attach { .. } => "attach",
            Work::Load { .. } => "load",
        }
    }

    /// An attach that requires a listing from every worker.
    pub fn attach(folder: impl Into<String>) -> Work {
        Work::Attach { folder: folder.into(), options: AttachOptions::default() }
    }
}

/// What an attach may leave out. Most of it is what the user knows or accepts about the workers that
/// it cannot get a listing from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttachOptions {
    /// Every file lies on at least this many workers. If none is stated, each must be seen on two.
    pub min_copies: Option<u32>,
    /// The cluster has at least this many workers, of which some may never have started.
    pub min_workers: u16,
    /// The inputs of these workers are as they should be, whatever they were before.
    pub accepted_inputs: Vec<Address>,
    /// Go ahead even if files may be left out.
    pub allows_absent: bool,
    /// The table is made for one join, which wants only the rows that pass this predicate. So a
    /// table format may leave out the files that cannot have any.
    pub filter: Option<String>,
    /// The client names the files itself, so the folder only names the table in messages.
    pub is_listed_by_client: bool,
    /// The table that was attached for the join's other side. If the folder turns out to be another
    /// name for the same Delta or Iceberg table, it is listed at the same version.
    pub other_side: Option<String>,
    #[serde(default)]
    pub marks: Marks,
    /// The table is made for one join that is no refresh, so its files need no [stamps](crate::Object::stamped).
    #[serde(default)]
    pub skips_stamps: bool,
    /// Files that lack a second copy get a managed one, and keep it.
    #[serde(default)]
    pub replicates: bool,
    /// The replicated files that these workers no longer list were deleted, whatever their disks show.
    #[serde(default)]
    pub accepted_deletions: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinRequest {
    pub tables: Sides<String>,
    pub spec: JoinSpec,
    pub policy: Policy,
    #[serde(default)]
    pub query: Box<Query>,
    /// All stages of a slower plan, which has no lookups and in which other tables guard a key. A query starts over
    /// with it if a lookup's table proves too large, or a key fails on a row.
    #[serde(default)]
    pub other_plan: Vec<crate::QueryStage>,
    /// The table that it [rewrites](crate::Rewrite).
    #[serde(default)]
    pub target: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most jobs commit")]
pub enum Outcome {
    Committed(Summary),
    /// Nothing was published, and nothing ever will be.
    Failed(Failure),
    /// A write to a table in object storage may have landed, or may land yet, and the cluster has
    /// stopped trying to find out. None of the job's files is deleted. The text says why.
    Unknown(String),
}

impl Outcome {
    /// See [`Failure::leaves_name_open`].
    pub fn leaves_name_open(&self) -> bool {
        matches!(self, Outcome::Failed(failure) if failure.leaves_name_open())
    }
}

impl JoinRequest {
    /// A join that reads nothing but its two tables.
    pub fn new(tables: Sides<String>, spec: JoinSpec, policy: Policy) -> JoinRequest {
        JoinRequest {
            tables,
            spec,
            policy,
            query: Box::default(),
            other_plan: Vec::new(),
            target: None,
        }
    }

    /// How to attach a folder for this join alone, under the names for which `is_it` holds.
    pub fn attach_options(
        &self,
        is_it: impl Fn(&String) -> bool,
        other_side: Option<String>,
        marks: Marks,
    ) -> AttachOptions {
        let filter = self.filter_of(is_it);
        AttachOptions { filter, other_side, marks, ..AttachOptions::default() }
    }
}

/// Takes a name of the form `TASK.N` apart, where N is 1 or more and is written in the usual way.
pub fn as_try(name: &str) -> Option<(&str, u32)> {
    let (task, digits) = name.rsplit_once('.')?;
    Some((task, digits.parse().ok().filter(|_| !digits.starts_with(['0', '+']))?))
}
