//! The flags of `testbed scenario`, and the sizes that they override.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use lazyjoin_scenarios::Setup;
use lazyjoin_testbed::SparkSettings;
use lazyjoin_testbed::network::{Links, Rate};
use serde::{Deserialize, Serialize};

use crate::test_data::Source;

#[derive(clap::Args)]
pub struct Options {
    /// Names of scenarios in testing/scenarios, paths of TOML files, `all`, `real-clusters` or `slow-machines`.
    #[arg(required = true)]
    pub scenarios: Vec<String>,
    /// Placements to alternate. The first one's calm run is what the others are compared with.
    #[arg(long, default_value = "lazy", value_delimiter = ',')]
    pub placement: Vec<String>,
    /// Engines to alternate, each with calm runs of its own [default: the `lazyjoin` beside this program].
    #[arg(long, value_delimiter = ',')]
    pub binary: Vec<PathBuf>,
    /// Run Spark with these sets of options, each with calm runs of its own. lazyjoin then runs only if --binary names it.
    #[arg(long, value_delimiter = ',', conflicts_with = "placement")]
    pub peer: Vec<SparkSettings>,
    /// The jar for `--peer plugin`, with a release build of the binary inside.
    #[arg(long, default_value = "spark/target/lazyjoin-spark.jar")]
    pub plugin_jar: PathBuf,
    #[command(flatten)]
    pub source: Source,
    #[arg(long, default_value = "inner", value_parser = ["inner", "left", "right", "full", "semi", "anti"])]
    pub how: String,
    /// How many times to run each scenario. Each time has new data and new victims.
    #[arg(long, default_value_t = 3)]
    pub runs: u64,
    /// The first run's seed. The next runs count up from it [default: random, or 1 with --data].
    #[arg(long)]
    pub seed: Option<u64>,
    /// Take this as the calm time of every scenario, and run no calm scenario unless it is named.
    #[arg(long)]
    pub calm_seconds: Option<f64>,
    /// Give up on a join after this long [default: 40 times the limit, and at least 600].
    #[arg(long)]
    pub timeout_seconds: Option<f64>,
    /// One more argument for `lazyjoin join`. Repeat as needed.
    #[arg(long, allow_hyphen_values = true)]
    pub join_arg: Vec<String>,
    /// One more argument for `lazyjoin worker`. Repeat as needed.
    #[arg(long, allow_hyphen_values = true)]
    pub worker_arg: Vec<String>,

    #[command(flatten)]
    pub size: SizeOptions,
    /// Limit the coordinators' links too.
    #[arg(long, help_heading = "Size")]
    pub coordinator_rate: Option<Rate>,
    /// Lift the limit from healthy links, to measure CPU.
    #[arg(long, help_heading = "Size")]
    pub unshaped: bool,

    /// Keep generated data and DuckDB's figures here, and use them again.
    #[arg(long, help_heading = "Files")]
    pub data: Option<PathBuf>,
    /// Where the nodes' disks go.
    #[arg(long, default_value_os_t = std::env::temp_dir(), help_heading = "Files")]
    pub work: PathBuf,
    /// Do not export and check results. The figures are then only for tuning.
    #[arg(long, help_heading = "Files")]
    pub no_check: bool,
    /// Keep every node's and client's output here, in a folder for each join.
    #[arg(long, help_heading = "Files")]
    pub keep_logs: Option<PathBuf>,
    /// Append a line of JSON for each join.
    #[arg(long, help_heading = "Files")]
    pub record: Option<PathBuf>,
    /// Draw the links' rates during the first scenario in this SVG file. Other joins are drawn in files with longer names.
    #[arg(long, help_heading = "Files")]
    pub plot: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct SizeOptions {
    /// The name of a size in testing/scenarios, or the path of a TOML file. The flags below override its parts.
    #[arg(long, default_value = "standard", help_heading = "Size")]
    size: String,
    #[arg(long, help_heading = "Size")]
    workers: Option<usize>,
    /// The rate of a healthy worker's link each way, such as 100Mbit.
    #[arg(long, help_heading = "Size")]
    rate: Option<Rate>,
    #[arg(long, help_heading = "Size")]
    mtu: Option<u32>,
    /// Each link's queue [default: 50 ms at the healthy rate, and at least 64 packets].
    #[arg(long, help_heading = "Size")]
    queue: Option<ByteSize>,
    #[arg(long, help_heading = "Size")]
    input_per_worker: Option<ByteSize>,
    #[arg(long, help_heading = "Size")]
    files_per_worker: Option<usize>,
    #[arg(long, help_heading = "Size")]
    memory: Option<ByteSize>,
    #[arg(long, help_heading = "Size")]
    threads: Option<usize>,
}

/// The cluster and the amount of input, as the files in `sizes/` define them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    pub workers: usize,
    pub rate: Rate,
    mtu: u32,
    queue: Option<ByteSize>,
    pub input_per_worker: ByteSize,
    pub files_per_worker: usize,
    pub memory: ByteSize,
    pub threads: usize,
}

impl SizeOptions {
    /// The named size, overridden by the flags, and then scaled by the scenario's setup.
    pub fn of(&self, setup: Setup) -> Result<Size> {
        const MEMORY_MIN: ByteSize = ByteSize::mib(16);
        let named: Size = lazyjoin_scenarios::read_definition(&self.size)?;
        let times = |bytes: ByteSize, factor: f64| ByteSize((bytes.0 as f64 * factor) as u64);
        Ok(Size {
            workers: self.workers.unwrap_or(named.workers),
            rate: self.rate.unwrap_or(named.rate),
            mtu: self.mtu.unwrap_or(named.mtu),
            queue: self.queue.or(named.queue),
            input_per_worker: times(
                self.input_per_worker.unwrap_or(named.input_per_worker),
                setup.input_times,
            ),
            files_per_worker: self.files_per_worker.unwrap_or(named.files_per_worker),
            memory: times(self.memory.unwrap_or(named.memory), setup.memory_times).max(MEMORY_MIN),
            threads: self.threads.unwrap_or(named.threads),
        })
    }
}

impl Size {
    pub fn links(&self) -> Links {
        let links = Links::new(self.rate, self.mtu);
        Links { queue_bytes: self.queue.map_or(links.queue_bytes, |queue| queue.0), ..links }
    }
}
