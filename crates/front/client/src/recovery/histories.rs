//! Draws appends, replacements, drops, repeats and recoveries of one table, and holds the outcome against a model
//! of it as a set of jobs. The catalog, the leader and the plan are real. The worker keeps only a few records of
//! versions that have ended, and their manifests may be on its disk still.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, JobCommand, QuorumCommand, RecoveryCommand};
use lazyjoin_model::*;
use lazyjoin_protocol::client::{JobState, Refusal, Reply, Request, Response};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::inventory::tests::{lost_catalog, manifest};
use super::inventory::{Inventory, Store};
use super::naming::Choices;
use super::plan::plan;
use super::rig::{Disk, ask};

const TABLE: &str = "t";
const DROPPED_MAX: usize = 3;

#[derive(Default)]
struct World {
    catalog: Catalog,
    disk: Disk,
    epoch: u64,
    /// The model: the jobs that the table contains, of which the last has made its version.
    contained: Vec<JobId>,
}

fn request(job: JobId, mode: WriteMode) -> JobRequest {
    let work = Work::Load { digest: Checksum(job.0) };
    let mut request = JobRequest::new(format!("job-{job}"), TABLE.into(), Duration::MAX, work);
    (request.replace, request.write.mode) = (mode == WriteMode::Replace, Some(mode));
    request
}

impl World {
    fn ask(&mut self, request: Request) -> Reply {
        ask(request, &mut self.catalog, &mut self.disk)
    }

    fn commit(&mut self, job: JobId, mode: WriteMode) {
        let (request, redundancy) = (request(job, mode).into(), Redundancy::OneCopy);
        let (plan, sources, expects) = (None, Default::default(), Some(Expectation::Nothing));
        self.catalog
            .apply(JobCommand::Submit { job, request, redundancy, plan, sources, expects })
            .unwrap();
        let table = Table::new(job, Schema::default(), Vec::new());
        let (summary, confirmations) = Default::default();
        self.catalog.apply(JobCommand::Publish { table, summary, confirmations }).unwrap();
        self.contained.retain(|_| mode.keeps_rows());
        self.contained.push(job);
    }

    fn begin_epoch(&mut self) {
        self.epoch += 1;
        self.catalog.apply(QuorumCommand::BeginEpoch(self.epoch)).unwrap();
    }

    /// The operator chooses the latest version, if there is a choice.
    fn recover(&mut self) {
        let Ok(Response::RecoveryStatus(status)) = self.ask(Request::Recover(RecoveryStep::Status))
        else {
            panic!("a leader tells its status")
        };
        let mut facts = self.disk.facts.clone();
        let is_dropped = |it: &Fact| matches!(it, Fact::Dropped(_));
        let latest =
            BTreeSet::from_iter(facts.iter().copied().rev().filter(is_dropped).take(DROPPED_MAX));
        facts.retain(|it| !is_dropped(it) || latest.contains(it));
        let manifests =
            self.disk.manifests.iter().map(|(&job, it)| (job, Ok(it.clone()))).collect();
        let mut inventory = Inventory::default();
        inventory.add(Address("w:1".into()), Ok(Store { facts, manifests, ..Store::default() }));
        let disputes = plan(&status, &inventory, &Choices::default()).unwrap().1.disputes;
        let chosen = disputes.values().map(|claimants| claimants[0].version).collect();
        for step in plan(&status, &inventory, &Choices { chosen, ..Choices::default() }).unwrap().0
        {
            self.ask(Request::Recover(step)).unwrap();
        }
        // After a recovery, each worker takes over all the records that it lacks.
        self.disk.facts.extend(self.catalog.earlier_records(None, u64::MAX, 0..usize::MAX));
    }

