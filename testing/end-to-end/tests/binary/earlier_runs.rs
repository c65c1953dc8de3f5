//! A job's table may have its commit though the cluster has no record of it, and the other way round.

use std::fs;

use lazyjoin_testbed::s3::{Gate, ServerMode};
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, copy_folder, spec};
use crate::input_versions::write_list;
use crate::recovering::lose_coordinators;
use crate::s3::{JOIN, Lake};

const FORMATS: [&str; 2] = ["delta", "iceberg"];

fn append(format: &str, job: &str) -> String {
    format!(
        "join scans parcels --on id --into s3://lake/{format} --format {format} --append --job-id {job}"
    )
}

fn recover(cluster: &Cluster, shell: &Shell) {
    lose_coordinators(cluster);
    shell.ok("recover");
}

#[test]
fn a_task_commits_once_though_the_catalog_has_lost_its_tries() {
    let (Lake { s3: _s3, shell }, cluster) = Lake::on_cluster();
    shell.load_samples();
    let next_try = |format| {
        append(format, shell.json(&format!("job-id-for {format}"))["job"].as_str().unwrap())
    };
    let is_repeat = |line: &str| shell.json(line)["warnings"].to_string().contains("earlier run");
    for format in FORMATS {
        for _ in 0..2 {
            shell.fails(&format!("{} --min-rows 999999999", next_try(format)), 1, &["a check"]);
        }
        assert!(!is_repeat(&next_try(format)));
        shell.ok(&append(format, &format!("{format}-part.2")));
    }
    recover(&cluster, &shell);
    for format in FORMATS {
        shell.fails(&format!("{} --how left", next_try(format)), 2, &["may have committed"]);
        assert!(is_repeat(&next_try(format)), "{format}");
        assert!(is_repeat(&next_try(format)), "{format}");
        assert!(!is_repeat(&append(format, &format!("{format}-part.1"))), "its id is the user's");
    }
}

#[test]
fn a_refused_repeat_is_not_recorded_as_the_outcome_of_a_forgotten_job() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    shell.load_samples();
    let line = append("delta", "night");
    let rows = shell.json(&line)["rows"].clone();
    recover(&cluster, &shell);
    shell.fails(&format!("{line} --how left"), 2, &["other arguments"]);
    assert_eq!(shell.json("job night")["state"], "unknown");
    assert_eq!(shell.json("jobs")["jobs"][0]["state"], "unknown");
    assert!(!shell.ok("job night").stdout.contains("nothing was published"));

    assert_eq!(shell.json(&line)["rows"], rows);
    assert_eq!(shell.json("job night")["state"], "committed");
    assert_eq!(s3.history("delta").unwrap(), ["night"]);
}

/// A shell with no cluster, and the sample tables.
fn elsewhere(lake: &Lake) -> Shell {
    let mut shell = Shell::new();
    shell.env = lake.s3.env();
    shell
}

#[test]
fn a_chosen_id_is_not_reported_as_failed_before_its_table_was_asked() {
    let (lake, _cluster) = Lake::on_cluster();
    let (Lake { s3, shell }, alone) = (&lake, elsewhere(&lake));
    alone.ok(&format!("{JOIN} --append --job-id night"));
    shell.ok("attach scans s3://lake/scans");
    shell.ok("attach parcels s3://lake/parcels");
    write_list(&lake, "all", 10);
    let of_lists = "join list:all list:all --on k --into kept --job-id lists";
    shell.ok(of_lists);

    s3.set_mode(ServerMode::Down).unwrap();
    let of_tables = "join scans parcels --on id --into s3://lake/out/";
    let statement = "sql `FROM 's3://lake/scans'` --into s3://lake/out/";
    let mut commands = vec![(shell.spawn(&format!("{of_lists} --stall-timeout 3s")), 0)];
    for shell in [shell, &alone] {
        let spawn = |line, id| shell.spawn(&format!("{line} --append --stall-timeout 3s {id}"));
        commands.extend([
            (spawn(JOIN, "--job-id night"), 3),
            (spawn(statement, "--job-id statement"), 3),
            (spawn(of_tables, "--job-id new"), 3),
            (spawn(JOIN, ""), 1),
        ]);
    }
    commands.into_iter().for_each(|(command, code)| drop(command.exits(code)));
    let line = |id| format!("{of_tables} --append --job-id {id}");
    shell.fails(&line("night --stall-timeout 3s"), 3, &[]);

    s3.set_mode(ServerMode::Normal).unwrap();
    assert_eq!(shell.json(&line("night"))["delta_version"], 0);
    shell.ok(&line("new"));
    assert_eq!(lake.history("out"), ["night", "new"]);
}

