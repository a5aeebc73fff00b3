"""One holder behind a slow link sets the pace of its groups' writes, so healthy hosts lose their sessions.

docs/disks.md: "Each chunk is written once, in the background, soon after its append", and "A slow drive is
bypassed". The journal admits, untried, that groups ignore the degraded mark.

One of five hosts has `--link-rate=1MB`, and no engine. All drives are quick and ample, and any three other
holders suffice. The healthy hosts leave chunks off the drives, and those are missed once memory evicts
them.
Cause: `Health::straggler` goes by `Report::write_time`, which the holder measures around its drive alone,
and no group heeds the degraded mark. `Writer::attempt` joins all holders, for up to 10 s a batch.
In the control that host's drive has the same limit instead, by `--cache-disk-rate`, and nothing is lost.
"""

# Seconds: 60
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, require

HEALTHY = ["n0", "n1", "n2", "n3"]


def main():
    nodes = hosts(5, "--memory=16MiB", "--cache-disk=256MiB")
    nodes["n4"].append("--cache-disk-rate=1MB" if IS_CONTROL else "--link-rate=1MB")
    with Cluster(nodes) as cluster:

        def engine(node):
            cache, stored = cluster.cache(node), []
            for name in (f"{node}-{number}" for number in range(200)):
                try:
                    store(cache, name, 4, 128 * KIB)
                    stored.append(name)
                except (tk.Retryable, tk.Unconfirmed):
                    pass
                time.sleep(0.12)
            return stored

        with ThreadPoolExecutor(len(HEALTHY)) as pool:
            names = [name for stored in pool.map(engine, HEALTHY) for name in stored]
        cluster.written()
        require(max(cluster.fill()) < 80, "the drives are too full")
        left_out = [cluster.disk(node)["unwritten_bytes"] >> 20 for node in HEALTHY]
        cache = cluster.cache("n0")
        lost = sum(readable(cache, name) < 4 for name in names)
    print(f"{lost} of {len(names)} sessions are missed; the healthy hosts left {left_out} MiB unwritten")
    return int(lost > 0 and any(left_out))


if __name__ == "__main__":
    exit_with(main)
