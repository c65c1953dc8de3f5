//! The limits on what a client may ask, which are checked before anything else looks at a request.
//!
//! A client that gets no reply asks the next leader, so a request that could crash or occupy one
//! leader would do the same to all of them. The limits are far beyond what any real request needs.

use lazyjoin_model::{
    Deletes, Failure, FileStats, JobRequest, Location, OutputFormat, PartitionField, Query,
    QueryStage, Rewrite, Schema, TableFile, Work, WriteMode, refuse_secrets,
};
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::objects::{Listed, ListedObject};
use lazyjoin_protocol::sizes::encoded_bytes;
use lazyjoin_protocol::snapshot::Snapshot;

/// For the name of a table, a job or a folder. A key in object storage has at most a quarter of
/// this.
const NAME_BYTES_MAX: usize = 4 << 10;
/// A suffix is repeated for every column that both tables have.
const SUFFIX_BYTES_MAX: usize = 256;
const KEYS_MAX: usize = 256;
const STEPS_MAX: usize = 256;
const PARTITION_FIELDS_MAX: usize = 64;
const SELECTED_MAX: usize = 50_000;
/// Keys, selected columns and predicates together. The catalog keeps them after the job has ended.
const SPEC_BYTES_MAX: usize = 1 << 20;
/// For the whole of a request, whichever of its options is long.
const JOB_BYTES_MAX: usize = 4 << 20;
pub(crate) const LOADED_FILES_MAX: usize = 1 << 20;
const DELETE_KEYS_MAX: usize = 256;
const HOLDERS_MAX: usize = 16;
/// For a table's rows and its sizes in bytes. It leaves the planner's arithmetic room in 64 bits.
const TOTAL_MAX: u64 = 1 << 56;

pub(crate) fn check(request: &Request) -> Result<(), Failure> {
    match request {
        Request::Submit(job)
        | Request::SubmitForGood(job)
        | Request::Forecast(job)
        | Request::CountKeys(job)
        | Request::CancelOwn(job) => {
            check_job(job)?;
            at_most(encoded_bytes(job), JOB_BYTES_MAX, "bytes in a job's options")
        }
        Request::Loaded { name, files, .. } => check_name(name).and_then(|()| check_upload(files)),
        Request::Listed { name, listed } => check_name(name).and_then(|()| check_listed(listed)),
        Request::Lease(request) => check_name(&request.table),
        Request::Table(name)
        | Request::Drop { table: name, .. }
        | Request::Job { name, .. }
        | Request::Uploading { name, .. }
        | Request::NextJobName(name)
        | Request::FindJob(name)
        | Request::Cancel(name)
        | Request::Abandon(name)
        | Request::Overview(Some(name)) => check_name(name),
        _ => Ok(()),
    }
}

/// Checks the schemas that come with a client's files. Its sender chooses how long that takes, so the
/// leader's driver calls this on another thread, before it passes the request in.
pub fn check_schemas(request: &Request) -> Result<(), Failure> {
    let check = |schema: &Schema| {
        let columns = lazyjoin_rows::columns(schema);
        columns.map(drop).map_err(|error| Failure::BadRequest(error.to_string()))
    };
    match request {
        Request::Loaded { schema, .. } => check(schema),
        Request::Listed { listed, .. } if let Some(it) = &listed.snapshot => {
            at_most(it.delete_files.len(), DELETE_KEYS_MAX, "different keys of delete files")?;
            it.delete_files
                .iter()
                .flat_map(|list| &list.key)
                .chain([&it.schema])
                .try_for_each(check)
        }
        _ => Ok(()),
    }
}

/// Checks the rows and bytes of any new table.
pub(crate) fn check_totals(files: &[TableFile]) -> Result<(), Failure> {
    let largest = |it: &TableFile| it.stats.bytes.max(it.stats.rows).max(it.stats.decoded_bytes);
    let total = files.iter().map(largest).fold(0, u64::saturating_add);
    at_most(total as usize, TOTAL_MAX as usize, "rows or bytes in one table")
}

fn check_job(job: &JobRequest) -> Result<(), Failure> {
    check_name(&job.name)?;
    check_name(&job.into)?;
    let join = match &job.work {
        Work::Join(join) => join,
        Work::Attach { folder, .. } => return check_name(folder),
        Work::Load { .. } => return Ok(()),
    };
    let (earlier, others) = (&join.query.earlier, &join.other_plan);
    let has_marks =
        |stages: &[QueryStage]| stages.iter().filter(|it| it.name == Rewrite::MARKS).count() == 1;
    let is_rewrite = job.mode() == WriteMode::Rewrite && !job.refresh;
    if join.target.is_some()
        && !(is_rewrite && has_marks(earlier) && (others.is_empty() || has_marks(others)))
    {
        return Err(Failure::BadRequest("it has a target, and is no rewrite".into()));
    }
    at_most(earlier.len().max(others.len()), Query::STAGES_MAX, "stages in a query")?;
    at_most(others.iter().map(|it| it.lookups.len()).sum(), 0, "lookups in a fallback")?;
    at_most(job.statement_tables.len(), Query::STAGES_MAX * STEPS_MAX, "tables in a statement")?;
    check_partition_fields(&job.write.partition_by)?;
    if let OutputFormat::Files(Some(layout)) = &job.write.format {
        check_partition_fields(&layout.partition_by)?;
        at_most(layout.schema.0.len(), SPEC_BYTES_MAX, "bytes in a layout")?;
    }
    earlier.iter().chain(others).chain([&join.last_stage()]).try_for_each(check_stage)
}

