//! Parses dates and times in the formats that DuckDB accepts, such as `2020-1-2`, `2020/01/02 3:04`
//! and `2020-01-02T03:04:05.678+02:00`.

use arrow_schema::DataType::{self, *};

use super::is_blank;
use crate::time::{DAY_NANOS, Moment, SECOND_NANOS, date, tick_nanos};
use crate::types::TIMESTAMP;

/// The number that stands for the text in `to`, which is a date, a timestamp or a time. Digits that
/// the type lacks are cut off. Only a timestamp with a zone heeds the zone of the text.
pub fn read(text: &str, to: &DataType) -> Option<i64> {
    let mut cursor = Cursor(text);
    let moment = match to {
        Date32 => {
            let date = cursor.date()?;
            if !cursor.is_blank() {
                Stamp::read(text)?;
            }
            date
        }
        Time64(_) => Moment::At { days: 0, nanos: time_of_day(text)? },
        Timestamp(_, Some(_)) => match Stamp::read(text)? {
            Stamp { local: Moment::At { days, nanos }, offset_seconds } => {
                Moment::At { days, nanos: nanos - offset_seconds? * SECOND_NANOS }
            }
            infinite => infinite.local,
        },
        _ => Stamp::read(text)?.local,
    };
    match moment {
        Moment::At { days, nanos } => {
            Moment::At { days, nanos: nanos - nanos.rem_euclid(tick_nanos(to)) }.ticks(to)
        }
        infinite => infinite.ticks(to),
    }
}

/// Whether the text is a timestamp in a zone that has a name other than `UTC`.
pub fn names_unknown_zone(text: &str) -> bool {
    Stamp::read(text).is_some_and(|it| it.offset_seconds.is_none())
}

/// Nanoseconds since midnight. A date may come before and a zone after, and both are ignored.
fn time_of_day(text: &str) -> Option<i64> {
    let mut cursor = Cursor(text);
    if let Some(nanos) = cursor.clock(&[]) {
        cursor.skip_blanks();
        if !cursor.is_blank() && cursor.one_of(&['Z']).is_none() {
            cursor.offset_seconds().filter(|it| it.abs() < 16 * 3600)?;
        }
        return cursor.is_blank().then_some(nanos);
    }
    let local = Stamp::read(text)?.local;
    let Moment::At { nanos, .. } = local else { return None };
    local.ticks(&TIMESTAMP).map(|_| nanos % DAY_NANOS)
}

/// A parsed timestamp.
struct Stamp {
    local: Moment,
    /// From UTC. It is not known for a zone that is given by another name.
    offset_seconds: Option<i64>,
}

impl Stamp {
    fn read(text: &str) -> Option<Stamp> {
        let mut cursor = Cursor(text);
        let date = cursor.date()?;
        let (Moment::At { days, .. }, false) = (date, cursor.0.is_empty()) else {
            return Some(Stamp { local: date, offset_seconds: Some(0) });
        };
        cursor.one_of(&[' ', 'T']);
        let local = Moment::At { days, nanos: cursor.clock(&[' ', 'Z', '+', '-'])? };
        let offset_seconds = cursor.zone()?;
        cursor.is_blank().then_some(Stamp { local, offset_seconds })
    }
}

