//! The formats of `strftime` and `strptime`, with DuckDB's codes.

use std::fmt::Write;

use arrow_schema::{DataType, TimeUnit};

use super::times::Cursor;
use super::{is_blank, write};
use crate::time::{self, Moment, SECOND_NANOS, civil, day_of_year, iso_week, weekday};
use crate::{PredicateError, Result, types};

const WRITTEN_CODES: &str = "aAbBdfgGhHIjmMnpSuUVwWyYz";
const READ_CODES: &str = "aAbBdfghHImMpSyYz";
/// These may be written without their leading zeros, as in `%-d`.
const UNPADDED_CODES: &str = "dHIjmMSy";
/// The longest that a code becomes is `September`, or nine digits.
const CODE_BYTES_MAX: usize = 9;
const DAYS: [&str; 7] =
    ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];

pub struct Format(Vec<Item>);

#[derive(Clone, Copy, PartialEq)]
enum Item {
    Letter(char),
    Code { letter: char, is_padded: bool },
}

impl Format {
    pub fn parse(text: &str, has_zone: bool) -> Result<Format> {
        let (mut items, mut rest) = (Vec::new(), text.chars().peekable());
        while let Some(letter) = rest.next() {
            if letter != '%' {
                items.push(Item::Letter(letter));
                continue;
            }
            let is_padded = rest.next_if_eq(&'-').is_none();
            let codes = if is_padded { WRITTEN_CODES } else { UNPADDED_CODES };
            let spelled = |text| Format::parse(text, has_zone).map(|it| it.0);
            items.extend(match (rest.next().unwrap_or(' '), is_padded) {
                (letter, _) if codes.contains(letter) => vec![Item::Code { letter, is_padded }],
                ('%', true) => vec![Item::Letter('%')],
                ('c', true) => spelled("%Y-%m-%d %H:%M:%S")?,
                ('x', true) => spelled("%Y-%m-%d")?,
                ('X' | 'T', true) => spelled("%H:%M:%S")?,
                ('Z', true) if has_zone => spelled("UTC")?,
                (letter, _) => return Err(unsupported(letter)),
            });
        }
        Ok(Format(items))
    }

    pub fn bytes_max(&self) -> usize {
        let bytes =
            |it: &Item| if let Item::Letter(it) = it { it.len_utf8() } else { CODE_BYTES_MAX };
        self.0.iter().map(bytes).sum::<usize>().max(write::infinity(-1).len())
    }

    /// The type of what [`Format::read`] returns. It fails if the format cannot be read.
    pub fn type_read(&self) -> Result<DataType> {
        self.0.iter().try_fold(types::TIMESTAMP, |read, item| match *item {
            Item::Code { letter: 'z', .. } => Ok(types::instant(TimeUnit::Microsecond)),
            Item::Code { letter, .. } if !READ_CODES.contains(letter) => Err(unsupported(letter)),
            _ => Ok(read),
        })
    }

    pub fn write(&self, moment: Moment, out: &mut String) {
        let (days, nanos) = match moment {
            Moment::At { days, nanos } => (days, nanos),
            Moment::Infinite { sign } => return out.push_str(write::infinity(sign)),
        };
        let (year, month, day) = civil(days);
        let (seconds, fraction) = (nanos / SECOND_NANOS, nanos % SECOND_NANOS);
        for item in &self.0 {
            let (letter, is_padded) = match *item {
                Item::Code { letter, is_padded } => (letter, is_padded),
                Item::Letter(letter) => {
                    out.push(letter);
                    continue;
                }
            };
            let (number, width) = match letter {
                'Y' => (year, 4),
                'y' => (year.abs() % 100, 2),
                'G' => (iso_week(days).0, 4),
                'm' => (month, 2),
                'V' => (iso_week(days).1, 2),
                'U' => ((day_of_year(days) + 6 - weekday(days + 1)) / 7, 2),
                'W' => ((day_of_year(days) + 6 - weekday(days)) / 7, 2),
                'd' => (day, 2),
                'j' => (day_of_year(days), 3),
                'u' => (weekday(days) + 1, 1),
                'w' => (weekday(days + 1), 1),
                'H' => (seconds / 3600, 2),
                'I' => ((seconds / 3600 + 11) % 12 + 1, 2),
                'M' => (seconds / 60 % 60, 2),
                'S' => (seconds % 60, 2),
                'g' => (fraction / 1_000_000, 3),
                'f' => (fraction / 1000, 6),
                'n' => (fraction, 9),
                _ => {
                    out.push_str(match letter {
                        'z' => "+00",
                        'p' => ["AM", "PM"][usize::from(seconds >= 12 * 3600)],
                        'a' | 'A' => name(DAYS[weekday(days) as usize], letter),
                        _ => name(MONTHS[month as usize - 1], letter),
                    });
                    continue;
                }
            };
            let width = if is_padded && number >= 0 { width } else { 0 };
            write!(out, "{number:0width$}").expect("a string takes any text");
        }
    }

