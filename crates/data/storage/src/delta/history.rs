//! What a writer needs to know of a Delta table, as `delta_kernel` reads it. Every call blocks.

use std::collections::HashSet;

use delta_kernel::actions::LOG_TXN_SCHEMA;
use delta_kernel::arrow::array::{Array, AsArray};
use delta_kernel::arrow::json::WriterBuilder;
use delta_kernel::arrow::json::writer::JsonArray;
use delta_kernel::commit_range::{CommitRange, DeltaAction};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{EngineData, Snapshot};
use lazyjoin_model::{JOB_FOLDER_PREFIX, JobId};
use lazyjoin_protocol::Fault;
use serde_json::Value;

use super::commit::{
    ENGINE, LAST_REFRESH, MATCHES_LABEL, OLD_JOB_PREFIX, REFRESHED_TABLE, SURVEYED, id_hash,
    receipt_prefix,
};
use super::definition::Definition;
use super::log::{Log, guarded, unreadable};
use super::replaced::Replaced;
use crate::Result;
use crate::output::{Details, Receipt};

impl Log {
    pub fn definition(&self) -> Result<Definition> {
        let stated = self.stated.table_configuration();
        let mode = self.snapshot.table_configuration().column_mapping_mode();
        let protocol = serde_json::to_value(stated.protocol()).and_then(serde_json::from_value);
        Ok(Definition {
            protocol: protocol.map_err(unreadable)?,
            metadata: serde_json::to_value(stated.metadata()).map_err(unreadable)?,
            has_column_mapping: mode != ColumnMappingMode::None,
        })
    }

    /// The receipt of the job of this name, if one has committed.
    pub fn receipt(&self, job_name: &str) -> Result<Option<Receipt>> {
        let (mut receipt, mut details) = (None, None);
        self.find_transaction(&receipt_prefix(job_name), |text| {
            match text.strip_prefix(MATCHES_LABEL) {
                Some(text) => details = details.or(Some(Details::parse(text))),
                None => receipt = receipt.take().or(Receipt::parse(text)),
            }
            receipt.as_ref().and(details)
        })?;
        Ok(receipt.map(|it| it.with(details.unwrap_or_default())))
    }

    /// The same, or else that of another try at the job's `task`.
    pub fn receipt_of_any_try(
        &self,
        job_name: &str,
        task: Option<&str>,
    ) -> Result<Option<Receipt>> {
        let own = self.receipt(job_name)?;
        let (None, Some(task)) = (&own, task) else { return Ok(own) };
        let other = self.find_transaction(&format!("{ENGINE}:"), |text| {
            let (name, _) = text.split_once('/')?;
            (lazyjoin_model::as_try(name)?.0 == task).then(|| name.to_owned())
        })?;
        other.map_or(Ok(None), |name| self.receipt(&name))
    }

    /// The refresh that the table names, though another program may have replaced the table since.
    pub fn marked_refresh(&self) -> Result<Option<JobId>> {
        Ok(self.transaction_number(LAST_REFRESH)?.map(JobId))
    }

    /// The refresh that made the table. Spark's `REPLACE TABLE` keeps the `txn` actions, but neither the table's id
    /// nor any file.
    pub fn last_refresh(&self) -> Result<Option<JobId>> {
        let Some(job) = self.marked_refresh()? else { return Ok(None) };
        Ok(self.descends_from(job)?.map_or_else(|| self.has_file_by(job), Ok)?.then_some(job))
    }

    /// Whether the table's id comes from the one that it had at this refresh. `None` if the log no longer tells.
    fn descends_from(&self, job: JobId) -> Result<Option<bool>> {
        let (mut then, now) = (self.transaction_number(REFRESHED_TABLE)?, id_hash(self.id()));
        if then != Some(now)
            && let Some((_, version)) = self.commit_where(|it| it.job == job)?
        {
            if then.is_none() {
                then = self.id_at(version)?.map(|it| id_hash(&it));
            }
            if let Some(hash) = then.filter(|&it| it != now) {
                return match self.only_merges_changed_id(version + 1, hash) {
                    Err(Fault::Unreadable(_)) => Ok(None),
                    outcome => outcome.map(Some),
                };
            }
        }
        Ok((then == Some(now)).then_some(true))
    }

