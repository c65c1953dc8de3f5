//! Runs the kernel's requests on a thread of their own. The kernel's executor does the same, but it
//! panics if the process has no descriptor or thread to spare.

use std::io;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use delta_kernel::{KernelError, KernelResult};
use delta_kernel_default_engine::executor::TaskExecutor;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::oneshot;

/// Longer than a log stays open.
const THREAD_IDLE_MAX: Duration = Duration::from_secs(24 * 3600);

/// Its tasks and connections have ended once it is dropped.
pub(super) struct Executor {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Executor {
    /// `resolves_names` says whether the store is reached over the network.
    pub fn start(resolves_names: bool) -> io::Result<Executor> {
        let ((started, outcome), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
        let thread = std::thread::Builder::new().spawn(move || match runtime(resolves_names) {
            Ok(runtime) => {
                started.send(Ok(runtime.handle().clone())).ok();
                runtime.block_on(stopped).ok();
            }
            Err(error) => drop(started.send(Err(error))),
        })?;
        let runtime = outcome.recv().map_err(io::Error::other)??;
        Ok(Executor { runtime, running: Some((stop, thread)) })
    }
}

fn runtime(resolves_names: bool) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.enable_all().thread_keep_alive(THREAD_IDLE_MAX).build()?;
    if resolves_names {
        // A name is resolved on a blocking thread, and Tokio panics if it cannot start its first.
        lazyjoin_rows::guarded(|| drop(runtime.spawn_blocking(|| ())))
            .ok_or_else(|| io::Error::other("cannot start a thread"))?;
    }
    Ok(runtime)
}

impl Drop for Executor {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

impl TaskExecutor for Executor {
    type Guard<'a> = EnterGuard<'a>;

    fn block_on<T: Future<Output: Send + 'static> + Send + 'static>(&self, task: T) -> T::Output {
        let (done, output) = mpsc::channel();
        self.spawn(task.map(move |it| drop(done.send(it))));
        output.recv().expect("the runtime lasts as long as the executor")
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, task: F) {
        self.runtime.spawn(task);
    }

    fn spawn_blocking<T, R>(&self, task: T) -> BoxFuture<'_, KernelResult<R>>
    where
        T: FnOnce() -> R + Send + 'static,
        R: Send + 'static,
    {
        self.runtime.spawn_blocking(task).map_err(KernelError::join_failure).boxed()
    }

    fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }
}
