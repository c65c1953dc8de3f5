//! Turns the staged values of one leaf into the pages of a column chunk.
//!
//! A chunk starts with a dictionary and keeps it while that is cheapest. The question is put again
//! whenever the dictionary has doubled. Once it is given up, it stays so until the chunk ends, because
//! some readers expect that order.

use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::schema::types::ColumnDescPtr;

use super::choice::{self, Layout};
use super::footer::Chunk;
use super::habits::{Habit, Habits, Occasion};
use super::pages::{Body, Compressor, Pages};
use super::staged::Staged;
use super::{Excerpt, Sink, encode, unwritable};
use crate::JoinError;
use crate::column::distinct::Distinct;
use crate::column::{Kind, Values, length_of};
use crate::schema::{Field, Leaf, Physical};

/// How many pages are written in an encoding before it is chosen anew.
const PAGES_PER_CHOICE: usize = 16;

/// If so many leading values of a chunk hardly repeat, it gets no dictionary.
const UNIQUE_TRIAL: usize = 1024;

/// Beside longer values a trial costs little, and a wrong habit much.
const HABIT_VALUE_BYTES_MAX: usize = 256;

const FEW_VALUES: usize = 32;

const BLOB_BYTES_MIN: usize = 32 << 10;

pub struct ChunkWriter<'a> {
    column: ColumnDescPtr,
    candidates: &'static [Encoding],
    staged: Staged,
    mode: Mode,
    pages: Pages,
    habits: &'a Habits,
    position: u32,
    /// How the chunk began, and whether it follows a habit, unless its values are long.
    occasion: Option<(Occasion, bool)>,
}

enum Mode {
    Dictionary { distinct: Distinct, layout: Layout, len_when_chosen: usize },
    Direct { encoding: Encoding, pages_left: usize },
}

impl Mode {
    fn initial(physical: Physical) -> Mode {
        if physical == Physical::Boolean {
            return Mode::Direct { encoding: Encoding::PLAIN, pages_left: usize::MAX };
        }
        let distinct = Distinct::new(physical.kind(), 0);
        Mode::Dictionary { distinct, layout: Layout::Tight, len_when_chosen: 0 }
    }
}

impl<'a> ChunkWriter<'a> {
    pub fn new(
        field: &Field,
        leaf: Leaf,
        column: &ColumnDescPtr,
        (habits, position): (&'a Habits, u32),
    ) -> ChunkWriter<'a> {
        ChunkWriter {
            column: column.clone(),
            candidates: choice::candidates(leaf.physical, field.hints_dictionary()),
            mode: Mode::initial(leaf.physical),
            pages: Pages::default(),
            staged: Staged::new(leaf),
            habits,
            position,
            occasion: None,
        }
    }

    pub fn staged(&self) -> &Staged {
        &self.staged
    }

    /// What the chunk holds, and would take to finish.
    pub fn group_bytes(&self) -> usize {
        self.pages.stored_bytes
            + match &self.mode {
                Mode::Dictionary { distinct, .. } => {
                    distinct.memory_bytes() + distinct.values.data.len()
                }
                Mode::Direct { .. } => 0,
            }
    }

    /// What the staged strings may add to that.
    pub fn growth_bytes(&self) -> usize {
        self.staged.values.data.len() * if let Mode::Dictionary { .. } = self.mode { 2 } else { 1 }
    }

    /// The part of [`ChunkWriter::group_bytes`] that is due to blobs, or `None` if a staged blob is new.
    pub fn known_blob_bytes(&self) -> Option<usize> {
        fn blobs(values: &Values) -> impl Iterator<Item = u64> {
            let is_blob =
                |&word: &u64| values.kind == Kind::Bytes && length_of(word) >= BLOB_BYTES_MIN;
            values.words.iter().copied().filter(is_blob)
        }
        let Mode::Dictionary { distinct, .. } = &self.mode else {
            return blobs(&self.staged.values).next().is_none().then_some(0);
        };
        let known = blobs(&self.staged.values)
            .all(|blob| distinct.find(&self.staged.values, blob).is_some());
        known.then(|| {
            blobs(&distinct.values).map(length_of).map(|bytes| 2 * bytes + bytes / 4).sum()
        })
    }

    /// Stages `count` rows: the given rows of a column, or nulls.
    pub fn stage(&mut self, excerpt: Option<Excerpt<'_>>, count: usize) -> Result<(), JoinError> {
        self.staged.push(excerpt, count).ok_or_else(|| {
            JoinError::Unwritable(format!("a value does not suit column {}", self.column.path()))
        })
    }

    /// Encodes what is staged, and keeps no more room for the next page than `keep_bytes` allows.
    pub fn write_page(
        &mut self,
        zstd: &mut Compressor,
        is_last: bool,
        keep_bytes: usize,
    ) -> Result<()> {
        if self.pages.data.is_empty() {
            self.begin_chunk(is_last, keep_bytes);
        }
        let mut body = Body::default();
        self.staged.write_levels(&mut body);
        let encoding = match self.write_indexes(&mut body, zstd, is_last)? {
            true => Encoding::RLE_DICTIONARY,
            false => self.write_values(&mut body, zstd),
        };
        let entries = self.staged.entries();
        self.staged.clear(keep_bytes);
        self.pages.push(body, entries, encoding, zstd)
    }

