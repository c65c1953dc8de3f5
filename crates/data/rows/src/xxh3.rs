//! The 64-bit xxh3 hash of long buffers, with the widest vectors that this processor has.
//!
//! Each byte of a join is hashed about ten times on its way. The library chooses its instructions when
//! it is compiled, which leaves it SSE2. The hashes are the same, and short buffers are left to it.

use crate::simd::prefetch;

const STRIPE_BYTES: usize = 64;
const BLOCK_STRIPES: usize = 16;
const BLOCK_BYTES: usize = BLOCK_STRIPES * STRIPE_BYTES;
/// Up to this length, xxh3 is another algorithm.
const SHORT_BYTES_MAX: usize = 240;

const PRIMES_32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIMES_64: [u64; 5] = [
    0x9e37_79b1_85eb_ca87,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x27d4_eb2f_1656_67c5,
];

type Secret = [u8; 192];
type Stripe = [u8; STRIPE_BYTES];
type Lanes = [u64; 8];

/// The specification's default secret.
static SECRET: Secret = [
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c,
    0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f,
    0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21,
    0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c,
    0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3,
    0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8,
    0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d,
    0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64,
    0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e,
    0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce,
    0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
];

const FIRST_LANES: Lanes = [
    PRIMES_32[2],
    PRIMES_64[0],
    PRIMES_64[1],
    PRIMES_64[2],
    PRIMES_64[3],
    PRIMES_32[1],
    PRIMES_64[4],
    PRIMES_32[0],
];

pub fn xxh3_64(bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, 0)
}

pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
    if bytes.len() <= SHORT_BYTES_MAX {
        return xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed);
    }
    finish(FIRST_LANES, bytes, 0, bytes.len() as u64, &secret_of(seed))
}

fn secret_of(seed: u64) -> Secret {
    let mut secret = SECRET;
    for (at, word) in secret.as_chunks_mut().0.iter_mut().enumerate() {
        let change = if at % 2 == 0 { seed } else { seed.wrapping_neg() };
        *word = u64::from_le_bytes(*word).wrapping_add(change).to_le_bytes();
    }
    secret
}

/// Hashes bytes that come in pieces.
#[derive(Clone)]
pub struct Hasher {
    seed: u64,
    secret: Secret,
    lanes: Lanes,
    /// The last stripe of the blocks that are in `lanes`, and up to a block after it.
    recent: [u8; STRIPE_BYTES + BLOCK_BYTES],
    pending: usize,
    bytes: u64,
}

impl Default for Hasher {
    fn default() -> Hasher {
        Hasher::with_seed(0)
    }
}

impl Hasher {
    pub fn with_seed(seed: u64) -> Hasher {
        let secret = secret_of(seed);
        Hasher { seed, secret, lanes: FIRST_LANES, recent: [0; _], pending: 0, bytes: 0 }
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            // The last block is hashed differently, so each waits until a byte follows it.
            if self.pending == BLOCK_BYTES {
                add_stripes(&mut self.lanes, &self.recent[STRIPE_BYTES..], &self.secret);
                self.recent.copy_within(BLOCK_BYTES.., 0);
                self.pending = 0;
            }
            if self.pending == 0 && bytes.len() > BLOCK_BYTES {
                let blocks;
                (blocks, bytes) = bytes.split_at((bytes.len() - 1) / BLOCK_BYTES * BLOCK_BYTES);
                add_stripes(&mut self.lanes, blocks, &self.secret);
                self.recent[..STRIPE_BYTES].copy_from_slice(&blocks[blocks.len() - STRIPE_BYTES..]);
            }
            let now;
            (now, bytes) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.pending));
            self.recent[STRIPE_BYTES + self.pending..][..now.len()].copy_from_slice(now);
            self.pending += now.len();
        }
    }

    pub fn digest(&self) -> u64 {
        let recent = &self.recent[..STRIPE_BYTES + self.pending];
        match self.bytes <= SHORT_BYTES_MAX as u64 {
            true => xxh3_64_with_seed(&recent[STRIPE_BYTES..], self.seed),
            false => finish(self.lanes, recent, STRIPE_BYTES, self.bytes, &self.secret),
        }
    }
}

/// `last` ends the input, of which `lanes` has all before `start`.
fn finish(mut lanes: Lanes, last: &[u8], start: usize, bytes: u64, secret: &Secret) -> u64 {
    add_stripes(&mut lanes, &last[start..last.len() - 1], secret);
    let stripe = last.last_chunk().expect("the input is long");
    lanes = portable::add_stripe(lanes, stripe, stripe_at(secret, 121));
    let keys = words(stripe_at(secret, 11));
    let fold = |at: usize| {
        let product = u128::from(lanes[at] ^ keys[at]) * u128::from(lanes[at + 1] ^ keys[at + 1]);
        product as u64 ^ (product >> 64) as u64
    };
    let hash = [0, 2, 4, 6]
        .map(fold)
        .into_iter()
        .fold(bytes.wrapping_mul(PRIMES_64[0]), u64::wrapping_add);
    let hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    hash ^ hash >> 32
}

