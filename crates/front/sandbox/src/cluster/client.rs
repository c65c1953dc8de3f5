//! Client commands, run against the cluster as an operator would. What they print is kept with the logs.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::Cluster;
use crate::data::Dataset;
use crate::error::Doing;
use crate::process::Process;
use crate::{Error, Result};

/// A command that may still be running. Dropping it kills it.
pub struct Client {
    process: Process,
    command: String,
    stdout: PathBuf,
    stderr: PathBuf,
    began: Instant,
    timeout: Duration,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub command: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
    /// From just before it started until `wait` saw it end.
    pub elapsed: Duration,
}

impl Cluster {
    /// Runs `lazyjoin ARGS` to its end. An exit code other than zero is an outcome, not an error.
    pub fn run(&self, args: &[&str]) -> Result<Outcome> {
        self.spawn(args)?.wait()
    }

    pub fn spawn(&self, args: &[&str]) -> Result<Client> {
        let name = format!("client-{:04}-{}", self.next_client(), args.first().unwrap_or(&"none"));
        let [stdout, stderr] =
            ["out", "err"].map(|stream| self.log_dir().join(format!("{name}.{stream}")));
        let mut command = self.lazyjoin(self.client_host());
        command.args(args);
        command
            .stdout(File::create(&stdout).doing("create a log")?)
            .stderr(File::create(&stderr).doing("create a log")?);
        let began = Instant::now();
        let process = Process::spawn(command)?;
        let command = format!("lazyjoin {}", args.join(" "));
        Ok(Client { process, command, stdout, stderr, began, timeout: self.spec.timeout })
    }

    /// Starts `lazyjoin join --json` on the two tables of `data`, which must be attached or loaded under their names.
    pub fn spawn_join(&self, data: &Dataset, into: &str, more_args: &[&str]) -> Result<Client> {
        let args = [
            "join",
            &data.left.name,
            &data.right.name,
            "--on",
            &data.key,
            "--into",
            into,
            "--json",
        ];
        self.spawn(&[&args, more_args].concat())
    }

    /// Exports a table to a new directory that is deleted with the cluster.
    pub fn export(&self, table: &str) -> Result<PathBuf> {
        let dir = self.dir().join(format!("export-{}", self.next_client()));
        self.run(&["export", table, &dir.to_string_lossy()])?.succeeded()?;
        Ok(dir)
    }

    fn next_client(&self) -> usize {
        self.clients_started.fetch_add(1, Ordering::Relaxed)
    }
}

impl Client {
    pub fn has_ended(&mut self) -> bool {
        self.process.ended().is_some()
    }

    /// The file that its standard output goes to.
    pub fn stdout_path(&self) -> PathBuf {
        self.stdout.clone()
    }

    /// The progress that it has printed so far.
    pub fn stderr(&self) -> String {
        read(&self.stderr)
    }

    pub fn wait(mut self) -> Result<Outcome> {
        loop {
            let elapsed = self.began.elapsed();
            if let Some(status) = self.process.ended() {
                let (stdout, stderr) = (read(&self.stdout), self.stderr());
                return Ok(Outcome {
                    command: self.command,
                    code: status.code(),
                    stdout,
                    stderr,
                    elapsed,
                });
            }
            if elapsed > self.timeout {
                let what =
                    format!("`{}`, which last said `{}`,", self.command, last_line(&self.stderr()));
                return Err(Error::TimedOut { what, after: self.timeout });
            }
            thread::sleep(Duration::from_millis(2));
        }
    }
}

impl Outcome {
    /// Turns any exit code but zero into an error.
    pub fn succeeded(self) -> Result<Self> {
        let Self { command, code, stderr, .. } = &self;
        let end = match code {
            Some(0) => return Ok(self),
            Some(code) => format!("exit code {code}"),
            None => "killed".into(),
        };
        Err(Error::Command {
            command: command.clone(),
            output: format!("{end}\n{}", stderr.trim_end()),
        })
    }

    pub fn last_line(&self) -> &str {
        last_line(&self.stdout)
    }

    /// The last line of standard output, if it is JSON.
    pub fn json(&self) -> Option<Value> {
        serde_json::from_str(self.last_line()).ok()
    }
}

fn last_line(text: &str) -> &str {
    text.lines().next_back().unwrap_or_default()
}

fn read(path: &PathBuf) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}
