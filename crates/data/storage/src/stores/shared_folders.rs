//! `file://`: a file system that every worker has mounted at the same path, seen as an object store.
//!
//! - Only paths under the folders that the worker was given are touched. That is checked after
//!   symbolic links have been resolved, for every request, because a table's log can name any path.
//!   The real path is then opened without following any link, in case one has been put there since.
//! - A file appears whole or not at all, and is synced, with its folders, before a write returns.
//! - A create-if-absent is a hard link, which is atomic on NFS too.
//! - A file's ETag is its time and size. Its inode is left out, since that can differ between
//!   machines. Outside a listing, its version is its time of change.

use std::cell::Cell;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::{fmt, mem};

use async_trait::async_trait;
use futures::executor::block_on;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use lazyjoin_model::{DELTA_LOG_FOLDER, JOB_FOLDER_PREFIX};
use lazyjoin_rows::{Roots, open_real_file, open_real_folder};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    RenameOptions, RenameTargetMode, Result, UploadPart,
};
use rustix::fs::{AtFlags, Mode, OFlags, linkat, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinError;

use crate::fault::refusal;
use crate::steps::{StepCounter, step};

/// Each piece of a read is one trip to a blocking thread, and one request to a file server.
const PIECE_BYTES: u64 = 512 << 10;
const LISTED_AT_ONCE: usize = 1024;

pub(crate) const OUTSIDE: &str = "is outside the worker's --shared folders";

static USER_UMASK: OnceLock<u32> = OnceLock::new();

/// A node narrows its umask to keep `--data` private, but a table is for others to read. A process
/// that has done so passes the umask that it was started with, and tables are then written with it.
pub fn set_umask_of_tables(umask: u32) {
    USER_UMASK.get_or_init(|| umask);
}

/// Runs a call on this path, unless the future is dropped before it has begun.
pub type FolderThreads =
    Box<dyn Fn(&str, Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> + Send + Sync>;

static THREADS: OnceLock<FolderThreads> = OnceLock::new();

/// A call on a dead mount keeps its thread. A process that outlives its jobs would so lose all the
/// runtime's, and passes threads of which one folder cannot take all.
pub fn set_threads_for_shared_folders(threads: impl FnOnce() -> FolderThreads) {
    THREADS.get_or_init(threads);
}

thread_local! {
    /// Whether this thread is in a call that may block.
    static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, which blocks on `path` in a shared folder. It may find itself outside the runtime.
pub(crate) fn in_folder<T: Send + 'static, Work: FnOnce() -> T + Send + 'static>(
    path: &str,
    work: Work,
) -> impl Future<Output = Result<T, JoinError>> + use<T, Work> {
    let (path, steps) = (path.to_owned(), StepCounter::current());
    let work = || {
        MAY_BLOCK.set(true);
        steps.around(work)
    };
    async move {
        let Some(threads) = THREADS.get() else { return tokio::task::spawn_blocking(work).await };
        let (sender, outcome) = oneshot::channel();
        threads(&path, Box::new(move || drop(sender.send(work())))).await;
        Ok(outcome.await.expect("the call has ended"))
    }
}

/// Something that is open in a shared folder. Closing it can hang as any other call can, and so is
/// never done on a thread of the runtime.
#[derive(Debug)]
struct Open<T: Send + 'static>(Option<T>, Path);

impl<T: Send> Open<T> {
    fn new(open: T, location: &Path) -> Open<T> {
        Open(Some(open), location.clone())
    }

    fn into_inner(mut self) -> T {
        self.0.take().expect("it is open until it is dropped")
    }
}

impl<T: Send> Deref for Open<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it is open until it is dropped")
    }
}

impl<T: Send> Drop for Open<T> {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (MAY_BLOCK.get(), Handle::try_current())
            && let Some(open) = self.0.take()
        {
            runtime.spawn(in_folder(self.1.as_ref(), || drop(open)));
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct SharedFolders {
    allowed: Arc<[PathBuf]>,
    /// It lists the folders of logs and of jobs. Its writes are not used, because their temporary
    /// files are not hidden from Spark, and cannot be given a mode.
    files: LocalFileSystem,
}

impl SharedFolders {
    pub fn new(allowed: &[PathBuf]) -> SharedFolders {
        SharedFolders { allowed: allowed.into(), files: LocalFileSystem::new() }
    }

    pub(super) async fn has_folder(&self, folder: &Path) -> Result<bool> {
        self.at(folder, is_folder).await
    }

    pub async fn sync_upwards(&self, folder: &Path) -> Result<()> {
        self.at(folder, |real| sync_upwards(&real)).await
    }

    /// The real path of `location`, which need not exist, if it is allowed. Blocks.
    fn resolve(&self, location: &Path) -> Result<PathBuf> {
        let path = PathBuf::from(format!("/{location}"));
        // `Path` allows no `..`, so the part that does not exist cannot lead anywhere else.
        let real = real_path(&path);
        let is_allowed = |real: &PathBuf| Roots::around(&path, &self.allowed).allows(real);
        real.filter(is_allowed).ok_or_else(|| refusal(format!("`{}` {OUTSIDE}", path.display())))
    }

    /// Runs `work` with the real path of `location`, on a thread that may block.
    async fn at<T: Send + 'static>(
        &self,
        location: &Path,
        work: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (this, name) = (self.clone(), location.clone());
        let real = in_folder(location.as_ref(), move || this.resolve(&name)).await??;
        let outcome = blocking(location, move || work(real)).await;
        if let Ok(_) | Err(Error::NotFound { .. }) = outcome {
            step();
        }
        outcome
    }
}

#[async_trait]
impl ObjectStore for SharedFolders {
    async fn put_opts(
        &self,
        to: &Path,
        payload: PutPayload,
        opts: PutOptions,
    ) -> Result<PutResult> {
        let may_overwrite = match opts.mode {
            PutMode::Overwrite => true,
            PutMode::Create => false,
            PutMode::Update(_) => return Err(refusal("a file cannot be updated on a condition")),
        };
        let write = move |path| {
            let file = NewFile::create(path)?;
            write_at(&file.file, 0, &payload)?;
            file.publish(may_overwrite)
        };
        self.at(to, write).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let location = to.clone();
        let open = move |path| {
            let file = NewFile::create(path)?;
            let writer = Open::new(file.file.try_clone()?, &location);
            Ok((writer.into(), Some(Open::new(file, &location))))
        };
        let (writer, file) = self.at(to, open).await?;
        Ok(Box::new(Upload { location: to.clone(), file, writer, bytes: 0 }))
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let name = location.clone();
        let open = move |real: PathBuf| {
            let file = open_real_file(&real)?;
            Ok((file.metadata()?, Open::new(file, &name)))
        };
        let (about, file) = self.at(location, open).await.map_err(absent_if_under_a_file)?;
        let meta = object_meta(location.clone(), &about);
        options.check_preconditions(&meta)?;
        let range = options.range.map_or(Ok(0..meta.size), |range| range.as_range(meta.size));
        // The file has become shorter than the caller knows it to be.
        let cut =
            |error| Error::Precondition { path: location.to_string(), source: Box::new(error) };
        let range = range.map_err(cut)?;
        let (file, location, end) = (Arc::new(file), location.clone(), range.end);
        let starts = stream::iter(range.clone().step_by(PIECE_BYTES as usize));
        let pieces = starts.then(move |start| {
            let file = file.clone();
            blocking(&location, move || {
                let mut piece = vec![0; PIECE_BYTES.min(end - start) as usize];
                file.read_exact_at(&mut piece, start).map(|()| piece.into())
            })
        });
        let (payload, (attributes, extensions)) =
            (GetResultPayload::Stream(pieces.boxed()), Default::default());
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = move |location: Path| {
            let this = this.clone();
            async move {
                // Only the folder is resolved, so that a link is deleted and not its target.
                let name = location.filename().unwrap_or_default().to_owned();
                let remove = move |folder: PathBuf| {
                    unlinkat(open_real_folder(&folder)?, name, AtFlags::empty())?;
                    let name = folder.file_name().unwrap_or_default().to_string_lossy();
                    // It fails until the last of the job's files has gone.
                    let _ = name.starts_with(JOB_FOLDER_PREFIX).then(|| fs::remove_dir(&folder));
                    Ok(())
                };
                this.at(&location.parent().unwrap_or_default(), remove).await.map(|()| location)
            }
        };
        locations.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, folder) = (self.clone(), prefix.cloned().unwrap_or_default());
        let listing = async move {
            if !this.at(&folder, is_folder).await? {
                return Ok::<_, Error>(stream::empty().boxed());
            }
            // The library skips such a link, and the table would seem to end at an earlier version.
            if folder.filename() == Some(DELTA_LOG_FOLDER)
                && let Some(name) = this.at(&folder, dangling_link).await?
            {
                return Err(refusal(format!("`/{folder}/{name}` is a link to nothing")));
            }
            // Outside the runtime, this library lists on the thread that asks it to.
            let next = move |rest: Option<Open<BoxStream<'static, _>>>| {
                let (files, name) = (this.files.clone(), folder.clone());
                in_folder(folder.as_ref(), move || {
                    let mut rest = rest.map_or_else(|| files.list(Some(&name)), Open::into_inner);
                    let some: Vec<_> = block_on(rest.by_ref().take(LISTED_AT_ONCE).collect());
                    let rest =
                        if some.len() < LISTED_AT_ONCE { stream::empty().boxed() } else { rest };
                    (!some.is_empty()).then(|| (stream::iter(some), Some(Open::new(rest, &name))))
                })
            };
            Ok(stream::try_unfold(None, next)
                .map_err(Error::from)
                .try_flatten()
                .map_ok(tagged)
                .boxed())
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let folder = prefix.cloned().unwrap_or_default();
        if !self.at(&folder, is_folder).await? {
            let (common_prefixes, objects, extensions) = Default::default();
            return Ok(ListResult { common_prefixes, objects, extensions });
        }
        let (files, name) = (self.files.clone(), folder.clone());
        let list = move || block_on(files.list_with_delimiter(Some(&name)));
        let mut found = in_folder(folder.as_ref(), list).await??;
        found.objects = mem::take(&mut found.objects).into_iter().map(tagged).collect();
        Ok(found)
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        let folder = from.parent().unwrap_or_default();
        if to.parent() != from.parent() {
            return Err(refusal("a file is only renamed within its folder"));
        }
        let [from, to] = [from, to].map(|it| it.filename().unwrap_or_default().to_owned());
        let rename = move |folder: PathBuf| {
            let folder = open_real_folder(&folder)?;
            let may_overwrite = options.target_mode == RenameTargetMode::Overwrite;
            give_name(&folder, &from, to.as_ref(), may_overwrite)?;
            if !may_overwrite {
                unlinkat(&folder, from, AtFlags::empty()).ok();
            }
            Ok(())
        };
        self.at(&folder, rename).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(refusal("files are never copied"))
    }
}

impl fmt::Display for SharedFolders {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("shared folders")
    }
}

