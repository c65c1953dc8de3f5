//! Keeps each version's [`Lineage`], and holds what a job expects against it. That is the one check by which
//! the jobs on a table take effect one after the other.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use lazyjoin_model::{
    Applied, Expectation, Failure, ForgottenState, JobId, JobRequest, Lineage, Outcome, Summary,
    Table, Work, WriteMode,
};

use crate::abridged::{abridged, digest};
use crate::jobs::ENDED_MAX;
use crate::{Catalog, Ended, Job, Version, forgotten};

/// Every commit writes the list, so it keeps as many chosen names as the catalog keeps jobs, and fewer of
/// the generated ones, which are repeated soon or never.
const CHOSEN_MAX: usize = ENDED_MAX;
const GENERATED_MAX: usize = 1_000;

/// The warning of a job that is known only from its table.
pub(crate) const RECOVERED: &str = "the job was recovered, so its times and traffic are lost";

impl Catalog {
    /// What a job that starts now must find at its commit. `read` are the versions that it reads. A statement
    /// may also have been compiled for a version of its table that it does not read.
    pub fn expectation_of(
        &self,
        request: &JobRequest,
        mut read: impl Iterator<Item = JobId>,
    ) -> Result<Expectation, Failure> {
        let present = self.tables.named(&request.into);
        if let Some(version) = present.filter(|it| read.any(|job| job == it.table.job)) {
            return Ok(Expectation::Rows(self.lineage_of(version).rows_of));
        }
        let Some(&bound) = request.input_versions.get(&request.into) else {
            return Ok(Expectation::Nothing);
        };
        let lineage = present.map(|it| self.lineage_of(it)).filter(|it| it.has_version(bound));
        let lineage = lineage.ok_or_else(|| Failure::InputWithdrawn(request.into.clone()))?;
        Ok(Expectation::Table(lineage.origin))
    }

    /// Fails unless the job could commit now as if it had run alone.
    pub fn check_expectation(&self, job: &Job) -> Result<(), Failure> {
        let Some(expects) = job.expects else { return self.check_unstated_expectation(job) };
        let JobRequest { name, into, .. } = &*job.request;
        let lineage = self.tables.named(into).map(|it| self.lineage_of(it));
        // A second recovery can bring back the commit of a job that is running again since the first.
        if lineage.as_ref().is_some_and(|it| entry_named(name, it).is_some()) {
            return Err(Failure::JobForgotten {
                job: name.clone(),
                state: ForgottenState::Committed,
            });
        }
        let is_met = lineage.map_or(expects == Expectation::Nothing, |it| it.meets(expects));
        is_met.then_some(()).ok_or_else(|| Failure::InputReplaced(into.clone()))
    }

    /// The verdict that a commit in an earlier release's log has had, and must have again when it is replayed.
    fn check_unstated_expectation(&self, job: &Job) -> Result<(), Failure> {
        let (name, mode) = (&job.request.into, job.request.mode());
        let present = self.tables.named(name).map(|it| it.table.job);
        let target = job.earlier.as_ref().and_then(|it| it.target);
        let has_lost_target = mode == WriteMode::Rewrite
            && job.request.is_edit()
            && (target.is_none() || target != present);
        let read = job.join.iter().flat_map(|it| it.plan.reads());
        let mut read = read.chain(job.earlier.iter().flat_map(|it| it.tables.values().copied()));
        let is_replaced = |job| {
            Some(job) != present && self.tables.version(job).is_some_and(|it| it.name == *name)
        };
        match has_lost_target
            || mode != WriteMode::Append && present.is_some() && read.any(is_replaced)
        {
            true => Err(Failure::InputReplaced(name.clone())),
            false => Ok(()),
        }
    }

    /// The version that the job would continue, if it committed now.
    pub(crate) fn continued_by(&self, job: &Job) -> Option<&Version> {
        let continues = job.expects? != Expectation::Nothing || job.request.mode().keeps_rows();
        self.tables.named(&job.request.into).filter(|_| continues)
    }

    /// That of the version which the job is about to commit. `table` is sorted.
    pub(crate) fn lineage_after(&self, job: &Job, table: &Table, summary: &Summary) -> Lineage {
        let (base, keeps_rows) = (self.continued_by(job), job.request.mode().keeps_rows());
        let mut lineage = Lineage::begun_by(job.id, self.epoch);
        if let Some(base) = base {
            let earlier = self.lineage_of(base).into_owned();
            if keeps_rows || table.schema == base.table.schema {
                lineage.origin = earlier.origin;
            }
            // A rewrite names the files of the version that it has read by their positions.
            let [old, new] = [&base.table, table]
                .map(|it| it.files.iter().map(|file| (file.stats, &file.partition_values)));
            if keeps_rows && summary.rows == 0 && old.eq(new) {
                lineage.rows_of = earlier.rows_of;
            }
            (lineage.applied, lineage.has_forgotten) = (earlier.applied, earlier.has_forgotten);
        }
        lineage.applied.push(entry_of(job, summary));
        self.bound(&mut lineage);
        lineage
    }

