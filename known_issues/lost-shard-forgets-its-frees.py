"""A shard that loses all three members forgets a free.

The next session of that name adopts the freed one's blocks.

During a partition a turn falls back, and puts its blocks for the session. The session is then freed on the
other side, and that is acknowledged. That side's three hosts lose power, and the partition heals. Once the
name is opened again, the freed conversation's blocks are served on any host, not marked `stale`, and they
stay.

Cause: the names that were freed lately are only in the shard's memory, and one that begins anew takes its
empty list for complete (journal/attachments.md, "What is left").

In the control the three hosts stay up.
"""

# Seconds: 85
# Needs: nothing

import json
import time

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, block, command, exit_with, local_cluster, require, until


def succeeds(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except (tk.Retryable, tk.Unconfirmed):
        return False
    return True


def main():
    with local_cluster(7) as cluster:
        cluster.connect(0).switch_policy("shards", False)
        cluster.connect(cluster.owner_of(NAMESPACE, "agent")).cache(NAMESPACE).open("agent")
        shard = json.loads(command(cluster, 0, "--json", "explain", "session", "agent").stdout)["shard"]
        side = [int(name.removeprefix("host-")) for name in (shard["owner"], *shard["backups"])]
        others = [host for host in range(7) if host not in side]
        engine, reader, router = (cluster.connect(host).cache(NAMESPACE) for host in (*others[:2], side[0]))

        cluster.partition(side, others)
        time.sleep(3)
        for attempt in range(10):  # Until the put's own shard is on the engine's side.
            keys, turn = [f"{attempt}/{index}".encode() for index in range(8)], engine.turn("agent")
            if turn.append(keys, [block("secret", key, 4096) for key in keys], at=0):
                break
        require(turn.fell_back and len(engine.resolve(keys)) == 8, "the turn put nothing")
        router.free("agent")
        for host in () if IS_CONTROL else side:
            cluster.kill(host)
        cluster.heal()
        for host in () if IS_CONTROL else side:
            cluster.restart(host)
        until("the name is opened again", lambda: succeeds(reader.open, "agent"))
        cluster.wait_ready()

        def served():
            with reader.resolve(keys) as blocks:
                return 0 if blocks.stale else len(blocks)

        time.sleep(5)
        at_once = served()
        time.sleep(65)
        later = served()
    print(
        f"of the freed session's 8 blocks {at_once} were "
        f"served as confirmed after 5 s, and {later} after 70 s"
    )
    return int(at_once + later > 0)


if __name__ == "__main__":
    exit_with(main)
