//! Keeps the list of a table's files, which may be a million long, out of a worker's memory.

use std::io::read_to_string;
use std::time::Duration;

use lazyjoin_protocol::Fault;
use lazyjoin_protocol::packed::PackedText;
use lazyjoin_protocol::parts::AnswerPart;
use lazyjoin_protocol::session::{Answer, Event};
use lazyjoin_protocol::sizes::{MESSAGE_BYTES_MAX, encoded_bytes};
use tokio::sync::mpsc::WeakSender;

use crate::reader::cancellation;
use crate::waits::InputWatch;

const PART_BYTES: usize = 128 << 10;
/// A part waits while more events than this do, so that few parts are in memory, and heartbeats pass.
const BACKLOG_MAX: usize = 4;
const BACKLOG_POLL: Duration = Duration::from_millis(2);
const BLOCK_BYTES: usize = 128 << 10;

/// Sends the files of one answer to the leader as they are found. A short list stays in its answer.
pub struct Parts {
    session: Option<WeakSender<Event>>,
    number: u64,
    /// Each part is a step, since a long list can take long to cross a slow link.
    watch: InputWatch,
    unsent: AnswerPart,
    unsent_bytes: usize,
    sent_bytes: usize,
}

impl Parts {
    pub fn new(session: Option<WeakSender<Event>>, number: u64, watch: InputWatch) -> Parts {
        Parts {
            session,
            number,
            watch,
            unsent: AnswerPart::default(),
            unsent_bytes: 0,
            sent_bytes: 0,
        }
    }

    pub async fn add(&mut self, add: impl FnOnce(&mut AnswerPart)) -> Result<(), Fault> {
        let mut added = AnswerPart::default();
        add(&mut added);
        self.unsent_bytes += encoded_bytes(&added);
        self.unsent.append(added);
        if self.unsent_bytes < PART_BYTES { Ok(()) } else { self.send().await }
    }

    /// Returns what is to be sent last.
    pub async fn finish(mut self, mut answer: Answer) -> Result<Answer, Fault> {
        match self.sent_bytes {
            0 => answer = std::mem::take(&mut self.unsent).complete(answer),
            _ => self.send().await?,
        }
        self.count(encoded_bytes(&answer)).map(|()| answer)
    }

    async fn send(&mut self) -> Result<(), Fault> {
        let part = std::mem::take(&mut self.unsent);
        let bytes = std::mem::take(&mut self.unsent_bytes);
        self.count(bytes)?;
        loop {
            let session = self.session.as_ref().and_then(WeakSender::upgrade);
            let session = session.ok_or_else(cancellation)?;
            if session.is_closed() || session.max_capacity() - session.capacity() <= BACKLOG_MAX {
                let sent = session.try_send(Event::AnswerPart(self.number, part));
                self.watch.note_step();
                return sent.map_err(|_| cancellation());
            }
            drop(session);
            tokio::time::sleep(BACKLOG_POLL).await;
        }
    }

    fn count(&mut self, bytes: usize) -> Result<(), Fault> {
        self.sent_bytes = self.sent_bytes.saturating_add(bytes);
        match self.sent_bytes {
            ..=MESSAGE_BYTES_MAX => Ok(()),
            _ => Err(Fault::Unreadable(format!(
                "the names and schemas of its files take over {MESSAGE_BYTES_MAX} bytes, which is too much for one table"
            ))),
        }
    }
}

/// Paths, compressed to little more than what is random in them. A folder is listed to its end before
/// any file is read, since that can take hours, and the list should be of one moment.
#[derive(Clone, Default)]
pub struct PackedPaths {
    blocks: Vec<PackedText>,
    open: String,
}

impl PackedPaths {
    pub fn push(&mut self, path: &str) {
        self.open.extend([path, "\0"]);
        if self.open.len() >= BLOCK_BYTES {
            self.blocks.push(PackedText::new(&self.open));
            self.open.clear();
        }
    }

    pub fn unpack(self) -> impl Iterator<Item = String> + Send {
        let text = |block: PackedText| {
            block.reader().and_then(read_to_string).expect("it was packed here")
        };
        let paths = |text: String| Vec::from_iter(text.split_terminator('\0').map(String::from));
        self.blocks.into_iter().map(text).chain([self.open]).flat_map(paths)
    }
}
