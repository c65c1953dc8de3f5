//! Starting a worker, and running it until it is told to stop.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_budget::Budget;
use lazyjoin_model::{Address, Incarnation, Place, Site};
use lazyjoin_protocol::session::Hello;
use lazyjoin_wire::{Cap, Listener, Security};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::data_lock::{self, Held};
use crate::disk::Disk;
use crate::dispatch::Dispatcher;
use crate::node::{Node, Notice};
use crate::session::Sessions;
use crate::transfer::Connections;
use crate::{Config, MEMORY_BYTES_MIN, ScrubConfig, WorkerError, default_scratch, serve, store};

/// How long a stopping worker waits for its scratch to be cleared. The next start does the rest.
const CLEANUP_TIME_MAX: Duration = Duration::from_secs(1);
/// A worker whose `--input` does not answer for this long starts all the same, for the other work.
const INPUT_TIME_MAX: Duration = Duration::from_secs(10);
/// When the dispatcher is this far behind, the session stops reading orders from the leader.
const SIGNALS_QUEUED_MAX: usize = 4;
const THREADS_PER_CHECK: usize = 4;
/// A check holds a MiB, which the budget does not count.
const MEMORY_BYTES_PER_CHECK: u64 = 256 << 20;

/// A worker that holds its data folder and its port, and is ready to [`run`](Worker::run).
pub struct Worker {
    node: Arc<Node>,
    hello: Hello,
    coordinators: Vec<Address>,
    security: Security,
    listener: Listener,
    scrub: ScrubConfig,
    has_default_scratch: bool,
    notices: mpsc::UnboundedReceiver<Notice>,
    _data_lock: Held,
}

impl Worker {
    /// Locks the data folder and binds the port. Nothing is served before [`Worker::run`].
    pub async fn start(config: Config, security: Security) -> Result<Worker, WorkerError> {
        if config.memory_bytes < MEMORY_BYTES_MIN {
            return Err(WorkerError::MemoryTooSmall);
        }
        if config.coordinators.is_empty() {
            return Err(WorkerError::NoCoordinators);
        }
        // No link holds a lone worker back, so its results come as fast as all its threads can make them.
        let checks = if config.is_alone { config.threads / THREADS_PER_CHECK } else { 0 };
        let checks = checks.min((config.memory_bytes / MEMORY_BYTES_PER_CHECK) as usize);
        let disk = Arc::new(Disk::new(config.data.clone()).checking_at_once(checks));
        let (notice_sender, notices) = mpsc::unbounded_channel();
        let (settings, keys) = (config.clone(), security.clone());
        let runtime = tokio::runtime::Handle::current();
        let opening = disk.file_ops.clone().run(move || {
            let (lock, free_bytes) = take_data_folder(&disk)?;
            let scratch_bytes =
                settings.scratch_bytes.unwrap_or(default_scratch::bytes_for(free_bytes));
            let budget = Budget::new(settings.memory_bytes, scratch_bytes, settings.threads);
            let connections = Connections::new(
                keys.clone(),
                settings.bandwidth_bytes_per_second.map(Cap::new),
                budget.workspaces,
            );
            let node = Node::new(
                budget,
                disk,
                settings.tenure,
                settings.input,
                connections,
                notice_sender,
                runtime,
            );
            let node = node.map_err(|cause| WorkerError::Data { path: settings.data, cause })?;
            match node.store.drop_records.revoked() {
                Ok(revoked) => keys.revoke(revoked),
                // No rows are served before a leader has named them.
                Err(error) => tracing::warn!(%error, "cannot read which keys are revoked"),
            }
            Ok::<_, WorkerError>((lock, node))
        });
        let (_data_lock, mut node) = opening.await?;
        let mount = node.mount.clone();
        timeout(INPUT_TIME_MAX, node.input_threads.calls.at("").run(move |_| mount.refresh()))
            .await
            .ok();
        (node.program, node.notice) = (config.program, config.notice);
        if config.is_alone {
            node.work_alone();
        }
        node.descriptions = crate::store::Descriptions::new(&config.build).into();
        crate::folder_pool::serve_shared_folders();
        let disk = node.disk.clone();
        let scratch = move || {
            let (file, path) = disk.create("list")?;
            std::fs::remove_file(path).map(|()| file)
        };
        node.objects.buckets =
            lazyjoin_storage::Buckets::with_scratch(&config.shared, Some(Arc::new(scratch)));

        let listen = Address(config.listen);
        let listener = Listener::bind(&listen, security.clone()).await?;
        let picked = || listen.0.ends_with(":0").then(|| listener.local_address());
        let address = config.advertise.or_else(picked).unwrap_or(listen);
        let machine = config.machine.unwrap_or_else(|| address.host().to_owned());
        let hello = Hello {
            address,
            site: Site { machine, rack: config.rack, tenure: config.tenure },
            build: config.build,
            incarnation: Incarnation::at(place_of(&listener), rand::random()),
            // `session` fills these five in for each connection.
            witnessed_position: None,
            promise: None,
            has_witnessed: false,
            coordinators: Vec::new(),
            revoked: Vec::new(),
            capacity: node.budget.capacity(),
            input_path: node.mount.path(),
        };
        tracing::debug!(budget = ?node.budget, "starting");
        let (node, coordinators) = (Arc::new(node), config.coordinators);
        let (scrub, has_default_scratch) = (config.scrub, config.scratch_bytes.is_none());
        Ok(Worker {
            node,
            hello,
            coordinators,
            security,
            listener,
            scrub,
            has_default_scratch,
            notices,
            _data_lock,
        })
    }

