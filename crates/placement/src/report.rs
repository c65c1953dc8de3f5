//! What a schedule can tell the user: how far the job is, and what is holding it up.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Cover, Direction, Region, SegmentId, Span, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress, SlowLink};

use crate::claims::{Open, Stage};
use crate::shares::{CRAWLING, SLOW};
use crate::{Schedule, View};

const NAMES_MAX: usize = 5;

impl Schedule {
    pub fn phase(&self, view: View) -> Phase {
        if view.ledger.uncovered().is_empty() {
            Phase::Committing
        } else if !self.senders.is_scanned() {
            Phase::Scanning
        } else if self.claims.unclaimed().is_empty()
            && !self.claims.counted().any(|c| c.is_fetching())
        {
            Phase::Copying
        } else {
            Phase::Shuffling
        }
    }

    /// How much of the job is done, from 0 to 1.
    pub fn fraction(&self, view: View) -> f64 {
        if !self.is_started {
            let whole = view.ledger.extent().whole();
            let left = view.ledger.uncovered().covers().map(|cover| cover.cells()).sum::<u128>();
            return 1.0 - left as f64 / whole.cells() as f64;
        }
        let outlook = &self.outlook;
        let whole = self.sizes.bytes(self.sizes.shuffled())
            + self.sizes.bytes(view.ledger.extent().whole()) * outlook.result_ratio();
        let moved = 1.0 - (outlook.unfetched_bytes + outlook.uncopied_bytes) / whole.max(1.0);
        0.05 * self.senders.scanned_fraction() + 0.95 * moved.clamp(0.0, 1.0)
    }

    /// The steps that open work has behind it, times its cells. Unlike [`Schedule::fraction`], it
    /// rests on no estimate of sizes. Of claims that repeat each other, only the best counts.
    pub fn steps_done(&self, view: View) -> f64 {
        let steps = |open: &Open| match open.stage {
            Stage::Fetching { fraction } => f64::from(fraction),
            Stage::Joining => 1.0,
            Stage::Copying(_) => 2.0 + self.copies.fraction_arrived(open.claim.id),
        };
        let repairs = self.copies.wanted().filter_map(|id| {
            let cells = view.ledger.segment(id)?.segment.cover.cells();
            Some(self.copies.fraction_arrived(id) * cells as f64)
        });
        let is_spare = |open: &&Open| self.claims.is_spare(open.claim.id);
        let mut contested = Region::default();
        self.claims.all().filter(is_spare).for_each(|spare| contested.insert(spare.claim.cover));
        let is_contested = |open: &&Open| {
            contested.covers_in(open.claim.cover.partitions).any(|it| it.overlaps(open.claim.cover))
        };
        let (mut rivals, alone): (Vec<&Open>, Vec<_>) = self.claims.all().partition(is_contested);
        rivals.iter().for_each(|open| contested.insert(open.claim.cover));
        rivals.sort_by(|a, b| steps(b).total_cmp(&steps(a)));
        let mut done = 0.0;
        for open in rivals {
            let cover = open.claim.cover;
            let left = contested.covers_in(cover.partitions).map(|it| it.intersect(cover).cells());
            done += steps(open) * left.sum::<u128>() as f64;
            contested.remove(cover);
        }
        let alone = alone.into_iter().map(|open| steps(open) * open.claim.cover.cells() as f64);
        // A scan for a later window adds nothing to the ledger, and no claim may be open to show it.
        done + alone.chain(repairs).sum::<f64>() + self.senders.scanned_fraction()
    }

    pub fn progress(&self, view: View) -> Progress {
        let (links, mut slow_links) = (view.fleet.links(), Vec::new());
        let mut warnings = self.warnings();
        let mut seconds_left = self.outlook.seconds_left;
        for worker in view.fleet.live() {
            for direction in [Direction::Inbound, Direction::Outbound] {
                let speed = links.speed(worker, direction);
                if speed < SLOW {
                    slow_links.push(SlowLink {
                        worker: view.roster[worker].address.clone(),
                        direction,
                        bytes_per_second: (speed * links.typical()) as u64,
                        typical_bytes_per_second: links.typical() as u64,
                    });
                }
            }
            let speed = links.speed(worker, Direction::Outbound);
            let seconds = self.fixed_backlog(worker).outbound_bytes / (speed * links.typical());
            seconds_left = seconds_left.max(seconds).max(self.seconds_for_quota(worker, view));
            if speed < CRAWLING && seconds > 1.5 * self.outlook.seconds_left + 1.0 {
                warnings.extend(self.sole_source_warning(worker, view));
            }
        }
        let is_measured =
            view.fleet.live().any(|w| links.measured(w, Direction::Inbound).is_some());
        Progress {
            phase: self.phase(view),
            fraction: self.fraction(view) as f32,
            time_left: Duration::try_from_secs_f64(seconds_left).ok().filter(|_| is_measured),
            slow_links,
            doubt: None,
            warnings,
        }
    }

    /// A fixed share does not move, so the join lasts as long as a crawling link needs for it.
    fn seconds_for_quota(&self, worker: WorkerId, view: View) -> f64 {
        let links = view.fleet.links();
        let speed = links.speed(worker, Direction::Inbound);
        if !self.shares.are_fixed() || speed >= CRAWLING || self.outlook.speed_total == 0.0 {
            return 0.0;
        }
        let unbound = (self.quota(worker, view) - self.receivers[worker].bound_bytes).max(0.0);
        (unbound + self.backlog(worker).inbound_bytes) / (speed * links.typical())
    }

