//! Finds the leading coordinator, and gets one request answered by it.
//!
//! The client first tries the connection on which it got its last answer. If that fails, redirects
//! or is late, it asks every coordinator it knows in parallel, and repeats until one answers or the
//! search times out. Every request is idempotent, so the first real answer wins.
//!
//! If a follower names a leader that takes no connection from this client, the request goes through that
//! follower too.
//!
//! [`Call`] sends the attempts, and tracks whether one may have taken effect unanswered. [`Search`]
//! records the coordinators' replies, and decides when to give up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{Address, Marks};
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_protocol::recovery::RecoveryStep;
use lazyjoin_protocol::session::DOWN_AFTER;
use lazyjoin_wire::{Connection, Purpose, Security, WireError};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::Error;
use crate::rereadings::Rereadings;
use crate::silence::{LastMove, Watch};
use crate::transfer::error_at;

/// How long a request waits for a leader, unless it belongs to a job with a stall timeout of its own.
pub(crate) const SEARCH_TIME: Duration = Duration::from_secs(14);
/// The least time to keep asking once the leader has said that a commit lacks its witnesses. If they
/// have just died, it needs fewer as soon as it has declared them down, and can then answer.
const UNCONFIRMED_WAIT_MIN: Duration = DOWN_AFTER.saturating_mul(2);
/// How late the last known leader may be before the other coordinators are asked too.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// How long the leader has to answer after a follower has named it, before the route to it is tested.
const RELAY_PAUSE: Duration = Duration::from_millis(500);
/// How long that test waits for a connection. One that succeeds is not repeated any sooner.
const ROUTE_TEST_TIME: Duration = Duration::from_secs(1);
const CONNECT_TIME: Duration = Duration::from_secs(5);
const ANSWER_TIME: Duration = Duration::from_secs(10);
/// For a message that lists all the files of a table.
const LONG_ANSWER_TIME: Duration = Duration::from_secs(60);
/// How long the attempts that are on their way may take once the search has timed out.
const LAST_ANSWER_TIME: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A search looks at the clock at least this often, unless its process is paused.
const WAKE_INTERVAL: Duration = Duration::from_millis(500);
/// After one coordinator rejects the key, how long the others have to accept it or to answer.
const KEY_REJECTION_GRACE: Duration = Duration::from_secs(1);
/// Bounds the addresses that redirects can add to a search.
const COORDINATORS_MAX: usize = 32;
const REPLY_BYTES_MAX: usize = 256 << 20;

/// Takes `$value` out of a response that matches `$pattern`. Any other response is an error.
macro_rules! expect_response {
    ($response:expr, $pattern:pat => $value:expr) => {
        if let $pattern = $response { Ok($value) } else { Err(Error::Misanswered) }
    };
}
pub(crate) use expect_response;

/// A handle on one cluster. Calls may run concurrently.
pub struct Client {
    coordinators: Box<dyn Fn() -> Vec<Address> + Send + Sync>,
    /// The quorum's members as a leader last gave them. They may have replaced all of those above.
    members: Mutex<Vec<Address>>,
    pub(crate) security: Security,
    /// See [`Client::with_full_timeout`].
    uses_full_timeout: bool,
    /// See [`Client::with_marks`].
    pub(crate) marks: Marks,
    /// The connection that gave the last answer.
    leader: Mutex<Option<(Route, Connection)>>,
    pub(crate) idle_links: crate::read::IdleLinks,
}

/// The way to one coordinator.
#[derive(Clone)]
struct Route {
    to: Address,
    /// The follower that relays, if any.
    via: Option<Address>,
}

impl Route {
    fn direct(to: Address) -> Route {
        Route { to, via: None }
    }
}

/// How long to look for a leader.
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// The timeout while no coordinator of a formed quorum has been reached.
    pub before_contact: Duration,
    /// The timeout once one has been reached, or once the request may have taken effect.
    pub total: Duration,
}

impl Timeouts {
    pub const DEFAULT: Timeouts = Timeouts::of(SEARCH_TIME);

