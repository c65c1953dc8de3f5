//! Which of two joins goes first.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A join holds back those of a lower priority.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    pub const ALL: [Priority; 3] = [Priority::Low, Priority::Normal, Priority::High];

    pub fn name(self) -> &'static str {
        match self {
            Priority::Low => "low",
            Priority::Normal => "normal",
            Priority::High => "high",
        }
    }
}

impl FromStr for Priority {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Priority, Self::Err> {
        Priority::ALL.into_iter().find(|it| it.name() == name).ok_or("expected low, normal or high")
    }
}
