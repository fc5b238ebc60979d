//! Run-time choice of vector instructions.

/// Runs `kernel` compiled for the best instruction set of this processor. Use [`vectorize!`].
#[doc(hidden)]
#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx2+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt",
))]
pub fn dispatch_simd<R>(kernel: impl FnOnce() -> R) -> R {
    kernel()
}

/// Compiles a block once for each supported instruction set, and runs the best version.
/// Only code that is inlined into the block benefits.
#[macro_export]
macro_rules! vectorize {
    ($($body:tt)*) => {
        $crate::dispatch_simd(#[inline(always)] || { $($body)* })
    };
}
