//! Whether a claim should fetch the small side first, and pull the big side through a filter of it.
//!
//! That saves the rows that match nothing, and costs a filter in every pull and a wait for the small
//! side. So one claim is a *trial*, and what its filter drops decides for the others.

/// Of the big side's rows. If fewer are dropped, the wait and the decoding are not worth it.
const DROPPED_PART_MIN: f64 = 0.3;
/// The bytes saved must be this many times those of the filters.
const GAIN_MIN: f64 = 2.0;
/// So many rows tell the part dropped to within a few hundredths.
const TELLING_ROWS: u64 = 200;

/// What one worker has learnt of one job.
#[derive(Debug, Default)]
pub struct Filtering {
    dropped_rows: u64,
    kept_rows: u64,
    /// Of the latest filter, for each byte of its claim.
    filter_part: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Unknown,
    Pays,
    Futile,
}

impl Filtering {
    pub fn note_filter(&mut self, filter_bytes: u64, claim_bytes: u64) {
        self.filter_part = filter_bytes as f64 / claim_bytes.max(1) as f64;
    }

    pub fn note_pull(&mut self, dropped_rows: u64, kept_rows: u64) {
        self.dropped_rows += dropped_rows;
        self.kept_rows += kept_rows;
    }

    /// For claims that pull from so many other workers.
    pub fn verdict(&self, senders: usize) -> Verdict {
        let rows = self.dropped_rows + self.kept_rows;
        let is_known = rows >= TELLING_ROWS;
        let dropped_part = if is_known { self.dropped_rows as f64 / rows as f64 } else { 1.0 };
        let bar = DROPPED_PART_MIN.max(GAIN_MIN * self.filter_part * senders as f64);
        match senders > 0 && dropped_part >= bar {
            false => Verdict::Futile,
            true if is_known => Verdict::Pays,
            true => Verdict::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(dropped_rows: u64, kept_rows: u64) -> Filtering {
        let mut filtering = Filtering::default();
        filtering.note_filter(2_000, 1_000_000);
        filtering.note_pull(dropped_rows, kept_rows);
        filtering
    }

    #[test]
    fn it_pays_only_when_enough_is_dropped_to_cover_every_senders_filter() {
        assert_eq!(after(9, 1).verdict(20), Verdict::Unknown);
        assert_eq!(after(970, 30).verdict(20), Verdict::Pays);
        assert_eq!(after(20, 980).verdict(20), Verdict::Futile);
        assert_eq!(after(970, 30).verdict(400), Verdict::Futile);
        assert_eq!(after(0, 0).verdict(400), Verdict::Futile);
        assert_eq!(after(970, 30).verdict(0), Verdict::Futile);
    }
}
