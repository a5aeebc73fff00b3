//! Builds the library that `src/clock.rs` preloads into processes whose clocks are to be wrong.

use std::path::Path;

const SOURCE: &str = "src/clock.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = Path::new(&std::env::var_os("OUT_DIR").expect("cargo sets it")).join("clock.so");
    let mut compiler = cc::Build::new().debug(false).get_compiler().to_command();
    let status = compiler.args(["-shared", SOURCE, "-ldl", "-o"]).arg(library).status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCE}");
}