    /// Waits for `total` once a coordinator has been reached, and for the default time until then.
    pub const fn with_total(total: Duration) -> Timeouts {
        Timeouts { total, ..Timeouts::DEFAULT }
    }

    pub const fn of(time: Duration) -> Timeouts {
        Timeouts { before_contact: time, total: time }
    }
}

impl Client {
    /// Connects to nothing yet. Any one live coordinator is enough to find the rest.
    pub fn new(coordinators: Vec<Address>, security: Security) -> Client {
        Client::following(move || coordinators.clone(), security)
    }

    /// For a client that may be idle while every coordinator is replaced. Each request asks `coordinators` afresh.
    pub fn following(
        coordinators: impl Fn() -> Vec<Address> + Send + Sync + 'static,
        security: Security,
    ) -> Client {
        let (members, marks, leader, idle_links) = Default::default();
        Client {
            coordinators: Box::new(coordinators),
            members,
            security,
            uses_full_timeout: false,
            marks,
            leader,
            idle_links,
        }
    }

    /// Gives a request all of its stall timeout, even if no coordinator has ever answered.
    pub fn with_full_timeout(self) -> Client {
        Client { uses_full_timeout: true, ..self }
    }

    /// Says how to list the inputs that a join names by their URLs.
    pub fn with_marks(self, marks: Marks) -> Client {
        Client { marks, ..self }
    }

    /// Whether every other coordinator would reject this key too. One coordinator's word that the
    /// key has expired is not enough, because its clock may be wrong.
    fn is_final_key_rejection(&self, error: &WireError) -> bool {
        let has_expired =
            || self.security.key().is_some_and(|it| it.has_expired(SystemTime::now().into()));
        matches!(error, WireError::KeyRevoked)
            || matches!(error, WireError::KeyExpired) && has_expired()
    }

    fn note_members(&self, response: &Response) {
        *self.members.lock().expect("not poisoned") = match response {
            Response::Job(job) => job.coordinators.clone(),
            Response::Status(it) => it.coordinators.iter().map(|it| it.address.clone()).collect(),
            _ => return,
        };
    }

