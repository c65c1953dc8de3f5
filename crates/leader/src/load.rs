//! Makes a table of the files that a client has uploaded, once their holders have confirmed them.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::Command;
use lazyjoin_model::{
    Failure, Incarnation, JobId, Location, Schema, Summary, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::session::{Answer, Question};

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
}

impl Load {
    pub fn new(job: JobId, watch: Watch) -> Load {
        Load { job, watch, table: None, confirmed: BTreeMap::new() }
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
        let roster = cluster.catalog().roster();
        self.confirmed.retain(|&holder, incarnation| *incarnation == roster[holder].incarnation);
        let mut short = None;
        for file in &table.files {
            let Location::Store(segment) = file.location else { unreachable!("it was checked") };
            let (confirmed, unconfirmed): (Vec<_>, Vec<_>) =
                file.holders.iter().partition(|holder| self.confirmed.contains_key(holder));
            if !roster.spreads(redundancy, confirmed) {
                short = Some(unconfirmed.first().copied());
            }
            for holder in unconfirmed {
                due.entry(holder).or_default().push((segment, file.facts));
            }
        }
        match short {
            None => {
                let (table, summary) = (table.clone(), Box::<Summary>::default());
                return cluster.conclude(self.job, Command::Publish { table, summary });
            }
            Some(None) => {
                let obstacle = "a worker lost a file after it was uploaded; load it again";
                return self.watch.give_up(vec![obstacle.into()], cluster);
            }
            Some(Some(holder)) if self.watch.has_expired(cluster) => {
                let obstacle = format!("{} has not confirmed its copies", cluster.address(holder));
                return self.watch.give_up(vec![obstacle], cluster);
            }
            Some(Some(_)) => {}
        }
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

    pub fn confirmed(&mut self, holder: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let (Answer::Lacking(lacking), Some(table)) = (answer, &mut self.table) else { return };
        for file in &mut table.files {
            if lacking.iter().any(|&segment| file.location == Location::Store(segment)) {
                file.holders.retain(|&other| other != holder);
            }
        }
        self.confirmed.insert(holder, cluster.catalog().roster()[holder].incarnation);
        self.review(cluster);
    }
}
