//! Copies a file off holders that can read it but write nothing, for a job that needs it recut.
//!
//! The copy has the file's present name, so the catalog credits it as it does a repair.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{FileStats, Redundancy, SegmentId, TableFile, WorkerId};

use super::recopying::Recopying;
use crate::cluster::views::{Director, Observer};

/// If so many workers have failed at one file, others would too.
const HOLDERS_MAX: usize = 6;

/// The files that are to get another holder.
pub(super) struct Stranded(BTreeMap<SegmentId, (FileStats, Vec<WorkerId>)>);

impl Stranded {
    /// Those of the files whose holders are all `unable`, or could not deliver what they wrote.
    pub fn among<'a>(
        files: impl Iterator<Item = &'a TableFile>,
        unable: &BTreeSet<WorkerId>,
        Observer { fleet, .. }: Observer,
    ) -> Stranded {
        let is_stranded = |it: &&TableFile| {
            it.holders.len() < HOLDERS_MAX
                && it.holders.iter().all(|it| unable.contains(it) || !fleet.delivers(*it))
                && it.holders.iter().any(|&it| fleet.delivers(it))
        };
        let stranded = files.take_while(|_| !unable.is_empty()).filter(is_stranded);
        let entry = |it: &TableFile| Some((it.location.segment()?, (it.stats, it.holders.clone())));
        Stranded(stranded.filter_map(entry).collect())
    }

    /// Has `rescues` make these copies, and no others.
    pub fn rescue(
        self,
        rescues: &mut Recopying,
        unable: &BTreeSet<WorkerId>,
        cluster: &mut Director,
    ) {
        let (copies, mut steps) = (&mut rescues.copies, Vec::new());
        for id in Vec::from_iter(copies.wanted().filter(|it| !self.0.contains_key(it))) {
            copies.end(id, None, &mut steps);
        }
        for (id, (stats, holders)) in self.0 {
            copies.want(id, stats, Redundancy::TwoWorkers, holders);
            copies.avoid(id, unable.iter().copied().collect());
        }
        rescues.review(steps, cluster);
    }
}
