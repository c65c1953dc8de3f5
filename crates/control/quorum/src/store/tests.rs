//! The store against openraft's own test suite, and against reopening, new epochs and damage.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use lazyjoin_model::{Address, ClusterId};
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::*;
use crate::StateMachine;
use crate::raft::{EpochInfo, LogId, Proposal, Snapshot, SnapshotMeta, Types};
use crate::rules::{Epoch, LogHistory};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Text(String);

impl StateMachine for Text {
    type Command = String;
    type Outcome = ();

    fn apply(&mut self, more: String) {
        self.0 += &more;
    }

    fn witnesses(&self) -> lazyjoin_model::WitnessSets<Address> {
        Default::default()
    }
}

async fn enter(folder: &Path, epoch: u64) -> (WriterThread, Log, AppliedState<Text>) {
    let epoch_info = EpochInfo {
        epoch: Epoch(epoch),
        bootstrapper: epoch.into(),
        base: LogHistory::new(ClusterId(1)),
        is_unverified: false,
        membership: lazyjoin_model::Membership { version: 0, cluster: None, members: Vec::new() },
    };
    let thread = WriterThread::start(Disk::open(folder).unwrap().0, Arc::new(epoch_info)).unwrap();
    let log = Log::new(thread.writer().clone(), None).unwrap();
    let state = AppliedState::new(thread.writer().clone(), None).await.unwrap();
    (thread, log, state)
}

fn entry(index: u64, proposed_in: u64, text: &str) -> Entry {
    let proposal = Proposal { term: proposed_in, command: lazyjoin_stored::encode(&text).into() };
    Entry { log_id: LogId::new_term_index(1, index), payload: EntryPayload::Normal(proposal) }
}

async fn install(state: &mut AppliedState<Text>, index: u64, text: &str) {
    let last_log_id = Some(LogId::new_term_index(1, index));
    let meta = SnapshotMeta { last_log_id, ..Default::default() };
    state.install_snapshot(&meta, lazyjoin_stored::encode(&text).into()).await.unwrap();
}

fn stored_text(folder: &Path) -> Option<String> {
    Disk::open(folder).unwrap().1.map(|stored| replay::<Text>(&stored).unwrap().0)
}

async fn folder_holding(text: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let (thread, mut log, mut state) = enter(folder.path(), 1).await;
    install(&mut state, 0, text).await;
    log.blocking_append([entry(1, 1, "!")]).await.unwrap();
    thread.finish().await.unwrap();
    folder
}

struct Builder;

impl StoreBuilder<Types, Log, AppliedState<Text>, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Log, AppliedState<Text>), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let (_, log, state) = enter(folder.path(), 1).await;
        Ok((folder, log, state))
    }
}

#[tokio::test]
async fn passes_the_suite_of_openraft() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn truncations_and_terms_hold_after_reopening() {
    let folder = TempDir::new().unwrap();
    let (thread, mut log, mut state) = enter(folder.path(), 1).await;
    log.blocking_append([entry(0, 1, "covered"), entry(1, 1, "b")]).await.unwrap();
    install(&mut state, 0, "a").await;
    log.blocking_append([entry(2, 0, "late"), entry(3, 1, "c"), entry(4, 1, "cut")]).await.unwrap();
    log.truncate_after(Some(LogId::new_term_index(1, 3))).await.unwrap();
    thread.finish().await.unwrap();
    assert_eq!(stored_text(folder.path()).unwrap(), "abc");
}

#[tokio::test]
async fn the_old_epoch_stays_intact_until_the_new_one_has_a_snapshot() {
    let folder = folder_holding("old").await;
    let (thread, mut log, _) = enter(folder.path(), 2).await;
    log.blocking_append([entry(1, 1, "abandoned")]).await.unwrap();
    thread.finish().await.unwrap();
    assert_eq!(stored_text(folder.path()).unwrap(), "old!");

    let (thread, _, mut state) = enter(folder.path(), 2).await;
    install(&mut state, 0, "new").await;
    thread.finish().await.unwrap();
    assert_eq!(stored_text(folder.path()).unwrap(), "new");
}

