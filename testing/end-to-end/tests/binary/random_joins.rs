//! Random tables, with random predicates and selections, joined by lazyjoin and by DuckDB.
//!
//! `LAZYJOIN_SEED` replays a case, and `LAZYJOIN_CASES` sets how many run.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use arrow_schema::SchemaRef;
use lazyjoin_testbed::{Cluster, ClusterSpec, Query};
use rand::prelude::*;

use crate::harness::{CHECKER, Shell, spec};
use crate::{random_predicates, random_tables};

/// Every pair of a kind of join and a policy comes up once in this many seeds.
const CASES_DEFAULT: u64 = 18;

#[test]
fn a_cluster_agrees_with_duckdb() {
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 16 << 20, ..spec(3) }).unwrap();
    for seed in seeds(rand::random(), CASES_DEFAULT) {
        check(seed, Shell::empty().on(&cluster), |shell, flags| {
            shell.ok("load left left --replace");
            shell.ok("load right right --replace");
            shell.ok(&format!("join left right --into out --replace {flags}"));
            shell.ok("export out out");
        });
        cluster.ensure_none_ended().unwrap();
    }
}

#[test]
fn one_process_agrees_with_duckdb() {
    for seed in seeds(rand::random(), CASES_DEFAULT) {
        let memory = ["16MiB", "1GiB"][(seed / 6 % 2) as usize];
        check(seed, Shell::empty(), |shell, flags| {
            shell.ok(&format!("join left right --into out --memory {memory} {flags}"));
        });
    }
}

fn check(seed: u64, shell: Shell, join: impl FnOnce(&Shell, &str)) {
    let how = ["inner", "left", "right", "full", "semi", "anti"][(seed % 6) as usize];
    let policy = ["lazy", "weighted", "even"][(seed / 6 % 3) as usize];
    println!("LAZYJOIN_SEED={seed}: {how} join, {policy} placement");
    let (left, right) = (shell.path("left"), shell.path("right"));
    let (keys, schemas) = random_tables::write(seed, [&left, &right]);
    let mut query = Query::new(&left, &right, keys, how);
    narrow(&mut query, how, &schemas, &mut StdRng::seed_from_u64(!seed));
    let narrowing: String = query.narrowing_args().iter().map(|arg| format!(" `{arg}`")).collect();
    println!("   {narrowing}");
    join(&shell, &format!("--on {} --how {how} --placement {policy}{narrowing}", keys.join(",")));

    let expected = CHECKER.expect(&query).unwrap();
    let outcome = CHECKER.check(&shell.path("out"), &expected);
    if let Err(wrong) = outcome {
        let kept = std::env::temp_dir().join(format!("lazyjoin-seed-{seed}"));
        fs::rename(shell.path(""), &kept).ok();
        panic!("LAZYJOIN_SEED={seed}: {wrong}; the files are in {}", kept.display());
    }
}

/// Two joins in three get predicates or a selection.
fn narrow(query: &mut Query, how: &str, schemas: &[SchemaRef], rng: &mut StdRng) {
    if rng.random_ratio(1, 3) {
        return;
    }
    for (predicate, schema) in query.predicates.iter_mut().zip(schemas) {
        *predicate = rng.random_bool(0.7).then(|| random_predicates::predicate(rng, schema));
    }
    let shown = &schemas[..if matches!(how, "semi" | "anti") { 1 } else { 2 }];
    let names = shown.iter().flat_map(|schema| schema.fields().iter().map(|it| it.name().clone()));
    query.select = BTreeSet::from_iter(names).into_iter().collect();
    query.select.shuffle(rng);
    query.select.truncate(rng.random_range(0..5));
}

pub fn seeds(default_first: u32, default_count: u64) -> Range<u64> {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let (seed, cases) = (setting("LAZYJOIN_SEED"), setting("LAZYJOIN_CASES"));
    let first = seed.unwrap_or(default_first.into());
    first..first + cases.unwrap_or(if seed.is_some() { 1 } else { default_count })
}
