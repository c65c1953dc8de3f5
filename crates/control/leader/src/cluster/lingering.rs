//! Inquiries that outlive the request that began them, since a client waits only seconds for a reply.
//! It sends the same request again until there is a verdict.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use lazyjoin_model::JobRequest;

use super::outbox::{Inquiry, Outbox, Topic};
use crate::interface::Ticket;

const INQUIRIES_MAX: usize = 64;
/// An inquiry stops when its client has not asked about it for this long.
const UNWANTED_AFTER: Duration = Duration::from_secs(15);

/// The inquiries under way, by the ticket of the request that began each. Each submission has its own,
/// so that none is answered from a look that is older than itself.
pub(crate) struct Lingering<T>(BTreeMap<Ticket, Entry<T>>);

struct Entry<T> {
    name: String,
    token: Option<NonZeroU64>,
    wanted_at: Duration,
    inquiry: T,
}

impl<T> Default for Lingering<T> {
    fn default() -> Self {
        Lingering(BTreeMap::new())
    }
}

impl<T> Lingering<T> {
    /// Finds the submission's inquiry, or begins it. It is `None` while there is no room for another.
    pub fn resume(
        &mut self,
        request: &JobRequest,
        ticket: Ticket,
        now: Duration,
        begin: impl FnOnce() -> T,
    ) -> Option<(Ticket, &mut T)> {
        let (name, token) = (&request.name, request.token);
        let id = match self.0.iter().find(|(_, it)| (&it.name, it.token) == (name, token)) {
            Some((&id, _)) => id,
            None if self.0.len() < INQUIRIES_MAX => ticket,
            None => return None,
        };
        let new = || Entry { name: name.clone(), token, wanted_at: now, inquiry: begin() };
        let entry = self.0.entry(id).or_insert_with(new);
        entry.wanted_at = now;
        Some((id, &mut entry.inquiry))
    }

    pub fn get_mut(&mut self, id: Ticket) -> Option<&mut T> {
        self.0.get_mut(&id).map(|it| &mut it.inquiry)
    }

    pub fn stop_unwanted(&mut self, now: Duration, outbox: &mut Outbox) {
        while let Some((&id, _)) = self.0.iter().find(|it| now > it.1.wanted_at + UNWANTED_AFTER) {
            self.stop(id, outbox);
        }
    }

    pub fn stop(&mut self, id: Ticket, outbox: &mut Outbox) {
        self.0.remove(&id);
        outbox.cancel_questions(|topic| {
            matches!(topic, Topic::Submission(of, Inquiry::Relisting | Inquiry::Search | Inquiry::Stamps(_)) if *of == id)
        });
    }
}