#[test]
fn a_repeat_of_a_failed_job_finds_the_commit_of_a_run_elsewhere() {
    let (lake, _cluster) = Lake::on_cluster();
    for (job, flags, code) in [("same", "", 0), ("other", "--how left", 2)] {
        let own = format!("--append --job-id {job}");
        let join = lake.join_up_to(Gate::Inspections, &own);
        lake.shell.ok(&format!("cancel {job}"));
        lake.release(ServerMode::Normal);
        join.exits(1);
        elsewhere(&lake).ok(&format!("{JOIN} {own} {flags}"));
        lake.s3.set_mode(ServerMode::Down).unwrap();
        lake.shell.fails(&format!("{JOIN} {own} --stall-timeout 5s"), 3, &[]);
        lake.s3.set_mode(ServerMode::Normal).unwrap();
        lake.shell.spawn(&format!("{JOIN} {own}")).exits(code);
    }
}

#[test]
fn job_does_not_show_a_job_as_failed_that_has_since_committed_elsewhere() {
    let (lake, _cluster) = Lake::on_cluster();
    for (job, flags, state) in [("same", "", "committed"), ("other", "--how left", "unknown")] {
        let own = format!("--append --job-id {job}");
        let join = lake.join_up_to(Gate::Inspections, &own);
        lake.shell.ok(&format!("cancel {job}"));
        lake.release(ServerMode::Normal);
        join.exits(1);
        assert_eq!(lake.shell.json(&format!("job {job}"))["state"], "cancelled");
        elsewhere(&lake).ok(&format!("{JOIN} {own} {flags}"));
        assert_eq!(lake.shell.json(&format!("job {job}"))["state"], state);
    }
}

#[test]
fn a_job_that_failed_a_check_does_not_stay_failed_once_a_mended_input_has_committed_elsewhere() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { s3, shell } = &lake;
    let rows = shell.json("join s3://lake/scans s3://lake/parcels --on id --into t")["rows"].take();
    let line = format!("{JOIN} --append --job-id night --min-rows {}", rows.as_u64().unwrap() + 1);
    shell.fails(&line, 1, &["a check"]);
    s3.put(&shell.path("scans"), "scans/more").unwrap();
    let rows = elsewhere(&lake).json(&line)["rows"].take();
    assert_eq!(shell.json(&line)["rows"], rows);
    assert_eq!(shell.json("job night")["state"], "committed");
    assert_eq!(lake.history("out"), ["night"]);
}

#[test]
fn a_job_that_is_cancelled_before_its_table_has_answered_is_unknown_until_a_repeat_asks() {
    let (lake, cluster) = Lake::on_cluster();
    let Lake { s3, shell } = &lake;
    shell.load_samples();
    shell.ok(&append("delta", "old"));
    recover(&cluster, shell);
    for (job, code, state) in [("old", 0, "committed"), ("new", 1, "cancelled")] {
        s3.set_mode(ServerMode::Down).unwrap();
        let line = append("delta", job);
        let join = shell.spawn_job(line.split(" --job-id").next().unwrap(), job);
        shell.fails(&format!("cancel {job}"), 3, &["could not be asked"]);
        join.exits(3);
        assert_eq!(shell.json(&format!("job {job}"))["state"], "unknown");
        assert_eq!(shell.json("jobs")["jobs"][0]["state"], "unknown");
        s3.set_mode(ServerMode::Normal).unwrap();
        shell.spawn(&line).exits(code);
        assert_eq!(shell.json(&format!("job {job}"))["state"], state);
    }
    assert_eq!(lake.history("delta"), ["old"]);
}

#[test]
fn a_repeat_that_the_store_denies_is_not_recorded_as_the_failure_of_a_forgotten_job() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    shell.load_samples();
    let line = append("delta", "night");
    shell.ok(&line);
    recover(&cluster, &shell);
    s3.set_mode(ServerMode::Scoped).unwrap();
    for _ in 0..2 {
        shell.fails(&line, 2, &[]);
        assert_eq!(shell.json("job night")["state"], "unknown");
    }
    s3.set_mode(ServerMode::Normal).unwrap();
    assert_eq!(shell.json(&line)["delta_version"], 0);
}

