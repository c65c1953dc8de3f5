//! What all of a worker's tasks and threads share.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use lazyjoin_budget::Budget;
use lazyjoin_model::{Checksum, JobId, SegmentId, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::S3Endpoint;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::authorization::Authorizer;
use crate::compute::{ClassSets, PastRecuts};
use crate::coordinators::Coordinators;
use crate::disk::Disk;
use crate::input::{Input, InputThreads};
use crate::input_checks::Unreadable;
use crate::landmarks::Landmarks;
use crate::members::Members;
use crate::metrics::Metrics;
use crate::mount::Mount;
use crate::objects::Objects;
use crate::outflow::Outflow;
use crate::pool::{COMPUTE_NICENESS, Pool};
use crate::postings::Postings;
use crate::quota::Quota;
use crate::runs::Runs;
use crate::sieve::Sieves;
use crate::spool::Spools;
use crate::store::{Descriptions, Store};
use crate::sums::SumsCache;
use crate::transfer::{Connections, Packables, Peers};
use crate::usage::Processors;
use crate::witness::Witness;

pub struct Node {
    /// As at the start. [`Node::current_budget`] has the scratch that there is now.
    pub budget: Budget,
    /// For scans, joins and whatever else reads a whole file. Each thread has one workspace.
    pub compute: Pool,
    pub merges: Pool,
    pub processors: Processors,
    pub buffers: Quota,
    /// For Parquet pages that would have been spilled, had scratch not been full.
    pub held_pages: Quota,
    pub disk: Arc<Disk>,
    pub input: Input,
    pub descriptions: Arc<Descriptions>,
    pub input_threads: InputThreads,
    pub mount: Arc<Mount>,
    pub landmarks: Landmarks,
    pub unreadable_inputs: Unreadable,
    /// The executable in which to try suspect files. See [`crate::Config::program`].
    pub program: Option<PathBuf>,
    pub store: Arc<Store>,
    pub witness: Witness,
    pub members: Members,
    pub authorizer: Authorizer,
    /// Whether any join is running or queued, as the leader last said.
    pub cluster_has_joins: AtomicBool,
    pub s3_endpoint: OnceLock<S3Endpoint>,
    pub sums: SumsCache,
    pub packables: Packables,
    pub class_sets: ClassSets,
    pub sieves: Sieves,
    pub postings: Postings,
    pub past_recuts: PastRecuts,
    pub runs: Arc<Runs>,
    pub spools: Arc<Spools>,
    pub connections: Connections,
    pub peers: Peers,
    pub objects: Objects,
    pub outflow: Outflow,
    pub metrics: Metrics,
    pub coordinators: Coordinators,
    /// Cancelled when the worker is to hand over its work and stop.
    pub drain: CancellationToken,
    /// See [`Config`](crate::Config).
    pub notice: std::time::Duration,
    pub notices: mpsc::UnboundedSender<Notice>,
}

/// Something that happened without an order, which the dispatcher reports to the leader. The
/// channel needs no bound, since there is at most one notice for each upload and each failed read.
#[derive(Debug)]
pub enum Notice {
    Uploaded(JobId),
    Indexed(SegmentId, Vec<u8>),
    InputChanged,
    InputDiffers(String, Checksum),
    Lost(SegmentId),
    ManifestLost,
    /// `scan` tells these runs from those of a later scan of the split.
    DamagedRuns {
        job: JobId,
        split: SplitId,
        scan: u64,
        fault: Fault,
    },
}

impl Node {
    /// Blocks, because it reads the witnessed log position and the list of coordinators.
    pub fn new(
        budget: Budget,
        disk: Arc<Disk>,
        tenure: lazyjoin_model::Tenure,
        input: Option<PathBuf>,
        connections: Connections,
        notices: mpsc::UnboundedSender<Notice>,
        runtime: Handle,
    ) -> std::io::Result<Node> {
        let processors = Processors::default();
        let runs = Arc::new(Runs::new(&budget, disk.clone()));
        let spools = Arc::new(Spools::new(budget.blocks, runs.clone(), disk.clone()));
        Ok(Node {
            budget,
            compute: Pool::new("compute", budget.workspaces, COMPUTE_NICENESS)
                .counted_in(&processors),
            merges: Pool::new("merge", budget.merges, 0).counted_in(&processors),
            processors,
            buffers: Quota::new(budget.buffer_bytes),
            mount: Mount::new(input.clone(), &disk.data).into(),
            input_threads: InputThreads::default(),
            input: Input(input),
            descriptions: Arc::default(),
            program: None,
            notice: Default::default(),
            store: Arc::new(Store::new(disk.clone(), notices.clone())),
            authorizer: Authorizer::default(),
            cluster_has_joins: false.into(),
            s3_endpoint: OnceLock::new(),
            witness: Witness::load(disk.clone(), tenure)?,
            landmarks: Landmarks::default(),
            unreadable_inputs: Unreadable::default(),
            members: Members::new(disk.clone()),
            class_sets: ClassSets::default(),
            sieves: Sieves::default(),
            postings: Postings::default(),
            past_recuts: PastRecuts::default(),
            sums: SumsCache::new(budget.sums_bytes),
            packables: Packables::default(),
            runs,
            held_pages: Quota::new(lazyjoin_rows::row_bytes_max() as u64),
            connections,
            peers: Peers::default(),
            outflow: Outflow::default(),
            metrics: Metrics::default(),
            coordinators: Coordinators::load(disk.clone())?,
            drain: CancellationToken::new(),
            objects: Objects::new(&budget, spools.memory.clone(), runtime),
            spools,
            disk,
            notices,
        })
    }

    /// With no link to leave idle, its scans and joins need not give way to every other program on the machine.
    pub fn work_alone(&mut self) {
        self.compute = Pool::new("compute", self.budget.workspaces, 0).counted_in(&self.processors);
    }

    pub fn current_budget(&self) -> Budget {
        let mut budget = self.budget;
        budget.runs.scratch_bytes = self.runs.scratch_quota().bytes_max();
        budget.blocks.scratch_bytes = self.spools.scratch_quota().bytes_max();
        budget
    }
}
