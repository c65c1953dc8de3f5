//! The flags with which a worker serves tables over S3, and the commands that make its certificate and readers' credentials.

use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_gateway::{
    Authority, AuthorityError, BUCKET, Config, Credentials, IdentitySource, memory_share,
};
use lazyjoin_model::{Address, MIB};
use lazyjoin_protocol::client::LeaseRequest;
use lazyjoin_worker::MEMORY_BYTES_MIN;
use serde_json::{Value, json};

use crate::cluster::{Cluster, parse_address};
use crate::console;
use crate::keys::{expiry, key_json, short_list};
use crate::local::quoted;
use crate::outcome::{CliError, CliResult, Report};

/// Signatures need one, and any will do.
const REGION: &str = "us-east-1";

#[derive(clap::Args)]
pub struct GatewayArgs {
    /// Serve each committed table here as the Delta table s3://lazyjoin/TABLE, to readers with credentials
    /// from `lazyjoin keys s3` [default: off]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    s3_listen: Option<Address>,
    /// The address at which readers reach --s3-listen, which its certificate must name
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address, requires = "s3_listen")]
    s3_advertise: Option<Address>,
    /// How long a replaced version stays readable after the last request for it
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_lease, requires = "s3_listen")]
    s3_lease: Duration,
}

#[derive(clap::Args)]
pub struct CredentialsArgs {
    /// Whose credentials they are, as `lazyjoin keys list` will show it
    name: String,
    /// How long until they expire
    #[arg(long, value_name = "TIME", default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

#[derive(clap::Args)]
pub struct EndpointArgs {
    /// Where to write s3-endpoint.pem, which belongs in the worker's key folder
    dir: PathBuf,
    /// The names and IP addresses by which readers reach it, with no port
    #[arg(required = true, value_name = "HOST", value_parser = parse_host)]
    hosts: Vec<String>,
    /// How long until it expires
    #[arg(long, value_name = "TIME", default_value = "730d", value_parser = parse_lifetime)]
    valid_for: Duration,
}

fn parse_host(text: &str) -> Result<String, &'static str> {
    let is_label = |it: &str| {
        !it.is_empty() && it.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    let is_name = text.strip_prefix("*.").unwrap_or(text).split('.').all(is_label);
    let is_address = text.trim_matches(['[', ']']).parse::<std::net::IpAddr>().is_ok();
    (is_name || is_address).then(|| text.into()).ok_or("give a name or an IP address, with no port")
}

/// Apple's systems refuse a server's certificate that is valid for over 825 days.
fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let length = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    (length.as_secs() <= 820 * 24 * 3600).then_some(length).ok_or("it can be at most 820d".into())
}

pub fn parse_lease(text: &str) -> Result<Duration, String> {
    let length = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    (length <= LeaseRequest::LENGTH_MAX).then_some(length).ok_or("it can be at most 24h".into())
}

impl From<AuthorityError> for CliError {
    fn from(error: AuthorityError) -> CliError {
        CliError::bad_input(error)
    }
}

impl GatewayArgs {
    /// It is `None` unless the worker is to serve S3.
    pub fn config(self, memory_bytes: u64, cluster: &Cluster) -> CliResult<Option<Config>> {
        let Some(listen) = self.s3_listen else { return Ok(None) };
        check_servable(memory_bytes, cluster)?;
        Ok(Some(Config {
            listen,
            advertise: self.s3_advertise,
            identity: IdentitySource::in_folder(cluster.key_folder()?)?,
            lease: self.s3_lease,
            memory_bytes: memory_share(memory_bytes),
        }))
    }
}

/// Fails unless a worker with this `--memory` can serve S3.
pub fn check_servable(memory_bytes: u64, cluster: &Cluster) -> CliResult<()> {
    let bytes_min = memory_share(0) + MEMORY_BYTES_MIN;
    Err(CliError::bad_input(if cluster.insecure {
        "S3 is served only over TLS and to signed requests, so leave out --insecure".into()
    } else if memory_bytes < bytes_min {
        format!("a worker that serves S3 needs --memory {}MiB or more", bytes_min / MIB)
    } else {
        return Ok(());
    }))
}

/// It needs no cluster, since a worker needs the file to start.
pub fn certify(args: &EndpointArgs, folder: &Path) -> CliResult {
    let file = Authority::read(folder)?.certify(&args.hosts, args.valid_for, &args.dir)?;
    let text = format!("wrote {} for {}", file.display(), args.hosts.join(", "));
    Ok(Report { text, json: json!({ "file": file.to_string_lossy(), "hosts": args.hosts }) })
}

