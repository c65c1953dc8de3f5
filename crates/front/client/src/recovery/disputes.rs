//! Runs the plan on every way in which three workers can disagree about a replacement.

use std::collections::BTreeSet;

use lazyjoin_model::{Address, ClusterId, Fact, JobId, RecoveryState};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep};

use super::inventory::tests::{lost_catalog, manifest, manifest_of};
use super::inventory::{Inventory, Store, Unseen};
use super::naming::Choices;
use super::plan::{RecoveryReport, plan};

const OLD: JobId = JobId(1);
const NEW: JobId = JobId(2);

fn address(worker: usize) -> Address {
    Address(format!("w{worker}:1"))
}

/// It has these facts, and a manifest with the name `t` for each of these versions.
fn store(versions: &[JobId], facts: impl IntoIterator<Item = Fact>) -> Result<Store, Unseen> {
    let manifests = versions.iter().map(|&job| {
        let mut manifest = manifest(job.0, &[]);
        manifest.table.job = job;
        (job, Ok(manifest))
    });
    Ok(Store { manifests: manifests.collect(), facts: Vec::from_iter(facts), ..Store::default() })
}

fn away() -> Result<Store, Unseen> {
    Err(Unseen::Failed("it is away".into()))
}

fn blank() -> Result<Store, Unseen> {
    Ok(Store { is_blank: true, ..Store::default() })
}

struct Outcome {
    steps: Vec<RecoveryStep>,
    report: RecoveryReport,
}

impl Outcome {
    fn of(stores: [Result<Store, Unseen>; 3], choices: &Choices) -> Outcome {
        Outcome::in_state(RecoveryState::Required, stores, choices)
    }

    fn in_state(
        state: RecoveryState,
        stores: [Result<Store, Unseen>; 3],
        choices: &Choices,
    ) -> Outcome {
        let workers = (0..3).map(|it| (address(it), true)).collect();
        let status = RecoveryStatus { state, workers, ..lost_catalog() };
        let mut inventory = Inventory::default();
        stores.into_iter().enumerate().for_each(|(at, store)| inventory.add(address(at), store));
        let (steps, report) = plan(&status, &inventory, choices).unwrap();
        assert_eq!(report.needs_choice(), steps.is_empty());
        assert!(!report.needs_choice() || report.discardable().next().is_none());
        Outcome { steps, report }
    }

    /// The versions that are restored, each with whether it gets the name.
    fn restored(&self) -> BTreeSet<(JobId, bool)> {
        let restored = self.steps.iter().filter_map(|step| match step {
            RecoveryStep::Restore(it) => Some(manifest_of(it)),
            _ => None,
        });
        restored.map(|it| (it.table.job, it.name.as_deref() == Some("t"))).collect()
    }

    fn recorded(&self) -> Vec<Fact> {
        let facts = |step: &RecoveryStep| match step {
            RecoveryStep::Recall(facts) => facts.clone(),
            RecoveryStep::SetAside { versions, .. } => {
                versions.iter().copied().map(Fact::Renamed).collect()
            }
            RecoveryStep::Prepare { dropped, .. } => {
                dropped.iter().copied().map(Fact::Dropped).collect()
            }
            _ => Vec::new(),
        };
        self.steps.iter().flat_map(facts).collect()
    }
}

/// Each worker has no record of the replacement, one that may be false, or a true one.
fn records() -> impl Iterator<Item = [Option<Fact>; 3]> {
    let kinds = [None, Some(Fact::MaybeDropped(OLD)), Some(Fact::Dropped(OLD))];
    (0..27).map(move |it| [kinds[it % 3], kinds[it / 3 % 3], kinds[it / 9]])
}

fn is_proof(records: [Option<Fact>; 3]) -> bool {
    records.contains(&Some(Fact::Dropped(OLD))) || !records.contains(&None)
}

#[test]
fn a_name_goes_to_a_version_unasked_only_if_a_record_is_true_or_the_disks_agree() {
    for records in records() {
        let run =
            |versions| Outcome::of(records.map(|it| store(versions, it)), &Choices::default());
        let replaced = BTreeSet::from_iter(is_proof(records).then_some((NEW, true)));
        assert_eq!(run(&[OLD, NEW]).restored(), replaced, "{records:?}");

        let (dropped, is_unrecorded) = (run(&[OLD]), records == [None; 3]);
        assert_eq!(dropped.report.needs_choice(), !is_proof(records) && !is_unrecorded);
        assert_eq!(dropped.restored(), BTreeSet::from_iter(is_unrecorded.then_some((OLD, true))));
    }
}

