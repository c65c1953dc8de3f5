//! The figures of one join, each as `docs/testbed.md` defines it.

use lazyjoin_testbed::network::Direction;
use lazyjoin_testbed::{Reference, Usage};
use serde::Serialize;

use crate::night::Yardstick;
use crate::plan::Blow;
use crate::trial::{Engine, Observed, Trial};

/// The run that a night is compared with.
#[derive(Clone, Copy, Debug)]
pub struct Calm {
    pub seconds: f64,
    pub link_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub seconds: f64,
    /// For a peer, which keeps one copy: with a second sent at the line rate that the night ends with.
    pub seconds_with_copy: Option<f64>,
    pub limit_seconds: f64,
    pub over_limit: f64,
    pub over_calm: f64,
    pub over_ideal: f64,
    pub input_bytes: u64,
    pub reference: Reference,
    pub result_bytes: Option<u64>,
    /// Into all workers.
    pub link_bytes: u64,
    pub link_bytes_over_calm: Option<f64>,
    pub tenant_bytes: u64,
    pub coordinator_link_bytes: u64,
    pub workers: Usage,
    pub coordinators: Usage,
    pub memory_bound_bytes: u64,
    pub cpu_seconds: f64,
    pub cpu_over_duckdb: f64,
    pub disk_operations: Option<u64>,
    pub load_average: Option<f64>,
    pub checked: bool,
    pub blows: Vec<Blow>,
    pub engine: String,
}

const MEMORY_ALLOWANCE_BYTES: u64 = 64 << 20;
/// A result with this many times the input's rows is "far larger", and may be limited by CPU.
const FAR_LARGER: u64 = 2;

impl Figures {
    /// Without `calm`, this join is the calm one.
    pub fn new(trial: &Trial, observed: &Observed, calm: Option<Calm>) -> Self {
        let Observed { seconds, workers, coordinators, .. } = *observed;
        let (data, reference) = (&trial.stock.data, trial.stock.reference);
        let link_bytes = observed.timeline.bytes(Direction::In).iter().sum::<f64>() as u64;
        let calm = calm.unwrap_or(Calm { seconds, link_bytes: Some(link_bytes) });

        let capacity = observed.plan.capacity(seconds);
        let mut limit_seconds = (data.bytes() + reference.bytes) as f64
            / (capacity * trial.size.rate.bytes_per_second());
        if reference.rows > FAR_LARGER * (data.left.rows() + data.right.rows()) {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let cores = cores.min(trial.size.workers * trial.size.threads);
            limit_seconds = limit_seconds.max(reference.cpu_seconds / cores as f64);
        }
        let ideal_seconds = calm.seconds * trial.size.workers as f64 / capacity;
        let cpu_seconds = workers.cpu_seconds + coordinators.cpu_seconds;
        let last_rates = |way| observed.plan.rates(way, seconds).iter().sum::<f64>();
        let last_bytes_per_second = last_rates(Direction::In).min(last_rates(Direction::Out))
            * trial.size.rate.bytes_per_second();
        let copy_seconds =
            observed.result_bytes.unwrap_or(reference.bytes) as f64 / last_bytes_per_second;
        Self {
            seconds,
            seconds_with_copy: matches!(trial.engine, Engine::Spark(_))
                .then_some(seconds + copy_seconds),
            limit_seconds,
            over_limit: seconds / limit_seconds,
            over_calm: seconds / calm.seconds,
            over_ideal: seconds / ideal_seconds,
            input_bytes: data.bytes(),
            reference,
            result_bytes: observed.result_bytes,
            link_bytes,
            link_bytes_over_calm: calm.link_bytes.map(|calm| link_bytes as f64 / calm as f64),
            tenant_bytes: observed.timeline.tenant_bytes(),
            coordinator_link_bytes: observed.coordinator_link_bytes,
            workers,
            coordinators,
            memory_bound_bytes: trial.size.memory.0 + MEMORY_ALLOWANCE_BYTES,
            cpu_seconds,
            cpu_over_duckdb: cpu_seconds / reference.cpu_seconds,
            disk_operations: observed.disk_operations,
            load_average: observed.load_average,
            checked: trial.stock.expected.is_some(),
            blows: observed.plan.blows.clone(),
            engine: observed.engine.clone(),
        }
    }

    pub fn over(&self, yardstick: Yardstick) -> f64 {
        match yardstick {
            Yardstick::Limit => self.over_limit,
            Yardstick::Calm => self.over_calm,
            Yardstick::Ideal => self.over_ideal,
        }
    }
}
