//! Everything that lazyjoin does in object storage: listing, reading and writing objects, and the
//! metadata of Delta and Iceberg tables. S3, Google Cloud Storage, Azure, HDFS and a file system that all workers
//! share differ only in `stores`.
//!
//! A worker gets a [`Bucket`] from [`Buckets`], and calls its async methods for the leader. A
//! bucket is only a connection, and keeps no state between calls.
//!
//! Credentials and endpoints come from this process's environment, and appear in no error. Every
//! call ends after a few retries. Whether to try again after that is for the leader to decide.

mod answers;
mod bucket;
mod deletion_vector;
mod delta;
mod fault;
mod file_list;
mod folder;
mod formats;
mod found;
mod iceberg;
mod markers;
mod metadata_budget;
mod next_version;
mod output;
mod schema_size;
mod spool;
mod stamps;
mod steps;
mod stores;
mod turns;
mod upload;

pub use self::iceberg::{find_local_iceberg, list_iceberg};
pub use bucket::{Bucket, Buckets};
pub use deletion_vector::decode_deletion_vector;
pub use delta::{
    ServedFile, ServedLog, ServedLogWriter, find_local_delta, list_delta, split_zone, vector_file,
};
pub use file_list::parse_file_list;
pub use found::Found;
pub use output::{
    DataFiles, IndexEntry, JobFolder, ListedFile, Place, PlannedFile, SourcePiece, bind,
    declare_that_jobs_have_no_copy, parse_layout,
};
pub use steps::counting_steps;
pub use stores::persistence::uploading;
pub use stores::shared_folders::{
    real_path, set_threads_for_shared_folders, set_umask_of_tables, sync_upwards,
};
pub use upload::UploadMemory;

type Result<T> = std::result::Result<T, lazyjoin_protocol::Fault>;

/// Runs work that blocks, as that of the formats' libraries does, without holding up the caller's runtime.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let steps = steps::StepCounter::current();
    tokio::task::spawn_blocking(|| steps.around(work)).await.map_err(stopped)?
}

/// The same, for work that touches `url` if that is in a shared folder.
async fn blocking_at<T: Send + 'static>(
    url: &lazyjoin_model::Url,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let runtime = tokio::runtime::Handle::current();
    let work = move || {
        let _runtime = runtime.enter();
        work()
    };
    stores::shared_folders::in_folder(url.key(), work).await.map_err(stopped)?
}

fn stopped(_: tokio::task::JoinError) -> lazyjoin_protocol::Fault {
    lazyjoin_protocol::Fault::StorageUnavailable("the worker is stopping".into())
}
