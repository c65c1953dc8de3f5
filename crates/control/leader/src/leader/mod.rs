//! Routes each input to the parts of the leader that it concerns.

mod input;
mod shared;

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, JobCommand, QuorumCommand, TableCommand, WorkerCommand};
use lazyjoin_model::{
    Address, ClusterId, Failure, KeyInfo, Role, SegmentId, WitnessedPosition, WorkerId, WorkerState,
};
use lazyjoin_protocol::client::{Refusal, Request, Response};
use lazyjoin_protocol::session::{Answer, Event, Hello, HelloReply, RetainedWork};

pub use self::input::Input;
use self::shared::Cluster;
use crate::clients::keys::Keys;
use crate::clients::overview::Reporter;
use crate::clients::polls::{Polls, Wish};
use crate::clients::{dropping, status};
use crate::cluster::announcements::members;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::Observer;
use crate::handover::{self, Handover};
use crate::interface::{Action, Settings, Ticket};
use crate::jobs::Jobs;
use crate::jobs::attach::note_input_state;
use crate::objects::OrphanCleanup;
use crate::submit::{Analysis, Mode, Submissions};
use crate::tables::authorization::Authorization;
use crate::tables::keepers::Keepers;
use crate::tables::leases::Leases;
use crate::tables::left_files::LeftTables;
use crate::tables::maintenance::Maintenance;
use crate::tables::temporary::TemporaryTables;
use crate::workers::departures::Departures;
use crate::workers::draining;
use crate::workers::ephemeral::gone_workers;
use crate::workers::heartbeats::Heartbeats;
use crate::workers::sessions::Sessions;
use crate::workers::suspects::ReadsInFlight;
use crate::{limits, recovery};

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
    leases: Leases,
    left_tables: LeftTables,
    temporary_tables: TemporaryTables,
    cleanup: OrphanCleanup,
    handover: Handover,
}

