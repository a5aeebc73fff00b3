"""Hosts that are only silent expire, and sessions are freed although their drives are intact.

docs/semantics.md of 0.1.0: a session is freed only once every holder has "said that it has none, or [is]
proved dead by a restart or by `tensorkeel forget`. One that does not answer counts as having some."

The sessions' home and all their holders are paused, one after the other, so that no shard is down. They
expire, and are resumed. Cause: only the fragments that are left show that expired hosts may have more.
The control has the default `expire_after`, which the pause does not reach.
"""

# Seconds: 65
# Needs: nothing

import signal
import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, until, within

NAMES = [f"agent-{number}" for number in range(10)]


def main():
    flags = [
        "--memory=32MiB",
        "--cache-disk=64MiB",
        "--repair-after=24s",
        "--cache-stripe=3+1",
        "--forget-lost-after=5s",
    ]
    with Cluster(hosts(9, *flags, f"--expire-after={'1h' if IS_CONTROL else '10s'}")) as cluster:
        for name in NAMES:
            store(cluster.cache("n0"), name, 4, 64 * KIB)
        until("all is written", lambda: all(cluster.on_disk(name) == (4, 4) for name in NAMES))
        away = sorted(cluster.holders(NAMES[0]) | {"n0"})
        cache = cluster.cache(min(set(cluster.flags) - set(away)))
        for host in away:
            cluster.process[host].send_signal(signal.SIGSTOP)
            time.sleep(3)
        within(lambda: time.sleep(1) or not cache.sessions(), 90)
        for host in away:
            cluster.process[host].send_signal(signal.SIGCONT)
        time.sleep(3)
        cluster.ready()
        within(lambda: all(readable(cache, name) == 4 for name in NAMES), 8)
        listed, whole = len(cache.sessions()), sum(readable(cache, name) == 4 for name in NAMES)
    print(f"after the hosts are back, {listed} of {len(NAMES)} sessions are listed, and {whole} can be read")
    return int(whole < len(NAMES))


if __name__ == "__main__":
    exit_with(main)
