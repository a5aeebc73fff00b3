//! Finding the two programs that a cluster is made of.

use std::env;
use std::path::{Path, PathBuf};

use crate::{ClusterError, Result};

/// `$TENSORKEEL_ETCD`, or the one on PATH, or the checkout's.
pub(crate) fn etcd() -> Result<PathBuf> {
    let candidates = on_path("etcd").chain(in_checkout(".tools/etcd"));
    find(
        "etcd",
        "TENSORKEEL_ETCD",
        candidates,
        "install it (`apt install etcd-server`, or see https://etcd.io/docs/latest/install)",
    )
}

/// `$TENSORKEEL_BINARY`, or this very program, or the checkout's, or the one on PATH.
pub(crate) fn tensorkeel() -> Result<PathBuf> {
    let itself = env::current_exe().ok().filter(|path| path.ends_with("tensorkeel"));
    let built = ["target/release/tensorkeel", "target/ci/tensorkeel", "target/quick/tensorkeel"]
        .into_iter()
        .flat_map(in_checkout);
    let candidates = itself.into_iter().chain(built).chain(on_path("tensorkeel"));
    find("tensorkeel", "TENSORKEEL_BINARY", candidates, "install the wheel or run `make build`")
}

fn find(
    program: &str,
    variable: &str,
    mut candidates: impl Iterator<Item = PathBuf>,
    how: &str,
) -> Result<PathBuf> {
    let found = match env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from) {
        Some(path) if path.is_file() => Ok(path),
        Some(path) => Err(format!("{variable} is {}, which is not a file", path.display())),
        None => candidates
            .find(|path| path.is_file())
            .ok_or_else(|| format!("cannot find {program}: {how} and put it on PATH, or set {variable}")),
    };
    found.map_err(ClusterError::NotInstalled)
}

fn on_path(program: &str) -> impl Iterator<Item = PathBuf> {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).map(|dir| dir.join(program)).collect::<Vec<_>>().into_iter()
}

/// In the checkout that this program lies in, in case that has moved, or the one that it was built in.
fn in_checkout(file: &str) -> impl Iterator<Item = PathBuf> {
    let program = env::current_exe().unwrap_or_default();
    let roots = program.ancestors().chain(Path::new(env!("CARGO_MANIFEST_DIR")).ancestors());
    let checkouts = roots.filter(|dir| dir.join("crates/cluster").is_dir());
    checkouts.map(|root| root.join(file)).collect::<Vec<_>>().into_iter()
}
