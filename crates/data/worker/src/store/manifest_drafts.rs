//! Puts manifests together on disk from their pieces.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};

use lazyjoin_model::JobId;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, ManifestPiece};

use super::{Draft, Store};
use crate::disk::write_fault;
use crate::pool::lock;

/// The unfinished manifests of one session, each with its count of pieces. They are deleted with the
/// last clone, so a write that outlasts its session cannot touch the manifests of the next.
#[derive(Clone, Default)]
pub struct ManifestDrafts(Arc<Mutex<HashMap<JobId, (Draft, usize)>>>);

impl ManifestDrafts {
    /// Blocks. A failure deletes the draft.
    pub fn append(
        &self,
        store: &Arc<Store>,
        job: JobId,
        piece: ManifestPiece,
    ) -> Result<Answer, Fault> {
        let earlier = lock(&self.0).remove(&job);
        let mut draft = match earlier {
            _ if piece.index == 0 => Draft::create(store.clone())?,
            Some((draft, pieces)) if pieces == piece.index => draft,
            _ => return Err(Fault::Missing),
        };
        piece
            .text
            .reader()
            .and_then(|mut it| io::copy(&mut it, &mut draft))
            .map_err(write_fault)?;
        if piece.is_last {
            return store.store_manifest(job, draft).map(|()| Answer::Synced);
        }
        lock(&self.0).insert(job, (draft, piece.index + 1));
        Ok(Answer::Appended)
    }
}
