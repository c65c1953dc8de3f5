//! The command line. The comments on these types are the text of `--help`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use lazyjoin_model::{
    Address, Encodings, FailureDomain, JobId, JoinRequest, JoinSpec, JoinType, Marks, Policy,
    Priority, Sides, Timestamp,
};
use lazyjoin_protocol::client::LISTED_JOBS_MAX;

use crate::check_args::CheckArgs;
use crate::cluster::{Cluster, parse_address};
use crate::deadline::parse_deadline;
use crate::hosted::{self, HostedCommand};
use crate::keys::KeysCommand;
use crate::membership::{ReplaceArgs, RetireArgs};
use crate::process::LogFormat;
use crate::reading::{CatArgs, HeadArgs, ReadArgs, ReadStallTimeout};
use crate::recovery::RecoverArgs;
use crate::scrub::ScrubArgs;
use crate::units::{parse_duration, parse_memory, parse_rate, parse_size};
use crate::write_args::WriteArgs;

const EXAMPLES: &str = "\
Examples:
  lazyjoin demo
  lazyjoin join scans/ parcels/ --on parcel_id --into out/

  lazyjoin local --workers 4        # then, in another shell, with the lines that it prints:
  lazyjoin load scans scans/
  lazyjoin load parcels parcels/
  lazyjoin join scans parcels --on parcel_id --into enriched
  lazyjoin export enriched out/

Exit codes:
  0  done
  1  failed, and nothing was published
  2  bad usage or input
  3  the outcome is not known; ask `lazyjoin job ID`";

const JOIN_EXAMPLES: &str = "\
Examples:
  lazyjoin join scans parcels --on parcel_id --into enriched
  lazyjoin join scans parcels --on depot,parcel=id --how left --into enriched --replace
  lazyjoin join scans parcels --on parcel_id --into enriched --refresh --job-id nightly-0101 --json
  lazyjoin join scans parcels --on 'CAST(ref AS BIGINT)=id' --select 'id AS parcel,depot' --into few
  lazyjoin join s3://lake/scans/ parcels --on parcel_id --into s3://lake/enriched/
  lazyjoin join scans parcels --on parcel_id --into s3://lake/daily/ --partition-by day --append
  lazyjoin join scans parcels --on parcel_id --into heavy --right-where 'weight_grams > 20000' \\
      --suffixes _scan,_parcel --select parcel_id,depot_scan,weight_grams --dry-run

With no cluster configured, LEFT, RIGHT and --into are paths, and the join runs in this process:
  lazyjoin join scans/ parcels.parquet --on parcel_id --into out/";

const SQL_EXAMPLES: &str = "\
Examples:
  lazyjoin sql 'SELECT route_id, count(*) AS scans FROM scans JOIN parcels USING (parcel_id) GROUP BY ALL' --into loads
  lazyjoin sql --file nightly.sql --table scans=s3://lake/scans/ --into s3://lake/enriched/ --dry-run

With no cluster configured, locations and --into are paths, and the query runs in this process:
  lazyjoin sql 'SELECT DISTINCT parcel_id FROM scans' --table scans=data/scans/ --into out/";

const COORDINATOR_EXAMPLE: &str = "\
Example, on each of three machines, followed by one `lazyjoin init`:
  lazyjoin coordinator --listen a:7400 --peers a:7400,b:7400,c:7400 --data /var/lib/lazyjoin";

const KEYGEN_EXAMPLE: &str = "\
Example:
  lazyjoin keygen keys/
Give everyone ca.crt. Nodes and their operators also need node.*, users client.*, and read-only
users reader.*. Keep ca.key to yourself: `lazyjoin keys issue` signs further keys with it.";

const KEYS_EXAMPLES: &str = "\
Examples:
  lazyjoin keys issue ada ada-keys/ --role reader
  lazyjoin keys list
  lazyjoin keys revoke ada";

