//! A Tokio runtime with one thread, for tasks that must not queue behind others, or that others
//! must not queue behind.
//!
//! When a thousand workers turn to a new leader, their handshakes and first reports are seconds of
//! work. If Raft's heartbeats waited behind those, that leader would be deposed, and so would the
//! next.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// Its tasks end when it is dropped.
pub(crate) struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    pub fn new(name: &str) -> io::Result<DedicatedRuntime> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name(name).enable_all().build()?;
        runtime.spawn(lazyjoin_wire::keep_a_blocking_thread());
        Ok(DedicatedRuntime(Some(runtime)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only dropping takes the runtime").handle()
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match AbortOnDropHandle::new(self.handle().spawn(work)).await {
            Ok(outcome) => outcome,
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }
    }
}

/// Returns once the runtime has left a task unstarted for so many `step`s. They are counted one by
/// one, so that a pause of the whole process counts as only one.
pub(crate) async fn until_stuck(runtime: &Handle, step: Duration, steps: u32) {
    'watching: loop {
        let probe = runtime.spawn(async {});
        for _ in 0..steps {
            tokio::time::sleep(step).await;
            if probe.is_finished() {
                continue 'watching;
            }
        }
        return;
    }
}

impl Drop for DedicatedRuntime {
    fn drop(&mut self) {
        // A task of another runtime may not wait for this one's thread.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_runtime_whose_thread_is_held_is_found_stuck() {
        let runtime = DedicatedRuntime::new("test").unwrap();
        let (_release, gate) = std::sync::mpsc::channel::<()>();
        runtime.handle().spawn(async move { gate.recv().ok() });
        until_stuck(runtime.handle(), Duration::from_millis(1), 3).await;
    }
}
