//! Finds the properties of a catalog where pyiceberg does: in `.pyiceberg.yaml`, and in
//! `PYICEBERG_CATALOG__NAME__PROPERTY` variables, which win.
//!
//! Properties hold secrets. They are read by the process that uses them, and never leave it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{env, fs};

use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use yaml_rust2::parser::{MarkedEventReceiver, Parser};
use yaml_rust2::scanner::{Marker, TScalarStyle};
use yaml_rust2::{Event, Yaml, YamlLoader};

use crate::Result;
use crate::stores::s3_endpoint;

const VARIABLE_PREFIX: &str = "pyiceberg_catalog__";
const FILE_NAME: &str = ".pyiceberg.yaml";
/// pyiceberg's names for the settings of an S3 client, and the standard variable for each.
const S3_VARIABLES: [(&str, &str); 5] = [
    ("endpoint", "AWS_ENDPOINT_URL"),
    ("region", "AWS_REGION"),
    ("access-key-id", "AWS_ACCESS_KEY_ID"),
    ("secret-access-key", "AWS_SECRET_ACCESS_KEY"),
    ("session-token", "AWS_SESSION_TOKEN"),
];

/// By their dotted names in lower case, such as `s3.access-key-id`.
pub(super) type Properties = BTreeMap<String, String>;
/// By the names of their `AWS_*` variables.
type Settings = BTreeMap<String, String>;

/// The properties of one catalog, which are sure to include its `uri`.
pub(super) fn catalog(name: &str) -> Result<Properties> {
    let mut catalogs = catalogs()?;
    let properties = catalogs.remove(&normalised(name)).unwrap_or_default();
    let is_rest = match properties.get("type") {
        Some(kind) => kind.eq_ignore_ascii_case("rest"),
        None => properties.get("uri").is_none_or(|uri| uri.starts_with("http")),
    };
    if !is_rest {
        return Err(Fault::StorageRefused(format!(
            "the catalog `{name}` is not a REST catalog, and lazyjoin supports no other type; name \
             the table by the path of its current *.metadata.json"
        )));
    }
    if properties.contains_key("uri") {
        return Ok(properties);
    }
    let others = match Vec::from_iter(catalogs.into_keys()).join("`, `") {
        names if names.is_empty() => names,
        names => format!(", only `{names}`"),
    };
    Err(Fault::StorageRefused(format!(
        "there is no Iceberg catalog `{name}`{others}; set PYICEBERG_CATALOG__{}__URI to the \
         address of its REST service, or add it to ~/{FILE_NAME} (on a cluster, for every worker)",
        name.to_uppercase().replace('-', "_")
    )))
}

/// Adds to the `AWS_*` settings of a bucket what the catalogs' `s3.*` properties say about it.
pub(crate) fn add_s3_settings(bucket: &Url, settings: &mut Settings) -> Result<()> {
    // A mistake in the file is reported to those who use a catalog.
    let catalogs =
        if bucket.catalog().is_some() { catalogs()? } else { catalogs().unwrap_or_default() };
    merge_s3_settings(&catalogs, bucket, settings)
}

/// A file of a catalog's table has the settings of that catalog, and of no other.
///
/// A plain URL has those of a catalog whose warehouse is in its bucket. With no such catalog the variables decide,
/// and the catalogs supply the endpoint, the region or the keys if they are missing. None is chosen among
/// catalogs that would lead to different servers.
fn merge_s3_settings(
    catalogs: &BTreeMap<String, Properties>,
    bucket: &Url,
    settings: &mut Settings,
) -> Result<()> {
    if let Some(name) = bucket.catalog() {
        overlay(
            catalogs.get(&normalised(name)).map(s3_variables).unwrap_or_default(),
            settings,
            true,
        );
        return Ok(());
    }
    let is_owner = |properties: &Properties| {
        properties.get("warehouse").is_some_and(|it| it.split('/').nth(2) == Some(bucket.bucket()))
    };
    let relevant = catalogs.iter().filter(|(_, it)| !s3_variables(it).is_empty());
    let has_owner = relevant.clone().any(|(_, it)| is_owner(it));
    let mut choices = relevant.filter(|(_, it)| is_owner(it) == has_owner).map(|(name, it)| {
        let mut merged = settings.clone();
        overlay(s3_variables(it), &mut merged, has_owner);
        (name, merged)
    });
    let Some((first, chosen)) = choices.next() else { return Ok(()) };
    match choices.find(|(_, it)| s3_endpoint(it) != s3_endpoint(&chosen)) {
        None => *settings = chosen,
        Some(_) if s3_endpoint(settings).is_some() => {}
        Some((second, _)) => {
            return Err(Fault::StorageRefused(format!(
                "the bucket may be on the server of the catalog `{first}` or of `{second}`; name the table \
                 as iceberg:CATALOG.NAMESPACE.TABLE, attaching it again if need be, or set AWS_ENDPOINT_URL"
            )));
        }
    }
    Ok(())
}

