//! Decides whether the workers' listings show every file of a table.
//!
//! A worker that could not list its input is a *gap*: it may have any files at all. The listings
//! are complete if there is no gap, or if the user has stated with `--min-copies` that every file
//! has more copies than there are gaps. The copies of the files that were seen prove nothing about
//! a file that was not.
//!
//! A gap that nobody knows of, such as a disk that has never been seen mounted, shows only in the
//! files that it leaves short of a copy. So unless the user states a number, every file must be seen twice.
//!
//! A worker may rightly hold no file, so an `--input` that has always been empty is no gap by itself. But
//! `--min-copies` rests on a count of the gaps, so such inputs count if with them there would be too many.

use std::collections::BTreeMap;

use lazyjoin_model::{Address, AttachOptions, MountedDisk};

/// How many workers one message names.
pub const NAMED_MAX: usize = 20;

/// What the workers' answers show about files that may have been missed.
#[derive(Clone, Default)]
pub struct Evidence {
    pub gaps: Vec<Gap>,
    /// Workers that found an empty folder where the table would be, as an unmounted disk leaves
    /// one. They count as gaps only if copies are missing.
    pub empty: Vec<Address>,
    /// Those of them whose whole `--input` has always been empty, and has not been accepted.
    pub unproven: Vec<Address>,
    /// Workers that listed no file of the table, for whatever reason.
    pub without_files: Vec<Address>,
    /// The files that were seen, by their number of copies.
    pub copies: BTreeMap<usize, FileCount>,
}

#[derive(Clone, Default)]
pub struct FileCount {
    pub files: u64,
    pub example: String,
}

#[derive(Clone)]
pub enum Gap {
    Down(Address),
    /// The worker's `--input` has not answered for the whole stall timeout.
    Hung(Address),
    /// The worker's disk gave an I/O error for this file, which says nothing of the file's other copies.
    DiskError(Address, String),
    /// The worker's `--input` is not as it was before. The text is from
    /// [`lazyjoin_model::InputHistory::fault`] or [`disk_fault`].
    Input(Address, String),
    /// A worker with this `--input` was refused, because another worker has its address.
    Refused {
        address: Address,
        path: String,
    },
    Empty(Address),
    Unproven(Address),
    /// One for each worker by which the roster falls short of `--min-workers`.
    NeverStarted,
}

/// Why the listings may be incomplete, and what the user can do about it.
pub struct Objection {
    pub reason: String,
    pub advice: String,
}

impl Objection {
    pub fn as_error(&self, folder: &str) -> String {
        format!("files under `{folder}` may be missing: {}. {}", self.reason, self.advice)
    }

    pub fn as_warning(&self) -> String {
        format!("files may have been left out: {}", self.reason)
    }
}

impl Evidence {
    /// Succeeds if no file can have been missed, and returns the gaps that `--min-copies` makes
    /// harmless.
    pub fn judge(&self, options: &AttachOptions) -> Result<Vec<Gap>, Objection> {
        let stated = options.min_copies.or(options.replicates.then_some(1)).map(|it| it as usize);
        let expected = stated.or(self.copies.keys().last().copied()).unwrap_or(0);
        let scarcest = self.copies.first_key_value();
        let missing = |gaps: &[Gap]| scarcest.filter(|&(seen, _)| seen + gaps.len() < expected);
        let mut gaps = self.gaps.clone();
        let unexplained = missing(&gaps);
        if unexplained.is_some() {
            gaps.extend(self.empty.iter().cloned().map(Gap::Empty));
        } else if stated.is_some_and(|it| (2..=gaps.len() + self.unproven.len()).contains(&it)) {
            gaps.extend(self.unproven.iter().cloned().map(Gap::Unproven));
        }
        let shortage = |(seen, count): (&usize, &FileCount)| {
            format!("`{}` has only {seen} of {expected} copies", count.example)
        };
        if gaps.len() >= stated.unwrap_or(1) {
            let shortage = unexplained.filter(|_| !self.empty.is_empty()).map(shortage);
            let reasons = Vec::from_iter(shortage.into_iter().chain(describe(&gaps)));
            return Err(Objection { reason: reasons.join("; "), advice: advice(&gaps) });
        }
        match missing(&gaps).filter(|_| stated.is_some()) {
            Some(file) => Err(Objection {
                reason: format!("{}, so other files may have none", shortage(file)),
                advice: "Restore the missing copies, or lower --min-copies".into(),
            }),
            None => Ok(gaps),
        }
    }

    /// Removes what this worker's answer has said of its input.
    pub fn forget(&mut self, worker: &Address) {
        self.gaps.retain(
            |gap| !matches!(gap, Gap::Input(it, _) | Gap::DiskError(it, _) if it == worker),
        );
        self.empty.retain(|it| it != worker);
        self.unproven.retain(|it| it != worker);
        self.without_files.retain(|it| it != worker);
    }

