//! Holds the bytes of a block until its receiver takes them.
//!
//! Any number of receivers may be slow, and each keeps a block or two waiting. So a block that is far
//! larger than a batch, which happens only with a very long row, waits on scratch and not in memory.

use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::PIECE_BYTES_MAX;
use lazyjoin_rows::ReadAt;

use crate::disk::read_fault;
use crate::node::Node;
use crate::scratch::Extent;
use crate::traffic::Counters;

pub enum Outgoing {
    Held(Vec<u8>),
    Spilled { extent: Arc<Extent>, bytes: u32 },
}

/// Yields a block's bytes in order.
pub struct Parts {
    node: Arc<Node>,
    block: Outgoing,
    offset: u32,
}

impl Outgoing {
    /// Blocks if the bytes must be spilled.
    pub fn new(node: &Node, mut bytes: Vec<u8>) -> Outgoing {
        bytes.shrink_to_fit();
        if bytes.len() as u64 <= 2 * node.budget.merge_target_bytes {
            return Outgoing::Held(bytes);
        }
        match node.runs.spill(&bytes, &Counters::default()) {
            Ok(extent) => Outgoing::Spilled { extent: Arc::new(extent), bytes: bytes.len() as u32 },
            // A narrower pass would not make the row shorter, so it is sent from memory.
            Err(_) => Outgoing::Held(bytes),
        }
    }

    pub fn bytes(&self) -> u32 {
        match self {
            Outgoing::Held(bytes) => bytes.len() as u32,
            Outgoing::Spilled { bytes, .. } => *bytes,
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        match self {
            Outgoing::Held(bytes) => bytes.capacity() as u64,
            Outgoing::Spilled { .. } => 2 * PIECE_BYTES_MAX as u64,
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
            Outgoing::Spilled { bytes, .. } if self.offset == *bytes => Vec::new(),
            Outgoing::Spilled { extent, bytes } => {
                let (extent, offset) = (extent.clone(), self.offset);
                let mut part = vec![0; ((*bytes - offset) as usize).min(2 * PIECE_BYTES_MAX)];
                self.offset += part.len() as u32;
                let read = move || extent.read_exact_at(&mut part, offset.into()).map(|()| part);
                self.node.disk.streams.run(read).await.map_err(read_fault)?
            }
        };
        Ok((!part.is_empty()).then(|| part.into()))
    }
}
