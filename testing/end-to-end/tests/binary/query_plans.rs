//! Lookups and earlier stages on a real cluster. The plans are made by hand, so that no choice of the SQL
//! planner can leave a kind untried.

use std::fs;
use std::path::Path;

use lazyjoin_client::{Client, Error};
use lazyjoin_model::*;
use lazyjoin_testbed::{Cluster, ClusterSpec};
use lazyjoin_wire::Security;

use crate::harness::{HANG_TIME, Shell, entries, parquet_files, segment_at, spec, wait_until};

const FACTS: &str = "'lake/facts/*.parquet'";
const SMALL: &str = "'lake/small/*.parquet'";

struct Setting {
    cluster: Cluster,
    shell: Shell,
}

impl Setting {
    /// Both tables have a null key and a hot one, and their keys differ in type.
    fn new(spec: ClusterSpec) -> Setting {
        let shell = Shell::empty();
        for it in ["lake/facts", "lake/small"] {
            fs::create_dir_all(shell.path(it)).unwrap();
        }
        let part = |part| {
            format!(
                "COPY (SELECT i AS id, CASE i % 7 WHEN 0 THEN NULL WHEN 1 THEN 5 ELSE i % 90 END::DECIMAL(9, 1) AS k,
                       'k' || i % 90 AS code, {{'b': 'x', 'a': [(i % 90)::INT, NULL]}} AS pair, -(i % 9)::FLOAT AS real
                       FROM range({part}, 6000, 3) t(i)) TO 'lake/facts/{part}.parquet';
                 COPY (SELECT nullif(if(i > 70, 5, i - 3), 9)::INT AS key, 'K' || i AS name, i AS n, i % 2 || 'x' AS kind,
                       if(i % 5 > 0, {{'a': [i, NULL], 'b': 'x'}}, NULL) AS nested
                       FROM range({part}, 80, 3) t(i)) TO 'lake/small/{part}.parquet';"
            )
        };
        shell.sql(&[0, 1, 2].map(part).concat());
        let worker_args = vec![format!("--shared={}", shell.path("lake").display())];
        let cluster = Cluster::start(ClusterSpec { worker_args, ..spec }).unwrap();
        Setting { shell: shell.on(&cluster), cluster }
    }

    fn loaded() -> Setting {
        let setting = Setting::new(spec(4));
        for it in ["facts", "small"] {
            setting.shell.ok(&format!("load {it} lake/{it}"));
        }
        setting
    }

    fn url(&self, folder: &str) -> String {
        format!("file://{}", self.shell.path("lake").join(folder).display())
    }

    #[tokio::main(flavor = "current_thread")]
    async fn run(
        &self,
        last: QueryStage,
        earlier: Vec<QueryStage>,
        into: &str,
    ) -> Result<Summary, Error> {
        let addresses = self.cluster.coordinators().map(|it| self.cluster.address(it).to_string());
        let security = Security::load(self.cluster.keys_dir(), Role::Client).unwrap();
        let client = Client::new(addresses.map(Address).collect(), security).with_full_timeout();
        let mut join = JoinRequest::new(last.tables, last.spec, Policy::Lazy);
        (join.query.lookups, join.query.earlier) = (last.lookups, earlier);
        let name = rand::random::<u64>().to_string();
        let request = JobRequest::new(name, into.into(), HANG_TIME, Work::Join(join));
        let request = JobRequest { replace: true, ..request };
        client.follow(client.submit(&request).await?, |_| {}).await
    }

    #[track_caller]
    fn check(&self, query: &str) {
        self.shell.ok("export out exported");
        self.shell.check_sql("exported", query);
        fs::remove_dir_all(self.shell.path("exported")).unwrap();
    }
}

fn columns(list: &str) -> Vec<Named> {
    let named = |item: &str| {
        let (expression, name) = item.split_once(" AS ").unwrap_or((item, item));
        Named { name: name.into(), expression: expression.into() }
    };
    list.split(", ").map(named).collect()
}

fn scan(name: &str, table: &str, list: &str) -> QueryStage {
    let mut spec = JoinSpec::new(Vec::new(), JoinType::Left);
    spec.steps.columns = Some(Sides { left: columns(list), right: Vec::new() });
    spec.steps.has_one_table = true;
    let (tables, lookups) = (Sides::from_fn(|_| table.into()), Vec::new());
    QueryStage { name: name.into(), tables, lookups, spec }
}

fn lookup(how: JoinType, on: Option<[&str; 2]>, condition: Option<&str>) -> Lookup {
    Lookup {
        table: 0,
        schema: Schema::default(),
        predicate: Some("n <> 20".into()),
        columns: columns("key, name, n * 2 AS twice, kind, nested"),
        on: Vec::from_iter(
            on.map(|[left, right]| Sides { left: left.into(), right: right.into() }),
        ),
        condition: condition.map(String::from),
        how,
    }
}

fn looking_up(mut stage: QueryStage, table: &str, lookup: Lookup) -> QueryStage {
    stage.spec.steps.after.push(Step::Lookup(lookup));
    QueryStage { lookups: vec![table.into()], ..stage }
}

fn expected(how: JoinType, facts: &str, condition: &str) -> String {
    let small =
        format!("SELECT key, name, n * 2 AS twice, kind, nested FROM {SMALL} WHERE n <> 20");
    format!("FROM {facts} {how} JOIN ({small}) ON {condition}")
}

