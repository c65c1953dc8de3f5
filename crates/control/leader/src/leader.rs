//! Routes each input to the parts of the leader that it concerns.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, QuorumCommand, WorkerCommand};
use lazyjoin_model::{Failure, KeyInfo, Role, SegmentId, WorkerId, WorkerState};
use lazyjoin_protocol::client::{Refusal, Request, Response};
use lazyjoin_protocol::session::{Answer, Event, Hello, HelloReply, RetainedWork};

use crate::clients::keys::Keys;
use crate::clients::overview::Reporter;
use crate::clients::polls::Polls;
use crate::clients::{dropping, limits, status};
use crate::cluster::outbox::Topic;
use crate::handover::{self, Handover};
use crate::jobs::attach::note_input_state;
use crate::jobs::{Jobs, Runner};
use crate::objects::OrphanCleanup;
use crate::submit::{Analysis, Mode, Submissions};
use crate::tables::authorization::Authorization;
use crate::tables::keepers::Keepers;
use crate::tables::maintenance::Maintenance;
use crate::workers::departures::Departures;
use crate::workers::heartbeats::Heartbeats;
use crate::workers::sessions::{Sessions, members};
use crate::workers::suspects::ReadsInFlight;
use crate::{Action, Cluster, Input, Settings, Ticket, recovery};

/// How long the reply to a finished upload, or to a list of files, waits for the job to commit.
const LOADED_WAIT: Duration = Duration::from_secs(1);

/// The leading coordinator, for one term.
///
/// It owns the parts and decides only the order in which they are called. Call [`Leader::handle`]
/// for each input, and [`Leader::take_actions`] after one or many of them. The same settings,
/// catalog and inputs always give the same actions.
pub struct Leader {
    cluster: Cluster,
    sessions: Sessions,
    heartbeats: Heartbeats,
    reads: ReadsInFlight,
    departures: Departures,
    keys: Keys,
    polls: Polls,
    submissions: Submissions,
    jobs: Jobs,
    maintenance: Maintenance,
    keepers: Keepers,
    authorization: Authorization,
    cleanup: OrphanCleanup,
    handover: Handover,
}

