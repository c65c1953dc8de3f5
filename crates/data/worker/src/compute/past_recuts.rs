//! Remembers the answers to the latest recuts. A new leader asks for the same ones, and would otherwise have all
//! the files written and copied again.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use lazyjoin_model::{JobId, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Recut, StoredCopy};

use super::recut::recut;
use crate::node::Node;
use crate::pool::lock;
use crate::store::Store;
use crate::waits::InputWatch;

/// The size of all that is remembered, as it would be sent.
const BYTES_MAX: usize = 1 << 20;

/// The oldest first.
#[derive(Default)]
pub struct PastRecuts(Mutex<VecDeque<(Task, Answer, usize)>>);

/// All of a [`Recut`] but the names that it proposes.
#[derive(PartialEq)]
struct Task {
    job: JobId,
    segments: Vec<SegmentId>,
    /// A hash of the rest, since a layout may be large.
    form: u64,
}

impl Task {
    fn of(recut: &Recut) -> Task {
        let Recut { segments, result, layout, kept_bytes_min, encodings, first } = recut;
        let mut form = DefaultHasher::new();
        (result, layout, kept_bytes_min, encodings).hash(&mut form);
        let segments = segments.iter().map(|it| it.0).collect();
        Task { job: first.job, segments, form: form.finish() }
    }
}

impl PastRecuts {
    /// Writes nothing if it has done the same before.
    pub async fn recut(
        &self,
        node: &Arc<Node>,
        task: Recut,
        watch: &InputWatch,
    ) -> Result<Answer, Fault> {
        let key = Task::of(&task);
        if let Some(answer) = self.answer(&key, &node.store) {
            return Ok(answer);
        }
        recut(node, task, watch).await.inspect(|answer| self.add(key, answer))
    }

    /// It is `None` if any of the files has been lost since.
    fn answer(&self, task: &Task, store: &Store) -> Option<Answer> {
        let answer = lock(&self.0).iter().rfind(|it| it.0 == *task)?.1.clone();
        let is_held = |file: &TableFile| {
            let copy = file.location.segment().map(|it| StoredCopy::new(it, &file.stats));
            copy.is_some_and(|it| store.inventory.holds(it))
        };
        matches!(&answer, Answer::Recut { files, .. } if files.iter().all(is_held))
            .then_some(answer)
    }

    fn add(&self, task: Task, answer: &Answer) {
        let bytes = postcard::experimental::serialized_size(&(&task.segments, answer));
        let mut past = lock(&self.0);
        past.push_back((task, answer.clone(), bytes.unwrap_or(BYTES_MAX)));
        let mut all_bytes: usize = past.iter().map(|it| it.2).sum();
        while let Some((.., bytes)) = past.pop_front_if(|_| all_bytes > BYTES_MAX) {
            all_bytes -= bytes;
        }
    }
}