    fn sole_source_warning(&self, worker: WorkerId, view: View) -> Option<String> {
        let is_way_round = |&holder: &WorkerId| {
            view.fleet.is_live(holder)
                && view.fleet.links().speed(holder, Direction::Outbound) >= CRAWLING
        };
        let files = self.senders.files(view).filter(|(file, assignee)| {
            *assignee == Some(worker) && !file.holders.iter().any(is_way_round)
        });
        let files = some_of(files.map(|(file, _)| format!("`{}`", file.location)))?;
        let address = &view.roster[worker].address;
        Some(format!(
            "the join must wait for the slow uplink of {address}, since there is no copy of \
             {files} behind a faster one"
        ))
    }

    /// Why the job may be making no progress. It names files and machines.
    pub fn obstacles(&self, view: View) -> Vec<String> {
        let (fleet, name) = (view.fleet, |worker| view.roster[worker].address.to_string());
        let all = || view.roster.iter().map(|(worker, _)| worker);
        let mut obstacles = Vec::new();
        let mut list = |what: &str, names: Option<String>| {
            obstacles.extend(names.map(|names| format!("{what}: {names}")));
        };

        let missing = self.senders.files(view).filter(|(_, assignee)| assignee.is_none());
        let missing = missing.map(|(file, _)| {
            let holders = some_of(file.holders.iter().copied().map(name));
            format!("`{}` (held by {})", file.location, holders.as_deref().unwrap_or("nobody"))
        });
        list("no live worker has a sound copy of", some_of(missing));
        list("workers not heard from", some_of(all().filter(|&w| !fleet.is_live(w)).map(name)));
        let unreachable = fleet.live().flat_map(|worker| fleet.unreachable_from(worker));
        let mute = fleet.live().filter(|&worker| fleet.is_mute(worker));
        let unreachable = unreachable.copied().filter(|&worker| fleet.is_live(worker)).chain(mute);
        list("workers that deliver no data to some peers", some_of(unreachable.map(name)));
        list(
            "stalled disks",
            some_of(fleet.live().filter(|&w| fleet.is_disk_stalled(w)).map(name)),
        );
        let hung = fleet.live().filter(|&worker| fleet.hung_work(worker).next().is_some());
        list("workers on which a scan or a join hangs", some_of(hung.map(name)));
        let faults =
            fleet.live().filter_map(|w| Some(format!("{} ({})", name(w), fleet.last_fault(w)?)));
        list("workers that failed", some_of(faults));

        if !view.roster.spreads(view.ledger.redundancy(), fleet.willing()) {
            let left = some_of(fleet.willing().map(name)).unwrap_or_else(|| "none".into());
            obstacles.push(format!("too few machines are left to keep two copies: {left}"));
        }
        if obstacles.is_empty() {
            let copying = self.copies.attempts().map(|(_, attempt)| attempt.to);
            let busy = self.claims.counted().map(|open| open.worker).chain(copying);
            let busy = some_of(busy.map(name));
            let holders = || some_of(self.upkeep.doubted().map(name));
            let everyone = || some_of(fleet.live().map(name));
            obstacles.push(format!(
                "waiting for {}",
                busy.or_else(holders).or_else(everyone).as_deref().unwrap_or("the workers")
            ));
        }
        obstacles
    }

    /// For each partition that is too large for one claim, its part of the input.
    pub fn hot_partitions(&self, view: View) -> Vec<f64> {
        let whole = view.ledger.extent().whole();
        let hot =
            self.sizes.hotter_than(self.outlook.claim_bytes, self.sizes.shuffled().partitions);
        let bytes = |at| self.sizes.bytes(Cover { partitions: Span::single(at), ..whole });
        hot.into_iter().map(|at| bytes(at) / self.outlook.input_bytes.max(1.0)).collect()
    }

    pub fn warnings(&self) -> Vec<String> {
        self.warnings.iter().cloned().collect()
    }

    /// Counts the progress that neither the ledger nor the steps show, and which can come only so
    /// often: work given up to be cut smaller, and each further window scanned.
    pub fn milestones(&self) -> u64 {
        self.milestones
    }

    /// The cells of a claim, while it is open.
    pub fn cover_of(&self, claim: SegmentId) -> Option<Cover> {
        self.claims.get(claim).map(|open| open.claim.cover)
    }

    pub fn has_all_inputs(&self) -> bool {
        self.senders.are_available()
    }

    pub fn moves(&self) -> u64 {
        self.moves + self.senders.moves()
    }

    pub fn scanned_bytes(&self, worker: WorkerId) -> u64 {
        self.senders.scanned_bytes(worker)
    }
}

/// The first few distinct names, and how many more there are.
pub(crate) fn some_of(names: impl Iterator<Item = String>) -> Option<String> {
    let names: BTreeSet<_> = names.collect();
    let shown = Vec::from_iter(names.iter().take(NAMES_MAX).cloned()).join(", ");
    match names.len() {
        0 => None,
        count if count <= NAMES_MAX => Some(shown),
        count => Some(format!("{shown} and {} more", count - NAMES_MAX)),
    }
}
