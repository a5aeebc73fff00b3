"""Once transient hosts have vanished, a starved host is never marked as degraded, and keeps its shards.

Three hosts keep the directory, and twelve transient ones are killed, as spot machines are. One of the three
is then starved (stopped for 80 ms of every 85) while turns go on. It is not marked within 45 s, and every
call about its shards stays slow. That lasts until the vanished hosts expire, an hour by default.

Likely cause: up to `max_owners` members, `Directory::seems_dead` (crates/node/src/directory/health.rs) never
holds for a host that had no shard, unless `is_silence_wanted`, which takes put blocks on drives. So
`Topology::controls_for` (crates/protocol/src/health.rs) compares the suspect with dead hosts, and
`Examination::add` counts each of those as taking a whole round: the limit becomes 2 s, which no probe can
exceed. By reading, `examiners_of` can likewise choose two dead hosts for one that is marked already, and then
nobody lifts the mark.

`--control` leaves the transient hosts running.
"""

# Seconds: 55
# Needs: nothing

import contextlib
import signal
import threading
import time

import tensorkeel as tk
from manual_cluster import Cluster
from scene import IS_CONTROL, exit_with, within

HOSTS, SPOTS = ["h0", "h1", "h2"], [f"spot-{index}" for index in range(12)]


def main():
    with Cluster("--initial-hosts=3", "--memory=16MiB") as cluster:
        for host in HOSTS:
            cluster.start(host)
        cluster.ready(*HOSTS)
        for host in SPOTS:
            cluster.start(host, "--transient")
        cluster.ready(*SPOTS)
        if not IS_CONTROL:
            cluster.end(signal.SIGKILL, *SPOTS)
        time.sleep(5)
        is_over = threading.Event()

        def starve():
            while not is_over.is_set():
                cluster.signal(signal.SIGSTOP, "h2")
                time.sleep(0.08)
                cluster.signal(signal.SIGCONT, "h2")
                time.sleep(0.005)

        def turns(host):
            while not is_over.wait(0.01):
                with contextlib.suppress(tk.Error):
                    cluster.cache(host).open(f"{host}-{time.monotonic_ns() % 101}", timeout=2)

        threads = [threading.Thread(target=starve)] + [
            threading.Thread(target=turns, args=[it]) for it in HOSTS[:2]
        ]
        for thread in threads:
            thread.start()
        began = time.monotonic()
        try:
            is_marked = within(lambda: time.sleep(0.5) or cluster.members("h0")["h2"]["degraded"], 45)
        finally:
            is_over.set()
            for thread in threads:
                thread.join()
        print(
            f"the starved host was {'marked' if is_marked else 'still not marked'} "
            f"after {time.monotonic() - began:.0f} s"
        )
        return int(not is_marked)


if __name__ == "__main__":
    exit_with(main)
