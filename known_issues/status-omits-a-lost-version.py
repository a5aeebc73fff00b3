"""`tensorkeel status` silently omits a lost version once a trainer has saved 24 delta steps of a 2,000-shard
model.

It exits with 0 and gives no warning, while `models` calls the version lost. It takes two to four minutes.

Cause: `Saves::lost` now has every holder stat every file of every version (600,000 here, since each step
lists its whole chain), which takes about 4 s. `lost_names` gives up after 2 s, and the text prints nothing
for that.

In the control the trainer has saved two steps.
"""

# Seconds: 200
# Needs: nothing

import shutil
import time

from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with, until


def train(client, steps):
    files = {f"s{i}": bytearray(block("w", i, 17 << 10)) for i in range(2000)}
    for step in range(1, steps + 1):
        for data in files.values():
            data[2 * step] ^= 1
        client.publish("m", str(step), files, **({"base": str(step - 1)} if step > 1 else {}))


def main():
    with Cluster(3, memory="256MiB") as c:
        client = c[0].connect(timeout=60)
        client.publish("gone", "1", {"w": block("gone", 1)})
        c.stop()
        for folder in list(c.dir.glob("host-*/weights-1/*")):
            shutil.rmtree(folder)
        c.start()
        train(c[0].connect(timeout=60), 2 if IS_CONTROL else 24)
        until("`models` calls it lost", lambda: "(lost)" in c[0].run("models").stdout)
        shown = []
        for node in c.nodes:
            began, done = time.monotonic(), node.run("status")
            shown.append("gone@1" in done.stdout)
            print(
                f"status on {node.name}: {time.monotonic() - began:.1f} s, "
                f"names it: {shown[-1]}, warns: {done.stderr!r}"
            )
            time.sleep(4)
        return int(not all(shown))


if __name__ == "__main__":
    exit_with(main)
