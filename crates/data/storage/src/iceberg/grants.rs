//! Asks a REST catalog where a table's files are, and for the credentials that it hands out for those.
//!
//! Both come from loading the table, which every catalog supports. Its `credentials` endpoint is optional, and
//! tells neither the table's folders nor its restrictions.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use http::StatusCode;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::Fault;
use object_store::aws::AwsCredential;
use serde::Deserialize;
use serde_json::Value;

use super::config::Properties;
use super::metadata::Members;
use super::rest::{Access, RestCatalog};
use super::restrictions::{self, PLANNING_MODE};
use super::table::Table;
use super::{parse, unreadable};
use crate::Result;
use crate::stores::Server;

/// The properties that put some of a table's files outside its location.
const FOLDER_PROPERTIES: [&str; 4] = [
    "write.data.path",
    "write.metadata.path",
    "write.object-storage.path",
    "write.folder-storage.path",
];

/// Credentials for some of one table's files in S3.
pub(crate) struct Grant {
    /// They are for each `BUCKET/KEY` that begins so. It is never wider than one of the table's folders, whatever
    /// prefix the catalog has stated.
    pub scope: String,
    pub server: Server,
    pub keys: Arc<AwsCredential>,
    pub expires_at: Option<SystemTime>,
}

#[derive(Deserialize)]
struct Whereabouts {
    location: String,
    properties: Option<Properties>,
}

/// The folders in S3 of the table that follows `iceberg:`, each as `BUCKET/KEY/`. It is `None` if the
/// table is missing.
pub(crate) async fn load_folders(name: &str) -> Result<Option<Vec<String>>> {
    let Some((_, body)) = load(name, Access::Own).await? else { return Ok(None) };
    parse(move || folders(&Members::of(&body)?)).await.map(Some)
}

/// The first grant that has a file in its scope is the one to use.
pub(crate) async fn load_grants(name: &str) -> Result<Vec<Grant>> {
    let missing = || Fault::StorageRefused(format!("the table `{name}` has left its catalog"));
    let (catalog, body) = load(name, Access::Delegated).await?.ok_or_else(missing)?;
    parse(move || {
        let loaded = Members::of(&body)?;
        // With them, a job could read the table's files as plain Parquet.
        restrictions::check(&loaded, catalog.property(PLANNING_MODE))?;
        grants(&loaded, |name| catalog.property(name))
    })
    .await
}

/// Whether a `LoadTableResult` has credentials for its table.
pub(super) fn has_grants(body: &[u8]) -> Result<bool> {
    Ok(!grants(&Members::of(body)?, |_| None)?.is_empty())
}

async fn load(name: &str, access: Access) -> Result<Option<(RestCatalog, Vec<u8>)>> {
    let Table::InCatalog { catalog, namespace, name } = Table::in_catalog(name).await? else {
        unreachable!("it is named in a catalog");
    };
    let response = catalog.load_briefly(&namespace, &name, access).await?;
    match response.status {
        StatusCode::OK => Ok(Some((catalog, response.body))),
        StatusCode::NOT_FOUND => Ok(None),
        _ => Err(catalog.refusal(&response)),
    }
}

fn folders(loaded: &Members<'_>) -> Result<Vec<String>> {
    let Whereabouts { location, properties } = loaded.get("metadata")?;
    let others = FOLDER_PROPERTIES.iter().filter_map(|&it| properties.as_ref()?.get(it));
    let folders = [&location].into_iter().chain(others).filter_map(|it| in_s3(it));
    Ok(folders.map(|it| format!("{}/", it.trim_end_matches('/'))).collect())
}

/// What follows the scheme of a URL in S3. As a prefix, a bare scheme stands for every bucket.
fn in_s3(url: &str) -> Option<&str> {
    let (scheme, rest) = url.split_once(':').unwrap_or((url, ""));
    let is_s3 = Url::of_object(&format!("{scheme}://")).ok()?.store() == StoreKind::S3;
    is_s3.then(|| rest.trim_start_matches('/'))
}

