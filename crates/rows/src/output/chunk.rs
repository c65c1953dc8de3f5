//! Stages the values of one leaf, and turns them into the pages of a column chunk.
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
use super::{Sink, Source, encode, unwritable};
use crate::JoinError;
use crate::bits::Cursor;
use crate::column::{Column, Kind, SLOT_BYTES, Values, length_of, map_places, place, reserve};
use crate::distinct::Distinct;
use crate::schema::{Field, Leaf, Physical};
use crate::short;

/// How many pages are written in an encoding before it is chosen anew.
const PAGES_PER_CHOICE: usize = 16;

/// If so many leading values of a chunk hardly repeat, it gets no dictionary.
const UNIQUE_TRIAL: usize = 1024;

/// Beside longer values a trial costs little, and a wrong habit much.
const HABIT_VALUE_BYTES_MAX: usize = 256;

const FEW_VALUES: usize = 32;

const BLOB_BYTES_MIN: usize = 32 << 10;

pub struct ChunkWriter<'a> {
    leaf: Leaf,
    column: ColumnDescPtr,
    candidates: &'static [Encoding],
    repetitions: Vec<u8>,
    definitions: Vec<u8>,
    /// Without the nulls. Repeated strings mostly share one copy.
    staged: Values,
    /// The length of the staged strings, were each a copy.
    string_bytes: usize,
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
            repetitions: Vec::new(),
            definitions: Vec::new(),
            staged: Values::new(leaf.physical.kind()),
            string_bytes: 0,
            mode: Mode::initial(leaf.physical),
            pages: Pages::default(),
            leaf,
            habits,
            position,
            occasion: None,
        }
    }

    pub fn is_nested(&self) -> bool {
        self.leaf.is_nested()
    }

    pub fn staged_bytes(&self) -> usize {
        (SLOT_BYTES + 1) * self.definitions.len() + self.staged.data.len()
    }

    /// About what the staged values take in the widest encoding.
    pub fn plain_bytes(&self) -> usize {
        SLOT_BYTES * self.definitions.len() + self.string_bytes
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
        self.staged.data.len() * if let Mode::Dictionary { .. } = self.mode { 2 } else { 1 }
    }

    /// The part of [`ChunkWriter::group_bytes`] that is due to blobs, or `None` if a staged blob is new.
    pub fn known_blob_bytes(&self) -> Option<usize> {
        fn blobs(values: &Values) -> impl Iterator<Item = u64> {
            let is_blob =
                |&word: &u64| values.kind == Kind::Bytes && length_of(word) >= BLOB_BYTES_MIN;
            values.words.iter().copied().filter(is_blob)
        }
        let Mode::Dictionary { distinct, .. } = &self.mode else {
            return blobs(&self.staged).next().is_none().then_some(0);
        };
        let known = blobs(&self.staged).all(|blob| distinct.find(&self.staged, blob).is_some());
        known.then(|| {
            blobs(&distinct.values).map(length_of).map(|bytes| 2 * bytes + bytes / 4).sum()
        })
    }

    /// Stages `count` rows: the given rows of a column, or nulls.
    pub fn stage(&mut self, source: Option<Source<'_>>, count: usize) -> Result<(), JoinError> {
        reserve(&mut self.definitions, count);
        let suits = match source {
            None => self.stage_nulls(count),
            Some(source) if self.leaf.is_nested() => self.stage_nested(source.column, source.rows),
            Some(source) => self.stage_flat(source),
        };
        suits.ok_or_else(|| {
            JoinError::Unwritable(format!("a value does not suit column {}", self.column.path()))
        })
    }

    fn stage_nulls(&mut self, count: usize) -> Option<()> {
        self.definitions.resize(self.definitions.len() + count, 0);
        if self.leaf.is_nested() {
            self.repetitions.resize(self.definitions.len(), 0);
        }
        (self.leaf.definition_shift() == 0 || count == 0).then_some(())
    }

    fn stage_flat(&mut self, Source { column, has_nulls, rows }: Source<'_>) -> Option<()> {
        let (Column { values, nulls }, start) = (column, self.staged.len());
        let (words, source) = (&mut self.staged.words, values.words.as_slice());
        reserve(words, rows.len());
        words.extend(rows.iter().map(|&row| source[row as usize]));
        if has_nulls {
            self.definitions.extend(rows.iter().map(|&row| u8::from(!nulls[row as usize])));
            let defined = &self.definitions[self.definitions.len() - rows.len()..];
            let (added, mut kept) = (&mut words[start..], 0);
            for (at, &defined) in defined.iter().enumerate() {
                added[kept] = added[at];
                kept += usize::from(defined);
            }
            words.truncate(start + kept);
            (self.leaf.definition_shift() == 0 || kept == rows.len()).then_some(())?;
        } else {
            self.definitions.resize(self.definitions.len() + rows.len(), 1);
        }
        if values.kind == Kind::Bytes {
            let data = &mut self.staged.data;
            let copies = map_places(
                &words[start..],
                #[inline(always)]
                |string| {
                    short::append(&values.data, string, data);
                    place(data.len() - length_of(string), length_of(string))
                },
            );
            words[start..].copy_from_slice(&copies);
            let mut lengths = words[start..].iter().map(|&word| length_of(word));
            self.string_bytes += lengths.clone().sum::<usize>();
            if let Physical::Fixed(fixed) = self.leaf.physical {
                lengths.all(|length| length == fixed).then_some(())?;
            }
        }
        Some(())
    }

    fn stage_nested(&mut self, Column { values, nulls }: &Column, rows: &[u32]) -> Option<()> {
        let repetitions = usize::from(self.leaf.repetition_max()) + 1;
        let (shift, defined) = (self.leaf.definition_shift(), self.leaf.definition_max());
        for &row in rows {
            if nulls[row as usize] {
                self.stage_nulls(1)?;
                continue;
            }
            let mut entries = Cursor(values.bytes(values.words[row as usize]));
            let mut is_first = true;
            while is_first || !entries.0.is_empty() {
                let levels = entries.count(usize::from(defined + shift + 1) * repetitions - 1)?;
                let (definition, repetition) = (levels / repetitions, levels % repetitions);
                (definition > 0 && (repetition == 0) == std::mem::take(&mut is_first))
                    .then_some(())?;
                self.repetitions.push(repetition as u8);
                self.definitions.push(definition as u8 - shift);
                if definition as u8 - shift == defined {
                    self.leaf.physical.take(&mut entries, &mut self.staged)?;
                }
            }
        }
        self.string_bytes = self.staged.data.len();
        Some(())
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
        encode::levels(&self.repetitions, self.leaf.repetition_max(), &mut body);
        encode::levels(&self.definitions, self.leaf.definition_max(), &mut body);
        let encoding = match self.write_indexes(&mut body, zstd, is_last)? {
            true => Encoding::RLE_DICTIONARY,
            false => self.write_values(&mut body, zstd),
        };
        let entries = self.definitions.len();
        self.staged.clear(keep_bytes);
        self.string_bytes = 0;
        if self.leaf.is_nested() {
            (self.staged.words, self.repetitions, self.definitions) = Default::default();
        }
        self.definitions.clear();
        self.pages.push(body, entries, encoding, zstd)
    }

    fn begin_chunk(&mut self, is_only_page: bool, keep_bytes: usize) {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else { return };
        *distinct = Distinct::new(self.staged.kind, 0).sparing(keep_bytes / 4);
        if self.string_bytes >= HABIT_VALUE_BYTES_MAX * self.staged.len() {
            return;
        }
        let occasion = Occasion::of(self.position, &self.staged.words, is_only_page);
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
        let (staged, physical, known) = (&self.staged, self.leaf.physical, distinct.len());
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
        let (staged, physical) = (&self.staged, self.leaf.physical);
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
            self.leaf.physical,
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
        self.end_dictionary(Mode::initial(self.leaf.physical), zstd).map_err(unwritable)?;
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
