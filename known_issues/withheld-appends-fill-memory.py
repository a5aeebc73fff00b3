"""Without etcd and one backup, turns that replace blocks pin their memory, until every other session on the
host gets `Full`.

Three hosts of 64 MiB. etcd is paused and one backup is killed. 100 unpinned conversations on one host each
take a turn that replaces their last block, as an edit or any hybrid's turn does. No view is held. Afterwards
a new session, in another namespace, cannot append 4 MiB: it gets `Full` for as long as etcd is away, although
it has removed nothing. `--control` appends instead of replacing.

Cause: the owner withholds the reply to a truncating append, and to its cancellation (directory/withheld.rs).
The node never evicts the blocks of an unconfirmed append. `MAX_WITHHELD` (node/src/directory/timeouts.rs)
bounds these by count, 256 for each shard, and not by bytes.
"""

# Seconds: 30
# Needs: nothing

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import BINARY, IS_CONTROL, exit_with


def main():

    MIB = 1 << 20
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        client = cluster.connect(0)
        client.switch_policy("shards", False)
        cache = client.cache("model")
        names = [it for it in map(str, range(400)) if cluster.owner_of("model", it) != 2][:100]
        victim = next(it for it in map(str, range(400)) if cluster.owner_of("other", it) != 2)
        for name in names:
            cache.open(name).append(keys(name, 2), [b"x" * 100] * 2)
        cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(1)

        def take_turn(name):
            try:
                cache.turn(name).append(
                    keys(name, 1, first=5), [os.urandom(MIB)], at=2 if IS_CONTROL else 1, timeout=3
                )
            except tk.Error as error:
                return type(error).__name__

        with ThreadPoolExecutor(16) as pool:
            outcomes = list(pool.map(take_turn, names))
        print("the turns' errors:", {it: outcomes.count(it) for it in set(outcomes)})
        session, full = client.cache("other").open(victim), 0
        for attempt in range(4):
            time.sleep(4)
            try:
                session.append(keys(attempt, 4), [os.urandom(MIB) for _ in range(4)])
            except tk.Full as error:
                full += 1
                print(repr(error))
        print(
            f"{full} of 4 appends to an unrelated session got Full; "
            f"engines hold {client.status()['pins']} pins"
        )
        return int(full == 4)


if __name__ == "__main__":
    exit_with(main)
