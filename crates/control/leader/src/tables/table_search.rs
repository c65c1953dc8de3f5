//! Searches one worker's `--input` for the files of one attached table.
//!
//! ```text
//! lists the folder --> looks up each path --> reads those that are due --> chooses landmarks --> credited
//! ```
//!
//! A copy is gained or lost only on an answer about that very file. The listing only spares the leader from sending
//! a million paths to a worker that has none of them. If it fails, all are sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazyjoin_catalog::{TableCommand, Version};
use lazyjoin_model::{Inode, JobId, Landmark, Location, Marks, TableFile, WorkerId, WriteMark};
use lazyjoin_protocol::session::{Answer, Presence, Question};
use lazyjoin_protocol::{Fault, is_lack_of_descriptors};
use lazyjoin_scheduler::Fleet;

use crate::cluster::read_back::batch;

const PATHS_AT_ONCE: usize = 4096;

/// The tables for which a worker is searched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// Those of which it has had a file that is replicated. Only a file that has no live holder
    /// is read. The other scopes include these tables.
    Replicated,
    WithNoFileHere,
    WithAnyFileElsewhere,
}

/// Files go by their positions in the version.
pub(super) struct TableSearch {
    pub version: JobId,
    worker: WorkerId,
    scope: Scope,
    step: Step,
    /// The files that this step has yet to ask about, and those of its open question.
    unasked: VecDeque<u32>,
    asked: Vec<u32>,
    /// The files that are to be read, and then those that have been.
    due: Vec<u32>,
    sound: Vec<u32>,
    /// Those of the worker's copies, as they were last looked up or read.
    marks: BTreeMap<u32, WriteMark>,
    /// The landmarks of other workers that this one has too, so that it sees the same disk.
    shared: Vec<(WorkerId, Landmark)>,
    landmarks: Vec<Landmark>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Listing,
    Locating,
    Reading,
    Surveying,
}

impl TableSearch {
    pub fn new(version: JobId, worker: WorkerId, scope: Scope) -> TableSearch {
        let (unasked, asked, due, sound, marks, shared, landmarks) = Default::default();
        let step = Step::Listing;
        TableSearch {
            version,
            worker,
            scope,
            step,
            unasked,
            asked,
            due,
            sound,
            marks,
            shared,
            landmarks,
        }
    }

    /// `None` once it is time to [finish](TableSearch::finish).
    pub fn next_question(&mut self, version: &Version) -> Option<Question> {
        let file = |at: u32| &version.table.files[at as usize];
        if self.step == Step::Listing && self.scope != Scope::Replicated {
            let folder = version.replicas.as_ref().map(|it| it.folder.as_str());
            let folder = folder.or(common_folder(&version.table.files))?.to_owned();
            return Some(Question::List { folder, marks: Marks::Ignored });
        }
        if self.step == Step::Listing {
            self.begin_locating(version, |_| false);
        }
        if self.step == Step::Locating && self.unasked.is_empty() {
            let due = self.due.iter().copied().filter(|&it| !self.is_double(version, it));
            (self.step, self.unasked) = (Step::Reading, due.collect());
        }
        if self.step == Step::Reading && self.unasked.is_empty() {
            let is_new = |&it: &u32| version.replicas.is_some() && !self.owns(version, file(it));
            (self.step, self.unasked) =
                (Step::Surveying, self.sound.iter().copied().filter(is_new).collect());
        }
        let next = self.unasked.iter().take(PATHS_AT_ONCE).map(|&it| file(it));
        let mut paths = next.map(|it| (it.location.to_string(), it.stats)).peekable();
        paths.peek()?;
        let (count, question) = match self.step {
            Step::Reading => {
                let files = batch(paths);
                (files.len(), Question::VerifyInputs(files))
            }
            // The latest of all files is among these, or is the latest of those before.
            Step::Surveying => {
                let so_far = self.landmarks.iter().map(|it| it.path.clone());
                let paths = paths.map(|it| it.0).chain(so_far).collect();
                let folder = version.replicas.as_ref()?.folder.clone();
                (PATHS_AT_ONCE, Question::Landmarks { folder, paths })
            }
            _ => (PATHS_AT_ONCE, Question::Locate(paths.map(|it| it.0).collect())),
        };
        self.asked = self.unasked.drain(..count.min(self.unasked.len())).collect();
        Some(question)
    }

