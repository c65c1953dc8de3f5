//! The `sql` command's own part: it finds the statement's tables, and compiles it into a join's request.
//! From there on the job is that of `join`.

use std::collections::BTreeMap;
use std::time::SystemTime;

use futures::future::join_all;
use lazyjoin_client::{Client, Error, Timeouts};
use lazyjoin_model::{
    AttachOptions, Binding, Checks, Failure, JobId, JobRequest, JoinRequest, JoinSpec, JoinType,
    KeyCounts, Marks, Origin, Work,
};
use lazyjoin_sql::{Compiled, Setting, SqlError, Table, TableName};
use lazyjoin_storage::split_zone;

use crate::args::SqlArgs;
use crate::file_lists;
use crate::outcome::{CliError, CliResult};

const NO_FILES: &str = "false";
/// One thread loads a lookup, whereas all share a shuffle, which on one worker crosses no link.
const LONE_LOOKUP_BYTES_MAX: u64 = 1 << 30;
/// The counts of some keys may lead to another order of joins, which has further keys.
const PROBE_ROUNDS_MAX: usize = 6;

/// Where a table of the statement is.
#[derive(Clone, PartialEq)]
pub enum Source {
    /// The cluster has it under this name, in some case.
    Table(String),
    /// A folder or URL to attach.
    Folder(String),
    /// The path of a list of files.
    List(String),
    /// A list of no files.
    Empty,
}

/// Compiles one statement. Its temporary tables must stay until the job has been submitted.
pub struct Compilation<'a> {
    client: &'a Client,
    job: &'a JobRequest,
    /// For the lookups that the plan needs. Dropping a temporary table is not worth as long a wait.
    timeouts: Timeouts,
    marks: Marks,
    lookup_bytes_max: Option<u64>,
    inputs: Vec<Input>,
    /// The table that the statement changes.
    target: Option<TableName>,
    temporary_tables: Vec<String>,
    pub warnings: Vec<String>,
}

struct Input {
    source: Source,
    names: Vec<TableName>,
    table: Table,
    version: JobId,
    origin: Option<Origin>,
    /// The filter by which a table format has left files out.
    pruned_by: Option<String>,
}

/// The request with its statement, and no plan yet. One that writes to a table sets the flags that say so.
pub fn request(args: &mut SqlArgs) -> CliResult<JoinRequest> {
    let mut join = args.run.request(Default::default(), JoinSpec::new(Vec::new(), JoinType::Inner));
    join.query.sql = match &args.file {
        Some(path) => crate::saved_text::read(path).map_err(|error| {
            CliError::bad_input(format!("cannot read `{}`: {error}", path.display()))
        })?,
        None => args.statement.clone().unwrap_or_default(),
    };
    lazyjoin_model::refuse_secrets_within(&join.query.sql).map_err(Error::from)?;
    let written = lazyjoin_sql::check_syntax(&join.query.sql).map_err(CliError::bad_input)?;
    for (name, location) in &args.table {
        if join.query.locations.insert(name.to_lowercase(), location.clone()).is_some() {
            return Err(CliError::bad_input(format!("--table names `{name}` twice")));
        }
    }
    if let Some((table, mode)) = written {
        let run = &mut args.run;
        if run.into.is_some()
            || run.arrow
            || run.refresh
            || run.job.replace
            || run.write.has_mode()
            || join.query.checks != Checks::default()
        {
            return Err(CliError::bad_input(
                "the statement says which table it changes, and how; leave out --into, --replace, --refresh, \
                 --append, the flags for partitions, and the checks",
            ));
        }
        let location = match &table {
            TableName::Identifier(name) => {
                join.query.locations.get(&name.to_lowercase()).unwrap_or(name)
            }
            TableName::Location(location) => location,
            TableName::Empty => unreachable!("a statement names its target"),
        };
        (run.into, run.write.of_statement) = (Some(table_of(location).into()), Some(mode));
    }
    Ok(join)
}

