//! Finds the properties of a catalog where pyiceberg does: in `.pyiceberg.yaml`, and in
//! `PYICEBERG_CATALOG__NAME__PROPERTY` variables, which win.
//!
//! Properties hold secrets. They are read by the process that uses them, and never leave it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{env, fs};

use lazyjoin_protocol::Fault;
use yaml_rust2::parser::{MarkedEventReceiver, Parser};
use yaml_rust2::scanner::{Marker, TScalarStyle};
use yaml_rust2::{Event, Yaml, YamlLoader};

use crate::Result;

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
///
/// A scan knows only its file's URL, and not which catalog named it. So a catalog decides for the
/// bucket of its warehouse. For any other bucket the variables decide, and the first catalog with
/// such properties supplies the endpoint, the region or the keys if they are missing.
pub(crate) fn add_s3_settings(bucket: &str, settings: &mut BTreeMap<String, String>) {
    // A mistake in the file is reported to those who name a catalog.
    merge_s3_settings(&catalogs().unwrap_or_default(), bucket, settings);
}

fn merge_s3_settings(
    catalogs: &BTreeMap<String, Properties>,
    bucket: &str,
    settings: &mut BTreeMap<String, String>,
) {
    let variables = |properties: &Properties| {
        let variable = |(name, variable): (&str, &str)| {
            let find = |prefix| properties.get(&format!("{prefix}.{name}"));
            Some((variable.to_owned(), find("s3").or(find("client"))?.clone()))
        };
        BTreeMap::from_iter(S3_VARIABLES.into_iter().filter_map(variable))
    };
    let is_owner = |properties: &&Properties| {
        properties.get("warehouse").is_some_and(|it| it.split('/').nth(2) == Some(bucket))
    };
    let mut relevant = catalogs.values().filter(|it| !variables(it).is_empty());
    let owner = relevant.clone().find(is_owner);
    let added = owner.or(relevant.next()).map(variables).unwrap_or_default();
    overlay(added, settings, owner.is_some());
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
            merge_s3_settings(&catalogs, bucket, &mut settings);
            Vec::from_iter(settings.into_values()).join(" ")
        };
        assert_eq!(merged("ice"), "17 http://lake r b");
        assert_eq!(merged("other"), "own http://lake r t");
    }
}
