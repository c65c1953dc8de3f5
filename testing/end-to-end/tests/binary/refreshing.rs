//! `join --refresh` into the cluster's own tables and into plain folders.

use std::fs;

use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::Value;

use crate::harness::{
    JOIN, Shell, cluster_with_tables, copy_folder, parquet_files, spec, wait_until,
};

/// A cluster with `scans` by day and `parcels`, which a test changes from night to night. Both have null
/// keys, repeated keys and keys that the other lacks, and a fifth of the scans have one key.
struct Nights {
    cluster: Cluster,
    shell: Shell,
    /// The join's tables, kind and flags, and the same as SQL. With no `join`, the SQL is run.
    join: String,
    sql: String,
    /// Whether scans are long and none of their keys is frequent, so that a few nights call for no compaction.
    stays_compact: bool,
}

impl Nights {
    fn start(left: &str, how: &str, right: &str) -> Nights {
        Nights::on(spec(3), left, how, right)
    }

    /// No worker may hold a night's changed keys, nor even all those that one file has.
    fn by_maps(left: &str, how: &str, right: &str) -> Nights {
        let coordinator_args = vec!["--changed-keys-max=8".into()];
        Nights::on(ClusterSpec { coordinator_args, ..spec(3) }, left, how, right)
    }

    fn on(spec: ClusterSpec, left: &str, how: &str, right: &str) -> Nights {
        let cluster = Cluster::start(spec).unwrap();
        let shell = Shell::empty().on(&cluster);
        let join = format!("{left} {right} --on id --how {how}");
        let sql = format!("FROM {left} {how} JOIN {right} USING (id)");
        let nights = Nights { cluster, shell, join, sql, stays_compact: false };
        nights.add_scans(&[(0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)]);
        nights.set_parcels(0);
        nights
    }

    fn staying_compact(self) -> Nights {
        let nights = Nights { stays_compact: true, ..self };
        nights.add_scans(&[(0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)]);
        nights
    }

    /// With `days` as a third table.
    fn of_statement(sql: &str) -> Nights {
        let nights = Nights::start("scans", "inner", "parcels");
        nights.set_days(8);
        Nights { join: String::new(), sql: sql.into(), ..nights }
    }

    fn set_days(&self, count: u32) {
        let rows = format!("SELECT i AS day, 'day ' || i AS label FROM range(1, {count}) t(i)");
        self.shell.sql(&format!("COPY ({rows}) TO 'days.parquet'"));
        self.shell.ok("load days.parquet days.parquet --replace");
    }