    /// Sends `request` to the leader, wherever that is, and returns its response.
    pub(crate) async fn ask(
        &self,
        request: Request,
        timeouts: Timeouts,
    ) -> Result<Response, Error> {
        let call = Call {
            security: &self.security,
            request,
            unanswered: AtomicUsize::new(0),
            in_flight: AtomicUsize::new(0),
            is_refused: AtomicBool::new(false),
            last_move: LastMove::default(),
        };
        let timeouts = if self.uses_full_timeout { Timeouts::of(timeouts.total) } else { timeouts };
        let mut search = Search::new(timeouts);
        let mut attempts = FuturesUnordered::new();
        let mut others_start = Instant::now();
        let mut relay = Relay::default();
        if let Some((route, connection)) = self.leader.lock().expect("not poisoned").take() {
            search.members.insert(route.to.clone());
            match &route.via {
                Some(follower) => relay.begin(follower),
                None => search.admit(&route.to),
            };
            attempts.push(call.attempt(route, Some(connection), Duration::ZERO));
            others_start += call.hold_time() + HEDGE_DELAY;
        }
        let mut others = self.members.lock().expect("not poisoned").clone();
        others.extend((self.coordinators)());

        loop {
            search.wake(&call.last_move);
            let wake_at = search.deadline(call.in_doubt()).min(search.woke_at + WAKE_INTERVAL);
            let (route, outcome) = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                () = sleep_until(others_start), if !others.is_empty() => {
                    for address in others.drain(..).filter(|address| search.admit(address)) {
                        attempts.push(call.attempt(Route::direct(address), None, Duration::ZERO));
                    }
                    continue;
                }
                () = sleep_until(wake_at) => {
                    search.wake(&call.last_move);
                    // An attempt that was sent during the sleep may have extended the deadline.
                    if search.woke_at < search.deadline(call.in_doubt()) {
                        continue;
                    }
                    // An attempt that happens to be on its way is heard out, so that chance does not
                    // decide whether a request that all have refused is in doubt.
                    call.is_refused.store(true, Relaxed);
                    let last_moment = Instant::now() + LAST_ANSWER_TIME;
                    while call.may_yet_be_settled()
                        && let Ok(Some(ended)) = timeout_at(last_moment, attempts.next()).await
                    {
                        if let (_, Some(Ok((_, Ok(response))))) = ended {
                            return Ok(response);
                        }
                    }
                    return Err(search.give_up(call.in_doubt()));
                }
            };
            let (address, is_relayed) = (route.to.clone(), route.via.is_some());
            let Some(outcome) = outcome else {
                relay.end();
                continue;
            };
            let connection = match outcome {
                Ok((connection, Ok(response))) => {
                    *self.leader.lock().expect("not poisoned") = Some((route, connection));
                    self.note_members(&response);
                    return Ok(response);
                }
                Ok((_, Err(Refusal::Failed(failure)))) => {
                    // The refusal says nothing of the other attempts, so those are heard out.
                    call.is_refused.store(true, Relaxed);
                    while call.in_doubt() && call.in_flight.load(Relaxed) > 0 {
                        if let Some((_, Some(Ok((_, Ok(response)))))) = attempts.next().await {
                            return Ok(response);
                        }
                    }
                    return Err(match call.in_doubt() {
                        true => Error::RefusedInDoubt(failure),
                        false => failure.into(),
                    });
                }
                Ok((_, Err(Refusal::Unproven(reason)))) => return Err(Error::Unproven(reason)),
                Ok((_, Err(Refusal::Forbidden))) => return Err(Error::Forbidden),
                Ok((_, Err(Refusal::KeyRevoked))) => {
                    call.is_refused.store(true, Relaxed);
                    search.key_rejected(&address, WireError::KeyRevoked);
                    continue;
                }
                Err(error) if self.is_final_key_rejection(&error) => {
                    call.is_refused.store(true, Relaxed);
                    search.key_rejected(&address, error);
                    continue;
                }
                Ok((connection, Err(refusal))) => {
                    search.refused(&address, &refusal);
                    if let Refusal::NotLeader { leader: Some(leader) } = &refusal {
                        others.push(leader.clone());
                        if !is_relayed && relay.begin(&address) {
                            let route = Route { to: leader.clone(), via: Some(address) };
                            attempts.push(call.attempt(route, None, RELAY_PAUSE));
                        }
                    }
                    // A relay stays with the coordinator that led when it began.
                    Some(connection).filter(|_| !is_relayed || is_from_a_leader(&refusal))
                }
                // The error is of the connection to the follower, which is being asked directly too.
                Err(_) if is_relayed => None,
                Err(error) => {
                    search.failed(&address, error);
                    None
                }
            };
            others_start = others_start.min(search.started);
            match connection {
                None if is_relayed => relay.end(),
                connection => attempts.push(call.attempt(route, connection, RETRY_PAUSE)),
            }
        }
    }
}

/// Whether the coordinator may still lead, and so is worth asking again.
fn is_from_a_leader(refusal: &Refusal) -> bool {
    matches!(
        refusal,
        Refusal::NotReady(_) | Refusal::Unconfirmed(_) | Refusal::Rereading | Refusal::CatalogLost
    )
}

/// Lets one follower at a time relay a request, so that the leader does not get a copy from each.
#[derive(Default)]
struct Relay {
    is_under_way: bool,
    last: Option<Address>,
}

impl Relay {
    /// Whether it is this follower's turn. The last one is passed over once, since another may reach the leader.
    fn begin(&mut self, follower: &Address) -> bool {
        if self.is_under_way || self.last.take_if(|it| it == follower).is_some() {
            return false;
        }
        (self.is_under_way, self.last) = (true, Some(follower.clone()));
        true
    }

    fn end(&mut self) {
        self.is_under_way = false;
    }
}

/// One request, and all attempts to deliver it.
struct Call<'a> {
    security: &'a Security,
    request: Request,
    /// How many attempts were sent and are not known to have had no effect.
    unanswered: AtomicUsize,
    /// How many attempts were sent and are still waiting for their replies.
    in_flight: AtomicUsize,
    /// Set when the request or the key is refused, after which no attempt is sent. Each would be one
    /// more of which the client might never learn the effect.
    is_refused: AtomicBool,
    /// A message that lists a table's files can take longer than any timeout.
    last_move: LastMove,
}

