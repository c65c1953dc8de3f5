//! Keeps this disk's records of drops level with the leader's, whether the worker is new, was away,
//! or had its disk wiped while it ran.
//!
//! A *receipt* on the disk says how far the records have been taken over. It is read anew for each
//! round, and holds only beside the very folders for which it was written. So whatever loses the
//! records also loses their receipt, and the next round asks for all of them.
//!
//! A round during which the cluster was whole throughout has [filled](crate::blank) the disk.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use lazyjoin_protocol::session::{Event, RecordsCursor, RecordsMark, RecordsPage};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::names;
use crate::node::Node;

const RECEIPT: &str = "records-receipt.lazyjoin";
const ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// Runs for the length of one session, whose answers come in `pages`.
pub async fn follow_earlier_records(
    node: &Arc<Node>,
    events: mpsc::WeakSender<Event>,
    mut pages: mpsc::Receiver<RecordsPage>,
    mut is_whole: watch::Receiver<bool>,
) -> ! {
    let mut has_failed = false;
    loop {
        let outcome = round(node, &events, &mut pages, &mut is_whole).await;
        if let (Err(error), false) = (&outcome, has_failed) {
            tracing::warn!(%error, "cannot record the earlier drops yet");
        }
        has_failed = outcome.is_err();
        tokio::select! {
            () = sleep(ROUND_INTERVAL) => {}
            Ok(()) = is_whole.changed() => {}
        }
    }
}

async fn round(
    node: &Arc<Node>,
    events: &mpsc::WeakSender<Event>,
    pages: &mut mpsc::Receiver<RecordsPage>,
    is_whole: &mut watch::Receiver<bool>,
) -> io::Result<()> {
    let was_whole = *is_whole.borrow_and_update();
    let (file_ops, shared) = (&node.disk.file_ops, node.clone());
    let opening = file_ops.run(move || {
        shared.store.drop_records.leave_inodes(0)?;
        Receipt::open(&shared.disk.data)
    });
    let mut receipt = opening.await?;
    let mut cursor = RecordsCursor { has: receipt.mark, taking: None };
    loop {
        // A full queue ends the session, so neither of these fails before that.
        if events.upgrade().is_none_or(|it| it.try_send(Event::RecordsWanted(cursor)).is_err()) {
            return Ok(());
        }
        let Some(RecordsPage { facts, next }) = pages.recv().await else { return Ok(()) };
        let store = node.store.clone();
        let recording = file_ops.run(move || {
            store.drop_records.take_over(&facts)?;
            receipt.advance(next.has)
        });
        (receipt, cursor) = (recording.await?, next);
        if cursor.taking.is_none() {
            break;
        }
    }
    if !was_whole || is_whole.has_changed().unwrap_or(true) {
        return Ok(());
    }
    let shared = node.clone();
    let filling =
        file_ops.run(move || match Receipt::open(&shared.disk.data)?.folders == receipt.folders {
            true => shared.witness.with_blankness(|it, has_position| {
                it.fill(has_position, || shared.store.drop_records.latest_open_gap())
            }),
            // The disk was wiped during the round.
            false => Ok(()),
        });
    filling.await
}

/// Calls block.
struct Receipt {
    path: PathBuf,
    /// What tells the folders of records from any that take their place, as of the opening.
    folders: String,
    mark: Option<RecordsMark>,
}

impl Receipt {
    fn open(data: &Path) -> io::Result<Receipt> {
        let mut folders = String::new();
        for folder in names::FACT_FOLDERS.map(|kind| data.join(kind)) {
            fs::create_dir_all(&folder)?;
            let about = folder.metadata()?;
            // A new folder often gets the inode of the one that was deleted.
            folders += &format!("{} {:?} ", about.ino(), about.created().ok());
        }
        let receipt = Receipt { path: data.join(RECEIPT), folders, mark: None };
        let text = fs::read_to_string(&receipt.path).unwrap_or_default();
        let mut numbers = text.split(' ').map_while(|it| it.parse().ok());
        let mark = numbers.next().zip(numbers.next());
        let mark = mark.map(|(recovery, sequence)| RecordsMark { recovery, sequence });
        Ok(Receipt { mark: mark.filter(|&it| receipt.text(it) == text), ..receipt })
    }

    /// It needs no sync: a receipt that is old or torn only has records sent again.
    fn advance(self, mark: Option<RecordsMark>) -> io::Result<Receipt> {
        if mark != self.mark {
            fs::write(&self.path, mark.map(|it| self.text(it)).unwrap_or_default())?;
        }
        Ok(Receipt { mark, ..self })
    }

    fn text(&self, RecordsMark { recovery, sequence }: RecordsMark) -> String {
        let mark = format!("{recovery} {sequence}");
        format!("{mark} {:016x}\n", xxh3_64(format!("{}{mark}", self.folders).as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARK: Option<RecordsMark> = Some(RecordsMark { recovery: 3, sequence: 1234 });

    #[test]
    fn a_receipt_holds_until_it_is_torn_or_a_folder_of_records_is_replaced() {
        let data = tempfile::tempdir().unwrap();
        let (data, path) = (data.path(), data.path().join(RECEIPT));
        let open = || Receipt::open(data).unwrap();
        open().advance(MARK).unwrap();
        assert_eq!(open().mark, MARK);

        let text = fs::read(&path).unwrap();
        for length in 0..text.len() {
            fs::write(&path, &text[..length]).unwrap();
            assert_eq!(open().mark, None);
        }
        for kind in names::FACT_FOLDERS {
            let in_mid_round = open();
            fs::rename(data.join(kind), data.join(format!("former-{kind}"))).unwrap();
            in_mid_round.advance(MARK).unwrap();
            assert_eq!(open().mark, None);
        }
    }
}
