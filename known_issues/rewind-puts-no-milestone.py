"""The state after a rewind is not put by its keys if the session is then under sixteen states long.

The rewind has also removed the earlier milestone, so one crash leaves the hybrid with no state at all, and
its blocks on the drives are of no use. With the journal's states of 48 MiB, that is any session of under 768
MiB.

Cause, read: `milestone` in crates/node/src/sessions/append.rs takes a rewind for growth from zero
(`SessionCopy::replaced_state_at`), and `is_milestone` then still wants a multiple of sixteen states to be
passed. The control rewinds less far.
"""

# Seconds: 15
# Needs: nothing

import time

from disk_cluster import Cluster
from keyed import block
from scene import IS_CONTROL, NoScene, exit_with

HOSTS = {f"h{i}": ["--memory=64MiB", "--cache-disk=64MiB"] for i in range(4)}
KEYS = [b"key-%d" % i for i in range(40)]
KEPT = 20 if IS_CONTROL else 10


def main():
    with Cluster(HOSTS) as cluster:
        home, other = cluster.cache("h0"), cluster.cache("h1")
        turns = [(at, [*KEYS[at : at + 10], b"state-%d" % at]) for at in range(0, len(KEYS), 10)]
        for at, keys in [*turns, (KEPT, [b"another way", b"last state"])]:
            turn = home.turn("agent")
            turn.resolve(KEYS[:at]).release()
            turn.append(keys, [block(key, 50_000) for key in keys], at=at, state=1)
        time.sleep(4)
        cluster.kill("h0")
        cluster.start("h0")
        cluster.ready()
        time.sleep(3)
        if len(other.turn("agent").resolve([*KEYS[:KEPT], b"another way"])) != KEPT + 1:
            raise NoScene("the session's other blocks were lost too")
        found = len(other.resolve([b"last state"]))
    print(
        f"after a rewind to {KEPT} blocks and a crash, "
        f"that turn's state was {'found' if found else 'not found'} by its keys"
    )
    return int(not found)


if __name__ == "__main__":
    exit_with(main)