    /// Adds a file for each day and night of its arrival.
    fn add_scans(&self, files: &[(u32, u32)]) {
        let (rows_per_seven, hashes) = if self.stays_compact { (200, 8) } else { (5, 1) };
        let hash = |at| format!("md5(concat(i, ' ', day, ' ', night{}))", ", '+'".repeat(at));
        let scan = Vec::from_iter((0..hashes).map(hash)).join(" || ");
        let copy = |&(day, night): &(u32, u32)| {
            fs::create_dir_all(self.shell.path(&format!("scans/day={day}"))).unwrap();
            format!(
                "COPY (SELECT CASE WHEN i % 97 = 0 THEN NULL WHEN i % {rows_per_seven} = 0 THEN 7
                       ELSE 150 * {night} + (i * i + {day}) % 401 END AS id,
                       {scan} AS scan FROM range(2000) t(i), (SELECT {day} AS day, {night} AS night))
                 TO 'scans/day={day}/{night}.parquet';"
            )
        };
        self.shell.sql(&String::from_iter(files.iter().map(copy)));
        self.shell.ok("load scans scans --replace");
    }

    fn remove_scans(&self, file: &str) {
        fs::remove_file(self.shell.path("scans").join(file)).unwrap();
        self.shell.ok("load scans scans --replace");
    }

    /// From one version to the next, a few parcels appear, vanish, change and are doubled.
    fn set_parcels(&self, version: u32) {
        fs::create_dir_all(self.shell.path("parcels")).unwrap();
        self.shell.sql(&format!(
            "COPY (SELECT CASE WHEN i % 100 <> 3 THEN i END AS id,
                   concat('city ', i % 9, if(i % 100 = {version}, ' moved', '')) AS city
                   FROM range(2000) t(i), range(2) c(copy)
                   WHERE i % 100 <> 30 + {version} AND (copy = 0 OR i % 100 = 60 + {version})
                   ORDER BY random()) TO 'parcels/all.parquet'"
        ));
        self.shell.ok("load parcels parcels --replace");
    }

    /// Every key of the scans has one parcel, but for those that are `repeated` and those that are `missing`.
    fn set_unique_parcels(&self, version: u32, repeated: &str, missing: &str) {
        self.shell.sql(&format!(
            "COPY (SELECT i AS id, concat('city ', i % 9, if(i % 200 = {version}, ' moved', '')) AS city
                   FROM range(2000) t(i), range(2) c(copy)
                   WHERE (copy = 0 OR {repeated}) AND NOT ({missing})) TO 'parcels/all.parquet'"
        ));
        self.shell.ok("load parcels parcels --replace");
    }

    /// Returns how many files of the big table the result has stood in for.
    #[track_caller]
    fn refresh_from_result(&self) -> u32 {
        let reason = self.refresh("incremental")["refresh_reason"].to_string();
        assert!(!reason.contains("to compact"), "{reason}");
        let before = reason.split_once(" whose rows the result gives back");
        before.map_or(0, |(it, _)| it.rsplit(' ').next().unwrap().parse().unwrap())
    }

    fn command(&self) -> String {
        match self.join.is_empty() {
            true => format!("sql `{}` --into out --refresh", self.sql),
            false => format!("join {} --into out --refresh", self.join),
        }
    }

    #[track_caller]
    fn refresh(&self, expected: &str) -> Value {
        let summary = self.shell.json(&self.command());
        assert_eq!(summary["refresh"], expected, "{}: {}", self.join, summary["refresh_reason"]);
        assert_eq!(summary["rows"].to_string(), self.check());
        summary
    }

    /// Returns the number of rows.
    #[track_caller]
    fn check(&self) -> String {
        self.shell.ok("export out exported");
        let counts = self.shell.sql(&format!(
            "CREATE VIEW scans AS FROM 'scans/*/*.parquet'; CREATE VIEW parcels AS FROM 'parcels/*.parquet';
             CREATE VIEW expected AS {}; CREATE VIEW found AS FROM 'exported/*.parquet';
             SELECT (SELECT count(*) FROM (FROM expected EXCEPT ALL FROM found)),
                    (SELECT count(*) FROM (FROM found EXCEPT ALL FROM expected)), count(*) FROM found",
            self.sql
        ));
        assert_eq!(counts[0][..2], ["0", "0"], "rows are missing and surplus in {}", self.join);
        fs::remove_dir_all(self.shell.path("exported")).unwrap();
        counts[0][2].clone()
    }

    /// Each kind of change alone, and then all at once.
    fn run(&self, after_a_loss: &str) {
        self.refresh("full");
        self.add_scans(&[(6, 6), (4, 6)]);
        self.refresh("incremental");
        self.set_parcels(3);
        self.refresh("incremental");
        self.remove_scans("day=0/0.parquet");
        self.refresh(after_a_loss);
        self.set_parcels(7);
        self.add_scans(&[(7, 7), (2, 7)]);
        self.remove_scans("day=4/4.parquet");
        self.refresh(after_a_loss);
    }

    /// The first night makes all maps, and each later one adds those of the files that are new since.
    fn run_by_maps(&self) {
        self.refresh("full");
        for night in 6..9 {
            self.set_parcels(night - 5);
            self.add_scans(&[(night, night), (night - 2, night)]);
            if night > 6 {
                self.remove_scans(&format!("day={0}/{0}.parquet", 4 * (night - 7)));
            }
            self.refresh_by_maps();
        }
    }

    #[track_caller]
    fn refresh_by_maps(&self) {
        let reason = self.refresh("incremental")["refresh_reason"].to_string();
        assert!(reason.contains("through maps"), "{reason}");
    }

    /// Waits until no stage or version has left a file.
    fn drop_all(&self) {
        for table in self.shell.tables() {
            self.shell.ok(&format!("drop {table}"));
        }
        let is_empty = |worker| parquet_files(&self.cluster.data_dir(worker)).is_empty();
        wait_until(|| self.cluster.workers().all(is_empty));
    }
}

