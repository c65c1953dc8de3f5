//! A real S3 server process, moto, with faults to order, and the `deltalake` package to judge what
//! lies in it. Both install themselves.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write, pipe};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::error::Doing;
use crate::process::Process;
use crate::{Error, Result, python};

const SCRIPT: &str = include_str!("../s3/server.py");
const REQUIREMENTS: &str = include_str!("../s3/requirements.txt");
const KEY: &str = "AKIATESTBED";

/// It listens on loopback, and has one bucket. Dropping it kills it.
pub struct S3 {
    process: Mutex<Process>,
    pipes: Mutex<(PipeWriter, BufReader<PipeReader>)>,
    port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Mood {
    Calm,
    /// It answers three requests in ten, or all of them, with `SlowDown`.
    Throttling,
    Busy,
    /// It hangs up on every request, even on one that it has carried out.
    Gone,
    /// It ignores the conditions of reads and writes.
    Careless,
}

/// Where requests can be held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Gate {
    Read,
    Upload,
    /// The listing of a job's segments, which is the last request before its intent is logged.
    Inspection,
    /// A write to a Delta log: before it takes effect, and after that but before its answer.
    Commit,
    Answer,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Counts {
    /// Whether a request has reached the gate.
    pub is_holding: bool,
    /// Of Parquet objects.
    pub served_bytes: u64,
    /// With `SlowDown`.
    pub refused: u64,
}

impl S3 {
    pub const BUCKET: &str = "lake";

    pub fn start() -> Result<Self> {
        let mut command = Command::new(python::install("s3", REQUIREMENTS)?);
        let (stdin, requests) = pipe().doing("make a pipe")?;
        let (replies, stdout) = pipe().doing("make a pipe")?;
        command.args(["-c", SCRIPT, KEY, Self::BUCKET]).stdin(stdin).stdout(stdout);
        let (process, mut replies) = (Process::spawn(command)?, BufReader::new(replies));
        let port = read_reply(&mut replies)?;
        Ok(Self { process: Mutex::new(process), pipes: Mutex::new((requests, replies)), port })
    }

    /// The variables that point a process at this server.
    pub fn env(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.port);
        let pairs = [
            ("AWS_ENDPOINT_URL", endpoint.as_str()),
            ("AWS_ACCESS_KEY_ID", KEY),
            ("AWS_SECRET_ACCESS_KEY", "testbed-secret"),
            // As in a bare container.
            ("SSL_CERT_FILE", "/dev/null"),
            ("SSL_CERT_DIR", "/dev/null"),
        ];
        pairs.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Its objects go with it.
    pub fn kill(&self) {
        self.process.lock().expect("no panic").signal(Signal::KILL);
    }

    pub fn set_mood(&self, mood: Mood) -> Result<()> {
        self.ask(json!({ "action": "set_mood", "mood": mood }))
    }

    /// Releases the requests that were held at another gate.
    pub fn set_gate(&self, gate: Option<Gate>) -> Result<()> {
        self.ask(json!({ "action": "set_gate", "gate": gate }))
    }

    pub fn counts(&self) -> Result<Counts> {
        self.ask(json!({ "action": "counts" }))
    }

    /// Uploads a file as `key`, or all of a folder under it.
    pub fn put(&self, source: &Path, key: &str) -> Result<()> {
        self.ask(json!({ "action": "put", "source": source, "key": key }))
    }

    pub fn delete(&self, key: &str) -> Result<()> {
        self.ask(json!({ "action": "delete", "key": key }))
    }

    pub fn keys(&self, folder: &str) -> Result<Vec<String>> {
        self.ask(json!({ "action": "keys", "folder": folder }))
    }

    /// The job that wrote each version of a Delta table, or "" for another writer. Empty if
    /// `deltalake` finds no table.
    pub fn history(&self, folder: &str) -> Result<Vec<String>> {
        self.ask(json!({ "action": "history", "folder": folder }))
    }

    /// Has `deltalake` read a version, and writes what it saw as Parquet in the new folder `into`.
    pub fn read_delta(&self, folder: &str, version: usize, into: &Path) -> Result<()> {
        self.ask(
            json!({ "action": "read_delta", "folder": folder, "version": version, "into": into }),
        )
    }

    /// Has `deltalake` write the next version, with the rows of a Parquet file or folder.
    pub fn write_delta(&self, source: &Path, folder: &str) -> Result<()> {
        self.ask(json!({ "action": "write_delta", "source": source, "folder": folder }))
    }

    fn ask<Reply: DeserializeOwned>(&self, request: Value) -> Result<Reply> {
        let (requests, replies) = &mut *self.pipes.lock().expect("no panic");
        writeln!(requests, "{request}").doing("ask the S3 server")?;
        let reply: std::result::Result<Reply, String> = read_reply(replies)?;
        reply.map_err(|output| Error::Command { command: request.to_string(), output })
    }
}

fn read_reply<Reply: DeserializeOwned>(replies: &mut impl BufRead) -> Result<Reply> {
    let mut line = String::new();
    replies.read_line(&mut line).doing("hear the S3 server")?;
    serde_json::from_str(&line).doing("read the S3 server's reply")
}
