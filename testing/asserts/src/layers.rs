//! Holds a crate's imports to the layers that its opening comment states.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A module's path below the crate's root, such as `["jobs", "load"]`.
type Module = Vec<String>;

/// What each module of one crate names, outside its comments and tests.
pub struct Imports {
    named: BTreeMap<Module, BTreeSet<Module>>,
    root: String,
}

impl Imports {
    pub fn of_crate(folder: impl AsRef<Path>) -> Imports {
        let mut sources = BTreeMap::new();
        read_folder(&folder.as_ref().join("src"), &[], &mut sources);
        let imports_of = |(module, source): (&Module, &String)| {
            let mut imported = BTreeSet::new();
            for mut path in paths(module, source) {
                while !sources.contains_key(&path) {
                    path.pop();
                }
                imported.insert(path);
            }
            imported.remove(module);
            (module.clone(), imported)
        };
        let named = sources.iter().map(imports_of).collect();
        Imports { named, root: sources[&Module::new()].clone() }
    }

    /// Each top module, or *part*, has a row ``| LAYER | `part` | ...`` in the opening comment of `lib.rs`, and
    /// may import only from lower layers. It may import nothing from the root, which would hide where that comes from.
    pub fn assert_layered(&self) {
        let mut layers = BTreeMap::new();
        for row in self.root.lines().filter_map(|it| it.strip_prefix("//! |")) {
            let cells = Vec::from_iter(row.split('|').map(str::trim));
            if let Ok(layer) = cells[0].parse::<u32>() {
                layers.insert(cells[1].trim_matches(['`', '/']), layer);
            }
        }
        let layer =
            |part: &str| *layers.get(part).unwrap_or_else(|| panic!("`{part}` has no layer"));
        for (module, imported) in &self.named {
            let Some(part) = module.first() else { continue };
            let (own, name) = (layer(part), module.join("::"));
            for other in imported {
                let other = other.first().unwrap_or_else(|| panic!("`{name}` imports the root"));
                assert!(other == part || layer(other) < own, "`{name}` imports `{other}`");
            }
        }
    }

    /// This holds inside the parts too. A module counts as naming its children.
    pub fn assert_no_cycle_of_files(&self) {
        let mut left = self.named.clone();
        for child in self.named.keys() {
            if let Some((_, parent)) = child.split_last() {
                left.get_mut(parent).unwrap().insert(child.clone());
            }
        }
        loop {
            let (count, old) = (left.len(), left.clone());
            let is_imported = |module: &Module| old.values().any(|it| it.contains(module));
            left.retain(|module, it| {
                is_imported(module) && it.iter().any(|it| old.contains_key(it))
            });
            if left.len() == count {
                break;
            }
        }
        let names = Vec::from_iter(left.keys().map(|module| module.join("::")));
        assert!(names.is_empty(), "these modules are in a cycle, or between two: {names:?}");
    }
}

fn read_folder(folder: &Path, module: &[String], sources: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let mut module = module.to_vec();
        module.extend((!["lib", "mod"].contains(&name)).then(|| name.into()));
        if path.is_dir() {
            read_folder(&path, &module, sources);
        } else if path.extension().is_some_and(|it| it == "rs") && name != "tests" {
            sources.insert(module, fs::read_to_string(path).unwrap());
        }
    }
}

/// Every path that begins with `crate::` or `super::`, made absolute, and with its braces expanded.
fn paths(module: &Module, source: &str) -> Vec<Module> {
    let lines = source.lines().take_while(|&line| line != "mod tests {");
    let code = String::from_iter(lines.map(|line| line.split("//").next().unwrap()));
    let (mut paths, mut open) = (Vec::new(), Vec::<Module>::new());
    let mut path: Option<Module> = None;
    let is_end = |it: char| !it.is_alphanumeric() && it != '_' && it != ':';
    for piece in code.split_inclusive(is_end) {
        let word = piece.trim_end_matches(is_end);
        for name in word.split("::").filter(|name| !name.is_empty()) {
            match name {
                "crate" if word.contains("::") => path = Some(Vec::new()),
                "super" if word.contains("::") => _ = path.get_or_insert(module.clone()).pop(),
                _ => {
                    path = path.or(open.last().cloned());
                    path.iter_mut().for_each(|path| path.push(name.into()));
                }
            }
        }
        if piece.ends_with("::{") {
            open.extend(path.take());
        } else if piece.ends_with('}') {
            open.pop();
        }
        paths.extend(path.take());
    }
    paths
}
