//! Checks each file of a version, before its first byte is served, for values that its readers would get wrong.
//!
//! To check a whole table when it is opened would cost a pass over some of its columns, however little is read.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lazyjoin_rows::{FileError, InPlace, Misreadings, ReadAt, Remote};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::names::Form;
use crate::refusal::Refusal;
use crate::transfers::Transfers;
use crate::versions::{Version, Versions, list_bytes};

/// Shorter than readers' own timeouts. The work goes on, and their next try waits for the rest.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// By the positions of the files that have been asked for.
pub(crate) type Checks =
    Mutex<HashMap<usize, Shared<BoxFuture<'static, Result<Misreadings, Refusal>>>>>;

pub(crate) async fn check_file(
    (version, index): (&Arc<Version>, usize),
    form: Form,
    versions: &'static Versions,
    transfers: &'static Transfers,
) -> Result<(), Refusal> {
    let start = || {
        let version = version.clone();
        let checking = tokio::spawn(async move {
            let outcome = check(version.clone(), index, versions, transfers).await;
            if outcome.as_ref().is_err_and(|it| !matches!(it, Refusal::Unservable(_))) {
                version.checks.lock().expect("not poisoned").remove(&index);
                versions.doubt(&version);
            }
            outcome
        });
        checking.map(|it| it.unwrap_or_else(|_| Err(Refusal::stopping()))).boxed().shared()
    };
    let checking =
        version.checks.lock().expect("not poisoned").entry(index).or_insert_with(start).clone();
    let late = || Refusal::Unavailable("the file is still being checked; try again".into());
    let Misreadings { as_delta, as_plain } =
        timeout(WAIT_MAX, checking).await.map_err(|_| late())??;
    let (reason, other, remedy) = match form {
        Form::Delta => (as_delta, as_plain, "read its folder as plain Parquet"),
        Form::Plain => (as_plain, as_delta, "read it as a Delta table"),
    };
    let Some(reason) = reason else { return Ok(()) };
    let remedy = if other.is_none() {
        remedy
    } else {
        "copy it with `lazyjoin sql`, and cast any INT96 to TIMESTAMPTZ"
    };
    Err(Refusal::Unservable(format!(
        "readers would get `{}` wrong, since a file {reason}; {remedy}",
        version.name
    )))
}

async fn check(
    version: Arc<Version>,
    index: usize,
    versions: &Versions,
    transfers: &'static Transfers,
) -> Result<Misreadings, Refusal> {
    let bytes = InPlace::CHECK_MEMORY_BYTES;
    let _memory = versions.reserve(bytes, list_bytes(&version.lease) + bytes).await?;
    let checking = spawn_blocking(move || {
        let file =
            StoredFile { version: version.clone(), index, transfers, runtime: Handle::current() };
        version.columns.misreadings_of(&(Rc::new(file) as Rc<dyn Remote>))
    });
    checking.await.map_err(|_| Refusal::stopping())?.map_err(|error| match error {
        FileError::Io(error) => {
            error.downcast().unwrap_or_else(|it: io::Error| Refusal::Unavailable(it.to_string()))
        }
        error => Refusal::Unservable(format!("a file of the table cannot be checked: {error}")),
    })
}

struct StoredFile {
    version: Arc<Version>,
    index: usize,
    transfers: &'static Transfers,
    runtime: Handle,
}

impl Remote for StoredFile {
    fn bytes(&self) -> u64 {
        self.version.files.table().files[self.index].stats.bytes
    }

    fn is_near(&self, _: Range<u64>) -> bool {
        true
    }

    fn spill(&self, _: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        Err(io::Error::other("a gateway has no scratch"))
    }

    fn fetch(
        &self,
        mut range: Range<u64>,
        sink: &mut dyn FnMut(&[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let files = &self.version.files;
        let mut source = files.open(&files.table().files[self.index]);
        while !range.is_empty() {
            let fetching =
                async { self.transfers.admit(None, &range).await.fetch(&mut source, &range).await };
            let piece = self.runtime.block_on(fetching).map_err(io::Error::other)?;
            range.start += piece.len() as u64;
            sink(&piece)?;
        }
        Ok(())
    }
}
