//! A client for Iceberg's REST catalog protocol. It lives for one request from the leader, and logs in
//! again if its token expires meanwhile.
//!
//! No error from here has a secret in it, nor the catalog's address, which may have a password.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::TryStreamExt;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, StatusCode};
use lazyjoin_protocol::Fault;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::OnceCell;
use url::form_urlencoded::Serializer;

use super::config::{self, Properties};
use super::file_bytes_max;
use crate::answers::{self, Meaning};
use crate::fault::fault;
use crate::steps::{hold_fetched, step};
use crate::{Result, stores};

const REQUEST_TIME_MAX: Duration = Duration::from_secs(60);
const REASON_CHARS_MAX: usize = 300;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const JSON: &str = "application/json";

pub(super) struct RestCatalog {
    name: String,
    properties: Properties,
    /// The `s3.endpoint` that the server itself has stated. No request is sent there.
    pub stated_endpoint: Option<String>,
    client: HttpClient,
    /// What the last login has granted.
    granted: Mutex<Option<String>>,
    /// The credentials and the region, once a request has been signed.
    aws_identity: OnceCell<(AwsCredentialProvider, String)>,
}

pub(super) struct Response {
    pub status: StatusCode,
    pub body: Vec<u8>,
    /// Amazon's services may name an error only in a header.
    error_name: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ServerConfig {
    defaults: Option<Properties>,
    overrides: Option<Properties>,
}

impl RestCatalog {
    /// Logs in if the catalog has a `credential`, and fetches the server's own settings.
    pub async fn connect(name: &str) -> Result<RestCatalog> {
        let name = name.to_owned();
        let mut catalog = crate::blocking(|| RestCatalog::configured(name)).await?;
        catalog.log_in().await?;
        let warehouse =
            catalog.property("warehouse").map(|it| format!("?warehouse={}", escaped(it)));
        let url = format!("{}/config{}", catalog.root(), warehouse.unwrap_or_default());
        let response = catalog.ask(&url, None).await?;
        let ServerConfig { defaults, overrides } = catalog.parsed(response)?;
        let stated = [&overrides, &defaults].into_iter().flatten();
        catalog.stated_endpoint = stated.filter_map(|it| it.get("s3.endpoint")).next().cloned();
        let own = std::mem::take(&mut catalog.properties);
        catalog.properties =
            [defaults, Some(own), overrides].into_iter().flatten().flatten().collect();
        Ok(catalog)
    }

    /// Makes a request about the tables of a namespace, or about one of them.
    pub async fn request(
        &self,
        namespace: &[String],
        table: Option<&str>,
        body: Option<&Value>,
    ) -> Result<Response> {
        let table = table.map(|it| format!("/{}", escaped(it))).unwrap_or_default();
        let url = format!("{}/tables{table}", self.namespace_url(namespace));
        let response = self.ask(&url, body).await?;
        // A gateway that has no route says so too, but names no error. OneLake has the name in `code`.
        let is_catalogs = || {
            super::metadata::parse_json(&response.body)
                .is_ok_and(|it| it["error"]["type"].is_string() || it["error"]["code"].is_string())
        };
        match response.status == StatusCode::NOT_FOUND && !is_catalogs() {
            true => Err(Fault::StorageUnavailable(format!(
                "something other than the Iceberg catalog `{}` answered 404 Not Found",
                self.name
            ))),
            false => Ok(response),
        }
    }

    /// Takes a table out of the catalog, and leaves its files. Returns whether it is gone.
    pub async fn drop_table(&self, namespace: &[String], table: &str) -> Result<bool> {
        let url = format!("{}/tables/{}", self.namespace_url(namespace), escaped(table));
        self.send(Method::DELETE, &url, JSON, Vec::new()).await?;
        // A gateway may answer for the catalog.
        Ok(self.request(namespace, Some(table), None).await?.status == StatusCode::NOT_FOUND)
    }

    /// The folder for a namespace's tables, if the catalog tells of one.
    pub async fn namespace_location(&self, namespace: &[String]) -> Result<Option<String>> {
        let response = self.ask(&self.namespace_url(namespace), None).await?;
        match self.parsed::<Value>(response) {
            Err(Fault::StorageRefused(_)) => Ok(None),
            loaded => Ok(loaded?["properties"]["location"].as_str().map(String::from)),
        }
    }

