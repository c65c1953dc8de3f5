//! Makes a table of the files that lie under one folder of the workers' `--input`.
//!
//! It publishes only once every worker has listed its files or is down, and [`evidence`] finds that
//! no file can have been missed, unless the user has accepted that some may be. A worker that is lost
//! after it has answered counts as if it had been lost before.
//!
//! With `--replicate` the files then get their second copies, and the same must still hold at the commit.

mod acceptance;
mod evidence;
mod histories;
mod inheritance;
mod owners;
mod replicating;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, JobCommand, Mark, Replicas, Version, WorkerCommand};
use lazyjoin_model::{
    Address, AttachOptions, Failure, InputChange, InputHistory, JobId, Landmark, LeftOut, Location,
    MOUNTED_DISKS_MAX, MountedDisk, Summary, TableFile, WorkerId, WorkerState, managed_serial,
};
use lazyjoin_protocol::session::{
    Answer, Described, DescribedFile, DiskReport, Heartbeat, Question, Sighting,
};
use lazyjoin_protocol::{Fault, is_io_error, is_lack_of_descriptors};
use lazyjoin_scheduler::Fleet;

use self::acceptance::Acceptance;
use self::evidence::{Evidence, FileCount, Gap};
pub(crate) use self::histories::{note_input_state, set_history};
use self::inheritance::{Absence, Draft, Inheritance, States};
use self::replicating::Replicating;
use super::recopying::EndedCopy;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Director, Observer, Proposer};
use crate::leaving::{has_searched_stores, leaving, replaced_by, unreplicated, way_to_make_room};
use crate::progress::recent::RecentProgress;
use crate::progress::stall_timer::StallTimer;
use crate::schemas::{Schemas, evolution_warning};
use crate::tables::confirmers::Confirmers;

pub(crate) struct Attach {
    pub job: JobId,
    folder: String,
    options: AttachOptions,
    pub timer: StallTimer,
    /// The workers whose answers are in `files` and `evidence`.
    answered: BTreeSet<WorkerId>,
    /// Each with the numbers of its files' schemas.
    confirmers: Confirmers<BTreeSet<usize>>,
    /// The workers that have had an answer taken back. To answer again is no progress.
    lapsed: BTreeSet<WorkerId>,
    /// Since when there has been nothing to wait for, but a sign of life from those that have answered.
    ready_at: Option<Duration>,
    /// The workers that were down at some time, and so may be retired without having answered.
    missed: BTreeSet<Address>,
    /// By path.
    files: BTreeMap<String, TableFile>,
    /// What the answers so far say about the workers' inputs.
    evidence: Evidence,
    schemas: Schemas,
    /// The workers whose answers show that a file which they did not list is not there.
    sighted: BTreeMap<WorkerId, Sighting>,
    /// Those that each worker was last asked to recognize.
    asked_landmarks: BTreeMap<WorkerId, Vec<Landmark>>,
    states: States,
    left_out: LeftOut,
    /// The disks that each of them is to be known by, once the attach commits.
    disks: BTreeMap<WorkerId, Vec<MountedDisk>>,
    replicating: Option<Replicating>,
    /// What `replicating` works on. It lasts until the answers change.
    draft: Option<Draft>,
}

impl Attach {
    pub fn new(job: JobId, folder: String, options: AttachOptions, timer: StallTimer) -> Attach {
        let (answered, confirmers, lapsed, ready_at, missed, files, evidence, schemas) =
            Default::default();
        let replicating = options.replicates.then(|| Replicating::new(job));
        Attach {
            job,
            folder,
            options,
            timer,
            answered,
            confirmers,
            lapsed,
            ready_at,
            missed,
            files,
            evidence,
            schemas,
            sighted: BTreeMap::new(),
            asked_landmarks: BTreeMap::new(),
            states: States::new(),
            left_out: LeftOut::default(),
            disks: BTreeMap::new(),
            replicating,
            draft: None,
        }
    }

