//! Answers each [`Question`] from the leader. Questions run concurrently, and share no state but the drafts of manifests.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Address, FileStats, InputState, JobId, Landmark, Marks, MountedDisk, Schema, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Described, DescribedFile, FileState, Question};
use lazyjoin_rows::{
    CHUNK_BYTES, ChunkSums, Description, cancellable, checksum_range, describe_summed,
    describe_with, merge_schema_into,
};
use tokio::time::timeout;

use crate::compute::isolation::{Input, Work, try_isolated};
use crate::compute::{
    count_marks, file_fault, for_question, page_spiller, sample, size_estimate, strike_marked,
};
use crate::disk::{read_fault, write_fault};
use crate::input::OpenFile;
use crate::input_checks::{presence, verify};
use crate::mounted_disks::DiskCheck;
use crate::node::Node;
use crate::parts::{PackedPaths, Parts};
use crate::place::state_of;
use crate::pool::Lane;
use crate::reader::cancellation;
use crate::store::{Draft, ManifestDrafts, Records};
use crate::waits::InputWatch;
use crate::{census, objects, store};

/// How many files have their sizes looked up in one call on an input thread.
const SIZES_AT_ONCE: usize = 256;
/// A file of more than two such parts is checksummed by several threads.
const PART_BYTES: u64 = 16 * CHUNK_BYTES;
/// A read for an attach that finds no descriptor is tried again so often, with this pause.
const SHORTAGE_RETRIES_MAX: u32 = 20;
const SHORTAGE_PAUSE: std::time::Duration = std::time::Duration::from_millis(500);
/// An attach can do without the records of earlier ones, so it does not wait long for the data disk.
const RECORDS_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(3);

/// `is_suspect` means that a worker was lost while it read these files, so each is tried in a child
/// process first.
pub async fn answer(
    node: Arc<Node>,
    question: Question,
    is_suspect: bool,
    watch: InputWatch,
    mut parts: Parts,
    drafts: ManifestDrafts,
) -> Answer {
    let (file_ops, shared) = (&node.disk.file_ops, node.clone());
    let answer = match question {
        Question::Describe { job, folder, marks, landmarks, disks } => {
            let wanted = Wanted { folder, marks, landmarks, disks };
            match describe(&node, job, wanted, is_suspect, &watch, &mut parts).await {
                Ok(described) => Ok(Answer::Described(described)),
                Err((file, fault)) => Ok(Answer::Failed { file: Some(file), fault }),
            }
        }
        Question::List { folder, marks } => list(&node, folder, marks, &watch, &mut parts).await,
        Question::Ping => Ok(Answer::Pong),
        Question::Probe(peers) => Ok(probe(&node, peers).await),
        Question::Sample(mut wanted) => match wanted.census.take() {
            Some(it) => census::take_part(&node, *wanted, it, is_suspect, &watch).await,
            None => sample(&node, *wanted, is_suspect, &watch).await,
        }
        .map(Answer::Sampled),
        Question::SizeEstimate(wanted) => {
            size_estimate(&node, *wanted, is_suspect, &watch).await.map(Answer::SizeEstimated)
        }
        Question::Inventory(job) => {
            let inventory = file_ops.run(move || shared.store.list_readable(job)).await;
            inventory.map(Answer::Inventory).map_err(read_fault)
        }
        Question::Confirm(segments) => {
            store::confirm(&node, segments, &watch).await.map(Answer::MissingCopies)
        }
        Question::Verify(segments) => {
            store::verify(&node, segments, &watch).await.map(Answer::MissingCopies)
        }
        Question::VerifyOlder(segments, age) => {
            store::verify_older(&node, segments, age, &watch).await.map(Answer::MissingCopies)
        }
        Question::Adopt(links) => {
            store::adopt(&node, links, &watch).await.map(Answer::MissingCopies)
        }
        Question::Recut(task) => node.past_recuts.recut(&node, *task, &watch).await,
        Question::CountMarks(list) => count_marks(&node, *list, &watch).await,
        Question::StrikeMarked(task) => strike_marked(&node, *task, &watch).await,
        Question::VerifyInputs(files) => {
            Ok(Answer::InputsVerified(verify(&node, files, &watch).await))
        }
        Question::Locate(paths) => {
            let located = with_paths(&node, &watch, paths, |node, paths| {
                paths.map(|it| presence(node, &it)).collect()
            });
            Ok(Answer::Located(located.await))
        }
        Question::Landmarks { folder, paths } => {
            let chosen = with_paths(&node, &watch, paths, move |node, paths| {
                node.landmarks.survey(&node.input, Vec::new()).finish(&folder, paths).landmarks
            });
            Ok(Answer::Landmarks(chosen.await))
        }
        Question::Witness(position, facts) => {
            let witness = move || {
                let recorded = shared.store.drop_records.witness(&facts).map_err(write_fault);
                // The position exposes old coordinators even if this worker does not count as a witness.
                shared.witness.sync(position)?;
                shared.members.save(position.cluster);
                shared.mount.restore_history(&shared.disk);
                recorded
            };
            file_ops.run(witness).await
        }
        Question::Manifests => {
            let manifests = file_ops.run(move || shared.store.manifests.list_checked()).await;
            manifests
                .map(|[intact, damaged, absent]| Answer::Manifests(intact, damaged, absent))
                .map_err(read_fault)
        }
        Question::StorageRequest(request) => {
            let response =
                objects::run_storage_request(&node, request, is_suspect, &watch, &mut parts);
            lazyjoin_storage::counting_steps(watch.steps(), response).await
        }
        Question::StoreManifest { job, piece } => {
            file_ops.run(move || drafts.append(&shared.store, job, piece)).await
        }
    };
    let answer = async { parts.finish(answer?).await }.await;
    answer.unwrap_or_else(|fault| Answer::Failed { file: None, fault })
}

