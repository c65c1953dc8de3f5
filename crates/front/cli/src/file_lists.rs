//! Joins whose inputs are written `list:FILE`, where the file lists a table's files as JSON.
//!
//! The leader joins only tables. So each list is attached as a temporary table, which is dropped as
//! soon as the submitted join holds its own reference to the files.

use std::collections::BTreeMap;
use std::path::Path;

use futures::future::join_all;
use lazyjoin_client::{Client, Error, temporary_table};
use lazyjoin_model::{Failure, JobRequest, JoinRequest, Url};
use lazyjoin_protocol::objects::Listed;
use serde_json::json;

use crate::outcome::{CliError, CliResult};

const PREFIX: &str = "list:";

/// The lists among one join's inputs, which are usually none, by their names in its request.
pub struct FileLists(BTreeMap<String, (Url, Listed)>);

impl FileLists {
    pub fn of(join: &JoinRequest) -> CliResult<FileLists> {
        let paths = join.inputs().filter_map(|name| Some((name, path_in(name)?)));
        let lists = paths.map(|(name, path)| Ok((name.clone(), read(path)?)));
        lists.collect::<CliResult<_>>().map(FileLists)
    }

    /// Runs `ask` while the lists are attached, and gives it the request with their versions.
    pub async fn attached<T>(
        &self,
        client: &Client,
        mut join: JobRequest,
        ask: impl AsyncFnOnce(&JobRequest) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let tables = Vec::from_iter(self.0.values().map(|(location, _)| temporary_table(location)));
        let attaches = self.0.values().zip(&tables).map(|((location, listed), table)| {
            client.attach_listed(table, location, listed.clone(), &join)
        });
        // Both attaches must end before their tables are dropped, even if one has failed.
        let versions = Result::<Vec<_>, _>::from_iter(join_all(attaches).await);
        let outcome = async {
            join.input_versions.extend(self.0.keys().cloned().zip(versions?));
            ask(&join).await
        };
        let outcome = outcome.await;
        for table in tables {
            // If this fails, the leader drops the table later.
            client.drop_table(&table).await.ok();
        }
        outcome
    }
}

/// The path of the list that an input names. A table too can be called `list:x`, and is meant if there is no
/// file `x`.
pub fn path_in(name: &str) -> Option<&str> {
    let is_file = |path: &Path| path.exists() && !path.is_dir();
    name.strip_prefix(PREFIX).filter(|path| path.contains('/') || is_file(path.as_ref()))
}

/// Says of a missing table `list:x` that there is no such list either.
pub fn reword(mut error: CliError) -> CliError {
    let is_missing = error.kind == Failure::NoSuchTable(String::new()).kind();
    if is_missing && error.message.contains(&format!("`{PREFIX}")) {
        error.message += "; nor is there a file of that name to use as a list";
    }
    error
}

pub fn read(path: &str) -> CliResult<(Url, Listed)> {
    let json = crate::saved_text::read(path.as_ref());
    let list = json.and_then(|json| lazyjoin_storage::parse_file_list(json.as_bytes()));
    list.map_err(|why| CliError::bad_input(format!("cannot use the list `{path}`: {why}")))
}

pub fn empty() -> (Url, Listed) {
    let column = json!({ "name": "n", "type": "long", "nullable": true, "metadata": { "delta.columnMapping.physicalName": "n" } });
    let schema = json!({ "type": "struct", "fields": [column] });
    let list = json!({ "location": "file:///no-table", "schema": schema, "files": [] });
    lazyjoin_storage::parse_file_list(list.to_string().as_bytes()).expect("it is well formed")
}
