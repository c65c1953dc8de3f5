//! Starting a worker, and running it until it is told to stop.

use std::fs::{self, File, TryLockError};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, Site};
use lazyjoin_protocol::session::Hello;
use lazyjoin_wire::{Cap, Listener, Security};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::budget::Budget;
use crate::disk::Disk;
use crate::dispatch::Dispatcher;
use crate::node::{Node, Notice};
use crate::session::Sessions;
use crate::transfer::Connections;
use crate::{Config, MEMORY_BYTES_MIN, WorkerError, serve, store};

/// How long a stopping worker waits for its scratch to be cleared. The next start does the rest.
const TIDYING_MAX: Duration = Duration::from_secs(1);
const SIGNALS_QUEUED_MAX: usize = 4;

pub struct Worker {
    node: Arc<Node>,
    hello: Hello,
    coordinators: Vec<Address>,
    security: Security,
    listener: Listener,
    notices: mpsc::UnboundedReceiver<Notice>,
    _data_lock: File,
}

impl Worker {
    /// Takes the data folder and the port. Nothing is served before [`Worker::run`].
    pub async fn start(config: Config, security: Security) -> Result<Worker, WorkerError> {
        if config.memory_bytes < MEMORY_BYTES_MIN {
            return Err(WorkerError::MemoryTooSmall);
        }
        if config.coordinators.is_empty() {
            return Err(WorkerError::NoCoordinators);
        }
        let disk = Arc::new(Disk::new(config.data.clone()));
        let (reporter, notices) = mpsc::unbounded_channel();
        let (settings, keys) = (config.clone(), security.clone());
        let runtime = tokio::runtime::Handle::current();
        let opening = disk.chores.clone().run(move || {
            let (lock, free_bytes) = take_data_folder(&disk)?;
            let scratch_bytes = settings.scratch_bytes.unwrap_or(free_bytes / 4 * 3);
            let budget = Budget::new(settings.memory_bytes, scratch_bytes, settings.threads);
            let connections =
                Connections::new(keys, settings.bandwidth_bytes_per_second.map(Cap::new));
            Ok::<_, WorkerError>((
                lock,
                Node::new(budget, disk, settings.input, connections, reporter, runtime),
            ))
        });
        let (_data_lock, node) = opening.await?;

        let listen = Address(config.listen);
        let listener = Listener::bind(&listen, security.clone()).await?;
        let picked = || listen.0.ends_with(":0").then(|| listener.local_address());
        let address = config.advertise.or_else(picked).unwrap_or(listen);
        let machine = config.machine.unwrap_or_else(|| address.host().to_owned());
        let hello = Hello {
            address,
            site: Site { machine, rack: config.rack },
            incarnation: Incarnation(rand::random()),
            mark: None,
            capacity: node.budget.capacity(),
        };
        tracing::debug!(budget = ?node.budget, "starting");
        let (node, coordinators) = (Arc::new(node), config.coordinators);
        Ok(Worker { node, hello, coordinators, security, listener, notices, _data_lock })
    }

    /// Where others reach this worker.
    pub fn address(&self) -> Address {
        self.hello.address.clone()
    }

    pub fn pulse(&self) -> crate::Pulse {
        self.node.pulse.clone()
    }

    /// Once this is cancelled, the worker takes no new work, and stops when no join needs it.
    pub fn drain(&self) -> CancellationToken {
        self.node.drain.clone()
    }

    /// Works until it has drained, or has been retired. If `shutdown` is cancelled first, it returns
    /// promptly, whatever the disk is doing.
    pub async fn run(self, shutdown: CancellationToken) -> Result<(), WorkerError> {
        let Worker { node, hello, coordinators, security, mut listener, notices, _data_lock } =
            self;
        let (signal, signals) = mpsc::channel(SIGNALS_QUEUED_MAX);
        let sessions = Sessions::new(node.clone(), security, coordinators, hello, signal);
        let outcome = tokio::select! {
            () = shutdown.cancelled() => Ok(()),
            ending = sessions.run() => ending,
            () = Dispatcher::new(node.clone()).run(signals, notices) => Ok(()),
            never = serve::serve(&node, &mut listener) => never,
            never = crate::litter::sweep(&node.disk) => never,
            never = store::scrub(node.clone()) => never,
        };
        listener.close().await;
        let scratch = node.disk.scratch_folder();
        timeout(TIDYING_MAX, node.disk.chores.run(|| fs::remove_dir_all(scratch))).await.ok();
        outcome
    }
}

/// Locks the data folder and clears its scratch. Returns the lock, and the bytes that are free.
fn take_data_folder(disk: &Disk) -> Result<(File, u64), WorkerError> {
    let path = || disk.data.clone();
    let unusable = |cause: io::Error| WorkerError::Data { path: path(), cause };
    fs::create_dir_all(&disk.data).map_err(unusable)?;
    // The folder itself is locked, which takes no space and outlasts a wipe of its contents.
    let lock = File::open(&disk.data).map_err(unusable)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => WorkerError::DataInUse { path: path() },
        TryLockError::Error(cause) => unusable(cause),
    })?;
    fs::remove_dir_all(disk.scratch_folder()).ok();
    let space = rustix::fs::fstatvfs(&lock).map_err(|cause| unusable(cause.into()))?;
    Ok((lock, space.f_bavail.saturating_mul(space.f_frsize)))
}
