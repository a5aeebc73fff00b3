"""A slow `rollout --keep-last 1` withdraws a newer version that was rolled out meanwhile, if that node was
down when it began and has restarted again since. Both rollouts exit with 0, and the node keeps the older one.

docs/weights.md: a newer version is withdrawn only if it was there when the rollout began.

Cause: `Declared::keys_older_than` takes all that an earlier life declared for older than any age.
In the control the node does not restart again.
"""

# Seconds: 30
# Needs: nothing

import subprocess
import time

from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with, until


def declared(node):
    file = node.dir / "declared.json"
    return [it for it in ("older", "newer") if file.exists() and it in file.read_text()]


def main():
    with Cluster(4) as c:
        for version in ("older", "newer"):
            c[0].connect().publish("m", version, {"w": block("w", version)})
        c[2].stop()
        c[3].stop()
        words = ["rollout", "m", "older", "--to=host-2,host-3", "--keep-last=1"]
        slow = subprocess.Popen([c.binary, *words, "--socket", c[0].socket], stdout=subprocess.DEVNULL)
        try:
            time.sleep(3)
            c.start(nodes=[c[2]])
            until("host-2 has the older version", lambda: declared(c[2]), 20)
            c[0].run("rollout", "m", "newer", "--to=host-2")
            if not IS_CONTROL:
                c[2].stop()
                c.start(nodes=[c[2]])
            c.start(nodes=[c[3]])
            code = slow.wait(60)
        finally:
            slow.kill()
        print(f"the slow rollout exited with {code}; host-2 keeps {declared(c[2])}")
        return int("newer" not in declared(c[2]))


if __name__ == "__main__":
    exit_with(main)
