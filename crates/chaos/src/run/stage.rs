//! One cluster with its history. Every client command goes through here, so none is left out of the record.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use lazyjoin_testbed::network::{Links, Network};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node, Predecessor};

use super::disk::{Disk, Flip, contents_under, contents_unflipped};
use super::lookout::{LOG_FILTER, Lookout};
use super::scale::{FIRST_NARROW, FIRST_RESEATING, Scale};
use super::stock::{Pair, Stock};
use super::stream;
use crate::history::{Call, End, Entry, Folder, Request, Source, Span};

const SPARE_WORKERS: usize = 2;
/// Longer than the checker allows any call.
const CALL_TIME_MAX: Duration = Duration::from_secs(150);
const SAID_LINES: usize = 6;

pub struct Stage<'a> {
    /// They run on, with their old disks, through all later faults.
    pub predecessors: Mutex<Vec<Predecessor>>,
    pub cluster: Cluster,
    pub stock: &'a Stock,
    pub scale: Scale,
    /// Whether its joins have predicates and selections.
    pub narrows: bool,
    /// Whether it is founded under a fault, has litter among its input, and is also read by streams.
    pub is_varied: bool,
    lookout: Mutex<Lookout>,
    /// Those of this round.
    flips: Mutex<BTreeMap<Node, Vec<Flip>>>,
    roster: Mutex<Roster>,
    history: Mutex<(File, Vec<Entry>)>,
    began: (Instant, u64),
    names_given: AtomicUsize,
}

#[derive(Clone)]
pub struct Roster {
    /// The first [`Scale::input_holders`] have the attached files.
    pub workers: Vec<usize>,
    pub spares: VecDeque<usize>,
    /// As of the last `status` between rounds.
    pub leader: usize,
}

/// What the run does to a call, besides making it.
#[derive(Clone, Copy, PartialEq)]
pub enum Twist {
    None,
    KillAfter(Duration),
    CountCopies,
}

