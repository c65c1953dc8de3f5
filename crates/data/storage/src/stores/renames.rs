//! The atomic renames of Google's store, of Azure with a hierarchical namespace, and of S3's directory buckets.
//!
//! The library has none of them. So it is first asked about the source, and the rename is modelled on that
//! request, which shows the endpoint, the connections and the kind of credentials that the library has chosen.

use std::sync::{Arc, Mutex, PoisonError};

use http::header::{AUTHORIZATION, CONTENT_LENGTH, IF_NONE_MATCH};
use http::{HeaderMap, Request, StatusCode, Uri};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, Result};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::fault::transient;

const IN_NAME: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_NAME.remove(b'/');

#[derive(Clone)]
pub(crate) enum Renames {
    Google,
    Azure(AzureCredentialProvider),
    DirectoryBucket(AwsCredentialProvider),
}

/// Among the extensions of a request, it takes note of how that was sent.
#[derive(Clone, Default)]
pub(super) struct Recorder(Arc<Mutex<Option<Exchange>>>);

struct Exchange {
    client: HttpClient,
    uri: Uri,
    sent: HeaderMap,
    answered: HeaderMap,
}

impl Renames {
    /// Asks to rename an object within its folder, unless `to` exists. Returns the status of the answer, or
    /// `None` if this account has no atomic rename.
    pub async fn request(
        &self,
        store: &dyn ObjectStore,
        from: &Path,
        to: &Path,
    ) -> Result<Option<StatusCode>> {
        let (recorder, mut options) = (Recorder::default(), GetOptions::new().with_head(true));
        options.extensions.insert(recorder.clone());
        store.get_opts(from, options).await?;
        let model = recorder.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        let model = model.expect("every store's client serves a recorder");
        let Some(request) = self.build(&model, from, to).await? else { return Ok(None) };
        // The error's own text may have the URL, with its signature.
        let failed = |_| transient("a rename got no answer");
        Ok(Some(model.client.execute(request).await.map_err(failed)?.status()))
    }

    async fn build(&self, model: &Exchange, from: &Path, to: &Path) -> Result<Option<HttpRequest>> {
        let Some(mut request) = self.unsigned(model, from, to) else { return Ok(None) };
        let signature = model.sent.get(AUTHORIZATION);
        let signer = signature.and_then(|it| it.to_str().ok()).unwrap_or_default();
        match self {
            Renames::Google => {
                request.headers_mut().extend(signature.map(|it| (AUTHORIZATION, it.clone())));
            }
            _ if signature.is_none() && model.uri.query().is_none() => {}
            Renames::Azure(credentials) => {
                // `SharedKey ACCOUNT:SIGNATURE`. No other kind of credentials needs the account.
                let account = signer.split([' ', ':']).nth(1).unwrap_or_default();
                let credential = credentials.get_credential().await?;
                AzureAuthorizer::new(&credential, account).try_authorize(&mut request)?;
            }
            Renames::DirectoryBucket(credentials) => {
                // `... Credential=KEY/DATE/REGION/SERVICE/aws4_request, ...`
                let [_, service, region, ..] = Vec::from_iter(signer.rsplit('/'))[..] else {
                    return Ok(None);
                };
                let credential = credentials.get_credential().await?;
                AwsAuthorizer::new(&credential, service, region)
                    .try_authorize(&mut request, None)?;
            }
        }
        Ok(Some(request))
    }

    fn unsigned(&self, model: &Exchange, from: &Path, to: &Path) -> Option<HttpRequest> {
        let Exchange { uri, answered, .. } = model;
        let server = format!("{}://{}", uri.scheme()?, uri.authority()?);
        let folder = uri.path().rsplit_once('/')?.0;
        let name = utf8_percent_encode(to.filename()?, IN_NAME);
        let request = match self {
            Renames::Google => {
                // Here the library escapes the slashes of a key too.
                let (base, bucket) = folder.rsplit_once('/')?;
                let [from, to] = [from, to].map(|it| utf8_percent_encode(it.as_ref(), IN_NAME));
                Request::post(format!(
                    "{server}{base}/storage/v1/b/{bucket}/o/{from}/moveTo/o/{to}?ifGenerationMatch=0"
                ))
            }
            Renames::Azure(_) => {
                // Only a hierarchical namespace tells files from folders.
                answered.get("x-ms-resource-type")?;
                Request::put(format!("{}{folder}/{name}", server.replacen(".blob.", ".dfs.", 1)))
                    .header("x-ms-rename-source", uri.path_and_query()?.as_str())
                    .header(IF_NONE_MATCH, "*")
            }
            Renames::DirectoryBucket(_) => {
                let source = utf8_percent_encode(from.as_ref(), IN_PATH).to_string();
                Request::put(format!("{server}{folder}/{name}?renameObject"))
                    .header("x-amz-rename-source", source)
                    .header(IF_NONE_MATCH, "*")
            }
        };
        request.header(CONTENT_LENGTH, 0).body(HttpRequestBody::empty()).ok()
    }
}

impl Recorder {
    pub async fn execute(
        client: &HttpClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let Some(Recorder(record)) = request.extensions().get().cloned() else {
            return client.execute(request).await;
        };
        let (uri, sent) = (request.uri().clone(), request.headers().clone());
        let response = client.execute(request).await?;
        let exchange =
            Exchange { client: client.clone(), uri, sent, answered: response.headers().clone() };
        *record.lock().unwrap_or_else(PoisonError::into_inner) = Some(exchange);
        Ok(response)
    }
}
