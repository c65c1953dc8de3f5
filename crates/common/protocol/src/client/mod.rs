//! Between a client and a coordinator: each [`Request`] gets one [`Reply`], and a connection can
//! carry any number of them.
//!
//! Every request is idempotent, so a client simply sends it again if the reply was lost.

mod cluster;
mod jobs;
mod refusal;
mod requests;
mod responses;
mod tables;

pub use cluster::{Balance, CoordinatorStatus, Retirement, Status, WorkerStatus};
pub use jobs::{
    JobState, JobStatus, LISTED_JOBS_MAX, ListedJob, ListedState, Phase, Progress, SlowLink,
};
pub use refusal::Refusal;
pub use requests::Request;
pub use responses::{Reply, Response};
pub use tables::{Lease, LeaseRequest, TableStatus};
