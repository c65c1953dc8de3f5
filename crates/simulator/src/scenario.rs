//! Draws a cluster, its tables, its clients and its faults from a seed.
//!
//! Most clusters are small, since that is where one fault matters most. Sizes and rates are scaled
//! so that a calm join takes a few seconds, which the leader's timeouts are comparable to.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{
    GIB, How, JobRequest, JoinRequest, JoinSpec, KIB, MIB, Policy, Sides, Site, Work,
};
use lazyjoin_protocol::session::Capacity;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::data::{self, Content, KEY, Skew};
use crate::fault::{Incident, Kind};
use crate::host::HostSpec;
use crate::stage::{Cue, Moment};

/// The default, which outlasts every fault that heals.
pub const AMPLE_PATIENCE: Duration = Duration::from_secs(120);
/// From this seed on, processors are so slow that one scan or one join often outlasts the patience.
pub const SLUGGISH_SEEDS_FROM: u64 = 1_000_000_000;
/// In these, a segment is accepted as soon as it is written, as it is for S3 and in one process.
pub const ONE_COPY_SEEDS: Range<u64> = 600_000_000..700_000_000;
const SPARE_HOSTS: usize = 2;
const CALM_SECONDS: Range<f64> = 1.0..6.0;

pub struct Scenario {
    pub seed: u64,
    pub is_sluggish: bool,
    pub keeps_one_copy: bool,
    pub lag_max: Duration,
    pub hosts: Vec<HostSpec>,
    /// How many of the hosts are there from the start.
    pub founders: usize,
    /// The user's files, each with its holders.
    pub inputs: Vec<(String, Rc<Content>, Vec<usize>)>,
    pub clients: Vec<Client>,
    pub incidents: Vec<Incident>,
}

struct Dealer {
    random: StdRng,
    founders: usize,
    input_bytes: u64,
    calm_seconds: f64,
    is_scratch_scarce: bool,
    is_sluggish: bool,
    patience: Duration,
    inputs: Vec<(String, Rc<Content>, Vec<usize>)>,
}

impl Scenario {
    pub fn draw(seed: u64) -> Scenario {
        let mut random = StdRng::seed_from_u64(seed);
        let founders = match random.random_range(0..100) {
            0..70 => random.random_range(2..=5),
            70..97 => random.random_range(6..=10),
            _ => random.random_range(11..=30),
        };
        let is_sluggish = seed >= SLUGGISH_SEEDS_FROM;
        let is_impatient = random.random_ratio(if is_sluggish { 7 } else { 1 }, 10);
        let mut dealer = Dealer {
            founders,
            // Only the larger joins leave popular keys at home.
            input_bytes: founders as u64
                * random.random_range(200 * KIB..2 * MIB)
                * [1, 1, 12][seed as usize % 3],
            calm_seconds: random.random_range(CALM_SECONDS),
            is_scratch_scarce: random.random_ratio(1, 8),
            is_sluggish,
            patience: match is_impatient {
                true => Duration::from_secs(random.random_range(8..20)),
                false => AMPLE_PATIENCE,
            },
            inputs: Vec::new(),
            random,
        };
        Scenario {
            seed: dealer.random.random(),
            is_sluggish,
            keeps_one_copy: ONE_COPY_SEEDS.contains(&seed),
            lag_max: Duration::from_millis(dealer.pick(&[0, 20, 40, 120])),
            hosts: dealer.hosts(),
            founders,
            clients: dealer.clients(),
            incidents: dealer.incidents(),
            inputs: dealer.inputs,
        }
    }
}

