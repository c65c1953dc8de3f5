//! Gathers the [`PopularPart`]s of a join's list of popular keys. No scan can start without the whole list.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lazyjoin_model::{Fingerprint, JobId};
use lazyjoin_protocol::open_join::POPULAR_KEY_BYTES_PER_SCAN;
use lazyjoin_protocol::session::{JobDescriptor, JobEvent, PopularPart};

use super::context::Context;
use super::spawner::{Done, JobDone, Spawned};
use crate::postings::{self, Posting};
use crate::quota::Reservation;

/// After this the leader too is asked for the missing parts, one at a time.
const HOLDERS_TIME: Duration = Duration::from_secs(1);
/// A request to the leader is lost if its session ends.
const LEADER_TIME: Duration = Duration::from_secs(3);

pub struct PopularParts {
    job: JobId,
    parts: Vec<(PopularPart, State)>,
    /// Absent once all parts are here.
    timer: Option<Spawned>,
    are_holders_late: bool,
    _memory: Reservation,
}

enum State {
    /// With the fetch from its holder, unless that is this worker.
    Missing(Option<Spawned>),
    Here(Posting),
}

impl PopularParts {
    pub fn gather(descriptor: &JobDescriptor, context: &mut Context) -> Option<PopularParts> {
        let (job, keys) = (descriptor.job, descriptor.popular_parts.last()?.keys.end);
        let fetch = |&part: &PopularPart| {
            let node = context.node.clone();
            let fetch = async move {
                let accept = |bytes: Bytes| part.is(&bytes).then_some(bytes);
                postings::fetch(&node, part.holder, number(job, part), accept).await
            };
            let label = move |bytes| Done::Job(job, JobDone::Popular(bytes));
            let is_own = context.me == Some(part.holder);
            (part, State::Missing((!is_own).then(|| context.spawner.spawn(fetch, label))))
        };
        let parts = descriptor.popular_parts.iter().map(fetch).collect();
        let key_bytes = 2 * size_of::<Fingerprint>() as u64
            + context.node.budget.workspaces as u64 * POPULAR_KEY_BYTES_PER_SCAN;
        let _memory = context.node.runs.open_joins.charge(u64::from(keys) * key_bytes);
        let timer = Some(timer(job, HOLDERS_TIME, context));
        let gathering = PopularParts { job, parts, timer, are_holders_late: false, _memory };
        gathering.ask_leader(context);
        Some(gathering)
    }

    /// Returns the list if these bytes complete it.
    pub fn add(&mut self, bytes: Bytes, context: &mut Context) -> Option<Arc<[Fingerprint]>> {
        let digest = PopularPart::digest_of(&bytes);
        let is_wanted = |it: &&mut (PopularPart, State)| it.0.digest == digest && it.1.is_missing();
        let (part, state) = self.parts.iter_mut().find(is_wanted)?;
        *state = State::Here(context.node.postings.post(number(self.job, *part), bytes));
        let here = self.parts.iter().map(|(_, state)| match state {
            State::Here(bytes) => Some(PopularPart::unpack(bytes)),
            State::Missing(_) => None,
        });
        let list = here.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect();
        self.timer = None;
        Some(list)
    }

    pub fn note_overdue(&mut self, context: &mut Context) {
        if self.timer.is_some() {
            (self.are_holders_late, self.timer) =
                (true, Some(timer(self.job, LEADER_TIME, context)));
            self.ask_leader(context);
        }
    }

    /// Call it after each of the leader's answers. This worker's own parts go first, since all others wait for those.
    pub fn ask_leader(&self, context: &mut Context) {
        let own = self.parts.iter().find(|it| matches!(it.1, State::Missing(None)));
        let late = || self.parts.iter().find(|it| it.1.is_missing() && self.are_holders_late);
        if let Some(&(part, _)) = own.or_else(late) {
            context.report(self.job, JobEvent::WantsPopular(part));
        }
    }
}

impl State {
    fn is_missing(&self) -> bool {
        matches!(self, State::Missing(_))
    }
}

fn number(job: JobId, part: PopularPart) -> u64 {
    job.0 ^ part.digest
}

fn timer(job: JobId, time: Duration, context: &mut Context) -> Spawned {
    context
        .spawner
        .spawn(tokio::time::sleep(time), move |()| Done::Job(job, JobDone::PopularOverdue))
}
