//! Decides which of a Delta table's files a job replaces.

use std::collections::HashSet;

use lazyjoin_model::{Layout, WriteMode};
use lazyjoin_predicate::{Zone, excerpt};
use lazyjoin_rows::PartitionKeys;
use serde_json::Value;

use super::definition::Definition;
use super::log::unreadable;
use super::statistics::partition_text;
use super::zone::{self, ZONE_PROPERTY, with_zone};
use crate::Result;
use crate::output::{Edit, unfit};

pub(super) enum Replaced {
    Nothing,
    Everything,
    /// Every file but those of [`Edit::kept`].
    AllButKept,
    Partitions(Partitioning, HashSet<Partition>),
}

/// Equal for equal values, however writers have spelled them, and whatever type the column had then.
type Partition = Vec<Option<Vec<u8>>>;

pub(super) struct Partitioning {
    /// The name of each column in a file's `partitionValues`, and the table's zone if it is a `timestamp`.
    columns: Vec<(String, Option<Zone>)>,
    keys: PartitionKeys,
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
        } else if mode != WriteMode::ReplacePartitions {
            return Ok(if mode.replaces_all() { Replaced::Everything } else { Replaced::Nothing });
        }
        let zone = zone::stated(definition.metadata["configuration"][ZONE_PROPERTY].as_str())?;
        let column =
            |(key, field): (_, Value)| (key, zone.filter(|_| field["type"] == "timestamp"));
        let partitioning = Partitioning {
            columns: definition.partition_keys()?.into_iter().map(column).collect(),
            keys: PartitionKeys::new(layout).map_err(unfit)?,
        };
        let written = edit.added.iter();
        let written = written.map(|it| partitioning.read(|at| partition_text(&it.partition[at])));
        let written = written.collect::<Result<_>>()?;
        Ok(Replaced::Partitions(partitioning, written))
    }

    /// Whether a file with these `partitionValues` is replaced. One that states none may be.
    pub fn has(&self, values: &Value) -> Result<bool> {
        match self {
            Replaced::Nothing => Ok(false),
            Replaced::Partitions(partitioning, written) if values.is_object() => {
                let text =
                    |at: usize| values[&partitioning.columns[at].0].as_str().map(str::to_owned);
                Ok(written.contains(&partitioning.read(text)?))
            }
            _ => Ok(true),
        }
    }
}

impl Partitioning {
    fn read(&self, text: impl Fn(usize) -> Option<String>) -> Result<Partition> {
        let value = |(at, (name, zone)): (usize, &(String, _))| {
            let Some(text) = text(at).filter(|text| !text.is_empty()) else { return Ok(None) };
            let unfit = || unreadable(format!("`{}` is no value of `{name}`", excerpt(&text)));
            self.keys.key(at, &with_zone(&text, *zone)).map(Some).ok_or_else(unfit)
        };
        self.columns.iter().enumerate().map(value).collect()
    }
}
