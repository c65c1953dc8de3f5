//! What all clusters of a run share: the input data, and DuckDB's answers about it.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::Result;
use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::{Checker, Expected, Query, Workdir};

use super::disk::{build_shim, files_under, hash_file};
use super::scale::Scale;
use crate::history::Digest;

pub struct Stock {
    pub pairs: Vec<Pair>,
    /// These and the next are empty if no cluster of the run needs them.
    large_pairs: Vec<Pair>,
    crowd_pairs: Vec<Pair>,
    pub shim: PathBuf,
    checker: Checker,
    /// By the hash of the question, since many exports are the same bytes.
    known: Mutex<HashMap<u64, Digest>>,
    _dir: Workdir,
}

/// Two tables that join, and the names that they have in every cluster.
pub struct Pair {
    pub data: Dataset,
    pub names: [String; 2],
    pub attached: bool,
}

/// Name, keys, bytes, and whether it is attached and not loaded.
const RECIPES: [(&str, Keys, u64, bool); 5] = [
    ("zipf", Keys::Zipf, 4_000_000, true),
    ("hot", Keys::Hot, 4_000_000, true),
    ("uniform", Keys::Uniform, 10_000_000, true),
    ("nulls", Keys::Nulls, 3_000_000, false),
    ("hotboth", Keys::HotBoth, 1_500_000, false),
];

/// Over 4 MiB for each of seven workers.
pub const LARGE_BYTES: u64 = 32_000_000;
pub const LARGE_HOT: &str = "largehot";
pub const FEW_MATCHES: &str = "few";
const LARGE_RECIPES: [(&str, Keys, u64, bool); 4] = [
    (LARGE_HOT, Keys::Hot, LARGE_BYTES, true),
    ("largezipf", Keys::Zipf, LARGE_BYTES, false),
    (FEW_MATCHES, Keys::FewMatches, LARGE_BYTES, true),
    ("tiny", Keys::Hot, 400_000, true),
];

const CROWD_RECIPES: [(&str, Keys, u64, bool); 3] = [
    ("crowdzipf", Keys::Zipf, 12_000_000, true),
    ("crowduniform", Keys::Uniform, 12_000_000, true),
    ("crowdnulls", Keys::Nulls, 12_000_000, false),
];
/// So small that they are worth lending, and yet travel in several pieces.
const CROWD_FILES: usize = 320;

impl Stock {
    /// `is_needed` says which kinds of cluster the run has.
    pub fn new(work_dir: &Path, seed: u64, is_needed: impl Fn(Scale) -> bool) -> Result<Self> {
        let dir = Workdir::new_in(work_dir)?;
        let generate_in = |files, (name, keys, bytes, attached): (&str, _, _, _)| {
            let data = Nightly { bytes, files, keys, seed }.generate(&dir.path().join(name))?;
            Ok(Pair {
                names: data.tables().map(|table| format!("{name}_{}", table.name)),
                data,
                attached,
            })
        };
        let generate = |recipe| generate_in(16, recipe);
        let crowd_recipes = CROWD_RECIPES.into_iter().filter(|_| is_needed(Scale::Crowd));
        let crowd_pairs = crowd_recipes.map(|recipe| generate_in(CROWD_FILES, recipe));
        let recipes = LARGE_RECIPES.into_iter().filter(|_| is_needed(Scale::Large));
        let mut large_pairs = recipes.map(generate).collect::<Result<Vec<_>>>()?;
        // One seed spells keys alike at any size, so the large scans match the tiny table, hot key included.
        if let [hot, .., tiny] = &mut large_pairs[..] {
            tiny.data.left = hot.data.left.clone();
        }
        Ok(Self {
            large_pairs,
            crowd_pairs: crowd_pairs.collect::<Result<_>>()?,
            pairs: RECIPES.into_iter().map(generate).collect::<Result<_>>()?,
            shim: build_shim(dir.path())?,
            checker: Checker::install()?.working_in(work_dir),
            known: Mutex::default(),
            _dir: dir,
        })
    }

    pub fn joined_at(&self, scale: Scale) -> &[Pair] {
        match scale {
            Scale::Small => &self.pairs,
            Scale::Large | Scale::Tight => &self.large_pairs,
            Scale::Crowd => &self.crowd_pairs,
        }
    }

    pub fn of_join(&self, query: &Query) -> Result<Digest> {
        self.ask_once(query, || self.checker.expect(query))
    }

    pub fn of_folder(&self, dir: &Path) -> Result<Digest> {
        let read =
            |(path, _): (PathBuf, _)| Ok((path.strip_prefix(dir)?.to_owned(), hash_file(&path)?));
        let mut files = files_under(dir).into_iter().map(read).collect::<Result<Vec<_>>>()?;
        files.sort();
        self.ask_once(files, || self.checker.summarize(dir))
    }

    fn ask_once(
        &self,
        question: impl Hash,
        ask: impl FnOnce() -> lazyjoin_testbed::Result<Expected>,
    ) -> Result<Digest> {
        let (question, known) = (hash(question), || self.known.lock().expect("no panic"));
        if let Some(digest) = known().get(&question) {
            return Ok(digest.clone());
        }
        let answer = ask()?;
        let mut fields = serde_json::to_value(&answer)?;
        fields.sort_all_objects();
        let digest = Digest { rows: answer.rows, hash: hash(fields.to_string()) };
        known().insert(question, digest.clone());
        Ok(digest)
    }
}

pub fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
