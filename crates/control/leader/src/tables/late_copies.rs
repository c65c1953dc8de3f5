//! Finds the copies that a slow disk would read back later than the rest of their job ends.
//!
//! Those are copied from their other holders, while the slow disk reads on. It takes the files from the
//! highest name down, and copies are made from the lowest up, so each file is secured by whichever of
//! the two reaches it first. A wrong verdict therefore costs only some copies.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Direction, Redundancy, SegmentId, WorkerId};

use crate::cluster::read_back::{Stored, first_bytes, total_bytes};
use crate::cluster::views::Observer;

/// Copying a file and reading the new copy takes about this long, however small it is.
const GAIN_MIN_SECONDS: f64 = 1.0;

/// Each holder's files, from the highest name down.
pub(crate) type Held = BTreeMap<WorkerId, Vec<Stored>>;

/// A copy stays late until it is read or its disk recovers, so that no copying is begun and dropped in turn.
#[derive(Default)]
pub(crate) struct LateCopies(pub BTreeSet<(WorkerId, SegmentId)>);

/// Whether a slow disk holds up other work, so that it should read nothing ahead of the commit.
pub(crate) fn is_needed_otherwise(holder: WorkerId, cluster: Observer) -> bool {
    cluster.outbox.read_back.is_slow(holder) && cluster.fleet.is_held_up_by_disk(holder)
}

impl LateCopies {
    pub fn contains(&self, holder: WorkerId, segment: SegmentId) -> bool {
        self.0.contains(&(holder, segment))
    }

    /// `unread` is what the holders have yet to read, and the job may have other work for `seconds_left`.
    pub fn review(
        &mut self,
        unread: &Held,
        has_source: impl Fn(SegmentId, &dyn Fn(WorkerId) -> bool) -> bool,
        rule: Redundancy,
        seconds_left: Option<f64>,
        cluster: Observer,
    ) {
        let (fleet, read_back) = (cluster.fleet, &cluster.outbox.read_back);
        let earlier = std::mem::take(&mut self.0);
        let sound = fleet.live().filter(|&it| !read_back.is_slow(it));
        if !cluster.catalog().roster().spreads(rule, sound) {
            return;
        }
        let seconds = |(&holder, files): (&WorkerId, &Vec<Stored>)| {
            read_back.rate(holder).map_or(0.0, |rate| total_bytes(files) as f64 / rate)
        };
        let others = unread.iter().filter(|(holder, _)| !read_back.is_slow(**holder));
        let end_seconds = others.map(seconds).fold(seconds_left.unwrap_or(0.0), f64::max);

        for (&holder, files) in unread.iter().filter(|(holder, _)| read_back.is_slow(**holder)) {
            let rate = read_back.rate(holder).unwrap_or_default();
            let is_spared = seconds_left.is_some() && is_needed_otherwise(holder, cluster);
            let end_seconds = if is_spared { 0.0 } else { end_seconds };
            let in_time = match seconds((&holder, files)) > end_seconds + GAIN_MIN_SECONDS {
                true => first_bytes(files.iter().copied(), (rate * end_seconds) as u64).len(),
                false => files.len(),
            };
            let is_slower = |other| {
                let link_rate = fleet.measured_rate(other, Direction::Outbound);
                fleet.is_slow(other, Direction::Outbound)
                    && link_rate.is_some_and(|it| (it as f64) < rate)
            };
            for (at, &(segment, _)) in files.iter().enumerate() {
                // Of two slow disks, one must keep the file, or nothing could be copied. And a link that
                // is slower than the disk gains nothing.
                let can_send = |other| {
                    other != holder
                        && fleet.delivers(other)
                        && !self.contains(other, segment)
                        && !is_slower(other)
                };
                if (at >= in_time || earlier.contains(&(holder, segment)))
                    && has_source(segment, &can_send)
                {
                    self.0.insert((holder, segment));
                }
            }
        }
    }
}
