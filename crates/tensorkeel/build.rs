//! Lays the program out so that its code can be mapped with huge pages: see `src/code.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={}", 2 << 20);
}