fn check_stage(stage: &QueryStage) -> Result<(), Failure> {
    stage.reads().chain([&stage.name]).try_for_each(|name| check_name(name))?;
    let spec = &stage.spec;
    at_most(spec.steps.after.len().max(stage.lookups.len()), STEPS_MAX, "steps after a join")?;
    let suffix_bytes = spec.suffixes.left.len().max(spec.suffixes.right.len());
    at_most(suffix_bytes, SUFFIX_BYTES_MAX, "bytes in a suffix")?;
    at_most(spec.on.len(), KEYS_MAX, "keys")?;
    at_most(spec.select.len(), SELECTED_MAX, "selected columns")?;
    let keys = spec.on.iter().flat_map(|pair| [&pair.left, &pair.right]);
    let texts = keys.chain(&spec.select).chain(&spec.predicates.left).chain(&spec.predicates.right);
    at_most(texts.map(String::len).sum(), SPEC_BYTES_MAX, "bytes of column names and predicates")
}

fn check_partition_fields(fields: &[PartitionField]) -> Result<(), Failure> {
    at_most(fields.len(), PARTITION_FIELDS_MAX, "partition columns")?;
    fields.iter().try_for_each(|it| check_name(&it.name).and(check_name(&it.source.join("."))))
}

/// Checks the files of a load. Their holders confirm each file's size and checksum later, but
/// everything else about them comes only from the client.
fn check_upload(files: &[TableFile]) -> Result<(), Failure> {
    if files.len() > LOADED_FILES_MAX {
        return Err(Failure::TooManyFiles(files.len()));
    }
    for TableFile { stats, partition_values, deletes, holders, .. } in files {
        at_most(deletes.len(), 0, "lists of deleted rows in a loaded file")?;
        at_most(holders.len(), HOLDERS_MAX, "holders of one file")?;
        let folder_bytes = partition_values.to_string().len();
        at_most(folder_bytes, NAME_BYTES_MAX, "bytes in the folders of one file")?;
        if (1..holders.len()).any(|at| holders[..at].contains(&holders[at])) {
            return Err(Failure::BadRequest("a file has the same holder twice".into()));
        }
        if stats.rows > FileStats::values_max(stats.bytes)
            || stats.decoded_bytes > FileStats::decoded_bytes_max(stats.bytes)
        {
            return Err(Failure::BadRequest(
                "a file is too small for the rows that it takes".into(),
            ));
        }
    }
    check_totals(files)
}

/// Checks all that a worker's own listing would have made sure of.
fn check_listed(listed: &Listed) -> Result<(), Failure> {
    let require = |holds: bool, what: &str| match holds {
        true => Ok(()),
        false => Err(Failure::BadRequest(format!("a list of files must {what}"))),
    };
    let Some(Snapshot { files, delete_files, .. }) = &listed.snapshot else {
        return require(false, "have a schema");
    };
    if files.len() > LOADED_FILES_MAX {
        return Err(Failure::TooManyFiles(files.len()));
    }
    let mut shared = delete_files.iter().flat_map(|list| &list.files);
    shared.try_for_each(|it| check_name(it.object.url.as_str()))?;
    let urls = listed.objects.iter().map(|it| it.object.url.as_str());
    let is_sorted = files.is_sorted_by(|a, b| a.path < b.path);
    require(is_sorted && urls.eq(files.iter().map(|it| &it.path)), "name each file once")?;
    for (file, ListedObject { bytes, .. }) in files.iter().zip(&listed.objects) {
        check_name(&file.path)?;
        at_most(*bytes as usize, TOTAL_MAX as usize, "bytes in one file")?;
        let folder_bytes = file.partition_values.to_string().len();
        at_most(folder_bytes, NAME_BYTES_MAX, "bytes in the partition values of one file")?;
        let fits = file.rows.is_none_or(|rows| rows <= FileStats::values_max(*bytes));
        require(fits, "not give a file more rows than it can hold")?;
        let is_sound = |deletes: &Deletes| match deletes {
            Deletes::Bitmap { .. } => true,
            Deletes::Vector(it) => {
                matches!(&it.file, Location::Object(file) if check_name(file.url.as_str()).is_ok())
                    && it.offset.checked_add(it.bytes).is_some_and(|end| end <= it.file_bytes)
            }
            Deletes::Shared { list, files } => {
                delete_files.get(*list as usize).is_some_and(|list| {
                    files.start < files.end && files.end as usize <= list.files.len()
                })
            }
            Deletes::Files(_) => false,
        };
        require(file.deletes.iter().all(is_sound), "refer only to deletes that exist")?;
    }
    Ok(())
}

fn check_name(name: &str) -> Result<(), Failure> {
    at_most(name.len(), NAME_BYTES_MAX, "bytes in a name")?;
    refuse_secrets(name)
}

fn at_most(count: usize, limit: usize, what: &str) -> Result<(), Failure> {
    let failure = || format!("{count} {what} are too many; the limit is {limit}");
    if count <= limit { Ok(()) } else { Err(Failure::BadRequest(failure())) }
}
