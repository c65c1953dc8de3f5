//! The one estimator, which every link, uplink, disk and set of processors has an instance of.
//!
//! A resource with little to do looks slow whatever it could do. So its rate is lowered only while
//! it is the one being waited for. Each such round adds *evidence*, which is the part of the expected
//! work that the resource failed to do. A link at a tenth of its rate is so found in two rounds, and
//! one at 0.7 in five. Any other round clears the evidence, and can only raise the rate.
//!
//! ```text
//!                     enough evidence
//!   typical  ------------------------------------->  limited to what it carried
//!            <-------------------------------------     |  ^ raised in every round in
//!                  carries nearly the typical rate      +--+ which it has time to spare
//! ```

use super::MARGIN;

/// This is more than one round can give, so a single bad round is always ignored.
const EVIDENCE_NEEDED: f64 = 1.3;
/// A slow resource is given only what it is thought able to carry. So each round with time to spare
/// credits it with this much more, up to twice what it carries. Without that, forty sound links of
/// 260 machines kept a low rate to the end. Larger steps made splits go back and forth in `uneven`.
const RAISE: f64 = 1.12;
/// One that carries nothing gains this much speed in each round, until it gets enough work to be judged.
/// No speed is lower.
const DRIFT: f64 = 0.005;

/// Rates are in the resource's own unit of work, for each second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Estimate {
    /// The best rate since it was last full, and what it is credited with besides.
    pub rate: f64,
    /// The same without any credit.
    pub measured: f64,
    /// Whether that is known to be all that it can do, and is well short of typical.
    pub is_limited: bool,
    /// Each of these two is summed over the rounds since the last of another kind.
    evidence: f64,
    spare_rounds: u8,
}

/// What one round showed of a resource.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Load {
    /// It was waited for, and held the work back. The evidence is between 0 and 1.
    WaitedFor { evidence: f64 },
    /// It was in use all the time, but did as much as could be expected.
    Busy,
    /// It had time to spare.
    Spare,
}

impl Estimate {
    pub fn update(&mut self, load: Load, carried: f64, typical: f64) {
        (self.evidence, self.spare_rounds) = match load {
            Load::WaitedFor { evidence } => (self.evidence + evidence, 0),
            Load::Busy => (0.0, 0),
            Load::Spare => (0.0, self.spare_rounds.saturating_add(1)),
        };
        self.rate = if self.is_full() { carried } else { self.rate.max(carried) };
        self.measured = if self.is_full() { carried } else { self.measured.max(carried) };
        if self.is_limited && load == Load::Spare {
            let credited = carried * RAISE.powi(self.spare_rounds.into()).min(2.0);
            self.rate = credited.max(self.rate + typical * DRIFT);
        }
        self.is_limited = (self.is_limited || self.is_full()) && carried < typical * MARGIN;
    }

    /// Whether it was waited for in the last round.
    pub fn is_waited_for(&self) -> bool {
        self.evidence > 0.0
    }

    /// Whether it has been waited for so long that what it carries is taken to be its rate.
    pub fn is_full(&self) -> bool {
        self.evidence >= EVIDENCE_NEEDED
    }

    /// Its rate over the typical one. It is at most 1, and never 0.
    pub fn speed(&self, typical: f64) -> f64 {
        if self.is_limited { (self.rate / typical).clamp(DRIFT, 1.0) } else { 1.0 }
    }
}
