"""Without etcd and one backup, 256 frees in a shard make every plain turn of all its other sessions fail.

Three hosts. etcd is paused and one backup is killed. Finished conversations are freed, which is
`Unconfirmed`, as documented. Once a shard has 256 of those from one host, each `turn.append` from that host
raises `Unavailable` at once, for any session of the shard, although it appends at the end and removes
nothing. It does not fall back, and that lasts until etcd is back. `--control` frees only 100.

Cause: `limit_removals` (node/src/directory/timeouts.rs) refuses whatever `Command::is_removal`
(protocol/src/state/command.rs), which is any `Append { truncate: true }`. A turn sets that flag even at the
session's end. The owner's `removal_by` also checks `at < len`.
"""

# Seconds: 30
# Needs: nothing

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import BINARY, IS_CONTROL, exit_with


def main():

    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        cluster.connect(0).switch_policy("shards", False)
        cache = cluster.connect(0).cache("model")
        for name in map(str, range(4500)):
            cache.open(name).append(keys(name, 2), [b"x" * 100] * 2)
        names = [it["session"]["name"] for it in cache.sessions() if it["owner"] == "host-1"]
        names.sort(key=int)
        living, finished = names[:40], names[40 : 140 if IS_CONTROL else None]
        cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(1)

        def free(name):
            with contextlib.suppress(tk.Unconfirmed, tk.Unavailable):
                cache.free(name, timeout=0.5)

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(free, finished))
        time.sleep(5)
        errors = []
        for name in living:
            try:
                turn = cache.turn(name)
                with turn.resolve(keys(name, 2)) as view:
                    assert len(view) == 2
                turn.append(keys(name, 1, first=2), [b"y" * 100], at=2)
            except tk.Error as error:
                errors.append(error)
        print(
            f"after {len(finished)} frees, "
            f"{len(errors)} of {len(living)} plain turns of other sessions failed: {errors[:1]}"
        )
        return int(bool(errors))


if __name__ == "__main__":
    exit_with(main)
