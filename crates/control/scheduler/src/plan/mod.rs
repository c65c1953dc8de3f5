//! How finely a join is cut, into splits, partitions and tasks, and which keys are joined where they lie.

mod groups;
mod popular;
mod sieve;
mod size_estimate;
mod stage;
mod steps;

use std::collections::BTreeSet;

use lazyjoin_model::{
    Estimate, Fingerprint, Groups, JoinType, KIB, LARGE_CLUSTER_WORKERS_MIN, LocalHotPartitions,
    Location, MIB, Part, Partitioning, Plan, Policy, Racks, Schema, Side, Sides, Sieve, Span,
    Split, SplitId, StagePlan, Table, TableFile, WorkerId,
};
use lazyjoin_protocol::session::{Capacity, Scan};

use self::groups::Cut;
pub(crate) use self::groups::TASK_PART_MIN;
pub use self::popular::Sampled;
pub use self::sieve::Survey;
use self::steps::StepNeeds;
use crate::by_worker::ByWorker;
use crate::costs::{
    FewRacks, LONE_TASK_BYTES_MIN, LONE_TASKS_PER_THREAD_MAX, RUN_BYTES_PER_INPUT_BYTE, cheapest,
    is_worth_cutting, racks_holding, split_bytes,
};
use crate::fleet::Fleet;
use crate::senders::FewWorkers;

/// Enough that scanning can be shared out evenly, and few enough that runs are large.
const SPLITS_PER_SCANNER: u64 = 16;
const SPLIT_BYTES_MIN: u64 = MIB;
/// So many splits are shared out evenly at the first try.
const FINE_SPLITS_PER_WORKER: usize = 256;
const ASKED_SPLITS_MAX: usize = 1 << 15;
/// Every part of a row group reads the bytes before its own, though it does not decode them.
const CUT_GROUP_PARTS_MAX: u64 = 16;
const CUT_GROUP_ROWS_MIN: u64 = 1 << 19;
/// A lost or moved task wastes little at this many for each worker.
const TASKS_PER_WORKER: u64 = 64;
/// A large cluster with little input gets fewer, so that pulls stay worth their overhead.
const TASKS_PER_WORKER_MIN: u64 = 8;
const PULL_BYTES_MIN: u64 = 32 * KIB;
/// In a large cluster, pulls of this size take a fifth less CPU than the least ones, and keep links
/// fuller. That is worth spilling a task's blocks, down to so many tasks.
const PULL_BYTES_AMPLE: u64 = 128 * KIB;
const TASKS_PER_WORKER_AMPLE: u64 = 20;
/// Below this, a pull is mostly overhead, which is worse than a coarse end.
const PULL_BYTES_LEAST: u64 = 4 * KIB;
const TASKS_PER_WORKER_FEWEST: u64 = 3;
const TASK_BYTES_MIN: u64 = 256 * KIB;
/// A partition costs something for each column, in its blocks and in the result, however few rows it has. So
/// a table of thousands of columns gets fewer. The size of a schema stands for their number.
const TASK_OVER_SCHEMAS_MIN: u64 = 64;
/// The last tasks are smaller by this much, so that all links finish together.
const PARTITIONS_PER_TASK_MIN: u64 = 2;
const PARTITIONS_MAX: u64 = 1 << 20;
/// Assumed when no worker is in session to say. Too many partitions cost less than too few.
const PARTITIONS_MIN_DEFAULT: u64 = 64;
const JOIN_MEMORY_BYTES_DEFAULT: u64 = 16 * MIB;

/// A small table's row that goes to every worker is also repeated in every worker's result. So
/// that is done only for rows whose partners outweigh all those repeats by this much.
const LOCAL_HOT_GAIN_MIN: u64 = 3;
/// With less for each worker, looking for popular keys would take longer than it could save.
const LOCAL_HOT_SHARE_BYTES_MIN: u64 = 4 * MIB;

