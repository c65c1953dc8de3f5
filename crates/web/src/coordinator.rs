//! A coordinator's health, its metrics, and the page.
//!
//! The page gets its data as any client would, from whichever coordinator leads. So every
//! coordinator serves the same page, and it carries on through a change of leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::http::request::Parts;
use hyper::{StatusCode, header};
use lazyjoin_client::{Client, Error};
use lazyjoin_coordinator::{Probe, Standing};
use lazyjoin_protocol::client::{Request, Response as Answer, Status};
use lazyjoin_protocol::overview::Overview;
use lazyjoin_wire::Token;
use tokio::time::timeout;

use crate::metrics::Scrape;
use crate::recent::Recent;
use crate::server::{Response, Site, check, content, plain};
use crate::{figures, page};

const ANSWER_TIME: Duration = Duration::from_secs(4);
const OVERVIEW_FRESH_FOR: Duration = Duration::from_millis(900);
/// Anyone may ask for these, and they cost the leader a pass over all files.
const FIGURES_FRESH_FOR: Duration = Duration::from_secs(4);

pub struct CoordinatorSite {
    probe: Probe,
    client: Client,
    access: Access,
    /// By the name of the job.
    overview: Recent<Option<String>, Result<Bytes, (StatusCode, String)>>,
    figures: Recent<(), Option<Arc<(Status, Overview)>>>,
}

/// Who may see the page.
pub enum Access {
    Anyone,
    Holders(Token),
    Nobody,
}

impl Site for CoordinatorSite {
    fn knows(&self, request: &Parts) -> bool {
        match &self.access {
            Access::Anyone => true,
            Access::Holders(token) => tokens_shown(request).any(|shown| token.matches(shown)),
            Access::Nobody => false,
        }
    }

    async fn answer(&self, request: &Parts) -> Option<Response> {
        Some(match request.uri.path() {
            "/healthz" => check(None),
            "/readyz" => check(why_unready(&self.probe.standing())),
            "/metrics" => self.metrics().await,
            "/" | "/overview.json" if matches!(self.access, Access::Nobody) => {
                plain(StatusCode::FORBIDDEN, "this coordinator's key folder has no page.token")
            }
            "/" | "/overview.json" if !self.knows(request) => page::gate(),
            "/" => page::live(),
            "/overview.json" => self.overview(request.uri.query().unwrap_or_default()).await,
            _ => return None,
        })
    }
}

impl CoordinatorSite {
    pub fn new(probe: Probe, client: Client, access: Access) -> CoordinatorSite {
        CoordinatorSite {
            probe,
            client,
            access,
            overview: Recent::new(OVERVIEW_FRESH_FOR),
            figures: Recent::new(FIGURES_FRESH_FOR),
        }
    }

    async fn overview(&self, query: &str) -> Response {
        let job = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "job");
        let job = job.map(|(_, job)| job.into_owned());
        let ask = async {
            match timeout(ANSWER_TIME, self.client.overview(job.clone())).await {
                Ok(Ok(overview)) => Ok(serde_json::to_vec(&overview).expect("it is plain").into()),
                Ok(Err(Error::Failed(it))) => Err((StatusCode::NOT_FOUND, it.to_string())),
                _ => {
                    let reason = why_unready(&self.probe.standing());
                    let reason = reason.unwrap_or("the leader does not answer");
                    Err((StatusCode::SERVICE_UNAVAILABLE, reason.into()))
                }
            }
        };
        match self.overview.get(job.clone(), ask).await {
            Ok(json) => content("application/json", json),
            Err((status, reason)) => plain(status, &reason),
        }
    }

    async fn metrics(&self) -> Response {
        let (mut scrape, standing) = (Scrape::new("coordinator"), self.probe.standing());
        scrape.gauge("ready", "Whether /readyz passes", why_unready(&standing).is_none());
        scrape.gauge("leader", "Whether this coordinator leads", standing.term().is_some());
        let ask = async {
            let (status, overview) = (Request::Status, Request::Overview(None));
            let both = async { tokio::join!(self.probe.ask(status), self.probe.ask(overview)) };
            match timeout(ANSWER_TIME, both).await {
                Ok((Ok(Answer::Status(status)), Ok(Answer::Overview(overview)))) => {
                    Some(Arc::new((status, *overview)))
                }
                _ => None,
            }
        };
        if let Some((status, overview)) = self.figures.get((), ask).await.as_deref() {
            figures::describe(&mut scrape, status, overview);
        }
        scrape.finish()
    }
}

/// A script shows it as a bearer's token, and a browser in the cookie that the gate has set.
fn tokens_shown(request: &Parts) -> impl Iterator<Item = &str> {
    let values = |name| request.headers.get_all(name).iter().filter_map(|it| it.to_str().ok());
    let cookies = values(header::COOKIE).flat_map(|all| all.split(';'));
    let cookies = cookies.filter_map(|it| it.trim().strip_prefix("lazyjoin-")?.split_once('='));
    let bearers = values(header::AUTHORIZATION).filter_map(|it| it.strip_prefix("Bearer "));
    bearers.chain(cookies.map(|(_, token)| token))
}

fn why_unready(standing: &Standing) -> Option<&'static str> {
    match standing {
        Standing::Unformed => Some("the quorum has not been formed; run `lazyjoin init`"),
        Standing::CatchingUp => Some("this coordinator is catching up, or has no seat"),
        Standing::Following { leader: None } => Some("this coordinator knows of no leader"),
        Standing::Following { .. } | Standing::Leading { .. } => None,
    }
}
