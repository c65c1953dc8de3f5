//! A pool of threads in which calls that hang in some folders leave room for those of any other.
//!
//! A call on a dead mount keeps its thread, and every job, dry run and export that meets the mount
//! adds more. A path does not show where a mount begins. So beyond the *common* threads, which go to
//! whoever comes first, a call gets a thread where its path *forks* from those of all calls under
//! way, and each depth has threads of its own for that. All but the first call on a dead mount fork
//! inside it, and so cannot take the threads for the forks above it.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::path::{Component, Path};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::pool::{Lane, Pool, lock};

/// Only so many names of a path count.
const DEPTH_MAX: usize = 32;
/// The threads for the forks at one depth. One folder may have half, unless it is the top one.
const FORKS_AT_DEPTH_MAX: usize = 64;
/// The threads for the forks at all depths below the top.
const DEEP_FORKS_MAX: usize = 512;

const SHARED_COMMON_THREADS: usize = 128;

pub struct FolderPool {
    pool: Pool,
    calls: Arc<Mutex<Calls>>,
    hasher: RandomState,
}

/// The threads that calls on one path may use.
#[derive(Clone)]
pub struct Threads {
    pool: Pool,
    place: Option<Place>,
}

#[derive(Clone)]
struct Place {
    calls: Arc<Mutex<Calls>>,
    /// A hash of each leading part of the path, from the empty one to the whole.
    trail: Arc<[u64]>,
}

#[derive(Default)]
struct Calls {
    common_free: usize,
    /// Every folder and file that has a call under way.
    busy: HashMap<u64, Busy>,
    forks_at_depth: [usize; DEPTH_MAX],
    waiting: VecDeque<(Place, oneshot::Sender<Turn>)>,
}

#[derive(Default)]
struct Busy {
    calls: usize,
    forks: usize,
}

/// The right to a thread.
struct Turn {
    place: Place,
    /// The depth of the folder in which the call forks, unless it has a common thread.
    fork: Option<usize>,
}

impl FolderPool {
    pub fn new(name: &'static str, common_threads: usize) -> FolderPool {
        let pool = Pool::new(name, common_threads + FORKS_AT_DEPTH_MAX + DEEP_FORKS_MAX, 0);
        let calls = Mutex::new(Calls { common_free: common_threads, ..Calls::default() });
        FolderPool { pool, calls: calls.into(), hasher: RandomState::new() }
    }

    pub fn at(&self, path: impl AsRef<Path>) -> Threads {
        let names = path.as_ref().components().filter(|it| matches!(it, Component::Normal(_)));
        // With this last name, the listing of a folder forks from the calls on its files.
        let names = names.chain([Component::CurDir]);
        let mut trail = vec![0];
        for (depth, name) in names.take(DEPTH_MAX).enumerate() {
            trail.push(self.hasher.hash_one((trail[depth], name)));
        }
        let place = Place { calls: self.calls.clone(), trail: trail.into() };
        Threads { pool: self.pool.clone(), place: Some(place) }
    }
}

/// Gives the calls in this process's `--shared` folders a pool of their own.
pub fn serve_shared_folders() {
    lazyjoin_storage::set_threads_for_shared_folders(|| {
        let pool = FolderPool::new("shared", SHARED_COMMON_THREADS);
        Box::new(move |path, call| pool.at(path).run(|_| call()))
    });
}

impl From<Pool> for Threads {
    fn from(pool: Pool) -> Threads {
        Threads { pool, place: None }
    }
}

impl Threads {
    /// As [`Pool::run_in`], once there is a thread for this path.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Arc<AtomicBool>) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let pool = self.pool.clone();
        let queue = move |turn: Option<Turn>| {
            pool.run_in(Lane::InOrder, move |cancelled| (work(cancelled), turn).0)
        };
        let Some(place) = &self.place else { return queue(None).boxed() };
        let mut calls = lock(&place.calls);
        if let Some(turn) = calls.admit(place) {
            drop(calls);
            return queue(Some(turn)).boxed();
        }
        let (sender, turn) = oneshot::channel();
        calls.waiting.retain(|(_, sender)| !sender.is_closed());
        calls.waiting.push_back((place.clone(), sender));
        Box::pin(async { queue(Some(turn.await.expect("only its owner withdraws it"))).await })
    }
}

impl Calls {
    fn admit(&mut self, place: &Place) -> Option<Turn> {
        let fork = if self.common_free > 0 { None } else { Some(self.free_fork(&place.trail)?) };
        place.trail.iter().for_each(|&it| self.busy.entry(it).or_default().calls += 1);
        match fork {
            None => self.common_free -= 1,
            Some(depth) => {
                self.forks_at_depth[depth] += 1;
                self.busy.entry(place.trail[depth]).or_default().forks += 1;
            }
        }
        Some(Turn { place: place.clone(), fork })
    }

