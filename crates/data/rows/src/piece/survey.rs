//! Chooses a column's form from all of its rows, so that every one of them fits.
//!
//! The form of the run before is kept if it is as narrow, since blocks state a form only where it
//! changes. A caller that *widens* keeps it whenever the rows fit, and otherwise extends it to fit
//! both runs. Then forms soon stop changing, however short the runs are.

use std::borrow::Cow;
use std::sync::Arc;

use super::frame::{Form, Lane};
use super::pattern::{self, Pattern};
use super::{FIRST_ENTRY, NULL, PLAIN, SPECIAL};
use crate::bits::{mask, width};
use crate::column::scale::{Decimals, Divisor};
use crate::column::{Column, Kind, Values, length_of};
use crate::simd::{for_each_where, vectorized};

/// The tag of each row of a column.
pub enum Tags {
    All(u16),
    Each(Vec<u16>),
}

/// The least and the greatest of some numbers, and a divisor of their differences, which is zero if
/// they are all equal.
#[derive(Clone, Copy)]
struct Bounds {
    low: i64,
    high: i64,
    divisor: u64,
}

pub fn survey(column: &Column, previous: Option<&Form>, widens: bool) -> (Form, Tags) {
    let (mut form, tags) = match column.values.kind {
        Kind::Bytes => strings(column, previous, widens),
        _ => numbers(column, previous, widens),
    };
    let [low, high] = tags.range();
    form.tags = [low, high];
    let dictionary = column.values.dictionary();
    if let Some(previous) =
        previous.filter(|it| it.dictionary.iter().all(|it| Some(it) == dictionary))
    {
        let both = [low.min(previous.tags[0]), high.max(previous.tags[1])];
        if widens || width((both[1] - both[0]).into()) <= form.tag_width() {
            form.tags = both;
        }
    }
    form.dictionary = dictionary.filter(|_| form.tags[1] >= FIRST_ENTRY).cloned();
    (form, tags)
}

fn numbers(column: &Column, previous: Option<&Form>, widens: bool) -> (Form, Tags) {
    let Column { values: Values { kind, words, .. }, nulls } = column;
    let mut tags = match column.has_nulls() {
        true => Tags::of(vec![PLAIN; words.len()], nulls),
        false => Tags::All(PLAIN),
    };
    let mut plain = tags.select(PLAIN, words);
    let decimals = match previous.filter(|it| plain.is_empty() || (widens && it.plain.is_some())) {
        _ if *kind == Kind::Integer => None,
        Some(previous) => previous.decimal_places.and_then(|places| Decimals::new(*kind, places)),
        None => Decimals::of(*kind, &plain),
    };
    if let Some(decimals) = decimals.filter(|&it| !are_exact(it, &plain)) {
        let tag = |&word: &u64| if decimals.is_exact(word) { PLAIN } else { SPECIAL };
        tags = Tags::of(words.iter().map(tag).collect(), nulls);
        plain = tags.select(PLAIN, words);
    }
    let bounds = match decimals {
        Some(decimals) => Bounds::of(&plain, move |word| decimals.digits(word)),
        None => Bounds::of(&plain, |word| word),
    };
    // The bar is lower for a column that has passed it, so that its form does not change to and fro.
    let divisor = if previous.is_some_and(|it| it.is_mostly_plain) { 6 } else { 8 };
    let is_mostly_plain = words.len() - plain.len() <= words.len() / divisor;
    let settled = previous.filter(|it| widens && it.plain.is_some());
    let is_mostly_plain = settled.map_or(is_mostly_plain, |it| it.is_mostly_plain);
    let decimal_places = decimals.map(|it| it.places);
    let previous = previous.filter(|it| it.decimal_places == decimal_places);
    let plain = fit(previous.and_then(|it| it.plain), bounds, widens);
    (Form { plain, is_mostly_plain, decimal_places, ..Form::default() }, tags)
}

fn are_exact(decimals: Decimals, words: &[u64]) -> bool {
    vectorized(
        #[inline(always)]
        move || {
            let mut misses = 0;
            for &word in words {
                misses += u64::from(!decimals.is_exact(word));
            }
            misses == 0
        },
    )
}

fn strings(
    Column { values, nulls }: &Column,
    previous: Option<&Form>,
    widens: bool,
) -> (Form, Tags) {
    let old_pattern = previous.and_then(|it| it.pattern.as_ref());
    let length = match previous.filter(|it| widens && (it.plain.is_some() || it.pattern.is_some()))
    {
        Some(_) => old_pattern.map(|it| it.length()),
        None => usual_length(values),
    };
    let mut tags = string_tags(values, nulls, length);
    let pattern = length.and_then(|length| {
        let old = old_pattern.filter(|it| it.length() == length);
        let Some(own) = Pattern::of(&values.data, &tags.select(SPECIAL, &values.words)) else {
            return old.cloned();
        };
        match old.map(|old| (old, old.with(&own))) {
            Some((old, both)) if **old == both && (widens || both.bits() <= own.bits()) => {
                Some(old.clone())
            }
            Some((_, both)) if widens || both.bits() <= own.bits() => Some(Arc::new(both)),
            _ => own.pays().then(|| Arc::new(own)),
        }
    });
    if pattern.is_none() && length.is_some() {
        tags = string_tags(values, nulls, None);
    }
    let lengths = Bounds::of(&tags.select(PLAIN, &values.words), |word| length_of(word) as u64);
    let plain = fit(previous.and_then(|it| it.plain), lengths, widens);
    (Form { plain, pattern, ..Form::default() }, tags)
}

