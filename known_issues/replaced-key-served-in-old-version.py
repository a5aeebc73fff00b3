"""A host that was never silent serves a key's earlier version, after a put has returned the later one.

Host 1 has branched from a prompt. While it and the prompt's writer are down, the prompt is stored again with
other bytes. Both restart. A minute later, with all hosts healthy, the others resolve the prompt and its
branch. They get the earlier version from the drives, not marked `stale`, and for some 70 ms also if they ask
for the prompt alone. With `--in-memory` there are no drives: host 1 is only paused, and the others read as it
goes on.

Cause: a replacement tells no chain that has inherited the chunk. crates/node/src/prefixes/heirs.rs asks about
inherited chunks only after they can be served, and a search follows the deepest chain first.

In the control host 1 has no branch.
"""

# Seconds: 85
# Needs: nothing

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, block, exit_with, local_cluster, require

PROMPTS = 40
ON_DISK = "--in-memory" not in sys.argv


def keys_of(prompt, indices):
    return [f"{prompt}/{index}".encode() for index in indices]


def put(cache, keys, writer, **options):
    return cache.put(keys, [block(writer, key, 1024) for key in keys], **options)


def main():
    options = {"disk": "64MiB" if ON_DISK else None, "node_args": ["--spare-copies=never"]}
    with local_cluster(6, **options) as cluster, ThreadPoolExecutor(PROMPTS) as pool:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(6)]
        prompts, old = [keys_of(prompt, range(70)) for prompt in range(PROMPTS)], []
        for prompt, keys in enumerate(prompts):
            old.append(put(caches[0], keys, "old"))
            put(caches[0], keys_of(prompt, range(70, 100)), "old", after=keys[-1])
            require(len(caches[1].resolve(keys)) == 70, "the prompt is not found")
            if not IS_CONTROL:
                put(caches[1], keys_of(prompt, range(200, 240)), "branch", after=keys[-1])
        time.sleep(2)
        cluster.kill(0)
        time.sleep(3)
        (cluster.kill if ON_DISK else cluster.pause)(1)
        time.sleep(4)
        new = list(pool.map(lambda keys: put(caches[2], keys, "new"), prompts))
        replaced = [prompt for prompt in range(PROMPTS) if not set(new[prompt]) & set(old[prompt])]
        require(replaced, "no prompt was stored again")
        time.sleep(3)
        if ON_DISK:
            for host in (0, 1):
                cluster.restart(host)
            cluster.wait_ready()
            time.sleep(60)
        else:
            os.kill(cluster.pid(1), signal.SIGCONT)
        began = time.monotonic()

        def read(prompt):
            """When the earlier version was served."""
            cache, keys, branch, times = (
                caches[3 + prompt % 3],
                prompts[prompt],
                keys_of(prompt, range(200, 240)),
                [],
            )
            while time.monotonic() < began + 6:
                for asked in (keys + branch, keys):
                    with cache.resolve(asked) as blocks:
                        if not blocks.stale and any(it.version in old[prompt] for it in blocks):
                            times.append(round(time.monotonic() - began, 2))
                time.sleep(0.05)
            return times

        served = {
            prompt: times for prompt, times in zip(replaced, pool.map(read, replaced), strict=False) if times
        }
    latest = max((times[-1] for times in served.values()), default=0)
    print(
        f"healthy hosts served {len(served)} of {len(replaced)} "
        f"prompts in the earlier version, for {latest} s"
    )
    return int(bool(served))


if __name__ == "__main__":
    exit_with(main)
