//! What stays of a job once its details have been forgotten, so that its name never runs again.
//!
//! A name that a user chose is kept for good, as a hash of about 20 bytes. Generated names begin with
//! their day, so one number stands for all of those.

use std::collections::BTreeMap;

use lazyjoin_model::{Fact, ForgottenState, JobRequest, NameHash, Outcome, as_try};
use serde::{Deserialize, Serialize};
use serde_with::{As, Same, Seq};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Forgotten {
    /// The tries at one task are next to each other.
    #[serde(with = "As::<Seq<(Same, Same)>>")]
    chosen: BTreeMap<NameHash, ForgottenState>,
    /// The latest day of a generated name that was forgotten, such as 20270101.
    generated_until: Option<u32>,
}

impl Forgotten {
    pub fn add(&mut self, request: &JobRequest, outcome: &Outcome) {
        match request.is_name_generated {
            true => self.generated_until = self.generated_until.max(generated_on(&request.name)),
            false => _ = self.chosen.insert(key(&request.name), state_of(outcome)),
        }
    }

    pub fn add_committed(&mut self, name: NameHash) {
        self.chosen.insert(name, ForgottenState::Committed);
    }

    /// Takes a worker's [`Fact::Failed`], unless more is known of the name.
    pub fn add_failed(&mut self, name: NameHash, is_for_store: bool) {
        let state = if is_for_store { ForgottenState::Stopped } else { ForgottenState::Failed };
        self.chosen.entry(name).or_insert(state);
    }

    pub fn failures(&self) -> impl Iterator<Item = Fact> {
        let failed = self.chosen.iter().filter(|it| !may_have_committed(*it.1));
        failed.map(|(&name, &state)| Fact::Failed {
            name,
            is_generated: false,
            is_for_store: state == ForgottenState::Stopped,
        })
    }

    pub fn committed(&self) -> impl Iterator<Item = NameHash> {
        self.chosen.iter().filter(|it| *it.1 == ForgottenState::Committed).map(|it| *it.0)
    }

    /// How the job of this name ended, if a user chose the name.
    pub fn state(&self, name: &str) -> Option<ForgottenState> {
        self.chosen.get(&key(name)).copied()
    }

    /// Whether the name is like the generated ones of a day from which jobs have been forgotten.
    pub fn may_have_generated(&self, name: &str) -> bool {
        generated_on(name).is_some_and(|day| Some(day) <= self.generated_until)
    }

    /// The numbers of the forgotten tries at a task, and how each ended.
    pub fn tries(&self, task: &str) -> impl Iterator<Item = (u32, ForgottenState)> {
        let task = hash(task);
        let tries = self.chosen.range((task, 1)..=(task, u32::MAX));
        tries.map(|(&(_, number), &state)| (number, state))
    }
}

/// Whether a try that ended so keeps its task from getting another. One for a store looks in its table first.
pub(crate) fn may_have_committed(state: ForgottenState) -> bool {
    matches!(state, ForgottenState::Committed | ForgottenState::Unknown)
}

/// What workers record of a job that has failed and has used up its name.
pub(crate) fn failure_of(request: &JobRequest, outcome: &Outcome) -> Option<Fact> {
    (matches!(outcome, Outcome::Failed(_)) && !outcome.leaves_name_open()).then(|| Fact::Failed {
        name: key(&request.name),
        is_generated: request.is_name_generated,
        is_for_store: request.destination().is_some(),
    })
}

pub(crate) fn state_of(outcome: &Outcome) -> ForgottenState {
    match outcome {
        Outcome::Committed(_) => ForgottenState::Committed,
        Outcome::Failed(_) => ForgottenState::Failed,
        Outcome::Unknown(_) => ForgottenState::Unknown,
    }
}

pub(crate) fn key(name: &str) -> NameHash {
    let (task, number) = as_try(name).unwrap_or((name, 0));
    (hash(task), number)
}

pub(crate) fn hash(text: &str) -> [u8; 16] {
    xxh3_128(text.as_bytes()).to_le_bytes()
}

/// The day of a name such as `20270101-0123456789ab`.
fn generated_on(name: &str) -> Option<u32> {
    let (day, random) = name.split_once('-')?;
    let is_random = random.len() == 12 && random.bytes().all(|it| it.is_ascii_hexdigit());
    day.parse().ok().filter(|_| day.len() == 8 && is_random)
}
