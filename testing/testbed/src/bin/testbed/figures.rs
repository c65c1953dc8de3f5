//! The figures of one join, each as `docs/development/testbed.md` defines it.

use lazyjoin_scenarios::{PlannedFault, Yardstick};
use lazyjoin_testbed::Reference;
use lazyjoin_testbed::network::Direction;
use serde::Serialize;

use crate::timed_join::{Engine, Measured, Observed, TimedJoin};

/// The figures of the calm run, which a scenario's runs are compared with.
#[derive(Clone, Copy, Debug)]
pub struct Calm {
    pub seconds: f64,
    /// `None` if the calm time was given with `--calm-seconds`, and not measured.
    pub link_bytes: Option<u64>,
}

/// The names of these fields are those of `--record`'s JSON, which scripts read.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    #[serde(flatten)]
    pub measured: Measured,
    /// For Spark on a disk, where it writes one copy of its result: its time plus that of sending a second copy at the links' final rate.
    pub seconds_with_copy: Option<f64>,
    /// The time that the links need to carry the input and the reference result once each.
    pub limit_seconds: f64,
    pub over_limit: f64,
    pub over_calm: f64,
    pub over_ideal: f64,
    pub over_last_copy: Option<f64>,
    pub input_bytes: u64,
    pub reference: Reference,
    /// The bytes that all workers received together.
    pub link_bytes: u64,
    pub link_bytes_over_calm: Option<f64>,
    /// The bytes of other tenants' traffic that the workers' links received.
    pub tenant_bytes: u64,
    /// The peak memory that a worker promises not to exceed.
    pub memory_bound_bytes: u64,
    pub cpu_seconds: f64,
    pub cpu_over_duckdb: f64,
    /// Whether the result was compared with DuckDB's. A wrong result has no figures at all.
    pub checked: bool,
    /// Run records have always called these `blows`.
    #[serde(rename = "blows")]
    pub faults: Vec<PlannedFault>,
}

/// A worker may use this much beyond its `--memory`.
const MEMORY_ALLOWANCE_BYTES: u64 = 64 << 20;
/// If the result has more than this many times the input's rows, the processors may set the limit in place of the links.
const CPU_BOUND_ROWS_RATIO: u64 = 2;

impl Figures {
    /// If `calm` is `None`, this join is the calm run, and is compared with itself.
    pub fn new(join: &TimedJoin, observed: &Observed, calm: Option<Calm>) -> Self {
        let Measured { seconds, workers, coordinators, result_bytes, .. } = observed.measured;
        let (data, reference) = (&join.test_data.data, join.test_data.reference);
        let link_bytes = observed.timeline.bytes(Direction::In).iter().sum::<f64>() as u64;
        let calm = calm.unwrap_or(Calm { seconds, link_bytes: Some(link_bytes) });

        let capacity = observed.plan.capacity(seconds);
        let mut limit_seconds = (data.bytes() + reference.bytes) as f64
            / (capacity * join.size.rate.bytes_per_second());
        if reference.rows > CPU_BOUND_ROWS_RATIO * (data.left.rows() + data.right.rows()) {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let cores = cores.min(join.size.workers * join.size.threads);
            limit_seconds = limit_seconds.max(reference.cpu_seconds / cores as f64);
        }
        let ideal_seconds = calm.seconds * join.size.workers as f64 / capacity;
        let cpu_seconds = workers.cpu_seconds + coordinators.cpu_seconds;
        let last_rates = |way| observed.plan.rates(way, seconds).iter().sum::<f64>();
        let last_bytes_per_second = last_rates(Direction::In).min(last_rates(Direction::Out))
            * join.size.rate.bytes_per_second();
        let copy_seconds = result_bytes.unwrap_or(reference.bytes) as f64 / last_bytes_per_second;
        Self {
            measured: observed.measured.clone(),
            seconds_with_copy: (matches!(join.engine, Engine::Spark(_))
                && !join.scenario.setup.in_s3)
                .then_some(seconds + copy_seconds),
            limit_seconds,
            over_limit: seconds / limit_seconds,
            over_calm: seconds / calm.seconds,
            over_ideal: seconds / ideal_seconds,
            over_last_copy: observed.measured.last_copy_seconds.map(|last| seconds / last),
            input_bytes: data.bytes(),
            reference,
            link_bytes,
            link_bytes_over_calm: calm.link_bytes.map(|calm| link_bytes as f64 / calm as f64),
            tenant_bytes: observed.timeline.tenant_bytes(),
            memory_bound_bytes: join.size.memory.0 + MEMORY_ALLOWANCE_BYTES,
            cpu_seconds,
            cpu_over_duckdb: cpu_seconds / reference.cpu_seconds,
            checked: join.test_data.expected.is_some(),
            faults: observed.plan.faults.clone(),
        }
    }

    /// The join's time divided by the yardstick.
    pub fn over(&self, yardstick: Yardstick) -> f64 {
        match yardstick {
            Yardstick::Limit => self.over_limit,
            Yardstick::Calm => self.over_calm,
            Yardstick::Ideal => self.over_ideal,
            Yardstick::LastCopy => self.over_last_copy.unwrap_or(f64::INFINITY),
            Yardstick::Second => self.measured.seconds,
        }
    }
}
