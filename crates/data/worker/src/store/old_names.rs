//! The chosen job names that are too many for a record each. The catalog keeps them for good, and so must the disks
//! from which a recovery rebuilds it, or an old append would run again. Calls block.
//!
//! They are lines of one file that only grows, by about 36 bytes for each. A line counts only if it is whole.

use std::fs::{self, File};
use std::io::{self, Write};

use lazyjoin_model::Fact;

use super::names;
use crate::disk::{Disk, unless_absent};

const FILE_NAME: &str = "spent.lazyjoin";

/// They are synced once it succeeds.
pub fn add(disk: &Disk, spent: impl Iterator<Item = Fact>) -> io::Result<()> {
    let text: String = spent.map(|fact| format!("\n{};", names::of_fact(fact).1)).collect();
    disk.watch(|| {
        let mut file = File::options().create(true).append(true).open(disk.data.join(FILE_NAME))?;
        file.write_all(text.as_bytes())?;
        file.sync_data()
    })?;
    disk.sync(&disk.data)
}

pub fn list(disk: &Disk) -> io::Result<Vec<Fact>> {
    let bytes = disk.watch(|| unless_absent(fs::read(disk.data.join(FILE_NAME))))?;
    let text = String::from_utf8_lossy(bytes.as_deref().unwrap_or_default());
    let whole = text.lines().filter_map(|line| Some(line.split_once(';')?.0));
    Ok(whole.filter_map(|name| names::parse_fact(names::SPENT_FOLDER, name)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_is_no_name_and_spoils_no_other() {
        let data = tempfile::tempdir().unwrap();
        let (disk, path) = (Disk::new(data.path().into()), data.path().join(FILE_NAME));
        let name = |number| Fact::Spent(([7; 16], number));
        add(&disk, [name(5), name(12)].into_iter()).unwrap();
        let text = fs::read(&path).unwrap();
        fs::write(&path, &text[..text.len() - 2]).unwrap();
        add(&disk, [name(6)].into_iter()).unwrap();
        assert_eq!(list(&disk).unwrap(), [name(5), name(6)]);
    }
}
