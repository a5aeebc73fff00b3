"""A lost shard brings back blocks that were dropped long before, and one put then has them served as
confirmed.

Keys are put with old bytes. etcd is paused, and one of three hosts is cut off. The namespace is dropped, and
the same keys are put with new bytes: all of that is acknowledged. Ten seconds later the other two hosts are
killed, and then everything is mended. A resolve on a host that was never cut off gives the old bytes. Once
one more block has been put after them, it gives them without the mark. In the control the third host is not
cut off, and so hears of the drop.

Cause: a removal is acknowledged by the owner and either backup (crates/protocol/src/directory/log.rs), but
`ShardState::recovered` trusts the other backup however far behind it is. `adopt_by` then clears the flag of
the whole chain.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, NAMESPACE, NoScene, exit_with

OLD, NEW = b"old" * 1000, b"new" * 1000
CHAINS = [[b"%d/%d" % (chain, block) for block in range(3)] for chain in range(24)]


def answers_with(cache, data):
    """For each conversation that gives these bytes, whether the answer is marked as stale."""
    marks = []
    for keys in CHAINS:
        with cache.resolve(keys[:2]) as blocks:
            if any(bytes(block.data) == data for block in blocks):
                marks.append(blocks.stale)
    return marks


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        # A drop needs every shard, so the third host is made to lose its own, and stays only a backup.
        for policy in cluster.connect(0).policies():
            cluster.connect(0).switch_policy(policy["name"], False)
        cluster.pause(2)
        time.sleep(3)
        cluster.resume(2)
        time.sleep(4)
        cluster.wait_ready(timeout=20)
        cache = cluster.connect(2).cache(NAMESPACE)
        for keys in CHAINS:
            cache.put(keys[:2], [OLD, OLD])
        time.sleep(1)

        cluster.metadata.pause()
        if not IS_CONTROL:
            cluster.partition([0, 1], [2])
        cache = cluster.connect(0).cache(NAMESPACE)
        try:
            cache.drop(timeout=20)
        except (tk.Unconfirmed, tk.Unavailable) as error:
            if IS_CONTROL:
                raise
            print(f"the drop was not acknowledged while a backup could not hear of it: {error!r}")
            return 0
        for keys in CHAINS:
            cache.put(keys[:2], [NEW, NEW])
        if answers_with(cache, OLD) or len(answers_with(cache, NEW)) != len(CHAINS):
            raise NoScene("the new bytes did not replace the old ones")
        time.sleep(10)

        cluster.kill(0)
        cluster.kill(1)
        cluster.heal()
        cluster.metadata.resume()
        cluster.restart(0)
        cluster.restart(1)
        cluster.wait_ready(timeout=30)
        time.sleep(5)
        cache = cluster.connect(0).cache(NAMESPACE)
        first = answers_with(cache, OLD)
        for keys in CHAINS:
            cache.put(keys[2:], [NEW], after=keys[1])
        later = answers_with(cluster.connect(1).cache(NAMESPACE), OLD)
    print(
        f"of {len(CHAINS)} dropped and replaced conversations, {len(first)} gave the old bytes again "
        f"({first.count(False)} unmarked), "
        f"and after one more put {later.count(False)} gave them without the mark"
    )
    return int(bool(first or later))


if __name__ == "__main__":
    exit_with(main)
