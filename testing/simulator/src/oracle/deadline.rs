//! Checks that a run ends in reasonable time once its faults have healed. A job that is merely very
//! slow keeps making progress, and so would pass every other check.

use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Location, Sides, TableFile};

use super::{Promise, Violation, endings, liveness, retirements};
use crate::client::Operation;
use crate::data::{Content, RUN_BYTES_PER_BYTE};
use crate::host::Hardware;
use crate::worker::result_bytes;
use crate::world::World;

/// No run may take longer, whatever its faults. With slow processors, the time for the work is
/// added.
const RUN_MAX: Duration = Duration::from_secs(1500);
/// The allowance for all that does not depend on sizes: elections, the leader's delays, and the
/// commit.
const OVERHEAD_PER_JOB: Duration = Duration::from_secs(30);
/// How many times over the work may be done. It is repeated when a task moves, and for each piece
/// of a hot key.
const REPEATS_MAX: f64 = 3.0;

/// The total work of all jobs submitted so far, from which the deadline is computed.
#[derive(Default)]
pub struct Workload {
    /// The sum of the jobs' stall timeouts and overheads, since a job may wait out its timeout
    /// before it fails.
    waiting: Duration,
    moved_bytes: f64,
    computed_bytes: f64,
    /// Input that must be scanned again for later passes, if one worker's scratch had to hold it
    /// all.
    rescanned_bytes: f64,
}

pub(super) fn record_submitted(world: &mut World, job: &Job) {
    world.env.history.workload.waiting += job.request.stall_timeout + OVERHEAD_PER_JOB;
    record_work(world, job);
}

/// Allows time for a job's work once more, but only if a fault really did corrupt one of its
/// checksums.
pub(super) fn record_redone(world: &mut World, job: &Job) {
    if world.env.history.corruptions.contains_key(&job.id) {
        record_work(world, job);
    }
}

fn record_work(world: &mut World, job: &Job) {
    let inputs = job.join.as_ref().map(|join| {
        let table = |&input| world.quorum.catalog.tables().table(input);
        let files = join.plan.inputs.map(|it| table(it).map_or(&[][..], |it| &it.files));
        let bytes = files.map(|files| files.iter().map(|it| it.stats.bytes as f64).sum::<f64>());
        let weight = |file| content(world, file).map_or(0.0, |it| it.skew.weight);
        (bytes.left + bytes.right, files.map(|files| files.iter().map(weight).sum::<f64>()))
    });
    let (input_bytes, Sides { left, right }) = inputs.unwrap_or_default();
    let rooms = world.hosts.iter().map(|host| host.hardware.spec.capacity.run_bytes_max);
    let room_bytes = rooms.min().expect("there are hosts") as f64;
    let passes = (input_bytes * RUN_BYTES_PER_BYTE / room_bytes).ceil().max(1.0);
    let workload = &mut world.env.history.workload;
    workload.rescanned_bytes += (passes - 1.0) * input_bytes;
    workload.moved_bytes += input_bytes + result_bytes(input_bytes, (left * right) as u64) as f64;
    workload.computed_bytes += 2.0 * input_bytes;
}

/// The time allowed is what the slowest link and one thread would need, a few times over.
pub(super) fn lateness(world: &World) -> Option<Violation> {
    let history = &world.env.history;
    let thread = slowest(world, |it| it.spec.compute_bytes_per_second * it.compute_speed(1));
    let Workload { waiting, moved_bytes, computed_bytes, rescanned_bytes } = history.workload;
    // With no job at all, the run would be too slow before an operator who is told of an obstacle gave up.
    let mut operations = world.clients.iter().filter_map(|client| client.operations.front());
    let waiting =
        match waiting.is_zero() && operations.any(|it| matches!(it, Operation::Retire(..))) {
            true => retirements::STALL_TIMEOUT,
            false => waiting,
        };
    let once = moved_bytes / slowest_link_bytes_per_second(world) + computed_bytes / thread;
    let seconds = REPEATS_MAX * once + rescanned_bytes / thread;
    let allowed = waiting + OVERHEAD_PER_JOB + Duration::from_secs_f64(seconds);
    let took = world.env.now - history.healed_at;
    // A job or a commit that depends on a permanently faulty host may be as slow as it likes, up
    // to `run_max`.
    let mut jobs = world.quorum.catalog.jobs().all_running().iter();
    let has_healed =
        jobs.all(|job| endings::survives_enough(world, job)) && !liveness::lacks_witnesses(world);
    let run_max = if history.has_slow_cpu { RUN_MAX + allowed } else { RUN_MAX };
    let detail = match world.env.now {
        now if now > run_max => format!("the jobs have not ended after {run_max:.0?}"),
        _ if has_healed && took > allowed => {
            format!("the jobs are too slow, and take over {allowed:.0?}")
        }
        _ => return None,
    };
    Some(Violation { promise: Promise::Ends, detail })
}

/// A transfer also needs an uplink, and the half of a disk that is left to it.
pub(super) fn slowest_link_bytes_per_second(world: &World) -> f64 {
    slowest(world, |hardware| {
        let loss = hardware.condition.inbound_loss.max(hardware.condition.outbound_loss);
        let link = hardware.spec.link_bytes_per_second * (1.0 - loss);
        link.min(hardware.spec.uplink_bytes_per_second).min(hardware.disk_bytes_per_second() / 2.0)
    })
}

fn slowest(world: &World, rate: impl Fn(&Hardware) -> f64) -> f64 {
    let hardware =
        world.hosts.iter().map(|host| &host.hardware).filter(|hardware| hardware.is_in_cluster);
    hardware.map(rate).reduce(f64::min).expect("the cluster has workers")
}

pub(super) fn content<'a>(world: &'a World, file: &TableFile) -> Option<&'a Content> {
    match &file.location {
        Location::Store(id) => Some(&world.env.history.written.get(id)?.first()?.value),
        location => {
            Some(&world.hosts.iter().find_map(|host| host.hardware.disk.file(location))?.content)
        }
    }
}
