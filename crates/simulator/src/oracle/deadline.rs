//! Whether a run ends in time once its faults have healed. A job that crawls does make progress, and
//! so passes every other check.

use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Location, Sides, TableFile};

use super::{Promise, Violation};
use crate::data::{Content, RUN_BYTES_PER_BYTE};
use crate::host::Gear;
use crate::worker::result_bytes;
use crate::world::World;

/// Whatever the faults, unless processors are sluggish.
const RUN_MAX: Duration = Duration::from_secs(1500);
/// For all that does not depend on sizes: elections, the leader's delays, and the commit.
const OVERHEAD_PER_JOB: Duration = Duration::from_secs(30);
/// Work is done again after a move, and for each piece of a hot key.
const REPEATS_MAX: f64 = 3.0;

/// All that has been asked of the cluster.
#[derive(Default)]
pub struct Workload {
    /// A job may wait out its patience, and then fail.
    waiting: Duration,
    moved_bytes: f64,
    computed_bytes: f64,
    /// Scans beyond the first that no schedule could avoid, if one worker had to make them all.
    rescanned_bytes: f64,
}

impl World {
    pub(super) fn note_submitted(&mut self, job: &Job) {
        self.stage.facts.workload.waiting += job.request.patience + OVERHEAD_PER_JOB;
        self.note_work(job);
    }

    /// Only a sum that truly came out wrong earns the time to do the work twice.
    pub(super) fn note_redone(&mut self, job: &Job) {
        if self.stage.facts.corruptions.contains_key(&job.id) {
            self.note_work(job);
        }
    }

    fn note_work(&mut self, job: &Job) {
        let inputs = job.join.as_ref().map(|join| {
            let version = |&input| self.quorum.catalog.tables().version(input);
            let files =
                join.plan.inputs.map(|it| version(it).map_or(&[][..], |it| &it.table.files));
            let bytes =
                files.map(|files| files.iter().map(|it| it.facts.bytes as f64).sum::<f64>());
            let weight = |file| self.content(file).map_or(0.0, |it| it.skew.weight);
            (bytes.left + bytes.right, files.map(|files| files.iter().map(weight).sum::<f64>()))
        });
        let (input_bytes, Sides { left, right }) = inputs.unwrap_or_default();
        let rooms = self.hosts.iter().map(|host| host.gear.spec.capacity.run_bytes_max);
        let room_bytes = rooms.min().expect("there are hosts") as f64;
        let windows = (input_bytes * RUN_BYTES_PER_BYTE / room_bytes).ceil().max(1.0);
        let workload = &mut self.stage.facts.workload;
        workload.rescanned_bytes += (windows - 1.0) * input_bytes;
        workload.moved_bytes +=
            input_bytes + result_bytes(input_bytes, (left * right) as u64) as f64;
        workload.computed_bytes += 2.0 * input_bytes;
    }

    /// The time allowed is what the slowest link and one thread would need, a few times over.
    pub(super) fn lateness(&self) -> Option<Violation> {
        let facts = &self.stage.facts;
        let thread = self.slowest(|gear| gear.spec.compute_bytes_per_second);
        let Workload { waiting, moved_bytes, computed_bytes, rescanned_bytes } = facts.workload;
        let once = moved_bytes / self.slowest_link_bytes_per_second() + computed_bytes / thread;
        let seconds = REPEATS_MAX * once + rescanned_bytes / thread;
        let allowed = waiting + OVERHEAD_PER_JOB + Duration::from_secs_f64(seconds);
        let took = self.stage.now - facts.healed_at;
        // A join that goes on from a disk that fails for good is not owed any pace.
        let mut jobs = self.quorum.catalog.jobs().all_running().iter();
        let has_healed = jobs.all(|job| self.survives_enough(job));
        let run_max = if facts.is_sluggish { RUN_MAX + allowed } else { RUN_MAX };
        let detail = match self.stage.now {
            now if now > run_max => format!("the jobs have not ended after {run_max:.0?}"),
            _ if has_healed && took > allowed => format!("the jobs crawl for over {allowed:.0?}"),
            _ => return None,
        };
        Some(Violation { promise: Promise::Ends, detail })
    }

    pub(super) fn slowest_link_bytes_per_second(&self) -> f64 {
        self.slowest(|gear| {
            let loss = gear.ailments.inbound_loss.max(gear.ailments.outbound_loss);
            gear.spec.link_bytes_per_second * (1.0 - loss)
        })
    }

    fn slowest(&self, rate: impl Fn(&Gear) -> f64) -> f64 {
        let gears = self.hosts.iter().map(|host| &host.gear).filter(|gear| gear.has_arrived);
        gears.map(rate).reduce(f64::min).expect("the founders have arrived")
    }

    fn content(&self, file: &TableFile) -> Option<&Content> {
        match &file.location {
            Location::Store(id) => Some(&self.stage.facts.written.get(id)?.first()?.0),
            location => {
                Some(&self.hosts.iter().find_map(|host| host.gear.disk.file(location))?.content)
            }
        }
    }
}