/// A file that is being written under a hidden name. It is deleted if it is dropped.
#[derive(Debug)]
struct NewFile {
    file: File,
    folder: File,
    hidden_name: String,
    name: OsString,
}

impl NewFile {
    fn create(real: PathBuf) -> io::Result<NewFile> {
        let (folder, name) = real.parent().zip(real.file_name()).ok_or(ErrorKind::IsADirectory)?;
        let (folder, hidden_name) =
            (create_folder(folder)?, format!(".tmp{}", uuid::Uuid::new_v4().simple()));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = File::from(openat(&folder, &hidden_name, flags, Mode::from_raw_mode(0o666))?);
        if let Some(umask) = USER_UMASK.get() {
            // Some file systems have no modes, and are no less usable for that.
            file.set_permissions(Permissions::from_mode(0o666 & !umask)).ok();
        }
        Ok(NewFile { file, folder, hidden_name, name: name.to_owned() })
    }

    fn publish(self, may_overwrite: bool) -> io::Result<PutResult> {
        let NewFile { file, folder, hidden_name, name } = &self;
        file.sync_all()?;
        give_name(folder, hidden_name, name, may_overwrite)?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }
}

/// The old name stays unless the new one `may_overwrite`.
fn give_name(folder: &File, old: &str, new: &OsStr, may_overwrite: bool) -> io::Result<()> {
    let named = match may_overwrite {
        true => renameat(folder, old, folder, new),
        false => linkat(folder, old, folder, new, AtFlags::empty()),
    };
    // A writer that finds the name taken may go on to report its own earlier write as committed,
    // and that writer may have died before it synced the folder.
    folder.sync_all()?;
    Ok(named?)
}