async fn probe(node: &Node, peers: Vec<(WorkerId, Address)>) -> Answer {
    let store = node.store.clone();
    let writing = node.disk.file_ops.run(move || Draft::create(store)?.probe());
    let dial = async |(peer, address)| (!node.connections.reaches(&address).await).then_some(peer);
    let unreached = join_all(peers.into_iter().map(dial)).await.into_iter().flatten().collect();
    Answer::Probed { disk_fault: writing.await.err(), unreached }
}

/// Runs a search of `--input`, which calls its last argument at each step, and stops once nobody
/// waits for it.
async fn search<T: Send + 'static>(
    node: &Arc<Node>,
    watch: &InputWatch,
    folder: &str,
    search: impl FnOnce(&Node, &str, &dyn Fn() -> bool) -> T + Send + 'static,
) -> T {
    let (shared, steps, folder) = (node.clone(), watch.clone(), folder.to_owned());
    let found = node.input_threads.calls.at(&folder).run(move |cancelled| {
        search(&shared, &folder, &|| {
            steps.note_step();
            !cancelled.load(Ordering::Relaxed)
        })
    });
    watch.around(found).await
}

async fn list(
    node: &Arc<Node>,
    folder: String,
    marks: Marks,
    watch: &InputWatch,
    parts: &mut Parts,
) -> Result<Answer, Fault> {
    let (input, paths) = search(node, watch, &folder, move |node, folder, go_on| {
        node.mount.observe(|_| node.input.list(folder, marks, go_on, &drop))
    })
    .await;
    let mut batches =
        stream::iter(paths.map_err(|(_, fault)| fault)?.0.unpack()).chunks(SIZES_AT_ONCE);
    while let Some(paths) = batches.next().await {
        let sizes = search(node, watch, &folder, move |node, _, _| {
            let with_size = |path: String| node.input.bytes(&path).map(|bytes| (path, bytes));
            paths.into_iter().map(with_size).collect::<Result<Vec<_>, _>>()
        });
        let sizes = sizes.await?;
        parts.add(|part| part.sizes.extend(sizes)).await?;
    }
    Ok(Answer::Listed(Vec::new(), input))
}

/// Runs `look` on the threads of these paths, which are of one table, with a step for each.
async fn with_paths<T: Send + 'static>(
    node: &Arc<Node>,
    watch: &InputWatch,
    paths: Vec<String>,
    look: impl FnOnce(&Node, &mut dyn Iterator<Item = String>) -> T + Send + 'static,
) -> T {
    let first = paths.first().cloned().unwrap_or_default();
    let look = |node: &Node, _: &str, go_on: &dyn Fn() -> bool| {
        look(node, &mut paths.into_iter().take_while(|_| go_on()))
    };
    search(node, watch, &first, look).await
}

