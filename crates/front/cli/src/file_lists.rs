//! Joins whose inputs are written `list:FILE`, where the file lists a table's files as JSON.
//!
//! The leader joins only tables. So each list is attached as a temporary table, which is dropped as
//! soon as the submitted join holds its own reference to the files.

use futures::future::join_all;
use lazyjoin_client::{Client, Error};
use lazyjoin_model::{JobRequest, Side, Url, Work};
use lazyjoin_protocol::objects::Listed;

use crate::outcome::{CliError, CliResult};

pub const PREFIX: &str = "list:";

/// The lists among one join's inputs, which are usually none.
#[derive(Default)]
pub struct FileLists(Vec<FileList>);

struct FileList {
    table: String,
    location: Url,
    listed: Listed,
}

impl FileLists {
    /// Reads the request's lists, and puts the names of their temporary tables in their place.
    pub fn take_from(request: &mut JobRequest) -> CliResult<FileLists> {
        let mut lists = Vec::new();
        let Work::Join(join) = &mut request.work else { return Ok(FileLists(lists)) };
        for side in Side::BOTH {
            let Some(path) = join.tables[side].strip_prefix(PREFIX) else { continue };
            let (location, listed) = read(path)?;
            join.tables[side] = format!("{}#{side}", request.name);
            lists.push(FileList { table: join.tables[side].clone(), location, listed });
        }
        Ok(FileLists(lists))
    }

    /// Runs `ask` while the lists are attached.
    pub async fn attached<T>(
        self,
        client: &Client,
        join: &JobRequest,
        ask: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let tables = Vec::from_iter(self.0.iter().map(|list| list.table.clone()));
        let attach = async |FileList { table, location, listed }| {
            client.attach_listed(&table, &location, listed, join).await
        };
        // Both attaches must end before their tables are dropped, even if one has failed.
        let attaches = join_all(self.0.into_iter().map(attach)).await;
        let outcome = match attaches.into_iter().find_map(Result::err) {
            Some(error) => Err(error),
            None => ask.await,
        };
        for table in tables {
            // A failed drop is harmless: the table takes no disk space, and `tables` lists it.
            client.drop_table(&table).await.ok();
        }
        outcome
    }
}

pub fn read(path: &str) -> CliResult<(Url, Listed)> {
    let json = crate::saved_text::read(path.as_ref());
    let list = json.and_then(|json| lazyjoin_storage::parse_file_list(json.as_bytes()));
    list.map_err(|why| CliError::bad_input(format!("cannot use the list `{path}`: {why}")))
}
