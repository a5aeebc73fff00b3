"""Full drives evict a prompt that has just been read before idle sessions, if the reader's node then crashes.

docs/disks.md: a full drive evicts "the least recently used session".

A prompt is written, and then idle sessions. It is read from a transient host's memory, and that host is
killed. New sessions fill the drives. Cause: reads from memory are reported in a round every 30 s. In the
control the host is killed 90 s later.
"""

# Seconds: 30
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, MIB, exit_with, require, until

IDLE = [f"idle-{number}" for number in range(40)]


def main():
    nodes = hosts(5, "--memory=32MiB", "--cache-disk=32MiB")
    nodes["n4"].append("--transient")
    with Cluster(nodes, initial=4) as cluster:
        reader, writer = cluster.cache("n4"), cluster.cache("n0")

        def write(cache, name):
            store(cache, name, 1, MIB)
            until(f"{name} is written", lambda: cluster.on_disk(name) == (1, 1))

        write(reader, "prompt")
        time.sleep(3)
        for name in IDLE:
            write(writer, name)
        time.sleep(8)
        require(readable(reader, "prompt") == 1, "the prompt was not read")
        time.sleep(90 * IS_CONTROL)
        cluster.kill("n4")
        for number in range(200):
            write(writer, f"new-{number}")
            if cluster.on_disk(IDLE[10])[0] == 0:
                break
        prompt, idle = cluster.on_disk("prompt")[0], sum(cluster.on_disk(name)[0] for name in IDLE)
    require(0 < idle < len(IDLE), "the drives have not evicted some of the idle sessions")
    print(
        f"the prompt is {'kept' if prompt else 'evicted'}, and {idle} of {len(IDLE)} idle sessions are kept"
    )
    return int(not prompt)


if __name__ == "__main__":
    exit_with(main)
