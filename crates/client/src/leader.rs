//! Getting one request answered by whichever coordinator leads.
//!
//! Every request is safe to repeat, so a coordinator that is late is never waited for: the others
//! are asked beside it, and the first real answer wins.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::Address;
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_wire::{Connection, Purpose, Security, WireError};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Error;
use crate::transfer::{blame, within};

/// How long a request waits for a leader, unless it belongs to a job with a patience of its own.
pub(crate) const SEARCH_TIME: Duration = Duration::from_secs(14);
/// How late the last known leader may be before the other coordinators are asked too.
const OVERDUE: Duration = Duration::from_secs(2);
const CONNECT_TIME: Duration = Duration::from_secs(5);
const ANSWER_TIME: Duration = Duration::from_secs(10);
/// For a message that lists all the files of a table.
const LONG_ANSWER_TIME: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// One coordinator's wrong keys end the search after this, unless another has the right ones.
const SECOND_OPINION_TIME: Duration = Duration::from_secs(1);
const COORDINATORS_MAX: usize = 32;
const REPLY_BYTES_MAX: usize = 256 << 20;

/// A cluster, as its users see it. Calls may run concurrently.
pub struct Client {
    coordinators: Vec<Address>,
    pub(crate) security: Security,
    waits_out_silence: bool,
    /// The connection that gave the last answer.
    leader: Mutex<Option<(Address, Connection)>>,
}

/// How long to look for a leader.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// While nothing shows that the cluster exists.
    pub in_silence: Duration,
    /// Once some coordinator of a formed quorum has been reached.
    pub in_all: Duration,
}

impl Limits {
    pub const BRIEF: Limits = Limits::of(SEARCH_TIME);

    pub const fn of(time: Duration) -> Limits {
        Limits { in_silence: time, in_all: time }
    }
}

impl Client {
    /// Connects to nothing yet. Any one live coordinator is enough to find the rest.
    pub fn new(coordinators: Vec<Address>, security: Security) -> Client {
        Client { coordinators, security, waits_out_silence: false, leader: Mutex::new(None) }
    }

    /// Gives a request all of its patience, even if no coordinator has ever answered.
    pub fn waiting_out_silence(self) -> Client {
        Client { waits_out_silence: true, ..self }
    }

    pub(crate) async fn ask(&self, request: Request, limits: Limits) -> Result<Response, Error> {
        let call = Call { security: &self.security, request, unanswered: AtomicUsize::new(0) };
        let limits = if self.waits_out_silence { Limits::of(limits.in_all) } else { limits };
        let mut search = Search::new(limits);
        let mut attempts = FuturesUnordered::new();
        let mut others_start = Instant::now();
        if let Some((address, connection)) = self.leader.lock().expect("not poisoned").take() {
            search.members.insert(address.clone());
            search.admit(&address);
            attempts.push(call.attempt(address, Some(connection), Duration::ZERO));
            others_start += call.hold_time() + OVERDUE;
        }
        let mut others = self.coordinators.clone();

        loop {
            let (address, outcome) = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                () = sleep_until(others_start), if !others.is_empty() => {
                    for address in others.drain(..).filter(|address| search.admit(address)) {
                        attempts.push(call.attempt(address, None, Duration::ZERO));
                    }
                    continue;
                }
                () = sleep_until(search.deadline(call.in_doubt())) => {
                    // A request that went out during the sleep has put the deadline off.
                    if Instant::now() < search.deadline(call.in_doubt()) {
                        continue;
                    }
                    return Err(search.give_up(call.in_doubt()));
                }
            };
            let connection = match outcome {
                Ok((connection, Ok(response))) => {
                    *self.leader.lock().expect("not poisoned") = Some((address, connection));
                    return Ok(response);
                }
                Ok((_, Err(Refusal::Failed(failure)))) => return Err(failure.into()),
                Ok((_, Err(Refusal::Forbidden))) => return Err(Error::Forbidden),
                Ok((connection, Err(refusal))) => {
                    search.refused(&address, &refusal);
                    if let Refusal::Elsewhere { leader: Some(leader) } = refusal {
                        others.push(leader);
                    }
                    Some(connection)
                }
                Err(error) => {
                    search.failed(&address, error);
                    None
                }
            };
            others_start = others_start.min(search.started);
            attempts.push(call.attempt(address, connection, RETRY_PAUSE));
        }
    }
}

