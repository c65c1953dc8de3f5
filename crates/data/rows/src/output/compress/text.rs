//! Finds matches in text, much as zstd's level 1 does, but without its branches.
//!
//! In prose a match begins every few bytes, at random, and zstd spends most of its time on branches that
//! were mispredicted. Here every step does the same work, whether or not it finds a match. Each must then
//! wait for the one before, so the text is cut into *lanes*, whose steps overlap.

use super::sequences::{BLOCK_BYTES_MAX, PADDING_BYTES, Sequence, Sequences};
use crate::bits::load;
use crate::simd::{common_prefix, vectorized};

const LANES: usize = 4;
const SLOTS: usize = 1 << 13;
/// So many bytes are hashed, and a shorter match is not taken.
const HASHED_BYTES: usize = 6;
/// What one step compares. A match of this length is extended afterwards.
const STEP_BYTES: usize = 32;
/// The lanes take so many steps between two looks at their ends.
const ROUND_STEPS: usize = 64;

struct Lane {
    /// Where each hash was last seen.
    latest: [u32; SLOTS],
    /// The matches of the present round.
    found: [Match; ROUND_STEPS],
}

#[derive(Clone, Copy, Default)]
struct Match {
    start: u32,
    earlier: u32,
    bytes: u32,
}

impl Sequences {
    pub fn push_text(&mut self, text: &[u8]) {
        vectorized(
            #[inline(always)]
            || {
                let lanes = find_matches(text);
                let count: usize = lanes.iter().map(Vec::len).sum();
                self.sequences.reserve_exact(count + text.len().div_ceil(BLOCK_BYTES_MAX));
                self.push_matches(text, &lanes);
            },
        )
    }

    /// Grows each match as far as it goes both ways, within its block and behind the match before it.
    #[inline(always)]
    fn push_matches(&mut self, text: &[u8], lanes: &[Vec<Match>]) {
        let (mut done, mut block_end) = (0, BLOCK_BYTES_MAX.min(text.len()));
        for lane in lanes {
            for found in lane {
                let offset = (found.start - found.earlier) as usize;
                let (start, mut end) =
                    (done.max(found.start as usize), (found.start + found.bytes) as usize);
                while start >= block_end && block_end < text.len() {
                    (done, block_end) = (block_end, self.finish_block(text, done, block_end));
                }
                end = end.min(block_end);
                if end < start + HASHED_BYTES {
                    continue;
                }
                if found.bytes as usize == STEP_BYTES {
                    end += alike_bytes(&text[end..block_end], &text[end - offset..]);
                }
                let before = (start - offset).checked_sub(8);
                let differences =
                    before.map_or(u64::MAX, |at| load(text, at) ^ load(text, start - 8));
                let start = start - (differences.leading_zeros() as usize / 8).min(start - done);
                match text[done..].first_chunk::<PADDING_BYTES>() {
                    Some(window) if start - done <= PADDING_BYTES => {
                        self.literals.extend_from_slice(window);
                        self.literals.truncate(self.literals.len() - PADDING_BYTES + start - done);
                    }
                    _ => self.push_long_literal(&text[done..start]),
                }
                self.sequences.push(Sequence {
                    offset: offset as u32,
                    literal_bytes: (start - done) as u32,
                    match_bytes: (end - start) as u32,
                    unused: 0,
                });
                done = end;
            }
        }
        while block_end < text.len() {
            (done, block_end) = (block_end, self.finish_block(text, done, block_end));
        }
        self.finish_block(text, done, block_end);
    }

    #[inline(never)]
    fn push_long_literal(&mut self, bytes: &[u8]) {
        self.literals.extend_from_slice(bytes);
    }

    /// Returns where the next block ends.
    #[cold]
    fn finish_block(&mut self, text: &[u8], done: usize, end: usize) -> usize {
        self.push_long_literal(&text[done..end]);
        self.end_block((end - done) as u32);
        text.len().min(end + BLOCK_BYTES_MAX)
    }
}

/// The matches of each lane, in order. Those of one lane may overlap the first of the next.
#[inline(always)]
fn find_matches(text: &[u8]) -> [Vec<Match>; LANES] {
    let lane_bytes = text.len().saturating_sub(STEP_BYTES + 1) / LANES;
    // The first byte is where an empty slot points, and so it cannot be the start of a match.
    let mut positions: [usize; LANES] = std::array::from_fn(|lane| 1 + lane * lane_bytes);
    let ends = positions.map(|start| start + lane_bytes);
    let lanes = &mut [(); LANES]
        .map(|()| Lane { latest: [0; SLOTS], found: [Match::default(); ROUND_STEPS] });
    let mut matches = [(); LANES].map(|()| Vec::with_capacity(lane_bytes / HASHED_BYTES + 1));
    loop {
        let mut counts = [0; LANES];
        for _ in 0..ROUND_STEPS {
            for lane in 0..LANES {
                if positions[lane] < ends[lane] {
                    lanes[lane].step(text, &mut positions[lane], &mut counts[lane]);
                }
            }
        }
        (0..LANES).for_each(|it| matches[it].extend_from_slice(&lanes[it].found[..counts[it]]));
        if (0..LANES).all(|lane| positions[lane] >= ends[lane]) {
            return matches;
        }
    }
}

impl Lane {
    #[inline(always)]
    fn step(&mut self, text: &[u8], position: &mut usize, count: &mut usize) {
        let window = |at: usize| -> &[u8; STEP_BYTES] {
            text[at..at + STEP_BYTES].try_into().expect("it is so long")
        };
        let (here, start) = (window(*position), *position as u32);
        let slot = |at| {
            let hash =
                (load(here, at) << (64 - 8 * HASHED_BYTES)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (hash >> (64 - SLOTS.ilog2())) as usize
        };
        let earlier = std::mem::replace(&mut self.latest[slot(0)], start);
        let bytes = common_prefix(here, window(earlier as usize));
        let is_match = bytes >= HASHED_BYTES;
        self.found[*count % ROUND_STEPS] = Match { start, earlier, bytes: bytes as u32 };
        *count += usize::from(is_match);
        *position += std::hint::select_unpredictable(is_match, bytes, 1);
    }
}

fn alike_bytes(later: &[u8], earlier: &[u8]) -> usize {
    let steps = later.as_chunks::<STEP_BYTES>().0.iter().zip(earlier.as_chunks().0);
    let mut total = 0;
    for bytes in steps.map(|(later, earlier)| common_prefix(later, earlier)) {
        total += bytes;
        if bytes < STEP_BYTES {
            break;
        }
    }
    total
}
