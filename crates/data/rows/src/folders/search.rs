//! Decides which files a folder has. The list is complete, or the search fails.
//!
//! Symbolic links are followed, and a file has the partition values of the path by which it was
//! reached, so `day=2 -> day=1` gives the same rows for another day. Where links give a file two
//! names that no partition value tells apart:
//!
//! - A link to a folder that the table also has under its own name, such as `latest`, adds nothing.
//!   The file keeps the name that has no link in it, under which other workers have their copies.
//! - Links to one file that lies outside the table are so many files, as git-annex and DVC mean them.
//! - Anything else is refused, since the rows may be meant once or twice.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use lazyjoin_model::{
    LeftOut, MARKER_BYTES, Marks, PartitionValues, STORE_CLAIM, WORKER_STAMP, could_hold_rows,
    is_left_out, is_named_parquet, is_parquet, is_table_file,
};
use xxhash_rust::xxh3::xxh3_128;

use super::linked::{Found, PackedFiles};
use super::roots::{open_real_file, real_metadata, real_names};
use super::{
    FormatCheck, Glob, GlobMatch, Markers, PathError, PathFault, Roots, at, none_if_missing,
};
use crate::list_bytes_max;

/// How many names may be met again by way of links. A few dozen links can make billions of paths.
const REPEATED_NAMES_MAX: usize = 200_000;
/// A search that hands its files over reads so many names of a folder at a time.
const NAMES_AT_ONCE: usize = 4096;
/// The files behind links are judged in groups whose paths take about so much memory.
const GROUP_BYTES: usize = 1 << 20;
const GROUPS_MAX: usize = 256;
/// The markers of so many folders are remembered.
const MARKED_FOLDERS_MAX: usize = 1024;

/// A search for the files of one table.
pub struct Search<'a> {
    roots: &'a Roots,
    formats: FormatCheck<'a>,
    marks: Marks,
    /// By hashes of the folders' real paths.
    markers: HashMap<u128, Markers>,
    /// Only the folders below this one give partition values.
    base: &'a Path,
    real_base: PathBuf,
    glob: Glob,
    found: PackedFiles,
    /// Hashes of the real paths of the folders that have been listed.
    listed: BTreeSet<u64>,
    repeated_names: usize,
    go_on: &'a dyn Fn() -> bool,
    enter: &'a dyn Fn(&Path),
    /// Takes each file that has no link in its name. Only a hash of its path is then kept.
    visit: Option<&'a mut dyn FnMut(PathBuf)>,
    visited: Vec<u128>,
    /// Hashes of the files that are no links themselves, but were reached through one.
    behind_links: Vec<u128>,
    pub left_out: LeftOut,
}

/// A folder that is being searched.
struct Folder {
    below: String,
    is_repeated: bool,
    unread: Option<Box<dyn Iterator<Item = io::Result<OsString>>>>,
    /// The next name is the last.
    unvisited: Vec<String>,
}

impl Roots {
    /// The Parquet files that `path` names, which may be a file, a folder or a glob. There are none if
    /// it does not exist.
    pub fn list(&self, path: &Path) -> Result<Vec<PathBuf>, PathError> {
        let mut files = Vec::new();
        self.visit(path, Marks::Refused, &|| true, &mut |file| files.push(file))?;
        files.sort();
        files.dedup();
        Ok(files)
    }

    /// As [`Roots::list`], but hands the files to `visit` in no order. They count only if it succeeds.
    /// It calls `go_on` for each name, and fails if that returns false.
    pub fn visit(
        &self,
        path: &Path,
        marks: Marks,
        go_on: &dyn Fn() -> bool,
        visit: &mut dyn FnMut(PathBuf),
    ) -> Result<LeftOut, PathError> {
        self.visit_with_folders(path, marks, go_on, &|_| {}, visit)
    }