    fn namespace_url(&self, namespace: &[String]) -> String {
        let prefix = self.property("prefix").map(|it| format!("/{}", it.trim_matches('/')));
        let levels = Vec::from_iter(namespace.iter().map(|it| escaped(it)));
        let levels = levels.join(self.property("namespace-separator").unwrap_or("%1F"));
        format!("{}{}/namespaces/{levels}", self.root(), prefix.unwrap_or_default())
    }

    /// The fault for an answer that is not a success.
    pub fn refusal(&self, Response { status, body, error_name }: &Response) -> Fault {
        let body = super::metadata::parse_json(body).unwrap_or_default();
        let said = [
            &body["error"]["message"],
            &body["error_description"],
            &body["error"],
            &body["message"],
        ];
        let reason =
            self.redacted(said.into_iter().find_map(Value::as_str).unwrap_or("no reason given"));
        let text = format!("the Iceberg catalog `{}` answered {status}: {reason}", self.name);
        let code =
            error_name.as_deref().or(body["error"]["type"].as_str()).or(body["__type"].as_str());
        match (answers::of_catalog(status.as_u16(), code), status.as_u16()) {
            (Meaning::Passing, _) => Fault::StorageUnavailable(text),
            (_, 401 | 403) => {
                Fault::StorageRefused(format!("{text}; check its `credential` or `token`"))
            }
            _ => Fault::StorageRefused(text),
        }
    }

    /// It blocks while it reads the configuration and the system's certificates.
    fn configured(name: String) -> Result<RestCatalog> {
        let properties = config::catalog(&name)?;
        // A minimal container has no CA certificates, and needs none for plain HTTP.
        let is_plain = !properties.values().any(|it| it.starts_with("https://"));
        let options = ClientOptions::new()
            .with_allow_http(true)
            .with_no_system_certificates(is_plain)
            .with_timeout(REQUEST_TIME_MAX);
        let client = ReqwestConnector::default().connect(&options).map_err(fault)?;
        Ok(RestCatalog {
            name,
            properties,
            stated_endpoint: None,
            client,
            granted: None.into(),
            aws_identity: OnceCell::new(),
        })
    }

    /// A request that is answered with 401 or 419 was not carried out, so even a commit may be repeated.
    async fn ask(&self, url: &str, body: Option<&Value>) -> Result<Response> {
        let send = async || match body {
            Some(body) => self.send(Method::POST, url, JSON, body.to_string().into()).await,
            None => self.send(Method::GET, url, JSON, Vec::new()).await,
        };
        let response = send().await?;
        if !matches!(response.status.as_u16(), 401 | 419) || self.granted().is_none() {
            return Ok(response);
        }
        self.log_in().await?;
        send().await
    }

    fn granted(&self) -> MutexGuard<'_, Option<String>> {
        self.granted.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// OAuth2's flow for client credentials.
    async fn log_in(&self) -> Result<()> {
        if let Some(kind) = self.property("auth.type").filter(|it| !["noop", "oauth2"].contains(it))
        {
            let name = &self.name;
            return Err(Fault::StorageRefused(format!(
                "the catalog `{name}` has the `auth.type` {kind}, which lazyjoin does not support"
            )));
        }
        let oauth = |name: &str| self.property(&format!("auth.oauth2.{name}"));
        let credential =
            self.property("credential").map(|it| it.split_once(':').unwrap_or(("", it)));
        let Some((id, secret)) = credential.or(oauth("client_id").zip(oauth("client_secret")))
        else {
            return Ok(());
        };
        let pairs = [
            ("grant_type", Some("client_credentials")),
            ("client_id", Some(id).filter(|id| !id.is_empty())),
            ("client_secret", Some(secret)),
            ("scope", self.property("scope").or(oauth("scope")).or(Some("catalog"))),
            ("audience", self.property("audience")),
            ("resource", self.property("resource")),
        ];
        let pairs = pairs.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let form = Serializer::new(String::new()).extend_pairs(pairs).finish();
        let own = format!("{}/oauth/tokens", self.root());
        let url = self.property("oauth2-server-uri").or(oauth("token_url")).unwrap_or(&own);
        let response =
            self.send(Method::POST, url, "application/x-www-form-urlencoded", form.into());
        let granted: Value = self.parsed(response.await?)?;
        let token = granted["access_token"].as_str().unwrap_or_default();
        *self.granted() = Some(token.into());
        Ok(())
    }

