//! Opens and lists paths under the `--input` folder. Every input path that comes from the network
//! passes through here, and none can lead outside the folder. All calls block, perhaps for ever, so
//! they belong on [`InputThreads`].

use std::fs::{File, Metadata};
use std::io;
use std::mem::take;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use bytes::Bytes;
use lazyjoin_model::{LeftOut, Marks};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{DiskFile, PathError, PathFault, Roots, check_above_links, open_real_file};

use crate::disk::read_fault;
use crate::folder_pool::{FolderPool, Threads};
use crate::input_stamp::{InputStamp, is_on_local_file_system};
use crate::mount::counts_as_content;
use crate::node::Node;
use crate::parts::PackedPaths;
use crate::pool::lock;
use crate::waits;

const SMALL_FILE_BYTES_MAX: u64 = 32 << 10;
const HIDDEN_FOLDER: &str = "a folder outside --input, named in the worker's log";

/// The folder, if the worker was given one.
pub struct Input(pub Option<PathBuf>);

/// Nothing else uses these, so an input that hangs holds up nothing else. A thread that hangs holds
/// at most the buffer of one read.
pub struct InputThreads {
    /// For scans and the leader's questions.
    pub calls: FolderPool,
    /// For the files that peers, clients and readers fetch.
    pub streams: FolderPool,
}

impl Default for InputThreads {
    fn default() -> InputThreads {
        InputThreads { calls: FolderPool::new("input", 96), streams: FolderPool::new("input", 18) }
    }
}

/// A file of a table. If it is under `--input`, each call on it is made by [`waits::call`]. That wakes two
/// threads, which takes longer than reading a small file does, so calls are put together where they can be.
#[derive(Clone)]
pub struct OpenFile {
    file: Arc<File>,
    threads: Option<Threads>,
    /// As it was when the file was opened.
    pub metadata: Metadata,
    /// Present for an input that is not small, if any later write is sure to change it.
    pub stamp: Option<InputStamp>,
    /// All of a small input, which is read as it is opened.
    content: Option<Bytes>,
    /// The kernel is asked for these with the next read.
    requests: Arc<Mutex<Vec<Range<u64>>>>,
}

impl OpenFile {
    /// As [`Input::open`]. `explain` may replace a fault, and may block.
    pub fn of_input(
        node: &Arc<Node>,
        relative: &str,
        explain: fn(&Node, Fault) -> Fault,
    ) -> Result<(OpenFile, PathBuf), Fault> {
        let (threads, shared, relative) =
            (node.input_threads.calls.at(relative), node.clone(), relative.to_owned());
        let open = move || {
            let opening_at = SystemTime::now();
            let (file, path) =
                shared.input.open(&relative).map_err(|fault| explain(&shared, fault))?;
            let mut file = OpenFile::of(file).map_err(read_fault)?;
            if file.metadata.len() <= SMALL_FILE_BYTES_MAX {
                let mut all = vec![0; file.metadata.len() as usize];
                file.content = file.fill(&mut all, 0).is_ok().then(|| all.into());
            } else {
                let is_local = is_on_local_file_system(&file.file);
                file.stamp = InputStamp::settled(&file.metadata, is_local, opening_at);
            }
            Ok::<_, Fault>((file, path))
        };
        let (file, path) = waits::call(&threads, open)??;
        Ok((OpenFile { threads: Some(threads), ..file }, path))
    }

    /// Returns whether any later write to mapped memory will change the file's times. Only the first write to a
    /// clean page does.
    pub fn clean_pages(&self) -> bool {
        let (Some(threads), file) = (&self.threads, self.file.clone()) else { return false };
        waits::call(threads, move || file.sync_data()).is_ok_and(|it| it.is_ok())
    }

    /// For a file on the data disk.
    pub fn of(file: File) -> io::Result<OpenFile> {
        let (metadata, requests) = (file.metadata()?, Arc::default());
        Ok(OpenFile {
            file: file.into(),
            threads: None,
            metadata,
            stamp: None,
            content: None,
            requests,
        })
    }
}

impl DiskFile for OpenFile {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.metadata.len())
    }

    fn fill(&self, buffer: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        if let Some(content) = &self.content {
            let part = content.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
            buffer.copy_from_slice(part.ok_or(io::ErrorKind::UnexpectedEof)?);
            return Ok(());
        }
        let (file, mut lent, mut requests) =
            (self.file.clone(), take(buffer), take(&mut *lock(&self.requests)));
        let read = move || {
            // Only a request that covers this read goes before it.
            let covers =
                |it: &mut Range<u64>| it.start < offset + lent.len() as u64 && offset < it.end;
            requests.extract_if(.., covers).for_each(|range| file.request(range));
            file.fill(&mut lent, offset)?;
            requests.into_iter().for_each(|range| file.request(range));
            io::Result::Ok(lent)
        };
        *buffer = match &self.threads {
            Some(threads) => waits::call(threads, read).map_err(io::Error::other)??,
            None => read()?,
        };
        Ok(())
    }

    fn request(&self, range: Range<u64>) {
        if self.content.is_none() {
            lock(&self.requests).push(range);
        }
    }

    fn share(&self) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(self.clone()))
    }
}

