//! What a simulated run consists of, and the generator that draws one at random from a seed.
//!
//! Most clusters are small, since that is where one fault matters most. Sizes and rates are scaled
//! so that a join without faults takes a few seconds, which is comparable to the leader's timeouts.
//!
//! The range in which a seed lies selects its family: ordinary, [`DEPARTURE_SEEDS`], [`GROUP_SEEDS`], [`QUERY_SEEDS`],
//! [`REFRESH_SEEDS`], [`EDIT_SEEDS`], [`HISTORY_SEEDS`], [`READ_BACK_SEEDS`], [`REPLICA_SEEDS`], [`NIGHT_SEEDS`], [`ONE_COPY_SEEDS`], [`RACK_SEEDS`], [`LIMIT_SEEDS`], [`FULL_DISK_SEEDS`], [`TABLE_SEEDS`], [`TURNOVER_SEEDS`] or, from
//! [`SLOW_CPU_SEEDS_FROM`], slow processors. Any change to the order of the draws changes what every
//! seed does, so regressions are kept as scripts.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{
    AttachOptions, GIB, JobRequest, JoinRequest, JoinSpec, JoinType, KIB, MIB, Policy, Sides, Site,
    Work,
};
use lazyjoin_protocol::session::Capacity;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::data::{self, Content, KEY, Skew};
use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::host::HostSpec;
use crate::{
    DEPARTURE_SEEDS, EDIT_SEEDS, FULL_DISK_SEEDS, GROUP_SEEDS, HISTORY_SEEDS, LIMIT_SEEDS,
    NIGHT_SEEDS, PRIORITY_SEEDS, QUERY_SEEDS, RACK_SEEDS, READ_BACK_SEEDS, REFRESH_SEEDS,
    REPLICA_SEEDS, TABLE_SEEDS, TURNOVER_SEEDS,
};

/// The product's default stall timeout, which is longer than any fault that heals.
pub const AMPLE_STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// From this seed on, processors are so slow that one scan or one join often outlasts the stall timeout.
pub const SLOW_CPU_SEEDS_FROM: u64 = 1_000_000_000;
/// In these seeds a segment is accepted as soon as it is written, as it is when the result goes to
/// S3 or the join runs in one process.
pub const ONE_COPY_SEEDS: Range<u64> = 600_000_000..700_000_000;
/// Hosts that are outside the cluster until a `NewWorker` fault adds them.
const SPARE_HOSTS: usize = 2;
/// Roughly how long a join takes when there are no faults.
const HEALTHY_JOIN_SECONDS: Range<f64> = 1.0..6.0;

/// A cluster, its input files, its clients and its faults: all that decides a run.
#[derive(Clone, Default)]
pub struct Scenario {
    /// Seeds the run's own randomness, such as message delays.
    pub seed: u64,
    /// Whether processors are so slow that the oracle must count steps within a scan or a join as
    /// progress.
    pub has_slow_cpu: bool,
    pub keeps_one_copy: bool,
    /// Whether [the oracle](crate::oracle::recoveries) recovers the disks again and again.
    pub tries_recoveries: bool,
    /// The coordinators' `--changed-keys-max`.
    pub changed_keys_max: Option<u64>,
    pub message_delay_max: Duration,
    pub hosts: Vec<HostSpec>,
    /// The first so many hosts are in the cluster from the start, and the rest are spares.
    pub initial_workers: usize,
    /// The files that `attach` jobs will find.
    pub inputs: Vec<InputFile>,
    pub clients: Vec<Client>,
    pub faults: Vec<InjectedFault>,
}

/// One of the user's Parquet files, which lies under the `--input` of each of its holders.
#[derive(Clone)]
pub struct InputFile {
    pub path: String,
    pub content: Rc<Content>,
    /// The numbers of the hosts that have a copy.
    pub holders: Vec<usize>,
}

/// Holds the random generator, and the choices on which several parts of one scenario depend.
struct Generator {
    random: StdRng,
    initial_workers: usize,
    input_bytes: u64,
    healthy_join_seconds: f64,
    is_scratch_scarce: bool,
    has_slow_cpu: bool,
    stall_timeout: Duration,
    inputs: Vec<InputFile>,
}

