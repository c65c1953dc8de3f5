//! The tags of a column's rows, which take no memory while they are all alike.

use std::borrow::Cow;

use super::NULL;
use crate::column::reserve;
use crate::simd::{for_each_where, vectorized};

pub enum Tags {
    All(u16),
    Each(Vec<u16>),
}

impl Tags {
    /// These `tags`, except where a row is null. `nulls` may be empty if none is.
    pub fn of(mut tags: Vec<u16>, nulls: &[bool]) -> Tags {
        let rows = tags.iter_mut().zip(nulls);
        vectorized(
            #[inline(always)]
            move || {
                for (tag, &null) in rows {
                    *tag ^= (*tag ^ NULL) & u16::from(null).wrapping_neg();
                }
            },
        );
        let each = Tags::Each(tags);
        match each.range() {
            [low, high] if low == high => Tags::All(low),
            _ => each,
        }
    }

    /// Appends the tags of `count` rows to those of `rows`.
    pub fn append(&mut self, rows: usize, (later, count): (Tags, usize)) {
        match (&mut *self, later) {
            (_, later) if rows == 0 => *self = later,
            (Tags::All(tag), Tags::All(later)) if *tag == later => {}
            (&mut Tags::All(tag), later) => {
                *self = Tags::Each(vec![tag; rows]);
                self.append(rows, (later, count));
            }
            (Tags::Each(tags), later) => {
                reserve(tags, count);
                match later {
                    Tags::All(tag) => tags.resize(rows + count, tag),
                    Tags::Each(later) => tags.extend(later),
                }
            }
        }
    }

    /// Calls `visit` with each of the first `rows` that has this tag, in order.
    #[inline(always)]
    pub fn for_each(&self, tag: u16, rows: usize, visit: impl FnMut(usize)) {
        match self {
            &Tags::All(all) => (0..if all == tag { rows } else { 0 }).for_each(visit),
            Tags::Each(tags) => for_each_where(tags, |it| it == tag, visit),
        }
    }

    pub fn get(&self, row: usize) -> u16 {
        match self {
            &Tags::All(tag) => tag,
            Tags::Each(tags) => tags[row],
        }
    }

    pub fn range(&self) -> [u16; 2] {
        match self {
            &Tags::All(tag) => [tag, tag],
            Tags::Each(tags) => vectorized(
                #[inline(always)]
                || {
                    let [mut low, mut high] = [u16::MAX, 0];
                    for &tag in tags {
                        (low, high) = (low.min(tag), high.max(tag));
                    }
                    [low, high]
                },
            ),
        }
    }

    /// Those of `items` whose rows have this tag.
    pub fn select<'a, T: Copy>(&self, tag: u16, items: &'a [T]) -> Cow<'a, [T]> {
        let tags = match self {
            &Tags::All(all) => return if all == tag { items } else { &[] }.into(),
            Tags::Each(tags) => tags,
        };
        let count = vectorized(
            #[inline(always)]
            || tags.iter().fold(0, |count, &it| count + u32::from(it == tag)),
        );
        let mut selected = Vec::with_capacity(count as usize);
        if count > 0 {
            vectorized(
                #[inline(always)]
                || for_each_where(tags, |it| it == tag, |row| selected.push(items[row])),
            );
        }
        selected.into()
    }
}
