"""An append evicts an idle session and still gets `Full`, if views leave too few gaps for its smaller blocks.

docs/policies.md: a full node evicts "only as much as it needs", and a call "that evicting cannot help gets
`Full`".

The blocks of a viewed and of an idle session alternate in memory. The append's largest block fits into a gap,
and its bytes fit into all gaps, but it has more blocks than there are gaps. Cause: the forecast counts
smaller blocks only by their bytes. In the control all its blocks are of one size.
"""

# Seconds: 10
# Needs: nothing

import tensorkeel as tk
from keyed import keys, readable
from scene import IS_CONTROL, KIB, MIB, NAMESPACE, NoScene, append, block, exit_with, local_cluster, require

GAPS = 16


def main():
    with local_cluster(1, "32MiB") as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        viewed, idle = cache.open("viewed"), cache.open("idle")
        for index in range(GAPS):
            append(viewed, "viewed", [index])
            append(idle, "idle", [index])
        require(readable(cache, "idle") == GAPS, "the sessions do not fit")
        sizes = [600 * KIB if IS_CONTROL else MIB] + [600 * KIB] * 20
        with viewed.resolve():
            try:
                cache.open("new").append(keys("new", 21), [block("new", *it) for it in enumerate(sizes)])
                raise NoScene("the append has fitted")
            except tk.Full:
                left = readable(cache, "idle")
    print(f"the append got Full, and {left} of the idle session's {GAPS} blocks are left")
    return int(left < GAPS)


if __name__ == "__main__":
    exit_with(main)