/// A relative path, in the folder that `--input` names at this moment.
struct Located {
    root: PathBuf,
    roots: Roots,
    path: PathBuf,
}

impl Input {
    /// Opens a regular file. Its real path is only for [`open_real_file`], since any other way to open
    /// it would follow a link that has been put there since.
    pub fn open(&self, relative: &str) -> Result<(File, PathBuf), Fault> {
        let real = self.real_path(relative)?;
        Ok((open_real_file(&real).map_err(read_fault)?, real))
    }

    pub fn real_path(&self, relative: &str) -> Result<PathBuf, Fault> {
        let Located { roots, path, .. } = self.locate(relative)?;
        roots.resolve(&path).map_err(fault)
    }

    pub fn bytes(&self, relative: &str) -> Result<u64, Fault> {
        Ok(self.metadata(relative)?.len())
    }

    pub fn metadata(&self, relative: &str) -> Result<Metadata, Fault> {
        let Located { roots, path, .. } = self.locate(relative)?;
        roots.metadata(&path).map_err(fault)
    }

    /// The relative paths of the Parquet files under `folder`, which may be a glob, in no order. An
    /// error names its path. It calls `go_on` for each name, and fails if that returns false. It
    /// calls `enter` with each folder.
    pub fn list(
        &self,
        folder: &str,
        marks: Marks,
        go_on: &dyn Fn() -> bool,
        enter: &dyn Fn(String),
    ) -> Result<(PackedPaths, LeftOut), (String, Fault)> {
        let start = match self.locate(folder) {
            Err(Fault::Missing) if self.0.is_none() => return Ok(Default::default()),
            start => start.map_err(|fault| (folder.to_owned(), fault))?,
        };
        self.0.as_deref().map_or(Ok(()), check_above_links).map_err(|error| start.named(error))?;
        let mut files = PackedPaths::default();
        let enter = |it: &Path| {
            it.strip_prefix(&start.root).into_iter().for_each(|it| enter(it.display().to_string()))
        };
        let visit = &mut |it: PathBuf| files.push(&start.relative(&it));
        let found = start.roots.visit_with_folders(&start.path, marks, go_on, &enter, visit);
        let left_out = found.map_err(|error| start.named(error))?;
        Ok((files, left_out))
    }

    /// Whether `folder` is empty, or the nearest folder above it that exists is.
    pub fn is_empty_at(&self, folder: &str) -> Result<bool, (String, Fault)> {
        let start = self.locate(folder).map_err(|fault| (folder.to_owned(), fault))?;
        let nearest = start.roots.nearest(&start.path).map_err(|error| start.named(error))?;
        let named = |cause| (folder.to_owned(), fault(cause));
        Ok(start.roots.metadata(nearest).map_err(named)?.is_dir()
            && !start.roots.has_name(nearest, counts_as_content).map_err(named)?)
    }

    fn locate(&self, relative: &str) -> Result<Located, Fault> {
        let relative = normalize(relative)?;
        let root = self.0.as_ref().ok_or(Fault::Missing)?.canonicalize().map_err(read_fault)?;
        Ok(Located { roots: Roots::of(&[&root]), path: root.join(relative), root })
    }
}

impl Located {
    /// The root itself, and anything above it, keeps its absolute path.
    fn relative(&self, path: &Path) -> String {
        let inside = path.strip_prefix(&self.root).ok().filter(|it| it.file_name().is_some());
        inside.unwrap_or(path).display().to_string()
    }

    fn named(&self, error: PathError) -> (String, Fault) {
        // The search for a table's log can lead to other mounts, or to where a link lies. Only the operator may
        // learn their names.
        let folder = error.path.parent().filter(|_| error.path.ends_with("metadata"));
        if !error.path.starts_with(&self.root)
            && !self.root.starts_with(folder.unwrap_or(&error.path))
        {
            tracing::warn!(?error, "a folder outside --input keeps a part of it from being read");
            return (HIDDEN_FOLDER.to_owned(), fault(error.fault));
        }
        (self.relative(&error.path), fault(error.fault))
    }
}

fn fault(fault: PathFault) -> Fault {
    match fault {
        PathFault::Outside => Fault::Escapes,
        PathFault::NotParquet => Fault::NotParquet,
        PathFault::InTable(format) => Fault::InTable(format),
        PathFault::Marked(mark) => Fault::Marked(mark),
        PathFault::Unclear(reason) => Fault::Unreadable(reason),
        PathFault::Io(error) => read_fault(error),
    }
}

