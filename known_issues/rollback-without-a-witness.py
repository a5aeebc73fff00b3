"""An etcd that has gone backwards is accepted if every node that saw the lost writes ended without a note.

docs/coverage.md: "Nodes refuse a store that has gone backwards". No node's disk is rolled back here, but none
takes the note that precedes an acknowledgement. The journal says why no fix can reach this.

etcd's disk is copied, and the nodes' notes are made to fail. A drain is acknowledged, everything is killed at
once, and etcd comes back from the copy. A node should refuse it. In the control the disks work.
"""

# Seconds: 60

import itertools
import time

from by_hand import Cluster
from scene import NoScene, exit_with

NAMES = "abc"


def is_accepted(failing):
    with Cluster(len(NAMES)) as cluster:
        cluster.start_etcd("latest")
        client, *_ = (cluster.start_node(name) for name in NAMES)
        client.switch_policy("shards", False)
        time.sleep(12)
        cluster.copy_etcd("latest", "old")
        for name, file in itertools.product(failing, ["watermark.note", "watermark.new"]):
            (cluster.dir / name / file).unlink(missing_ok=True)
            (cluster.dir / name / file).mkdir()
        client.drain("c")
        cluster.kill(*NAMES, "etcd")
        cluster.start_etcd("old")
        return all(cluster.start_node(name) for name in NAMES)


def main():
    if is_accepted(""):
        raise NoScene("the control accepted it too")
    if is_accepted(NAMES):
        print("every node accepted an etcd that had lost an acknowledged drain")
        return 1
    print("etcd was refused")
    return 0


if __name__ == "__main__":
    exit_with(main)
