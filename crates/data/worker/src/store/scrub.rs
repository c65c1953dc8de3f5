//! Finds lost and damaged copies, so that they are repaired before the other copy is lost too.
//!
//! Four loops run for as long as the worker does:
//!
//! - One checks often that each file in the inventory exists, has its length and has not been
//!   touched, and looks for files that are not in it.
//! - One reads all manifests once in every interval.
//! - One reads any file that has become suspect, and any folder that could not be listed.
//! - One reads every file in turn, which is the only way to find silent corruption.
//!
//! Reads bypass the page cache, and together keep to a rate and to a small share of the disk's
//! time.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lazyjoin_manifest::ManifestCheck;
use lazyjoin_model::MIB;
use lazyjoin_rows::Checksummer;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::StoredCopy;
use super::confirmation::judge;
use super::direct::{DirectReader, Sink};
use super::inventory::{Condition, UNREADABLE_MAX};
use crate::disk::{is_transient_process_error, unless_absent};
use crate::node::{Node, Notice};

/// A restarted worker has more urgent things to do at first.
const FIRST_PASS_DELAY: Duration = Duration::from_secs(10);
const CHECKS_PER_INTERVAL: u32 = 10;
/// The scrub uses one part in this many of the disk's time, so it slows down when the disk is busy.
const DISK_SHARE_IDLE: u32 = 10;
const DISK_SHARE_DURING_JOINS: u32 = 50;

#[derive(Clone, Copy, Debug)]
pub struct ScrubConfig {
    /// The least time from the start of one full pass to the start of the next.
    pub interval: Duration,
    pub bytes_per_second: u64,
}

impl Default for ScrubConfig {
    fn default() -> ScrubConfig {
        ScrubConfig { interval: Duration::from_secs(300), bytes_per_second: 8 * MIB }
    }
}

struct Scrub {
    node: Arc<Node>,
    config: ScrubConfig,
    /// Held during each read and the pause after it, so that the loops share one rate.
    turn: Mutex<()>,
}

pub async fn scrub(node: Arc<Node>, config: ScrubConfig) -> ! {
    let scrub = Scrub { node, config, turn: Mutex::default() };
    tokio::select! {
        never = scrub.check_often() => never,
        never = scrub.read_manifests_often() => never,
        never = scrub.read_suspects() => never,
        never = scrub.read_all_in_turn() => never,
    }
}

impl Scrub {
    async fn check_often(&self) -> ! {
        loop {
            sleep(self.config.interval / CHECKS_PER_INTERVAL).await;
            self.check_all().await;
        }
    }

    async fn read_manifests_often(&self) -> ! {
        loop {
            sleep(self.config.interval).await;
            self.read_manifests().await;
        }
    }

    async fn check_all(&self) {
        let store = self.node.store.clone();
        let checking = self.node.disk.file_ops.run(move || {
            store.finish_deletions();
            store
                .inventory
                .copies(|_| true)
                .into_iter()
                .for_each(|copy| store.inventory.check(copy));
            for job in store.manifests.watched() {
                if let Ok(None) = unless_absent(store.manifests.path(job).metadata()) {
                    store.manifests.note(job, false);
                }
            }
            store.discover()
        });
        let found = checking.await;
        // The leader then has those folders listed, and the manifests too.
        let manifests = found.first().map(|_| Notice::ManifestLost);
        for notice in found.into_iter().map(Notice::Uploaded).chain(manifests) {
            self.node.notices.send(notice).ok();
        }
    }

    async fn read_manifests(&self) {
        let store = &self.node.store;
        for job in store.manifests.watched() {
            let is_intact =
                match self.read_file(&store.manifests.path(job), ManifestCheck::default()).await {
                    Ok(Some(DirectReader { sink, .. })) => {
                        self.node.disk.file_ops.run(move || sink.is_intact()).await
                    }
                    Err(error) if is_transient_process_error(&error) => continue,
                    Ok(None) | Err(_) => false,
                };
            store.manifests.note(job, is_intact);
        }
    }

