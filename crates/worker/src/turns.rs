//! Threads, pulls and copies are given out in the order of asking, so one job can wait long behind
//! another. The leader is told, or it would take that job to be stuck.

use std::collections::BTreeSet;

use lazyjoin_model::JobId;

/// The jobs that wait while another is served. `turns` has the job of each piece of work that wants
/// one resource, and whether it has it.
pub fn queued(turns: impl Iterator<Item = (JobId, bool)>) -> Vec<JobId> {
    let (mut served, mut waiting) = (BTreeSet::new(), BTreeSet::new());
    for (job, is_served) in turns {
        if is_served { &mut served } else { &mut waiting }.insert(job);
    }
    waiting.into_iter().filter(|job| served.iter().any(|other| other != job)).collect()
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
}
