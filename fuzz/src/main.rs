//! Coverage-guided fuzzing of everything that decodes bytes from outside the process. `./run` starts it.
//!
//! A target fails by a panic on any thread, by hanging, or by an allocation that its input cannot justify.

#![no_main]

mod allocator;

use std::sync::LazyLock;

static TARGET: LazyLock<String> =
    LazyLock::new(|| std::env::var("FUZZ_TARGET").expect("FUZZ_TARGET names a target"));

libfuzzer_sys::fuzz_target!(|input: &[u8]| tensorkeel_fuzz_targets::run(&TARGET, input));
