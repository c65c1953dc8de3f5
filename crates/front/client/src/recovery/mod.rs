//! Rebuilds a lost catalog from the manifests and files on the workers.
//!
//! 1. [`inspector`] lists each worker's store, over its data port.
//! 2. [`inventory`] merges the listings, and works out which workers have yet to answer.
//! 3. [`plan`] decides which tables come back, as steps for the leader to log, and [`naming`] under
//!    which names.
//!
//! The client does the inspection, so a dry run needs no quorum and changes nothing. The leader
//! logs one table at a time, and serves no other client until the last step. The command remembers
//! nothing between runs, so an interrupted recovery is simply run again.

#[cfg(test)]
mod disputes;
mod endings;
#[cfg(test)]
mod histories;
mod inspector;
#[cfg(test)]
mod interruptions;
mod inventory;
mod moved_inputs;
mod naming;
mod plan;
#[cfg(test)]
mod rig;
mod steps;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use lazyjoin_model::{Address, Failure, RecoveryState};
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep};
use lazyjoin_protocol::sizes::{MESSAGE_BYTES_MAX, encoded_bytes};
use tokio::time::{Instant, sleep};

use self::inspector::Inspector;
pub use self::inventory::{Inventory, Store, Unseen};
pub use self::naming::{Choices, Claimant};
pub use self::plan::{RecoveredTable, RecoveryReport, StoredIn, plan};
use crate::leader::{SEARCH_TIME, Timeouts, expect_response};
use crate::{Client, Error};

const ROUND_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct RecoveryOptions {
    pub choices: Choices,
    pub is_dry_run: bool,
    /// Whether the report's [`RecoveryReport::discardable`] files are then deleted.
    pub deletes_leftovers: bool,
    /// Whether workers read every stored file against its checksum, or only check its length.
    pub verifies: bool,
    /// How long to wait for the coordinators, and then for workers that do not answer.
    pub stall_timeout: Duration,
}

/// For whom and how long an inspection of the workers waits.
#[derive(Clone, Copy)]
struct Wait<'a> {
    /// These workers are tried, but not waited for.
    lost_disks: &'a BTreeSet<Address>,
    until: Instant,
    timeouts: Timeouts,
}

impl Client {
    /// Needs the nodes' own keys. `on_progress` is told what is being waited for.
    pub async fn recover(
        &self,
        options: RecoveryOptions,
        mut on_progress: impl FnMut(String),
    ) -> Result<RecoveryReport, Error> {
        let timeouts = Timeouts::of(options.stall_timeout.max(SEARCH_TIME));
        let mut status = self.recovery_status(RecoveryStep::Status, timeouts).await?;
        let is_healthy = status.state == RecoveryState::NotNeeded
            && status.unknown_tables == 0
            && !status.may_mend
            && !self.has_missed_drop(&mut status, timeouts).await?;
        // A dry run is also how an operator finds the files that belong to no table.
        if is_healthy && !options.is_dry_run && !options.deletes_leftovers {
            let reason = "the cluster is healthy, and its catalog has every table that the workers \
                          that are up know of";
            return Err(Failure::CannotRecover(reason.into()).into());
        }

        let mut inventory = Inventory::default();
        let until = Instant::now() + options.stall_timeout;
        let lost_disks = &options.choices.lost_disks;
        let wait = Wait { lost_disks, until, timeouts };
        self.inspect_workers(&mut status, &mut inventory, wait, &mut on_progress).await?;
        if !status.has_leader && !options.is_dry_run && inventory.lacks_only(lost_disks, &status) {
            // Form a quorum. Only then are the tables and workers in a coordinator's backup known,
            // and only then can the workers register.
            status = self.recovery_status(RecoveryStep::FormQuorum, timeouts).await?;
            let until = until.max(Instant::now() + SEARCH_TIME);
            let is_enrolled = |status: &RecoveryStatus| {
                let mut present = inventory.present();
                present.all(|worker| status.workers.contains(&(worker.clone(), true)))
            };
            while !is_enrolled(&status) && Instant::now() < until {
                sleep(ROUND_PAUSE).await;
                status = self.recovery_status(RecoveryStep::Status, timeouts).await?;
            }
        }
        self.inspect_workers(&mut status, &mut inventory, wait, &mut on_progress).await?;
        // A version that stands may have been committed since the stores were listed.
        for &(_, job) in &status.tables {
            if !inventory.manifests.contains_key(&job) && !status.standing.contains(&job) {
                let response =
                    self.ask(Request::Recover(RecoveryStep::Files(job)), timeouts).await?;
                let files = expect_response!(response, Response::StoredFiles(files) => files)?;
                inventory.catalogued_files.insert(job, files);
            }
        }
        if !is_healthy {
            moved_inputs::find(&status, &mut inventory, &self.security).await;
        }
        if options.verifies && !is_healthy && inventory.lacks_only(lost_disks, &status) {
            on_progress("the workers are reading their files against the checksums".into());
            self.verify(&status, &mut inventory).await;
            // That can take hours, in which a cluster that works may have committed other versions.
            status = self.recovery_status(RecoveryStep::Status, timeouts).await?;
        }

        let (mut steps, mut report) = plan(&status, &inventory, &options.choices)?;
        if is_healthy {
            steps.clear();
        }
        if options.deletes_leftovers {
            steps.extend(report.discardable().map(RecoveryStep::Discard));
        }
        if !options.is_dry_run && !report.needs_choice() {
            let changed = inventory.changed_disks(&status);
            let blank = changed.iter().filter(|it| it.1.is_none()).map(|it| it.0);
            join_all(blank.map(|it| Inspector::new(&self.security, it).accept_blank())).await;
            for step in steps {
                let table =
                    if let RecoveryStep::Restore(it) = &step { Some(it.version) } else { None };
                match (self.take_step(step, timeouts).await, table) {
                    // Until the last step the cluster serves no table, so none may hold up the others.
                    (Err(Error::Failed(failure)), Some(version)) => {
                        report.note_refusal(version, failure.to_string())
                    }
                    (outcome, _) => outcome?,
                }
            }
            if !is_healthy && status.state != RecoveryState::Required {
                report.note_names(&self.recovery_status(RecoveryStep::Status, timeouts).await?);
            }
        }
        Ok(report)
    }

