"""After a restart of the whole cluster, shards stay down for as long as one node's old process has not ended.

All five nodes get SIGTERM. Four exit with 0 and are started again at once, as by `systemctl restart` on each
host. h0's `data_dir` hangs, so h0 stays. A fifth of ALL sessions then give `Unavailable` without bound,
although their shards' owner and a backup are back with the saved state, beside two more healthy hosts.
Killing h0 ends it. With `--slow` there is no fault at all: h0 only uses the 20 s that it has for writing to
its drives, and the shards are down for that long.

Likely cause: after `Checkpoints::save` the process still answers heartbeats, but stages nothing
(`Replicas::stopped`). Its record says `stopping` and not `draining`, so `candidates`
(crates/protocol/src/directory/group.rs) offers it as a backup. `Handover::needs_members` chooses anew only if
a member does not answer, so the staging waits for ever.

`--control` has the same hung disk, but pauses h0 before the signals, so that it is silent.
"""

# Seconds: 35
# Needs: root ip nsenter mkfs.ext4 fsfreeze

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from networked_cluster import Cluster, exit_with
from scene import IS_CONTROL, MIB, NoScene

SLOW = "--slow" in sys.argv


def main():
    hosts, names = [f"h{index}" for index in range(5)], [f"s{index}" for index in range(60)]
    with Cluster("--initial-hosts=5", "--cache-disk=200MiB") as cluster:
        for host in hosts:
            cluster.drive(host)
            cluster.start(host, *["--cache-disk-rate=500kB"] * (SLOW and host == "h0"))
        cluster.ready(*hosts)
        time.sleep(3)
        for name in names:
            cluster.store("h1", name, 2, 4096)
        time.sleep(3)
        if SLOW:
            cluster.store("h0", "large", 28, MIB)
        else:
            cluster.freeze("h0")
        if IS_CONTROL:
            cluster.nodes["h0"].send_signal(signal.SIGSTOP)
        for host in hosts:
            cluster.nodes[host].terminate()
        if any([cluster.nodes[host].wait(40) for host in hosts[1:]]):
            raise NoScene("the stop was not clean")
        for host in hosts[1:]:
            cluster.start(host)
        time.sleep(wait := 9 if SLOW else 20)

        def ask(name):
            try:
                cluster.cache("h2").home(name, timeout=3)
            except tk.Unavailable as error:
                return str(error)

        cluster.client("h2").status()
        errors = list(filter(None, ThreadPoolExecutor(len(names)).map(ask, names)))
        print(
            f"{wait} s after the start, {len(errors)} of {len(names)} sessions are unavailable: "
            f"{errors[:1]}. h0's exit code: {cluster.nodes['h0'].poll()}"
        )
        return int(bool(errors))


if __name__ == "__main__":
    exit_with(main)
