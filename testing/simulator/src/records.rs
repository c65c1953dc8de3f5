//! What a simulated worker keeps for a recovery: the text of each manifest, and the facts that it has witnessed.

use std::collections::BTreeMap;

use lazyjoin_manifest::Manifest;
use lazyjoin_model::{Fact, JobId};
use lazyjoin_protocol::session::ManifestPiece;

/// A real worker remembers the ends of 20,000 versions, which a busy cluster uses up in a day.
const DROPPED_MAX: usize = 3;

#[derive(Default)]
pub struct Records {
    /// Oldest first.
    pub facts: Vec<Fact>,
    /// Each that the disk has ever stored.
    texts: BTreeMap<JobId, Vec<u8>>,
    drafts: BTreeMap<JobId, Vec<u8>>,
    /// How often they have changed.
    pub revision: u64,
    /// Whether the disk has been emptied, or has gone back to a backup.
    pub were_lost: bool,
}

impl Records {
    pub fn witness(&mut self, facts: Vec<Fact>) {
        // A leader names the latest first.
        for fact in facts.into_iter().rev() {
            if !self.facts.contains(&fact) {
                self.facts.push(fact);
                self.revision += 1;
            }
        }
        let is_dropped = |it: &Fact| matches!(it, Fact::Dropped(_));
        let excess =
            self.facts.iter().filter(|it| is_dropped(it)).count().saturating_sub(DROPPED_MAX);
        self.facts.extract_if(.., |it| is_dropped(it)).take(excess).for_each(drop);
    }

    pub fn store(&mut self, job: JobId, ManifestPiece { index, is_last, text }: ManifestPiece) {
        let mut draft = self.drafts.remove(&job).filter(|_| index > 0).unwrap_or_default();
        draft.extend(text.unpack(usize::MAX).expect("a leader has packed it"));
        if is_last { &mut self.texts } else { &mut self.drafts }.insert(job, draft);
        self.revision += 1;
    }

    pub fn manifest(&self, job: JobId) -> Result<Manifest, String> {
        Manifest::decode(&self.texts[&job], Default::default()).map_err(|it| it.to_string())
    }
}
