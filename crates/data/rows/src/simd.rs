//! Chooses vector instructions at run time, so that one binary starts on every processor.

/// Runs `work`, compiled for the widest vectors that this processor has.
///
/// Only code that is inlined into this call gains. So mark the closure, and what it calls,
/// `#[inline(always)]`, and prefer `for` loops over slices to `collect` and `extend`.
#[inline(always)]
pub fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! return_with {
            ($($feature:tt),+) => {{
                $(#[target_feature(enable = $feature)])+
                fn run<T>(work: impl FnOnce() -> T) -> T {
                    work()
                }
                if $(is_x86_feature_detected!($feature))&&+ {
                    // SAFETY: the processor has every feature that `run` is compiled for.
                    return unsafe { run(work) };
                }
            }};
        }
        // The processors that AVX-512 slows down all lack VBMI2.
        return_with!("avx512vbmi2", "avx512dq", "avx512vl", "bmi1", "bmi2", "lzcnt", "popcnt");
        return_with!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
    }
    work()
}

/// Calls `visit` with the position of each item that passes `test`, in order. The test is made on 64
/// items at once, so those that fail cost next to nothing.
#[inline(always)]
pub fn for_each_where<T: Copy>(
    items: &[T],
    test: impl Fn(T) -> bool,
    mut visit: impl FnMut(usize),
) {
    /// Multiplying by it moves the low bit of each byte into the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let (chunks, rest) = items.as_chunks::<64>();
    for (number, chunk) in chunks.iter().enumerate() {
        let (mut flags, mut passing) = ([0u8; 64], 0);
        for at in 0..64 {
            flags[at] = test(chunk[at]).into();
        }
        for (at, &eight) in flags.as_chunks().0.iter().enumerate() {
            passing |= u64::from_le_bytes(eight).wrapping_mul(GATHER) >> 56 << (8 * at);
        }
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
