//! Retires workers. One leaves the roster for good, when no job and no table needs it.
//!
//! ```text
//! staying <--> retiring --witnessed, its files verified elsewhere, no job needs it--> retired
//! ```
//!
//! A retiring worker leaves the set of witnesses before it leaves the roster. That takes a quorum of
//! the set, or the operator's word that the absent members are gone for good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Version, WorkerCommand};
use lazyjoin_model::{
    Address, DataLoss, Failure, JobId, Location, RecoveryState, SegmentId, TableFile, Work,
    WorkerId, WorkerState,
};
use lazyjoin_protocol::client::{Reply, Response, Retirement};
use lazyjoin_protocol::session::{Answer, Heartbeat};
use lazyjoin_rows::Glob;
use lazyjoin_scheduler::Fleet;

use super::draining::is_needed_by;
use super::remaining_copies::RemainingCopies;
use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::views::{Asker, Director, Observer};
use crate::jobs::{Jobs, Runner};
use crate::progress::watermark::{ATTEMPTS_MAX, Watermark};
use crate::tables::keepers::Keepers;
use crate::tables::maintenance::Maintenance;
use crate::tables::rules::Attainable;
use lazyjoin_manifest::KEEPERS;

#[derive(Default)]
pub(crate) struct Departures {
    retiring: BTreeMap<WorkerId, Retiring>,
}

/// What this leader knows of one retirement.
struct Retiring {
    /// The jobs that were running when it began. A later load sends the worker no files.
    earlier_jobs: BTreeSet<JobId>,
    copies: RemainingCopies,
    /// How often `copies` has gone stale, and has begun again.
    restarts: u32,
    /// The worker's manifests that too few others have.
    manifests_left: u64,
    /// How often a heartbeat has shown that `copies` are being read, or that a repair advances.
    steps: u64,
    /// How far the repair of each stored file has got. Those of its own files may wait behind any other.
    repairs: BTreeMap<SegmentId, Watermark>,
    /// Why the worker may have something needed that the catalog does not name.
    doubt: Option<String>,
}

/// How a file would fare without the copy of a worker that is leaving.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FileSafety {
    /// Workers that stay have verified enough copies.
    Safe,
    /// A copy can be made, or a holder that is not counted as down has yet to verify its own.
    Pending,
    /// The workers that stay cannot give it enough copies.
    Stranded(Lack),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lack {
    /// No worker that could be read has the file.
    Source,
    /// Too few workers, machines or racks could take it.
    Targets,
}

/// The files that still hold up a retirement.
#[derive(Default)]
struct Remainder {
    files: u64,
    bytes: u64,
    /// What is wrong with the first stranded file.
    stranded: Option<String>,
}

impl Departures {
    /// Begins a retirement, or calls it off if `losses` is `None`.
    pub fn set_retiring(
        &mut self,
        address: &Address,
        losses: Option<DataLoss>,
        jobs: &Jobs,
        cluster: &mut Director,
    ) -> Reply {
        if let Some(worker) = cluster.catalog().roster().find(address) {
            // A client sends its request again when the reply is late. A refusal would tell it that
            // nothing has changed, while the worker went on retiring with nobody to call that off.
            let is_repeated = cluster.catalog().roster().retiring().get(&worker).copied() == losses;
            if !is_repeated
                && let Some(losses) = losses.filter(|&it| it != DataLoss::Accepted)
                && let Some(reason) = self.remainder(worker, losses, cluster.observer()).stranded
            {
                return Err(Failure::CannotRetire { worker: address.clone(), reason }.into());
            }
            if !is_repeated {
                tracing::info!(%worker, %address, is_retiring = losses.is_some(), "a retirement");
                cluster.log.must_apply(WorkerCommand::SetRetiring(worker, losses));
            }
            cluster.fleet.set_retiring(worker, losses.is_some());
            self.forget_ended(cluster.log.catalog(), cluster.outbox);
        }
        self.retirement(address, jobs, cluster.observer())
    }

