//! What a table keeps for good of a job that has committed to it.
//!
//! A receipt is written by the commit itself, into the part of a table's state that outlives the
//! clean-up of its history: a `txn` action in Delta, and a property in Iceberg.

use std::fmt;

use lazyjoin_model::{
    Checksum, Commit, Failure, JobId, MatchCounts, OutputFormat, Sides, TableIdentity,
};
use lazyjoin_protocol::objects::{ForgottenWrite, StandIn, TableWrite};

use super::{JobFolder, Run, files};
use crate::{Buckets, Result, delta, iceberg};

impl Buckets {
    /// The commit of this very job or its stand-in, and not of another of its name, if its table shows one.
    pub async fn find_commit(&self, write: &ForgottenWrite) -> Result<Option<Commit>> {
        let (name, search) =
            (write.table.folder_of(write.job).join("commit"), self.find_commit_now(write));
        match write.format {
            OutputFormat::Files(_) => search.await,
            _ => self.looks.run(&name, search).await,
        }
    }

    /// Each step has a `name` of its own, so that one that has given way waits in line when all are repeated.
    pub(super) async fn search_in_turn<T>(
        &self,
        write: &ForgottenWrite,
        name: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.in_turn(&write.format, &write.table.folder_of(write.job).join(name), work).await
    }

    async fn find_commit_now(&self, write: &ForgottenWrite) -> Result<Option<Commit>> {
        match write.format {
            OutputFormat::Delta => delta::find_commit(&self.of(&write.table)?, write).await,
            OutputFormat::Iceberg => iceberg::find_commit(self, write).await,
            OutputFormat::Files(_) => {
                let folder = JobFolder::new(self.of(&write.table)?, &write.table, write.job);
                Ok(files::has_listed_files(&folder).await?.then(Commit::default))
            }
        }
    }
}

#[derive(Debug, PartialEq)]
pub(crate) struct Receipt {
    pub job: JobId,
    pub fingerprint: u64,
    pub commit: Commit,
}

impl Receipt {
    /// The text may end with a slash and [`Matches`].
    pub fn parse(text: &str) -> Option<Receipt> {
        let mut parts = text.splitn(7, '/');
        let numbers = parts.by_ref().take(6).map(|it| u64::from_str_radix(it, 16).ok());
        let [job, fingerprint, version, files, rows, bytes] =
            numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let matches = parts.next().and_then(Matches::parse).unwrap_or_default().0;
        Some(Receipt {
            job: JobId(job),
            fingerprint,
            commit: Commit { version, files, rows, bytes, matches },
        })
    }

    /// It fails if another run may stand in for the job, and this one had other arguments or inputs.
    pub fn commit_of(self, write: &ForgottenWrite) -> Result<Option<Commit>> {
        if self.job == write.job || write.reported_version == Some(self.commit.version) {
            return Ok(Some(self.commit));
        }
        let Some(StandIn::Run { arguments, inputs, other_inputs, statement_order }) =
            &write.stand_in
        else {
            return Ok(None);
        };
        let all = [&inputs.left, &inputs.right].into_iter().chain(other_inputs);
        // The catalog no longer knows which input, if any, was the destination.
        let fits = |destination: Option<&Checksum>| {
            let reads = all.clone().map(|it| Some(*it).filter(|it| Some(it) != destination));
            Run { arguments: *arguments, reads: reads.collect(), statement_order }
                .repeats(self.fingerprint)
        };
        match all.clone().map(Some).chain([None]).any(fits) {
            true => Ok(Some(self.commit)),
            false => Err(Failure::JobNameTaken(write.job_name.clone()).into()),
        }
    }

    /// The commit of an earlier job of the same name. It fails if that job had other arguments or inputs.
    pub fn repeated_by(self, write: &TableWrite, table: &[TableIdentity]) -> Result<Commit> {
        match Run::of(write, table).repeats(self.fingerprint) {
            true => Ok(self.commit),
            false => Err(Failure::JobNameTaken(write.job_name.clone()).into()),
        }
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Receipt { job, fingerprint, commit: Commit { version, files, rows, bytes, .. } } = self;
        write!(f, "{job}/{fingerprint:x}/{version:x}/{files:x}/{rows:x}/{bytes:x}")
    }
}

/// A job's counts of matches as a table keeps them, such as `98,2/100,0`. A side with no counts is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Matches(pub Sides<Option<MatchCounts>>);

impl Matches {
    pub fn parse(text: &str) -> Option<Matches> {
        let side = |text: &str| {
            let (matched, unmatched) = text.split_once(',')?;
            Some(MatchCounts { matched: matched.parse().ok()?, unmatched: unmatched.parse().ok()? })
        };
        let (left, right) = text.split_once('/')?;
        Some(Matches(Sides { left: side(left), right: side(right) }))
    }
}

impl fmt::Display for Matches {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let side = |it: MatchCounts| format!("{},{}", it.matched, it.unmatched);
        let Sides { left, right } = self.0.map(|it| it.map(side).unwrap_or_default());
        write!(f, "{left}/{right}")
    }
}