#[test]
fn joins_without_lone_rows_follow_every_change() {
    for how in ["inner", "left", "semi", "anti"] {
        Nights::start("scans", how, "parcels").run("incremental");
    }
    Nights::start("parcels", "right", "scans").run("incremental");
}

#[test]
fn outer_joins_that_keep_the_small_table_follow_every_change() {
    Nights::start("scans", "right", "parcels").run("incremental");
    Nights::start("scans", "full", "parcels").run("incremental");
    Nights::start("parcels", "left", "scans").run("incremental");
}

#[test]
fn a_semi_or_anti_join_of_the_small_table_is_full_only_when_the_big_one_loses_rows() {
    Nights::start("parcels", "semi", "scans").run("full");
    Nights::start("parcels", "anti", "scans").run("full");
}

#[test]
fn joins_without_lone_rows_stay_incremental_when_no_worker_can_hold_the_changed_keys() {
    for how in ["inner", "left", "semi", "anti"] {
        Nights::by_maps("scans", how, "parcels").run_by_maps();
    }
}

#[test]
fn joins_with_lone_rows_stay_incremental_when_no_worker_can_hold_the_changed_keys() {
    Nights::by_maps("parcels", "left", "scans").run_by_maps();
    let mut nights = Nights::by_maps("scans", "full", "parcels");
    nights.join += " --select scan,city --left-where `scan > '2'` --right-where `city <> 'city 1'`";
    nights.sql = "SELECT scan, city FROM (FROM scans WHERE scan > '2')
                  FULL JOIN (FROM parcels WHERE city <> 'city 1') USING (id)"
        .into();
    nights.run_by_maps();
    nights.drop_all();
}

#[test]
fn maps_outlast_nights_that_do_not_need_them() {
    let nights = Nights::by_maps("scans", "inner", "parcels");
    nights.refresh("full");
    nights.set_parcels(1);
    nights.refresh_by_maps();
    nights.set_parcels(1);
    nights.refresh("unchanged");
    nights.add_scans(&[(6, 6)]);
    nights.refresh_by_maps();
    nights.add_scans(&[(3, 7)]);
    assert!(!nights.refresh("incremental")["refresh_reason"].to_string().contains("maps"));
    nights.set_parcels(2);
    nights.refresh_by_maps();
    nights.drop_all();
}

#[test]
fn an_outer_join_gives_back_its_rows_unless_a_key_has_two_partners() {
    for nights in
        [Nights::start("scans", "left", "parcels"), Nights::by_maps("parcels", "full", "scans")]
    {
        let nights = nights.staying_compact();
        nights.set_unique_parcels(0, "false", "i % 100 = 1");
        nights.refresh("full");
        nights.set_unique_parcels(7, "false", "i % 200 = 1");
        nights.add_scans(&[(6, 6), (4, 6)]);
        assert_eq!(nights.refresh_from_result(), 6);
        // Only the first day has this key.
        nights.set_unique_parcels(8, "i = 1", "i % 200 = 101");
        assert_eq!(nights.refresh_from_result(), 8);
        nights.set_unique_parcels(9, "false", "false");
        assert_eq!(nights.refresh_from_result(), 7);
        nights.set_unique_parcels(10, "false", "false");
        assert_eq!(nights.refresh_from_result(), 8);
    }
}

#[test]
fn an_inner_join_gives_back_its_rows_only_while_each_has_one_partner() {
    let nights = Nights::start("scans", "inner", "parcels").staying_compact();
    nights.set_unique_parcels(0, "false", "false");
    nights.refresh("full");
    // The first day has as many rows of the one key as of the other, so its count stays as it was.
    let counts =
        "SELECT min(id), max(id) FROM (SELECT id, count(*) AS n FROM 'scans/day=0/*.parquet'
                  WHERE id < 150 GROUP BY id) WHERE n = 10";
    let keys = nights.shell.sql(counts).remove(0);
    assert_ne!(keys[0], keys[1]);
    nights.set_unique_parcels(1, &format!("i = {}", keys[0]), &format!("i = {}", keys[1]));
    assert_eq!(nights.refresh_from_result(), 6);
    nights.set_unique_parcels(2, "false", "i = 7");
    assert_eq!(nights.refresh_from_result(), 5);
    nights.set_unique_parcels(3, "false", "false");
    assert_eq!(nights.refresh_from_result(), 0);
    nights.set_unique_parcels(4, "false", "false");
    assert_eq!(nights.refresh_from_result(), 5);
}