    /// The depth at which the path forks, if it does and there is a thread for that.
    fn free_fork(&self, trail: &[u64]) -> Option<usize> {
        let depth = trail[1..].iter().position(|it| !self.busy.contains_key(it))?;
        let has_room = self.forks_at_depth[depth] < FORKS_AT_DEPTH_MAX
            && (depth == 0
                || (self.busy[&trail[depth]].forks < FORKS_AT_DEPTH_MAX / 2
                    && self.forks_at_depth[1..].iter().sum::<usize>() < DEEP_FORKS_MAX));
        has_room.then_some(depth)
    }

    fn end(&mut self, Turn { place, fork }: &Turn) {
        match *fork {
            None => self.common_free += 1,
            Some(depth) => self.forks_at_depth[depth] -= 1,
        }
        for (depth, step) in place.trail.iter().enumerate() {
            let busy = self.busy.get_mut(step).expect("the call is under way");
            busy.calls -= 1;
            busy.forks -= usize::from(*fork == Some(depth));
            if busy.calls == 0 {
                self.busy.remove(step);
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (mut calls, mut admitted) = (lock(&self.place.calls), Vec::new());
        calls.end(self);
        for (place, sender) in std::mem::take(&mut calls.waiting) {
            if !sender.is_closed() {
                match calls.admit(&place) {
                    Some(turn) => admitted.push((sender, turn)),
                    None => calls.waiting.push_back((place, sender)),
                }
            }
        }
        // A turn that nobody takes is dropped here, which needs the lock.
        drop(calls);
        admitted.into_iter().for_each(|(sender, turn)| drop(sender.send(turn)));
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Calls hang on many files in many folders of each of the `dead` ones.
    fn assert_served_beside(dead: &[String], sound: &str) {
        let (pool, gate) = (FolderPool::new("test", 16), Arc::new(Mutex::new(())));
        let closed = lock(&gate);
        let files =
            dead.iter().flat_map(|it| (0..100).map(move |n| format!("./{it}/{}/{n}", n % 40)));
        let mut hung = Vec::from_iter(files.map(|file| {
            let gate = gate.clone();
            pool.at(file).run(move |_| drop(lock(&gate)))
        }));
        hung.retain_mut(|call| call.now_or_never().is_none());
        block_on(join_all((0..10).map(|file| pool.at(format!("{sound}/{file}")).run(|_| ()))));
        drop(closed);
        assert_eq!(block_on(join_all(hung)).len(), 100 * dead.len());
        let calls = lock(&pool.calls);
        assert!(calls.busy.is_empty() && calls.waiting.is_empty());
        assert_eq!((calls.common_free, calls.forks_at_depth), (16, [0; DEPTH_MAX]));
    }

    #[test]
    fn a_folder_that_hangs_leaves_threads_for_every_other_at_any_depth() {
        for above in [0, 1, 2, 3, 4, 10, 25].map(|depth| "a/".repeat(depth)) {
            assert_served_beside(&[format!("{above}dead")], &format!("{above}sound"));
        }
    }

    #[test]
    fn so_do_dozens_of_folders() {
        for above in ["", "a/b/c/d/e/"] {
            let dead = Vec::from_iter((0..24).map(|it| format!("{above}dead{it}")));
            assert_served_beside(&dead, &format!("{above}sound"));
        }
    }

    #[test]
    fn so_do_a_hundred_folders() {
        for above in ["", "mounts/"] {
            let mut calls = Calls { common_free: 16, ..Calls::default() };
            let pool = FolderPool::new("test", 0);
            let mut admits = |file: &str| {
                calls.admit(&pool.at(file).place.unwrap()).map(std::mem::forget).is_some()
            };
            (0..100).for_each(|folder| _ = admits(&format!("{above}dead{folder}/file")));
            lazyjoin_asserts::known_issue("C5", "must wait", || {
                assert!(admits(&format!("{above}sound/file")), "the sound folder must wait");
            });
        }
    }

    #[test]
    fn a_shared_folder_needs_none_of_the_runtimes_blocking_threads() {
        let folder = tempfile::tempdir().unwrap();
        let real = folder.path().canonicalize().unwrap();
        std::fs::write(real.join("0.parquet"), "rows").unwrap();
        let url = lazyjoin_model::Url::of_object(&format!("file://{}", real.display())).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).enable_all().build().unwrap();
        let (_release, gate) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || gate.recv());
        serve_shared_folders();
        let buckets = lazyjoin_storage::Buckets::new(std::slice::from_ref(&real));
        let bucket = buckets.of(&url).unwrap();
        let (mut found, mut files) = lazyjoin_storage::Found::channel();
        let listing = async {
            std::fs::create_dir(real.join("_delta_log")).unwrap();
            let log = lazyjoin_storage::list_delta(&buckets, &bucket, &url, None, None, &mut found);
            assert!(log.await.unwrap_err().to_string().contains("it has no version"));
            std::fs::remove_dir(real.join("_delta_log")).unwrap();
            bucket.list(&url, Default::default(), found).await.unwrap();
            let (file, _) = files.recv().await.unwrap();
            bucket.read(&file.object, 4, 0..4).await.unwrap().try_collect::<Vec<_>>().await
        };
        let minute = std::time::Duration::from_secs(60);
        let read = runtime.block_on(async { tokio::time::timeout(minute, listing).await });
        assert_eq!(read.unwrap().unwrap(), ["rows"]);
    }
}