    /// Objects to files that were seen only once, unless the user has stated a number of copies, or asks for more.
    pub fn single_copies(&self, options: &AttachOptions) -> Option<Objection> {
        let FileCount { files, example } =
            self.copies.get(&1).filter(|_| options.min_copies.is_none() && !options.replicates)?;
        let subject = match files {
            1 => format!("`{example}` lies"),
            _ => format!("`{example}` and {} more lie", files - 1),
        };
        let suspect = self.empty.first().or(self.without_files.first());
        let suspect = suspect.map(|it| format!(" ({it} has no file of this table)"));
        Some(Objection {
            reason: format!(
                "{subject} on only one worker, so the files of a disk that is not mounted, or of a \
                 worker that has never started, would be left out unnoticed{}",
                suspect.unwrap_or_default()
            ),
            advice: "Keep each file on two workers; or check that every worker runs with its \
                     --input mounted, and pass --replicate to have second copies made, or \
                     --min-copies 1 to go without"
                .into(),
        })
    }

    /// A warning if the user has stated no number of copies, and empty inputs could hide two.
    pub fn unproven_inputs(&self, options: &AttachOptions) -> Option<String> {
        let [first, others @ ..] = &self.unproven[..] else { return None };
        (options.min_copies.is_none() && !others.is_empty()).then(|| {
            format!(
                "{first} and {} more have an --input that has always been empty, and are taken to \
                 hold no file. If those are disks that are not mounted, files may be missing; pass \
                 --min-copies 2 to have that refused",
                others.len()
            )
        })
    }

    /// A warning if copies are uneven while some worker has no file. Either can be intended, and
    /// nothing in that worker's history speaks against it. But a worker that has been started with
    /// the wrong `--input` from its first day looks just the same.
    pub fn suspicion(&self, options: &AttachOptions) -> Option<String> {
        let ((fewest, scarce), most) = (self.copies.first_key_value()?, self.copies.keys().last()?);
        let worker = self.without_files.first()?;
        (fewest < most && options.min_copies.is_none()).then(|| {
            format!(
                "`{}` has only {fewest} of {most} copies, and {worker} has no file of this table. \
                 If that worker's --input is wrong, files may be missing; pass --min-copies to \
                 say how many copies each file should have",
                scarce.example
            )
        })
    }
}

/// The rest of a sentence that begins with the address of a worker that lacks this disk.
pub fn disk_fault(disk: &MountedDisk) -> String {
    let place = match disk.path.as_str() {
        "" => "or above its --input".into(),
        path => format!("`{path}`"),
    };
    format!("no longer has the disk that an earlier attach found mounted at {place}")
}

/// A clause for each gap, up to a limit.
pub fn describe(gaps: &[Gap]) -> Vec<String> {
    let clause = |gap: &Gap| match gap {
        Gap::Down(worker) => Some(format!("{worker} is down")),
        Gap::Hung(worker) => Some(format!("{worker} gets no answer from its --input or its disk")),
        Gap::DiskError(worker, file) => {
            Some(format!("the disk of {worker} fails to read `{file}`"))
        }
        Gap::Input(worker, fault) => Some(format!("{worker} {fault}")),
        Gap::Refused { address, path } => Some(format!(
            "the worker with the --input {path} was refused, since another advertises {address}"
        )),
        Gap::Empty(worker) => {
            Some(format!("{worker} has an empty folder there, which may be an unmounted disk"))
        }
        Gap::Unproven(worker) => Some(format!(
            "{worker} has an --input that has always been empty, and may be an unmounted disk"
        )),
        Gap::NeverStarted => None,
    };
    let mut clauses = Vec::from_iter(gaps.iter().filter_map(clause));
    let (never_started, unnamed) =
        (gaps.len() - clauses.len(), clauses.len().saturating_sub(NAMED_MAX));
    clauses.truncate(NAMED_MAX);
    clauses.extend((unnamed > 0).then(|| format!("{unnamed} more workers could not look")));
    clauses.extend(
        (never_started > 0)
            .then(|| format!("the cluster is {never_started} short of --min-workers")),
    );
    clauses
}

