//! Checks of RDMA, if the settings ask for it. A node runs without it, so the worst verdict is a warning.

use std::fs::read_to_string;
use std::time::Duration;

use bytesize::ByteSize;
use rustix::process::{Resource, getrlimit};
use tensorkeel_core::engine::RdmaStatus;
use tensorkeel_node::Config;
use tensorkeel_verbs::{Device, Port};

use super::Finding;

const ROUND_TRIP_TIMEOUT: Duration = Duration::from_secs(5);
/// For the streams' small buffers, and the cards' queues.
const OTHER_LOCKED_BYTES: u64 = 256 << 20;
const CAP_IPC_LOCK: u32 = 14;

pub(super) fn examine(config: &Config) -> Vec<Finding> {
    let Some(names) = &config.rdma else { return Vec::new() };
    if config.encrypts_payloads() {
        let fix = "encrypted payloads stay on TCP: drop --rdma, or give --encrypt-payloads=false";
        return vec![Finding::new("rdma", "not used").warn_if(true, fix)];
    }
    let devices = match Device::open_all(names) {
        Ok(devices) => devices,
        Err(error) => {
            let fix = "payloads go over TCP: install ibverbs-providers, and let this user open /dev/infiniband/uverbs*";
            return vec![Finding::new("rdma", error).warn_if(true, fix)];
        }
    };
    let mut findings = vec![locked_memory(config.memory_bytes, devices.len(), lock_limit())];
    for device in &devices {
        let no_port = "bring its link up. InfiniBand needs a subnet manager, and RoCE an IP address";
        match device.ports() {
            Ok(ports) if !ports.is_empty() => findings.extend(ports.iter().map(round_trip)),
            Ok(_) => findings.push(
                Finding::new("rdma", format!("{} has no active port", device.name())).warn_if(true, no_port),
            ),
            Err(error) => findings
                .push(Finding::new("rdma", format!("{}: {error}", device.name())).warn_if(true, no_port)),
        }
    }
    findings
}

/// What the running node has met with.
pub(super) fn of_node(status: &RdmaStatus) -> Finding {
    let (sent, received) = (ByteSize(status.sent_bytes), ByteSize(status.received_bytes));
    let finding = Finding::new("rdma", format!("the node has sent {sent} and received {received} by it"));
    match (&status.problem, &status.tcp_peers[..]) {
        (Some(problem), _) => finding.warn_if(true, problem),
        (None, []) => finding,
        (None, all @ [(peer, reason), ..]) => finding
            .warn_if(true, format!("it uses TCP with {} of its peers, such as {peer}: {reason}", all.len())),
    }
}

fn round_trip(port: &Port) -> Finding {
    match port.round_trip(ROUND_TRIP_TIMEOUT) {
        Ok(time) => Finding::new("rdma", format!("{port} made a round trip to itself in {time:.1?}")),
        Err(error) => Finding::new("rdma", format!("{port}: {error}"))
            .warn_if(true, "mend the port, or give --rdma only the devices that work"),
    }
}

/// The kernel counts the arena once for each device.
fn locked_memory(arena_bytes: u64, devices: usize, limit: Option<u64>) -> Finding {
    let needed = arena_bytes * devices as u64 + OTHER_LOCKED_BYTES;
    let allowed = limit.map_or("no limit".into(), |bytes| format!("a limit of {}", ByteSize(bytes)));
    Finding::new("locked", format!("RDMA locks about {} of memory, and there is {allowed}", ByteSize(needed)))
        .warn_if(
            limit.is_some_and(|limit| limit < needed),
            "set LimitMEMLOCK=infinity for systemd, or give the container the capability IPC_LOCK",
        )
}

fn lock_limit() -> Option<u64> {
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    let capabilities =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("CapEff:")?.trim(), 16).ok());
    getrlimit(Resource::Memlock).current.filter(|_| capabilities.unwrap_or(0) & 1 << CAP_IPC_LOCK == 0)
}

#[cfg(test)]
mod tests {
    use super::super::Verdict::{Ok, Warning};
    use super::*;

    #[test]
    fn the_limit_on_locked_memory_must_fit_the_arena_once_for_each_device() {
        let verdict = |devices, limit| locked_memory(10 << 30, devices, limit).verdict;

        assert_eq!([1, 2].map(|devices| verdict(devices, Some(15 << 30))), [Ok, Warning]);
        assert_eq!(verdict(8, None), Ok);
    }
}