/// One request, and all attempts to deliver it.
struct Call<'a> {
    security: &'a Security,
    request: Request,
    /// The attempts that were sent, and of which no coordinator has said that they had no effect.
    unanswered: AtomicUsize,
}

impl Call<'_> {
    async fn attempt(
        &self,
        address: Address,
        connection: Option<Connection>,
        pause: Duration,
    ) -> (Address, Result<(Connection, Reply), WireError>) {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let outcome = self.exchange(&address, connection).await;
        (address, outcome)
    }

    async fn exchange(
        &self,
        address: &Address,
        connection: Option<Connection>,
    ) -> Result<(Connection, Reply), WireError> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.security.connect_within(address, Purpose::Client, CONNECT_TIME).await?,
        };
        connection.set_frame_limit(REPLY_BYTES_MAX);
        let limit = match self.request {
            Request::Table(_) | Request::Loaded { .. } => LONG_ANSWER_TIME,
            _ => self.hold_time() + ANSWER_TIME,
        };
        self.unanswered.fetch_add(1, Relaxed);
        let reply = within(limit, address, async {
            connection.send(&self.request).await?;
            connection.recv::<Reply>().await
        });
        let reply = reply.await?;
        if reply != Err(Refusal::Interrupted) {
            self.unanswered.fetch_sub(1, Relaxed);
        }
        Ok((connection, reply))
    }

    /// How long a healthy leader may sit on the request.
    fn hold_time(&self) -> Duration {
        match self.request {
            Request::Job { wait, .. } => wait,
            _ => Duration::ZERO,
        }
    }

    fn in_doubt(&self) -> bool {
        !self.request.is_read_only() && self.unanswered.load(Relaxed) > 0
    }
}

/// What the coordinators have said so far, and from that, when to stop asking.
struct Search {
    limits: Limits,
    started: Instant,
    /// Every coordinator being asked, with its latest reason for not answering.
    reasons: BTreeMap<Address, String>,
    /// The coordinators that seem to be in a quorum. One that has only just started may not be.
    members: BTreeSet<Address>,
    keys_accepted: bool,
    misconfiguration: Option<(Instant, WireError)>,
}

impl Search {
    fn new(limits: Limits) -> Search {
        Search {
            limits,
            started: Instant::now(),
            reasons: BTreeMap::new(),
            members: BTreeSet::new(),
            keys_accepted: false,
            misconfiguration: None,
        }
    }

    /// Whether this coordinator is new to the search.
    fn admit(&mut self, address: &Address) -> bool {
        let new = !self.reasons.contains_key(address) && self.reasons.len() < COORDINATORS_MAX;
        if new {
            self.reasons.insert(address.clone(), format!("{address} did not answer"));
        }
        new
    }

    fn refused(&mut self, address: &Address, refusal: &Refusal) {
        self.keys_accepted = true;
        match refusal {
            Refusal::Unformed => self.members.remove(address),
            _ => self.members.insert(address.clone()),
        };
        self.reasons.insert(address.clone(), format!("{address}: {refusal}"));
    }

    fn failed(&mut self, address: &Address, error: WireError) {
        self.reasons.insert(address.clone(), blame(address, &error));
        if error.is_misconfiguration() {
            self.misconfiguration.get_or_insert((Instant::now(), error));
        }
    }

    fn misconfigured_since(&self, in_doubt: bool) -> Option<Instant> {
        let believed = self.members.is_empty() && !self.keys_accepted && !in_doubt;
        self.misconfiguration.as_ref().filter(|_| believed).map(|(since, _)| *since)
    }

    fn deadline(&self, in_doubt: bool) -> Instant {
        match self.misconfigured_since(in_doubt) {
            Some(since) => since + SECOND_OPINION_TIME,
            None if in_doubt || !self.members.is_empty() => self.started + self.limits.in_all,
            None => self.started + self.limits.in_silence,
        }
    }

    fn give_up(self, in_doubt: bool) -> Error {
        match (self.misconfigured_since(in_doubt), self.misconfiguration) {
            (Some(_), Some((_, error))) => Error::Misconfigured(error),
            _ => Error::NoLeader {
                waited: self.started.elapsed(),
                reasons: self.reasons.into_values().collect(),
                in_doubt,
            },
        }
    }
}
