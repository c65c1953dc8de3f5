//! A Delta table as of one version, and whether lazyjoin understands enough of it.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_protocol::Fault;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::Result;

pub(super) const ENGINE: &str = "lazyjoin";
pub(super) const LOCAL_TIME: &str = "timestampNtz";
/// What a writer of version 2 supports, without naming it.
pub(super) const BASIC_FEATURES: [&str; 2] = ["appendOnly", "invariants"];

#[derive(Default)]
pub(crate) struct Snapshot {
    pub(super) protocol: Option<Protocol>,
    pub(super) metadata: Option<Map<String, Value>>,
    /// Each path, as the log spells it, and whether it is in the table.
    files: BTreeMap<String, bool>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Protocol {
    pub min_reader_version: u32,
    pub min_writer_version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reader_features: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer_features: Option<Vec<String>>,
}

/// One line of a version.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Action {
    pub commit_info: Option<Value>,
    protocol: Option<Protocol>,
    meta_data: Option<Map<String, Value>>,
    add: Option<File>,
    remove: Option<File>,
}

#[derive(Deserialize)]
struct File {
    path: String,
}

impl Snapshot {
    /// Takes in the version before those so far. Returns whether it makes all before it needless.
    pub(super) fn take_earlier(&mut self, written: &[u8]) -> serde_json::Result<bool> {
        let (mut is_whole, mut removed) = (false, Vec::new());
        for action in serde_json::Deserializer::from_slice(written).into_iter() {
            let Action { commit_info, protocol, meta_data, add, remove } = action?;
            is_whole |= commit_info.is_some_and(|info| info["engineInfo"] == ENGINE);
            self.protocol = self.protocol.take().or(protocol);
            self.metadata = self.metadata.take().or(meta_data);
            if let Some(File { path }) = add {
                self.files.entry(path).or_insert(true);
            }
            removed.extend(remove.filter(|_| !is_whole));
        }
        for File { path } in removed {
            self.files.entry(path).or_insert(false);
        }
        Ok(is_whole)
    }

    pub(super) fn live_paths(&self) -> impl Iterator<Item = &str> {
        self.files.iter().filter(|(_, is_live)| **is_live).map(|(path, _)| path.as_str())
    }

    /// The relative keys of files that, read as plain Parquet, are exactly the table.
    pub fn into_readable_files(self) -> Result<BTreeSet<String>> {
        let (protocol, metadata) = self.parts()?;
        if ![1, 3].contains(&protocol.min_reader_version) {
            return Err(unsupported("column mapping"));
        }
        check_features(&protocol.reader_features)?;
        if metadata.get("partitionColumns").and_then(|columns| columns.get(0)).is_some() {
            return Err(unsupported("partition columns"));
        }
        Ok(self
            .live_paths()
            .map(|path| percent_decode_str(path).decode_utf8_lossy().into())
            .collect())
    }

    pub fn check_replaceable(&self) -> Result<()> {
        let (protocol, metadata) = self.parts()?;
        if ![1, 2, 7].contains(&protocol.min_writer_version) {
            return Err(unsupported(&format!("writer version {}", protocol.min_writer_version)));
        }
        check_features(&protocol.writer_features)?;
        let setting = metadata.get("configuration").and_then(|it| it["delta.appendOnly"].as_str());
        match setting.is_some_and(|value| value.eq_ignore_ascii_case("true")) {
            true => Err(Fault::Unreadable("the Delta table is append-only".into())),
            false => Ok(()),
        }
    }

    fn parts(&self) -> Result<(&Protocol, &Map<String, Value>)> {
        let parts = self.protocol.as_ref().zip(self.metadata.as_ref());
        parts.ok_or_else(|| Fault::Unreadable("its Delta log does not describe a table".into()))
    }
}

fn check_features(features: &Option<Vec<String>>) -> Result<()> {
    let is_known = |name: &&String| *name == LOCAL_TIME || BASIC_FEATURES.contains(&name.as_str());
    features
        .iter()
        .flatten()
        .find(|name| !is_known(name))
        .map_or(Ok(()), |name| Err(unsupported(name)))
}

fn unsupported(what: &str) -> Fault {
    Fault::Unreadable(format!("the Delta table uses {what}, which lazyjoin does not support"))
}