/// What a [`Question::Describe`] is about.
#[derive(Clone)]
struct Wanted {
    folder: String,
    marks: Marks,
    landmarks: Option<Vec<Landmark>>,
    disks: Vec<MountedDisk>,
}

/// Returns the paths to describe, and an answer that lacks only their descriptions.
fn find_files(
    node: &Node,
    Wanted { folder, marks, landmarks, disks }: Wanted,
    go_on: &dyn Fn() -> bool,
) -> Result<(PackedPaths, Described), (String, Fault)> {
    let find = || {
        let survey = landmarks.map(|earlier| node.landmarks.survey(&node.input, earlier));
        let check = DiskCheck::new(&node.input, &folder, disks);
        let enter = |folder: String| {
            check.enter(&folder);
            survey.iter().for_each(|it| it.enter(&folder));
        };
        let ((paths, left_out), is_empty_folder) =
            (node.input.list(&folder, marks, go_on, &enter)?, node.input.is_empty_at(&folder)?);
        let files = || paths.clone().unpack().take_while(|_| go_on());
        let sighting = survey.map(|it| it.finish(&folder, files())).unwrap_or_default();
        Ok((
            paths,
            Described {
                is_empty_folder,
                sighting,
                left_out,
                disks: check.finish(),
                ..Described::default()
            },
        ))
    };
    let is_folder = |input: &InputState| matches!(input, InputState::Folder { .. });
    let (input, found) = node.mount.observe(|input| is_folder(input).then(find));
    let (paths, described) = found.filter(|_| is_folder(&input)).transpose()?.unwrap_or_default();
    Ok((paths, Described { input, ..described }))
}

/// Only this worker can describe its files, so a passing lack of descriptors would fail the attach.
async fn outlasting_shortage<F: Future>(
    attempt: impl Fn() -> F,
    error_of: impl Fn(&F::Output) -> Option<&String>,
) -> F::Output {
    for _ in 0..SHORTAGE_RETRIES_MAX {
        let outcome = attempt().await;
        if !error_of(&outcome).is_some_and(|it| lazyjoin_protocol::is_lack_of_descriptors(it)) {
            return outcome;
        }
        tokio::time::sleep(SHORTAGE_PAUSE).await;
    }
    attempt().await
}

async fn describe(
    node: &Arc<Node>,
    job: JobId,
    wanted: Wanted,
    is_suspect: bool,
    watch: &InputWatch,
    parts: &mut Parts,
) -> Result<Described, (String, Fault)> {
    let marks = wanted.marks;
    let finding = || {
        let own = wanted.clone();
        search(node, watch, &wanted.folder, move |node, _, go_on| find_files(node, own, go_on))
    };
    let finding = outlasting_shortage(finding, |found| match found {
        Ok((_, Described { input: InputState::Unreadable(error), .. }))
        | Err((_, Fault::Disk(error))) => Some(error),
        _ => None,
    });
    let (paths, mut described) = finding.await?;
    let (store, shared) = (node.store.clone(), node.descriptions.clone());
    let opening = node.disk.file_ops.run(move || Arc::new(Records::open(store, shared, job)));
    let records = &timeout(RECORDS_WAIT_MAX, opening).await.ok();
    // A few at a time, so that the scans of other jobs get their turns.
    let mut descriptions = stream::iter(paths.unpack())
        .map(|path| {
            let own = path.clone();
            let reading =
                move || describe_file(node, own.clone(), records, marks, is_suspect, watch);
            let reading = outlasting_shortage(reading, |read| match read {
                Err(Fault::Disk(error)) => Some(error),
                _ => None,
            });
            reading.map(|description| (description, path))
        })
        .buffered(2 * node.budget.workspaces);
    while let Some((description, path)) = descriptions.next().await {
        let (stats, schema, state) = description.map_err(|fault| (path.clone(), fault))?;
        let schema_index = merge_schema(&mut described.schemas, schema).await;
        let schema_index = schema_index.map_err(|fault| (path.clone(), fault))?;
        let state = wanted.landmarks.is_some().then_some(state);
        let file = DescribedFile { path: path.clone(), stats, schema_index, state };
        parts.add(|part| part.described.push(file)).await.map_err(|fault| (path, fault))?;
    }
    if let Some(records) = records.clone() {
        timeout(RECORDS_WAIT_MAX, tokio::task::spawn_blocking(move || records.commit())).await.ok();
    }
    Ok(described)
}

