"""SIGTERM loses a session of a tenant that holds under two thirds of its quota, beside four empty hosts.

The tenant has 64 MiB, and holds one session of 40 MiB. There are no drives and no standbys. Its home gets
SIGTERM, cannot hand the session over, gives up after some ten seconds, and exits. For the same reason a turn
of such a session on another host gets `Full`, and afterwards so does one on its former home.

Likely cause: `keep_shares` in crates/node/src/steering/tenants/quotas.rs counts the source's copy and the
target's together, and `share` in crates/protocol/src/shares.rs divides the quota between them. The source
lets go only once the target has all, and the target's share never gets that large.

--control gives the tenant 256 MiB.
"""

# Seconds: 20
# Needs: nothing

import os
import signal
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, output_of, require, until


def has_exited(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rsplit(")", 1)[1].split()[0] == "Z"
    except OSError:
        return True


def main():
    with tk.LocalCluster(5, "128MiB", metadata_members=1, node_args=["--spare-copies", "never"]) as cluster:
        other, home = (cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in (0, 1))
        home.open("agent").append(keys("agent", 40), blocks(keys("agent", 40)))
        output_of(cluster, "tenants", "quota", "acme", "--memory", "256MiB" if IS_CONTROL else "64MiB")
        time.sleep(3)
        require(count(home.read("agent")) == 40, "the session was not whole under its quota")

        os.kill(pid := cluster.pid(1), signal.SIGTERM)
        until("host-1 has exited", lambda: has_exited(pid), 60)
        output_of(cluster, "tenants", "quota", "acme")  # So that the read has room.
        time.sleep(3)
        try:
            found = count(other.read("agent"))
        except tk.Miss:
            found = 0
        print(f"after SIGTERM of its home, {found} of the session's 40 blocks are found")
        return found < 40


if __name__ == "__main__":
    exit_with(main)
