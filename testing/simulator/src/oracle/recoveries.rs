//! Loses every coordinator, in a side branch of the run, and has the real plan and a real leader recover the disks as
//! they are. Each table must come back as it was confirmed, or as a later commit left it. The repeat of each job must
//! then be answered as [the model](super::batches) of that very version says.
//!
//! The run itself goes on untouched, so every moment of it can be tried. Every disk answers, and none may have lost
//! its records, since `recover` then has the operator's word instead of a promise.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, QuorumCommand, RecoveryCommand};
use lazyjoin_client::{Choices, Inventory, Store, plan_recovery};
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::{
    Address, Failure, Incarnation, JobId, JobRequest, Outcome, Role, Timestamp, WitnessedPosition,
    Work,
};
use lazyjoin_protocol::client::{JobState, Refusal, Reply, Request, Response};
use lazyjoin_protocol::recovery::RecoveryStep;
use lazyjoin_protocol::session::{Answer, Event, Hello, Order, Question, StoredCopy};

use super::history::TableVersion;
use crate::Promise;
use crate::host::{Hardware, address};
use crate::quorum::CLUSTER;
use crate::world::World;

#[derive(Default)]
pub struct Trials {
    /// The disks' revisions, their manifests and the confirmed versions, as counts at the last trial.
    tried_at: (u64, usize, usize),
}

pub fn step(world: &mut World) {
    let Some(trials) = &mut world.recoveries else { return };
    let disks = || world.hosts.iter().map(|it| &it.hardware.disk);
    let versions = world.env.history.versions.values().flatten();
    let now = (
        disks().map(|it| it.records.revision).sum(),
        disks().map(|it| it.manifests.len()).sum(),
        versions.filter(|it| it.confirmed_at.is_some()).count(),
    );
    if std::mem::replace(&mut trials.tried_at, now) == now || disks().any(|it| it.records.were_lost)
    {
        return;
    }
    let mut paths = BTreeSet::new();
    if let Err(detail) = try_recovery(world, &mut paths) {
        world.env.violate(Promise::Final, format!("after a recovery, {detail}"));
    }
    paths.into_iter().for_each(|it| world.env.count(format!("path: a recovery {it}")));
}

fn try_recovery(world: &World, paths: &mut BTreeSet<&str>) -> Result<(), String> {
    let workers = world.hosts.iter().map(|it| &it.hardware);
    let workers = workers.filter(|it| it.is_in_cluster && !it.spec.site.is_ephemeral());
    let mut cluster = Recovering::new(workers.collect());
    if cluster.recover()? {
        paths.insert("had to ask");
    }
    let history = &world.env.history;
    for (table, versions) in &history.versions {
        let recovered = cluster.catalog.tables().named(table).map(|it| &it.table);
        let confirmed = versions.iter().rposition(|it| it.confirmed_at.is_some());
        let version = recovered.map(|it| it.job);
        let is_it = |it: &TableVersion| it.job == version;
        let was_never_shown = confirmed.is_none() && version.is_none();
        if !(was_never_shown || versions[confirmed.unwrap_or(0)..].iter().any(is_it)) {
            return Err(format!(
                "`{table}` is {version:?}, which is older than what was confirmed"
            ));
        }
        let has_files = |job| {
            let files = recovered.into_iter().flat_map(|it| &it.files).map(|it| &it.stats);
            files.eq(history.batches.files(job))
        };
        if !version.is_none_or(has_files) {
            return Err(format!("`{table}` has other files than its version had"));
        }
        if confirmed.is_some_and(|at| !is_it(&versions[at])) {
            paths.insert("brought back what was not yet confirmed");
        }
        for (at, made) in versions.iter().enumerate() {
            let Some(made) = made.job.and_then(|it| world.quorum.catalog.jobs().ended(it)) else {
                continue;
            };
            let request = &made.job.request;
            let is_contained =
                version.is_some_and(|it| history.batches.contains(it, &request.name));
            if matches!(request.work, Work::Join(_)) && (is_contained || Some(at) <= confirmed) {
                let holds =
                    version == Some(made.job.id) || is_contained && request.mode().keeps_rows();
                if cluster.repeat(request)? != holds {
                    return Err(format!(
                        "the repeat of `{}` is confirmed: {}",
                        request.name, !holds
                    ));
                }
                paths.insert(if holds { "confirmed a repeat" } else { "refused a repeat" });
            }
        }
    }
    Ok(())
}

/// Coordinators that have lost their disks, with workers that answer at once and change nothing.
struct Recovering<'a> {
    workers: Vec<&'a Hardware>,
    leader: Leader,
    catalog: Catalog,
    inbox: Vec<Input>,
}

