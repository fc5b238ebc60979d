//! Run-time choice of vector instructions.

/// Compiles a block once for each supported instruction set, and runs the best version.
/// Only code that is inlined into the block benefits.
#[macro_export]
macro_rules! vectorize {
    ($($body:tt)*) => {{
        // The function is local, so that profiles name it after its caller.
        #[$crate::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx2+bmi1+bmi2+lzcnt+popcnt",
            "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt",
        ))]
        fn run_simd<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        run_simd(#[inline(always)] || { $($body)* })
    }};
}

/// Hints that the cache line at `address` will soon be read. The address need not be valid.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and SSE is part of the x86-64 baseline.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Testing a word against these takes fewer vector instructions than shifting it.
pub(crate) static SINGLE_BITS: [u64; 64] = {
    let (mut bits, mut index) = ([0; _], 0);
    while index < bits.len() {
        bits[index] = 1 << index;
        index += 1;
    }
    bits
};

/// Like [`prefetch`], but also takes the cache line from other cores.
#[inline(always)]
pub fn prefetch_for_write<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and x86-64 processors without this one ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
