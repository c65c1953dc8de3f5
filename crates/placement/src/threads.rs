//! Tells a scan or a join that hangs from one that is merely long, by the steps that it reports.

use std::time::Duration;

use lazyjoin_protocol::session::Computation;

/// A step is milliseconds of work, but may have to wait for the disk.
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// What one worker's threads are doing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Threads(Vec<Thread>);

#[derive(Clone, Copy, Debug)]
struct Thread {
    work: (Computation, u64),
    /// Measured by the worker, so that its silence does not count.
    still_for: Duration,
}

impl Threads {
    pub fn hear(&mut self, computing: &[(Computation, u64)], interval: Duration) {
        let thread = |&work: &(Computation, u64)| {
            let before = self.0.iter().find(|thread| thread.work == work);
            Thread { work, still_for: before.map_or(Duration::ZERO, |it| it.still_for + interval) }
        };
        self.0 = computing.iter().map(thread).collect();
    }

    pub fn advance(&self) -> bool {
        self.0.len() > self.hung().count()
    }

    pub fn hung(&self) -> impl Iterator<Item = Computation> {
        self.0.iter().filter(|thread| thread.still_for > HUNG_AFTER).map(|thread| thread.work.0)
    }
}
