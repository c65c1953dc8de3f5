//! Checks results against DuckDB, which shares no code with the engine. The SQL is in `checker/check.py`.

use std::collections::BTreeMap;
use std::path::{self, Path, PathBuf};
use std::process::Command;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::data::{Dataset, Table};
use crate::error::Doing;
use crate::process::run_tool;
use crate::{Error, Result, Workdir, python};

const SCRIPT: &str = include_str!("../checker/check.py");
pub(crate) const REQUIREMENTS: &str = include_str!("../checker/requirements.txt");

/// Each call runs the script in a new Python process, so one checker can be used from several threads.
pub struct Checker {
    python: PathBuf,
    work_dir: PathBuf,
}

/// A join of two folders of Parquet files.
#[derive(Clone, Debug, Hash, Serialize)]
pub struct Query {
    left: PathBuf,
    right: PathBuf,
    on: Vec<String>,
    how: String,
    /// A SQL filter for the left table and one for the right.
    pub predicates: [Option<String>; 2],
    /// The result's columns. If this is empty, it has all of them.
    pub select: Vec<String>,
    /// Whether folders such as `day=2027-01-01` give the tables columns.
    pub has_partition_columns: bool,
}

/// A digest of the right answer to a query. It can be stored, and used for any number of results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expected {
    pub rows: u64,
    #[serde(flatten)]
    digest: Map<String, Value>,
}

/// The size of a query's result when DuckDB writes it in key order as zstd Parquet, and the CPU time that this takes.
/// Benchmarks compute their limit from it, so that the limit does not depend on the engine's own encoding.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reference {
    pub rows: u64,
    pub bytes: u64,
    pub cpu_seconds: f64,
}

impl Query {
    /// `how` is spelled as for `lazyjoin join --how`.
    pub fn new(left: &Path, right: &Path, on: &[&str], how: &str) -> Self {
        let on = on.iter().map(|&key| key.into()).collect();
        let (predicates, select) = Default::default();
        Self {
            left: absolute(left),
            right: absolute(right),
            on,
            how: how.into(),
            predicates,
            select,
            has_partition_columns: false,
        }
    }

    /// The arguments that give `lazyjoin join` this query's filters and columns.
    pub fn narrowing_args(&self) -> Vec<String> {
        let select = (!self.select.is_empty()).then(|| self.select.join(","));
        let values = self.predicates.iter().chain([&select]);
        let flags = ["left-where", "right-where", "select"].into_iter().zip(values);
        flags.filter_map(|(flag, value)| Some(format!("--{flag}={}", value.as_ref()?))).collect()
    }

    pub fn of(data: &Dataset, how: &str) -> Self {
        Self::new(&data.left.dir, &data.right.dir, &[&data.key], how)
    }
}

impl Checker {
    /// Installs DuckDB unless it is already there, in the repository's `.venv` or in `$LAZYJOIN_TESTBED_VENV`.
    pub fn install() -> Result<Self> {
        let python = python::install("checker", REQUIREMENTS)?;
        Ok(Self { python, work_dir: std::env::temp_dir() })
    }

    /// The same, with the `deltalake` that reads a result which is a Delta table.
    pub fn install_with_delta() -> Result<Self> {
        python::install("delta", crate::trials::DELTA_REQUIREMENTS).and_then(|_| Self::install())
    }

    /// Puts DuckDB's temporary files under `work_dir`.
    pub fn working_in(self, work_dir: &Path) -> Self {
        Self { work_dir: work_dir.into(), ..self }
    }

    /// Has DuckDB run the query, and returns the digest of its result.
    pub fn expect(&self, query: &Query) -> Result<Expected> {
        self.ask(json!({ "action": "expect", "query": query }))
    }

    /// The same for a statement over these tables, whose partition folders give them columns.
    pub fn expect_statement(&self, sql: &str, tables: &[&Table]) -> Result<Expected> {
        let folders = BTreeMap::from_iter(tables.iter().map(|it| (&it.name, absolute(&it.dir))));
        self.ask(json!({ "action": "expect_statement", "sql": sql, "folders": folders }))
    }

    /// Fails with [`Error::WrongResult`] unless the Parquet files under `result` hold exactly what is expected.
    pub fn check(&self, result: &Path, expected: &Expected) -> Result<()> {
        let problems: Vec<String> = self
            .ask(json!({ "action": "check", "result": absolute(result), "expected": expected }))?;
        if problems.is_empty() { Ok(()) } else { Err(Error::WrongResult(problems.join("; "))) }
    }

    /// The digest of the Parquet files under `result`, for when it is not known which query they answer.
    pub fn summarize(&self, result: &Path) -> Result<Expected> {
        self.ask(json!({ "action": "summarize", "result": absolute(result) }))
    }

    pub fn reference(&self, query: &Query) -> Result<Reference> {
        self.ask(json!({ "action": "reference", "query": query }))
    }

    /// Has DuckDB write the query's result into a new folder as fast as it can: in no order, with zstd at level 1.
    pub fn write_result(&self, query: &Query, folder: &Path) -> Result<()> {
        self.ask(json!({ "action": "write_result", "query": query, "folder": absolute(folder) }))
    }

    /// Runs SQL, and returns the rows of its last statement as text. Relative paths in it start at `folder`.
    pub fn run(&self, folder: &Path, sql: &str) -> Result<Vec<Vec<String>>> {
        self.ask(json!({ "action": "run", "folder": absolute(folder), "sql": sql }))
    }

    /// As [`Checker::run`] for each of `queries` in turn, in one session. One that fails has no rows.
    pub fn try_each(&self, folder: &Path, queries: &[String]) -> Result<Vec<Vec<Vec<String>>>> {
        self.ask(json!({ "action": "try_each", "folder": absolute(folder), "queries": queries }))
    }

    fn ask<Reply: DeserializeOwned>(&self, request: Value) -> Result<Reply> {
        let dir = Workdir::new_in(&self.work_dir)?;
        let mut python = Command::new(&self.python);
        python.args(["-c", SCRIPT]).current_dir(dir.path());
        serde_json::from_str(&run_tool(python, |_| Ok(request.to_string()))?)
            .doing("read the checker's reply")
    }
}

fn absolute(path: &Path) -> PathBuf {
    path::absolute(path).unwrap_or_else(|_| path.into())
}
