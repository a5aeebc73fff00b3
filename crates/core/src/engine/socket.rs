//! Where an engine finds its node when nobody says.

use std::env;
use std::path::PathBuf;

use rustix::process::geteuid;

/// The variable that names the node's socket, for the node and its engines alike.
pub const SOCKET_VARIABLE: &str = "TENSORKEEL_SOCKET";

/// `$TENSORKEEL_SOCKET`, or else `node.sock` in this user's runtime directory.
pub fn default_socket() -> PathBuf {
    let variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    variable(SOCKET_VARIABLE).unwrap_or_else(|| {
        let directory = match variable("XDG_RUNTIME_DIR") {
            _ if geteuid().is_root() => PathBuf::from("/run/tensorkeel"),
            Some(runtime) => runtime.join("tensorkeel"),
            None => env::temp_dir().join(own_directory_name()),
        };
        directory.join("node.sock")
    })
}

/// What this user's directory is called in the temporary one, where anybody could have made it first.
pub fn own_directory_name() -> String {
    format!("tensorkeel-{}", geteuid().as_raw())
}
