//! `lazyjoin head` and `lazyjoin cat`: a table's rows, for people and for programs.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::time::Duration;

use arrow_array::{Array, RecordBatch};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{ArrowError, Schema};
use lazyjoin_client::{Client, Excerpt, Preference, TableReader};
use lazyjoin_model::Address;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::arrow_stream::ArrowStream;
use crate::catalog::segment;
use crate::cluster::parse_address;
use crate::console;
use crate::outcome::{CliError, CliResult, Report};
use crate::s3::parse_lease;
use crate::units::{count, parse_duration};

const DEFAULT_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const HEAD_ROWS_MAX: u64 = 100_000;
const CELL_CHARACTERS_MAX: usize = 40;

#[derive(clap::Args)]
pub struct HeadArgs {
    /// How many rows to show
    #[arg(short = 'n', long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u64).range(..=HEAD_ROWS_MAX))]
    rows: u64,
    #[command(flatten)]
    pub read: ReadArgs,
}

#[derive(clap::Args)]
pub struct CatArgs {
    /// Stop after this many rows
    #[arg(short = 'n', long, value_name = "N")]
    rows: Option<u64>,
    /// Give each column the type that `plan-read` states for it
    #[arg(long, hide = true)]
    spark_types: bool,
    #[command(flatten)]
    pub read: ReadArgs,
}

#[derive(clap::Args)]
pub struct ReadArgs {
    /// The table to read
    table: String,
    /// A column to read; repeat it for more [default: all]
    #[arg(long = "column", short = 'c', value_name = "NAME")]
    columns: Vec<String>,
    /// Read only the rows for which this SQL expression is true, such as "day = '2027-01-05'"
    #[arg(long = "where", value_name = "PREDICATE", allow_hyphen_values = true)]
    filter: Option<String>,
    /// Fail unless the table still has this version, from `lazyjoin tables --json`. With
    /// --segments, take `exact_version` from `lazyjoin segments --json`
    #[arg(long, value_name = "VERSION")]
    if_version: Option<String>,
    /// Keep this version readable if the table is replaced, during the read and for this long
    /// after it. It takes a client's key
    #[arg(long, value_name = "TIME", value_parser = parse_lease)]
    lease: Option<Duration>,
    /// Read only these files, numbered as in `lazyjoin segments`, such as 0,5,7-9. Their rows
    /// always come in the same order [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = parse_range)]
    segments: Vec<RangeInclusive<usize>>,
    /// Read from this worker whenever it has a copy, such as the one on this machine
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    prefer: Option<Address>,
    /// Leave that worker for a holder that proves much faster
    #[arg(long, hide = true, requires = "prefer")]
    unless_slower: bool,
    #[command(flatten)]
    pub stall_timeout: ReadStallTimeout,
}

#[derive(clap::Args)]
pub struct ReadStallTimeout {
    /// How long to keep trying when no copy of some file can be read [default: 30s, or 14s if no
    /// coordinator ever answers]
    #[arg(long = "stall-timeout", value_name = "TIME", value_parser = parse_duration)]
    pub given: Option<Duration>,
}

impl ReadStallTimeout {
    pub fn time(&self) -> Duration {
        self.given.unwrap_or(DEFAULT_STALL_TIMEOUT)
    }
}

impl ReadArgs {
    async fn open<'a>(
        &'a self,
        client: &'a Client,
        rows_max: Option<u64>,
    ) -> CliResult<TableReader<'a>> {
        let excerpt = Excerpt {
            columns: self.columns.clone(),
            filter: self.filter.clone(),
            rows_max,
            version: self.if_version.clone(),
            lease: self.lease,
            segments: self.segments.clone(),
            preferred_holder: (self.prefer.clone())
                .map(|holder| Preference { holder, yields: self.unless_slower }),
        };
        Ok(client.open(&self.table, &excerpt, self.stall_timeout.time()).await?)
    }
}

fn parse_range(text: &str) -> Result<RangeInclusive<usize>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("write a number or a rising range, such as 5 or 7-9"),
    }
}

pub async fn head(client: &Client, args: &HeadArgs) -> CliResult {
    let reader = args.read.open(client, Some(args.rows)).await?;
    let (sender, mut batches) = mpsc::channel(1);
    let collect_rows = async {
        let mut rows = Vec::new();
        while let Some(batch) = batches.recv().await {
            rows.extend(cells(&batch, "leave it out with --column, or use `lazyjoin cat`")?);
        }
        Ok::<_, CliError>(rows)
    };
    let ((), rows) = tokio::try_join!(async { Ok(reader.read(sender).await?) }, collect_rows)?;

    let text = grid(&reader.schema(), &rows, shorten);
    let text = format!("{text}({} of {})", rows.len(), count(reader.table_rows(), "row"));
    let json = json!({
        "table": args.read.table,
        "table_rows": reader.table_rows(),
        "columns": columns(&reader.schema()),
        "head": rows,
    });
    Ok(Report { text, json })
}

/// The rows under their columns' names and types, with each cell as `shown` makes it.
pub fn grid(schema: &Schema, rows: &[Vec<Option<String>>], shown: fn(&str) -> String) -> String {
    let fields = schema.fields();
    let names = fields.iter().map(|field| shown(field.name())).collect();
    let types = fields.iter().map(|field| shorten(&field.data_type().to_string())).collect();
    let cell = |value: &Option<String>| value.as_deref().map_or("null".into(), shown);
    let mut grid = vec![names, types];
    grid.extend(rows.iter().map(|row| row.iter().map(cell).collect()));
    console::grid(&grid, |column| !fields[column].data_type().is_numeric())
}