/// Without what says only how the table's present state is to be read. A slash at the end keeps a folder's own `@`.
fn table_of(location: &str) -> &str {
    match split_zone(location) {
        (table, Some(_)) if !location.ends_with('/') => table,
        _ => location.strip_suffix("@main").unwrap_or(location),
    }
}

/// The cluster calls a scan's filter by the flag of `join`.
pub fn reword(error: CliError) -> CliError {
    let flag =
        ["--left-where", "--right-where"].into_iter().find(|it| error.message.starts_with(it));
    match flag {
        Some(flag) => CliError { message: error.message.replacen(flag, "a filter", 1), ..error },
        None => error,
    }
}

impl<'a> Compilation<'a> {
    pub fn new(
        client: &'a Client,
        job: &'a JobRequest,
        timeouts: Timeouts,
        marks: Marks,
        lookup_bytes_max: Option<u64>,
    ) -> Self {
        let (inputs, target, temporary_tables, warnings) = Default::default();
        Compilation {
            client,
            job,
            timeouts,
            marks,
            lookup_bytes_max,
            inputs,
            target,
            temporary_tables,
            warnings,
        }
    }

    /// Returns the job's request with its plan. `locate` is told a location, and whether that is only the
    /// table's name in the statement. `explain` words the cluster's errors.
    pub async fn plan(
        &mut self,
        locate: impl Fn(&str, bool) -> CliResult<Source>,
        explain: impl Fn(Error) -> CliError,
    ) -> CliResult<JoinRequest> {
        let Work::Join(written) = &self.job.work else { unreachable!("a query is a join") };
        let lookup_bytes_max = match self.lookup_bytes_max {
            // The check is derived from the join of two tables.
            _ if written.query.checks.need_stages() => 0,
            Some(bytes) => bytes,
            None => {
                let status = self.client.status_within(self.timeouts).await.map_err(&explain)?;
                let most = if status.workers.len() == 1 { LONE_LOOKUP_BYTES_MAX } else { u64::MAX };
                status.lookup_bytes_max.min(most)
            }
        };
        self.target = lazyjoin_sql::check_syntax(&written.query.sql)
            .map_err(CliError::bad_input)?
            .map(|it| it.0);
        self.forget_withdrawn().await.map_err(&explain)?;
        let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
        let checks = written.query.checks;
        // One more row shows that there are too many.
        let numbered_rows_max = self.job.is_printed().then_some(crate::printing::ROWS_MAX + 1);
        let (tables, key_counts, mut probe_rounds) = (BTreeMap::new(), Vec::new(), 0);
        let mut setting =
            Setting { tables, key_counts, lookup_bytes_max, now, checks, numbered_rows_max };
        loop {
            let named = self
                .inputs
                .iter()
                .flat_map(|it| it.names.iter().map(|name| (name.clone(), it.table.clone())));
            setting.tables = named.collect();
            match lazyjoin_sql::compile(&written.query.sql, &setting) {
                Err(SqlError::MissingTable(name)) => {
                    let source = match &name {
                        TableName::Location(location) => {
                            lazyjoin_model::refuse_secrets(location).map_err(Error::from)?;
                            locate(location, false)
                        }
                        TableName::Empty => Ok(Source::Empty),
                        TableName::Identifier(own) => {
                            match written.query.locations.get(&own.to_lowercase()) {
                                Some(location) => locate(location, false),
                                None => locate(own, true),
                            }
                        }
                    };
                    self.add(name, source?).await.map_err(&explain)?;
                }
                Err(error) => return Err(CliError::bad_input(error)),
                Ok(_) if let Some(advice) = self.advice_on_target() => {
                    return Err(CliError::bad_input(advice));
                }
                Ok(it) if self.attach_for(&it.request).await.map_err(&explain)? => {}
                Ok(Compiled { request, probes })
                    if probes.is_empty() || probe_rounds == PROBE_ROUNDS_MAX =>
                {
                    return Ok(written.with_plan(request));
                }
                Ok(Compiled { probes, .. }) => {
                    let counts = join_all(probes.iter().map(|it| self.count_keys(it))).await;
                    setting.key_counts.extend(probes.into_iter().zip(counts));
                    probe_rounds += 1;
                }
            }
        }
    }

