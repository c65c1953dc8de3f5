//! Decides whether a node may take it that its epoch is still the latest.
//!
//! The voters of an epoch can all live on while another epoch is bootstrapped, if a standby has the
//! address of one. A majority of them that wakes looks just like one that was never away, except that
//! it has been *out of touch*: none of its nodes has heard a majority of the epoch for a while.
//!
//! So two waits form a lease. A bare majority waits for [`BARE_MAJORITY_WAIT`] before it bootstraps, and
//! a node that is out of touch for the shorter [`GAP_MAX`] is in doubt. It then serves nothing, and
//! admits nobody, until some answer shows that no later epoch has confirmed anything. No time ends a doubt.
//!
//! A lone coordinator is a bare majority too, and is out of touch when it does not run.
//!
//! Entering an epoch begins no lease. That of the bootstrapper runs from its decision, and any other node
//! enters in doubt, since its invitation may have waited through a pause.

use std::time::Duration;

use tokio::time::Instant;

use super::{LISTEN_MIN, majority};

const GAP_MAX: Duration = Duration::from_secs(4);
/// How long the same bare majority must have been pending before it bootstraps an epoch.
pub(crate) const BARE_MAJORITY_WAIT: Duration = Duration::from_secs(5);
/// What a worker sent while this node was away may still be in a socket, so it takes a later report.
pub(crate) const BACKLOG_TIME: Duration = Duration::from_secs(1);
/// Long enough for every running worker to call again. A doubt that lasts longer is left to a bootstrap,
/// which can use the logs of other epochs, says whom it waits for, and can be overridden by an operator.
const DOUBT_MAX: Duration = Duration::from_secs(4);

/// So many coordinators that any majority shares two seats with them, if there are that many. A standby
/// may have had one of the two.
pub(crate) fn more_than_majority(members: usize) -> usize {
    (majority(members) + 1).min(members)
}

/// A peer's recent answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Heard {
    /// The answer may have waited in a socket, but is no older than the question.
    pub asked_at: Instant,
    /// Whether it has bootstrapped this epoch or caught up with it, and is not in doubt.
    pub is_sure: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Touch {
    members: usize,
    /// When this node last heard a majority.
    heard_at: Instant,
    /// When it got back in touch, if it is still in doubt.
    doubted_at: Option<Instant>,
}

impl Touch {
    pub fn new(members: usize, now: Instant) -> Self {
        Self { members, heard_at: now, doubted_at: None }
    }

    /// For a node that has been invited into an epoch.
    pub fn invited(members: usize, now: Instant) -> Self {
        Self { doubted_at: Some(now), ..Self::new(members, now) }
    }

    fn is_out_of_touch(&self, now: Instant) -> bool {
        now - self.heard_at > GAP_MAX
    }

    pub fn is_sure(&self, now: Instant) -> bool {
        self.doubted_at.is_none() && !self.is_out_of_touch(now)
    }

    /// Returns whether these peers make a majority with this node.
    pub fn hear(&mut self, now: Instant, peers: &[Heard]) -> bool {
        let mut times = Vec::from_iter(peers.iter().map(|it| it.asked_at).chain([now]));
        times.sort_by(|a, b| b.cmp(a));
        let Some(&heard_at) = times.get(majority(self.members) - 1) else { return false };
        if self.is_out_of_touch(now) {
            self.doubted_at = Some(now);
        }
        self.heard_at = self.heard_at.max(heard_at);
        true
    }

    /// When this node got back in touch, if that has left it in doubt.
    pub fn doubted_at(&self) -> Option<Instant> {
        self.doubted_at
    }

