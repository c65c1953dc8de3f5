//! The end of a refresh that finds its table on the cluster right as it is. It promises the same copies
//! as a commit does, so the holders must show them, and those that are lacking are made first.

use lazyjoin_catalog::StageCommand;
use lazyjoin_model::{JobId, Summary};

use super::refresh::{has_given_up, may_start_over, start_over};
use super::securing::{Securing, Standing};
use crate::cluster::views::Director;

pub(crate) struct Unchanged {
    job: JobId,
    summary: Box<Summary>,
    pub securing: Securing,
    /// Set once the table has lost a file, or has been replaced or dropped.
    pub is_abandoned: bool,
}

impl Unchanged {
    pub fn new(job: JobId, summary: Box<Summary>, securing: Securing) -> Unchanged {
        Unchanged { job, summary, securing, is_abandoned: false }
    }

    pub fn review(&mut self, cluster: &mut Director) {
        let job = cluster.catalog().jobs().running(self.job);
        let Some(job) = job.filter(|_| !self.is_abandoned) else { return };
        let Some(Ok((base, true))) = cluster.catalog().base_of(self.job) else {
            self.is_abandoned = true;
            return;
        };
        let has_expired = self.securing.timer.has_expired(cluster.fleet.now());
        if may_start_over(job)
            && (self.securing.has_undelivered_file(cluster.fleet.now())
                || base.table.all_files().any(has_given_up(job, has_expired, cluster.observer())))
        {
            self.is_abandoned = true;
            return start_over(self.job, &mut cluster.decider());
        }
        // The catalog hears of every copy that is made or lost, and alone knows which are being trimmed.
        self.securing.follow(&base.table);
        match self.securing.review(|_, _| None, cluster) {
            Standing::Secured(confirmations) => {
                let (job, summary, confirmations) =
                    (self.job, self.summary.clone(), Some(confirmations));
                cluster
                    .log
                    .conclude(job, StageCommand::LeaveUnchanged { job, summary, confirmations });
            }
            Standing::Awaiting(file) if self.securing.timer.has_expired(cluster.fleet.now()) => {
                let (name, holders) = (format!("segment {file}"), self.securing.holders(file));
                self.securing.give_up(&name, holders, &mut cluster.proposer());
            }
            Standing::Awaiting(_) | Standing::AwaitingWitnesses => {}
        }
    }
}
