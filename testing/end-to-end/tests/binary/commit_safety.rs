//! A commit to a Delta or Iceberg table destroys nothing, and nothing destroys it: not another join, not
//! Spark's rename, and not a broken connection.

use std::fs;
use std::time::{Duration, SystemTime};

use lazyjoin_testbed::s3::{Gate, ServerMode};

use crate::harness::{JOIN, Running, Shell};
use crate::s3::Lake;
use crate::table_logs::{copy_ids, held_at, python, with_ids};

const FORMATS: [&str; 2] = ["delta", "iceberg"];
const UUID: &str = "7f1c0b5e-3a52-4c07-9d0e-5b1f6a2c8e41";

fn into(folder: &str, format: &str, flags: &str) -> String {
    copy_ids(&format!("s3://lake/{folder}"), &format!("--format {format} {flags}"))
}

/// Starts a join, and stops its process while it uploads its result.
fn paused(lake: &Lake, line: &str) -> Running {
    let join = held_at(lake, Gate::Upload, line);
    join.signal(libc::SIGSTOP);
    lake.release(ServerMode::Normal);
    join
}

fn rows(shell: &Shell, table: &str) -> u64 {
    let read = format!("join {table} {table} --on id --how semi --into read --replace");
    shell.json(&read)["rows"].as_u64().unwrap()
}

#[test]
fn a_full_refresh_or_a_replace_erases_no_table_that_it_had_no_right_to() {
    let lake = with_ids(Lake::alone());
    for format in FORMATS {
        for (case, slow, quick) in [
            ("created", "--refresh", ""),
            ("replaced", "--refresh", "--replace"),
            ("refreshed", "--refresh --how left", "--replace"),
            ("unseen", "--replace", ""),
        ] {
            let folder = format!("{format}-{case}");
            if case == "refreshed" {
                lake.shell.ok(&into(&folder, format, "--refresh"));
            }
            let slow = paused(&lake, &into(&folder, format, slow));
            lake.shell.ok(&into(&folder, format, &format!("{quick} --left-where id=1")));
            slow.signal(libc::SIGCONT);
            assert!(slow.exits(1).stderr.contains("nothing was published"));
            assert_eq!(rows(&lake.shell, &format!("s3://lake/{folder}")), 1, "{folder}");
        }
    }
}

/// Pairs of joins that create tables in one folder, or one inside the other.
fn clashing_joins() -> Vec<[String; 2]> {
    let mut pairs = Vec::new();
    for (first, second) in FORMATS.into_iter().flat_map(|it| FORMATS.map(|other| (it, other))) {
        for below in [["", ""], ["", "/inner"], ["/inner", ""]] {
            let top = format!("top{}", pairs.len());
            let pair = [(below[0], first), (below[1], second)]
                .map(|(below, format)| into(&format!("{top}{below}"), format, ""));
            pairs.extend((pair[0] != pair[1]).then_some(pair));
        }
    }
    pairs
}

#[test]
fn a_join_creates_no_table_in_or_around_one_that_was_created_while_it_ran() {
    let lake = with_ids(Lake::alone());
    for [slow, quick] in clashing_joins() {
        let slow = paused(&lake, &slow);
        // The files of the first may already be in its way.
        let quick = lake.shell.spawn(&quick).wait();
        slow.signal(libc::SIGCONT);
        let mut outcomes = [slow.wait(), quick];
        outcomes.sort_by_key(|it| it.code);
        assert_eq!(outcomes.each_ref().map(|it| it.code), [Some(0), Some(2)], "{outcomes:#?}");
    }
}

#[test]
fn a_join_creates_no_table_in_or_around_one_whose_first_commit_is_on_its_way() {
    let lake = with_ids(Lake::alone());
    for [first, second] in clashing_joins() {
        let first = held_at(&lake, Gate::Commit, &first);
        lake.shell.fails(&format!("{second} --dry-run"), 2, &[]);
        lake.release(ServerMode::Normal);
        first.exits(0);
    }
    python(&lake, "assert not [it for it in keys('top') if 'creating-' in it]");
}

