"""While its shard cannot answer, a handle whose copy has gone misses blocks that a healthy home holds.

docs/semantics.md: bytes are missed when every node that had them has died, is silent or has evicted them.

Sessions move from host 0 to host 1, and host 0 evicts what they left. etcd is paused, and then host 3, whose
shards stall. The handles from before the move resolve on host 0. Those of the other shards are the control.
"""

# Seconds: 40

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, push_out

NAMES = [f"s{i}" for i in range(24)]


def main():
    with tk.LocalCluster(4, "16MiB", metadata_members=1, binary=BINARY) as cluster:
        for policy in ("sessions", "shards", "memory"):
            cluster.connect(0).switch_policy(policy, False)
        former, home = (cluster.connect(host).cache(NAMESPACE) for host in range(2))
        handles = {name: former.open(name) for name in NAMES}
        for name, handle in handles.items():
            append(handle, name, range(4), 8192)
            home.move(name, "host-1")
        push_out(cluster, 0, 16)
        cluster.metadata.pause()
        cluster.pause(3)
        stalled = {name for name in NAMES if home.read(name, timeout=2).stale}
        missed = {name for name, handle in handles.items() if len(handle.resolve()) < 4}
        if not stalled or missed - stalled or any(len(home.read(name, timeout=2)) < 4 for name in stalled):
            raise NoScene("no shard stalled, or the control missed too")
        print(f"{len(missed)} of {len(stalled)} handles of stalled shards missed what their home has")
        return int(bool(missed))


if __name__ == "__main__":
    exit_with(main)