impl Leader {
    /// `catalog` must have every entry of earlier terms. Time counts from this call.
    pub fn new(settings: Settings, catalog: Catalog) -> Leader {
        Leader {
            maintenance: Maintenance::new(&catalog),
            reads: ReadsInFlight::new(&catalog),
            cluster: Cluster::new(catalog, settings),
            sessions: Sessions::default(),
            heartbeats: Heartbeats::default(),
            departures: Departures::default(),
            keys: Keys::default(),
            polls: Polls::default(),
            submissions: Submissions::default(),
            jobs: Jobs::default(),
            keepers: Keepers::default(),
            authorization: Authorization::default(),
            leases: Leases::default(),
            left_tables: LeftTables::default(),
            temporary_tables: TemporaryTables::default(),
            cleanup: OrphanCleanup::default(),
            handover: Handover::default(),
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        let cluster = &mut self.cluster;
        cluster.fleet.set_now(now);
        cluster.outbox.read_back.set_now(now);
        match input {
            Input::Tick => self.tick(),
            Input::RetainedWork(worker, retained) => self.begin_session(worker, retained),
            Input::Event(worker, event) if cluster.outbox.is_in_session(worker) => {
                self.event(worker, event)
            }
            Input::Event(..) => {}
            Input::SessionEnded(worker) => self.end_session(worker),
            Input::Request(ticket, role, request) => self.request(ticket, role, request),
            Input::Abandoned(ticket) => self.submissions.abandon(ticket, &mut cluster.outbox),
            Input::Analyzed(it) => {
                self.submissions.analyzed(*it, &mut self.jobs, &mut cluster.decider())
            }
            Input::ChangeMembership(ticket, new) => {
                handover::change_membership(ticket, new, &mut cluster.log, &mut cluster.outbox)
            }
            Input::Logged(position) => cluster.log.logged(position),
            Input::Confirmed => cluster.log.confirmed(&mut cluster.outbox),
        }
        self.follow_catalog();
        self.authorization.follow_catalog(&mut self.cluster.log);
    }

    /// Returns work that may take long, for a request in this mode. Ask whenever a thread is free
    /// for it, run it there, and send [`Input::Analyzed`].
    pub fn next_analysis(&mut self, mode: Mode) -> Option<Analysis> {
        self.submissions.next_analysis(mode, self.cluster.catalog())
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
        self.reads.guard(outbox.take_actions(), outbox, log.catalog())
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
        self.sessions.turn_away(hello, &mut self.cluster.asker())
    }

    /// Accepts a worker's connection, in place of any earlier one from the same address.
    pub fn welcome(&mut self, now: Duration, hello: Hello) -> WorkerId {
        self.cluster.fleet.set_now(now);
        let Cluster { log, fleet, arrivals, .. } = &mut self.cluster;
        let worker = self.sessions.enrol(&hello, fleet.now(), arrivals, log);
        self.end_session(worker);
        self.reads.begin_session(worker, hello.incarnation);
        self.cluster.outbox.read_back.welcome(worker, hello.incarnation);
        self.sessions.welcome(worker, hello, &mut self.cluster.log);
        worker
    }

    /// Call this before a [`Leader::welcome`], if a standby may have replaced this leader. A witness that
    /// has restarted may have promised to follow that one, and have lost the promise with its disk.
    pub fn doubt_if_restarted(&mut self, hello: &Hello) {
        let (catalog, roster) = (self.cluster.catalog(), self.cluster.catalog().roster());
        let has_run_on = |it| hello.has_witnessed && roster[it].incarnation == hello.incarnation;
        let witness = roster.find(&hello.address).filter(|it| catalog.witnesses().contains(it));
        if let Some(worker) = witness.filter(|&it| !has_run_on(it)) {
            self.cluster.log.must_apply(QuorumCommand::DoubtWitness(worker));
        }
    }

    /// Call this first, with the quorum's epoch.
    pub fn begin_in_epoch(&mut self, epoch: u64) {
        if self.cluster.catalog().epoch() != epoch {
            self.cluster.log.must_apply(QuorumCommand::BeginEpoch(epoch));
        }
    }

    pub fn name_cluster(&mut self, cluster: ClusterId) {
        if self.cluster.catalog().cluster() != Some(cluster) {
            self.cluster.log.must_apply(QuorumCommand::NameCluster(cluster));
        }
    }

    /// Call this next, with the version of the protocol that all nodes speak.
    pub fn begin_in_protocol(&mut self, version: u16) {
        if self.cluster.catalog().protocol_version() != version {
            recovery::note_inherited(&mut self.cluster.log);
            self.cluster.log.must_apply(QuorumCommand::BeginProtocol(version));
        }
    }

    /// Call this on refusing a stable worker that has this position in another cluster.
    pub fn note_stray(&mut self, worker: Address, position: WitnessedPosition) {
        if !self.cluster.catalog().strays().contains(&(worker.clone(), position)) {
            tracing::warn!(%worker, cluster = %position.cluster, "a worker has another cluster's --data");
            self.cluster.log.must_apply(QuorumCommand::NoteStray(worker, position));
        }
    }

    /// Call this on refusing a worker that proves that the quorum's `epoch` began on old disks.
    pub fn note_stale_founding(&mut self, epoch: u64) {
        if recovery::note_stale_founding(epoch, &mut self.cluster.log) {
            self.follow_catalog();
        }
    }

    /// Adds a key that a node is using to the catalog's list.
    pub fn register_key(&mut self, key: &KeyInfo) {
        self.keys.register(key, &mut self.cluster.proposer());
    }

    /// Call this just before passing in a request that came with a key.
    pub fn check_caller(&mut self, caller: &KeyInfo, request: &Request) -> Result<(), Refusal> {
        self.keys.check_caller(caller, request, &mut self.cluster.proposer())
    }

    /// Whether to transfer the lead now, to the follower that `seekers` workers without a leader
    /// are calling. Ask after each tick.
    pub fn should_hand_over(&mut self, seekers: usize) -> bool {
        self.handover.is_due(seekers, &mut self.jobs, &mut self.cluster.proposer())
    }

    fn tick(&mut self) {
        self.cluster.fleet.tick();
        self.review_read_back();
        self.cluster.arrivals.tick(self.cluster.fleet.now());
        self.reads.review(&self.cluster.fleet, &mut self.cluster.log);
        self.hang_up_on_down_workers();
        self.sessions.announce_newcomers(self.cluster.log.catalog(), &mut self.cluster.outbox);
        self.announce_heartbeats();
        self.jobs.review(&mut self.cluster.director());
        if !self.cluster.catalog().needs_recovery() {
            self.maintenance.review(self.jobs.wanted_copies(), &mut self.cluster.director());
            self.keepers.review(&mut self.cluster.decider());
            self.leases.review(&mut self.cluster.proposer());
            self.left_tables.review(&mut self.maintenance, &mut self.cluster.decider());
            self.temporary_tables.review(&mut self.cluster.decider());
        }
        self.cleanup.review(&mut self.cluster.decider());
        if !self.cluster.observer().is_awaiting_workers() {
            self.review_departures();
        }
        self.submissions.review(&mut self.jobs, &mut self.cluster.decider());
        self.polls.review(&self.jobs, &mut self.cluster.decider());
        self.keys.warn_of_expiry(self.cluster.observer());
        self.cluster.log.review_witnesses();
        self.cluster.log.flush();
    }

    fn review_read_back(&mut self) {
        let Cluster { log, fleet, outbox, .. } = &mut self.cluster;
        let (jobs, roster) = (log.catalog().jobs(), log.catalog().roster());
        let running = jobs.all_running().iter();
        let in_use = BTreeSet::from_iter(running.flat_map(|job| job.pins().chain([job.id])));
        outbox.read_back.review(
            |worker| roster.get(worker).is_some(),
            |job| in_use.contains(&job) || !roster.retiring().is_empty(),
        );
        for (worker, _) in roster.iter() {
            fleet.set_slow_read(worker, outbox.read_back.slow_part(worker));
        }
    }

    /// Acts on whatever the last input changed in the catalog.
    fn follow_catalog(&mut self) {
        self.stop_ended_jobs();
        if self.jobs.start_waiting(&mut self.cluster.director()) {
            self.announce_heartbeats();
            // A job can end in its first review.
            self.stop_ended_jobs();
        }
        self.submissions.plan_stages(&mut self.jobs, &mut self.cluster.decider());
        if self.heartbeats.is_outdated(self.cluster.catalog()) {
            self.announce_heartbeats();
        }
        self.maintenance.delete_tombstoned(&mut self.cluster.proposer());
        self.keepers.follow_catalog(self.cluster.log.catalog(), &self.cluster.outbox);
    }

    fn stop_ended_jobs(&mut self) {
        let ended = self.jobs.stop_ended(&mut self.cluster.decider());
        if !ended.is_empty() {
            ended
                .into_iter()
                .for_each(|job| self.maintenance.job_ended(job, self.cluster.observer()));
            self.polls.review(&self.jobs, &mut self.cluster.decider());
        }
    }

    fn announce_heartbeats(&mut self) {
        let is_busy = self.jobs.iter().next().is_some() || self.maintenance.is_repairing();
        let Cluster { log, fleet, outbox, .. } = &mut self.cluster;
        let is_whole = self.keepers.is_whole(log.catalog());
        self.heartbeats.announce(is_busy, is_whole, log.catalog(), fleet, outbox);
    }

    fn begin_session(&mut self, worker: WorkerId, retained: RetainedWork) {
        self.keepers.doubt_list(worker, self.cluster.log.catalog());
        let is_whole = self.keepers.is_whole(self.cluster.log.catalog());
        if !self.sessions.begin(worker, is_whole, &mut self.cluster.director()) {
            return;
        }
        let is_last = self.cluster.arrivals.arrive(worker, self.cluster.fleet.now());
        self.keepers.ask_for_list(worker, &mut self.cluster.outbox);
        self.maintenance.take_inventory(worker);
        self.follow_catalog();
        for job in self.jobs.adopt(worker, retained, &mut self.cluster.director()) {
            self.maintenance.sweep_soon(job, worker, self.cluster.fleet.now());
        }
        if is_last {
            self.jobs.review(&mut self.cluster.director());
        }
    }

    fn end_session(&mut self, worker: WorkerId) {
        self.sessions.end(worker, &mut self.cluster.fleet, &mut self.cluster.outbox);
        self.reads.end_session(worker, &mut self.cluster.log);
        self.jobs.end_session(worker);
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
                tracing::warn!(%worker, address = %self.cluster.observer().address(worker), "a worker is down");
                self.hang_up(worker);
            }
        }
    }

    fn forget_gone_workers(&mut self) {
        for worker in gone_workers(self.cluster.observer()) {
            if !self.sessions.is_welcomed(worker) {
                tracing::info!(%worker, address = %self.cluster.observer().address(worker), "an ephemeral worker is gone");
                self.cluster.arrivals.stop_awaiting(worker);
                self.maintenance.forget(worker);
                self.keepers.forget(worker);
                self.cluster.log.must_apply(WorkerCommand::Forget(worker));
            }
        }
    }

    fn review_departures(&mut self) {
        self.forget_gone_workers();
        draining::dismiss_unneeded(&self.jobs, &mut self.cluster.asker());
        self.departures.forget_ended(self.cluster.log.catalog(), &mut self.cluster.outbox);
        for (worker, losses) in self.cluster.catalog().roster().retiring().clone() {
            if self.departures.advance(
                worker,
                losses,
                &self.jobs,
                &self.maintenance,
                &mut self.keepers,
                &mut self.cluster.asker(),
            ) {
                tracing::info!(%worker, address = %self.cluster.observer().address(worker), "a worker has retired");
                self.hang_up(worker);
                self.cluster.arrivals.stop_awaiting(worker);
                self.cluster.log.must_apply(TableCommand::OwnerLeaves(worker));
                self.cluster.log.must_apply(WorkerCommand::Retire(worker));
                self.cluster.outbox.broadcast(members(self.cluster.log.catalog()));
            }
        }
    }

    fn event(&mut self, worker: WorkerId, event: Event) {
        let Leader { cluster, jobs, maintenance, .. } = self;
        let cluster = &mut cluster.director();
        cluster.fleet.note_outcome(worker, &event);
        self.reads.hear(worker, &event, cluster.log);
        match event {
            Event::Heartbeat(heartbeat) => {
                cluster.fleet.hear(worker, &heartbeat);
                cluster.outbox.read_back.hear(worker, &heartbeat);
                if heartbeat.draining {
                    draining::note_drain(worker, cluster.log);
                }
                maintenance.hear(worker, &heartbeat, cluster.fleet.now());
                self.departures.hear(worker, &heartbeat, cluster.observer());
                jobs.hear(worker, &heartbeat, cluster.observer());
                self.submissions.hear(worker, &heartbeat, cluster.observer());
            }
            Event::Job(job, event) => jobs.handle(worker, job, event, cluster),
            Event::Indexed(segment, index) => jobs.note_index(segment, index),
            Event::Copied(segment, result) => {
                cluster.outbox.read_back.forget(worker, segment);
                if !jobs.is_storing(segment.job) {
                    maintenance.copied(worker, segment, result.clone(), cluster);
                }
                jobs.copied(worker, segment, result, cluster);
            }
            Event::Input(state) => {
                note_input_state(worker, &state, cluster.log);
                maintenance.input_search.note_input(worker, state);
            }
            Event::InputHistory(history) => {
                recovery::recall_input(worker, history, &self.sessions, cluster.log, cluster.outbox)
            }
            Event::InputDiffers(path, checksum) => {
                maintenance.input_search.differs(worker, path, checksum, cluster.log)
            }
            Event::ManifestLost => self.keepers.ask_for_list(worker, cluster.outbox),
            Event::RecordsWanted(cursor) => {
                self.sessions.send_records(worker, cursor, cluster.log.catalog(), cluster.outbox)
            }
            // The coordinator has passed it to the quorum.
            Event::Present(_) => {}
            Event::Lost(segment) => self.lost(worker, [segment]),
            Event::Uploaded(job) if jobs.get(job).is_some() => {}
            Event::Uploaded(job) => maintenance.sweep_soon(job, worker, cluster.fleet.now()),
            Event::Authorize { number, access } => {
                self.authorization.answer(worker, number, access, &mut cluster.decider())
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
        if let (true, Answer::MissingCopies(missing)) = (topic.is_about_credited_copies(), &answer)
        {
            self.lost(worker, missing.iter().copied());
        }
        let Leader { cluster, jobs, maintenance, .. } = self;
        let cluster = &mut cluster.director();
        match topic {
            Topic::Witness(_) | Topic::Records(_) | Topic::EarlyDrops(_) => {
                cluster.log.witnessed(worker, &topic, &answer)
            }
            Topic::Rival(rival) => {
                self.sessions.addresses.refuse_rival(worker, rival, &mut cluster.proposer())
            }
            Topic::Submission(ticket, inquiry) => {
                let cluster = &mut cluster.decider();
                self.submissions.answer(ticket, inquiry, worker, answer, jobs, cluster)
            }
            Topic::Keep(job) => self.keepers.answered(worker, job, &answer, cluster.log),
            Topic::Manifests => {
                let garbage = self.keepers.listed(worker, answer, &mut cluster.proposer());
                maintenance.delete_folders(worker, garbage, cluster.log)
            }
            Topic::Salvage => maintenance.salvaged(worker, answer, cluster.fleet.now()),
            Topic::DeleteOrphans(job) => {
                self.cleanup.answer(worker, job, answer, &mut cluster.proposer())
            }
            Topic::Look(job) => {
                self.polls.looked(job, worker, answer, jobs, &mut cluster.decider())
            }
            Topic::Retirement(leaver) => {
                self.departures.verified(leaver, worker, &answer, cluster.fleet)
            }
            Topic::Found(asked) => {
                maintenance.found_confirmed(worker, asked, answer, &mut cluster.decider())
            }
            Topic::Relinked(names) => {
                maintenance.relinked(worker, names, answer, &mut cluster.decider())
            }
            Topic::InputSearch => {
                maintenance.input_search.answered(worker, answer, &mut cluster.decider())
            }
            Topic::Trim(segment) => {
                if let Answer::InputsVerified(verdicts) = &answer
                    && !maintenance.trimming.has_own_copy(segment, verdicts)
                {
                    maintenance.input_search.lacks(worker, segment, cluster.log);
                }
                let is_lost = maintenance.trimming.answer(worker, segment, &answer);
                self.lost(worker, is_lost.then_some(segment));
            }
            Topic::Sweep(job) => maintenance.swept(worker, job, answer, &mut cluster.decider()),
            Topic::Inventory(credited) => {
                let missing =
                    maintenance.inventory(worker, credited, answer, cluster.log, cluster.outbox);
                self.lost(worker, missing);
            }
            Topic::Probe(job) => jobs.probed(worker, job, answer, cluster.fleet),
            Topic::Job(job, subject) => {
                self.jobs.answer(worker, (job, subject), answer, &mut self.cluster.director());
                // A cancel that has waited for this comes before the job's next step.
                if subject == Subject::Recheck {
                    self.polls.review(&self.jobs, &mut self.cluster.decider());
                }
            }
        }
    }

    /// The worker has turned out to have no sound copy of these segments.
    fn lost(&mut self, worker: WorkerId, segments: impl IntoIterator<Item = SegmentId>) {
        for segment in segments {
            // A request that was held up in the network can ask for an orphan that is rightly gone.
            if self.cluster.catalog().credits(worker, segment) {
                tracing::warn!(%worker, job = %segment.job, %segment, "a copy is missing or damaged");
            }
            self.cluster.outbox.read_back.forget(worker, segment);
            if self.jobs.is_storing(segment.job) {
                self.cluster.fleet.note_spoiled_copy(worker);
            } else {
                self.maintenance.lost(worker, segment, &mut self.cluster.log);
            }
            self.jobs.lost(worker, segment, &mut self.cluster.director());
        }
    }

    /// An arm that returns early sends its own reply, now or later.
    fn request(&mut self, ticket: Ticket, role: Role, request: Request) {
        let Leader { cluster, jobs, maintenance, keepers, submissions, polls, .. } = self;
        let cluster = &mut cluster.director();
        if let Err(failure) = limits::check(&request) {
            return cluster.log.reply(ticket, Err(failure.into()));
        }
        jobs.note_claim(&request, role, cluster);
        let builds = &self.sessions.builds;
        let reply = match request {
            Request::Recover(step) => {
                let cluster = &mut cluster.decider();
                recovery::take_step(step, &mut self.sessions, maintenance, keepers, cluster)
            }
            _ if cluster.catalog().needs_recovery() => {
                return cluster
                    .outbox
                    .push(Action::Reply(ticket, Err(Refusal::CatalogLost).into()));
            }
            Request::Status => {
                let status = status::status(jobs, maintenance, keepers, builds, cluster.observer());
                let reply = Ok(Response::Status(status));
                return cluster.log.when_witnesses_agree(Action::Reply(ticket, reply.into()));
            }
            Request::Overview(name) => {
                let overview =
                    Reporter { jobs, builds, cluster: cluster.observer() }.overview(name);
                let reply = overview.map(|it| Response::Overview(it.into()));
                return cluster.reply_with_failures(ticket, reply.map_err(Refusal::from));
            }
            Request::Jobs(count) => {
                let listed = Reporter { jobs, builds, cluster: cluster.observer() }.list(count);
                return cluster.reply_with_failures(ticket, Ok(Response::Jobs(listed)));
            }
            Request::Tables => {
                let tables = status::table_statuses(maintenance, cluster.observer());
                return cluster.reply_to_read(ticket, Ok(Response::Tables(tables)));
            }
            Request::Table(name) => {
                let Some(table) = cluster.visible().named(&name).map(|it| it.table.clone()) else {
                    return cluster.reply_to_read(ticket, Err(Failure::NoSuchTable(name).into()));
                };
                let version = table.job;
                self.authorization.allow_reads(version, &mut cluster.proposer());
                let reply =
                    Ok(Response::Table(table, status::worker_statuses(builds, cluster.observer())));
                return cluster.when_version_readable(version, Action::Reply(ticket, reply.into()));
            }
            Request::Lease(request) => {
                let roster = |cluster: Observer| status::worker_statuses(builds, cluster);
                return self.leases.answer(ticket, request, roster, &mut cluster.proposer());
            }
            Request::Drop { table, version, token } => {
                return dropping::answer(ticket, table, version, token, &mut cluster.decider());
            }
            Request::Submit(job) => {
                return submissions.submit(ticket, *job, Mode::Start, jobs, &mut cluster.decider());
            }
            Request::SubmitForGood(job) => {
                let cluster = &mut cluster.decider();
                return submissions.submit(ticket, *job, Mode::StartOrFail, jobs, cluster);
            }
            Request::NextJobName(task) => {
                if role != Role::Reader {
                    cluster.log.must_apply(JobCommand::NoteTask(task.clone()));
                }
                return status::tell_of_next_name(ticket, &task, &mut cluster.proposer());
            }
            Request::Forecast(job) => {
                let cluster = &mut cluster.decider();
                return submissions.submit(ticket, *job, Mode::Forecast, jobs, cluster);
            }
            Request::CountKeys(job) => {
                let cluster = &mut cluster.decider();
                return submissions.count_keys(ticket, *job, jobs, cluster);
            }
            Request::Job { name, wait } => {
                return polls.add(ticket, name, Wish::State(wait), jobs, &mut cluster.decider());
            }
            Request::Uploading { name, wait } => {
                if let Some(load) = jobs.load_named(&name, cluster.catalog()) {
                    load.hear_uploader(role, cluster.fleet.now());
                }
                return polls.add(ticket, name, Wish::State(wait), jobs, &mut cluster.decider());
            }
            Request::Loaded { name, schema, files } => {
                if let Some(load) = jobs.load_named(&name, cluster.catalog()) {
                    load.uploaded(schema, files, cluster);
                }
                return polls.add(
                    ticket,
                    name,
                    Wish::State(LOADED_WAIT),
                    jobs,
                    &mut cluster.decider(),
                );
            }
            Request::Listed { name, listed } => {
                if let Some(listing) = jobs.listing_named(&name, cluster.catalog()) {
                    listing.hear_client(*listed, &mut cluster.decider());
                }
                return polls.add(
                    ticket,
                    name,
                    Wish::State(LOADED_WAIT),
                    jobs,
                    &mut cluster.decider(),
                );
            }
            Request::FindJob(name) => {
                return status::tell_of_name(ticket, name, &mut cluster.proposer());
            }
            Request::Cancel(name) => {
                return polls.add(ticket, name, Wish::Cancel, jobs, &mut cluster.decider());
            }
            Request::CancelOwn(own) => {
                let named = cluster.catalog().jobs().named(&own.name);
                if let Some((job, None)) = named.filter(|(job, _)| job.is_repeated_by(&own)) {
                    cluster.log.fail(job.id, Failure::Cancelled);
                }
                return status::tell_of_job(ticket, &own.name, jobs, &mut cluster.proposer());
            }
            Request::Abandon(name) => {
                if let Some(job) = cluster.catalog().jobs().named(&name).map(|(job, _)| job.id) {
                    let reason = "it was cancelled by force while it was publishing".into();
                    cluster.log.abandon(job, reason);
                    cluster.log.fail(job, Failure::Cancelled);
                }
                return polls.add(ticket, name, Wish::Cancel, jobs, &mut cluster.decider());
            }
            Request::Scrub => Ok(Response::Scrubbing(maintenance.scrub(cluster.outbox))),
            Request::Retire(address, losses) => {
                self.departures.set_retiring(&address, losses, jobs, cluster)
            }
            Request::Retirement(address) => {
                self.departures.retirement(&address, jobs, cluster.observer())
            }
            Request::Keys(issued) => self.keys.list(&issued, &mut cluster.proposer()),
            Request::RevokeKey(key) => self.keys.revoke(key, &mut cluster.decider()),
            Request::Init
            | Request::ReplaceCoordinator { .. }
            | Request::RevokedKeys
            | Request::Relay
            | Request::RelayedFrom(_) => {
                unreachable!("the coordinator answers these itself")
            }
        };
        cluster.log.reply(ticket, reply);
    }
}
