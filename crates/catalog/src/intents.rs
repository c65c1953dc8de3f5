//! The commit of a result that goes to S3, where one write to a Delta log makes it appear.
//!
//! ```text
//! running --Intend--> bound --Settle--> committed, or failed because the version was taken
//!    `------Fail----> failed
//! ```
//!
//! A bound job cannot fail for any other reason, since a write that was sent may yet land.

use lazyjoin_ledger::Confirmations;
use lazyjoin_model::{Failure, Intent, JobId, Leftovers, Outcome, Redundancy, Summary};

use crate::{Catalog, Denial};

/// Beyond this the oldest are forgotten. No reader sees them, and a vacuum removes them.
const LEFTOVERS_MAX: usize = 64;

impl Catalog {
    pub(crate) fn intend(
        &mut self,
        job: JobId,
        intent: Intent,
        summary: Summary,
    ) -> Result<(), Denial> {
        self.check_revocable(job)?;
        self.jobs.running(job).and_then(|it| it.request.destination()).ok_or(Denial::OtherWay)?;
        let join = self.jobs.join_mut(job).ok_or(Denial::NotRunning)?;
        let files = join.ledger.manifest(&Confirmations::new(), &self.roster)?;
        let summary = Summary {
            rows: files.iter().map(|file| file.facts.rows).sum(),
            bytes: files.iter().map(|file| file.facts.bytes).sum(),
            files: files.len() as u64,
            redundancy: Some(Redundancy::ObjectStore),
            delta_version: Some(intent.version),
            ..summary
        };
        join.intent = Some(Box::new((intent, summary)));
        Ok(())
    }

    pub(crate) fn settle(&mut self, id: JobId, is_ours: bool) -> Result<(), Denial> {
        let job = self.jobs.running(id).ok_or(Denial::NotRunning)?;
        let bound = job.join.as_ref().and_then(|join| join.intent.clone());
        let (bound, table) = bound.zip(job.request.destination()).ok_or(Denial::OtherWay)?;
        let (Intent { version, .. }, summary) = *bound;
        let outcome = match is_ours {
            true => Outcome::Committed(summary),
            false => Outcome::Failed(Failure::Forestalled { table, version }),
        };
        self.end(id, outcome);
        Ok(())
    }

    pub(crate) fn check_revocable(&self, job: JobId) -> Result<(), Denial> {
        self.jobs.running(job).ok_or(Denial::NotRunning)?;
        self.jobs.intent(job).map_or(Ok(()), |_| Err(Denial::Irrevocable))
    }

    /// The job is about to end. Returns whether its result was meant for S3.
    pub(crate) fn note_leftovers(&mut self, job: JobId, outcome: &Outcome) -> bool {
        let table = self.jobs.running(job).and_then(|it| it.request.destination());
        let Some((table, join)) = table.zip(self.jobs.join(job)) else { return false };
        let published = match outcome {
            Outcome::Committed(_) => {
                join.ledger.segments().map(|it| it.segment.id.serial).collect()
            }
            Outcome::Failed(_) => Vec::new(),
        };
        if self.leftovers.len() == LEFTOVERS_MAX {
            self.leftovers.remove(0);
        }
        self.leftovers.push(Leftovers { job, table, published });
        true
    }

    /// Like a tombstone, each of these permits a deletion.
    pub fn leftovers(&self) -> &[Leftovers] {
        &self.leftovers
    }
}
