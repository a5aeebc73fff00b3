"""Blocks that were put outlast their tenant's retention while others use the first blocks of their chunk.

Cause: a chain is cut only between chunks. Its chunks are found by key as a whole, a branch inherits them
whole, and nothing replaces a chain's part with a copy, as `sessions::cuts` does for a named session.

In the control the prompt ends with a chunk.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, output_of, require


def main():
    with local_cluster(3) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE, tenant="acme")
        output_of(cluster, "tenants", "retain", "acme", "3s")
        prompt = keys("prompt", 64 if IS_CONTROL else 40)
        context = prompt + keys("private", 8)
        cache.put(context, blocks(context, 1024))
        for _ in range(30):
            require(count(cache.resolve(prompt)) == len(prompt), "the prompt was deleted")
            time.sleep(0.5)
        left = count(cache.resolve(context)) - len(prompt)
    print(f"{left} private blocks are served after 15 s without use, at a retention of 3 s")
    return int(left > 0)


if __name__ == "__main__":
    exit_with(main)
