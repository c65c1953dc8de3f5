//! Lets workers go: one that is draining when no join needs it, and one that is retiring when no
//! table does either.
//!
//! ```text
//! staying <--> retiring --witnessed, its files confirmed elsewhere, no job needs it--> retired
//! ```
//!
//! A retiring worker still counts in the size of the roster, but is no witness. So a majority of
//! the old roster, all of whom stay, object to any log that is too old to know of the retirement.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Command, Version};
use lazyjoin_model::{Address, Failure, Losses, SegmentId, TableFile, WorkerId, WorkerState};
use lazyjoin_protocol::client::{Reply, Response, Retirement};
use lazyjoin_protocol::session::{Answer, Hello, Order, Question};

use crate::active::Active;
use crate::outbox::Topic;
use crate::{Action, Leader};

/// How a file would fare without the copy of a worker that is leaving.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prospect {
    Kept,
    /// A copy can be made, or a holder that is not counted as down has yet to confirm its own.
    Pending,
    Stranded,
}

#[derive(Default)]
struct Remainder {
    files: u64,
    bytes: u64,
    /// What is wrong with the first stranded file.
    stranded: Option<String>,
}

impl Leader {
    /// Whether the worker must be turned away rather than welcomed.
    pub fn has_retired(&self, hello: &Hello) -> bool {
        let last = self.cluster.catalog().roster().retired(&hello.address);
        last.is_some_and(|last| last == hello.incarnation || hello.mark.is_some())
    }

    pub(crate) fn set_retiring(&mut self, address: &Address, losses: Option<Losses>) -> Reply {
        if let Some(worker) = self.cluster.catalog().roster().find(address) {
            if losses == Some(Losses::Refused)
                && let Some(reason) = self.remainder(worker, Losses::Refused).stranded
            {
                return Err(Failure::CannotRetire { worker: address.clone(), reason }.into());
            }
            tracing::info!(%worker, %address, is_retiring = losses.is_some(), "a retirement");
            self.cluster.log.apply_surely(Command::SetRetiring(worker, losses));
            self.cluster.fleet.set_retiring(worker, losses.is_some());
        }
        self.retirement(address)
    }

    pub(crate) fn retirement(&self, address: &Address) -> Reply {
        let roster = self.cluster.catalog().roster();
        let Some(worker) = roster.find(address) else {
            roster.retired(address).ok_or_else(|| Failure::NoSuchWorker(address.clone()))?;
            return Ok(Response::Retirement(Retirement::Done));
        };
        let under_way = |&losses| {
            let Remainder { files, bytes, stranded } = self.remainder(worker, losses);
            Retirement::UnderWay {
                files,
                bytes,
                obstacle: stranded.or(self.job_in_the_way(worker)),
            }
        };
        let retirement = roster.retiring().get(&worker).map_or(Retirement::NotAsked, under_way);
        Ok(Response::Retirement(retirement))
    }

    /// Due after the joins have been reviewed, which is when they take note of who is leaving.
    pub(crate) fn review_departures(&mut self) {
        if self.is_gathering() {
            return;
        }
        for worker in self.cluster.outbox.sessions() {
            let is_needed = |run: &Active| self.is_needed_by(run, worker);
            if self.cluster.fleet.is_draining(worker) && !self.active.values().any(is_needed) {
                self.cluster.outbox.order(worker, Order::Dismiss);
            }
        }
        let retiring = self.cluster.catalog().roster().retiring().clone();
        if retiring.is_empty() {
            self.proofs.clear();
        }
        for (worker, losses) in retiring {
            self.ask_for_proofs(worker);
            if self.cluster.log.is_witnessed(self.cluster.log.momentous())
                && self.job_in_the_way(worker).is_none()
                && self.files_of(worker).all(|it| self.is_settled(it, worker, losses))
            {
                tracing::info!(%worker, address = %self.cluster.address(worker), "a worker has retired");
                self.end_session(worker);
                self.gathering.excuse(worker);
                self.cluster.outbox.push(Action::EndSession(worker));
                self.cluster.log.apply_surely(Command::Retire(worker));
            }
        }
    }

    /// A copy that is merely listed may be damaged, or may never have been synced.
    fn ask_for_proofs(&mut self, leaver: WorkerId) {
        let mut due: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
        for (_, file) in self.files_of(leaver) {
            let Some(segment) = file.location.segment() else { continue };
            for &holder in &file.holders {
                if self.cluster.catalog().roster().stays(holder) && !self.has_proved(holder, file) {
                    due.entry(holder).or_default().push((segment, file.facts));
                }
            }
        }
        for (holder, copies) in due {
            if !self.cluster.outbox.is_asking(holder, |topic| matches!(topic, Topic::Proof(_))) {
                let topic = Topic::Proof(copies.iter().map(|&(segment, _)| segment).collect());
                self.cluster.outbox.ask(holder, Question::Confirm(copies), topic);
            }
        }
    }

