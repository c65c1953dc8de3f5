//! Deletes what ended jobs have left in S3, once their ends cannot be undone.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_model::{JobId, WorkerId};
use lazyjoin_protocol::objects::Errand;
use lazyjoin_protocol::session::Answer;

use super::courier::Courier;
use crate::Cluster;
use crate::outbox::Topic;

/// Time for the workers to stop an ended job's uploads, which would else be overlooked.
const DELAY: Duration = Duration::from_secs(2);
/// No reader sees leftovers, so they are not worth trying for ever.
const TRYING_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Tidying {
    chores: BTreeMap<JobId, Chore>,
}

struct Chore {
    /// The log must be witnessed this far.
    sequence: u64,
    due_at: Duration,
    courier: Courier,
}

impl Tidying {
    pub fn review(&mut self, cluster: &mut Cluster) {
        let jobs: Vec<_> = cluster.catalog().leftovers().iter().map(|it| it.job).collect();
        self.chores.retain(|job, _| jobs.contains(job));
        let (now, sequence) = (cluster.fleet.now(), cluster.log.momentous());
        for job in jobs {
            let fresh = || Chore { sequence, due_at: now + DELAY, courier: Courier::default() };
            let chore = self.chores.entry(job).or_insert_with(fresh);
            if now > chore.due_at + TRYING_MAX {
                cluster.log.apply_surely(Command::Tidied(job));
            } else if now >= chore.due_at && cluster.log.is_witnessed(chore.sequence) {
                chore.courier.send(Topic::Tidy(job), cluster, |cluster| {
                    let leftovers = cluster.catalog().leftovers().iter().find(|it| it.job == job);
                    Errand::Tidy(leftovers.expect("it was just listed").clone())
                });
            }
        }
    }

    pub fn answer(&mut self, worker: WorkerId, job: JobId, answer: Answer, cluster: &mut Cluster) {
        let leftovers = cluster.catalog().leftovers().iter().find(|it| it.job == job);
        let Some((leftovers, chore)) = leftovers.zip(self.chores.get_mut(&job)) else { return };
        if chore.courier.receive(worker, answer, &leftovers.table, cluster) != Ok(None) {
            cluster.log.apply_surely(Command::Tidied(job));
        }
    }
}
