//! How busy a cluster's resources were during a join, and which kind set its pace.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The kind of resource that most workers are waiting for. Only more of it would make the join faster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The workers' own links, with their traffic to object storage.
    Links,
    RackUplinks,
    Disks,
    Processors,
    /// Object storage, which answers more slowly than the links could carry.
    Store,
}

/// Each figure is a mean over the job's stages, as far as the last leader of each saw it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResourceUse {
    /// What was the bottleneck for longest. It is absent for a job that is no join.
    pub bottleneck: Option<Bottleneck>,
    /// By worker id.
    pub workers: Vec<WorkerUse>,
    /// One for each rack that some worker names.
    pub uplinks: Vec<UplinkUse>,
    #[serde(default)]
    pub store: StoreRates,
    /// For how long each kind was the bottleneck. Stages that ran side by side each count that time.
    #[serde(default)]
    pub bottleneck_millis: Vec<(Bottleneck, u64)>,
}

impl ResourceUse {
    /// Adds another stage of the job. Each counts by its length.
    pub fn add_stage(&mut self, stage: &ResourceUse) {
        let (ours, its) = (self.millis(), stage.millis());
        if ours == 0 && stage.bottleneck.is_some() && (its > 0 || self.bottleneck.is_none()) {
            return self.clone_from(stage);
        }
        if its == 0 {
            return;
        }
        let part = its as f64 / (ours + its) as f64;
        let mean = |a: u64, b: u64| (a as f64 + (b as f64 - a as f64) * part).round() as u64;
        let percent = |a: u8, b: u8| mean(a.into(), b.into()) as u8;

        let mut millis = BTreeMap::<_, u64>::new();
        for &(kind, time) in self.bottleneck_millis.iter().chain(&stage.bottleneck_millis) {
            *millis.entry(kind).or_default() += time;
        }
        self.bottleneck_millis = millis.into_iter().collect();
        self.bottleneck = self.bottleneck_millis.iter().max_by_key(|it| it.1).map(|it| it.0);

        self.workers.resize(self.workers.len().max(stage.workers.len()), WorkerUse::default());
        for (at, ours) in self.workers.iter_mut().enumerate() {
            let its = stage.workers.get(at).copied().unwrap_or_default();
            *ours = WorkerUse {
                processors_busy_percent: percent(
                    ours.processors_busy_percent,
                    its.processors_busy_percent,
                ),
                disk_busy_percent: percent(ours.disk_busy_percent, its.disk_busy_percent),
                are_processors_slow: ours.are_processors_slow || its.are_processors_slow,
                is_disk_slow: ours.is_disk_slow || its.is_disk_slow,
            };
        }
        for its in &stage.uplinks {
            match self.uplinks.iter_mut().find(|ours| ours.rack == its.rack) {
                Some(UplinkUse {
                    inbound_bytes_per_second,
                    outbound_bytes_per_second,
                    full_percent,
                    ..
                }) => {
                    *inbound_bytes_per_second =
                        mean(*inbound_bytes_per_second, its.inbound_bytes_per_second);
                    *outbound_bytes_per_second =
                        mean(*outbound_bytes_per_second, its.outbound_bytes_per_second);
                    *full_percent = percent(*full_percent, its.full_percent);
                }
                None => self.uplinks.push(its.clone()),
            }
        }
        let StoreRates { download_bytes_per_second, upload_bytes_per_second } = &mut self.store;
        *download_bytes_per_second =
            download_bytes_per_second.or(stage.store.download_bytes_per_second);
        *upload_bytes_per_second = upload_bytes_per_second.or(stage.store.upload_bytes_per_second);
    }

    fn millis(&self) -> u64 {
        self.bottleneck_millis.iter().map(|it| it.1).sum()
    }
}

/// What one worker has lately moved to or from object storage, while it was waiting for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoreRates {
    pub download_bytes_per_second: Option<u64>,
    pub upload_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerUse {
    /// The part of the time for which the worker was waiting for each.
    pub processors_busy_percent: u8,
    pub disk_busy_percent: u8,
    /// Whether each held the worker well below the others for some time.
    pub are_processors_slow: bool,
    pub is_disk_slow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UplinkUse {
    pub rack: String,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    /// The part of the time for which it was full in at least one direction.
    pub full_percent: u8,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Bottleneck::Links => "links",
            Bottleneck::RackUplinks => "rack uplinks",
            Bottleneck::Disks => "disks",
            Bottleneck::Processors => "processors",
            Bottleneck::Store => "the store",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stage(kind: Bottleneck, millis: u64, disk_busy_percent: u8) -> ResourceUse {
        ResourceUse {
            bottleneck: Some(kind),
            bottleneck_millis: vec![(kind, millis)],
            workers: vec![WorkerUse { disk_busy_percent, ..WorkerUse::default() }],
            ..ResourceUse::default()
        }
    }

    #[test]
    fn stages_count_by_their_length_in_any_order() {
        let mut stages = [
            stage(Bottleneck::Links, 3000, 0),
            stage(Bottleneck::Processors, 4000, 100),
            stage(Bottleneck::Links, 3000, 0),
            ResourceUse::default(),
        ];
        for _ in 0..stages.len() {
            stages.rotate_left(1);
            let mut whole = ResourceUse::default();
            stages.iter().for_each(|it| whole.add_stage(it));
            assert_eq!(whole.bottleneck, Some(Bottleneck::Links));
            assert_eq!(whole.workers[0].disk_busy_percent, 40);
        }
    }
}
