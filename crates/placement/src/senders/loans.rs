//! Takes a small file off holders whose uplinks all crawl.
//!
//! A sender answers one pull for every claim of the job, however few rows it has. In a crowd those
//! answers outweigh a small file many times. So its holder *lends* it, once, to a healthy worker,
//! who then counts as one more holder. The borrowed copy is a stored file of the job that no
//! manifest names, and is deleted with the job's other orphans.

use lazyjoin_model::{CROWD_WORKERS_MIN, Location, SegmentId, SplitId, WorkerId};
use lazyjoin_protocol::client::{Direction, WorkerState};
use lazyjoin_protocol::session::Order;

use super::Senders;
use crate::plan::PULL_OVERHEAD_BYTES;
use crate::shares::CRAWLING;
use crate::{ByWorker, Shares, Step, View, cheapest};

const TRIES_MAX: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Loan {
    tries: u32,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Ended,
    Travelling {
        copy: SegmentId,
        lender: WorkerId,
        borrower: WorkerId,
    },
    Arrived {
        copy: SegmentId,
        borrower: WorkerId,
    },
}

impl Senders {
    /// For a job that has about so many `claims` in all. `name` gives each copy its id.
    pub fn lend(
        &mut self,
        claims: f64,
        mut name: impl FnMut() -> SegmentId,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let fleet = view.fleet;
        // A lender's heartbeats wait in the same long queue, so silence does not end a loan.
        let is_there = |worker| fleet.state(worker) != WorkerState::Down;
        self.end_loans(out, |stage| match stage {
            Stage::Travelling { lender, borrower, .. } => {
                !is_there(lender) || !fleet.is_live(borrower)
            }
            Stage::Arrived { borrower, .. } => !fleet.is_live(borrower),
            Stage::Ended => false,
        });
        let crawls = |worker| shares.speed(fleet, worker, Direction::Outbound) < CRAWLING;
        if shares.are_fixed()
            || fleet.live().count() < CROWD_WORKERS_MIN
            || !fleet.live().any(crawls)
        {
            return;
        }
        let mut busy_bytes = ByWorker::<f64>::default();
        for (&at, loan) in &self.loans {
            if let Stage::Travelling { lender, borrower, .. } = loan.stage {
                busy_bytes[lender] += self.splits[at].bytes;
                busy_bytes[borrower] += self.splits[at].bytes;
            }
        }
        for (at, state) in self.splits.iter().enumerate() {
            if !state.assignee.is_none_or(crawls) {
                continue;
            }
            let (file, loan) = (state.file(view), self.loans.get(&at).copied().unwrap_or_default());
            let holders = || state.holders(view).filter(|&holder| is_there(holder));
            let is_wanted = matches!(loan, Loan { stage: Stage::Ended, tries: ..TRIES_MAX })
                && (file.facts.bytes as f64) < claims * PULL_OVERHEAD_BYTES
                && state.split.part.count == 1
                && !matches!(file.location, Location::Object(_))
                && holders().next().is_some()
                && holders().all(crawls);
            if !is_wanted {
                continue;
            }
            let healthy = fleet.willing().filter(|&it| shares.speed_both_ways(fleet, it) >= 1.0);
            let borrower = cheapest(healthy, |&it| self.workers[it].load + busy_bytes[it]);
            let lender = cheapest(holders(), |&it| busy_bytes[it]);
            let Some((lender, borrower)) = lender.zip(borrower) else { return };
            busy_bytes[lender] += state.bytes;
            busy_bytes[borrower] += state.bytes;

            let (copy, source) = (name(), file.location.clone());
            tracing::info!(file = %source, %lender, %borrower, %copy, "a file is lent");
            let order = Order::Copy { segment: copy, facts: file.facts, from: lender, source };
            out.push(Step::Order(borrower, order));
            let stage = Stage::Travelling { copy, lender, borrower };
            self.loans.insert(at, Loan { tries: loan.tries + 1, stage });
        }
    }

    /// A worker has ended a copy, which may be a loan.
    pub fn copied(&mut self, worker: WorkerId, id: SegmentId, has_arrived: bool) {
        for (&at, loan) in &mut self.loans {
            if let Stage::Travelling { copy, borrower, .. } = loan.stage
                && (copy, borrower) == (id, worker)
            {
                loan.stage =
                    if has_arrived { Stage::Arrived { copy, borrower } } else { Stage::Ended };
                self.splits[at].readers.extend(has_arrived.then_some(borrower));
            }
        }
    }

    pub fn is_lending(&self, worker: WorkerId) -> bool {
        let lends = |loan: &Loan| matches!(loan.stage, Stage::Travelling { lender, .. } if lender == worker);
        self.loans.values().any(lends)
    }

    pub fn has_borrowed(&self, worker: WorkerId, split: SplitId) -> bool {
        self.borrowed(worker, self.position(split)).is_some()
    }

    /// Where the worker has the split's file, if it has borrowed it.
    pub(super) fn borrowed(&self, worker: WorkerId, at: usize) -> Option<Location> {
        match self.loans.get(&at)?.stage {
            Stage::Arrived { copy, borrower } if borrower == worker => Some(Location::Store(copy)),
            _ => None,
        }
    }

    /// Whether the split is to have no source, so that pulls leave its lender's uplink to the loan.
    pub(super) fn is_on_loan(&self, at: usize) -> bool {
        self.loans.get(&at).is_some_and(|loan| match loan.stage {
            Stage::Travelling { .. } => true,
            Stage::Arrived { borrower, .. } => {
                let state = &self.splits[at];
                state.assignee == Some(borrower) && !state.scanned_by.contains(&borrower)
            }
            Stage::Ended => false,
        })
    }

    /// The worker may have neither its orders nor its borrowed files.
    pub fn recall_loans(&mut self, worker: WorkerId, out: &mut Vec<Step>) {
        self.end_loans(out, |stage| match stage {
            Stage::Travelling { borrower, .. } | Stage::Arrived { borrower, .. } => {
                borrower == worker
            }
            Stage::Ended => false,
        });
    }

    fn end_loans(&mut self, out: &mut Vec<Step>, is_over: impl Fn(Stage) -> bool) {
        for (&at, loan) in self.loans.iter_mut().filter(|(_, loan)| is_over(loan.stage)) {
            if let Stage::Travelling { copy, borrower, .. } = std::mem::take(&mut loan.stage) {
                out.push(Step::Order(borrower, Order::AbandonCopy(copy)));
            }
            self.splits[at].readers.clear();
        }
    }
}