fn s3_variables(properties: &Properties) -> Settings {
    let variable = |(name, variable): (&str, &str)| {
        let find = |prefix| properties.get(&format!("{prefix}.{name}"));
        Some((variable.to_owned(), find("s3").or(find("client"))?.clone()))
    };
    S3_VARIABLES.into_iter().filter_map(variable).collect()
}

/// The `AWS_*` settings by which requests to a catalog are signed. Its `client.*` properties come first.
pub(super) fn add_signing_settings(
    properties: &Properties,
    settings: &mut BTreeMap<String, String>,
) {
    let names = S3_VARIABLES.into_iter().chain([("profile-name", "AWS_PROFILE")]);
    let variable = |(name, variable): (&str, &str)| {
        Some((variable.to_owned(), properties.get(&format!("client.{name}"))?.clone()))
    };
    // A profile that the catalog names is still sought in the file that the variables name.
    let file = settings.remove_entry("AWS_SHARED_CREDENTIALS_FILE");
    overlay(names.filter_map(variable).collect(), settings, true);
    settings.extend(file);
}

/// Where both have a setting, that of `added` is kept if it `wins`.
fn overlay(
    mut added: BTreeMap<String, String>,
    settings: &mut BTreeMap<String, String>,
    wins: bool,
) {
    // Keys from two sources must not be mixed, so whatever is not an endpoint or a region is one setting.
    let setting = |name: &str| {
        let is_key =
            ["KEY", "TOKEN", "ROLE", "CREDENTIALS", "PROFILE"].iter().any(|it| name.contains(it));
        let setting = ["ENDPOINT", "REGION"].into_iter().find(|it| name.contains(it));
        setting.or(is_key.then_some("KEY")).filter(|_| name.starts_with("AWS_"))
    };
    let (winners, losers) = if wins { (&added, &mut *settings) } else { (&*settings, &mut added) };
    let decided = Vec::from_iter(winners.keys().filter_map(|name| setting(name)));
    losers.retain(|name, _| setting(name).is_none_or(|it| !decided.contains(&it)));
    settings.extend(added);
}

fn catalogs() -> Result<BTreeMap<String, Properties>> {
    let folders =
        [env::var_os("PYICEBERG_HOME").map(PathBuf::from), env::home_dir(), Some(".".into())];
    let mut paths = folders.into_iter().flatten().map(|folder| folder.join(FILE_NAME));
    let mut catalogs = match paths.find(|path| path.is_file()) {
        Some(path) => fs::read_to_string(&path)
            .map_err(|it| it.to_string())
            .and_then(|it| from_yaml(&it))
            .map_err(|why| {
                Fault::StorageRefused(format!("cannot read `{}`: {why}", path.display()))
            })?,
        None => BTreeMap::new(),
    };
    for (name, value) in env::vars_os() {
        let name = name.to_string_lossy().to_lowercase();
        let parts = name.strip_prefix(VARIABLE_PREFIX).and_then(|it| it.split_once("__"));
        if let Some(((catalog, property), value)) =
            parts.zip(value.to_str().filter(|it| !it.is_empty()))
        {
            let properties = catalogs.entry(normalised(catalog)).or_default();
            properties.insert(normalised(&property.replace("__", ".")), value.to_owned());
        }
    }
    Ok(catalogs)
}

/// An error gives only a line number, since the parser's own message may quote a secret.
fn from_yaml(text: &str) -> std::result::Result<BTreeMap<String, Properties>, String> {
    let (text, mut loader) = (text.trim_start_matches('\u{feff}'), TextLoader::default());
    // Only the library's own entry point reports a repeated key.
    YamlLoader::load_from_str(text)
        .and_then(|_| Parser::new_from_str(text).load(&mut loader, false))
        .map_err(|error| format!("line {} is not YAML", error.marker().line()))?;
    let catalogs = loader
        .0
        .documents()
        .iter()
        .filter_map(Yaml::as_hash)
        .flatten()
        .filter(|(key, _)| key.as_str().is_some_and(|it| it.eq_ignore_ascii_case("catalog")))
        .filter_map(|(_, it)| it.as_hash())
        .flatten();
    let catalog = |(name, settings): (&Yaml, &Yaml)| {
        let mut properties = Properties::new();
        flatten("", settings, &mut properties);
        Some((normalised(&scalar(name)?), properties))
    };
    Ok(catalogs.filter_map(catalog).collect())
}

