//! Gives tasks to workers, as late as will keep them busy.
//!
//! A worker gets a task when it says that it is running out of things to pull. So shares follow real
//! speeds without any estimate. Estimates only hold a worker back: from more than it could join and
//! send on, and from a task that it would finish after everyone else.

use lazyjoin_model::{Bottleneck, Cover, Direction, Span, WorkerId};
use lazyjoin_protocol::session::{JobOrder, Task, Twin};

use crate::fleet::Fleet;
use crate::homes::Homes;
use crate::interface::{Step, View};
use crate::offers::{Request, with_hot_slice};
use crate::ranges::Offer;
use crate::resources::SLOW;
use crate::room::fit_offer;
use crate::state::JoinState;
use crate::{alone, store, twins, uplinks};

/// No task can finish before the scan does, so filling the links until then takes many open
/// tasks. This part of a share is what a lost worker can waste.
const OPEN_SHARE_MAX: f64 = 0.6;
/// This part of the join stays unassigned until the scan is over, to even out the end with.
const RESERVE: f64 = 0.15;
const OPEN_TASKS_MAX: usize = 96;
/// Even the slowest worker gets this many, or it could never show that it has recovered.
const OPEN_TASKS_MIN: usize = 3;
/// Tasks that are fetched and not yet copied. With more, the worker is held up by something other
/// than its inbound link.
const UNSENT_TASKS_MAX: f64 = 10.0;
/// Before its scan ends, a worker cuts its local hot set into at most this many pieces along its
/// splits, and has at most this many tasks of it open.
const EARLY_PIECES_MAX: u32 = 4;
/// Each piece of a local hot set pulls the small side from every sender, and must be worth so many times that.
const PIECE_OVER_OVERHEAD_MIN: f64 = 8.0;

#[derive(Clone, Debug, Default)]
pub(crate) struct Assigner {
    /// The hot partitions that may still have unassigned cells, the largest last.
    hot_partitions: Vec<u32>,
}

impl Assigner {
    pub fn assign_all(&mut self, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
        if join.senders.is_scanned() {
            let shuffled = join.passes.clip(join.sizes.shuffled());
            self.hot_partitions =
                join.sizes.hotter_than(join.forecast.task_bytes, shuffled.partitions);
        }
        let mut workers: Vec<_> = view.fleet.live().collect();
        // If there is not enough for all, the fastest get it.
        let speed = |worker| join.shares.task_speed(view.fleet, worker);
        workers.sort_by(|&a, &b| speed(b).total_cmp(&speed(a)));
        workers.sort_by_key(|&worker| view.fleet.keeps_failing(worker));
        if view.stands_still() {
            // Or two workers that hang could pass the last task back and forth.
            workers.sort_by_key(|&worker| join.receivers[worker].backed_off_at);
        }
        // A task may take long to fail there, and the probes go on until that disk has room again.
        workers.sort_by_key(|&worker| view.fleet.has_failed_probe(worker));
        workers.into_iter().for_each(|worker| self.assign(worker, join, view, out));
    }

