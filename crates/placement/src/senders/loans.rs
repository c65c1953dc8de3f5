//! Takes a small file off holders whose uplinks all crawl.
//!
//! A sender answers one pull for every claim of the job, however few rows it has. In a crowd those
//! answers outweigh a small file many times. So its holders *lend* it, once, to a healthy worker,
//! who then counts as one more holder. The borrowed copy is a stored file of the job that no
//! manifest names, and is deleted with the job's other orphans.

use lazyjoin_model::{
    CROWD_WORKERS_MIN, Direction, Location, SegmentId, SplitId, WorkerId, WorkerState,
};
use lazyjoin_protocol::session::Order;

use super::{Senders, SplitState};
use crate::plan::PULL_OVERHEAD_BYTES;
use crate::shares::CRAWLING;
use crate::{ByWorker, Shares, Step, View};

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
        borrower: WorkerId,
    },
    Arrived {
        copy: SegmentId,
        borrower: WorkerId,
    },
}

impl Stage {
    fn borrower(self) -> Option<WorkerId> {
        match self {
            Stage::Travelling { borrower, .. } | Stage::Arrived { borrower, .. } => Some(borrower),
            Stage::Ended => None,
        }
    }
}

impl Senders {
    /// For a job that has about so many `claims` in all, and this part of them `left` to fetch.
    /// `name` gives each copy its id.
    pub fn lend(
        &mut self,
        (claims, left): (f64, f64),
        mut name: impl FnMut() -> SegmentId,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let fleet = view.fleet;
        // A lender's heartbeats wait in the same long queue, so silence does not end a loan.
        let is_there = |worker| fleet.state(worker) != WorkerState::Down;
        let crawls = |worker| shares.speed(fleet, worker, Direction::Outbound) < CRAWLING;
        self.end_loans(out, |stage, state| match stage {
            Stage::Travelling { borrower, .. } => {
                !state.holders(view).any(is_there) || !fleet.is_live(borrower) || crawls(borrower)
            }
            Stage::Arrived { borrower, .. } => !fleet.is_live(borrower),
            Stage::Ended => false,
        });
        if shares.are_fixed()
            || fleet.live().count() < CROWD_WORKERS_MIN
            || !fleet.live().any(crawls)
        {
            return;
        }
        let mut borrowed = ByWorker::<u32>::default();
        for borrower in self.loans.values().filter_map(|loan| loan.stage.borrower()) {
            borrowed[borrower] += 1;
        }
        for (at, state) in self.splits.iter().enumerate() {
            if !state.assignee.is_none_or(crawls) {
                continue;
            }
            let (file, loan) = (state.file(view), self.loans.get(&at).copied().unwrap_or_default());
            let holders = || state.holders(view).filter(|&holder| is_there(holder));
            let file_bytes = file.facts.bytes as f64;
            // A choked link that a crowd asks for rows delivers almost none, however few are left.
            let is_worth_it = file_bytes < left * (claims * PULL_OVERHEAD_BYTES + file_bytes)
                || (left > 0.0 && holders().all(|it| fleet.links().is_choked(it)));
            let is_wanted = matches!(loan, Loan { stage: Stage::Ended, tries: ..TRIES_MAX })
                && is_worth_it
                && state.split.part.count == 1
                && !matches!(file.location, Location::Object(_))
                && holders().next().is_some()
                && holders().all(crawls);
            if !is_wanted {
                continue;
            }
            let healthy = fleet.willing().filter(|&it| shares.speed_both_ways(fleet, it) >= 1.0);
            // Every claim will soon ask a borrower at once, so each takes one file. And a worker with
            // little to send may be slow too, and not yet known for it.
            let borrower = healthy.min_by_key(|&it| {
                let load = self.workers[it].load as u64;
                (!fleet.links().is_proven(it), borrowed[it], load)
            });
            let Some(borrower) = borrower else { return };
            borrowed[borrower] += 1;

            let (copy, source, lenders) = (name(), file.location.clone(), holders().collect());
            tracing::info!(file = %source, ?lenders, %borrower, %copy, "a file is lent");
            let order = Order::Borrow { copy, facts: file.facts, lenders, source };
            out.push(Step::Order(borrower, order));
            let stage = Stage::Travelling { copy, borrower };
            self.loans.insert(at, Loan { tries: loan.tries + 1, stage });
        }
    }

    /// A worker has ended a copy, which may be a loan.
    pub fn copied(&mut self, worker: WorkerId, id: SegmentId, has_arrived: bool) {
        for (&at, loan) in &mut self.loans {
            if let Stage::Travelling { copy, borrower } = loan.stage
                && (copy, borrower) == (id, worker)
            {
                loan.stage =
                    if has_arrived { Stage::Arrived { copy, borrower } } else { Stage::Ended };
                self.splits[at].readers.extend(has_arrived.then_some(borrower));
            }
        }
    }

    pub fn is_lending(&self, worker: WorkerId, view: View) -> bool {
        let travelling =
            self.loans.iter().filter(|(_, it)| matches!(it.stage, Stage::Travelling { .. }));
        travelling.flat_map(|(&at, _)| self.splits[at].holders(view)).any(|it| it == worker)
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
        self.end_loans(out, |stage, _| stage.borrower() == Some(worker));
    }

    fn end_loans(&mut self, out: &mut Vec<Step>, is_over: impl Fn(Stage, &SplitState) -> bool) {
        for (&at, loan) in &mut self.loans {
            if !is_over(loan.stage, &self.splits[at]) {
                continue;
            }
            if let Stage::Travelling { copy, borrower } = std::mem::take(&mut loan.stage) {
                out.push(Step::Order(borrower, Order::AbandonCopy(copy)));
            }
            self.splits[at].readers.clear();
        }
    }
}
