//! Retiring a worker, and replacing a coordinator. Both are safe to ask for again.

use std::time::Duration;

use lazyjoin_model::{Address, Losses};
use lazyjoin_protocol::client::{Request, Response, Retirement};

use crate::leader::Limits;
use crate::{Client, Error};

impl Client {
    /// Begins a retirement, which goes on without this client, or with `None`, calls it off.
    pub async fn retire(
        &self,
        worker: &Address,
        losses: Option<Losses>,
        patience: Duration,
    ) -> Result<Retirement, Error> {
        self.ask_retirement(Request::Retire(worker.clone(), losses), patience).await
    }

    pub async fn retirement(
        &self,
        worker: &Address,
        patience: Duration,
    ) -> Result<Retirement, Error> {
        self.ask_retirement(Request::Retirement(worker.clone()), patience).await
    }

    async fn ask_retirement(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<Retirement, Error> {
        match self.ask(request, Limits { in_all: patience, ..Limits::BRIEF }).await? {
            Response::Retirement(retirement) => Ok(retirement),
            _ => Err(Error::Misanswered),
        }
    }

    /// Returns all of the coordinators, once `new` has caught up and votes.
    pub async fn replace_coordinator(
        &self,
        old: &Address,
        new: &Address,
        patience: Duration,
    ) -> Result<Vec<Address>, Error> {
        let request = Request::ReplaceCoordinator { old: old.clone(), new: new.clone() };
        match self.ask(request, Limits { in_all: patience, ..Limits::BRIEF }).await? {
            Response::Coordinators(coordinators) => Ok(coordinators),
            _ => Err(Error::Misanswered),
        }
    }
}
