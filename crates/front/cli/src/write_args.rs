//! The flags of `join` that say how its result goes into a table of files, and what they mean for
//! each kind of `--into`.

use std::path::{Path, PathBuf};

use clap::ValueEnum;
use lazyjoin_model::{
    DELTA_LOG_FOLDER, ICEBERG_PREFIX, OutputFormat, PartitionField, Url, WriteMode, WriteOptions,
};
use lazyjoin_storage::{find_local_delta, find_local_iceberg};

use crate::outcome::{CliError, CliResult};
use crate::units::parse_size;

#[derive(clap::Args, Clone, Default, PartialEq)]
pub struct WriteArgs {
    /// Add the result's rows to the table, or create it
    #[arg(long, conflicts_with_all = ["replace", "replace_partitions"])]
    append: bool,
    /// Replace only the partitions in which the result has rows, as Spark's dynamic overwrite does
    #[arg(long, conflicts_with = "replace")]
    replace_partitions: bool,
    /// With --replace, give the table the result's columns and only the partitioning of --partition-by
    #[arg(long, requires = "replace")]
    overwrite_schema: bool,
    /// Put the rows with each value of these columns in files of their own. Iceberg also takes day(COLUMN),
    /// hour, month, year, bucket(N, COLUMN) and truncate(N, COLUMN) [default: as the table is]
    #[arg(long, value_name = "COLUMN,...", value_parser = parse_partition_fields)]
    partition_by: Vec<PartitionFields>,
    /// What --into is to be [default: iceberg for iceberg:CATALOG.NAMESPACE.TABLE, delta for a URL, parquet for a local folder]
    #[arg(long)]
    format: Option<Format>,
    /// Merge small files into ones of about this size, however long that takes [default: 128MiB, if
    /// it is quick]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    target_file_size: Option<u64>,
    /// Write files with the columns and partitions that this JSON file states, list them, and commit
    /// nothing. It is for programs that commit files themselves
    #[arg(long, value_name = "FILE", conflicts_with_all = ["format", "partition_by", "append", "replace", "replace_partitions"])]
    layout: Option<PathBuf>,
    /// What a statement that writes to a table does to it.
    #[arg(skip)]
    pub of_statement: Option<WriteMode>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Parquet,
    Delta,
    Iceberg,
}

#[derive(Clone, PartialEq)]
struct PartitionFields(Vec<PartitionField>);

/// Where a join with no cluster puts its result.
pub enum LocalOutput {
    /// A folder of plain Parquet files, which appears by a rename.
    Folder(WriteOptions),
    Table(Url, WriteOptions),
}

impl WriteArgs {
    /// Whether some flag says what becomes of the table's rows.
    pub fn has_mode(&self) -> bool {
        self.append
            || self.replace_partitions
            || !self.partition_by.is_empty()
            || self.layout.is_some()
    }

    /// The options of a join on a cluster.
    pub fn on_cluster(&self, into: &str) -> CliResult<WriteOptions> {
        let is_of_files =
            self.format.is_some() || self.target_file_size.is_some() || self.layout.is_some();
        if !Url::is_meant_by(into) && is_of_files {
            return Err(CliError::bad_input(format!(
                "`{into}` would be one of the cluster's own tables, which take no --format, --layout \
                 or --target-file-size; give --into a URL, such as s3://BUCKET/FOLDER/"
            )));
        }
        if self.format == Some(Format::Parquet) {
            return Err(CliError::bad_input(
                "plain Parquet files cannot appear in object storage all at once; leave out --format",
            ));
        }
        if !into.starts_with(ICEBERG_PREFIX) {
            return self.options();
        } else if self.format == Some(Format::Delta) || self.layout.is_some() {
            return Err(CliError::bad_input(format!("`{into}` can only be an Iceberg table")));
        }
        Ok(WriteOptions { format: OutputFormat::Iceberg, ..self.options()? })
    }

