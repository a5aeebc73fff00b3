"""Without etcd and one backup, a prompt that has been evicted cannot be put again: each put blocks for 5 s
and fails.

Three hosts. etcd is paused and a host that is only a backup is killed. An engine does nothing but put
prompts, so old ones are evicted. 75 s later it puts evicted ones again, with the same bytes. Those puts raise
`Unavailable` after 5 s, and the prompts stay uncached. `--control` leaves etcd running. It takes about 100 s.

Cause: the collector's own `Expire` of an emptied chain counts as a removal (`ShardState::removal_by`), so the
owner withholds every reply about that key (directory/withheld.rs). No caller waits for that removal, and
recovering a chain without bytes would bring nothing back.
"""

# Seconds: 100
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import BINARY, IS_CONTROL, exit_with


def main():

    with tk.LocalCluster(
        3, "64MiB", metadata_members=1, binary=BINARY, node_args=["--spare-copies=never"]
    ) as cluster:
        cluster.connect(0).switch_policy("shards", False)
        # Host 2 loses its shards, and stays only a backup.
        cluster.pause(2)
        time.sleep(3)
        cluster.resume(2)
        time.sleep(4)
        assert all(cluster.owner_of("model", str(it)) != 2 for it in range(100))
        if not IS_CONTROL:
            cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(2)
        cache, data = cluster.connect(0).cache("model"), [b"x" * (1 << 20)] * 2
        for prompt in range(100):
            cache.put(keys(prompt, 2), data)
        time.sleep(75)
        evicted = [it for it in (keys(it, 2) for it in range(100)) if cache.prefix_len(it) == 0][:8]
        assert len(evicted) == 8

        def store(prompt):
            for _ in range(2):
                began = time.monotonic()
                try:
                    cache.put(prompt, data)
                except tk.Error as error:
                    print(f"after {time.monotonic() - began:.1f} s: {error!r}")
            return len(cache.resolve(prompt))

        with ThreadPoolExecutor(8) as pool:
            found = list(pool.map(store, evicted))
        print("blocks found after two puts each:", found)
        return int(0 in found)


if __name__ == "__main__":
    exit_with(main)