    fn begin_chunk(&mut self, is_only_page: bool, keep_bytes: usize) {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else { return };
        *distinct = Distinct::new(self.staged.values.kind, 0).sparing(keep_bytes / 4);
        if self.staged.string_bytes >= HABIT_VALUE_BYTES_MAX * self.staged.values.len() {
            return;
        }
        let occasion = Occasion::of(self.position, &self.staged.values.words, is_only_page);
        let habit = self.habits.recall(occasion);
        self.occasion = Some((occasion, habit.is_some()));
        match habit {
            Some(Habit::Dictionary { layout: usual, len }) => {
                (*layout, *len_when_chosen) = (usual, len)
            }
            Some(Habit::Direct(encoding)) => {
                self.mode = Mode::Direct { encoding, pages_left: PAGES_PER_CHOICE }
            }
            None => {}
        }
    }

    /// Does nothing, and says so, unless the page is best written with the dictionary.
    fn write_indexes(
        &mut self,
        body: &mut Body,
        zstd: &mut Compressor,
        is_last: bool,
    ) -> Result<bool> {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else {
            return Ok(false);
        };
        let (staged, physical, known) =
            (&self.staged.values, self.staged.leaf.physical, distinct.len());
        let (head, rest) = staged.words.split_at(staged.len().min(UNIQUE_TRIAL));
        let mut indexes = distinct.number_all(staged, head);
        if self.pages.data.is_empty() && distinct.len() > UNIQUE_TRIAL - UNIQUE_TRIAL / 256 {
            self.end_dictionary(Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 }, zstd)?;
            return Ok(false);
        }
        indexes.extend(distinct.number_all(staged, rest));
        if distinct.len() > 2 * *len_when_chosen {
            let added = &distinct.values.words[known..];
            let (best_layout, index_bytes) = choice::best_layout(&indexes, distinct.len(), zstd);
            // With so few new values a dictionary cannot be far wrong, and a trial says little.
            if added.len() > FEW_VALUES || (is_last && known == 0) {
                let (encoding, direct_bytes) =
                    choice::best_encoding(self.candidates, physical, staged, &staged.words, zstd);
                let (_, added_bytes) = choice::best_encoding(
                    &[Encoding::PLAIN],
                    physical,
                    &distinct.values,
                    added,
                    zstd,
                );
                let novelty = if is_last { 1.0 } else { choice::novelty(&indexes, known) };
                if direct_bytes < index_bytes + novelty * added_bytes {
                    distinct.values.words.truncate(known);
                    self.end_dictionary(
                        Mode::Direct { encoding, pages_left: PAGES_PER_CHOICE },
                        zstd,
                    )?;
                    return Ok(false);
                }
            }
            (*layout, *len_when_chosen) = (best_layout, distinct.len());
        }
        layout.write(&indexes, distinct.len(), body);
        Ok(true)
    }

    fn write_values(&mut self, body: &mut Body, zstd: &mut Compressor) -> Encoding {
        let Mode::Direct { encoding, pages_left } = &mut self.mode else {
            unreachable!("the dictionary was given up");
        };
        let (staged, physical) = (&self.staged.values, self.staged.leaf.physical);
        if *pages_left == 0 {
            *encoding =
                choice::best_encoding(self.candidates, physical, staged, &staged.words, zstd).0;
            *pages_left = PAGES_PER_CHOICE;
        }
        *pages_left -= 1;
        let encoding = if staged.len() == 0 { Encoding::PLAIN } else { *encoding };
        encode::values(encoding, physical, staged, &staged.words, body);
        encoding
    }

    fn end_dictionary(&mut self, next: Mode, zstd: &mut Compressor) -> Result<()> {
        let Mode::Dictionary { distinct, .. } = std::mem::replace(&mut self.mode, next) else {
            return Ok(());
        };
        if self.pages.data.is_empty() {
            return Ok(());
        }
        let (mut body, len) = (Body::default(), distinct.len());
        encode::values(
            Encoding::PLAIN,
            self.staged.leaf.physical,
            &distinct.values,
            &distinct.values.words,
            &mut body,
        );
        drop(distinct);
        self.pages.set_dictionary(body, len, zstd)
    }

    pub(super) fn write_chunk(
        &mut self,
        zstd: &mut Compressor,
        sink: &mut Sink<'_>,
    ) -> Result<Chunk, JoinError> {
        let habit = match self.mode {
            Mode::Dictionary { ref distinct, layout, .. } => {
                Habit::Dictionary { layout, len: distinct.len() }
            }
            Mode::Direct { encoding, .. } => Habit::Direct(encoding),
        };
        self.end_dictionary(Mode::initial(self.staged.leaf.physical), zstd).map_err(unwritable)?;
        let mut pages = std::mem::take(&mut self.pages);
        let value_bytes = pages.stored_bytes as f32 / pages.entries as f32;
        match self.occasion.take() {
            Some((occasion, true)) => self.habits.check(occasion, value_bytes),
            Some((occasion, false)) => self.habits.learn(occasion, habit, value_bytes),
            None => {}
        }
        pages.encodings.push(Encoding::RLE);
        let start = sink.position();
        pages.dictionary.iter().try_for_each(|page| sink.write(page))?;
        let data_start = sink.position();
        pages.data.iter().try_for_each(|page| sink.write(page))?;
        let Pages { encodings, entries, raw_bytes, .. } = pages;
        Ok(Chunk { encodings, entries, raw_bytes, start, data_start, end: sink.position() })
    }
}
