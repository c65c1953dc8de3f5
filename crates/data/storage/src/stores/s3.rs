//! The client for S3 and its look-alikes. Variables come first, then the profile in `~/.aws`, and
//! then the role of the pod, the task or the machine, as in Amazon's own tools.

use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{
    AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider,
};

use super::aws_profile::Profile;
use super::pages::WholeListings;
use super::renames::Renames;
use super::{Client, Variables, client_options, misconfigured, retries, settings};
use crate::Result;

const DIRECTORY_SUFFIX: &str = "--x-s3";
const DEFAULT_REGION: &str = "us-east-1";

/// Where a catalog says that a table's bucket is. The variables decide what it leaves open.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Server {
    pub endpoint: Option<String>,
    pub region: Option<String>,
}

pub(super) fn connect(bucket: &str, mut variables: Variables) -> Result<Client> {
    crate::iceberg::add_s3_settings(bucket, &mut variables);
    connect_with(bucket, variables, None)
}

/// A client with a catalog's credentials. No other catalog's properties count, so those go only to a server that
/// this catalog or the variables name. It blocks.
pub(crate) fn connect_delegated(
    bucket: &str,
    Server { endpoint, region }: Server,
    credentials: AwsCredentialProvider,
) -> Result<Client> {
    let mut variables = super::variables();
    variables.remove("AWS_SKIP_SIGNATURE");
    if let Some(endpoint) = endpoint {
        set_endpoint(&mut variables, endpoint);
    }
    variables.extend(region.map(|it| ("AWS_REGION".into(), it)));
    super::with_descriptors(|| connect_with(bucket, variables, Some(credentials)))
}

/// The process's own client, but for `endpoint`. It is `None` if that is where its requests go anyway. It blocks.
pub(crate) fn connect_elsewhere(bucket: &str, endpoint: String) -> Result<Option<Client>> {
    let mut variables = super::variables();
    crate::iceberg::add_s3_settings(bucket, &mut variables);
    let usual =
        ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"].iter().find_map(|it| variables.get(*it));
    if usual.is_some_and(|it| it.trim_end_matches('/') == endpoint) {
        return Ok(None);
    }
    set_endpoint(&mut variables, endpoint);
    super::with_descriptors(|| connect_with(bucket, variables, None)).map(Some)
}

fn set_endpoint(variables: &mut Variables, endpoint: String) {
    variables.retain(|it, _| !it.starts_with("AWS_ENDPOINT") && !it.starts_with("AWS_VIRTUAL"));
    variables.insert("AWS_ENDPOINT_URL".into(), endpoint);
}

fn connect_with(
    bucket: &str,
    mut variables: Variables,
    credentials: Option<AwsCredentialProvider>,
) -> Result<Client> {
    let checksum = take_checksum(&mut variables);
    let mut builder = configured(bucket, &mut variables)?;
    if let Some(credentials) = credentials.or_else(|| unused_credentials(&variables)) {
        builder = builder.with_credentials(credentials);
    }
    let client = |store: AmazonS3| {
        let renames = Renames::DirectoryBucket(store.credentials().clone());
        let (aws_credentials, is_directory) =
            (Some(store.credentials().clone()), bucket.ends_with(DIRECTORY_SUFFIX));
        Client { aws_credentials, ..Client::paged(store, is_directory.then_some(renames)) }
    };
    let Some(checksum) = checksum else { return build(builder).map(client) };
    let store = build(builder.clone().with_config(Key::Checksum, checksum))?;
    if variables.get("AWS_SERVER_SIDE_ENCRYPTION").is_none_or(|it| it != "sse-c") {
        return Ok(client(store));
    }
    // To complete an upload with checksums, S3 demands the customer's key, which the library does not send then.
    let multipart = Arc::new(build(builder.with_credentials(store.credentials().clone()))?);
    Ok(Client { multipart, ..client(store) })
}

/// A client that signs nothing lacks nothing, so the machine's role is not sought for it.
fn unused_credentials(variables: &Variables) -> Option<AwsCredentialProvider> {
    let skips = variables.get("AWS_SKIP_SIGNATURE")?.to_ascii_lowercase();
    let none = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
    ["1", "true", "on", "yes", "y"]
        .contains(&&*skips)
        .then(|| Arc::new(StaticCredentialProvider::new(none)) as _)
}

