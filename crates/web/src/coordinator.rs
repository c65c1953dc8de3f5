//! A coordinator's health and metrics.

use std::time::Duration;

use hyper::http::request::Parts;
use lazyjoin_coordinator::Probe;
use lazyjoin_protocol::client::{Request, Response as Answer, WorkerState};
use lazyjoin_quorum::Standing;
use tokio::time::timeout;

use crate::metrics::Scrape;
use crate::server::{Response, Site, check};

const ANSWER_TIME: Duration = Duration::from_secs(2);

pub struct CoordinatorSite(pub Probe);

impl Site for CoordinatorSite {
    async fn answer(&self, request: &Parts) -> Option<Response> {
        match request.uri.path() {
            "/healthz" => Some(check(None)),
            "/readyz" => Some(check(why_unready(&self.0.standing()))),
            "/metrics" => Some(self.metrics().await),
            _ => None,
        }
    }
}

impl CoordinatorSite {
    async fn metrics(&self) -> Response {
        let (mut scrape, standing) = (Scrape::new("coordinator"), self.0.standing());
        scrape.gauge("ready", "Whether /readyz passes", why_unready(&standing).is_none());
        scrape.gauge("leader", "Whether this coordinator leads", standing.term().is_some());
        if let Ok(Ok(Answer::Status(it))) = timeout(ANSWER_TIME, self.0.ask(Request::Status)).await
        {
            let up = it.workers.iter().filter(|worker| worker.state == WorkerState::Up).count();
            scrape.gauges("workers", "Workers, by state", "state", [("up", up as f64)]);
        }
        scrape.finish()
    }
}

fn why_unready(standing: &Standing) -> Option<&'static str> {
    match standing {
        Standing::Unformed => Some("the quorum has not been formed; run `lazyjoin init`"),
        Standing::CatchingUp => Some("this coordinator is catching up"),
        Standing::Following { leader: None } => Some("this coordinator knows of no leader"),
        Standing::Following { .. } | Standing::Leading { .. } => None,
    }
}