#[tokio::test]
async fn a_bootstrap_snapshot_replaces_the_old_epoch_only_with_the_first_entry() {
    let folder = folder_holding("old").await;
    let meta =
        SnapshotMeta { last_log_id: Some(LogId::new_term_index(1, 0)), ..Default::default() };
    let bootstrap = Snapshot { meta, snapshot: lazyjoin_stored::encode(&"new").into() };
    for (is_elected, expected) in [(false, "old!"), (true, "new?")] {
        let (thread, mut log, _) = enter(folder.path(), 2).await;
        log.begin_with(&bootstrap);
        if is_elected {
            log.blocking_append([entry(1, 1, "?")]).await.unwrap();
        }
        thread.finish().await.unwrap();
        assert_eq!(stored_text(folder.path()).unwrap(), expected);
    }
}

#[tokio::test]
async fn a_damaged_file_reads_as_an_earlier_state_or_as_empty() {
    let text = "the state".repeat(1000);
    let original = fs::read(folder_holding(&text).await.path().join("quorum.redb")).unwrap();
    let used = (0..original.len()).filter(|&at| original[at] != 0);
    let flipped = used.step_by(101).map(|at| {
        let mut bytes = original.clone();
        bytes[at] ^= 0x10;
        bytes
    });
    let cut = [1, 100, 5000, original.len() / 2].map(|bytes| original[..bytes].to_vec());
    let mut set_aside = 0;
    for damaged in flipped.chain(cut) {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("quorum.redb"), damaged).unwrap();
        let read = stored_text(folder.path());
        assert!(read.is_none_or(|read| read.trim_end_matches('!') == text));
        set_aside += usize::from(folder.path().join("quorum.redb.set-aside").exists());
    }
    assert!(set_aside > 0);
}

#[tokio::test]
async fn a_store_in_use_is_refused_and_left_alone() {
    let folder = folder_holding("mine").await;
    let owner = Disk::open(folder.path()).unwrap();
    assert!(Disk::open(folder.path()).is_err());
    drop(owner);
    assert_eq!(stored_text(folder.path()).unwrap(), "mine!");
}

/// These are in postcard, and partly openraft's own types, so a new version of that can change them.
#[test]
fn the_records_around_the_state_keep_their_shapes() {
    use lazyjoin_shapes::digest;
    assert_eq!(
        [digest::<disk::Head>(), digest::<Entry>(), digest::<lazyjoin_model::Membership>()],
        [2999380125, 2228507898, 146700727],
        "unless only a name has changed, users' stores need a migration; see docs/development/formats.md"
    );
}

#[tokio::test]
async fn a_store_that_cannot_be_read_or_migrated_is_refused_and_left_alone() {
    let later = lazyjoin_stored::encode(&std::collections::BTreeMap::from([("unknown", 1)]));
    for (snapshot, reason) in [(later, "a later release"), (vec![1, 2, 3], "not in format 4")] {
        let folder = TempDir::new().unwrap();
        let (thread, mut log, _) = enter(folder.path(), 1).await;
        let last_log_id = Some(LogId::new_term_index(1, 0));
        let meta = SnapshotMeta { last_log_id, ..Default::default() };
        log.begin_with(&Snapshot { meta, snapshot: snapshot.clone().into() });
        log.blocking_append([entry(1, 1, "!")]).await.unwrap();
        thread.finish().await.unwrap();

        let stored = || Disk::open(folder.path()).unwrap().1.unwrap();
        let migrated = Migration::prepare::<Text>(folder.path(), 4, &Address("c:1".into()), &[])
            .and_then(Migration::write);
        let error = migrated.and_then(|()| replay::<Text>(&stored()).map(drop)).unwrap_err();
        assert!(error.to_string().contains(reason), "{error}");
        assert_eq!((stored().snapshot.snapshot, stored().entries.len()), (snapshot.into(), 1));
    }
}
