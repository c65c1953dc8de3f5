//! The leader's errands in S3.

use std::sync::Arc;

use futures::{StreamExt, stream};
use lazyjoin_model::Object;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Errand, Finding};
use lazyjoin_protocol::session::Answer;

use super::{Download, bucket};
use crate::compute::file_fault;
use crate::node::Node;
use crate::pool::Lane;

pub async fn run_errand(node: &Arc<Node>, errand: Errand) -> Result<Answer, Fault> {
    Ok(Answer::Found(match errand {
        Errand::List(folder) => Finding::Listed(bucket(node, &folder).await?.list(&folder).await?),
        Errand::Describe(objects) => return Ok(describe(node, objects).await),
        Errand::Inspect { job, table } => {
            let (next, stored) = bucket(node, &table).await?.inspect(&table, job).await?;
            Finding::Inspected(next, stored)
        }
        Errand::Publish(publication) => {
            match bucket(node, &publication.table).await?.publish(&publication).await? {
                true => Finding::Published,
                false => Finding::Forestalled,
            }
        }
        Errand::Tidy(leftovers) => {
            bucket(node, &leftovers.table).await?.tidy(&leftovers).await?;
            Finding::Tidied
        }
    }))
}

/// A footer can be large, so each is decoded in a workspace.
async fn describe(node: &Arc<Node>, objects: Vec<(Object, u64)>) -> Answer {
    let describe = |(object, bytes): (Object, u64)| {
        let shared = node.clone();
        node.compute.run_in(Lane::Steady, move |cancelled| {
            let remote = Download::of(&shared, &object, bytes, cancelled, &Default::default());
            lazyjoin_rows::describe_remote(&remote).map_err(|error| (object.url, file_fault(error)))
        })
    };
    let mut descriptions = stream::iter(objects).map(describe).buffered(node.budget.workspaces);
    let (mut schemas, mut found) = (Vec::new(), Vec::new());
    while let Some(description) = descriptions.next().await {
        let (facts, schema) = match description {
            Ok(description) => description,
            Err((url, fault)) => return Answer::Failed { file: Some(url.to_string()), fault },
        };
        let position = schemas.iter().position(|known| *known == schema).unwrap_or(schemas.len());
        schemas.extend((position == schemas.len()).then_some(schema));
        found.push((facts, position as u32));
    }
    Answer::Found(Finding::Described(schemas, found))
}