impl Leader {
    /// `catalog` must have every entry of earlier terms. Time counts from this call.
    pub fn new(settings: Settings, catalog: Catalog) -> Leader {
        Leader {
            maintenance: Maintenance::new(&catalog),
            cluster: Cluster::new(catalog, settings),
            sessions: Sessions::default(),
            heartbeats: Heartbeats::default(),
            reads: ReadsInFlight::default(),
            departures: Departures::default(),
            keys: Keys::default(),
            polls: Polls::default(),
            submissions: Submissions::default(),
            jobs: Jobs::default(),
            keepers: Keepers::default(),
            authorization: Authorization::default(),
            cleanup: OrphanCleanup::default(),
            handover: Handover::default(),
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        let cluster = &mut self.cluster;
        cluster.fleet.set_now(now);
        match input {
            Input::Tick => self.tick(),
            Input::RetainedWork(worker, retained) => self.begin_session(worker, retained),
            Input::Event(worker, event) if cluster.outbox.is_in_session(worker) => {
                self.event(worker, event)
            }
            Input::Event(..) => {}
            Input::SessionEnded(worker) => self.end_session(worker),
            Input::Request(ticket, role, request) => self.request(ticket, role, request),
            Input::Abandoned(ticket) => self.submissions.abandon(ticket, cluster),
            Input::Analyzed(it) => self.submissions.analyzed(*it, &mut self.jobs, cluster),
            Input::ChangeMembership(ticket, new) => {
                handover::change_membership(ticket, new, cluster)
            }
            Input::Logged(position) => cluster.log.logged(position),
            Input::Confirmed => cluster.log.confirmed(&mut cluster.outbox),
        }
        self.follow_catalog();
        self.authorization.follow_catalog(&mut self.cluster);
    }

    /// Returns work that may take long, for a request in this mode. Ask whenever a thread is free
    /// for it, run it there, and send [`Input::Analyzed`].
    pub fn next_analysis(&mut self, mode: Mode) -> Option<Analysis> {
        self.submissions.next_analysis(mode, &self.cluster)
    }

    /// As [`Leader::handle`], for a driver with a virtual clock, which runs each analysis at once.
    pub fn handle_and_analyze(&mut self, now: Duration, input: Input) {
        self.handle(now, input);
        for mode in [Mode::Start, Mode::Forecast] {
            while let Some(analysis) = self.next_analysis(mode) {
                self.handle(now, Input::Analyzed(analysis.run().into()));
            }
        }
    }

    /// Returns what must now be done, in order. Calling it once after many inputs puts their
    /// commands into one entry of the log.
    pub fn take_actions(&mut self) -> Vec<Action> {
        let Cluster { log, fleet, outbox, arrivals, .. } = &mut self.cluster;
        log.advance(fleet, arrivals.expected(fleet.now()), outbox);
        self.reads.guard(outbox.take_actions(), &self.cluster)
    }

    /// The catalog as this leader has it, with the commands that are not logged yet.
    pub fn catalog(&self) -> &Catalog {
        self.cluster.catalog()
    }

    pub fn tick_interval(&self) -> Duration {
        self.cluster.fleet.heartbeat_interval()
    }

    /// Returns the reply to a worker that must not be given a [`Leader::welcome`], or not yet.
    pub fn turn_away(&mut self, now: Duration, hello: &Hello) -> Option<HelloReply> {
        self.cluster.fleet.set_now(now);
        self.sessions.turn_away(hello, &mut self.cluster)
    }

    /// Accepts a worker's connection, in place of any earlier one from the same address.
    pub fn welcome(&mut self, now: Duration, hello: Hello) -> WorkerId {
        self.cluster.fleet.set_now(now);
        let worker = self.sessions.enrol(&hello, &mut self.cluster);
        self.end_session(worker);
        self.sessions.welcome(worker, hello, &mut self.cluster);
        worker
    }

    /// Call this first, with the quorum's epoch.
    pub fn begin_in_epoch(&mut self, epoch: u64) {
        if self.cluster.catalog().epoch() != epoch {
            self.cluster.log.must_apply(QuorumCommand::BeginEpoch(epoch));
        }
    }

    /// Call this before welcoming a worker that proves that the quorum's `epoch` began on old disks.
    pub fn note_stale_founding(&mut self, epoch: u64) {
        if recovery::note_stale_founding(epoch, &mut self.cluster) {
            self.follow_catalog();
        }
    }

    /// Whether a quorum of the witnesses is with this leader.
    pub fn is_followed(&self) -> bool {
        self.cluster.catalog().witness_shortfall(|&it| self.cluster.fleet.is_live(it)) == 0
    }

    /// Adds a key that a node is using to the catalog's list.
    pub fn register_key(&mut self, key: &KeyInfo) {
        self.keys.register(key, &mut self.cluster);
    }

    /// Call this just before passing in a request that came with a key.
    pub fn check_caller(&mut self, caller: &KeyInfo, request: &Request) -> Result<(), Refusal> {
        self.keys.check_caller(caller, request, &mut self.cluster)
    }

    /// Whether to transfer the lead now, to the follower that `seekers` workers without a leader
    /// are calling. Ask after each tick.
    pub fn should_hand_over(&mut self, seekers: usize) -> bool {
        self.handover.is_due(seekers, &self.jobs, &mut self.cluster)
    }

    fn tick(&mut self) {
        self.cluster.fleet.tick();
        self.cluster.arrivals.tick(self.cluster.fleet.now());
        self.reads.review(&mut self.cluster);
        self.hang_up_on_down_workers();
        self.sessions.announce_newcomers(&mut self.cluster);
        self.announce_heartbeats();
        self.jobs.review(&mut self.cluster);
        if !self.cluster.catalog().needs_recovery() {
            self.maintenance.review(&mut self.cluster);
            self.keepers.review(&mut self.cluster);
        }
        self.cleanup.review(&mut self.cluster);
        if !self.cluster.is_awaiting_workers() {
            self.review_departures();
        }
        self.submissions.review(&mut self.jobs, &mut self.cluster);
        self.polls.review(&self.jobs, &mut self.cluster);
        self.keys.warn_of_expiry(&self.cluster);
        self.cluster.log.review_witnesses();
        self.cluster.log.flush();
    }

    /// Acts on whatever the last input changed in the catalog.
    fn follow_catalog(&mut self) {
        self.stop_ended_jobs();
        if self.jobs.start_waiting(&mut self.cluster) {
            self.announce_heartbeats();
            // A job can end in its first review.
            self.stop_ended_jobs();
        }
        self.maintenance.delete_tombstoned(&mut self.cluster);
    }

    fn stop_ended_jobs(&mut self) {
        let ended = self.jobs.stop_ended(&mut self.cluster);
        if !ended.is_empty() {
            ended.into_iter().for_each(|job| self.maintenance.job_ended(job, &self.cluster));
            self.polls.review(&self.jobs, &mut self.cluster);
        }
    }

    fn announce_heartbeats(&mut self) {
        let is_busy = self.jobs.iter().next().is_some() || self.maintenance.is_repairing();
        self.heartbeats.announce(is_busy, &mut self.cluster);
    }

    fn begin_session(&mut self, worker: WorkerId, retained: RetainedWork) {
        if !self.sessions.begin(worker, &mut self.cluster) {
            return;
        }
        let is_last = self.cluster.arrivals.arrive(worker, self.cluster.fleet.now());
        self.keepers.ask_for_list(worker, &mut self.cluster);
        self.maintenance.take_inventory(worker);
        self.follow_catalog();
        self.jobs.adopt(worker, retained, &mut self.maintenance, &mut self.cluster);
        if is_last {
            self.jobs.review(&mut self.cluster);
        }
    }

    fn end_session(&mut self, worker: WorkerId) {
        self.sessions.end(worker, &mut self.cluster);
        self.reads.end_session(worker, &mut self.cluster);
        self.maintenance.forget(worker);
        self.authorization.end_session(worker);
        self.departures.end_session(worker);
    }

    fn hang_up(&mut self, worker: WorkerId) {
        self.end_session(worker);
        self.cluster.outbox.push(Action::EndSession(worker));
    }

    /// Orders for such a worker would otherwise pile up. If it wakes, it connects again.
    fn hang_up_on_down_workers(&mut self) {
        for worker in self.cluster.outbox.sessions() {
            if self.cluster.fleet.state(worker) == WorkerState::Down {
                tracing::warn!(%worker, address = %self.cluster.address(worker), "a worker is down");
                self.hang_up(worker);
            }
        }
    }

    fn review_departures(&mut self) {
        if self.cluster.settings.is_hosted {
            self.departures.retire_down_workers(&mut self.cluster);
        }
        self.departures.review(&self.jobs, &mut self.cluster);
        for (worker, losses) in self.cluster.catalog().roster().retiring().clone() {
            if self.departures.advance(
                worker,
                losses,
                &self.jobs,
                &self.maintenance,
                &mut self.keepers,
                &mut self.cluster,
            ) {
                tracing::info!(%worker, address = %self.cluster.address(worker), "a worker has retired");
                self.hang_up(worker);
                self.cluster.arrivals.stop_awaiting(worker);
                self.cluster.log.must_apply(WorkerCommand::Retire(worker));
                self.cluster.outbox.broadcast(members(self.cluster.log.catalog()));
            }
        }
    }

    fn event(&mut self, worker: WorkerId, event: Event) {
        let Leader { cluster, jobs, maintenance, .. } = self;
        cluster.fleet.note_outcome(worker, &event);
        self.reads.hear(worker, &event, cluster);
        match event {
            Event::Heartbeat(heartbeat) => {
                cluster.fleet.hear(worker, &heartbeat);
                maintenance.hear(worker, &heartbeat, cluster);
                self.departures.hear(worker, &heartbeat, cluster);
                jobs.hear(worker, &heartbeat, cluster);
                self.submissions.hear(worker, &heartbeat, cluster);
            }
            Event::Job(job, event) => {
                if let Some(Runner::Join(join)) = jobs.get_mut(job) {
                    join.handle(worker, event, cluster);
                }
            }
            Event::Copied(segment, result) => match jobs.get_mut(segment.job) {
                Some(Runner::Join(join)) => join.copied(worker, segment, result, cluster),
                Some(Runner::Load(load)) => load.copied(worker, segment, result, cluster),
                _ => maintenance.copied(worker, segment, result, cluster),
            },
            Event::Input(state) => note_input_state(worker, &state, cluster),
            Event::InputHistory(history) => {
                recovery::recall_input(worker, history, &self.sessions, cluster)
            }
            Event::ManifestLost => self.keepers.ask_for_list(worker, cluster),
            Event::RecordsWanted(cursor) => self.sessions.send_records(worker, cursor, cluster),
            Event::Lost(segment) => self.lost(worker, [segment]),
            Event::Uploaded(job) if jobs.get(job).is_some() => {}
            Event::Uploaded(job) => maintenance.sweep_soon(job, worker, cluster),
            Event::Authorize { number, access } => {
                self.authorization.answer(worker, number, access, cluster)
            }
            Event::AnswerPart(number, part) => cluster.outbox.add_part(worker, number, part),
            Event::Answer(number, answer) => {
                if let Some((topic, answer)) = cluster.outbox.answered(worker, number, answer) {
                    self.answer(worker, topic, answer);
                }
            }
        }
    }

    fn answer(&mut self, worker: WorkerId, topic: Topic, answer: Answer) {
        let Leader { cluster, jobs, maintenance, .. } = self;
        match topic {
            Topic::Witness(sequence) => cluster.log.witnessed(worker, sequence, &answer),
            Topic::Room(sequence) => cluster.log.witnessed_for_room(worker, sequence, &answer),
            Topic::Rival(rival) => self.sessions.addresses.refuse_rival(worker, rival, cluster),
            Topic::Submission(ticket, inquiry) => {
                self.submissions.answer(ticket, inquiry, worker, answer, jobs, cluster)
            }
            Topic::Keep(job) => self.keepers.answered(worker, job, &answer, cluster),
            Topic::Manifests => self.keepers.listed(worker, answer, cluster),
            Topic::DeleteOrphans(job) => self.cleanup.answer(worker, job, answer, cluster),
            Topic::Retirement(leaver) => {
                self.departures.verified(leaver, worker, &answer, cluster);
                if let Answer::MissingCopies(missing) = answer {
                    self.lost(worker, missing);
                }
            }
            Topic::Found(asked) => maintenance.found_confirmed(worker, asked, answer, cluster),
            Topic::Trim(segment) => {
                let is_lost = maintenance.trimming.answer(worker, segment, &answer);
                self.lost(worker, is_lost.then_some(segment));
            }
            Topic::Sweep(job) => maintenance.swept(worker, job, answer, cluster),
            Topic::Inventory(credited) => {
                let missing = maintenance.inventory(worker, credited, answer, cluster);
                self.lost(worker, missing);
            }
            Topic::Probe(job) => {
                if let Some(Runner::Join(join)) = jobs.get_mut(job) {
                    join.stalls.probes.answered(worker, answer, &mut cluster.fleet);
                }
            }
            Topic::Job(job, subject) => jobs.answer(worker, (job, subject), answer, cluster),
        }
    }

    /// The worker has turned out to have no sound copy of these segments.
    fn lost(&mut self, worker: WorkerId, segments: impl IntoIterator<Item = SegmentId>) {
        for segment in segments {
            // A request that was held up in the network can ask for an orphan that is rightly gone.
            if self.cluster.catalog().credits(worker, segment) {
                tracing::warn!(%worker, job = %segment.job, %segment, "a copy is missing or damaged");
            }
            match self.jobs.get_mut(segment.job) {
                Some(Runner::Join(join)) => join.lost(worker, segment, &mut self.cluster),
                Some(Runner::Load(load)) => load.lost(worker, &[segment]),
                _ => self.maintenance.lost(worker, segment, &mut self.cluster),
            }
        }
    }

    /// An arm that returns early sends its own reply, now or later.
    fn request(&mut self, ticket: Ticket, role: Role, request: Request) {
        let Leader { cluster, jobs, maintenance, keepers, submissions, polls, .. } = self;
        if let Err(failure) = limits::check(&request) {
            return cluster.reply(ticket, Err(failure.into()));
        }
        let reply = match request {
            Request::Recover(step) => {
                recovery::take_step(step, &mut self.sessions, maintenance, keepers, cluster)
            }
            _ if cluster.catalog().needs_recovery() => {
                return cluster
                    .outbox
                    .push(Action::Reply(ticket, Err(Refusal::CatalogLost).into()));
            }
            Request::Status => {
                let status = Response::Status(status::status(jobs, maintenance, keepers, cluster));
                return cluster.log.when_witnesses_agree(Action::Reply(ticket, Ok(status).into()));
            }
            Request::Overview(name) => {
                let overview = Reporter { jobs, cluster }.overview(name);
                let reply = overview.map(|it| Response::Overview(it.into()));
                return cluster.reply_with_failures(ticket, reply.map_err(Refusal::from));
            }
            Request::Jobs(count) => {
                let listed = Reporter { jobs, cluster }.list(count);
                return cluster.reply_with_failures(ticket, Ok(Response::Jobs(listed)));
            }
            Request::Tables => {
                let tables = status::table_statuses(maintenance, cluster);
                return cluster.reply_to_read(ticket, Ok(Response::Tables(tables)));
            }
            Request::Table(name) => {
                let Some(table) = cluster.visible().named(&name).map(|it| it.table.clone()) else {
                    return cluster.reply_to_read(ticket, Err(Failure::NoSuchTable(name).into()));
                };
                let version = table.job;
                self.authorization.allow_reads(version, cluster);
                let reply = Ok(Response::Table(table, status::worker_statuses(cluster)));
                return cluster.when_version_readable(version, Action::Reply(ticket, reply.into()));
            }
            Request::Drop { table, version, token } => {
                return dropping::answer(ticket, table, version, token, cluster);
            }
            Request::Submit(job) => {
                return submissions.submit(ticket, *job, Mode::Start, jobs, cluster);
            }
            Request::SubmitForGood(job) => {
                return submissions.submit(ticket, *job, Mode::StartOrFail, jobs, cluster);
            }
            Request::NextJobName(task) => {
                Ok(Response::JobName(cluster.catalog().jobs().next_name_for(&task)))
            }
            Request::Forecast(job) => {
                return submissions.submit(ticket, *job, Mode::Forecast, jobs, cluster);
            }
            Request::Job { name, wait } => return polls.add(ticket, name, wait, jobs, cluster),
            Request::Uploading { name, wait } => {
                if let Some(load) = jobs.load_named(&name, cluster) {
                    load.hear_uploader(role, cluster);
                }
                return polls.add(ticket, name, wait, jobs, cluster);
            }
            Request::Loaded { name, schema, files } => {
                if let Some(load) = jobs.load_named(&name, cluster) {
                    load.uploaded(schema, files, cluster);
                }
                return polls.add(ticket, name, LOADED_WAIT, jobs, cluster);
            }
            Request::Listed { name, listed } => {
                if let Some(listing) = jobs.listing_named(&name, cluster) {
                    listing.hear_client(*listed, cluster);
                }
                return polls.add(ticket, name, LOADED_WAIT, jobs, cluster);
            }
            Request::Cancel(name) => {
                if let Some((job, None)) = cluster.catalog().jobs().named(&name) {
                    cluster.fail(job.id, Failure::Cancelled);
                }
                return status::tell_of_job(ticket, &name, jobs, cluster);
            }
            Request::Abandon(name) => {
                if let Some(job) = cluster.catalog().jobs().named(&name).map(|(job, _)| job.id) {
                    cluster
                        .abandon(job, "it was cancelled by force while it was publishing".into());
                    cluster.fail(job, Failure::Cancelled);
                }
                return status::tell_of_job(ticket, &name, jobs, cluster);
            }
            Request::Scrub => Ok(Response::Scrubbing(maintenance.scrub(cluster))),
            Request::Retire(address, losses) => {
                self.departures.set_retiring(&address, losses, jobs, cluster)
            }
            Request::Retirement(address) => self.departures.retirement(&address, jobs, cluster),
            Request::Keys(issued) => self.keys.list(&issued, cluster),
            Request::RevokeKey(key) => self.keys.revoke(key, cluster),
            Request::Init | Request::ReplaceCoordinator { .. } => {
                unreachable!("the coordinator takes these to the quorum")
            }
        };
        cluster.reply(ticket, reply);
    }
}