    /// Returns the files of which the worker has turned out to have no sound copy.
    pub fn answered(&mut self, answer: Answer, version: &Version, fleet: &Fleet) -> Vec<u32> {
        let (asked, mut lost) = (std::mem::take(&mut self.asked), Vec::new());
        match (self.step, answer) {
            (Step::Listing, Answer::Listed(listed, _)) => {
                let at = |(path, _)| position(version, &Location::Input(path));
                let listed = BTreeSet::from_iter(listed.into_iter().filter_map(at));
                self.begin_locating(version, |it| listed.contains(&it));
            }
            (Step::Listing, _) => self.begin_locating(version, |_| true),
            (Step::Locating, Answer::Located(presences)) => {
                let mut inodes = BTreeSet::new();
                for (at, presence) in asked.into_iter().zip(presences) {
                    let file = &version.table.files[at as usize];
                    match presence {
                        Presence::Present { bytes, inode, write_mark }
                            if bytes == file.stats.bytes =>
                        {
                            self.marks.insert(at, write_mark);
                            if let Location::Input(path) = &file.location {
                                inodes.insert((inode, path.as_str()));
                            }
                            self.due.extend(self.is_due(version, file, fleet).then_some(at));
                        }
                        Presence::Present { .. } | Presence::Absent => lost.push(at),
                        // A reading shows whether the disk fails for good.
                        Presence::Unknown => {
                            let counts = counts_on_own_copy(version, file, self.worker);
                            self.due.extend(
                                (counts || self.is_due(version, file, fleet)).then_some(at),
                            );
                        }
                    }
                }
                self.note_shared(version, &inodes);
            }
            (Step::Reading, Answer::InputsVerified(verdicts)) => {
                for (at, verdict) in asked.into_iter().zip(verdicts) {
                    match verdict {
                        Ok(mark) => {
                            self.sound.push(at);
                            self.marks.insert(at, mark);
                        }
                        Err(Fault::Disk(reason)) if is_lack_of_descriptors(&reason) => {}
                        Err(_) => lost.push(at),
                    }
                }
            }
            (Step::Surveying, Answer::Landmarks(chosen)) if !chosen.is_empty() => {
                self.landmarks = chosen
            }
            (Step::Surveying, _) => (self.landmarks, self.unasked) = Default::default(),
            _ => {}
        }
        lost
    }

    /// Returns the copies that count twice, and the command that credits those that were found.
    pub fn finish(self, version: &Version) -> (Vec<u32>, Option<TableCommand>) {
        let (worker, file) = (self.worker, |at: u32| &version.table.files[at as usize]);
        let seen = (0..version.table.files.len() as u32).take_while(|_| !self.shared.is_empty());
        let seen = BTreeSet::from_iter(seen.chain(self.marks.keys().copied()));
        let doubles = seen.into_iter().filter(|&it| self.is_double(version, it)).collect();
        let is_new =
            |&it: &u32| !has_known_copy(version, file(it), worker) && !self.is_double(version, it);
        let files = Vec::from_iter(self.sound.iter().copied().filter(is_new));
        let found = (!files.is_empty()).then(|| {
            let marks = files.iter().map(|it| self.marks[it]).collect();
            let (version, landmarks) = (self.version, self.landmarks);
            tracing::info!(%worker, %version, files = files.len(), "attached files are found");
            TableCommand::FoundInputs { version, worker, files, landmarks, marks }
        });
        (doubles, found)
    }

