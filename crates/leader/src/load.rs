//! Makes a table of the files that a client has uploaded, once their holders have confirmed them.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::Command;
use lazyjoin_model::{
    Failure, Incarnation, JobId, Location, Policy, Schema, SegmentId, Table, TableFile, WorkerId,
};
use lazyjoin_placement::{Copies, Shares};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

use crate::Cluster;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

pub(crate) struct Load {
    job: JobId,
    watch: Watch,
    /// Present once the client has named the files.
    table: Option<Table>,
    /// The word of a holder that has since restarted does not count.
    confirmed: BTreeMap<WorkerId, Incarnation>,
    /// For files that have lost a holder since they were uploaded.
    copies: Copies,
}

impl Load {
    pub fn new(job: JobId, watch: Watch) -> Load {
        Load { job, watch, table: None, confirmed: BTreeMap::new(), copies: Copies::default() }
    }

    /// While it uploads, a client that still asks after its job is all the progress there is.
    pub fn hear_client(&mut self, cluster: &Cluster) {
        if self.table.is_none() {
            self.watch.advance(cluster);
        }
    }

    pub fn uploaded(&mut self, schema: Schema, files: Vec<TableFile>, cluster: &mut Cluster) {
        if self.table.is_some() {
            return;
        }
        let mut seen = BTreeSet::new();
        let is_ours = |file: &TableFile| {
            matches!(file.location, Location::Store(id) if id.job == self.job && seen.insert(id))
                && file
                    .holders
                    .iter()
                    .all(|&holder| cluster.catalog().roster().get(holder).is_some())
        };
        if !files.iter().all(is_ours) {
            return cluster.fail(
                self.job,
                Failure::BadJoin("the load names files that are not its own".into()),
            );
        }
        self.table = Some(Table { job: self.job, schema, files });
        self.watch.advance(cluster);
        self.review(cluster);
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        let Some(job) = cluster.catalog().jobs().running(self.job) else { return };
        let Some(table) = &self.table else {
            if self.watch.has_expired(cluster) {
                self.watch.give_up(vec!["the client that was uploading is gone".into()], cluster);
            }
            return;
        };

        let (redundancy, mut due) = (job.redundancy, BTreeMap::<_, Vec<_>>::new());
        let (roster, fleet, mut steps) = (cluster.catalog().roster(), &cluster.fleet, Vec::new());
        self.confirmed.retain(|&holder, incarnation| *incarnation == roster[holder].incarnation);
        let (mut files, mut awaited) = (Vec::new(), None);
        for file in &table.files {
            let Location::Store(segment) = file.location else { unreachable!("it was checked") };
            let (holders, unconfirmed): (Vec<_>, Vec<_>) =
                file.holders.iter().partition(|holder| self.confirmed.contains_key(holder));
            let present = file.holders.iter().copied().filter(|&holder| fleet.takes_work(holder));
            if roster.spreads(redundancy, holders.iter().copied()) {
                self.copies.end(segment, None, &mut steps);
                files.push(TableFile { holders, ..file.clone() });
            } else if file.holders.is_empty() {
                return cluster.fail(self.job, Failure::UploadLost);
            } else {
                awaited = unconfirmed.first().or(holders.first()).copied();
                if !roster.spreads(redundancy, present) {
                    self.copies.want(segment, file.facts, redundancy, holders);
                }
            }
            for holder in unconfirmed {
                due.entry(holder).or_default().push((segment, file.facts));
            }
        }
        let Some(awaited) = awaited else {
            let table = Table { job: self.job, schema: table.schema.clone(), files };
            return cluster.conclude(self.job, Command::Publish { table, summary: Box::default() });
        };
        if self.watch.has_expired(cluster) {
            let address = cluster.address(awaited);
            let obstacle = format!("a file that was sent to {address} has no two confirmed copies");
            return self.watch.give_up(vec![obstacle], cluster);
        }
        self.copies.review(fleet, roster, &Shares::new(Policy::Lazy), &mut steps);
        steps.into_iter().for_each(|step| cluster.carry_out(step));
        for (holder, copies) in due {
            if !cluster.outbox.is_asking_about(holder, self.job) {
                cluster.outbox.ask(
                    holder,
                    Question::Confirm(copies),
                    Topic::Job(self.job, Subject::Files),
                );
            }
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: &Cluster) {
        self.copies.hear(worker, heartbeat, cluster.fleet.now());
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Cluster,
    ) {
        let (mut steps, is_copied) = (Vec::new(), result.is_ok());
        self.copies.finished(segment, worker, result, cluster.fleet.now(), &mut steps);
        steps.into_iter().for_each(|step| cluster.carry_out(step));
        let mut files = self.table.iter_mut().flat_map(|table| &mut table.files);
        if is_copied
            && let Some(file) = files.find(|file| file.location == Location::Store(segment))
        {
            file.holders.retain(|&holder| holder != worker);
            file.holders.push(worker);
            self.watch.advance(cluster);
        }
    }

    pub fn lost(&mut self, holder: WorkerId, segments: &[SegmentId]) {
        for file in self.table.iter_mut().flat_map(|table| &mut table.files) {
            if file.location.segment().is_some_and(|segment| segments.contains(&segment)) {
                file.holders.retain(|&other| other != holder);
            }
        }
    }

    pub fn confirmed(&mut self, holder: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let Answer::Lacking(lacking) = answer else { return };
        self.lost(holder, &lacking);
        self.confirmed.insert(holder, cluster.catalog().roster()[holder].incarnation);
        self.review(cluster);
    }
}