/// The later recoveries hear of it from one worker, and see manifests that still have the old name.
#[test]
fn a_choice_keeps_every_version_and_holds_in_later_recoveries() {
    for records in records().filter(|&it| !is_proof(it)) {
        for winner in [Some(OLD), Some(NEW), None] {
            let set_aside = [OLD, NEW].into_iter().filter(|_| winner.is_none()).collect();
            let choices =
                Choices { chosen: winner.into_iter().collect(), set_aside, ..Choices::default() };
            let first = Outcome::of(records.map(|it| store(&[OLD, NEW], it)), &choices);
            assert_eq!(first.restored(), [OLD, NEW].map(|it| (it, Some(it) == winner)).into());

            let later = |more: Option<Fact>, choices| {
                let told = store(&[], first.recorded().into_iter().chain(records[0]).chain(more));
                let [_, second, third] = records.map(|it| store(&[OLD, NEW], it));
                Outcome::of([told, second, third], choices).restored()
            };
            let none = Choices::default();
            assert_eq!(
                [later(None, &choices), later(None, &none)],
                [first.restored(), first.restored()]
            );
            assert!(later(winner.map(Fact::Dropped), &none).iter().all(|it| !it.1));
        }
    }
}

#[test]
fn a_record_that_may_be_false_is_not_spread_while_a_worker_is_away() {
    let doubting = || store(&[], [Fact::MaybeDropped(OLD)]);
    let choices = Choices { lost_disks: [address(2)].into(), ..Choices::default() };
    let partial = Outcome::of([doubting(), doubting(), away()], &choices);
    assert!(!partial.steps.is_empty() && partial.recorded().is_empty());
    let whole = Outcome::of([doubting(), doubting(), store(&[NEW], None)], &Choices::default());
    assert_eq!(whole.recorded(), [Fact::Dropped(OLD)]);
}

#[test]
fn a_blank_or_foreign_disk_stops_a_recovery_until_each_is_accepted() {
    let stores = || [store(&[OLD], None), blank(), Err(Unseen::OtherCluster(ClusterId(9)))];
    for state in [RecoveryState::Required, RecoveryState::Partial] {
        for accepted in [&[][..], &[1], &[2], &[1, 2]] {
            let lost_disks = accepted.iter().copied().map(address).collect();
            let outcome =
                Outcome::in_state(state, stores(), &Choices { lost_disks, ..Choices::default() });
            assert_eq!(outcome.report.changed_disks.len(), 2 - accepted.len());
            assert_eq!(outcome.restored().len(), usize::from(accepted.len() == 2));
        }
    }
}

#[test]
fn an_absent_worker_stops_a_recovery_until_its_disk_is_given_up() {
    let stores = || [store(&[OLD], None), away(), away()];
    for accepted in [&[][..], &[1], &[2], &[1, 2]] {
        let lost_disks = accepted.iter().copied().map(address).collect();
        let outcome = Outcome::of(stores(), &Choices { lost_disks, ..Choices::default() });
        assert_eq!(outcome.report.unseen_disks.len(), 2 - accepted.len());
        assert_eq!(outcome.restored().len(), usize::from(accepted.len() == 2));
    }
    let again = Outcome::in_state(RecoveryState::Partial, stores(), &Choices::default());
    assert!(!again.report.needs_choice());
}

#[test]
fn a_choice_that_answers_no_dispute_is_refused() {
    let is_refused = |versions: &[JobId], chosen: &[JobId], set_aside: &[JobId]| {
        let mut inventory = Inventory::default();
        inventory.add(address(0), store(versions, None));
        let [chosen, set_aside] = [chosen, set_aside].map(|it| it.iter().copied().collect());
        plan(&lost_catalog(), &inventory, &Choices { chosen, set_aside, ..Choices::default() })
            .is_err()
    };
    assert!(is_refused(&[OLD], &[NEW], &[]) && is_refused(&[OLD], &[], &[OLD]));
    assert!(is_refused(&[OLD, NEW], &[OLD, NEW], &[]) && is_refused(&[OLD, NEW], &[OLD], &[OLD]));
    assert!(!is_refused(&[OLD, NEW], &[OLD], &[NEW]));
}
