//! What sets a month apart from the ordinary one: how many days its tables hold, and its untidy nights.

use super::lives::{DAYS, Day, HOT_NIGHT};

#[derive(Clone, Debug, clap::Args)]
pub struct History {
    /// How many days the tables hold. With 1000, a thousandth of the rows is new each night.
    #[arg(long, default_value_t = DAYS, value_parser = clap::value_parser!(i64).range(DAYS..=10_000))]
    pub days: Day,
    /// Make every other night untidy, from the second on, in each of these ways in turn [default with no list: all of them].
    #[arg(long, num_args = 0..=1, require_equals = true, value_delimiter = ',', default_missing_value = ALL_UNTIDY)]
    pub untidy: Vec<Untidy>,
}

const ALL_UNTIDY: &str =
    "compaction,depot,backfill,erasure,replaced-worker,recompression,added-worker";

/// What has happened in the day before a night, besides its ordinary changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Untidy {
    /// A fifth of the days have their scans merged into one new file each, in another order.
    Compaction,
    /// The scans of one week are delivered again in new files, in another order, with 2% that had been missing.
    Backfill,
    /// One parcel in 2,000 is erased, and every file of the scans is written again without its rows.
    Erasure,
    /// Every file of the scans is written again at another level of compression.
    Recompression,
    /// One of the 600 depots moves to another region.
    Depot,
    /// A worker is replaced by one with an empty disk. The tables are those of an ordinary night.
    ReplacedWorker,
    /// One more worker starts. The tables are those of an ordinary night.
    AddedWorker,
}

impl History {
    pub fn untidy_on(&self, night: Day) -> Option<Untidy> {
        let is_due = night % 2 == 0 && (2..HOT_NIGHT).contains(&night);
        is_due.then(|| self.untidy.iter().copied().cycle().nth(night as usize / 2 - 1))?
    }

    /// The nights up to `last` that are untidy in this way.
    pub fn nights_with(&self, untidy: Untidy, last: Day) -> impl Iterator<Item = Day> {
        (0..=last).filter(move |&night| self.untidy_on(night) == Some(untidy))
    }
}

impl Default for History {
    fn default() -> Self {
        Self { days: DAYS, untidy: Vec::new() }
    }
}
