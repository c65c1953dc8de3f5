//! A budget that many keys share, and that no one key can keep from the others.
//!
//! A key first waits for its own part, and only then joins the common queue. So however much one key asks for,
//! another waits behind no more than that part.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{KeyId, KeyInfo, Role};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RESERVE_DIVISOR: usize = 8;

pub struct Shares {
    all: Arc<Semaphore>,
    part: usize,
    /// The keys that hold something, or wait for it.
    parts: Mutex<HashMap<KeyId, Weak<Semaphore>>>,
}

/// What has been taken of [`Shares`], until it is dropped.
pub struct Share {
    common: OwnedSemaphorePermit,
    own: Option<OwnedSemaphorePermit>,
}

impl Shares {
    /// For what a peer can hold as long as it likes. Each key leaves an eighth to the others.
    pub fn with_reserve(total: usize) -> Shares {
        Shares { part: Shares::part_of(total), ..Shares::in_turns(total) }
    }

    /// For what is soon given back. One key may have all of it.
    pub fn in_turns(total: usize) -> Shares {
        Shares { all: Semaphore::new(total).into(), part: total, parts: Mutex::default() }
    }

    /// The most that one key gets of a budget with a reserve.
    pub fn part_of(total: usize) -> usize {
        total - total / RESERVE_DIVISOR
    }

    pub fn available(&self) -> usize {
        self.all.available_permits()
    }

    pub async fn take(&self, key: Option<&KeyInfo>, amount: u32) -> Share {
        let take = async |from: Arc<Semaphore>| {
            from.acquire_many_owned(amount).await.expect("it is never closed")
        };
        let own = match self.part(key) {
            Some(part) => Some(take(part).await),
            None => None,
        };
        Share { common: take(self.all.clone()).await, own }
    }

    pub fn try_take(&self, key: Option<&KeyInfo>, amount: u32) -> Option<Share> {
        let own = self.part(key).map(|it| it.try_acquire_many_owned(amount)).transpose().ok()?;
        Some(Share { common: self.all.clone().try_acquire_many_owned(amount).ok()?, own })
    }

    /// All nodes may have one key, so that has no part of its own.
    fn part(&self, key: Option<&KeyInfo>) -> Option<Arc<Semaphore>> {
        let key = key.filter(|it| it.role != Role::Node)?.id;
        let mut parts = self.parts.lock().expect("not poisoned");
        parts.get(&key).and_then(Weak::upgrade).or_else(|| {
            parts.retain(|_, it| it.strong_count() > 0);
            let part = Arc::new(Semaphore::new(self.part));
            parts.insert(key, Arc::downgrade(&part));
            Some(part)
        })
    }
}

impl Share {
    pub fn give_back(&mut self, amount: usize) {
        self.own.iter_mut().chain([&mut self.common]).for_each(|it| drop(it.split(amount)));
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    fn reader(id: u64) -> KeyInfo {
        KeyInfo { role: Role::Reader, ..KeyInfo::unseen(KeyId(id)) }
    }

    #[test]
    fn one_key_leaves_room_for_others_and_all_keep_to_the_total() {
        let shares = Shares::with_reserve(16);
        let all = |id| Vec::from_iter(std::iter::from_fn(|| shares.try_take(Some(&reader(id)), 1)));
        let held = [1, 2, 3].map(all);
        assert_eq!(held.each_ref().map(Vec::len), [14, 2, 0]);
        drop(held);
        assert_eq!((all(4).len(), shares.parts.lock().unwrap().len()), (14, 1));
    }

    #[test]
    fn a_key_waits_for_one_turn_of_another_however_many_that_has_asked_for() {
        let (shares, keys) = (Shares::in_turns(1), [1, 1, 1, 1, 2].map(reader));
        let context = &mut Context::from_waker(Waker::noop());
        let mut turns = keys.each_ref().map(|it| Box::pin(shares.take(Some(it), 1)));
        let first = turns.each_mut().map(|it| it.as_mut().poll(context));
        assert_eq!(first.each_ref().map(|it| it.is_ready()), [true, false, false, false, false]);
        drop(first);
        assert!(turns[4].as_mut().poll(context).is_ready());
    }
}
