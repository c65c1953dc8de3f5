//! A refreshed result as a table on the cluster: its readers, its files on the workers' disks, and what
//! can happen while it adopts them.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use lazyjoin_model::{SegmentId, Table, TableFile};
use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use lazyjoin_wire::Role;
use serde_json::{Value, json};

use crate::access::Caller;
use crate::harness::{Running, Shell, parquet_files, segment_at, spec, wait_until};
use crate::reading::cat;
use crate::recovering::{lose_coordinators, start};

/// The key is not selected, so the files have a hidden column.
const REFRESH: &str = "join scans parcels --on id --select scan --select city --into out --refresh --stall-timeout 1h";
const QUERY: &str = "SELECT scan, city FROM 'scans/*/*.parquet' JOIN 'parcels.parquet' USING (id)";

/// While the file `errno` exists, every link into a store fails with the error that its length gives, and
/// adds its source to the lines of the file `refused`.
const FAILING_LINKS: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    struct stat about;
    int folder = open(getenv("LINKS"), O_RDONLY | O_CLOEXEC);
    int fails = strstr(to, "/store/") && fstatat(folder, "errno", &about, 0) == 0;
    if (fails) {
        int refused = openat(folder, "refused", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
        dprintf(refused, "%s\n", from);
        close(refused);
    }
    close(folder);
    if (!fails) return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
    errno = about.st_size;
    return -1;
}
"#;

/// A manifest follows its commit. For each, this leaves the file `after-JOB` if the worker has synced that
/// job's folder by then, and otherwise `before-JOB`.
const WATCHED_SYNCS: &str = r#"
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int note(const char *word, const char *store, int flags) {
    char path[4096], pid[16];
    sprintf(pid, "%d", getpid());
    snprintf(path, sizeof path, "%s/%s-%.16s", getenv("LINKS"), word ?: pid, store + strlen("/store/"));
    return close(open(path, O_WRONLY | O_CLOEXEC | flags, 0600)) == 0;
}

int fsync(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    char *store = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/store/") : NULL;
    if (store) note(NULL, store, O_CREAT);
    return syscall(SYS_fsync, file);
}