    fn repeat(&mut self, job: JobId, mode: WriteMode) {
        let reply = self.ask(Request::Submit(request(job, mode).into()));
        let is_confirmed = match reply {
            Ok(Response::Job(it)) if matches!(it.state, JobState::Ended(Outcome::Committed(_))) => {
                true
            }
            Err(Refusal::Failed(Failure::JobOutdated { .. } | Failure::JobForgotten { .. })) => {
                false
            }
            other => panic!("{job} runs again: {other:?}"),
        };
        let is_current = self.contained.last() == Some(&job);
        let holds = is_current || mode.keeps_rows() && self.contained.contains(&job);
        assert_eq!(is_confirmed, holds, "the repeat of {job}");
    }
}

#[test]
fn a_table_has_one_history_through_recoveries_that_have_few_records() {
    for seed in 0..100 {
        let (random, mut world, mut jobs) =
            (&mut StdRng::seed_from_u64(seed), World::default(), Vec::new());
        world.begin_epoch();
        for step in 0..40 {
            match (random.random_range(0..12), world.contained.first().copied()) {
                // Only the last of several commits gets a manifest.
                (0..5, _) => {
                    for number in 0..random.random_range(1..4) {
                        let job = JobId(seed << 16 | step << 8 | number);
                        let replaces = random.random_ratio(1, 6);
                        let mode = if replaces { WriteMode::Replace } else { WriteMode::Append };
                        world.commit(job, mode);
                        jobs.push((job, mode));
                    }
                }
                (5, Some(_)) => {
                    let version = world.catalog.tables().named(TABLE).unwrap().table.job;
                    let drop = Request::Drop { table: TABLE.into(), version, token: step };
                    assert_eq!(world.ask(drop), Ok(Response::Dropped));
                    world.contained.clear();
                }
                (6 | 7, _) if !world.disk.manifests.is_empty() => {
                    // The coordinators may have been lost before any worker had recorded these names.
                    let name = |job: &JobId| (Ending::hash_of(&format!("job-{job}")), 0);
                    let spent = Vec::from_iter(world.contained.iter().map(name).map(Fact::Spent));
                    world.disk.facts.retain(|it| !spent.contains(it));
                    world.catalog = Catalog::default();
                    world.begin_epoch();
                    world
                        .catalog
                        .apply(RecoveryCommand::RequireRecovery { epoch: world.epoch })
                        .unwrap();
                    world.recover();
                }
                (8, _) => world.begin_epoch(),
                _ => {
                    jobs.choose(random).into_iter().for_each(|&(job, mode)| world.repeat(job, mode))
                }
            }
            // Its answer waits until the worker has the manifests and the records.
            world.ask(Request::Scrub).unwrap();
            let version = world.catalog.tables().named(TABLE).map(|it| it.table.job);
            assert_eq!(version, world.contained.last().copied(), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn a_commit_that_a_manifest_shows_takes_the_place_of_a_run_that_an_upgrade_had_ended() {
    let (mut world, job) = (World::default(), JobId(2));
    let own = request(job, WriteMode::Replace);
    let (request, failure) =
        (JobRequest { token: Some(NonZeroU64::MIN), ..own.clone() }.into(), Failure::Upgraded);
    world.catalog.apply(JobCommand::Refuse { job: JobId(1), request, failure }).unwrap();
    let backup = world.catalog.clone();
    world.commit(job, WriteMode::Replace);
    world.ask(Request::Scrub).unwrap();

    world.catalog = backup;
    world.catalog.apply(RecoveryCommand::RequireRecovery { epoch: 1 }).unwrap();
    world.recover();
    let known = world.catalog.jobs().meant_by(&own);
    assert!(matches!(known, Some((it, Some(Outcome::Committed(_)))) if it.id == job), "{known:?}");
}

#[test]
fn a_manifest_that_is_older_than_the_records_of_drops_is_a_question_for_the_operator() {
    let mut world = World::default();
    world.commit(JobId(1), WriteMode::Replace);
    world.ask(Request::Scrub).unwrap();
    let ending = |number: u64| {
        let table = Ending::hash_of(&number.to_string());
        Fact::Ended(Ending { table, since_epoch: 0, at: (1, number) })
    };
    // Every worker keeps a table that the cluster has, and only one that was away keeps a dropped one.
    for (drops, keepers, is_asked) in [(9_999, 1, false), (20_000, 3, false), (20_000, 1, true)] {
        let mut inventory = Inventory::default();
        for worker in 0..3 {
            let kept = world.disk.manifests.iter().filter(|_| worker < keepers);
            let manifests = kept.map(|(&job, it)| (job, Ok(it.clone()))).collect();
            let store =
                Store { facts: (0..drops).map(ending).collect(), manifests, ..Store::default() };
            inventory.add(Address(format!("w{worker}:1")), Ok(store));
        }
        let report = plan(&lost_catalog(), &inventory, &Choices::default()).unwrap().1;
        assert_eq!(report.disputes.contains_key(TABLE), is_asked);
    }
}

#[test]
fn an_earlier_releases_table_is_a_question_only_if_that_release_may_have_dropped_it() {
    for (versions, is_inherited, is_asked) in
        [(9_999, false, false), (20_000, true, false), (20_000, false, true)]
    {
        let mut facts = Vec::from_iter((2..versions + 2).map(|it| Fact::Dropped(JobId(it))));
        facts.extend(is_inherited.then_some(Fact::Inherited(JobId(1))));
        let mut inventory = Inventory::default();
        let manifests = vec![(JobId(1), Ok(manifest(1, &[])))];
        inventory.add(Address("away:1".into()), Ok(Store { manifests, ..Store::default() }));
        inventory.add(Address("w:1".into()), Ok(Store { facts, ..Store::default() }));
        let report = plan(&lost_catalog(), &inventory, &Choices::default()).unwrap().1;
        assert_eq!(report.disputes.contains_key(TABLE), is_asked);
    }
}

#[test]
fn an_ending_does_not_cover_what_an_earlier_release_has_made_after_a_later_recovery() {
    for (epoch, is_dropped) in [(0, true), (9, false)] {
        let made = lazyjoin_manifest::Manifest {
            order: CommitOrder { epoch, sequence: 1 },
            ..manifest(1, &[])
        };
        let ending = Ending { table: Ending::hash_of(TABLE), since_epoch: 0, at: (5, 50) };
        let (facts, manifests) = (vec![Fact::Ended(ending)], vec![(JobId(1), Ok(made))]);
        let mut inventory = Inventory::default();
        inventory.add(Address("w:1".into()), Ok(Store { facts, manifests, ..Store::default() }));
        let report = plan(&lost_catalog(), &inventory, &Choices::default()).unwrap().1;
        assert_eq!(report.tables.is_empty(), is_dropped);
    }
}

#[test]
fn a_replaced_version_that_a_worker_returns_with_is_left_out_though_no_record_of_it_is_left() {
    for (mode, has_restarted) in [(WriteMode::Replace, false), (WriteMode::Append, true)] {
        let mut world = World::default();
        world.commit(JobId(1), WriteMode::Replace);
        world.ask(Request::Scrub).unwrap();
        has_restarted.then(|| world.begin_epoch());
        world.commit(JobId(2), mode);
        world.ask(Request::Scrub).unwrap();

        let manifests = world.disk.manifests.into_iter().map(|(job, it)| (job, Ok(it))).collect();
        let mut inventory = Inventory::default();
        inventory.add(Address("w:1".into()), Ok(Store { manifests, ..Store::default() }));
        let status = RecoveryStatus {
            state: RecoveryState::NotNeeded,
            tables: vec![(TABLE.into(), JobId(2))],
            settled: vec![JobId(2)],
            standing: vec![JobId(2)],
            ..lost_catalog()
        };
        let report = plan(&status, &inventory, &Choices::default()).unwrap().1;
        assert_eq!(
            (report.tables.len(), Vec::from_iter(report.dropped.into_keys())),
            (1, vec![JobId(1)])
        );
    }
}