impl Scenario {
    pub fn draw(seed: u64) -> Scenario {
        if GROUP_SEEDS.contains(&seed) {
            return Scenario::draw_with_groups(seed);
        }
        if QUERY_SEEDS.contains(&seed) {
            return Scenario::draw_with_stages(seed);
        }
        if REFRESH_SEEDS.contains(&seed) {
            return Scenario::draw_with_refreshes(seed);
        }
        if EDIT_SEEDS.contains(&seed) {
            return Scenario::draw_with_edits(seed);
        }
        if HISTORY_SEEDS.contains(&seed) {
            return Scenario::draw_with_histories(seed);
        }
        if NIGHT_SEEDS.contains(&seed) {
            return Scenario::draw_with_nights(seed);
        }
        if REPLICA_SEEDS.contains(&seed) {
            return Scenario::draw_with_replicas(seed);
        }
        if READ_BACK_SEEDS.contains(&seed) {
            return Scenario::draw_with_reading_back(seed);
        }
        let scenario = Scenario::draw_ordinary(seed);
        match seed {
            _ if DEPARTURE_SEEDS.contains(&seed) => scenario.with_departures(seed),
            _ if TABLE_SEEDS.contains(&seed) => scenario.with_table(),
            _ if TURNOVER_SEEDS.contains(&seed) => scenario.with_turnover(seed),
            _ if PRIORITY_SEEDS.contains(&seed) => scenario.with_priorities(seed),
            _ if RACK_SEEDS.contains(&seed) => scenario.with_racks(seed),
            _ if LIMIT_SEEDS.contains(&seed) => scenario.with_limits(seed),
            _ if FULL_DISK_SEEDS.contains(&seed) => scenario.with_full_disks(seed),
            _ => scenario,
        }
    }

    fn draw_ordinary(seed: u64) -> Scenario {
        let mut random = StdRng::seed_from_u64(seed);
        let initial_workers = match random.random_range(0..100) {
            0..70 => random.random_range(2..=5),
            70..97 => random.random_range(6..=10),
            _ => random.random_range(11..=30),
        };
        let has_slow_cpu = seed >= SLOW_CPU_SEEDS_FROM;
        let has_short_timeout = random.random_ratio(if has_slow_cpu { 7 } else { 1 }, 10);
        let mut generator = Generator {
            initial_workers,
            // A third of the seeds get larger input, since only then does the leader keep popular
            // keys in local hot partitions.
            input_bytes: initial_workers as u64
                * random.random_range(200 * KIB..2 * MIB)
                * [1, 1, 12][seed as usize % 3],
            healthy_join_seconds: random.random_range(HEALTHY_JOIN_SECONDS),
            is_scratch_scarce: random.random_ratio(1, 8),
            has_slow_cpu,
            stall_timeout: match has_short_timeout {
                true => Duration::from_secs(random.random_range(8..20)),
                false => AMPLE_STALL_TIMEOUT,
            },
            inputs: Vec::new(),
            random,
        };
        Scenario {
            tries_recoveries: false,
            seed: generator.random.random(),
            has_slow_cpu,
            keeps_one_copy: ONE_COPY_SEEDS.contains(&seed),
            changed_keys_max: None,
            message_delay_max: Duration::from_millis(generator.pick(&[0, 20, 40, 120])),
            hosts: generator.hosts(),
            initial_workers,
            clients: generator.clients(),
            faults: generator.faults(),
            inputs: generator.inputs,
        }
    }
}

impl Generator {
    fn hosts(&mut self) -> Vec<HostSpec> {
        let (per_machine, racks) = (self.pick(&[1, 1, 1, 1, 2, 3]), self.pick(&[0, 0, 2, 3]));
        let share_bytes = self.input_bytes / self.initial_workers as u64;
        let link_bytes_per_second = 2.0 * share_bytes as f64 / self.healthy_join_seconds;
        let speeds = if self.has_slow_cpu { [0.02, 0.05, 0.2] } else { [1.5, 4.0, 20.0] };
        let compute_bytes_per_second = link_bytes_per_second * self.pick(&speeds);
        let (run_bytes_max, block_bytes_max) = match self.is_scratch_scarce {
            // Even if one worker is left to scan everything, a partition or two of it must fit.
            true => (self.input_bytes / self.pick(&[2, 4, 6]), self.input_bytes / 3),
            false => (GIB, GIB),
        };
        let join_memory_bytes = self.pick(&[self.input_bytes / 8, self.input_bytes / 30]);
        let join_memory_bytes = match self.is_scratch_scarce || self.one_in(2) {
            true => join_memory_bytes,
            false => 16 * MIB,
        };
        let (count, is_uneven) = (self.initial_workers + SPARE_HOSTS, self.one_in(5));
        let host = |number: usize| {
            let machine = number / per_machine;
            let rack = machine.checked_rem(racks).map(|rack| format!("r{rack}"));
            let (scans, speed) = (self.pick(&[1, 2, 4]), self.random.random_range(0.3..1.0));
            HostSpec {
                number,
                site: Site { machine: format!("m{machine}"), rack, ..Site::default() },
                capacity: Capacity {
                    join_memory_bytes,
                    run_bytes_max,
                    block_bytes_max,
                    task_bytes_max: u64::MAX,
                    scans,
                },
                run_memory_bytes: share_bytes / 2,
                link_bytes_per_second: link_bytes_per_second * if is_uneven { speed } else { 1.0 },
                compute_bytes_per_second,
                disk_bytes_per_second: f64::INFINITY,
                is_reading_timed: false,
                uplink_bytes_per_second: f64::INFINITY,
            }
        };
        (0..count).map(host).collect()
    }