const WORKER_EXAMPLE: &str = "\
Example:
  export LAZYJOIN_COORDINATORS=a:7400,b:7400,c:7400 LAZYJOIN_KEYS=/etc/lazyjoin/keys
  lazyjoin worker --listen w1:7401 --data /var/lib/lazyjoin --input /srv/parquet --memory 8GiB";

/// Joins large Parquet tables on a cluster, on time even when some of its links are slow.
#[derive(Parser)]
#[command(name = "lazyjoin", version = crate::build::VERSION, after_help = EXAMPLES, max_term_width = 100)]
pub struct Args {
    #[command(subcommand)]
    pub command: Command,
    /// End stdout with one JSON object, on failure too
    #[arg(long, global = true, display_order = 100)]
    pub json: bool,
    /// Write progress and the outcome to stderr as lines of JSON, for a program to follow
    #[arg(long, global = true, display_order = 101)]
    pub events: bool,
    #[command(flatten, next_help_heading = "Cluster")]
    pub cluster: Cluster,
    #[arg(skip)]
    pub words: Vec<OsString>,
}

impl Args {
    pub fn read() -> Result<Args, clap::Error> {
        let words = arguments()?;
        // Clap's error would quote the argument.
        let discreet = |error| match crate::refuse_secrets_in(&words) {
            Err(it) => Args::command().error(clap::error::ErrorKind::InvalidValue, it.message),
            Ok(()) => error,
        };
        let matches = Args::command().try_get_matches_from(&words).map_err(discreet)?;
        let args = Args { words, ..Args::from_arg_matches(&matches)? };
        // Clap's own rule for conflicts would also refuse keys that come from the environment.
        if args.cluster.insecure && matches.value_source("keys") == Some(ValueSource::CommandLine) {
            let kind = clap::error::ErrorKind::ArgumentConflict;
            return Err(Args::command().error(kind, "pass either --keys or --insecure, not both"));
        }
        Ok(args)
    }
}

