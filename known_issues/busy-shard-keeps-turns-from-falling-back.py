"""Without etcd and one backup, a rewound conversation's turns fail after 5 s each and never fall back, if its
shard has other traffic.

Three hosts. etcd is paused and one backup is killed. A turn replaces its session's last two blocks, as an
edit or any hybrid's turn does. It raises `Unconfirmed` after 5 s, and each later `cache.turn` raises
`Unavailable` after 5 s, although the blocks are in this host's memory. All it takes is that the host makes
other calls to that shard. `--control` makes none: the turns fall back and are served.

Cause: two fixes meet. `Requester::replied` (19689621) restarts `waits_since` of all earlier open requests
whenever an answer ends a stall. A withheld request (6f98ea3b) makes a stall each term, which the next answer
about another session ends. So `stalled_for` never reaches a second, and `is_down` stays false. It should
leave requests with `is_withheld` alone.
"""

# Seconds: 30
# Needs: nothing

import threading
import time

import tensorkeel as tk
from keyed import keys
from scene import BINARY, IS_CONTROL, exit_with


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        cluster.connect(0).switch_policy("shards", False)
        cache, done, failures = cluster.connect(0).cache("model"), threading.Event(), 0
        name, other = [it for it in map(str, range(200)) if cluster.owner_of("model", it) == 1][:2]
        # Some of these share the shard of `name`.
        others = [it for it in map(str, range(200, 400)) if cluster.owner_of("model", it) == 1]
        cache.open(name).append(keys(name, 4), [b"x" * 100] * 4)
        cluster.metadata.pause()
        cluster.kill(2)
        time.sleep(1)
        cache.open(other)

        def traffic():
            while not IS_CONTROL and not done.wait(0.1):
                for it in others:
                    cache.open(it)

        thread = threading.Thread(target=traffic, daemon=True)
        thread.start()
        for number in range(3):
            began = time.monotonic()
            try:
                turn = cache.turn(name)
                with turn.resolve(keys(name, 2)) as view:
                    found = len(view)
                turn.append(keys(f"edit{number}", 2, first=2), [b"y" * 100] * 2, at=2)
                outcome = f"{found} blocks, fell back: {turn.fell_back}"
            except (tk.Unavailable, tk.Unconfirmed) as error:
                failures, outcome = failures + 1, repr(error)
            print(f"turn {number}, after {time.monotonic() - began:.1f} s: {outcome}")
        done.set()
        thread.join()
        return int(failures > 0)


if __name__ == "__main__":
    exit_with(main)