/// Returns the index in `found` of a schema that covers this one. To merge wide schemas takes long, so
/// it is kept off the threads that send heartbeats.
pub async fn merge_schema(found: &mut Vec<Schema>, schema: Schema) -> Result<u32, Fault> {
    if found.first().is_none_or(|first| *first == schema) {
        return Ok(merge_schema_into(found, schema));
    }
    let mut taken = std::mem::take(found);
    let merged = tokio::task::spawn_blocking(|| (merge_schema_into(&mut taken, schema), taken));
    let index;
    (index, *found) = merged.await.map_err(|_| cancellation())?;
    Ok(index)
}

async fn describe_file(
    node: &Arc<Node>,
    relative: String,
    records: &Option<Arc<Records>>,
    marks: Marks,
    is_suspect: bool,
    watch: &InputWatch,
) -> Result<(FileStats, Schema, FileState), Fault> {
    let (shared, steps) = (node.clone(), watch.steps().clone());
    let (own, earlier) = (relative.clone(), records.clone());
    let opening = for_question(node, Lane::InOrder, watch).run(move |cancelled| {
        let (file, path) = OpenFile::of_input(&shared, &own, |_, fault| fault)?;
        let (stamp, state) = (file.stamp, state_of(&file.metadata));
        if let Some(recalled) =
            earlier.as_ref().zip(stamp).and_then(|(it, stamp)| it.recall(&own, stamp))
        {
            return Ok((Opened::Described(recalled), path, stamp, state));
        }
        let stamp = stamp.filter(|_| file.clean_pages());
        if is_suspect {
            try_isolated(&shared, Input::Disk(&path, None), Work::Describe, cancelled, &steps)?;
        }
        if file.metadata.len() > 2 * PART_BYTES {
            return Ok((Opened::Large(file), path, stamp, state));
        }
        let page_spiller = page_spiller(&shared, Default::default());
        let description = cancellable(cancelled, || describe_with(&file, &page_spiller));
        Ok((Opened::Described(description.map_err(file_fault)?), path, stamp, state))
    });
    let (opened, path, stamp, state) = opening.await?;
    let description = match opened {
        Opened::Described(description) => description,
        Opened::Large(file) => describe_in_parts(node, file, watch).await?,
    };
    if let Some((records, stamp)) = records.clone().zip(stamp) {
        let added = description.clone();
        let adding = for_question(node, Lane::InOrder, watch).run(move |_| {
            records.add(&relative, stamp, &added);
            Ok::<_, Fault>(())
        });
        adding.await?;
    }
    description.mark.check(&path.to_string_lossy(), marks).map_err(Fault::Marked)?;
    node.sums.insert(description.sums);
    Ok((description.stats, description.schema, state))
}

enum Opened {
    Described(Description),
    Large(OpenFile),
}

async fn describe_in_parts(
    node: &Arc<Node>,
    file: OpenFile,
    watch: &InputWatch,
) -> Result<Description, Fault> {
    let bytes = file.metadata.len();
    let parts = stream::iter((0..bytes).step_by(PART_BYTES as usize)).map(|start| {
        let (file, end) = (file.clone(), bytes.min(start + PART_BYTES));
        for_question(node, Lane::InOrder, watch).run(move |cancelled| {
            cancellable(cancelled, || checksum_range(&file, start..end)).map_err(file_fault)
        })
    });
    let parts: Vec<_> = parts.buffered(node.budget.workspaces).try_collect().await?;
    let (sums, shared) = (ChunkSums::of_parts(parts), node.clone());
    let describing = for_question(node, Lane::InOrder, watch).run(move |cancelled| {
        let page_spiller = page_spiller(&shared, Default::default());
        cancellable(cancelled, || describe_summed(&file, sums.clone(), &page_spiller))
            .map_err(file_fault)
    });
    describing.await
}
