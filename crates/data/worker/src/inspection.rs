//! Answers `lazyjoin recover`, which asks on the data port because there may be no leader. A folder
//! that cannot be read is reported as a failure and never as empty, or the recovery would conclude
//! that its files are lost.

use std::io;
use std::sync::Arc;

use lazyjoin_model::Tenure;
use lazyjoin_protocol::recovery::{Inspected, Inspection, StoreListing};

use crate::blank::Blankness;
use crate::disk::read_fault;
use crate::node::Node;
use crate::{input_checks, store};

pub async fn inspect(node: &Arc<Node>, inspection: Inspection) -> Inspected {
    let (file_ops, shared) = (&node.disk.file_ops, node.clone());
    let inspected = match inspection {
        Inspection::Store => file_ops.run(move || list(&shared)).await.map(Inspected::Store),
        Inspection::AcceptBlank => {
            let accept = move || {
                shared.witness.with_blankness(Blankness::accept).and_then(|()| list(&shared))
            };
            file_ops.run(accept).await.map(Inspected::Store)
        }
        Inspection::Manifest(job, offset) => {
            let read = file_ops.run(move || shared.store.manifests.read_piece(job, offset)).await;
            read.map(|(bytes, written_at)| Inspected::Manifest { bytes, written_at })
        }
        Inspection::Inputs(files) => {
            let verdicts = input_checks::verify(node, files, &Default::default()).await;
            return Inspected::Inputs(verdicts.iter().map(Result::is_ok).collect());
        }
        Inspection::Copies(copies) => {
            return store::confirm(node, copies, &Default::default())
                .await
                .map_or_else(Inspected::Failed, Inspected::MissingCopies);
        }
    };
    inspected.unwrap_or_else(|error| Inspected::Failed(read_fault(error)))
}

fn list(node: &Node) -> io::Result<StoreListing> {
    let blankness = |it: &mut Blankness, has_position| {
        Ok((it.is_blank(has_position)?, it.filled_after()?, it.tenure()))
    };
    let (is_blank, filled_after, tenure) = node.witness.with_blankness(blankness)?;
    Ok(StoreListing {
        position: node.witness.newest(),
        segments: node.store.list(None)?,
        manifests: node.store.manifests.list()?,
        facts: node.store.drop_records.list()?,
        workers: node.members.saved()?,
        is_blank,
        filled_after,
        is_ephemeral: tenure != Tenure::Stable,
    })
}