    /// Whether a file is left that jobs had written by this one's commit, which may itself have added none.
    fn has_file_by(&self, job: JobId) -> Result<bool> {
        let Some((_, last)) = self.commit_where(|it| it.job == job)? else { return Ok(false) };
        let (mut folders, mut is_found) = (HashSet::new(), false);
        self.commit_where(|it| {
            if it.commit.version <= last {
                folders.insert(format!("{JOB_FOLDER_PREFIX}{}", it.job));
            }
            false
        })?;
        self.visit_files(false, |file| {
            let path = file["path"].as_str().unwrap_or_default();
            is_found |= path.split('/').any(|it| folders.contains(it));
            Ok(())
        })?;
        Ok(is_found)
    }

    fn transaction_number(&self, name: &str) -> Result<Option<u64>> {
        let version = guarded(|| self.snapshot.get_app_id_version(name, &*self.engine))?;
        Ok(version.filter(|&it| it != 0).map(|it| it as u64))
    }

    /// Whether nothing but merges, from version `first` on, led from the id with this `hash` to the present one.
    /// A `MERGE` of delta-rs gives the table a new id if it adds a column.
    fn only_merges_changed_id(&self, first: u64, mut hash: u64) -> Result<bool> {
        let range = CommitRange::builder_for(self.snapshot.table_root(), first);
        let range =
            guarded(|| range.with_end_version(self.snapshot.version()).build(&*self.engine))?;
        let actions = [DeltaAction::Metadata, DeltaAction::CommitInfo];
        let mut commits = guarded(|| range.commits(self.engine.clone(), None, &actions))?;
        while let Some(commit) = guarded(|| commits.next().transpose())? {
            let mut batches = guarded(|| commit.get_actions(&*self.engine))?;
            let (before, mut is_merge) = (hash, false);
            while let Some(batch) = guarded(|| batches.next().transpose())? {
                for row in json_rows(batch)? {
                    hash = row["metaData"]["id"].as_str().map_or(hash, id_hash);
                    is_merge |= row["commitInfo"]["operation"] == "MERGE";
                }
            }
            if hash != before && !is_merge {
                return Ok(false);
            }
        }
        Ok(hash == id_hash(self.id()))
    }

    /// The table's id at a version, if the log still has that.
    pub fn id_at(&self, version: u64) -> Result<Option<String>> {
        let then = Snapshot::builder_for(self.snapshot.table_root()).at_version(version);
        match guarded(|| then.build(&*self.engine)) {
            Err(Fault::Unreadable(_)) => Ok(None),
            then => Ok(Some(then?.table_configuration().metadata().id().to_owned())),
        }
    }

    /// The name of a job whose receipt `fits`, and the version that it committed.
    pub fn commit_where(
        &self,
        mut fits: impl FnMut(&Receipt) -> bool,
    ) -> Result<Option<(String, u64)>> {
        self.find_transaction(&format!("{ENGINE}:"), |text| {
            let (name, receipt) = text.split_once('/')?;
            let receipt = Receipt::parse(receipt).filter(&mut fits)?;
            Some((name.to_owned(), receipt.commit.version))
        })
    }

    /// Those of these versions of which the table has no receipt.
    pub fn unreceipted(&self, mut versions: HashSet<u64>) -> Result<Vec<u64>> {
        self.find_transaction(&format!("{ENGINE}:"), |text| {
            versions.remove(&Receipt::parse(text.split_once('/')?.1)?.commit.version);
            versions.is_empty().then_some(())
        })?;
        let mut versions = Vec::from_iter(versions);
        versions.sort_unstable();
        Ok(versions)
    }

    /// So many versions, from the first, have no job of release 0.1 but those that are recorded. A clone may
    /// have inherited a count that is not its own.
    pub fn surveyed_versions(&self) -> Result<u64> {
        let count = self.transaction_number(SURVEYED)?;
        Ok(count.filter(|&it| it <= self.snapshot.version()).unwrap_or(0))
    }

    /// The names of the jobs of release 0.1 that later commits have recorded.
    pub fn old_jobs(&self) -> Result<HashSet<String>> {
        let mut names = HashSet::new();
        self.find_transaction(OLD_JOB_PREFIX, |name| {
            names.insert(name.to_owned());
            None::<()>
        })?;
        Ok(names)
    }