    /// Reports how far the retirement of the worker at this address has come.
    pub fn retirement(&self, address: &Address, jobs: &Jobs, cluster: Observer) -> Reply {
        let roster = cluster.catalog().roster();
        let Some(worker) = roster.find(address) else {
            roster.retired(address).ok_or_else(|| Failure::NoSuchWorker(address.clone()))?;
            return Ok(Response::Retirement(Retirement::Done));
        };
        let under_way = |&losses| {
            let Remainder { files, bytes, stranded } = self.remainder(worker, losses, cluster);
            let retiring = self.retiring.get(&worker);
            let (steps, restarts, manifests) =
                retiring.map_or((0, 0, 0), |it| (it.steps, it.restarts, it.manifests_left));
            let obstacle = stranded.or(self.job_in_the_way(worker, jobs, cluster));
            let absence = witnesses_in_the_way(worker, cluster).or_else(|| retiring?.doubt.clone());
            let obstacle = obstacle.or(absence.filter(|_| !cluster.expects_workers()));
            Retirement::UnderWay { files: files + manifests, bytes, steps, restarts, obstacle }
        };
        let retirement = roster.retiring().get(&worker).map_or(Retirement::NotAsked, under_way);
        Ok(Response::Retirement(retirement))
    }

    pub fn forget_ended(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        let retiring = catalog.roster().retiring();
        for (worker, _) in self.retiring.extract_if(.., |it, _| !retiring.contains_key(it)) {
            outbox.cancel_questions(|topic| *topic == Topic::Retirement(worker));
        }
    }

    /// Takes a retirement a step further. Returns whether the worker can now leave the roster.
    pub fn advance(
        &mut self,
        worker: WorkerId,
        losses: DataLoss,
        jobs: &Jobs,
        maintenance: &Maintenance,
        keepers: &mut Keepers,
        cluster: &mut Asker,
    ) -> bool {
        let retiring = self.retiring.entry(worker).or_insert_with(|| Retiring {
            earlier_jobs: cluster.catalog().jobs().all_running().iter().map(|job| job.id).collect(),
            copies: verify_afresh(worker, keepers, cluster.fleet.now(), cluster.outbox),
            restarts: 0,
            manifests_left: 0,
            steps: 0,
            repairs: BTreeMap::new(),
            doubt: None,
        });
        retiring.doubt = match losses {
            DataLoss::Refused | DataLoss::OnlyAsWitness => {
                doubt(worker, maintenance, keepers, cluster.observer())
            }
            DataLoss::Accepted => None,
        };
        let may_have_more = retiring.doubt.is_some();
        retiring.manifests_left = keepers.left_on(worker, losses, cluster.observer());
        let are_manifests_safe =
            retiring.manifests_left == 0 && !Keepers::is_listing(cluster.observer());

        let files = Vec::from_iter(
            self.unsafe_files(worker, losses, cluster.observer()).map(|it| (it.0, it.1)),
        );
        let is_ready = cluster.log.is_witnessed(cluster.log.to_witness())
            && !cluster.catalog().witnesses().contains(&worker)
            && self.job_in_the_way(worker, jobs, cluster.observer()).is_none()
            && are_manifests_safe
            && !may_have_more
            && files.is_empty();
        let due = self.retiring[&worker].copies.due(files.into_iter(), cluster.observer());
        let retiring = self.retiring.get_mut(&worker).expect("it was just entered");
        due.into_iter().for_each(|(holder, files)| {
            retiring.copies.ask(holder, files, cluster.fleet.now(), cluster.outbox)
        });
        if is_ready && !retiring.copies.is_fresh(cluster.fleet.now(), retiring.restarts) {
            retiring.copies = verify_afresh(worker, keepers, cluster.fleet.now(), cluster.outbox);
            retiring.restarts += 1;
            return false;
        }
        is_ready
    }

    pub fn hear(&mut self, holder: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        for &number in &heartbeat.advancing_questions {
            if let Some(Topic::Retirement(leaver)) = cluster.outbox.topic(holder, number)
                && let Some(retiring) = self.retiring.get_mut(leaver)
            {
                retiring.steps += u64::from(!retiring.copies.keeps_failing(holder));
            }
        }
        for retiring in self.retiring.values_mut() {
            let tables = cluster.catalog().tables();
            for repair in heartbeat.progress.iter().filter(|it| tables.version(it.id.job).is_some())
            {
                let watermark = retiring.repairs.entry(repair.id).or_default();
                let rise = watermark.note(repair.bytes, cluster.fleet.now());
                retiring.steps += u64::from(rise.is_some_and(|it| it.times_done <= ATTEMPTS_MAX));
            }
        }
    }

    /// A holder has answered about the copies that are to outlive those of `leaver`.
    pub fn verified(&mut self, leaver: WorkerId, holder: WorkerId, answer: &Answer, fleet: &Fleet) {
        if let Some(retiring) = self.retiring.get_mut(&leaver) {
            retiring.copies.answered(holder, answer, fleet);
        }
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.retiring.values_mut().for_each(|retiring| retiring.copies.end_session(worker));
    }