/// As the protocol demands, the longest prefix of `storage-credentials` comes first, and `config` last. Both are
/// parsed as any JSON, since an error about a type would quote the value.
fn grants<'a>(
    loaded: &Members<'_>,
    of_catalog: impl Fn(&str) -> Option<&'a str>,
) -> Result<Vec<Grant>> {
    let (stated, config): (Value, Value) =
        (loaded.get("storage-credentials")?, loaded.get("config")?);
    let stated = stated.as_array().into_iter().flatten();
    let mut sources = Vec::from_iter(
        stated.filter_map(|it| Some((in_s3(it["prefix"].as_str()?)?, &it["config"]))),
    );
    sources.sort_by_key(|(prefix, _)| Reverse(prefix.len()));
    sources.push(("", &config));

    let (folders, mut grants) = (folders(loaded)?, Vec::new());
    for (prefix, own) in sources {
        let (Some(key_id), Some(secret_key)) =
            (text(own, "s3.access-key-id"), text(own, "s3.secret-access-key"))
        else {
            continue;
        };
        let keys =
            Arc::new(AwsCredential { key_id, secret_key, token: text(own, "s3.session-token") });
        let setting = |names: &[&str]| {
            let stated =
                [own, &config].into_iter().flat_map(|it| names.iter().map(|name| text(it, name)));
            stated.chain(names.iter().map(|it| of_catalog(it).map(String::from))).flatten().next()
        };
        let server = Server {
            endpoint: setting(&["s3.endpoint"]).map(|it| it.trim_end_matches('/').into()),
            region: setting(&["s3.region", "client.region"]),
        };
        if !is_well_formed(&keys, &server) {
            return Err(unreadable("its catalog's credentials, endpoint or region are malformed"));
        }
        let millis = ["s3.session-token-expires-at-ms", "expiration-time"]
            .into_iter()
            .find_map(|it| own[it].as_u64().or(text(own, it).and_then(|it| it.parse().ok())));
        let expires_at =
            millis.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(it)));
        for folder in &folders {
            let scope = match (folder.starts_with(prefix), prefix.starts_with(folder)) {
                (true, _) => folder.clone(),
                (_, true) => prefix.into(),
                _ => continue,
            };
            grants.push(Grant { scope, server: server.clone(), keys: keys.clone(), expires_at });
        }
    }
    Ok(grants)
}

fn text(config: &Value, name: &str) -> Option<String> {
    config[name].as_str().filter(|it| !it.is_empty()).map(String::from)
}

/// Whether they can be put in a request. The region is part of Amazon's host names.
fn is_well_formed(keys: &AwsCredential, Server { endpoint, region }: &Server) -> bool {
    [&keys.key_id].into_iter().chain(&keys.token).all(|it| it.chars().all(|c| c.is_ascii_graphic()))
        && endpoint.as_deref().is_none_or(is_endpoint)
        && region.iter().all(|it| it.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)))
}

pub(super) fn is_endpoint(text: &str) -> bool {
    let is_plain = |it: url::Url| it.password().is_none() && it.query().is_none();
    (text.starts_with("http://") || text.starts_with("https://"))
        && text.parse::<http::Uri>().is_ok()
        && url::Url::parse(text).is_ok_and(is_plain)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn keys(id: &str) -> Value {
        json!({ "s3.access-key-id": id, "s3.secret-access-key": "secret" })
    }

    fn parsed(stated: Value, config: Value) -> Result<Vec<Grant>> {
        let properties = json!({ "write.data.path": "s3a://far/t/" });
        let metadata = json!({ "location": "s3://lake/t", "properties": properties });
        let body = json!({ "metadata": metadata, "storage-credentials": stated, "config": config });
        let of_catalog = |name: &str| (name == "s3.endpoint").then_some("http://catalogs");
        grants(&Members::of(body.to_string().as_bytes())?, of_catalog)
    }

    #[test]
    fn the_longest_prefix_comes_first_and_no_grant_is_wider_than_its_table() {
        let stated = ["s3://lake", "s3://lake/t/hot/", "s3://lake/t2", "gs://lake/t", "s3"];
        let stated = stated.map(|it| json!({ "prefix": it, "config": keys(it) }));
        let found = parsed(stated.into(), keys("config")).unwrap();
        let found = Vec::from_iter(found.iter().map(|it| (&*it.scope, &*it.keys.key_id)));
        let expected = [
            ("lake/t/hot/", "s3://lake/t/hot/"),
            ("lake/t/", "s3://lake"),
            ("lake/t/", "s3"),
            ("far/t/", "s3"),
            ("lake/t/", "config"),
            ("far/t/", "config"),
        ];
        assert_eq!(found, expected);
    }

    #[test]
    fn the_tables_endpoint_wins_over_the_catalogs() {
        let stated = json!([{ "prefix": "s3://lake/t", "config": keys("a") }]);
        let endpoint = |config| parsed(stated.clone(), config).unwrap()[0].server.endpoint.clone();
        assert_eq!(endpoint(json!({ "s3.endpoint": "http://tables/" })).unwrap(), "http://tables");
        assert_eq!(endpoint(Value::Null).unwrap(), "http://catalogs");
    }

    #[test]
    fn what_is_malformed_is_refused_without_being_quoted() {
        for (name, value) in [
            ("s3.session-token", "hidden\n"),
            ("s3.endpoint", "http://me:hidden@host"),
            ("s3.endpoint", "hidden"),
            ("client.region", "hidden.example.com/"),
        ] {
            let mut config = keys("a");
            config[name] = value.into();
            let error = parsed(Value::Null, config).err().expect(value).to_string();
            assert!(error.contains("malformed") && !error.contains("hidden"), "{error}");
        }
        assert!(parsed("hidden".into(), json!(["hidden"])).unwrap().is_empty());
    }
}