/// Takes every value as text, as pyiceberg does. As a number, an account's id would lose its leading zero.
#[derive(Default)]
struct TextLoader(YamlLoader);

impl MarkedEventReceiver for TextLoader {
    fn on_event(&mut self, mut event: Event, marker: Marker) {
        if let Event::Scalar(text, style, ..) = &mut event
            && !Yaml::from_str(text).is_null()
        {
            *style = TScalarStyle::SingleQuoted;
        }
        self.0.on_event(event, marker);
    }
}

/// Nested mappings are the same as dotted names.
fn flatten(prefix: &str, mapping: &Yaml, properties: &mut Properties) {
    for (key, value) in mapping.as_hash().into_iter().flatten() {
        let name = format!("{prefix}{}", scalar(key).unwrap_or_default().to_lowercase());
        match scalar(value) {
            Some(value) => drop(properties.insert(name, value)),
            None => flatten(&format!("{name}."), value, properties),
        }
    }
}

fn scalar(yaml: &Yaml) -> Option<String> {
    yaml.as_str().map(str::to_owned)
}

/// A variable's name can have neither lower case nor a dash.
pub(super) fn normalised(name: &str) -> String {
    name.to_lowercase().replace('_', "-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_is_read_as_pyiceberg_reads_it() {
        for start in ["catalog", "Catalog", "\u{feff}catalog"] {
            let catalogs = from_yaml(&format!("{start}:\n  k:\n    warehouse: 012\n    token:"));
            assert_eq!(catalogs.unwrap()["k"], [("warehouse".into(), "012".into())].into());
        }
    }

    #[test]
    fn a_catalog_decides_for_its_own_bucket_and_elsewhere_only_fills_gaps() {
        let yaml = "catalog:\n  My_Lake:\n    warehouse: s3://ice/x\n    s3.endpoint: http://lake\n    \
                    s3:\n      access-key-id: 17\n      secret-access-key: b";
        let catalogs = from_yaml(yaml).unwrap();
        assert!(catalogs.contains_key("my-lake"));
        let merged = |bucket| {
            let own =
                [("AWS_ACCESS_KEY_ID", "own"), ("AWS_SESSION_TOKEN", "t"), ("AWS_REGION", "r")];
            let mut settings = own.map(|(name, value)| (name.into(), value.into())).into();
            merge_s3_settings(&catalogs, &Url::parse(bucket).unwrap(), &mut settings).unwrap();
            Vec::from_iter(settings.into_values()).join(" ")
        };
        assert_eq!(merged("s3://ice"), "17 http://lake r b");
        assert_eq!(merged("s3://other"), "own http://lake r t");
    }

    #[test]
    fn no_bucket_gets_the_settings_of_one_of_several_catalogs_by_chance() {
        for warehouse in ["s3://ice", "main"] {
            let entry = |name| {
                format!(
                    "  {name}: {{ warehouse: {warehouse}, s3.endpoint: {name}, s3.access-key-id: {name} }}\n"
                )
            };
            let yaml = format!("catalog:\n{}{}  plain: {{ uri: u }}", entry("dev"), entry("prod"));
            let merged = |catalog, own: &[&str]| {
                let bucket = Url::parse("s3://ice").unwrap().bound_to(catalog);
                let mut settings =
                    own.iter().map(|&it| ("AWS_ENDPOINT_URL".into(), it.into())).collect();
                let outcome = merge_s3_settings(&from_yaml(&yaml).unwrap(), &bucket, &mut settings);
                outcome.ok().map(|()| settings.remove("AWS_ENDPOINT_URL").unwrap_or_default())
            };
            assert_eq!(merged(Some("Prod"), &["own"]).unwrap(), "prod");
            assert_eq!(merged(Some("plain"), &[]).unwrap(), "");
            assert_eq!(merged(None, &["own"]).unwrap(), "own");
            assert_eq!(merged(None, &[]), None);
        }
    }
}
