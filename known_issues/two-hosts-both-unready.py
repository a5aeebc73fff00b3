"""On two hosts, neither is ready if etcd fails just after one has restarted, although both serve.

docs/monitoring.md: `/readyz` is "200 if turns should be sent here". So a router that follows it sends no turn
anywhere, where docs/promises.md has local copies serve without etcd.

One host restarts while the other, which has gone on alone, stalls briefly. Then etcd is paused.
Cause: each waits for the newcomer to become a backup, which takes etcd. In the control etcd is paused later.
"""

# Seconds: 25
# Needs: nothing

import signal
import time

import tensorkeel as tk
from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, until, within


def answers(cluster, name):
    try:
        return bool(cluster.status(name))
    except tk.Error:
        return False


def main():
    with Cluster(hosts(2, "--memory=16MiB")) as cluster:
        store(cluster.cache("n0"), "agent", 2, KIB)
        cluster.kill("n1")
        time.sleep(4)
        cluster.ready()
        cluster.process["n0"].send_signal(signal.SIGSTOP)
        cluster.start("n1")
        until("n1 has joined", lambda: answers(cluster, "n1"))
        if IS_CONTROL:
            cluster.process["n0"].send_signal(signal.SIGCONT)
            time.sleep(3)
            cluster.ready()
        cluster.process["etcd"].send_signal(signal.SIGSTOP)
        cluster.process["n0"].send_signal(signal.SIGCONT)
        time.sleep(5)
        is_one_ready = within(lambda: not all(map(cluster.unready, cluster.flags)), 10)
        reasons, blocks = list(map(cluster.unready, cluster.flags)), readable(cluster.cache("n0"), "agent")
    print(f"n0 serves {blocks} of 2 blocks, and /readyz objects: {reasons}")
    return int(not is_one_ready)


if __name__ == "__main__":
    exit_with(main)
