//! What trials have shown about each column of a result, so that most chunks need none.
//!
//! A segment may be only a page or two long, and then trying encodings costs more than writing them.
//! Habits decide how large a result is, and never what it holds.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use parquet::basic::Encoding;

use super::choice::Layout;
use crate::column::changes;

/// How many chunks follow a habit before one puts it to the trial again.
const USES: u32 = 15;

/// A chunk that takes this much more or less for each value has other data than the trial had.
const DEVIATION_MAX: f32 = 1.15;
const DEVIATION_BYTES_MAX: f32 = 0.02;

/// Shared by all segments that a process writes for one join.
#[derive(Debug, Default)]
pub struct Habits(Mutex<HashMap<Occasion, Lesson>>);

/// A column, and roughly what the first page of a chunk of it looks like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Occasion {
    column: u32,
    values_log: u8,
    repeats_log: u8,
    is_only_page: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Habit {
    /// `len` is how large the dictionary became.
    Dictionary {
        layout: Layout,
        len: usize,
    },
    Direct(Encoding),
}

#[derive(Debug)]
struct Lesson {
    habit: Habit,
    value_bytes: f32,
    uses_left: u32,
}

impl Occasion {
    pub fn of(column: u32, words: &[u64], is_only_page: bool) -> Occasion {
        let values = words.len() + 1;
        let repeats_log = (values / (changes(words) + 1)).ilog2() as u8;
        Occasion { column, values_log: values.ilog2() as u8 / 2, repeats_log, is_only_page }
    }
}

impl Habits {
    pub fn recall(&self, occasion: Occasion) -> Option<Habit> {
        let mut lessons = self.lessons();
        let lesson = lessons.get_mut(&occasion)?;
        lesson.uses_left = lesson.uses_left.checked_sub(1)?;
        Some(lesson.habit)
    }

    /// Trials chose `habit`, and the chunk took so many bytes for each value.
    pub fn learn(&self, occasion: Occasion, habit: Habit, value_bytes: f32) {
        self.lessons().insert(occasion, Lesson { habit, value_bytes, uses_left: USES });
    }

    /// A chunk that followed the habit took so many bytes for each value.
    pub fn check(&self, occasion: Occasion, value_bytes: f32) {
        let is_far_above = |one: f32, other: f32| one > other * DEVIATION_MAX + DEVIATION_BYTES_MAX;
        if let Some(lesson) = self.lessons().get_mut(&occasion)
            && (is_far_above(value_bytes, lesson.value_bytes)
                || is_far_above(lesson.value_bytes, value_bytes))
        {
            lesson.uses_left = 0;
        }
    }

    fn lessons(&self) -> MutexGuard<'_, HashMap<Occasion, Lesson>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_habit_serves_like_chunks_until_it_wears_out_or_fails() {
        let (habits, habit) = (Habits::default(), Habit::Direct(Encoding::PLAIN));
        let varied = Occasion::of(0, &Vec::from_iter(0..1000), false);
        habits.learn(varied, habit, 4.0);
        assert!(habits.recall(Occasion::of(0, &[7; 1000], false)).is_none());
        assert_eq!(std::iter::from_fn(|| habits.recall(varied)).count(), USES as usize);

        habits.learn(varied, habit, 4.0);
        habits.check(varied, 4.1);
        assert!(habits.recall(varied).is_some());
        habits.check(varied, 6.0);
        assert!(habits.recall(varied).is_none());
    }
}
