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
