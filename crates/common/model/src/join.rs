//! What a user asks of a join.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{Side, Sides, Steps};

/// Everything, besides the two tables, that decides which rows and columns a join yields, and how
/// they are stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinSpec {
    pub on: Vec<KeyPair>,
    pub how: JoinType,
    /// For each side, a SQL expression. Only the rows for which it is true take part in the join.
    pub predicates: Sides<Option<String>>,
    /// What each side appends to the name of a column that both sides have.
    pub suffixes: Sides<String>,
    /// The result's columns, in order, each as `COLUMN` or `COLUMN AS NAME`. Empty for all.
    pub select: Vec<String>,
    pub encodings: Encodings,
    #[serde(default)]
    pub steps: Box<Steps>,
}

impl JoinSpec {
    /// A join of all rows and all columns.
    pub fn new(on: Vec<KeyPair>, how: JoinType) -> JoinSpec {
        let (predicates, suffixes, select, encodings, steps) = Default::default();
        JoinSpec { on, how, predicates, suffixes, select, encodings, steps }
    }
}

/// One key: for each side, the name of a column or a SQL expression. If both sides have the same
/// text, that may also be a whole equality, such as `a <=> b`.
pub type KeyPair = Sides<String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum JoinType {
    Inner,
    Left,
    Right,
    Full,
    Semi,
    Anti,
}

impl JoinType {
    pub const ALL: [JoinType; 6] = [
        JoinType::Inner,
        JoinType::Left,
        JoinType::Right,
        JoinType::Full,
        JoinType::Semi,
        JoinType::Anti,
    ];

    /// Whether a row of `side` that matches nothing is in the result.
    pub fn keeps_unmatched(self, side: Side) -> bool {
        match side {
            Side::Left => matches!(self, JoinType::Left | JoinType::Full | JoinType::Anti),
            Side::Right => matches!(self, JoinType::Right | JoinType::Full),
        }
    }

    /// Whether rows of `side` can be in the result without a partner beside them.
    pub fn emits_alone(self, side: Side) -> bool {
        self.keeps_unmatched(side) || (self == JoinType::Semi && side == Side::Left)
    }

    pub fn emits_pairs(self) -> bool {
        !matches!(self, JoinType::Semi | JoinType::Anti)
    }
}

/// Which of Parquet's encodings a result may use.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoStaticStr,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Encodings {
    /// Those that Spark, pyarrow, pandas, Polars and DuckDB all read with their default settings.
    #[default]
    Portable,
    /// Also `BYTE_STREAM_SPLIT`, which makes many floats smaller.
    All,
}

impl Encodings {
    pub const ALL: [Encodings; 2] = [Encodings::Portable, Encodings::All];
}

/// How partitions are assigned to workers. `Weighted` and `Even` are baselines to compare against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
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
}

macro_rules! display_and_parse_by_name {
    ($kind:ty) => {
        impl $kind {
            pub fn name(self) -> &'static str {
                self.into()
            }
        }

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

display_and_parse_by_name!(Encodings);
display_and_parse_by_name!(JoinType);
display_and_parse_by_name!(Policy);
