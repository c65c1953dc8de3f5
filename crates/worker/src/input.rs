//! The `--input` folder. Every path that comes from the network passes through here, and none that
//! leads outside the folder gets further. All calls block.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Component, Path, PathBuf};

use lazyjoin_model::{
    DELTA_LOG_FOLDER, DELTA_OUTSIDE_S3, MARKER_BYTES, is_hidden, is_named_parquet, is_table_file,
};
use lazyjoin_protocol::Fault;

use crate::disk::read_fault;

pub struct Input(pub Option<PathBuf>);

impl Input {
    /// The real path of a relative one, with every link followed.
    pub fn resolve(&self, relative: &str) -> Result<PathBuf, Fault> {
        let relative = normalize(relative)?;
        let root = self.0.as_ref().ok_or(Fault::Missing)?.canonicalize().map_err(read_fault)?;
        let real = root.join(relative).canonicalize().map_err(read_fault)?;
        if real.starts_with(&root) { Ok(real) } else { Err(Fault::Escapes) }
    }

    /// The relative paths of the Parquet files under `folder`, in order. An error names its path.
    pub fn list(&self, folder: &str) -> Result<Vec<String>, (String, Fault)> {
        let start = normalize(folder).map_err(|fault| (folder.to_owned(), fault))?;
        if self.resolve(&start) == Err(Fault::Missing) {
            return Ok(Vec::new());
        }
        let (mut files, mut unvisited, mut visited) =
            (Vec::new(), vec![start.clone()], HashSet::new());
        while let Some(relative) = unvisited.pop() {
            let named = |fault| (relative.clone(), fault);
            let real = self.resolve(&relative).map_err(named)?;
            if real.is_file() {
                if relative == start || is_wanted(&relative, &real).map_err(named)? {
                    files.push(relative);
                }
            } else if real.is_dir() && visited.insert(real.clone()) {
                let names = visible_names(&real).map_err(named)?;
                let prefix = if relative.is_empty() { relative } else { relative + "/" };
                unvisited.extend(names.iter().map(|name| format!("{prefix}{name}")));
            }
        }
        files.sort();
        Ok(files)
    }
}

/// The one spelling of a path, by which copies on different workers are known to be the same file.
fn normalize(relative: &str) -> Result<String, Fault> {
    let names = Path::new(relative).components().filter_map(|component| match component {
        Component::CurDir => None,
        Component::Normal(name) => Some(Ok(name.to_string_lossy())),
        _ => Some(Err(Fault::Escapes)),
    });
    Ok(names.collect::<Result<Vec<_>, _>>()?.join("/"))
}

fn is_wanted(relative: &str, real: &Path) -> Result<bool, Fault> {
    let name = relative.rsplit_once('/').map_or(relative, |(_, name)| name);
    if is_named_parquet(name) {
        return Ok(true);
    }
    let mut head = Vec::new();
    File::open(real)
        .and_then(|it| it.take(MARKER_BYTES).read_to_end(&mut head))
        .map_err(read_fault)?;
    is_table_file(name, &head).map_err(|why| Fault::Unreadable(why.into()))
}

/// Sorted, so that every worker reaches a folder with two names by the same one.
fn visible_names(folder: &Path) -> Result<Vec<String>, Fault> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder).map_err(read_fault)? {
        let name = entry.map_err(read_fault)?.file_name();
        let shown = name.to_string_lossy();
        if shown == DELTA_LOG_FOLDER {
            return Err(Fault::Unreadable(DELTA_OUTSIDE_S3.into()));
        }
        if is_hidden(&shown) {
            continue;
        }
        let not_text = || Fault::Unreadable(format!("the name `{shown}` is not UTF-8"));
        names.push(name.to_str().ok_or_else(not_text)?.to_owned());
    }
    names.sort();
    Ok(names)
}

#[cfg(test)]
mod tests {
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
        assert_eq!(input.list("./t/").unwrap(), ["t/b.parquet", "t/day=1/a.parquet"]);
        assert_eq!(input.list("u/d.parquet").unwrap(), ["u/d.parquet"]);
        assert_eq!(input.list("absent"), Ok(Vec::new()));
        assert_eq!(Input(None).list("t"), Ok(Vec::new()));
    }

    #[test]
    fn no_path_leads_outside() {
        let (folder, input) = input_with(&["in/t/a.parquet", "in-secret/b.parquet"]);
        let outside = folder.path().join("in-secret/b.parquet");
        symlink(&outside, folder.path().join("in/t/link.parquet")).unwrap();
        for path in ["../in-secret", "t/../../x", outside.to_str().unwrap(), "t/link.parquet"] {
            assert_eq!(input.resolve(path), Err(Fault::Escapes), "{path}");
        }
        assert_eq!(input.list("t"), Err(("t/link.parquet".into(), Fault::Escapes)));
    }
}
