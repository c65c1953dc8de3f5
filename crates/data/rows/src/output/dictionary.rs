//! Looks the values of a page up in its chunk's dictionary.

use super::statistics::integer_extremes;
use crate::column::distinct::Distinct;
use crate::column::{Kind, Values, start_of};

const SLOTS_MAX: usize = 8192;

/// The values of a page, as indexes into a dictionary.
pub struct Indexed {
    pub indexes: Vec<u32>,
    /// Each of the page's values at least once, if that list came for free. Its statistics need no more.
    pub distinct: Option<Vec<u64>>,
}

/// Adds to `dictionary` those of `words`, which are values in `source`, that it lacks.
///
/// Most words of a page repeat, and a word is far cheaper to recognize than a value is to look up. So the
/// words are numbered within the page first, and only one of each number is looked up.
pub fn index(dictionary: &mut Distinct, source: &Values, words: &[u64]) -> Indexed {
    let numbered = match source.kind {
        Kind::Bytes => Some(number_places(words)),
        Kind::Integer => number_close_integers(words),
        Kind::Float | Kind::Double => None,
    };
    let Some((mut indexes, distinct)) = numbered else {
        return Indexed { indexes: dictionary.number_each(source, words), distinct: None };
    };
    let numbers = dictionary.number_each(source, &distinct);
    indexes.iter_mut().for_each(|index| *index = numbers[*index as usize]);
    Indexed { indexes, distinct: Some(distinct) }
}

/// Returns a number for each place, and the place of each number. Rows that came from one entry of an
/// input's dictionary still share a place. One that is forgotten gets a second number.
fn number_places(places: &[u64]) -> (Vec<u32>, Vec<u64>) {
    let bits = (places.len() / 2).clamp(8, SLOTS_MAX).next_power_of_two().ilog2();
    // All ones is never a valid place, so it marks an empty slot.
    let mut recent = vec![(u64::MAX, 0); 1 << bits];
    let (mut numbers, mut distinct) = (vec![0; places.len()], Vec::new());
    for (number, &place) in numbers.iter_mut().zip(places) {
        let hash = (start_of(place) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &mut recent[(hash >> (64 - bits)) as usize];
        if slot.0 != place {
            *slot = (place, distinct.len() as u32);
            distinct.push(place);
        }
        *number = slot.1;
    }
    (numbers, distinct)
}

/// The same for integers whose range is so small that a table can have a slot for each.
fn number_close_integers(words: &[u64]) -> Option<(Vec<u32>, Vec<u64>)> {
    words.first()?;
    let [least, greatest] = integer_extremes(words, |word| word as i64);
    let range = Some(greatest.abs_diff(least)).filter(|&range| range < 2 * words.len() as u64)?;
    let mut table = vec![u32::MAX; range as usize + 1];
    let (mut numbers, mut distinct) = (vec![0; words.len()], Vec::new());
    for (number, &word) in numbers.iter_mut().zip(words) {
        let slot = &mut table[word.wrapping_sub(least as u64) as usize];
        if *slot == u32::MAX {
            *slot = distinct.len() as u32;
            distinct.push(word);
        }
        *number = *slot;
    }
    Some((numbers, distinct))
}