    /// What the format does not have is taken from the beginning of 1900.
    pub fn read(&self, text: &str) -> Option<Moment> {
        let specials = [
            ("infinity", Moment::Infinite { sign: 1 }),
            ("-infinity", Moment::Infinite { sign: -1 }),
            ("epoch", Moment::At { days: 0, nanos: 0 }),
        ];
        let word = text.trim_matches(is_blank);
        if let Some((_, special)) = specials.iter().find(|it| it.0.eq_ignore_ascii_case(word)) {
            return Some(*special);
        }
        let [mut year, mut month, mut day] = [1900, 1, 1];
        let [mut hour, mut minute, mut second, mut fraction, mut offset] = [0; 5];
        let (mut rest, mut half, mut was_blank) =
            (Cursor(text.trim_start_matches(is_blank)), None, false);
        for item in &self.0 {
            let follows_blank = std::mem::replace(
                &mut was_blank,
                matches!(*item, Item::Letter(it) if is_blank(it)),
            );
            let mut number =
                |width, limit| rest.digits(width).parse::<i64>().ok().filter(|&it| it < limit);
            match *item {
                Item::Letter(_) if was_blank => {
                    (follows_blank || rest.0.starts_with(is_blank)).then(|| rest.skip_blanks())?
                }
                Item::Letter(letter) => rest.0 = rest.0.strip_prefix(letter)?,
                Item::Code { letter, .. } => match letter {
                    'Y' => year = number(4, 10_000)?,
                    'y' => {
                        year = number(2, 100).map(|it| it + if it < 69 { 2000 } else { 1900 })?
                    }
                    'm' => month = number(2, 13)?,
                    'd' => day = number(2, 32)?,
                    'H' => hour = number(2, 24)?,
                    'I' => hour = number(2, 13).filter(|&it| it > 0)?,
                    'M' => minute = number(2, 60)?,
                    'S' => second = number(2, 60)?,
                    'f' | 'g' => {
                        let digits = rest.digits(if letter == 'f' { 6 } else { 3 });
                        fraction =
                            digits.parse::<i64>().ok()? * 10_i64.pow(9 - digits.len() as u32);
                    }
                    'z' => offset = rest.offset_seconds()?,
                    'p' => half = Some(read_name(&mut rest, &["AM", "PM"], 'P')?),
                    'a' | 'A' => _ = read_name(&mut rest, &DAYS, letter)?,
                    _ => month = read_name(&mut rest, &MONTHS, letter)? + 1,
                },
            }
        }
        if let Some(half) = half {
            hour = (hour <= 12).then_some(hour % 12 + 12 * half)?;
        }
        let nanos = ((hour * 60 + minute) * 60 + second - offset) * SECOND_NANOS + fraction;
        rest.is_blank().then_some(Moment::At { days: time::date(year, month, day)?, nanos })
    }
}

/// A code in lower case stands for the first three letters.
fn name(whole: &'static str, code: char) -> &'static str {
    if code.is_ascii_lowercase() { &whole[..3] } else { whole }
}

/// Returns the position, among `names`, of the one that comes next in any case.
fn read_name(rest: &mut Cursor, names: &[&'static str], code: char) -> Option<i64> {
    (0..).zip(names).find_map(|(position, whole)| {
        let (word, later) = rest.0.split_at_checked(name(whole, code).len())?;
        word.eq_ignore_ascii_case(name(whole, code)).then(|| rest.0 = later)?;
        Some(position)
    })
}

fn unsupported(code: char) -> PredicateError {
    PredicateError::Unsupported(format!("%{code}"))
}