impl Call<'_> {
    /// It has no outcome if a relay is not needed, or cannot be had.
    async fn attempt(
        &self,
        route: Route,
        connection: Option<Connection>,
        pause: Duration,
    ) -> (Route, Option<Result<(Connection, Reply), WireError>>) {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let connection = match (connection, &route.via) {
            (None, Some(follower)) => match self.open_relay(&route.to, follower).await {
                None => return (route, None),
                relayed => relayed,
            },
            (connection, _) => connection,
        };
        let outcome = self.exchange(&route.to, connection).await;
        (route, Some(outcome))
    }

    /// A leader that is merely slow to answer gets no second copy of the request.
    async fn open_relay(&self, leader: &Address, follower: &Address) -> Option<Connection> {
        if self.security.connect_within(leader, Purpose::Client, ROUTE_TEST_TIME).await.is_ok() {
            sleep(ROUTE_TEST_TIME).await;
            return None;
        }
        let mut connection = self.connect(follower).await.ok()?;
        let asking = async {
            connection.send(&Request::Relay).await?;
            connection.recv::<Reply>().await
        };
        let reply = timeout(ANSWER_TIME, asking).await;
        matches!(reply, Ok(Ok(Ok(Response::Relaying)))).then_some(connection)
    }

    async fn exchange(
        &self,
        address: &Address,
        connection: Option<Connection>,
    ) -> Result<(Connection, Reply), WireError> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.connect(address).await?,
        };
        connection.set_frame_limit(REPLY_BYTES_MAX);
        let limit = match self.request {
            Request::Table(_)
            | Request::Lease(lazyjoin_protocol::client::LeaseRequest {
                wants_files: true, ..
            })
            | Request::Loaded { .. }
            | Request::Listed { .. }
            | Request::Recover(RecoveryStep::Restore(_)) => LONG_ANSWER_TIME,
            _ => self.hold_time() + ANSWER_TIME,
        };
        if self.is_refused.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        self.unanswered.fetch_add(1, Relaxed);
        self.in_flight.fetch_add(1, Relaxed);
        let mut watch = Watch::new(&connection, address, limit, &self.last_move);
        let reply = watch.run(async {
            connection.send(&self.request).await?;
            connection.recv::<Reply>().await
        });
        let reply = reply.await;
        self.in_flight.fetch_sub(1, Relaxed);
        // A coordinator that refuses the key has not read the request.
        let is_settled = match &reply {
            Ok(reply) => !matches!(reply, Err(Refusal::Interrupted | Refusal::Unconfirmed(_))),
            Err(error) => error.is_misconfiguration(),
        };
        if is_settled {
            self.unanswered.fetch_sub(1, Relaxed);
        }
        let reply = reply?;
        Ok((connection, reply))
    }

    /// Learns of revocations before anything else, so that no worker or coordinator with such a key is believed.
    async fn connect(&self, address: &Address) -> Result<Connection, WireError> {
        let mut connection =
            self.security.connect_within(address, Purpose::Client, CONNECT_TIME).await?;
        let asking = async {
            connection.send(&Request::RevokedKeys).await?;
            connection.recv::<Reply>().await
        };
        let late = |_| WireError::TimedOut { address: address.clone(), limit: ANSWER_TIME };
        if let Ok(Response::RevokedKeys(keys)) =
            timeout(ANSWER_TIME, asking).await.map_err(late)??
        {
            // The coordinator is about to hang up, which would leave the request in doubt.
            if self.security.key().is_some_and(|own| keys.contains(&own.id)) {
                return Err(WireError::KeyRevoked);
            }
            // A key folder may be read-only. This command refuses the keys all the same.
            self.security.remember_revoked(keys.into_iter().collect()).ok();
        }
        Ok(connection)
    }

    /// How long a healthy leader may hold the request before it answers, as in a long poll.
    fn hold_time(&self) -> Duration {
        match self.request {
            Request::Job { wait, .. } | Request::Uploading { wait, .. } => wait,
            _ => Duration::ZERO,
        }
    }

    /// Whether the request is in doubt only because of attempts that still wait for their replies.
    fn may_yet_be_settled(&self) -> bool {
        self.in_doubt() && self.unanswered.load(Relaxed) == self.in_flight.load(Relaxed)
    }

    /// Whether the request changes something, and may have done so without an answer arriving.
    fn in_doubt(&self) -> bool {
        // To list keys also notes their names, which is no outcome of a command.
        let changes_nothing =
            self.request.is_read_only() || matches!(self.request, Request::Keys(_));
        !changes_nothing && self.unanswered.load(Relaxed) > 0
    }
}

