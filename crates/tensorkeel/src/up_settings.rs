//! The settings that `tensorkeel up` leaves beside each node's socket, so that other commands need no flags there.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tensorkeel_cluster::{ClusterOptions, LocalCluster};

/// Writes down how each node was started.
pub(crate) fn leave(cluster: &LocalCluster, options: &ClusterOptions) -> anyhow::Result<()> {
    for host in 0..cluster.hosts() {
        let settings = serde_json::json!({
            "listen": "127.0.0.1:0",
            "data_dir": cluster.data_dir(host)?,
            "memory": options.memory_bytes,
            "cache_disk": options.disk_bytes,
            "initial_hosts": options.hosts,
            "etcd_endpoints": cluster.metadata().endpoints(),
            "certs": cluster.metadata().certificates_dir().map(|dir| dir.join("nodes").join(cluster.name(host))),
        });
        // Strings, numbers and lists are the same in TOML.
        let given = settings.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
        let lines: String = given.map(|(name, value)| format!("{name} = {value}\n")).collect();
        std::fs::write(beside(&cluster.socket(host)?), lines)?;
    }
    Ok(())
}

/// The file for the node at `socket`, if `tensorkeel up` started it. Anybody can make a socket's default
/// directory first, unless it is root's, so only root believes another user's file.
pub(crate) fn find(socket: &Path) -> Option<PathBuf> {
    let file = beside(&socket.canonicalize().ok()?);
    let (owner, user) = (file.symlink_metadata().ok()?.uid(), rustix::process::geteuid());
    (user.is_root() || owner == user.as_raw()).then_some(file)
}

fn beside(socket: &Path) -> PathBuf {
    socket.with_extension("sock.toml")
}