    async fn send(&self, method: Method, url: &str, kind: &str, body: Vec<u8>) -> Result<Response> {
        let name = &self.name;
        let mut request =
            http::Request::builder().method(method).uri(url).header(CONTENT_TYPE, kind);
        let token = self.granted().clone().or(self.property("token").map(String::from));
        if let Some(token) = token.filter(|it| kind == JSON && !it.is_empty()) {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        for (property, value) in &self.properties {
            if let Some(header) = property.strip_prefix("header.") {
                request = request.header(header, value);
            }
        }
        let malformed = || {
            Fault::StorageRefused(format!("the catalog `{name}` has a malformed address or header"))
        };
        url::Url::parse(url).map_err(|_| malformed())?;
        let mut request = request.body(body.into()).map_err(|_| malformed())?;
        if self.property("rest.sigv4-enabled").is_some_and(|it| it.eq_ignore_ascii_case("true")) {
            self.sign(&mut request).await?;
        }

        let unreachable = |error: object_store::client::HttpError| {
            let causes =
                std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
            let reason = self.redacted(&causes.last().map(ToString::to_string).unwrap_or_default());
            Fault::StorageUnavailable(format!(
                "the Iceberg catalog `{name}` cannot be reached: {reason}"
            ))
        };
        let response = self.client.execute(request).await.map_err(unreachable)?;
        let (status, mut body) = (response.status(), Vec::new());
        // A URL may follow the name.
        let header = response.headers().get("x-amzn-errortype").and_then(|it| it.to_str().ok());
        let error_name = header.and_then(|it| it.split(':').next()).map(String::from);
        let mut pieces = response.into_body().bytes_stream();
        while let Some(piece) = pieces.try_next().await.map_err(unreachable)? {
            hold_fetched(piece.len() as u64)?;
            body.extend_from_slice(&piece);
            if status.is_success() || status == http::StatusCode::NOT_FOUND {
                step();
            }
            if body.len() > file_bytes_max() {
                return Err(super::unreadable("the catalog's answer is too large"));
            }
        }
        Ok(Response { status, body, error_name })
    }

    /// Signs a request as AWS Glue and S3 Tables demand.
    async fn sign(&self, request: &mut object_store::client::HttpRequest) -> Result<()> {
        let find = async || {
            let mut variables = stores::variables();
            config::add_signing_settings(&self.properties, &mut variables);
            crate::blocking(|| stores::aws_identity(variables)).await
        };
        let (credentials, region) = self.aws_identity.get_or_try_init(find).await?;
        let credential = credentials.get_credential().await.map_err(fault)?;
        let service = self.property("rest.signing-name").unwrap_or("execute-api");
        let region = self.property("rest.signing-region").unwrap_or(region);
        AwsAuthorizer::new(&credential, service, region).try_authorize(request, None).map_err(fault)
    }

    fn parsed<T: for<'a> Deserialize<'a>>(&self, response: Response) -> Result<T> {
        if !response.status.is_success() {
            return Err(self.refusal(&response));
        }
        serde_json::from_slice(&response.body).map_err(|_| {
            let name = &self.name;
            Fault::StorageRefused(format!("the `uri` of `{name}` is not an Iceberg REST catalog"))
        })
    }

    /// A server may repeat what it was sent.
    fn redacted(&self, text: &str) -> String {
        let is_secret = |name: &str| {
            ["token", "credential", "secret", "header."].iter().any(|it| name.contains(it))
        };
        let secrets = self.properties.iter().filter(|(name, _)| is_secret(name));
        let secrets = secrets.flat_map(|(_, value)| value.rsplit([':', ' ']).next());
        let granted = self.granted().clone();
        let text = secrets
            .chain(granted.as_deref())
            .filter(|it| !it.is_empty())
            .fold(text.to_owned(), |text, it| text.replace(it, "…"));
        text.chars().take(REASON_CHARS_MAX).collect::<String>().trim_end_matches('.').to_owned()
    }

    fn root(&self) -> String {
        format!("{}/v1", self.property("uri").unwrap_or_default().trim_end_matches('/'))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn property(&self, name: &str) -> Option<&str> {
        self.properties.get(name).map(String::as_str).filter(|it| !it.is_empty())
    }
}

fn escaped(text: &str) -> String {
    utf8_percent_encode(text, ESCAPED).to_string()
}