    /// An entry stays until the workers have recorded its name as spent, or a recovery would let that run
    /// again. The drops that they have yet to record are bounded too.
    fn bound(&self, Lineage { applied, has_forgotten, .. }: &mut Lineage) {
        let unrecorded =
            LazyCell::new(|| HashSet::<_>::from_iter(self.recovery.unrecorded_versions()));
        let (count, mut room) = (applied.len(), [CHOSEN_MAX, GENERATED_MAX]);
        applied.reverse();
        applied.retain(|it| {
            let room = &mut room[usize::from(it.is_name_generated)];
            let fits = *room > 0;
            *room -= usize::from(fits);
            fits || unrecorded.contains(&it.job)
        });
        applied.reverse();
        *has_forgotten |= applied.len() < count;
    }

    /// An earlier release stored none, so that of its versions is read from the jobs that are remembered.
    pub fn lineage_of<'a>(&self, version: &'a Version) -> Cow<'a, Lineage> {
        if let Some(lineage) = &version.lineage {
            return Cow::Borrowed(lineage);
        }
        let mut lineage = Lineage::begun_by(version.table.job, 0);
        let Some(last) = self.jobs.ended(version.table.job) else { return Cow::Owned(lineage) };
        let earlier = self.jobs.all_ended().skip_while(|it| it.job.id != last.job.id).skip(1);
        let earlier = earlier.filter(|it| it.job.request.into == last.job.request.into);
        let replaced = LazyCell::new(|| self.replaced());
        for Ended { job, outcome } in [last].into_iter().chain(earlier) {
            let Outcome::Committed(summary) = outcome else { continue };
            let is_earlier = job.id != last.job.id;
            if !continues(&job.request) || is_earlier && !replaced.contains_key(&job.id) {
                break;
            }
            // A recovery notes that a version has ended, and not whether by a drop.
            if is_earlier && !self.drops.remembers_all_from(replaced[&job.id]) {
                lineage.has_forgotten = true;
                break;
            }
            lineage.applied.push(entry_of(job, summary));
            // What came before it is lost.
            if summary.warnings.iter().any(|it| it == RECOVERED) {
                lineage.has_forgotten = true;
                break;
            }
        }
        lineage.applied.reverse();
        Cow::Owned(lineage)
    }

    /// The versions that have lost their names otherwise than by a drop that is on record, each with the sequence of that.
    fn replaced(&self) -> HashMap<JobId, u64> {
        let drops = HashSet::<_>::from_iter(self.drops.all());
        self.recovery.ends().filter(|it| !drops.contains(it)).collect()
    }

    /// The job of this name and these arguments, if the table of the request contains it.
    pub fn applied(&self, request: &JobRequest) -> Option<Applied> {
        let lineage = self.lineage_of(self.tables.named(&request.into)?);
        let entry = entry_named(&request.name, &lineage)?;
        let is_same = |request: &JobRequest| entry.arguments == digest(request);
        let is_known = self
            .jobs
            .named(&request.name)
            .is_some_and(|(job, _)| job.id == entry.job && job.is_repeated_by(request));
        (is_known || is_same(request) || is_same(&abridged(request))).then_some(*entry)
    }
}

/// As [`Catalog::continued_by`], for a job that has stated no expectation.
fn continues(request: &JobRequest) -> bool {
    request.mode().keeps_rows()
        || matches!(&request.work, Work::Join(join) if join.inputs().any(|it| *it == request.into))
}

fn entry_named<'a>(name: &str, lineage: &'a Lineage) -> Option<&'a Applied> {
    let name = forgotten::key(name);
    lineage.applied.iter().rfind(|it| it.name == name)
}

fn entry_of(job: &Job, summary: &Summary) -> Applied {
    Applied {
        job: job.id,
        name: forgotten::key(&job.request.name),
        is_name_generated: job.request.is_name_generated,
        arguments: digest(&job.request),
        rows: summary.rows,
        bytes: summary.bytes,
        files: summary.files,
        changed_rows: summary.changed_rows(),
    }
}

/// What is left of the summary of a job that this version contains.
pub(crate) fn recovered_summary(job: JobId, version: &Version) -> Summary {
    let summary = Summary { warnings: vec![RECOVERED.into()], ..Summary::default() };
    let summary = crate::with_totals(summary, &version.table.files, version.rule());
    let mut applied = version.lineage.iter().flat_map(|it| &it.applied);
    let Some(&Applied { rows, bytes, files, changed_rows, .. }) = applied.rfind(|it| it.job == job)
    else {
        return summary;
    };
    let mut summary = Summary { rows, bytes, files, ..summary };
    summary.recall_changed_rows(changed_rows);
    summary
}
