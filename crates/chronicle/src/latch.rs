//! A yes or no that changes only once several looks in a row disagree with it.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Latch {
    pub is_on: bool,
    contrary_looks: u32,
}

impl Latch {
    pub fn new(is_on: bool) -> Latch {
        Latch { is_on, contrary_looks: 0 }
    }

    /// Returns the new state, if it has changed.
    pub fn see(&mut self, seems_on: bool, looks_needed: u32) -> Option<bool> {
        self.contrary_looks = if seems_on == self.is_on { 0 } else { self.contrary_looks + 1 };
        (self.contrary_looks >= looks_needed).then(|| {
            *self = Latch::new(seems_on);
            seems_on
        })
    }
}
