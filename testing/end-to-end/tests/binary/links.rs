//! A folder has the same rows for every command, whatever links and names it holds, and no link leads
//! a worker out of its `--input`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, cluster, copy_folder, spec};
use crate::samples::{self, numbers};

fn write_three_rows(path: &Path) {
    samples::write(path, [("id", numbers(0..3))]);
}

/// The rows that `attach`, `load`, a local join and a `file://` input find in a folder that lies in
/// the first worker's input. It is `None` where the command refuses the folder.
fn rows_by_command(cluster: &Cluster, shell: &Shell, folder: &str) -> [Option<u64>; 4] {
    let path = cluster.input_dir(0).join(folder).display().to_string();
    let alone = "parcels --on id --how left --select id --coordinators= --into";
    let rows = |line: String| {
        let output = shell.command(&format!("{line} --replace --json")).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 2)), "{line}: {output:?}");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["rows"].as_u64()
    };
    let (attach, load) = (format!("attach t {folder} --min-copies 1"), format!("load t {path}"));
    [attach, load, format!("join {path} {alone} out"), format!("join file://{path} {alone} out")]
        .map(rows)
}

#[test]
fn every_command_takes_the_same_files_from_a_folder() {
    let (cluster, shell) = cluster(2);
    fs::remove_dir_all(shell.path("parcels")).unwrap();
    write_three_rows(&shell.path("parcels/0.parquet"));
    let input = cluster.input_dir(0);
    for (folder, link, target, rows) in [
        ("file", "day=2/0.parquet", "../day=1/0.parquet", Some(6)),
        ("folder", "day=2", "day=1", Some(6)),
        ("alias", "latest", "day=1", Some(3)),
        ("loop", "self", ".", Some(3)),
        ("twice", "day=1/latest.parquet", "0.parquet", None),
        ("dangling", "day=1/1.parquet", "gone", None),
    ] {
        write_three_rows(&input.join(folder).join("day=1/0.parquet"));
        let link = input.join(folder).join(link);
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        symlink(target, link).unwrap();
        assert_eq!(rows_by_command(&cluster, &shell, folder), [rows; 4], "{folder}");
    }

    // The `object_store` crate takes such a name for one of its own unfinished files.
    write_three_rows(&input.join("odd/part#1"));
    write_three_rows(&input.join("odd/0.parquet"));
    assert_eq!(rows_by_command(&cluster, &shell, "odd"), [Some(6); 4]);

    for (folder, name, bytes, rows) in [
        ("impala", "1.parq", "", None),
        ("upper", "1.PARQUET", "", None),
        ("saved", "1.parq.bak", "PAR1", None),
        ("shouted", "1.PARQUET.old", "PAR1", None),
        ("damaged", "000001_0", "\0\0\0\0 and the rest", None),
        ("bucketed", "000001_0", "", Some(3)),
        ("noted", "2027_01_notes", "text", Some(3)),
    ] {
        write_three_rows(&input.join(folder).join("000000_0"));
        fs::write(input.join(folder).join(name), bytes).unwrap();
        assert_eq!(rows_by_command(&cluster, &shell, folder), [rows; 4], "{folder}");
    }

    let cities =
        [b"city=B\xf8", b"city=B\xe5"].map(|it| input.join("latin").join(OsStr::from_bytes(it)));
    cities.iter().for_each(|city| write_three_rows(&city.join("0.parquet")));
    assert_eq!(rows_by_command(&cluster, &shell, "latin"), [None; 4]);
    assert_eq!(shell.command("load named").args(cities).output().unwrap().status.code(), Some(2));
}

#[test]
fn a_link_on_one_worker_does_not_double_a_table() {
    let (cluster, shell) = cluster(2);
    write_three_rows(&cluster.input_dir(0).join("t/2027-01-01/0.parquet"));
    copy_folder(&cluster.input_dir(0), &cluster.input_dir(1));
    symlink("2027-01-01", cluster.input_dir(0).join("t/latest")).unwrap();
    assert_eq!(shell.json("attach t t")["rows"], 3);
}

/// Once `$SWAP/swap` exists, the worker's n-th resolution of a path that ends in `0.parquet` is
/// followed at once by an exchange of the two paths that are named in it, after the number n.
const SWAP_AFTER_THE_CHECK: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

char *realpath(const char *path, char *into) {
    static int calls;
    char *real = ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(path, into);
    char order[4096], first[4096], second[4096];
    int wanted;
    snprintf(order, sizeof order, "%s/swap", getenv("SWAP"));
    FILE *file = real && strstr(path, "/t/0.parquet") ? fopen(order, "r") : NULL;
    if (!file) return real;
    if (fscanf(file, "%d %s %s", &wanted, first, second) == 3 && ++calls == wanted) {
        renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE);
        unlink(order);
        calls = 0;
    }
    fclose(file);
    return real;
}
"#;

#[test]
fn a_link_that_is_swapped_in_after_any_check_leads_nowhere_outside_the_input() {
    let shell = Shell::empty();
    let env = shell.preload(SWAP_AFTER_THE_CHECK, "SWAP");
    let cluster = Cluster::start(ClusterSpec { env, ..spec(2) }).unwrap();
    let (shell, input) = (shell.on(&cluster), cluster.input_dir(0));
    samples::write(&shell.path("private/0.parquet"), [("id", numbers(0..7))]);
    let (file, link) = (input.join("t/0.parquet"), input.join("t/.link"));
    for check in 1.. {
        fs::remove_dir_all(input.join("t")).ok();
        write_three_rows(&file);
        symlink(shell.path("private/0.parquet"), &link).unwrap();
        let order = format!("{check} {} {}", file.display(), link.display());
        fs::write(shell.path("swap"), order).unwrap();
        let attach = shell.command("attach t t --min-copies 1 --replace --json").output().unwrap();
        let answer: serde_json::Value = serde_json::from_slice(&attach.stdout).unwrap();
        if shell.path("swap").exists() {
            assert!(check > 1 && answer["rows"] == 3, "{check}: {answer}");
            break;
        }
        assert_eq!(attach.status.code(), Some(2), "{check}: {answer}");
    }
}
