//! Makes the write to a table that a logged intent names. It asks workers for the same conditional
//! write until one of them has read who wrote that version. A write that seemed to fail may have landed, or
//! may land yet, so it reports a failure only if a catalog has turned down every write that was asked for.
//! When there is no more hope of an answer, the job
//! ends with its outcome unknown.

use std::sync::Arc;

use lazyjoin_catalog::{Catalog, ObjectCommand, Writing};
use lazyjoin_model::{Commit, Intent, JobId, Summary, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{Publication, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::Answer;

use super::finishing::{publication, sealed};
use super::hedged_request::HedgedRequest;
use super::turns::PublishTurns;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Observer, Proposer};
use crate::progress::history::note_end;
use crate::progress::stall_timer::StallTimer;

pub(crate) struct Publishing {
    publication: Arc<Publication>,
    intent: Intent,
    /// Tells this intent from the job's others. An answer about one of those says nothing of this one.
    lost_races: u32,
    /// The write waits until the log is witnessed this far, so no later leader can lack the intent.
    sequence: u64,
    pub timer: StallTimer,
    request: HedgedRequest,
    /// How often the write has been asked for. All that earlier leaders may have asked counts as one.
    requests_sent: u32,
    /// How many of those a catalog has turned down.
    requests_refused: u32,
    /// It runs from the first answer that the table does not show the outcome.
    undecided: Option<StallTimer>,
}

impl Publishing {
    pub fn new(job: JobId, timer: StallTimer, turns: &PublishTurns, log: &Log) -> Publishing {
        let Some(Writing { intent: Some(intent), lost_races, .. }) =
            log.catalog().jobs().writing(job)
        else {
            unreachable!("the job is bound")
        };
        let publication = publication(job, None, log.catalog());
        // A job takes its turn from the leader that then logs its intent.
        let is_inherited = turns.holder(&publication.write.table) != Some(job);
        Publishing {
            publication,
            intent: intent.clone(),
            lost_races: *lost_races,
            sequence: log.to_witness(),
            timer,
            request: HedgedRequest::default(),
            requests_sent: is_inherited.into(),
            requests_refused: 0,
            undecided: None,
        }
    }

    /// Whether the job is still bound by this intent.
    pub fn is_current(&self, catalog: &Catalog) -> bool {
        let writing = catalog.jobs().writing(self.publication.write.job);
        writing.is_some_and(|it| it.lost_races == self.lost_races)
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        if !self.is_current(cluster.catalog()) {
            return;
        }
        if self.timer.is_hopeless(cluster.fleet.now()) {
            self.abandon(&mut cluster.proposer());
        } else if cluster.log.is_witnessed(self.sequence) {
            let topic =
                Topic::Job(self.publication.write.job, Subject::Publication(self.lost_races));
            self.request.send(topic, &mut cluster.asker(), |_| {
                self.requests_sent = self.requests_sent.saturating_add(1);
                StorageRequest::Publish(self.publication.clone(), self.intent.clone())
            });
        }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        turns: &mut PublishTurns,
        cluster: &mut Proposer,
    ) {
        let (job, lost_races) = (self.publication.write.job, self.lost_races);
        if subject != Subject::Publication(lost_races) || !self.is_current(cluster.catalog()) {
            return;
        }
        let answer = match answer {
            Answer::Storage(StorageResponse::CommitRefused(reason)) => {
                self.requests_refused += u32::from(self.request.awaits(worker));
                Answer::Failed { file: None, fault: Fault::StorageRefused(reason) }
            }
            answer => answer,
        };
        if matches!(answer, Answer::Failed { fault: Fault::StorageRefused(_), .. }) {
            turns.step_aside(job);
        }
        let is_undecided = matches!(
            answer,
            Answer::Failed { fault: Fault::Unreadable(_) | Fault::FailsJob(_), .. }
        );
        let table = &self.publication.write.table;
        match self.request.receive(worker, answer, table, cluster.observer()) {
            Ok(Some(StorageResponse::Published(version))) => {
                let Summary { files, rows, bytes, matches, .. } =
                    sealed(job, cluster.catalog()).summary;
                let commit = Commit { version, files, rows, bytes, matches, ..Commit::default() };
                note_end(job, cluster);
                cluster.log.must_apply(ObjectCommand::Settle { job, commit });
            }
            Ok(Some(StorageResponse::LostRace { is_reversible })) => {
                tracing::info!(%job, self.intent.version, "another writer has taken the version");
                // An answer speaks only for its own request.
                let may_yet_land = is_reversible && self.requests_sent > 1;
                cluster.log.must_apply(ObjectCommand::LoseRace { job, lost_races, may_yet_land });
            }
            Err(failure) if self.requests_refused == self.requests_sent => {
                let may_yet_land = false;
                cluster.log.must_apply(ObjectCommand::LoseRace { job, lost_races, may_yet_land });
                cluster.log.fail(job, failure);
            }
            // One such answer may come from a worker that met the log while it was being cleaned.
            _ if is_undecided => {
                let fresh = self.timer.afresh(cluster.fleet.now());
                if self.undecided.get_or_insert(fresh).has_expired(cluster.fleet.now()) {
                    self.abandon(cluster);
                }
            }
            _ => {}
        }
    }

    fn abandon(&self, cluster: &mut Proposer) {
        let reason = self.request.obstacle(&self.publication.write.table, cluster.observer());
        cluster.log.abandon(self.publication.write.job, reason);
    }

    /// Once the stall timeout has passed, this tells the client that the outcome is unknown, and
    /// why.
    pub fn progress(&self, cluster: Observer) -> Progress {
        let obstacle = || self.request.obstacle(&self.publication.write.table, cluster);
        let unknown_outcome = self.timer.has_expired(cluster.fleet.now()).then(obstacle);
        let (phase, warnings) = (Phase::Publishing, Vec::from_iter(unknown_outcome.clone()));
        Progress { phase, fraction: 1.0, unknown_outcome, warnings, ..Progress::default() }
    }
}