    fn remainder(&self, worker: WorkerId, losses: DataLoss, cluster: Observer) -> Remainder {
        let mut remainder = Remainder::default();
        for (version, file, safety) in self.unsafe_files(worker, losses, cluster) {
            remainder.files += 1;
            remainder.bytes += file.stats.bytes;
            if let (None, FileSafety::Stranded(lack)) = (&remainder.stranded, safety) {
                remainder.stranded = Some(explain_stranding(version, file, lack, cluster));
            }
        }
        remainder
    }

    /// The worker's files that hold up its retirement.
    fn unsafe_files<'a>(
        &self,
        worker: WorkerId,
        losses: DataLoss,
        cluster: Observer<'a>,
    ) -> impl Iterator<Item = (&'a Version, &'a TableFile, FileSafety)> {
        let attainable = Attainable::without(Some(worker), cluster);
        files_of(worker, cluster.log.catalog()).filter_map(move |(version, file)| {
            let safety = self.safety(version, file, worker, losses, &attainable, cluster);
            let is_given_up =
                matches!(safety, FileSafety::Stranded(_)) && losses == DataLoss::Accepted;
            (safety != FileSafety::Safe && !is_given_up).then_some((version, file, safety))
        })
    }

    fn safety(
        &self,
        version: &Version,
        file: &TableFile,
        leaver: WorkerId,
        losses: DataLoss,
        attainable: &Attainable,
        cluster: Observer,
    ) -> FileSafety {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let copies = self.retiring.get(&leaver).map(|retiring| &retiring.copies);
        let is_going_too = |worker| losses == DataLoss::OnlyAsWitness && roster.has_stopped(worker);
        let is_there =
            |&worker: &WorkerId| fleet.state(worker) != WorkerState::Down && !is_going_too(worker);
        let stays =
            |worker: &WorkerId| *worker != leaver && roster.stays(*worker) && is_there(worker);
        let is_sound = |it| {
            fleet.is_live(it)
                && copies.is_some_and(|all| all.is_sound(it, version, file, cluster.outbox))
        };
        let is_lacking = |it| copies.is_some_and(|all| all.is_lacking(it, file));
        let lasting = cluster.catalog().tables().lasting_holders(version, file);
        let others = || lasting.iter().copied().filter(stays);
        let verified = || others().filter(|&it| is_sound(it));
        let Some(rule) = version.rule() else {
            // Nothing can be done for an attached file, so a forced retirement does not wait for one.
            let may_be_shown = losses != DataLoss::Accepted && !others().all(is_lacking);
            return match verified().next() {
                Some(_) => FileSafety::Safe,
                None if may_be_shown => FileSafety::Pending,
                None => FileSafety::Stranded(Lack::Source),
            };
        };
        let mut rule = attainable.demanded(rule);
        if !attainable.allows(rule) && losses == DataLoss::Accepted && is_there(&leaver) {
            rule = attainable.next_best().unwrap_or(rule);
        }
        if roster.spreads(rule, verified()) {
            return FileSafety::Safe;
        }
        match (file.holders.iter().any(is_there), attainable.allows(rule)) {
            (true, true) => FileSafety::Pending,
            (true, false) => FileSafety::Stranded(Lack::Targets),
            (false, _) => FileSafety::Stranded(Lack::Source),
        }
    }

    /// Names a job that needs the worker. An attach may yet name it as a holder, and so may a load
    /// that began before the retirement.
    fn job_in_the_way(&self, worker: WorkerId, jobs: &Jobs, cluster: Observer) -> Option<String> {
        let is_earlier =
            |job| self.retiring.get(&worker).is_none_or(|it| it.earlier_jobs.contains(&job));
        let job = cluster.catalog().jobs().all_running().iter().find(|job| {
            match jobs.get(job.id) {
                // An attach may itself be waiting for a dead worker to be retired.
                Some(Runner::Attach(attach)) => attach.may_name(worker, cluster.fleet),
                runner => {
                    (job.join.is_none() && is_earlier(job.id))
                        || runner.is_some_and(|it| is_needed_by(it, worker, cluster))
                }
            }
        })?;
        Some(format!("job `{}` still needs it", job.request.name))
    }
}

/// Begins with no copy counted, and has every worker read its manifests again.
fn verify_afresh(
    leaver: WorkerId,
    keepers: &mut Keepers,
    now: Duration,
    outbox: &mut Outbox,
) -> RemainingCopies {
    for worker in outbox.sessions() {
        if !outbox.is_asking(worker, |topic| *topic == Topic::Manifests) {
            keepers.ask_for_list(worker, outbox);
        }
    }
    RemainingCopies::new(leaver, now, outbox)
}

