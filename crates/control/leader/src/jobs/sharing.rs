//! Shares the workers and their scratch among the running joins, by their [precedence](super::precedence).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lazyjoin_model::JobId;

use super::heavy;
use super::precedence::{Contender, SMALL_BYTES_PER_WORKER, Turns, Urgency};
use crate::cluster::views::Observer;
use crate::join::Join;

#[derive(Default)]
pub(super) struct Sharing(BTreeMap<JobId, Turns>);

impl Sharing {
    /// Tells each join whether it is held, and whether another has the scratch. That goes to one join at
    /// a time when each needs all of it, since sharing it would multiply the passes of every one.
    pub fn review<'a>(&mut self, joins: impl Iterator<Item = &'a mut Join>, cluster: Observer) {
        let known = |join: &'a mut Join| {
            Some((contender(join.job, cluster)?, cluster.view(join.job)?, join))
        };
        let mut joins = Vec::from_iter(joins.filter_map(known));
        joins.sort_by_key(|(it, ..)| (Reverse(it.urgency), it.place));
        self.0.retain(|&job, _| joins.iter().any(|(.., join)| join.job == job));

        let (now, mut busy, mut is_scratch_taken) = (cluster.fleet.now(), Vec::new(), false);
        for (contender, view, Join { job, schedule, stalls, .. }) in joins {
            // A worker that is leaving has only a little time to hand its work over.
            let mut leaving = view.fleet.live().filter(|&it| view.fleet.is_leaving(it));
            let is_outranked = busy.iter().any(|it: &Contender| it.holds(contender))
                && !leaving.any(|it| schedule.needs(it, view));
            let turns = self.0.entry(*job).or_insert(Turns::new(now));
            let (task_time, scanned) = (schedule.task_time(), schedule.scanned_fraction());
            schedule.set_outranked(turns.is_held(is_outranked, task_time, scanned, now));
            schedule.set_scratch_taken(is_scratch_taken);
            if stalls.is_moving(now) {
                is_scratch_taken |= schedule.is_worth_waiting_for(now);
                busy.extend(schedule.wants_most_workers(view).then_some(contender));
            }
        }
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
