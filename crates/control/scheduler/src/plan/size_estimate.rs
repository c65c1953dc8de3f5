//! How much of each table a join with a predicate or a selection will ship.
//!
//! To take a side for smaller than it is can do harm, such as sending all of it to every worker. So
//! the splits that nobody has looked at are assumed to keep somewhat more than those estimated.

use lazyjoin_model::{Estimate, Side, WorkerId};
use lazyjoin_protocol::session::Scan;

use super::Draft;
use super::popular::SAMPLES_MAX;

impl Draft<'_> {
    /// Leaves out the files in which no row can pass the side's predicate. `ruled_out` says so
    /// for the table's first files, in their order.
    pub fn rule_out(&mut self, side: Side, ruled_out: &[bool]) {
        let all = &self.tables[side].files;
        self.files[side].retain(|&file| ruled_out.get(file as usize) != Some(&true));
        self.estimates[side] =
            Estimate::whole(self.files[side].iter().map(|&it| &all[it as usize]));
    }

    /// Splits from all over the side, each with a worker who can read it.
    pub fn size_estimates_wanted(&self, side: Side) -> Vec<(WorkerId, Scan)> {
        let mut splits = self.some_splits(side);
        let owners = self.share_out(side, &mut splits);
        let owned = owners.iter().flat_map(|&(owner, own)| own.iter().map(move |at| (owner, at)));
        let chosen = owned.step_by(splits.len().div_ceil(SAMPLES_MAX).max(1));
        chosen.map(|(owner, index)| (owner, self.scan(side, index, &splits))).collect()
    }

    /// Takes the side's files to ship the same share of their rows and columns as in that estimate.
    pub fn assume(&mut self, side: Side, like: Estimate) {
        let own = &mut self.estimates[side];
        own.rows = (own.stored_rows as f64 * like.row_part()).round() as u64;
        own.column_bytes = (own.stored_bytes as f64 * like.column_part()).round() as u64;
    }

    pub fn note_size_estimates(&mut self, side: Side, size_estimates: &[Estimate]) {
        self.estimates[side] = extrapolate(self.estimates[side], size_estimates);
    }
}

fn extrapolate(whole: Estimate, size_estimates: &[Estimate]) -> Estimate {
    let sum =
        |field: fn(&Estimate) -> u64| size_estimates.iter().map(field).fold(0, u64::saturating_add);
    let seen = Estimate {
        stored_rows: sum(|it| it.stored_rows),
        stored_bytes: sum(|it| it.stored_bytes),
        rows: sum(|it| it.rows),
        column_bytes: sum(|it| it.column_bytes),
    };
    // As if one more split had been estimated, and had kept every row.
    let count = size_estimates.len() as f64;
    let unseen_part = (count * seen.row_part() + 1.0) / (count + 1.0);
    let unseen_rows = whole.stored_rows.saturating_sub(seen.stored_rows) as f64 * unseen_part;
    Estimate {
        rows: seen.rows.saturating_add(unseen_rows.round() as u64).min(whole.stored_rows),
        column_bytes: (whole.stored_bytes as f64 * seen.column_part()) as u64,
        ..whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_side_is_taken_for_empty_only_if_all_of_it_was_seen() {
        let split = Estimate { stored_rows: 100, stored_bytes: 1000, rows: 0, column_bytes: 250 };
        let whole =
            Estimate { stored_rows: 900, stored_bytes: 9000, rows: 900, column_bytes: 9000 };
        let after = |size_estimates| extrapolate(whole, &vec![split; size_estimates]);
        assert_eq!(after(0), whole);
        assert_eq!(after(3), Estimate { rows: 150, column_bytes: 2250, ..whole });
        assert_eq!(after(9).bytes(), 0);
    }
}