impl Dealer {
    fn hosts(&mut self) -> Vec<HostSpec> {
        let (per_machine, racks) = (self.pick(&[1, 1, 1, 1, 2, 3]), self.pick(&[0, 0, 2, 3]));
        let share_bytes = self.input_bytes / self.founders as u64;
        let link_bytes_per_second = 2.0 * share_bytes as f64 / self.calm_seconds;
        let speeds = if self.is_sluggish { [0.02, 0.05, 0.2] } else { [1.5, 4.0, 20.0] };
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
        let (count, is_uneven) = (self.founders + SPARE_HOSTS, self.one_in(5));
        let host = |number: usize| {
            let machine = number / per_machine;
            let rack = machine.checked_rem(racks).map(|rack| format!("r{rack}"));
            let (scans, speed) = (self.pick(&[1, 2, 4]), self.random.random_range(0.3..1.0));
            HostSpec {
                number,
                site: Site { machine: format!("m{machine}"), rack },
                capacity: Capacity { join_memory_bytes, run_bytes_max, block_bytes_max, scans },
                run_memory_bytes: share_bytes / 2,
                link_bytes_per_second: link_bytes_per_second * if is_uneven { speed } else { 1.0 },
                compute_bytes_per_second,
            }
        };
        (0..count).map(host).collect()
    }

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
            vec![Client::new(Cue { after: Moment::Start, delay: Duration::ZERO }, main)];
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
                    let request = self.request(&name, &name, Work::Load);
                    vec![Operation::Abandon(request, self.files(bytes.right))]
                }
                _ => (0..10)
                    .flat_map(|_| [Operation::Read(table.into()), Operation::Status])
                    .collect(),
            };
            clients.push(Client::new(self.cue(), operations));
        }
        clients
    }

    fn table(&mut self, name: &str, into: &str, bytes: u64) -> Operation {
        let files = self.files(bytes);
        if self.one_in(3) {
            return Operation::Run(self.request(name, into, Work::Load), files);
        }
        let (folder, copies) = (format!("{name}/"), self.pick(&[1, 2, 2, 2, 2]));
        for (number, content) in files.into_iter().enumerate() {
            let mut holders = Vec::from_iter(0..self.founders);
            holders.shuffle(&mut self.random);
            holders.truncate(copies);
            self.inputs.push((format!("{folder}{number}"), content, holders));
        }
        Operation::Run(
            self.request(name, into, Work::Attach { folder, allows_absent: false }),
            vec![],
        )
    }

    fn files(&mut self, bytes: u64) -> Vec<Rc<Content>> {
        let bytes = if self.one_in(25) { 0 } else { bytes };
        let (share, weight) = match self.random.random_range(0..10) {
            _ if self.is_scratch_scarce => (0.0, 0.0),
            0..3 => (self.pick(&[0.05, 0.3, 0.9]), self.pick(&[0.0, 600.0, 1200.0])),
            3 => (0.01, 1000.0),
            _ => (0.0, 0.0),
        };
        let count = self.random.random_range(1..=2 * self.founders);
        let parts = Vec::from_iter((0..count).map(|_| self.pick(&[0.0, 1.0, 1.0, 2.0, 2.0, 5.0])));
        let total = parts.iter().sum::<f64>().max(1.0);
        let file = |part: &f64| {
            let facts = data::facts((bytes as f64 * part / total) as u64, self.random.random());
            Rc::new(Content {
                facts,
                skew: Skew { share, weight: weight * part / total },
                origin: None,
            })
        };
        parts.iter().map(file).collect()
    }

    fn join(&mut self, name: &str, [left, right]: [&str; 2], into: &str) -> JobRequest {
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| KEY.into())], self.pick(&How::ALL));
        let policy = self.pick(&[Policy::Lazy, Policy::Lazy, Policy::Weighted, Policy::Even]);
        let tables = Sides { left: left.into(), right: right.into() };
        self.request(name, into, Work::Join(JoinRequest { tables, spec, policy }))
    }

    fn request(&mut self, name: &str, into: &str, work: Work) -> JobRequest {
        let (replace, patience) = (!self.one_in(3), self.patience);
        JobRequest { name: name.into(), into: into.into(), replace, patience, deadline: None, work }
    }

    /// Each seed has only some kinds of fault, so that those come often and together.
    fn incidents(&mut self) -> Vec<Incident> {
        let count = self.pick(&[1, 2, 3, 5, 30]);
        let kinds = Vec::from_iter(Kind::ALL.choose_multiple(&mut self.random, count).copied());
        let is_early = self.one_in(8);
        let count = self.pick(&[0, 1, 1, 2, 2, 3, 3, 4, 6, 10]);
        let incident = |_| {
            let kind = self.pick(&kinds);
            let seconds = self.pick(&[0.3, 2.0, 6.0, 20.0]);
            let never_heals = kind == Kind::LostForGood || (kind.can_last() && self.one_in(4));
            let host = self.random.random_range(0..self.founders);
            let other = (host + self.random.random_range(1..self.founders)) % self.founders;
            let cue = match is_early && self.one_in(2) {
                true => Cue { after: Moment::Start, delay: self.within(2.0) },
                false => self.cue(),
            };
            Incident { kind, host, other, cue, lasts: (!never_heals).then(|| self.within(seconds)) }
        };
        let mut incidents: Vec<_> = (0..count).map(incident).collect();
        if self.is_sluggish {
            // Any fault excuses a join that has little patience, so many of these have none.
            incidents.truncate(self.pick(&[0, 0, 10]));
            for host in 0..self.pick(&[0, 0, 0, 1, 1, self.founders]) {
                let cue = Cue { after: Moment::JoinSubmitted, delay: self.within(100.0) };
                let lasts = self.one_in(2).then(|| self.within(20.0));
                incidents.push(Incident { kind: Kind::ThreadsHung, host, other: host, cue, lasts });
            }
        }
        incidents
    }

    fn cue(&mut self) -> Cue {
        let (after, seconds) = match self.random.random_range(0..20) {
            0..8 => (Moment::JoinSubmitted, 1.2 * self.calm_seconds),
            8..10 => (Moment::JoinSubmitted, 15.0),
            10..14 => (Moment::SegmentAccepted, self.calm_seconds),
            14..17 => (Moment::HoldersAsked, self.pick(&[0.0, 0.1])),
            17..19 => (Moment::CommitProposed, self.pick(&[0.0, 0.2])),
            _ => (Moment::CommitProposed, 5.0),
        };
        Cue { after, delay: self.within(seconds) }
    }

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