/// The canonical spelling of a path, by which copies on different workers are matched.
fn normalize(relative: &str) -> Result<String, Fault> {
    let names = Path::new(relative).components().filter_map(|component| match component {
        Component::CurDir => None,
        Component::Normal(name) => Some(Ok(name.to_string_lossy())),
        _ => Some(Err(Fault::Escapes)),
    });
    Ok(names.collect::<Result<Vec<_>, _>>()?.join("/"))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    fn input_with(files: &[&str]) -> (tempfile::TempDir, Input) {
        let folder = tempfile::tempdir().unwrap();
        for file in files {
            let path = folder.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "").unwrap();
        }
        let input = Input(Some(folder.path().join("in")));
        (folder, input)
    }

    fn list(input: &Input, folder: &str) -> Result<Vec<String>, (String, Fault)> {
        input
            .list(folder, Marks::Refused, &|| true, &drop)
            .map(|(paths, _)| paths.unpack().collect())
    }

    #[test]
    fn a_listing_has_each_visible_parquet_file_once() {
        let (folder, input) = input_with(&[
            "in/t/b.parquet",
            "in/t/day=1/a.parquet",
            "in/t/notes.txt",
            "in/t/.hidden.parquet",
            "in/t/_temporary/c.parquet",
            "in/u/d.parquet",
        ]);
        symlink("..", folder.path().join("in/t/day=1/loop")).unwrap();
        assert_eq!(list(&input, "./t/").unwrap(), ["t/b.parquet", "t/day=1/a.parquet"]);
        assert_eq!(list(&input, "u/d.parquet").unwrap(), ["u/d.parquet"]);
        assert_eq!(list(&input, "absent"), Ok(Vec::new()));
        assert_eq!(list(&Input(None), "t"), Ok(Vec::new()));
    }

    #[test]
    fn an_input_that_is_a_part_of_a_table_is_refused() {
        use lazyjoin_model::TableFormat::*;
        for (log, format) in [
            ("_delta_log/0.json", Delta),
            (".hoodie/hoodie.properties", Hudi),
            ("metadata/version-hint.text", Iceberg),
            ("metadata/00001-6f1c.metadata.json", Iceberg),
            ("schema/schema-0", Paimon),
        ] {
            let (_folder, input) = input_with(&["in/t/a.parquet", log]);
            assert_eq!(list(&input, "t").unwrap_err().1, Fault::InTable(format));
        }
        let (_folder, input) = input_with(&["in/a.parquet", "metadata/a", "u/_delta_log/0.json"]);
        assert_eq!(list(&input, ".").unwrap(), ["a.parquet"]);
        let (_folder, input) = input_with(&["in/a.parquet", "metadata/_delta_log/0.json"]);
        assert_eq!(list(&input, ".").unwrap(), ["a.parquet"]);
    }

    #[test]
    fn an_input_that_is_a_link_in_a_table_is_refused() {
        let (folder, _) = input_with(&["disk/t/a.parquet", "table/metadata/notes"]);
        let link = folder.path().join("table/data");
        symlink("../disk", &link).unwrap();
        let chain = folder.path().join("chain");
        symlink("table/data", &chain).unwrap();
        let inputs = [link.join("t"), link, chain].map(|it| Input(Some(it)));
        assert!(inputs.iter().all(|input| list(input, ".").is_ok_and(|it| it.len() == 1)));

        fs::write(folder.path().join("table/metadata/v1.metadata.json"), "").unwrap();
        let refusal = Fault::InTable(lazyjoin_model::TableFormat::Iceberg);
        assert!(inputs.iter().all(|input| list(input, ".").unwrap_err().1 == refusal));
    }

    #[test]
    fn an_error_names_no_folder_of_another_mount() {
        let root = PathBuf::from("/srv/in");
        let start = Located { roots: Roots::everywhere(), path: root.clone(), root };
        let named =
            |path: &str| start.named(PathError { path: path.into(), fault: PathFault::Outside }).0;
        assert_eq!(
            ["/srv/in/t", "/srv", "/srv/metadata"].map(named),
            ["t", "/srv", "/srv/metadata"]
        );
        assert_eq!(["/lake/t", "/lake/t/metadata", "/srv/t"].map(named), [HIDDEN_FOLDER; 3]);
    }

    #[test]
    fn no_path_leads_outside() {
        let (folder, input) = input_with(&["in/t/a.parquet", "in-secret/b.parquet"]);
        let outside = folder.path().join("in-secret/b.parquet");
        symlink(&outside, folder.path().join("in/t/link.parquet")).unwrap();
        for path in ["../in-secret", "t/../../x", outside.to_str().unwrap(), "t/link.parquet"] {
            assert_eq!(input.open(path).err(), Some(Fault::Escapes), "{path}");
        }
        assert_eq!(list(&input, "t"), Err(("t/link.parquet".into(), Fault::Escapes)));
    }
}