/// The process's arguments. `@FILE` in place of a command stands for a JSON array of arguments.
/// That lets a program pass text that is too long for the command line, or that its locale lacks.
fn arguments() -> Result<Vec<OsString>, clap::Error> {
    let mut arguments = Vec::from_iter(std::env::args_os());
    let path = arguments.get(1).and_then(|it| it.to_str()?.strip_prefix('@'));
    let Some(path) = path else { return Ok(arguments) };
    let parse =
        |json: String| serde_json::from_str::<Vec<String>>(&json).map_err(|it| it.to_string());
    let listed = crate::saved_text::read(path.as_ref()).and_then(parse).map_err(|error| {
        Args::command().error(clap::error::ErrorKind::Io, format!("cannot read `{path}`: {error}"))
    })?;
    arguments.splice(1..2, listed.into_iter().map(OsString::from));
    Ok(arguments)
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a small version of the nightly job, on a local cluster with a slow link
    #[command(after_help = "Example:\n  lazyjoin demo")]
    Demo {
        /// Save the page of the last join as one HTML file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Start a whole cluster on this machine, until Ctrl-C
    #[command(
        after_help = "Example:\n  lazyjoin local --workers 8 --data cluster/ --input tables/"
    )]
    Local(LocalArgs),
    /// Make a cluster's TLS credentials
    #[command(after_help = KEYGEN_EXAMPLE)]
    Keygen { dir: PathBuf },
    /// Issue, list, check and revoke keys, on a running cluster
    #[command(subcommand, after_help = KEYS_EXAMPLES)]
    Keys(KeysCommand),
    /// Run a coordinator, one of a quorum of three or five
    #[command(after_help = COORDINATOR_EXAMPLE)]
    Coordinator(CoordinatorArgs),
    /// Run a worker
    #[command(after_help = WORKER_EXAMPLE)]
    Worker {
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        worker: WorkerArgs,
    },
    /// Run a node of a cluster that lives for one job, inside Spark, Ray or Kubernetes
    #[command(subcommand, after_help = hosted::EXAMPLE)]
    Hosted(HostedCommand),
    /// Form the quorum, once
    #[command(after_help = "Example:\n  lazyjoin init --coordinators a:7400,b:7400,c:7400")]
    Init {
        /// How long to wait for the coordinators to be up
        #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_duration)]
        stall_timeout: Duration,
    },
    /// Register Parquet files that already lie under the workers' --input
    #[command(after_help = "Example:\n  lazyjoin attach scans scans/2027-01-01 --replace")]
    Attach(AttachArgs),
    /// Upload Parquet files, as two scattered copies
    #[command(after_help = "Example:\n  lazyjoin load parcels parcels/ late-arrivals.parquet")]
    Load(LoadArgs),
    /// Join two tables into a third, and wait for the commit
    #[command(after_help = JOIN_EXAMPLES)]
    Join(JoinArgs),
    /// Run a SELECT, and print its rows or make a table of them
    #[command(after_help = SQL_EXAMPLES)]
    Sql(SqlArgs),
    /// Write a table as DIR/*.parquet: all of it, or an error and no DIR
    #[command(after_help = "Example:\n  lazyjoin export enriched out/")]
    Export(ExportArgs),
    /// Show a table's first rows, without reading the rest
    #[command(
        after_help = "Example:\n  lazyjoin head enriched -n 5 --column parcel_id --column city"
    )]
    Head(HeadArgs),
    /// Write a table to stdout as an Arrow IPC stream, which readers reject if it is incomplete
    #[command(after_help = "Example:\n  lazyjoin cat enriched > enriched.arrows")]
    Cat(CatArgs),
    /// Give a table's types in Spark, and the files that may have wanted rows
    #[command(hide = true)]
    PlanRead(ReadArgs),
    /// Show the leader, the workers, running jobs, and tables short of copies
    #[command(after_help = "Example:\n  lazyjoin status --json")]
    Status,
    /// List the tables
    #[command(after_help = "Example:\n  lazyjoin tables")]
    Tables,
    /// Show a table's columns, partition columns and size
    #[command(after_help = "Example:\n  lazyjoin describe enriched")]
    Describe { table: String },
    /// List a table's files and the workers that hold them, to read them in parallel with `cat`
    #[command(after_help = "Example:\n  lazyjoin segments enriched --json")]
    Segments { table: String },
    /// List the running jobs, and the latest of those that have ended
    #[command(after_help = "Example:\n  lazyjoin jobs -n 5")]
    Jobs {
        /// How many jobs to list
        #[arg(short = 'n', long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=i64::from(LISTED_JOBS_MAX)))]
        limit: u32,
    },
    /// Show whether a job is running, committed, failed or cancelled
    #[command(after_help = "Example:\n  lazyjoin job nightly-0101 --report night.html")]
    Job {
        id: String,
        /// Also save a join's timeline, links and outcome as one HTML file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Print the one of TASK.1, TASK.2, ... that has committed or is running, or else the next
    #[command(hide = true)]
    JobIdFor { task: String },
    /// Stop a job, unless it has committed
    #[command(after_help = "Example:\n  lazyjoin cancel nightly-0101")]
    Cancel {
        id: String,
        /// Also end a job that is publishing in object storage. Its write may still land, so its
        /// outcome is then unknown until a repeat of the job finds its commit, and its files are kept
        #[arg(long)]
        force: bool,
    },
    /// Remove a table. Attached files stay where they are
    #[command(after_help = "Example:\n  lazyjoin drop enriched")]
    Drop { table: String },
    /// Have every worker check its stored files now, and repair what is missing or damaged
    #[command(after_help = "Example:\n  lazyjoin scrub")]
    Scrub,
    /// Copy a worker's files elsewhere, and then take it out of the cluster for good
    Retire(RetireArgs),
    /// Replace a coordinator by one at a new address
    ReplaceCoordinator(ReplaceArgs),
    /// Rebuild the catalog from the workers, after every coordinator has lost its disk or been rolled back
    Recover(RecoverArgs),
    /// Print a script that completes these commands in a shell
    #[command(
        after_help = "Example:\n  lazyjoin completions bash > /etc/bash_completion.d/lazyjoin"
    )]
    Completions { shell: clap_complete::Shell },
}

