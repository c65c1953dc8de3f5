//! Which workers share a rack, by number.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::WorkerId;

/// A rack's number in one [`Racks`]. They count from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RackId(pub u32);

/// Each worker's rack at some moment. It only guides traffic, so it does no harm if it is out of
/// date. Where copies may lie is decided by [`Redundancy`](crate::Redundancy) and the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Racks(Arc<[Option<RackId>]>);

impl Racks {
    /// `names` has the `--rack` of each worker id in turn.
    pub fn numbering<'a>(names: impl IntoIterator<Item = Option<&'a str>>) -> Racks {
        let mut numbers = std::collections::HashMap::new();
        let mut number = |name| {
            let next = RackId(numbers.len() as u32);
            *numbers.entry(name).or_insert(next)
        };
        Racks(names.into_iter().map(|name| name.map(&mut number)).collect())
    }

    pub fn of(&self, worker: WorkerId) -> Option<RackId> {
        *self.0.get(worker.0 as usize)?
    }
}
