//! `lazyjoin keys`. The comments on the arguments are `--help`, and docs/operations/security.md has the procedures.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use chrono::{DateTime, SecondsFormat, Utc};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lazyjoin_client::{Client, Error};
use lazyjoin_gateway::Credentials;
use lazyjoin_model::{Address, Failure, KeyId, KeyInfo, KeyRecord, Role};
use lazyjoin_wire::{WireError, issue_key, keys_in, record_issued};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::console::{self, table};
use crate::outcome::{CliError, CliResult, Report};
use crate::units::count;

/// How many nodes or keys a message lists before it says "and N more".
const NAMED_MAX: usize = 5;

#[derive(clap::Subcommand)]
pub enum KeysCommand {
    /// Make a further key, signed by the ca.key in --keys
    #[command(
        after_help = "Example:\n  lazyjoin keys issue ada ada-keys/ --role reader --valid-for 90d"
    )]
    Issue(IssueArgs),
    /// Make credentials with which other programs read tables over S3, and show how to use them
    #[command(after_help = "Example:\n  lazyjoin keys s3 routing")]
    S3(crate::s3::CredentialsArgs),
    /// Make the certificate with which a worker serves S3, signed by the s3-ca.key in --keys
    #[command(after_help = "Example:\n  lazyjoin keys endpoint w1-keys/ w1.example.com")]
    Endpoint(crate::s3::EndpointArgs),
    /// List the keys that the cluster knows, and when they expire
    #[command(after_help = "Example:\n  lazyjoin keys list")]
    List,
    /// Show the key that each node uses, and fail unless every node and --keys trust each other
    #[command(after_help = "Example:\n  lazyjoin keys check --keys new-node-keys/")]
    Check,
    /// Refuse a key for good, and end its open connections
    #[command(after_help = "Example:\n  lazyjoin keys revoke ada")]
    Revoke {
        /// The key's id, or its name if no other key has or had that name
        key: String,
        /// Go ahead even if nodes use the key. They are shut out until their folders have another
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct IssueArgs {
    /// Whose key it is, as `lazyjoin keys list` will show it
    name: String,
    /// Where to write the key. Its holder passes this folder as --keys
    dir: PathBuf,
    /// A reader sees status and reads tables, a client also runs jobs, and a node may do anything
    #[arg(long, value_parser = role_parser())]
    role: Role,
    /// How long until the key expires
    #[arg(long, value_name = "TIME", default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

fn role_parser() -> impl TypedValueParser<Value = Role> {
    let named = |name: String| Role::ALL.into_iter().find(|role| role.name() == name);
    PossibleValuesParser::new(Role::ALL.map(Role::name))
        .map(move |it| named(it).expect("it is listed"))
}

pub fn run(command: KeysCommand, cluster: &Cluster) -> CliResult {
    let folder = cluster.key_folder()?;
    match command {
        KeysCommand::Issue(args) => issue(&args, folder, cluster),
        KeysCommand::S3(args) => {
            cluster.run_as_operator(async |client| crate::s3::issue(&args, folder, client).await)
        }
        KeysCommand::Endpoint(args) => crate::s3::certify(&args, folder),
        KeysCommand::List => cluster.run_as_operator(async |client| list(client, folder).await),
        KeysCommand::Check => cluster.run_as_operator(check),
        KeysCommand::Revoke { key, force } => {
            cluster.run_as_operator(async |client| revoke(client, folder, &key, force).await)
        }
    }
}

/// Issues a key, and registers it if it can. It must work without a cluster, because it is also the
/// remedy when every node's key has expired.
fn issue(args: &IssueArgs, folder: &Path, cluster: &Cluster) -> CliResult {
    let key = issue_key(folder, args.role, &args.name, args.valid_for, &args.dir)?;
    if let Err(error) = record_issued(&key, folder, &args.dir) {
        let folder = folder.display();
        console::stderr(format_args!(
            "warning: keep the key's id, since its name cannot be recorded in {folder}: {error}"
        ));
    }
    let registered = cluster.run_as_operator(async |client| {
        client.keys(vec![key.clone()]).await?;
        Ok(Report::stopped())
    });
    if let Err(error) = &registered {
        let reason = &error.message;
        console::stderr(format_args!(
            "warning: the cluster lists the key only once it is used, since {reason}"
        ));
    }
    let text = format!("wrote {key} to {}; it expires at {}", args.dir.display(), expiry(&key));
    let mut json = key_json(&key);
    json["keys"] = json!(args.dir.to_string_lossy());
    json["registered"] = json!(registered.is_ok());
    Ok(Report { text, json })
}

/// The cluster's keys, and those of `folder`, which also has the names that a recovery has forgotten.
async fn records(client: &Client, folder: &Path) -> Result<Vec<KeyRecord>, Error> {
    let mut own = keys_in(folder);
    own.extend(Credentials::recorded_in(folder));
    let described = |KeyRecord { key, is_revoked }| KeyRecord {
        key: own.iter().find(|it| it.id == key.id).cloned().unwrap_or(key),
        is_revoked,
    };
    Ok(client.keys(own.clone()).await?.into_iter().map(described).collect())
}

async fn list(client: &Client, folder: &Path) -> CliResult {
    let mut records = records(client, folder).await?;
    records.sort_by_key(|KeyRecord { key, .. }| (key.role, key.name.clone(), key.expires_at));
    let row = |record: &KeyRecord| {
        let KeyInfo { id, role, name, .. } = &record.key;
        let known = |text| if record.key.is_unseen() { "-".into() } else { text };
        let (role, expiry) = (known(role.to_string()), known(expiry(&record.key)));
        [id.to_string(), role, name.clone(), expiry, state(record).into()]
    };
    let entry = |record: &KeyRecord| {
        let mut json = key_json(&record.key);
        json["state"] = json!(state(record));
        json
    };
    let text = table(["id", "role", "name", "expires", "state"], 5, records.iter().map(row));
    Ok(Report { text, json: json!({ "keys": records.iter().map(entry).collect::<Value>() }) })
}

async fn check(client: &Client) -> CliResult {
    let nodes = client.keys_of_nodes().await?;
    let row = |(address, key): &(Address, Result<KeyInfo, WireError>)| match key {
        Ok(key) => [address.to_string(), key.id.to_string(), key.name.clone(), expiry(key)],
        Err(error) => {
            let state = if error.is_misconfiguration() { "refused" } else { "unreachable" };
            [address.to_string(), state.into(), "-".into(), "-".into()]
        }
    };
    let entry = |(address, key): &(Address, Result<KeyInfo, WireError>)| json!({ "address": address, "key": key.as_ref().ok().map(key_json) });
    let text = table(["node", "key", "name", "expires"], 4, nodes.iter().map(row));
    let report =
        Report { text, json: json!({ "nodes": nodes.iter().map(entry).collect::<Value>() }) };
    let errors = nodes.iter().filter_map(|(_, key)| key.as_ref().err());
    let (refusals, silences): (Vec<_>, Vec<_>) = errors.partition(|it| it.is_misconfiguration());
    let (verdict, reasons) = match (&refusals[..], &silences[..]) {
        ([], []) => return Ok(report),
        ([], _) => ("could not be tried on", silences),
        _ => ("do not work with", refusals),
    };
    let (count, reasons) = (count(reasons.len() as u64, "node"), short_list(&reasons));
    let error = CliError::failed(format!("these keys {verdict} {count}: {reasons}"));
    Err(CliError { report: Some(report.into()), ..error })
}

async fn revoke(client: &Client, folder: &Path, wanted: &str, force: bool) -> CliResult {
    let KeyRecord { key, is_revoked } =
        choose(records(client, folder).await?, wanted).map_err(Error::from)?;
    if key.role == Role::Node && !force {
        let nodes = client.keys_of_nodes().await?;
        let users = nodes.iter().filter(|(_, used)| used.as_ref().is_ok_and(|it| it.id == key.id));
        let users = Vec::from_iter(users.map(|(address, _)| address));
        if !users.is_empty() {
            let reason = format!(
                "it is in use on {} ({}); put another key in their folders first, or pass --force \
                 to shut them out",
                count(users.len() as u64, "node"),
                short_list(&users)
            );
            return Err(Error::from(Failure::CannotRevoke(reason)).into());
        }
        let silent = Vec::from_iter(nodes.iter().filter(|it| it.1.is_err()).map(|it| &it.0));
        if !silent.is_empty() {
            let silent = short_list(&silent);
            console::stderr(format_args!(
                "warning: these nodes did not answer, and may still have the key: {silent}"
            ));
        }
    }
    client.revoke_key(key.id).await?;
    if let Err(error) = client.remember_revoked(key.id) {
        console::stderr(format_args!(
            "warning: the key folder does not list the key, since {error}"
        ));
    }
    if is_revoked {
        console::stderr(
            "warning: this key was revoked before; if its holder has a newer one, give that one's id",
        );
    } else if key.is_unseen() {
        console::stderr("warning: the cluster has no record of this key, so check its id");
    }
    let mut json = key_json(&key);
    json["state"] = json!("revoked");
    Ok(Report { text: format!("revoked {key}"), json })
}

/// Finds the key with this id or name. If the name has a revoked key and a valid one, this may be the
/// repeat of the command that revoked the first, which must not take the second.
fn choose(mut records: Vec<KeyRecord>, wanted: &str) -> Result<KeyRecord, Failure> {
    let id = KeyId::parse(wanted);
    records.retain(|KeyRecord { key, .. }| Some(key.id) == id || key.name == wanted);
    let live = Vec::from_iter(records.iter().filter(|it| !it.is_revoked).map(|it| it.key.id));
    if !live.is_empty() && records.len() > 1 {
        let reason = format!(
            "several keys are named `{wanted}`, so give an id; not yet revoked: {}",
            short_list(&live)
        );
        return Err(Failure::CannotRevoke(reason));
    }
    let record = records.into_iter().min_by_key(|record| record.is_revoked);
    let unseen = id.map(|id| KeyRecord { key: KeyInfo::unseen(id), is_revoked: false });
    record.or(unseen).ok_or_else(|| Failure::NoSuchKey(wanted.into()))
}

fn state(record: &KeyRecord) -> &'static str {
    let now = SystemTime::now().into();
    match &record.key {
        _ if record.is_revoked => "revoked",
        key if key.has_expired(now) => "expired",
        key if key.is_expiring(now) => "expiring",
        _ => "valid",
    }
}

pub fn expiry(key: &KeyInfo) -> String {
    let time =
        DateTime::<Utc>::from(SystemTime::UNIX_EPOCH + Duration::from_millis(key.expires_at.0));
    time.to_rfc3339_opts(SecondsFormat::Secs, true)
}

pub fn key_json(key: &KeyInfo) -> Value {
    let KeyInfo { id, role, name, .. } = key;
    let (role, expiry) = (!key.is_unseen()).then(|| (role.name(), expiry(key))).unzip();
    json!({ "id": id.to_string(), "role": role, "name": name, "expires_at": expiry })
}

pub fn short_list(all: &[impl ToString]) -> String {
    let mut named = Vec::from_iter(all.iter().take(NAMED_MAX).map(ToString::to_string));
    named.extend((all.len() > named.len()).then(|| format!("and {} more", all.len() - NAMED_MAX)));
    named.join(", ")
}
