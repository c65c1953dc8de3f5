//! A hot key that is divided among partitions gives the same result as one that is not.

use lazyjoin_model::{
    AggregateMode, Firsts, JoinType, Partitioning, Side, Sides, SpreadKeys, Step, Steps,
};
use lazyjoin_rows::sample;

use crate::firsts::firsts;
use crate::pipeline::{Job, context, lines, read};
use crate::plain::{aggregate, batch_of, check, job, table};

fn job_with(how: JoinType, firsts: [Option<Firsts>; 2], groups: Option<&str>) -> Job {
    let tables = [table(1, 4000, 500, 90, 2), table(2, 12, 30, 9, 2)].map(|it| batch_of(&it));
    let after =
        groups.map(|it| Step::Aggregate(aggregate(AggregateMode::Whole, it, "count() sum(id)")));
    let ([left, right], after) = (firsts, after.into_iter().collect());
    let steps =
        Steps { firsts: Sides { left, right }, after, keeps_keys_whole: true, ..Steps::default() };
    job(tables.each_ref(), how, ["key;id;low;high;text;float", "r=key;third=id % 3"], steps)
        .unwrap()
}

fn left_firsts(within: &str) -> [Option<Firsts>; 2] {
    [Some(firsts(within, 1, "n")), None]
}

#[test]
fn a_spread_key_fills_no_partition_and_keeps_every_group_whole() {
    let distinct = Firsts { order: Vec::new(), ..firsts("r,third", 1, "m") };
    for mut job in [
        job_with(JoinType::Left, left_firsts("key,float,text"), None),
        job_with(JoinType::Anti, left_firsts("key,low"), None),
        job_with(JoinType::Inner, left_firsts("key,low,text"), Some("key,text,high,third")),
        job_with(JoinType::Inner, [None, Some(distinct)], None),
    ] {
        job.partitioning = Partitioning::plain(1, 20);
        let expected = lines(&read(job.segment().unwrap()));
        let (split, context) = (job.split(Side::Left, 0), context(job.memory_bytes));
        let hot = sample(&job.resolved, 1, split, (2000, 9), None, context).unwrap().repeated;
        job.partitioning.spread = Some(SpreadKeys { side: Side::Left, ways: hot.into() });
        check(&job, expected, "");

        let mut rows = [0; 20];
        let blocks = job.input(job.extent().whole()).unwrap().blocks;
        blocks.iter().for_each(|it| rows[it.partition as usize] += it.rows);
        assert!(rows.iter().all(|&it| it < rows.iter().sum::<u32>() / 8), "{rows:?}");
    }
}

#[test]
fn a_key_is_not_spread_if_anything_needs_all_its_rows() {
    for job in [
        job_with(JoinType::Inner, left_firsts("key"), None),
        job_with(JoinType::Full, left_firsts("key,low"), None),
        job_with(JoinType::Inner, left_firsts("key,low"), Some("key,text")),
        job_with(JoinType::Inner, [None, None], Some("key,third")),
    ] {
        assert!(!job.resolved.can_spread(Side::Left));
    }
}
