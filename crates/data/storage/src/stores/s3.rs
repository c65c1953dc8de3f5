//! The client for S3 and its look-alikes. Variables come first, then the profile in `~/.aws`, and
//! then the role of the pod, the task or the machine, as in Amazon's own tools.

use std::sync::Arc;

use lazyjoin_model::Url;
use object_store::aws::{
    AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredentialProvider,
};

use super::aws_profile::Profile;
use super::pages::WholeListings;
use super::renames::Renames;
use super::{Client, Variables, client_options, misconfigured, retries, settings};
use crate::Result;

const DIRECTORY_SUFFIX: &str = "--x-s3";
const DEFAULT_REGION: &str = "us-east-1";

pub(super) fn connect(url: &Url, mut variables: Variables) -> Result<Client> {
    let bucket = url.bucket();
    crate::iceberg::add_s3_settings(url, &mut variables)?;
    let checksum = take_checksum(&mut variables);
    let builder = configured(bucket, &mut variables)?;
    let client = |store: AmazonS3| {
        let renames = Renames::DirectoryBucket(store.credentials().clone());
        let client = Client::paged(store, bucket.ends_with(DIRECTORY_SUFFIX).then_some(renames));
        Client { endpoint: s3_endpoint(&variables).map(String::from), ..client }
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

/// It is `None` for Amazon's own servers.
pub(crate) fn s3_endpoint(variables: &Variables) -> Option<&str> {
    let names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
    names.iter().find_map(|it| variables.get(*it)).map(|it| it.trim_end_matches('/'))
}

/// Only Amazon has those.
fn is_directory_bucket(bucket: &str, variables: &Variables) -> bool {
    bucket.ends_with(DIRECTORY_SUFFIX) && s3_endpoint(variables).is_none()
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
            let lake = Url::parse("s3://lake").unwrap();
            let Client { store, multipart, .. } = connect(&lake, variables.collect()).unwrap();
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
