//! What part of the input each sender can serve.

use lazyjoin_model::{Extent, KIB, Sides};
use lazyjoin_protocol::session;

pub struct Sources {
    /// The first source of each split.
    firsts: Sides<Vec<Option<usize>>>,
    sourceless: usize,
    kib: Vec<u64>,
    kib_total: u64,
    input_kib: u64,
}

impl Sources {
    pub fn new(workers: usize) -> Sources {
        let (firsts, sourceless, kib_total, input_kib) = Default::default();
        Sources { firsts, sourceless, kib: vec![0; workers], kib_total, input_kib }
    }

    pub fn open(&mut self, extent: Extent, input_bytes: u64) {
        if self.input_kib == 0 {
            self.firsts = extent.splits.map(|&count| vec![None; count as usize]);
            self.sourceless = self.firsts.left.len() + self.firsts.right.len();
            self.input_kib = input_bytes / KIB;
        }
    }

    pub fn set(&mut self, changes: &[session::Sources]) {
        for session::Sources { split, workers, kib } in changes {
            let (kib, first) = (u64::from(*kib), workers.first().map(|worker| worker.0 as usize));
            match std::mem::replace(&mut self.firsts[split.side][split.index as usize], first) {
                Some(old) => {
                    (self.kib[old], self.kib_total) = (self.kib[old] - kib, self.kib_total - kib)
                }
                None => self.sourceless -= 1,
            }
            match first {
                Some(new) => {
                    (self.kib[new], self.kib_total) = (self.kib[new] + kib, self.kib_total + kib)
                }
                None => self.sourceless += 1,
            }
        }
    }

    pub fn part_of(&self, sender: usize) -> f32 {
        self.kib[sender] as f32 / self.input_kib.max(self.kib_total) as f32
    }

    pub fn are_complete(&self) -> bool {
        self.sourceless == 0
    }

    pub fn input_bytes(&self) -> f64 {
        (self.input_kib * KIB) as f64
    }
}
