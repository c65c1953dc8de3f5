//! Tells which blocks a file had when it was opened.
//!
//! HDFS has no time of change, and any program can put a file's time back. But a new file gets new blocks, and
//! one that is truncated or appended to gets a new generation stamp. The client library keeps both to itself,
//! except that it logs each answer of the name node. So this is the process's logger for the `log` crate, and
//! it listens while a file is opened. If it hears nothing, the file is refused.
//!
//! `journal/bug-b212-a-rewritten-shared-file.md` has the other ways. Replace this once the library has a getter.

use std::cell::RefCell;
use std::sync::Once;

use hdfs_native::file::FileReader;
use hdfs_native::{Client, HdfsError};
use log::{LevelFilter, Log, Metadata, Record};
use xxhash_rust::xxh3::xxh3_64;

const TARGET: &str = "hdfs_native::hdfs::protocol";
const ANSWER: &str = "getBlockLocations response: ";

const _: () = assert!(log::STATIC_MAX_LEVEL as usize >= LevelFilter::Debug as usize);

tokio::task_local! {
    /// The id and the generation stamp of each block in the answer to this task's request.
    static BLOCKS: RefCell<Vec<[u64; 2]>>;
}

/// Opens a file, and returns a version that changes with its bytes. Moving its replicas does not change that.
pub(super) async fn open(client: &Client, path: &str) -> Result<(FileReader, String), HdfsError> {
    static LISTENING: Once = Once::new();
    LISTENING.call_once(|| {
        if log::set_logger(&Listener).is_ok() {
            log::set_max_level(LevelFilter::Debug);
        }
    });
    let opening = async { (client.read(path).await, BLOCKS.with(RefCell::take)) };
    let (file, blocks) = BLOCKS.scope(RefCell::default(), opening).await;
    let file = file?;
    if blocks.is_empty() && file.file_length() > 0 {
        let why = "the client library does not show this file's blocks, so changes would go unseen";
        return Err(HdfsError::UnsupportedFeature(why.into()));
    }
    let bytes = Vec::from_iter(blocks.as_flattened().iter().flat_map(|it| it.to_le_bytes()));
    Ok((file, format!("{:016x}", xxh3_64(&bytes))))
}

struct Listener;

impl Log for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.target() == TARGET && BLOCKS.try_with(|_| ()).is_ok()
    }

    fn log(&self, record: &Record) {
        if self.enabled(record.metadata())
            && let Some(answer) = record.args().to_string().strip_prefix(ANSWER)
        {
            BLOCKS.with(|it| it.replace(blocks_in(answer).unwrap_or_default()));
        }
    }

    fn flush(&self) {}
}

/// `None` unless every block is understood.
fn blocks_in(answer: &str) -> Option<Vec<[u64; 2]>> {
    let number = |block: &str, field| block.split_once(field)?.1.split(',').next()?.parse().ok();
    let blocks = answer.split("ExtendedBlockProto {").skip(1).map(|it| it.split('}').next());
    blocks
        .map(|it| Some([number(it?, " block_id: ")?, number(it?, " generation_stamp: ")?]))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_gives_all_of_its_blocks_or_none() {
        let block = |id, stamp| {
            format!(
                "LocatedBlockProto {{ b: ExtendedBlockProto {{ pool_id: \"BP-1\", block_id: {id}, \
                 generation_stamp: {stamp}, num_bytes: Some(9) }}, offset: 0, locs: [] }}, "
            )
        };
        let answer = block("7", "1001") + &block("8", "1002");
        assert_eq!(blocks_in(&answer), Some(vec![[7, 1001], [8, 1002]]));
        assert_eq!(blocks_in(&(answer + &block("9", "Some(1003)"))), None);
    }
}
