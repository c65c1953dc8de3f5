//! Decides what `join --refresh` does, with no I/O. `journal/refresh.md` has the algebra.
//!
//! The leader calls [`next`] whenever a stage has ended, and does what it says. All of its arguments
//! are in the catalog, so a new leader carries on where the last one stopped.
//!
//! ```text
//! Course --> Tally --> Course --+--> Strike ------------+
//!    |                          |--> Join --------------+--> Change
//!    `-----> Keys --------------+--> LoneStrike, LoneJoin'
//! ```
//!
//! If the big table has lost files and gained others, `Print` and `Compare` come first. A lookup whose table has
//! other files has a tally of its own, which `Users` may follow.
//! If no worker can hold the dirty classes, `Map` and `MapSmall` run beside the tally, and `Lists` after it.
//! A full refresh has only a `Join`, and an `Index` beside it.

mod assembly;
mod cost;
mod course;
mod equal_sums;
mod grouping;
mod inputs;
mod lookups;
mod maps;
mod recognition;
mod stages;
mod waste;

use lazyjoin_model::{Change, Files, Location, Reason, Record, Table, TableFile};

pub use assembly::assemble;
pub use course::{Course, JoinedRows, Member};
pub use inputs::Inputs;
pub use stages::{Finished, Purpose, Stage, StageInput, Stages};

/// Raise the number whenever a hash, a class or the meaning of a query changes within a version, and
/// whenever earlier results may be wrong. Every table's next refresh is then full.
const RELEASE: &str = concat!(env!("CARGO_PKG_VERSION"), "/6");

/// The version of the result that a refresh begins from.
pub struct Base<'a> {
    pub record: &'a Record,
    pub table: &'a Table,
    /// Whether it is sure that no job has replaced or dropped it, and its copies are placed as the refresh wants.
    pub is_current: bool,
    pub is_reachable: &'a dyn Fn(&TableFile) -> bool,
    /// The most classes that every worker has the memory to keep as a set.
    pub set_max: u64,
    /// The most that each of its scans has room for, as a piece of a list.
    pub list_max: u64,
    /// Whether its files have every column of the big table that the join needs, as the join had it.
    pub gives_back_columns: &'a dyn Fn() -> bool,
}

#[derive(Debug)]
pub enum Next {
    /// Log this course. One that [starts over](Course::starts_over) discards all stages so far.
    Follow(Box<Course>),
    /// Start those of these stages that are not running, and wait.
    Run(Vec<Stage>),
    Unchanged,
    Commit(Box<Change>),
    /// Even the stages of a full refresh do not add up.
    Mismatch,
}

pub fn next(
    base: &Result<Base, Reason>,
    inputs: &Inputs,
    course: Option<&Course>,
    finished: &Stages,
) -> Next {
    let Some(course) = course else { return Next::Follow(Course::new(base, inputs).into()) };
    match follow(course, base.as_ref().ok(), inputs, finished) {
        Ok(next) => next,
        Err(Reason::Mismatch) if course.full.is_some() => Next::Mismatch,
        Err(reason) => Next::Follow(Course::in_full(reason, inputs).into()),
    }
}

fn follow(
    course: &Course,
    base: Option<&Base>,
    inputs: &Inputs,
    finished: &Stages,
) -> Result<Next, Reason> {
    if let Some(base) = base.filter(|_| course.dirty.is_none())
        && let Some(course) = course.advanced(base, inputs, finished)?
    {
        return Ok(Next::Follow(course.into()));
    }
    let mut due = stages::ready(course, base, inputs, finished)?;
    due.retain(|stage| finished.get(stage.purpose).is_none());
    match due.is_empty() {
        true if course.is_idle() && base.is_some_and(Base::may_stay) => Ok(Next::Unchanged),
        true => Ok(Next::Commit(assemble(course, finished)?.into())),
        false => Ok(Next::Run(due)),
    }
}

impl Base<'_> {
    /// Whether a refresh that has nothing to join may leave it as it is. A lost map must first be dropped.
    fn may_stay(&self) -> bool {
        self.is_current && self.record.own_files().all(|it| self.has(it))
    }

    /// Whether its rows show which rows of the big table they were made from.
    fn may_give_back(&self) -> bool {
        let spec = &self.record.spec;
        spec.how.emits_pairs() && spec.steps.keeps_every_row() && (self.gives_back_columns)()
    }

    fn file(&self, location: &Location) -> Option<&TableFile> {
        [&self.table.files, &self.table.hidden].into_iter().find_map(|files| {
            Some(&files[files.binary_search_by(|file| file.location.cmp(location)).ok()?])
        })
    }

    fn has(&self, location: &Location) -> bool {
        self.file(location).is_some_and(self.is_reachable)
    }

    fn has_all(&self, files: &Files) -> bool {
        let vectors = files.files.iter().flat_map(|it| &it.vector).map(|it| &it.file);
        files.files.iter().map(|it| &it.file).chain(vectors).all(|it| self.has(it))
    }
}