    pub fn review(&mut self, cluster: &mut Director) {
        if cluster.catalog().jobs().running(self.job).is_none() {
            return;
        }
        self.discard_outdated_draft(cluster.catalog());
        self.take_back_lapsed_answers(cluster.observer());
        let roster = cluster.catalog().roster();
        if roster.stable().count() == 0 && roster.iter().len() > 0 {
            let reason = "every worker is ephemeral, and so has no --input; attach a URL instead";
            return cluster.log.fail(self.job, Failure::BadRequest(reason.into()));
        }
        let (down, awaited): (Vec<_>, Vec<_>) = roster
            .stable()
            .filter(|worker| !self.answered.contains(worker))
            .partition(|&worker| cluster.fleet.state(worker) == WorkerState::Down);
        self.missed.extend(down.iter().map(|&worker| cluster.address(worker)));
        let are_hung = self.timer.has_expired(cluster.fleet.now());
        if (awaited.is_empty() || are_hung) && !cluster.outbox.is_checking_a_rival() {
            return self.conclude(&down, &awaited, cluster);
        }

        self.ready_at = None;
        for &worker in &awaited {
            if !cluster.outbox.is_asking_about(worker, self.job) {
                let landmarks = self.landmarks(worker, cluster.catalog()).to_vec();
                self.asked_landmarks.insert(worker, landmarks.clone());
                let question = Question::Describe {
                    job: self.job,
                    folder: self.folder.clone(),
                    marks: self.options.marks,
                    landmarks: self.options.replicates.then_some(landmarks),
                    disks: cluster.catalog().inputs().disks(worker).to_vec(),
                };
                cluster.outbox.ask(worker, question, Topic::Job(self.job, Subject::Files));
            }
        }
    }

