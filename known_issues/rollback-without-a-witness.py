"""An etcd that has gone backwards is accepted if every node that saw the lost writes ended without a note.

docs/coverage.md: "Nodes refuse a store that has gone backwards". No node's disk is rolled back here. But
except for changes of models, a node notes on its disk only every 5 s how far etcd has come.

etcd's disk is copied just after the nodes have made their notes. A drain is acknowledged, everything is
killed at once, and etcd comes back from the copy. A node should refuse it. In the control the kill comes 7 s
later.
"""

# Seconds: 60

import time

from by_hand import Cluster
from scene import NoScene, exit_with

NAMES = "abc"


def is_accepted(pause):
    with Cluster(len(NAMES)) as cluster:
        cluster.start_etcd("latest")
        client, *_ = (cluster.start_node(name) for name in NAMES)
        time.sleep(12)
        client.switch_policy("shards", False)  # After a quiet time, a write is noted at once.
        time.sleep(0.5)
        cluster.copy_etcd("latest", "old")
        client.drain("c")
        time.sleep(pause)
        cluster.kill(*NAMES, "etcd")
        cluster.start_etcd("old")
        return all(cluster.start_node(name) for name in NAMES)


def main():
    if is_accepted(7):
        raise NoScene("the control accepted it too")
    if is_accepted(0):
        print("every node accepted an etcd that had lost an acknowledged drain")
        return 1
    print("etcd was refused")
    return 0


if __name__ == "__main__":
    exit_with(main)