#[test]
fn the_id_of_an_unchanged_refresh_does_not_run_again_elsewhere() {
    let shell = Shell::new();
    for format in FORMATS {
        let table = shell.path(format);
        let into = format!("file://{} --format {format} --sole-writer", table.display());
        let line =
            |job| format!("join scans parcels --on id --into {into} --refresh --job-id {job}");
        shell.ok(&line("full"));
        for _ in 0..2 {
            assert_eq!(shell.json(&line("idle"))["refresh"], "unchanged");
        }
        shell.fails(&line("idle --right-where id<9"), 2, &["another --job-id"]);
        shell.ok(&line("few --right-where id<9"));
        shell.fails(&line("idle"), 2, &["committed earlier"]);
        assert_eq!(shell.json(&line("last --right-where id<9"))["refresh"], "unchanged");
    }
}

#[test]
fn a_cluster_records_an_unchanged_refresh_in_s3() {
    let (lake, _cluster) = Lake::on_cluster();
    let line = |job| format!("{JOIN} --refresh --job-id {job}");
    lake.shell.ok(&line("full"));
    assert_eq!(lake.shell.json(&line("idle"))["refresh"], "unchanged");
    elsewhere(&lake).fails(&format!("{JOIN} --append --job-id idle"), 2, &["another --job-id"]);
    assert_eq!(elsewhere(&lake).json(&line("idle"))["refresh"], "unchanged");
    assert_eq!(lake.history("out"), ["full"]);
}

#[test]
fn a_repeat_of_an_unchanged_refresh_is_refused_once_its_table_is_restored_or_gone() {
    let shell = Shell::new();
    let lake = shell.path("lake");
    fs::create_dir(&lake).unwrap();
    let worker_args = vec![format!("--shared={}", lake.display())];
    let cluster = Cluster::start(ClusterSpec { worker_args, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    for format in FORMATS {
        let into =
            format!("file://{} --format {format} --sole-writer", lake.join(format).display());
        let line = |job| {
            format!("join scans parcels --on id --into {into} --refresh --job-id {format}-{job}")
        };
        let (table, backup) = (lake.join(format), shell.path(&format!("{format}-backup")));
        shell.ok(&format!("{} --right-where id<9", line("few")));
        let log = table.join(if format == "delta" { "_delta_log" } else { "metadata" });
        copy_folder(&log, &backup);
        shell.ok(&line("full"));
        for _ in 0..2 {
            assert_eq!(shell.json(&line("idle"))["refresh"], "unchanged");
        }
        fs::rename(&log, shell.path(&format!("{format}-lost"))).unwrap();
        copy_folder(&backup, &log);
        shell.fails(&line("idle"), 2, &["committed earlier", "lost its version"]);
        // This takes the number of the version that was lost.
        shell.ok(&format!("{} --right-where id<5", line("fewer")));
        shell.fails(&line("idle"), 2, &["committed earlier", "lost its version"]);
        fs::rename(&table, shell.path(format)).unwrap();
        shell.fails(&line("idle"), 2, &["committed earlier", "deleted"]);
        shell.ok(&format!("{} --how anti", line("again")));
        shell.fails(&line("idle"), 2, &["committed earlier", "deleted"]);
    }
}

#[test]
fn a_statement_is_repeated_under_another_plan_but_not_with_its_tables_swapped() {
    let (lake, _cluster) = Lake::on_cluster();
    lake.shell.sql("COPY (SELECT range AS id FROM range(50)) TO 'few.parquet'");
    lake.s3.put(&lake.shell.path("few.parquet"), "few/0.parquet").unwrap();
    let alone = elsewhere(&lake);
    for format in FORMATS {
        let line = |b, c, flags| {
            format!(
                "sql `SELECT a.id FROM 's3://lake/scans' a JOIN b ON a.id = b.id LEFT JOIN c ON a.id + 1 = c.id` \
                 --table b=s3://lake/{b} --table c=s3://lake/{c} --into s3://lake/{format} \
                 --format {format} --append --job-id {format} {flags}"
            )
        };
        let rows = alone.json(&line("parcels", "few", ""))["rows"].take();
        for shell in [&alone, &lake.shell] {
            shell.fails(&line("few", "parcels", ""), 2, &["other arguments"]);
            assert_eq!(shell.json(&line("parcels", "few", "--lookup-size 0"))["rows"], rows);
        }
    }
}
