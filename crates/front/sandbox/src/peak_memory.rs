//! The peak private memory of another process, which is what `--memory` bounds.
//!
//! Private memory is Linux's `RssAnon`: the resident pages that are not mapped from a file or shared.
//! The kernel keeps no peak of it, and samples would miss short spikes. It does keep `VmHWM`, the peak
//! of private and shared pages together. Code stays mapped once it has run, so between two looks the
//! private memory was at most the later `VmHWM` less the earlier shared pages.
//!
//! The highest of these bounds misses no spike. It is too high by at most the code that first ran
//! between two looks, so a late look can only raise it. `checker/peak_memory.py` is the same in Python.

use std::time::Duration;

use crate::process::figure;

pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct PeakMemory {
    peak_kib: u64,
    shared_kib: u64,
}

impl PeakMemory {
    /// Takes the text of `/proc/PID/status`, and returns the peak so far in bytes.
    pub fn look(&mut self, status: &str) -> u64 {
        let shared_kib = shared_kib(status);
        // The shared pages fall at an `exec`, or when the kernel reclaims them.
        let private_kib = figure(status, "VmHWM:").saturating_sub(self.shared_kib.min(shared_kib));
        (self.peak_kib, self.shared_kib) = (self.peak_kib.max(private_kib), shared_kib);
        self.peak_kib * 1024
    }
}

pub(crate) fn shared_kib(status: &str) -> u64 {
    figure(status, "RssFile:") + figure(status, "RssShmem:")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look is the peak of all resident pages, and the shared pages.
    fn peak_kib(looks: &[(u64, u64)]) -> u64 {
        let mut peak = PeakMemory::default();
        let status = |(all, shared)| format!("VmHWM: {all} kB\nRssFile: {shared} kB\n");
        looks.iter().map(|&it| peak.look(&status(it))).last().unwrap() / 1024
    }

    #[test]
    fn a_spike_between_two_looks_counts_and_code_does_not() {
        assert_eq!(peak_kib(&[(6, 5), (25, 20), (100, 20)]), 80);
    }

    #[test]
    fn code_that_runs_after_a_spike_does_not_hide_it() {
        assert_eq!(peak_kib(&[(6, 5), (25, 20), (100, 40), (100, 60)]), 80);
    }

    #[test]
    fn the_peak_outlasts_the_process() {
        assert_eq!(peak_kib(&[(6, 5), (50, 5), (0, 0)]), 45);
    }
}
