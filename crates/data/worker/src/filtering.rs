//! Decides whether a task should fetch the small side first, and then pull the big side through a
//! Bloom filter of it.
//!
//! That saves sending the rows that match nothing. It costs a filter in every pull, and a wait for the
//! small side. So one task tries it, and the share of rows that its filter drops decides for the others.

/// If a smaller share of the big side's rows is dropped, the wait and the decoding are not worth it.
const DROPPED_PART_MIN: f64 = 0.3;
/// The bytes saved must be this many times those of the filters.
const GAIN_MIN: f64 = 2.0;
/// This many rows tell the share that is dropped to within a few hundredths.
const SAMPLE_ROWS_MIN: u64 = 200;
/// Senders may have different rows, so a trial goes on for so many pulls whatever the first ones show.
const TRIAL_PULLS: u64 = 20;

/// What this worker has seen of the filters of one job.
#[derive(Debug, Default)]
pub struct FilterStats {
    pulls: u64,
    dropped_rows: u64,
    kept_rows: u64,
    /// The size of the latest filter, over the size of its task.
    filter_part: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Unknown,
    Pays,
    DoesNotPay,
}

impl FilterStats {
    pub fn note_filter(&mut self, filter_bytes: u64, task_bytes: u64) {
        self.filter_part = filter_bytes as f64 / task_bytes.max(1) as f64;
    }

    pub fn note_pull(&mut self, dropped_rows: u64, kept_rows: u64) {
        self.pulls += 1;
        self.dropped_rows += dropped_rows;
        self.kept_rows += kept_rows;
    }

    /// Whether a filter that has been built should go with one more pull. To send it to hundreds of
    /// senders can take more bytes than its whole task has.
    pub fn is_worth_sending(&self, senders: usize) -> bool {
        self.pulls < TRIAL_PULLS || self.verdict(senders) != Verdict::DoesNotPay
    }

    /// For tasks that pull from so many other workers.
    pub fn verdict(&self, senders: usize) -> Verdict {
        let rows = self.dropped_rows + self.kept_rows;
        let is_known = rows >= SAMPLE_ROWS_MIN;
        let dropped_part = if is_known { self.dropped_rows as f64 / rows as f64 } else { 1.0 };
        let dropped_part_min = DROPPED_PART_MIN.max(GAIN_MIN * self.filter_part * senders as f64);
        match senders > 0 && dropped_part >= dropped_part_min {
            false => Verdict::DoesNotPay,
            true if is_known => Verdict::Pays,
            true => Verdict::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(dropped_rows: u64, kept_rows: u64) -> FilterStats {
        let mut stats = FilterStats::default();
        stats.note_filter(2_000, 1_000_000);
        stats.note_pull(dropped_rows, kept_rows);
        stats
    }

    #[test]
    fn a_filter_that_does_not_pay_goes_to_only_a_few_of_many_senders() {
        let pulls_with_filter = |dropped_rows, kept_rows| {
            let mut stats = after(dropped_rows, kept_rows);
            while stats.pulls < 200 && stats.is_worth_sending(200) {
                stats.note_pull(dropped_rows, kept_rows);
            }
            stats.pulls
        };
        assert_eq!([pulls_with_filter(20, 980), pulls_with_filter(970, 30)], [TRIAL_PULLS, 200]);
    }

    #[test]
    fn it_pays_only_when_enough_is_dropped_to_cover_every_senders_filter() {
        assert_eq!(after(9, 1).verdict(20), Verdict::Unknown);
        assert_eq!(after(970, 30).verdict(20), Verdict::Pays);
        assert_eq!(after(20, 980).verdict(20), Verdict::DoesNotPay);
        assert_eq!(after(970, 30).verdict(400), Verdict::DoesNotPay);
        assert_eq!(after(0, 0).verdict(400), Verdict::DoesNotPay);
        assert_eq!(after(970, 30).verdict(0), Verdict::DoesNotPay);
    }
}