#[derive(clap::Args)]
pub struct LocalArgs {
    /// How many workers to start, beside three coordinators. All that --data already has start too
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(2..=1000))]
    pub workers: u16,
    /// Keep the cluster in this folder, to start it again later [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// The folder under which `attach` finds files
    #[arg(long, value_name = "DIR")]
    pub input: Option<PathBuf>,
    /// A folder in which jobs may read and write file:// tables. It can be repeated
    #[arg(long, value_name = "DIR")]
    pub shared: Vec<PathBuf>,
    /// Have the workers serve each committed table as the Delta table s3://lazyjoin/TABLE
    #[arg(long)]
    pub s3: bool,
    #[command(flatten)]
    pub resources: Resources,
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The address to listen on
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub listen: Address,
    /// The address at which others reach this node [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<Address>,
    /// This node's own folder, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Serve /healthz, /readyz and /metrics here, and from a coordinator the page too [default: off]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub http: Option<Address>,
    /// How to write the log on stderr
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LAZYJOIN_LOG_FORMAT")]
    pub log_format: LogFormat,
}

#[derive(clap::Args)]
pub struct CoordinatorArgs {
    #[command(flatten)]
    pub node: NodeArgs,
    /// Every coordinator of the quorum [default: --coordinators]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    pub peers: Vec<Address>,
    /// For benchmarks: the most changed keys that a refresh may send to every worker, or have one scan of a table hold.
    /// Small tables then go by maps, as those of 64 TB do. It gains users nothing. See journal/maps-and-lists.md
    #[arg(long, hide = true, value_name = "N")]
    pub changed_keys_max: Option<u64>,
}

#[derive(clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    pub resources: Resources,
    /// The only folder in which `attach` finds files. It is never written to
    #[arg(long, value_name = "DIR")]
    pub input: Option<PathBuf>,
    /// This worker may vanish for good at any time, as on a spot machine. It scans and joins, keeps no
    /// table, and is forgotten once it is gone
    #[arg(long)]
    pub ephemeral: bool,
    /// A folder that every worker has at this same path, such as an NFS mount, in which jobs may
    /// read and write file:// tables. It can be repeated
    #[arg(long, value_name = "DIR")]
    pub shared: Vec<PathBuf>,
    /// Two copies never share a machine [default: the advertised host]
    #[arg(long, value_name = "NAME")]
    pub machine: Option<String>,
    /// Once workers name two racks, the two copies of a new file never share one
    #[arg(long, value_name = "NAME")]
    pub rack: Option<String>,
    /// The most bandwidth that this worker's data may use in each direction, such as 400Mbit [default: no limit]
    #[arg(long, value_name = "RATE", env = "LAZYJOIN_BANDWIDTH", value_parser = parse_rate)]
    pub bandwidth: Option<u64>,
    /// After SIGTERM, how long the worker may take to hand over its part of running joins
    #[arg(long, value_name = "TIME", default_value = "25s", value_parser = parse_duration)]
    pub drain_time: Duration,
    #[command(flatten)]
    pub scrub: ScrubArgs,
    #[command(flatten)]
    pub gateway: crate::s3::GatewayArgs,
}

/// What one worker may use.
#[derive(clap::Args, Clone, Copy, Default, PartialEq)]
pub struct Resources {
    /// A worker's private memory stays within this plus 64 MiB; at least 16MiB
    /// [default: 8GiB, or less on a small or shared machine; with no cluster, half of the machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    pub memory: Option<u64>,
    /// The disk space that a worker may use for spills [default: three quarters of what is free]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub scratch: Option<u64>,
    /// A worker's threads for scanning and joining [default: its share of the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub threads: Option<u16>,
}

