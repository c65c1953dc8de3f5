//! What the tables were before the decisions that workers have yet to witness.
//!
//! No client hears of a decision until [`QuorumCommand::Witnessed`](crate::QuorumCommand::Witnessed) is logged. So
//! for as long as that takes, the catalog without those decisions is a true answer to any read.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use lazyjoin_model::JobId;

use crate::{Tables, Version};

/// With more changes than this waiting, reads wait too.
const CHANGES_MAX: usize = 10_000;

/// The decisions that are not confirmed and the failures since, oldest first, or `None` if they are not known. Every
/// replica notes them as it applies the log. They are in no snapshot, and no verdict depends on them,
/// so they do not count when catalogs are compared.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unconfirmed(Option<Vec<Change>>);

#[derive(Clone, Debug)]
pub(crate) struct Change {
    pub sequence: u64,
    /// The name that was changed, and what it referred to before. A failure changes none.
    pub table: Option<(String, Option<Version>)>,
    /// The job that has ended, unless this is a drop.
    pub job: Option<JobId>,
}

impl PartialEq for Unconfirmed {
    fn eq(&self, _: &Unconfirmed) -> bool {
        true
    }
}

impl Eq for Unconfirmed {}

impl Hash for Unconfirmed {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Unconfirmed {
    pub fn nothing() -> Unconfirmed {
        Unconfirmed(Some(Vec::new()))
    }

    pub fn unknown() -> Unconfirmed {
        Unconfirmed(None)
    }

    pub fn note(&mut self, change: Change) {
        self.0.take_if(|changes| changes.len() == CHANGES_MAX);
        if let Some(changes) = &mut self.0 {
            changes.push(change);
        }
    }

    pub fn confirm(&mut self, sequence: u64) {
        self.0.iter_mut().for_each(|changes| changes.retain(|it| it.sequence > sequence));
    }

    /// No read shows these versions any more, whatever is still unconfirmed.
    pub fn remove_versions(&mut self, is_dropped: impl Fn(JobId) -> bool) {
        for (_, before) in self.0.iter_mut().flatten().flat_map(|change| &mut change.table) {
            before.take_if(|version| is_dropped(version.table.job));
        }
    }

    pub fn undone_in<'a>(&'a self, tables: &'a Tables) -> Option<Visible<'a>> {
        Some(Visible { tables, hidden: self.0.as_ref()? })
    }
}

/// The tables and the outcomes that a reply may show.
#[derive(Clone, Copy)]
pub struct Visible<'a> {
    tables: &'a Tables,
    hidden: &'a [Change],
}

impl<'a> Visible<'a> {
    /// For a reply that waits until all of the catalog is confirmed.
    pub fn all(tables: &'a Tables) -> Visible<'a> {
        Visible { tables, hidden: &[] }
    }

    fn changed(self) -> impl DoubleEndedIterator<Item = (&'a str, Option<&'a Version>)> {
        let tables = self.hidden.iter().flat_map(|change| &change.table);
        tables.map(|(name, before)| (name.as_str(), before.as_ref()))
    }

    pub fn named(self, name: &str) -> Option<&'a Version> {
        match self.changed().find(|(changed, _)| *changed == name) {
            Some((_, before)) => before,
            None => self.tables.named(name),
        }
    }

    pub fn all_named(self) -> impl Iterator<Item = (&'a str, &'a Version)> {
        let mut named = BTreeMap::from_iter(self.tables.all_named().map(|it| (it.0, Some(it.1))));
        named.extend(self.changed().rev());
        named.into_iter().filter_map(|(name, version)| Some((name, version?)))
    }

    /// Whether the job has ended with or after a decision that is not confirmed.
    pub fn hides_end_of(self, job: JobId) -> bool {
        self.hidden.iter().any(|change| change.job == Some(job))
    }

    pub fn hides_only_after(self, sequence: u64) -> bool {
        self.hidden.iter().all(|change| change.sequence > sequence)
    }
}
