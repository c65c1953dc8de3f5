//! One round: it acts and records, and judges nothing.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use lazyjoin_testbed::data::Dataset;
use lazyjoin_testbed::s3::{Gate, Mood, S3};
use lazyjoin_testbed::{Client, Cluster, Node};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::judge::{Join, Sighting};

pub const HANG_TIME: Duration = Duration::from_secs(240);
/// Far longer than any fault lasts, so a join may fail only for a cancel or another writer.
const PATIENCE: &str = "--patience=90s";
const FAULT_MILLIS_MAX: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Act {
    KillLeader,
    PauseLeader,
    /// The leader comes back with an empty disk.
    WipeLeader,
    KillWorkers,
    /// Their requests are under way, and may land long after others have taken over.
    PauseWorkers,
    Cancel,
    Outage,
    Throttle,
    OtherWriter,
}

pub struct Round<'a> {
    pub cluster: &'a Cluster,
    pub s3: &'a S3,
    pub data: &'a Dataset,
    pub table: &'a str,
    pub index: usize,
}

impl Round<'_> {
    /// Returns a label for what struck first, and where.
    pub fn play(
        &self,
        gate: Gate,
        first: Act,
        hows: [&'static str; 2],
        random: &mut StdRng,
        sighting: &mut Sighting,
    ) -> Result<String> {
        let (cluster, s3) = (self.cluster, self.s3);
        let (leader, into) = (cluster.leader()?, format!("s3://{}/{}", S3::BUCKET, self.table));
        let names = ["a", "b"].map(|letter| format!("job{}{letter}", self.index));
        s3.set_gate(Some(gate))?;
        let spawn = |at: usize| {
            cluster.spawn_join(
                self.data,
                &into,
                &["--replace", PATIENCE, "--how", hows[at], "--job-id", &names[at]],
            )
        };
        let mut clients = [spawn(0)?, spawn(1)?];
        cluster.wait_until("a join to reach the gate", || {
            Ok((s3.counts()?.is_holding || clients.iter_mut().all(Client::has_ended)).then_some(()))
        })?;

        let mut cancels = Vec::new();
        // What follows an inspection takes milliseconds, so a fault may as well come just after it.
        if gate == Gate::Inspection && random.random() {
            s3.set_gate(None)?;
            sleep(Duration::from_micros(random.random_range(0..30_000)));
        }
        let more = random.random_range(0..3);
        for act in [first].into_iter().chain(Act::VARIANTS.choose_multiple(random, more).copied()) {
            self.strike(act, leader, &names, &mut cancels, random, sighting)?;
            sleep(Duration::from_millis(random.random_range(0..100)));
        }
        // The held request lands while the faults last, or after them.
        let mut pause =
            || sleep(Duration::from_millis(random.random_range(0..FAULT_MILLIS_MAX / 2)));
        pause();
        s3.set_gate(None)?;
        pause();
        s3.set_mood(Mood::Calm)?;
        for node in cluster.coordinators().chain(cluster.workers()) {
            cluster.resume(node);
            cluster.ensure_none_ended()?;
            cluster.start_node(node)?;
        }

        let cancels = cancels.into_iter().map(|(at, cancel)| Ok((at, cancel.wait()?.code)));
        let cancels = cancels.collect::<Result<Vec<_>>>()?;
        for (at, (client, name)) in clients.into_iter().zip(names).enumerate() {
            let told = client.wait()?;
            let outcome = cluster.wait_until("the job to end", || {
                let asked = cluster.run(&["job", &name, "--json"])?.succeeded().ok();
                Ok(asked.and_then(|it| it.json()).filter(|job| job["state"] != "running"))
            })?;
            let cancels =
                cancels.iter().filter(|cancel| cancel.0 == at).map(|cancel| cancel.1).collect();
            sighting.joins.push(Join { name, how: hows[at], code: told.code, cancels, outcome });
        }
        sighting.histories.push(s3.history(self.table)?);
        cluster.wait_until_up()?;
        Ok(format!("rounds: {first:?} at {gate:?}"))
    }

    fn strike(
        &self,
        act: Act,
        leader: Node,
        names: &[String; 2],
        cancels: &mut Vec<(usize, Client)>,
        random: &mut StdRng,
        sighting: &mut Sighting,
    ) -> Result<()> {
        let cluster = self.cluster;
        let victims = Vec::from_iter(cluster.workers().filter(|_| random.random_bool(0.7)));
        match act {
            Act::KillLeader => cluster.kill(leader),
            Act::PauseLeader => cluster.pause(leader),
            Act::WipeLeader => cluster.wipe(leader)?,
            Act::KillWorkers => victims.into_iter().for_each(|worker| cluster.kill(worker)),
            Act::PauseWorkers => victims.into_iter().for_each(|worker| cluster.pause(worker)),
            Act::Cancel => {
                for (at, name) in names.iter().enumerate() {
                    cancels.push((at, cluster.spawn(&["cancel", name])?));
                }
            }
            Act::Outage => self.s3.set_mood(Mood::Gone)?,
            Act::Throttle => {
                self.s3.set_mood([Mood::Throttling, Mood::Busy][random.random_range(0..2)])?
            }
            // It may lose the race itself, and then it has written nothing.
            Act::OtherWriter => {
                let wrote = self.s3.write_delta(&self.data.right.dir, self.table).is_ok();
                sighting.other_writes += usize::from(wrote);
            }
        }
        Ok(())
    }
}
