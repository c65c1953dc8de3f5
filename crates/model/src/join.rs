//! What a user asks of a join.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Side, Sides};

/// Everything, besides the two tables, that decides which rows and columns a join yields.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinSpec {
    pub on: Vec<KeyPair>,
    pub how: How,
    /// For each side, a SQL expression. Only the rows for which it is true take part in the join.
    pub predicates: Sides<Option<String>>,
    /// What each side adds to the name of a column that both have.
    pub suffixes: Sides<String>,
    /// The result's columns, in order, by the names that they have in it. Empty for all.
    pub select: Vec<String>,
}

impl JoinSpec {
    /// A join of all rows and all columns.
    pub fn new(on: Vec<KeyPair>, how: How) -> JoinSpec {
        let (predicates, suffixes, select) = Default::default();
        JoinSpec { on, how, predicates, suffixes, select }
    }
}

/// The name of one key column on each side. The result uses the left one.
pub type KeyPair = Sides<String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum How {
    Inner,
    Left,
    Right,
    Full,
    Semi,
    Anti,
}

impl How {
    pub const ALL: [How; 6] = [How::Inner, How::Left, How::Right, How::Full, How::Semi, How::Anti];

    /// Whether a row of `side` that matches nothing is in the result.
    pub fn keeps_unmatched(self, side: Side) -> bool {
        match side {
            Side::Left => matches!(self, How::Left | How::Full | How::Anti),
            Side::Right => matches!(self, How::Right | How::Full),
        }
    }

    /// Whether rows of `side` can be in the result without a partner beside them.
    pub fn emits_alone(self, side: Side) -> bool {
        self.keeps_unmatched(side) || (self == How::Semi && side == Side::Left)
    }

    pub fn emits_pairs(self) -> bool {
        !matches!(self, How::Semi | How::Anti)
    }

    pub fn name(self) -> &'static str {
        match self {
            How::Inner => "inner",
            How::Left => "left",
            How::Right => "right",
            How::Full => "full",
            How::Semi => "semi",
            How::Anti => "anti",
        }
    }
}

/// How work is placed on workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    /// Binds a little at a time from measured rates, and moves work off slow links.
    Lazy,
    /// Measures until the senders' memory first fills, then binds everything for good.
    Weighted,
    /// The plain hash split, which never looks at rates.
    Even,
}

impl Policy {
    pub const ALL: [Policy; 3] = [Policy::Lazy, Policy::Weighted, Policy::Even];

    pub fn name(self) -> &'static str {
        match self {
            Policy::Lazy => "lazy",
            Policy::Weighted => "weighted",
            Policy::Even => "even",
        }
    }
}

macro_rules! spelled_by_name {
    ($kind:ty) => {
        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self.name())
            }
        }

        impl FromStr for $kind {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let found = Self::ALL.into_iter().find(|value| value.name() == text);
                found.ok_or_else(|| format!("use one of {}", Self::ALL.map(Self::name).join(", ")))
            }
        }
    };
}

spelled_by_name!(How);
spelled_by_name!(Policy);