impl Drop for NewFile {
    fn drop(&mut self) {
        unlinkat(&self.folder, &self.hidden_name, AtFlags::empty()).ok();
    }
}

#[derive(Debug)]
struct Upload {
    location: Path,
    /// `None` once the upload has ended.
    file: Option<Open<NewFile>>,
    writer: Arc<Open<File>>,
    bytes: u64,
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let (writer, offset) = (self.writer.clone(), self.bytes);
        self.bytes += part.content_length() as u64;
        blocking(&self.location, move || write_at(&writer, offset, &part)).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let file = self.file.take().ok_or_else(|| refusal("the upload has ended"))?;
        blocking(&self.location, move || file.into_inner().publish(true)).await
    }

    async fn abort(&mut self) -> Result<()> {
        let file = self.file.take();
        Ok(in_folder(self.location.as_ref(), || drop(file)).await?)
    }
}

/// An absolute path, which need not exist, with its symbolic links resolved. Blocks.
pub fn real_path(path: &std::path::Path) -> Option<PathBuf> {
    path.ancestors().find_map(|existing| {
        let rest = path.strip_prefix(existing).ok()?;
        Some(existing.canonicalize().ok()?.components().chain(rest.components()).collect())
    })
}

fn write_at(file: &File, mut offset: u64, payload: &PutPayload) -> io::Result<()> {
    for piece in payload.iter().flat_map(|it| it.chunks(PIECE_BYTES as usize)) {
        file.write_all_at(piece, offset)?;
        step();
        offset += piece.len() as u64;
    }
    Ok(())
}

