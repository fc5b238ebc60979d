//! A worker's mapped code counts against its cap, so the linker keeps one copy of identical functions and
//! read-only data. So the worker must not tell two immutable statics apart by their addresses.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Only this target's default linker, LLD, has the option.
    if std::env::var("TARGET").is_ok_and(|target| target == "x86_64-unknown-linux-gnu") {
        println!("cargo::rustc-link-arg-bin=plimsoll-worker=-Wl,--icf=all,--ignore-data-address-equality");
    }
}
