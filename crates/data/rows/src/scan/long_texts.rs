//! Admits a filter or a key that builds more text from one row than a scan's budget allows for. It
//! takes its turn as an oversized row does, or is refused with the `--memory` that would be enough.

use std::sync::MutexGuard;

use lazyjoin_predicate::TextNeed;

use crate::input::FileError;
use crate::oversized::{self, COPIES, held_bytes_max, memory_for_row};

/// What the expressions of one row need.
#[derive(Default)]
pub struct Needs {
    /// All its computed keys together, which have the row limit.
    key_bytes: usize,
    /// The most that any one expression holds.
    peak_bytes: usize,
}

/// Call this before building `peak_bytes` of text, and keep the result until that has been freed.
/// It keeps merges from adding their own copies of an oversized row.
pub fn admit(
    peak_bytes: usize,
    memory_bytes: usize,
    of_keys: impl FnOnce() -> Needs,
) -> Result<Option<MutexGuard<'static, ()>>, FileError> {
    if peak_bytes > held_bytes_max() {
        let keys = of_keys();
        return Err(Needs { peak_bytes: keys.peak_bytes.max(peak_bytes), ..keys }.refusal());
    }
    let has_turn = peak_bytes > memory_bytes && oversized::hold(peak_bytes);
    Ok(has_turn.then(oversized::exclude_merges).flatten())
}

impl Needs {
    pub fn of_keys(keys: impl Iterator<Item = TextNeed>) -> Needs {
        keys.fold(Needs::default(), |sum, key| Needs {
            key_bytes: sum.key_bytes + key.value_bytes.max(size_of::<i128>()),
            peak_bytes: sum.peak_bytes.max(key.peak_bytes),
        })
    }

    pub fn refusal(self) -> FileError {
        let need = match memory_for_row(self.key_bytes.max(self.peak_bytes.div_ceil(COPIES))) {
            Some(bytes) => format!("--memory {}MiB", bytes.div_ceil(1 << 20)),
            None => "more memory than any --memory allows".into(),
        };
        FileError::TooLarge(format!(
            "the text that the filter or the keys build from a row needs {need}"
        ))
    }
}
