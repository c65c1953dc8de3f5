//! Takes an edit from its result to its commit, beside the other edits of its table.
//!
//! ```text
//! Editing --> Adoption of its own files, in line <--> Adoption of the next version, in turn --> commit
//!     `----------------------------------------------------^   (if nobody else has the turn)
//! ```
//!
//! The files that were written for an edit, and their copies, outlast a rival's commit. Only its links to the
//! table's files do not, so edits make those in turn, the oldest first. An edit holds up others only while its own
//! files have their copies, it advances, and it lacks no copy that has nowhere to go. Turns save work: the catalog alone orders the commits.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, Job};
use lazyjoin_model::JobId;
use rand::Rng;

use super::adoption::{Adoption, Author, Remains};
use super::editing::Editing;
use super::keeping::Keeping;
use super::leftovers::Leftovers;
use super::runner::Runner;
use super::securing::Securing;
use crate::cluster::outbox::Topic;
use crate::cluster::views::{Director, Observer};
use crate::progress::stall_timer::StallTimer;
use crate::tables::rules::{Attainable, aim_of};

/// After so many tries, an edit waits for the only holder of a file that was recut.
const RECUTS_MAX: u32 = 8;

/// What the running jobs have of their edits.
pub(super) struct Edits<'a> {
    pub runners: &'a mut BTreeMap<JobId, Runner>,
    pub keepings: &'a mut BTreeMap<JobId, Keeping>,
}

impl Edits<'_> {
    /// Whether the job is an edit that is due to have another runner.
    pub fn is_due(&self, job: JobId, cluster: Observer) -> bool {
        match self.runners.get(&job) {
            Some(Runner::Editing(it)) => it.is_done() || it.is_outdated(cluster.catalog()),
            Some(Runner::Adoption(it)) => {
                it.shunned.is_some()
                    || it.must_settle
                    || it.is_overtaken(cluster.catalog())
                    || (it.awaits_turn() && self.is_turn_free(job, cluster))
            }
            _ => false,
        }
    }

    fn is_turn_free(&self, id: JobId, cluster: Observer) -> bool {
        let catalog = cluster.catalog();
        let Some(job) = catalog.jobs().running(id).filter(|it| it.request.mode().keeps_rows())
        else {
            return true;
        };
        let is_rival = |it: &&Job| {
            it.id != id && it.request.into == job.request.into && it.request.mode().keeps_rows()
        };
        let holds_turn = |rival: &&Job| matches!(self.runners.get(&rival.id), Some(Runner::Adoption(it)) if it.holds_turn(cluster));
        let mut holders = catalog.jobs().all_running().iter().filter(is_rival).filter(holds_turn);
        let is_first_try = |it| self.keepings.get(&it).is_none_or(|it| it.overtakings.count == 0);
        holders.all(|it| reads_its_table(job, catalog) && is_first_try(it.id))
    }

    /// Returns the edit's next runner, unless it has failed.
    pub fn advance(
        &mut self,
        id: JobId,
        mut timer: StallTimer,
        is_taken_over: bool,
        cluster: &mut Director,
    ) -> Option<Runner> {
        let is_turn_free = self.is_turn_free(id, cluster.observer());
        let (now, random) = (cluster.fleet.now(), cluster.random.random());
        let job = cluster.catalog().jobs().running(id)?;
        let (rule, stall_timeout) = (job.redundancy, job.request.stall_timeout);
        let keeping = self.keepings.entry(id).or_insert_with(|| Keeping::new(id, rule, now));
        let aim = aim_of(job, cluster.catalog());
        if job.awaits_earlier() {
            return Some(Runner::Staging);
        }
        let (mut remains, mut is_overtaken, mut has_own_copies) =
            (Remains::default(), false, false);
        let earlier = match self.runners.insert(id, Runner::Queued) {
            Some(Runner::Editing(it)) => Some(*it),
            Some(Runner::Adoption(mut it)) => {
                cluster.outbox.cancel_questions(|it| matches!(it, Topic::Job(of, _) if *of == id));
                (is_overtaken, has_own_copies) =
                    (it.is_overtaken(cluster.catalog()), it.has_own_copies());
                keeping.has_settled |= it.must_settle;
                let shunned = it.shunned.take();
                if shunned.is_none() {
                    timer = it.securing.timer;
                }
                let editing;
                (editing, remains) = it.into_editing(now);
                keeping.losses += u32::from(shunned.is_some());
                keeping.shunned.extend(shunned.iter().flatten());
                editing.filter(|_| shunned.is_none())
            }
            _ => None,
        };
        let catalog = cluster.catalog();
        let editing = Editing::new(catalog.jobs().running(id)?, random, timer, catalog);
        let mut editing = editing.map_err(|failure| cluster.log.fail(id, failure)).ok();
        let is_first = earlier.is_none();
        let is_undone =
            earlier.is_some_and(|it| !editing.as_mut().is_some_and(|new| new.resume(it)));
        if is_undone {
            cluster.outbox.cancel_questions(|it| matches!(it, Topic::Job(of, _) if *of == id));
        }
        let mut editing = editing?;
        if is_first && is_taken_over && !editing.errands.is_done() {
            editing.leftovers = Leftovers::of_earlier_leaders();
        }
        if (is_overtaken || is_undone) && !keeping.overtakings.add(stall_timeout, now) {
            let obstacle = "other jobs kept replacing its table before it could commit";
            timer.give_up(vec![obstacle.into()], &mut cluster.proposer());
            return None;
        }
        let Remains { mut copies, failing } = remains;
        if !editing.is_done() {
            copies.retain(|_| false, cluster);
            editing.errands.shunned.clone_from(&keeping.shunned);
            return Some(Runner::Editing(editing.into()));
        }
        let is_in_turn = is_turn_free && (has_own_copies || keeping.overtakings.count == 0);
        let finished = editing.finish(cluster.observer());
        let (mut table, summary) = finished.map_err(|it| cluster.log.fail(id, it)).ok()?;
        if !is_in_turn {
            (table.files, table.hidden) = (editing.own_files(), Vec::new());
        } else {
            copies.absorb(keeping.hand_over());
        }
        let is_aiming = !keeping.has_settled && Attainable::now(cluster.observer()).allows(aim);
        let rule = if is_aiming { aim } else { rule };
        let securing = Securing::new(id, rule, timer, keeping.since).continuing(copies);
        let may_recut_again = keeping.losses < RECUTS_MAX;
        let author = Author::Edit { editing: editing.into(), is_in_turn, may_recut_again };
        let adoption = Adoption::new(table, author, summary, securing, cluster).doubting(failing);
        Some(Runner::Adoption(adoption.into()))
    }
}

/// Such a job may fail if a rival commits first, so it races where that starves nobody.
fn reads_its_table(job: &Job, catalog: &Catalog) -> bool {
    catalog.kept_by(&job.request).is_some_and(|base| job.pins().any(|it| it == base.table.job))
}
