//! Chooses the joins to close when the workers have no memory to open a more urgent one beside them.
//!
//! A *displaced* join keeps its ledger and loses its runs. It waits again, in its old place.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lazyjoin_model::JobId;

use super::heavy;
use super::precedence::JOINS_MAX;
use super::sharing::contender;
use crate::cluster::views::Observer;

/// A join that has been displaced this often stays, so that it never starves.
const TIMES_MAX: u32 = 2;

/// How often each join has been displaced.
#[derive(Default)]
pub(super) struct Displacing(BTreeMap<JobId, u32>);

impl Displacing {
    /// Those of the `open` joins whose memory `job` needs, and may take.
    pub fn choose(&self, job: JobId, open: &[JobId], cluster: Observer) -> Vec<JobId> {
        let with_memory = |job| match heavy::is_light(job, cluster) {
            true => None,
            false => Some((job, contender(job, cluster)?)),
        };
        let Some((_, new)) = with_memory(job) else { return Vec::new() };
        let others = open.iter().copied().filter(|&it| it != job);
        let mut others = Vec::from_iter(others.filter_map(with_memory));
        let excludes = |other| heavy::must_wait(job, std::iter::once(other), cluster);
        others.sort_by_key(|&(other, it)| (!excludes(other), it.urgency, Reverse(it.place)));
        let mut chosen = Vec::new();
        for &(other, it) in &others {
            let is_in_the_way = excludes(other) || others.len() - chosen.len() >= JOINS_MAX;
            if is_in_the_way && new.holds(it) && self.0.get(&other) < Some(&TIMES_MAX) {
                chosen.push(other);
            }
        }
        if chosen.is_empty() || lacks_input(job, cluster) { Vec::new() } else { chosen }
    }

    pub fn note(&mut self, job: JobId, cluster: Observer) {
        self.0.retain(|&it, _| cluster.catalog().jobs().running(it).is_some());
        *self.0.entry(job).or_default() += 1;
    }
}

fn lacks_input(job: JobId, cluster: Observer) -> bool {
    let catalog = cluster.catalog();
    let read = catalog.jobs().join(job).into_iter().flat_map(|it| it.plan.reads());
    let mut files =
        read.filter_map(|it| catalog.tables().table(it)).flat_map(|it| it.needed_files());
    files.any(|it| {
        it.location.url().is_none() && !it.holders.iter().any(|&it| cluster.fleet.is_live(it))
    })
}