    /// The same, and calls `enter` for each folder that could have a file, before those below it.
    pub fn visit_with_folders(
        &self,
        path: &Path,
        marks: Marks,
        go_on: &dyn Fn() -> bool,
        enter: &dyn Fn(&Path),
        visit: &mut dyn FnMut(PathBuf),
    ) -> Result<LeftOut, PathError> {
        // One worker may have only a table's log, and another its data files.
        FormatCheck::within(self).check(path)?;
        let base = self.nearest(path)?;
        let pattern = path.strip_prefix(base).expect("it is an ancestor").to_string_lossy();
        enter(base);
        if !pattern.is_empty() && Glob::split(&pattern).is_none() {
            return Ok(LeftOut::default());
        }
        let glob = Glob::parse(&pattern).map_err(PathFault::Unclear).map_err(at(path))?;
        let mut search = Search {
            glob,
            go_on,
            enter,
            visit: Some(&mut *visit),
            ..Search::below(self, base, marks)?
        };
        search.add("")?;
        let left_out = std::mem::take(&mut search.left_out);
        search.finish_in_groups().map(|()| left_out)
    }

    /// The longest leading part of an absolute path that exists. A link that leads nowhere is an
    /// error, since its target may be on a disk that is not mounted.
    pub fn nearest<'a>(&self, path: &'a Path) -> Result<&'a Path, PathError> {
        let mut found = Path::new("/");
        for step in Vec::from_iter(path.ancestors()).into_iter().rev() {
            if none_if_missing(step.symlink_metadata()).map_err(at(step))?.is_none() {
                break;
            }
            if self.contains(step) {
                self.resolve(step).map_err(at(step))?;
            }
            found = step;
        }
        Ok(found)
    }
}

