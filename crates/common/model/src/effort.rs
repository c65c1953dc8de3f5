//! Tells work that is done again after a fault from work that goes in circles.

/// How many times over work may be repeated, and still count as progress.
const REPEATS_MAX: u64 = 3;

/// All attempts at one piece of work, each of which counts its bytes or steps from zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    furthest: u64,
    repeated: u64,
}

impl Effort {
    /// Notes that some attempt has got from one count to another, and returns whether that is progress.
    pub fn advance(&mut self, from: u64, to: u64) -> bool {
        let is_new = to > self.furthest;
        self.repeated += to.min(self.furthest).saturating_sub(from);
        self.furthest = self.furthest.max(to);
        to > from && (is_new || self.repeated <= REPEATS_MAX * self.furthest)
    }

    pub fn furthest(&self) -> u64 {
        self.furthest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_work_counts_only_so_often_and_new_work_always_does() {
        let mut effort = Effort::default();
        assert_eq!([(); 6].map(|()| effort.advance(0, 10)), [true, true, true, true, false, false]);
        assert!(effort.advance(10, 11));
        assert!(!effort.advance(11, 11));
    }
}