/// The flags that `attach`, `load` and `join` share.
#[derive(clap::Args)]
pub struct JobArgs {
    /// Replace the output if it exists, atomically
    #[arg(long)]
    pub replace: bool,
    /// Name the job. Running the same command again then attaches to it, and never repeats it
    #[arg(long, value_name = "ID")]
    pub job_id: Option<String>,
    /// A program has just made the id up, so the cluster need not remember it for good
    #[arg(long, hide = true, requires = "job_id")]
    pub generated_job_id: bool,
    /// How long to go without progress, or without a quorum, before giving up [default: 2m, or 14s
    /// if no coordinator ever answers]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub stall_timeout: Option<Duration>,
}

/// The flags of the jobs that store a table on the workers.
#[derive(clap::Args)]
pub struct CopiesArgs {
    /// Keep the two copies of each file in different racks, or only on different machines. The job
    /// waits or fails if it cannot [default: racks, if the workers name two or more]
    #[arg(long, value_name = "WHAT", value_parser = PossibleValuesParser::new(["racks", "machines"]).try_map(|name| name.parse::<FailureDomain>()))]
    pub copies_across: Option<FailureDomain>,
}

/// The flags of the jobs that read files.
#[derive(clap::Args)]
pub struct InputArgs {
    /// State that files with the marks of Iceberg, Delta or an unfinished write have exactly the rows
    /// that you mean, as those copied out of a table may
    #[arg(long)]
    plain_parquet: bool,
}

impl InputArgs {
    pub fn marks(&self) -> Marks {
        if self.plain_parquet { Marks::Ignored } else { Marks::Refused }
    }
}

#[derive(clap::Args)]
pub struct AttachArgs {
    /// The table to make
    pub table: String,
    /// A folder under the workers' --input, where equal paths on several workers are copies of one
    /// file; or a URL such as s3://BUCKET/FOLDER/. Either may be a glob
    pub subdir: String,
    /// State that every file lies on at least N workers. The attach checks that, and then does
    /// without up to N-1 workers that are down or cannot see their --input. Without this flag,
    /// every worker must answer, and every file must be found on two, unless you pass --replicate
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub min_copies: Option<u32>,
    /// Give every file that lacks a second copy one under some worker's --data, and keep it. When this
    /// replaces a replicated table, only new files are copied
    #[arg(long)]
    pub replicate: bool,
    /// State that the cluster has at least N workers, so that the attach notices one that has never started
    #[arg(long, value_name = "N")]
    pub min_workers: Option<u16>,
    /// State that these workers' --input was emptied, moved or taken away on purpose. The cluster
    /// forgets what it was before
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    pub accept_input: Vec<Address>,
    /// State that you have deleted the files that these workers no longer have, so that their managed
    /// copies go once nothing reads the replaced version, and not after seven days
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    #[arg(requires = "replicate")]
    pub accept_deletions: Vec<Address>,
    /// Go ahead without the workers that are down or cannot see their --input, even if some file
    /// may lie only with them
    #[arg(long)]
    pub allow_absent_workers: bool,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub job: JobArgs,
}

#[derive(clap::Args)]
pub struct LoadArgs {
    /// The table to make
    pub table: String,
    /// Parquet files, or folders to search for them
    #[arg(value_name = "PATH", required = true)]
    pub paths: Vec<PathBuf>,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub copies: CopiesArgs,
    #[command(flatten)]
    pub job: JobArgs,
}

