//! A model check of the ledger and the commit. It explores, breadth first, every state that the
//! real [`Catalog`] can reach within small bounds when an adversary takes the scheduler's place.
//!
//! The adversary offers overlapping segments in any order, names holders that have nothing, keeps
//! stale confirmations, retires segments, redoes and cancels the join at will, and tries to commit
//! at every turn. A second model, in `names.rs`, does the same for refreshes and the deletion of files.
//!
//! [`Catalog`]: lazyjoin_catalog::Catalog

mod names;
mod state;
mod truth;

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Mutex;

use lazyjoin_model::Redundancy;

const SHARDS: usize = 256;

/// How many events of each kind one path through the states may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Emptied disks, lost files, false reports of a copy, and corrupt segments.
    pub faults: u8,
    /// Copies added or dropped, segments retired, and redos.
    pub changes: u8,
    /// Whether copies must be in two racks. A worker may then restart in another, as a fault.
    pub across_racks: bool,
}

impl Bounds {
    fn redundancy(self) -> Redundancy {
        if self.across_racks { Redundancy::TwoRacks } else { Redundancy::TwoMachines }
    }
}

/// The size of a search that found no violation.
#[derive(Debug, Default)]
pub struct Checked {
    pub states: u64,
    pub transitions: u64,
    /// The states in which the join has committed.
    pub commits: u64,
    pub depth: usize,
}

/// A shortest way to break a promise.
#[derive(Debug)]
pub struct Counterexample {
    broken: &'static str,
    moves: Vec<String>,
}

/// One state of a model.
trait Model: Clone + Sync {
    type Move: Copy + fmt::Debug + Send + Sync;

    fn moves(&self) -> Vec<Self::Move>;

    /// Returns whether the move had any effect, or the promise that it broke.
    fn make(&mut self, step: Self::Move) -> Result<bool, &'static str>;

    fn fingerprint(&self) -> u128;

    fn has_committed(&self) -> bool;
}

/// The fingerprints of the states found so far, in shards so that threads seldom wait for each
/// other.
struct Seen(Vec<Mutex<HashSet<u128>>>);

/// The states to expand next, each as the moves that lead to it.
type Frontier<M> = Vec<Vec<<M as Model>::Move>>;

pub fn check(bounds: Bounds, threads: usize) -> Result<Checked, Counterexample> {
    explore(state::State::new(bounds), threads)
}

/// Here a fault is a power cut or an old disk. A change is a second refresh, a rival's replace, a drop, a
/// cancel, a new epoch, or a copy that moves.
pub fn check_refreshes(bounds: Bounds, threads: usize) -> Result<Checked, Counterexample> {
    explore(names::State::new(bounds), threads)
}

fn explore<M: Model>(start: M, threads: usize) -> Result<Checked, Counterexample> {
    let seen = Seen((0..SHARDS).map(|_| Mutex::default()).collect());
    let mut checked = Checked::default();
    // A path is far smaller than its state, and quick to replay.
    let mut frontier: Frontier<M> = vec![Vec::new()];
    while !frontier.is_empty() {
        let expansions = std::thread::scope(|scope| {
            let chunks = frontier.chunks(frontier.len().div_ceil(threads));
            let running =
                Vec::from_iter(chunks.map(|it| scope.spawn(|| expand(&start, it, &seen))));
            Vec::from_iter(running.into_iter().map(|it| it.join().expect("the ledger panicked")))
        });
        frontier.clear();
        for expansion in expansions {
            let (next, counted) = expansion?;
            frontier.extend(next);
            checked.states += counted.states;
            checked.transitions += counted.transitions;
            checked.commits += counted.commits;
        }
        checked.depth += usize::from(!frontier.is_empty());
    }
    Ok(checked)
}

fn expand<M: Model>(
    start: &M,
    paths: &[Vec<M::Move>],
    seen: &Seen,
) -> Result<(Frontier<M>, Checked), Counterexample> {
    let (mut frontier, mut counted) = (Vec::new(), Checked::default());
    for path in paths {
        let mut state = start.clone();
        for &step in path {
            state.make(step).expect("the path was checked when it was found");
        }
        counted.states += 1;
        counted.commits += u64::from(state.has_committed());
        for step in state.moves() {
            let (mut next, moves) = (state.clone(), || [&path[..], &[step]].concat());
            counted.transitions += 1;
            let has_changed = next.make(step);
            let described = || moves().iter().map(|step| format!("{step:?}")).collect();
            if has_changed.map_err(|broken| Counterexample { broken, moves: described() })?
                && seen.insert(next.fingerprint())
            {
                frontier.push(moves());
            }
        }
    }
    Ok((frontier, counted))
}

impl Seen {
    fn insert(&self, fingerprint: u128) -> bool {
        self.0[fingerprint as usize % SHARDS].lock().expect("no holder panics").insert(fingerprint)
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Checked { states, transitions, commits, depth } = self;
        write!(f, "{states} states ({commits} committed), {transitions} transitions, depth {depth}")
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.moves.iter().try_for_each(|step| writeln!(f, "{step}"))?;
        write!(f, "BROKEN: {}", self.broken)
    }
}

fn fingerprint_of(state: impl Hash) -> u128 {
    let mut hasher = Bytes(Vec::with_capacity(1024));
    state.hash(&mut hasher);
    xxhash_rust::xxh3::xxh3_128(&hasher.0)
}

/// A hasher that only collects its input, since hashing that in one piece is much quicker.
struct Bytes(Vec<u8>);

impl Hasher for Bytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }
}