    /// Gives the worker what it can take of its local hot set, and then one task of the shuffle, or a
    /// batch of tiny groups.
    pub fn assign(
        &mut self,
        worker: WorkerId,
        join: &mut JoinState,
        view: View,
        out: &mut Vec<Step>,
    ) {
        if join.shares.is_held {
            return;
        }
        while let Some(offer) = next_local_hot_task(worker, join, view) {
            issue(worker, offer, join, view, out);
        }
        if !is_due_shuffled_task(worker, join, view) {
            return;
        }
        let (forecast, speed) = (&join.forecast, join.shares.task_speed(view.fleet, worker));
        let share_bytes = forecast.unassigned_bytes / forecast.speed_total.max(1.0);
        let bytes =
            (task_bytes_for(worker, share_bytes, join, view) * speed).max(task_bytes_min(join));
        let offers = match join.sizes.groups() {
            Some(groups) => {
                let (may_be_early, big) = (is_beyond_reserve(join), groups.edges.side);
                Request { worker, bytes, may_be_early, big, join, view }.offers()
            }
            None => Vec::from_iter(self.next_cover(worker, bytes, join, view).map(|it| (it, None))),
        };
        let offers =
            Vec::from_iter(offers.into_iter().map_while(|it| fit_offer(worker, it, join, view)));
        if offers.is_empty() {
            return;
        }
        let cost: f64 = offers.iter().map(|&(cover, _)| join.sizes.cost(cover)).sum();
        let is_due = if join.shares.are_fixed() {
            let quota = quota(worker, join, view);
            join.receivers[worker].assigned_bytes + cost.min(quota) / 4.0 <= quota
                || stands_in(worker, view)
        } else {
            // Anywhere else, the task of a tally would have to pull its part of the index too. A slow
            // worker is not exempt, or it would get back each task that is taken from it for being late.
            let is_home = |it: &Homes| it.partitions_of(worker).encloses(offers[0].0.partitions);
            (speed >= SLOW && join.homes.as_ref().is_some_and(is_home))
                || forecast.is_in_time(worker, join.backlog(worker), speed, cost)
        };
        // Whatever the estimates say, somebody must do it.
        if is_due || join.tasks.counted_len() == 0 || view.fleet.live().nth(1).is_none() {
            join.forecast.unassigned_bytes -= cost;
            join.forecast.assigned_bytes += cost;
            offers.into_iter().for_each(|offer| issue(worker, offer, join, view, out));
        }
    }

    /// The shuffle goes in the order of its partitions, which lets senders read ahead. Hot partitions
    /// and others' local hot sets wait until the scan has shown where to cut them. Then they go
    /// first, since their rows may all lie with a few senders.
    fn next_cover(
        &mut self,
        worker: WorkerId,
        bytes: f64,
        join: &JoinState,
        view: View,
    ) -> Option<Cover> {
        let JoinState { sizes, forecast, passes, .. } = join;
        let (unassigned, shuffled) = (join.tasks.unassigned(), passes.clip(sizes.shuffled()));
        if let Some(homes) = &join.homes {
            let carve = |home| {
                let partitions = shuffled.partitions.intersect(homes.partitions_of(home));
                sizes.carve(
                    unassigned.within(Cover { partitions, ..shuffled }),
                    bytes,
                    f64::INFINITY,
                )
            };
            let needs_help = |&home: &WorkerId| {
                !join.takes_work(home, view)
                    || join.shares.task_speed(view.fleet, home) < SLOW
                    || 2 * join.tasks.counted_len() < view.fleet.live().count()
            };
            let others = homes.workers().take_while(|_| join.senders.is_scanned());
            return carve(worker)
                .or_else(|| others.filter_map(|it| carve(it).filter(|_| needs_help(&it))).next());
        }
        let preferred = uplinks::narrow(worker, shuffled, join, view);
        if !join.senders.is_scanned() {
            let cover = || sizes.carve(unassigned.within(preferred), bytes, forecast.task_bytes);
            return is_beyond_reserve(join).then(cover)?;
        }
        let carve = |within| sizes.carve(unassigned.within(within), bytes, f64::INFINITY);
        while let Some(&partition) = self.hot_partitions.last() {
            let partitions = shuffled.partitions.intersect(Span::single(partition));
            match carve(Cover { partitions, ..shuffled }) {
                Some(cover) => return Some(cover),
                None => self.hot_partitions.pop(),
            };
        }
        let local_hot = join.local_hot.open_covers().into_iter().map(|cover| passes.clip(cover));
        local_hot.chain([preferred, shuffled]).find_map(carve)
    }
}

fn is_beyond_reserve(join: &JoinState) -> bool {
    join.forecast.unassigned_bytes > join.forecast.input_bytes * RESERVE
}

/// What the worker is to be given in all, if shares are fixed.
pub(crate) fn quota(worker: WorkerId, join: &JoinState, view: View) -> f64 {
    let part = join.shares.task_speed(view.fleet, worker) / join.forecast.speed_total;
    (join.forecast.assigned_bytes + join.forecast.unassigned_bytes) * part
}