#[derive(clap::Args)]
#[command(mut_arg("into", |it| it.required(true)), mut_arg("arrow", |it| it.hide(true)))]
pub struct JoinArgs {
    /// The left table, or s3://BUCKET/FOLDER/. Either one may be the larger. FOLDER@v3 is version 3 of a Delta table.
    /// An Iceberg table is the path of a *.metadata.json, or iceberg:CATALOG.NAMESPACE.TABLE, with @SNAPSHOT, @TAG or @BRANCH if wanted.
    /// Its REST catalog is configured as for pyiceberg, by ~/.pyiceberg.yaml or PYICEBERG_CATALOG__NAME__URI, __WAREHOUSE, __CREDENTIAL
    /// and __TOKEN (on a cluster, for every worker)
    ///
    /// On a cluster, list:FILE is a table whose files that JSON file lists
    pub left: String,
    /// The right table
    pub right: String,
    /// The keys, each a column or a SQL expression. Write LEFT=RIGHT for one that differs between
    /// the tables, and LEFT<=>RIGHT for one whose nulls match each other
    #[arg(long, value_name = "KEY,...", required = true, value_parser = |text: &str| lazyjoin_rows::split_keys(text).map(JoinKeys))]
    pub on: Vec<JoinKeys>,
    /// Which rows to keep, as in SQL
    #[arg(long, default_value = "inner", value_parser = PossibleValuesParser::new(JoinType::ALL.map(JoinType::name)).try_map(|name| name.parse::<JoinType>()))]
    pub how: JoinType,
    /// Join only the left rows for which this SQL expression is true
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    pub left_where: Option<String>,
    /// Join only the right rows for which this SQL expression is true
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    pub right_where: Option<String>,
    /// What to add to the names of columns that both tables have. One of the two may be empty
    #[arg(long, value_name = "LEFT,RIGHT", allow_hyphen_values = true, value_parser = parse_suffixes)]
    pub suffixes: Option<Sides<String>>,
    /// The result's columns, in order, with any suffixes. `COLUMN AS NAME` renames one, and `SQL AS NAME` computes one [default: the keys, then all others]
    #[arg(long, value_name = "COLUMN,...")]
    pub select: Vec<String>,
    /// One item of --select, which is never cut at a comma. Repeat it for each column
    #[arg(long, value_name = "COLUMN", conflicts_with = "select")]
    pub select_item: Vec<String>,
    #[command(flatten)]
    pub run: RunArgs,
}

#[derive(clap::Args)]
pub struct SqlArgs {
    /// One SELECT, INSERT, DELETE, UPDATE or MERGE, in DuckDB's dialect. With no --into, a SELECT prints its rows
    #[arg(required_unless_present = "file", conflicts_with = "file")]
    pub statement: Option<String>,
    /// Read the statement from this file
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// Where a table is: anything that `join` takes. Without this, its name is that of a cluster's table,
    /// or with no cluster, of a folder here. It can be repeated
    #[arg(long, value_name = "NAME=LOCATION", value_parser = parse_table)]
    pub table: Vec<(String, String)>,
    /// Tables that take less memory than this are sent whole to every worker, and joined with no shuffle
    /// [default: what the smallest worker has room for; with one worker, at most 1GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub lookup_size: Option<u64>,
    #[command(flatten)]
    pub run: RunArgs,
}

