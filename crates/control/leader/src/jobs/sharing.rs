//! Shares the workers and their scratch among the running joins, by their [precedence](super::precedence).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::JobId;

use super::heavy;
use super::precedence::{Contender, SMALL_BYTES_PER_WORKER, Turns, Urgency};
use crate::cluster::views::Observer;
use crate::join::Join;
use crate::progress::stall_timer::StallTimer;

/// A large job that has work for only a few workers still holds the others for this long. That is enough for its
/// last tasks and the round trips of a commit, which full links would make twice as slow.
const NARROW_HOLD_MAX: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Sharing {
    turns: BTreeMap<JobId, Turns>,
    /// Since when each job has had work for less than half of the workers.
    narrow_since: BTreeMap<JobId, Duration>,
}

/// A job that is checking its table in object storage, merging its files, or committing.
pub(super) struct AtTable {
    pub job: JobId,
    pub timer: StallTimer,
    pub merges_left: usize,
}

impl Sharing {
    /// Tells each join whether it is held, and whether another has the scratch. That goes to one join at
    /// a time when each needs all of it, since sharing it would multiply the passes of every one.
    pub fn review<'a>(
        &mut self,
        joins: impl Iterator<Item = &'a mut Join>,
        at_table: &[AtTable],
        cluster: Observer,
    ) {
        let known = |join: &'a mut Join| {
            Some((contender(join.job, cluster)?, cluster.view(join.job)?, join))
        };
        let mut joins = Vec::from_iter(joins.filter_map(known));
        joins.sort_by_key(|(it, ..)| (Reverse(it.urgency), it.place));
        self.turns.retain(|&job, _| joins.iter().any(|(.., join)| join.job == job));
        self.narrow_since.retain(|&job, _| cluster.catalog().jobs().running(job).is_some());

        let (now, mut busy, mut is_scratch_taken) =
            (cluster.fleet.now(), self.holders(at_table, cluster), false);
        for (contender, view, Join { job, schedule, stalls, .. }) in joins {
            // A worker that is leaving has only a little time to hand its work over.
            let mut leaving = view.fleet.live().filter(|&it| view.fleet.is_leaving(it));
            let is_outranked = busy.iter().any(|it: &Contender| it.holds(contender))
                && !leaving.any(|it| schedule.needs(it, view));
            let turns = self.turns.entry(*job).or_insert(Turns::new(now));
            let (task_time, scanned) = (schedule.task_time(), schedule.scanned_fraction());
            schedule.set_outranked(turns.is_held(is_outranked, task_time, scanned, now));
            schedule.set_scratch_taken(is_scratch_taken);
            if stalls.is_moving(now) {
                is_scratch_taken |= schedule.is_worth_waiting_for(now);
                let is_wide = schedule.wants_most_workers(view);
                let was_wide = self.was_lately_wide(*job, is_wide, now) && !contender.is_small;
                busy.extend((is_wide || was_wide).then_some(contender));
            }
        }
    }

    fn holders(&mut self, at_table: &[AtTable], cluster: Observer) -> Vec<Contender> {
        let (now, mut holders) = (cluster.fleet.now(), Vec::new());
        for &AtTable { job, timer, merges_left } in at_table {
            let is_wide = 2 * merges_left >= cluster.fleet.live().count();
            if self.was_lately_wide(job, is_wide, now) && !timer.is_stalling(now) {
                holders.extend(contender(job, cluster).filter(|it| !it.is_small));
            }
        }
        holders
    }

    fn was_lately_wide(&mut self, job: JobId, is_wide: bool, now: Duration) -> bool {
        let since = self.narrow_since.entry(job).or_insert(now);
        *since = if is_wide { now } else { *since };
        now < *since + NARROW_HOLD_MAX
    }
}

pub(super) fn contender(job: JobId, cluster: Observer) -> Option<Contender> {
    let (jobs, roster) = (cluster.catalog().jobs(), cluster.catalog().roster());
    let owner = jobs.running(job)?.owner();
    let (place, running) = jobs.all_running().iter().enumerate().find(|(_, it)| it.id == owner)?;
    let small_bytes = SMALL_BYTES_PER_WORKER * roster.staying().count() as u64;
    Some(Contender {
        urgency: Urgency::of(&running.request),
        place,
        is_small: is_within(small_bytes, job, cluster)?,
        is_light: heavy::is_light(job, cluster),
    })
}

/// Goes by the files, since a join that keeps few rows may still scan many. It stops at the limit.
fn is_within(bytes: u64, job: JobId, cluster: Observer) -> Option<bool> {
    let tables = cluster.view(job)?.tables;
    let mut files = tables.left.files.iter().chain(&tables.right.files);
    Some(files.try_fold(bytes, |left, file| left.checked_sub(file.stats.bytes)).is_some())
}
