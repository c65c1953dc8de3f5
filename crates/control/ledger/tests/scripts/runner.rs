//! Plays a transcript. A step without a verdict must succeed, and one that fails must change
//! nothing.

use lazyjoin_ledger::{Confirmation, Confirmations, Entry, Ledger, Rejection, Segment};
use lazyjoin_model::{
    Address, Extent, FileStats, Groups, Incarnation, JobId, JoinType, Redundancy, Roster,
    RowChecksum, SegmentId, Side, Sides, Site, Span, SplitId, SplitTotals, WorkerId, WorkerRecord,
};

const EXTENT: Extent = Extent { partitions: 2, splits: Sides { left: 2, right: 2 } };
const JOB: JobId = JobId(0);

struct Player {
    ledger: Ledger,
    roster: Roster,
    confirmations: Confirmations,
}

pub fn play(script: &str) {
    let ledger = Ledger::new(EXTENT, Redundancy::TwoMachines);
    let mut player =
        Player { ledger, roster: Roster::default(), confirmations: Confirmations::new() };
    for (worker, machine) in ["a", "a", "b", "c"].into_iter().enumerate() {
        let site = Site { machine: machine.into(), rack: None, ..Site::default() };
        let address = Address(worker.to_string());
        player.roster.enrol(WorkerRecord { address, site, incarnation: Incarnation(0) });
    }
    for line in script.lines().map(str::trim) {
        let (step, expected) = line.split_once(" -> ").unwrap_or((line, ""));
        let before = player.ledger.clone();
        let verdict = player.step(&Vec::from_iter(step.split(' '))).unwrap_or_else(|rejection| {
            assert_eq!(player.ledger, before, "`{step}` was refused, and yet had an effect");
            in_decimal(&rejection)
        });
        assert_eq!(verdict, expected, "at `{step}`");
    }
}

impl Player {
    fn step(&mut self, words: &[&str]) -> Result<String, Rejection> {
        let short = u64::from(words.contains(&"short"));
        let on = words.iter().position(|&word| word == "on").map_or(1, |at| at + 1);
        let workers = || words[on..].iter().map(|word| WorkerId(number(word)));
        let id = || SegmentId { job: JOB, serial: number(words[1]).into() };
        let entries = match words[0] {
            "commit" => return self.commit(),
            "cut" => {
                let groups = Groups::new(Side::Right, JoinType::Full, &[0, 1]);
                self.ledger = self.ledger.clone().cut_by(Some(groups));
                Vec::new()
            }
            "uncut" => {
                self.ledger = self.ledger.clone().leaving_uncut(Sides { left: false, right: true });
                Vec::new()
            }
            "confirm" | "restart" => {
                workers().for_each(|worker| self.hear(worker, words[0] == "restart"));
                Vec::new()
            }
            "scan" => {
                let totals = SplitTotals { shipped: rows(2 - short), ..SplitTotals::default() };
                let splits = Side::BOTH.map(|side| [0, 1].map(|index| SplitId { side, index }));
                splits.concat().into_iter().map(|split| Entry::Totals(split, totals)).collect()
            }
            "accept" => {
                vec![Entry::Accept(segment(id(), &words[2..on], short), workers().collect())]
            }
            "copy" => workers().map(|worker| Entry::AddCopy(id(), worker)).collect(),
            "drop" => workers().map(|worker| Entry::DropCopy(id(), worker)).collect(),
            "retire" => vec![Entry::Retire(id())],
            "redo" => vec![Entry::Redo { serial_min: id().serial }],
            other => panic!("there is no step `{other}`"),
        };
        entries.into_iter().try_for_each(|entry| self.ledger.enter(entry, &self.roster))?;
        Ok(String::new())
    }

    fn hear(&mut self, worker: WorkerId, has_restarted: bool) {
        let WorkerRecord { incarnation, .. } = self.roster[worker];
        if has_restarted {
            let incarnation = Incarnation(incarnation.0 + 1);
            self.roster.enrol(WorkerRecord { incarnation, ..self.roster[worker].clone() });
        } else {
            let revision = self.ledger.revision();
            self.confirmations.insert(worker, Confirmation { incarnation, revision });
        }
    }

    fn commit(&self) -> Result<String, Rejection> {
        let files =
            self.ledger.manifest(&self.confirmations, &self.roster)?.into_iter().map(|file| {
                let holders =
                    Vec::from_iter(file.holders.iter().map(|holder| holder.0.to_string()));
                format!("{} on {}", file.location.segment().unwrap().serial, holders.join(" "))
            });
        Ok(Vec::from_iter(files).join(", "))
    }
}

/// An axis that is not named is whole. Each split has one row in each partition.
fn segment(id: SegmentId, axes: &[&str], short: u64) -> Segment {
    let mut cover = EXTENT.whole();
    for (start, end) in axes.iter().filter_map(|axis| axis.split_once("..")) {
        let span = Span::new(number(&start[1..]), number(end));
        match &start[..1] {
            "p" => cover.partitions = span,
            "l" => cover.splits.left = span,
            _ => cover.splits.right = span,
        }
    }
    let read = |side| u64::from(cover.partitions.len() * EXTENT.splits_read(cover, side).len());
    let input_checksums =
        Sides { left: rows(read(Side::Left) - short), right: rows(read(Side::Right)) };
    Segment {
        id,
        cover,
        stats: FileStats::default(),
        input_checksums,
        matched_rows: Default::default(),
        classes: Default::default(),
    }
}

fn rows(rows: u64) -> RowChecksum {
    RowChecksum { rows, hash_sum: rows }
}

/// Names a segment as a transcript does.
fn in_decimal(rejection: &Rejection) -> String {
    match rejection {
        Rejection::Stale(id) | Rejection::Unknown(id) | Rejection::TooFewCopies(id) => {
            rejection.to_string().replace(&id.to_string(), &id.serial.to_string())
        }
        _ => rejection.to_string(),
    }
}

fn number(word: &str) -> u32 {
    word.parse().unwrap()
}
