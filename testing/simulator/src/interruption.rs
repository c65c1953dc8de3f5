//! Stops every node after one entry of the log, for each entry in turn. Each step of a load, an attach, a
//! join, a drop or a retirement is such an entry, and its client asks again once the cluster is back.

use std::time::Duration;

use crate::env::{Milestone, Trigger};
use crate::fault::FaultKind::{Drain, NewWorker, PowerLossEverywhere};
use crate::fault::InjectedFault;
use crate::scenario::Scenario;
use crate::{Report, simulate};

/// Runs the seed's scenario once for each entry, with no other fault. Yields the entry's index too.
pub fn run_interrupted(seed: u64) -> impl Iterator<Item = (u64, Report)> {
    let run = move |index| {
        let mut scenario = Scenario::draw(seed);
        scenario.faults.retain(|it| matches!(it.kind, Drain | NewWorker));
        scenario.faults.push(InjectedFault {
            kind: PowerLossEverywhere,
            host: 0,
            other: 0,
            trigger: Trigger { after: Milestone::Logged(index), delay: Duration::ZERO },
            lasts: Some(Duration::from_secs(2)),
        });
        (index, simulate(scenario, false))
    };
    (1..).map(run).take_while(|(_, report)| {
        report.counts.keys().any(|what| what.ends_with("PowerLossEverywhere"))
    })
}
