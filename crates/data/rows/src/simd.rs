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
