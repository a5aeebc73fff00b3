"""In a cluster of two hosts, one that is cut off serves dropped blocks without the mark `stale`.

semantics.md: hits "are marked `stale` while it hears no other host". policies.md says so of a drop.

Cause: `Directory::hears_nobody` asks whether the node lacks a backup that it needs (`Group::is_cut_off`),
and one of two hosts `may_be_alone`. Mind that a turn refuses stale blocks, also on a lone survivor.

In the control there are three hosts.
"""

# Seconds: 30
# Needs: nothing

import time

from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, output_of, require


def main():
    names = keys("secret", 8)
    with local_cluster(3 if IS_CONTROL else 2) as cluster:
        writer, reader = (cluster.connect(it).cache(NAMESPACE) for it in (0, 1))
        writer.put(names, blocks(names, 4096))
        require(count(reader.resolve(names)) == 8, "the put was not found")
        cluster.isolate(1)
        time.sleep(8)
        print(output_of(cluster, "namespaces", "drop", NAMESPACE))
        time.sleep(10)
        with reader.resolve(names) as found:
            print(f"10 s after the drop, host-1 serves {len(found)} blocks with stale={found.stale}")
            return int(len(found) > 0 and not found.stale)


if __name__ == "__main__":
    exit_with(main)