impl<'a> Search<'a> {
    pub fn below(roots: &'a Roots, base: &'a Path, marks: Marks) -> Result<Search<'a>, PathError> {
        let real_base = roots.resolve(base).map_err(at(base))?;
        let (glob, found, listed, repeated_names) = Default::default();
        let formats = FormatCheck::within(roots);
        Ok(Search {
            roots,
            formats,
            marks,
            markers: HashMap::new(),
            base,
            real_base,
            glob,
            found,
            listed,
            repeated_names,
            go_on: &|| true,
            enter: &|_| {},
            visit: None,
            visited: Vec::new(),
            behind_links: Vec::new(),
            left_out: LeftOut::default(),
        })
    }

    /// Adds a file or folder that the user has named, and returns how many files that is.
    pub fn add(&mut self, start: &str) -> Result<usize, PathError> {
        let (before, path) = (self.found.count, join(self.base, start));
        let folder = path.parent().unwrap_or(&path).canonicalize().map_err(at(&path))?;
        // The real paths of the folders above the name that is being looked at.
        let mut trail = vec![folder];
        let (mut folders, mut first) = (Vec::new(), Some(start.to_owned()));
        while let Some(below) =
            first.take().map(Ok).or_else(|| self.next_name(&mut folders).transpose())
        {
            let (below, depth) = (below?, folders.len() + 1);
            trail.truncate(depth);
            let (matched, path) = (self.glob.test(&below), join(self.base, &below));
            if !(self.go_on)() {
                return Err(at(&path)(io::Error::from(io::ErrorKind::Interrupted)));
            }
            if matched == GlobMatch::None {
                continue;
            }
            let real = self.roots.resolve(&path).map_err(at(&path))?;
            self.formats.check(&path)?;
            let about = real_metadata(&real).map_err(at(&path))?;
            if about.is_dir() {
                (self.enter)(&path);
                // A link back to a folder that is being searched leads to nothing new.
                if !trail[1..].contains(&real) {
                    let unread = Some(Box::new(real_names(&real).map_err(at(&path))?) as _);
                    let is_repeated = !self.listed.insert(hash(&real) as u64);
                    trail.push(real);
                    folders.push(Folder { below, is_repeated, unread, unvisited: Vec::new() });
                }
            } else if matched == GlobMatch::Whole {
                let name = path.file_name().unwrap_or_default();
                let file = about.is_file().then_some(&*real);
                let entry = trail[depth - 1].join(name);
                let leave_out = || self.left_out.add(below.clone());
                if is_wanted(&name.to_string_lossy(), file, below == start, leave_out)
                    .map_err(at(&path))?
                    && self.markers_admit(&entry).map_err(at(&path))?
                    && (entry == real || self.markers_admit(&real).map_err(at(&path))?)
                {
                    match &mut self.visit {
                        Some(visit) if entry == real && real == join(&self.real_base, &below) => {
                            self.visited.push(hash(&real));
                            visit(path);
                        }
                        _ => {
                            self.behind_links.extend((entry == real).then(|| hash(&real)));
                            self.found.push(&Found { below, entry, real });
                        }
                    }
                    if self.found.packed_bytes > 3 * list_bytes_max() {
                        return Err(self.too_many_links());
                    }
                }
            }
        }
        Ok(self.found.count - before)
    }

    /// Whether the markers beside a file let it belong to the table. Its folder's path has no links.
    fn markers_admit(&mut self, file: &Path) -> Result<bool, PathFault> {
        let (folder, name) = (file.parent().unwrap_or(file), file.file_name().unwrap_or_default());
        let (key, name) = (hash(folder), name.to_string_lossy());
        if !self.markers.contains_key(&key) {
            if self.markers.len() >= MARKED_FOLDERS_MAX {
                self.markers.clear();
            }
            let markers = match self.markers_in(folder) {
                // A file may be named in a folder that cannot be listed.
                Err(PathFault::Outside) if !Markers::are_expected_by(&name) => return Ok(true),
                Err(PathFault::Io(error))
                    if error.kind() == io::ErrorKind::PermissionDenied
                        && !Markers::are_expected_by(&name) =>
                {
                    return Ok(true);
                }
                markers => markers?,
            };
            self.markers.insert(key, markers);
        }
        self.markers[&key].check(&name, self.marks).map_err(PathFault::Marked)?;
        Ok(!self.markers[&key].excludes(&name))
    }

    fn markers_in(&self, folder: &Path) -> Result<Markers, PathFault> {
        let mut markers = Markers::default();
        for name in real_names(&self.roots.resolve(folder)?)? {
            (self.go_on)().then_some(()).ok_or(io::Error::from(io::ErrorKind::Interrupted))?;
            let name = name?.to_string_lossy().into_owned();
            if markers.add_name(&name) {
                let (file, mut contents) = (self.roots.open(&folder.join(&name))?, Vec::new());
                file.take(list_bytes_max() as u64).read_to_end(&mut contents)?;
                markers.add_commit(&name, &contents);
            }
        }
        Ok(markers)
    }

    /// The files' paths relative to the base, in the order in which they were found.
    pub fn finish(mut self) -> Result<Vec<String>, PathError> {
        self.visited.sort_unstable();
        let found = std::mem::take(&mut self.found);
        self.judge(found.unpack().collect())
    }

    /// Hands over the files that links lead to. Only names of the same file bear on each other, so
    /// they are judged in groups that fit in memory.
    fn finish_in_groups(mut self) -> Result<(), PathError> {
        self.visited.sort_unstable();
        self.behind_links.sort_unstable();
        let (found, behind_links) =
            (std::mem::take(&mut self.found), std::mem::take(&mut self.behind_links));
        let count = (found.unpacked_bytes / GROUP_BYTES + 1).min(GROUPS_MAX);
        let mut groups = Vec::from_iter((0..count).map(|_| PackedFiles::default()));
        for file in found.unpack() {
            let real = hash(&file.real);
            let is_in_table =
                [&self.visited, &behind_links].iter().any(|it| it.binary_search(&real).is_ok());
            let identity = if is_in_table { real } else { hash(&file.entry) };
            groups[identity as usize % count].push(&file);
        }
        drop(behind_links);
        for group in groups {
            if group.unpacked_bytes > list_bytes_max() {
                return Err(self.too_many_links());
            }
            if !(self.go_on)() {
                return Err(at(self.base)(io::Error::from(io::ErrorKind::Interrupted)));
            }
            let (files, base) = (self.judge(group.unpack().collect())?, self.base);
            let visit = self.visit.as_mut().expect("the search hands its files over");
            files.iter().for_each(|below| visit(join(base, below)));
        }
        Ok(())
    }

    fn too_many_links(&self) -> PathError {
        let why = "its symbolic links need more memory than --memory allows";
        at(self.base)(PathFault::Unclear(why.into()))
    }

    /// `found` has all the names that each of its files has, except those that were handed over.
    fn judge(&self, mut found: Vec<Found>) -> Result<Vec<String>, PathError> {
        // Links are judged together with the files that they lead to.
        let was_visited = |real: &&PathBuf| self.visited.binary_search(&hash(real)).is_ok();
        let targets = found.iter().flat_map(|it| [&it.entry, &it.real]).filter(was_visited);
        let targets = Vec::from_iter(targets.filter_map(|real| {
            let below = real.strip_prefix(&self.real_base).ok()?.to_str()?.to_owned();
            Some(Found { below, entry: real.clone(), real: real.clone() })
        }));
        let visited: HashSet<_> = targets.iter().map(|it| it.below.clone()).collect();
        found.splice(..0, targets);

        let mut paths = HashSet::new();
        found.retain(|file| paths.insert(file.below.clone()));
        let is_direct = |file: &&Found| file.entry == join(&self.real_base, &file.below);
        let direct = found.iter().filter(is_direct).map(|file| (&file.entry, file));
        let direct: HashMap<_, _> = direct.collect();
        let adds_nothing = |file: &Found| {
            direct.get(&file.entry).filter(|own| own.below != file.below).is_some_and(|own| {
                let own = own.values();
                file.values().iter().all(|(column, value)| own.get(column) == Some(value))
            })
        };
        let kept = Vec::from_iter(found.iter().filter(|file| !adds_nothing(file)));

        let entries: HashSet<_> = kept.iter().map(|file| &file.entry).collect();
        let mut by_file: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &file in &kept {
            let identity = if entries.contains(&file.real) { &file.real } else { &file.entry };
            by_file.entry(identity).or_default().push(file);
        }
        by_file.into_values().try_for_each(|names| self.check_told_apart(names))?;
        Ok(kept.iter().map(|file| file.below.clone()).filter(|it| !visited.contains(it)).collect())
    }

    /// Fails unless the names of one file have different values for the same partition columns.
    fn check_told_apart(&self, mut names: Vec<&Found>) -> Result<(), PathError> {
        names.sort_by_cached_key(|name| name.values());
        let is_unclear = |pair: &&[&Found]| {
            let (first, second) = (pair[0].values(), pair[1].values());
            first == second || first.keys().ne(second.keys())
        };
        let Some([first, second]) = names.windows(2).find(is_unclear) else { return Ok(()) };
        Err(at(&join(self.base, &second.below))(PathFault::Unclear(format!(
            "a link makes it the same file as `{}`, so its rows may be meant once or twice; replace \
             the link with a copy, or begin its name with `_` to leave it out",
            first.below
        ))))
    }

    /// The next path in the innermost folder that has one. Those that have none are closed.
    fn next_name(&mut self, folders: &mut Vec<Folder>) -> Result<Option<String>, PathError> {
        while let Some(folder) = folders.last_mut() {
            match folder.unvisited.pop() {
                Some(name) if folder.below.is_empty() => return Ok(Some(name)),
                Some(name) => return Ok(Some(format!("{}/{name}", folder.below))),
                None if folder.unread.is_none() => drop(folders.pop()),
                None => self.read_names(folder).map_err(at(&join(self.base, &folder.below)))?,
            }
        }
        Ok(None)
    }

    fn read_names(&mut self, folder: &mut Folder) -> Result<(), PathFault> {
        let (names, unread) = (&mut folder.unvisited, &mut folder.unread);
        while self.visit.is_none() || names.len() < NAMES_AT_ONCE {
            let Some(name) = unread.as_mut().and_then(Iterator::next).transpose()? else {
                *unread = None;
                break;
            };
            let shown = name.to_string_lossy();
            if !is_left_out(&shown) {
                let not_text = || PathFault::Unclear(format!("the name `{shown}` is not UTF-8"));
                names.push(name.to_str().ok_or_else(not_text)?.to_owned());
            }
        }
        names.sort_by(|a, b| b.cmp(a));
        self.repeated_names += if folder.is_repeated { names.len() } else { 0 };
        match self.repeated_names > REPEATED_NAMES_MAX {
            true => Err(PathFault::Unclear("too many links lead to the same folders".into())),
            false => Ok(()),
        }
    }
}