#[test]
fn a_result_gives_back_only_columns_that_it_has_as_they_were() {
    for (select, files) in [
        ("id,scan AS renamed,upper(scan) || city AS both", 6),
        ("id,upper(scan) || city AS both", 0),
        ("scan,city", 0),
    ] {
        let mut nights = Nights::start("scans", "left", "parcels").staying_compact();
        nights.join += &format!(" --select `{select}` --left-where `day <> 9 AND scan > '1'`");
        nights.sql = format!("SELECT {select} {} WHERE scan > '1'", nights.sql);
        nights.set_unique_parcels(0, "false", "i % 100 = 1");
        nights.refresh("full");
        nights.set_unique_parcels(7, "false", "i % 200 = 1");
        assert_eq!(nights.refresh_from_result(), files, "{select}");
    }
}

#[test]
fn a_result_gives_back_every_type_and_the_big_table_is_not_read() {
    let nights = Nights::start("scans", "left", "parcels");
    let Nights { cluster, shell, .. } = &nights;
    fs::remove_dir_all(shell.path("scans")).unwrap();
    fs::create_dir_all(shell.path("scans/day=0")).unwrap();
    shell.sql(
        "COPY (SELECT (i % 700)::INTEGER AS id, md5(i::TEXT) AS scan, if(i % 3 = 0, '', NULL) AS blank,
               (i * 7)::UBIGINT + 9223372036854775807 AS large, (i / 7)::DECIMAL(30, 5) AS exact,
               if(i % 11 = 0, 'nan'::DOUBLE, i / 3) AS ratio, i % 2 = 0 AS flag,
               TIMESTAMP '1500-01-01' + to_days(i::INTEGER) AS long_ago, DATE '1200-01-01' + i::INTEGER AS date,
               [i, NULL, 2 * i][1:i % 4] AS list, {'a': i, 'b': {'c': [i::TEXT]}} AS nested,
               MAP {i: i::TEXT} AS map, md5(i::TEXT)::UUID AS uuid
               FROM range(9000) t(i)) TO 'scans/day=0/0.parquet'",
    );
    shell.ok("drop scans");
    let inputs = [0, 1, 2].map(|worker| cluster.input_dir(worker).join("scans"));
    inputs.iter().for_each(|input| copy_folder(&shell.path("scans"), input));
    shell.ok("attach scans scans");
    nights.set_unique_parcels(0, "false", "i % 100 = 1");
    nights.refresh("full");
    inputs.iter().for_each(|input| fs::remove_dir_all(input).unwrap());
    for version in 1..3 {
        nights.set_unique_parcels(version, "false", "i % 200 = 1");
        assert_eq!(nights.refresh_from_result(), 1);
    }
}

/// B385
#[test]
fn equal_rows_that_move_between_partitions_expire_with_their_new_ones() {
    let mut nights = Nights::start("scans", "inner", "parcels");
    nights.join += " --select id,scan,city";
    nights.sql = format!("SELECT id, scan, city {}", nights.sql);
    let shell = &nights.shell;
    let write = |day: u32, copies: u32| {
        fs::create_dir_all(shell.path(&format!("scans/day={day}"))).unwrap();
        shell.sql(&format!(
            "COPY (SELECT 10 + i % 900 AS id, md5(concat(i, ' ', {day})) AS scan FROM range(2000) t(i)
                   UNION ALL SELECT i, 'seen' FROM range(8) t(i), range({copies}))
             TO 'scans/day={day}/0.parquet'"
        ));
    };
    fs::remove_dir_all(shell.path("scans")).unwrap();
    (10..30).for_each(|day| write(day, 2));
    shell.ok("load scans scans --replace");
    nights.set_unique_parcels(0, "false", "false");
    nights.refresh("full");
    [(10, 3), (11, 0), (12, 3)].into_iter().for_each(|(day, copies)| write(day, copies));
    shell.ok("load scans scans --replace");
    assert!(
        nights.refresh("incremental")["refresh_reason"].to_string().contains("3 that have old")
    );
    nights.remove_scans("day=11/0.parquet");
    nights.refresh("incremental");
}

