//! Decides whether a reader or a client may have the access that it requests at the data port.
//!
//! A worker does not know which of its files are committed. It serves those that the leader has
//! allowed, and asks the leader about anything else. A permission outlasts its session, so a read
//! that has begun survives the loss of the quorum. All permissions are forgotten when the next
//! session begins, because the table may have been dropped in between.
//!
//! A worker that is cut off hears of no revocation and no drop. So it serves nobody, not even a node,
//! without a *lease*, which each session begins and each answer to a question about it renews.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use lazyjoin_model::{FileStats, JobId, Location};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{ALLOWED_FILES_MAX, Access, Event};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::pool::lock;

/// The most questions to the leader at once. It bounds the load that one worker's readers can
/// cause.
const QUESTIONS_MAX: usize = 16;
/// Linux opens no longer path, and a reader must not fill the session with one.
const PATH_BYTES_MAX: usize = 4096;
/// Long enough for an election, and shorter than a client's wait for the first byte.
const SESSION_WAIT: Duration = Duration::from_secs(3);
/// The longest that any client waits for its first byte.
const ANSWER_WAIT: Duration = Duration::from_secs(20);
/// How long a revoked key may still be served. docs/operations/security.md states it.
const LEASE: Duration = Duration::from_secs(60);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Stands for a file, whose name may take kilobytes. Its keys are secret, so no reader can aim at another file's.
type Fingerprint = [u64; 2];

pub struct Authorizer {
    /// Weak, because the dispatcher ends a session by dropping its own sender.
    session: watch::Sender<Option<mpsc::WeakSender<Event>>>,
    /// The files that may be read of each version of a table, oldest first.
    allowed: Mutex<VecDeque<(JobId, HashSet<Fingerprint>)>>,
    hashers: [RandomState; 2],
    question_slots: Semaphore,
    leased_until: watch::Sender<Instant>,
    /// The unanswered questions, by number.
    awaited: Mutex<HashMap<u64, oneshot::Sender<bool>>>,
}

impl Default for Authorizer {
    fn default() -> Authorizer {
        Authorizer {
            session: watch::Sender::new(None),
            allowed: Mutex::default(),
            hashers: Default::default(),
            question_slots: Semaphore::new(QUESTIONS_MAX),
            leased_until: watch::Sender::new(Instant::now()),
            awaited: Mutex::default(),
        }
    }
}

impl Authorizer {
    pub async fn authorize(&self, access: Access) -> Result<(), Fault> {
        match &access {
            Access::Read(Location::Object(_), _) => return Err(Fault::Forbidden),
            Access::Read(Location::Input(path), _) if path.len() > PATH_BYTES_MAX => {
                return Err(Fault::Forbidden);
            }
            _ => self.await_lease().await?,
        }
        if let Access::Read(location, stats) = &access
            && self.is_allowed(&(location.clone(), *stats))
        {
            return Ok(());
        }
        // A session can outlast its leader, so the wait has a limit.
        match timeout(ANSWER_WAIT, self.ask(access)).await {
            Ok(Some(true)) => Ok(()),
            Ok(Some(false)) => Err(Fault::Forbidden),
            Ok(None) | Err(_) => Err(Fault::NoLeader),
        }
    }

    /// If the caller's key was revoked while there was no lease, its connection has been closed by the
    /// time that this returns.
    pub async fn await_lease(&self) -> Result<(), Fault> {
        let mut lease = self.leased_until.subscribe();
        let leased = lease.wait_for(|&until| Instant::now() < until);
        timeout(SESSION_WAIT, leased).await.map(drop).or(Err(Fault::NoLeader))
    }

    /// Call this once every order that the leader had given by `as_of` has been received.
    pub fn extend_lease(&self, as_of: Instant) {
        self.leased_until.send_modify(|until| *until = (as_of + LEASE).max(*until));
    }

    /// Runs for the length of one session. Heartbeats would not do, since a process that was paused
    /// finds old ones in its socket.
    pub async fn renew_lease(&self) -> ! {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let asked_at = Instant::now();
            if self.ask(Access::Lease).await == Some(true) {
                self.extend_lease(asked_at);
            }
        }
    }

    fn is_allowed(&self, file: &(Location, FileStats)) -> bool {
        let file = self.fingerprint(file);
        lock(&self.allowed).iter().rev().any(|(_, files)| files.contains(&file))
    }

    fn fingerprint(&self, file: &(Location, FileStats)) -> Fingerprint {
        self.hashers.each_ref().map(|it| it.hash_one(file))
    }

    /// Asks the leader, and asks again in each new session. Returns `None` if none begins in time.
    async fn ask(&self, access: Access) -> Option<bool> {
        // The number is random so that an answer to an earlier process cannot match it.
        let number = rand::random();
        let mut sessions = self.session.subscribe();
        loop {
            let session = sessions.wait_for(Option::is_some);
            let session = timeout(SESSION_WAIT, session).await.ok()?.ok()?.clone()?;
            let exchange = async {
                let _slot = self.question_slots.acquire().await.ok()?;
                let (sender, answer) = oneshot::channel();
                lock(&self.awaited).retain(|_, asker| !asker.is_closed());
                lock(&self.awaited).insert(number, sender);
                let question = Event::Authorize { number, access: access.clone() };
                session.upgrade()?.try_send(question).ok()?;
                answer.await.ok()
            };
            tokio::select! {
                Some(is_allowed) = exchange => return Some(is_allowed),
                _ = sessions.changed() => {}
            }
        }
    }

    pub fn begin_session(&self, events: &mpsc::Sender<Event>) {
        lock(&self.allowed).clear();
        self.session.send_replace(Some(events.downgrade()));
    }

    pub fn end_session(&self) {
        self.session.send_replace(None);
    }

    pub fn allow_reads(&self, version: JobId, files: Vec<(Location, FileStats)>) {
        let mut allowed = lock(&self.allowed);
        allowed.push_back((version, files.iter().map(|it| self.fingerprint(it)).collect()));
        let mut count: usize = allowed.iter().map(|(_, files)| files.len()).sum();
        while let Some((_, oldest)) = allowed.pop_front_if(|_| count > ALLOWED_FILES_MAX) {
            count -= oldest.len();
        }
    }

    pub fn revoke_reads(&self, version: JobId) {
        lock(&self.allowed).retain(|(allowed, _)| *allowed != version);
    }

    pub fn answer(&self, number: u64, is_allowed: bool) {
        if let Some(asker) = lock(&self.awaited).remove(&number) {
            asker.send(is_allowed).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_of_all_orders_for_a_version_are_allowed_and_revoked_together() {
        let authorizer = Authorizer::default();
        let file = |name: &str, bytes| {
            (Location::Input(name.into()), FileStats { bytes, ..FileStats::default() })
        };
        let allowed = || {
            [file("a", 1), file("b", 1), file("a", 2), file("c", 1)]
                .map(|it| authorizer.is_allowed(&it))
        };
        authorizer.allow_reads(JobId(1), vec![file("a", 1)]);
        authorizer.allow_reads(JobId(1), vec![file("b", 1)]);
        assert_eq!(allowed(), [true, true, false, false]);
        authorizer.revoke_reads(JobId(1));
        assert_eq!(allowed(), [false; 4]);
    }
}
