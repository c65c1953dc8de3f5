//! Requests about the cluster and its tables, each of which the leader answers with one message.

use std::time::Duration;

use lazyjoin_model::{ClusterId, Failure, JobId, Table, Url};
use lazyjoin_protocol::client::{
    LeaseRequest, ListedJob, Request, Response, Status, TableStatus, WorkerStatus,
};
use lazyjoin_protocol::overview::Overview;

use crate::leader::{SEARCH_TIME, Timeouts, expect_response};
use crate::{Client, Error};

/// What a reader learns when it asks the leader again about the table version that it is reading.
pub(crate) enum TableLookup {
    /// The version is still current. These are its present holders, and the cluster's workers.
    Known(Table, Vec<WorkerStatus>),
    /// No leader answers. The reader keeps trying the holders it knows, which may come back first.
    Unknown,
    /// Another job has replaced the table.
    Replaced,
}

impl Client {
    /// Forms the quorum unless it is formed, and waits up to `stall_timeout` for its members to start.
    pub async fn init(&self, stall_timeout: Duration) -> Result<ClusterId, Error> {
        let response = self.ask(Request::Init, Timeouts::of(stall_timeout)).await?;
        expect_response!(response, Response::Formed(cluster) => cluster)
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.status_within(Timeouts::DEFAULT).await
    }

    pub async fn status_within(&self, timeouts: Timeouts) -> Result<Status, Error> {
        let response = self.ask(Request::Status, timeouts).await?;
        expect_response!(response, Response::Status(status) => status)
    }

    /// Returns the running and past joins, with the details of `job`, or of the most current join.
    pub async fn overview(&self, job: Option<String>) -> Result<Overview, Error> {
        let response = self.ask(Request::Overview(job), Timeouts::DEFAULT).await?;
        expect_response!(response, Response::Overview(overview) => *overview)
    }

    /// Lists up to `count` jobs: the running ones, and then the latest of those that have ended.
    pub async fn jobs(&self, count: u32) -> Result<Vec<ListedJob>, Error> {
        let response = self.ask(Request::Jobs(count), Timeouts::DEFAULT).await?;
        expect_response!(response, Response::Jobs(jobs) => jobs)
    }

    pub async fn tables(&self) -> Result<Vec<TableStatus>, Error> {
        self.tables_within(Timeouts::DEFAULT).await
    }

    pub async fn tables_within(&self, timeouts: Timeouts) -> Result<Vec<TableStatus>, Error> {
        let response = self.ask(Request::Tables, timeouts).await?;
        expect_response!(response, Response::Tables(tables) => tables)
    }

    /// Returns the committed version of a table, and the workers, to which its files refer by id.
    pub async fn table(&self, name: &str) -> Result<(Table, Vec<WorkerStatus>), Error> {
        self.table_within(name, Timeouts::DEFAULT).await
    }

    /// Looks up a table in order to read it. A table in object storage is refused, because a client
    /// has no credentials for the bucket. A `lease` comes back with the version's sequence.
    pub(crate) async fn version_to_read(
        &self,
        name: &str,
        mut lease: Option<LeaseRequest>,
        stall_timeout: Duration,
    ) -> Result<(Table, Vec<WorkerStatus>, Option<LeaseRequest>), Error> {
        if Url::is_meant_by(name) {
            return Err(Error::InObjects(name.to_owned()));
        }
        let timeouts =
            Timeouts { before_contact: SEARCH_TIME, total: stall_timeout.max(SEARCH_TIME) };
        let (table, roster) = match &mut lease {
            None => self.table_within(name, timeouts).await?,
            Some(request) => match self.ask(Request::Lease(request.clone()), timeouts).await {
                Err(Error::Failed(Failure::NoSuchTable(name))) if request.sequence.is_some() => {
                    return Err(Error::Withdrawn(name));
                }
                response => {
                    let (granted, files) = expect_response!(response?, Response::Leased(it, Some(files)) => (it, files))?;
                    request.sequence = Some(granted.sequence);
                    files
                }
            },
        };
        match table.is_in_object_storage() {
            true => Err(Error::InObjects(name.to_owned())),
            false => Ok((table, roster, lease)),
        }
    }

    /// Under a `lease` the version is still known after it has been replaced.
    pub(crate) async fn look_up_again(
        &self,
        name: &str,
        version: JobId,
        lease: Option<&LeaseRequest>,
    ) -> Result<TableLookup, Error> {
        let found = match lease {
            Some(lease) => self.leased_table(lease).await,
            None => self.table(name).await,
        };
        match found {
            Ok((table, roster)) if table.job == version => Ok(TableLookup::Known(table, roster)),
            Ok(_) => Ok(TableLookup::Replaced),
            Err(Error::Failed(Failure::NoSuchTable(name))) => Err(Error::Withdrawn(name)),
            Err(Error::NoLeader { .. }) => Ok(TableLookup::Unknown),
            Err(error) => Err(error),
        }
    }

    pub async fn table_within(
        &self,
        name: &str,
        timeouts: Timeouts,
    ) -> Result<(Table, Vec<WorkerStatus>), Error> {
        let response = self.ask(Request::Table(name.to_owned()), timeouts).await?;
        expect_response!(response, Response::Table(table, roster) => (table, roster))
    }

    /// Drops a table. The request names the current version, so a retry never drops a newer one.
    pub async fn drop_table(&self, name: &str) -> Result<(), Error> {
        let (table, _) = self.table(name).await?;
        let (version, token) = (table.job, rand::random());
        let request = Request::Drop { table: name.to_owned(), version, token };
        match self.ask(request, Timeouts::DEFAULT).await? {
            Response::DroppedByAnother => Err(Failure::NoSuchTable(name.to_owned()).into()),
            response => expect_response!(response, Response::Dropped => ()),
        }
    }
}