/// Says why the catalog may not know of something that only this worker has. No listing can rule that
/// out, since the worker may be down, its disk not mounted, or the file unreadable for now.
fn doubt(
    worker: WorkerId,
    maintenance: &Maintenance,
    keepers: &Keepers,
    cluster: Observer,
) -> Option<String> {
    let (catalog, fleet) = (cluster.catalog(), cluster.fleet);
    if maintenance.has_found_copies(worker) {
        return Some("it has yet to show what it stores".into());
    }
    let is_missed = |file: &&TableFile| !file.holders.iter().any(|&it| fleet.is_live(it));
    let mut stored = catalog.tables().all_named().filter(|(_, version)| version.rule().is_some());
    let missed =
        stored.find_map(|(name, it)| Some((name, it.table.needed_files().find(is_missed)?)));
    if let Some((table, TableFile { location, .. })) = missed {
        return Some(format!(
            "{location} of table `{table}` has no copy on a worker that is up, and this worker may \
             have one; start the workers that are down and mend their disks, or drop the table, or \
             pass --force"
        ));
    }
    // A table is unknown only if all of its keepers were absent. Some may have been retired since.
    let absent = catalog.roster().iter().filter(|&(it, _)| !fleet.is_live(it)).count();
    let may_lack_tables = catalog.recovery().state() == RecoveryState::Partial
        && absent > 0
        && absent + catalog.roster().retired_count() >= KEEPERS;
    (may_lack_tables || keepers.unknown_tables(cluster) > 0).then(|| {
        "it may have files of a table that the catalog lacks; start the workers that are down and \
         run `lazyjoin recover`, or pass --force"
            .into()
    })
}

/// Explains why the worker cannot leave the set of witnesses, if too few of them are up.
fn witnesses_in_the_way(worker: WorkerId, cluster: Observer) -> Option<String> {
    let sets = cluster.catalog().witnesses();
    let shortfall = cluster.catalog().witness_shortfall(|&it| cluster.fleet.is_live(it));
    (sets.contains(&worker) && shortfall > 0).then(|| {
        format!(
            "too few workers are up to witness the retirement; start {shortfall} more, or retire \
             as many absent ones with --stopped or --force if they are gone for good"
        )
    })
}

fn files_of(worker: WorkerId, catalog: &Catalog) -> impl Iterator<Item = (&Version, &TableFile)> {
    let versions = catalog.tables().versions();
    versions.flat_map(move |version| {
        let is_gone = deleted_since(version, catalog);
        let files = version.table.all_files().filter(move |it| it.holders.contains(&worker));
        files
            .filter(move |it| !is_gone.as_ref().is_some_and(|test| test(it)))
            .map(move |it| (version, it))
    })
}

/// Tells the files of a replaced version that the next attach of its table has looked for in vain. With no managed
/// copy, a reader cannot have those whoever stays.
fn deleted_since<'a>(
    version: &Version,
    catalog: &'a Catalog,
) -> Option<impl Fn(&TableFile) -> bool + use<'a>> {
    let present = catalog.tables().named(&version.name);
    let present =
        present.filter(|it| it.table.job != version.table.job && version.rule().is_none())?;
    let Work::Attach { folder, options } =
        &catalog.jobs().ended(present.table.job)?.job.request.work
    else {
        return None;
    };
    let is_selected = (!options.allows_absent).then(|| Glob::selection(folder))?;
    Some(move |file: &TableFile| {
        matches!(&file.location, Location::Input(path) if is_selected(path))
            && present
                .file_at(&file.location)
                .is_none_or(|it| it.stats.checksum != file.stats.checksum)
    })
}

fn explain_stranding(version: &Version, file: &TableFile, lack: Lack, cluster: Observer) -> String {
    let table = match cluster.catalog().tables().name_of(version.table.job) {
        Some(name) => format!("table `{name}`"),
        None if cluster.catalog().jobs().is_reading(version.table.job) => {
            "a table that a join is reading".into()
        }
        None => format!("a replaced version of `{}` that a reader has leased", version.name),
    };
    let location = &file.location;
    match version.rule() {
        None => {
            format!("`{location}` of {table} is attached, and no other worker that is up has it")
        }
        Some(_) if lack == Lack::Source => {
            let holders = Vec::from_iter(file.holders.iter().map(|&it| cluster.address(it).0));
            let holders = holders.join(" or ");
            format!(
                "{location} of {table} has no copy on a worker that is up, until you start {holders}"
            )
        }
        Some(rule) if rule.is_across_racks() => {
            format!("too few racks would be left for two copies of {table}")
        }
        Some(_) => format!("too few machines would be left for two copies of {table}"),
    }
}
