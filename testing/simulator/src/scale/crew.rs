//! All the stand-ins of a cluster, and the links between them. Time is an argument.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Address, Fingerprint, Incarnation, Partitioning, WorkerId};
use lazyjoin_protocol::session::{
    Answer, Event, Hello, JobEvent, JobOrder, Order, PopularPart, Question, RetainedWork,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::keys::Popularity;
use super::object_storage::ObjectStorage;
use super::resources::{Resource, Resources, Speeds};
use super::setting::{RUN_RATIO, Setting};
use super::sources::Job;
use super::stand_in::StandIn;
use super::transfers::{Transfers, Weather};

/// The one whose announcements of sources are read, on behalf of all. Nothing may befall it.
pub const READER: usize = 0;
/// As in a real worker.
const SAMPLE_ROWS_MAX: u64 = 1 << 20;

pub struct Crew {
    setting: Setting,
    random: StdRng,
    popularity: Popularity,
    job: Option<Job>,
    /// What has come of the open job's popular keys, which the [`READER`] asks for on behalf of all.
    popular: Vec<Fingerprint>,
    object_storage: ObjectStorage,
    /// By [`WorkerId`].
    pub stand_ins: Vec<StandIn>,
    pub speeds: Vec<Speeds>,
    /// Whether each worker refuses connections.
    pub is_gone: Vec<bool>,
    /// Known once the open job has been given its first task over shuffled partitions.
    pub planned: Option<Planned>,
}

/// How the leader has cut a join.
pub struct Planned {
    pub partitioning: Partitioning,
    /// Those of its first task over shuffled partitions, in the input's bytes.
    pub task_bytes: u64,
}

impl Crew {
    pub fn new(setting: Setting) -> Crew {
        let mut random = StdRng::seed_from_u64(setting.seed);
        let inputs = setting.scatter(&mut random);
        let object_storage = ObjectStorage::new(if setting.s3 { &inputs } else { &[] });
        let stand_ins = inputs.into_iter().enumerate().map(|(me, input)| {
            let mut order = Vec::from_iter(0..setting.workers);
            order.shuffle(&mut random);
            StandIn::new(setting, input, Transfers::new(me, order, &setting))
        });
        Crew {
            setting,
            stand_ins: stand_ins.collect(),
            random,
            popularity: Popularity::new(&setting),
            job: None,
            popular: Vec::new(),
            object_storage,
            speeds: vec![Speeds::HEALTHY; setting.workers],
            is_gone: vec![false; setting.workers],
            planned: None,
        }
    }

    /// Puts a new worker with an empty disk in the place of one that is gone.
    pub fn replace(&mut self, worker: usize) {
        let mut order = Vec::from_iter(0..self.setting.workers);
        order.shuffle(&mut self.random);
        self.stand_ins[worker] =
            StandIn::new(self.setting, Vec::new(), Transfers::new(worker, order, &self.setting));
        self.is_gone[worker] = false;
    }

    pub fn begin_session(&mut self, worker: WorkerId) -> RetainedWork {
        self.stand_ins[worker.0 as usize].begin_session(self.job.as_ref())
    }

    pub fn obey(&mut self, worker: WorkerId, order: Order) {
        let (job, stand_in) = (&mut self.job, &mut self.stand_ins[worker.0 as usize]);
        match &order {
            Order::Open(descriptor)
                if job.as_ref().is_none_or(|job| job.descriptor.job != descriptor.job) =>
            {
                *job = Some(Job::new(descriptor.clone(), &self.setting, &self.popularity));
                (self.planned, self.popular) = (None, Vec::new());
            }
            Order::Job(_, JobOrder::Popular(bytes)) => {
                let Some(job) = job else { return };
                let is_next =
                    |it: &PopularPart| it.keys.start as usize == self.popular.len() && it.is(bytes);
                if job.descriptor.popular_parts.iter().any(is_next) {
                    self.popular.extend(PopularPart::unpack(bytes));
                }
                if job
                    .descriptor
                    .popular_parts
                    .last()
                    .is_some_and(|it| it.keys.end as usize == self.popular.len())
                {
                    let descriptor = Arc::make_mut(&mut job.descriptor);
                    descriptor.partitioning.popular = std::mem::take(&mut self.popular).into();
                    descriptor.popular_parts.clear();
                    job.weights = self.popularity.weigh(&descriptor.partitioning);
                }
            }
            Order::Job(_, JobOrder::Task(task)) if self.planned.is_none() => {
                let partitioning = job.as_ref().map(|job| &job.descriptor.partitioning);
                self.planned = partitioning
                    .filter(|it| it.shuffled().encloses(task.cover.partitions))
                    .map(|it| Planned { partitioning: it.clone(), task_bytes: task.bytes });
            }
            Order::Job(id, JobOrder::Sources(changes)) if worker.0 as usize == READER => {
                if let Some(job) = job.as_mut().filter(|job| job.descriptor.job == *id) {
                    job.set_sources(changes.iter());
                }
            }
            Order::Job(id, JobOrder::Pass(pass)) if worker.0 as usize == READER => {
                if let Some(job) = job.as_mut().filter(|job| job.descriptor.job == *id) {
                    job.set_pass(*pass);
                }
            }
            Order::Ask(number, Question::Sample(wanted)) => {
                let rows = wanted.scan.stats.rows / u64::from(wanted.scan.part.count);
                let rows_max =
                    wanted.census.as_ref().map_or(SAMPLE_ROWS_MAX, |it| it.rows_max.into());
                let rows = rows.min(rows_max).min(self.setting.budget().scan_bytes() / 32);
                let (keys_max, random) = (wanted.keys_max as usize, &mut self.random);
                let keys = match &wanted.census {
                    Some(census) => self.popularity.census(census, rows, keys_max, random),
                    None => self.popularity.sample(rows, keys_max, random),
                };
                return stand_in.events.push(Event::Answer(*number, Answer::Sampled(keys)));
            }
            Order::Ask(number, Question::StorageRequest(request)) => {
                let answer = Answer::Storage(self.object_storage.answer(request));
                return stand_in.events.push(Event::Answer(*number, answer));
            }
            _ => {}
        }
        if let (Order::Open(open), READER) = (&order, worker.0 as usize) {
            let wanted = open.popular_parts.iter().map(|&part| JobEvent::WantsPopular(part));
            stand_in.events.extend(wanted.map(|event| Event::Job(open.job, event)));
        }
        stand_in.obey(order, job.as_ref());
    }

    pub fn is_frozen(&self, worker: usize) -> bool {
        self.speeds[worker] == Speeds::FROZEN
    }

    /// Lets `step` pass, which ends at `now`. Transfers take their share of the resources first, and
    /// scans and joins use the rest.
    pub fn advance(&mut self, step: Duration, now: Duration) {
        let seconds = step.as_secs_f64();
        let speeds = self.speeds.iter().zip(&self.stand_ins).map(|(speeds, it)| Speeds {
            processors: speeds.processors * (1.0 - it.transfers.machine.stolen_part),
            ..*speeds
        });
        let mut resources = Resources::new(self.setting, &Vec::from_iter(speeds), seconds);
        let awake = Vec::from_iter((0..self.stand_ins.len()).filter(|&at| !self.is_frozen(at)));
        let (stand_ins, is_gone) = (&mut self.stand_ins, &self.is_gone[..]);
        let mut demands = Vec::new();
        for &at in &awake {
            let room_bytes = resources.capacity(at, Resource::Inbound);
            self.job
                .iter()
                .for_each(|job| stand_ins[at].pull(job, Weather { seconds, room_bytes, is_gone }));
            stand_ins[at].demand(&mut resources, seconds, &mut demands);
        }
        let mut granted = resources.share(&demands).into_iter();
        for &at in &awake {
            self.object_storage.segments.extend(stand_ins[at].receive(&mut granted, seconds));
            let pulled = self.job.as_ref().map(|job| stand_ins[at].finish_pulls(job, is_gone));
            let crosses = |from| self.setting.rack_of(from) != self.setting.rack_of(at);
            for portion in pulled.into_iter().flatten() {
                stand_ins[at].used.crossed_bytes +=
                    f64::from(crosses(portion.from)) * portion.wire_bytes;
                stand_ins[portion.from].used.read_bytes += portion.input_bytes * RUN_RATIO;
            }
            for (from, bytes) in stand_ins[at].finish_copies(is_gone) {
                stand_ins[from].used.read_bytes += bytes as f64;
                stand_ins[at].used.crossed_bytes += f64::from(crosses(from)) * bytes as f64;
            }
            stand_ins[at].compute(&mut resources, seconds);
            stand_ins[at].beat(&resources, self.speeds[at], now);
        }
    }
}

pub fn hello(setting: &Setting, number: usize) -> Hello {
    Hello {
        build: Default::default(),
        input_path: None,
        coordinators: Vec::new(),
        address: Address(format!("worker-{number:04}.joins.example:7400")),
        site: setting.site(number),
        incarnation: Incarnation(number as u64),
        witnessed_position: None,
        promise: None,
        has_witnessed: false,
        revoked: Vec::new(),
        capacity: setting.budget().capacity(),
    }
}