    async fn read_suspects(&self) -> ! {
        let store = &self.node.store;
        loop {
            timeout(UNREADABLE_MAX, store.inventory.suspect_found.notified()).await.ok();
            for copy in
                store.inventory.copies(|condition| !matches!(condition, Condition::Healthy(_)))
            {
                self.read(copy).await;
            }
            let store = store.clone();
            self.node.disk.file_ops.run(move || store.unlistable.retry()).await;
        }
    }

    async fn read_all_in_turn(&self) -> ! {
        let (store, mut pause) = (&self.node.store, FIRST_PASS_DELAY.min(self.config.interval));
        loop {
            if timeout(pause, store.scrub_request.notified()).await.is_ok() {
                self.check_all().await;
                self.read_manifests().await;
            }
            let (began, mut copies) = (Instant::now(), store.inventory.copies(|_| true));
            // A random order means that a worker that restarts more often than a pass takes still
            // reaches every file eventually.
            copies.shuffle(&mut rand::rng());
            while !copies.is_empty() {
                copies = self.read_or_follow(copies).await;
            }
            self.node.metrics.note_scrub_pass();
            pause = self.config.interval.saturating_sub(began.elapsed());
        }
    }

    /// Reads these files, and returns the new names of those that a refresh had renamed by their turn.
    async fn read_or_follow(&self, copies: Vec<StoredCopy>) -> Vec<StoredCopy> {
        let listed = HashSet::<_>::from_iter(copies.iter().map(|copy| copy.segment));
        let contents = |copy: &StoredCopy| (copy.bytes, copy.checksum.0);
        let mut unread = HashSet::new();
        for copy in copies {
            if !self.read(copy).await {
                unread.insert(contents(&copy));
            }
        }
        let mut renamed = self.node.store.inventory.copies(|_| true);
        renamed.retain(|copy| unread.contains(&contents(copy)) && !listed.contains(&copy.segment));
        renamed
    }

    /// Reads one file, and tells the store what that showed. Returns false if the file is gone.
    async fn read(&self, copy: StoredCopy) -> bool {
        let store = self.node.store.clone();
        let outcome = self.read_file(&store.inventory.path_of(copy), Checksummer::new()).await;
        let is_there = !matches!(outcome, Ok(None));
        // A sync that fails here is tried again before the copy is next confirmed.
        let recording = self.node.disk.file_ops.run(move || drop(judge(outcome, copy, &store)));
        recording.await;
        is_there
    }

    /// Reads a whole file into `sink`. Returns nothing if the file is gone.
    async fn read_file<S: Sink>(
        &self,
        path: &Path,
        sink: S,
    ) -> io::Result<Option<DirectReader<S>>> {
        let mut next = Next::Open(path.to_owned(), sink);
        loop {
            let (_turn, disk) = (self.turn.lock().await, self.node.disk.clone());
            let step = self.node.disk.file_ops.run(move || {
                let began = Instant::now();
                let step = || {
                    let mut reader = match next {
                        Next::Open(path, sink) => DirectReader::open(&path, sink)?,
                        Next::Read(reader) => reader,
                    };
                    Ok((reader.read()?, reader))
                };
                (unless_absent(disk.watch(step)), began.elapsed())
            });
            let (outcome, took) = step.await;
            let bytes = if let Ok(Some((bytes, _))) = outcome { bytes } else { 0 };
            self.node.metrics.note_scrubbed(bytes);
            sleep(self.pause_after(bytes, took)).await;
            match outcome? {
                Some((_, unfinished)) if !unfinished.is_at_end => next = Next::Read(unfinished),
                ended => return Ok(ended.map(|(_, reader)| reader)),
            }
        }
    }

    fn pause_after(&self, bytes: u64, took: Duration) -> Duration {
        let is_joining = !self.node.metrics.read().open_jobs.is_empty();
        let share = if is_joining { DISK_SHARE_DURING_JOINS } else { DISK_SHARE_IDLE };
        let by_rate = Duration::from_secs_f64(bytes as f64 / self.config.bytes_per_second as f64);
        // One read that hung must not put off the scrub for many times as long.
        by_rate.max((took * share).min(UNREADABLE_MAX)).saturating_sub(took)
    }
}

enum Next<S> {
    Open(PathBuf, S),
    Read(DirectReader<S>),
}
