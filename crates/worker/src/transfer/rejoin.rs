//! Makes a copy of a segment by joining its blocks again. See `recipes`.

use std::sync::Arc;

use lazyjoin_model::{FileFacts, SegmentId, Sides};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Piece;
use lazyjoin_rows::{Content, Intake, Shape, StoredBlock};

use super::Setback;
use super::links::Exchange;
use crate::compute::JoinWork;
use crate::node::Node;
use crate::pool::Lane;
use crate::spool::SpoolWriter;
use crate::traffic::{Counters, Receipt};

pub struct Rejoin {
    pub segment: SegmentId,
    pub facts: FileFacts,
    pub shape: Shape,
    pub owns: Sides<bool>,
    pub memory_bytes: u64,
}

impl Rejoin {
    /// `exchange` begins with the recipe.
    pub async fn run(
        self,
        node: &Arc<Node>,
        mut exchange: Exchange<'_>,
        receipt: &mut Receipt,
    ) -> Result<(), Setback> {
        let Rejoin { segment, facts, shape, owns, memory_bytes } = self;
        let counters = Counters::default();
        let mut spool = SpoolWriter::new(node, &counters);
        exchange.next().await?;
        while let Some(piece) = exchange.next().await? {
            match piece {
                Piece::Block { side, keys_only, partition, rows, bytes }
                    if spool.lacking() == 0 =>
                {
                    let content = if keys_only { Content::Keys } else { Content::Rows };
                    spool.begin(StoredBlock { side, content, partition, rows, handle: bytes });
                }
                Piece::Bytes(bytes) if bytes.len() as u64 <= spool.lacking() => {
                    receipt.copied(bytes.len() as u64);
                    spool.append(&bytes).await.map_err(Setback::Local)?;
                }
                _ => {
                    return Err(Setback::Broken("a block's bytes disagree with its header".into()));
                }
            }
        }
        drop(exchange);
        if spool.lacking() > 0 {
            return Err(Setback::Broken("the answer ended inside a block".into()));
        }
        let blocks = spool.finish().await.map_err(Setback::Local)?;
        let intake = Intake { blocks, owns, result_rows_max: facts.rows };
        let (work, shared) = (JoinWork { segment, serial: 0, shape, intake }, node.clone());
        let joining = node
            .compute
            .run_in(Lane::Urgent(0), move |cancelled| work.write(&shared, memory_bytes, cancelled));
        let (draft, joined) = joining.await.map_err(Setback::Local)?;
        if joined.facts != facts {
            return Err(Setback::Local(Fault::Changed));
        }
        node.sums.insert(joined.sums);
        node.disk.chores.run(move || draft.commit(segment, &facts)).await.map_err(Setback::Local)
    }
}
