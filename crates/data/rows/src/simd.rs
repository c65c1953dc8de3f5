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

/// How many of their first bytes are equal.
#[inline(always)]
pub fn common_prefix(one: &[u8; 32], other: &[u8; 32]) -> usize {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__m128i, _mm_cmpeq_epi8, _mm_movemask_epi8};
        // SAFETY: any bytes are valid vectors, and every x86-64 processor has SSE2.
        let [low, high] = unsafe {
            let one: [__m128i; 2] = std::mem::transmute(*one);
            let other: [__m128i; 2] = std::mem::transmute(*other);
            [0, 1].map(|at| _mm_movemask_epi8(_mm_cmpeq_epi8(one[at], other[at])) as u64)
        };
        (high << 16 | low).trailing_ones() as usize
    }
    #[cfg(not(target_arch = "x86_64"))]
    {
        let half = |bytes: &[u8; 32], at: usize| u128::from_le_bytes(bytes.as_chunks().0[at]);
        let [low, high] = [0, 1].map(|at| (half(one, at) ^ half(other, at)).trailing_zeros());
        std::hint::select_unpredictable(low == 128, low + high, low) as usize / 8
    }
}
