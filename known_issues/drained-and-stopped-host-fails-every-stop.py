"""An orderly stop of the whole cluster fails, with exit 1 and "the last copy", because a host was once
drained and stopped.

No fault is needed: `drain host-3`, SIGTERM (exit 0), as for maintenance. Once the others have restarted,
every stop of the cluster takes 8 s, and the holders exit with 1 and log that host-3 has "announced no stop".
It did announce one.

Cause: `Catalog::set_stopping` writes no mark for a member that is draining, so word of its stop lives only in
the other processes' memory, and `Shutdown::unannounced` now demands the mark. `set_draining` also clears the
mark of a stopped node.

In the control host-3 is stopped without a drain.
"""

# Seconds: 30
# Needs: nothing

import time

from operated_cluster import Cluster
from scene import IS_CONTROL, NoScene, block, exit_with


def main():
    with Cluster(4) as c:
        c[0].connect().publish("m", "1", {"w": block("w", 0)})
        if not IS_CONTROL:
            c[0].run("drain", "host-3")
        if c[3].stop():
            raise NoScene("host-3 did not stop well")
        first = c.stop()
        c.start(nodes=c.nodes[:3])
        time.sleep(2)
        began = time.monotonic()
        second = c.stop()
        print(f"first stop of the cluster: {first}; second: {second}, in {time.monotonic() - began:.1f} s")
        for node in c.nodes:
            if node.process.returncode:
                print(" ", *node.log.read_text().splitlines()[-2:], sep="\n  ")
        return int(any(first + second))


if __name__ == "__main__":
    exit_with(main)