/// What the coordinators have said so far, and from that, when to stop asking.
struct Search {
    timeouts: Timeouts,
    started: Instant,
    /// When a long request or answer last got further, or else `started`.
    moved_at: Instant,
    /// When the search last looked at the clock.
    woke_at: Instant,
    /// Every coordinator being asked, with its latest reason for not answering.
    reasons: BTreeMap<Address, String>,
    /// The coordinators that seem to be in a quorum. One that has only just started may not be.
    members: BTreeSet<Address>,
    /// Whether any coordinator has answered, which shows that this client's key is right.
    keys_accepted: bool,
    /// When a leader first said that its answer lacks witnesses.
    unconfirmed_since: Option<Instant>,
    /// The last thing that a leader said it waits for. It tells more than a later election does.
    obstacle: Option<String>,
    rereadings: Rereadings,
    /// The first error that suggests wrong keys or a wrong release, and when it came.
    misconfiguration: Option<(Instant, WireError)>,
    /// This client's key is revoked or expired. The search only waits for attempts under way.
    key_rejection: Option<(Instant, WireError)>,
}

impl Search {
    fn new(timeouts: Timeouts) -> Search {
        Search {
            timeouts,
            started: Instant::now(),
            moved_at: Instant::now(),
            woke_at: Instant::now(),
            reasons: BTreeMap::new(),
            members: BTreeSet::new(),
            keys_accepted: false,
            unconfirmed_since: None,
            obstacle: None,
            rereadings: Rereadings::default(),
            misconfiguration: None,
            key_rejection: None,
        }
    }

    /// Nobody is asked while this process is paused, so that time counts towards no deadline.
    fn wake(&mut self, last_move: &LastMove) {
        self.moved_at = last_move.or_later(self.moved_at);
        let now = Instant::now();
        let pause = (now - self.woke_at).saturating_sub(2 * WAKE_INTERVAL);
        let refusals = self.misconfiguration.iter_mut().chain(&mut self.key_rejection);
        let starts = refusals.map(|(since, _)| since).chain(&mut self.unconfirmed_since);
        starts.chain([&mut self.moved_at]).for_each(|start| *start = now.min(*start + pause));
        self.woke_at = now;
    }

    /// Adds a coordinator to the search. Returns false if it is already there, or the search is
    /// full.
    fn admit(&mut self, address: &Address) -> bool {
        let new = !self.reasons.contains_key(address) && self.reasons.len() < COORDINATORS_MAX;
        if new {
            self.reasons.insert(address.clone(), format!("{address} did not answer"));
        }
        new
    }

    fn refused(&mut self, address: &Address, refusal: &Refusal) {
        self.keys_accepted = true;
        if matches!(refusal, Refusal::Unconfirmed(_)) {
            self.unconfirmed_since.get_or_insert_with(Instant::now);
            self.obstacle = Some(format!("{address}: {refusal}"));
        }
        if self.rereadings.is_progress(
            (address, refusal),
            self.started.elapsed(),
            self.timeouts.total,
        ) {
            self.moved_at = Instant::now();
        }
        match refusal {
            Refusal::NotInitialized => self.members.remove(address),
            _ => self.members.insert(address.clone()),
        };
        self.reasons.insert(address.clone(), format!("{address}: {refusal}"));
    }