/// The length that most of a sample of the literals have, if a pattern could have it.
fn usual_length(values: &Values) -> Option<usize> {
    const SAMPLE: usize = 256;
    let mut counts = [0; pattern::LENGTH_MAX + 2];
    for &word in values.words.iter().step_by(values.len().div_ceil(SAMPLE).max(1)) {
        if values.dictionary().is_none_or(|it| it.coder()(word).is_none()) {
            counts[length_of(word).min(pattern::LENGTH_MAX + 1)] += 1;
        }
    }
    let total: usize = counts[1..].iter().sum();
    (1..=pattern::LENGTH_MAX).find(|&length| 2 * counts[length] > total)
}

fn string_tags(values: &Values, nulls: &[bool], pattern_length: Option<usize>) -> Tags {
    let (mut tags, special) = (vec![0; values.len()], pattern_length.unwrap_or(usize::MAX));
    let rows = tags.iter_mut().zip(&values.words);
    let of_literal = move |word| if length_of(word) == special { SPECIAL } else { PLAIN };
    vectorized(
        #[inline(always)]
        move || match values.dictionary().map(|dictionary| dictionary.coder()) {
            None => {
                for (tag, &word) in rows {
                    *tag = of_literal(word);
                }
            }
            Some(code_of) => {
                for (tag, &word) in rows {
                    *tag = code_of(word).map_or(of_literal(word), |code| FIRST_ENTRY + code as u16);
                }
            }
        },
    );
    Tags::of(tags, nulls)
}

/// A lane for numbers within these bounds, if there are any numbers.
fn fit(previous: Option<Lane>, bounds: Option<Bounds>, widens: bool) -> Option<Lane> {
    let Some(own) = bounds else { return previous };
    Some(match previous {
        Some(lane) if own.is_within(lane) && (widens || lane.width <= own.lane().width) => lane,
        Some(lane) if widens => own.with(lane).lane(),
        _ => own.lane(),
    })
}

impl Bounds {
    fn of(words: &[u64], number: impl Fn(u64) -> u64 + Copy) -> Option<Bounds> {
        let first = number(*words.first()?) as i64;
        let (low, high) = vectorized(
            #[inline(always)]
            move || {
                let (mut low, mut high) = (first, first);
                for &word in words {
                    (low, high) = (low.min(number(word) as i64), high.max(number(word) as i64));
                }
                (low, high)
            },
        );
        let distances = words.iter().map(|&word| number(word).wrapping_sub(low as u64));
        Some(Bounds {
            low,
            high,
            divisor: if low < high { Divisor::of(distances).value } else { 0 },
        })
    }

    /// The narrowest lane for them. What it has to spare is left on both sides, for later runs,
    /// unless it can begin at zero.
    fn lane(self) -> Lane {
        let divisor = self.divisor.max(1);
        let steps = self.high.abs_diff(self.low) / divisor;
        let spare = mask(width(steps)) - steps;
        let below = match u64::try_from(self.low) {
            Ok(low) if low / divisor <= spare => low / divisor,
            _ => (spare / 2).min(self.low.abs_diff(i64::MIN) / divisor),
        };
        Lane { base: self.low.wrapping_sub_unsigned(below * divisor), divisor, width: width(steps) }
    }

    fn is_within(self, Lane { base, divisor, width }: Lane) -> bool {
        self.low >= base
            && self.high.abs_diff(base) / divisor <= mask(width)
            && self.low.abs_diff(base).is_multiple_of(divisor)
            && self.divisor.is_multiple_of(divisor)
    }

    /// The bounds of these numbers and of all that `lane` can hold.
    fn with(self, Lane { base, divisor, width }: Lane) -> Bounds {
        let reach = base.saturating_add_unsigned(mask(width).saturating_mul(divisor));
        let steps = [self.divisor, if width > 0 { divisor } else { 0 }, self.low.abs_diff(base)];
        let divisor = Divisor::of(steps.into_iter()).value;
        Bounds { low: self.low.min(base), high: self.high.max(reach), divisor }
    }
}

impl Tags {
    fn of(mut tags: Vec<u16>, nulls: &[bool]) -> Tags {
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

    fn range(&self) -> [u16; 2] {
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
            for_each_where(tags, |it| it == tag, |row| selected.push(items[row]));
        }
        selected.into()
    }
}
