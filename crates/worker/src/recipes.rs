//! The blocks of new segments that are far larger than those blocks.
//!
//! The same blocks, in the same order and with the same memory, join to the same bytes. So a second
//! holder can fetch the blocks and join them again. Nothing rests on that: it keeps its file only if
//! the checksum is right, and otherwise fetches the segment itself.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::SegmentId;
use lazyjoin_rows::Intake;

use crate::budget::Budget;
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::spool::Handle;

/// The leader counts a written claim's room for blocks as free, but leaves more than this unused.
const BLOCK_ROOM_DIVISOR: u64 = 8;

pub struct Recipes {
    room: Quota,
    kept: Mutex<HashMap<SegmentId, Weak<Recipe>>>,
}

pub struct Recipe {
    pub intake: Intake<Handle>,
    _room: Reservation,
}

impl Recipes {
    pub fn new(budget: &Budget) -> Recipes {
        let room = Quota::new(budget.capacity().block_bytes_max / BLOCK_ROOM_DIVISOR);
        Recipes { room, kept: Mutex::default() }
    }

    /// Offers the blocks for as long as the result is kept, if they are worth it and there is room.
    pub fn keep(
        &self,
        segment: SegmentId,
        segment_bytes: u64,
        intake: Intake<Handle>,
    ) -> Option<Arc<Recipe>> {
        let block_bytes: u64 = intake.blocks.iter().map(|block| block.handle.bytes()).sum();
        let growth_min: u64 = std::env::var("LAZYJOIN_JOIN_TWICE").ok()?.parse().ok()?;
        if segment_bytes < growth_min * block_bytes {
            return None;
        }
        let recipe = Arc::new(Recipe { intake, _room: self.room.reserve(block_bytes)? });
        let mut kept = lock(&self.kept);
        kept.retain(|_, recipe| recipe.strong_count() > 0);
        kept.insert(segment, Arc::downgrade(&recipe));
        Some(recipe)
    }

    pub fn get(&self, segment: SegmentId) -> Option<Arc<Recipe>> {
        lock(&self.kept).get(&segment)?.upgrade()
    }
}
