//! Whether a table that has just been published is right, and safely stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{FileFacts, JobId, Redundancy, Side, Sides, Summary, Table, TableFile, Work};

use super::Promise;
use crate::data::{Content, Origin, Piece};
use crate::host::host_at;
use crate::world::World;

impl World {
    pub(super) fn judge_table(&mut self, job: &Job, summary: &Summary) {
        let version = self.quorum.catalog.tables().named(&job.request.into);
        let verdict = match version.map(|it| &it.table).filter(|table| table.job == job.id) {
            None => Err((Promise::Final, "a committed table is not there".into())),
            Some(table) => match &job.request.work {
                Work::Attach { folder, .. } => self.check_attached(table, folder, summary),
                Work::Load | Work::Join(_) => self.check_stored(table, job),
            },
        };
        if let Err((promise, detail)) = verdict {
            self.stage.violate(promise, detail);
        }
    }

    /// No file of a known worker may be left out. Only if a fault has wiped some machine's input can
    /// the copies that are seen mislead, and even then there must be a warning.
    fn check_attached(&self, table: &Table, folder: &str, summary: &Summary) -> Verdict {
        let listed = BTreeSet::from_iter(table.files.iter().map(|file| file.facts.checksum.0));
        for (_, member) in self.quorum.catalog.roster().iter() {
            let is_warned_of = summary.warnings.iter().any(|it| it.contains(&member.address.0));
            for (path, file) in &self.hosts[host_at(&member.address)].gear.disk.inputs {
                let is_listed = listed.contains(&file.content.facts.checksum.0);
                if path.starts_with(folder)
                    && !is_listed
                    && !(is_warned_of && self.stage.facts.has_lost_input)
                {
                    return Err((Promise::Exact, format!("`{path}` is left out")));
                }
            }
        }
        Ok(())
    }

    fn check_stored(&self, table: &Table, job: &Job) -> Verdict {
        let facts = &self.stage.facts;
        let written = |file: &TableFile| match file
            .location
            .segment()
            .and_then(|id| facts.written.get(&id))
            .map(Vec::as_slice)
        {
            Some([(content, at)]) if content.facts == file.facts => Ok((&**content, *at)),
            _ => Err((Promise::Exact, format!("{} was not written once", file.location))),
        };
        let written: Vec<(&Content, _)> =
            table.files.iter().map(written).collect::<Result<_, _>>()?;
        let finished_at = written.iter().map(|&(_, at)| at).max().unwrap_or_default();
        for file in &table.files {
            self.check_copies(file, job, finished_at)?;
        }
        let Some(inputs) = facts.inputs.get(&job.id) else { return Ok(()) };
        let origins = Vec::from_iter(written.iter().flat_map(|(content, _)| &content.origin));
        check_exact(job.id, &origins, inputs).map_err(|detail| (Promise::Exact, detail))
    }

    /// A copy can vanish just after it is confirmed. But it must have been there, and synced, when
    /// the last file was finished or later.
    fn check_copies(&self, file: &TableFile, job: &Job, finished_at: Duration) -> Verdict {
        let (roster, id) = (self.quorum.catalog.roster(), file.location.segment().expect("stored"));
        let gears = file.holders.iter().map(|&it| &self.hosts[host_at(&roster[it].address)].gear);
        let true_holders = gears.filter(|gear| {
            gear.disk
                .store
                .get(&id)
                .is_some_and(|it| it.is_synced && it.content.facts == file.facts)
                || gear.disk.destroyed.get(&id).is_some_and(|&at| at >= finished_at)
        });
        let by_host = BTreeMap::from_iter(true_holders.map(|it| (it.spec.number, &it.spec.site)));
        let machines = BTreeSet::from_iter(by_host.values().map(|site| &site.machine));
        let is_durable = match job.redundancy {
            Redundancy::OneCopy if self.quorum.keeps_one_copy => !by_host.is_empty(),
            Redundancy::TwoWorkers => by_host.len() >= 2,
            _ => machines.len() >= 2,
        };
        match is_durable {
            true => Ok(()),
            false => Err((Promise::Durable, format!("{id} was committed with too few copies"))),
        }
    }
}

type Verdict = Result<(), (Promise, String)>;

/// Counts, in every partition, each pair of pieces, and each piece that stands alone.
fn check_exact(
    job: JobId,
    origins: &[&Origin],
    inputs: &Sides<Vec<FileFacts>>,
) -> Result<(), String> {
    if origins.iter().any(|origin| origin.is_corrupt || origin.job != job) {
        return Err("a corrupt or foreign segment was committed".into());
    }
    let partitions = origins.first().ok_or("the result has no files")?.partitions_total;
    let places = Sides::try_from_fn(|side| places(origins, side, &inputs[side]))?;
    let (lefts, rights) = (places.left.len() + 1, places.right.len() + 1);
    let mut counts = vec![0_u8; partitions as usize * lefts * rights];
    for origin in origins {
        let axis = |side: Side| {
            let read = origin.read[side].iter().map(|piece| places[side][&name(piece)]);
            Vec::from_iter(read.chain(origin.owns[side.other()].then_some(places[side].len())))
        };
        let axes = Sides::from_fn(axis);
        for partition in origin.partitions.iter() {
            for left in &axes.left {
                for right in &axes.right {
                    counts[(partition as usize * lefts + left) * rights + right] += 1;
                }
            }
        }
    }
    match counts.iter().position(|&count| count != 1) {
        Some(cell) => {
            let (partition, count) = (cell / lefts / rights, counts[cell]);
            Err(format!("a cell of partition {partition} is in the result {count} times"))
        }
        None => Ok(()),
    }
}

/// Numbers the pieces that were read, which must make up exactly the table's files.
fn places(
    origins: &[&Origin],
    side: Side,
    files: &[FileFacts],
) -> Result<BTreeMap<(u64, u32, u32), usize>, String> {
    let read = BTreeSet::from_iter(origins.iter().flat_map(|origin| &origin.read[side]).map(name));
    let counts = BTreeMap::from_iter(read.iter().map(|&(checksum, count, _)| (checksum, count)));
    let whole = files.iter().filter(|file| file.rows > 0).flat_map(|file| {
        let count = counts.get(&file.checksum.0).copied().unwrap_or(1);
        (0..count).map(move |index| (file.checksum.0, count, index))
    });
    match read == whole.collect() {
        true => Ok(read.into_iter().zip(0..).collect()),
        false => Err(format!("the rows that were read are not those of the {side} table")),
    }
}

fn name(piece: &Piece) -> (u64, u32, u32) {
    (piece.file.facts.checksum.0, piece.part.count, piece.part.index)
}