#[test]
fn every_kind_of_lookup_gives_the_rows_of_the_join() {
    let setting = Setting::loaded();
    let cases = [
        (Some(["k", "key"]), None, "k = key"),
        (Some(["k <=> key"; 2]), None, "k IS NOT DISTINCT FROM key"),
        (Some(["upper(code)", "name"]), None, "upper(code) = name"),
        (Some(["k", "key"]), Some("id % 200 < twice"), "k = key AND id % 200 < twice"),
        (Some(["pair", "nested"]), None, "pair = nested"),
        (Some(["real", "key"]), None, "real = key"),
        (None, Some("k BETWEEN twice AND twice + 2"), "k BETWEEN twice AND twice + 2"),
    ];
    for how in [JoinType::Inner, JoinType::Left, JoinType::Semi, JoinType::Anti] {
        let (mut stages, mut queries) = (Vec::new(), Vec::new());
        for (at, (on, condition, sql)) in cases.into_iter().enumerate() {
            let list = format!("{at}::BIGINT AS part, id, k, code, pair, real");
            stages.push(looking_up(
                scan("#1", "facts", &list),
                "small",
                lookup(how, on, condition),
            ));
            queries.push(expected(how, &format!("(SELECT {list} FROM {FACTS})"), sql));
        }
        let added = if how.emits_pairs() { ", key, name, twice, kind, nested" } else { "" };
        setting
            .run(scan("", "#1", &format!("part, id, k, code, pair, real{added}")), stages, "out")
            .unwrap();
        setting.check(&queries.join(" UNION ALL "));
    }
}

/// A union with an empty part, which is joined with a stage's result that nothing else waits for.
fn of_four_stages() -> (QueryStage, Vec<QueryStage>, String) {
    let mut empty = scan("#1", "facts", "id, k");
    empty.spec.predicates.left = Some("id < 0".into());
    let small = scan("#2", "small", "key, name, n, kind, nested");
    let last =
        looking_up(scan("", "#1", "id, k"), "#2", lookup(JoinType::Left, Some(["k", "key"]), None));
    let query = expected(JoinType::Left, &format!("(SELECT id, k FROM {FACTS})"), "k = key");
    (last, vec![scan("#1", "facts", "id, k"), empty, small], query)
}

#[test]
fn no_file_of_an_earlier_stage_outlasts_its_job_whether_that_commits_or_fails() {
    let setting = Setting::loaded();
    let (mut last, earlier, query) = of_four_stages();
    let summary = setting.run(last.clone(), earlier.clone(), "out").unwrap();
    let mut rows = Vec::from_iter(summary.stages.iter().map(|it| it.rows));
    rows.sort_unstable();
    assert_eq!(rows, [0, 80, 6000]);

    last.spec.steps.after.push(Step::Filter("name::INT > 0".into()));
    let error = setting.run(last, earlier, "out").unwrap_err();
    assert!(error.to_string().contains("fails on a row"), "{error}");
    setting.check(&query);
    let cluster = &setting.cluster;
    wait_until(|| {
        let files = cluster.workers().flat_map(|it| parquet_files(&cluster.data_dir(it)));
        std::collections::BTreeSet::from_iter(files.map(|it| segment_at(&it).job)).len() == 3
    });
}

/// A running node may delete folders meanwhile.
fn count_files(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten();
    u64::from(path.is_file()) + inside.map(|it| count_files(&it.path())).sum::<u64>()
}

#[test]
fn ephemeral_workers_keep_earlier_stages_beside_the_result_and_leave_nothing_of_them() {
    let setting = Setting::new(ClusterSpec { stable_workers: 0, ..spec(3) });
    for it in ["facts", "small"] {
        setting.shell.ok(&format!("attach {it} {}", setting.url(it)));
    }
    let (last, earlier, query) = of_four_stages();
    let summary = setting.run(last, earlier, &setting.url("out")).unwrap();
    let folder = entries(&setting.shell.path("lake/out")).pop().unwrap();
    wait_until(|| count_files(&folder) == summary.files);
    setting.shell.check_sql(folder.to_str().unwrap(), &query);
}

#[test]
fn a_lookup_that_is_too_large_for_the_workers_fails_with_advice() {
    let setting = Setting::new(ClusterSpec { memory_bytes: 16 * MIB, ..spec(2) });
    let rows = "SELECT i::INT AS key, '' AS name, i AS n, '' AS kind, 0 AS nested FROM range(1e6::INT) t(i)";
    setting.shell.sql(&format!("COPY ({rows}) TO 'large.parquet'"));
    for it in ["load facts lake/facts", "load large large.parquet"] {
        setting.shell.ok(it);
    }
    let step = lookup(JoinType::Inner, Some(["k", "key"]), None);
    let error = setting.run(looking_up(scan("", "facts", "k"), "large", step), Vec::new(), "out");
    let error = error.unwrap_err();
    assert!(error.is_bad_input() && error.to_string().contains("more --memory"), "{error}");
    crate::harness::assert_within_memory(&setting.cluster);
}

#[test]
fn the_dry_run_of_a_refresh_with_earlier_stages_says_that_it_is_full() {
    let (_cluster, shell) = crate::harness::cluster_with_tables(2);
    let counts = "SELECT id, count(*) AS n FROM scans GROUP BY id";
    let refresh =
        format!("sql `SELECT n, count(*) AS m FROM ({counts}) GROUP BY n` --into r --refresh");
    shell.ok(&refresh);
    let forecast = shell.json(&format!("{refresh} --dry-run"));
    assert_eq!(forecast["refresh"], "full", "{forecast}");
}