    /// One client makes both tables, joins them and reads the result. Up to four others interfere.
    fn clients(&mut self) -> Vec<Client> {
        let right_bytes = self.input_bytes / self.pick(&[2, 4, 16, 1000]);
        let bytes = Sides { left: self.input_bytes - right_bytes, right: right_bytes };
        let (left, right) =
            (self.table("left", "left", bytes.left), self.table("right", "right", bytes.right));
        let join = self.join("first", ["left", "right"], "out");
        let mut main =
            vec![left, right, Operation::Run(join.clone(), vec![]), Operation::Read("out".into())];
        if !self.is_scratch_scarce && self.one_in(12) {
            main.push(Operation::Run(self.join("chained", ["out", "right"], "further"), vec![]));
        }
        let mut clients =
            vec![Client::new(Trigger { after: Milestone::Start, delay: Duration::ZERO }, main)];
        for number in 0..self.pick(&[0, 0, 0, 1, 1, 2, 4]) {
            let (name, table) = (format!("extra-{number}"), self.pick(&["left", "right", "out"]));
            let operations = match self.random.random_range(0..9) {
                0 => vec![Operation::Run(join.clone(), vec![])],
                1 | 2 => vec![Operation::Cancel(join.name.clone())],
                3 => vec![Operation::Run(self.join(&name, ["left", "right"], "out"), vec![])],
                4 => vec![Operation::Abandon(self.join(&name, ["right", "right"], &name), vec![])],
                5 => vec![Operation::Drop(table.into())],
                6 => vec![self.table(&name, table, bytes.right)],
                7 => {
                    let request =
                        self.request(&name, &name, Work::Load { digest: Default::default() });
                    vec![Operation::Abandon(request, self.files(bytes.right))]
                }
                _ => (0..10)
                    .flat_map(|_| [Operation::Read(table.into()), Operation::Status])
                    .collect(),
            };
            clients.push(Client::new(self.trigger(), operations));
        }
        clients
    }

    /// An operation that makes a table, by a load or by an attach of files placed on the hosts.
    fn table(&mut self, name: &str, into: &str, bytes: u64) -> Operation {
        let files = self.files(bytes);
        if self.one_in(3) {
            return Operation::Run(
                self.request(name, into, Work::Load { digest: Default::default() }),
                files,
            );
        }
        let (folder, copies) = (format!("{name}/"), self.pick(&[1, 2, 2, 2, 2]));
        for (number, content) in files.into_iter().enumerate() {
            let mut holders = Vec::from_iter(0..self.initial_workers);
            holders.shuffle(&mut self.random);
            holders.truncate(copies);
            self.inputs.push(InputFile { path: format!("{folder}{number}"), content, holders });
        }
        let options = AttachOptions { min_copies: Some(copies as u32), ..AttachOptions::default() };
        Operation::Run(self.request(name, into, Work::Attach { folder, options }), vec![])
    }