    pub fn with_no_cluster(&self, into: &str, is_refresh: bool) -> CliResult<LocalOutput> {
        if Url::is_meant_by(into) {
            let url = Url::parse(into).map_err(lazyjoin_client::Error::from)?;
            return Ok(LocalOutput::Table(url, self.on_cluster(into)?));
        }
        let changes_part = self.append || self.replace_partitions || self.of_statement.is_some();
        if self.format.is_none() && find_local_iceberg(into).is_some() {
            let iceberg = WriteArgs { format: Some(Format::Iceberg), ..self.clone() };
            return iceberg.with_no_cluster(into, is_refresh);
        }
        let is_delta = Path::new(into).join(DELTA_LOG_FOLDER).is_dir();
        let is_table = match self.format {
            Some(format) => format != Format::Parquet,
            None => self.layout.is_some() || ((changes_part || is_refresh) && is_delta),
        };
        if is_table {
            return Ok(LocalOutput::Table(local_url(Path::new(into))?, self.options()?));
        } else if is_delta {
            return Err(CliError::bad_input(format!(
                "`{into}` exists, and is a Delta table; pass --append, or --replace with --format delta"
            )));
        } else if !Path::new(into).exists() && find_local_delta(into).is_some() {
            return Err(CliError::bad_input(format!(
                "`{into}` names a state of another table; to write to that, leave out the part from `@`"
            )));
        } else if changes_part {
            return Err(CliError::bad_input(format!(
                "`{into}` is not a Delta table, and a plain folder cannot be changed in one step; \
                 pass --format delta or --format iceberg to create a table"
            )));
        }
        Ok(LocalOutput::Folder(WriteOptions {
            format: OutputFormat::Files(None),
            ..self.options()?
        }))
    }

    fn options(&self) -> CliResult<WriteOptions> {
        let modes = [
            (self.append, WriteMode::Append),
            (self.replace_partitions, WriteMode::ReplacePartitions),
            (self.overwrite_schema, WriteMode::ReplaceSchema),
        ];
        Ok(WriteOptions {
            format: match &self.layout {
                Some(path) => {
                    let json = crate::saved_text::read(path);
                    let layout = json.and_then(|json| lazyjoin_storage::parse_layout(&json));
                    let unusable =
                        |why| CliError::bad_input(format!("--layout `{}`: {why}", path.display()));
                    OutputFormat::Files(Some(layout.map_err(unusable)?))
                }
                None if self.format == Some(Format::Iceberg) => OutputFormat::Iceberg,
                None => OutputFormat::Delta,
            },
            mode: modes
                .into_iter()
                .find_map(|(is_given, mode)| is_given.then_some(mode))
                .or(self.of_statement),
            partition_by: self.partition_by.iter().flat_map(|fields| fields.0.clone()).collect(),
            file_bytes: self.target_file_size,
        })
    }
}

/// The `file://` URL of a path that need not exist.
pub fn local_url(path: &Path) -> CliResult<Url> {
    lazyjoin_client::Error::require_local(path)?;
    let absolute = std::path::absolute(path).unwrap_or_default();
    let real = lazyjoin_storage::real_path(&absolute);
    let url = real.and_then(|real| Url::parse(Url::local(&real).ok()?.as_str()).ok());
    url.ok_or_else(|| {
        CliError::bad_input(format!("`{}` cannot be a table's folder", path.display()))
    })
}

/// Splits at the commas that are outside parentheses, and outside a name in double quotes.
fn parse_partition_fields(text: &str) -> Result<PartitionFields, String> {
    let (mut depth, mut first, mut is_quoted) = (0, None, false);
    let fields = text.split(|letter: char| {
        first = first.or(Some(letter).filter(|it| !it.is_whitespace()));
        is_quoted ^= letter == '"' && first == Some('"');
        if is_quoted {
            return false;
        }
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        let is_end = letter == ',' && depth == 0;
        first = first.filter(|_| !is_end);
        is_end
    });
    // Only the spaces beside a comma are for looks. Any others may be part of a column's name.
    let mut fields = Vec::from_iter(fields);
    for after in 1..fields.len() {
        (fields[after - 1], fields[after]) =
            (fields[after - 1].trim_end(), fields[after].trim_start());
    }
    fields.into_iter().map(str::parse).collect::<Result<_, _>>().map(PartitionFields)
}