    /// Those by which the worker's listing is to be judged.
    fn landmarks<'a>(&self, worker: WorkerId, catalog: &'a Catalog) -> &'a [Landmark] {
        let earlier = self.earlier(catalog).filter(|_| self.options.replicates);
        earlier
            .and_then(|it| it.replicas.as_ref()?.landmarks.get(&worker))
            .map_or(&[], Vec::as_slice)
    }

    /// A search or another attach may have given the worker landmarks since it was asked, of which its answer says nothing.
    fn has_unasked_landmarks(&self, worker: WorkerId, catalog: &Catalog) -> bool {
        let is_asked = |it| self.asked_landmarks.get(&worker).is_some_and(|all| all.contains(it));
        self.draft.is_none() && !self.landmarks(worker, catalog).iter().all(is_asked)
    }

    /// Listing can take hours, so the answer of a worker that is only silent is kept until the time is up.
    fn take_back_lapsed_answers(&mut self, cluster: Observer) {
        let is_outdated = |&it: &WorkerId| self.has_unasked_landmarks(it, cluster.catalog());
        let outdated = Vec::from_iter(self.answered.iter().copied().filter(is_outdated));
        outdated.into_iter().for_each(|worker| self.confirmers.withdraw(worker));
        let is_time_up = self.timer.has_expired(cluster.fleet.now());
        let has_lapsed = |&worker: &WorkerId| match is_time_up {
            true => self.confirmers.counted(worker, cluster).is_none(),
            false => self.confirmers.in_session(worker, cluster).is_none(),
        };
        let lapsed = BTreeSet::from_iter(self.answered.extract_if(.., has_lapsed));
        if !lapsed.is_empty() || !self.answered.iter().all(|&it| cluster.fleet.is_live(it)) {
            self.ready_at = None;
        }
        if lapsed.is_empty() {
            return;
        }
        self.draft = None;
        for &worker in &lapsed {
            self.sighted.remove(&worker);
            self.disks.remove(&worker);
            self.confirmers.withdraw(worker);
            self.evidence.forget(&cluster.address(worker));
        }
        self.states.retain(|(_, holder), _| !lapsed.contains(holder));
        self.files.retain(|_, file| {
            file.holders.retain(|holder| !lapsed.contains(holder));
            !file.holders.is_empty()
        });
        let listed = self.answered.iter().filter_map(|&it| self.confirmers.in_session(it, cluster));
        self.schemas.retain(&listed.flatten().copied().collect());
        self.lapsed.extend(lapsed);
    }

    /// Whether the table may come to name this worker as a holder.
    pub fn may_name(&self, worker: WorkerId, fleet: &Fleet) -> bool {
        self.answered.contains(&worker) || fleet.state(worker) != WorkerState::Down
    }

    /// Publishes, fails, or goes on waiting for the workers that may yet start.
    fn conclude(&mut self, down: &[WorkerId], hung: &[WorkerId], cluster: &mut Director) {
        let mut evidence = self.evidence(down, cluster.observer());
        // One that has stopped cleanly is given time to return before it is declared down.
        let gap = |worker| if cluster.outbox.is_in_session(worker) { Gap::Hung } else { Gap::Down };
        evidence.gaps.extend(hung.iter().map(|&worker| gap(worker)(cluster.address(worker))));
        let may_improve = self.answered.is_empty()
            || evidence
                .gaps
                .iter()
                .any(|gap| matches!(gap, Gap::Down(_) | Gap::Hung(_) | Gap::NeverStarted));
        let has_answers = !self.answered.is_empty();
        let obstacle = match evidence.judge(&self.options) {
            Ok(gaps) if has_answers => {
                let warn = |gap| format!("{gap}, but by --min-copies its files have other copies");
                let warnings = evidence::describe(&gaps).into_iter().map(warn);
                let warnings = warnings.chain(evidence.suspicion(&self.options));
                let warnings = warnings.chain(evidence.unproven_inputs(&self.options)).collect();
                return self.publish(warnings, &evidence, cluster);
            }
            Err(objection) if has_answers && self.options.allows_absent => {
                return self.publish(vec![objection.as_warning()], &evidence, cluster);
            }
            Ok(_) => "no worker is up".into(),
            Err(objection) => objection.as_error(&self.folder),
        };
        if !may_improve {
            cluster.log.fail(self.job, Failure::IncompleteInput(obstacle));
        } else if self.timer.has_expired(cluster.fleet.now()) {
            self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
    }

    fn evidence(&self, down: &[WorkerId], cluster: Observer) -> Evidence {
        let (catalog, mut evidence) = (cluster.catalog(), self.evidence.clone());
        evidence.gaps.extend(down.iter().map(|&worker| Gap::Down(cluster.address(worker))));
        let mut known = catalog.roster().stable().count();
        for (path, address) in catalog.inputs().refused() {
            if !self.options.accepted_inputs.contains(address) {
                evidence.gaps.push(Gap::Refused { address: address.clone(), path: path.clone() });
                known += 1;
            }
        }
        evidence.gaps.extend((known..self.options.min_workers.into()).map(|_| Gap::NeverStarted));
        for (path, file) in &self.files {
            evidence
                .copies
                .entry(file.holders.len())
                .or_insert_with(|| FileCount { files: 0, example: path.clone() })
                .files += 1;
        }
        evidence
    }

    fn publish(&mut self, mut warnings: Vec<String>, evidence: &Evidence, cluster: &mut Director) {
        let is_unified = self.draft.is_some() || self.schemas.unify_some();
        if !is_unified || self.timer.awaits_witnesses(&mut cluster.proposer()) {
            return;
        }
        match self.replicate(cluster) {
            Ok(true) => {}
            Ok(false) => return self.ready_at = None,
            Err(failure) => return cluster.log.fail(self.job, failure),
        }
        let ready_at = *self.ready_at.get_or_insert(cluster.fleet.now());
        if !self.confirmers.are_all_heard_since(ready_at, cluster.observer()) {
            return;
        }
        warnings.extend(self.draft.iter().flat_map(Draft::warning));
        let (mut table, mut replicas) = match self.draft.take() {
            Some(Draft { table, replicas, .. }) => (table, Some(replicas)),
            None => {
                let files = std::mem::take(&mut self.files).into_values().collect();
                match self.schemas.table(self.job, &self.folder, files) {
                    Ok(table) => (table, None),
                    Err(failure) => return cluster.log.fail(self.job, failure),
                }
            }
        };
        let replicated = self.replicating.as_ref().zip(replicas.as_mut()).map(|(it, replicas)| {
            it.finish(&mut table, replicas, &self.counted(cluster.observer()))
        });
        // This comes after the faults of the files themselves, which no flag would mend.
        if let Some(objection) = evidence.single_copies(&self.options) {
            if !self.options.allows_absent {
                let error = objection.as_error(&self.folder);
                return cluster.log.fail(self.job, Failure::IncompleteInput(error));
            }
            warnings.push(objection.as_warning());
        }
        warnings.extend(evolution_warning(&table));
        warnings.extend(self.left_out.warning());
        let retired = self.missed.iter().filter(|it| cluster.catalog().roster().find(it).is_none());
        warnings.extend(retired.take(evidence::NAMED_MAX).map(|worker| {
            format!("{worker} was retired meanwhile, so any file that only it has is left out")
        }));
        for (path, address) in cluster.catalog().inputs().refused().clone() {
            if self.options.accepted_inputs.contains(&address) {
                cluster.log.must_apply(WorkerCommand::Input(InputChange::Resolved { path }));
            }
        }
        for (worker, disks) in std::mem::take(&mut self.disks) {
            if cluster.catalog().inputs().disks(worker) != disks {
                cluster.log.must_apply(WorkerCommand::Input(InputChange::Disks(worker, disks)));
            }
        }
        let counts = evidence.copies.iter().map(|(&copies, it)| (copies as u32, it.files));
        let mut summary = Summary {
            warnings,
            files_by_copies: counts.collect(),
            replicated,
            ..Summary::default()
        };
        let confirmations = self.confirmers.incarnations(cluster.observer());
        let command = match replicas {
            Some(replicas) => {
                let acceptance = self.acceptance(cluster.observer());
                let is_erased = |file: &TableFile, earlier: &Replicas| {
                    acceptance.erases(file, earlier, self.files.get(&file.location.to_string()))
                };
                let leaving = leaving(&table, is_erased, &mut summary, cluster.observer());
                let summary = summary.into();
                JobCommand::Replicate { table, replicas, confirmations, summary, leaving }
            }
            None => unreplicated(table, summary, confirmations, cluster.observer()),
        };
        cluster.log.conclude(self.job, command);
    }

    /// Another attach may have replaced the version that it inherits from, or an owner may have retired.
    fn discard_outdated_draft(&mut self, catalog: &Catalog) {
        let now = (self.earlier(catalog).map(|it| it.table.job), catalog.roster().retired_count());
        self.draft.take_if(|it| (it.earlier, it.retired) != now);
    }

    /// The workers whose word on their copies counts.
    fn counted(&self, cluster: Observer) -> BTreeSet<WorkerId> {
        self.confirmers.all_counted(cluster).map(|(worker, _)| worker).collect()
    }

    /// Returns whether every file has all the managed copies that it is to get.
    fn replicate(&mut self, cluster: &mut Director) -> Result<bool, Failure> {
        if self.options.replicates && self.draft.is_none() {
            self.draft = Some(self.new_draft(cluster.observer())?);
        }
        let (workers, now) = (self.counted(cluster.observer()), cluster.fleet.now());
        let (Some(replicating), Some(draft)) = (&mut self.replicating, &self.draft) else {
            return Ok(true);
        };
        let is_done = replicating.review(draft, &workers, cluster);
        if replicating.has_advanced() {
            self.timer.advance(now);
        }
        if !is_done && self.timer.has_expired(now) {
            let obstacle = replicating.obstacle(draft, way_to_make_room(cluster.observer()));
            self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
        Ok(is_done)
    }

    fn new_draft(&mut self, cluster: Observer) -> Result<Draft, Failure> {
        let job = cluster.catalog().jobs().running(self.job).expect("the attach is running");
        let is_named = |among: &[Address], worker| among.contains(&cluster.address(worker));
        let absence_at = |worker| match self.sighted.contains_key(&worker) {
            false => Absence::Unknown,
            true if is_named(&self.options.accepted_deletions, worker) => Absence::Gone,
            true if is_named(&self.options.accepted_inputs, worker) => Absence::Replaced,
            true => Absence::Gone,
        };
        let (earlier, roster) = (self.earlier(cluster.catalog()), cluster.catalog().roster());
        let named = self.acceptance(cluster).named;
        let inheritance = Inheritance {
            earlier,
            roster,
            sightings: &self.sighted,
            states: &self.states,
            absence_at,
            acceptance: Acceptance { named, sightings: &self.sighted },
            knows_all_copies: self.knows_all_copies(cluster),
            allows_absent: self.options.allows_absent,
        };
        inheritance.draft(self.job, &self.folder, job.redundancy, &self.files, &mut self.schemas)
    }

    fn acceptance(&self, cluster: Observer) -> Acceptance<'_> {
        let roster = cluster.catalog().roster();
        let named = self.options.accepted_deletions.iter().filter_map(|it| roster.find(it));
        Acceptance { named: named.collect(), sightings: &self.sighted }
    }

    fn earlier<'a>(&self, catalog: &'a Catalog) -> Option<&'a Version> {
        replaced_by(self.job, catalog)
    }

    fn knows_all_copies(&self, cluster: Observer) -> bool {
        let is_search = |it: &Topic| matches!(it, Topic::Inventory(_) | Topic::Found(_));
        !self.answered.iter().any(|&it| cluster.outbox.is_asking(it, is_search))
            && self.earlier(cluster.catalog()).is_none_or(|it| has_searched_stores(it, cluster))
    }

    /// Adds its own work to the `mark`.
    pub fn mark(&self, mark: Mark) -> Mark {
        self.replicating.iter().fold(mark, |mark, it| it.mark(mark))
    }

    /// Whether it has segments under its job's own name.
    pub fn is_storing(&self) -> bool {
        self.replicating.is_some()
    }

    /// A worker has answered about its managed copies.
    pub fn shown(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Director) {
        if self.replicating.as_mut().is_some_and(|it| it.answered(worker, answer)) {
            self.review(cluster);
        }
    }

    /// A worker has read some of its managed copies back.
    pub fn read(&mut self, worker: WorkerId, answer: &Answer, cluster: &mut Director) {
        let draft = self.draft.as_ref();
        if self.replicating.as_mut().is_some_and(|it| it.read(worker, answer, draft, cluster)) {
            self.review(cluster);
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        if self.replicating.as_mut().is_some_and(|it| it.hear(worker, heartbeat, cluster)) {
            self.timer.advance(cluster.fleet.now());
        }
    }

    pub fn copied(&mut self, copy: &EndedCopy, cluster: &mut Director) {
        let (Some(replicating), draft) = (&mut self.replicating, self.draft.as_ref()) else {
            return;
        };
        // The user has changed the file since it was listed, so its owners list their files again.
        if matches!(copy.result, Err(Fault::Missing | Fault::Changed))
            && let Some(changed) =
                draft.and_then(|it| it.replicas.get(copy.segment.serial, &it.table))
        {
            changed.file.holders.iter().for_each(|&owner| self.confirmers.withdraw(owner));
        }
        if replicating.copied(copy, draft, cluster) {
            self.review(cluster);
        }
    }

    pub fn lost(&mut self, worker: WorkerId, serial: u64) {
        self.replicating.iter_mut().for_each(|it| it.lost(worker, serial));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.replicating.iter_mut().for_each(|it| it.end_session(worker));
    }

    /// Checks what a worker saw against the history of its input.
    fn note_input(&mut self, worker: WorkerId, described: &Described, cluster: &mut Proposer) {
        let (address, state) = (cluster.address(worker), &described.input);
        if self.options.accepted_inputs.contains(&address) {
            self.note_sighting(worker, described, cluster.catalog());
            return set_history(worker, InputHistory::accepted(state), cluster.log);
        }
        note_input_state(worker, state, cluster.log);
        let history = cluster.catalog().inputs().history(worker);
        let is_right_disk = self.options.accepted_deletions.contains(&address);
        let gone = described.disks.gone.first().filter(|_| !is_right_disk);
        let fault = history.fault(state).or(gone.map(evidence::disk_fault));
        if fault.is_none() {
            self.note_sighting(worker, described, cluster.catalog());
        }
        match fault {
            Some(fault) => self.evidence.gaps.push(Gap::Input(address, fault)),
            None if history.is_unproven(state) => {
                self.evidence.unproven.push(address.clone());
                self.evidence.empty.push(address);
            }
            None => self.evidence.empty.extend(described.is_empty_folder.then_some(address)),
        }
    }

    fn note_sighting(&mut self, worker: WorkerId, described: &Described, catalog: &Catalog) {
        self.sighted.insert(worker, described.sighting.clone());
        let DiskReport { mounted, gone } = &described.disks;
        let mut disks = catalog.inputs().disks(worker).to_vec();
        disks.retain(|it| !gone.contains(it));
        let new = Vec::from_iter(mounted.iter().filter(|it| !disks.contains(it)).cloned());
        disks.extend(new);
        disks.drain(..disks.len().saturating_sub(MOUNTED_DISKS_MAX));
        self.disks.insert(worker, disks);
    }

    pub fn described(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        self.draft = None;
        let outcome = match answer {
            Answer::Described(described) => {
                self.merge(worker, described, progress, &mut cluster.proposer())
            }
            Answer::Failed { file, fault: Fault::Disk(reason) } if is_io_error(&reason) => {
                let file = file.unwrap_or_else(|| self.folder.clone());
                self.answered.insert(worker);
                self.confirmers.confirm(worker, BTreeSet::new(), cluster.observer());
                self.evidence.gaps.push(Gap::DiskError(cluster.address(worker), file));
                Ok(())
            }
            Answer::Failed { file, fault } => {
                let file = file.unwrap_or_else(|| self.folder.clone());
                Err(match fault {
                    Fault::Escapes => Failure::PathEscapes(file),
                    Fault::NotParquet => Failure::NotParquet(file),
                    Fault::Marked(mark) => Failure::Marked { file, mark },
                    Fault::InTable(format) => Failure::InTable { folder: file, format },
                    Fault::Disk(reason) if is_lack_of_descriptors(&reason) => {
                        Failure::IncompleteInput(format!(
                            "{} cannot open `{file}`: {reason}; raise its limit, and attach again",
                            cluster.address(worker)
                        ))
                    }
                    _ => Failure::BadFile {
                        file,
                        worker: cluster.address(worker),
                        reason: fault.to_string(),
                    },
                })
            }
            _ => return,
        };
        match outcome {
            Ok(()) if self.answered.len() == cluster.catalog().roster().stable().count() => {
                self.review(cluster)
            }
            Ok(()) => {}
            Err(failure) => cluster.log.fail(self.job, failure),
        }
    }

    fn merge(
        &mut self,
        worker: WorkerId,
        described: Described,
        progress: &mut RecentProgress,
        cluster: &mut Proposer,
    ) -> Result<(), Failure> {
        self.answered.insert(worker);
        if !self.lapsed.contains(&worker) {
            self.timer.note_progress(progress, cluster.fleet.now());
        }
        self.note_input(worker, &described, cluster);
        self.evidence
            .without_files
            .extend(described.files.is_empty().then(|| cluster.address(worker)));
        self.left_out.merge(described.left_out);
        let mut schemas = BTreeSet::new();
        for DescribedFile { path: file, stats, schema_index, state } in described.files {
            self.states.extend(state.map(|it| ((managed_serial(&file, &stats), worker), it)));
            if let Some(schema) = described.schemas.get(schema_index as usize) {
                schemas.insert(self.schemas.add(schema, &file));
            }
            let (location, (partition_values, deletes, holders)) =
                (Location::Input(file.clone()), Default::default());
            let new = TableFile { location, stats, partition_values, deletes, holders };
            let known = self.files.entry(file.clone()).or_insert(new);
            if (known.stats.bytes, known.stats.checksum) != (stats.bytes, stats.checksum) {
                let workers = [known.holders[0], worker].map(|holder| cluster.address(holder));
                return Err(Failure::CopiesDiffer { file, workers });
            }
            known.holders.push(worker);
        }
        self.confirmers.confirm(worker, schemas, cluster.observer());
        Ok(())
    }
}
