//! The bytes of a block on its way to a receiver.
//!
//! Any number of receivers may be slow, and each holds up a block or two. So a block that is larger
//! than a batch should be, which takes a very long row, waits on scratch.

use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::PIECE_BYTES_MAX;
use lazyjoin_rows::ReadAt;

use crate::disk::read_fault;
use crate::node::Node;
use crate::traffic::Counters;

pub enum Outgoing {
    Held(Vec<u8>),
    Shelved(Arc<dyn ReadAt>, u32),
}

/// Yields a block's bytes in order.
pub struct Parts {
    node: Arc<Node>,
    block: Outgoing,
    offset: u32,
}

impl Outgoing {
    /// May block.
    pub fn new(node: &Node, bytes: Vec<u8>) -> Outgoing {
        if bytes.len() as u64 <= 2 * node.budget.merge_target_bytes {
            return Outgoing::Held(bytes);
        }
        let length = bytes.len() as u32;
        Outgoing::Shelved(node.runs.shelve(bytes, &Counters::default()).into(), length)
    }

    pub fn bytes(&self) -> u32 {
        match self {
            Outgoing::Held(bytes) => bytes.len() as u32,
            Outgoing::Shelved(_, bytes) => *bytes,
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        match self {
            Outgoing::Held(bytes) => bytes.capacity() as u64,
            Outgoing::Shelved(..) => 2 * PIECE_BYTES_MAX as u64,
        }
    }

    pub fn parts(self, node: &Arc<Node>) -> Parts {
        Parts { node: node.clone(), block: self, offset: 0 }
    }
}

impl Parts {
    pub async fn next(&mut self) -> Result<Option<Bytes>, Fault> {
        let part = match &mut self.block {
            Outgoing::Held(bytes) => std::mem::take(bytes),
            Outgoing::Shelved(_, bytes) if self.offset == *bytes => Vec::new(),
            Outgoing::Shelved(place, bytes) => {
                let (place, offset) = (place.clone(), self.offset);
                let mut part = vec![0; ((*bytes - offset) as usize).min(2 * PIECE_BYTES_MAX)];
                self.offset += part.len() as u32;
                let read = move || place.read_exact_at(&mut part, offset.into()).map(|()| part);
                self.node.disk.streams.run(read).await.map_err(read_fault)?
            }
        };
        Ok((!part.is_empty()).then(|| part.into()))
    }
}