int rename(const char *from, const char *to) {
    char *store = strstr(to, "/store/");
    if (store && strstr(store, "manifest")) note(note(NULL, store, 0) ? "after" : "before", store, O_CREAT);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"#;

struct Nights {
    cluster: Cluster,
    shell: Shell,
    night: u32,
}

impl Nights {
    /// After the first night.
    fn new(workers: usize) -> Nights {
        Nights::with(spec(workers), FAILING_LINKS)
    }

    fn with(spec: ClusterSpec, library: &str) -> Nights {
        let shell = Shell::empty();
        let env = shell.preload(library, "LINKS").into_iter();
        let spec = env.fold(spec, |spec, (name, value)| spec.with_env(&name, value));
        let cluster = Cluster::start(spec).unwrap();
        let mut nights = Nights { shell: shell.on(&cluster), cluster, night: 4 };
        (0..5).for_each(|day| nights.write_day(day));
        nights.change();
        assert_eq!(nights.shell.json(REFRESH)["refresh"], "full");
        nights
    }

    fn write_day(&self, day: u32) {
        fs::create_dir_all(self.shell.path(&format!("scans/day={day}"))).unwrap();
        self.shell.sql(&format!(
            "COPY (SELECT (7 * i + {day}) % 1100 AS id, 'scan ' || md5('{day} ' || i) AS scan \
             FROM range(2000) t(i)) TO 'scans/day={day}/0.parquet'"
        ));
    }

    /// Adds a day of scans, and moves some parcels and deletes others.
    fn change(&mut self) {
        self.night += 1;
        let night = self.night;
        self.write_day(night);
        self.shell.sql(&format!(
            "COPY (SELECT id, 'city ' || if(id % 40 = {night}, -id, id) AS city FROM range(1000) t(id) \
             WHERE id % 97 <> {night}) TO 'parcels.parquet'"
        ));
        self.shell.ok("load scans scans --replace");
        self.shell.ok("load parcels parcels.parquet --replace");
    }

    fn spawn(&self) -> Running {
        self.shell.spawn(&format!("{REFRESH} --job-id night-{} --json", self.night))
    }

    #[track_caller]
    fn finish(&self, refresh: Running) -> Value {
        let summary = refresh.exits(0).json().unwrap();
        assert_eq!(summary["refresh"], "incremental", "{summary}");
        self.check("out", QUERY);
        summary
    }

    #[track_caller]
    fn pass_night(&mut self) -> Value {
        self.change();
        self.finish(self.spawn())
    }

    /// Starts the next night's refresh, and keeps it from linking until [`Nights::allow_links`].
    fn hold_at_adoption(&mut self) -> Running {
        self.change();
        self.fail_links(libc::ENOENT);
        let mut refresh = self.spawn();
        refresh.until(|_| self.shell.path("refused").exists());
        refresh
    }

    fn fail_links(&self, errno: i32) {
        fs::write(self.shell.path("errno"), vec![0; errno as usize]).unwrap();
    }

    fn allow_links(&self) {
        fs::remove_file(self.shell.path("errno")).unwrap();
    }

    #[track_caller]
    fn check(&self, table: &str, query: &str) {
        self.shell.ok(&format!("export {table} exported"));
        self.shell.check_sql("exported", query);
        fs::remove_dir_all(self.shell.path("exported")).unwrap();
    }

    fn table(&self, name: &str) -> Table {
        Caller::new(&self.cluster, &self.cluster.keys_dir(), Role::Client).table(name)
    }

    fn stored(&self) -> Vec<PathBuf> {
        let stores = self.cluster.workers().map(|it| self.cluster.data_dir(it).join("store"));
        stores.filter(|store| store.exists()).flat_map(|store| parquet_files(&store)).collect()
    }

    /// A file of rows that the held refresh has tried to link, and so means to keep.
    fn kept_file(&self) -> TableFile {
        let files = self.table("out").files;
        let find = || {
            let refused = fs::read_to_string(self.shell.path("refused")).unwrap();
            let sources = refused.lines().filter(|it| it.ends_with(".parquet"));
            let mut segments = sources.map(|it| Some(segment_at(it.as_ref())));
            segments.find_map(|segment| files.iter().find(|it| it.location.segment() == segment))
        };
        wait_until(|| find().is_some());
        find().unwrap().clone()
    }

    fn lose(&self, file: &TableFile) {
        self.cluster.workers().for_each(|node| self.cluster.kill(node));
        let is_copy = |path: &&PathBuf| file.location.segment() == Some(segment_at(path));
        self.stored().iter().filter(is_copy).for_each(|path| fs::remove_file(path).unwrap());
        start(&self.cluster, self.cluster.workers());
    }

    /// Waits until the workers have the files of the present tables, and no others.
    fn wait_until_tidy(&self) {
        let tables = Vec::from_iter(self.shell.tables().iter().map(|name| self.table(name)));
        let files = tables.iter().flat_map(Table::all_files);
        let needed: BTreeSet<SegmentId> = files.filter_map(|it| it.location.segment()).collect();
        wait_until(|| needed == self.stored().iter().map(|path| segment_at(path)).collect());
    }

    /// Waits until the leader counts two copies of each file, and their holders have them.
    fn wait_until_repaired(&self) {
        wait_until(|| {
            let stored = Vec::from_iter(self.stored().iter().map(|path| segment_at(path)));
            let copies = |id| stored.iter().filter(|&&it| Some(it) == id).count();
            let tables = self.shell.json("tables")["tables"].take();
            tables.as_array().unwrap().iter().all(|it| {
                let table = self.table(it["name"].as_str().unwrap());
                it["files_short"] == 0
                    && table.all_files().all(|it| copies(it.location.segment()) > 1)
            })
        });
    }
}

#[test]
fn no_reader_sees_a_struck_row_or_anything_hidden() {
    let mut nights = Nights::new(4);
    nights.pass_night();
    let (summary, table, shell) = (nights.pass_night(), nights.table("out"), &nights.shell);
    assert!((1..table.hidden.len()).contains(&table.vector_files().count()));

    let expected = shell.sql(&format!("{QUERY} ORDER BY ALL"));
    let head = shell.json("head out -n 100000")["head"].take();
    let mut rows: Vec<Vec<String>> = serde_json::from_value(head).unwrap();
    assert_eq!(shell.json("head out -n 700")["head"], json!(rows[..700]));
    rows.sort();
    assert!(rows == expected);
    for described in [summary, shell.json("describe out"), shell.json("segments out")] {
        assert_eq!(described["rows"], expected.len());
    }
    let count = |flags: &str| cat(shell, &format!("cat out {flags}")).1.unwrap();
    let rest = format!("-c city --segments 1-{}", table.files.len() - 1);
    assert_eq!(count("--segments 0") + count(&rest), expected.len());

    shell.ok("join out parcels --on city --how left --select scan --select id --into again");
    nights.check("again", &QUERY.replace("city", "id"));
}

#[test]
fn files_outlive_the_version_that_wrote_them_uncopied_and_go_with_the_table() {
    let mut nights = Nights::new(2);
    let inodes = |nights: &Nights| {
        nights.wait_until_tidy();
        let table = nights.table("out");
        let has_rows = |path: &PathBuf| {
            table
                .files
                .iter()
                .any(|it| it.location.segment() == Some(segment_at(path)) && it.stats.rows > 100)
        };
        let paths = nights.stored().into_iter().filter(has_rows);
        // An open file keeps its inode's number from being used again.
        Vec::from_iter(paths.map(|path| fs::File::open(path).unwrap()))
    };
    let before = inodes(&nights);
    nights.pass_night();
    let numbers = |files: &[fs::File]| {
        BTreeSet::from_iter(files.iter().map(|it| it.metadata().unwrap().ino()))
    };
    assert!(!numbers(&before).is_disjoint(&numbers(&inodes(&nights))));
    assert!(before.iter().all(|file| file.metadata().unwrap().nlink() <= 1));

    nights.shell.ok("drop out");
    nights.wait_until_tidy();
    assert!(before.iter().all(|file| file.metadata().unwrap().nlink() == 0));
}

#[test]
fn hidden_files_and_the_record_survive_a_repair_a_recovery_and_a_retirement() {
    let mut nights = Nights::new(3);
    nights.pass_night();
    let Nights { cluster, shell, .. } = &nights;
    cluster.kill(Node::Worker(0));
    fs::remove_dir_all(cluster.data_dir(Node::Worker(0)).join("store")).unwrap();
    cluster.start_node(Node::Worker(0)).unwrap();
    cluster.wait_until_up().unwrap();
    nights.wait_until_repaired();
    lose_coordinators(cluster);
    shell.ok("recover");
    nights.wait_until_repaired();
    shell.ok(&format!("retire {}", cluster.address(Node::Worker(1))));
    cluster.kill(Node::Worker(1));
    cluster.wipe(Node::Worker(1)).unwrap();
    assert!(nights.table("out").all_files().all(|file| file.holders.len() == 2));
    nights.check("out", QUERY);
    nights.pass_night();
}

#[test]
fn a_table_that_has_lost_its_index_is_still_read_and_is_then_joined_in_full() {
    let mut nights = Nights::new(2);
    // After one night, every hidden file is a part of the index, and the next tally reads all of those.
    nights.lose(&nights.table("out").hidden[0]);
    wait_until(|| nights.table("out").hidden[0].holders.is_empty());
    wait_until(|| nights.shell.json("tables")["tables"][0]["files_unavailable"] == 0);
    nights.check("out", QUERY);
    nights.change();
    assert_eq!(nights.shell.json(REFRESH)["refresh"], "full");
    nights.check("out", QUERY);
}

#[test]
fn a_file_system_without_hard_links_copies_the_files() {
    let mut nights = Nights::new(2);
    nights.fail_links(libc::EPERM);
    nights.pass_night();
    assert!(nights.shell.path("refused").exists());
    nights.wait_until_tidy();
}

#[test]
fn the_files_of_a_holder_that_dies_before_it_links_are_copied_before_the_commit() {
    let mut nights = Nights::new(3);
    let refresh = nights.hold_at_adoption();
    let address = nights.shell.json("segments out")["segments"][0]["holders"][0]["address"].take();
    let is_it = |&node: &Node| address == nights.cluster.address(node).to_string();
    let holder = nights.cluster.workers().find(is_it).unwrap();
    nights.cluster.kill(holder);
    nights.allow_links();
    nights.finish(refresh);

    let (table, stored) = (nights.table("out"), nights.stored());
    for file in table.all_files() {
        let is_copy = |path: &&PathBuf| file.location.segment() == Some(segment_at(path));
        assert_eq!((file.holders.len(), stored.iter().filter(is_copy).count()), (2, 2));
    }
}

#[test]
fn a_refresh_that_loses_a_file_before_it_is_linked_joins_only_its_group_again() {
    let mut nights = Nights::new(2);
    let refresh = nights.hold_at_adoption();
    nights.lose(&nights.kept_file());
    nights.allow_links();
    let reason = nights.finish(refresh)["refresh_reason"].to_string();
    assert!(reason.contains("to compact or mend"), "{reason}");
    nights.wait_until_tidy();
}

#[test]
fn a_map_that_is_found_lost_during_a_night_is_made_again() {
    let coordinator_args = vec!["--changed-keys-max=8".into()];
    let spec = ClusterSpec { coordinator_args, ..spec(2) };
    let mut nights = Nights::with(spec.with_env("LAZYJOIN_SCRUB_INTERVAL", "1000h"), FAILING_LINKS);
    // An idle night finds the loss when the copies are read back, and any other when it searches the map.
    for is_idle in [false, true] {
        nights.pass_night();
        nights.wait_until_tidy();
        let version = nights.table("out").job;
        let is_map = |path: &&PathBuf| {
            let columns =
                format!("FROM parquet_schema('{}') WHERE name = 'number'", path.display());
            let has_footer = fs::read(path).unwrap().ends_with(b"PAR1");
            segment_at(path).job == version && has_footer && !nights.shell.sql(&columns).is_empty()
        };
        let stored = nights.stored();
        let lost = segment_at(stored.iter().find(is_map).unwrap());
        if is_idle {
            nights.night += 100;
        } else {
            nights.change();
        }
        let copies = stored.iter().filter(|path| segment_at(path) == lost);
        copies.for_each(|path| fs::remove_file(path).unwrap());
        nights.finish(nights.spawn());
    }
}

#[test]
fn a_refresh_that_finds_files_gone_does_not_wait_for_them() {
    // If no parcel changes, no stage reads the files, so only their links fail.
    for changes_parcels in [true, false] {
        let unscrubbed = spec(2).with_env("LAZYJOIN_SCRUB_INTERVAL", "1000h");
        let mut nights = Nights::with(unscrubbed, FAILING_LINKS);
        if changes_parcels {
            nights.change();
        } else {
            nights.write_day(9);
            nights.shell.ok("load scans scans --replace");
        }
        nights.wait_until_tidy();
        let version = nights.table("out").job;
        let copies = nights.stored().into_iter().filter(|path| segment_at(path).job == version);
        copies.for_each(|path| fs::remove_file(path).unwrap());
        nights.spawn().exits(0);
        nights.check("out", QUERY);
    }
}

#[test]
fn a_table_whose_rows_are_right_still_gets_its_copies_across_racks() {
    let racks = ["a", "a", "a", "b"].map(String::from).into();
    let mut nights = Nights::with(ClusterSpec { racks, ..spec(4) }, FAILING_LINKS);
    nights.change();
    let shell = &nights.shell;
    let before = shell.json(&format!("{REFRESH} --copies-across machines"));
    let command = format!("{REFRESH} --copies-across racks");
    assert_eq!(shell.json(&format!("{command} --dry-run"))["refresh"], "incremental");
    assert_ne!(shell.json(&command)["redundancy"], before["redundancy"]);
    let in_b = parquet_files(&nights.cluster.data_dir(Node::Worker(3)).join("store"));
    let in_b = BTreeSet::from_iter(in_b.iter().map(|path| Some(segment_at(path))));
    assert!(nights.table("out").all_files().all(|it| in_b.contains(&it.location.segment())));
    nights.check("out", QUERY);
}

#[test]
fn nothing_hidden_depends_on_an_ephemeral_worker() {
    let mut nights = Nights::with(ClusterSpec { stable_workers: 2, ..spec(4) }, FAILING_LINKS);
    nights.pass_night();
    (2..4).for_each(|worker| nights.cluster.kill(Node::Worker(worker)));
    nights.pass_night();
}

#[test]
fn links_are_synced_before_the_commit() {
    let mut nights = Nights::with(spec(2), WATCHED_SYNCS);
    nights.pass_night();
    let names = nights.shell.names();
    assert!(names.contains(&format!("after-{}", nights.table("out").job)));
    assert!(!names.iter().any(|name| name.starts_with("before-")), "{names:?}");
}

#[test]
fn an_adoption_outlasts_the_restart_of_every_node() {
    let mut nights = Nights::new(3);
    let refresh = nights.hold_at_adoption();
    nights.cluster.nodes().for_each(|node| nights.cluster.kill(node));
    nights.allow_links();
    start(&nights.cluster, nights.cluster.nodes());
    refresh.exits(0);
    nights.wait_until_tidy();
    nights.check("out", QUERY);
}

#[test]
fn a_cancelled_refresh_leaves_the_last_version_whole_and_nothing_else() {
    let mut nights = Nights::new(3);
    nights.pass_night();
    nights.shell.sql(&format!("COPY ({QUERY}) TO 'last.parquet'"));
    let refresh = nights.hold_at_adoption();
    nights.check("out", "FROM 'last.parquet'");
    nights.shell.ok(&format!("cancel night-{}", nights.night));
    refresh.exits(1);
    nights.allow_links();
    nights.wait_until_tidy();
    nights.check("out", "FROM 'last.parquet'");
    nights.pass_night();
}

#[test]
fn a_refresh_keeps_the_files_of_a_table_that_is_dropped_under_it() {
    let mut nights = Nights::new(3);
    let refresh = nights.hold_at_adoption();
    nights.shell.ok("drop out");
    // Orders take effect in turn, so a deletion for the first drop would come before this one.
    nights.shell.ok("load other parcels.parquet");
    let other = nights.table("other").job;
    nights.shell.ok("drop other");
    wait_until(|| nights.stored().iter().all(|path| segment_at(path).job != other));
    nights.allow_links();
    refresh.exits(0);
    nights.wait_until_tidy();
    nights.check("out", QUERY);
}

#[test]
fn a_refresh_does_not_replace_the_table_of_a_rival_that_overtook_it() {
    let mut nights = Nights::new(3);
    let refresh = nights.hold_at_adoption();
    nights.shell.ok("load out parcels.parquet --replace");
    nights.allow_links();
    let outcome = refresh.wait();
    assert_eq!(outcome.json().unwrap()["error_kind"], "table_exists", "{outcome:#?}");
    nights.wait_until_tidy();
    nights.check("out", "FROM 'parcels.parquet'");
}

#[test]
fn two_refreshes_of_one_version_both_commit() {
    let mut nights = Nights::new(3);
    let first = nights.hold_at_adoption();
    let second = nights.shell.spawn_job(REFRESH, "second");
    nights.allow_links();
    second.exits(0);
    first.exits(0);
    nights.wait_until_tidy();
    nights.check("out", QUERY);
    nights.pass_night();
}

#[test]
fn a_table_whose_rows_are_all_struck_is_exported_and_joined_with_its_columns() {
    let nights = Nights::new(2);
    let shell = &nights.shell;
    shell.sql("COPY (SELECT -1::BIGINT AS id, 'city' AS city) TO 'parcels.parquet'");
    shell.ok("load parcels parcels.parquet --replace");
    assert_eq!(shell.json(REFRESH)["rows"], 0);
    shell.ok("export out exported");
    assert_eq!(shell.sql("SELECT count(scan) + count(city) FROM 'exported/*.parquet'"), [["0"]]);
    assert_eq!(shell.json("head out")["head"], json!([]));
    assert_eq!(shell.json("join parcels out --on city --how left --into again")["rows"], 1);
}
