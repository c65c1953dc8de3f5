//! What a new leader distrusts if a worker may have died with the last one.

use lazyjoin_model::{Incarnation, Work};

use crate::objects::STATS;
use crate::script::{Script, submit};

/// The next leader always meets the first incarnation, so any other has died.
fn isolated_by_next_leader(incarnation: u64, begin: fn(&mut Script)) -> usize {
    let mut script = Script::with_two_workers();
    script.connect_as(0, Incarnation(incarnation), Default::default());
    begin(&mut script);
    let mut script = script.with_next_leader();
    script.read_slowly(2, 3);
    script.isolated
}

#[test]
fn an_attach_is_tried_in_a_child_only_if_a_worker_was_lost_with_the_leader() {
    let attach = |it: &mut Script| it.feed([submit("t", Work::attach("t"))]);
    assert_eq!([1, 2].map(|it| isolated_by_next_leader(it, attach)), [0, 2]);
}

#[test]
fn so_is_a_scan() {
    let isolated = isolated_by_next_leader(2, |script| {
        script.attach_table(STATS);
        script.submit_join("join", "out", None);
    });
    lazyjoin_testbed::known_issue("Fatal files", "trusted", || assert!(isolated > 0, "trusted"));
}