    fn target(&self) -> Option<&Input> {
        self.inputs
            .iter()
            .find(|it| self.target.as_ref().is_some_and(|name| it.names.contains(name)))
    }

    /// The job's table is fixed before the cluster is asked, so what is read by that name may prove it wrong.
    fn advice_on_target(&self) -> Option<String> {
        let (into, Input { source, table, origin, .. }) = (&self.job.into, self.target()?);
        match source {
            Source::Table(_) if table.name != *into => {
                Some(format!("the cluster spells `{into}` as `{}`; write it so", table.name))
            }
            Source::Folder(_) | Source::List(_) if origin.is_none() => Some(format!(
                "`{into}` is no Delta table or Iceberg table, or names an earlier state of one, so no \
                 statement can change it"
            )),
            _ => None,
        }
    }

    /// The table in a store that the planned statement changes.
    pub fn binding(&self) -> Option<Binding> {
        let target = self.target().filter(|it| matches!(it.source, Source::Folder(_)))?;
        Some(
            lazyjoin_storage::bind(target.origin?, &target.table.schema)
                .expect("it has been compiled"),
        )
    }

    /// Counts only improve the plan. Whatever keeps them from being made is reported by the job.
    async fn count_keys(&self, probe: &JoinRequest) -> Option<KeyCounts> {
        let name = format!("keys-{:016x}", rand::random::<u64>());
        let work = Work::Join(probe.clone());
        let request = JobRequest::new(name.clone(), name, self.job.stall_timeout, work);
        self.client.count_keys(request, self.timeouts).await.ok()
    }

    /// In the order in which the statement first reads them.
    pub fn tables(&self) -> Vec<String> {
        self.inputs.iter().map(|it| it.table.name.clone()).collect()
    }

    /// Gives a planned request its tables, and the versions for whose columns and sizes the plan was made.
    pub fn bind(&self, request: &mut JobRequest) {
        // A table may have been read under two spellings. The earlier counts, since it is current only if both are.
        let versions = self.inputs.iter().rev().map(|it| (it.table.name.clone(), it.version));
        (request.input_versions, request.statement_tables) = (versions.collect(), self.tables());
        request.binding = self.binding();
    }