    /// Takes in the peers that are in this epoch, and returns whether this node should leave it.
    /// `have_vouched` says whether the witnesses vouch for its log in what they have said since a given time.
    pub fn review(
        &mut self,
        now: Instant,
        peers: &[Heard],
        have_vouched: impl FnOnce(Instant) -> bool,
    ) -> bool {
        let hears_majority = self.hear(now, peers);
        let Some(since) = self.doubted_at.filter(|_| hears_majority) else { return false };
        let is_over = match self.members {
            1 => now - since > LISTEN_MIN && have_vouched(since),
            members => {
                peers.iter().any(|peer| peer.is_sure)
                    || peers.len() + 1 >= more_than_majority(members)
                    || have_vouched(since)
            }
        };
        if is_over {
            self.doubted_at = None;
        }
        self.doubted_at.is_some() && now - since > DOUBT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// One node of three, which hears these peers after a pause. Each is sure or not.
    fn wake(pause: Duration, peers: &[bool], have_vouched: bool) -> (Touch, Instant) {
        let (mut touch, now) = (Touch::new(3, Instant::now()), Instant::now() + pause);
        let peers = Vec::from_iter(peers.iter().map(|&is_sure| Heard { asked_at: now, is_sure }));
        assert!(!touch.review(now, &peers, |_| have_vouched));
        (touch, now)
    }

    #[test]
    fn only_an_answer_ends_a_doubt() {
        let is_sure = |peers: &[bool], have_vouched| {
            let (touch, now) = wake(2 * GAP_MAX, peers, have_vouched);
            touch.is_sure(now)
        };
        assert!(is_sure(&[true], false) && is_sure(&[false; 2], false) && is_sure(&[false], true));
        assert!(!is_sure(&[false], false) && !is_sure(&[], true));

        let (mut touch, mut now) = wake(2 * GAP_MAX, &[false], false);
        while !touch.review(now, &[Heard { asked_at: now, is_sure: false }], |_| false) {
            now += SECOND;
        }
        assert!(!touch.is_sure(now));
    }

    #[test]
    fn a_lone_coordinator_listens_after_a_pause_and_goes_on_only_if_the_witnesses_vouch() {
        for have_vouched in [false, true] {
            let (mut touch, woke_at) =
                (Touch::new(1, Instant::now()), Instant::now() + 2 * GAP_MAX);
            for (now, is_sure) in [(woke_at, false), (woke_at + LISTEN_MIN + SECOND, have_vouched)]
            {
                assert!(!touch.review(now, &[], |_| have_vouched));
                assert_eq!(touch.is_sure(now), is_sure);
            }
            assert_eq!(touch.review(woke_at + DOUBT_MAX + SECOND, &[], |_| false), !have_vouched);
        }
    }

    /// The bootstrapper decides, and the other node enters after this time, in which neither has run.
    #[test]
    fn a_bare_majority_that_sleeps_while_it_enters_an_epoch_is_in_doubt() {
        for (pause, is_sure) in [(SECOND, true), (BARE_MAJORITY_WAIT, false)] {
            let (decided_at, now) = (Instant::now(), Instant::now() + pause);
            let mut nodes = [Touch::new(3, decided_at), Touch::invited(3, now)];
            for node in [0, 1, 0, 1] {
                let peer = Heard { asked_at: now, is_sure: nodes[1 - node].is_sure(now) };
                nodes[node].review(now, &[peer], |_| false);
            }
            assert_eq!(nodes.map(|it| it.is_sure(now)), [is_sure; 2]);
        }
    }

    #[test]
    fn an_answer_keeps_a_node_in_touch_only_as_of_its_question() {
        let began = Instant::now();
        let mut touch = Touch::new(3, began);
        touch.hear(began + 2 * SECOND, &[Heard { asked_at: began + SECOND, is_sure: true }]);
        assert!(touch.is_sure(began + SECOND + GAP_MAX));
        assert!(!touch.is_sure(began + 2 * SECOND + GAP_MAX));
    }

    /// Every way in which a bare majority of an epoch can be paused and cut, second by second. The other
    /// seats and a standby bootstrap the next epoch once the first node has been asleep for their wait.
    #[test]
    fn no_node_is_sure_once_a_standby_may_have_bootstrapped_an_epoch() {
        let is_ever_sure = |members: usize, wait: Duration| {
            let (began, nodes) = (Instant::now(), majority(members));
            let mut worlds = vec![vec![Touch::new(members, began); nodes]];
            for now in (1..14).map(|second| began + second * SECOND) {
                let is_late = now >= began + wait;
                let mut next = Vec::new();
                for (world, awake) in
                    worlds.iter().flat_map(|it| (0..1 << nodes).map(move |n| (it, n)))
                {
                    let runs = |node: usize| awake >> node & 1 == 1 && (node > 0 || is_late);
                    let mut after = world.clone();
                    for node in (0..nodes).filter(|&node| runs(node)) {
                        let heard = |peer: usize| Heard {
                            asked_at: now,
                            is_sure: after[peer].is_sure(now),
                        };
                        let others = (0..nodes).filter(|&peer| peer != node && runs(peer));
                        let peers = Vec::from_iter(others.map(heard));
                        after[node].review(now, &peers, |_| false);
                    }
                    if is_late && after.iter().any(|touch| touch.is_sure(now)) {
                        return true;
                    }
                    next.push(after);
                }
                let key = |world: &Vec<Touch>| {
                    Vec::from_iter(world.iter().map(|it| (it.heard_at, it.doubted_at)))
                };
                next.sort_by_key(key);
                next.dedup_by_key(|world| key(world));
                worlds = next;
            }
            false
        };
        for members in [1, 3, 5] {
            assert!(!is_ever_sure(members, BARE_MAJORITY_WAIT));
            assert!(is_ever_sure(members, LISTEN_MIN));
        }
    }
}