#[test]
fn a_result_without_its_key_follows_every_change() {
    let mut nights = Nights::start("scans", "full", "parcels");
    nights.join += " --select scan,city --left-where `day <> 3` --right-where `city <> 'city 1'`";
    nights.sql = "SELECT scan, city FROM (FROM scans WHERE day <> 3)
                  FULL JOIN (FROM parcels WHERE city <> 'city 1') USING (id)"
        .into();
    nights.run("incremental");
    (nights.join, nights.sql) =
        (nights.join.replace("y 1", "y 2"), nights.sql.replace("y 1", "y 2"));
    nights.refresh("incremental");
    (nights.join, nights.sql) =
        (nights.join.replace("> 3", "> 2"), nights.sql.replace("> 3", "> 2"));
    assert!(nights.refresh("full")["refresh_reason"].to_string().contains("filter"));
}

#[test]
fn computed_columns_follow_every_change_with_or_without_the_key() {
    for select in ["upper(city) || scan AS both,id", "id + 1 AS next,scan,length(city) AS n"] {
        let mut nights = Nights::start("scans", "full", "parcels");
        nights.join += &format!(" --select `{select}`");
        nights.sql = format!("SELECT {select} {}", nights.sql);
        nights.run("incremental");
    }
}

#[test]
fn filters_computed_columns_and_lookups_follow_every_change() {
    let nights = Nights::of_statement(
        "SELECT upper(city) || label AS title, scan FROM scans s JOIN parcels p ON s.id = p.id
         AND left(scan, 1) <> substr(city, 6, 1)
         JOIN 'days.parquet' d ON s.day = d.day WHERE right(label, 1) <> substr(city, 6, 1)",
    );
    nights.run("incremental");
    nights.set_days(8);
    nights.refresh("unchanged");
    nights.set_days(5);
    assert!(nights.refresh("full")["refresh_reason"].to_string().contains("looked up"));
}

#[test]
fn a_lookup_by_the_big_tables_key_is_followed_though_a_narrower_copy_of_that_comes_first() {
    let nights = Nights::of_statement(
        "SELECT p.id AS parcel, s.id, scan, label FROM parcels p JOIN scans s ON p.id = s.id
         LEFT JOIN 'days.parquet' d ON s.id = d.day",
    );
    nights.shell.sql("COPY (SELECT i::INT AS id FROM range(2000) t(i)) TO 'parcels/all.parquet'");
    nights.shell.ok("load parcels parcels --replace");
    nights.refresh("full");
    nights.set_days(9);
    nights.refresh("incremental");
}

#[test]
fn a_filtered_outer_join_is_full_only_when_the_big_table_loses_rows() {
    let sql = "SELECT scan, city FROM scans s FULL JOIN parcels p ON s.id = p.id
               WHERE day IS DISTINCT FROM 0 OR city = 'city 1'";
    Nights::of_statement(sql).run("full");
}

#[test]
fn any_other_query_runs_in_full_and_no_join_builds_on_its_result() {
    let mut nights = Nights::of_statement("");
    for sql in [
        "SELECT city, count(*) AS n FROM scans JOIN parcels USING (id) GROUP BY city",
        "FROM scans JOIN parcels USING (id) QUALIFY row_number() OVER (PARTITION BY id ORDER BY scan) = 1",
    ] {
        nights.sql = sql.into();
        for version in [1, 2] {
            nights.set_parcels(version);
            assert!(nights.refresh("full")["refresh_reason"].to_string().contains("in part"));
        }
    }
    nights.sql = "FROM scans JOIN parcels USING (id)".into();
    nights.refresh("full");
}

#[test]
fn checks_see_whole_tables_though_a_refresh_joins_little_or_nothing() {
    let nights = Nights::start("scans", "inner", "parcels");
    let rows = nights.refresh("full")["rows"].as_u64().unwrap();
    let (shell, command) = (&nights.shell, nights.command());
    let version = shell.json("describe out")["version"].clone();
    shell.fails(&format!("{command} --min-rows {}", rows + 1), 1, &[&format!("has {rows} rows")]);
    nights.add_scans(&[(6, 6)]);
    shell.fails(&format!("{command} --min-rows {}", 2 * rows), 1, &["--min-rows"]);
    shell.fails(&format!("{command} --validate m:1"), 1, &["60) more than once"]);
    shell.fails(&format!("{command} --max-unmatched 0"), 1, &["table's 14000 rows"]);
    assert_eq!(shell.json("describe out")["version"], version);
    let passing = format!("{command} --min-rows {} --max-unmatched 0.1", rows + 1);
    assert_eq!(shell.json(&passing)["refresh"], "incremental");
    nights.check();
    nights.drop_all();
}

