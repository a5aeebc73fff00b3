"""Without etcd, the keys that a dead host had put cannot be put again: each put blocks and fails, and the
prompt stays uncached.

Three hosts. Host 2 puts prompts. etcd is paused and host 2 is killed. An engine on host 0 misses them,
computes them and puts them, with other bytes (kernels differ in their last bits; with `--same` it passes). It
asks for no free, truncate, drop or replacing append. Only prompts whose shards still answer are counted.
`--control` leaves etcd running.

Cause (inferred from the error, not traced): such a put replaces the blocks of the dead holder's chain, which
counts as a removal. The owner withholds that reply and all later ones about the key (directory/withheld.rs).
"""

# Seconds: 30
# Needs: nothing

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import BINARY, IS_CONTROL, exit_with


def main():

    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        cluster.connect(0).switch_policy("shards", False)
        # Host 2 loses its shards, and stays only a backup.
        cluster.pause(2)
        time.sleep(3)
        cluster.resume(2)
        time.sleep(4)
        assert all(cluster.owner_of("model", str(it)) != 2 for it in range(100))
        prompts, data = [keys(it, 2) for it in range(8)], [b"x" * 100] * 2
        for prompt in prompts:
            cluster.connect(2).cache("model").put(prompt, data)
        if not IS_CONTROL:
            cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(2)
        cache = cluster.connect(0).cache("model")
        cache.put(keys("new", 2), data)
        if "--same" not in sys.argv:
            data = [b"y" * 100] * 2

        def store(prompt):
            for _ in range(2):
                began = time.monotonic()
                try:
                    cache.put(prompt, data)
                except tk.Error as error:
                    print(f"after {time.monotonic() - began:.1f} s: {error!r}")
            return len(cache.resolve(prompt))

        with ThreadPoolExecutor(8) as pool:
            found = list(pool.map(store, prompts))
        print("blocks found after two puts each:", found)
        return int(0 in found)


if __name__ == "__main__":
    exit_with(main)
