//! Checks a manifest as it is read, since that of a large table may not fit in a worker's memory.

use xxhash_rust::xxh3::Xxh3;

use crate::Manifest;

/// What [`Manifest::encode`] writes before its digest, and between that and its contents.
const OPENINGS: [&[u8]; 2] = [br#"{"format":2,"xxh3":""#, br#"{"format":3,"xxh3":""#];
const MIDDLE: &[u8] = br#"","manifest":"#;
const DIGEST_BYTES: usize = 16;
/// Enough for the closing brace, and any white space around it.
const TAIL_BYTES: usize = 64;

/// A manifest that begins in any other way is kept whole, and judged by [`Manifest::is_intact`].
#[derive(Default)]
pub struct ManifestCheck {
    unhashed: Vec<u8>,
    /// The digest that the file states, and that of its contents so far.
    digests: Option<(Vec<u8>, Box<Xxh3>)>,
}

impl ManifestCheck {
    pub fn update(&mut self, bytes: &[u8]) {
        self.unhashed.extend_from_slice(bytes);
        if self.digests.is_none()
            && let Some(rest) = OPENINGS.iter().find_map(|&it| self.unhashed.strip_prefix(it))
            && let Some((stated, rest)) = rest.split_at_checked(DIGEST_BYTES)
            && let Some(contents @ [b'{', ..]) = rest.strip_prefix(MIDDLE)
        {
            self.digests = Some((stated.to_vec(), Box::default()));
            self.unhashed = contents.to_vec();
        }
        if let Some((_, hasher)) = &mut self.digests {
            let count = self.unhashed.len().saturating_sub(TAIL_BYTES);
            hasher.update(self.unhashed.drain(..count).as_slice());
        }
    }

    pub fn is_intact(self) -> bool {
        let Some((stated, mut hasher)) = self.digests else {
            return Manifest::is_intact(&self.unhashed);
        };
        self.unhashed.trim_ascii_end().strip_suffix(b"}").is_some_and(|rest| {
            hasher.update(rest.trim_ascii_end());
            format!("{:016x}", hasher.digest()).as_bytes() == stated
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_in_pieces_holds_little_and_notices_any_change_or_cut() {
        let sound = include_bytes!("../tests/format-2.json").trim_ascii_end();
        let check = |bytes: &[u8]| {
            let mut check = ManifestCheck::default();
            bytes.chunks(7).for_each(|piece| check.update(piece));
            check
        };
        assert_eq!(check(sound).unhashed.len(), TAIL_BYTES);
        assert!(check(sound).is_intact());
        for at in 0..sound.len() {
            let mut changed = sound.to_vec();
            changed[at] ^= 1;
            assert_eq!(check(&changed).is_intact(), Manifest::is_intact(&changed));
            assert!(!check(&sound[..at]).is_intact());
        }
    }
}
