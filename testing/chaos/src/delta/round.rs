//! One round of the series for Delta tables. It acts and records, and judges nothing.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use lazyjoin_testbed::data::Dataset;
use lazyjoin_testbed::s3::{Gate, S3, ServerMode};
use lazyjoin_testbed::{Client, Cluster, Node};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::judge::{Join, Observations, Write};
use crate::check::answers::{is_unchecked, is_unwitnessed};

pub const HANG_TIME: Duration = Duration::from_secs(240);
/// Far longer than any fault lasts, so a join may fail only for a cancel or another writer.
const STALL_TIMEOUT: &str = "--stall-timeout=90s";
const FAULT_MILLIS_MAX: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Action {
    KillLeader,
    PauseLeader,
    /// The leader comes back with an empty disk.
    WipeLeader,
    KillWorkers,
    /// Their requests to S3 are in flight, and may arrive long after other workers have taken over.
    PauseWorkers,
    Cancel,
    Outage,
    Throttle,
    /// `deltalake` or pyiceberg appends to the same table, or overwrites it.
    OtherWriter,
}

pub struct Round<'a> {
    pub cluster: &'a Cluster,
    pub s3: &'a S3,
    pub data: &'a Dataset,
    pub table: &'a str,
    pub index: usize,
    pub is_iceberg: bool,
}

impl Round<'_> {
    /// Runs two joins, injects `first` and up to two more faults at the gate, and adds what
    /// happened to the table's observations. Returns a label for the round.
    pub fn play(
        &self,
        gate: Gate,
        first: Action,
        writes: [Write; 2],
        random: &mut StdRng,
        observations: &mut Observations,
    ) -> Result<String> {
        let (cluster, s3) = (self.cluster, self.s3);
        let into = match self.is_iceberg {
            true => format!("iceberg:lake.db.{}", self.table),
            false => format!("s3://{}/{}", S3::BUCKET, self.table),
        };
        let leader = cluster.leader()?;
        let names = ["a", "b"].map(|letter| format!("job{}{letter}", self.index));
        s3.set_gate(Some(gate))?;
        let spawn = |at: usize| {
            let Write { how, appends, is_partitioned } = writes[at];
            let mode = if appends { "--append" } else { "--replace" };
            let mut args = vec![mode, STALL_TIMEOUT, "--how", how, "--job-id", &names[at]];
            args.extend(is_partitioned.then_some("--partition-by=status"));
            cluster.spawn_join(self.data, &into, &args)
        };
        let mut clients = [spawn(0)?, spawn(1)?];
        cluster.wait_until("a join to reach the gate", || {
            Ok((s3.counts()?.is_holding || clients.iter_mut().all(Client::has_ended)).then_some(()))
        })?;

        // A job that has left the queue has looked at the table, so later versions are news to it.
        let has_begun = names.each_ref().map(|name| {
            let job = cluster.run(&["job", name, "--json"]).ok().and_then(|it| it.json());
            job.is_some_and(|job| job["phase"].as_str().is_some_and(|phase| phase != "waiting"))
        });
        let versions = s3.history(self.table)?.len();

        let mut cancels = Vec::new();
        // What follows an inspection takes milliseconds, so a fault may as well come just after it.
        if gate == Gate::Inspection && random.random() {
            s3.set_gate(None)?;
            sleep(Duration::from_micros(random.random_range(0..30_000)));
        }
        let more = random.random_range(0..3);
        for action in
            [first].into_iter().chain(Action::VARIANTS.choose_multiple(random, more).copied())
        {
            self.inject(action, leader, &names, &mut cancels, random, observations)?;
            sleep(Duration::from_millis(random.random_range(0..100)));
        }
        // The held request lands while the faults last, or after them.
        let mut pause =
            || sleep(Duration::from_millis(random.random_range(0..FAULT_MILLIS_MAX / 2)));
        pause();
        s3.set_gate(None)?;
        pause();
        s3.set_mode(ServerMode::Normal)?;
        for node in cluster.coordinators().chain(cluster.workers()) {
            cluster.resume(node);
            cluster.ensure_none_ended()?;
            cluster.start_node(node)?;
        }

        let cancels = cancels.into_iter().map(|(at, cancel)| Ok((at, cancel.wait()?.code)));
        let cancels = cancels.collect::<Result<Vec<_>>>()?;
        for (at, (client, name)) in clients.into_iter().zip(names.clone()).enumerate() {
            let told = client.wait()?;
            let ended = || {
                cluster.wait_until("the job to end", || {
                    let asked = cluster.run(&["job", &name, "--json"])?.succeeded().ok();
                    let job = asked.and_then(|it| it.json());
                    Ok(job.filter(|job| {
                        job["state"] != "running" && !is_unwitnessed(job) && !is_unchecked(job)
                    }))
                })
            };
            let mut outcome = ended()?;
            // It was cancelled before it had asked its table, which a repeat does.
            let was_stopped = outcome["state"] == "unknown" && outcome["error_kind"] == "cancelled";
            if was_stopped {
                spawn(at)?.wait()?;
                outcome = ended()?;
            }
            let cancels =
                cancels.iter().filter(|cancel| cancel.0 == at).map(|cancel| cancel.1).collect();
            let version = match outcome["iceberg_snapshot_id"].as_str() {
                Some(id) => {
                    s3.snapshot_ids(self.table)?.iter().position(|it| it == id).map(|it| it as u64)
                }
                None => outcome["delta_version"].as_u64(),
            };
            observations.joins.push(Join {
                version,
                name,
                write: writes[at],
                first_unseen_version: has_begun[at].then_some(versions),
                racing_append: writes[1 - at].appends.then(|| names[1 - at].clone()),
                code: told.code,
                cancels,
                was_stopped,
                outcome,
            });
        }
        observations.histories.push(s3.history(self.table)?);
        cluster.wait_until_up()?;
        Ok(format!("rounds: {first:?} at {gate:?}"))
    }

    fn inject(
        &self,
        action: Action,
        leader: Node,
        names: &[String; 2],
        cancels: &mut Vec<(usize, Client)>,
        random: &mut StdRng,
        observations: &mut Observations,
    ) -> Result<()> {
        let cluster = self.cluster;
        let victims = Vec::from_iter(cluster.workers().filter(|_| random.random_bool(0.7)));
        match action {
            Action::KillLeader => cluster.kill(leader),
            Action::PauseLeader => cluster.pause(leader),
            Action::WipeLeader => cluster.wipe(leader)?,
            Action::KillWorkers => victims.into_iter().for_each(|worker| cluster.kill(worker)),
            Action::PauseWorkers => victims.into_iter().for_each(|worker| cluster.pause(worker)),
            Action::Cancel => {
                for (at, name) in names.iter().enumerate() {
                    cancels.push((at, cluster.spawn(&["cancel", name])?));
                }
            }
            Action::Outage => self.s3.set_mode(ServerMode::Down)?,
            Action::Throttle => self.s3.set_mode(
                [ServerMode::Throttling, ServerMode::Overloaded][random.random_range(0..2)],
            )?,
            // It may lose the race itself, and then it has written nothing.
            Action::OtherWriter => {
                let mode = if random.random() { "append" } else { "overwrite" };
                let wrote = self.s3.rewrite(&self.data.right.dir, self.table, mode).is_ok();
                observations.other_writes += usize::from(wrote);
            }
        }
        Ok(())
    }
}
