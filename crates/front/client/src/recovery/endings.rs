//! Judges a manifest by what has become of its name, since the record of its own version's end is soon forgotten
//! in a busy cluster. It does no I/O.

use std::collections::BTreeMap;

use lazyjoin_manifest::Manifest;
use lazyjoin_model::{CommitOrder, Ending, Fact};

/// Nodes keep twice as many, so none of the latest this many has been forgotten.
pub(super) const COMPLETE_MAX: usize = 10_000;

/// The drops of tables that the workers have on record.
#[derive(Default)]
pub(super) struct Endings {
    /// By [`Ending::subject`].
    latest: BTreeMap<([u8; 16], u64), (u64, u64)>,
}

/// What the endings say of a version, from the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Unaffected,
    /// A later table of its name was dropped. It may have been lost by then, so it loses only its name.
    Outlived,
    Dropped,
}

impl Endings {
    pub fn add(&mut self, ending: Ending) {
        let at = self.latest.entry(ending.subject()).or_default();
        *at = ending.at.max(*at);
    }

    pub fn facts(&self) -> impl Iterator<Item = Fact> {
        let fact = |(&(table, since_epoch), &at)| Fact::Ended(Ending { table, since_epoch, at });
        self.latest.iter().map(fact)
    }

    /// `name` is the one that the version had last.
    pub fn verdict(&self, name: &str, manifest: &Manifest) -> Verdict {
        let table = Ending::hash_of(name);
        let later = self.latest.range((table, 0)..=(table, u64::MAX));
        let later = later.filter(|(_, at)| committed_at(manifest) < **at);
        let verdicts =
            later.map(|(&(_, since_epoch), _)| match since_epoch <= manifest.order.epoch {
                true => Verdict::Dropped,
                false => Verdict::Outlived,
            });
        verdicts.max().unwrap_or(Verdict::Unaffected)
    }

    /// A version that was committed before this may have had an ending that is forgotten.
    pub fn complete_since(&self) -> (u64, u64) {
        let mut times = Vec::from_iter(self.latest.values().copied());
        let oldest_sure = times.len().checked_sub(COMPLETE_MAX);
        oldest_sure.map_or((0, 0), |at| *times.select_nth_unstable(at).1)
    }
}

/// As [`Ending::at`]. Of an earlier release's commit it is only known that it has followed its recovery.
pub(super) fn committed_at(manifest: &Manifest) -> (u64, u64) {
    let CommitOrder { epoch, sequence } = manifest.order;
    manifest.lineage.as_ref().map_or((epoch, 0), |it| (it.quorum_epoch, sequence))
}

/// Whether the log that has committed a version, which has its name now, is sure to have seen the other end.
pub(super) fn has_replaced(present: &Manifest, other: &Manifest) -> bool {
    let mut contained = present.lineage.iter().flat_map(|it| &it.applied);
    let ((epoch, sequence), later) = (committed_at(other), committed_at(present));
    // Within one epoch of the quorum, the log has lost nothing.
    other.lineage.is_some() && epoch == later.0 && sequence < later.1
        || contained.any(|it| it.job == other.table.job)
}
