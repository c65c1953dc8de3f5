//! The format of the files in `definitions/`.
//!
//! Times are fractions of the calm run, which is the same join with no events. Rates are fractions of a healthy worker's.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use include_dir::{Dir, include_dir};
pub use lazyjoin_sandbox::network::{Direction, Protocol};
use rand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// These are compiled in, so that a rig's binary still works when it is copied to another machine.
static DEFINITIONS: Dir = include_dir!("$CARGO_MANIFEST_DIR/definitions");

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The name of its file, without the folder and the extension.
    #[serde(skip)]
    pub name: String,
    /// One sentence that is printed with each run.
    pub about: String,
    pub bar: Bar,
    /// Names the scenario whose run counts as the calm one, if that is not the default of [`Scenario::baseline`].
    baseline: Option<String>,
    #[serde(default)]
    pub setup: Setup,
    #[serde(default)]
    pub events: Vec<Event>,
}

/// The target for the median run: its time may be `at_most` times the yardstick `over`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bar {
    pub over: Yardstick,
    pub at_most: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Yardstick {
    /// The time that the links need to carry the input and the result once each.
    Limit,
    /// The time of [`Scenario::baseline`].
    Calm,
    /// The calm time, stretched by the share of the links' capacity that the events take away.
    Ideal,
    /// The time until the last of the result's files was written to a worker's disk.
    LastCopy,
    /// One second, for a join that is bound by latency.
    Second,
}

/// How the cluster and its input differ from the usual ones, before any event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setup {
    /// How many workers hold each input file.
    pub copies: usize,
    /// Multiplies each worker's input.
    pub input_times: f64,
    /// Multiplies the number of input files.
    pub files_times: f64,
    /// Multiplies each worker's `--memory`.
    pub memory_times: f64,
    /// Without racks, the network is flat. With them, the copies of an input file are in different racks.
    pub racks: Option<Racks>,
    /// Whether the join runs with `--copies-across machines`, so that both copies of its result may share a rack.
    pub copies_across_machines: bool,
    /// Whether the input and the result are in an S3 server, which the workers reach over their own links.
    pub in_s3: bool,
    /// Whether that server has S3's latency, faults and request rates, of which each worker gets a 400th. Only the testbed obeys it.
    pub realistic_store: bool,
    /// With this, all workers but so many are `--ephemeral`, and only those are victims. Only the testbed obeys it.
    pub stable_workers: Option<usize>,
    /// Whether the input is the first night of the month, with its 60 folders of days. Only the testbed obeys it.
    pub month: bool,
    /// Whether the month's join runs with `--partition-by day`.
    pub partitioned_by_day: bool,
    /// Whether the month's first night is refreshed beforehand, so that the timed join is the refresh of the next.
    pub refreshed: bool,
    /// The speed of every worker's disk. Without this or `disk_over_link`, the disks are not limited.
    pub disk: Option<DiskSpeed>,
    /// The bytes that a disk reads and writes in a second, over those that a healthy link carries one way.
    /// The sizing guide's 400 MB/s each way for each Gbit/s come to 6.4. Operations are not limited.
    pub disk_over_link: Option<f64>,
    /// Only the testbed obeys this.
    pub rivals: Option<Rivals>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Racks {
    pub count: usize,
    /// The rate of a rack's uplink each way, as a fraction of the sum of its workers' link rates.
    pub uplink: f64,
}

/// Other joins, each of the usual size, that run when the timed one is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rivals {
    pub count: usize,
    /// How far the first of them has got by then.
    pub done: f64,
    pub low_priority: bool,
}

/// Reads and writes share both limits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskSpeed {
    pub operations_per_second: f64,
    pub bytes_per_second: f64,
    /// The least time that a call takes. Calls from different threads overlap.
    pub latency_seconds: f64,
}

/// One fault, with how many workers it hits and when.
///
/// No two events of a scenario have a victim in common, as long as there are enough workers.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    #[serde(rename = "do")]
    pub fault: Fault,
    #[serde(default)]
    pub workers: Victims,
    #[serde(default)]
    pub at: Draw,
    /// Without this, the fault lasts to the end. A crash and a shared uplink always do.
    pub lasts: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Fault {
    /// Each victim's link runs at a rate that is drawn for it.
    Slow { direction: Direction, rate: Draw },
    /// Other tenants' traffic `takes` this share of each victim's link, both ways.
    Tenants { protocol: Protocol, takes: f64 },
    /// The victims share one uplink, whose rate is this fraction of the sum of their links' rates.
    ShareUplink { rate: f64 },
    /// Each victim's disk has this fraction of the operations and bytes a second that [`Setup::disk_speed`] gives it.
    SlowDisk { rate: f64 },
    /// Each victim has this fraction of its processors.
    SlowCpu { rate: f64 },
    /// The process is killed and its disk is deleted. Victims are drawn so that each input file keeps a copy.
    Crash,
    /// Like `Crash`, but the machine also stops answering, so its peers' connections are not reset.
    Vanish,
    /// Like `Crash`, and so many seconds later a new worker starts for each victim, at a new address.
    Replace { after_seconds: f64 },
    /// The process is frozen, as by SIGSTOP.
    Pause,
    /// The leading coordinator is killed. No worker is a victim.
    KillLeader,
}

