"""The upgrade from 0.1.0 loses cached blocks if the drives are full, which is their usual state.

Eight hosts of 0.1.0 fill their drives, are stopped and started, and count the blocks that can be read. They
are upgraded by the runbook and left idle: no engine writes, and nothing fails. The background rewrite to 6+2
then evicts blocks that were readable before, and stalls for lack of room with nearly all chunks still 3+1.

Likely cause: `Target::make` in crates/protocol/src/disk/reconcile.rs. Full drives have evicted single
fragments of their idlest chunks. When the layout changes, cutting such a chunk anew counts as `is_repair`
(`surplus == 0`), so its eight new fragments are written with evictions. Those take fragments from further
chunks, which count as repairs in turn.

In the control `cache_stripe = "3+1"` is set first, and nothing is lost.
"""

# Seconds: 100
# Needs: RELEASE_CHECKOUT

import json
import subprocess
import sys
import time

from operated_cluster import Cluster, release
from scene import BINARY, IS_CONTROL, NoScene, exit_with

ENGINE = """
import hashlib, json, random, sys, time, tensorkeel as tk
caches = [tk.connect(path).cache("model@1/bf16/tp0") for path in sys.argv[2:]]
block = lambda key: hashlib.shake_128(key).digest(65536)
found, draw = [], random.Random(1)
for turn in range(400 if sys.argv[1] == "write" else 0):
    session = draw.choice(caches).open(f"agent-{turn // 3 + draw.randrange(20)}")
    keys = [f"{turn}/{index}".encode() for index in range(draw.randint(1, 12))]
    session.append(keys, list(map(block, keys)))
    time.sleep(0.02)
for number in range(160 if sys.argv[1] == "read" else 0):
    try:
        with caches[number % 8].read(f"agent-{number}") as blocks:
            assert all(it.data == block(it.key) for it in blocks), "wrong bytes"
            found += [it.key.decode() for it in blocks]
    except tk.Miss:
        pass
print(json.dumps(found))
"""


def engine(cluster, python, task):
    command = [python, "-c", ENGINE, task, *(node.socket for node in cluster.nodes)]
    return set(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout))


def main():
    old, old_python = release()
    with Cluster(8, "--cache-disk", "16MiB", binary=old) as cluster:
        engine(cluster, old_python, "write")
        time.sleep(5)
        cluster.stop()
        cluster.start()
        before = engine(cluster, old_python, "read")
        if len(before) < 500 or any(cluster.stop()):
            raise NoScene("0.1.0 has kept too little, or did not stop cleanly")

        for node in cluster.nodes:
            node.flags += ["--cache-stripe", "3+1"] if IS_CONTROL else []
        cluster.start(BINARY)
        time.sleep(75)
        lost = before - engine(cluster, sys.executable, "read")
    print(f"{len(lost)} of the {len(before)} blocks that 0.1.0 could read are gone after the upgrade")
    return int(bool(lost))


if __name__ == "__main__":
    exit_with(main)
