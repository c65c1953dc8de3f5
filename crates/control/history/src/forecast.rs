//! Estimates how long a join still needs.
//!
//! The scheduler knows the bytes that are left and what the links can carry, so its estimate holds
//! if nothing else slows the join. The recent rate of progress shows whether something does, and
//! the longer of the two estimates is used.

use std::time::Duration;

use crate::Column;

/// The rate of progress is taken over this last part of the join so far.
const RECENT_PART: f64 = 0.25;
const RECENT_MILLIS_MIN: u64 = 2000;
/// Until this much is done, the links are still filling, and the rate of progress is not used.
const STEADY_PER_MILLION: u32 = 100_000;
/// Until this much is done, or [`BEGUN_MILLIS`] have passed, there is no forecast at all.
const BEGUN_PER_MILLION: u32 = 30_000;
const BEGUN_MILLIS: u64 = 300_000;

/// `earlier` are the columns so far, and `by_links` is the scheduler's estimate. Returns `None`
/// while it is too early to tell.
pub(crate) fn time_left(
    earlier: &[Column],
    now: &Column,
    by_links: Option<Duration>,
) -> Option<Duration> {
    let has_begun =
        now.done_per_million >= BEGUN_PER_MILLION || worked_millis(earlier, now) >= BEGUN_MILLIS;
    has_begun.then_some(by_links?.max(by_recent_progress(earlier, now).unwrap_or_default()))
}

/// Leaves out the time for which the join waited to begin.
fn worked_millis(earlier: &[Column], now: &Column) -> u64 {
    let first = earlier.iter().find(|column| column.seen_millis > 0).unwrap_or(now);
    now.at_millis.saturating_sub(first.at_millis.saturating_sub(first.seen_millis))
}

fn by_recent_progress(earlier: &[Column], now: &Column) -> Option<Duration> {
    let span = RECENT_MILLIS_MIN.max((worked_millis(earlier, now) as f64 * RECENT_PART) as u64);
    let seen = || earlier.iter().filter(|column| column.seen_millis > 0);
    let from = seen().rfind(|column| column.at_millis + span <= now.at_millis)?.at_millis;
    // Work that is lost sets the join back once, and says nothing of its rate of progress.
    let recent = Vec::from_iter(seen().filter(|column| column.at_millis >= from).chain([now]));
    let steps = recent.windows(2).filter_map(|two| {
        let gain = two[1].done_per_million.checked_sub(two[0].done_per_million)?;
        Some((u64::from(gain), two[1].at_millis.saturating_sub(two[0].at_millis)))
    });
    let (gain, millis) = steps.fold((0, 0), |sum, step| (sum.0 + step.0, sum.1 + step.1));
    let left = u64::from(1_000_000 - now.done_per_million);
    let is_steady = recent[0].done_per_million >= STEADY_PER_MILLION;
    is_steady.then(|| (left * millis).checked_div(gain).map(Duration::from_millis))?
}
