//! An S3 server for tests, which can be made to fail or to hold back chosen requests. It is moto, wrapped by `s3/server.py`.
//!
//! The same process has the `deltalake` package, so tests can read and write Delta tables with an independent library.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write, pipe};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::error::Doing;
use crate::process::Process;
use crate::store_proxy::{StoreLimits, StoreProxy};
use crate::{Error, Result, python};

const SCRIPT: &str = include_str!("../s3/server.py");
const CATALOG: &str = include_str!("../s3/catalog.py");
pub(crate) const REQUIREMENTS: &str = include_str!("../s3/requirements.txt");
const KEY: &str = "AKIATESTBED";

/// The server listens on loopback and has one bucket. Dropping it kills it.
/// The methods that read or write objects are not affected by its mode or its gate.
pub struct S3 {
    process: Mutex<Process>,
    /// The server's standard input and output, which carry one line of JSON for each request and each reply.
    pipes: Mutex<(PipeWriter, BufReader<PipeReader>)>,
    port: u16,
}

/// How the server treats the engine's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerMode {
    Normal,
    /// It answers three requests in ten with `SlowDown`.
    Throttling,
    /// It answers every request with `SlowDown`.
    Overloaded,
    /// It closes the connection on every request, even on one that it has already carried out.
    Down,
    /// It ignores `If-Match` and `If-None-Match`, as some S3 look-alikes do.
    Unconditional,
    /// It refuses a write with `If-Match` before any gate. So, like HDFS and a shared folder, it can
    /// create a file on a condition but cannot replace one so.
    CreateOnly,
    /// It denies a write to a Delta log's entries that has no `If-None-Match`, as a bucket's policy can.
    Demanding,
    /// It answers every write with `If-Match` with `SlowDown`, and serves all else.
    Contended,
    /// It answers the first write of each probe with a conflict, and stores nothing.
    Conflicting,
    /// A gateway answers the next request for a catalog's table with a plain 404. The mode is then normal.
    Unrouted,
    /// The same with an `error` object of the gateway's own.
    UnroutedInJson,
    /// A gateway answers every request for an Iceberg folder's second metadata file with a plain 404.
    SecondUnrouted,
    /// It has no compressed metadata files, and says so with no error code.
    Terse,
    /// The catalog refuses every commit that overwrites rows, with status 400.
    AppendOnly,
    /// It denies every deletion.
    Undeletable,
    /// It refuses every write, even an empty one, as a bucket over its quota does.
    Full,
    /// It denies a write over an object, as Google's store does to a writer that may not delete.
    WriteOnce,
    /// It denies every request that does not name the folder `team`, as a narrow policy would.
    Scoped,
    /// A gateway answers each read of a Delta log's entry with status 200 and JSON of its own.
    Garbling,
    /// A gateway answers a commit to the catalog with status 200, and keeps it back until
    /// [`S3::deliver_withheld`].
    Withholding,
    /// It knows only the first version of ListObjects, and has two keys on a page.
    Tokenless,
    /// It has two keys on a page, and answers for any page but the first with an error under status 200.
    Breaking,
    /// A gateway cuts the first write of each object after its headers, and answers with status 502. Like
    /// SeaweedFS, the server then stores an empty object, unless the request has a checksum.
    Cutting,
    /// A gateway makes the ETags of Parquet objects in the folder `delta` weak, as one that compresses does.
    Weakening,
    /// Its listings have no ETags.
    Untagged,
}

