//! Works out afresh, from the whole state of a join, what is left to do and when it will end.

use lazyjoin_model::{Direction, Redundancy, are_pulls_tiny};

use crate::by_worker::ByWorker;
use crate::costs::PULL_OVERHEAD_BYTES;
use crate::forecast::{Backlog, Forecast};
use crate::interface::View;
use crate::offers::measured_ranges;
use crate::plan::task_bytes;
use crate::resources::{CRAWLING, SLOW, trusted};
use crate::state::JoinState;

/// Brings the costs of the open tasks up to date with the scan, and the forecast with everything.
pub(crate) fn update_forecast(join: &mut JoinState, view: View) {
    for open in join.tasks.all_mut().filter(|open| open.is_fetching()) {
        let cost = join.sizes.cost(open.task.cover);
        join.receivers[open.worker].assigned_bytes += cost - open.cost;
        open.cost = cost;
    }
    let is_able = |owner| {
        join.takes_work(owner, view)
            && !join.receivers[owner].is_cut_off
            && join.shares.speed(view.fleet, owner, Direction::Outbound) >= CRAWLING
    };
    join.local_hot =
        join.local_hot.measured(&join.tasks, &join.sizes, &join.senders, is_able, view);
    join.forecast = forecast(join, view);
    join.ranges = measured_ranges(join, view);
    for worker in view.fleet.willing() {
        // One whose scan lags, or that is getting a file, gets no tasks, and must not draw the copies in their place.
        let bytes = match join.senders.lags(worker) || join.senders.is_moving_file(worker) {
            true => join.forecast.share_bytes,
            false => join.tasks.of(worker).map(|open| open.unfetched_bytes()).sum(),
        };
        join.copies.set_unfetched_bytes(worker, bytes);
    }
    let behind = join.local_hot.behind(&join.forecast, |it| join.backlog(it));
    behind.into_iter().for_each(|it| join.local_hot.open_to_all(it));
}

fn forecast(join: &JoinState, view: View) -> Forecast {
    let JoinState { sizes, tasks, local_hot, copies, shares, .. } = join;
    let shuffled = tasks
        .unassigned()
        .shuffled_within(view.ledger.extent().whole())
        .map(|cover| sizes.cost(cover));
    let unassigned = shuffled.sum::<f64>() + local_hot.unassigned_bytes();
    let unassigned_bytes = unassigned - local_hot.kept_bytes_total();
    let open = tasks.counted().fold(Backlog::default(), |sum, it| sum + join.backlog_of(it));
    let mut repair_bytes = ByWorker::<f64>::default();
    let mut uncopied_bytes = unassigned * join.result_ratio() + open.outbound_bytes;
    for accepted in copies.wanted().filter_map(|id| view.ledger.segment(id)) {
        let (id, bytes) = (accepted.segment.id, accepted.segment.stats.bytes as f64);
        let (bytes_left, holders) =
            (bytes * (1.0 - copies.fraction_arrived(id)), copies.holders(id));
        uncopied_bytes += bytes_left;
        holders.iter().for_each(|&it| repair_bytes[it] += bytes_left / holders.len() as f64);
    }
    let unfetched_bytes = unassigned_bytes + open.inbound_bytes;

    // Object storage is at one end of a download or an upload, so those load only one direction.
    let (copied_in, copied_out) = match view.ledger.redundancy() {
        Redundancy::OneCopy => (0.0, 0.0),
        Redundancy::ObjectStore => (0.0, uncopied_bytes),
        _ => (uncopied_bytes, uncopied_bytes),
    };
    let inbound_bytes = unfetched_bytes + copied_in + join.senders.undownloaded_bytes();
    let typical_rate = view.fleet.resources().typical_link_rate();
    let able = Vec::from_iter(view.fleet.willing().filter(|&it| !join.receivers[it].is_cut_off));
    let seconds = |bytes: f64, direction| {
        let speed: f64 = able.iter().map(|&it| shares.speed(view.fleet, it, direction)).sum();
        bytes / (speed.max(0.01) * typical_rate)
    };
    let mut rates = ByWorker::default();
    for (worker, _) in view.roster.iter() {
        let rate = |direction| typical_rate * trusted(shares.speed(view.fleet, worker, direction));
        let (inbound_bytes, outbound_bytes) = (rate(Direction::Inbound), rate(Direction::Outbound));
        rates[worker] = Backlog { inbound_bytes, outbound_bytes };
    }
    rates.default = Backlog { inbound_bytes: typical_rate, outbound_bytes: typical_rate };

    let (input_bytes, live) = (join.forecast.input_bytes, view.fleet.live().count().max(1) as f64);
    // This goes by the roster. While most workers are silent, or have yet to find a new
    // leader, the rest must not get huge tasks.
    let workers = view.roster.staying().count();
    let task_bytes = task_bytes(input_bytes as u64, workers, view.fleet);
    let seconds_left = seconds(inbound_bytes, Direction::Inbound)
        .max(seconds(unfetched_bytes + copied_out, Direction::Outbound));
    let own_seconds = own_seconds(join, unassigned, &repair_bytes, copied_out > 0.0, view);
    Forecast {
        seconds_left,
        end_seconds: own_seconds.iter().map(|it| *it.1).fold(seconds_left, f64::max),
        own_seconds,
        input_bytes,
        task_bytes: task_bytes as f64,
        are_pulls_tiny: are_pulls_tiny(task_bytes, workers),
        share_bytes: input_bytes / live,
        overhead_bytes: PULL_OVERHEAD_BYTES * live,
        unassigned_bytes,
        assigned_bytes: able.iter().map(|&it| join.receivers[it].assigned_bytes).sum(),
        unfetched_bytes,
        uncopied_bytes,
        spread_bytes: unfetched_bytes - local_hot.owed_bytes_total(),
        repair_bytes,
        speed_total: able.iter().map(|&it| shares.task_speed(view.fleet, it)).sum(),
        result_ratio: join.result_ratio(),
        typical_rate,
        rates,
    }
}

/// A slow worker must send the rows that no faster one has, and its other work may yet be moved. A sound
/// one keeps the segments that it has fetched, and the copies that are on their way to it.
fn own_seconds(
    join: &JoinState,
    unassigned_bytes: f64,
    repair_bytes: &ByWorker<f64>,
    are_segments_sent: bool,
    view: View,
) -> ByWorker<f64> {
    let (tasks, resources) = (&join.tasks, view.fleet.resources());
    // A slow sender's rows are the last that a task gets.
    let fetching = tasks.counted().filter(|it| it.is_fetching() && !it.is_local);
    let wanted_bytes = unassigned_bytes + fetching.map(|it| it.cost).sum::<f64>();
    let mut seconds = ByWorker::default();
    for worker in view.fleet.live() {
        let mut bytes = join.senders.part_stranded(worker) * wanted_bytes;
        if are_segments_sent && join.shares.task_speed(view.fleet, worker) >= SLOW {
            let fetched = tasks
                .of(worker)
                .filter(|it| !it.is_fetching() && !tasks.is_speculative(it.task.id));
            let unsent: f64 = fetched.map(|it| join.backlog_of(it).outbound_bytes).sum();
            bytes += (unsent + repair_bytes[worker]).max(join.copies.backlog(worker));
        }
        seconds[worker] = bytes / (resources.sending_speed(worker) * resources.typical_link_rate());
    }
    seconds
}