    /// Any other answer is a fault of the holder's disk, and it is asked again.
    pub(crate) fn proved(&mut self, holder: WorkerId, asked: Vec<SegmentId>, answer: Answer) {
        if let Answer::Lacking(lacking) = answer {
            self.proofs.entry(holder).or_default().extend(asked);
            lacking.into_iter().for_each(|segment| self.lost(holder, segment));
        }
    }

    /// An attached copy is the user's own, and is taken on trust.
    fn has_proved(&self, holder: WorkerId, file: &TableFile) -> bool {
        let is_proved = |id| self.proofs.get(&holder).is_some_and(|proofs| proofs.contains(&id));
        self.cluster.fleet.is_live(holder) && file.location.segment().is_none_or(is_proved)
    }

    fn is_needed_by(&self, run: &Active, worker: WorkerId) -> bool {
        let Active::Join(join) = run else { return false };
        self.cluster.view(join.job).is_some_and(|view| join.schedule.needs(worker, view))
    }

    /// An attach or a load may yet name the worker as a holder, so each is waited for.
    fn job_in_the_way(&self, worker: WorkerId) -> Option<String> {
        let job = self.cluster.catalog().jobs().all_running().iter().find(|job| {
            match self.active.get(&job.id) {
                // It may itself be waiting for a dead worker to be retired.
                Some(Active::Attach(attach)) => attach.may_name(worker, &self.cluster),
                run => job.join.is_none() || run.is_some_and(|it| self.is_needed_by(it, worker)),
            }
        })?;
        Some(format!("job `{}` still needs it", job.request.name))
    }

    fn remainder(&self, worker: WorkerId, losses: Losses) -> Remainder {
        let mut remainder = Remainder::default();
        for (version, file) in self.files_of(worker) {
            if !self.is_settled((version, file), worker, losses) {
                remainder.files += 1;
                remainder.bytes += file.facts.bytes;
                if remainder.stranded.is_none()
                    && self.prospect(version, file, worker) == Prospect::Stranded
                {
                    remainder.stranded = Some(self.explain_stranding(version, file));
                }
            }
        }
        remainder
    }

    fn files_of(&self, worker: WorkerId) -> impl Iterator<Item = (&Version, &TableFile)> {
        let versions = self.cluster.catalog().tables().versions();
        let files = versions.flat_map(|it| it.table.files.iter().map(move |file| (it, file)));
        files.filter(move |(_, file)| file.holders.contains(&worker))
    }

    fn is_settled(&self, held: (&Version, &TableFile), worker: WorkerId, losses: Losses) -> bool {
        match self.prospect(held.0, held.1, worker) {
            Prospect::Kept => true,
            Prospect::Pending => false,
            Prospect::Stranded => losses == Losses::Accepted,
        }
    }

    fn prospect(&self, version: &Version, file: &TableFile, leaver: WorkerId) -> Prospect {
        let (roster, fleet) = (self.cluster.catalog().roster(), &self.cluster.fleet);
        let is_there = |&worker: &WorkerId| fleet.state(worker) != WorkerState::Down;
        let stays =
            |worker: &WorkerId| *worker != leaver && roster.stays(*worker) && is_there(worker);
        let keepers = || file.holders.iter().copied().filter(stays);
        let shown = || keepers().filter(|&it| self.has_proved(it, file));
        let Some(redundancy) = version.redundancy else {
            return match (shown().next(), keepers().next()) {
                (Some(_), _) => Prospect::Kept,
                (None, Some(_)) => Prospect::Pending,
                (None, None) => Prospect::Stranded,
            };
        };
        if roster.spreads(redundancy, shown()) {
            return Prospect::Kept;
        }
        let source = keepers().next().or_else(|| file.holders.iter().copied().find(is_there));
        let mut targets = roster.iter().map(|(worker, _)| worker).filter(stays);
        match source.is_some_and(|from| targets.any(|to| roster.spreads(redundancy, [from, to]))) {
            true => Prospect::Pending,
            false => Prospect::Stranded,
        }
    }

    fn explain_stranding(&self, version: &Version, file: &TableFile) -> String {
        let table = match self.cluster.catalog().tables().name_of(version.table.job) {
            Some(name) => format!("table `{name}`"),
            None => "a table that a join is reading".into(),
        };
        let is_down = |&holder: &WorkerId| self.cluster.fleet.state(holder) == WorkerState::Down;
        let location = &file.location;
        match version.redundancy {
            None => format!(
                "`{location}` of {table} is attached, and no other worker that is up has it"
            ),
            Some(_) if file.holders.iter().all(is_down) => {
                format!("{location} of {table} has no copy on a worker that is up")
            }
            Some(_) => format!("too few machines would be left for two copies of {table}"),
        }
    }
}
