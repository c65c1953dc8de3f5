//! The client for S3 and its look-alikes. Variables come first, then the profile in `~/.aws`, and
//! then the role of the pod, the task or the machine, as in Amazon's own tools.

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};

use super::aws_profile::Profile;
use super::pages::WholeListings;
use super::{Variables, client_options, misconfigured, retries, settings};
use crate::Result;

pub(super) fn connect(bucket: &str, mut variables: Variables) -> Result<AmazonS3> {
    crate::iceberg::add_s3_settings(bucket, &mut variables);
    let mut builder = AmazonS3Builder::new().with_http_connector(WholeListings);
    if let Some(credentials) = Profile::read(&variables)?.apply_to(&mut variables) {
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
    builder = with_amazons_defaults(builder, bucket, &variables);
    for (key, value) in settings(&variables, "AWS_") {
        builder = builder.with_config(key, value);
    }
    let built = builder.with_bucket_name(bucket).build();
    built.map_err(misconfigured("the AWS_* variables, and the CA certificates"))
}

/// Look-alikes may know neither setting, so these are only for a client that has no endpoint of its own.
fn with_amazons_defaults(
    builder: AmazonS3Builder,
    bucket: &str,
    variables: &Variables,
) -> AmazonS3Builder {
    let endpoints = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];
    if endpoints.iter().any(|it| variables.contains_key(*it)) {
        return builder;
    }
    let builder = builder.with_s3_express(bucket.ends_with("--x-s3"));
    match variables.get("AWS_SERVER_SIDE_ENCRYPTION").map(String::as_str) {
        // To complete an upload with checksums, S3 demands the customer's key, which the library does not send then.
        Some("sse-c") => builder,
        // A bucket with Object Lock refuses a write with no checksum. The signature needs this one anyway.
        _ => builder.with_checksum_algorithm(Checksum::SHA256),
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::AmazonS3ConfigKey as Key;

    use super::*;

    #[test]
    fn only_amazons_own_buckets_get_checksums_and_only_its_directory_buckets_get_sessions() {
        let defaults = |bucket, variables: &Variables| {
            let builder = with_amazons_defaults(AmazonS3Builder::new(), bucket, variables);
            let value = |key| builder.get_config_value(&key);
            (value(Key::Checksum).is_some(), value(Key::S3Express).is_some_and(|it| it == "true"))
        };
        let other = Variables::from([("AWS_ENDPOINT_URL".into(), "http://127.0.0.1:1".into())]);
        assert_eq!(defaults("lake", &Variables::new()), (true, false));
        assert_eq!(defaults("lake--use1-az4--x-s3", &Variables::new()), (true, true));
        assert_eq!(defaults("lake--use1-az4--x-s3", &other), (false, false));
        let own_key = Variables::from([("AWS_SERVER_SIDE_ENCRYPTION".into(), "sse-c".into())]);
        assert_eq!(defaults("lake", &own_key), (false, false));
    }
}