#[test]
fn a_write_that_is_cut_after_its_headers_leaves_no_empty_object() {
    let lake = with_ids(Lake::alone());
    lake.s3.set_mode(ServerMode::Cutting).unwrap();
    for format in FORMATS {
        lake.shell.ok(&into(format, format, ""));
        assert_eq!(rows(&lake.shell, &format!("s3://lake/{format}")), 2);
    }
}

/// Makes the table `out`. Returns its rows, and the paths of its next version and of Spark's draft for that. The
/// file `draft` has a commit that changes no rows.
fn table_and_draft(shell: &Shell, format: &str) -> (u64, [std::path::PathBuf; 2]) {
    let rows = shell.json(&format!("{JOIN} --format {format}"))["rows"].as_u64().unwrap();
    let (commit, names) = match format {
        "delta" => (
            b"{\"commitInfo\":{\"engineInfo\":\"Apache-Spark/4.1.4 Delta-Lake/4.4.1\"}}\n".into(),
            [
                format!("_delta_log/{:020}.json", 1),
                format!("_delta_log/.{:020}.json.{UUID}.tmp", 1),
            ],
        ),
        _ => (
            fs::read(shell.path("out/metadata/v1.metadata.json")).unwrap(),
            ["v2", UUID].map(|it| format!("metadata/{it}.metadata.json")),
        ),
    };
    fs::write(shell.path("draft"), commit).unwrap();
    (rows, names.map(|it| shell.path(&format!("out/{it}"))))
}

#[test]
fn a_join_commits_again_if_sparks_rename_replaces_its_version() {
    for format in FORMATS {
        let mut shell = Shell::new();
        let (each, [version, draft]) = table_and_draft(&shell, format);
        shell.env = shell.preload(include_str!("late_rename.c"), "FOLDER");
        for (variable, path) in [("VERSION", &version), ("DRAFT", &draft)] {
            shell.env.push((variable.into(), path.display().to_string()));
        }
        shell.ok(&format!("{JOIN} --format {format} --append --sole-writer"));
        shell.env.clear();
        // If the join has ended first, Spark goes on now.
        fs::rename(&draft, &version).ok();
        assert!(!shell.path("draft").exists(), "the draft was never made");
        assert_eq!(rows(&shell, "out"), 2 * each, "{format}");
    }
}

#[test]
fn the_draft_of_a_writer_that_has_stalled_can_replace_no_commit() {
    for format in FORMATS {
        let shell = Shell::new();
        let (each, [version, draft]) = table_and_draft(&shell, format);
        fs::rename(shell.path("draft"), &draft).unwrap();
        let long_ago = SystemTime::now() - Duration::from_secs(3600);
        fs::File::open(&draft).unwrap().set_modified(long_ago).unwrap();
        shell.ok(&format!("{JOIN} --format {format} --append --dry-run"));
        assert!(draft.exists());
        shell.ok(&format!("{JOIN} --format {format} --append"));
        assert!(fs::rename(&draft, &version).is_err(), "{format}");
        assert_eq!(rows(&shell, "out"), 2 * each);
    }
}

#[test]
fn a_commit_that_was_erased_on_a_disk_is_reported() {
    let shell = Shell::new();
    let (_, [version, _]) = table_and_draft(&shell, "delta");
    shell.ok(&format!("{JOIN} --append --job-id night"));
    fs::rename(shell.path("draft"), version).unwrap();
    let warnings = shell.json(&format!("{JOIN} --append"))["warnings"].to_string();
    assert!(warnings.contains("job `night` committed earlier"), "{warnings}");
}

#[test]
fn no_commit_lands_in_a_table_that_was_made_again_in_a_file_system() {
    for format in FORMATS {
        let mut shell = Shell::new();
        table_and_draft(&shell, format);
        fs::rename(shell.path("out"), shell.path("other")).unwrap();
        let (_, [version, _]) = table_and_draft(&shell, format);
        shell.env = shell.preload(include_str!("remake.c"), "FOLDER");
        let line = format!("{JOIN} --format {format} --append --stall-timeout 15s");
        shell.spawn(&line).exits(3);
        assert!(shell.path("gone").exists() && !version.exists(), "{format}");
    }
}
