//! The tables, the machines and the costs that stand-ins are modelled with.
//!
//! The defaults are the target: 64 TB on 400 workers, at the costs of the runs at full speed.

use std::time::Duration;

use lazyjoin_budget::Budget;
use lazyjoin_model::{
    AttachOptions, FailureDomain, FileStats, GIB, JobRequest, JoinRequest, JoinSpec, JoinType, MIB,
    Policy, Side, Sides, Site, Tenure, Work,
};
use lazyjoin_protocol::session::DescribedFile;
use lazyjoin_scenarios::Setup;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use super::object_storage::BUCKET;
use crate::data::{self, KEY};
use crate::scenario::AMPLE_STALL_TIMEOUT;

/// Scans are on the left and parcels on the right.
pub const BIG: Side = Side::Left;
pub const TABLES: Sides<&str> = Sides { left: "scans", right: "parcels" };
pub const ROW_BYTES: Sides<f64> = Sides { left: 40.0, right: 70.0 };
const TABLE_PARTS: Sides<f64> = Sides { left: 15.0 / 16.0, right: 1.0 / 16.0 };
const ROW_GROUP_ROWS: u64 = 122_880;

/// How the CPU time of a join divides among its stages. The scan's part was measured at the cold size.
pub const SCAN_PART: f64 = 0.25;
pub const MERGE_PART: f64 = 0.3;
pub const JOIN_PART: f64 = 0.45;
/// Over the input's Parquet bytes.
pub const RUN_RATIO: f64 = 1.08;
pub const BLOCK_RATIO: f64 = 0.71;
/// What a block takes besides its rows, unless it is so small that its rows take less.
pub const BLOCK_OVERHEAD_BYTES: f64 = 600.0;
/// The part of a link's rate that is left after headers, acknowledgements and TCP's pauses.
const LINK_PART: f64 = 0.94;
/// How many operations a worker keeps under way on its disk.
const DISK_QUEUE_DEPTH: f64 = 8.0;
const LARGE_OPERATION_BYTES: f64 = 1e6;
const SCRATCH_BYTES: u64 = 1000 * GIB;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Setting {
    #[arg(long, default_value_t = 400)]
    pub workers: usize,
    /// Workers in each rack [default: 40 if that makes ten racks, or else no racks]. With 0, no worker names a rack
    #[arg(long)]
    pub rack_workers: Option<usize>,
    /// The summed links of a rack's workers, over that rack's uplink
    #[arg(long, default_value_t = 1.0)]
    pub oversubscription: f64,
    /// `racks` or `machines`
    #[arg(long)]
    pub copies_across: Option<FailureDomain>,
    /// Keep the input and the result in S3, which is reached over the workers' links
    #[arg(long)]
    pub s3: bool,
    /// Make all workers but so many ephemeral
    #[arg(long)]
    pub stable_workers: Option<usize>,
    /// Both tables together
    #[arg(long, default_value_t = 64_000.0)]
    pub gigabytes: f64,
    /// The mean size of a file. The largest is eight times the smallest
    #[arg(long, default_value_t = 512.0)]
    pub file_megabytes: f64,
    /// Of each input file
    #[arg(long, default_value_t = 2)]
    pub copies: usize,
    #[arg(long, value_enum, default_value_t = Keys::Zipf)]
    pub keys: Keys,
    #[arg(long, default_value_t = JoinType::Inner)]
    pub how: JoinType,
    #[arg(long, default_value_t = Policy::Lazy)]
    pub policy: Policy,
    #[arg(long, default_value_t = 1000.0)]
    pub mbit: f64,
    #[arg(long, default_value_t = 8192)]
    pub memory_mib: u64,
    /// Of each worker, which has a thread for each, and at least two
    #[arg(long, default_value_t = 8.0)]
    pub cores: f64,
    /// For each GB of input, over all stages
    #[arg(long, default_value_t = 70.0)]
    pub cpu_seconds: f64,
    /// The slowest worker's processors take this many times as long as the fastest's
    #[arg(long, default_value_t = 1.0)]
    pub unevenness: f64,
    /// The part of the processors' time that hosts take for their other tenants, on average
    #[arg(long, default_value_t = 0.0)]
    pub stolen: f64,
    /// How long the first packet between two workers takes, on average
    #[arg(long, default_value_t = 0.0)]
    pub first_packet_millis: f64,
    /// What each worker's disk reads or writes in a second. Nothing is taken to stay in the page cache
    #[arg(long, default_value_t = 2000.0)]
    pub disk_megabytes: f64,
    /// The operations that each disk does in a second
    #[arg(long, default_value_t = 100_000.0)]
    pub disk_operations: f64,
    /// How long one operation takes on an idle disk
    #[arg(long, default_value_t = 0.1)]
    pub disk_latency_millis: f64,
    /// The size of a read from a run. All other reads and writes are of a MB
    #[arg(long, default_value_t = 1000.0)]
    pub run_read_kilobytes: f64,
    /// The input's decoded bytes over its Parquet bytes
    #[arg(long, default_value_t = 4.0)]
    pub decoded_ratio: f64,
    /// The result's bytes over the input's
    #[arg(long, default_value_t = 0.95)]
    pub result_ratio: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Keys {
    Zipf,
    Uniform,
}

/// The files of one worker's `--input`.
pub type Input = Vec<DescribedFile>;

impl Setting {
    /// The defaults, changed by these command line arguments.
    pub fn parse(arguments: &str) -> Result<Setting, clap::Error> {
        let command = <Setting as clap::Args>::augment_args(clap::Command::new("setting"));
        let command = command.no_binary_name(true).args_override_self(true);
        let matches = command.try_get_matches_from(arguments.split_whitespace())?;
        clap::FromArgMatches::from_arg_matches(&matches)
    }

    /// With the racks and the place of the tables that a scenario asks for, and its disks if it scales
    /// them to the links. Sizes stay as they are.
    pub fn with(self, setup: &Setup) -> Setting {
        let rack_workers = setup.racks.map(|racks| self.workers.div_ceil(racks.count));
        Setting {
            rack_workers: self.rack_workers.or(self.workers_per_rack()).or(rack_workers),
            oversubscription: setup.racks.map_or(self.oversubscription, |racks| 1.0 / racks.uplink),
            copies_across: self
                .copies_across
                .or(setup.copies_across_machines.then_some(FailureDomain::Machines)),
            s3: self.s3 || setup.in_s3,
            stable_workers: self.stable_workers.or(setup.stable_workers),
            disk_megabytes: setup
                .disk_over_link
                .map_or(self.disk_megabytes, |ratio| ratio * self.mbit / 8.0),
            ..self
        }
    }

    /// With links, processors and disks this many times as fast.
    pub(super) fn hastened(self, speed: f64) -> Setting {
        Setting {
            mbit: self.mbit * speed,
            cpu_seconds: self.cpu_seconds / speed,
            disk_megabytes: self.disk_megabytes * speed,
            disk_operations: self.disk_operations * speed,
            disk_latency_millis: self.disk_latency_millis / speed,
            ..self
        }
    }

    pub(super) fn table_bytes(&self) -> Sides<f64> {
        TABLE_PARTS.map(|part| part * self.gigabytes * 1e9)
    }

    pub(super) fn link_bytes_per_second(&self) -> f64 {
        self.mbit * 1e6 / 8.0 * LINK_PART
    }

    pub(super) fn cpu_seconds_for(&self, input_bytes: f64, stage_part: f64) -> f64 {
        input_bytes / 1e9 * self.cpu_seconds * stage_part
    }

    /// How long a disk takes to read or write so many bytes in large pieces.
    pub(super) fn disk_seconds_for(&self, bytes: f64) -> f64 {
        self.disk_seconds_in_pieces(bytes, LARGE_OPERATION_BYTES)
    }

    /// How long it takes to read the runs that hold so many bytes of the input.
    pub(super) fn disk_seconds_for_runs(&self, input_bytes: f64) -> f64 {
        self.disk_seconds_in_pieces(input_bytes * RUN_RATIO, self.run_read_kilobytes * 1e3)
    }

    fn disk_seconds_in_pieces(&self, bytes: f64, piece_bytes: f64) -> f64 {
        let operations =
            self.disk_operations.min(DISK_QUEUE_DEPTH * 1e3 / self.disk_latency_millis);
        bytes / (self.disk_megabytes * 1e6).min(operations * piece_bytes)
    }

    pub fn budget(&self) -> Budget {
        Budget::new(self.memory_mib * MIB, SCRATCH_BYTES, (self.cores as usize).max(2))
    }

    /// The input and the result, once each, over all links at their full rate.
    pub fn limit(&self) -> Duration {
        let bits = self.gigabytes * 8e9 * (1.0 + self.result_ratio);
        Duration::from_secs_f64(bits / (self.mbit * 1e6 * self.workers as f64))
    }

    pub(super) fn workers_per_rack(&self) -> Option<usize> {
        self.rack_workers.or((self.workers >= 400).then_some(40)).filter(|&workers| workers > 0)
    }

    pub(super) fn rack_of(&self, worker: usize) -> Option<usize> {
        self.workers_per_rack().map(|workers| worker / workers)
    }

    pub(super) fn site(&self, worker: usize) -> Site {
        let rack = self.rack_of(worker).map(|rack| format!("rack-{rack}"));
        let is_stable = self.stable_workers.is_none_or(|count| worker < count);
        let tenure = if is_stable { Tenure::Stable } else { Tenure::Ephemeral };
        Site { machine: format!("machine-{worker}"), rack, tenure }
    }

    /// Each worker has the first copy of as many files as any other. Further copies are scattered
    /// over the other racks.
    pub(super) fn scatter(&self, random: &mut StdRng) -> Vec<Input> {
        let mut inputs = vec![Input::new(); self.workers];
        let mut turn = 0;
        for side in Side::BOTH {
            let bytes = self.table_bytes()[side];
            let count = (bytes / 1e6 / self.file_megabytes).ceil() as usize;
            let weights = Vec::from_iter((0..count).map(|_| 8_f64.powf(random.random())));
            let weight_total: f64 = weights.iter().sum();
            for (number, weight) in weights.into_iter().enumerate() {
                let bytes = bytes * weight / weight_total;
                let rows = (bytes / ROW_BYTES[side]) as u64;
                let parts_max = rows.div_ceil(ROW_GROUP_ROWS).max(1) as u32;
                let stats = data::stats(bytes as u64, random.random());
                let stats = FileStats {
                    rows,
                    parts_max,
                    decoded_bytes: (bytes.floor() * self.decoded_ratio) as u64,
                    ..stats
                };
                let path = format!("{}/2026-03-01/part-{number:06}.parquet", TABLES[side]);
                let first = turn % self.workers;
                let rack = self.workers_per_rack().filter(|&it| it < self.workers).unwrap_or(1);
                let rack_end = self.workers.min((first / rack + 1) * rack);
                let outside = self.workers - (rack_end - first / rack * rack);
                let others = sample(random, outside, self.copies - 1).into_iter();
                for holder in others.map(|other| (rack_end + other) % self.workers).chain([first]) {
                    inputs[holder].push(DescribedFile {
                        path: path.clone(),
                        stats,
                        schema_index: 0,
                        state: None,
                    });
                }
                turn += 1;
            }
        }
        inputs
    }

    /// Two attaches and then the join, each of which replaces the table of the scenario before.
    pub(super) fn jobs(&self, scenario: usize) -> [JobRequest; 3] {
        let place = |table: &str| if self.s3 { format!("{BUCKET}/{table}") } else { table.into() };
        let request = |name: &str, into: String, work| JobRequest {
            is_sole_writer: false,
            refresh: false,
            priority: Default::default(),
            cuts: Default::default(),
            is_name_generated: false,
            token: None,
            input_versions: Default::default(),
            statement_tables: Vec::new(),
            binding: None,
            trusts_reads_within: None,
            name: format!("{name}-{scenario}"),
            into,
            replace: true,
            stall_timeout: AMPLE_STALL_TIMEOUT,
            deadline: None,
            copies_across: self.copies_across,
            write: Default::default(),
            work,
        };
        let min_copies = (self.copies == 1).then_some(1);
        let attach = |table: &str| {
            let options = AttachOptions { min_copies, ..AttachOptions::default() };
            request(table, table.into(), Work::Attach { folder: place(table), options })
        };
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], self.how);
        let join = JoinRequest::new(TABLES.map(|&it| it.into()), spec, self.policy);
        [
            attach(TABLES.left),
            attach(TABLES.right),
            request("result", place("result"), Work::Join(join)),
        ]
    }
}
