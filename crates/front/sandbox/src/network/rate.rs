//! A link's rate, which is written like `100Mbit`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Rate {
    bits_per_second: f64,
}

impl Rate {
    pub const fn mbit(megabits_per_second: f64) -> Self {
        Self { bits_per_second: megabits_per_second * 1e6 }
    }

    pub fn times(self, factor: f64) -> Self {
        Self { bits_per_second: self.bits_per_second * factor }
    }

    pub fn bytes_per_second(self) -> f64 {
        self.bits_per_second / 8.0
    }
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let megabits =
            [("kbit", 1e-3), ("mbit", 1.0), ("gbit", 1e3)].iter().find_map(|(unit, scale)| {
                Some(text.to_lowercase().strip_suffix(unit)?.trim().parse::<f64>().ok()? * scale)
            });
        let rate = megabits.filter(|&megabits| megabits > 0.0).map(Self::mbit);
        rate.ok_or_else(|| format!("`{text}` is not a rate such as 100Mbit"))
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}Mbit", self.bits_per_second / 1e6)
    }
}

impl TryFrom<String> for Rate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Rate> for String {
    fn from(rate: Rate) -> Self {
        rate.to_string()
    }
}
