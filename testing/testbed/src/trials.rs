//! The trials in `trials/`, whose tables are written by pyarrow, Polars, fastparquet and DuckDB.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::error::Doing;
use crate::remote::serve_clusters;
use crate::{Result, Workdir, checker, python, s3};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/trials");
const REQUIREMENTS: &str = include_str!("../trials/requirements.txt");
const ICEBERG_REQUIREMENTS: &str = include_str!("../trials/lake/requirements.txt");
/// DuckDB's extensions are on PyPI only for an earlier release than the other trials use.
const READERS_REQUIREMENTS: &str = include_str!("../trials/served/requirements.txt");
const SPARK_VERSION: &str = "4.1.4";
const ICEBERG_JARS: [&str; 2] = [
    "org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0",
    "org.apache.iceberg:iceberg-aws-bundle:1.12.0",
];
pub(crate) const DELTA_REQUIREMENTS: &str = "deltalake==1.7.0\n";
pub(crate) const DELTA_JARS: [&str; 5] = [
    "io.delta:delta-spark_4.1_2.13:4.4.1",
    "io.delta:delta-storage:4.4.1",
    "io.delta:delta-kernel-api:4.4.1",
    "io.delta:delta-kernel-defaults:4.4.1",
    "io.delta:delta-kernel-unitycatalog:4.4.1",
];

/// Runs the trial of this name on `binary`, and says whether it passed. It prints its own findings.
pub fn run_trial(name: &str, binary: &Path, arguments: &[impl AsRef<str>]) -> Result<bool> {
    // Spark takes every core that it can get, which would starve the tests that run beside a trial.
    let mut python = Command::new("nice");
    python.arg(match name {
        "readers" => install_readers()?,
        _ => python::install("trials", REQUIREMENTS)?,
    });
    python.arg(format!("{FOLDER}/{name}.py")).arg("--binary").arg(binary);
    if ["iceberg", "delta", "refresh"].contains(&name) {
        python::install("iceberg", ICEBERG_REQUIREMENTS)?;
        python::install("delta", DELTA_REQUIREMENTS)?;
    }
    let readers_jars = [&DELTA_JARS[..], &crate::spark::S3_JARS].concat();
    let jars = match name {
        "readers" => Some(&readers_jars[..]),
        "iceberg" => Some(&ICEBERG_JARS[..]),
        "delta" => Some(&DELTA_JARS[..]),
        _ => None,
    };
    if let Some(jars) = jars {
        python.arg("--spark").arg(install_spark(SPARK_VERSION)?);
        python.arg("--jars").arg(python::install_jars(name, jars)?);
    }
    let dir = Workdir::new_in(&std::env::temp_dir())?;
    let socket = dir.path().join("clusters");
    serve_clusters(&socket)?;
    python.env("LAZYJOIN_TESTBED_SOCKET", socket);
    python.args(arguments.iter().map(AsRef::as_ref)).stdout(Stdio::piped());
    let mut trial = python.spawn().doing("run a trial")?;
    // Printed from here, its findings are shown with the failure of the test that ran it.
    let findings = BufReader::new(trial.stdout.take().expect("it is piped")).split(b'\n');
    findings.map_while(|it| it.ok()).for_each(|it| println!("{}", String::from_utf8_lossy(&it)));
    let status = trial.wait().doing("run a trial")?;
    Ok(status.success())
}

/// Installs every package that some test needs in the shared Python environment.
///
/// pyarrow imports NumPy and pandas if it finds them, and can fail on ones that are half installed.
/// So this must have ended before tests use that environment side by side.
pub fn install_shared_packages() -> Result<()> {
    let users = [
        ("checker", checker::REQUIREMENTS),
        ("s3", s3::REQUIREMENTS),
        ("trials", REQUIREMENTS),
        ("iceberg", ICEBERG_REQUIREMENTS),
        ("delta", DELTA_REQUIREMENTS),
    ];
    users.into_iter().try_for_each(|(user, it)| python::install(user, it).map(drop))
}

/// Installs the programs that read tables over S3, and returns the Python interpreter that has them.
pub fn install_readers() -> Result<PathBuf> {
    python::install_apart("readers", READERS_REQUIREMENTS)
}

/// Installs this version of Spark, and returns the Python interpreter that has it. It needs Java 17.
pub fn install_spark(version: &str) -> Result<PathBuf> {
    // Spark's ML package needs NumPy, and in 3.5 also the `distutils` that setuptools provides.
    let requirements = format!("pyspark=={version}\nnumpy==2.4.6\nsetuptools\n");
    python::install_apart(&format!("spark-{version}"), &requirements)
}
