//! Chooses a column's form from all of its rows, so that every one of them fits.
//!
//! The form of the run before is kept if it is as narrow, since blocks state a form only where it
//! changes. A caller that *widens* keeps it whenever the rows fit, and otherwise extends it to fit
//! both runs. Then forms soon stop changing, however short the runs are.

use std::mem::{swap, take};
use std::sync::Arc;

use super::frame::{Form, Lane};
use super::pattern::{self, Pattern};
use super::staged::StagedColumn;
use super::tags::Tags;
use super::{FIRST_ENTRY, PLAIN, SPECIAL};
use crate::bits::{mask, width};
use crate::column::scale::{Decimals, Divisor};
use crate::column::{Kind, length_of, reserve};
use crate::simd::vectorized;

/// The least and the greatest of some numbers, and a divisor of their differences, which is zero if
/// they are all equal.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub low: i64,
    pub high: i64,
    divisor: u64,
}

/// It settles which rows are special, so the column takes no more rows until it is cleared.
pub fn survey(column: &mut StagedColumn, previous: Option<&Form>, widens: bool) -> Form {
    let mut form = match column.kind() {
        Kind::Bytes => strings(column, previous, widens),
        _ => numbers(column, previous, widens),
    };
    let [low, high] = column.tags.range();
    form.tags = [low, high];
    let dictionary = column.dictionary();
    if let Some(previous) =
        previous.filter(|it| it.dictionary.iter().all(|it| Some(it) == dictionary))
    {
        let both = [low.min(previous.tags[0]), high.max(previous.tags[1])];
        if widens || width((both[1] - both[0]).into()) <= form.tag_width() {
            form.tags = both;
        }
    }
    form.dictionary = dictionary.filter(|_| form.tags[1] >= FIRST_ENTRY).cloned();
    form
}

fn numbers(column: &mut StagedColumn, previous: Option<&Form>, widens: bool) -> Form {
    let (kind, rows) = (column.kind(), column.rows);
    if kind != Kind::Integer {
        let sample = column.sample_of_floats();
        let kept = previous.filter(|it| sample.is_empty() || (widens && it.plain.is_some()));
        column.set_decimals(match kept {
            Some(kept) => kept.decimal_places.and_then(|places| Decimals::new(kind, places)),
            None => Decimals::of(kind, &sample),
        });
    }
    // The bar is lower for a column that has passed it, so that its form does not change to and fro.
    let divisor = if previous.is_some_and(|it| it.is_mostly_plain) { 6 } else { 8 };
    let is_mostly_plain = rows - column.plain_numbers <= rows / divisor;
    let settled = previous.filter(|it| widens && it.plain.is_some());
    let is_mostly_plain = settled.map_or(is_mostly_plain, |it| it.is_mostly_plain);
    let decimal_places = column.decimal_places();
    let previous = previous.filter(|it| it.decimal_places == decimal_places);
    let plain = fit(previous.and_then(|it| it.plain), column.numbers.bounds, widens);
    Form { plain, is_mostly_plain, decimal_places, ..Form::default() }
}

fn strings(column: &mut StagedColumn, previous: Option<&Form>, widens: bool) -> Form {
    // An earlier survey may have chosen another pattern.
    if !column.specials.is_empty() {
        column.recode(|_| None);
    }
    let StagedColumn { rows, tags, literals, specials, .. } = column;
    let lengths_of = |places: &[u64]| Bounds::of(places, |place| length_of(place) as u64);
    let old_pattern = previous.and_then(|it| it.pattern.as_ref());
    let length = match previous.filter(|it| widens && (it.plain.is_some() || it.pattern.is_some()))
    {
        Some(_) => old_pattern.map(|it| it.length()),
        None => usual_length(&literals.words),
    };
    let mut lengths = lengths_of(&literals.words);
    let have_all = lengths.is_some_and(|it| it.low == it.high && Some(it.low as usize) == length);
    let has_length = |place: &u64| Some(length_of(*place)) == length;
    if length.is_some() && !have_all {
        specials.reserve_exact(literals.words.iter().copied().filter(has_length).count());
        specials.extend(literals.words.iter().copied().filter(has_length));
    }
    let pattern = length.and_then(|length| {
        let old = old_pattern.filter(|it| it.length() == length);
        let places = if have_all { &literals.words } else { &*specials };
        let Some(own) = Pattern::of(&literals.data, places) else { return old.cloned() };
        match old.map(|old| (old, old.with(&own))) {
            Some((old, both)) if **old == both && (widens || both.bits() <= own.bits()) => {
                Some(old.clone())
            }
            Some((_, both)) if widens || both.bits() <= own.bits() => Some(Arc::new(both)),
            _ => own.pays().then(|| Arc::new(own)),
        }
    });
    if pattern.is_none() {
        take(specials);
    } else if have_all {
        swap(specials, &mut literals.words);
        lengths = None;
        match tags {
            Tags::All(tag) => *tag = SPECIAL,
            Tags::Each(tags) => {
                tags.iter_mut().for_each(|tag| *tag = if *tag == PLAIN { SPECIAL } else { *tag })
            }
        }
    } else if !specials.is_empty() {
        let mut are_special = literals.words.iter().map(has_length);
        let tag = |row| match tags.get(row) {
            PLAIN if are_special.next() == Some(true) => SPECIAL,
            tag => tag,
        };
        *tags = Tags::Each((0..*rows).map(tag).collect());
        literals.words.retain(|place| !has_length(place));
        literals.words.shrink_to_fit();
        lengths = lengths_of(&literals.words);
    }
    if !specials.is_empty() {
        reserve(&mut literals.data, size_of::<u64>());
        literals.data.extend_from_slice(&[0; size_of::<u64>()]);
    }
    let plain = fit(previous.and_then(|it| it.plain), lengths, widens);
    Form { plain, pattern, ..Form::default() }
}

/// The length that most of a sample of the literals have, if a pattern could have it.
fn usual_length(places: &[u64]) -> Option<usize> {
    const SAMPLE: usize = 256;
    let mut counts = [0; pattern::LENGTH_MAX + 2];
    for &place in places.iter().step_by(places.len().div_ceil(SAMPLE).max(1)) {
        counts[length_of(place).min(pattern::LENGTH_MAX + 1)] += 1;
    }
    let total: usize = counts[1..].iter().sum();
    (1..=pattern::LENGTH_MAX).find(|&length| 2 * counts[length] > total)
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
    pub fn of(words: &[u64], number: impl Fn(u64) -> u64 + Copy) -> Option<Bounds> {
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
        self.and(Bounds { low: base, high: reach, divisor: if width > 0 { divisor } else { 0 } })
    }

    /// The bounds of the numbers of both.
    pub fn and(self, other: Bounds) -> Bounds {
        let (low, high) = (self.low.min(other.low), self.high.max(other.high));
        let steps = [self.divisor, other.divisor, self.low.abs_diff(other.low)];
        let divisor = if low < high { Divisor::of(steps.into_iter()).value } else { 0 };
        Bounds { low, high, divisor }
    }
}
