//! Campaigns of simulated clusters, and the replay of one seed.

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
fn main() -> anyhow::Result<std::process::ExitCode> {
    tensorkeel_simcluster::campaign::main()
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
fn main() {
    panic!("the simulator needs Linux on x86-64");
}
