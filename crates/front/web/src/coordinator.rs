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
use lazyjoin_coordinator::{MemberState, Probe};
use lazyjoin_protocol::client::{Request, Response as Answer, Status};
use lazyjoin_protocol::overview::Overview;
use lazyjoin_wire::Security;
use tokio::time::timeout;

use crate::cache::CachedAnswer;
use crate::metrics::Scrape;
use crate::server::{Response, Site, check, content, plain};
use crate::{cluster_metrics, page};

const ANSWER_TIME: Duration = Duration::from_secs(4);
const OVERVIEW_FRESH_FOR: Duration = Duration::from_millis(900);
/// Anyone may scrape the metrics, and computing them costs the leader a pass over all files.
const METRICS_FRESH_FOR: Duration = Duration::from_secs(4);

pub struct CoordinatorSite {
    probe: Probe,
    client: Client,
    security: Security,
    /// The body of `/overview.json`, or its error, cached by the name of the job that was asked
    /// for.
    overview: CachedAnswer<Option<String>, Result<Bytes, (StatusCode, String)>>,
    /// The source of the cluster's metrics. `None` unless this coordinator leads.
    cluster_state: CachedAnswer<(), Option<Arc<(Status, Overview)>>>,
}

impl Site for CoordinatorSite {
    fn is_authorized(&self, request: &Parts) -> bool {
        match self.security.page_token() {
            Some(token) => presented_tokens(request).any(|shown| token.matches(shown)),
            None => !self.is_closed(),
        }
    }

    async fn answer(&self, request: &Parts) -> Option<Response> {
        Some(match request.uri.path() {
            "/healthz" => check(None),
            "/readyz" => check(why_unready(&self.probe.member_state())),
            "/metrics" => self.metrics(self.is_authorized(request)).await,
            "/" | "/overview.json" if self.is_closed() => {
                plain(StatusCode::FORBIDDEN, "this coordinator's key folder has no page.token")
            }
            "/" | "/overview.json" if !self.is_authorized(request) => page::login(),
            "/" => page::live(),
            "/overview.json" => self.overview(request.uri.query().unwrap_or_default()).await,
            _ => return None,
        })
    }
}

impl CoordinatorSite {
    pub fn new(probe: Probe, client: Client, security: Security) -> CoordinatorSite {
        CoordinatorSite {
            probe,
            client,
            security,
            overview: CachedAnswer::new(OVERVIEW_FRESH_FOR),
            cluster_state: CachedAnswer::new(METRICS_FRESH_FOR),
        }
    }

    /// Without TLS the page is open to all. With TLS and no token, it is open to nobody.
    fn is_closed(&self) -> bool {
        self.security.key().is_some() && self.security.page_token().is_none()
    }

    async fn overview(&self, query: &str) -> Response {
        let job = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "job");
        let job = job.map(|(_, job)| job.into_owned());
        let ask = async {
            match timeout(ANSWER_TIME, self.client.overview(job.clone())).await {
                Ok(Ok(overview)) => Ok(serde_json::to_vec(&overview).expect("it is plain").into()),
                Ok(Err(Error::Failed(it))) => Err((StatusCode::NOT_FOUND, it.to_string())),
                _ => {
                    let reason = why_unready(&self.probe.member_state());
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

    async fn metrics(&self, has_token: bool) -> Response {
        let (mut scrape, state) =
            (Scrape::new("coordinator", &self.security), self.probe.member_state());
        scrape.gauge("ready", "Whether /readyz passes", why_unready(&state).is_none());
        scrape.gauge("leader", "Whether this coordinator leads", state.term().is_some());
        scrape.gauge(
            "scrape_authorized",
            "Whether this scrape may see the metrics of joins",
            has_token,
        );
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
        if let Some((status, overview)) = self.cluster_state.get((), ask).await.as_deref() {
            cluster_metrics::add_cluster(&mut scrape, status, overview);
            if has_token {
                cluster_metrics::add_joins(&mut scrape, overview);
            }
        }
        scrape.finish()
    }
}

/// The page tokens in a request. A script sends a bearer token, and a browser sends the cookie that
/// the login form has set.
fn presented_tokens(request: &Parts) -> impl Iterator<Item = &str> {
    let values = |name| request.headers.get_all(name).iter().filter_map(|it| it.to_str().ok());
    let cookies = values(header::COOKIE).flat_map(|all| all.split(';'));
    let cookies = cookies.filter_map(|it| it.trim().strip_prefix("lazyjoin-")?.split_once('='));
    let bearers = values(header::AUTHORIZATION).filter_map(|it| it.strip_prefix("Bearer "));
    bearers.chain(cookies.map(|(_, token)| token))
}

fn why_unready(state: &MemberState) -> Option<&'static str> {
    match state {
        MemberState::Uninitialized => Some("the quorum has not been formed; run `lazyjoin init`"),
        MemberState::CatchingUp => {
            Some("this coordinator is catching up, or is not a member of the quorum")
        }
        MemberState::Following { leader: None } => Some("this coordinator knows of no leader"),
        MemberState::Following { .. } | MemberState::Leading { .. } => None,
    }
}