impl<'a> Recovering<'a> {
    fn new(workers: Vec<&'a Hardware>) -> Recovering<'a> {
        let mut catalog = Catalog::default();
        catalog.apply(RecoveryCommand::RequireRecovery { epoch: 1 }).expect("it is never denied");
        catalog.apply(QuorumCommand::BeginEpoch(1)).expect("it is never denied");
        let settings = Settings {
            address: Address("coordinator:7000".into()),
            cluster: CLUSTER,
            // No time passes here, and a submission would wait for more workers to arrive.
            one_copy: true,
            is_hosted: false,
            changed_keys_max: None,
            seed: 0,
            began_at: Timestamp(0),
        };
        let mut leader = Leader::new(settings, catalog.clone());
        let mut inbox = vec![Input::Tick];
        for Hardware { spec, .. } in &workers {
            let hello = Hello {
                build: Default::default(),
                input_path: None,
                coordinators: Vec::new(),
                address: address(spec.number),
                site: spec.site.clone(),
                incarnation: Incarnation(spec.number as u64),
                witnessed_position: None,
                promise: None,
                has_witnessed: false,
                revoked: Vec::new(),
                capacity: spec.capacity,
            };
            let worker = leader.welcome(Duration::ZERO, hello);
            inbox.push(Input::RetainedWork(worker, Default::default()));
        }
        Recovering { workers, leader, catalog, inbox }
    }

    /// Returns whether there was a choice. The operator then takes the latest version, and gives up the retired workers.
    fn recover(&mut self) -> Result<bool, String> {
        let Some(Ok(Response::RecoveryStatus(status))) =
            self.ask(Request::Recover(RecoveryStep::Status))
        else {
            return Err("the leader tells no status".into());
        };
        let mut inventory = Inventory::default();
        for Hardware { spec, disk, .. } in &self.workers {
            let synced = disk.store.iter().filter(|it| it.1.is_synced);
            let store = Store {
                segments: synced.map(|(&id, it)| StoredCopy::new(id, &it.content.stats)).collect(),
                manifests: disk
                    .manifests
                    .iter()
                    .map(|&it| (it, disk.records.manifest(it)))
                    .collect(),
                facts: disk.records.facts.clone(),
                ..Store::default()
            };
            inventory.add(address(spec.number), Ok(store));
        }
        let plan =
            |choices| plan_recovery(&status, &inventory, &choices).map_err(|it| it.to_string());
        let (_, report) = plan(Choices::default())?;
        let chosen: BTreeSet<JobId> = report.disputes.values().map(|it| it[0].version).collect();
        let choices = Choices { chosen, lost_disks: report.unseen_disks, ..Choices::default() };
        for step in plan(choices)?.0 {
            match self.ask(Request::Recover(step)) {
                Some(Ok(_)) => {}
                other => return Err(format!("a step is answered with {other:?}")),
            }
        }
        Ok(!report.disputes.is_empty())
    }

    /// Whether the client is told that the job has committed. It fails if the job is not known to have run.
    fn repeat(&mut self, request: &JobRequest) -> Result<bool, String> {
        let (token, input_versions) = Default::default();
        let repeat = JobRequest { token, input_versions, ..request.clone() };
        match self.ask(Request::Submit(repeat.into())) {
            Some(Ok(Response::Job(it)))
                if matches!(it.state, JobState::Ended(Outcome::Committed(_))) =>
            {
                Ok(true)
            }
            Some(Err(Refusal::Failed(
                Failure::JobOutdated { .. } | Failure::JobForgotten { .. },
            ))) => Ok(false),
            other => Err(format!("`{}` may run again: {other:?}", request.name)),
        }
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        self.settle();
        self.inbox.push(Input::Request(Ticket(0), Role::Node, request));
        self.settle()
    }

    /// Returns the last reply.
    fn settle(&mut self) -> Option<Reply> {
        let mut reply = None;
        while let Some(input) = self.inbox.pop() {
            self.leader.handle_and_analyze(Duration::ZERO, input);
            for action in self.leader.take_actions() {
                match action {
                    Action::Log(batch) => {
                        let position =
                            WitnessedPosition { cluster: CLUSTER, term: 1, index: batch.end() };
                        assert!(self.catalog.apply_batch(batch));
                        self.inbox.push(Input::Logged(position));
                    }
                    Action::Order(worker, Order::Ask(number, question)) => {
                        let answer = answer(&question).map(|it| Event::Answer(number, it));
                        self.inbox.extend(answer.map(|it| Input::Event(worker, it)));
                    }
                    Action::Confirm => self.inbox.push(Input::Confirmed),
                    Action::Reply(_, it) => reply = Some(*it),
                    Action::Order(..) | Action::EndSession(_) => {}
                }
            }
        }
        reply
    }
}

/// A leader may sample a job's tables before it looks at its name.
fn answer(question: &Question) -> Option<Answer> {
    match question {
        Question::Witness(..) | Question::StoreManifest { .. } => Some(Answer::Synced),
        Question::SizeEstimate(_) => Some(Answer::SizeEstimated(Default::default())),
        Question::Sample(_) => Some(Answer::Sampled(Default::default())),
        _ => None,
    }
}
