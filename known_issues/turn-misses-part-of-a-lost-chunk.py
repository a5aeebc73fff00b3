"""A turn whose session has lost a chunk misses the first keys of that chunk, although a put has them.

A session has 20 blocks in one chunk, and its home restarts. Another host has put the first 10.

Cause: a turn must give the versions that its session lists, and only the digest of all 20 is left to compare
with (journal/bugs/turn-stops-at-its-sessions-miss.md).

In the control all 20 were put.
"""

# Seconds: 5
# Needs: nothing

from keyed import blocks, keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster


def main():
    with local_cluster(4) as cluster:
        there, here = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        prompt = keys("prompt", 20)
        put = prompt if IS_CONTROL else prompt[:10]
        there.open("agent").append(prompt, blocks(prompt, KIB))
        here.put(put, blocks(put, KIB))
        cluster.restart(0)
        cluster.wait_ready()
        found = len(here.turn("agent").resolve(prompt))
    print(f"the turn finds {found} of the {len(put)} blocks that were put")
    return int(found < len(put))


if __name__ == "__main__":
    exit_with(main)