    fn failed(&mut self, address: &Address, error: WireError) {
        self.reasons.insert(address.clone(), error_at(address, &error));
        if error.is_misconfiguration() {
            self.misconfiguration.get_or_insert((Instant::now(), error));
        }
    }

    fn key_rejected(&mut self, address: &Address, error: WireError) {
        self.reasons.insert(address.clone(), error_at(address, &error));
        self.key_rejection.get_or_insert((Instant::now(), error));
    }

    /// A misconfiguration is believed only while nothing suggests that some coordinator works.
    fn misconfigured_since(&self, in_doubt: bool) -> Option<Instant> {
        let believed = self.members.is_empty() && !self.keys_accepted && !in_doubt;
        self.misconfiguration.as_ref().filter(|_| believed).map(|(since, _)| *since)
    }

    fn deadline(&self, in_doubt: bool) -> Instant {
        let rejected_since = self.key_rejection.as_ref().map(|(since, _)| *since);
        match rejected_since.or(self.misconfigured_since(in_doubt)) {
            Some(since) => since + KEY_REJECTION_GRACE,
            None if in_doubt || !self.members.is_empty() => {
                let usual = self.moved_at + self.timeouts.total;
                self.unconfirmed_since
                    .map_or(usual, |since| usual.max(since + UNCONFIRMED_WAIT_MIN))
            }
            None => self.moved_at + self.timeouts.before_contact,
        }
    }

    fn give_up(self, in_doubt: bool) -> Error {
        match (self.misconfigured_since(in_doubt), self.misconfiguration, self.key_rejection) {
            (_, _, Some((_, error))) if !in_doubt => Error::Misconfigured(error),
            (Some(_), Some((_, error)), _) => Error::Misconfigured(error),
            _ => {
                let mut reasons = Vec::from_iter(self.reasons.into_values());
                let earlier = self.obstacle.filter(|it| !reasons.contains(it));
                reasons.extend(earlier.map(|it| format!("earlier, {it}")));
                Error::NoLeader { waited: self.started.elapsed(), reasons, in_doubt }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_that_ends_in_an_election_still_says_what_the_leader_waited_for() {
        for is_deposed in [false, true] {
            let (mut search, leader) = (Search::new(Timeouts::DEFAULT), Address("a:1".into()));
            search.refused(&leader, &Refusal::Unconfirmed("start worker b".into()));
            if is_deposed {
                search.refused(&leader, &Refusal::NotLeader { leader: None });
            }
            let error = search.give_up(false).to_string();
            assert_eq!(error.matches("start worker b").count(), 1, "{error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_rereading_may_take_any_time_but_not_under_leader_after_leader() {
        let outlasts = async |leaders: u32, seconds: u32| {
            let timeouts = Timeouts::of(Duration::from_secs(60));
            let (mut search, leader) = (Search::new(timeouts), Address("a:1".into()));
            for second in 0..leaders * seconds {
                if second % seconds == 0 {
                    search.refused(&leader, &Refusal::NotLeader { leader: None });
                }
                search.refused(&leader, &Refusal::Rereading);
                search.refused(&Address("b:1".into()), &Refusal::NotLeader { leader: None });
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            Instant::now() < search.deadline(false)
        };
        assert!(outlasts(9, 1000).await && outlasts(40, 3).await);
        assert!(!outlasts(10, 1000).await && !outlasts(70, 3).await);
    }

    /// The paused clock runs on to the next timer by itself, and `advance` imitates SIGSTOP.
    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_client_does_not_count_towards_its_search() {
        let (client, total) = (Client::new(Vec::new(), Security::insecure()), SEARCH_TIME);
        for pause in [Duration::ZERO, 2 * total] {
            let began = Instant::now();
            let stop = async {
                sleep(total / 2).await;
                tokio::time::advance(pause).await;
            };
            let (answer, ()) = tokio::join!(client.ask(Request::Init, Timeouts::of(total)), stop);
            assert!(matches!(answer, Err(Error::NoLeader { .. })));
            let searched = began.elapsed() - pause;
            assert!(searched.abs_diff(total) <= 2 * WAKE_INTERVAL, "{searched:?}");
        }
    }
}