/// Whether the worker may pass its quota, because another keeps failing. Or those that fail would pass
/// their shares round for ever, while the sound ones sat idle. One that has itself failed may have room
/// again, which only a probe shows.
fn stands_in(worker: WorkerId, view: View) -> bool {
    let fleet = view.fleet;
    let is_any = |fails: fn(&Fleet, WorkerId) -> bool| {
        !fails(fleet, worker) && fleet.live().any(|it| fails(fleet, it))
    };
    is_any(Fleet::keeps_failing) || is_any(Fleet::has_failed_probe)
}

fn is_due_shuffled_task(worker: WorkerId, join: &JoinState, view: View) -> bool {
    let (receiver, resources) = (&join.receivers[worker], view.fleet.resources());
    let is_overloaded = resources.is_overloaded(worker) && !join.shares.are_fixed();
    // Pulls would only take the inbound link from its downloads, and make the scan end unevenly.
    let is_downloading = join.senders.has_downloads(worker);
    let is_inheriting = view.fleet.is_left_to_inherit(worker)
        && !join.shares.are_fixed()
        && join.tasks.counted_len() > 0;
    let is_moving_file = join.senders.is_moving_file(worker) && join.tasks.counted_len() > 0;
    receiver.is_ready
        && !is_downloading
        && !is_moving_file
        && !is_inheriting
        && !join.senders.lags(worker)
        && !receiver.is_cut_off
        && !is_overloaded
        && view.fleet.now() >= receiver.rests_until
        && join.takes_work(worker, view)
        && has_shuffle_begun(join, view)
        && alone::is_due_task(worker, join, view)
        && !join.senders.is_sending_replica(worker, view)
        && has_room(worker, join, view)
}

/// Tasks that are opened during the scan use the links while those would be idle.
fn has_shuffle_begun(join: &JoinState, view: View) -> bool {
    let scanned_min = if view.fleet.resources().bottleneck() == Bottleneck::Disks {
        // Their rows wait on the receiver's disk, which would only make the scan longer.
        0.9
    } else if join.forecast.are_pulls_tiny {
        // Hundreds of workers would all pull from the first few senders to finish a split.
        0.9
    } else {
        // Before there is anything to pull, every worker is ready for a task, the slow ones too.
        0.0
    };
    join.senders.scanned_fraction() > scanned_min && !join.senders.awaits_key_tests()
}

/// These tasks need little of the inbound link, so they do not wait until the worker is ready.
fn next_local_hot_task(worker: WorkerId, join: &JoinState, view: View) -> Option<Offer> {
    let mut sets = join.local_hot.left_for(worker).peekable();
    sets.peek()?;
    let threads = view.fleet.capacity(worker)?.scans.max(2) as usize;
    let unwritten = join.tasks.of(worker).filter(|open| open.is_local && !open.is_written());
    if !join.takes_work(worker, view)
        || unwritten.count() > threads
        || !has_room(worker, join, view)
        || uplinks::awaits_second_scans(worker, join, view)
    {
        return None;
    }
    let forecast = &join.forecast;
    let least_bytes =
        (PIECE_OVER_OVERHEAD_MIN * forecast.overhead_bytes).min(2.0 * forecast.task_bytes);
    // One of its scans may hang for ever, after another holder has done the split.
    let is_scanned = join.senders.has_scanned_all(worker) || join.senders.is_scanned();
    let bytes =
        task_bytes_for(worker, join.local_hot.kept_bytes(worker), join, view).max(least_bytes);
    let cover = sets.find_map(|set| {
        let within = match is_scanned {
            true => join.passes.clip(set),
            false => early_piece(worker, set, least_bytes, join, view)?,
        };
        let within = uplinks::narrow(worker, within, join, view);
        join.sizes.carve(join.tasks.unassigned().within(within), bytes, f64::INFINITY)
    })?;
    fit_offer(worker, with_hot_slice(worker, cover, join, view), join, view)
}

