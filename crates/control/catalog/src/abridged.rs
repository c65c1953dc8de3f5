//! A request without its long texts, which is still enough to recognize a repeat.
//!
//! It has the same form as a whole request, so snapshots and manifests store either. It keeps the
//! names of the job, its tables and its folder, the kind of work and the output's format. It is never run.

use lazyjoin_model::{
    AttachOptions, JobRequest, JoinRequest, JoinSpec, Layout, Marks, OutputFormat, Work,
    WriteOptions,
};
use serde::Serialize;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// A digest of the work and the write's options takes the place of a join's columns and predicates, or
/// of an attach's options.
pub(crate) fn abridged(request: &JobRequest) -> JobRequest {
    let digest = format!("(abridged {:032x})", xxh3_128(&arguments(request)));
    let work = match &*request.written_work() {
        Work::Join(JoinRequest { tables, spec, policy, .. }) => {
            let spec = JoinSpec { select: vec![digest], ..JoinSpec::new(Vec::new(), spec.how) };
            Work::Join(JoinRequest::new(tables.clone(), spec, *policy))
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
    let (name, into) = (request.name.clone(), request.into.clone());
    let (input_versions, statement_tables, binding) = Default::default();
    JobRequest { work, write, name, into, input_versions, statement_tables, binding, ..*request }
}

/// Of all that a repeat must share with its job. Lineages store it, so no release may give another number for
/// the same request.
pub(crate) fn digest(request: &JobRequest) -> u64 {
    let others = bytes(&(&request.into, request.copies_across, request.refresh, request.replace));
    xxh3_64(&[arguments(request), others].concat())
}

/// Roughly what a request takes to keep. The catalog stores a sum of these, so no release may give
/// another number for the same request.
pub(crate) fn request_bytes(request: &JobRequest) -> usize {
    let JobRequest { name, is_name_generated, token, into, replace, .. } = request;
    let limits = (request.stall_timeout, request.deadline, request.copies_across);
    bytes(&(name, is_name_generated, token, into, replace, limits)).len() + arguments(request).len()
}

/// The work and the write's options. Digests of these bytes are stored, so no release may give other
/// bytes for the same request. Leave the tuples as they are: append a new field after them, with its
/// name, and only if it has another value than stored requests get by default.
fn arguments(request: &JobRequest) -> Vec<u8> {
    let work = match &*request.written_work() {
        Work::Join(JoinRequest { tables, spec, policy, query, other_plan: _, target: _ }) => {
            let JoinSpec { on, how, predicates, suffixes, select, encodings, steps } = spec;
            let mut work =
                bytes(&(0u8, tables, on, how, predicates, suffixes, select, encodings, policy));
            if *steps != Box::default() || *query != Box::default() {
                work.extend(bytes(&("query", steps, query)));
            }
            work
        }
        Work::Attach { folder, options } => {
            let AttachOptions {
                min_copies,
                min_workers,
                accepted_inputs,
                allows_absent,
                filter,
                is_listed_by_client,
                other_side,
                marks,
                skips_stamps,
                replicates,
                accepted_deletions,
            } = options;
            let workers = (min_copies, min_workers, accepted_inputs, allows_absent);
            let mut work = bytes(&(1u8, folder, workers, filter, is_listed_by_client, other_side));
            if *marks != Marks::default() {
                work.extend(bytes(&("marks", marks)));
            }
            if *skips_stamps {
                work.extend(bytes(&"skips_stamps"));
            }
            if *replicates {
                work.extend(bytes(&"replicates"));
            }
            if !accepted_deletions.is_empty() {
                work.extend(bytes(&("accepted_deletions", accepted_deletions)));
            }
            work
        }
        Work::Load { digest } => bytes(&(2u8, digest)),
    };
    let WriteOptions { format, mode, partition_by, file_bytes } = &request.write;
    let write = bytes(&(mode, partition_by, file_bytes));
    let OutputFormat::Files(Some(layout)) = format else {
        return [work, bytes(format), write].concat();
    };
    let Layout { schema, partition_by, stores_partition_columns, spreads_files, rules } = layout;
    let format = bytes(&(2u8, Some((schema, partition_by, stores_partition_columns))));
    let later = if *spreads_files { bytes(&"spreads_files") } else { Vec::new() };
    let rules = if *rules == Box::default() { Vec::new() } else { bytes(&("rules", rules)) };
    [work, format, write, later, rules].concat()
}

fn bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use lazyjoin_stored::{decode, encode, format_4};

    use super::*;

    #[test]
    fn a_request_of_format_4_keeps_its_digest_and_its_size() {
        for old in lazyjoin_shapes::samples::<format_4::JobRequest>() {
            let (old, request) = (&old.value, decode(&encode(&old.value)).unwrap());
            assert_eq!(arguments(&request), bytes(&(&old.work, &old.write)));
            assert_eq!(request_bytes(&request), bytes(old).len());
        }
    }
}