fn advice(gaps: &[Gap]) -> String {
    let any = |is_meant: fn(&Gap) -> bool| gaps.iter().any(is_meant);
    let unproven = gaps.iter().filter_map(|gap| match gap {
        Gap::Unproven(worker) => Some(worker.to_string()),
        _ => None,
    });
    let unproven = Vec::from_iter(unproven).join(",");
    let accept = format!(
        "mount the empty inputs, or pass --accept-input {unproven} once if they are meant to be empty"
    );
    let ways = [
        (!unproven.is_empty(), accept.as_str()),
        (any(|it| matches!(it, Gap::Down(_))), "start or retire the workers that are down"),
        (any(|it| matches!(it, Gap::NeverStarted)), "start the other workers"),
        (any(|it| matches!(it, Gap::Refused { .. })), "give each worker its own --advertise"),
        (
            any(|it| {
                matches!(it, Gap::Input(..) | Gap::Empty(_) | Gap::Hung(_) | Gap::DiskError(..))
            }),
            "restore each --input",
        ),
        (
            any(|it| matches!(it, Gap::Input(..) | Gap::Refused { .. })),
            "pass --accept-input HOST:PORT if that worker's input is now as it should be",
        ),
        (
            any(|it| matches!(it, Gap::Empty(_))),
            "pass --min-copies 1 if the copies are uneven on purpose",
        ),
    ];
    let ways = Vec::from_iter(ways.into_iter().filter(|way| way.0).map(|way| way.1));
    format!(
        "To go on, {}; or pass --min-copies {} if every file has that many copies; or pass \
         --allow-absent-workers to leave such files out",
        ways.join("; or "),
        gaps.len() + 1
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file is a set of bits, for its holders among four workers. `None` if the attach is
    /// refused, and otherwise whether it has every file.
    fn attach(files: &[u8], down: u8, unmounted: u8, min_copies: Option<u32>) -> Option<bool> {
        let workers = |set: u8| {
            (0..4).filter(move |bit| set >> bit & 1 == 1).map(|bit| Address(format!("w{bit}:1")))
        };
        let seen = files.iter().map(|file| (file & !down & !unmounted).count_ones() as usize);
        let one = FileCount { files: 1, example: "t/0.parquet".into() };
        let copies = seen.clone().filter(|&copies| copies > 0).map(|it| (it, one.clone()));
        let evidence = Evidence {
            gaps: workers(down).map(Gap::Down).collect(),
            empty: workers(unmounted).collect(),
            unproven: workers(unmounted).collect(),
            copies: copies.collect(),
            ..Evidence::default()
        };
        let options = AttachOptions { min_copies, ..AttachOptions::default() };
        let is_accepted =
            evidence.judge(&options).is_ok() && evidence.single_copies(&options).is_none();
        is_accepted.then(|| seen.min() > Some(0))
    }

    #[test]
    fn no_layout_of_three_files_loses_one_to_workers_that_are_down() {
        for layout in 0..15 * 15 * 15_u32 {
            let files = [layout % 15, layout / 15 % 15, layout / 225].map(|it| it as u8 + 1);
            let copies = files.map(u8::count_ones).into_iter().min().unwrap();
            for down in 0..16_u8 {
                let is_whole = down == 0 && copies >= 2;
                assert_eq!(attach(&files, down, 0, None), is_whole.then_some(true));
                let is_covered = down.count_ones() < copies;
                assert_eq!(attach(&files, down, 0, Some(copies)), is_covered.then_some(true));
            }
        }
    }

    /// Nobody knows of the absent worker: it has never started, or its input has no history.
    #[test]
    fn an_unknown_absence_stops_an_attach_if_it_leaves_any_file_with_one_copy() {
        for layout in 0..15 * 15 * 15_u32 {
            let files = [layout % 15, layout / 15 % 15, layout / 225].map(|it| it as u8 + 1);
            for absent in [1, 2, 4, 8] {
                let left = files.map(|file| file & !absent);
                let is_accepted = attach(&left, 0, 0, None).is_some();
                assert_eq!(is_accepted, left.iter().all(|file| file.count_ones() != 1));
            }
        }
    }

    #[test]
    fn a_worker_that_never_started_and_one_that_is_down_may_have_both_copies() {
        let gaps = vec![Gap::Down(Address("w0:1".into())), Gap::NeverStarted];
        let options = AttachOptions { min_copies: Some(2), ..AttachOptions::default() };
        assert!(Evidence { gaps, ..Evidence::default() }.judge(&options).is_err());
    }

    #[test]
    fn no_layout_loses_a_file_to_inputs_that_were_never_mounted_if_its_copies_are_stated() {
        for layout in 0..15 * 15 * 15_u32 {
            let files = [layout % 15, layout / 15 % 15, layout / 225].map(|it| it as u8 + 1);
            let copies = files.map(u8::count_ones).into_iter().min().unwrap();
            for (down, unmounted) in (0..=255_u8).map(|it| (it & 15, it >> 4)) {
                if copies >= 2 && down & unmounted == 0 {
                    let is_covered = (down | unmounted).count_ones() < copies;
                    let outcome = attach(&files, down, unmounted, Some(copies));
                    assert_eq!(outcome, is_covered.then_some(true));
                }
            }
        }
    }

    #[test]
    fn an_empty_folder_is_a_gap_only_while_copies_are_missing() {
        let pairs = [0b0011, 0b0101, 0b1100];
        assert_eq!(attach(&pairs, 0, 0b0011, None), None);
        assert_eq!(attach(&pairs, 0, 0b0011, Some(2)), None);
        assert_eq!(attach(&pairs, 0, 0b0001, Some(2)), Some(true));
        assert_eq!(attach(&[0b0011, 0b0101], 0, 0b1000, None), Some(true));
        assert_eq!(attach(&[0b0011, 0b0100], 0, 0b1000, Some(1)), Some(true));
        assert_eq!(attach(&[0b0011, 0b0100], 0, 0, Some(1)), Some(true));
        assert_eq!(attach(&[0b0011, 0b0100], 0, 0, Some(2)), None);
    }
}