/// The scanned part of a local hot set. Each such piece repeats the small table's rows, which is
/// worth it only if a link would otherwise be idle. While input is downloaded, the outbound one is.
fn early_piece(
    owner: WorkerId,
    cover: Cover,
    least_bytes: f64,
    join: &JoinState,
    view: View,
) -> Option<Cover> {
    let is_link_idle = join.receivers[owner].is_ready || join.senders.undownloaded_bytes() > 0.0;
    let open = join.tasks.of(owner).filter(|open| open.is_local).count();
    if !is_link_idle || open >= EARLY_PIECES_MAX as usize {
        return None;
    }
    let (side, mut scanned) = (join.local_hot.side(), join.passes.clip(cover));
    let splits = view.ledger.extent().splits_read(cover, side);
    scanned.splits[side] = join.senders.scanned_prefix(side, splits);
    // Groups have cut the worker's rows into pieces already.
    let pieces_max = if view.ledger.group_of(cover).is_some() { 1 } else { EARLY_PIECES_MAX };
    join.tasks.unassigned().within(scanned).find(|&piece| {
        piece.splits[side].len() * pieces_max >= splits.len()
            && join.sizes.cost(piece) >= least_bytes
    })
}

/// A smaller task would be mostly overhead.
fn task_bytes_min(join: &JoinState) -> f64 {
    (2.0 * join.forecast.overhead_bytes).min(join.forecast.task_bytes / 2.0)
}

/// Tasks shrink as the worker's share of what is left does, so that all workers end together.
fn task_bytes_for(worker: WorkerId, share_bytes: f64, join: &JoinState, view: View) -> f64 {
    let Some(capacity) = view.fleet.capacity(worker) else { return 0.0 };
    let ordinary = join.forecast.task_bytes;
    let least = (ordinary / 4.0).max(task_bytes_min(join));
    let uploaded = store::task_bytes(share_bytes, capacity, join, view);
    let bytes = (share_bytes / 2.0).max(least).min(ordinary);
    let bytes = bytes.min(alone::task_bytes_max(share_bytes, capacity, join, view)).max(uploaded);
    bytes.min(capacity.block_bytes_max as f64 / 6.0)
}

/// Gives the worker a new task, and a partner its twin if that would spare the rack uplinks.
fn issue(
    worker: WorkerId,
    (cover, slice): Offer,
    join: &mut JoinState,
    view: View,
    out: &mut Vec<Step>,
) {
    let cover = join.earlier_cuts.confine(cover);
    join.local_hot.note_assigned(cover, join.sizes.cost(cover));
    let id = join.new_id();
    // Twins pull their own rows, which only a local hot set can afford in place of a slice.
    let twin = twins::choose_worker(worker, cover, join, view)
        .filter(|_| slice.is_none() || join.local_hot.is_local(worker, cover))
        .map(|worker| Twin { id: join.new_id(), worker });
    let task = Task {
        id,
        cover,
        bytes: join.sizes.task_bytes(cover) as u64,
        result_rows_max: join.sizes.result_rows_max(cover, join.forecast.task_bytes),
        prefers_own_rack: join.senders.scans_everywhere(),
        twin,
        slice: slice.filter(|_| twin.is_none()),
    };
    let second =
        twin.map(|it| (it.worker, Task { id: it.id, twin: Some(Twin { id, worker }), ..task }));
    for (worker, task) in [(worker, task)].into_iter().chain(second) {
        join.open_task(worker, task, view);
        join.receivers[worker].is_ready = false;
        join.order(worker, JobOrder::Task(task), out);
    }
}

fn has_room(worker: WorkerId, join: &JoinState, view: View) -> bool {
    let Some(capacity) = view.fleet.capacity(worker) else { return false };
    let (mut count, mut open_bytes, mut unsent_bytes) = (0, 0.0, 0.0);
    for open in join.tasks.of(worker) {
        count += 1;
        open_bytes += open.cost;
        unsent_bytes += if open.is_fetching() && !open.is_local { 0.0 } else { open.cost };
    }
    let speed = join.shares.speed(view.fleet, worker, Direction::Outbound);
    // A worker with many processors needs as many tasks to keep them busy.
    let threads = f64::from(capacity.scans);
    let unsent_max = (join.forecast.task_bytes * UNSENT_TASKS_MAX.max(2.0 * threads))
        .max(store::task_bytes(f64::MAX, capacity, join, view) * (threads + 1.0));
    let open_max = (join.forecast.share_bytes * OPEN_SHARE_MAX).max(unsent_max);
    count < OPEN_TASKS_MIN
        || (count < OPEN_TASKS_MAX.max(2 * capacity.scans as usize)
            && open_bytes < open_max * speed
            && unsent_bytes < unsent_max * speed)
}
