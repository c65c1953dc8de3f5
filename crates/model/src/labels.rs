//! The columns that a file has from its hive-style folders, such as `day=2027-01-01/`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each label gives one value to every row of a file. Values are as the folders spell them, and
/// the table's schema says what type they have.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Labels(String);

impl Labels {
    pub const NONE: &Labels = &Labels(String::new());

    /// Those among the folders of a relative path to a file.
    pub fn of_path(path: &str) -> Labels {
        let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders);
        pairs(folders).collect()
    }

    /// The outermost folder first.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        pairs(&self.0)
    }

    /// The innermost folder has the last word.
    pub fn get(&self, column: &str) -> Option<&str> {
        self.iter().filter(|&(name, _)| name == column).last().map(|(_, value)| value)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn pairs(folders: &str) -> impl Iterator<Item = (&str, &str)> {
    let pairs = folders.split('/').filter_map(|folder| folder.split_once('='));
    pairs.filter(|(name, value)| !name.is_empty() && !value.contains('='))
}

impl<'a> FromIterator<(&'a str, &'a str)> for Labels {
    fn from_iter<I: IntoIterator<Item = (&'a str, &'a str)>>(pairs: I) -> Labels {
        let folders = pairs.into_iter().map(|(name, value)| format!("{name}={value}/"));
        Labels(folders.collect())
    }
}

/// A relative path of folders, which can lead nowhere but down.
impl fmt::Display for Labels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|(name, value)| write!(f, "{name}={value}/"))
    }
}
