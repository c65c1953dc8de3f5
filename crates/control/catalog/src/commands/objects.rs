//! The stages of a join into object storage, which `intents.rs` draws.

use std::sync::Arc;

use lazyjoin_model::{Commit, Intent, JobId, Outcome, Output, Summary};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::{Catalog, Denial, Sealed, intents};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ObjectCommand {
    /// Fixes the layout in which a join into object storage writes its files.
    Prepare { job: JobId, output: Arc<Output> },
    /// Ends the joining of such a job, if its ledger yields a manifest. It permits the deletion of
    /// pieces that have been merged.
    Seal { job: JobId, sealed: Box<Sealed> },
    /// Binds a sealed job to publish. From then on that write may land at any time, so nothing but
    /// [`ObjectCommand::Settle`], [`ObjectCommand::LoseRace`] or [`ObjectCommand::Abandon`] can follow.
    Intend { job: JobId, intent: Intent, summary: Box<Summary> },
    /// Another writer has taken the version of the intent that followed so many lost races. The job
    /// is no longer bound.
    LoseRace {
        job: JobId,
        lost_races: u32,
        /// A write of that intent may be on its way, and would land if the other writer's change were
        /// undone. From then on the job cannot be said to have failed.
        may_yet_land: bool,
    },
    /// Ends a job that cannot fail, with its outcome unknown.
    Abandon { job: JobId, reason: String },
    /// Ends a job whose commit is in its table, or gives it that outcome in place of an unknown one.
    Settle { job: JobId, commit: Commit },
    /// The table in object storage has no commit of this job, which comes from an earlier epoch or has
    /// failed before it could ask.
    Unpublished(JobId),
    /// What the job left in object storage has been deleted, or given up on.
    OrphansDeleted(JobId),
    /// The table of this failed job has a commit of its name, from other arguments or inputs. So the
    /// failure no longer speaks for that name.
    Reopen(JobId),
}

impl Subject for ObjectCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::Intend { .. } => Witnessing::Commit,
            Self::Prepare { .. }
            | Self::Seal { .. }
            | Self::Abandon { .. }
            | Self::Settle { .. } => Witnessing::Needed,
            Self::LoseRace { .. }
            | Self::Unpublished(_)
            | Self::OrphansDeleted(_)
            | Self::Reopen(_) => Witnessing::NotNeeded,
        }
    }

    fn may_be_large(&self) -> bool {
        matches!(self, Self::Prepare { .. } | Self::Abandon { .. })
    }
}

impl Catalog {
    pub(crate) fn apply_to_objects(&mut self, command: ObjectCommand) -> Result<(), Denial> {
        use ObjectCommand::*;
        match command {
            Prepare { job, output } => intents::prepare(self.jobs.revocable(job)?, output)?,
            Seal { job, sealed } => {
                intents::seal(self.jobs.revocable(job)?, *sealed, &self.roster)?
            }
            Intend { job, intent, summary } => {
                intents::intend(self.jobs.revocable(job)?, intent, *summary)?
            }
            LoseRace { job, lost_races, may_yet_land } => {
                intents::lose_race(self.jobs.writing_mut(job), lost_races, may_yet_land)?
            }
            Abandon { job, reason } => {
                self.jobs.is_irrevocable(job).then_some(()).ok_or(Denial::WrongStage)?;
                self.end(job, Outcome::Unknown(reason));
                self.note_end(job);
            }
            Settle { job, commit } => match self.jobs.running(job) {
                Some(running) => {
                    self.end(job, intents::settle(running, commit, self.history_store.get(job))?)
                }
                None => intents::settle_late(self.jobs.uncommitted_mut(job)?, commit)?,
            },
            Unpublished(job) => self.jobs.note_unpublished(job),
            Reopen(job) => self.jobs.reopen(job)?,
            OrphansDeleted(job) => self.orphans.retain(|it| it.job != job),
        }
        Ok(())
    }
}
