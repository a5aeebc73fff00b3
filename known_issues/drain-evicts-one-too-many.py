"""`drain --evict` now and then evicts one chunk too many, of the session that it has just handed over.

The host that stays has room for nine chunks, and three idle ones to give up. It is a race, so the scene is
repeated.
"""

# Seconds: 100
# Needs: nothing

import time

from scene import (
    NAMESPACE,
    append,
    drain,
    exit_with,
    fragments,
    local_cluster,
    require,
    within,
    written,
)


def main():
    end, attempts = time.monotonic() + 90, 0
    while time.monotonic() < end:
        attempts += 1
        if (kept := fragments_after_a_drain()) < 9:
            print(f"in attempt {attempts} the drive kept {kept} chunks, and has room for 9")
            return 1
    print(f"none of {attempts} drains evicted too much")
    return 0


def fragments_after_a_drain():
    with local_cluster(2, "12MiB", disk="10MiB", node_args=["--cache-stripe=1+0"]) as cluster:
        for host, name, length in (1, "idle", 3), (0, "agent", 3), (1, "other", 6):
            session = cluster.connect(host).cache(NAMESPACE).open(name)
            for index in range(length):
                append(session, name, [index])
                written(cluster, host)
        require(drain(cluster, 0, 1, "--evict"), "the drain failed")
        within(lambda: fragments(cluster, [1]) == [9], 5)
        return fragments(cluster, [1])[0]


if __name__ == "__main__":
    exit_with(main)