impl<'a> Stage<'a> {
    /// Its number says what kind of cluster it is.
    pub fn start(
        number: usize,
        engine: &Path,
        stock: &'a Stock,
        work_dir: &Path,
        out: &Path,
    ) -> Result<Self> {
        let (scale, memory_bytes) = (Scale::of(number), 16 << 20 << (number % 2));
        let workers = scale.workers();
        let mut env = vec![("LD_PRELOAD".into(), stock.shim.display().to_string())];
        if scale != Scale::Small {
            let more = std::env::var("LAZYJOIN_LOG").map(|more| format!(",{more}"));
            env.push(("LAZYJOIN_LOG".into(), LOG_FILTER.to_owned() + &more.unwrap_or_default()));
        }
        let scratch = scale.scratch_bytes().map(|bytes| format!("--scratch={}MiB", bytes >> 20));
        let cluster = Cluster::prepare(ClusterSpec {
            spare_workers: SPARE_WORKERS + 1,
            memory_bytes,
            env,
            worker_args: scratch.into_iter().collect(),
            links: Some(Links::new(scale.link_rate(), 1500)),
            work_dir: work_dir.canonicalize()?,
            log_dir: Some(out.join("logs")),
            timeout: CALL_TIME_MAX,
            ..ClusterSpec::new(engine, workers)
        })?;
        let roster = Roster {
            workers: (0..workers).collect(),
            spares: (workers..workers + SPARE_WORKERS).collect(),
            leader: 0,
        };
        let stage = Self {
            predecessors: Mutex::default(),
            cluster,
            stock,
            scale,
            narrows: number >= FIRST_NARROW,
            is_varied: (FIRST_RESEATING..FIRST_NARROW).contains(&number),
            lookout: Mutex::default(),
            flips: Mutex::default(),
            roster: Mutex::new(roster),
            history: Mutex::new((File::create(out.join("history.jsonl"))?, Vec::new())),
            began: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64),
            names_given: 0.into(),
        };
        let cluster = &stage.cluster;
        cluster
            .workers()
            .chain(cluster.coordinators())
            .try_for_each(|node| stage.disk(node).install())?;
        stage.scatter_input()?;
        stage.nodes().into_iter().try_for_each(|node| cluster.start_node(node))?;
        *stage.lookout() = Lookout::follow(cluster)?;
        cluster.run(&["keygen", &stage.other_keys()])?.succeeded()?;
        fs::create_dir(stage.reader_keys())?;
        for file in ["ca.crt", "reader.crt", "reader.key"] {
            fs::copy(cluster.keys_dir().join(file), Path::new(&stage.reader_keys()).join(file))?;
        }
        Ok(stage)
    }

    /// The tables that this cluster has.
    pub fn pairs(&self) -> impl Iterator<Item = &'a Pair> {
        let small = self.stock.pairs.iter().filter(|_| self.scale.has_large_tables());
        small.chain(self.stock.joined_at(self.scale))
    }

    /// A worker's host on which no worker of this cluster ever runs.
    pub fn stranger(&self) -> Node {
        Node::Worker(self.scale.workers() + SPARE_WORKERS)
    }

    pub fn lookout(&self) -> MutexGuard<'_, Lookout> {
        self.lookout.lock().expect("no panic")
    }

    pub fn flips(&self) -> MutexGuard<'_, BTreeMap<Node, Vec<Flip>>> {
        self.flips.lock().expect("no panic")
    }

    /// A copy that the run itself has spoiled was there, and so counts.
    fn contents(&self, worker: Node) -> HashSet<u64> {
        let mut contents = contents_under(&self.cluster.data_dir(worker));
        contents
            .extend(self.flips().get(&worker).into_iter().flat_map(|it| contents_unflipped(it)));
        contents
    }

    pub fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().expect("no panic")
    }

    /// The nodes that run when there is no fault.
    pub fn nodes(&self) -> Vec<Node> {
        self.roster()
            .workers
            .iter()
            .copied()
            .map(Node::Worker)
            .chain(self.cluster.coordinators())
            .collect()
    }

    pub fn network(&self) -> &Network {
        self.cluster.network().expect("the links are shaped")
    }

    pub fn disk(&self, node: Node) -> Disk {
        Disk::around(&self.cluster.data_dir(node))
    }

    pub fn other_keys(&self) -> String {
        self.cluster.dir().join("other-keys").display().to_string()
    }

    fn reader_keys(&self) -> String {
        self.cluster.dir().join("reader-keys").display().to_string()
    }

    pub fn new_name(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.names_given.fetch_add(1, Ordering::Relaxed))
    }

    pub fn now_ms(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_millis() as u64
    }

    pub fn since(&self, start_ms: u64) -> Span {
        Span { start_ms, end_ms: self.now_ms() }
    }

    pub fn record(&self, entry: Entry) {
        let (file, entries) = &mut *self.history.lock().expect("no panic");
        let line = serde_json::to_string(&entry).expect("plain data") + "\n";
        file.write_all(line.as_bytes()).expect("room for the history");
        entries.push(entry);
    }

    pub fn history(&self) -> Vec<Entry> {
        self.history.lock().expect("no panic").1.clone()
    }

    /// Records it if the node has ended by itself. A kill would destroy the evidence, so this comes before each.
    pub fn notice_crash(&self, node: Node) {
        if self.cluster.process_id(node).is_some() && !self.cluster.is_running(node) {
            let log = tail(&self.cluster.log(node));
            self.record(Entry::Crash { node: node.to_string(), at_ms: self.now_ms(), log });
            self.cluster.kill(node);
        }
    }

    pub fn kill(&self, node: Node) {
        self.notice_crash(node);
        self.cluster.kill(node);
    }

    pub fn call(&self, request: Request) -> Result<Call> {
        self.call_with(request, Twist::None)
    }

    pub fn call_with(&self, request: Request, twist: Twist) -> Result<Call> {
        let export = self.cluster.dir().join(self.new_name("export-"));
        let is_stream = matches!(request, Request::Export { streamed: true, .. });
        let keys = format!("--keys={}", self.reader_keys());
        let last = match &request {
            _ if is_stream => Some(keys.as_str()),
            Request::Export { .. } => export.to_str(),
            Request::Make(make) if let Source::Load { dir } = &make.source => dir.to_str(),
            _ => None,
        };
        let (line, format) = (request.line(), if is_stream { "--events" } else { "--json" });
        let args: Vec<&str> = line.split(' ').chain(last).chain([format]).collect();
        let (time_max, end_at_time_max) = match twist {
            Twist::KillAfter(time) => (time, End::Killed),
            _ => (CALL_TIME_MAX, End::Hung),
        };

        // Reading may make the cluster notice a missing copy and mend it, so the disks are searched first.
        let searched = self.cluster.workers().filter(|_| twist == Twist::CountCopies);
        let disks: Vec<_> = searched.map(|worker| self.contents(worker)).collect();

        let (start_ms, began) = (self.now_ms(), Instant::now());
        let mut client = self.cluster.spawn(&args)?;
        while !client.has_ended() && began.elapsed() < time_max {
            thread::sleep(Duration::from_millis(5));
        }
        let (said, stdout) = (tail(&client.stderr()), client.stdout_path());
        let (end, answer) = if client.has_ended() {
            let mut outcome = client.wait()?;
            if is_stream {
                outcome.stdout = outcome.stderr.clone();
            }
            (outcome.code.map_or(End::Crashed, End::Exit), outcome.json().unwrap_or_default())
        } else {
            drop(client);
            (end_at_time_max, serde_json::Value::Null)
        };
        let span = self.since(start_ms);

        if is_stream {
            // One that was killed cannot break its stream, as the documents say.
            if matches!(end, End::Exit(_)) {
                stream::save(&stdout, &export)?;
            }
            fs::remove_file(stdout)?;
        }
        let folder = export.exists().then(|| Folder {
            copies_min: copies_min(&export, &disks),
            digest: self.stock.of_folder(&export).map_err(|error| error.to_string()),
        });
        let _ = fs::remove_dir_all(&export);
        let call = Call { span, request, end, answer, said, folder };
        self.record(Entry::Call(call.clone()));
        Ok(call)
    }
}

/// A file that is on no disk was made by the client, or came from a job that committed meanwhile.
fn copies_min(export: &Path, disks: &[HashSet<u64>]) -> Option<usize> {
    let copies = |content| disks.iter().filter(|disk| disk.contains(&content)).count();
    contents_under(export).into_iter().map(copies).filter(|&copies| copies > 0).min()
}

fn tail(text: &str) -> String {
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(SAID_LINES)..].join("\n")
}
