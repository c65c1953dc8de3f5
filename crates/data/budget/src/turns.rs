//! Threads, pulls and copies are given out first come, first served, so one job can wait for a long
//! time behind another. Heartbeats name such jobs, or the leader would fail them as stalled.

use std::collections::BTreeSet;

use lazyjoin_model::JobId;

/// The jobs that wait for a resource while another job is using it. `turns` has an item for each piece
/// of work that wants the resource: its job, and whether it has the resource now.
pub fn queued(turns: impl Iterator<Item = (JobId, bool)>) -> Vec<JobId> {
    let (mut served, mut waiting) = (BTreeSet::new(), BTreeSet::new());
    for (job, is_served) in turns {
        if is_served { &mut served } else { &mut waiting }.insert(job);
    }
    waiting.into_iter().filter(|job| served.iter().any(|other| other != job)).collect()
}

/// The same for threads, of which `busy` are in use. Those that no scan or join has are reading for
/// an attach, a plan or a compaction, and every join that wants a thread waits behind them.
pub fn queued_for_threads(turns: Vec<(JobId, bool)>, busy: usize) -> Vec<JobId> {
    if busy <= turns.iter().filter(|(_, is_served)| *is_served).count() {
        return queued(turns.into_iter());
    }
    let waiting = turns.into_iter().filter(|(_, is_served)| !is_served).map(|(job, _)| job);
    BTreeSet::from_iter(waiting).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_queued_only_behind_another() {
        let (first, second) = (JobId(1), JobId(2));
        assert_eq!(queued([(first, true), (first, false), (second, false)].into_iter()), [second]);
        assert_eq!(queued([(first, false), (second, false)].into_iter()), []);
    }

    #[test]
    fn a_job_is_queued_behind_threads_that_work_for_no_join() {
        let turns = || vec![(JobId(1), true), (JobId(1), false)];
        assert_eq!(queued_for_threads(turns(), 1), []);
        assert_eq!(queued_for_threads(turns(), 2), [JobId(1)]);
    }
}