    fn begin_locating(&mut self, version: &Version, may_be_here: impl Fn(u32) -> bool) {
        let is_asked = |&(at, file): &(u32, &TableFile)| {
            self.owns(version, file)
                || may_be_here(at) && !has_known_copy(version, file, self.worker)
        };
        let files = (0..).zip(&version.table.files).filter(is_asked).map(|it| it.0);
        (self.step, self.unasked) = (Step::Locating, files.collect());
        let Some(replicas) = &version.replicas else { return };
        // The user may have deleted the landmark since the attach at which both had it.
        let own = replicas.landmarks.get(&self.worker).into_iter().flatten();
        self.note_shared(version, &own.map(|it| (it.file, it.path.as_str())).collect());
    }

    /// Notes the other workers' landmarks that are among these files, which this worker has.
    fn note_shared(&mut self, version: &Version, own: &BTreeSet<(Inode, &str)>) {
        let all = version.replicas.iter().flat_map(|it| &it.landmarks);
        for (&other, landmarks) in all.filter(|it| *it.0 != self.worker) {
            let same = landmarks.iter().filter(|it| own.contains(&(it.file, it.path.as_str())));
            self.shared.extend(same.map(|it| (other, it.clone())));
        }
    }

    /// Whether the table already counts this worker's copy, as that of another which shares its disk.
    fn is_double(&self, version: &Version, at: u32) -> bool {
        let (file, marked) =
            (&version.table.files[at as usize], version.replicas.as_ref().zip(self.marks.get(&at)));
        marked.is_some_and(|(replicas, &mark)| replicas.counts_elsewhere(file, self.worker, mark))
            || self.shared.iter().any(|(other, landmark)| {
                counts_on_own_copy(version, file, *other)
                    && landmark.covers(&file.location.to_string())
            })
    }

    fn owns(&self, version: &Version, file: &TableFile) -> bool {
        version.replicas.as_ref().is_some_and(|it| it.of(file).owners.contains(&self.worker))
    }

    fn is_due(&self, version: &Version, file: &TableFile, fleet: &Fleet) -> bool {
        match self.scope {
            Scope::Replicated => !file.holders.iter().any(|&it| fleet.is_live(it)),
            _ if !has_known_copy(version, file, self.worker) => true,
            Scope::WithNoFileHere => false,
            Scope::WithAnyFileElsewhere => counts_on_own_copy(version, file, self.worker),
        }
    }
}

/// Whether the worker is a holder, and is known to have had the user's copy. One may have only a managed copy.
pub(super) fn has_known_copy(version: &Version, file: &TableFile, worker: WorkerId) -> bool {
    file.holders.contains(&worker)
        && version.replicas.as_ref().is_none_or(|it| it.of(file).owners.contains(&worker))
}

/// Whether a replicated version counts on the worker's `--input` for this file.
pub(super) fn counts_on_own_copy(version: &Version, file: &TableFile, worker: WorkerId) -> bool {
    version.replicas.as_ref().is_some_and(|it| it.counts_on_input(file, worker))
}

pub(super) fn position(version: &Version, location: &Location) -> Option<u32> {
    version.table.files.binary_search_by(|it| it.location.cmp(location)).ok().map(|at| at as u32)
}

/// The deepest folder that has all of these sorted files, if they lie under `--input`. A lone file
/// stands for itself, since the user may have named one that the listing of its folder leaves out.
fn common_folder(files: &[TableFile]) -> Option<&str> {
    let [Location::Input(first), Location::Input(last)] =
        [files.first()?, files.last()?].map(|it| &it.location)
    else {
        return None;
    };
    if files.len() == 1 {
        return Some(first);
    }
    let mut slashes = first.rmatch_indices('/').map(|(at, _)| at);
    Some(slashes.find(|&at| last.starts_with(&first[..=at])).map_or(".", |at| &first[..at]))
}
