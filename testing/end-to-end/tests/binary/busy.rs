//! A cluster whose joins last some seconds, so that an operator can act in the middle of one.

use std::path::Path;

use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::{Client, Cluster, ClusterSpec, NaiveJoin};

use crate::harness::{Shell, spec, wait_until};

const DATA: Nightly = Nightly { bytes: 6_000_000, files: 24, keys: Keys::Zipf, seed: 1 };
pub const BYTES_PER_SECOND: u64 = 1_000_000;

pub struct Busy {
    pub cluster: Cluster,
    pub shell: Shell,
    pub data: Dataset,
    expected: NaiveJoin,
}

impl Busy {
    /// Starts a cluster with capped bandwidth and attaches the tables, with each file on `copies`
    /// workers. Every worker also gets `flags`.
    pub fn start(spec: ClusterSpec, copies: usize, flags: &[&str]) -> Busy {
        let cap = format!("--bandwidth={BYTES_PER_SECOND}B/s");
        let worker_args = flags.iter().map(|flag| flag.to_string()).chain([cap]).collect();
        let cluster = Cluster::start(ClusterSpec { worker_args, ..spec }).unwrap();
        let data = DATA.generate(&cluster.dir().join("data")).unwrap();
        cluster.attach(&data, copies, DATA.seed).unwrap();
        let (shell, expected) = (Shell::empty().on(&cluster), NaiveJoin::of(&data).unwrap());
        Busy { cluster, shell, data, expected }
    }

    pub fn of(workers: usize) -> Busy {
        Busy::start(spec(workers), 2, &[])
    }

    /// Returns once the join has done some work. The job has the name of its table.
    pub fn begin_join(&self, into: &str) -> Client {
        let mut join = self.cluster.spawn_join(&self.data, into, &["--job-id", into]).unwrap();
        wait_until(|| {
            let job = self.cluster.run(&["job", into, "--json"]).unwrap().json().unwrap();
            join.has_ended() || job["fraction"].as_f64() > Some(0.1)
        });
        join
    }

    #[track_caller]
    pub fn finish(&self, join: Client, into: &str) {
        join.wait().unwrap().succeeded().unwrap();
        self.check(into);
    }

    #[track_caller]
    pub fn check(&self, table: &str) {
        self.check_folder(&self.cluster.export(table).unwrap());
    }

    #[track_caller]
    pub fn check_folder(&self, folder: &Path) {
        self.expected.check(folder).unwrap();
    }
}
