//! The tables, the machines and the costs that stand-ins are modelled with.
//!
//! The defaults are the target: 64 TB on 400 workers, at the costs of the runs at full speed.

use std::time::Duration;

use lazyjoin_model::{
    FileFacts, GIB, How, JobRequest, JoinRequest, JoinSpec, MIB, Policy, Side, Sides, Site, Work,
};
use lazyjoin_worker::Budget;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::data::{self, KEY};
use crate::scenario::AMPLE_PATIENCE;

/// Scans are on the left and parcels on the right.
pub const BIG: Side = Side::Left;
pub const TABLES: Sides<&str> = Sides { left: "scans", right: "parcels" };
pub const ROW_BYTES: Sides<f64> = Sides { left: 40.0, right: 70.0 };
const TABLE_PARTS: Sides<f64> = Sides { left: 15.0 / 16.0, right: 1.0 / 16.0 };
const ROW_GROUP_ROWS: u64 = 122_880;

/// How the CPU time of a join divides among its stages.
pub const SCAN_PART: f64 = 0.45;
pub const MERGE_PART: f64 = 0.2;
pub const JOIN_PART: f64 = 0.35;
/// Over the input's Parquet bytes.
pub const RUN_RATIO: f64 = 1.32;
pub const BLOCK_RATIO: f64 = 0.71;
/// What a block takes besides its rows, unless it is so small that its rows take less.
pub const BLOCK_OVERHEAD_BYTES: f64 = 600.0;
/// The part of a link's rate that is left after headers, acknowledgements and TCP's pauses.
const LINK_PART: f64 = 0.94;
const SCRATCH_BYTES: u64 = 1000 * GIB;
const WORKERS_PER_RACK: usize = 20;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Setting {
    #[arg(long, default_value_t = 400)]
    pub workers: usize,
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
    #[arg(long, default_value_t = How::Inner)]
    pub how: How,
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
pub type Input = Vec<(String, FileFacts, u32)>;

impl Setting {
    /// The defaults, changed by these command line arguments.
    pub fn parse(arguments: &str) -> Result<Setting, clap::Error> {
        let command = <Setting as clap::Args>::augment_args(clap::Command::new("setting"));
        let command = command.no_binary_name(true).args_override_self(true);
        let matches = command.try_get_matches_from(arguments.split_whitespace())?;
        clap::FromArgMatches::from_arg_matches(&matches)
    }

    /// With links and processors this many times as fast.
    pub(super) fn hastened(self, speed: f64) -> Setting {
        Setting { mbit: self.mbit * speed, cpu_seconds: self.cpu_seconds / speed, ..self }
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

    pub(super) fn budget(&self) -> Budget {
        Budget::new(self.memory_mib * MIB, SCRATCH_BYTES, (self.cores as usize).max(2))
    }

    /// The input and the result, once each, over all links at their full rate.
    pub fn limit(&self) -> Duration {
        let bits = self.gigabytes * 8e9 * (1.0 + self.result_ratio);
        Duration::from_secs_f64(bits / (self.mbit * 1e6 * self.workers as f64))
    }

    pub(super) fn site(&self, worker: usize) -> Site {
        let has_racks = self.workers >= 10 * WORKERS_PER_RACK;
        let rack = has_racks.then(|| format!("rack-{}", worker / WORKERS_PER_RACK));
        Site { machine: format!("machine-{worker}"), rack }
    }

    /// Each worker has the first copy of as many files as any other. Further copies are scattered.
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
                let facts = data::facts(bytes as u64, random.random());
                let facts = FileFacts { rows, parts_max, ..facts };
                let path = format!("{}/2026-03-01/part-{number:06}.parquet", TABLES[side]);
                let others = sample(random, self.workers - 1, self.copies - 1).into_iter();
                for step in others.map(|other| other + 1).chain([0]) {
                    inputs[(turn + step) % self.workers].push((path.clone(), facts, 0));
                }
                turn += 1;
            }
        }
        inputs
    }

    /// Two attaches and then the join, each of which replaces the table of the night before.
    pub(super) fn jobs(&self, night: usize) -> [JobRequest; 3] {
        let request = |into: &str, work| JobRequest {
            name: format!("{into}-{night}"),
            into: into.into(),
            replace: true,
            patience: AMPLE_PATIENCE,
            deadline: None,
            work,
        };
        let attach = |table: &str| {
            request(table, Work::Attach { folder: table.into(), allows_absent: false })
        };
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], self.how);
        let join = JoinRequest { tables: TABLES.map(|&it| it.into()), spec, policy: self.policy };
        [attach(TABLES.left), attach(TABLES.right), request("result", Work::Join(join))]
    }
}
