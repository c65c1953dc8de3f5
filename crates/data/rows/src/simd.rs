//! Chooses vector instructions at run time, so that one binary starts on every processor.

use std::mem::MaybeUninit;

/// Runs `work`, compiled for the widest vectors that this processor has.
///
/// Only code that is inlined into this call gains. So mark the closure, and what it calls,
/// `#[inline(always)]`, and prefer `for` loops over slices to `collect` and `extend`.
#[inline(always)]
pub fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    vectorized_into(
        &mut (),
        #[inline(always)]
        move |()| work(),
    )
}

/// The same for work that writes to `out`. As an argument of the compiled function, that is known to
/// overlap nothing else, without which the compiler would not use vectors for a [`Lookup`].
#[inline(always)]
fn vectorized_into<O: ?Sized, T>(out: &mut O, work: impl FnOnce(&mut O) -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! return_with {
            ($($feature:tt),+) => {{
                $(#[target_feature(enable = $feature)])+
                fn run<O: ?Sized, T>(out: &mut O, work: impl FnOnce(&mut O) -> T) -> T {
                    work(out)
                }
                if $(is_x86_feature_detected!($feature))&&+ {
                    // SAFETY: the processor has every feature that `run` is compiled for.
                    return unsafe { run(out, work) };
                }
            }};
        }
        // The processors that AVX-512 slows down all lack VBMI2.
        return_with!(
            "avx512vbmi2",
            "avx512dq",
            "avx512vl",
            "avx512cd",
            "bmi1",
            "bmi2",
            "lzcnt",
            "popcnt"
        );
        return_with!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
    }
    work(out)
}

/// Appends what `map` makes of each item, with vectors, and without clearing the memory first.
#[inline(always)]
pub fn append<T: Copy, U: Copy>(out: &mut Vec<U>, items: &[T], map: impl Fn(T) -> U + Copy) {
    out.reserve_exact(items.len());
    let room = &mut out.spare_capacity_mut()[..items.len()];
    fill(
        room,
        items,
        #[inline(always)]
        move |item| MaybeUninit::new(map(item)),
    );
    // SAFETY: so many more elements have just been written.
    unsafe { out.set_len(out.len() + items.len()) };
}

/// The same for items that each become `N` bytes.
#[inline(always)]
pub fn append_bytes<T: Copy, const N: usize>(
    out: &mut Vec<u8>,
    items: &[T],
    map: impl Fn(T) -> [u8; N] + Copy,
) {
    out.reserve_exact(N * items.len());
    let (room, _) = out.spare_capacity_mut()[..N * items.len()].as_chunks_mut::<N>();
    fill(
        room,
        items,
        #[inline(always)]
        move |item| map(item).map(MaybeUninit::new),
    );
    // SAFETY: so many more bytes have just been written.
    unsafe { out.set_len(out.len() + N * items.len()) };
}

/// Sets each of `out` to what `map` makes of its item, with vectors.
#[inline(always)]
pub fn fill<T: Copy, U>(out: &mut [U], items: &[T], map: impl Fn(T) -> U + Copy) {
    vectorized_into(
        out,
        #[inline(always)]
        move |out| {
            let map = map;
            for (out, &item) in out.iter_mut().zip(items) {
                *out = map(item);
            }
        },
    );
}

/// Replaces each word by what `map` makes of it, with vectors.
#[inline(always)]
pub fn map(words: &mut [u64], map: impl Fn(u64) -> u64 + Copy) {
    vectorized(
        #[inline(always)]
        move || {
            for word in words {
                *word = map(*word);
            }
        },
    );
}

/// A slice that is not empty, and that gives its last item for any position beyond it. So it is read with
/// no branch, and a loop can look up a vector of positions at once.
#[derive(Clone, Copy)]
pub struct Lookup<'a, T>(&'a [T]);

impl<'a, T: Copy> Lookup<'a, T> {
    #[inline(always)]
    pub fn of(items: &'a [T]) -> Option<Self> {
        (!items.is_empty()).then_some(Lookup(items))
    }