#[test]
fn the_same_rows_in_other_files_leave_the_table_as_it_is() {
    let nights = Nights::start("scans", "inner", "parcels");
    let (shell, command) = (&nights.shell, nights.command());
    let forecast = || shell.json(&format!("{command} --dry-run"))["refresh"].clone();
    assert_eq!(forecast(), "full");
    nights.refresh("full");
    let version = shell.json("describe out")["version"].clone();
    assert_eq!(forecast(), "unchanged");
    nights.refresh("unchanged");

    nights.set_parcels(0);
    assert_eq!(forecast(), "incremental");
    let named = format!("{command} --job-id night");
    for _ in 0..2 {
        assert_eq!(shell.json(&named)["refresh"], "unchanged");
    }
    assert_eq!(shell.json("describe out")["version"], version);
    nights.set_parcels(1);
    nights.refresh("incremental");
    shell.fails(&named, 2, &["replaced"]);
}

#[test]
fn a_result_with_no_rows_can_be_read_and_can_gain_some() {
    let mut nights = Nights::start("scans", "inner", "parcels");
    nights.join += " --left-where `id > 1200`";
    nights.sql += " WHERE id > 1200";
    assert_eq!(nights.refresh("full")["rows"], 0);
    nights.add_scans(&[(9, 9)]);
    assert_ne!(nights.refresh("incremental")["rows"], 0);
    nights.remove_scans("day=9/9.parquet");
    assert_eq!(nights.refresh("incremental")["rows"], 0);
}

#[test]
fn a_result_stays_near_the_size_of_a_fresh_one_and_leaves_nothing_when_dropped() {
    let nights = Nights::start("scans", "inner", "parcels");
    let fresh_bytes = nights.refresh("full")["bytes"].as_f64().unwrap();
    for version in 10..20 {
        nights.set_parcels(version);
        let summary = nights.shell.json(&nights.command());
        assert_eq!(summary["refresh"], "incremental");
        assert!(summary["bytes"].as_f64().unwrap() < 1.25 * fresh_bytes, "{fresh_bytes} {summary}");
    }
    nights.check();
    nights.drop_all();
}

#[test]
fn a_refresh_can_be_cancelled_and_outlives_its_leader() {
    let nights = Nights::start("scans", "full", "parcels");
    let Nights { cluster, shell, .. } = &nights;
    nights.refresh("full");
    nights.set_parcels(1);
    nights.add_scans(&[(6, 6)]);
    let command = format!("{} --stall-timeout 10m --json", nights.command());

    cluster.workers().for_each(|worker| cluster.pause(worker));
    let cancelled = shell.spawn_job(&command, "first");
    let second = shell.spawn_job(&command, "second");
    assert_eq!(shell.json("status")["jobs"].as_array().unwrap().len(), 2, "no stage is listed");
    shell.fails("cancel first", 3, &["cannot be confirmed"]);
    cancelled.exits(3);
    cluster.restart(cluster.leader().unwrap()).unwrap();
    cluster.workers().for_each(|worker| cluster.resume(worker));
    assert_eq!(second.exits(0).json().unwrap()["refresh"], "incremental");
    shell.ok("cancel first");
    nights.check();
    nights.drop_all();
}

#[test]
fn a_table_that_no_refresh_made_is_replaced_only_on_request() {
    let (_cluster, on_cluster) = cluster_with_tables(2);
    for (shell, later) in [(on_cluster, "unchanged"), (Shell::new(), "full")] {
        let refresh = format!("{JOIN} --refresh");
        shell.ok(JOIN);
        shell.fails(&refresh, 2, &["exists", "--replace"]);
        assert_eq!(shell.json(&format!("{refresh} --replace"))["refresh"], "full");
        assert_eq!(shell.json(&refresh)["refresh"], later);
        shell.fails(JOIN, 2, &["exists"]);
        shell.ok(&format!("{JOIN} --replace"));
        shell.fails(&refresh, 2, &["exists"]);
    }
}
