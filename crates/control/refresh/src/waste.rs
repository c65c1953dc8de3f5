//! Chooses the parts of a result to join again only because struck rows and small files have made them
//! larger than they need be.

use lazyjoin_model::Files;

use crate::Base;

/// How much larger than a fresh one the result with its index may be expected to end. The aim is 0.25,
/// and the rest allows for changed keys that have more rows than most.
const WASTE_MAX: f64 = 0.21;
/// An index that is larger than this, beside the result, is no reason to compact the result.
const INDEX_COUNTED_MAX: f64 = 0.1;
/// One refresh joins no more of the big table for this reason.
const COST_MAX: f64 = 0.35;

/// A group, or the lone rows.
pub(crate) struct Candidate<'a> {
    pub files: &'a Files,
    /// What joining it again costs, as a share of a full join.
    pub cost: f64,
}

/// For each candidate, oldest first, whether to join it again. The refresh is about to strike and write
/// anew the share `struck` of their rows, and they hold the share `kept` of the big table.
pub(crate) fn choose(candidates: &[Candidate], struck: f64, kept: f64, base: &Base) -> Vec<bool> {
    let sizes = Vec::from_iter(candidates.iter().map(|it| Size::of(it.files, struck, base)));
    let needed = sizes.iter().map(|it| it.needed).sum::<f64>() / kept;
    let hidden = base.table.hidden.iter().map(|file| file.stats.bytes as f64).sum::<f64>();
    let wasted = sizes.iter().map(|it| it.wasted).sum::<f64>();
    let mut excess = wasted + hidden.min(INDEX_COUNTED_MAX * needed) - WASTE_MAX * needed;

    // The oldest groups are the likeliest to expire before their compaction has paid.
    let youth = |at: usize| (at + 1 + candidates.len() / 4) as f64;
    let gain = |at: usize| sizes[at].wasted / candidates[at].cost * youth(at);
    let mut order = Vec::from_iter((0..candidates.len()).filter(|&at| sizes[at].wasted > 0.0));
    order.sort_by(|&a, &b| gain(b).total_cmp(&gain(a)));

    let (mut chosen, mut cost) = (vec![false; candidates.len()], 0.0);
    for at in order {
        if excess > 0.0 && cost < COST_MAX {
            chosen[at] = true;
            excess -= sizes[at].wasted;
            cost += candidates[at].cost;
        }
    }
    chosen
}

/// In bytes.
struct Size {
    needed: f64,
    wasted: f64,
}

impl Size {
    fn of(files: &Files, struck: f64, base: &Base) -> Size {
        let (rows, bytes) = files.largest_batch;
        let needed = files.live.rows as f64 * bytes as f64 / rows.max(1) as f64;
        let stored = files.files.iter().filter_map(|it| base.file(&it.file));
        let stored = stored.map(|file| file.stats.bytes).sum::<u64>() as f64;
        Size { needed, wasted: (stored - needed).max(0.0) + struck * needed }
    }
}