pub async fn issue(args: &CredentialsArgs, folder: &Path, client: &Client) -> CliResult {
    lazyjoin_wire::check_key_name(&args.name)?;
    let served = client.s3_endpoints().await?;
    let authority = match served.is_empty() {
        true => Authority::read_or_create(folder)?,
        false => Authority::read(folder).and_then(|_| Authority::read_or_create(folder))?,
    };
    let (own, others): (Vec<_>, Vec<_>) =
        served.into_iter().partition(|it| it.authority == authority.fingerprint());
    if !others.is_empty() {
        let others = short_list(&Vec::from_iter(others.iter().map(|it| &it.address)));
        let problem = format!(
            "these endpoints were certified by another s3-ca.key than that of --keys: {others}"
        );
        if own.is_empty() {
            return Err(CliError::bad_input(problem));
        }
        console::stderr(format_args!("warning: {problem}"));
    } else if own.is_empty() {
        console::stderr(
            "warning: no worker serves S3 yet; give some --s3-listen, and a file from `lazyjoin keys endpoint`",
        );
    }
    let mut endpoints = Vec::from_iter(own.into_iter().map(|it| it.address));
    endpoints.sort();
    endpoints.dedup();

    let file = Authority::certificate_file(folder);
    let read = |file| Ok((std::fs::read_to_string(&file)?, file));
    let (certificate, file) = std::path::absolute(&file)
        .and_then(read)
        .map_err(|cause| AuthorityError::Unusable { path: file, cause })?;
    let credentials = authority.issue(&args.name, args.valid_for);
    // Nobody gets credentials that cannot be revoked by their name.
    client.keys(vec![credentials.key.clone()]).await?;
    if let Err(error) = credentials.record(folder) {
        console::stderr(format_args!(
            "warning: keep the key's id, since its name cannot be recorded: {error}"
        ));
    }

    // Readers who paste what they are given spread over the endpoints.
    let chosen = endpoints.get(credentials.key.id.0 as usize % endpoints.len().max(1));
    let recipes =
        recipes(&credentials, chosen.map_or("HOST:PORT", |it| &it.0), &file.to_string_lossy());
    let urls = Vec::from_iter(endpoints.iter().map(|it| format!("https://{it}")));
    let mut text = format!(
        "Made {}, which expires at {}. The secret is not shown again.\n\
         Endpoints: {}\nReaders must trust {}, which is no secret.",
        credentials.key,
        expiry(&credentials.key),
        if urls.is_empty() { "none".into() } else { short_list(&urls) },
        file.display(),
    );
    recipes.iter().for_each(|(_, title, lines)| text += &format!("\n\n{title}:\n{lines}"));
    let mut json = key_json(&credentials.key);
    json["access_key_id"] = credentials.access_key_id.into();
    json["secret_access_key"] = credentials.secret_access_key.into();
    json["endpoints"] = urls.into();
    json["region"] = REGION.into();
    json["ca_file"] = json!(file.to_string_lossy());
    json["ca_certificate"] = certificate.into();
    json["examples"] = Value::from_iter(recipes.map(|(tool, _, lines)| (tool, lines)));
    Ok(Report { text, json })
}

/// For each tool, its key in the JSON, a title, and what to paste.
fn recipes(
    credentials: &Credentials,
    endpoint: &str,
    ca_file: &str,
) -> [(&'static str, &'static str, String); 5] {
    let (id, secret) = (&credentials.access_key_id, &credentials.secret_access_key);
    let (table, file, url) =
        (format!("{BUCKET}/TABLE"), quoted(ca_file), quoted(&format!("https://{endpoint}")));
    let shell = format!(
        "export AWS_ACCESS_KEY_ID={id} AWS_SECRET_ACCESS_KEY={secret} AWS_REGION={REGION} \
         AWS_ENDPOINT_URL={url} SSL_CERT_FILE={file} AWS_CA_BUNDLE={file}"
    );
    let duckdb = format!(
        "CREATE SECRET (TYPE s3, KEY_ID '{id}', SECRET '{secret}', REGION '{REGION}', ENDPOINT '{endpoint}', \
         URL_STYLE 'path', SCOPE 's3://{BUCKET}/'); SET ca_cert_file = '{}'; FROM delta_scan('s3://{table}');",
        ca_file.replace('\'', "''")
    );
    let deltalake = format!(
        "deltalake.QueryBuilder().register('t', deltalake.DeltaTable('s3://{table}')).execute('SELECT * FROM t')"
    );
    let (option, trust) =
        (format!("spark.hadoop.fs.s3a.bucket.{BUCKET}"), "-Djavax.net.ssl.trustStore");
    let spark = format!(
        "keytool -importcert -noprompt -alias {id} -file {file} -keystore lazyjoin.jks -storetype JKS -storepass changeit\n\
         pyspark --files lazyjoin.jks --conf spark.driver.extraJavaOptions={trust}=lazyjoin.jks \
         --conf spark.executor.extraJavaOptions={trust}=lazyjoin.jks --conf {option}.endpoint={url} \
         --conf {option}.endpoint.region={REGION} --conf {option}.path.style.access=true \
         --conf {option}.access.key={id} --conf {option}.secret.key={secret}\n\
         spark.read.format('delta').option('versionAsOf', \
         spark.sql('DESCRIBE HISTORY delta.`s3a://{table}` LIMIT 1').first().version).load('s3a://{table}')"
    );
    [
        ("shell", "In the shell that starts DuckDB, Python or the AWS CLI", shell),
        ("duckdb", "DuckDB", duckdb),
        ("polars", "Polars", format!("polars.scan_delta('s3://{table}')")),
        ("deltalake", "deltalake", deltalake),
        ("spark", "Spark, with its Delta and hadoop-aws packages", spark),
    ]
}
