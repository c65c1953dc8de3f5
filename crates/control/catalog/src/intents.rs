//! The stages of a join whose result goes to object storage, where one conditional write to a table
//! makes it appear.
//!
//! ```text
//! running --Prepare--> joining --Seal--> sealed --Intend--> bound --Settle--> committed
//!    |                    |               |  ^                | |
//!    `--------Fail--------+---------------'  `--LoseRace------' `--Abandon--> unknown
//! ```
//!
//! A job is *bound* once its intent is logged. It cannot fail while it is bound, since a write that
//! was sent may yet land. It is set free only by the fact that another writer has taken the intended
//! version, because its own write can then never land. If the table shows neither, the job can still
//! be abandoned, which claims nothing and deletes nothing. Should the table show its commit later, it
//! is settled then.

use std::sync::Arc;

use lazyjoin_history::JobHistory;
use lazyjoin_ledger::Confirmations;
use lazyjoin_model::{
    Commit, Compaction, FILE_LIST_NAME, Failure, FileLists, ICEBERG_PREFIX, Intent, OrphanObjects,
    Outcome, Output, OutputFormat, Redundancy, Roster, Sides, Summary,
};
use serde::{Deserialize, Serialize};

use crate::{Denial, Ended, Job, Past};

/// How far a join has got with its table in object storage.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writing {
    pub output: Arc<Output>,
    /// Once this is set, the ledger does not change.
    pub sealed: Option<Sealed>,
    pub intent: Option<Intent>,
    /// How many earlier intents were for versions that other writers took.
    pub lost_races: u32,
    /// See [`ObjectCommand::LoseRace`](crate::ObjectCommand::LoseRace).
    pub may_yet_land: bool,
    /// How many leaders have begun since it was sealed.
    #[serde(default)]
    pub later_leaders: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sealed {
    pub compaction: Compaction,
    pub lists: FileLists,
    /// The summary that the job will have if it commits, as far as that is known.
    pub summary: Summary,
}

pub(crate) fn prepare(job: &mut Job, output: Arc<Output>) -> Result<(), Denial> {
    job.request.destination().ok_or(Denial::WrongDestination)?;
    let join = job.join.as_mut().filter(|it| it.writing.is_none()).ok_or(Denial::WrongStage)?;
    join.writing = Some(Box::new(Writing {
        output,
        sealed: None,
        intent: None,
        lost_races: 0,
        may_yet_land: false,
        later_leaders: 0,
    }));
    Ok(())
}

/// Ends the joining, if the ledger yields a manifest. A refresh has had its stages' ledgers checked instead.
pub(crate) fn seal(job: &mut Job, sealed: Sealed, roster: &Roster) -> Result<(), Denial> {
    let join = job.join.as_mut().ok_or(Denial::NotRunning)?;
    let writing = join.writing.as_mut().filter(|it| it.sealed.is_none());
    let writing = writing.ok_or(Denial::WrongStage)?;
    if job.refresh.is_none() {
        join.ledger.manifest(&Confirmations::new(), roster)?;
    }
    if job.stage.is_none() {
        let rows = if job.refresh.is_some() { sealed.summary.rows } else { join.ledger.rows() };
        job.request.checks().check_rows(rows)?;
    }
    writing.sealed = Some(sealed);
    Ok(())
}

pub(crate) fn intend(job: &mut Job, intent: Intent, summary: Summary) -> Result<(), Denial> {
    let writing = job.join.as_mut().and_then(|join| join.writing.as_mut());
    let writing = writing.ok_or(Denial::WrongStage)?;
    writing.sealed.as_mut().ok_or(Denial::WrongStage)?.summary = summary;
    writing.intent = Some(intent);
    Ok(())
}

/// Sets a job free of the intent that it logged after it had lost `lost_races` others.
pub(crate) fn lose_race(
    writing: Option<&mut Writing>,
    lost_races: u32,
    may_yet_land: bool,
) -> Result<(), Denial> {
    let writing = writing.filter(|it| it.intent.is_some() && it.lost_races == lost_races);
    let writing = writing.ok_or(Denial::WrongStage)?;
    (writing.intent, writing.lost_races) = (None, lost_races + 1);
    writing.may_yet_land |= may_yet_land;
    Ok(())
}

