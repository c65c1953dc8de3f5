//! Carries out a [`StorageRequest`] from the leader, with this worker's credentials.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::{join, try_join};
use futures::{StreamExt, TryFutureExt, stream};
use lazyjoin_model::{Marks, Origin, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Listed, ListedObject, StorageRequest, StorageResponse};
use lazyjoin_protocol::session::Answer;
use lazyjoin_storage::{Buckets, Found, JobFolder, counting_steps, list_delta, list_iceberg};

use super::compaction::compact;
use super::{Download, bucket};
use crate::compute::isolation::{Input, Work, try_isolated};
use crate::compute::{Steps, file_fault, for_question};
use crate::folder_pool::Threads;
use crate::node::Node;
use crate::parts::Parts;
use crate::pool::Lane;
use crate::questions::merge_schema;
use crate::reader::cancellation;
use crate::waits::InputWatch;

pub async fn run_storage_request(
    node: &Arc<Node>,
    request: StorageRequest,
    is_suspect: bool,
    watch: &InputWatch,
    parts: &mut Parts,
) -> Result<Answer, Fault> {
    if let Some(table) = request.table_opened().filter(|_| is_suspect) {
        let work = Work::ListTable(table.clone(), node.objects.buckets.shared_folders().into());
        let (shared, steps) = (node.clone(), watch.steps().clone());
        let threads = Threads::from(node.objects.connect_threads.clone());
        let trial = threads.run(move |it| try_isolated(&shared, Input::Table, work, it, &steps));
        trial.await?;
    }
    Ok(Answer::Storage(match request {
        StorageRequest::List { folder, filter, pinned, marks } => {
            StorageResponse::Listed(list(node, &folder, filter, pinned, marks, parts).await?)
        }
        StorageRequest::Stamp(urls) => {
            if let Some(first) = urls.first() {
                bucket(node, first).await.ok();
            }
            StorageResponse::Stamped(node.objects.buckets.stamp(urls).await?)
        }
        StorageRequest::Describe(objects, marks) => {
            return Ok(describe(node, objects, marks, is_suspect, watch).await);
        }
        StorageRequest::Prepare(write) => {
            // The first connection to a store blocks, so it is made on a thread that may.
            bucket(node, &write.table).await.ok();
            node.objects.buckets.prepare(&write).await?
        }
        StorageRequest::Compact(task) => {
            compact(node, &task, watch).await?;
            StorageResponse::Compacted
        }
        StorageRequest::Gather(job, parent, lists) => {
            let folder = JobFolder::new(bucket(node, &parent).await?, &parent, job);
            StorageResponse::Gathered(folder.gather(lists).await?)
        }
        StorageRequest::WriteDeletes(task) => {
            let parent = &task.output.folder;
            JobFolder::new(bucket(node, parent).await?, parent, task.job)
                .write_deletes(&task)
                .await?;
            StorageResponse::Compacted
        }
        StorageRequest::Inspect(publication) => {
            bucket(node, &publication.output.folder).await?;
            node.objects.buckets.inspect(&publication).await?
        }
        StorageRequest::Publish(publication, intent) => {
            bucket(node, &publication.output.folder).await?;
            node.objects.buckets.publish(&publication, &intent).await?
        }
        StorageRequest::DeleteOrphans(orphans, write) => {
            let node = node.clone();
            clean_up(watch, async move {
                let find_commit = async {
                    let Some(write) = write else { return Ok(None) };
                    bucket(&node, &write.table).await.ok();
                    node.objects.buckets.find_commit(&write).await
                };
                bucket(&node, &orphans.folder).await?.delete_orphans(&orphans, find_commit).await
            })
            .await?
        }
        StorageRequest::FindCommit(write) => {
            bucket(node, &write.table).await.ok();
            let commit = node.objects.buckets.find_commit(&write).await?;
            commit.map_or(StorageResponse::NoCommit, StorageResponse::Committed)
        }
        StorageRequest::RecordUnchanged(refresh) => {
            bucket(node, &refresh.folder).await?;
            node.objects.buckets.record_unchanged(&refresh).await?;
            StorageResponse::Recorded
        }
        StorageRequest::DeleteUnnamed(write) => {
            let node = node.clone();
            clean_up(watch, async move {
                bucket(&node, &write.folder).await.ok();
                node.objects.buckets.delete_unnamed(&write).await
            })
            .await?
        }
    }))
}

