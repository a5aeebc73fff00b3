"""While etcd and a shard's backup are both down, keys that were evicted cannot be put again with other bytes.

Host 0 puts prompts of two chunks, and a quota evicts their tails. etcd is paused and host 2 is killed.

Cause: such a put replaces a chunk of its chain, which counts as a removal, and so waits for every backup that
would recover that chain (journal/bugs/dead-hosts-keys-cannot-be-put-again.md).

The control leaves etcd running.
"""

# Seconds: 30
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3) as cluster:
        client = cluster.connect(0)
        client.switch_policy("shards", False)
        # Host 2 loses its shards, and stays only a backup.
        cluster.pause(2)
        time.sleep(3)
        cluster.resume(2)
        time.sleep(4)
        cache, prompt = client.cache(NAMESPACE), keys("prompt", 128)
        cache.put(prompt, [b"x" * 4 * KIB] * 128)
        cache.set_quota(400 * KIB)
        time.sleep(2)
        cache.put(keys("other", 1), [b"x"])
        time.sleep(2)
        cache.set_quota(None)
        time.sleep(2)
        require(len(cache.resolve(prompt)) == 64, "the tail was not evicted")
        if not IS_CONTROL:
            cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(2)
        with contextlib.suppress(tk.Unavailable, tk.Unconfirmed):
            cache.put(prompt[64:], [b"y" * 4 * KIB] * 64)
            return 0
    print("the put has failed")
    return 1


if __name__ == "__main__":
    exit_with(main)
