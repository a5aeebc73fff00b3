"""After a shard was lost, a hybrid's state is still served once the blocks that it follows are replaced.

docs/disks.md, of a state that is put by its keys: "It goes when the session is freed, or loses the blocks
that it follows". docs/semantics.md, of recovered lists: "Nothing whose removal was acknowledged is among
them".

The owner and a backup of a session's shard are killed and restarted. A turn adopts the recovered list and
rewinds it, which is acknowledged. The old state is still found by its key, marked `stale`.
Cause: the loss unbinds the state's chain. `SessionOp::Keeps` answers `Superseded`, since its anchor is
gone, but `AttachedTo::consequence` takes every answer about an unbound chain but `Conflict` and `Missing`
for a reason to `Bind`. `confirm_alone` drops that, since it is no free, and serves the hit. Only a later
sweep removes it.
In the control no host is killed.
"""

# Seconds: 25
# Needs: nothing

import time

from disk_cluster import Cluster, group, hosts
from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, exit_with, require, until

STATES = {name: keys(f"{name}/state", 1) for name in map("agent-{}".format, range(24))}


def main():
    with Cluster(hosts(6, "--memory=64MiB", "--cache-disk=64MiB")) as cluster:
        cache = cluster.cache("n0")
        for name, state in STATES.items():
            prompt = keys(name, 8)
            cache.turn(name).append(
                prompt + state, blocks(prompt, 16 * KIB) + blocks(state, KIB), at=0, state=1
            )
        until("the states are put", lambda: all(map(cache.prefix_len, STATES.values())))
        cluster.written()
        groups = {name: group(cluster, "n0", name) for name in STATES}
        victims = next(it[:2] for it in groups.values() if "n0" not in it[:2])
        lost = [name for name, it in groups.items() if it[0] in victims and set(victims) <= set(it)]
        if not IS_CONTROL:
            cluster.kill(*victims)
            cluster.start(*victims)
            cluster.ready()
        time.sleep(2)
        for name in lost:
            turn, other = cache.turn(name), keys(f"{name}/other", 1)
            require(count(turn.resolve(keys(name, 8))) == 8, "the turn missed its blocks")
            turn.append(other, blocks(other, KIB), at=2)
            require(not turn.fell_back and len(cache.open(name)) == 3, "the rewind did not land")
        served = sum(count(cache.resolve(STATES[name])) for name in lost)
    print(f"{served} of {len(lost)} states are served after their sessions were rewound")
    return int(served > 0)


if __name__ == "__main__":
    exit_with(main)