/// A clean-up runs to its end even if its question is dropped with the session. If another worker has
/// answered meanwhile, nobody else would remove the notice that it has put in the job's folder.
async fn clean_up(
    watch: &InputWatch,
    work: impl Future<Output = Result<(), Fault>> + Send + 'static,
) -> Result<StorageResponse, Fault> {
    let ended = tokio::spawn(counting_steps(watch.steps(), work)).await;
    ended.unwrap_or_else(|_| Err(cancellation())).map(|()| StorageResponse::OrphansDeleted)
}

/// A footer can be large, so each is decoded on a compute thread, within that thread's memory.
async fn describe(
    node: &Arc<Node>,
    objects: Vec<ListedObject>,
    marks: Marks,
    is_suspect: bool,
    watch: &InputWatch,
) -> Answer {
    let describe = |ListedObject { object, bytes }| {
        let (shared, url, steps) = (node.clone(), object.url.clone(), watch.steps().clone());
        let described = for_question(node, Lane::InOrder, watch).run(move |cancelled| {
            let remote = Download::of(&shared, &object, bytes, cancelled, &steps);
            if is_suspect {
                let input = Input::Remote(&remote);
                try_isolated(&shared, input, Work::Describe, cancelled, &steps)?;
            }
            let (stats, schema, mark) =
                lazyjoin_rows::describe_remote(&remote).map_err(file_fault)?;
            mark.check(object.url.as_str(), marks).map_err(Fault::Marked)?;
            Ok((stats, schema))
        });
        described.map_err(|fault| (url, fault))
    };
    let mut descriptions = stream::iter(objects).map(describe).buffered(node.budget.workspaces);
    let (mut schemas, mut footers) = (Vec::new(), Vec::new());
    while let Some(description) = descriptions.next().await {
        let (stats, schema) = match description {
            Ok(description) => description,
            Err((url, fault)) => return Answer::Failed { file: Some(url.to_string()), fault },
        };
        match merge_schema(&mut schemas, schema).await {
            Ok(index) => footers.push((stats, index)),
            Err(fault) => return Answer::Failed { file: None, fault },
        }
    }
    Answer::Storage(StorageResponse::Described { schemas, footers })
}

/// Lists an input as whichever kind of table it is.
async fn list(
    node: &Arc<Node>,
    name: &Url,
    filter: Option<String>,
    pinned: Option<Origin>,
    marks: Marks,
    parts: &mut Parts,
) -> Result<Listed, Fault> {
    let (buckets, (mut found, mut files)) = (&node.objects.buckets, Found::channel());
    let listing = async move {
        if let Some(table) =
            list_iceberg(buckets, name, filter.as_deref(), pinned, &mut found).await?
        {
            return Ok(table);
        }
        let bucket = bucket(node, name).await?;
        match list_delta(buckets, &bucket, name, filter, pinned, &mut found).await? {
            Some(table) => Ok(table),
            None => bucket.list(name, marks, found).await,
        }
    };
    let sending = async {
        while let Some((object, stated)) = files.recv().await {
            let adding = parts.add(|part| {
                part.objects.push(object);
                part.stated.extend(stated);
            });
            adding.await?;
        }
        Ok(())
    };
    try_join(listing, sending).await.map(|(listed, ())| listed)
}

/// Reads all the metadata of a suspect table, in the child process that tries it. Blocks.
pub fn discard_listing(name: &Url, shared: &[PathBuf], steps: &Steps) -> Option<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build().ok()?;
    let (mut found, mut files) = Found::channel();
    let listing = async move {
        let buckets = &Buckets::new(shared);
        if list_iceberg(buckets, name, None, None, &mut found).await?.is_none() {
            list_delta(buckets, &buckets.of(name)?, name, None, None, &mut found).await?;
        }
        Ok::<_, Fault>(())
    };
    let discarding = async { while files.recv().await.is_some() {} };
    runtime.block_on(counting_steps(steps, join(listing, discarding))).0.ok()
}
