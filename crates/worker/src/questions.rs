//! The answers to a coordinator's questions.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use lazyjoin_model::{FileFacts, Schema};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Described, Question};

use crate::compute::{file_fault, sample, stow, survey};
use crate::disk::read_fault;
use crate::node::Node;
use crate::{objects, store};

pub async fn answer(node: Arc<Node>, question: Question) -> Answer {
    let (chores, shared) = (&node.disk.chores, node.clone());
    let synced = |()| Answer::Synced;
    let answer = match question {
        Question::Describe { folder } => match describe(&node, folder).await {
            Ok(described) => Ok(Answer::Described(described)),
            Err((file, fault)) => Ok(Answer::Failed { file: Some(file), fault }),
        },
        Question::Sample(wanted) => sample(&node, *wanted).await.map(Answer::Sampled),
        Question::Survey(wanted) => survey(&node, *wanted).await.map(Answer::Surveyed),
        Question::Inventory(job) => {
            let inventory = chores.run(move || shared.store.inventory(job)).await;
            inventory.map(Answer::Inventory).map_err(read_fault)
        }
        Question::Confirm(segments) => Ok(Answer::Lacking(store::confirm(&node, segments).await)),
        Question::Witness(mark) => chores.run(move || shared.witness.sync(mark)).await.map(synced),
        Question::Errand(errand) => objects::run_errand(&node, errand).await,
        Question::Keep { job, manifest } => {
            chores.run(move || shared.store.keep_manifest(job, &manifest)).await.map(synced)
        }
    };
    answer.unwrap_or_else(|fault| Answer::Failed { file: None, fault })
}

async fn describe(node: &Arc<Node>, folder: String) -> Result<Described, (String, Fault)> {
    let shared = node.clone();
    let paths = node.disk.chores.run(move || shared.input.list(&folder)).await?;
    // A few at a time, so that the scans of other jobs get their turns.
    let mut descriptions = stream::iter(paths)
        .map(|path| {
            let shared = node.clone();
            node.compute.run(move || (describe_file(&shared, &path), path))
        })
        .buffered(2 * node.budget.workspaces);
    let (mut described, mut positions) = (Described::default(), HashMap::new());
    while let Some((description, path)) = descriptions.next().await {
        let (facts, schema) = description.map_err(|fault| (path.clone(), fault))?;
        let position = *positions.entry(schema).or_insert_with_key(|schema| {
            described.schemas.push(schema.clone());
            described.schemas.len() as u32 - 1
        });
        described.files.push((path, facts, position));
    }
    Ok(described)
}

fn describe_file(node: &Arc<Node>, relative: &str) -> Result<(FileFacts, Schema), Fault> {
    let description = lazyjoin_rows::describe_with(
        &node.input.resolve(relative)?,
        &stow(node, Default::default()),
    )
    .map_err(file_fault)?;
    node.sums.insert(description.sums);
    Ok((description.facts, description.schema))
}