    /// Files of uneven size, some empty, that add up to about `bytes`. They may share a hot key.
    fn files(&mut self, bytes: u64) -> Vec<Rc<Content>> {
        let bytes = if self.one_in(25) { 0 } else { bytes };
        let (share, weight) = match self.random.random_range(0..10) {
            _ if self.is_scratch_scarce => (0.0, 0.0),
            0..3 => (self.pick(&[0.05, 0.3, 0.9]), self.pick(&[0.0, 600.0, 1200.0])),
            3 => (0.01, 1000.0),
            _ => (0.0, 0.0),
        };
        let count = self.random.random_range(1..=2 * self.initial_workers);
        let parts = Vec::from_iter((0..count).map(|_| self.pick(&[0.0, 1.0, 1.0, 2.0, 2.0, 5.0])));
        let total = parts.iter().sum::<f64>().max(1.0);
        let file = |part: &f64| {
            let stats = data::stats((bytes as f64 * part / total) as u64, self.random.random());
            Rc::new(Content {
                stats,
                skew: Skew { share, weight: weight * part / total },
                origin: None,
            })
        };
        parts.iter().map(file).collect()
    }

    fn join(&mut self, name: &str, [left, right]: [&str; 2], into: &str) -> JobRequest {
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], self.pick(&JoinType::ALL));
        let policy = self.pick(&[Policy::Lazy, Policy::Lazy, Policy::Weighted, Policy::Even]);
        let tables = Sides { left: left.into(), right: right.into() };
        self.request(name, into, Work::Join(JoinRequest::new(tables, spec, policy)))
    }

    fn request(&mut self, name: &str, into: &str, work: Work) -> JobRequest {
        let (replace, stall_timeout) = (!self.one_in(3), self.stall_timeout);
        JobRequest { replace, ..JobRequest::new(name.into(), into.into(), stall_timeout, work) }
    }

    /// Each seed uses only a few kinds of fault, so that those come often and overlap (swarm
    /// testing).
    fn faults(&mut self) -> Vec<InjectedFault> {
        let count = self.pick(&[1, 2, 3, 5, 30]);
        let kinds =
            Vec::from_iter(FaultKind::ALL.choose_multiple(&mut self.random, count).copied());
        let is_early = self.one_in(8);
        let count = self.pick(&[0, 1, 1, 2, 2, 3, 3, 4, 6, 10]);
        let fault = |_| {
            let kind = self.pick(&kinds);
            let seconds = self.pick(&[0.3, 2.0, 6.0, 20.0]);
            let never_heals = kind == FaultKind::LostForGood || (kind.can_last() && self.one_in(4));
            let host = self.random.random_range(0..self.initial_workers);
            let other =
                (host + self.random.random_range(1..self.initial_workers)) % self.initial_workers;
            let trigger = match is_early && self.one_in(2) {
                true => Trigger { after: Milestone::Start, delay: self.within(2.0) },
                false => self.trigger(),
            };
            InjectedFault {
                kind,
                host,
                other,
                trigger,
                lasts: (!never_heals).then(|| self.within(seconds)),
            }
        };
        let mut faults: Vec<_> = (0..count).map(fault).collect();
        if self.has_slow_cpu {
            // The oracle lets a join with a short stall timeout fail while it lacks workers. Most of
            // these seeds therefore have no other faults, so that a needless failure shows.
            faults.truncate(self.pick(&[0, 0, 10]));
            for host in 0..self.pick(&[0, 0, 0, 1, 1, self.initial_workers]) {
                let trigger =
                    Trigger { after: Milestone::JoinSubmitted, delay: self.within(100.0) };
                let lasts = self.one_in(2).then(|| self.within(20.0));
                faults.push(InjectedFault {
                    kind: FaultKind::ThreadsHung,
                    host,
                    other: host,
                    trigger,
                    lasts,
                });
            }
        }
        faults
    }

    fn trigger(&mut self) -> Trigger {
        let (after, seconds) = match self.random.random_range(0..20) {
            0..8 => (Milestone::JoinSubmitted, 1.2 * self.healthy_join_seconds),
            8..10 => (Milestone::JoinSubmitted, 15.0),
            10..14 => (Milestone::SegmentAccepted, self.healthy_join_seconds),
            14..17 => (Milestone::HoldersAsked, self.pick(&[0.0, 0.1])),
            17..19 => (Milestone::CommitProposed, self.pick(&[0.0, 0.2])),
            _ => (Milestone::CommitProposed, 5.0),
        };
        Trigger { after, delay: self.within(seconds) }
    }

    /// A random time of up to `seconds`, in whole milliseconds.
    fn within(&mut self, seconds: f64) -> Duration {
        Duration::from_millis((self.random.random::<f64>() * seconds * 1e3) as u64)
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }
}