/// A join that is about to be planned. The leader narrows it, has its keys sampled, and then calls [`Draft::plan`].
pub struct Draft<'a> {
    pub tables: Sides<&'a Table>,
    /// The positions of the files that are to be read.
    pub files: Sides<Vec<u32>>,
    estimates: Sides<Estimate>,
    pub how: JoinType,
    stage: Option<StagePlan>,
    /// With the part of its side that matches.
    sieve: Option<(Sieve, f64)>,
    /// For each file, or for none.
    only_dirty: Sides<Vec<bool>>,
    policy: Policy,
    fleet: &'a Fleet,
    racks: Racks,
    cut: Option<Cut>,
    needs: StepNeeds,
}

impl<'a> Draft<'a> {
    pub fn new(
        tables: Sides<&'a Table>,
        how: JoinType,
        policy: Policy,
        fleet: &'a Fleet,
        racks: Racks,
    ) -> Draft<'a> {
        let files = tables.map(|table| (0..table.files.len() as u32).collect());
        let estimates = tables.map(|table| Estimate::whole(&table.files));
        let (stage, only_dirty, cut, needs) = Default::default();
        Draft {
            tables,
            files,
            estimates,
            how,
            stage,
            only_dirty,
            policy,
            fleet,
            racks,
            cut,
            needs,
            sieve: None,
        }
    }

    fn scan(&self, side: Side, index: u32, splits: &[Split]) -> Scan {
        Scan::of(SplitId { side, index }, splits[index as usize], self.tables[side])
    }

    pub fn plan(&self, result: Schema, seed: u64, sampled: &Sampled) -> Plan {
        let mut plan = self.plan_with(result, seed, || self.popular_keys(sampled));
        plan.partitioning.spread = self.spread_keys(&sampled.samples, plan.partitioning.partitions);
        plan
    }

    /// With the popular keys that were found for another plan of the same join.
    pub fn plan_like(&self, other: &Plan) -> Plan {
        let partitioning = &other.partitioning;
        let local_hot = f64::from(partitioning.local_hot_partitions) * self.workers() as f64;
        let part = local_hot / (local_hot + f64::from(partitioning.shuffled().len()));
        let popular = partitioning.popular.to_vec();
        let part = if popular.is_empty() { 0.0 } else { part };
        self.plan_with(other.result.clone(), partitioning.seed, || (popular, part))
    }

    fn plan_with(
        &self,
        result: Schema,
        seed: u64,
        popular_keys: impl FnOnce() -> (Vec<Fingerprint>, f64),
    ) -> Plan {
        let (popular, local_hot_part) = match self.allows_local_hot_sets() {
            true if self.is_small_side_tiny() => (Vec::new(), 1.0),
            true => popular_keys(),
            false => (Vec::new(), 0.0),
        };
        // A task over a local hot partition takes only one worker's rows of it.
        let whole = self.partitions_wanted() as f64;
        let shuffled = (whole * (1.0 - local_hot_part)).ceil() as u32;
        let local_hot_partitions = (whole * local_hot_part / self.workers() as f64).ceil() as u32;

        let (side, mut splits) = (self.big_side(), Sides::from_fn(|side| self.splits(side)));
        let is_object = |(file, _): (&TableFile, _)| matches!(file.location, Location::Object(_));
        if self.workers() > 1 && self.files_read(side).any(is_object) {
            // With the smallest splits last, the workers' downloads end closer together.
            splits[side]
                .sort_by_key(|&split| std::cmp::Reverse(split_bytes(self.tables[side], split)));
        }
        let mut local_hot_sets = (local_hot_partitions > 0)
            .then(|| LocalHotPartitions { side, owners: self.share_out(side, &mut splits[side]) });
        if local_hot_sets.is_none() {
            self.group_by_racks(side, &mut splits[side]);
        }
        let groups = self.cut.as_ref().map(|cut| {
            let splits = &mut splits[cut.side];
            match &mut local_hot_sets {
                Some(sets) => sets.owners = self.regroup(cut, &sets.owners, local_hot_part, splits),
                None => splits.sort_by_key(|split| cut.group_of(split)),
            }
            Groups::new(
                cut.side,
                self.how,
                &Vec::from_iter(splits.iter().map(|it| cut.group_of(it))),
            )
        });
        let (partitions, popular) = (shuffled + local_hot_partitions, popular.into());
        Plan {
            inputs: self.tables.map(|table| table.job),
            result,
            partitioning: Partitioning {
                seed,
                partitions,
                local_hot_partitions,
                popular,
                spread: None,
            },
            splits,
            estimates: self.estimates,
            stage: self.stage.clone(),
            local_hot_sets,
            earlier_cuts: Default::default(),
            lookups: self.needs.lookups.clone(),
            uncut: self.needs.uncut,
            groups,
            sieve: self.sieve.map(|(sieve, _)| sieve),
        }
    }

    fn partitions_wanted(&self) -> u64 {
        if self.needs.is_one_task {
            return 1;
        }
        let join_memory_bytes = self.capacities().map(|it| it.join_memory_bytes).min();
        let fitting_bytes = join_memory_bytes.unwrap_or(JOIN_MEMORY_BYTES_DEFAULT).max(1);
        if let Some(partitions) = self.partitions_of_stage(fitting_bytes) {
            return partitions.min(PARTITIONS_MAX);
        }
        // A column that is small on disk may be large when decoded, so a selection is not counted.
        let decoded_bytes = |side: Side| {
            let bytes: u64 = self
                .files_read(side)
                .map(|(it, at)| self.taken(side, at, it.stats.decoded_bytes))
                .sum();
            (bytes as f64 * self.estimates[side].row_part() * self.sieved_part(side)) as u64
        };
        let decoded_bytes = decoded_bytes(Side::Left) + decoded_bytes(Side::Right);
        let to_fit = decoded_bytes / fitting_bytes;
        let schema_bytes =
            (self.tables.left.schema.0.len() + self.tables.right.schema.0.len()) as u64;
        let wide_task_bytes =
            (schema_bytes * TASK_OVER_SCHEMAS_MIN).min(self.share_bytes() / TASKS_PER_WORKER_MIN);
        let task_bytes =
            task_bytes(self.bytes(), self.workers() as usize, self.fleet).max(wide_task_bytes);
        let tasks_max = self.nightly_tasks(task_bytes).unwrap_or_else(|| self.sieved_tasks_max());
        let tasks = (self.bytes() / task_bytes).min(tasks_max);
        let least = if join_memory_bytes.is_some() { 1 } else { PARTITIONS_MIN_DEFAULT };
        let for_tasks = (tasks * PARTITIONS_PER_TASK_MIN).max(self.finest_lone_tasks());
        (to_fit + 1).max(for_tasks).clamp(least, PARTITIONS_MAX)
    }

    /// How many of its smallest tasks the join would make, if it has only one worker.
    fn finest_lone_tasks(&self) -> u64 {
        let threads = self.capacities().map(|it| u64::from(it.scans)).sum::<u64>();
        match self.workers() == 1 && self.sieve.is_none() && self.cut.is_none() {
            true => (LONE_TASKS_PER_THREAD_MAX * threads).min(self.bytes() / LONE_TASK_BYTES_MIN),
            false => 0,
        }
    }

    fn splits(&self, side: Side) -> Vec<Split> {
        let scanners: u64 = self.capacities().map(|it| u64::from(it.scans.max(2))).sum();
        // A side is cut by its own size, or a small one could be neither shared out nor gridded.
        let stored = self.estimates.map(|estimate| estimate.stored_bytes);
        let own_bytes = (stored[side] * 4).min(stored.left + stored.right);
        // So are the new files of a refresh, which all of their holders must help to send.
        let [split_bytes, new_split_bytes] = [own_bytes, self.new_bytes(side).unwrap_or(own_bytes)]
            .map(|it| (it / (scanners.max(1) * SPLITS_PER_SCANNER)).max(SPLIT_BYTES_MIN));
        let files = || self.files_read(side).filter(|(file, _)| file.stats.rows > 0);
        let row_groups: u64 = files().map(|(file, _)| u64::from(file.stats.parts_max)).sum();
        let of_holder = self.capacities().map(|it| u64::from(it.scans)).min().unwrap_or(1);
        let scanners_per_group = (scanners / row_groups.max(1)).min(of_holder);
        files()
            .flat_map(|(entry, file)| {
                let only_dirty = self.only_dirty[side].get(file as usize) == Some(&true);
                let split_bytes = if only_dirty { split_bytes } else { new_split_bytes };
                let wanted = (entry.stats.bytes + split_bytes / 2) / split_bytes;
                let wanted = self.kept_part_count(entry).unwrap_or(wanted);
                let parts_max =
                    if self.keeps_files_whole() { 1 } else { parts_max(entry, scanners_per_group) };
                let count = wanted.min(parts_max.into()).max(1) as u32;
                (0..count).map(move |index| Split {
                    file,
                    part: Part { index, count },
                    only_dirty,
                    number: None,
                    is_result: false,
                })
            })
            .collect()
    }

    /// Enough of the splits to choose a few from, for a question.
    fn some_splits(&self, side: Side) -> Vec<Split> {
        let splits = self.splits(side);
        let gap = splits.len().div_ceil(ASKED_SPLITS_MAX).max(1);
        splits.into_iter().step_by(gap).collect()
    }

    /// Gives each split to one of its holders, evenly, and puts each holder's splits together.
    fn share_out(&self, side: Side, splits: &mut Vec<Split>) -> Vec<(WorkerId, Span)> {
        let (table, mut loads) = (self.tables[side], ByWorker::<f64>::default());
        let mut owned: Vec<_> = splits.iter().map(|&split| (None, split)).collect();
        let live: Vec<_> = self.fleet.live().collect();
        let choices = Vec::from_iter(splits.iter().enumerate().map(|(at, split)| {
            let file = &table.files[split.file as usize];
            let is_object = matches!(file.location, Location::Object(_)) && !live.is_empty();
            let readers = [at, at + 1 + at / live.len().max(1)].into_iter().filter(|_| is_object);
            let readers = readers.map(|turn| live[turn % live.len()]);
            let holders = file.holders.iter().copied().chain(readers);
            let holders = FewWorkers::from_iter(holders.filter(|&w| self.fleet.is_live(w)));
            (split_bytes(table, *split) as f64, holders)
        }));
        // The first pass chooses blindly. Later ones choose knowing the others' choices.
        let is_fine = splits.len() > FINE_SPLITS_PER_WORKER * live.len();
        for _ in 0..if is_fine { 2 } else { 8 } {
            for ((owner, _), (bytes, holders)) in owned.iter_mut().zip(&choices) {
                owner.iter().for_each(|&old| loads[old] -= bytes);
                *owner = cheapest(holders.iter().copied(), |&w| loads[w]);
                owner.iter().for_each(|&new| loads[new] += bytes);
            }
        }
        // The files are visited in their own order, since a million of them are far larger than the cache.
        let (mut unowned, mut by_owner) = (Vec::new(), ByWorker::<Vec<_>>::default());
        for (owner, split) in owned {
            let own = owner.map_or(&mut unowned, |it| &mut by_owner[it]);
            own.push((self.racks_holding(side, split), split));
        }
        splits.clear();
        // What no live worker holds is anyone's to take, once a holder is back.
        let sets = [(WorkerId(0), &mut unowned)].into_iter().chain(by_owner.iter_mut());
        let local_hot_sets = sets.filter(|(_, own)| !own.is_empty()).map(|(owner, own)| {
            own.sort_by(|a, b| a.0.cmp(&b.0));
            let start = splits.len() as u32;
            splits.extend(own.iter().map(|&(_, split)| split));
            (owner, Span::new(start, splits.len() as u32))
        });
        local_hot_sets.collect()
    }

    /// Puts the splits that are held in the same racks together, if the racks are so few that tasks
    /// could follow them should the uplinks prove scarce.
    fn group_by_racks(&self, side: Side, splits: &mut [Split]) {
        let mut groups = BTreeSet::new();
        groups.extend(splits.iter().map(|&it| self.racks_holding(side, it)));
        let bytes = self.estimates.map(|estimate| estimate.bytes() as f64);
        if is_worth_cutting(groups.len(), bytes[side.other()], bytes[side]) {
            splits.sort_by_cached_key(|&split| self.racks_holding(side, split));
        }
    }

    fn racks_holding(&self, side: Side, split: Split) -> FewRacks {
        racks_holding(&self.racks, self.tables[side], split)
    }

    fn allows_local_hot_sets(&self) -> bool {
        let room_bytes: u64 =
            self.capacities().map(|it| it.run_bytes_max).fold(0, u64::saturating_add);
        // To tell which of its rows stand alone, one worker would need every key of the big side.
        !self.how.emits_alone(self.big_side().other())
            && self.cut.as_ref().is_none_or(|cut| cut.side == self.big_side())
            && !self.only_dirty[self.big_side()].contains(&true)
            && !self.needs.uncut[self.big_side()]
            && self.policy == Policy::Lazy
            && self.workers() > 1
            && self.share_bytes() >= LOCAL_HOT_SHARE_BYTES_MIN
            && room_bytes as f64 > self.bytes() as f64 * RUN_BYTES_PER_INPUT_BYTE
    }

    /// Whether to send all of it to every worker. Its few holders must not become the bottleneck.
    fn is_small_side_tiny(&self) -> bool {
        let small = self.big_side().other();
        let senders = (self.files[small].len() as u64).clamp(1, self.workers());
        let small_bytes = self.estimates[small].bytes();
        2 * LOCAL_HOT_GAIN_MIN * small_bytes * self.workers() / senders <= self.share_bytes()
    }

    fn files_read(&self, side: Side) -> impl Iterator<Item = (&TableFile, u32)> {
        self.files[side].iter().map(move |&file| (&self.tables[side].files[file as usize], file))
    }

    pub fn big_side(&self) -> Side {
        self.estimates.big_side()
    }

    fn bytes(&self) -> u64 {
        self.estimates.bytes()
    }

    fn share_bytes(&self) -> u64 {
        self.bytes() / self.workers()
    }

    fn workers(&self) -> u64 {
        self.fleet.live().count().max(1) as u64
    }

    fn capacities(&self) -> impl Iterator<Item = Capacity> {
        self.fleet.live().filter_map(|worker| self.fleet.capacity(worker))
    }
}