    /// Shows `find` what follows `prefix` in each `appId`, until it finds something.
    fn find_transaction<T>(
        &self,
        prefix: &str,
        mut find: impl FnMut(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let segment = self.snapshot.log_segment();
        let mut batches = guarded(|| segment.read_actions(&*self.engine, LOG_TXN_SCHEMA.clone()))?;
        while let Some(batch) = guarded(|| batches.next().transpose())? {
            let actions = guarded(|| ArrowEngineData::try_from_engine_data(batch.actions))?;
            let all =
                actions.record_batch().column_by_name("txn").and_then(|it| it.as_struct_opt());
            let ids = all.and_then(|it| it.column_by_name("appId")?.as_string_opt::<i32>());
            let (all, ids) =
                all.zip(ids).ok_or_else(|| unreadable("a `txn` action is malformed"))?;
            let mut ids =
                ids.iter().enumerate().filter_map(|(row, id)| id.filter(|_| all.is_valid(row)));
            if let Some(found) = ids.find_map(|id| find(id.strip_prefix(prefix)?)) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// `None` unless the table has in-commit timestamps. It is 0 if the last commit lacks its own,
    /// so that the next one mends the table.
    pub fn in_commit_timestamp(&self) -> Result<Option<i64>> {
        match guarded(|| self.snapshot.get_in_commit_timestamp(&*self.engine)) {
            Err(Fault::Unreadable(_)) => Ok(Some(0)),
            found => found,
        }
    }

    /// Their paths of physical names. Every file that is added must have their statistics.
    pub fn clustering_columns(&self) -> Result<Vec<Vec<String>>> {
        let columns = guarded(|| self.snapshot.get_physical_clustering_columns(&*self.engine))?;
        Ok(columns.into_iter().flatten().map(|it| it.path().to_vec()).collect())
    }

    pub fn last_row_id(&self) -> Result<i64> {
        Ok(guarded(|| self.snapshot.get_row_tracking_high_water_mark(&*self.engine))?.unwrap_or(-1))
    }

    /// Visits each live file, as one of the kernel's scan rows. Statistics are most of such a row.
    pub fn visit_files(
        &self,
        with_stats: bool,
        mut visit: impl FnMut(Value) -> Result<()>,
    ) -> Result<()> {
        self.visit_live(with_stats, |batch| {
            let rows = guarded(|| batch.scan_files.apply_selection_vector())?;
            json_rows(rows)?.into_iter().try_for_each(&mut visit)
        })
    }

    /// The versions from `first` to this one that change rows of the `replaced` files. A compaction
    /// changes none, but it does move the rows of files that are to be kept. A rewrite relies on all rows.
    pub fn versions_changing(&self, first: u64, replaced: &Replaced) -> Result<Vec<u64>> {
        let (last, mut versions) = (self.snapshot.version(), Vec::new());
        if first > last || matches!(replaced, Replaced::Nothing) {
            return Ok(versions);
        }
        let range =
            CommitRange::builder_for(self.snapshot.table_root(), first).with_end_version(last);
        let range = guarded(|| range.build(&*self.engine))?;
        let actions = [DeltaAction::Add, DeltaAction::Remove];
        let mut commits = guarded(|| range.commits(self.engine.clone(), None, &actions))?;
        while let Some(commit) = guarded(|| commits.next().transpose())? {
            let (mut batches, mut changes) =
                (guarded(|| commit.get_actions(&*self.engine))?, false);
            while !changes && let Some(batch) = guarded(|| batches.next().transpose())? {
                for file in json_rows(batch)?.iter().flat_map(|row| [&row["add"], &row["remove"]]) {
                    changes |= match replaced {
                        Replaced::AllButKept => file.is_object(),
                        Replaced::Named => file.is_object() && file["dataChange"] != false,
                        _ => {
                            file["dataChange"] == true && replaced.has(&file["partitionValues"])?
                        }
                    };
                }
            }
            versions.extend(changes.then(|| commit.version()));
        }
        Ok(versions)
    }
}

fn json_rows(rows: Box<dyn EngineData>) -> Result<Vec<Value>> {
    let rows = guarded(|| ArrowEngineData::try_from_engine_data(rows))?;
    let mut writer =
        WriterBuilder::new().with_explicit_nulls(true).build::<_, JsonArray>(Vec::new());
    writer.write(rows.record_batch()).and_then(|()| writer.finish()).map_err(unreadable)?;
    serde_json::from_slice(&writer.into_inner()).map_err(unreadable)
}
