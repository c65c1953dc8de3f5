//! Lists and verifies one worker's store. On any failure it returns the reason, never a partial
//! answer.

use std::time::Duration;

use lazyjoin_manifest::Manifest;
use lazyjoin_model::{Address, ClusterId, FileStats, JobId, MIB, SegmentId};
use lazyjoin_protocol::data::DataRequest;
use lazyjoin_protocol::recovery::{Inspected, Inspection};
use lazyjoin_protocol::sizes::MANIFEST_BYTES_MAX;
use lazyjoin_wire::{Connection, Purpose, Security, WireError};

use super::inventory::{Store, Unseen};
use crate::silence::{LastMove, Watch};
use crate::transfer::error_at;

const CONNECT_TIME: Duration = Duration::from_secs(5);
/// Enough for a cold disk to list a large store, or for a slow link to carry its listing.
const ANSWER_TIME: Duration = Duration::from_secs(120);
const ANSWER_BYTES_MAX: usize = 256 << 20;
/// Copies are checked this many at a time, so that a worker that has hung is soon noticed.
const COPIES_PER_CHECK: usize = 16;
const READ_BYTES_PER_SECOND_MIN: u64 = 10 * MIB;

pub(super) struct Inspector<'a> {
    security: &'a Security,
    worker: &'a Address,
    connection: Option<Connection>,
}

impl<'a> Inspector<'a> {
    pub fn new(security: &'a Security, worker: &'a Address) -> Inspector<'a> {
        Inspector { security, worker, connection: None }
    }

    /// Fetches the listing of the store, and every manifest in it.
    pub async fn look(mut self, cluster: ClusterId) -> Result<Store, Unseen> {
        let listing = match self.ask(Inspection::Store, ANSWER_TIME).await? {
            Inspected::Store(listing) => listing,
            other => return Err(self.describe_bad_answer(other).into()),
        };
        if let Some(other) =
            listing.position.map(|it| it.cluster).filter(|&theirs| theirs != cluster)
        {
            return Err(Unseen::OtherCluster(other));
        }
        let mut manifests = Vec::new();
        for &job in &listing.manifests {
            manifests.push((job, self.manifest(job).await?));
        }
        let known = listing.workers.filter(|it| it.cluster == cluster);
        let (workers, departed) = known.map(|it| (it.present, it.departed)).unwrap_or_default();
        Ok(Store {
            segments: listing.segments,
            facts: listing.facts,
            manifests,
            workers,
            departed,
            position: listing.position,
            is_blank: listing.is_blank,
            filled_after: listing.filled_after,
            is_ephemeral: listing.is_ephemeral,
        })
    }

    /// Has the worker note that its blank disk was accepted. If that fails, the next run asks again.
    pub async fn accept_blank(mut self) {
        self.ask(Inspection::AcceptBlank, ANSWER_TIME).await.ok();
    }

    /// The inner error is about this manifest only. Its checksum also exposes one that was replaced
    /// between two pieces.
    async fn manifest(&mut self, job: JobId) -> Result<Result<Manifest, String>, String> {
        let mut text = Vec::new();
        while text.len() <= MANIFEST_BYTES_MAX {
            match self.ask(Inspection::Manifest(job, text.len() as u64), ANSWER_TIME).await? {
                Inspected::Manifest { bytes, .. } if !bytes.is_empty() => text.extend(bytes),
                Inspected::Manifest { written_at, .. } => {
                    return Ok(match Manifest::decode(&text, written_at) {
                        Ok(manifest) if manifest.table.job == job => Ok(manifest),
                        Ok(_) => Err(error_at(self.worker, &"it is the manifest of another job")),
                        Err(error) => Err(error_at(self.worker, &error)),
                    });
                }
                other => return Ok(Err(self.describe_bad_answer(other))),
            }
        }
        Ok(Err(error_at(self.worker, &"the manifest is too long")))
    }

    /// Which of these copies are missing or damaged.
    pub async fn lacking(
        mut self,
        copies: Vec<(SegmentId, FileStats)>,
    ) -> Result<Vec<SegmentId>, String> {
        let mut lacking = Vec::new();
        for batch in copies.chunks(COPIES_PER_CHECK) {
            match self.ask(Inspection::Copies(batch.to_vec()), time_to_read(batch)).await? {
                Inspected::MissingCopies(more) => lacking.extend(more),
                other => return Err(self.describe_bad_answer(other)),
            }
        }
        Ok(lacking)
    }

    /// Whether each of these files is under its `--input`. The list ends early if the worker fails.
    pub async fn has_inputs(mut self, files: &[(String, FileStats)]) -> Vec<bool> {
        let mut verdicts = Vec::new();
        for batch in files.chunks(COPIES_PER_CHECK) {
            match self.ask(Inspection::Inputs(batch.to_vec()), time_to_read(batch)).await {
                Ok(Inspected::Inputs(more)) if more.len() == batch.len() => verdicts.extend(more),
                _ => break,
            }
        }
        verdicts
    }

    async fn ask(&mut self, inspection: Inspection, limit: Duration) -> Result<Inspected, String> {
        let (security, worker) = (self.security, self.worker);
        let exchange = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => security.connect_within(worker, Purpose::Data, CONNECT_TIME).await?,
            };
            connection.set_frame_limit(ANSWER_BYTES_MAX);
            let last_move = LastMove::default();
            let mut watch = Watch::new(&connection, worker, limit, &last_move);
            watch.run(connection.send(&DataRequest::Inspect(inspection))).await?;
            let inspected = watch.run(connection.recv()).await?;
            self.connection = Some(connection);
            Ok::<_, WireError>(inspected)
        };
        exchange.await.map_err(|error| error_at(worker, &error))
    }

    fn describe_bad_answer(&self, answer: Inspected) -> String {
        match answer {
            Inspected::Failed(fault) => error_at(self.worker, &fault),
            _ => error_at(self.worker, &"it answered another question"),
        }
    }
}

fn time_to_read<T>(files: &[(T, FileStats)]) -> Duration {
    let bytes: u64 = files.iter().map(|(_, stats)| stats.bytes).sum();
    ANSWER_TIME + Duration::from_secs(bytes / READ_BYTES_PER_SECOND_MIN)
}