/// The outcome of a job that is not bound, and cannot go on.
pub(crate) fn failed(writing: Option<&Writing>, failure: Failure) -> Outcome {
    match writing.is_some_and(|it| it.may_yet_land) {
        true => Outcome::Unknown(format!(
            "it could not go on ({}) after another writer had changed the table, but an earlier \
             request to commit went unanswered, and would be accepted if that change were undone",
            failure.kind()
        )),
        false => Outcome::Failed(failure),
    }
}

/// The outcome of a job that its table shows to have committed. Its summary was logged before the write,
/// so only its history has the time of that.
pub(crate) fn settle(
    job: &Job,
    commit: Commit,
    history: Option<&JobHistory>,
) -> Result<Outcome, Denial> {
    let writing = job.join.as_ref().and_then(|join| join.writing.as_deref());
    let mut summary = match writing {
        Some(Writing { sealed: Some(sealed), intent: Some(_), .. }) => sealed.summary.clone(),
        _ => only_warning("an earlier run of this job had committed, so nothing was added"),
    };
    if let Some(history @ &JobHistory { ended_at: Some(at), .. }) = history {
        summary.note_time(history.millis_at(at), at, job.request.deadline);
    }
    committed(job, summary, commit)
}

/// The same for a job that has ended as unknown, or that has failed here and was committed by a restored
/// copy of the cluster. The commit is this very job's, even if it had given up its intent.
/// Nothing is deleted, since the catalog may no longer have its lists.
pub(crate) fn settle_late(ended: &mut Ended, commit: Commit) -> Result<(), Denial> {
    let sealed = ended.job.join.as_ref().and_then(|join| join.writing.as_ref()?.sealed.as_ref());
    let lost = "the job's commit was found later, so its times and traffic are lost";
    let summary = sealed.map_or_else(|| only_warning(lost), |it| it.summary.clone());
    ended.outcome = committed(&ended.job, summary, commit)?;
    (ended.job.join, ended.job.is_table_unasked) = (None, false);
    Ok(())
}

fn only_warning(warning: &str) -> Summary {
    Summary { warnings: vec![warning.into()], ..Summary::default() }
}

fn committed(job: &Job, mut summary: Summary, commit: Commit) -> Result<Outcome, Denial> {
    let table = job.request.destination().ok_or(Denial::WrongDestination)?;
    match job.request.write.format {
        OutputFormat::Files(_) => {
            summary.file_list = Some(table.folder_of(job.id).join(FILE_LIST_NAME))
        }
        _ => summary.table_version = Some(commit.version),
    }
    summary.matches = Sides::from_fn(|side| summary.matches[side].or(commit.matches[side]));
    summary.recall_changed_rows(commit.changed_rows);
    summary.warnings.extend(commit.has_other_inputs.then(|| {
        format!(
            "job `{}` committed earlier and was not run again, so its result does not reflect the \
             files that its inputs were given since; a join of those needs another --job-id",
            job.request.name
        )
    }));
    let (Commit { files, rows, bytes, .. }, redundancy) = (commit, Some(Redundancy::ObjectStore));
    Ok(Outcome::Committed(Summary { files, rows, bytes, redundancy, ..summary }))
}

/// Returns what may be deleted in object storage once the job has ended so, if it writes there.
pub(crate) fn orphans(job: &Job, outcome: &Outcome) -> Option<OrphanObjects> {
    if matches!(outcome, Outcome::Unknown(_)) {
        return None;
    }
    let (table, writing) = (job.request.destination()?, job.join.as_ref()?.writing.as_deref());
    let folder = writing.map_or(table.clone(), |it| it.output.folder.clone());
    if job.past != Past::Known {
        // The table may name files that the job wrote in a lost part of the log. With no digest, every
        // data file stays, unless the leader can have the table asked which it names.
        let published = Some(FileLists { run: 0, count: 0 });
        return Some(OrphanObjects {
            job: job.id,
            folder,
            published,
            files_digest: None,
            is_committed: false,
        });
    }
    let sealed = writing.and_then(|it| it.sealed.as_ref());
    // A catalog that does not check sequence numbers, as Iceberg's libraries do, might still accept a
    // lost intent's commit, which names the files.
    let may_land =
        table.as_str().starts_with(ICEBERG_PREFIX) && writing.is_some_and(|it| it.lost_races > 0);
    let is_committed = matches!(outcome, Outcome::Committed(_));
    Some(OrphanObjects {
        job: job.id,
        folder,
        published: sealed.filter(|_| may_land || is_committed).map(|it| it.lists),
        files_digest: writing.and_then(|it| it.intent.as_ref()).map(|it| it.files_digest),
        is_committed,
    })
}