impl Found {
    fn values(&self) -> BTreeMap<String, String> {
        let values = PartitionValues::of_path(&self.below);
        values.iter().map(|(column, value)| (column.into(), value.into())).collect()
    }
}

/// `real` is `None` for something like a pipe or a socket. A file that the user has named is taken
/// whatever it is called, and is an error if it is not Parquet. It calls `leave_out` if the user is to be told.
fn is_wanted(
    name: &str,
    real: Option<&Path>,
    is_named: bool,
    leave_out: impl FnOnce(),
) -> Result<bool, PathFault> {
    if real.is_some_and(is_kept_by_worker) {
        return Ok(false);
    }
    if is_named_parquet(name) {
        return real.map(|_| true).ok_or(PathFault::NotParquet);
    }
    let mut head = Vec::new();
    if let Some(real) = real {
        open_real_file(real)?.take(MARKER_BYTES).read_to_end(&mut head)?;
    }
    if is_named {
        return is_parquet(&head).then_some(true).ok_or(PathFault::NotParquet);
    }
    let is_wanted = is_table_file(name, &head).map_err(|why| PathFault::Unclear(why.into()))?;
    if !is_wanted && could_hold_rows(name, &head) {
        leave_out();
    }
    Ok(is_wanted)
}

/// Whether it is a segment, a draft of one, or a note in a worker's `--data`. Their rows are those of other
/// tables, or of none.
fn is_kept_by_worker(real: &Path) -> bool {
    let above = |steps| real.ancestors().nth(steps).unwrap_or(Path::new("/"));
    let is_id = |name: &str| name.len() == 16 && u64::from_str_radix(name, 16).is_ok();
    let name = |steps| above(steps).file_name().and_then(|it| it.to_str()).unwrap_or_default();
    let is_store = || {
        name(2) == "store" && above(3).join(WORKER_STAMP).exists()
            || above(2).join(STORE_CLAIM).exists()
    };
    let draft = name(0).strip_suffix(".lazyjoin").and_then(|stem| stem.rsplit_once('-'));
    let is_note = name(0).ends_with(".lazyjoin") || name(0) == "coordinators";
    draft.is_some_and(|(_, id)| is_id(id))
        || is_id(name(1)) && is_store()
        || is_note && above(1).join(WORKER_STAMP).exists()
}