/// How many workers an event hits.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Victims {
    /// This share of all workers, rounded, and at least one.
    Share(f64),
    Count(usize),
}

/// A number, or a range to draw one from uniformly.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Draw {
    Exactly(f64),
    Between([f64; 2]),
}

impl Scenario {
    /// Loads a scenario by its name, such as `late`, or from a path that ends in `.toml`.
    pub fn load(name: &str) -> Result<Self> {
        let stem = Path::new(name).file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { name: stem, ..read_definition(name)? })
    }

    /// The scenarios that lie directly in a folder of `definitions/`, or in `definitions/` itself for "".
    pub fn all_in(folder: &str) -> Result<Vec<Self>> {
        let files = DEFINITIONS.get_dir(folder).unwrap_or(&DEFINITIONS).files();
        files.map(|file| Self::load(&file.path().with_extension("").to_string_lossy())).collect()
    }

    /// The scenario whose run is the calm one, which this one is compared with and timed by. Unless the file names another,
    /// it has the same setup and no events. A scenario that is itself calm has none.
    pub fn baseline(&self) -> Result<Option<Self>> {
        if self.baseline.is_some() || self.events.is_empty() {
            return self.baseline.as_deref().map(Self::load).transpose();
        }
        let mut calm = Self::load("calm")?;
        if self.setup != calm.setup {
            (calm.name, calm.setup) = (format!("{}-calm", self.name), self.setup);
        }
        Ok(Some(calm))
    }

    /// Replaces each random start time, so that the event begins `fraction` of the way through the time that it leaves free.
    /// With 0.5, a crash comes halfway through the run, and a pause is centred on that moment.
    pub fn with_fixed_times(mut self, fraction: f64) -> Self {
        for event in self.events.iter_mut().filter(|event| matches!(event.at, Draw::Between(_))) {
            event.at = Draw::Exactly(fraction * (1.0 - event.lasts.unwrap_or(0.0)));
        }
        self
    }
}

/// Reads the file at `name` if that ends in `.toml`, and otherwise `name.toml` in `definitions/` or in one of its folders.
pub fn read_definition<T: DeserializeOwned>(name: &str) -> Result<T> {
    let bytes = if name.ends_with(".toml") {
        fs::read(name).with_context(|| format!("cannot read {name}"))?
    } else {
        let mut folders = [&DEFINITIONS].into_iter().chain(DEFINITIONS.dirs());
        let file = folders.find_map(|dir| dir.get_file(dir.path().join(format!("{name}.toml"))));
        file.with_context(|| format!("testing/scenarios does not define `{name}`"))?
            .contents()
            .into()
    };
    toml::from_slice(&bytes).with_context(|| format!("cannot understand the definition of {name}"))
}

impl Setup {
    /// The speed of a healthy disk, or `None` if disks are not limited.
    pub fn disk_speed(&self, link_bytes_per_second: f64) -> Option<DiskSpeed> {
        self.disk.or(self.disk_over_link.map(|ratio| DiskSpeed {
            operations_per_second: f64::INFINITY,
            bytes_per_second: ratio * link_bytes_per_second,
            latency_seconds: 0.0,
        }))
    }
}

impl Racks {
    /// Consecutive workers share a rack, and the racks differ in size by one worker at most.
    pub fn rack_of(self, worker: usize, workers: usize) -> usize {
        worker * self.count / workers
    }
}

impl DiskSpeed {
    pub fn times(self, factor: f64) -> Self {
        Self {
            operations_per_second: self.operations_per_second * factor,
            bytes_per_second: self.bytes_per_second * factor,
            ..self
        }
    }
}

impl Victims {
    pub(crate) fn among(self, workers: usize) -> usize {
        match self {
            Self::Share(share) => (share * workers as f64).round() as usize,
            Self::Count(count) => count,
        }
        .clamp(1, workers)
    }
}

impl Draw {
    pub(crate) fn draw(self, random: &mut impl Rng) -> f64 {
        match self {
            Self::Exactly(number) => number,
            Self::Between([low, high]) => random.random_range(low..=high),
        }
    }
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            copies: 2,
            input_times: 1.0,
            files_times: 1.0,
            rivals: None,
            memory_times: 1.0,
            racks: None,
            copies_across_machines: false,
            in_s3: false,
            realistic_store: false,
            stable_workers: None,
            month: false,
            partitioned_by_day: false,
            refreshed: false,
            disk: None,
            disk_over_link: None,
        }
    }
}

impl Default for Victims {
    fn default() -> Self {
        Self::Count(1)
    }
}

impl Default for Draw {
    fn default() -> Self {
        Self::Exactly(0.0)
    }
}