/// The credentials and the region with which other services of Amazon's are asked, found as for S3. It blocks.
pub(crate) fn aws_identity(mut variables: Variables) -> Result<(AwsCredentialProvider, String)> {
    let builder = configured("unused", &mut variables)?;
    let region = builder.get_config_value(&Key::Region).unwrap_or(DEFAULT_REGION.into());
    Ok((build(builder)?.credentials().clone(), region))
}

/// It also adds to the `variables` what their profile says.
fn configured(bucket: &str, variables: &mut Variables) -> Result<AmazonS3Builder> {
    let mut builder = AmazonS3Builder::new().with_http_connector(WholeListings);
    if let Some(credentials) = Profile::read(variables)?.apply_to(variables) {
        builder = builder.with_credentials(credentials);
    }
    // Naming an `http://` endpoint is enough to allow plain HTTP.
    let is_plain = variables
        .iter()
        .any(|(name, value)| name.starts_with("AWS_ENDPOINT") && value.starts_with("http://"));
    // A role's credentials are fetched over TLS, whatever the endpoint.
    let needs_tls = !is_plain || variables.contains_key("AWS_ROLE_ARN");
    builder =
        builder.with_client_options(client_options(is_plain, needs_tls)).with_retry(retries());
    builder = builder.with_s3_express(is_directory_bucket(bucket, variables));
    for (key, value) in settings(variables, "AWS_") {
        builder = builder.with_config(key, value);
    }
    Ok(builder.with_bucket_name(bucket))
}

fn build(builder: AmazonS3Builder) -> Result<AmazonS3> {
    builder.build().map_err(misconfigured("the AWS_* variables, and the CA certificates"))
}

/// The kind of checksum that each write carries. Without one, SeaweedFS stores a request that is cut after
/// its headers as an empty object, and a bucket with Object Lock refuses the write. The default costs
/// nothing, since the signature needs it anyway.
fn take_checksum(variables: &mut Variables) -> Option<String> {
    let chosen = variables.remove("AWS_CHECKSUM_ALGORITHM").unwrap_or_else(|| "sha256".into());
    (!chosen.eq_ignore_ascii_case("none")).then_some(chosen)
}

/// Only Amazon has those.
fn is_directory_bucket(bucket: &str, variables: &Variables) -> bool {
    let endpoints = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];
    bucket.ends_with(DIRECTORY_SUFFIX) && !endpoints.iter().any(|it| variables.contains_key(*it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clients_have_checksums_except_for_parts_under_a_customers_key() {
        let checksums = |more: &[(&str, &str)]| {
            let basic = [
                ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
                ("AWS_ACCESS_KEY_ID", "a"),
                ("AWS_SECRET_ACCESS_KEY", "b"),
            ];
            let variables = basic.iter().chain(more).map(|&(name, it)| (name.into(), it.into()));
            let Client { store, multipart, .. } = connect("lake", variables.collect()).unwrap();
            [store, multipart].map(|it| format!("{it:?}").contains("checksum: Some(SHA256)"))
        };
        assert_eq!(checksums(&[]), [true, true]);
        assert_eq!(checksums(&[("AWS_CHECKSUM_ALGORITHM", "none")]), [false, false]);
        let own_key =
            [("AWS_SERVER_SIDE_ENCRYPTION", "sse-c"), ("AWS_SSE_CUSTOMER_KEY_BASE64", "a2V5")];
        assert_eq!(checksums(&own_key), [true, false]);
    }

    #[test]
    fn every_bucket_gets_checksums_and_only_amazons_directory_buckets_get_sessions() {
        let defaults = |bucket, variables: &Variables| {
            (
                take_checksum(&mut variables.clone()).is_some(),
                is_directory_bucket(bucket, variables),
            )
        };
        let other = Variables::from([("AWS_ENDPOINT_URL".into(), "http://127.0.0.1:1".into())]);
        assert_eq!(defaults("lake", &Variables::new()), (true, false));
        assert_eq!(defaults("lake--use1-az4--x-s3", &Variables::new()), (true, true));
        assert_eq!(defaults("lake--use1-az4--x-s3", &other), (true, false));
        let unchecked = Variables::from([("AWS_CHECKSUM_ALGORITHM".into(), "none".into())]);
        assert_eq!(defaults("lake", &unchecked), (false, false));
    }
}