/// Opens a folder by its real path. It and any that are missing above it are first created, so that
/// they survive a loss of power.
fn create_folder(real: &std::path::Path) -> io::Result<File> {
    let (parent, name) = match (open_real_folder(real), real.parent().zip(real.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == ErrorKind::NotFound => {
            (create_folder(parent)?, name)
        }
        (opened, _) => return opened,
    };
    let is_new = match mkdirat(&parent, name, Mode::from_raw_mode(0o777)) {
        Err(Errno::EXIST) => false,
        made => made.map(|()| true)?,
    };
    let folder = open_real_folder(real)?;
    if let Some(umask) = USER_UMASK.get().filter(|_| is_new) {
        let mode = folder.metadata()?.permissions().mode() | (0o777 & !umask);
        folder.set_permissions(Permissions::from_mode(mode)).ok();
    }
    parent.sync_all().map(|()| folder)
}

/// Syncs a folder, and those above it on its file system that can be opened. That a name can be seen
/// does not show that it is synced, since its writer may have died or met an error. Blocks.
pub fn sync_upwards(folder: &std::path::Path) -> io::Result<()> {
    let real = folder.canonicalize()?;
    let own = File::open(&real)?;
    let device = own.metadata()?.dev();
    own.sync_all()?;
    let is_near = |it: &&std::path::Path| it.metadata().is_ok_and(|it| it.dev() == device);
    let above = real.ancestors().skip(1).take_while(is_near);
    above.flat_map(File::open).try_for_each(|it| it.sync_all())
}

/// Unlike `Path::is_dir`, it does not take a folder that cannot be looked at for one that is absent.
fn is_folder(real: PathBuf) -> io::Result<bool> {
    match real.metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(false)
        }
        about => Ok(about?.is_dir()),
    }
}

/// The name of a symbolic link in this folder whose target does not exist.
fn dangling_link(folder: PathBuf) -> io::Result<Option<String>> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type().is_ok_and(|it| it.is_symlink()) && !entry.path().try_exists()? {
            return Ok(Some(entry.file_name().to_string_lossy().into_owned()));
        }
    }
    Ok(None)
}

pub(crate) fn object_meta(location: Path, about: &fs::Metadata) -> ObjectMeta {
    let last_modified = about.modified().unwrap_or(std::time::UNIX_EPOCH).into();
    let version = Some(format!("{:x}.{:x}", about.ctime(), about.ctime_nsec()));
    tagged(ObjectMeta { location, last_modified, size: about.len(), e_tag: None, version })
}

fn tagged(meta: ObjectMeta) -> ObjectMeta {
    let nanos = meta.last_modified.timestamp_nanos_opt().unwrap_or_default();
    ObjectMeta { e_tag: Some(format!("{nanos:x}-{:x}", meta.size)), ..meta }
}

/// In an object store, `a/b` is merely absent when `a` is an object.
fn absent_if_under_a_file(error: Error) -> Error {
    match error {
        Error::Generic { source, .. }
            if source.downcast_ref().map(io::Error::kind) == Some(ErrorKind::NotADirectory) =>
        {
            Error::NotFound { path: String::new(), source }
        }
        error => error,
    }
}

/// Runs `work` on a thread that may block, and gives its error the meaning that it has in a store.
fn blocking<T: Send + 'static, Work: FnOnce() -> io::Result<T> + Send + 'static>(
    location: &Path,
    work: Work,
) -> impl Future<Output = Result<T>> + use<T, Work> {
    let (path, call) = (format!("/{location}"), in_folder(location.as_ref(), work));
    async move {
        call.await?.map_err(|error| {
            match error.kind() {
                ErrorKind::NotFound => Error::NotFound { path, source: error.into() },
                ErrorKind::AlreadyExists => Error::AlreadyExists { path, source: error.into() },
                // The file was cut short, or replaced by another machine, while it was being read.
                ErrorKind::UnexpectedEof | ErrorKind::StaleNetworkFileHandle => {
                    Error::Precondition { path, source: error.into() }
                }
                _ => Error::Generic { store: "file", source: error.into() },
            }
        })
    }
}