    /// Forgets those of an earlier plan's tables whose versions are gone.
    async fn forget_withdrawn(&mut self) -> Result<(), Error> {
        for input in std::mem::take(&mut self.inputs) {
            match self.client.table_within(&input.table.name, self.timeouts).await {
                Ok((table, _)) if table.job == input.version => self.inputs.push(input),
                Ok(_) | Err(Error::Failed(Failure::NoSuchTable(_))) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The plan with the statement's names for its tables.
    pub fn in_user_terms(&self, plan: &JoinRequest) -> Work {
        let mut shown = plan.clone();
        for name in shown.inputs_mut() {
            let input = self.inputs.iter().find(|it| it.table.name == *name);
            *name = input.expect("the plan reads only these").names[0].to_string();
        }
        Work::Join(shown)
    }

    /// The cluster's name and the statement's for each of its tables.
    pub fn table_names(&self) -> impl Iterator<Item = (String, String)> {
        self.inputs.iter().map(|it| (it.table.name.clone(), it.names[0].to_string()))
    }

    pub async fn drop_temporary_tables(&mut self) {
        while let Some(table) = self.temporary_tables.last() {
            // If this fails, the leader drops the table later.
            self.client.drop_table(table).await.ok();
            self.temporary_tables.pop();
        }
    }

    /// A source is read once, whatever its names, so that all its uses see one version.
    async fn add(&mut self, name: TableName, source: Source) -> Result<(), Error> {
        match self.inputs.iter_mut().find(|it| it.source == source) {
            Some(input) => input.names.push(name),
            None => {
                // Its filter is not known before its columns are, and those need no file of a table format.
                let input = self.read(source, Some(NO_FILES.into()), None).await?;
                self.inputs.push(Input { names: vec![name], ..input });
            }
        }
        Ok(())
    }

    /// Attaches anew each table that was pruned by another filter than the plan's. Returns whether there was one.
    async fn attach_for(&mut self, plan: &JoinRequest) -> Result<bool, Error> {
        let mut has_attached = false;
        for at in 0..self.inputs.len() {
            let Input { source, names, table, origin, pruned_by, .. } = &self.inputs[at];
            let filter = plan.filter_of(|name| *name == table.name);
            if pruned_by.is_some() && *pruned_by != filter {
                // If the filter has changed with the files, none is used, so that this comes to an end.
                let filter = filter.filter(|_| pruned_by.as_deref() == Some(NO_FILES));
                let is_same =
                    |it: &&Input| it.origin.zip(*origin).is_some_and(|(a, b)| a.table == b.table);
                // A table of the cluster has the version of its attach, however long ago that was.
                let mut listed =
                    self.inputs.iter().filter(|it| matches!(it.source, Source::Folder(_)));
                let version_of = listed.find(is_same).map(|it| it.table.name.clone());
                let names = names.clone();
                self.inputs[at] =
                    Input { names, ..self.read(source.clone(), filter, version_of).await? };
                has_attached = true;
            }
        }
        Ok(has_attached)
    }

    async fn read(
        &mut self,
        source: Source,
        filter: Option<String>,
        other_side: Option<String>,
    ) -> Result<Input, Error> {
        // Two clients may submit one job at once, so neither may be able to replace a table of the other.
        let (mut name, mut pruned_by) = (format!("sql-{:016x}", rand::random::<u64>()), None);
        match &source {
            Source::Table(own) => name = self.spelling_of(own).await?,
            Source::List(_) | Source::Empty => {
                let list = match &source {
                    Source::List(path) => file_lists::read(path),
                    _ => Ok(file_lists::empty()),
                };
                let (location, listed) =
                    list.map_err(|error| Failure::BadRequest(error.message))?;
                self.temporary_tables.push(name.clone());
                self.client.attach_listed(&name, &location, listed, self.job).await?;
            }
            Source::Folder(folder) => {
                // Only the one worker of a job with no cluster is asked for a local folder.
                let (marks, min_copies) = (self.marks, Some(1));
                let options = AttachOptions {
                    filter: filter.clone(),
                    other_side,
                    marks,
                    min_copies,
                    ..Default::default()
                };
                self.temporary_tables.push(name.clone());
                let (_, summary) = self.client.attach_for(self.job, &name, folder, options).await?;
                pruned_by = summary.table_version.and(filter);
                self.warnings.retain(|it| !summary.warnings.contains(it));
                self.warnings.extend(summary.warnings);
            }
        }
        let (found, _) = self.client.table_within(&name, self.timeouts).await.map_err(|error| {
            match (error, &source) {
                // This process has stood still for so long that the leader has dropped its table.
                (Error::Failed(Failure::NoSuchTable(_)), Source::Folder(it) | Source::List(it)) => {
                    Failure::InputWithdrawn(it.clone()).into()
                }
                (error, _) => error,
            }
        })?;
        let (version, origin) = (found.job, found.origin);
        let table = Table { name, bytes: found.lookup_bytes(), schema: found.schema };
        Ok(Input { source, names: Vec::new(), table, version, origin, pruned_by })
    }

    /// SQL ignores the case of a table's name, and the cluster does not.
    async fn spelling_of(&self, name: &str) -> Result<String, Error> {
        let names = self.client.tables_within(self.timeouts).await?.into_iter().map(|it| it.name);
        Ok(match &Vec::from_iter(names.filter(|it| it.eq_ignore_ascii_case(name)))[..] {
            [only] => only.clone(),
            _ => name.to_owned(),
        })
    }
}
