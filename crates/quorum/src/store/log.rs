//! The Raft log. The disk drops entries when a snapshot covers them, so purging frees only memory.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;

use super::disk::Change;
use super::{Stored, Writer, weight_bytes};
use crate::raft::{Entry, LogId, Snapshot, Types, Vote};

/// Replication sends no more than this at once, except for a single larger entry.
const BATCH_BYTES_MAX: usize = 2 << 20;

#[derive(Clone)]
pub(crate) struct Log {
    held: Arc<Mutex<Held>>,
    writer: Writer,
}

#[derive(Default)]
struct Held {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    unwritten: Vec<Change>,
}

impl Log {
    pub fn new(writer: Writer, stored: Option<&Stored>) -> io::Result<Self> {
        // The disk may have entries of this era that the head does not lead to.
        writer.queue(Change::TruncateAfter(stored.and_then(Stored::last)), IOFlushed::noop())?;
        let held = stored.map(|stored| Held {
            purged: stored.snapshot.meta.last_log_id,
            entries: stored
                .entries
                .iter()
                .map(|entry| (entry.log_id.index, entry.clone()))
                .collect(),
            ..Held::default()
        });
        Ok(Self { held: Arc::new(Mutex::new(held.unwrap_or_default())), writer })
    }

    /// Has a founder's snapshot written just before the first entry, which only an election brings.
    /// Until then the old era may go on, and take this coordinator back with its old log.
    pub fn begin_with(&self, founding: &Snapshot) {
        let mut held = self.held.lock();
        held.purged = founding.meta.last_log_id;
        held.unwritten = Change::to_store(founding);
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.held.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for (_, entry) in self.held.lock().entries.range(start..end.max(start)) {
            bytes += weight_bytes(entry);
            if bytes > BATCH_BYTES_MAX && !batch.is_empty() {
                break;
            }
            batch.push(entry.clone());
        }
        Ok(batch)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.held.lock().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let held = self.held.lock();
        let last = held.entries.last_key_value().map(|(_, entry)| entry.log_id);
        Ok(LogState { last_purged_log_id: held.purged, last_log_id: last.or(held.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.held.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, on_sync: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let by_index = entries.iter().map(|entry| (entry.log_id.index, entry.clone()));
        let mut held = self.held.lock();
        held.entries.extend(by_index);
        held.unwritten
            .drain(..)
            .try_for_each(|change| self.writer.queue(change, IOFlushed::noop()))?;
        self.writer.queue(Change::Append(entries), on_sync)
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.held.lock().entries.split_off(&last.next_index());
        self.writer.queue(Change::TruncateAfter(last), IOFlushed::noop())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut held = self.held.lock();
        held.entries = held.entries.split_off(&(last.index + 1));
        held.purged = Some(last);
        Ok(())
    }
}