/// Adds the whole stripes of `bytes`, which begin a block.
fn add_stripes(lanes: &mut Lanes, bytes: &[u8], secret: &Secret) {
    #[cfg(target_arch = "x86_64")]
    {
        // The processors that AVX-512 slows down all lack VBMI2.
        if is_x86_feature_detected!("avx512vbmi2") {
            // SAFETY: the processor has the feature, and so AVX-512F.
            return *lanes = unsafe { x86::with_avx512(*lanes, bytes, secret) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            return *lanes = unsafe { x86::with_avx2(*lanes, bytes, secret) };
        }
    }
    *lanes = add_with(*lanes, bytes, secret, portable::add_stripe);
}

#[inline(always)]
fn add_with(
    mut lanes: Lanes,
    bytes: &[u8],
    secret: &Secret,
    add_stripe: impl Fn(Lanes, &Stripe, &Stripe) -> Lanes,
) -> Lanes {
    /// The processor's own prefetching stops at the end of each page.
    const AHEAD_BYTES: usize = 2048;
    for block in bytes.as_chunks::<STRIPE_BYTES>().0.chunks(BLOCK_STRIPES) {
        for (at, stripe) in block.iter().enumerate() {
            prefetch(stripe, AHEAD_BYTES);
            lanes = add_stripe(lanes, stripe, stripe_at(secret, 8 * at));
        }
        if block.len() == BLOCK_STRIPES {
            let keys = words(stripe_at(secret, 128));
            for (lane, key) in lanes.iter_mut().zip(keys) {
                *lane = (*lane ^ *lane >> 47 ^ key).wrapping_mul(PRIMES_32[0]);
            }
        }
    }
    lanes
}

#[inline(always)]
fn stripe_at(secret: &Secret, at: usize) -> &Stripe {
    secret[at..].first_chunk().expect("the secret is so long")
}

#[inline(always)]
fn words(stripe: &Stripe) -> Lanes {
    std::array::from_fn(|at| u64::from_le_bytes(stripe.as_chunks().0[at]))
}

mod portable {
    use super::{Lanes, Stripe, words};

    #[inline(always)]
    pub fn add_stripe(lanes: Lanes, stripe: &Stripe, keys: &Stripe) -> Lanes {
        let (data, keys) = (words(stripe), words(keys));
        std::array::from_fn(|at| {
            let keyed = data[at] ^ keys[at];
            lanes[at].wrapping_add(data[at ^ 1]).wrapping_add((keyed >> 32) * (keyed & 0xffff_ffff))
        })
    }
}

/// The compiler does not find these instructions for [`portable::add_stripe`].
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{Lanes, Secret, Stripe, add_with};

    const SWAP_WORDS: i32 = 0b01_00_11_10;

    #[target_feature(enable = "avx512f")]
    pub fn with_avx512(lanes: Lanes, bytes: &[u8], secret: &Secret) -> Lanes {
        add_with(lanes, bytes, secret, |lanes, &stripe, &keys| {
            // SAFETY: all of these are 64 bytes, of which any are valid.
            let (lanes, [data, keys]) = unsafe {
                (
                    transmute::<Lanes, __m512i>(lanes),
                    transmute::<[Stripe; 2], [__m512i; 2]>([stripe, keys]),
                )
            };
            let keyed = _mm512_xor_si512(data, keys);
            let product = _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed));
            let added = _mm512_add_epi64(product, _mm512_shuffle_epi32::<SWAP_WORDS>(data));
            // SAFETY: as above.
            unsafe { transmute::<__m512i, Lanes>(_mm512_add_epi64(lanes, added)) }
        })
    }

    #[target_feature(enable = "avx2")]
    pub fn with_avx2(lanes: Lanes, bytes: &[u8], secret: &Secret) -> Lanes {
        type Halves = [__m256i; 2];
        add_with(lanes, bytes, secret, |lanes, &stripe, &keys| {
            // SAFETY: all of these are 64 bytes, of which any are valid.
            let (mut lanes, [data, keys]) = unsafe {
                (
                    transmute::<Lanes, Halves>(lanes),
                    transmute::<[Stripe; 2], [Halves; 2]>([stripe, keys]),
                )
            };
            for half in 0..2 {
                let keyed = _mm256_xor_si256(data[half], keys[half]);
                let product = _mm256_mul_epu32(keyed, _mm256_srli_epi64::<32>(keyed));
                let added =
                    _mm256_add_epi64(product, _mm256_shuffle_epi32::<SWAP_WORDS>(data[half]));
                lanes[half] = _mm256_add_epi64(lanes[half], added);
            }
            // SAFETY: as above.
            unsafe { transmute::<Halves, Lanes>(lanes) }
        })
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3 as library;

    use super::*;
    use crate::column::hash::mix;

    fn noise(bytes: usize) -> Vec<u8> {
        (0..bytes as u64).map(|at| (mix(at + 1) >> 32) as u8).collect()
    }

    #[test]
    fn every_length_has_the_hash_of_the_library_whole_and_in_pieces() {
        let noise = noise(4 * BLOCK_BYTES + 2);
        for bytes in (0..noise.len()).map(|length| &noise[1..=length]) {
            let seed = mix(bytes.len() as u64);
            let expected = library::xxh3_64_with_seed(bytes, seed);
            assert_eq!(xxh3_64_with_seed(bytes, seed), expected);
            assert_eq!(xxh3_64(bytes), library::xxh3_64(bytes));
            for piece in [1 + seed as usize % 100, 1 + seed as usize % 3000, BLOCK_BYTES, 1 << 20] {
                let mut hasher = Hasher::with_seed(seed);
                bytes.chunks(piece).for_each(|piece| hasher.update(piece));
                assert_eq!(hasher.digest(), expected, "{} by {piece}", bytes.len());
            }
        }
    }

    #[test]
    fn the_instructions_of_other_processors_give_the_same_lanes() {
        let (bytes, mut lanes) = (noise(3 * BLOCK_BYTES + 200), FIRST_LANES);
        add_stripes(&mut lanes, &bytes, &SECRET);
        assert_eq!(add_with(FIRST_LANES, &bytes, &SECRET, portable::add_stripe), lanes);
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            assert_eq!(unsafe { x86::with_avx2(FIRST_LANES, &bytes, &SECRET) }, lanes);
        }
    }
}
