//! What a table keeps for good of a job that has committed to it.
//!
//! A receipt is written by the commit itself, into the part of a table's state that outlives the
//! clean-up of its history: a `txn` action in Delta, and a property in Iceberg.

use std::fmt;
use std::hash::{Hash, Hasher};

use lazyjoin_model::{
    Checksum, Commit, Failure, JobId, MatchCounts, Origin, OutputFormat, Side, Sides, TableIdentity,
};
use lazyjoin_protocol::objects::{ForgottenWrite, StandIn, TableWrite};
use xxhash_rust::xxh3::Xxh3;

use crate::{Buckets, Result, delta, iceberg};

impl Buckets {
    /// The commit of this very job or its stand-in, and not of another of its name, if its table shows one.
    pub async fn find_commit(&self, write: &ForgottenWrite) -> Result<Option<Commit>> {
        match write.format {
            OutputFormat::Delta => delta::find_commit(&self.of(&write.table)?, write).await,
            OutputFormat::Iceberg => iceberg::find_commit(self, write).await,
            OutputFormat::Files(_) => Ok(None),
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
        let Some(StandIn::Run { arguments, inputs, other_inputs }) = &write.stand_in else {
            return Ok(None);
        };
        // The catalog no longer knows which input, if any, was the destination.
        let fits = |destination: Option<&Checksum>| {
            let digest = |it: &Checksum| Some(*it).filter(|it| Some(it) != destination);
            self.fingerprint
                == hash(*arguments, inputs.map(digest), other_inputs.iter().map(digest))
        };
        let all = [&inputs.left, &inputs.right].into_iter().chain(other_inputs);
        match all.map(Some).chain([None]).any(fits) {
            true => Ok(Some(self.commit)),
            false => Err(Failure::JobNameTaken(write.job_name.clone()).into()),
        }
    }

    /// The commit of an earlier job of the same name. It fails if that job had other arguments or inputs.
    pub fn repeated_by(self, write: &TableWrite, table: TableIdentity) -> Result<Commit> {
        match self.fingerprint == fingerprint(write, Some(table)) {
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

/// Tells a retry from another job of its name. `table` is the job's destination, if that exists. Its
/// files do not count if it is an input too, since the job's own commit changes them.
pub(crate) fn fingerprint(write: &TableWrite, table: Option<TableIdentity>) -> u64 {
    let digest = |&(digest, origin): &(_, Option<Origin>)| {
        Some(digest).filter(|_| origin.is_none_or(|it| Some(it.table) != table))
    };
    hash(write.arguments, write.inputs.map(digest), write.other_inputs.iter().map(digest))
}

fn hash(
    arguments: u64,
    inputs: Sides<Option<Checksum>>,
    other_inputs: impl Iterator<Item = Option<Checksum>>,
) -> u64 {
    let mut hasher = Xxh3::new();
    (arguments, inputs).hash(&mut hasher);
    other_inputs.for_each(|it| it.hash(&mut hasher));
    hasher.finish()
}

/// The version of its destination that a job reads, if it does. Should its sides be two versions,
/// and one of them the `current`, then it has seen every commit.
pub(crate) fn read_version(write: &TableWrite, table: TableIdentity, current: u64) -> Option<u64> {
    let sides = Side::BOTH.into_iter().map(|side| &write.inputs[side]);
    let origins = sides.chain(&write.other_inputs).filter_map(|&(_, origin)| origin);
    let versions = origins.filter(|it| it.table == table).map(|Origin { version, .. }| version);
    versions.min_by_key(|&version| (version != current, version))
}