/// The text that is yet to be read.
pub struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    fn date(&mut self) -> Option<Moment> {
        self.skip_blanks();
        let sign = self.one_of(&['-']).map_or(1, |_| -1);
        let word = self.0.trim_end_matches(is_blank);
        let special = match word {
            _ if word.eq_ignore_ascii_case("epoch") => Some(Moment::At { days: 0, nanos: 0 }),
            _ if word.eq_ignore_ascii_case("infinity") || self.0.eq_ignore_ascii_case("inf") => {
                Some(Moment::Infinite { sign })
            }
            _ => None,
        };
        if special.is_some() {
            self.0 = "";
            return special;
        }
        let mut year = sign * i64::from(self.digits(usize::MAX).parse::<i32>().ok()?);
        let separator = self.one_of(&['-', '/', '\\', ' '])?;
        let month = self.number(2)?;
        self.one_of(&[separator])?;
        let day = self.number(2)?;
        let era = self.0.strip_prefix(is_blank).and_then(|rest| rest.split_at_checked(4));
        if let Some((_, rest)) = era.filter(|(word, _)| word.eq_ignore_ascii_case("(BC)")) {
            (self.0, year) = (rest, (year > 0).then_some(1 - year)?);
        }
        let has_ended = !self.0.starts_with(|it: char| it.is_ascii_digit());
        has_ended.then_some(Moment::At { days: date(year, month, day)?, nanos: 0 })
    }

    /// A time of day, as nanoseconds since midnight. Its minutes and seconds may be left out at the
    /// end of the text, or before one of `ends`.
    fn clock(&mut self, ends: &[char]) -> Option<i64> {
        let has_ended = |it: &Self| it.0.is_empty() || it.0.starts_with(ends);
        let sixtieths = |it: &mut Self| match has_ended(it) {
            true => Some(0),
            false => it.number(2).filter(|&count| count < 60),
        };
        self.skip_blanks();
        let hour = self.number(9).filter(|&hour| hour <= 24)?;
        self.one_of(&[':'])?;
        let minute = sixtieths(self)?;
        let (mut second, mut fraction) = (0, 0);
        if !has_ended(self) {
            self.one_of(&[':'])?;
            second = sixtieths(self)?;
        }
        if self.one_of(&['.']).is_some() {
            let digits = self.digits(usize::MAX).bytes().chain([b'0'; 9]).take(9);
            fraction = digits.fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0'));
        }
        let nanos = ((hour * 60 + minute) * 60 + second) * SECOND_NANOS + fraction;
        (nanos / 1000 <= DAY_NANOS / 1000).then_some(nanos)
    }

    /// What follows the time of a timestamp, as in [`Stamp::offset_seconds`].
    fn zone(&mut self) -> Option<Option<i64>> {
        if self.0.is_empty() || self.one_of(&['Z']).is_some() {
            return Some(Some(0));
        }
        if let Some(seconds) = self.offset_seconds() {
            return Some(Some(seconds));
        }
        self.one_of(&[' '])?;
        let is_of_name = |it: char| it.is_ascii_alphanumeric() || "/_+-:".contains(it);
        let name;
        (name, self.0) = self.0.split_at(self.0.find(|it| !is_of_name(it)).unwrap_or(self.0.len()));
        Some((name.is_empty() || name.eq_ignore_ascii_case("UTC")).then_some(0))
    }

    /// Reads `+02`, `+0230`, `+02:30` or `+02:30:10`.
    pub fn offset_seconds(&mut self) -> Option<i64> {
        let mut ahead = Cursor(self.0);
        let sign = if ahead.one_of(&['+', '-'])? == '-' { -1 } else { 1 };
        let mut seconds = ahead.pair()? * 3600;
        self.0 = ahead.0;
        if self.one_of(&[':']).is_none() {
            return Some(sign * (seconds + self.pair().unwrap_or(0) * 60));
        }
        seconds += self.pair()? * 60;
        if self.one_of(&[':']).is_some() {
            seconds += self.pair()?;
        }
        Some(sign * seconds)
    }

    /// Reads two digits, or else nothing.
    fn pair(&mut self) -> Option<i64> {
        (Cursor(self.0).digits(2).len() == 2).then(|| self.number(2))?
    }

    fn number(&mut self, digits_max: usize) -> Option<i64> {
        self.digits(digits_max).parse().ok()
    }

    pub fn digits(&mut self, count_max: usize) -> &'a str {
        let count = self.0.bytes().take(count_max).take_while(u8::is_ascii_digit).count();
        let digits;
        (digits, self.0) = self.0.split_at(count);
        digits
    }

    fn one_of(&mut self, letters: &[char]) -> Option<char> {
        let letter = self.0.chars().next()?;
        self.0 = self.0.strip_prefix(letters)?;
        Some(letter)
    }

    pub fn skip_blanks(&mut self) {
        self.0 = self.0.trim_start_matches(is_blank);
    }

    pub fn is_blank(&self) -> bool {
        self.0.chars().all(is_blank)
    }
}
