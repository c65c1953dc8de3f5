//! The requests that are over in one answer.

use std::time::Duration;

use lazyjoin_model::{ClusterId, Failure, JobId, Table, Url};
use lazyjoin_protocol::client::{Request, Response, Status, TableStatus, WorkerStatus};
use lazyjoin_protocol::overview::Overview;

use crate::leader::{Limits, SEARCH_TIME};
use crate::{Client, Error};

/// What a reader learns by asking again about the version that it reads.
pub(crate) enum Whereabouts {
    Known(Table, Vec<WorkerStatus>),
    /// No leader answers. The holders may come back though the quorum does not.
    Unknown,
    Replaced,
}

impl Client {
    /// Forms the quorum unless it is formed, and waits up to `patience` for its members to start.
    pub async fn init(&self, patience: Duration) -> Result<ClusterId, Error> {
        match self.ask(Request::Init, Limits::of(patience)).await? {
            Response::Formed(cluster) => Ok(cluster),
            _ => Err(Error::Misanswered),
        }
    }

    pub async fn status(&self) -> Result<Status, Error> {
        match self.ask(Request::Status, Limits::BRIEF).await? {
            Response::Status(status) => Ok(status),
            _ => Err(Error::Misanswered),
        }
    }

    /// Running and past joins, with the story of the named one or else of the most current.
    pub async fn overview(&self, job: Option<String>) -> Result<Overview, Error> {
        match self.ask(Request::Overview(job), Limits::BRIEF).await? {
            Response::Overview(overview) => Ok(*overview),
            _ => Err(Error::Misanswered),
        }
    }

    pub async fn tables(&self) -> Result<Vec<TableStatus>, Error> {
        match self.ask(Request::Tables, Limits::BRIEF).await? {
            Response::Tables(tables) => Ok(tables),
            _ => Err(Error::Misanswered),
        }
    }

    /// The committed version of a table, and the roster in which to look up its holders.
    pub async fn table(&self, name: &str) -> Result<(Table, Vec<WorkerStatus>), Error> {
        self.table_within(name, Limits::BRIEF).await
    }

    /// Refuses a table that no worker holds, since a client has no credentials for S3.
    pub(crate) async fn table_to_read(
        &self,
        name: &str,
        patience: Duration,
    ) -> Result<(Table, Vec<WorkerStatus>), Error> {
        if !Url::is_meant_by(name) {
            let limits = Limits { in_silence: SEARCH_TIME, in_all: patience.max(SEARCH_TIME) };
            let (table, roster) = self.table_within(name, limits).await?;
            if !table.is_in_s3() {
                return Ok((table, roster));
            }
        }
        Err(Error::InObjects(name.to_owned()))
    }

    pub(crate) async fn whereabouts(
        &self,
        name: &str,
        version: JobId,
    ) -> Result<Whereabouts, Error> {
        match self.table(name).await {
            Ok((table, roster)) if table.job == version => Ok(Whereabouts::Known(table, roster)),
            Ok(_) => Ok(Whereabouts::Replaced),
            Err(Error::Failed(Failure::NoSuchTable(name))) => Err(Error::Withdrawn(name)),
            Err(Error::NoLeader { .. }) => Ok(Whereabouts::Unknown),
            Err(error) => Err(error),
        }
    }

    async fn table_within(
        &self,
        name: &str,
        limits: Limits,
    ) -> Result<(Table, Vec<WorkerStatus>), Error> {
        match self.ask(Request::Table(name.to_owned()), limits).await? {
            Response::Table(table, roster) => Ok((table, roster)),
            _ => Err(Error::Misanswered),
        }
    }

    /// Drops the version that the table has now, so that a retry never drops a later one.
    pub async fn drop_table(&self, name: &str) -> Result<(), Error> {
        let (table, _) = self.table(name).await?;
        let request = Request::Drop { table: name.to_owned(), version: table.job };
        match self.ask(request, Limits::BRIEF).await? {
            Response::Dropped => Ok(()),
            _ => Err(Error::Misanswered),
        }
    }
}
