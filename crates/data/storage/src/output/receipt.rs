//! What a table keeps for good of a job that has committed to it.
//!
//! A receipt is written by the commit itself, into the part of a table's state that outlives the
//! clean-up of its history: a `txn` action in Delta, and a property in Iceberg.

use std::fmt;

use lazyjoin_model::{
    Checksum, ClusterId, Commit, Failure, JobId, MatchCounts, OutputFormat, Sides, TableIdentity,
};
use lazyjoin_protocol::objects::{ForgottenWrite, Publication, StandIn, TableWrite};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
    /// That of its [`Details`].
    request: Option<u64>,
}

impl Receipt {
    pub fn new(job: JobId, fingerprint: u64, commit: Commit) -> Receipt {
        Receipt { job, fingerprint, commit, request: None }
    }

    pub fn with(self, Details { matches, changed_rows, request }: Details) -> Receipt {
        Receipt { commit: Commit { matches, changed_rows, ..self.commit }, request, ..self }
    }

    /// The text may end with a slash and [`Details`].
    pub fn parse(text: &str) -> Option<Receipt> {
        let mut parts = text.splitn(7, '/');
        let numbers = parts.by_ref().take(6).map(|it| u64::from_str_radix(it, 16).ok());
        let [job, fingerprint, version, files, rows, bytes] =
            numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let commit = Commit { version, files, rows, bytes, ..Commit::default() };
        let details = Details::parse(parts.next().unwrap_or(""));
        Some(Receipt::new(JobId(job), fingerprint, commit).with(details))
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

    /// The commit of an earlier job of the same name. It fails if that job had other arguments, or ran elsewhere and
    /// had other inputs. So a cluster that has lost its catalog answers a repeat as it did before.
    pub fn repeated_by(self, write: &TableWrite, table: &[TableIdentity]) -> Result<Commit> {
        let is_own = self.request.is_some() && self.request == Details::of_request(write).request;
        match Run::of(write, table).repeats(self.fingerprint) {
            true => Ok(self.commit),
            false if is_own => Ok(Commit { has_other_inputs: true, ..self.commit }),
            false => Err(Failure::JobNameTaken(write.job_name.clone()).into()),
        }
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Receipt {
            job, fingerprint, commit: Commit { version, files, rows, bytes, .. }, ..
        } = self;
        write!(f, "{job}/{fingerprint:x}/{version:x}/{files:x}/{rows:x}/{bytes:x}")
    }
}

/// What a table keeps of a job beside its [`Receipt`], such as `98,2/100,0/7/5eed`: the counts of matches of each side,
/// the changed rows and the request. Any part may be empty, and earlier releases wrote only the first two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Details {
    matches: Sides<Option<MatchCounts>>,
    changed_rows: Option<u64>,
    /// A hash of the job's arguments and its cluster.
    request: Option<u64>,
}

impl Details {
    pub fn of(&Publication { ref write, matches, changed_rows, .. }: &Publication) -> Details {
        Details { matches, changed_rows, ..Details::of_request(write) }
    }

    pub fn of_request(write: &TableWrite) -> Details {
        let hash = |it: ClusterId| xxh3_64_with_seed(&write.arguments.to_le_bytes(), it.0);
        Details { request: write.cluster.map(hash), ..Details::default() }
    }

    pub fn parse(text: &str) -> Details {
        let mut parts = text.split('/');
        let [left, right, changed_rows, request] = [(); 4].map(|()| parts.next().unwrap_or(""));
        let side = |text: &str| {
            let (matched, unmatched) = text.split_once(',')?;
            Some(MatchCounts { matched: matched.parse().ok()?, unmatched: unmatched.parse().ok()? })
        };
        Details {
            matches: Sides { left: side(left), right: side(right) },
            changed_rows: changed_rows.parse().ok(),
            request: u64::from_str_radix(request, 16).ok(),
        }
    }
}

impl fmt::Display for Details {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let side = |it: MatchCounts| format!("{},{}", it.matched, it.unmatched);
        let Sides { left, right } = self.matches.map(|it| it.map(side).unwrap_or_default());
        let changed_rows = self.changed_rows.map(|it| it.to_string()).unwrap_or_default();
        let request = self.request.map(|it| format!("{it:x}")).unwrap_or_default();
        write!(f, "{left}/{right}/{changed_rows}/{request}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_is_read_with_as_many_details_as_its_release_wrote() {
        let read = |details| Receipt::parse(&format!("1/2/3/4/5/6{details}")).unwrap();
        let (bare, old, new) = (read(""), read("/98,2/100,0"), read("/98,2/100,0/7/5eed"));
        assert_eq!(
            (bare.commit.rows, bare.commit.matches, bare.request),
            (5, Sides::default(), None)
        );
        assert_eq!(old.commit.matches.right, Some(MatchCounts { matched: 100, unmatched: 0 }));
        assert_eq!(new.commit, Commit { changed_rows: Some(7), ..old.commit });
        assert_eq!((old.request, new.request), (None, Some(0x5eed)));
        assert_eq!(Details::parse("98,2//7/5eed").to_string(), "98,2//7/5eed");
    }
}
