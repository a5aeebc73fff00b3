//! Follows files that an operator may replace while the node runs: certificates, and the HTTP port's token.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use tracing::{info, warn};

/// Files are read rather than watched, because Kubernetes replaces a secret by moving a link above them.
const PERIOD: Duration = Duration::from_millis(500);

/// Has `apply` called, on a thread of its own, whenever `load` finds something else at `path` than is `in_use`.
///
/// What cannot be loaded or applied changes nothing, so files may be copied in any order.
pub(crate) fn follow<T: PartialEq + Send + 'static, E: Display, F: Display>(
    path: &Path,
    mut in_use: T,
    load: impl Fn(&Path) -> Result<T, E> + Send + 'static,
    apply: impl Fn(&T) -> Result<(), F> + Send + 'static,
) -> io::Result<()> {
    let path = PathBuf::from(path);
    let mut reload = move |path: &Path| {
        let found = load(path).map_err(|error| error.to_string())?;
        if found != in_use {
            apply(&found).map_err(|error| error.to_string())?;
            info!(path = %path.display(), "reloaded");
            in_use = found;
        }
        Ok::<_, String>(())
    };
    let follow = move || {
        let mut reported = None;
        loop {
            thread::sleep(PERIOD);
            let failure = reload(&path).err();
            if let Some(error) = failure.as_ref().filter(|_| failure != reported) {
                warn!(path = %path.display(), error, "cannot reload, and goes on as before");
            }
            reported = failure;
        }
    };
    thread::Builder::new().name("reload".into()).spawn(follow).map(drop)
}