/// A step of a job at which the server can hold requests back, so that a test can inject a fault at exactly that step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Gate {
    /// A read of a Parquet object.
    Read,
    /// The upload of one of the result's segments.
    Upload,
    /// The listing of a job's segments, which is its last request before it logs the intent to commit.
    Inspection,
    /// Every such listing. A test on a cluster needs this, since another worker is asked after five seconds.
    Inspections,
    /// A write to a Delta log, or to an Iceberg catalog or folder, before it takes effect.
    Commit,
    /// The same write, after it has taken effect but before it is answered.
    Answer,
    /// One write of an Iceberg folder's version hint, before it takes effect. Later ones pass.
    Hint,
    /// One write of a clean-up's notice, before it takes effect. Later ones pass.
    Notice,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Counts {
    /// Whether a request has reached the gate.
    pub is_holding: bool,
    /// The bytes of Parquet objects that the engine has been sent, apart from its hedges.
    pub served_bytes: u64,
    /// The most of those that one request was sent.
    pub largest_read_bytes: u64,
    /// How many requests were answered with `SlowDown`, or by a gateway.
    pub refused: u64,
    /// How many writes of a version hint were carried out, or had their condition fail.
    pub hint_writes: u64,
    /// How many notices of clean-ups have been sent, and not been named in a deletion.
    pub open_notices: u64,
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
            // The engine must also work with no root certificates, as in a minimal container.
            ("SSL_CERT_FILE", "/dev/null"),
            ("SSL_CERT_DIR", "/dev/null"),
        ];
        pairs.map(|(name, value)| (name.into(), value.into())).into()
    }

    /// Starts a proxy before this server, which gives it the limits of a real store.
    pub fn proxy(&self, limits: StoreLimits) -> Result<StoreProxy> {
        let on_loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        StoreProxy::start(on_loopback(0), on_loopback(self.port), limits)
    }

    /// Adds the Iceberg catalog `lake`, with the namespace `db`, and returns the variables that point a
    /// process at it. [`Self::history`], [`Self::read_added`] and [`Self::rewrite`] are then about its
    /// tables, and use pyiceberg. A version is a position on the main branch.
    pub fn start_catalog(&self) -> Result<[(String, String); 2]> {
        self.ask::<()>(json!({ "action": "start_catalog", "code": CATALOG }))?;
        // The server finds the key in a token as it does in a signature.
        let pairs = [
            ("URI", format!("http://127.0.0.1:{}/catalog", self.port)),
            ("TOKEN", format!("={KEY}/")),
        ];
        Ok(pairs.map(|(name, value)| (format!("PYICEBERG_CATALOG__LAKE__{name}"), value)))
    }

    /// The id of each version of an Iceberg table.
    pub fn snapshot_ids(&self, folder: &str) -> Result<Vec<String>> {
        self.ask(json!({ "action": "snapshot_ids", "folder": folder }))
    }

    /// Kills the server. Its objects were only in its memory, so they are lost.
    pub fn kill(&self) {
        self.process.lock().expect("no panic").signal(Signal::KILL);
    }

    pub fn set_mode(&self, mode: ServerMode) -> Result<()> {
        self.ask(json!({ "action": "set_mode", "mode": mode }))
    }

    /// Holds back requests at `gate` from now on, and releases those that were held at another.
    pub fn set_gate(&self, gate: Option<Gate>) -> Result<()> {
        self.ask(json!({ "action": "set_gate", "gate": gate }))
    }

    /// Hands the catalog the commits that [`ServerMode::Withholding`] has kept from it.
    pub fn deliver_withheld(&self) -> Result<()> {
        self.ask(json!({ "action": "deliver_withheld" }))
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

    /// Like [`Self::read_delta`], but reads only the files that the version added. Returns how many
    /// of the previous version's files it kept, and how many it removed.
    pub fn read_added(&self, folder: &str, version: usize, into: &Path) -> Result<(usize, usize)> {
        self.ask(
            json!({ "action": "read_added", "folder": folder, "version": version, "into": into }),
        )
    }

    /// Has `deltalake` write the next version, with the rows of a Parquet file or folder.
    pub fn write_delta(&self, source: &Path, folder: &str) -> Result<()> {
        self.ask(json!({ "action": "write_delta", "source": source, "folder": folder }))
    }

    /// Has `deltalake` write a version that leaves the table's schema alone, with some of its own
    /// rows. `mode` is `append` or `overwrite`. If there is no table, it creates one with the rows of `source`.
    pub fn rewrite(&self, source: &Path, folder: &str, mode: &str) -> Result<()> {
        self.ask(json!({ "action": "rewrite", "source": source, "folder": folder, "mode": mode }))
    }

    /// Runs Python in `folder`, with `deltalake`, `pyiceberg`, `polars` and `pyarrow` at hand.
    /// The variable `options` holds the `storage_options` for this server.
    pub fn run_python(&self, folder: &Path, code: &str) -> Result<()> {
        self.ask(json!({ "action": "run", "code": code, "folder": folder }))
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
    replies.read_line(&mut line).doing("read from the S3 server")?;
    serde_json::from_str(&line).doing("read the S3 server's reply")
}
