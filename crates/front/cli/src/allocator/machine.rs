//! How much memory this process can have.

use std::fs;
use std::path::Path;

/// The memory of this machine, or less if a container, a systemd unit or a batch system limits this process.
pub fn machine_bytes() -> u64 {
    // SAFETY: `sysconf` takes and returns plain integers.
    let pages = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) };
    let physical = (pages as u64).saturating_mul(rustix::param::page_size() as u64);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_else(|_| "0::/".into());
    least_limit(&groups, Path::new("/sys/fs/cgroup")).map_or(physical, |it| it.min(physical))
}

/// Of the control groups that are listed, and of all above them. A container may see its own as the `root`.
fn least_limit(groups: &str, root: &Path) -> Option<u64> {
    let files = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (folder, names) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join("memory"), &["memory.limit_in_bytes"][..])
            }
            _ => return None,
        };
        let folders =
            Path::new(group.trim_start_matches('/')).ancestors().map(move |it| folder.join(it));
        Some(folders.flat_map(move |it| names.iter().map(move |name| it.join(name))))
    });
    files.flatten().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_above_the_process_counts_in_either_version_of_cgroups() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("memory.max", "900\n"),
            ("batch/memory.max", "500\n"),
            ("batch/job/memory.max", "max\n"),
            ("other/memory.high", "100\n"),
            ("memory/batch/memory.limit_in_bytes", "300\n"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limit = |groups| least_limit(groups, root.path());
        assert_eq!(limit("0::/batch/job\n"), Some(500));
        assert_eq!(limit("0::/other\n"), Some(100));
        assert_eq!(limit("0::/not/mounted/here\n"), Some(900));
        assert_eq!(limit("5:cpu:/other\n4:memory:/batch/job\n"), Some(300));
        assert_eq!(limit("5:cpu:/other\n"), None);
    }
}
