//! What a month refreshes, as lazyjoin is asked for it and as DuckDB is.

use anyhow::Result;
use lazyjoin_testbed::data::{Dataset, Table};
use lazyjoin_testbed::{Checker, Expected, Query};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Statement {
    /// Every scan with its parcel, from `lazyjoin join`.
    Join,
    /// Every scan with its parcel and its depot, which is looked up.
    Lookup,
    /// Every parcel with its latest scan.
    Latest,
    /// The scans' totals for each day and each service.
    Totals,
}

const LOOKUP: &str =
    "SELECT * FROM scans JOIN parcels USING (parcel_id) LEFT JOIN depots USING (depot)";
const LATEST: &str = "
    SELECT p.*, s.scanned_at, s.depot, s.status FROM parcels p
    LEFT JOIN (SELECT *, row_number() OVER (PARTITION BY parcel_id ORDER BY scanned_at DESC, scan_id DESC) AS rn FROM scans) s
      ON s.parcel_id = p.parcel_id AND s.rn = 1";
const TOTALS: &str = "
    SELECT s.day, p.service, count(*) AS scans, sum(s.measured_kg) AS kg, max(s.scanned_at) AS last_scan
    FROM scans s JOIN parcels p ON s.parcel_id = p.parcel_id GROUP BY s.day, p.service";

/// A statement, with the tables that it reads as they are on one night.
pub struct Input<'a> {
    pub statement: Statement,
    pub how: &'a str,
    pub data: Dataset,
    pub depots: Option<Table>,
}

impl Input<'_> {
    pub fn tables(&self) -> Vec<&Table> {
        self.data.tables().into_iter().chain(&self.depots).collect()
    }

    /// The start of lazyjoin's command line. `url` says where a table lies, unless it is on the cluster.
    pub fn arguments(&self, url: impl Fn(&str) -> Option<String>) -> Vec<String> {
        let Some(sql) = self.sql() else {
            let [left, right] =
                self.data.tables().map(|it| url(&it.name).unwrap_or(it.name.clone()));
            let words = ["join", &left, &right, "--on", &self.data.key, "--how", self.how];
            return words.map(String::from).into();
        };
        let binding = |table: &Table| Some(format!("--table={}={}", table.name, url(&table.name)?));
        let bindings = self.tables().into_iter().filter_map(binding);
        ["sql".into(), sql.into()].into_iter().chain(bindings).collect()
    }

    pub fn expected(&self, checker: &Checker) -> Result<Expected> {
        let mut join = Query::of(&self.data, self.how);
        join.has_partition_columns = true;
        Ok(match self.sql() {
            Some(sql) => checker.expect_statement(sql, &self.tables())?,
            None => checker.expect(&join)?,
        })
    }

    fn sql(&self) -> Option<&'static str> {
        match self.statement {
            Statement::Join => None,
            Statement::Lookup => Some(LOOKUP),
            Statement::Latest => Some(LATEST),
            Statement::Totals => Some(TOTALS),
        }
    }
}
