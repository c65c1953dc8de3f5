//! The format of the files in `nights/`. Times are fractions of the calm run, and rates fractions of a healthy link's.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lazyjoin_testbed::network::{Direction, Protocol};
use rand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const NIGHTS_DIR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../nights");

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Night {
    #[serde(skip)]
    pub name: String,
    pub about: String,
    pub bar: Bar,
    #[serde(default)]
    pub setup: Setup,
    #[serde(default)]
    pub events: Vec<Event>,
}

/// What the median run must meet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bar {
    pub over: Yardstick,
    pub at_most: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Yardstick {
    Limit,
    Calm,
    /// The calm time, stretched by the capacity lost.
    Ideal,
}

/// How a night departs from the size. Each setup has a calm run of its own.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setup {
    pub copies: usize,
    pub input_times: f64,
    pub memory_times: f64,
}

/// No two events of a night have a victim in common, as long as there are workers enough.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    #[serde(rename = "do")]
    pub harm: Harm,
    #[serde(default)]
    pub workers: Victims,
    #[serde(default)]
    pub at: Draw,
    /// For `slow`, `crowd` and `pause`. Without it, the harm lasts to the end.
    pub lasts: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Harm {
    /// The rate is drawn for each victim.
    Slow {
        direction: Direction,
        rate: Draw,
    },
    Crowd {
        protocol: Protocol,
        takes: f64,
    },
    /// The rate is a fraction of the victims' summed rate.
    ShareUplink {
        rate: f64,
    },
    /// The process is killed and its disk deleted. Victims are drawn so that each input file keeps a copy.
    Crash,
    /// As `crash`, but the machine falls silent too.
    Vanish,
    Pause,
    KillLeader,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Victims {
    /// Rounded, and at least one.
    Share(f64),
    Count(usize),
}

/// A number, or two to draw between.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Draw {
    Exactly(f64),
    Between([f64; 2]),
}

impl Night {
    pub fn load(name: &str) -> Result<Self> {
        let stem = Path::new(name).file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { name: stem, ..read("", name)? })
    }

    /// The nights that lie directly in `nights/`.
    pub fn all() -> Result<Vec<Self>> {
        let entries = fs::read_dir(NIGHTS_DIR).context("cannot list the nights")?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<PathBuf>>>()?;
        paths.sort();
        paths
            .iter()
            .filter(|path| path.is_file())
            .map(|path| Self::load(&path.to_string_lossy()))
            .collect()
    }

    pub fn is_calm(&self) -> bool {
        self.events.is_empty()
    }

    /// The calm night that this one is compared with.
    pub fn calm(&self) -> Result<Self> {
        let calm = Self::load("calm")?;
        let name = if self.setup == calm.setup {
            calm.name.clone()
        } else {
            format!("{}-calm", self.name)
        };
        Ok(Self { name, setup: self.setup, ..calm })
    }
}

/// Reads `nights/folder/name.toml`, or `name` itself if that ends in `.toml`.
pub fn read<T: DeserializeOwned>(folder: &str, name: &str) -> Result<T> {
    let path = match name.ends_with(".toml") {
        true => PathBuf::from(name),
        false => Path::new(NIGHTS_DIR).join(folder).join(format!("{name}.toml")),
    };
    let text =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).with_context(|| format!("cannot understand {}", path.display()))
}

impl Victims {
    pub fn among(self, workers: usize) -> usize {
        match self {
            Self::Share(share) => (share * workers as f64).round() as usize,
            Self::Count(count) => count,
        }
        .clamp(1, workers)
    }
}

impl Draw {
    pub fn draw(self, random: &mut impl Rng) -> f64 {
        match self {
            Self::Exactly(number) => number,
            Self::Between([low, high]) => random.random_range(low..=high),
        }
    }
}

impl Default for Setup {
    fn default() -> Self {
        Self { copies: 2, input_times: 1.0, memory_times: 1.0 }
    }
}

impl Default for Victims {
    fn default() -> Self {
        Self::Count(1)
    }
}

impl Default for Draw {
    fn default() -> Self {
        Self::Exactly(0.0)
    }
}
