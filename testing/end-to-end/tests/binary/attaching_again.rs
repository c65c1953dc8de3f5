//! An attach does not read a file that is unchanged since an earlier one, and reads every file that has changed.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lazyjoin_testbed::{Cluster, Node};
use parquet::file::properties::WriterProperties;

use crate::harness::{Shell, cluster, wait_until};
use crate::samples::{numbers, write_batch};

const ROWS: i64 = 500_000;
const ATTACH: &str = "attach t t --min-copies 1 --replace";

/// Every such file has the same size, and its values add up to `ROWS * value`.
pub fn write_constant(path: &Path, value: i64) {
    let batch = arrow_array::RecordBatch::try_from_iter([("v", numbers((0..ROWS).map(|_| value)))]);
    write_batch(
        path,
        &batch.unwrap(),
        WriterProperties::builder().set_dictionary_enabled(false).build(),
    );
}

fn one_file() -> (Cluster, Shell, PathBuf) {
    let (cluster, shell) = cluster(2);
    let path = cluster.input_dir(0).join("t/0.parquet");
    write_constant(&path, 1);
    (cluster, shell, path)
}

/// Keeps the inode, the size and the time of modification.
fn rewrite(path: &Path, value: i64, shell: &Shell) {
    write_constant(&shell.path("new.parquet"), value);
    let (before, file) =
        (path.metadata().unwrap(), File::options().write(true).open(path).unwrap());
    file.write_all_at(&fs::read(shell.path("new.parquet")).unwrap(), 0).unwrap();
    file.set_modified(before.modified().unwrap()).unwrap();
    let visible = |it: &fs::Metadata| (it.ino(), it.len(), it.modified().unwrap());
    assert_eq!(visible(&path.metadata().unwrap()), visible(&before));
}

fn wait_until_settled(path: &Path) {
    let changed_at = UNIX_EPOCH + Duration::from_secs(path.metadata().unwrap().ctime() as u64);
    wait_until(|| SystemTime::now() > changed_at + Duration::from_secs(3));
}

/// Whether the attach has made the first worker read as many bytes as the file has.
fn is_read_by_attach(path: &Path, cluster: &Cluster, shell: &Shell) -> bool {
    let read_bytes = || {
        let io = fs::read_to_string(format!(
            "/proc/{}/io",
            cluster.process_id(Node::Worker(0)).unwrap()
        ));
        io.unwrap().split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    let before = read_bytes();
    assert_eq!(shell.json(ATTACH)["rows"], ROWS);
    read_bytes() - before >= path.metadata().unwrap().len()
}

#[track_caller]
fn assert_has_value(shell: &Shell, value: i64) {
    shell.ok("export t exported");
    assert_eq!(
        shell.sql("SELECT sum(v) FROM 'exported/*.parquet'"),
        [[(ROWS * value).to_string()]]
    );
    fs::remove_dir_all(shell.path("exported")).unwrap();
}

#[test]
fn an_unchanged_file_is_not_read_again_even_after_a_restart_and_nothing_is_left_after_a_drop() {
    let (cluster, shell, path) = one_file();
    wait_until_settled(&path);
    assert!(is_read_by_attach(&path, &cluster, &shell));
    assert!(!is_read_by_attach(&path, &cluster, &shell));
    cluster.restart(Node::Worker(0)).unwrap();
    cluster.wait_until_up().unwrap();
    assert!(!is_read_by_attach(&path, &cluster, &shell));
    assert_has_value(&shell, 1);

    shell.ok("drop t");
    let store = cluster.data_dir(Node::Worker(0)).join("store");
    wait_until(|| fs::read_dir(&store).unwrap().count() == 0);
}

#[test]
fn a_rewrite_that_restores_the_size_and_the_time_is_read() {
    let (cluster, shell, path) = one_file();
    wait_until_settled(&path);
    shell.ok(ATTACH);
    rewrite(&path, 2, &shell);
    wait_until_settled(&path);
    assert!(is_read_by_attach(&path, &cluster, &shell));
    assert_has_value(&shell, 2);
}

fn map(file: &File) -> &'static mut [u8] {
    let (bytes, fd) =
        (file.metadata().unwrap().len() as usize, std::os::fd::AsRawFd::as_raw_fd(file));
    // SAFETY: the file has this length for as long as the test runs, and only this slice writes to it.
    unsafe {
        let access = libc::PROT_READ | libc::PROT_WRITE;
        let start = libc::mmap(std::ptr::null_mut(), bytes, access, libc::MAP_SHARED, fd, 0);
        assert_ne!(start, libc::MAP_FAILED);
        std::slice::from_raw_parts_mut(start.cast::<u8>(), bytes)
    }
}

#[test]
fn a_write_to_mapped_memory_that_was_dirty_at_the_last_attach_is_read() {
    let (_cluster, shell, path) = one_file();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    write_constant(&shell.path("new.parquet"), 2);
    let (mapped, old) = (map(&file), fs::read(&path).unwrap());
    mapped.copy_from_slice(&old);
    wait_until_settled(&path);
    shell.ok(ATTACH);
    mapped.copy_from_slice(&fs::read(shell.path("new.parquet")).unwrap());
    shell.ok(ATTACH);
    assert_has_value(&shell, 2);
}

/// A write within the tick of the last one changes no time. So does a write to mapped memory that is dirty
/// already, which is how a test can be sure to make one.
#[test]
fn a_rewrite_that_changes_no_time_at_all_is_read_if_the_last_attach_came_just_after_a_change() {
    let (_cluster, shell, path) = one_file();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    let stamp = || file.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    write_constant(&shell.path("new.parquet"), 2);
    let (old, new) = (fs::read(&path).unwrap(), fs::read(shell.path("new.parquet")).unwrap());
    let mapped = map(&file);
    // On a busy machine the attach may come late, or the kernel may clean the pages meanwhile.
    wait_until(|| {
        let began = std::time::Instant::now();
        mapped.copy_from_slice(&old);
        file.set_modified(UNIX_EPOCH).unwrap();
        let attached = stamp();
        shell.ok(ATTACH);
        mapped.copy_from_slice(&new);
        began.elapsed() < Duration::from_secs(2) && stamp() == attached
    });
    wait_until_settled(&path);
    shell.ok(ATTACH);
    assert_has_value(&shell, 2);
}
