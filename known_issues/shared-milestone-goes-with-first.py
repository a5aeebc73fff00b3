"""Two sessions of a hybrid store one state.

The free of the first removes it for the second, which is still live.

The second takes one more turn, and its home crashes. Its 19 other blocks come back from the drives, but there
is no state to step back to, so the whole prompt is computed again.

Cause: a chain is attached to one session, and a milestone that a second session puts stays with the first
(journal/bugs/truncate-leaves-states.md).

In the control the first session is not freed.
"""

# Seconds: 30
# Needs: nothing

import time

from scene import IS_CONTROL, NAMESPACE, block, exit_with, local_cluster, require, within


def main():
    keys = [*(f"key-{index}".encode() for index in range(18)), b"state-after-18"]
    with local_cluster(4, disk="128MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(4)]
        for cache, name in zip(caches, ("first", "second"), strict=False):
            cache.open(name).append(keys, [block("prompt", key, 16 << 10) for key in keys], state=1)
            time.sleep(3)
        require(caches[2].prefix_len(keys[18:]) == 1, "no milestone was put")
        later = [b"key-18", b"state-after-19"]
        caches[1].turn("second").append(
            later, [block("prompt", key, 16 << 10) for key in later], at=18, state=1
        )
        if not IS_CONTROL:
            caches[0].free("first")
        time.sleep(10)
        cluster.restart(1)
        cluster.wait_ready()
        turn = caches[2].turn("second")
        found = len(turn.resolve(keys[:18] + later))
        has_state = found == 20 or within(lambda: len(caches[2].resolve(keys[18:])), 10)
    print(
        f"after its home's crash the second session has {min(found, 19)} of 19 blocks, "
        f"and a state: {has_state}"
    )
    return int(not has_state)


if __name__ == "__main__":
    exit_with(main)
