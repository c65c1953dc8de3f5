//! When coordinators that are outside any era may found one, and on whose log.
//!
//! A confirmed commit was on the disks of a majority at a moment when its mark was already on the
//! workers. So any majority includes one of those seats. Either the same process still sits there,
//! and offers a log with the commit, or a later one does, and all that workers told it is recent
//! enough to show the mark. It is therefore enough that a majority each *stand behind* the best
//! log, from memory or on the workers' word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{Address, Mark};
use serde::{Deserialize, Serialize};

use super::{History, majority};

/// A stale log has a stale roster. This gives workers that it has never heard of time to object.
pub const LISTEN_MIN: Duration = Duration::from_secs(2);
/// How long a complete set of coordinators waits for workers before it trusts its disks.
pub const WITNESS_PATIENCE: Duration = Duration::from_secs(6);

/// The fewest workers that are sure to include one of any majority of the roster.
pub fn vouchers_needed(roster: usize) -> usize {
    roster.div_ceil(2)
}

/// What a coordinator outside any era brings to the founding of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The log on its disk, if there is one.
    pub history: Option<History>,
    /// The workers that this log knows of.
    pub roster: BTreeSet<Address>,
    /// Whether this process has caught up with a leader, and has not had to doubt its disk since.
    pub remembers: bool,
    /// What workers have told this process, over a time of `listened`.
    pub marks: BTreeMap<Address, Option<Mark>>,
    pub listened: Duration,
}

/// Which of the offers may found an era.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// This one, counted in the order given, on its own log.
    Founder(usize),
    /// Any, with a new cluster, if the operator asks: there is no trace of an earlier one.
    Blank,
    Blocked(Obstacle),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("too few coordinators are up")]
    TooFewCoordinators,
    #[error("worker {worker} has seen a newer state than any of these coordinators has")]
    Behind { worker: Address, mark: Mark },
    #[error(
        "a disk may be old, and neither all coordinators nor half of the workers say otherwise"
    )]
    Unvouched,
}

/// Judges the `offers` that stand, all at one moment, in a quorum of `seats`.
pub fn founder(seats: usize, offers: &[Offer]) -> Prospect {
    let logs =
        offers.iter().enumerate().filter_map(|(at, offer)| Some((at, offer.history.as_ref()?)));
    let best = logs.max_by_key(|(_, history)| history.end());
    if offers.len() < majority(seats) {
        return Prospect::Blocked(Obstacle::TooFewCoordinators);
    }
    if let Some((worker, mark)) =
        marks(offers).find(|(_, mark)| is_behind(best.map(|b| b.1), *mark))
    {
        return Prospect::Blocked(Obstacle::Behind { worker: worker.clone(), mark });
    }
    let Some((at, best)) = best else {
        let all_present = offers.len() == seats;
        return if all_present {
            Prospect::Blank
        } else {
            Prospect::Blocked(Obstacle::TooFewCoordinators)
        };
    };
    let behind_it =
        |offer: &&Offer| offer.recalls(best) || offer.hears_vouched(best, &offers[at].roster);
    let backed = offers.iter().filter(behind_it).count() >= majority(seats);
    if backed || (offers.len() == seats && is_undisputed(best, offers)) {
        Prospect::Founder(at)
    } else {
        Prospect::Blocked(Obstacle::Unvouched)
    }
}

impl Offer {
    fn recalls(&self, best: &History) -> bool {
        self.remembers && self.history.as_ref().is_some_and(|own| best.descends_from(own))
    }

    fn hears_vouched(&self, best: &History, roster: &BTreeSet<Address>) -> bool {
        let vouches =
            |worker: &&Address| self.marks.get(*worker).is_some_and(|&mark| holds(best, mark));
        self.listened >= LISTEN_MIN
            && roster.iter().filter(vouches).count() >= vouchers_needed(roster.len())
    }
}

/// With every disk present, the best one has whatever any of them has, unless there was a fork.
fn is_undisputed(best: &History, offers: &[Offer]) -> bool {
    offers.iter().filter(|offer| offer.listened >= WITNESS_PATIENCE).count()
        >= majority(offers.len())
        && offers.iter().flat_map(|offer| &offer.history).all(|other| best.descends_from(other))
        && marks(offers).all(|(_, mark)| mark.cluster != best.cluster || holds(best, Some(mark)))
}

fn marks(offers: &[Offer]) -> impl Iterator<Item = (&Address, Mark)> {
    offers
        .iter()
        .flat_map(|offer| &offer.marks)
        .filter_map(|(worker, mark)| Some((worker, (*mark)?)))
}

fn holds(log: &History, mark: Option<Mark>) -> bool {
    mark.is_none_or(|mark| mark.cluster == log.cluster && log.contains(mark.into()))
}

/// One worker's word is enough to stop a founding. A stray from another cluster counts only while
/// no log has been led, since then it may be this cluster that the logs have forgotten.
fn is_behind(log: Option<&History>, mark: Mark) -> bool {
    let led = log.and_then(|log| Some((log.cluster, log.end()?)));
    led.is_none_or(|(cluster, end)| cluster == mark.cluster && end < mark.into())
}
