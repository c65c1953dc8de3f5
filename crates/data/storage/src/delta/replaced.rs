//! Decides which of a Delta table's files a job replaces.

use std::collections::{BTreeSet, HashSet};

use lazyjoin_model::{Layout, Scalar, WriteMode};
use lazyjoin_predicate::{Zone, excerpt};
use lazyjoin_rows::PartitionKeys;
use serde_json::Value;

use super::definition::Definition;
use super::log::unreadable;
use super::statistics::partition_text;
use super::zone::{self, OFFSET_MICROS_MAX, ZONE_PROPERTY, Zoneless, in_utc};
use crate::Result;
use crate::output::{Edit, unfit};

pub(super) enum Replaced {
    Nothing,
    Everything,
    /// Every file but those of [`Edit::kept`].
    AllButKept,
    /// Those that a rewrite names.
    Named,
    Partitions(Partitioning, HashSet<Partition>),
}

/// Equal for equal values, however writers have spelled them, and whatever type the column had then.
type Partition = Vec<Option<Vec<u8>>>;

pub(super) struct Partitioning {
    columns: Vec<Column>,
    keys: PartitionKeys,
    zone: Option<Zone>,
}

struct Column {
    name: String,
    /// Its name in a file's `partitionValues`.
    key: String,
    /// The values that the job has written, if it is a `timestamp`.
    instants: Option<BTreeSet<i64>>,
}

impl Replaced {
    pub fn by(
        mode: WriteMode,
        definition: &Definition,
        layout: &Layout,
        edit: &Edit,
    ) -> Result<Replaced> {
        if !edit.kept.is_empty() {
            return Ok(Replaced::AllButKept);
        } else if mode == WriteMode::Rewrite {
            return Ok(Replaced::Named);
        } else if mode != WriteMode::ReplacePartitions {
            return Ok(if mode.replaces_all() { Replaced::Everything } else { Replaced::Nothing });
        }
        let zone = zone::stated(definition.metadata["configuration"][ZONE_PROPERTY].as_str())?;
        let written = edit.added.iter().map(|file| Ok(file?.partition));
        let written = written.collect::<Result<BTreeSet<_>>>()?;
        let column = |(at, (key, field)): (usize, (_, Value))| {
            let instants = written.iter().filter_map(|it| match it[at] {
                Some(Scalar::Timestamp { micros, .. }) => Some(micros),
                _ => None,
            });
            let instants = (field["type"] == "timestamp").then(|| instants.collect());
            Column { name: field["name"].as_str().unwrap_or_default().into(), key, instants }
        };
        let partitioning = Partitioning {
            columns: definition.partition_keys()?.into_iter().enumerate().map(column).collect(),
            keys: PartitionKeys::new(layout).map_err(unfit)?,
            zone,
        };
        let written = written.iter().map(|it| partitioning.read(|at| partition_text(&it[at])));
        let written = written.filter_map(Result::transpose).collect::<Result<_>>()?;
        Ok(Replaced::Partitions(partitioning, written))
    }

    /// Whether a file with these `partitionValues` is replaced. One that states none may be.
    pub fn has(&self, values: &Value) -> Result<bool> {
        match self {
            Replaced::Nothing | Replaced::Named => Ok(false),
            Replaced::Partitions(partitioning, written) if values.is_object() => {
                let text =
                    |at: usize| values[&partitioning.columns[at].key].as_str().map(str::to_owned);
                Ok(partitioning.read(text)?.is_some_and(|it| written.contains(&it)))
            }
            _ => Ok(true),
        }
    }
}

impl Partitioning {
    /// `None` if the partition has a time with no zone, and in no zone would be one that the job has written.
    fn read(&self, text: impl Fn(usize) -> Option<String>) -> Result<Option<Partition>> {
        let mut partition = Partition::new();
        for (at, Column { name, instants, .. }) in self.columns.iter().enumerate() {
            let Some(text) = text(at).filter(|text| !text.is_empty()) else {
                partition.push(None);
                continue;
            };
            let value = match instants.as_ref().map(|it| (it, in_utc(&text, self.zone))) {
                None => text.as_str().into(),
                Some((_, Ok(value))) => value,
                Some((instants, Err(Zoneless { micros }))) => {
                    let possible = micros - OFFSET_MICROS_MAX..=micros + OFFSET_MICROS_MAX;
                    let doubt = instants.range(possible).next();
                    return doubt.map_or(Ok(None), |_| Err(Zoneless::irreplaceable(name, &text)));
                }
            };
            let unfit = || unreadable(format!("`{}` is no value of `{name}`", excerpt(&text)));
            partition.push(Some(self.keys.key(at, &value).ok_or_else(unfit)?));
        }
        Ok(Some(partition))
    }
}
