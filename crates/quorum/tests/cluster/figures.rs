//! The figures in `journal/quorum.md`:
//! `cargo test --release -p lazyjoin-quorum --test cluster figures -- --ignored --nocapture`.

use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::bench::{Bench, Write};

fn report(what: &str, runs: usize, mut run: impl FnMut() -> Duration) {
    let mut times: Vec<_> = (0..runs).map(|_| run()).collect();
    times.sort();
    let (least, median, most) = (times[0], times[runs / 2], times[runs - 1]);
    println!("{what}: {least:.2?} / {median:.2?} / {most:.2?} in {runs} runs");
}

fn time<T>(work: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn report_recoveries(bench: &mut Bench, runs: usize) {
    report("the leader is killed", runs, || {
        let [leader] = bench.roles();
        let failover = time(|| (bench.kill(leader), bench.leader()));
        bench.start(leader);
        bench.recovers();
        failover
    });
    report("an emptied follower votes again", runs, || {
        let [_, follower] = bench.roles();
        bench.kill(follower);
        bench.empty(follower);
        time(|| (bench.start(follower), bench.settle()))
    });
    report("all restart", runs.min(5), || {
        (0..3).for_each(|seat| bench.kill(seat));
        let outage = time(|| ((0..3).for_each(|seat| bench.start(seat)), bench.leader()));
        bench.recovers();
        outage
    });
}

#[test]
#[ignore = "it measures, and needs a quiet machine"]
fn figures() {
    let mut bench = Bench::formed(3, 5);
    let (seat, term) = bench.leader();
    report("propose", 2000, || time(|| bench.propose(seat, term, Write::Note(0)).unwrap()));
    report("confirm", 2000, || {
        time(|| bench.call(seat, async move |it| it.confirm(term).await.unwrap()))
    });
    report_recoveries(&mut bench, 20);

    println!("with a state of 100 MiB");
    let (term, mut pages) = (bench.leader().1, (0..25).cycle());
    report("propose 4 MiB", 250, || {
        time(|| bench.write(Write::Page(pages.next().unwrap(), Bytes::from(vec![1; 4 << 20]))))
    });
    let store_mib = bench.store(0).metadata().unwrap().len() >> 20;
    println!("the store has {store_mib} MiB, after {} elections", bench.leader().1 - term);
    report_recoveries(&mut bench, 3);
}