fn hash(real: &Path) -> u128 {
    xxh3_128(real.as_os_str().as_bytes())
}

/// Unlike [`Path::join`], it adds no slash to a base that is itself the file.
fn join(base: &Path, below: &str) -> PathBuf {
    base.iter().chain(Path::new(below)).collect()
}

/// An absolute path with no `..`, since `table/../plain` does not lie in `table`.
pub fn without_parent_steps(path: &Path) -> io::Result<PathBuf> {
    let mut absolute = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        absolute.push(component);
        if component == Component::ParentDir {
            absolute = absolute.canonicalize()?;
        }
    }
    Ok(absolute)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_root_that_is_a_link_in_a_table_is_refused() {
        let top = tempfile::tempdir().unwrap();
        let path = |name: &str| top.path().join(name);
        for folder in ["disk", "t/metadata"] {
            fs::create_dir_all(path(folder)).unwrap();
        }
        fs::write(path("disk/0.parquet"), "").unwrap();
        symlink("../disk", path("t/data")).unwrap();
        let list = || Roots::of(&[path("t/data")]).list(&path("t/data"));
        assert_eq!(list().unwrap().len(), 1);
        fs::write(path("t/metadata/v1.metadata.json"), "").unwrap();
        assert!(matches!(list().unwrap_err().fault, PathFault::InTable(_)));
    }

    /// Makes files and `link>target`s, and lists `path`. An error gives the path that it names.
    fn list(layout: &str, path: &str) -> Result<String, String> {
        let top = tempfile::tempdir().unwrap();
        for item in layout.replace('#', ".parquet").split(' ') {
            let (name, target) = item.split_once('>').unwrap_or((item, ""));
            let name = top.path().join(name);
            fs::create_dir_all(name.parent().unwrap()).unwrap();
            if target.is_empty() { fs::write(name, "") } else { symlink(target, name) }.unwrap();
        }
        let short = |path: &PathBuf| {
            path.strip_prefix(top.path()).unwrap().to_str().unwrap().replace(".parquet", "#")
        };
        match Roots::of(&[top.path()]).list(&top.path().join(path)) {
            Ok(files) => Ok(Vec::from_iter(files.iter().map(short)).join(" ")),
            Err(error) => Err(short(&error.path)),
        }
    }

    #[test]
    fn the_names_of_one_file_are_judged_together_among_megabytes_of_others() {
        let deep = vec!["d".repeat(250); 10].join("/");
        let files = Vec::from_iter((0..300).map(|it| format!("t/m/{deep}/{it}#"))).join(" ");
        let count =
            |links: &str| list(&format!("{files} {links}"), "t").map(|it| it.split(' ').count());
        assert_eq!(count("t/first>m t/newest>m"), Ok(300));
        assert!(count(&format!("t/first>m t/link#>m/{deep}/7#")).is_err());
    }

    #[test]
    fn links_neither_drop_nor_double_a_file() {
        for (layout, path, expected) in [
            ("t/d=1/a# t/d=2/a#>../d=1/a#", "t", Ok("t/d=1/a# t/d=2/a#")),
            ("t/d=1/a# t/d=2>d=1", "t", Ok("t/d=1/a# t/d=2/a#")),
            ("t/m/a# t/first>m t/newest>m", "t", Ok("t/m/a#")),
            ("t/d=1/a# t/latest>d=1", "t", Ok("t/d=1/a#")),
            ("t/m/a# t/newest>m", "t/n*", Ok("t/newest/a#")),
            ("t/m/a# u>t", "u", Ok("u/m/a#")),
            ("t/m/a# t/m/up>.. t/self>.", "t", Ok("t/m/a#")),
            ("annex/x t/a#>../annex/x t/b#>../annex/x", "t", Ok("t/a# t/b#")),
            ("t/a# t/lazyjoin-0123456789abcdef/b#", "t", Ok("t/a#")),
            ("t/a# t/b#>a#", "t", Err("t/b#")),
            ("t/d=1>m t/m/a#", "t", Err("t/d=1/a#")),
            ("u/a# t/x>../u t/y>../u", "t", Err("t/y/a#")),
            ("t/a# t/b#>gone", "t", Err("t/b#")),
            ("t/a# t/b#>/dev/null", "t", Err("t/b#")),
        ] {
            let found = list(layout, path);
            assert_eq!(found.as_deref().map_err(String::as_str), expected, "{layout}");
        }
    }
}