    #[inline(always)]
    pub fn at(self, position: usize) -> T {
        // SAFETY: the slice has a last item.
        unsafe { *self.0.get_unchecked(position.min(self.0.len() - 1)) }
    }
}

/// The same for the little-endian word that begins at each byte, but for the last seven.
#[derive(Clone, Copy)]
pub struct WordLookup<'a>(&'a [u8]);

impl<'a> WordLookup<'a> {
    #[inline(always)]
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        (bytes.len() >= 8).then_some(WordLookup(bytes))
    }

    #[inline(always)]
    pub fn at(self, position: usize) -> u64 {
        // SAFETY: eight bytes begin at the position, or else at the eighth from the end.
        u64::from_le(unsafe {
            self.0.as_ptr().add(position.min(self.0.len() - 8)).cast::<u64>().read_unaligned()
        })
    }
}

/// The `items` at these `positions`.
#[inline(always)]
pub fn gather<T: Copy>(items: &[T], positions: &[u32]) -> Vec<T> {
    let mut out = Vec::new();
    if !positions.is_empty() {
        assert!((crate::column::greatest(positions) as usize) < items.len(), "no such item");
        let items = Lookup(items);
        append(&mut out, positions, move |position| items.at(position as usize));
    }
    out
}

/// Calls `visit` with the position of each item that passes `test`, in order. The test is made on 64
/// items at once, so those that fail cost next to nothing.
#[inline(always)]
pub fn for_each_where<T: Copy>(
    items: &[T],
    test: impl Fn(T) -> bool,
    mut visit: impl FnMut(usize),
) {
    let (chunks, rest) = items.as_chunks::<64>();
    for (number, chunk) in chunks.iter().enumerate() {
        let mut passing = flags_where(chunk, &test);
        while passing != 0 {
            visit(64 * number + passing.trailing_zeros() as usize);
            passing &= passing - 1;
        }
    }
    for (at, &item) in (64 * chunks.len()..).zip(rest) {
        if test(item) {
            visit(at);
        }
    }
}

/// A bit for each item, which is set if it passes `test`.
#[inline(always)]
pub fn flags_where<T: Copy>(items: &[T; 64], test: impl Fn(T) -> bool) -> u64 {
    let (mut flags, mut passing) = ([0u8; 64], 0);
    for at in 0..64 {
        flags[at] = u8::from(test(items[at])).wrapping_neg();
    }
    for (at, flags) in flags.as_chunks().0.iter().enumerate() {
        passing |= u64::from(top_bits(flags)) << (16 * at);
    }
    passing
}

/// The length of the common prefix.
#[inline(always)]
pub fn alike_bytes(ours: &[u8; 32], theirs: &[u8; 32]) -> u32 {
    let mut flags = [0u8; 32];
    for at in 0..32 {
        flags[at] = u8::from(ours[at] == theirs[at]).wrapping_neg();
    }
    let halves = flags.as_chunks().0;
    (u32::from(top_bits(&halves[0])) | u32::from(top_bits(&halves[1])) << 16).trailing_ones()
}

/// The top bit of each byte.
#[inline(always)]
fn top_bits(bytes: &[u8; 16]) -> u16 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the load is of these 16 bytes, and every x86-64 processor has SSE2.
    unsafe {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
        _mm_movemask_epi8(_mm_loadu_si128(bytes.as_ptr().cast())) as u16
    }
    #[cfg(not(target_arch = "x86_64"))]
    {
        /// Multiplying by it moves the low bit of each byte into the top byte.
        const GATHER: u64 = 0x0102_0408_1020_4080;
        let low_bits = u128::from_le_bytes(*bytes) >> 7 & (u128::MAX / 0xff);
        let gather = |half: u64| (half.wrapping_mul(GATHER) >> 56) as u16;
        gather(low_bits as u64) | gather((low_bits >> 64) as u64) << 8
    }
}

/// Begins to load `items[at]` into the cache, without waiting for it.
#[inline(always)]
pub fn prefetch<T>(items: &[T], at: usize) {
    let _address = items.as_ptr().wrapping_add(at);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch of any address has no effect but on the cache, and every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
}