pub fn columns(schema: &Schema) -> Value {
    let fields = schema.fields().iter();
    fields
        .map(|field| json!({ "name": field.name(), "type": field.data_type().to_string() }))
        .collect()
}

/// Formats each value as text, which unlike a JSON number is exact for every type.
pub fn cells(batch: &RecordBatch, advice: &str) -> Result<Vec<Vec<Option<String>>>, CliError> {
    let mut rows = vec![Vec::new(); batch.num_rows()];
    for (field, column) in batch.schema().fields().iter().zip(batch.columns()) {
        let texts = texts(column).map_err(|error| {
            CliError::bad_input(format!(
                "column `{}` has a value that cannot be shown as text ({error}); {advice}",
                field.name()
            ))
        })?;
        rows.iter_mut().zip(texts).for_each(|(row, text)| row.push(text));
    }
    Ok(rows)
}

/// Fails on a time beyond the formatter's range, for which that would write a message as the value.
fn texts(column: &dyn Array) -> Result<Vec<Option<String>>, ArrowError> {
    let options = FormatOptions::new().with_null("null").with_display_error(false);
    let (formatter, nulls) = (ArrayFormatter::try_new(column, &options)?, column.logical_nulls());
    let has_durations = column.data_type().to_string().contains("Duration(");
    let text = |index| match formatter.value(index).try_to_string()? {
        text if has_durations && text.contains("<invalid>") => {
            Err(ArrowError::CastError("the duration is too long".into()))
        }
        text => Ok(text),
    };
    let is_valid = |index| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index));
    (0..column.len()).map(|index| is_valid(index).then(|| text(index)).transpose()).collect()
}

/// Replaces control characters, so that data cannot drive the terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "·")
}

/// Also truncates the cell.
fn shorten(text: &str) -> String {
    let mut characters = text.chars();
    let mut cell: String = characters.by_ref().take(CELL_CHARACTERS_MAX).collect();
    cell.extend(characters.next().map(|_| '…'));
    printable(&cell)
}

pub async fn cat(client: &Client, args: &CatArgs) -> CliResult {
    if io::stdout().is_terminal() {
        return Err(CliError::bad_input(
            "this writes Arrow, which is not text; send it to a pipe or a file, or use `lazyjoin head`",
        ));
    }
    let reader = args.read.open(client, args.rows).await?;
    let types = args.spark_types.then(|| reader.spark_types()).transpose();
    let types = types.map_err(CliError::bad_input)?;
    let schema = types.as_ref().map_or(reader.schema(), |it| it.arrow.clone());
    let (sender, mut batches) = mpsc::channel(1);
    let writing = spawn_blocking(move || {
        let mut unfit = None;
        let batches = std::iter::from_fn(|| match (batches.blocking_recv()?, &types) {
            (batch, Some(types)) => types.cast(&batch).map_err(|it| unfit = Some(it)).ok(),
            (batch, None) => Some(batch),
        });
        (write_stream(&schema, batches), unfit)
    });
    let read = reader.read(sender).await;
    let ((written, unfit), rows) = (writing.await.expect("a panic aborts"), reader.rows());
    let read = unfit.map_or(read.map_err(CliError::from), |it| Err(CliError::bad_input(it)));
    // The stream gets its end marker only if it has every row.
    let written =
        written.and_then(|(stream, count)| Ok(stream.end(read.is_ok() && count == rows)?));
    read?;
    written.map_err(unwritten)?;
    let json = json!({
        "table": args.read.table,
        "state": "read",
        "version": reader.version().to_string(),
        "exact_version": reader.exact_version(),
        "rows": rows,
        "holders_asked": reader.holders_asked(),
        "transferred_bytes": reader.transferred_bytes(),
        "table_rows": reader.table_rows(),
    });
    Ok(Report { text: String::new(), json })
}

/// Tells Spark's driver what its tasks are to `cat`.
pub async fn plan(client: &Client, args: &ReadArgs) -> CliResult {
    let reader = args.open(client, None).await?;
    let segments = reader.segments().map(|(index, file, holders)| segment(index, file, &holders));
    let json = json!({
        "exact_version": reader.exact_version(),
        "schema": reader.spark_types().map_err(CliError::bad_input)?.json,
        "segments": Value::from_iter(segments),
    });
    Ok(Report { text: String::new(), json })
}

pub fn unwritten(error: ArrowError) -> CliError {
    CliError::failed(format!("cannot write the stream: {error}"))
}

/// Writes the batches to stdout. Returns the stream, which has yet to be ended, and its number of rows.
pub fn write_stream(
    schema: &Schema,
    batches: impl IntoIterator<Item = RecordBatch>,
) -> Result<(ArrowStream<File>, u64), ArrowError> {
    // `io::stdout()` is line-buffered, and would search every batch for newlines.
    let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (mut stream, mut rows_written) = (ArrowStream::begin(out, schema)?, 0);
    for batch in batches {
        stream.write(&batch)?;
        rows_written += batch.num_rows() as u64;
    }
    Ok((stream, rows_written))
}