/// The flags that `join` and `sql` share.
#[derive(clap::Args)]
pub struct RunArgs {
    /// The table to make, or s3://BUCKET/FOLDER/ for a Delta table there
    #[arg(long, value_name = "TABLE")]
    pub into: Option<String>,
    /// For `sql` with no --into: write the rows as an Arrow stream, and not as text
    #[arg(long, conflicts_with_all = ["into", "dry_run"])]
    pub arrow: bool,
    /// For `sql` that reads the table of --into: fail unless it reads this version
    #[arg(long, value_name = "VERSION", hide = true, requires = "replace")]
    pub replaces_version: Option<String>,
    /// `all` adds BYTE_STREAM_SPLIT, which makes floats smaller, but which Spark cannot read by default
    #[arg(long, default_value = "portable", value_parser = PossibleValuesParser::new(Encodings::ALL.map(Encodings::name)).try_map(|name| name.parse::<Encodings>()))]
    pub encodings: Encodings,
    /// Give the table the rows that --replace would, joining only what has changed since the last refresh
    #[arg(long, conflicts_with_all = ["append", "replace_partitions", "layout"])]
    pub refresh: bool,
    /// With --refresh on a cluster, read a kept file back only if its holder has not read it within so long
    #[arg(long, value_name = "TIME", value_parser = parse_duration, requires = "refresh")]
    pub trust_reads_within: Option<Duration>,
    /// Check the join, and print its plan, sizes and expected time. Nothing is run or published
    #[arg(long)]
    pub dry_run: bool,
    /// How work is shared out. Only `lazy` follows the links' rates for the whole job
    #[arg(long, default_value = "lazy", value_parser = PossibleValuesParser::new(Policy::ALL.map(Policy::name)).try_map(|name| name.parse::<Policy>()))]
    pub placement: Policy,
    /// On a cluster, a join holds back those of a lower priority
    #[arg(long, default_value = "normal", value_parser = PossibleValuesParser::new(Priority::ALL.map(Priority::name)).try_map(|name| name.parse::<Priority>()))]
    pub priority: Priority,
    /// When it should commit: 2h, 06:00 or 2027-01-01T06:00:00Z. The earlier goes first; a miss only warns
    #[arg(long, value_name = "WHEN", value_parser = parse_deadline)]
    pub deadline: Option<Timestamp>,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub copies: CopiesArgs,
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten, next_help_heading = "A table of files")]
    pub write: WriteArgs,
    /// Vouch that no other program commits to the table while this join runs. It takes this to write a Delta or
    /// Iceberg table where such a program could erase or hide a commit
    #[arg(long)]
    pub sole_writer: bool,
    /// For a host: remember where the result is cut into segments
    #[arg(long, hide = true, conflicts_with = "refresh")]
    pub keep_cuts: bool,
    /// For a host: make each segment of this version again, in one or more pieces
    #[arg(long, hide = true, value_name = "VERSION", conflicts_with_all = ["refresh", "keep_cuts"], value_parser = |it: &str| u64::from_str_radix(it, 16).map(JobId))]
    pub cut_like: Option<JobId>,
    #[command(flatten, next_help_heading = "Checks before publishing")]
    pub checks: CheckArgs,
    #[command(flatten, next_help_heading = "With no cluster")]
    pub resources: Resources,
}

/// The pairs of one `--on`.
#[derive(Clone)]
pub struct JoinKeys(Vec<lazyjoin_model::KeyPair>);

impl JoinArgs {
    pub fn spec(&self) -> JoinSpec {
        let listed = self.select.iter().flat_map(|list| lazyjoin_rows::split_items(list));
        JoinSpec {
            on: self.on.iter().flat_map(|keys| keys.0.clone()).collect(),
            how: self.how,
            predicates: Sides { left: self.left_where.clone(), right: self.right_where.clone() },
            suffixes: self.suffixes.clone().unwrap_or_default(),
            select: listed.chain(self.select_item.iter().cloned()).collect(),
            encodings: self.run.encodings,
            steps: Box::default(),
        }
    }

    pub fn request(&self) -> JoinRequest {
        self.run.request(Sides { left: self.left.clone(), right: self.right.clone() }, self.spec())
    }
}

impl RunArgs {
    pub fn request(&self, tables: Sides<String>, spec: JoinSpec) -> JoinRequest {
        let spec = JoinSpec { encodings: self.encodings, ..spec };
        let mut join = JoinRequest::new(tables, spec, self.placement);
        join.query.checks = self.checks.checks();
        join
    }
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The table to read
    pub table: String,
    /// A folder that does not exist yet
    pub dir: PathBuf,
    #[command(flatten)]
    pub stall_timeout: ReadStallTimeout,
}

fn parse_table(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=') {
        Some((name, location)) if !name.is_empty() && !location.is_empty() => {
            Ok((name.into(), location.into()))
        }
        _ => Err("give a name and a location, such as scans=s3://lake/scans/"),
    }
}

fn parse_suffixes(text: &str) -> Result<Sides<String>, &'static str> {
    match text.split(',').map(str::trim).collect::<Vec<_>>()[..] {
        [left, right] if left != right => Ok(Sides { left: left.into(), right: right.into() }),
        _ => Err("give two different suffixes, such as _scan,_parcel or ,_right"),
    }
}
