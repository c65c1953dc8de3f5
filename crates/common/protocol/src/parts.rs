//! An answer that lists more files than a worker can hold is sent in parts, as they are found.

use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::objects::{ListedObject, StorageResponse};
use crate::session::{Answer, DescribedFile};
use crate::snapshot::SnapshotFile;

/// Some of the files of an answer, in no order. Only the lists that its kind of answer has are used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerPart {
    pub described: Vec<DescribedFile>,
    pub sizes: Vec<(String, u64)>,
    pub objects: Vec<ListedObject>,
    pub stated: Vec<SnapshotFile>,
}

impl AnswerPart {
    pub fn append(&mut self, later: AnswerPart) {
        self.described.extend(later.described);
        self.sizes.extend(later.sizes);
        self.objects.extend(later.objects);
        self.stated.extend(later.stated);
    }

    /// Puts these files into an answer that has none yet, in the order of their paths. A folder or a
    /// store can name a file twice while it is listed, but a table's metadata must not.
    pub fn complete(self, mut answer: Answer) -> Answer {
        let AnswerPart { mut described, mut sizes, mut objects, mut stated } = self;
        match &mut answer {
            Answer::Described(it) => {
                described.sort_unstable_by(|a, b| a.path.cmp(&b.path));
                described.dedup_by(|a, b| a.path == b.path);
                it.files = described;
            }
            Answer::Listed(it, _) => {
                sizes.sort_unstable();
                sizes.dedup_by(|a, b| a.0 == b.0);
                *it = sizes;
            }
            Answer::Storage(StorageResponse::Listed(it)) => {
                stated.sort_unstable_by(|a, b| a.path.cmp(&b.path));
                if let Some(pair) = stated.windows(2).find(|pair| pair[0].path == pair[1].path) {
                    let reason = format!("the table's metadata has `{}` twice", pair[0].path);
                    return Answer::Failed { file: None, fault: Fault::Unreadable(reason) };
                }
                objects.sort_unstable_by(|a, b| a.object.cmp(&b.object));
                objects.dedup_by(|a, b| a.object.url == b.object.url);
                it.objects = objects;
                if let Some(snapshot) = &mut it.snapshot {
                    snapshot.files = stated;
                }
            }
            _ => {}
        }
        answer
    }
}
