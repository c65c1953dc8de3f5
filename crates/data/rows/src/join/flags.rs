//! Keeps in scratch which probe rows have matched, from one portion of the build side to the next.

use std::ops::Range;

use super::JoinError;
use crate::layout::damaged;
use crate::{NewScratch, Scratch};

/// How a flag is stored if it is clear, and if it is set. Any other byte shows damage.
const STORED: [u8; 2] = [0x5a, 0xa5];

pub struct FlagFile {
    scratch: Box<dyn Scratch>,
    end: u64,
}

impl FlagFile {
    pub fn new(new_scratch: NewScratch<'_>) -> FlagFile {
        FlagFile { scratch: new_scratch(), end: 0 }
    }

    pub fn write(&mut self, flags: &[bool]) -> Result<Range<u64>, JoinError> {
        let bytes = Vec::from_iter(flags.iter().map(|&flag| STORED[usize::from(flag)]));
        self.scratch
            .write_all(&bytes)
            .and_then(|()| self.scratch.flush())
            .map_err(JoinError::Write)?;
        self.end += bytes.len() as u64;
        Ok(self.end - bytes.len() as u64..self.end)
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<bool>, JoinError> {
        let flag = |byte| STORED.contains(&byte).then_some(byte == STORED[1]);
        let bytes = self.scratch.read_range(range).map_err(JoinError::Read)?;
        bytes.into_iter().map(flag).collect::<Option<_>>().ok_or_else(damaged)
    }
}
