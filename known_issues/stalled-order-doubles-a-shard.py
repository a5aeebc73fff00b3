"""A shard is stored twice if the order that brings it stalls for 5 s while another wants it too.

journal/bug-repair-multiplies-shared-shards.md, "What is left". Versions should share one file of it.

A publisher stands still while another publishes the same shard as another version, and then goes on.
"""

# Seconds: 20

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import tensorkeel as tk
from scene import BINARY, MIB, NoScene, block, exit_with


def main():
    shards, is_still, may_go_on = {"base": block("base", 0) * 48}, Event(), Event()

    def stand_still(stage, done_bytes, _):
        if stage == "saving" and done_bytes > MIB:
            is_still.set()
            may_go_on.wait(60)

    with (
        tk.LocalCluster(2, "64MiB", metadata_members=1, binary=BINARY) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        first = pool.submit(cluster.connect(0).publish, "model", "1", shards, progress=stand_still)
        if not is_still.wait(30):
            raise NoScene("the first publish has not begun")
        cluster.connect(0).publish("model", "2", shards)
        may_go_on.set()
        first.result()
        files = {path.stat().st_ino for path in cluster.data_dir(0).glob(f"weights-1/*/*-{48 * MIB}")}
        print(f"the shard has {len(files)} files")
        return int(len(files) > 1)


exit_with(main)
