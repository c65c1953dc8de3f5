//! A request without its long texts, which is still enough to recognize a repeat.
//!
//! It has the same form as a whole request, so snapshots and manifests store either. It keeps the
//! names of the job, its tables and its folder, the kind of work and the output's format. It is never run.

use lazyjoin_model::{
    AttachOptions, JobRequest, JoinRequest, JoinSpec, OutputFormat, Work, WriteOptions,
};
use xxhash_rust::xxh3::xxh3_128;

/// A digest of the work and the write's options takes the place of a join's columns and predicates, or
/// of an attach's options.
pub(crate) fn abridged(request: &JobRequest) -> JobRequest {
    let bytes = postcard::to_stdvec(&(&request.work, &request.write)).expect("it is plain data");
    let digest = format!("(abridged {:032x})", xxh3_128(&bytes));
    let work = match &request.work {
        Work::Join(JoinRequest { tables, spec, policy }) => {
            let spec = JoinSpec { select: vec![digest], ..JoinSpec::new(Vec::new(), spec.how) };
            Work::Join(JoinRequest { tables: tables.clone(), spec, policy: *policy })
        }
        Work::Attach { folder, .. } => {
            let options = AttachOptions { filter: Some(digest), ..AttachOptions::default() };
            Work::Attach { folder: folder.clone(), options }
        }
        // Its write's options have no effect, so nothing need stand for them.
        Work::Load { .. } => request.work.clone(),
    };
    let format = match &request.write.format {
        OutputFormat::Files(_) => OutputFormat::Files(None),
        format => format.clone(),
    };
    let write = WriteOptions { format, partition_by: Vec::new(), ..request.write };
    JobRequest { work, write, name: request.name.clone(), into: request.into.clone(), ..*request }
}
