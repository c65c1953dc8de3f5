//! All the stand-ins of a cluster, and the links between them. Time is an argument.

use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, WorkerId};
use lazyjoin_protocol::session::{Answer, Event, Hello, Holdings, JobOrder, Order, Question};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::keys::Popularity;
use super::setting::{MERGE_PART, RUN_RATIO, Setting};
use super::sources::Job;
use super::stand_in::StandIn;
use super::transfers::{Transfers, Weather};
use crate::network::share;

/// The one whose announcements of sources are read, on behalf of all. Nothing may befall it.
pub const READER: usize = 0;
/// As in a real worker.
const SAMPLE_ROWS_MAX: u64 = 1 << 20;

pub struct Crew {
    setting: Setting,
    random: StdRng,
    popularity: Popularity,
    job: Option<Job>,
    /// By [`WorkerId`].
    pub stand_ins: Vec<StandIn>,
    /// The part of its rate that each link has, inbound and outbound. With none, a worker is frozen.
    pub speeds: Vec<[f64; 2]>,
    /// Whether each worker refuses connections.
    pub is_gone: Vec<bool>,
}

impl Crew {
    pub fn new(setting: Setting) -> Crew {
        let mut random = StdRng::seed_from_u64(setting.seed);
        let stand_ins = setting.scatter(&mut random).into_iter().enumerate().map(|(me, input)| {
            let mut order = Vec::from_iter(0..setting.workers);
            order.shuffle(&mut random);
            StandIn::new(setting, input, Transfers::new(me, order))
        });
        Crew {
            setting,
            stand_ins: stand_ins.collect(),
            random,
            popularity: Popularity::new(&setting),
            job: None,
            speeds: vec![[1.0; 2]; setting.workers],
            is_gone: vec![false; setting.workers],
        }
    }

    pub fn begin_session(&mut self, worker: WorkerId) -> Holdings {
        self.stand_ins[worker.0 as usize].begin_session(self.job.as_ref())
    }

    pub fn obey(&mut self, worker: WorkerId, order: Order) {
        let (job, stand_in) = (&mut self.job, &mut self.stand_ins[worker.0 as usize]);
        match &order {
            Order::Open(brief) if job.as_ref().is_none_or(|job| job.brief.job != brief.job) => {
                *job = Some(Job::new(brief.clone(), &self.setting, &self.popularity));
            }
            Order::Job(id, JobOrder::Sources(changes)) if worker.0 as usize == READER => {
                if let Some(job) = job.as_mut().filter(|job| job.brief.job == *id) {
                    job.set_sources(changes.iter());
                }
            }
            Order::Ask(number, Question::Sample(wanted)) => {
                let rows = wanted.scan.facts.rows / u64::from(wanted.scan.part.count);
                let rows = rows.min(SAMPLE_ROWS_MAX).min(self.setting.budget().scan_bytes() / 32);
                let keys = self.popularity.sample(rows, wanted.keys_max as usize, &mut self.random);
                return stand_in.events.push(Event::Answer(*number, Answer::Sampled(keys)));
            }
            _ => {}
        }
        stand_in.obey(order, job.as_ref());
    }

    pub fn is_frozen(&self, worker: usize) -> bool {
        self.speeds[worker] == [0.0; 2]
    }

    /// Lets `step` pass, which ends at `now`.
    pub fn advance(&mut self, step: Duration, now: Duration) {
        let seconds = step.as_secs_f64();
        let full_bytes = self.setting.link_bytes_per_second() * seconds;
        let room = Vec::from_iter(self.speeds.as_flattened().iter().map(|it| it * full_bytes));
        let awake = Vec::from_iter((0..self.stand_ins.len()).filter(|&at| !self.is_frozen(at)));
        let (stand_ins, is_gone) = (&mut self.stand_ins, &self.is_gone[..]);
        for (&at, job) in awake.iter().zip(self.job.iter().cycle()) {
            stand_ins[at].pull(job, Weather { seconds, room_bytes: room[2 * at], is_gone });
        }
        let demands = awake.iter().flat_map(|&at| stand_ins[at].transfers.demands());
        let mut granted = share(&Vec::from_iter(demands), room).into_iter();
        for &at in &awake {
            stand_ins[at].transfers.receive(&mut granted, seconds);
            let pulled = self.job.as_ref().map(|job| stand_ins[at].finish_pulls(job, is_gone));
            for portion in pulled.into_iter().flatten() {
                let (sender, bytes) = (&mut stand_ins[portion.from], portion.input_bytes);
                sender.merge_seconds += self.setting.cpu_seconds_for(bytes, MERGE_PART);
                sender.used.read_bytes += bytes * RUN_RATIO;
            }
            for (from, bytes) in stand_ins[at].finish_copies(is_gone) {
                stand_ins[from].used.read_bytes += bytes as f64;
            }
            stand_ins[at].compute(seconds);
            stand_ins[at].beat(now);
        }
    }
}

pub fn hello(setting: &Setting, number: usize) -> Hello {
    Hello {
        address: Address(format!("worker-{number:04}.joins.example:7400")),
        site: setting.site(number),
        incarnation: Incarnation(number as u64),
        mark: None,
        capacity: setting.budget().capacity(),
    }
}
