//! All that is needed to read pieces, and how a light block states it.

use std::sync::Arc;

use super::pattern::Pattern;
use super::{FIRST_ENTRY, PLAIN, SPECIAL};
use crate::bits::{Cursor, put_varint, unzigzag, width, zigzag};
use crate::column::dictionary::Dictionary;
use crate::column::{Kind, SLOT_BYTES};

/// Frames stay in memory, and one of a wide table is large. So it shares with the frame before it
/// each group of so many columns that has not changed.
const GROUP_COLUMNS: usize = 8;

/// The form of each column.
#[derive(Debug, PartialEq)]
pub struct Frame {
    groups: Box<[Arc<[Form]>]>,
    pub columns: usize,
    /// The most that a row takes once it is decoded, apart from its text.
    pub row_bytes_max: usize,
    pub(super) record_bits: usize,
}

/// How one column is stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Form {
    /// The lowest and the highest tag. The lane holds the distance from the lowest.
    pub(super) tags: [u16; 2],
    /// For plain numbers, or for the lengths of plain strings.
    pub(super) plain: Option<Lane>,
    /// Whether every record has a plain number, which means nothing in the few rows with another tag.
    pub(super) is_mostly_plain: bool,
    /// For floats whose plain form is their decimal digits, how many places those have.
    pub(super) decimal_places: Option<u8>,
    pub(super) pattern: Option<Arc<Pattern>>,
    pub dictionary: Option<Arc<Dictionary>>,
}

/// Frame-of-reference encoding: a field of `width` bits stands for `base + field * divisor`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Lane {
    pub base: i64,
    pub divisor: u64,
    pub width: u32,
}

impl Frame {
    /// Returns `previous` itself if it has these forms.
    pub(super) fn of(forms: &[Form], previous: Option<&Arc<Frame>>) -> Arc<Frame> {
        let group = |(at, forms): (usize, &[Form])| match previous.map(|it| &it.groups[at]) {
            Some(group) if **group == *forms => group.clone(),
            _ => forms.into(),
        };
        let frame = Frame {
            groups: forms.chunks(GROUP_COLUMNS).enumerate().map(group).collect(),
            columns: forms.len(),
            row_bytes_max: forms.iter().map(|form| SLOT_BYTES + form.length_max()).sum(),
            record_bits: forms.iter().map(Form::record_bits).sum(),
        };
        previous.filter(|it| ***it == frame).cloned().unwrap_or_else(|| Arc::new(frame))
    }

    #[inline]
    pub fn form(&self, column: usize) -> &Form {
        &self.groups[column / GROUP_COLUMNS][column % GROUP_COLUMNS]
    }

    /// The memory that it does not share with `previous`. Dictionaries are not counted.
    pub fn memory_bytes(&self, previous: Option<&Frame>) -> usize {
        if previous.is_some_and(|previous| std::ptr::eq(self, previous)) {
            return 0;
        }
        let is_own =
            |&at: &usize| previous.is_none_or(|it| !Arc::ptr_eq(&it.groups[at], &self.groups[at]));
        let forms = (0..self.groups.len()).filter(is_own).flat_map(|at| &*self.groups[at]);
        let bytes =
            |form: &Form| size_of::<Form>() + form.pattern.as_deref().map_or(0, size_of_val);
        size_of::<Frame>() + size_of_val(&*self.groups) + forms.map(bytes).sum::<usize>()
    }
}

/// The bits of a stated form's first byte. All but the last say that a part follows.
const HAS_PLAIN: u8 = 1;
const HAS_DECIMAL_PLACES: u8 = 2;
const HAS_PATTERN: u8 = 4;
const IS_MOSTLY_PLAIN: u8 = 8;

impl Form {
    pub(super) fn tag_width(&self) -> u32 {
        width((self.tags[1] - self.tags[0]).into())
    }

    pub(super) fn may_have(&self, tag: u16) -> bool {
        (self.tags[0]..=self.tags[1]).contains(&tag)
    }

    /// Whether the values of the rows with this tag are in their records, and not in lanes.
    pub(super) fn is_in_record(&self, tag: u16) -> bool {
        self.tags == [tag, tag] || (tag == PLAIN && self.is_mostly_plain)
    }

    /// What the value of a row with this tag takes, apart from text.
    pub(super) fn value_bits(&self, tag: u16) -> u32 {
        match tag {
            SPECIAL => self.pattern.as_ref().map_or(64, |it| it.bits()),
            PLAIN => self.plain.map_or(0, |it| it.width),
            _ => 0,
        }
    }

    pub fn record_bits(&self) -> usize {
        let tags = [SPECIAL, PLAIN].into_iter().filter(|&tag| self.is_in_record(tag));
        (self.tag_width() + tags.map(|tag| self.value_bits(tag)).sum::<u32>()) as usize
    }

    /// The longest string that a row can have without any text in its piece.
    pub fn length_max(&self) -> usize {
        let of_pattern = self.pattern.as_ref().map_or(0, |it| it.length());
        of_pattern.max(self.dictionary.as_ref().map_or(0, |it| it.length_max()))
    }

    /// States all but the dictionary.
    pub fn write(&self, out: &mut Vec<u8>) {
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        out.push(
            flag(self.plain.is_some(), HAS_PLAIN)
                | flag(self.decimal_places.is_some(), HAS_DECIMAL_PLACES)
                | flag(self.pattern.is_some(), HAS_PATTERN)
                | flag(self.is_mostly_plain, IS_MOSTLY_PLAIN),
        );
        self.tags.iter().for_each(|&tag| put_varint(tag.into(), out));
        if let Some(Lane { base, divisor, width }) = self.plain {
            [zigzag(base as u64), divisor, width.into()].iter().for_each(|&it| put_varint(it, out));
        }
        out.extend(self.decimal_places);
        self.pattern.iter().for_each(|pattern| pattern.write(out));
    }

    /// Reads untrusted bytes. `dictionary` is called to read on if the form has one.
    pub fn read(
        kind: Kind,
        input: &mut Cursor<'_>,
        dictionary: impl FnOnce(&mut Cursor<'_>) -> Option<Arc<Dictionary>>,
    ) -> Option<Form> {
        let (flags, mut form) = (input.byte()?, Form::default());
        form.tags = [input.count(u16::MAX.into())? as u16, input.count(u16::MAX.into())? as u16];
        form.is_mostly_plain = flags & IS_MOSTLY_PLAIN != 0;
        if flags & HAS_PLAIN != 0 {
            let (base, divisor) = (unzigzag(input.varint()?) as i64, input.varint()?);
            form.plain = Some(Lane { base, divisor, width: input.count(64)? as u32 });
        }
        if flags & HAS_DECIMAL_PLACES != 0 {
            form.decimal_places = Some(input.byte()?);
        }
        if flags & HAS_PATTERN != 0 {
            form.pattern = Some(Arc::new(Pattern::read(input)?));
        }
        if let Some(code_max) = form.tags[1].checked_sub(FIRST_ENTRY) {
            let has_all = |it: &Arc<Dictionary>| usize::from(code_max) < it.places().len();
            form.dictionary = Some(dictionary(input).filter(has_all)?);
        }
        let suits_kind = match kind {
            Kind::Bytes => form.decimal_places.is_none() && !form.is_mostly_plain,
            _ => form.pattern.is_none() && form.dictionary.is_none(),
        };
        (suits_kind && form.tags[0] <= form.tags[1]).then_some(form)
    }
}