    /// Where others reach this worker.
    pub fn address(&self) -> Address {
        self.hello.address.clone()
    }

    pub fn metrics(&self) -> crate::Metrics {
        self.node.metrics.clone()
    }

    /// Lets a gateway run beside this worker. The worker names `endpoint` to whoever asks.
    pub fn admit_gateway(&self, endpoint: lazyjoin_protocol::data::S3Endpoint) -> crate::Guest {
        self.node.s3_endpoint.get_or_init(|| endpoint);
        crate::Guest(self.node.clone())
    }

    /// Cancel this token to drain the worker: it takes no new work, and stops when no join needs
    /// it.
    pub fn drain_token(&self) -> CancellationToken {
        self.node.drain.clone()
    }

    /// Works until it has drained, or has been retired. If `shutdown` is cancelled first, it
    /// returns promptly, whatever the disk is doing.
    pub async fn run(self, shutdown: CancellationToken) -> Result<(), WorkerError> {
        // The lock on the data folder stays in `self` until this returns.
        let Worker { node, hello, mut listener, scrub, notices, .. } = self;
        let (signal, signals) = mpsc::channel(SIGNALS_QUEUED_MAX);
        let sessions = Sessions::new(node.clone(), self.security, self.coordinators, hello, signal);
        let outcome = tokio::select! {
            () = shutdown.cancelled() => Ok(()),
            ending = sessions.run() => ending,
            () = Dispatcher::new(node.clone()).run(signals, notices) => Ok(()),
            error = data_lock::watch(&node.disk) => Err(error),
            never = serve::serve(&node, &mut listener) => never,
            never = crate::deleter::retry(&node.disk) => never,
            never = crate::objects::give_way(&node) => never,
            never = default_scratch::grow(&node), if self.has_default_scratch => never,
            never = crate::mount::watch(&node) => never,
            never = store::scrub(node.clone(), scrub) => never,
        };
        listener.close().await;
        let disk = node.disk.clone();
        let clear = move || disk.lock.hold().map(|()| disk.clear_scratch());
        timeout(CLEANUP_TIME_MAX, node.disk.file_ops.run(clear)).await.ok();
        outcome
    }
}

/// The worker must hold the listener for as long as it calls coordinators. Where the kernel does not name
/// its boot and its network, every process has a place of its own, which is safe.
fn place_of(listener: &Listener) -> Place {
    let socket = || {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let network = fs::read_link("/proc/thread-self/ns/net")?;
        io::Result::Ok(format!("{boot} {} {}", network.display(), listener.local_address()))
    };
    Place(socket().map_or_else(|_| rand::random(), |it| xxh3_64(it.as_bytes()) as u32))
}

/// Locks the data folder and clears its scratch. Returns the lock, and the bytes that are free.
fn take_data_folder(disk: &Arc<Disk>) -> Result<(Held, u64), WorkerError> {
    let unusable = |cause: io::Error| WorkerError::Data { path: disk.data.clone(), cause };
    fs::create_dir_all(&disk.data).map_err(unusable)?;
    File::open(&disk.data).map_err(unusable)?;
    let lock = Held(disk.clone());
    disk.lock.hold()?;
    store::make_private(&disk.data);
    disk.clear_scratch();
    Ok((lock, disk.free_bytes().map_err(unusable)?))
}
