//! Coordinator format 4, as release d6c88c6 wrote it: these types in postcard, which has no names.
//!
//! They are frozen. The order of their fields and variants is format 4, and their names are the first
//! state of format 5, which [`migration`](crate::migration) writes through them. Nothing else is done
//! with them, so they carry no explanations: today's types of the same names have those.

#![allow(clippy::large_enum_variant)]

mod catalog;
mod cluster;
mod commands;
mod history;
mod jobs;
mod ledger;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_with::{As, Same, Seq};

pub use catalog::*;
pub use cluster::*;
pub use commands::*;
pub use history::*;
pub use jobs::*;
pub use ledger::*;
pub use tables::*;