/// The size of an ordinary task, in the input's Parquet bytes. Where pulls stay large enough, it is
/// small enough for the median worker to receive in memory.
pub(crate) fn task_bytes(input_bytes: u64, workers: usize, fleet: &Fleet) -> u64 {
    let capacities = fleet.live().filter_map(|worker| fleet.capacity(worker));
    let mut limits = Vec::from_iter(capacities.map(|capacity| capacity.task_bytes_max));
    limits.sort_unstable();
    let fitting = limits.get(limits.len() / 2).copied().unwrap_or(u64::MAX);

    let is_large = workers >= LARGE_CLUSTER_WORKERS_MIN;
    let workers = workers.max(1) as u64;
    let share = input_bytes / workers;
    let bytes = (workers * PULL_BYTES_MIN).min(share / TASKS_PER_WORKER_MIN);
    let least = (workers * PULL_BYTES_LEAST).min(share / TASKS_PER_WORKER_FEWEST);
    let ample =
        if is_large { (workers * PULL_BYTES_AMPLE).min(share / TASKS_PER_WORKER_AMPLE) } else { 0 };
    bytes.max(least).max(ample).max((share / TASKS_PER_WORKER).min(fitting)).max(TASK_BYTES_MIN)
}

/// Long row groups are cut if scanners would otherwise be idle. Those of an object are not, since each
/// part would download them whole.
fn parts_max(file: &TableFile, scanners_per_group: u64) -> u32 {
    let groups = u64::from(file.stats.parts_max.max(1));
    let cuts = (file.stats.rows / groups / CUT_GROUP_ROWS_MIN).min(CUT_GROUP_PARTS_MAX);
    let parts = groups * cuts.min(scanners_per_group);
    let is_cut = !matches!(file.location, Location::Object(_))
        && parts > file.stats.bytes / Part::WHOLE_GROUPS_BYTES;
    if is_cut { parts as u32 } else { file.stats.parts_max }
}
