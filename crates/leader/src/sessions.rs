//! Begins and ends the workers' sessions, and takes each event to the part that it concerns.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, Command};
use lazyjoin_model::{Member, SegmentId, WorkerId, WorkerState};
use lazyjoin_protocol::session::{Answer, Event, Hello, Holdings, Order};

use crate::active::Active;
use crate::outbox::Topic;
use crate::succession::coordinators;
use crate::{Action, Leader};

/// Workers that are started together enrol within this of each other.
const ENROLMENT_GAP: Duration = Duration::from_millis(300);

impl Leader {
    /// Begins a session, in place of any other with the worker at that address.
    pub fn welcome(&mut self, now: Duration, hello: Hello) -> WorkerId {
        self.cluster.fleet.set_now(now);
        let member =
            Member { address: hello.address, site: hello.site, incarnation: hello.incarnation };
        let roster = self.cluster.catalog().roster();
        let known = roster.find(&member.address);
        let worker = roster.id_for(&member.address);
        if roster.get(worker) != Some(&member) {
            tracing::info!(%worker, address = %member.address, "a worker has started");
            self.cluster.log.apply_surely(Command::Enrol(member));
        }
        if known.is_none() {
            self.enrolled_at = Some(now);
            self.newcomers.push(worker);
        }
        self.end_session(worker);
        self.greeted.insert(worker, hello.capacity);
        worker
    }

    pub(crate) fn begin_session(&mut self, worker: WorkerId, holdings: Holdings) {
        let Some(capacity) = self.greeted.remove(&worker) else { return };
        self.announce_peers();
        let is_last = self.gathering.arrive(worker, self.cluster.fleet.now());
        let cluster = &mut self.cluster;
        cluster.fleet.connect(worker, capacity);
        cluster.fleet.set_retiring(worker, !cluster.catalog().roster().stays(worker));
        cluster.outbox.begin_session(worker);
        let (every, sent_at) = (cluster.fleet.pace(), cluster.fleet.now());
        cluster.outbox.order(worker, Order::Pace { every, sent_at });
        let everyone = cluster.catalog().roster().iter().map(|(member, _)| member);
        cluster.outbox.order(worker, peers(cluster.log.catalog(), everyone.collect()));
        if let Some(order) = cluster.catalog().seating().map(coordinators) {
            cluster.outbox.order(worker, order);
        }
        cluster.log.show_mark(worker, &mut cluster.outbox);
        self.custody.take_inventory(worker);
        self.adopt(worker, holdings);
        if is_last {
            self.review_active();
        }
    }

    pub(crate) fn end_session(&mut self, worker: WorkerId) {
        self.greeted.remove(&worker);
        self.cluster.fleet.disconnect(worker);
        self.cluster.outbox.end_session(worker);
        self.custody.forget(worker);
        self.proofs.remove(&worker);
    }

    pub(crate) fn hang_up_on_the_down(&mut self) {
        for worker in self.cluster.outbox.sessions() {
            // It would otherwise be sent orders without end. If it wakes, it will call again.
            if self.cluster.fleet.state(worker) == WorkerState::Down {
                tracing::warn!(%worker, address = %self.cluster.address(worker), "a worker is down");
                self.end_session(worker);
                self.cluster.outbox.push(Action::EndSession(worker));
            }
        }
    }

    pub(crate) fn announce_peers(&mut self) {
        if !self.newcomers.is_empty() {
            let order = peers(self.cluster.catalog(), std::mem::take(&mut self.newcomers));
            self.cluster.outbox.broadcast(order);
        }
    }

    /// Whether workers are still arriving, so that a job begun now would overlook some.
    pub(crate) fn is_gathering(&self) -> bool {
        let now = self.cluster.fleet.now();
        let needed = if self.settings.one_copy { 1 } else { 2 };
        let is_short = !self.gathering.is_complete() || self.cluster.fleet.live().count() < needed;
        let is_growing = self.enrolled_at.is_some_and(|at| now < at + ENROLMENT_GAP);
        (is_short && !self.gathering.has_ended()) || (is_growing && !self.settings.one_copy)
    }

    pub(crate) fn event(&mut self, worker: WorkerId, event: Event) {
        let cluster = &mut self.cluster;
        cluster.fleet.note_outcome(worker, &event);
        match event {
            Event::Heartbeat(heartbeat) => {
                cluster.fleet.hear(worker, &heartbeat);
                self.custody.hear(worker, &heartbeat, cluster);
                for run in self.active.values_mut() {
                    match run {
                        Active::Join(join) => join.hear(worker, &heartbeat, cluster),
                        Active::Load(load) => load.hear(worker, &heartbeat, cluster),
                        _ => {}
                    }
                }
            }
            Event::Job(job, event) => {
                if let Some(run) = self.active.get_mut(&job).and_then(Active::as_join) {
                    run.handle(worker, event, cluster);
                }
            }
            Event::Copied(segment, result) => match self.active.get_mut(&segment.job) {
                Some(Active::Join(join)) => join.copied(worker, segment, result, cluster),
                Some(Active::Load(load)) => load.copied(worker, segment, result, cluster),
                _ => self.custody.copied(worker, segment, result, cluster),
            },
            Event::Lost(segment) => self.lost(worker, segment),
            Event::Uploaded(job) if self.active.contains_key(&job) => {}
            Event::Uploaded(job) => self.custody.sweep_soon(job, worker, cluster),
            Event::Answer(number, answer) => {
                if let Some(topic) = cluster.outbox.answered(worker, number) {
                    self.answer(worker, topic, answer);
                }
            }
        }
    }

    pub(crate) fn lost(&mut self, worker: WorkerId, segment: SegmentId) {
        self.proofs.entry(worker).or_default().remove(&segment);
        // A request that was held up in the network can ask for an orphan that is rightly gone.
        if self.cluster.catalog().credits(worker, segment) {
            tracing::warn!(%worker, job = %segment.job, %segment, "a copy is missing or damaged");
        }
        match self.active.get_mut(&segment.job) {
            Some(Active::Join(join)) => join.lost(worker, segment, &mut self.cluster),
            Some(Active::Load(load)) => load.lost(worker, &[segment]),
            _ => self.custody.lost(worker, segment, &mut self.cluster),
        }
    }

    fn answer(&mut self, worker: WorkerId, topic: Topic, answer: Answer) {
        let cluster = &mut self.cluster;
        match topic {
            Topic::Witness(sequence) => cluster.log.witnessed(worker, sequence, &answer),
            Topic::Keep => {}
            Topic::Tidy(job) => self.tidying.answer(worker, job, answer, cluster),
            Topic::Plan(ticket, asked) => self.looked(ticket, asked, answer),
            Topic::Preview(ticket) => self.previewed(ticket, worker, answer),
            Topic::Proof(asked) => self.proved(worker, asked, answer),
            Topic::Sweep(job) => self.custody.swept(worker, job, answer, cluster),
            Topic::Inventory(credited) => {
                for segment in self.custody.inventory(worker, credited, answer, cluster) {
                    self.lost(worker, segment);
                }
            }
            Topic::Job(job, subject) => {
                if let Some(run) = self.active.get_mut(&job) {
                    run.answer(worker, subject, answer, cluster);
                }
            }
        }
    }
}

fn peers(catalog: &Catalog, workers: Vec<WorkerId>) -> Order {
    Order::Peers(workers.into_iter().map(|id| (id, catalog.roster()[id].address.clone())).collect())
}
