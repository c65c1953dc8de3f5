//! Retires workers, replaces coordinators and starts scrubs. Every request is idempotent.

use std::time::Duration;

use lazyjoin_model::{Address, DataLoss};
use lazyjoin_protocol::client::{Request, Response, Retirement};

use crate::jobs::STALL_TIMEOUT_MIN;
use crate::leader::{Timeouts, expect_response};
use crate::{Client, Error};

impl Client {
    /// Begins to retire a worker, which goes on without this client. `losses` says whether files
    /// may be lost; `None` cancels the retirement.
    pub async fn retire(
        &self,
        worker: &Address,
        losses: Option<DataLoss>,
        stall_timeout: Duration,
    ) -> Result<Retirement, Error> {
        self.ask_retirement(Request::Retire(worker.clone(), losses), stall_timeout).await
    }

    /// Returns how far a worker's retirement has got.
    pub async fn retirement(
        &self,
        worker: &Address,
        stall_timeout: Duration,
    ) -> Result<Retirement, Error> {
        // The status names the coordinators, all of which may be replaced during a long wait.
        self.ask(Request::Status, retirement_timeouts(stall_timeout)).await?;
        self.ask_retirement(Request::Retirement(worker.clone()), stall_timeout).await
    }

    async fn ask_retirement(
        &self,
        request: Request,
        stall_timeout: Duration,
    ) -> Result<Retirement, Error> {
        let response = self.ask(request, retirement_timeouts(stall_timeout)).await?;
        expect_response!(response, Response::Retirement(retirement) => retirement)
    }

    /// Has the workers check their stored files now, and returns how many were told to.
    pub async fn scrub(&self) -> Result<u64, Error> {
        let response = self.ask(Request::Scrub, Timeouts::DEFAULT).await?;
        expect_response!(response, Response::Scrubbing(workers) => workers)
    }

    /// Returns all of the coordinators, once `new` has caught up and votes.
    pub async fn replace_coordinator(
        &self,
        old: &Address,
        new: &Address,
        stall_timeout: Duration,
    ) -> Result<Vec<Address>, Error> {
        let request = Request::ReplaceCoordinator { old: old.clone(), new: new.clone() };
        let response = self.ask(request, Timeouts::with_total(stall_timeout)).await?;
        expect_response!(response, Response::Coordinators(coordinators) => coordinators)
    }
}

fn retirement_timeouts(stall_timeout: Duration) -> Timeouts {
    Timeouts::with_total(stall_timeout.max(STALL_TIMEOUT_MIN))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_stall_timeout_still_leaves_time_for_an_election() {
        assert_eq!(retirement_timeouts(Duration::from_secs(1)).total, STALL_TIMEOUT_MIN);
    }
}