    async fn take_step(&self, step: RecoveryStep, timeouts: Timeouts) -> Result<(), Error> {
        // A coordinator could only hang up on it.
        if encoded_bytes(&step) > MESSAGE_BYTES_MAX {
            let reason = format!("it takes more than {MESSAGE_BYTES_MAX} bytes to send");
            return Err(Failure::CannotRecover(reason).into());
        }
        let response = self.ask(Request::Recover(step), timeouts).await?;
        expect_response!(response, Response::RecoveryStepTaken => ())
    }

    /// Whether an earlier recovery has restored a table of whose drop a worker now has a record.
    async fn has_missed_drop(
        &self,
        status: &mut RecoveryStatus,
        timeouts: Timeouts,
    ) -> Result<bool, Error> {
        if status.standing.len() == status.tables.len() {
            return Ok(false);
        }
        let (mut inventory, lost_disks) = Default::default();
        let wait = Wait { lost_disks: &lost_disks, until: Instant::now(), timeouts };
        self.inspect_workers(status, &mut inventory, wait, &mut drop).await?;
        let dropped = &inventory.dropped(status) | &inventory.doubted(status);
        Ok(status.tables.iter().any(|(_, version)| dropped.contains(version)))
    }

    async fn recovery_status(
        &self,
        step: RecoveryStep,
        timeouts: Timeouts,
    ) -> Result<RecoveryStatus, Error> {
        let response = self.ask(Request::Recover(step), timeouts).await?;
        expect_response!(response, Response::RecoveryStatus(status) => status)
    }

    /// Inspects workers until every known one has answered, or `until` passes. Each that answers
    /// can name further workers.
    async fn inspect_workers(
        &self,
        status: &mut RecoveryStatus,
        inventory: &mut Inventory,
        Wait { lost_disks, until, timeouts }: Wait<'_>,
        on_progress: &mut impl FnMut(String),
    ) -> Result<(), Error> {
        loop {
            let looks = inventory.awaited(status).into_iter().map(async |worker| {
                let store = Inspector::new(&self.security, &worker).look(status.cluster).await;
                (worker, store)
            });
            join_all(looks).await.into_iter().for_each(|(worker, it)| inventory.add(worker, it));
            *status = self.recovery_status(RecoveryStep::Status, timeouts).await?;
            let awaited = inventory.awaited(status);
            if awaited.iter().all(|worker| inventory.has_tried(worker)) {
                let is_done =
                    awaited.iter().all(|it| inventory.is_foreign(it) || lost_disks.contains(it))
                        && inventory.knows_roster(status);
                if is_done || Instant::now() >= until {
                    return Ok(());
                }
                on_progress(match awaited.first() {
                    Some(first) => format!("waiting for {first}, of {} absent", awaited.len()),
                    None => "waiting for a worker that has a manifest".into(),
                });
                sleep(ROUND_PAUSE).await;
            }
        }
    }

    /// Has each worker read its copies against their checksums, and forgets those that fail.
    async fn verify(&self, status: &RecoveryStatus, inventory: &mut Inventory) {
        let checks = inventory.copies(status).into_iter().map(async |(worker, copies)| {
            let lacking = Inspector::new(&self.security, &worker).lacking(copies).await;
            (worker, lacking)
        });
        for (worker, lacking) in join_all(checks).await {
            inventory.remove_bad_copies(worker, lacking);
        }
    }
}
